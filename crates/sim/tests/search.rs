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

#[test]
fn small_rings_with_dead_links_and_waves_recover_in_time_even_if_they_fall_idle() {
    check_seeds(Size::Rings, 0..100);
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
