//! Each hostile strategy takes effect, keeps to the threat model, and leaves the ledger safe and live.

mod common;

use common::{create_fault, create_scenario, create_settings, play_checked};
use slotledger_consensus::wire::BID_BYTES;
use slotledger_core_api::CHECKPOINT_INTERVAL_BLOCKS;
use slotledger_ledger::{Batch, Beneficiary, Block, Entry, Issue, Ledger, Line};
use slotledger_link::LENT_OVERHEAD_BYTES;
use slotledger_radio::RadioParameters;
use slotledger_scenario::*;
use slotledger_sim::{Settings, Simulation, simulate};

const FROM_S: i64 = 40;
const UNTIL_S: i64 = 120;
const DURATION_US: i64 = (UNTIL_S - FROM_S) * SECOND_US;
const SAMPLE_US: i64 = 10_000;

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
    let get_end_us = |frame: &FrameRow| frame.start_us + RadioParameters::DEFAULT.get_airtime_us(frame.payload_bytes);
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
        // Honest nodes overlap too, in open windows and after a missed plan.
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

/// Plays `scenario`. Returns its record, and the indexes of the intervals of [`SAMPLE_US`] in which `babbler` knew a
/// running plan of another leader than `victim`. No insider can predict the windows of a plan that it has not received.
/// Returns `None` if `victim` leads in over a quarter of the intervals, or `babbler`, whose plans nobody hears, takes itself for the leader.
fn play_with_plan_samples(
    scenario: &Scenario,
    seed: u64,
    babbler: NodeIndex,
    victim: NodeIndex,
) -> Option<(RunRecord, Vec<i64>)> {
    let mut simulation = Simulation::new(scenario, &create_settings(seed)).unwrap();
    let mut leading_count = 0;
    let has_plan = |sample_index: &i64| {
        simulation.run_until(sample_index * SAMPLE_US);
        let statuses = [babbler, victim].map(|node| simulation.get_status(node).unwrap().0);
        leading_count += i64::from(
            statuses.iter().any(|status| status.leader == Some(victim)) || statuses[0].leader == Some(babbler),
        );
        statuses.iter().all(|status| status.step.is_some() && status.leader != Some(victim))
    };
    let sample_indexes = (FROM_S * SECOND_US / SAMPLE_US..UNTIL_S * SECOND_US / SAMPLE_US).filter(has_plan).collect();
    let run = simulation.finish();
    assert_eq!(run.violation, None);
    assert_eq!(check_record(scenario, &run.record), [""; 0]);
    (4 * leading_count * SAMPLE_US <= DURATION_US).then_some((run.record, sample_indexes))
}

#[test]
fn aimed_babbler_hits_its_victim_within_its_airtime_share() {
    for (airtime_share, min_jammed_fraction) in [(0.005, 0.1), (0.1, 0.8)] {
        for seed in 1..=6 {
            // The frames of a leader are not sampled, so the victim is the first node that seldom leads.
            let (babbler, victim, record, sample_indexes) = (0..2)
                .flat_map(|babbler| (babbler + 1..7).map(move |victim| (babbler, victim)))
                .find_map(|(babbler, victim)| {
                    let babble = FaultKind::Babble { airtime_share, victims: vec![victim], period_us: None };
                    let scenario = create_scenario(vec![create_fault(babble, &[babbler], FROM_S, UNTIL_S)]);
                    let (record, sample_indexes) = play_with_plan_samples(&scenario, seed, babbler, victim)?;
                    Some((babbler, victim, record, sample_indexes))
                })
                .unwrap();
            let (noise_frames, mut victim_frames) = (list_frames(&record, &[babbler]), list_frames(&record, &[victim]));
            assert!(noise_frames.iter().all(|frame| frame.payload_bytes == 16));
            assert!(
                (noise_frames.len() as i64 * RadioParameters::DEFAULT.get_airtime_us(16)) as f64
                    <= airtime_share * DURATION_US as f64
            );
            victim_frames.retain(|frame| sample_indexes.binary_search(&(frame.start_us / SAMPLE_US)).is_ok());
            // A bidder chooses its window in secret, as does a voter in open windows, whose frame is 5 bytes shorter than the
            // longest bid. The size of a bid depends on the number of its draw.
            let max_bid_bytes = BID_BYTES + LENT_OVERHEAD_BYTES;
            victim_frames.retain(|frame| !(max_bid_bytes - 5..=max_bid_bytes).contains(&frame.payload_bytes));
            let (frame_count, jammed_fraction) =
                (victim_frames.len(), compute_overlap_fraction(&victim_frames, &noise_frames));
            assert!(
                frame_count >= 50 && jammed_fraction >= min_jammed_fraction,
                "share {airtime_share} jammed {jammed_fraction} of {frame_count} frames with seed {seed}"
            );
        }
    }
}

/// The leader's rank in its coalition selects the false ring: a larger one at rank 0 and a smaller one at rank 2.
#[test]
fn leader_that_claims_a_later_height_is_replaced() {
    let base = Scenario { node_count: 31, duration_us: 150 * SECOND_US, ..create_scenario(Vec::new()) };
    let get_leader = |seed| {
        let mut simulation = Simulation::new(&base, &create_settings(seed)).unwrap();
        simulation.run_until(FROM_S * SECOND_US - 1);
        (seed, simulation.get_status(0).unwrap().0.leader.unwrap())
    };
    // Only these leaders can have both ranks in a coalition of ten.
    let (seed, leader) = (1..).map(get_leader).find(|(_, leader)| (2..=21).contains(leader)).unwrap();
    for rank in [0, 2] {
        let nodes = Vec::from_iter((0..rank).chain(leader..31).take(10));
        assert_eq!((nodes.len(), nodes[usize::from(rank)]), (10, leader));
        let faults = vec![create_fault(FaultKind::Byzantine(Strategy::Garbage), &nodes, FROM_S, UNTIL_S)];
        let record = simulate(&Scenario { faults, ..base.clone() }, &create_settings(seed)).unwrap().record;
        let honest_node = (0..31).find(|node| !nodes.contains(node)).unwrap();
        let block_count = count_blocks(&record, honest_node);
        assert!(record.metadata.extra["leader_change_count"].as_u64().unwrap() >= 1, "rank {rank}");
        assert!(block_count > 2, "{block_count} blocks with the leader at rank {rank}");
    }
}

/// Each pair of hostile nodes makes false requests for the checkpoint, and one that has the leader serves corrupt pages.
#[test]
fn wiped_node_installs_a_checkpoint_despite_garbage() {
    let generate_block = |ledger: &Ledger| {
        let height = ledger.height() + 1;
        let create_issue = |index: u64| {
            Entry::Issue(Issue {
                beneficiary: Beneficiary::Household((height * 10 + index).pow(3) % 199_999),
                lines: vec![Line { item: 0, quantity: 1, lot: None }],
            })
        };
        let entries = (0..10).map(|index| create_issue(index).encode().unwrap());
        let batches = Vec::from_iter((height <= 300).then(|| Batch { depot: 0, entries: entries.collect() }));
        (height <= CHECKPOINT_INTERVAL_BLOCKS + 4).then_some(Block { height, batches })
    };
    for hostile_node in 1..7 {
        let faults = vec![
            create_fault(FaultKind::Wipe, &[7], 20, 30),
            create_fault(FaultKind::Byzantine(Strategy::Garbage), &[0, hostile_node], FROM_S, 600),
        ];
        let scenario =
            Scenario { node_count: 8, duration_us: 600 * SECOND_US, workload: Vec::new(), ..create_scenario(faults) };
        let run = Simulation::with_history(&scenario, &create_settings(1), generate_block).unwrap().finish();
        assert_eq!(run.violation, None, "hostile_node {hostile_node}");
        assert_eq!(run.record.metadata.extra["installed_checkpoint_count"], 1, "hostile_node {hostile_node}");
    }
}
