//! Each hostile strategy takes effect, keeps to the threat model, and leaves the ledger safe and live.

mod common;

use common::{create_fault, create_scenario, play_checked};
use slotledger_medium::get_airtime_us;
use slotledger_scenario::*;
use slotledger_sim::{Settings, Simulation};

const FROM_S: i64 = 40;
const UNTIL_S: i64 = 120;
const DURATION_US: i64 = (UNTIL_S - FROM_S) * SECOND_US;

/// Returns the node that leads just before `FROM_S`, and then the other nodes.
fn list_leader_first() -> Vec<NodeIndex> {
    let scenario = create_scenario(Vec::new());
    let settings = Settings { seed: 1, uses_stand_in_signatures: true, ..Settings::default() };
    let mut simulation = Simulation::new(&scenario, &settings).unwrap();
    simulation.run_until(FROM_S * SECOND_US - 1);
    let leader = simulation.get_status(0).unwrap().0.leader.unwrap();
    [leader].into_iter().chain((0..7).filter(|&node| node != leader)).collect()
}

fn play_fault(kind: FaultKind, nodes: &[NodeIndex]) -> RunRecord {
    play_checked(&create_scenario(vec![create_fault(kind, nodes, FROM_S, UNTIL_S)])).record
}

fn list_frames<'a>(record: &'a RunRecord, senders: &[NodeIndex]) -> Vec<&'a FrameRow> {
    let period_us = (FROM_S + 1) * SECOND_US..UNTIL_S * SECOND_US;
    record.frames.iter().filter(|it| senders.contains(&it.sender) && period_us.contains(&it.start_us)).collect()
}

/// Returns the fraction of `frames` that overlap one of `other_frames`.
fn compute_overlap_fraction(frames: &[&FrameRow], other_frames: &[&FrameRow]) -> f64 {
    let get_end_us = |frame: &FrameRow| frame.start_us + get_airtime_us(frame.payload_bytes);
    let is_overlapped = |frame: &&&FrameRow| {
        other_frames.iter().any(|other| other.start_us < get_end_us(frame) && frame.start_us < get_end_us(other))
    };
    frames.iter().filter(is_overlapped).count() as f64 / frames.len() as f64
}

fn count_blocks(record: &RunRecord, node: NodeIndex) -> usize {
    let period_us = FROM_S * SECOND_US..UNTIL_S * SECOND_US;
    record.commits.iter().filter(|commit| commit.node == node && period_us.contains(&commit.time_us)).count()
}

#[test]
fn every_strategy_transmits_in_its_own_turns_while_blocks_commit() {
    let nodes = list_leader_first();
    let (honest_nodes, hostile_nodes) = nodes.split_at(5);
    for strategy in Strategy::BASIC.into_iter().filter(|&strategy| strategy != Strategy::Silent) {
        let record = play_fault(FaultKind::Byzantine(strategy), hostile_nodes);
        let hostile_frames = list_frames(&record, hostile_nodes);
        assert!(hostile_frames.len() > 100, "{strategy:?} sent {} frames", hostile_frames.len());
        // Honest nodes overlap too, in open windows and after a missed directive.
        let overlap_fraction = compute_overlap_fraction(&hostile_frames, &list_frames(&record, honest_nodes));
        assert!(overlap_fraction < 0.05, "{strategy:?} overlaps honest frames with {overlap_fraction} of its own");
        assert!(count_blocks(&record, honest_nodes[1]) > 0, "{strategy:?} stopped the ledger");
    }
}

#[test]
fn every_strategy_leaves_the_record_valid_when_it_has_the_leader() {
    let nodes = list_leader_first();
    for strategy in Strategy::BASIC {
        let record = play_fault(FaultKind::Byzantine(strategy), &nodes[..2]);
        assert!(count_blocks(&record, nodes[2]) > 0, "{strategy:?} stopped the ledger");
    }
}

#[test]
fn spam_and_equivocation_commit_entries_that_no_client_submitted() {
    let hostile_nodes = &list_leader_first()[5..];
    let submitted_count = create_scenario(Vec::new()).workload.len();
    for (strategy, min_count) in [(Strategy::Spam, 1_000), (Strategy::Equivocate, 5)] {
        let extra_count = play_fault(FaultKind::Byzantine(strategy), hostile_nodes).ledger.len() - submitted_count;
        assert!(extra_count >= min_count, "{strategy:?} committed {extra_count} entries, expected {min_count}");
    }
}

#[test]
fn withholding_leader_commits_fewer_blocks_than_an_honest_one() {
    let nodes = list_leader_first();
    let honest_count = count_blocks(&play_checked(&create_scenario(Vec::new())).record, nodes[1]);
    let hostile_count = count_blocks(&play_fault(FaultKind::Byzantine(Strategy::Withhold), &nodes[..1]), nodes[1]);
    assert!(hostile_count < honest_count, "{hostile_count} blocks with the hostile leader, {honest_count} without");
}

#[test]
fn censoring_leader_is_replaced() {
    let nodes = list_leader_first();
    let record = play_fault(FaultKind::Byzantine(Strategy::Censor), &nodes[..1]);
    assert!(record.metadata.extra["leader_change_count"].as_u64().unwrap() >= 1);
}

#[test]
fn aimed_babbler_hits_its_victim_within_its_airtime_share() {
    let nodes = list_leader_first();
    let (babbler, victim) = ([nodes[1]], [nodes[2]]);
    for (airtime_share, min_jammed_fraction) in [(0.005, 0.05), (0.1, 0.7)] {
        let record = play_fault(FaultKind::Babble { airtime_share, victims: victim.to_vec() }, &babbler);
        let (noise_frames, victim_frames) = (list_frames(&record, &babbler), list_frames(&record, &victim));
        assert!(noise_frames.iter().all(|frame| frame.payload_bytes == 16));
        assert!((noise_frames.len() as i64 * get_airtime_us(16)) as f64 <= airtime_share * DURATION_US as f64);
        let jammed_fraction = compute_overlap_fraction(&victim_frames, &noise_frames);
        assert!(jammed_fraction >= min_jammed_fraction, "share {airtime_share} jammed {jammed_fraction} of the frames");
    }
}
