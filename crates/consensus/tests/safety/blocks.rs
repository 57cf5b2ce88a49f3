//! No valid proposal leaves the node with a block that later leaders cannot deal with.

use std::collections::HashMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_consensus::catch_up::segment::build_segment;
use slotledger_consensus::catch_up::segment::verify_segment;
use slotledger_consensus::dissemination::erasure::Encoder;
use slotledger_consensus::leader::select_transfer;
use slotledger_consensus::schedule::get_segment_symbol_bytes;
use slotledger_consensus::voting::ballot::Ballot;
use slotledger_consensus::voting::block_size::{BlockCapacity, MAX_BLOCK_BYTES};
use slotledger_consensus::wire::*;
use slotledger_ledger::{Entry, Fragment, MAX_ENTRY_BYTES, MAX_FRAGMENT_BYTES};

use crate::harness::{LEADER, PEERS, Script, create_issue};

#[test]
fn the_largest_valid_block_fits_in_a_segment() {
    let (mut script, mut rng) = (Script::new(), ChaCha8Rng::seed_from_u64(1));
    let create_fragment = |_| {
        let data = rng.random::<[u8; MAX_FRAGMENT_BYTES]>().to_vec();
        Entry::Admin(Fragment { index: 1, last_index: 2, data }).encode().unwrap()
    };
    let entries: Vec<_> = (0..MAX_BLOCK_BYTES / MAX_ENTRY_BYTES).map(create_fragment).collect();
    let blocks =
        (1..=entries.len()).map(|count| Script::execute_batch(&script.get_ledger(), LEADER, entries[..count].into()));
    let largest = blocks.rev().find(|block| {
        let proposal =
            Proposal { height: 2, lease: Lease::default(), motion: Motion::Notarize(1, script.create_body(block)) };
        let (view, capacity) = (script.host.node.chain().view(), BlockCapacity::new(script.host.node.timing()));
        Ballot::evaluate(view, &script.host.scheme, [0; 8], &proposal).unwrap().check_size(view, capacity).is_ok()
    });
    let largest = largest.unwrap();
    let oversized =
        Script::execute_batch(&script.get_ledger(), LEADER, entries[..=largest.block.count_entries()].into());
    for (block, expected) in [(&oversized, crate::INELIGIBLE), (&largest, Ok(()))] {
        script.publish_lease(|script, message| script.sign_aggregate(&PEERS, message));
        assert_eq!(script.poll_notarize(block, 1), expected);
    }
    script.commit_block(&largest);
    let node = &script.host.node;
    let segment = encode(&build_segment(node.chain(), 1, 1).unwrap());
    let encoder = Encoder::new(ObjectKind::Segment, &segment, get_segment_symbol_bytes(node.timing(), segment.len()));
    assert!(encoder.is_some() && segment.len() > 26_000, "the segment has {} bytes", segment.len());
    let transfer = select_transfer(segment.len(), 0.0, node.timing());
    assert!(Encoder::new(ObjectKind::Proposal, &segment, transfer.symbol_bytes.into()).is_some(), "{transfer:?}");
}

/// Allocations stand in for the work, which no clock measures on a loaded host.
#[test]
fn a_block_with_a_forged_signature_is_not_executed() {
    let script = Script::new();
    let ledger = script.get_ledger();
    let block = Script::execute_batch(&ledger, LEADER, (0..500).map(create_issue).collect());
    let count_allocations = |signatures, is_valid| {
        let motion = Motion::Notarize(1, Body { signatures, ..script.create_body(&block) });
        let (proposal, view) =
            (Proposal { height: 2, lease: Lease::default(), motion }, script.host.node.chain().view());
        let evaluate = || assert_eq!(Ballot::evaluate(view, &script.host.scheme, [0; 8], &proposal).is_ok(), is_valid);
        allocation_counter::measure(evaluate).count_total
    };
    let forged_count = count_allocations(Some(Votes(script.sign_aggregate(&[LEADER], b"forged"))), false);
    let execution_count = allocation_counter::measure(|| drop(ledger.execute(&block.block))).count_total;
    assert!(forged_count + execution_count / 2 < count_allocations(None, true), "{forged_count}, {execution_count}");
}

/// The certificate signs hashes that only an execution yields; see `journal/bug-unverified-work-and-stale-sums.md`.
#[test]
#[should_panic(expected = "known bug: a laggard executes a served block before it verifies the certificate")]
fn a_served_block_with_a_forged_certificate_is_not_executed() {
    let script = Script::new();
    let (ledger, model) = (script.get_ledger(), script.host.node.chain().load_model(2));
    let block = Script::execute_batch(&ledger, LEADER, (0..500).map(create_issue).collect());
    let count_allocations = |message: &[u8], commit_count| {
        let (rows, votes) = (script.create_body(&block).rows, Votes(script.sign_aggregate(&PEERS, message)));
        let blocks = vec![Box::new(ServedBlock { rows, round: 1, child_hash: None, votes })];
        let segment = Segment::Chain { base_height: 1, blocks, tip: None };
        let verify = || verify_segment(&segment, ledger.clone(), &model, &script.host.scheme).commits.len();
        allocation_counter::measure(|| assert_eq!(verify(), commit_count)).count_total
    };
    let valid_count = count_allocations(&Script::get_commit_message(&block), 1);
    let execution_count = allocation_counter::measure(|| drop(ledger.execute(&block.block))).count_total;
    assert!(
        count_allocations(b"forged", 0) + execution_count / 2 < valid_count,
        "known bug: a laggard executes a served block before it verifies the certificate"
    );
}

#[test]
fn a_node_asks_for_a_block_whose_hash_prefix_equals_that_of_its_own() {
    let mut script = Script::new();
    let ledger = script.get_ledger();
    let create_block = |card| Script::execute_batch(&ledger, LEADER, vec![create_issue(card)]);
    let mut cards_by_prefix = HashMap::new();
    let find_collision =
        |card| Some([cards_by_prefix.insert(get_hash_prefix(&create_block(card).hash()), card)?, card]);
    let [held, finalized] = (0..).find_map(find_collision).unwrap().map(create_block);

    assert_eq!(script.poll_finalize(&held, 1, None), Ok(()));
    let attestation = script.attest_block(&finalized, Origin::Notarize(2)).0;
    assert_eq!(
        script.poll_motion(Motion::Amend(3, get_hash_prefix(&finalized.hash()), attestation)),
        Err(Progress::Behind(1))
    );
    let id = script.send_proposal(2, script.create_finalize_motion(&finalized, Origin::Notarize(2), None));
    assert_eq!(script.poll_proposal(id), Err(Progress::Behind(1)));
    script.serve_tip(&finalized, attestation);
    assert_eq!(script.poll_proposal(id), Ok(()));
}

#[test]
fn an_offer_that_came_without_its_plan_counts_when_it_is_repeated() {
    let mut script = Script::new();
    let [block, _] = Script::create_siblings(&script.get_ledger());
    let votes = Votes(script.sign_aggregate(&PEERS, &Script::get_commit_message(&block)));
    let served = ServedBlock { rows: script.create_body(&block).rows, round: 1, child_hash: None, votes };
    let blocks = encode(&Segment::Chain { base_height: 1, blocks: vec![served.into()], tip: None });
    let offer = encode(&Segment::Checkpoint(CheckpointSegment { height: 1, index: 0, blocks, bytes: Vec::new() }));
    script.ensure_lease();
    script.send_plan(Plan::default(), LEADER);
    script.send_object(ObjectKind::Segment, &offer);
    assert_eq!(script.get_ledger().height(), 1);
    let serve = Section::Serve {
        position: Position::Checkpoint(1, 0),
        block_count: 1,
        symbol_bytes: 86,
        senders: vec![LEADER],
        symbol_count: 4,
    };
    script.send_plan(Plan { sections: vec![serve], ..Plan::default() }, LEADER);
    script.send_object(ObjectKind::Segment, &offer);
    assert_eq!(script.get_ledger().height(), 2);
}
