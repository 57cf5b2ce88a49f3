//! One seed of every template in `scenarios/` meets its promise-level limits, or else a looser bound. The tests that are
//! expected to fail assert the deadline itself.

use std::fs;
use std::path::{Path, PathBuf};

use slotledger_medium::Topology;
use slotledger_scenario::*;
use slotledger_sim::{Settings, simulate};

const SEED: u64 = 1;

/// In seed 1 of these templates an accepted entry is late. Each has an expected failure, and this hard bound in seconds.
const LATE_BOUNDS_S: [(&str, f64); 4] =
    [("babble_periodic", 180.0), ("counter_capacity", 120.0), ("covert", 120.0), ("proposer_hunt", 180.0)];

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
    assert!(figures.accepted_p99_slots <= 2400.0, "{name} with seed {seed}: {figures:?}");
    figures
}

/// Asserts the promised deadline for each of `seeds` until one misses it. Any change of the protocol moves the misses.
fn check_deadline(name: &str, seeds: impl IntoIterator<Item = u64>, bug_name: &str) {
    for seed in seeds {
        let late_count = measure_figures(name, seed).late_count;
        assert!(late_count == 0, "known bug: {bug_name}: {late_count} entries of {name} with seed {seed}");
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

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn babble_aimed_meets_the_deadline() {
    check_deadline("babble_aimed", 1..=12, "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn counter_mixed_meets_the_deadline() {
    check_deadline("counter_mixed", 1..=24, "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn eclipse_meets_the_deadline() {
    check_deadline("eclipse", 1..=24, "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn garbage_meets_the_deadline() {
    check_deadline("garbage", 1..=24, "late entries under attack");
}

/// These seeds draw scenarios that have often missed the deadline.
#[test]
#[should_panic(expected = "known bug: late entries in random scenarios")]
fn random_meets_the_deadline() {
    let seeds = [41086, 41091, 41055, 41019, 20035, 41031, 41036, 41034, 20019, 20022, 41078, 41015, 41042, 41054];
    check_deadline("random", seeds, "late entries in random scenarios");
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

/// Asserts for each seed, until one fails, that every accepted entry commits. The only other failure allowed is a laggard.
fn check_completion(name: &str, edit_scenario: fn(&mut Scenario)) {
    for seed in 1..=12 {
        let (stuck_rows, others): (Vec<_>, Vec<_>) = list_failures(name, edit_scenario, seed)
            .into_iter()
            .partition(|failure| failure.ends_with("never committed"));
        assert_eq!(others.iter().find(|failure| !failure.contains("ended at height")), None, "seed {seed}");
        assert!(stuck_rows.is_empty(), "known bug: uncommitted entries under attack: seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known bug: uncommitted entries under attack")]
fn every_entry_commits_under_chained_trials() {
    check_completion("eclipse", |scenario| set_strategy(scenario, Strategy::ChainTrials));
}

#[test]
#[should_panic(expected = "known bug: uncommitted entries under attack")]
fn every_entry_commits_under_covert_nodes_in_a_valley() {
    check_completion("covert", |scenario| scenario.medium.topology = Topology::Valley);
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
        assert!(wait_s <= 45.0, "known bug: {bug_name}: {wait_s} s in {name} with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn babble_periodic_meets_the_deadline() {
    check_accepted_deadline("babble_periodic", "late entries under attack");
}

#[test]
#[should_panic(expected = "known bug: late entries under overload")]
fn counter_capacity_meets_the_deadline() {
    check_accepted_deadline("counter_capacity", "late entries under overload");
}

fn check_scenario(name: &str) {
    let (scenario, mut limits) = load_template(name).generate(SEED).unwrap();
    let late_bound_s = LATE_BOUNDS_S.iter().find(|(late_name, _)| *late_name == name).map(|(_, bound_s)| *bound_s);
    // These limits are the deadline itself. Expected failures assert them, and these looser ones stay hard.
    match name {
        "covert" => limits.promise.insert(Figure::P99Slots, 600.0),
        "proposer_hunt" => limits.promise.insert(Figure::MaxSlots, 1800.0),
        _ => None,
    };
    // The main job and the small cluster cover BLS. The stand-in shortens the other runs.
    let uses_stand_in_signatures = !matches!(name, "burst" | "small");
    let settings = Settings { seed: SEED, uses_stand_in_signatures, ..Settings::default() };
    let run = simulate(&scenario, &settings).unwrap();
    assert_eq!(run.violation, None, "{name} with seed {SEED}");
    let (figures, mut failures) = limits.check(&scenario, &run.record, Level::Promise);
    if late_bound_s.is_some_and(|bound_s| figures.accepted_max_s <= bound_s) {
        failures.retain(|failure| !failure.starts_with("AcceptedMaxS"));
    }
    let first_failures = &failures[..failures.len().min(10)];
    assert!(failures.is_empty(), "{name} with seed {SEED}: {first_failures:#?}\n{figures:?}");
}

macro_rules! define_tests {
    ($($name:ident,)*) => {
        const NAMES: &[&str] = &[$(stringify!($name)),*];
        $(
            #[test]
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
    churn,
    common_loss,
    counter,
    counter_capacity,
    counter_mixed,
    counter_silent,
    covert,
    eclipse,
    equivocate,
    fork_attempt,
    garbage,
    hostile_proposer,
    hot_depot,
    mixed,
    partition,
    pause,
    proposer_hunt,
    quiet,
    random,
    scale,
    silent,
    slow_host,
    slow_radio,
    small,
    spam,
    sudden_crash,
    time_lie,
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
