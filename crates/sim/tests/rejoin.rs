//! Members that return after changes of the committee, and the state that a node reports meanwhile.

#[allow(dead_code, reason = "these tests need other settings than `play_checked` has")]
mod common;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_core_api::{LocalFault, Options, PeerProblem, State};
use slotledger_medium::Topology;
use slotledger_scenario::*;
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{RecordFault, Settings, Simulation};

/// Returns a scenario in which only depot 0 submits entries, one every 2 s.
fn create_quiet_scenario(node_count: usize, duration_s: i64, faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario { node_count, duration_us: duration_s * SECOND_US, ..create_scenario(faults) };
    let row = scenario.workload.iter().find(|row| row.counterparty.is_none()).unwrap().clone();
    let create_row = |time_s| WorkloadRow { time_us: time_s * SECOND_US, depot: 0, ..row.clone() };
    scenario.workload = (20..duration_s).step_by(2).map(create_row).collect();
    scenario
}

/// Makes `changes` at depot 0, from 20 s on and `interval_s` apart, and then plays up to `until_s`.
fn play_changes(simulation: &mut Simulation, changes: &[Change], interval_s: i64, until_s: i64) {
    let times_us = (0..).map(|index| (20 + index * interval_s) * SECOND_US);
    let mut officers = Officers::new(0, &Vec::from_iter(times_us.zip(changes.iter().copied())));
    for time_s in 1..=until_s {
        simulation.run_until(time_s * SECOND_US);
        officers.advance(simulation).unwrap();
    }
    assert_eq!(officers.get_open_change(), None);
}

fn start_simulation(scenario: &Scenario, outside_node_count: usize, seed: u64) -> Simulation<'_> {
    Simulation::new(scenario, &Settings { has_officer: true, outside_node_count, ..create_settings(seed) }).unwrap()
}

#[track_caller]
fn assert_recovered(simulation: Simulation, nodes: &[NodeIndex], seed: u64) {
    let statuses = Vec::from_iter(nodes.iter().map(|&node| (node, simulation.get_status(node).unwrap())));
    assert_eq!(simulation.finish().violation, None, "seed {seed}");
    for (node, (status, height)) in statuses {
        assert!(status.is_recovered, "seed {seed}: node {node} is {:?} at height {height}", status.state);
    }
}

#[test]
fn wiped_member_catches_up_after_all_other_keys_were_replaced() {
    let scenario = create_quiet_scenario(4, 400, vec![create_fault(FaultKind::Wipe, &[3], 200, 210)]);
    for seed in 0..5 {
        let mut simulation = start_simulation(&scenario, 0, seed);
        play_changes(&mut simulation, &[1, 2, 0].map(Change::ReplaceKey), 50, 205);
        simulation.clear_trusted_committee(3);
        simulation.run_until(400 * SECOND_US);
        assert_recovered(simulation, &[3], seed);
    }
}

/// Adds depot 4, replaces the keys of the founders in `replaced_depots`, and wipes depot 4.
fn play_wiped_added_depot(replaced_depots: &[NodeIndex], seed_count: u64) {
    let scenario = create_quiet_scenario(5, 500, vec![create_fault(FaultKind::Wipe, &[4], 250, 260)]);
    let replacements = replaced_depots.iter().map(|&depot| Change::ReplaceKey(depot));
    let changes = Vec::from_iter([Change::AddDepot].into_iter().chain(replacements));
    for seed in 0..seed_count {
        let mut simulation = start_simulation(&scenario, 1, seed);
        play_changes(&mut simulation, &changes, 50, 255);
        simulation.clear_trusted_committee(4);
        simulation.run_until(500 * SECOND_US);
        assert_recovered(simulation, &[4], seed);
    }
}

/// The founder whose key the depot knows can grant it the link key, so this needs no proofs (rule K3).
#[test]
fn wiped_added_depot_catches_up_although_it_knows_only_one_key_and_owns_no_slot() {
    play_wiped_added_depot(&[1, 2, 3], 20);
}

#[test]
fn wiped_added_depot_catches_up_although_it_knows_no_key_and_owns_no_slot() {
    play_wiped_added_depot(&[1, 2, 3, 0], 5);
}

#[test]
fn returning_member_does_not_follow_suspended_nodes() {
    let faults = vec![create_fault(FaultKind::Crash, &[6], 15, 400), create_fault(FaultKind::Crash, &[1], 400, 999)];
    let mut scenario = create_quiet_scenario(7, 600, faults);
    scenario.medium.loss = 0.0;
    let changes = [Change::RotateLinkKey, Change::SuspendRange(3, 5)];
    for seed in 0..5 {
        let mut simulation = start_simulation(&scenario, 0, seed);
        play_changes(&mut simulation, &changes, 320, 600);
        assert_recovered(simulation, &[6], seed);
    }
}

/// Restores images of three of four founders, 100 s after the committee has grown to `node_count`.
fn play_old_images(node_count: usize, rate_per_s: Option<f64>, seed: u64) {
    let (added_count, rollback) = (node_count - 4, FaultKind::Rollback { snapshot_at_us: 18 * SECOND_US });
    let at_s = 100 + 25 * added_count as i64;
    // A node may take as long as the history that it lacks.
    let end_s = 2 * at_s;
    let mut scenario =
        create_quiet_scenario(node_count, end_s, vec![create_fault(rollback, &[1, 2, 3], at_s, at_s + 5)]);
    if let Some(rate_per_s) = rate_per_s {
        let load = LoadPhase { from_s: at_s as u32 - 20, until_s: at_s as u32 + 120, rate_per_s };
        scenario.workload = generate_workload(&scenario, &[load], Skew::Zipf, &mut ChaCha8Rng::seed_from_u64(seed));
    }
    let mut simulation = start_simulation(&scenario, added_count, seed);
    (1..4).for_each(|node| simulation.set_record_fault(node, RecordFault::Image));
    play_changes(&mut simulation, &vec![Change::AddDepot; added_count], 25, end_s);
    assert_recovered(simulation, &[1, 2, 3], seed);
}

#[test]
fn old_images_of_the_founders_catch_up_with_a_grown_committee_that_they_hear() {
    (0..10).for_each(|seed| play_old_images(10, None, seed));
}

#[test]
fn old_images_of_the_founders_get_their_proofs_on_a_busy_channel() {
    (0..4).for_each(|seed| play_old_images(30, Some(20.0), seed));
}

/// Cuts the power of ten nodes, and starts images of three founders and, `delay_s` later, the `intact_nodes`.
fn is_forked_by_images(intact_nodes: &[NodeIndex], delay_s: i64, seed: u64) -> bool {
    let rollback = FaultKind::Rollback { snapshot_at_us: 18 * SECOND_US };
    let absent_nodes = Vec::from_iter([0, 4, 5, 6, 7, 8, 9].into_iter().filter(|node| !intact_nodes.contains(node)));
    let mut faults = vec![
        create_fault(rollback, &[1, 2, 3], 200, 220),
        create_fault(FaultKind::Crash, intact_nodes, 200, 220 + delay_s),
    ];
    faults.extend((!absent_nodes.is_empty()).then(|| create_fault(FaultKind::Crash, &absent_nodes, 200, 999)));
    let scenario = create_quiet_scenario(10, 400, faults);
    let mut simulation = start_simulation(&scenario, 6, seed);
    (1..4).for_each(|node| simulation.set_record_fault(node, RecordFault::Image));
    play_changes(&mut simulation, &[Change::AddDepot; 6], 25, 199);
    simulation.finish().violation.is_some()
}

#[test]
fn old_images_do_not_fork_beside_intact_nodes_that_have_no_quorum() {
    let all_nodes = [0, 4, 5, 6, 7, 8, 9];
    let cases = [(&[0][..], -8), (&[7], 3), (&[0, 7], -8), (&[4, 5, 6], -8), (&all_nodes, 5)];
    for ((intact_nodes, delay_s), seed) in cases.into_iter().flat_map(|case| (0..4).map(move |seed| (case, seed))) {
        assert!(!is_forked_by_images(intact_nodes, delay_s, seed), "{intact_nodes:?}, {delay_s} s, seed {seed}");
    }
}

/// Node 0 is cut off at 60 s, and is the only other node that the images of 30 s hear.
#[test]
fn old_images_do_not_fork_from_the_height_of_an_intact_laggard() {
    let rollback = FaultKind::Rollback { snapshot_at_us: 30 * SECOND_US };
    let faults = vec![create_fault(FaultKind::Partition, &[0], 60, 90), create_fault(rollback, &[1, 2, 3], 90, 95)];
    let mut scenario = create_quiet_scenario(4, 300, faults);
    scenario.workload.iter_mut().for_each(|row| row.depot = 1);
    for seed in 0..10 {
        let mut simulation = start_simulation(&scenario, 0, seed);
        (1..4).for_each(|node| simulation.set_record_fault(node, RecordFault::Image));
        simulation.run_until(299 * SECOND_US);
        let state = simulation.get_status(1).unwrap().0.state;
        assert_eq!(simulation.finish().violation, None, "seed {seed}");
        assert_eq!(state, State::DisksLost, "seed {seed}");
    }
}

#[test]
fn old_images_that_have_booted_without_a_radio_listen_before_they_vote() {
    for (outage_s, seed) in [45, 150].into_iter().flat_map(|outage_s| (0..10).map(move |seed| (outage_s, seed))) {
        let rollback = FaultKind::Rollback { snapshot_at_us: 18 * SECOND_US };
        let mut faults = vec![create_fault(rollback, &[1, 2, 3], 80, 90), create_fault(FaultKind::Crash, &[0], 80, 90)];
        faults.extend((0..4).map(|node| create_fault(FaultKind::Partition, &[node], 85, 90 + outage_s)));
        let scenario = create_quiet_scenario(4, 240 + outage_s, faults);
        let mut simulation = start_simulation(&scenario, 0, seed);
        (1..4).for_each(|node| simulation.set_record_fault(node, RecordFault::Image));
        play_changes(&mut simulation, &[Change::RotateLinkKey], 0, 79);
        assert_eq!(simulation.finish().violation, None, "{outage_s} s, seed {seed}");
    }
}

/// Its transmitter may work, and the frames would collide with those of the running ledger.
#[test]
fn node_that_hears_nothing_does_not_answer_an_earlier_lagging_beacon() {
    let scenario = create_quiet_scenario(7, 140, vec![create_fault(FaultKind::Partition, &[2], 80, 999)]);
    let count_frames = |has_laggard: bool| {
        let mut simulation = start_simulation(&scenario, 0, 1);
        has_laggard.then(|| simulation.set_false_epoch(1, 0));
        play_changes(&mut simulation, &[Change::RotateLinkKey], 0, 90);
        let first_count = simulation.get_status(2).unwrap().0.counters.transmitted_frames;
        simulation.run_until(139 * SECOND_US);
        simulation.get_status(2).unwrap().0.counters.transmitted_frames - first_count
    };
    let (frame_count, usual_count) = (count_frames(true), count_frames(false));
    assert!(frame_count < usual_count + 20, "{frame_count} frames, and {usual_count} without a laggard");
}

/// Returns the seconds from the end of a power cut until the next commit, if `liar_count` members claim a rotation at `epoch`.
fn measure_restart_s(node_count: usize, liar_count: NodeIndex, epoch: u32, seed: u64) -> Option<i64> {
    let nodes = Vec::from_iter(0..node_count as NodeIndex);
    let scenario = create_quiet_scenario(node_count, 280, vec![create_fault(FaultKind::Crash, &nodes, 90, 95)]);
    let mut simulation = start_simulation(&scenario, 0, seed);
    let get_height = |simulation: &Simulation| simulation.get_ledger(0).unwrap().height();
    play_changes(&mut simulation, &[Change::RotateLinkKey], 0, 89);
    simulation.run_until(95 * SECOND_US + 1);
    let height = get_height(&simulation);
    (1..=liar_count).for_each(|node| simulation.set_false_epoch(node, epoch));
    (1..180).find(|time_s| {
        simulation.run_until((95 + time_s) * SECOND_US);
        get_height(&simulation) > height + 1
    })
}

/// Asserts that the ledger resumes within `limit_s` in each of 14 runs, and returns the longest duration.
#[track_caller]
fn assert_restarts_within(limit_s: i64, epoch: u32) -> i64 {
    let mut max_duration_s = 0;
    for (node_count, liar_count, seed_count) in [(4, 1, 5), (7, 2, 5), (31, 10, 3), (150, 49, 1)] {
        for seed in 0..seed_count {
            let duration_s = measure_restart_s(node_count, liar_count, epoch, seed);
            let is_in_time = duration_s.is_some_and(|duration_s| duration_s < limit_s);
            assert!(is_in_time, "{liar_count} of {node_count} nodes, seed {seed}: {duration_s:?} s");
            max_duration_s = max_duration_s.max(duration_s.unwrap());
        }
    }
    max_duration_s
}

#[test]
fn false_claim_of_an_earlier_rotation_delays_a_restart_by_less_than_a_minute() {
    assert_restarts_within(60, 0);
}

/// A shorter wait lets old images fork more often; see `journal/bug-false-rotation-claim.md`.
#[test]
#[should_panic(expected = "known bug: a false later link key delays a restart")]
fn false_claim_of_a_later_rotation_delays_a_restart_by_less_than_a_minute() {
    let max_duration_s = assert_restarts_within(180, 1_000_000);
    assert!(max_duration_s < 60, "known bug: a false later link key delays a restart");
}

/// Such a node would start its wait again.
#[test]
fn node_that_awaits_a_proof_does_not_take_itself_for_deaf() {
    let nodes = Vec::from_iter(0..31);
    let scenario = create_quiet_scenario(nodes.len(), 220, vec![create_fault(FaultKind::Crash, &nodes, 90, 95)]);
    for seed in 0..20 {
        let mut simulation = start_simulation(&scenario, 0, seed);
        play_changes(&mut simulation, &[Change::RotateLinkKey], 0, 96);
        (1..=10).for_each(|node| simulation.set_false_epoch(node, 1_000_000));
        for time_s in (100..220).step_by(5) {
            simulation.run_until(time_s * SECOND_US);
            let mut peers = nodes.iter().flat_map(|&node| simulation.get_status(node).unwrap().0.peers);
            assert_eq!(peers.find(|peer| peer.problem == Some(PeerProblem::Deaf)), None, "seed {seed}, {time_s} s");
        }
    }
}

#[test]
fn quorum_of_old_images_does_not_fork_beside_a_node_that_has_only_rotated_the_link_key() {
    let rollback = FaultKind::Rollback { snapshot_at_us: 18 * SECOND_US };
    let scenario = create_quiet_scenario(4, 300, vec![create_fault(rollback, &[1, 2, 3], 100, 105)]);
    for seed in 0..30 {
        let mut simulation = start_simulation(&scenario, 0, seed);
        (1..4).for_each(|node| simulation.set_record_fault(node, RecordFault::Image));
        play_changes(&mut simulation, &[Change::RotateLinkKey], 0, 99);
        assert_eq!(simulation.finish().violation, None, "seed {seed}");
    }
}

#[test]
fn node_whose_frames_reach_nobody_is_not_ready() {
    let silence = create_fault(FaultKind::Byzantine(Strategy::Silent), &[0], 40, 140);
    let scenario = create_quiet_scenario(4, 240, vec![silence]);
    let mut simulation = start_simulation(&scenario, 0, 1);
    for (time_s, expected) in
        [(39, (State::Ready, None)), (139, (State::Stalled, Some(LocalFault::LeftOut))), (200, (State::Ready, None))]
    {
        simulation.run_until(time_s * SECOND_US);
        let (status, _) = simulation.get_status(0).unwrap();
        assert_eq!((status.state, status.local_fault), expected, "at {time_s} s");
    }
}

#[test]
fn node_without_entries_whose_frames_reach_nobody_is_not_ready() {
    for (node_count, limit_s, is_idle) in [(4, 159, false), (4, 159, true), (31, 200, true), (150, 300, false)] {
        let silence = create_fault(FaultKind::Byzantine(Strategy::Silent), &[1], 40, 40 + limit_s);
        let mut scenario = create_quiet_scenario(node_count, 140 + limit_s, vec![silence]);
        scenario.workload.retain(|_| !is_idle);
        for seed in 1..=if node_count < 150 { 6 } else { 3 } {
            let mut simulation = start_simulation(&scenario, 0, seed);
            simulation.run_until((39 + limit_s) * SECOND_US);
            let [(status, height), (_, other_height)] = [1, 2].map(|node| simulation.get_status(node).unwrap());
            let case = format!("{node_count} nodes, is_idle {is_idle}, seed {seed}");
            assert_eq!(status.local_fault, Some(LocalFault::Unheard), "{case}");
            // The node cannot ask for a block that it has missed.
            let is_catching_up = status.state == State::CatchingUp && height + 1 < other_height;
            assert!(status.state == State::Stalled || is_catching_up, "{case}: {:?}", status.state);
            simulation.run_until((139 + limit_s) * SECOND_US);
            let (status, _) = simulation.get_status(1).unwrap();
            assert_eq!((status.state, status.local_fault), (State::Ready, None), "{case}");
        }
    }
}

#[test]
fn working_transmitter_is_never_reported_unheard() {
    for (node_count, topology, is_idle) in [4, 31, 150].into_iter().flat_map(|count| {
        [Topology::Full, Topology::Valley].into_iter().flat_map(move |it| [(count, it, true), (count, it, false)])
    }) {
        let mut scenario = create_quiet_scenario(node_count, 600, Vec::new());
        scenario.workload.retain(|row| !is_idle && row.time_us % (10 * SECOND_US) == 0);
        scenario.medium.topology = topology;
        let mut simulation = start_simulation(&scenario, 0, 1);
        for time_s in (10..600).step_by(10) {
            simulation.run_until(time_s * SECOND_US);
            let is_unheard =
                |&node: &_| simulation.get_status(node).unwrap().0.local_fault == Some(LocalFault::Unheard);
            let node = (0..node_count as NodeIndex).find(is_unheard);
            assert_eq!(node, None, "{node_count} nodes, {topology:?}, is_idle: {is_idle}, at {time_s} s");
        }
    }
}

/// Suspends all but four depots, and returns the seconds from the end of a power cut until one of those has recovered.
fn measure_sparse_restart_s(node_count: NodeIndex, seed: u64) -> Option<i64> {
    let nodes = Vec::from_iter(0..node_count);
    let (members, others) = nodes.split_at(4);
    // The suspension must commit first, which takes 300 nodes about 55 s from a cold start.
    let crash_s = if node_count > 150 { 100 } else { 60 };
    let faults =
        vec![create_fault(FaultKind::Crash, others, crash_s, 999), create_fault(FaultKind::Crash, members, 200, 205)];
    let scenario = create_quiet_scenario(node_count.into(), 999, faults);
    let mut simulation = start_simulation(&scenario, 0, seed);
    play_changes(&mut simulation, &[Change::SuspendRange(4, node_count - 1)], 0, 199);
    (1..390).find(|time_s| {
        simulation.run_until((205 + time_s) * SECOND_US);
        members.iter().any(|&node| simulation.get_status(node).unwrap().0.is_recovered)
    })
}

#[test]
fn four_members_of_a_large_ring_resume_within_a_minute_of_a_power_cut() {
    for (node_count, seed) in [30, 100, 150].into_iter().flat_map(|count| (0..4).map(move |seed| (count, seed))) {
        let duration_s = measure_sparse_restart_s(node_count, seed);
        assert!(duration_s.is_some_and(|it| it < 60), "{node_count} depots, seed {seed}: {duration_s:?} s");
    }
}

/// Each member owns one slot in 30 s; see `journal/bug-sparse-ring-restart.md`.
#[test]
fn four_members_of_300_depots_resume_within_a_minute_of_a_power_cut() {
    let durations_s = Vec::from_iter((0..8).map(|seed| measure_sparse_restart_s(300, seed)));
    assert!(durations_s.iter().all(|duration_s| duration_s.is_some_and(|it| it < 60)), "{durations_s:?}");
}

/// The other members keep running; see `journal/bug-sparse-ring-restart.md`.
#[test]
fn one_of_four_members_of_150_depots_recovers_within_a_minute_of_its_restart() {
    let others = Vec::from_iter(4..150);
    let faults = vec![create_fault(FaultKind::Crash, &others, 60, 999), create_fault(FaultKind::Crash, &[1], 200, 205)];
    let scenario = create_quiet_scenario(150, 999, faults);
    let measure_restart_s = |seed| {
        let mut simulation = start_simulation(&scenario, 0, seed);
        play_changes(&mut simulation, &[Change::SuspendRange(4, 149)], 0, 199);
        (1..390).find(|time_s| {
            simulation.run_until((205 + time_s) * SECOND_US);
            simulation.get_status(1).unwrap().0.is_recovered
        })
    };
    let durations_s = Vec::from_iter((24..36).map(measure_restart_s));
    assert!(durations_s.iter().all(|duration_s| duration_s.is_some_and(|it| it < 60)), "{durations_s:?}");
}

/// Each depot submits entries, and the leader's receiver fails for 90 s; see `journal/bug-sparse-ring-restart.md`.
#[test]
fn four_members_of_150_depots_replace_a_deaf_leader_within_the_deadline() {
    let mut scenario =
        create_quiet_scenario(150, 999, vec![create_fault(FaultKind::Crash, &Vec::from_iter(4..150), 60, 999)]);
    (0..4).cycle().zip(&mut scenario.workload).for_each(|(depot, row)| row.depot = depot);
    let measure_longest_stall_s = |seed| {
        let mut simulation = start_simulation(&scenario, 0, seed);
        play_changes(&mut simulation, &[Change::SuspendRange(4, 149)], 0, 199);
        let leader = simulation.get_status(0).unwrap().0.leader.unwrap();
        let stalls_s = (200..600).map(|time_s| {
            simulation.set_deaf(leader, time_s < 290);
            simulation.run_until(time_s * SECOND_US);
            simulation.get_status((leader + 1) % 4).unwrap().0.commit_age_us / SECOND_US
        });
        stalls_s.max().unwrap()
    };
    let stalls_s = Vec::from_iter((0..12).map(measure_longest_stall_s));
    assert!(stalls_s.iter().all(|&stall_s| stall_s < 45), "{stalls_s:?}");
}

#[test]
fn paused_node_is_resuming_until_it_has_caught_up() {
    let mut scenario = create_scenario(vec![create_fault(FaultKind::Pause, &[1], 40, 280)]);
    scenario.duration_us = 500 * SECOND_US;
    let load = LoadPhase { from_s: 20, until_s: 400, rate_per_s: 30.0 };
    scenario.workload = generate_workload(&scenario, &[load], Skew::Zipf, &mut ChaCha8Rng::seed_from_u64(1));
    let mut simulation = start_simulation(&scenario, 0, 1);
    simulation.run_until(280 * SECOND_US);
    let missed_height = simulation.get_ledger(0).unwrap().height();
    let end_s = (281..500).find(|time_s| {
        simulation.run_until(time_s * SECOND_US);
        !simulation.get_status(1).unwrap().0.is_resuming
    });
    let height = simulation.get_ledger(1).unwrap().height();
    assert!(end_s.is_some() && height >= missed_height, "height {height} of {missed_height} at {end_s:?} s");
}

/// The frames that the pause has buffered may have a certificate. The core does not detect a pause of 20 s as such.
#[test]
fn node_that_resumes_without_a_radio_is_not_ready() {
    for (end_s, seed) in [130, 60].into_iter().flat_map(|end_s| (0..8).map(move |seed| (end_s, seed))) {
        let faults =
            vec![create_fault(FaultKind::Pause, &[1], 40, end_s), create_fault(FaultKind::Partition, &[1], 42, 999)];
        let scenario = create_scenario(faults);
        let mut simulation = start_simulation(&scenario, 0, seed);
        // Without a pause, a node notices the cut 19 s after its last certificate.
        let ready_time_s = (end_s.max(63) + 1..end_s + 60).find(|time_s| {
            simulation.run_until(time_s * SECOND_US);
            let (status, _) = simulation.get_status(1).unwrap();
            status.state == State::Ready && !status.is_resuming
        });
        assert_eq!(ready_time_s, None, "pause until {end_s} s, seed {seed}");
    }
}

#[test]
fn restarted_node_is_never_reported_deaf() {
    let create_outage = |index: i64| create_fault(FaultKind::Crash, &[0, 1, 2, 3], 30 + 20 * index, 31 + 20 * index);
    let scenario = create_quiet_scenario(4, 160, (0..6).map(create_outage).collect());
    for seed in 0..8 {
        let mut simulation = start_simulation(&scenario, 0, seed);
        for time_us in (0..scenario.duration_us).step_by(100_000) {
            simulation.run_until(time_us);
            let mut peers = (0..4).filter_map(|node| simulation.get_status(node)).flat_map(|(status, _)| status.peers);
            assert_eq!(peers.find(|peer| peer.problem == Some(PeerProblem::Deaf)), None, "seed {seed}, {time_us} us");
        }
    }
}

/// The number of heard nodes falls through the range in which one lost disk would prevent a quorum.
#[test]
fn partition_beside_one_lost_disk_is_not_reported_as_lost_disks() {
    let mut faults = vec![create_fault(FaultKind::Wipe, &[1], 30, 41)];
    faults.extend(
        [(6, 40, 150), (5, 40, 150), (4, 70, 150)]
            .map(|(node, at_s, until_s)| create_fault(FaultKind::Partition, &[node], at_s, until_s)),
    );
    let scenario = create_quiet_scenario(7, 240, faults);
    let (mut simulation, mut has_seen_range) = (start_simulation(&scenario, 0, 1), false);
    for time_s in 1..240 {
        simulation.run_until(time_s * SECOND_US);
        let (status, _) = simulation.get_status(0).unwrap();
        let has_lost_peer = status.peers.iter().any(|peer| peer.problem == Some(PeerProblem::DiskLost));
        has_seen_range |= has_lost_peer && status.heard_nodes.len() == 5 && status.state != State::Ready;
        assert_ne!(status.state, State::DisksLost, "at {time_s} s");
    }
    assert!(has_seen_range);
}

#[test]
fn new_grid_does_not_make_a_node_without_a_quorum_ready() {
    // Nodes 1 and 2 found a later grid while they are cut off, and node 0 then moves to it.
    let faults = vec![
        create_fault(FaultKind::Crash, &[3, 4, 5, 6], 40, 999),
        create_fault(FaultKind::Crash, &[1, 2], 80, 81),
        create_fault(FaultKind::Partition, &[1, 2], 80, 120),
    ];
    let scenario = create_quiet_scenario(7, 300, faults);
    let mut simulation = start_simulation(&scenario, 0, 1);
    let slots = Vec::from_iter((80..300).map(|time_s| {
        simulation.run_until(time_s * SECOND_US);
        let (status, _) = simulation.get_status(0).unwrap();
        assert_ne!(status.state, State::Ready, "at {time_s} s");
        status.slot.unwrap().0
    }));
    assert!(slots.windows(2).any(|pair| pair[1] > pair[0] + 1000), "node 0 has kept its grid");
}

/// No node can tell this from a power cut; see `journal/bug-fork-after-lost-disks.md`.
#[test]
#[should_panic(expected = "known bug: a quorum of old images forks")]
fn quorum_of_old_images_that_hears_nobody_else_commits_nothing() {
    let rollback = FaultKind::Rollback { snapshot_at_us: 30 * SECOND_US };
    let faults = vec![create_fault(rollback, &[1, 2, 3], 60, 65), create_fault(FaultKind::Crash, &[0], 60, 999)];
    let scenario = create_quiet_scenario(4, 200, faults);
    assert_eq!(start_simulation(&scenario, 0, 1).finish().violation, None);
    let mut simulation = start_simulation(&scenario, 0, 1);
    (1..4).for_each(|node| simulation.set_record_fault(node, RecordFault::Image));
    assert_eq!(simulation.finish().violation, None, "known bug: a quorum of old images forks");
}

#[test]
fn false_resume_height_commits_nothing() {
    let faults = vec![create_fault(FaultKind::Wipe, &[1, 2, 3], 60, 65), create_fault(FaultKind::Crash, &[0], 60, 999)];
    let scenario = create_quiet_scenario(4, 200, faults);
    for record_fault in [RecordFault::None, RecordFault::Missing] {
        let mut simulation = start_simulation(&scenario, 0, 1);
        (1..4).for_each(|node| simulation.set_record_fault(node, record_fault));
        simulation.set_options(Options { resume_height: Some(0), ..Options::default() });
        simulation.run_until(199 * SECOND_US);
        let (status, height) = simulation.get_status(1).unwrap();
        assert_eq!((height, status.awaited_depots.contains(0)), (0, record_fault == RecordFault::Missing));
        assert_eq!(simulation.finish().violation, None, "{record_fault:?}");
    }
}

/// In a valley and on a ridge, most nodes cannot hear every other one. In the last seed, 12 members forge signed heights.
#[test]
fn resumed_nodes_wait_for_exactly_the_depot_that_is_off_until_it_is_named_absent() {
    for (topology, hilltop_count) in [(Topology::Full, 0), (Topology::Valley, 0), (Topology::Ridge, 3)] {
        for seed in 0..4 {
            let (lost_nodes, off_node) = (Vec::from_iter(0..40), 47);
            let mut faults = vec![
                create_fault(FaultKind::Wipe, &lost_nodes, 40, 45),
                create_fault(FaultKind::Crash, &[off_node], 30, 999),
            ];
            let forgery = FaultKind::Byzantine(Strategy::ForgeHeightProofs);
            faults.extend((seed == 3).then(|| create_fault(forgery, &Vec::from_iter(48..60), 150, 999)));
            let mut scenario = create_quiet_scenario(60, 520, faults);
            (scenario.medium.topology, scenario.medium.hilltop_count) = (topology, hilltop_count);
            let mut simulation = start_simulation(&scenario, 0, seed);
            simulation.run_until(160 * SECOND_US);
            let resume_height = (40..60).filter_map(|node| Some(simulation.get_ledger(node)?.height())).max();
            simulation.set_options(Options { resume_height, ..Options::default() });
            lost_nodes.iter().for_each(|&node| simulation.restart_node(node));
            simulation.run_until(340 * SECOND_US);
            for &node in &lost_nodes {
                let (status, height) = simulation.get_status(node).unwrap();
                let actual = (Some(height), Vec::from_iter(status.awaited_depots.iter()));
                // A node that alone has committed a later block may not vote at all, whoever it hears (rule R3).
                let lacks_own_block = status.voted_height > height + 1;
                let expected = (resume_height, if lacks_own_block { Vec::new() } else { vec![off_node] });
                assert_eq!(actual, expected, "{topology:?}, seed {seed}, node {node}");
                assert_eq!(status.is_disk_lost, lacks_own_block, "{topology:?}, seed {seed}, node {node}");
            }
            simulation.set_options(Options {
                resume_height,
                absent: [off_node].into_iter().collect(),
                ..Options::default()
            });
            lost_nodes.iter().for_each(|&node| simulation.restart_node(node));
            simulation.run_until(519 * SECOND_US);
            assert_recovered(simulation, &lost_nodes, seed);
        }
    }
}

/// As in an upgrade from before release 0.3.0, no node may vote, so a waiting leader must issue the challenge.
#[test]
fn ledger_resumes_if_every_node_awaits_the_others() {
    for (topology, hostile_count) in [(Topology::Full, 0), (Topology::Valley, 0), (Topology::Full, 5)] {
        let nodes = Vec::from_iter(0..16);
        let mut faults = vec![create_fault(FaultKind::Wipe, &nodes, 1, 2)];
        let forgery = FaultKind::Byzantine(Strategy::FalseChallenges);
        faults.extend((hostile_count > 0).then(|| create_fault(forgery, &nodes[16 - hostile_count..], 3, 999)));
        let mut scenario = create_quiet_scenario(nodes.len(), if hostile_count > 0 { 400 } else { 120 }, faults);
        scenario.medium.topology = topology;
        let mut simulation = start_simulation(&scenario, 0, 1);
        nodes.iter().for_each(|&node| simulation.set_record_fault(node, RecordFault::Missing));
        simulation.set_options(Options { resume_height: Some(0), ..Options::default() });
        simulation.run_until(5 * SECOND_US);
        assert_eq!(simulation.get_status(0).unwrap().0.awaited_depots.len(), 15);
        simulation.run_until(scenario.duration_us - SECOND_US);
        assert_recovered(simulation, &nodes[..16 - hostile_count], 1);
    }
}

/// Returns the seconds until 40 resumed nodes of 60 on a ridge await only the depot that is off, while 12 follow `strategy`.
fn measure_height_collection_s(strategy: Strategy, seed: u64) -> Option<i64> {
    let lost_nodes = Vec::from_iter(0..40);
    let faults = vec![
        create_fault(FaultKind::Wipe, &lost_nodes, 40, 45),
        create_fault(FaultKind::Crash, &[47], 30, 999),
        create_fault(FaultKind::Byzantine(strategy), &Vec::from_iter(48..60), 150, 999),
    ];
    let mut scenario = create_quiet_scenario(60, 520, faults);
    (scenario.medium.topology, scenario.medium.hilltop_count) = (Topology::Ridge, 3);
    let mut simulation = start_simulation(&scenario, 0, seed);
    simulation.run_until(160 * SECOND_US);
    let resume_height = (40..60).filter_map(|node| Some(simulation.get_ledger(node)?.height())).max();
    simulation.set_options(Options { resume_height, ..Options::default() });
    lost_nodes.iter().for_each(|&node| simulation.restart_node(node));
    (60..360).step_by(10).find(|time_s| {
        simulation.run_until((160 + time_s) * SECOND_US);
        let mut statuses = lost_nodes.iter().map(|&node| simulation.get_status(node).unwrap().0);
        statuses.all(|status| status.is_disk_lost || status.awaited_depots.iter().eq([47]))
    })
}

/// Any change of the protocol moves the misses; see `journal/height-challenges.md`.
#[test]
#[should_panic(expected = "known bug: forged challenges delay the signed heights")]
fn signed_heights_cross_a_ridge_within_three_minutes_under_false_challenges() {
    for seed in 0..24 {
        let duration_s = measure_height_collection_s(Strategy::FalseChallenges, seed).expect("the signatures arrive");
        assert!(
            duration_s <= 180,
            "known bug: forged challenges delay the signed heights: {duration_s} s, seed {seed}"
        );
    }
}

/// The waiting nodes cannot exclude that the silent member has a later block (rule R6).
#[test]
#[should_panic(expected = "known bug: one member that withholds its signed height halts the ledger")]
fn ledger_resumes_although_one_member_withholds_its_signed_height() {
    let nodes = Vec::from_iter(0..7);
    let faults = vec![
        create_fault(FaultKind::Wipe, &nodes, 1, 2),
        create_fault(FaultKind::Byzantine(Strategy::Silent), &[6], 3, 999),
    ];
    let scenario = create_quiet_scenario(nodes.len(), 300, faults);
    let mut simulation = start_simulation(&scenario, 0, 1);
    nodes.iter().for_each(|&node| simulation.set_record_fault(node, RecordFault::Missing));
    simulation.set_options(Options { resume_height: Some(0), ..Options::default() });
    simulation.run_until(scenario.duration_us - SECOND_US);
    let (status, height) = simulation.get_status(0).unwrap();
    assert!(status.awaited_depots.iter().all(|depot| depot == 6), "{:?}", status.awaited_depots);
    assert!(height > 0, "known bug: one member that withholds its signed height halts the ledger");
}

/// The quorum needs every honest node, also those behind the ridge.
#[test]
#[should_panic(expected = "known bug: a cold start on a ridge with a bare quorum is slow")]
fn cold_start_on_a_ridge_with_a_third_of_the_nodes_silent_takes_under_a_minute() {
    let silence = create_fault(FaultKind::Byzantine(Strategy::Silent), &Vec::from_iter((1..31).step_by(3)), 0, 999);
    let mut scenario = create_quiet_scenario(31, 60, vec![silence]);
    scenario.medium.topology = Topology::Ridge;
    let is_slow = |&seed: &u64| {
        let mut simulation = start_simulation(&scenario, 0, seed);
        simulation.run_until(scenario.duration_us);
        (0..31).all(|node| simulation.get_ledger(node).unwrap().height() == 0)
    };
    assert_eq!((0..8).find(is_slow), None, "known bug: a cold start on a ridge with a bare quorum is slow");
}

/// The entries gather during a loss of the quorum, before the other nodes lose their power too.
#[test]
fn cold_start_with_3500_pending_entries_on_slow_hosts_takes_under_a_minute() {
    const RETURN_S: i64 = 90;
    let nodes = Vec::from_iter(0..150);
    let crashes = [(&nodes[99..], 55), (&nodes[..99], 85)];
    let faults = crashes.map(|(nodes, at_s)| create_fault(FaultKind::Crash, nodes, at_s, RETURN_S));
    let mut scenario = create_quiet_scenario(nodes.len(), RETURN_S + 61, Vec::new());
    (scenario.coordinators, scenario.host.verify_ms, scenario.host.sync_ms) = (vec![1, 2, 3, 4, 5], 8.5, 200.0);
    let load = LoadPhase { from_s: 56, until_s: 84, rate_per_s: 250.0 };
    scenario.workload = generate_workload(&scenario, &[load], Skew::Lognormal, &mut ChaCha8Rng::seed_from_u64(1));
    scenario.workload.retain(|row| row.depot < 99 && row.time_us < 84 * SECOND_US);
    scenario.faults = faults.into();
    let mut simulation = start_simulation(&scenario, 0, 1);
    let count_pending = |simulation: &Simulation| -> usize {
        nodes.iter().map(|&node| simulation.get_status(node).unwrap().0.pending_count).sum()
    };
    simulation.run_until(RETURN_S * SECOND_US + 1);
    let pending_count = count_pending(&simulation);
    assert!(pending_count >= 3500, "{pending_count} entries are pending");
    let duration_s = (1..=60).find(|time_s| {
        simulation.run_until((RETURN_S + time_s) * SECOND_US);
        count_pending(&simulation) < pending_count / 2
    });
    assert!(duration_s.is_some(), "{} of {pending_count} entries are pending", count_pending(&simulation));
}
