//! With no hostile node, entries stay in time while nodes return from a pause or a restart under peak load.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use std::collections::BTreeMap;

use common::{create_fault, create_scenario, create_settings};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_scenario::*;
use slotledger_sim::simulate;

const NODE_COUNT: NodeIndex = 150;
const DEADLINE_S: f64 = 45.0;

/// Returns a scenario with `faults` and peak load until `load_until_s`.
fn create_peak_scenario(faults: Vec<Fault>, shape: TrafficShape, load_until_s: u32, seed: u64) -> Scenario {
    let duration_us = i64::from(load_until_s + 90) * SECOND_US;
    let mut scenario = Scenario { node_count: NODE_COUNT.into(), duration_us, ..create_scenario(Vec::new()) };
    let load = LoadPhase { from_s: 40, until_s: load_until_s, rate_per_s: 40.0 };
    scenario.workload = generate_workload(&scenario, &[load], shape, &mut ChaCha8Rng::seed_from_u64(seed));
    Scenario { faults, ..scenario }
}

fn play_scenario(scenario: &Scenario, seed: u64) -> RunRecord {
    let run = simulate(scenario, &create_settings(seed)).unwrap();
    assert_eq!(run.violation, None, "seed {seed}");
    run.record
}

#[test]
fn entries_meet_the_deadline_when_30_paused_nodes_resume() {
    for seed in 1..=3 {
        let nodes = (0..NODE_COUNT).choose_multiple(&mut ChaCha8Rng::seed_from_u64(seed), 30);
        let pause = create_fault(FaultKind::Pause, &nodes, 70, 130);
        let mut scenario = create_peak_scenario(vec![pause], Skew::Lognormal.into(), 210, seed);
        // The paused depots' own entries count from their return on.
        scenario.workload.retain(|row| !nodes.contains(&row.depot) || row.time_us > 130 * SECOND_US);
        let get_wait_us = |entry: EntryRow| entry.commit_us.expect("every row commits") - entry.accepted_us.unwrap();
        let max_wait_s = to_seconds(play_scenario(&scenario, seed).entries.into_iter().map(get_wait_us).max().unwrap());
        assert!(max_wait_s <= DEADLINE_S, "seed {seed}: {max_wait_s} s");
    }
}

/// Twelve nodes are off for 90 s, and another twelve fail when they return.
#[test]
fn returning_depots_catch_up_in_half_of_their_absence_and_then_commit_in_time() {
    const RETURN_S: i64 = 160;
    let (nodes, later_nodes) = (Vec::from_iter(0..12), Vec::from_iter(12..24));
    for seed in 1..=2 {
        let faults = [(&nodes, 70), (&later_nodes, RETURN_S)]
            .map(|(nodes, at_s)| create_fault(FaultKind::Crash, nodes, at_s, at_s + 90));
        let mut scenario = create_peak_scenario(faults.into(), TrafficShape::COUNTER, 230, seed);
        scenario.workload.retain(|row| row.depot >= 24 || row.depot < 12 && row.time_us > RETURN_S * SECOND_US);
        let record = play_scenario(&scenario, seed);
        let recovery_s = Figures::compute(&scenario, &record, &Selection::default()).recovery_s[0];
        assert!(recovery_s.is_some_and(|recovery_s| recovery_s <= 45.0), "seed {seed}: {recovery_s:?} s");
        let entries = scenario.workload.iter().zip(&record.entries).filter(|(row, _)| nodes.contains(&row.depot));
        let waits_us =
            entries.map(|(_, entry)| entry.commit_us.expect("every row commits") - entry.accepted_us.unwrap());
        let max_wait_s = to_seconds(waits_us.max().expect("the returning depots have rows"));
        assert!(max_wait_s <= 20.0, "seed {seed}: {max_wait_s} s");
    }
}

/// Returns a crash for each second in which fewer than 49 nodes are off or within their time to catch up.
/// Every third node never fails.
fn create_restarts(seed: u64) -> Vec<Fault> {
    let (mut rng, mut return_times_s) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
    let create_restart = |time_s: i64| {
        return_times_s.retain(|_, return_s| *return_s > time_s);
        let nodes = (0..NODE_COUNT).filter(|node| node % 3 > 0 && !return_times_s.contains_key(node));
        let (node, off_s) = (nodes.choose(&mut rng).filter(|_| return_times_s.len() < 49)?, rng.random_range(1..=70));
        return_times_s.insert(node, time_s + 2 * off_s + 30);
        Some(create_fault(FaultKind::Crash, &[node], time_s, time_s + off_s))
    };
    (60..240).filter_map(create_restart).collect()
}

/// Every 3 s another node fails for up to a minute, and every second one loses its disk. At most 25 are off or catching up.
/// Returns the most by which a node's catch-up exceeds the span of the history that it lacks.
fn measure_catch_up_excess_s(rate_per_s: f64, shape: TrafficShape, seed: u64) -> f64 {
    let (mut rng, mut return_times_s) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    let create_restart = |(node, time_s): (NodeIndex, i64)| {
        return_times_s.retain(|&return_s| return_s > time_s);
        let (until_s, is_wiped) = (time_s + rng.random_range(2..=60), node % 2 == 0);
        let span_s = until_s - if is_wiped { 0 } else { time_s };
        let kind = if is_wiped { FaultKind::Wipe } else { FaultKind::Crash };
        (return_times_s.len() < 25).then(|| {
            return_times_s.push(until_s + span_s / 2 + 15);
            (create_fault(kind, &[node], time_s, until_s), span_s as f64)
        })
    };
    let (faults, spans_s): (_, Vec<_>) = (0..).zip((50..340).step_by(3)).filter_map(create_restart).unzip();
    let mut scenario = create_peak_scenario(faults, shape, 640, seed);
    let load = LoadPhase { from_s: 40, until_s: 640, rate_per_s };
    scenario.workload = generate_workload(&scenario, &[load], shape, &mut rng);
    let figures = Figures::compute(&scenario, &play_scenario(&scenario, seed), &Selection::default());
    let excesses_s = figures.recovery_s.into_iter().zip(spans_s);
    excesses_s.map(|(recovery_s, span_s)| recovery_s.expect("every node catches up") - span_s).fold(0.0, f64::max)
}

#[test]
fn crashed_and_wiped_nodes_catch_up_in_time() {
    let shape = TrafficShape { max_visit_rows: 4, ..Skew::Lognormal.into() };
    for seed in 1..=2 {
        let excess_s = measure_catch_up_excess_s(40.0, shape, seed);
        assert!(excess_s <= 30.0, "seed {seed}: {excess_s} s");
    }
}

/// These blocks take about as long as those of 40 entries/s of all kinds, with baskets and lots.
#[test]
#[should_panic(expected = "known bug: many laggards catch up late behind large blocks")]
fn crashed_and_wiped_nodes_catch_up_in_time_behind_large_blocks() {
    let shape = TrafficShape { max_visit_rows: 2, ..TrafficShape::COUNTER };
    let excesses_s = std::thread::scope(|scope| {
        let threads = [1, 2, 3, 4, 5, 6].map(|seed| scope.spawn(move || measure_catch_up_excess_s(55.0, shape, seed)));
        threads.map(|thread| thread.join().unwrap())
    });
    let max_excess_s = excesses_s.into_iter().fold(0.0, f64::max);
    assert!(max_excess_s <= 240.0, "{excesses_s:?} s");
    assert!(max_excess_s <= 30.0, "known bug: many laggards catch up late behind large blocks: {excesses_s:?} s");
}

/// Its clerks must learn at once that their entries would not commit in time.
#[test]
fn depot_that_is_cut_off_refuses_entries_until_it_has_nearly_caught_up() {
    const RETURN_S: i64 = 150;
    let faults = vec![create_fault(FaultKind::Partition, &[7], 60, RETURN_S)];
    let mut scenario = Scenario { node_count: 13, duration_us: 260 * SECOND_US, ..create_scenario(faults) };
    let load = LoadPhase { from_s: 40, until_s: 200, rate_per_s: 5.0 };
    scenario.workload = generate_workload(&scenario, &[load], Skew::Lognormal, &mut ChaCha8Rng::seed_from_u64(1));
    scenario.workload.retain(|row| row.depot != 7);
    scenario.workload.iter_mut().filter(|row| row.time_us > 105 * SECOND_US).step_by(20).for_each(|row| row.depot = 7);
    let record = play_scenario(&scenario, 1);
    let entries = Vec::from_iter(scenario.workload.iter().zip(&record.entries).filter(|(row, _)| row.depot == 7));
    assert!(entries[0].0.time_us < 110 * SECOND_US);
    for (_, entry) in entries {
        let (accepted_us, commit_us) = entry.accepted_us.zip(entry.commit_us).expect("every row commits");
        assert!(accepted_us > RETURN_S * SECOND_US && to_seconds(commit_us - accepted_us) <= DEADLINE_S, "{entry:?}");
    }
}

/// Each poll needs all but one of the running nodes, and no relay can replace a lost vote.
/// About one run in thirty is late, so a second late run or a wait of over 50 s is a new bug.
#[test]
#[should_panic(expected = "known bug: a returning depot is late under common loss")]
fn entries_meet_the_deadline_under_common_loss_with_49_nodes_down() {
    let mut late_seeds = Vec::new();
    for seed in 1..=8 {
        let nodes = (0..NODE_COUNT).choose_multiple(&mut ChaCha8Rng::seed_from_u64(seed), 49);
        let crash = create_fault(FaultKind::Crash, &nodes, 80, 180);
        let mut scenario = create_peak_scenario(vec![crash], Skew::Lognormal.into(), 220, seed);
        scenario.medium.loss_model = slotledger_medium::LossModel::Common;
        scenario.duration_us += 120 * SECOND_US;
        let (figures, failures) = Limits::default().check(&scenario, &play_scenario(&scenario, seed), Level::Safety);
        let wait_s = figures.accepted_max_s;
        assert!(failures.is_empty() && wait_s <= 50.0, "seed {seed}: {wait_s} s, {failures:?}");
        late_seeds.extend((wait_s > DEADLINE_S).then_some(seed));
    }
    assert!(late_seeds.len() <= 1, "late entries with the seeds {late_seeds:?}");
    assert!(late_seeds.is_empty(), "known bug: a returning depot is late under common loss: seed {late_seeds:?}");
}

/// A miss is rare, so this plays many seeds, eight at once. Under rule version 4, one of them took 51 s, and its cause is not fixed.
#[test]
fn entries_meet_the_deadline_during_a_restart_per_second() {
    let shape =
        TrafficShape { skew: Skew::Zipf, max_visit_rows: 4, reshuffle_interval_s: None, ..TrafficShape::COUNTER };
    let measure_latency_s = |seed| {
        let scenario = create_peak_scenario(create_restarts(seed), shape, 270, seed);
        let selection =
            Selection { excluded_depots: (0..NODE_COUNT).filter(|depot| depot % 3 > 0).collect(), from_s: 0.0 };
        Figures::compute(&scenario, &play_scenario(&scenario, seed), &selection).latency_s.max
    };
    let mut late_latencies_s = Vec::new();
    for first_seed in (1..64).step_by(8) {
        let latencies_s = std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((first_seed..first_seed + 8).map(|seed| scope.spawn(move || measure_latency_s(seed))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        });
        late_latencies_s.extend(latencies_s.into_iter().filter(|&latency_s| latency_s > DEADLINE_S));
    }
    assert!(late_latencies_s.is_empty(), "the late runs take {late_latencies_s:?} s");
}
