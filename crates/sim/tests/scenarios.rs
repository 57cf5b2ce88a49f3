//! One seed of every template in `scenarios/` meets its promise-level limits, or else a looser bound. The tests that are
//! expected to fail assert the deadline itself.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use slotledger_scenario::{FaultKind, Figures, Level, RunRecord, Strategy, Template, check_record};
use slotledger_sim::{Settings, simulate};

const SEED: u64 = 1;

/// `proposer_hunt` misses the deadline on every seed. An entry of seed 1 may take this many slots instead.
const HUNT_MAX_SLOTS: f64 = 1800.0;

fn get_template_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn load_template(name: &str) -> Template {
    Template::load(&get_template_directory().join(format!("{name}.toml"))).unwrap()
}

/// Asserts the promised deadline for each of `seeds` until one misses it. Any change of the protocol moves the misses.
fn check_deadline(name: &str, seeds: impl IntoIterator<Item = u64>, bug_name: &str) {
    for seed in seeds {
        let (scenario, limits) = load_template(name).generate(seed).unwrap();
        let run =
            simulate(&scenario, &Settings { seed, uses_stand_in_signatures: true, ..Settings::default() }).unwrap();
        assert_eq!(run.violation, None, "{name} with seed {seed}");
        let late_count = Figures::compute(&scenario, &run.record, &limits.selection).late_count;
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

/// These seeds draw the scenarios that have missed the deadline most often.
#[test]
#[should_panic(expected = "known bug: late entries in random scenarios")]
fn random_meets_the_deadline() {
    let seeds = [41086, 41091, 41055, 41019, 20035, 41031, 41036, 41034, 20019, 20022, 41078, 41015, 41042, 41054];
    check_deadline("random", seeds, "late entries in random scenarios");
}

/// Plays the template `name`, in which the hostile nodes follow `strategy` if one is given, and returns the checker's failures.
fn list_failures(name: &str, strategy: Option<Strategy>, seed: u64) -> Vec<String> {
    let (mut scenario, _) = load_template(name).generate(seed).unwrap();
    if let Some(strategy) = strategy {
        scenario.faults.iter_mut().for_each(|fault| fault.kind = FaultKind::Byzantine(strategy));
    }
    let run = simulate(&scenario, &Settings { seed, uses_stand_in_signatures: true, ..Settings::default() }).unwrap();
    assert_eq!(run.violation, None, "{name} with seed {seed}");
    check_record(&scenario, &run.record)
}

#[test]
fn every_entry_commits_under_an_aimed_babbler() {
    assert_eq!(list_failures("babble_aimed", None, 9505).first(), None);
}

#[test]
fn every_entry_commits_under_false_appeals() {
    assert_eq!(list_failures("eclipse", Some(Strategy::FalseAppeals), SEED).first(), None);
}

#[test]
#[should_panic(expected = "known bug: uncommitted entries under attack")]
fn every_entry_commits_under_chained_trials() {
    for seed in 1..=12 {
        let failures = list_failures("eclipse", Some(Strategy::ChainTrials), seed);
        let is_stuck = failures.iter().any(|failure| failure.ends_with("never committed"));
        assert!(!is_stuck, "known bug: uncommitted entries under attack: seed {seed}");
    }
}

/// Returns the longest wait in seed 1 of `proposer_hunt`, in slots: as the checker counts it, and if an uncommitted row
/// has waited only until its depot turned hostile, which may discard its queue.
fn measure_hunt_waits() -> (f64, f64) {
    let (scenario, limits) = load_template("proposer_hunt").generate(SEED).unwrap();
    let settings = Settings { seed: SEED, uses_stand_in_signatures: true, ..Settings::default() };
    let mut run = simulate(&scenario, &settings).unwrap();
    assert_eq!(run.violation, None);
    assert_eq!(check_record(&scenario, &run.record).first(), None);
    let measure_wait = |record: &RunRecord| Figures::compute(&scenario, record, &limits.selection).latency_slots.max;
    let checked_slots = measure_wait(&run.record);
    let hostile_times_us = BTreeMap::from_iter(
        run.record.get_faults(&scenario).flat_map(|(fault, nodes)| nodes.iter().map(|&node| (node, fault.at_us))),
    );
    for (row, entry) in scenario.workload.iter().zip(&mut run.record.entries) {
        entry.commit_us = entry.commit_us.or(hostile_times_us.get(&row.depot).copied());
    }
    (checked_slots, measure_wait(&run.record))
}

#[test]
#[should_panic(expected = "known bug: late entries under attack")]
fn proposer_hunt_commits_each_entry_before_its_depot_turns_hostile() {
    let (checked_slots, _) = measure_hunt_waits();
    assert!(checked_slots <= HUNT_MAX_SLOTS, "known bug: late entries under attack: {checked_slots} slots");
}

fn check_scenario(name: &str) {
    if name == "proposer_hunt" {
        let (_, honest_slots) = measure_hunt_waits();
        assert!(honest_slots <= HUNT_MAX_SLOTS, "an entry waits for {honest_slots} slots");
        return;
    }
    let (scenario, limits) = load_template(name).generate(SEED).unwrap();
    // The main job and the small cluster cover BLS. The stand-in shortens the other runs.
    let uses_stand_in_signatures = !matches!(name, "burst" | "small");
    let settings = Settings { seed: SEED, uses_stand_in_signatures, ..Settings::default() };
    let run = simulate(&scenario, &settings).unwrap();
    assert_eq!(run.violation, None, "{name} with seed {SEED}");
    let (figures, failures) = limits.check(&scenario, &run.record, Level::Promise);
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
