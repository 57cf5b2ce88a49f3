//! Every template in `scenarios/` is safe and complete. One seed meets its promise-level limits, unless some seeds are
//! known to miss the deadline. The tests that are expected to fail assert the deadline for those.

use std::fs;
use std::path::{Path, PathBuf};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_medium::Topology;
use slotledger_scenario::*;
use slotledger_sim::{Settings, simulate};

const SEED: u64 = 1;
const PARALLEL_SEED_COUNT: usize = 3;

/// The templates of which some seeds miss the deadline. Each has a test of the deadline, and two limits on its median run:
/// the percentage of late entries, and the longest wait in seconds. Limits that equal the deadline apply to every run.
/// journal/ordinary-faults.md has the distributions.
const LATE_LIMITS: [(&str, f64, f64); 18] = [
    ("babble_aimed", 0.0, DEADLINE_S),
    ("babble_periodic", 10.0, 180.0),
    ("common_loss", 0.0, DEADLINE_S),
    ("coordinator_hostile", 0.5, 60.0),
    ("counter_mixed", 2.0, 80.0),
    ("covert", 12.0, 120.0),
    ("eclipse", 10.0, 120.0),
    ("equivocate", 12.0, 120.0),
    ("garbage", 2.0, 80.0),
    ("garbage_in_valley", 2.0, 70.0),
    ("mass_crash_valley_common", 0.0, DEADLINE_S),
    ("mass_crash_with_leader", 0.2, 50.0),
    ("mixed", 2.0, 80.0),
    ("proposer_hunt", 20.0, 180.0),
    ("random", 1.0, 70.0),
    ("ridge", 1.0, 80.0),
    ("two_side_valleys", 1.0, 70.0),
    ("withhold", 0.0, DEADLINE_S),
];
/// The median is that of this many seeds.
const LATE_SEED_COUNT: usize = 5;
/// The limit on the median run of `covert`, whose template promises only its p99.
const COVERT_P99_SLOTS: f64 = 800.0;
const DEADLINE_S: f64 = 45.0;
/// No run may exceed this p99 from acceptance, whatever its known bug.
const MAX_ACCEPTED_P99_SLOTS: f64 = 2400.0;
/// The figures whose promised limits bound the longest waits. Every run must meet the other promised limits.
const DEADLINE_FIGURES: [Figure; 4] = [Figure::MaxSlots, Figure::MaxS, Figure::P99Slots, Figure::AcceptedP99Slots];

fn get_template_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn load_template(name: &str) -> Template {
    Template::load(&get_template_directory().join(format!("{name}.toml"))).unwrap()
}

/// Plays `scenario` with stand-in signatures, and asserts that no invariant breaks.
fn play_scenario(scenario: &Scenario, seed: u64) -> RunRecord {
    let run = simulate(scenario, &Settings { seed, uses_stand_in_signatures: true, ..Settings::default() }).unwrap();
    assert_eq!(run.violation, None, "seed {seed}");
    run.record
}

/// Plays `seed` of the template `name`, and asserts safety, completion and a p99 of four minutes from acceptance.
fn measure_figures(name: &str, seed: u64) -> Figures {
    let (scenario, limits) = load_template(name).generate(seed).unwrap();
    let (figures, failures) = limits.check(&scenario, &play_scenario(&scenario, seed), Level::Safety);
    assert_eq!(failures.first(), None, "{name} with seed {seed}");
    assert!(figures.accepted_p99_slots <= MAX_ACCEPTED_P99_SLOTS, "{name} with seed {seed}: {figures:?}");
    figures
}

/// Asserts the promised deadline for each of `seeds` until one misses it. Any change of the protocol moves the misses,
/// so if the first seed is in time, the others run [`PARALLEL_SEED_COUNT`] at once. They are judged in order.
fn check_deadline(name: &str, seeds: impl IntoIterator<Item = u64>, bug_name: &str) {
    let seeds = Vec::from_iter(seeds);
    for seeds in [&seeds[..1]].into_iter().chain(seeds[1..].chunks(PARALLEL_SEED_COUNT)) {
        let results = std::thread::scope(|scope| {
            let threads = Vec::from_iter(seeds.iter().map(|&seed| scope.spawn(move || measure_figures(name, seed))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join()))
        });
        for (seed, result) in seeds.iter().zip(results) {
            let Figures { late_count, accepted_max_s, .. } = result.unwrap();
            let is_in_time = late_count == 0 && accepted_max_s <= DEADLINE_S;
            assert!(
                is_in_time,
                "known bug: {bug_name}: {late_count} entries, {accepted_max_s} s: {name} with seed {seed}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn covert_meets_the_deadline() {
    check_deadline("covert", 1..=12, "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn covert_meets_its_limit_on_the_p99() {
    for seed in 1..=12 {
        let p99_slots = measure_figures("covert", seed).latency_slots.p99;
        assert!(p99_slots <= 450.0, "known bug: late entries under attack: {p99_slots} slots with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn proposer_hunt_meets_the_deadline() {
    check_deadline("proposer_hunt", 1..=12, "late entries under attack");
}

/// Some seeds missed the deadline under rule version 4, and their cause is not fixed.
#[test]
fn babble_aimed_meets_the_deadline() {
    check_deadline("babble_aimed", 1..=12, "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn counter_mixed_meets_the_deadline() {
    check_deadline("counter_mixed", (16..=24).chain(1..16), "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn eclipse_meets_the_deadline() {
    check_deadline("eclipse", (11..=24).chain(1..11), "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn garbage_meets_the_deadline() {
    check_deadline("garbage", 1..=24, "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn equivocate_meets_the_deadline() {
    check_deadline("equivocate", 1..=24, "late entries under attack");
}

/// The hardest case of `mass_crash_valley_common`, whose own runs miss too rarely for an expected failure.
#[test]
#[should_panic(expected = "known bug: late entries after the leader's crash in a valley")]
fn mass_crash_with_leader_meets_the_deadline() {
    check_deadline("mass_crash_with_leader", 1..=40, "late entries after the leader's crash in a valley");
}

#[test]
#[should_panic(expected = "known bug: late entries under garbage in a valley")]
fn garbage_in_valley_meets_the_deadline() {
    check_deadline("garbage_in_valley", 1..=20, "late entries under garbage in a valley");
}

#[test]
#[should_panic(expected = "known bug: late entries beside a side valley")]
fn ridge_meets_the_deadline() {
    check_deadline("ridge", 58..=81, "late entries beside a side valley");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn mixed_meets_the_deadline() {
    check_deadline("mixed", (16..=24).chain(1..16), "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn withhold_meets_the_deadline() {
    check_deadline("withhold", [46, 53, 55].into_iter().chain(17..=28), "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: hostile coordinators")]
fn coordinator_hostile_meets_the_deadline() {
    check_deadline("coordinator_hostile", [91002, 91007, 91012, 91018], "hostile coordinators");
}

#[test]
#[should_panic(expected = "known bug: late entries beside two side valleys")]
fn two_side_valleys_meet_the_deadline() {
    for seed in 81001..=81006 {
        let (mut scenario, limits) = load_template("ridge").generate(seed).unwrap();
        scenario.medium.side_valley_count = 2;
        let (Figures { late_count, .. }, failures) =
            limits.check(&scenario, &play_scenario(&scenario, seed), Level::Safety);
        assert_only_backlog(&failures, seed);
        assert_eq!(late_count, 0, "known bug: late entries beside two side valleys: seed {seed}");
    }
}

/// These seeds draw scenarios that have often missed the deadline.
#[test]
#[should_panic(expected = "known bug: late entries in random scenarios")]
fn random_meets_the_deadline() {
    let seeds = [41086, 41091, 41055, 41019, 20035, 41031, 41036, 41034, 20019, 20022, 41078, 41015, 41042, 41054];
    check_deadline("random", seeds, "late entries in random scenarios");
}

/// The median wait is 15 s. It is 20 s if the spammers' grants grow with the duration of the last poll.
#[test]
fn spam_does_not_lengthen_the_round_that_sizes_its_grants() {
    let p50_s = measure_figures("spam_in_valley", SEED).latency_s.p50;
    assert!(p50_s <= 17.5, "the median wait is {p50_s} s");
}

/// Plays the template `name` after `edit_scenario`, and returns the checker's failures.
fn list_failures(name: &str, edit_scenario: fn(&mut Scenario), seed: u64) -> Vec<String> {
    let (mut scenario, _) = load_template(name).generate(seed).unwrap();
    edit_scenario(&mut scenario);
    check_record(&scenario, &play_scenario(&scenario, seed))
}

/// Without rule D4, half of the seeds miss the deadline. The test counts the rows near it, which varies less by seed.
#[test]
fn few_entries_come_near_the_deadline_in_a_valley_under_common_loss() {
    let count_slow_rows = |seed| {
        let (scenario, limits) = load_template("valley_common_loss").generate(seed).unwrap();
        let record = play_scenario(&scenario, seed);
        let (figures, failures) = limits.check(&scenario, &record, Level::Safety);
        assert!(failures.is_empty() && figures.latency_s.max <= 60.0, "seed {seed}: {failures:?}, {figures:?}");
        let rows = scenario.workload.iter().zip(record.entries);
        rows.filter(|(row, entry)| entry.commit_us.unwrap() - row.time_us > 33 * SECOND_US).count()
    };
    let mut slow_counts = Vec::from_iter((2..=6).map(count_slow_rows));
    slow_counts.sort_unstable();
    assert!(slow_counts[2] <= 20, "the median run has over 20 rows of over 33 s: {slow_counts:?}");
}

fn set_strategy(scenario: &mut Scenario, strategy: Strategy) {
    scenario.faults.iter_mut().for_each(|fault| fault.kind = FaultKind::Byzantine(strategy));
}

#[test]
fn every_entry_commits_under_an_aimed_babbler() {
    assert_eq!(list_failures("babble_aimed", |_| (), 9505).first(), None);
}

#[test]
fn every_entry_commits_under_false_appeals() {
    assert_eq!(list_failures("eclipse", |scenario| set_strategy(scenario, Strategy::FalseAppeals), SEED).first(), None);
}

/// Asserts that each of `failures` is an uncommitted entry or a laggard, so that an expected failure hides no other.
fn assert_only_backlog(failures: &[String], seed: u64) {
    let is_backlog = |failure: &String| failure.ends_with("never committed") || failure.contains("ended at height");
    assert_eq!(failures.iter().find(|failure| !is_backlog(failure)), None, "seed {seed}");
}

/// Asserts for each seed, until one fails, that every accepted entry commits. The only other failure allowed is a laggard.
fn check_completion(name: &str, edit_scenario: fn(&mut Scenario)) {
    for seed in 1..=12 {
        let failures = list_failures(name, edit_scenario, seed);
        assert_only_backlog(&failures, seed);
        let has_stuck_row = failures.iter().any(|failure| failure.ends_with("never committed"));
        assert!(!has_stuck_row, "known bug: entries stay uncommitted in {name}: seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known bug: entries stay uncommitted in eclipse")]
fn every_entry_commits_under_chained_trials() {
    check_completion("eclipse", |scenario| set_strategy(scenario, Strategy::ChainTrials));
}

#[test]
fn every_entry_commits_under_covert_nodes_in_a_valley() {
    check_completion("covert", |scenario| scenario.medium.topology = Topology::Valley);
}

/// Turns the faulty nodes of `ridge` into false gateways, which are hostile from the start.
#[test]
fn every_entry_commits_under_false_gateways_on_a_ridge() {
    for seed in 1..=3 {
        let failures = list_failures("ridge", |scenario| set_strategy(scenario, Strategy::FalseGateways), seed);
        assert_eq!(failures.first(), None, "seed {seed}");
    }
}

/// With the silent nodes, the quorum needs votes from the side valleys.
#[test]
fn every_entry_commits_beside_two_side_valleys() {
    assert_eq!(list_failures("ridge", |scenario| scenario.medium.side_valley_count = 2, SEED).first(), None);
}

/// This attack has failed only some seeds; see `journal/bug-false-neighbor-lists-collapse.md`.
#[test]
fn every_entry_commits_under_false_neighbor_lists_on_a_ridge() {
    for seed in 1..=16 {
        let failures = list_failures("ridge", |scenario| set_strategy(scenario, Strategy::FalseNeighbors), seed);
        assert_eq!(failures.first(), None, "seed {seed}");
    }
}

/// See `journal/bug-near-grid-cuts-off-a-side-valley.md`.
#[test]
#[should_panic(expected = "known bug: a false near grid cuts off a side valley")]
fn side_valley_meets_the_deadline_under_a_false_near_grid() {
    for seed in 1..=4 {
        let (mut scenario, limits) = load_template("ridge").generate(seed).unwrap();
        set_strategy(&mut scenario, Strategy::NearGrid);
        let (figures, failures) = limits.check(&scenario, &play_scenario(&scenario, seed), Level::Safety);
        assert_only_backlog(&failures, seed);
        let wait_s = figures.accepted_max_s;
        assert!(wait_s <= DEADLINE_S, "known bug: a false near grid cuts off a side valley: seed {seed}, {wait_s} s");
    }
}

/// Without the relays' ratings of rule D5, the liars get most of the relayed windows.
#[test]
fn false_links_keep_few_entries_of_a_valley_waiting() {
    let measure_p99_s = |seed| {
        let (mut scenario, _) = load_template("valley").generate(seed).unwrap();
        set_strategy(&mut scenario, Strategy::FalseLinks);
        let record = play_scenario(&scenario, seed);
        assert_eq!(check_record(&scenario, &record).first(), None, "seed {seed}");
        Figures::compute(&scenario, &record, &Selection::default()).latency_s.p99
    };
    let mut p99s_s = [1, 2, 3].map(measure_p99_s);
    p99s_s.sort_by(f64::total_cmp);
    assert!(p99s_s[1] <= 22.0, "the median run has a p99 of over 22 s: {p99s_s:?}");
}

/// A depot that turns hostile may discard its queue. A row that has waited for over 30 s by then counts, and never commits.
#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn proposer_hunt_commits_each_entry_before_its_depot_turns_hostile() {
    for seed in 1..=12 {
        let max_s = measure_figures("proposer_hunt", seed).latency_s.max;
        assert!(max_s.is_finite(), "known bug: late entries under attack: seed {seed}");
    }
}

/// Like [`check_deadline`], from acceptance on. A template above the guaranteed rate may refuse entries for longer.
fn check_accepted_deadline(name: &str, bug_name: &str) {
    for seed in 1..=12 {
        let wait_s = measure_figures(name, seed).accepted_max_s;
        assert!(wait_s <= DEADLINE_S, "known bug: {bug_name}: {wait_s} s in {name} with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn babble_periodic_meets_the_deadline() {
    check_accepted_deadline("babble_periodic", "late entries under attack");
}

/// A depot can lose many frames in a row; see `journal/bug-consecutive-losses.md`.
#[test]
fn common_loss_meets_the_deadline() {
    let wait_s = measure_figures("common_loss", SEED).accepted_max_s;
    assert!(wait_s <= DEADLINE_S, "an entry waited for {wait_s} s with seed {SEED}");
}

/// Returns the longest wait of an accepted entry, if `rate_per_s` sets in on an idle ledger and lasts for `load_s`.
fn measure_overload_wait_s(rate_per_s: f64, load_s: u32, seed: u64) -> f64 {
    let (mut scenario, _) = load_template("counter_capacity").generate(SEED).unwrap();
    scenario.duration_us = i64::from(120 + 2 * load_s) * SECOND_US;
    let load = LoadPhase { from_s: 60, until_s: (60 + load_s) as _, rate_per_s };
    scenario.workload =
        generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(seed));
    let entries = play_scenario(&scenario, seed).entries;
    let waits_us = entries.iter().filter_map(|entry| Some(entry.commit_us? - entry.accepted_us?));
    waits_us.max().unwrap() as f64 / SECOND_US as f64
}

#[test]
fn overload_meets_the_deadline() {
    for (seed, rate_per_s) in (1..).zip([800.0, 800.0, 1000.0, 1200.0]) {
        let wait_s = measure_overload_wait_s(rate_per_s, 40, seed);
        assert!(wait_s <= DEADLINE_S, "{wait_s} s at {rate_per_s} entries/s with seed {seed}");
    }
}

#[test]
fn sudden_overload_meets_the_deadline() {
    for seed in 1..=3 {
        let wait_s = measure_overload_wait_s(5000.0, 8, seed);
        assert!(wait_s <= DEADLINE_S, "{wait_s} s with seed {seed}");
    }
}

/// The templates promise only a p99 from acceptance, and a mean rate.
#[test]
fn faults_and_overload_at_the_capacity_make_no_accepted_entry_late() {
    std::thread::scope(|scope| {
        for name in ["capacity_leader_crash", "capacity_mass_crash", "capacity_restart", "overload"] {
            scope.spawn(move || {
                let wait_s = measure_figures(name, SEED + 1).accepted_max_s;
                assert!(wait_s <= DEADLINE_S, "{name}: an entry waited for {wait_s} s with seed {}", SEED + 1);
            });
        }
    });
}

fn check_scenario(name: &str) {
    if let Some(&(_, max_late_percent, max_wait_s)) = LATE_LIMITS.iter().find(|limits| limits.0 == name) {
        return check_median_run(name, max_late_percent, max_wait_s);
    }
    let (scenario, limits) = load_template(name).generate(SEED).unwrap();
    // The main job and the small cluster cover BLS. The stand-in shortens the other runs.
    let uses_stand_in_signatures = !matches!(name, "burst" | "small");
    let settings = Settings { seed: SEED, uses_stand_in_signatures, ..Settings::default() };
    let run = simulate(&scenario, &settings).unwrap();
    assert_eq!(run.violation, None, "{name} with seed {SEED}");
    let (figures, failures) = limits.check(&scenario, &run.record, Level::Promise);
    let (deadline_failures, failures): (Vec<_>, Vec<_>) =
        failures.into_iter().partition(|failure| failure.starts_with("AcceptedMaxS"));
    let first_failures = &failures[..failures.len().min(10)];
    assert!(failures.is_empty(), "{name} with seed {SEED}: {first_failures:#?}\n{figures:?}");
    assert!(deadline_failures.is_empty(), "known bug: late entries in {name}: {deadline_failures:?}\n{figures:?}");
}

/// Plays seeds until the median of [`LATE_SEED_COUNT`] is known to meet the two given limits. Each run must be safe and
/// complete, and meet [`MAX_ACCEPTED_P99_SLOTS`] and the template's promised limits other than [`DEADLINE_FIGURES`].
fn check_median_run(name: &str, max_late_percent: f64, max_wait_s: f64) {
    let (mut pass_count, mut misses) = (0, Vec::new());
    for seed in 1.. {
        let (scenario, mut limits) = load_template(name).generate(seed).unwrap();
        limits.promise.retain(|figure, _| !DEADLINE_FIGURES.contains(figure));
        let (figures, failures) = limits.check(&scenario, &play_scenario(&scenario, seed), Level::Promise);
        let failure = failures.iter().find(|failure| !failure.starts_with("AcceptedMaxS"));
        assert_eq!(failure, None, "{name} with seed {seed}");
        assert!(figures.accepted_p99_slots <= MAX_ACCEPTED_P99_SLOTS, "{name} with seed {seed}: {figures:?}");
        let late_percent = 100.0 * figures.late_count as f64 / figures.entry_count as f64;
        // A template above the guaranteed rate may refuse entries for longer.
        let is_admitted = name != "babble_periodic";
        let wait_s = figures.accepted_max_s.max(if is_admitted { figures.latency_s.max } else { 0.0 });
        let p99_slots = figures.latency_slots.p99;
        let summary = format!("seed {seed}: {late_percent:.2}% late, p99 {p99_slots:.0} slots, at most {wait_s:.0} s");
        eprintln!("{name} with {summary}");
        if late_percent <= max_late_percent
            && wait_s <= max_wait_s
            && (name != "covert" || p99_slots <= COVERT_P99_SLOTS)
        {
            pass_count += 1;
        } else {
            assert!(max_wait_s > DEADLINE_S, "{name} with {summary}");
            misses.push(summary);
        }
        assert!(2 * misses.len() < LATE_SEED_COUNT, "{name}: {misses:#?}");
        if 2 * pass_count > LATE_SEED_COUNT {
            return;
        }
    }
}

macro_rules! define_tests {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        const NAMES: &[&str] = &[$(stringify!($name)),*];
        $(
            #[test]
            $(#[$attribute])*
            fn $name() {
                check_scenario(stringify!($name));
            }
        )*
    };
}

define_tests! {
    babble,
    babble_aimed,
    babble_periodic,
    blackout,
    burst,
    burst_loss,
    burst_zipf,
    capacity,
    capacity_leader_crash,
    capacity_mass_crash,
    #[should_panic(expected = "known bug: late entries in capacity_restart")]
    capacity_restart,
    churn,
    common_loss,
    coordinated,
    coordinated_chain_trials,
    coordinated_covert,
    coordinated_dense_bursts,
    coordinated_false_appeals,
    coordinated_garbage,
    coordinated_starve,
    coordinator_crash,
    coordinator_hostile,
    counter,
    counter_capacity,
    counter_mixed,
    counter_silent,
    counter_valley,
    covert,
    eclipse,
    equivocate,
    fork_attempt,
    garbage,
    garbage_in_valley,
    hostile_proposer,
    hot_depot,
    mass_crash_common,
    mass_crash_valley,
    mass_crash_valley_common,
    mass_crash_with_leader,
    mixed,
    overload,
    partition,
    pause,
    proposer_hunt,
    quiet,
    random,
    ridge,
    ridge_hilltops,
    ridge_hostile,
    rolling_outage,
    scale,
    silent,
    slow_host,
    slow_radio,
    small,
    small_mixed,
    spam,
    spam_in_valley,
    sudden_crash,
    time_lie,
    two_side_valleys,
    valley,
    valley_blackout,
    valley_common_loss,
    withhold,
}

#[test]
fn every_template_has_a_test() {
    let file_names = fs::read_dir(get_template_directory()).unwrap().map(|entry| entry.unwrap().file_name());
    let mut names: Vec<_> =
        file_names.filter_map(|name| Some(name.to_str()?.strip_suffix(".toml")?.to_owned())).collect();
    names.sort();
    assert_eq!(names, NAMES);
}

/// Plays `counter` with five honest coordinators, and with 49 nodes of `strategy` if there is one. Returns the 97th percentile of the waits.
fn measure_coordinated_p97_s(strategy: Option<Strategy>, seed: u64) -> f64 {
    let (mut scenario, _) = load_template("counter_silent").generate(seed).unwrap();
    scenario.faults.retain(|_| strategy.is_some());
    strategy.into_iter().for_each(|strategy| set_strategy(&mut scenario, strategy));
    let is_faulty = |node: &NodeIndex| {
        scenario.faults.iter().any(|fault| matches!(&fault.nodes, FaultNodes::Listed(nodes) if nodes.contains(node)))
    };
    scenario.coordinators = (0..).filter(|node| !is_faulty(node)).take(5).collect();
    let record = play_scenario(&scenario, seed);
    assert_eq!(check_record(&scenario, &record).first(), None, "{strategy:?} with seed {seed}");
    let rows = scenario.workload.iter().zip(&record.entries);
    let mut waits_us = Vec::from_iter(rows.filter_map(|(row, entry)| Some(entry.commit_us? - row.time_us)));
    waits_us.sort_unstable();
    to_seconds(waits_us[waits_us.len() * 97 / 100])
}

/// The 97th percentile is about 6.9 s, and varies by seed far less than the 99th.
#[test]
fn rounds_are_short_on_a_clean_channel() {
    for seed in 1..=3 {
        let p97_s = measure_coordinated_p97_s(None, seed);
        assert!(p97_s <= 7.3, "seed {seed}: the 97th percentile is {p97_s} s");
    }
}

/// Wrong parity may cost one round.
#[test]
fn rounds_survive_wrong_parity() {
    let p97_s = measure_coordinated_p97_s(Some(Strategy::FalseParity), SEED);
    assert!(p97_s <= 9.5, "the 97th percentile is {p97_s} s");
}
