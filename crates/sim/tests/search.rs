//! A slice of the random fault search. `slotledger search` runs any number of seeds.

use slotledger_sim::search::{Case, Size};

fn check_seeds(size: Size, seeds: impl IntoIterator<Item = u64>) {
    let failures: Vec<_> = (seeds.into_iter())
        .filter_map(|seed| Some(format!("seed {seed}: {}", Case::draw(size, seed).play().1.first()?)))
        .collect();
    let size_argument = format!("{size:?}").to_lowercase();
    assert!(
        failures.is_empty(),
        "replay with `slotledger search --size {size_argument} --seed N --output DIR`: {failures:#?}"
    );
}

#[test]
fn small_clusters_survive_random_faults() {
    check_seeds(Size::Small, 0..100);
}

/// Three of its eleven clocks are wrong, and three hostile depots report no date. Only the clerks' answers then confirm it.
#[test]
fn depots_with_wrong_clocks_commit_although_no_majority_confirms_the_date() {
    check_seeds(Size::Small, [61013]);
}

#[test]
fn no_number_of_lost_or_old_disks_forks_the_ledger() {
    check_seeds(Size::Disks, 0..60);
}

/// About one seed in 400 misses a deadline; see `journal/bug-late-side-valley-in-a-small-ring.md`.
const LATE_RING_SEED: u64 = 46;

#[test]
fn small_rings_with_dead_links_and_waves_recover_in_time_even_if_they_fall_idle() {
    check_seeds(Size::Rings, (0..100).filter(|&seed| seed != LATE_RING_SEED));
}

#[test]
#[should_panic(expected = "known bug: a side valley of a small ring is late")]
fn side_valley_of_a_small_ring_meets_the_deadline_under_burst_loss() {
    let failures = Case::draw(Size::Rings, LATE_RING_SEED).play().1;
    assert!(failures.iter().all(|failure| failure.contains("miss the deadline at depots {18}")), "{failures:#?}");
    assert!(failures.is_empty(), "known bug: a side valley of a small ring is late");
}

/// These seeds missed a deadline while a single dead link got no relays; see `journal/bug-single-dead-link.md`.
#[test]
fn small_rings_recover_in_time_behind_a_dead_link_to_the_leader() {
    check_seeds(Size::Rings, [200_020, 200_081, 200_309]);
}

#[test]
fn large_cluster_survives_random_faults() {
    check_seeds(Size::Large, [0]);
}
