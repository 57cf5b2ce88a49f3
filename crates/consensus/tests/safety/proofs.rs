//! Each signature that the node relies on is verified.

use slotledger_consensus::leader::HonestPolicy;
use slotledger_consensus::statement::{BatchScope, get_batch_message, get_renew_message};
use slotledger_consensus::wire::*;
use slotledger_crypto::NodeSet;
use slotledger_ledger::Batch;
use slotledger_row_codec::RowModel;

use crate::harness::{LEADER, PEERS, Script, TARGET, create_issue};

fn create_aggregate_section(aggregate_count: u8) -> Section {
    Section::Reports { reporters: NodeSet::new(), aggregate_count, spacing_ms: 200, summary_count: 0, summary_bytes: 0 }
}

#[test]
fn a_plan_needs_its_leaders_signature() {
    let mut script = Script::new();
    script.ensure_lease();
    for signer in [2, LEADER] {
        script.send_plan(Plan { is_contested: true, ..Plan::default() }, signer);
        assert_eq!(script.host.node.schedule().unwrap().plan.is_contested, signer == LEADER);
    }
}

#[test]
fn a_claim_needs_the_candidates_own_ticket() {
    for signer in [2, LEADER] {
        let mut script = Script::new();
        script.host.restart_node();
        script.claim_trial_with(signer);
        assert_eq!(script.find_lease().is_some(), signer == LEADER);
    }
}

#[test]
fn a_lease_needs_a_quorum_of_valid_votes() {
    let mut script = Script::new();
    script.host.restart_node();
    for index in 0..3 {
        script.publish_lease(|script, message| script.list_invalid_votes(message)[index]);
        assert!(!script.host.node.leadership().is_certified());
    }
    script.publish_lease(|script, message| script.sign_aggregate(&PEERS, message));
    assert!(script.find_lease().is_some() && script.host.node.leadership().is_certified());
}

#[test]
fn joining_an_unknown_term_needs_a_valid_vote_of_an_honest_node() {
    for (signers, claimed_signers, is_joined) in
        [(&[1][..], &[1][..], false), (&[1], &[1, 2], false), (&[1, 2], &[1, 2], true)]
    {
        let mut script = Script::new();
        script.host.restart_node();
        let (start, ledger) = (script.host.get_time().slot(), script.get_ledger());
        let lease = Lease { standby: None, term: 5, leader: LEADER, start, end: start + 40, pace: script.get_pace() };
        let id =
            script.send_object(ObjectKind::Proposal, &encode(&Proposal { height: 2, lease, motion: Motion::Renew }));
        let sections = vec![create_aggregate_section(1)];
        script.send_plan(Plan { proposal: Some(id), relays: vec![LEADER], sections, ..Plan::default() }, LEADER);
        let mut votes =
            script.sign_aggregate(signers, &get_renew_message(&ledger.chain_id(), &ledger.block_hash(), &lease));
        votes.signers = claimed_signers.iter().copied().collect();
        script.host.deliver_in_window(LEADER, &Frame::Aggregate(id[0], votes));
        assert_eq!(script.find_lease().is_some(), is_joined, "{signers:?} as {claimed_signers:?}");
    }
}

#[test]
fn a_finalize_vote_needs_a_valid_notarization() {
    for origin in [Origin::Notarize(1), Origin::Chained(1)] {
        let mut script = Script::new();
        let [block, _] = Script::create_siblings(&script.get_ledger());
        script.introduce_block(&block);
        let ((attestation, message), prefix) = (script.attest_block(&block, origin), get_hash_prefix(&block.hash()));
        for votes in script.list_invalid_votes(&message) {
            assert!(script.poll_motion(Motion::Finalize(prefix, Attestation { votes, ..attestation }, None)).is_err());
        }
        assert_eq!(script.poll_motion(Motion::Finalize(prefix, attestation, None)), Ok(()));
    }
}

#[test]
fn an_amendment_needs_a_valid_attestation() {
    let mut script = Script::new();
    let [block, _] = Script::create_siblings(&script.get_ledger());
    script.introduce_block(&block);
    let ((attestation, message), prefix) =
        (script.attest_block(&block, Origin::Notarize(1)), get_hash_prefix(&block.hash()));
    for votes in script.list_invalid_votes(&message) {
        assert!(script.poll_motion(Motion::Amend(2, prefix, Attestation { votes, ..attestation })).is_err());
    }
    assert_eq!(script.poll_motion(Motion::Amend(2, prefix, attestation)), Ok(()));
}

#[test]
fn a_commit_needs_a_quorum_of_valid_finalize_votes() {
    let mut script = Script::new();
    let [block, _] = Script::create_siblings(&script.get_ledger());
    script.introduce_block(&block);
    let id = script.send_proposal(2, script.create_finalize_motion(&block, Origin::Notarize(1), None));
    assert_eq!(script.poll_proposal(id), Ok(()));
    let message = script.host.node.ballot().unwrap().message.clone();
    let invalid_cases = script.list_invalid_votes(&message).map(|votes| (votes, 1));
    for (votes, expected_height) in invalid_cases.into_iter().chain([(script.sign_aggregate(&PEERS, &message), 2)]) {
        script.run_plan(Plan { proposal: Some(id), certificate: Some(Votes(votes)), ..Plan::default() });
        assert_eq!(script.get_ledger().height(), expected_height);
    }
}

#[test]
fn a_served_block_needs_a_valid_certificate() {
    let mut script = Script::new();
    let [block, _] = Script::create_siblings(&script.get_ledger());
    for votes in script.list_invalid_votes(&Script::get_commit_message(&block)) {
        script.serve_block(&block, votes);
        assert_eq!(script.get_ledger().height(), 1);
    }
    script.commit_block(&block);
}

#[test]
fn a_served_lock_needs_a_valid_notarization() {
    let mut script = Script::new();
    let [block, _] = Script::create_siblings(&script.get_ledger());
    let (attestation, message) = script.attest_block(&block, Origin::Notarize(1));
    for votes in script.list_invalid_votes(&message) {
        script.serve_tip(&block, Attestation { votes, ..attestation });
        assert!(script.host.node.chain().view().tip().is_none());
    }
    script.serve_tip(&block, attestation);
    assert_eq!(script.host.node.chain().view().tip().unwrap().attestation, attestation);
}

#[test]
fn a_relay_sums_only_valid_votes_and_aggregates() {
    let mut script = Script::new();
    let id = script
        .send_proposal(2, Motion::Notarize(1, script.create_body(&Script::create_siblings(&script.get_ledger())[0])));
    let [first, second] =
        [2, 3].map(|voter| Section::Votes { voters: [voter].into_iter().collect(), uses_owner_windows: false });
    let sections = vec![first, second, create_aggregate_section(2)];
    script.send_plan(Plan { proposal: Some(id), relays: vec![LEADER, TARGET], sections, ..Plan::default() }, LEADER);
    let message = script.host.node.ballot().unwrap().message.clone();
    script.host.deliver_in_window(2, &Frame::Vote(Report::default(), script.sign_message(2, &message)));
    script.host.deliver_in_window(3, &Frame::Vote(Report::default(), script.sign_message(3, b"other")));
    script.host.deliver_in_window(LEADER, &Frame::Aggregate(id[0], script.sign_aggregate(&PEERS, b"other")));
    script.finish_plan();
    assert!(script.host.frames.contains(&Frame::Aggregate(id[0], script.sign_aggregate(&[2], &message))));
}

#[test]
fn a_leader_proposes_only_validly_signed_unscheduled_batches() {
    let mut script = Script::new();
    script.host.node.set_policy(Box::new(HonestPolicy));
    script.follow_target_until(|host| host.node.leadership().is_certified());
    let term = script.host.node.leadership().tenure().unwrap();
    let [forged, genuine] = [2, 3].map(|depot| Batch { depot, entries: vec![create_issue(1)] });
    for batch in [&forged, &genuine] {
        let signature = script.sign_message(
            3,
            &get_batch_message(&script.get_ledger().chain_id(), batch, 0, BatchScope::new(&script.get_ledger(), false)),
        );
        let unscheduled_batch =
            UnscheduledBatch { sequence: 0, signature, rows: RowModel::new().encode(&batch.entries) };
        script.host.deliver_as_owner(batch.depot, &Frame::UnscheduledBatch(Report::default(), unscheduled_batch));
    }
    script.follow_target_until(|host| host.disk.blocks.len() == 2);
    assert_eq!(script.host.disk.blocks[1].block.batches, [genuine]);
    assert!(script.host.node.leadership().tenure().unwrap().is_same_term(&term));
}
