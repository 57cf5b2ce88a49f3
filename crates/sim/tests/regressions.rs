//! One test for each cause of failure that the random fault search has found.

mod common;

use common::{create_fault, create_scenario, create_settings, play_checked};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_scenario::*;
use slotledger_sim::{Simulation, simulate};

/// Asserts for each of `seeds` that every row of an honest depot commits.
fn check_liveness(scenario: &Scenario, seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        let run = simulate(scenario, &create_settings(seed)).unwrap();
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

/// Returns whether the first `node_count` nodes agree on the slot from `time_s` on. They may differ at a slot's boundary.
fn has_one_grid(simulation: &mut Simulation, node_count: NodeIndex, time_s: i64) -> bool {
    let has_one_slot = |offset_ms: &i64| {
        simulation.run_until(time_s * SECOND_US + offset_ms * 1000);
        let slots = Vec::from_iter((0..node_count).map(|node| simulation.get_status(node).unwrap().0.slot));
        slots.iter().all(|slot| slot.is_some() && *slot == slots[0])
    };
    (0..100).filter(has_one_slot).count() >= 98
}

/// The sides of a partition boot apart, so each founds a grid and can read only the other's beacons. Neither has the
/// quorum of 9, and endless polls must not displace those beacons. A side of 7 is a majority, which sends the fewest.
#[test]
fn nodes_without_a_quorum_send_enough_beacons_to_merge_grids() {
    const PARTITION_END_S: i64 = 150;
    const MERGE_TIMEOUT_S: i64 = 15;
    for (first_side_count, live_count) in [(7, 13), (7, 9), (5, 9)] {
        let (second_side, crashed_nodes) = (Vec::from_iter(first_side_count..13), Vec::from_iter(live_count..13));
        let crash = Fault { until_us: None, ..create_fault(FaultKind::Crash, &crashed_nodes, 0, 0) };
        let mut faults = vec![create_fault(FaultKind::Partition, &second_side, 0, PARTITION_END_S)];
        faults.extend((!crashed_nodes.is_empty()).then_some(crash));
        let mut scenario = Scenario { node_count: 13, ..create_scenario(faults) };
        scenario.medium.loss = 0.05;
        for seed in 0..10 {
            let case = format!("{first_side_count} of {live_count} nodes, seed {seed}");
            let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
            assert!(!has_one_grid(&mut simulation, live_count, PARTITION_END_S - 1), "{case}");
            assert!(has_one_grid(&mut simulation, live_count, PARTITION_END_S + MERGE_TIMEOUT_S), "{case}");
        }
    }
}

fn create_valley_scenario() -> Scenario {
    let mut scenario = create_scenario(vec![create_fault(FaultKind::Crash, &[5, 6], 30, 120)]);
    scenario.medium.topology = slotledger_medium::Topology::Valley;
    Scenario { duration_us: 360 * SECOND_US, ..scenario }
}

/// The seed draws the terrain. In these, one node's links are far worse than the leader's.
#[test]
fn node_with_lossy_links_catches_up() {
    check_liveness(&create_valley_scenario(), [8, 21]);
}

/// Node 6 loses over 98% of the frames of four of its six peers.
#[test]
fn node_with_mostly_dead_links_catches_up() {
    check_liveness(&create_valley_scenario(), [39]);
}

/// While the leader is silent, these nodes report great heights in the names of others.
#[test]
fn spoofed_heights_do_not_prevent_an_election() {
    let garbage = Fault { until_us: None, ..create_fault(FaultKind::Byzantine(Strategy::Garbage), &[0, 1], 30, 0) };
    let partition = create_fault(FaultKind::Partition, &[5, 6], 60, 80);
    check_liveness(&create_scenario(vec![garbage, partition]), 0..10);
}

fn create_common_loss_scenario(node_count: usize, rate_per_s: f64) -> Scenario {
    let mut scenario = Scenario { node_count, duration_us: 360 * SECOND_US, ..create_scenario(Vec::new()) };
    scenario.medium.loss_model = slotledger_medium::LossModel::Common;
    let load = LoadPhase { from_s: 20, until_s: 120, rate_per_s };
    scenario.workload = generate_workload(&scenario, &[load], Skew::Lognormal, &mut ChaCha8Rng::seed_from_u64(1));
    scenario
}

fn create_common_loss_valley_scenario() -> Scenario {
    let mut scenario = create_common_loss_scenario(60, 5.0);
    scenario.medium.topology = slotledger_medium::Topology::Valley;
    scenario
}

/// Relays cannot repair common loss, but they must still forward for the depots that the leader never hears.
/// Seeds 1, 4 and 6 draw terrain with such depots.
#[test]
fn depot_with_a_dead_link_to_the_leader_commits_under_common_loss() {
    check_liveness(&create_common_loss_valley_scenario(), [0, 1, 2, 4, 6]);
}

#[test]
fn every_depot_of_a_valley_commits_under_common_loss() {
    check_liveness(&create_common_loss_valley_scenario(), [3, 5]);
}

/// After the outage, the leader has no estimate of the common loss, and all relays lack the same symbols of a full body.
#[test]
fn backlog_commits_after_an_outage_under_common_loss() {
    let crash = create_fault(FaultKind::Crash, &Vec::from_iter(0..80), 30, 100);
    check_liveness(&Scenario { faults: vec![crash], ..create_common_loss_scenario(80, 15.0) }, 3..6);
}

/// Node 6 reboots between the two polls of a block, and the quorum then needs it. `at_us` spans one block interval.
#[test]
fn notarization_signer_that_rebooted_receives_the_body_again() {
    for at_us in (40 * SECOND_US..41_500_000).step_by(50_000) {
        let crash = Fault { at_us, ..create_fault(FaultKind::Crash, &[6], 0, 60) };
        let silence =
            Fault { at_us, until_us: None, ..create_fault(FaultKind::Byzantine(Strategy::Silent), &[0, 1], 0, 0) };
        check_liveness(&create_scenario(vec![crash, silence]), 0..2);
    }
}

/// Seven and six of 13 nodes found two grids, and elect without end. Only their beacons can reach the other side.
#[test]
fn two_grids_without_a_quorum_merge() {
    let partition = create_fault(FaultKind::Partition, &[7, 8, 9, 10, 11, 12], 0, 120);
    let mut scenario = Scenario { node_count: 13, ..create_scenario(vec![partition]) };
    (scenario.medium.loss, scenario.medium.clock_offset_ms) = (0.05, 36e6);
    check_liveness(&scenario, 0..5);
}

/// The node reports its lag so soon after a vote that the others doubt it, and they must serve it although the height stays.
#[test]
fn node_that_restarts_at_once_with_a_wiped_disk_catches_up_with_an_idle_ledger() {
    const WIPE_S: i64 = 60;
    const CATCH_UP_TIMEOUT_S: i64 = 40;
    for (node_count, seed) in [4, 7].into_iter().flat_map(|node_count| (0..10).map(move |seed| (node_count, seed))) {
        let wipe = create_fault(FaultKind::Wipe, &[1], WIPE_S, WIPE_S + 1);
        let mut scenario = Scenario { node_count, ..create_scenario(vec![wipe]) };
        let load = LoadPhase { from_s: 20, until_s: WIPE_S as u32, rate_per_s: 2.0 };
        scenario.workload = generate_workload(&scenario, &[load], Skew::Zipf, &mut ChaCha8Rng::seed_from_u64(seed));
        let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
        simulation.run_until((WIPE_S + CATCH_UP_TIMEOUT_S) * SECOND_US);
        let (status, height) = simulation.get_status(1).unwrap();
        assert!(status.is_recovered, "{node_count} nodes, seed {seed}: {:?} at height {height}", status.state);
    }
}
