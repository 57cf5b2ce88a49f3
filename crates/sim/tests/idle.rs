//! A ledger without entries: its cold start, its use of the channel and the disk, and its failure detection.

#[allow(dead_code)]
mod common;

use common::{create_fault, create_scenario, create_settings};
use slotledger_core_api::State;
use slotledger_radio::RadioParameters;
use slotledger_scenario::*;
use slotledger_sim::Simulation;

/// By this time the boot entries are a minute old, so the leader saves airtime.
const IDLE_FROM_S: i64 = 100;

/// Returns a scenario whose only entry is submitted at `entry_s`, a minute before its end.
fn create_idle_scenario(node_count: usize, entry_s: i64, faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario { node_count, duration_us: (entry_s + 60) * SECOND_US, ..create_scenario(faults) };
    scenario.workload.truncate(1);
    (scenario.workload[0].time_us, scenario.workload[0].depot) = (entry_s * SECOND_US, 0);
    scenario
}

fn list_states(simulation: &Simulation, nodes: std::ops::Range<NodeIndex>) -> Vec<State> {
    nodes.filter_map(|node| simulation.get_status(node)).map(|(status, _)| status.state).collect()
}

/// Checks the limits of an idle ledger from [`IDLE_FROM_S`] until `entry_s`, and the latency of an entry at that time.
fn check_idle_period(node_count: usize, entry_s: i64, seed: u64) {
    let context = format!("{node_count} nodes, seed {seed}");
    let scenario = create_idle_scenario(node_count, entry_s, Vec::new());
    let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
    simulation.run_until(IDLE_FROM_S * SECOND_US);
    let sync_count = simulation.sync_count();
    for time_s in IDLE_FROM_S..entry_s {
        simulation.run_until(time_s * SECOND_US);
        assert_eq!(list_states(&simulation, 0..1), [State::Ready], "{context}, at {time_s} s");
    }
    assert_eq!(simulation.sync_count(), sync_count, "{context}");
    let run = simulation.finish();
    assert_eq!(run.violation, None, "{context}");
    let idle_us = IDLE_FROM_S * SECOND_US..entry_s * SECOND_US;
    let frames = run.record.frames.iter().filter(|frame| idle_us.contains(&frame.start_us));
    let airtime_us: i64 = frames.map(|frame| RadioParameters::DEFAULT.get_airtime_us(frame.payload_bytes)).sum();
    let channel_share = airtime_us as f64 / (idle_us.end - idle_us.start) as f64;
    let latency_s = to_seconds(run.record.entries[0].commit_us.unwrap() - idle_us.end);
    println!("{context}: channel_share {channel_share:.3}, latency_s {latency_s:.1}");
    assert!(channel_share < 0.25, "{context}: channel_share is {channel_share}");
    assert!(latency_s <= 12.0, "{context}: latency_s is {latency_s}");
}

#[test]
fn idle_hour_of_150_nodes_is_cheap_and_the_next_entry_commits_within_12_s() {
    check_idle_period(150, IDLE_FROM_S + 3600, 1);
}

#[test]
fn idle_hour_of_a_small_cluster_is_cheap_and_the_next_entry_commits_within_12_s() {
    for (node_count, seed) in [4, 13].into_iter().flat_map(|node_count| (0..3).map(move |seed| (node_count, seed))) {
        check_idle_period(node_count, IDLE_FROM_S + 3600, seed);
    }
}

#[test]
fn crashed_leader_of_an_idle_ledger_is_replaced_within_15_s() {
    const CRASH_S: i64 = 130;
    for seed in 0..3 {
        let crash = Fault { nodes: FaultNodes::Proposer, ..create_fault(FaultKind::Crash, &[], CRASH_S, 1000) };
        let scenario = create_idle_scenario(150, 1000, vec![crash]);
        let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
        simulation.run_until((CRASH_S + 15) * SECOND_US);
        let statuses: Vec<_> = (0..150).filter_map(|node| simulation.get_status(node)).collect();
        assert_eq!(statuses.len(), 149);
        let leader = statuses[0].0.leader.unwrap();
        assert!(simulation.get_status(leader).is_some(), "seed {seed}: the leader is the crashed node {leader}");
        assert!(statuses.iter().all(|(status, _)| status.leader == Some(leader)), "seed {seed}");
    }
}

#[test]
fn idle_ledger_reports_a_lost_quorum_and_its_return() {
    const CRASH_S: i64 = 130;
    const RESTART_S: i64 = 210;
    for seed in 0..3 {
        let crash = create_fault(FaultKind::Crash, &Vec::from_iter(99..150), CRASH_S, RESTART_S);
        let scenario = create_idle_scenario(150, 1000, vec![crash]);
        let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
        simulation.run_until((CRASH_S + 35) * SECOND_US);
        assert!(!list_states(&simulation, 0..99).contains(&State::Ready), "seed {seed}");
        simulation.run_until((CRASH_S + 70) * SECOND_US);
        assert_eq!(list_states(&simulation, 0..99), [State::NoQuorum; 99], "seed {seed}");
        simulation.run_until((RESTART_S + 60) * SECOND_US);
        assert_eq!(list_states(&simulation, 0..150), [State::Ready; 150], "seed {seed}");
    }
}

#[test]
fn all_150_nodes_are_ready_within_25_s_of_a_cold_start_on_the_median_seed() {
    let scenario = create_idle_scenario(150, 1000, Vec::new());
    let measure_start_s = |seed| {
        let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
        let ready_us = (0..60 * SECOND_US).step_by(100_000).find(|&time_us| {
            simulation.run_until(time_us);
            list_states(&simulation, 0..150) == [State::Ready; 150]
        });
        to_seconds(ready_us.unwrap_or_else(|| panic!("seed {seed}: not ready after 60 s")))
    };
    let start_s = Distribution::new((0..11).map(measure_start_s).collect());
    println!("{start_s:?}");
    assert!(start_s.p50 <= 25.0, "{start_s:?}");
}
