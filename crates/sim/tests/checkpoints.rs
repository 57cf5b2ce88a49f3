//! Catching up from a checkpoint (rules S3 to S8).

#[allow(dead_code, reason = "these tests need other settings than `play_checked` has")]
mod common;

use std::num::NonZeroU64;

use common::{create_fault, create_scenario, create_settings};
use slotledger_core_api::{CHECKPOINT_INTERVAL_BLOCKS, State};
use slotledger_ledger::{Batch, Beneficiary, Block, Entry, Issue, Ledger, Line};
use slotledger_scenario::*;
use slotledger_sim::{Run, Settings, Simulation};

const INTERVAL_BLOCKS: u64 = 64;
/// The height of [`generate_history_block`]'s last block, a few above a checkpoint of the default interval.
const HISTORY_HEIGHT: u64 = 4100;

/// Returns a scenario whose load is followed by enough small blocks from depot 6 to outweigh the state.
fn create_long_scenario(faults: Vec<Fault>, duration_s: i64) -> Scenario {
    let mut scenario = Scenario { duration_us: duration_s * SECOND_US, ..create_scenario(faults) };
    let last_row = scenario.workload.last().unwrap().clone();
    let create_row = |time_s| WorkloadRow { time_us: time_s * SECOND_US, depot: 6, ..last_row.clone() };
    scenario.workload.extend((121..duration_s - 60).step_by(2).map(create_row));
    scenario
}

fn create_short_interval_settings() -> Settings {
    let mut settings = create_settings(1);
    settings.options.checkpoint_interval_blocks = NonZeroU64::new(INTERVAL_BLOCKS);
    settings
}

/// Plays `scenario` with frequent checkpoints, and asserts that its record passes every check.
fn play_with_checkpoints(scenario: &Scenario) -> Run {
    let run = Simulation::new(scenario, &create_short_interval_settings()).unwrap().finish();
    assert_eq!(run.violation, None);
    assert_eq!(check_record(scenario, &run.record), [""; 0]);
    run
}

/// Returns the heights that `node` reached by skipping others.
fn list_installed_heights(run: &Run, node: NodeIndex) -> Vec<u64> {
    let heights = run.record.commits.iter().filter(|row| row.node == node).map(|row| row.height);
    let heights = Vec::from_iter([0].into_iter().chain(heights));
    heights.windows(2).filter(|pair| pair[1] > pair[0] + 1).map(|pair| pair[1]).collect()
}

/// Issues to 3,000 households, which gives a state of several segments, and then empty blocks.
fn generate_history_block(ledger: &Ledger) -> Option<Block> {
    let height = ledger.height() + 1;
    let create_issue = |index: u64| {
        Entry::Issue(Issue {
            beneficiary: Beneficiary::Household((height * 10 + index).pow(3) % 199_999),
            lines: vec![Line { item: 0, quantity: 1 + index, lot: None }],
        })
    };
    let entries = (0..10).map(|index| create_issue(index).encode().unwrap());
    let batch = (height <= 300).then(|| Batch { depot: (height % 7) as NodeIndex, entries: entries.collect() });
    (height <= HISTORY_HEIGHT).then(|| Block { height, batches: batch.into_iter().collect() })
}

fn create_history_scenario(faults: Vec<Fault>) -> Scenario {
    Scenario { workload: Vec::new(), ..create_long_scenario(faults, 3600) }
}

fn get_received_bytes(simulation: &Simulation, node: NodeIndex) -> Option<usize> {
    Some(simulation.get_status(node)?.0.download?.received_bytes)
}

fn is_ready(simulation: &Simulation, node: NodeIndex) -> bool {
    simulation.get_status(node).is_some_and(|(status, _)| status.state == State::Ready)
}

/// Returns the first second from `from_s` on at which `condition` holds.
fn run_until_condition(simulation: &mut Simulation, from_s: i64, condition: impl Fn(&Simulation) -> bool) -> i64 {
    let mut seconds = from_s..3600;
    let found_s = seconds.find(|time_s| {
        simulation.run_until(time_s * SECOND_US);
        condition(simulation)
    });
    found_s.expect("the condition never held")
}

#[test]
fn wiped_node_recovers_from_a_checkpoint_and_repeats_no_entry() {
    let scenario = create_long_scenario(vec![create_fault(FaultKind::Wipe, &[3], 60, 1200)], 1500);
    let run = play_with_checkpoints(&scenario);
    let [installed_height] = list_installed_heights(&run, 3)[..] else { panic!("expected one installation") };
    assert!(installed_height.is_multiple_of(INTERVAL_BLOCKS));
    assert!(!run.unknown_rows.is_empty());
    for (index, (row, entry)) in scenario.workload.iter().zip(&run.record.entries).enumerate() {
        let is_unknown = row.depot == 3 && run.unknown_rows.contains(&index);
        assert_eq!(entry.commit_us.is_none(), is_unknown, "row {index}");
    }
    assert!(run.record.ledger.iter().any(|row| row.depot == 3 && row.height > installed_height));
}

#[test]
fn pending_entries_of_a_rolled_back_disk_are_not_sent_again() {
    // The partition makes entries wait in the queue while the disk is copied. They commit after it.
    let faults = vec![
        create_fault(FaultKind::Partition, &[3], 30, 100),
        create_fault(FaultKind::Rollback { snapshot_at_us: 90 * SECOND_US }, &[3], 200, 1500),
    ];
    let scenario = create_long_scenario(faults, 1700);
    let mut simulation = Simulation::new(&scenario, &create_short_interval_settings()).unwrap();
    simulation.run_until(1500 * SECOND_US);
    assert!(simulation.get_status(3).unwrap().0.pending_count > 0);
    simulation.run_until(scenario.duration_us);
    let pending_count = simulation.get_status(3).unwrap().0.pending_count;
    let run = simulation.finish();
    assert_eq!((&run.violation, check_record(&scenario, &run.record)), (&None, Vec::new()));
    assert_eq!(run.record.metadata.extra["installed_checkpoint_count"], 1);
    // The client had its answers before the rollback. The checks above fail if the node sends an entry again.
    assert!(run.record.entries.iter().all(|entry| entry.commit_us.is_some()));
    assert_eq!(pending_count, 0);
}

#[test]
fn node_with_an_intact_disk_keeps_every_answer_across_a_checkpoint() {
    for kind in [FaultKind::Crash, FaultKind::Partition] {
        for at_s in 50..54 {
            let run =
                play_with_checkpoints(&create_long_scenario(vec![create_fault(kind.clone(), &[3], at_s, 1500)], 1800));
            assert_eq!((list_installed_heights(&run, 3).len(), &run.unknown_rows[..]), (1, &[][..]));
            assert!(run.record.entries.iter().all(|entry| entry.commit_us.is_some()));
        }
    }
}

#[test]
fn node_that_lacks_fewer_bytes_of_blocks_than_the_state_gets_blocks() {
    let run = play_with_checkpoints(&create_long_scenario(vec![create_fault(FaultKind::Crash, &[3], 200, 480)], 600));
    let get_height = |time_s| run.record.commits.iter().rfind(|row| row.time_us < time_s * SECOND_US).unwrap().height;
    assert!(get_height(480) > get_height(200) + INTERVAL_BLOCKS);
    assert_eq!(list_installed_heights(&run, 3), [0; 0]);
}

#[test]
fn leader_with_a_gap_serves_a_node_that_needs_blocks_in_it() {
    let mut faults = Vec::from_iter((0..6).map(|node| {
        create_fault(FaultKind::Wipe, &[node], 1000 + 100 * i64::from(node), 1010 + 100 * i64::from(node))
    }));
    // Node 6, the only one with all blocks, is off while node 0 returns to a height just below the others' checkpoints.
    faults.push(create_fault(FaultKind::Crash, &[6], 1700, 1900));
    faults.push(create_fault(FaultKind::Rollback { snapshot_at_us: 800 * SECOND_US }, &[0], 1700, 1750));
    let run = play_with_checkpoints(&create_long_scenario(faults, 2000));
    assert!((1..6).all(|node| !list_installed_heights(&run, node).is_empty()));
    let get_height = |node| run.record.commits.iter().rfind(|row| row.node == node && row.time_us < 1900 * SECOND_US);
    assert!(get_height(0).unwrap().height + 1 >= get_height(1).unwrap().height);
}

#[test]
fn one_transfer_serves_several_laggards() {
    let measure_recovery_s = |nodes: &[NodeIndex], seed| {
        let scenario = create_history_scenario(vec![create_fault(FaultKind::Wipe, nodes, 20, 30)]);
        let mut simulation =
            Simulation::with_history(&scenario, &create_settings(seed), generate_history_block).unwrap();
        run_until_condition(&mut simulation, 31, |simulation| nodes.iter().all(|&node| is_ready(simulation, node))) - 30
    };
    let [single_s, shared_s] =
        [&[3][..], &[3, 4]].map(|nodes| (1..=8).map(|seed| measure_recovery_s(nodes, seed)).sum::<i64>());
    assert!(2 * shared_s < 3 * single_s, "one node took {single_s} s and two took {shared_s} s");
}

#[test]
fn download_continues_under_a_new_leader() {
    // The simulation is deterministic, so a run without the crash shows when the download is under way.
    let scenario = create_history_scenario(vec![create_fault(FaultKind::Wipe, &[3], 20, 30)]);
    let mut simulation = Simulation::with_history(&scenario, &create_settings(1), generate_history_block).unwrap();
    let crash_s = run_until_condition(&mut simulation, 31, |simulation| get_received_bytes(simulation, 3) > Some(0));
    let proposer_crash = Fault { nodes: FaultNodes::Proposer, ..create_fault(FaultKind::Crash, &[], crash_s, 3000) };
    let scenario = create_history_scenario(vec![create_fault(FaultKind::Wipe, &[3], 20, 30), proposer_crash]);
    let mut simulation = Simulation::with_history(&scenario, &create_settings(1), generate_history_block).unwrap();
    simulation.run_until(crash_s * SECOND_US);
    let bytes_at_crash = get_received_bytes(&simulation, 3).unwrap();
    assert!(bytes_at_crash > 0);
    run_until_condition(&mut simulation, crash_s + 1, |simulation| {
        assert!(get_received_bytes(simulation, 3).is_none_or(|bytes| bytes >= bytes_at_crash));
        is_ready(simulation, 3)
    });
}

/// Returns the state stream at the last checkpoint of a history whose blocks `alter_block` has changed.
fn encode_history_state(scenario: &Scenario, alter_block: impl Fn(&mut Block)) -> Vec<u8> {
    let mut stream = Vec::new();
    let generate_block = |ledger: &Ledger| {
        if ledger.height() == CHECKPOINT_INTERVAL_BLOCKS {
            ledger.write_state_stream(&mut stream).unwrap();
        }
        let mut block = generate_history_block(ledger)?;
        alter_block(&mut block);
        Some(block)
    };
    Simulation::with_history(scenario, &create_settings(1), generate_block).unwrap();
    stream
}

#[test]
fn corrupt_or_forged_stream_is_refused_and_the_genuine_one_completes_the_download() {
    let scenario = create_history_scenario(vec![create_fault(FaultKind::Wipe, &[3], 20, 30)]);
    let genuine_stream = encode_history_state(&scenario, |_| {});
    let mut corrupt_stream = genuine_stream.clone();
    corrupt_stream[genuine_stream.len() / 2] ^= 1;
    // The well-formed stream of a state in which one issue never happened.
    let forged_stream = encode_history_state(&scenario, |block| {
        if block.height == 1 {
            block.batches[0].entries.pop();
        }
    });
    for stream in [corrupt_stream, forged_stream] {
        let mut simulation = Simulation::with_history(&scenario, &create_settings(1), generate_history_block).unwrap();
        simulation.replace_state_streams(&stream);
        simulation.run_until(400 * SECOND_US);
        let (status, height) = simulation.get_status(3).unwrap();
        assert!(status.download.is_some() && !status.is_recovered && height < CHECKPOINT_INTERVAL_BLOCKS, "{status:?}");
        simulation.replace_state_streams(&genuine_stream);
        run_until_condition(&mut simulation, 400, |simulation| is_ready(simulation, 3));
        // Installing any state but the committed one is a violation.
        let run = simulation.finish();
        assert_eq!((&run.violation, list_installed_heights(&run, 3).pop()), (&None, Some(CHECKPOINT_INTERVAL_BLOCKS)));
    }
}

#[test]
fn idle_leader_serves_a_node_that_restarted_at_once_on_an_empty_disk() {
    let generate_block = |ledger: &Ledger| {
        let height = ledger.height() + 1;
        let create_issue = |index: u64| {
            Entry::Issue(Issue {
                beneficiary: Beneficiary::Household((height * 400 + index).pow(3) % 199_999),
                lines: vec![Line { item: 0, quantity: 1 + index, lot: None }],
            })
        };
        let entries = (0..400).map(|index| create_issue(index).encode().unwrap()).collect();
        (height <= 60).then(|| Block { height, batches: vec![Batch { depot: 0, entries }] })
    };
    let measure_recovery_s = |downtime_us, seed| {
        let wipe = Fault { until_us: Some(40 * SECOND_US + downtime_us), ..create_fault(FaultKind::Wipe, &[3], 40, 0) };
        let mut scenario = Scenario { node_count: 4, ..create_history_scenario(vec![wipe]) };
        scenario.medium.loss = 0.0;
        let mut simulation = Simulation::with_history(&scenario, &create_settings(seed), generate_block).unwrap();
        run_until_condition(&mut simulation, 60, |simulation| is_ready(simulation, 3)) - 40 - downtime_us / SECOND_US
    };
    let [quick_s, slow_s] = [10_000, 15 * SECOND_US]
        .map(|downtime_us| Vec::from_iter((1..=8).map(|seed| measure_recovery_s(downtime_us, seed))));
    assert!(4 * quick_s.iter().max().unwrap() < 5 * slow_s.iter().max().unwrap(), "{quick_s:?} s against {slow_s:?} s");
}
