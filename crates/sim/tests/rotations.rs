//! A change of the committee that only one node has committed, while the others lack a quorum without it.

#[allow(dead_code)]
mod common;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_core_api::State;
use slotledger_ledger::Ledger;
use slotledger_scenario::*;
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{Settings, Simulation};

const CHANGE_US: i64 = 40 * SECOND_US;
const PARTITION_US: i64 = 20 * SECOND_US;
const MAX_PARTITION_LEAD_US: i64 = SECOND_US / 2;
const PARTITION_LEAD_STEP_US: usize = 20_000;
/// The payload of a cleartext frame that announces a rotation below height 128.
const ANNOUNCEMENT_BYTES: usize = 7;
const STEP_US: usize = 2_000;

/// Plays `scenario` with `change`, and calls `observe` at each step until it returns a value.
fn observe_run<T>(
    scenario: &Scenario,
    change: Change,
    seed: u64,
    observe: impl Fn(&Simulation, i64) -> Option<T>,
) -> Option<T> {
    let outside_node_count = usize::from(change == Change::AddDepot);
    let settings = Settings { has_officer: true, outside_node_count, ..create_settings(seed) };
    let mut simulation = Simulation::new(scenario, &settings).unwrap();
    let mut officers = Officers::new(0, &[(CHANGE_US, change)]);
    (CHANGE_US..scenario.duration_us).step_by(STEP_US).find_map(|time_us| {
        simulation.run_until(time_us);
        if time_us % SECOND_US == 0 {
            officers.advance(&mut simulation).unwrap();
        }
        observe(&simulation, time_us)
    })
}

/// Plays `scenario` with `change`. Returns the first time at which `is_done` holds for the nodes that have committed it.
fn play_until(
    scenario: &Scenario,
    change: Change,
    seed: u64,
    is_done: impl Fn(&[NodeIndex]) -> bool,
) -> Option<(i64, Vec<NodeIndex>)> {
    observe_run(scenario, change, seed, |simulation, time_us| {
        let nodes = list_committers(simulation, scenario.node_count);
        is_done(&nodes).then_some((time_us, nodes))
    })
}

fn list_committers(simulation: &Simulation, node_count: usize) -> Vec<NodeIndex> {
    (0..node_count as NodeIndex).filter(|&node| simulation.get_ledger(node).is_some_and(is_rotated)).collect()
}

fn is_rotated(ledger: &Ledger) -> bool {
    (0..2).any(|node| ledger.get_link_key_envelope(node).is_some())
}

fn create_idle_scenario(node_count: usize) -> Scenario {
    Scenario { node_count, duration_us: 400 * SECOND_US, workload: Vec::new(), ..create_scenario(Vec::new()) }
}

/// Returns the seconds from the end of the first committer's partition until all running members have `change`.
fn measure_completion_s(member_count: usize, change: Change, seed: u64) -> Option<i64> {
    let mut scenario = create_idle_scenario(member_count + usize::from(change == Change::AddDepot));
    let (commit_us, committers) = play_until(&scenario, change, seed, |nodes| !nodes.is_empty()).unwrap();
    let others = (0..member_count as NodeIndex).rev().filter(|node| !committers.contains(node));
    let crashed_nodes = Vec::from_iter(others.take((member_count - 1) / 3));
    let end_us = commit_us + PARTITION_US;
    let is_done = |nodes: &[NodeIndex]| {
        (0..member_count as NodeIndex).all(|node| nodes.contains(&node) || crashed_nodes.contains(&node))
    };
    // A leader may transmit the certificate before its own commit, so the partition may have to start earlier.
    for start_us in (0..MAX_PARTITION_LEAD_US).step_by(PARTITION_LEAD_STEP_US).map(|lead_us| commit_us - lead_us) {
        scenario.faults = vec![
            Fault { at_us: start_us, until_us: Some(end_us), ..create_fault(FaultKind::Partition, &committers, 0, 0) },
            Fault { at_us: commit_us, until_us: None, ..create_fault(FaultKind::Crash, &crashed_nodes, 0, 0) },
        ];
        let committed_nodes = observe_run(&scenario, change, seed, |simulation, time_us| {
            (time_us >= end_us).then(|| list_committers(simulation, scenario.node_count))
        });
        if committed_nodes.is_some_and(|nodes| nodes == committers) {
            let (done_us, _) = play_until(&scenario, change, seed, is_done)?;
            return Some((done_us - end_us) / SECOND_US);
        }
    }
    panic!("no partition leaves {committers:?} alone with {change:?}: {member_count} members, seed {seed}");
}

#[test]
fn lone_committer_passes_on_a_rotation_or_a_new_depot() {
    for change in [Change::RotateLinkKey, Change::AddDepot] {
        for (member_count, seed) in [4, 7, 16].into_iter().flat_map(|count| (0..4).map(move |seed| (count, seed))) {
            let duration_s = measure_completion_s(member_count, change, seed);
            assert!(
                duration_s.is_some_and(|duration_s| duration_s < 60),
                "{change:?}, {member_count} members, seed {seed}: {duration_s:?} s"
            );
        }
    }
}

#[test]
fn lone_committer_passes_on_its_own_eviction() {
    let mut case_count = 0;
    for (member_count, seed) in [5, 8].into_iter().flat_map(|count| (0..4).map(move |seed| (count, seed))) {
        let scenario = create_idle_scenario(member_count);
        let find_committers = |change| play_until(&scenario, change, seed, |nodes| !nodes.is_empty()).unwrap().1;
        let leader = find_committers(Change::RotateLinkKey)[0];
        for change in [Change::Suspend(leader), Change::ReplaceKey(leader)] {
            // The officers submit at depot 0.
            if leader != 0 && find_committers(change) == [leader] {
                case_count += 1;
                let duration_s = measure_completion_s(member_count, change, seed);
                assert!(
                    duration_s.is_some_and(|duration_s| duration_s < 60),
                    "{change:?}, {member_count} members, seed {seed}: {duration_s:?} s"
                );
            }
        }
    }
    assert!(case_count >= 4, "case_count is {case_count}");
}

#[test]
fn lone_committer_of_151_members_passes_on_its_block_within_a_minute() {
    for change in [Change::RotateLinkKey, Change::AddDepot] {
        let duration_s = measure_completion_s(151, change, 0);
        assert!(duration_s.is_some_and(|duration_s| duration_s < 60), "{change:?}: {duration_s:?} s");
    }
}

/// After a power cut, the only node with the change fails again as soon as another has verified its proof.
#[test]
fn proof_of_a_change_suffices_to_commit_it() {
    for (member_count, seed) in [5, 8].into_iter().flat_map(|count| (0..4).map(move |seed| (count, seed))) {
        let (mut scenario, nodes) = (create_idle_scenario(member_count), Vec::from_iter(0..member_count as NodeIndex));
        let change = Change::Suspend(member_count as NodeIndex - 1);
        let (commit_us, committers) = play_until(&scenario, change, seed, |nodes| !nodes.is_empty()).unwrap();
        let others = Vec::from_iter(nodes[..member_count - 1].iter().copied().filter(|it| !committers.contains(it)));
        let (cut_us, boot_us) = (commit_us + SECOND_US, commit_us + 5 * SECOND_US);
        scenario.faults = vec![
            Fault { at_us: commit_us, until_us: Some(cut_us), ..create_fault(FaultKind::Partition, &committers, 0, 0) },
            Fault { at_us: cut_us, until_us: Some(boot_us), ..create_fault(FaultKind::Crash, &nodes, 0, 0) },
        ];
        let proof_us = observe_run(&scenario, change, seed, |simulation, time_us| {
            let has_proof = |&node: &NodeIndex| {
                simulation.get_status(node).unwrap().0.state == State::CatchingUp
                    || is_rotated(simulation.get_ledger(node).unwrap())
            };
            (time_us > boot_us && others.iter().any(has_proof)).then_some(time_us)
        });
        let at_us = proof_us.unwrap();
        scenario.faults.push(Fault { at_us, until_us: None, ..create_fault(FaultKind::Crash, &committers, 0, 0) });
        let duration_s = observe_run(&scenario, change, seed, |simulation, time_us| {
            let is_recovered = |&node: &NodeIndex| simulation.get_status(node).unwrap().0.is_recovered;
            (time_us > at_us && others.iter().all(is_recovered)).then_some((time_us - boot_us) / SECOND_US)
        });
        assert!(duration_s.is_some_and(|it| it < 60), "{member_count} members, seed {seed}: {duration_s:?} s");
    }
}

/// Two nodes return after their suspension, and never get the key. One has a rotation that the other lacks, and hears no
/// quorum, so it announces that rotation in lent time (rule K8).
#[test]
fn proofs_seldom_use_the_lent_time_of_a_running_ledger() {
    const RETURN_S: i64 = 200;
    let (first, second) = (14, 15);
    let faults =
        [(first, 30), (second, 80)].map(|(node, at_s)| create_fault(FaultKind::Crash, &[node], at_s, RETURN_S));
    let scenario = Scenario { faults: faults.into(), ..create_idle_scenario(16) };
    let mut simulation = Simulation::new(&scenario, &Settings { has_officer: true, ..create_settings(1) }).unwrap();
    let changes = [(40, Change::RotateLinkKey), (90, Change::Suspend(first)), (130, Change::Suspend(second))];
    let mut officers = Officers::new(0, &changes.map(|(time_s, change)| (time_s * SECOND_US, change)));
    for time_s in 0..400 {
        simulation.run_until(time_s * SECOND_US);
        officers.advance(&mut simulation).unwrap();
    }
    assert_eq!(simulation.get_ledger(0).unwrap().committee().members().len(), 14);
    let frames = simulation.finish().record.frames;
    // No beacon, request or owner's frame is as short as an announcement.
    let is_announcement = |frame: &&FrameRow| {
        frame.sender == second && frame.start_us > RETURN_S * SECOND_US && frame.payload_bytes == ANNOUNCEMENT_BYTES
    };
    // In every second slot of two bursts of 25 s, they would be 250.
    let announcement_count = frames.iter().filter(is_announcement).count();
    assert!((1..=40).contains(&announcement_count), "{announcement_count} frames");
}

/// Cuts off 8 of 73 nodes for 55 s under heavy load. Of `rotation_count` rotations, one falls into that time and one
/// follows it. Returns each node's state in each second from its return until it is ready.
fn record_return_states(rotation_count: usize) -> Vec<Vec<State>> {
    let (nodes, return_s) = (Vec::from_iter(36..44), 135);
    let faults = vec![create_fault(FaultKind::Partition, &nodes, 80, return_s)];
    let mut scenario = Scenario { node_count: 73, duration_us: 420 * SECOND_US, ..create_scenario(faults) };
    let loads = [(50, 200, 120.0), (200, 420, 3.0)].map(|(from_s, until_s, rate_per_s)| LoadPhase {
        from_s,
        until_s,
        rate_per_s,
    });
    scenario.coordinators = vec![0, 1, 2];
    scenario.workload = generate_workload(&scenario, &loads, Skew::Zipf, &mut ChaCha8Rng::seed_from_u64(1));
    let mut simulation = Simulation::new(&scenario, &Settings { has_officer: true, ..create_settings(1) }).unwrap();
    let changes = [120, 155].map(|time_s| (time_s * SECOND_US, Change::RotateLinkKey));
    let mut officers = Officers::new(0, &changes[..rotation_count]);
    let mut histories = vec![Vec::new(); nodes.len()];
    let is_ready = |states: &Vec<State>| states.last() == Some(&State::Ready);
    for time_s in 1..420 {
        simulation.run_until(time_s * SECOND_US);
        officers.advance(&mut simulation).unwrap();
        for (&node, states) in
            nodes.iter().zip(&mut histories).filter(|(_, states)| time_s >= return_s && !is_ready(states))
        {
            states.push(simulation.get_status(node).unwrap().0.state);
        }
        if histories.iter().all(is_ready) {
            return histories;
        }
    }
    panic!("not every node is ready after 420 s: {histories:?}");
}

/// In any other state it would accept entries, which then wait for minutes.
#[test]
fn laggard_refuses_entries_while_a_rotation_hides_the_plans() {
    for states in record_return_states(2) {
        let start = states.iter().position(|&state| state == State::CatchingUp).unwrap();
        let is_refusing = |state: &State| matches!(state, State::CatchingUp | State::Synchronizing);
        assert!(states[start..states.len() - 1].iter().all(is_refusing), "{states:?}");
    }
}

/// See `journal/catch-up.md`.
#[test]
fn two_rotations_delay_a_catch_up_by_less_than_20_s() {
    let [plain_s, rotated_s] = [0, 2].map(|count| record_return_states(count).iter().map(Vec::len).max().unwrap());
    assert!(rotated_s < plain_s + 20, "{rotated_s} s against {plain_s} s");
}
