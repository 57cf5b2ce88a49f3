//! One test for each cause of failure that the random fault search has found.

mod common;

use common::{create_fault, create_scenario, play_checked};
use slotledger_scenario::*;
use slotledger_sim::{Settings, simulate};

/// Asserts for each of `seeds` that every row of an honest depot commits.
fn check_liveness(scenario: &Scenario, seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        let run = simulate(scenario, &Settings { seed, uses_stand_in_signatures: true, ..Settings::default() }).unwrap();
        assert_eq!(run.violation, None, "seed {seed}");
        let hostile_nodes = run.record.get_fault_nodes(scenario, |fault| fault.kind.is_hostile());
        let mut rows = scenario.workload.iter().zip(&run.record.entries);
        let stuck_row = rows.find(|(row, entry)| entry.commit_us.is_none() && !hostile_nodes.contains(&row.depot));
        assert_eq!(stuck_row, None, "seed {seed}");
    }
}

#[test]
fn node_that_missed_the_first_height_completes_a_quorum() {
    let silence = Fault { until_us: None, ..create_fault(FaultKind::Byzantine(Strategy::Silent), &[0, 1], 40, 0) };
    let run = play_checked(&create_scenario(vec![create_fault(FaultKind::Crash, &[6], 0, 50), silence]));
    assert!(run.record.ledger.iter().any(|row| row.depot == 6));
}

/// Six of 13 nodes restart on a grid that ranks lower. They leave it only if the other seven, whose polls never end,
/// still send beacons.
#[test]
fn two_grids_without_a_quorum_merge() {
    let nodes = [7, 8, 9, 10, 11, 12];
    let faults = vec![create_fault(FaultKind::Crash, &nodes, 30, 35), create_fault(FaultKind::Partition, &nodes, 30, 70)];
    let mut scenario = Scenario { node_count: 13, ..create_scenario(faults) };
    scenario.medium.loss = 0.05;
    check_liveness(&scenario, 0..20);
}

/// In a valley, some node's links are far worse than the leader's.
#[test]
fn node_with_lossy_links_catches_up() {
    let mut scenario = create_scenario(vec![create_fault(FaultKind::Crash, &[5, 6], 30, 120)]);
    scenario.medium.topology = slotledger_medium::Topology::Valley;
    scenario.duration_us = 360 * SECOND_US;
    check_liveness(&scenario, 0..40);
}
