//! A laggard uses what it overhears, and the leader serves it nothing else twice (rules S10, S11 and S13).

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_consensus::leader::HonestPolicy;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::statement::compute_commitment;
use slotledger_consensus::wire::*;
use slotledger_core_api::Core;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{EncodedEntry, get_chained_finalize_message};

use crate::harness::{Host, LEADER, PEERS, Script, TARGET, create_issue};

const LAGGARD: NodeIndex = 3;
const HISTORY_HEIGHT: u64 = 200;

/// Returns a target that leads, with the blocks up to [`HISTORY_HEIGHT`] and an uncommitted one.
fn create_history() -> Script {
    create_history_with((2..=HISTORY_HEIGHT).map(|card| vec![create_issue(card)]))
}

/// Like [`create_history`], with ten blocks of about 15,000 coded bytes.
fn create_large_history() -> Script {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    create_history_with((0..10).map(|_| Vec::from_iter((0..2500).map(|_| create_issue(rng.random_range(0..1 << 48))))))
}

fn create_history_with(batches: impl Iterator<Item = Vec<EncodedEntry>>) -> Script {
    let mut script = Script::new();
    for entries in batches {
        script.commit_block(&Script::execute_batch(&script.get_ledger(), LEADER, entries));
    }
    // The node's block store has only what was on disk at its start.
    script.host.restart_node();
    script.commit_boot_entry();
    script.host.node.set_policy(Box::new(HonestPolicy));
    script.submit_issues(&[1]);
    let get_report = |node| (node != LAGGARD).then(Report::default);
    script.follow_target_with_reports(get_report, |host| host.node.chain().view().tip().is_some());
    script
}

/// Lets the target lead a busy ledger while [`LAGGARD`] reports `height`. Returns the heights and the symbol count of
/// each segment in the next plan that serves that height.
fn wait_for_segments(script: &mut Script, height: u64) -> Vec<(Range<u64>, u16)> {
    let progress = Progress::Behind(truncate_detail(height));
    let get_report =
        |node| Report { progress: if node == LAGGARD { progress } else { Progress::READY }, ..Report::default() };
    let get_start = |host: &Host| host.node.schedule().filter(|it| it.plan.leader == TARGET).map(|it| it.start);
    for _ in 0..100 {
        let start = get_start(&script.host);
        script.follow_target_with_reports(get_report, |host| get_start(host).is_some() && get_start(host) != start);
        let (now_us, sections) = (script.host.now_us, script.host.node.schedule().unwrap().plan.sections.clone());
        script.host.node.submit(now_us, now_us as u64, create_issue(now_us as u64)).unwrap();
        let segments = Vec::from_iter(sections.into_iter().filter_map(|section| match section {
            Section::Serve { position: Position::Chain(height), block_count, symbol_count, .. } => {
                Some((height..height + u64::from(block_count), symbol_count))
            }
            _ => None,
        }));
        if segments.iter().any(|(heights, _)| heights.start == height || heights.contains(&height)) {
            return segments;
        }
    }
    panic!("100 plans have served nothing to a node at height {height}");
}

#[test]
fn a_laggard_is_not_served_the_blocks_that_it_has_overheard() {
    // The service must take several rounds, so that the ledger advances meanwhile.
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let create_batch = |_| Vec::from_iter((0..30).map(|_| create_issue(rng.random_range(0..1 << 48))));
    let (mut script, mut height) = (create_history_with((2..=HISTORY_HEIGHT).map(create_batch)), 1);
    let mut segments = wait_for_segments(&mut script, height);
    let max_height = script.get_ledger().height() + 2;
    while height < HISTORY_HEIGHT {
        assert_eq!(segments[0].0.start, height);
        height = segments.last().unwrap().0.end;
        if height < HISTORY_HEIGHT {
            segments = wait_for_segments(&mut script, height);
        }
    }
    let ledger_height = script.get_ledger().height();
    assert!(height <= max_height && max_height < ledger_height, "served {height} of {ledger_height} blocks");
}

#[test]
fn a_failed_segment_gets_a_few_more_symbols_and_then_all() {
    let mut script = create_history();
    let [first, second, third] = [(); 3].map(|()| wait_for_segments(&mut script, 1));
    let (heights, symbol_count) = first[0].clone();
    assert_eq!([&second[0].0, &third[0].0], [&heights; 2]);
    assert!(3 * second[0].1 < symbol_count && third[0].1 >= symbol_count, "{first:?}, {second:?}, {third:?}");
    assert!(second[1].0.start >= first.last().unwrap().0.end, "the transfer continues after the repair");
}

#[test]
fn a_laggard_that_has_advanced_gets_more_blocks_in_a_round() {
    let mut script = create_history();
    let count_blocks = |segments: &[(Range<u64>, u16)]| segments.iter().map(|(it, _)| it.end - it.start).sum::<u64>();
    let first = wait_for_segments(&mut script, 1);
    let second = wait_for_segments(&mut script, first.last().unwrap().0.end);
    assert!(2 * count_blocks(&second) > 3 * count_blocks(&first), "{first:?}, {second:?}");
}

#[test]
fn a_large_block_is_served_in_slices_after_the_certificate_of_the_tip() {
    let mut script = create_large_history();
    let segments = wait_for_segments(&mut script, 2);
    assert_eq!([&segments[0].0, &segments[1].0], [&(2..2), &(3..4)]);
    // The laggard has committed its tip, and cannot decode the next block from the first slice.
    let slices = [(); 2].map(|()| wait_for_segments(&mut script, 3)).concat();
    assert!(slices[0].0 == (3..4) && slices.iter().any(|(heights, _)| *heights == (4..5)), "{slices:?}");
    for height in 4..7 {
        wait_for_segments(&mut script, height);
        let windows = script.host.node.schedule().unwrap().windows.iter();
        let slots = Vec::from_iter(windows.filter(|it| matches!(it.duty, Duty::Serve(..))).map(|it| it.start.slot()));
        assert!(slots[slots.len() - 1] - slots[0] <= 50, "height {height}: {slots:?}");
    }
}

#[test]
fn a_laggard_without_the_tip_gets_its_block_after_the_certificate() {
    let mut script = create_large_history();
    let first_heights = [(); 2].map(|()| wait_for_segments(&mut script, 2)[0].0.clone());
    assert_eq!(first_heights, [2..2, 2..3]);
}

#[test]
fn only_its_own_certificate_commits_the_tip() {
    let mut script = Script::new();
    let [tip, sibling] = Script::create_siblings(&script.get_ledger());
    script.serve_tip(&tip, script.attest_block(&tip, Origin::Notarize(1)).0);
    let [message, other_message] = [&tip, &sibling].map(|candidate| Script::get_commit_message(candidate));
    let invalid_votes =
        script.list_invalid_votes(&message).into_iter().chain([script.sign_aggregate(&PEERS, &other_message)]);
    for (votes, expected_height) in
        invalid_votes.map(|votes| (votes, 1)).chain([(script.sign_aggregate(&PEERS, &message), 2)])
    {
        script.send_segment(&Segment::Certificate { base_height: 1, round: 1, child_hash: None, votes: Votes(votes) });
        assert_eq!(script.get_ledger().height(), expected_height);
    }
}

/// No later proposal repeats the certificate of a block without a child.
#[test]
fn a_laggard_commits_an_overheard_block_with_the_certificate_from_its_plan() {
    for (signers, expected_height) in [(&PEERS[..2], 2), (&PEERS[..], 3)] {
        let mut script = Script::new();
        let [missed, _] = Script::create_siblings(&script.get_ledger());
        let overheard = Script::execute_batch(&missed.ledger, LEADER, vec![create_issue(3)]);
        let lease = script.ensure_lease();
        script.send_proposal(3, Motion::Notarize(1, script.create_body(&overheard)));
        let id = script.send_proposal(3, script.create_finalize_motion(&overheard, Origin::Notarize(1), None));
        let (ledger, commitment) = (&overheard.ledger, compute_commitment(None, &Default::default(), &lease));
        let message = get_chained_finalize_message(
            &ledger.chain_id(),
            3,
            1,
            &ledger.block_hash(),
            &ledger.state_root(),
            &commitment,
        );
        let certificate = Some(Votes(script.sign_aggregate(signers, &message)));
        script.send_plan(Plan { height: 3, proposal: Some(id), certificate, ..Plan::default() }, LEADER);
        script.send_plan(Plan { height: 3, ..Plan::default() }, LEADER);
        script.serve_block(&missed, script.sign_aggregate(&PEERS, &Script::get_commit_message(&missed)));
        script.finish_plan();
        assert_eq!(script.get_ledger().height(), expected_height);
    }
}

/// Otherwise the node would complain at once, and end the term of the leader that has just served it.
#[test]
fn timeouts_of_stored_entries_start_with_the_recovery() {
    let mut script = Script::new();
    script.host.disk.pending_entries = vec![(1, create_issue(1))];
    script.host.restart_node();
    script.host.skip_time(40_000_000);
    script.commit_boot_entry();
    let recovery_us = script.host.now_us;
    assert_eq!(script.wait_for_unscheduled_batch(), [create_issue(1)]);
    let wait_us = script.host.now_us - recovery_us;
    assert!(wait_us > 5_000_000, "the entry is overdue {wait_us} us after the recovery");
}
