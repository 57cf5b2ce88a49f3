//! Every kind of signed frame is refused with an invalid signature or too few signers.

use slotledger_crypto::{Aggregate, NodeSet};
use slotledger_ledger::Batch;
use slotledger_protocol::plan::Purpose;
use slotledger_protocol::ring::{SLOT_US, get_slot};
use slotledger_protocol::statement::{
    Phase, get_batch_message, get_beacon_message, get_complaint_message, get_directive_message,
};
use slotledger_protocol::wire::{
    Appeal, BeaconFrame, Body, Complaint, Frame, Justification, NotarizedBody, Served, ServedBlock, ShortHeight, Step,
    Term, Token, Transfer, VoteFrame, encode,
};

use super::{boot_node, boot_recovered_node};
use crate::harness::fixture::{LINK_KEY, create_entry};
use crate::harness::host::Host;
use crate::harness::script::{LEADER, NODE, Script};
use crate::harness::steps::has_vote;

/// Returns the aggregates that a quorum minus one can build from `sign`: an honest one, one that claims another signer,
/// and one that claims a signer outside the committee.
fn forge_aggregates(script: &Script, sign: impl Fn(NodeSet) -> Aggregate) -> [Aggregate; 3] {
    let short = sign(script.get_peers(2 * script.ledger.committee().max_faulty() + 1));
    let mut with_outsider = short.signers;
    with_outsider.insert(script.ledger.committee().node_count() as u16);
    [short, Aggregate { signers: script.get_quorum(), ..short }, sign(with_outsider)]
}

fn get_height(script: &Script) -> u64 {
    script.host.node.ledger().height()
}

#[test]
fn a_directive_needs_its_leaders_signature_for_its_start_time() {
    let mut script = boot_recovered_node();
    for (claimed_leader, signer, delay_us, is_vote_expected) in [
        (LEADER, LEADER + 1, 0, false),
        (LEADER + 1, LEADER + 1, 0, false),
        (LEADER, LEADER, -SLOT_US, false),
        (LEADER, LEADER, 0, true),
    ] {
        script.renew_term();
        let (step, upload) = script.create_vote_step(&script.create_signed_body(1), 1, Justification::None);
        let (mut directive, start_us) = (script.create_directive(step), script.get_next_start_us());
        directive.leader = claimed_leader;
        let message = get_directive_message(&script.ledger.chain_id(), &directive, start_us + delay_us);
        let mut signed = script.fixture.sign_directive(directive, start_us);
        signed.signature = script.fixture.sign(signer, &message);
        let frames = script.run_plan(signed, |window| upload.fill_window(window));
        assert_eq!(has_vote(&frames, Phase::Notarize), is_vote_expected, "{claimed_leader} {signer} {delay_us}");
    }
}

#[test]
fn a_term_needs_a_majority_of_valid_endorsements() {
    let mut script = boot_recovered_node();
    let successor = LEADER + 1;
    for index in 0..3 {
        let claim = script.create_term(successor, script.get_quorum()).claim;
        let aggregate = forge_aggregates(&script, |signers| script.create_term(successor, signers).aggregate)[index];
        script.send_owner_frame(&Frame::Term(Term { claim, aggregate }));
        assert_eq!(script.host.node.get_status(script.now_us).leader, Some(LEADER));
    }
    script.send_owner_frame(&Frame::Term(script.create_term(successor, script.get_quorum())));
    assert_eq!(script.host.node.get_status(script.now_us).leader, Some(successor));
}

#[test]
fn a_finalize_vote_needs_a_valid_notarization() {
    let mut script = boot_recovered_node();
    let body = script.create_signed_body(1);
    let valid = script.create_notarization(&body, 1, script.get_quorum());
    let other_aggregates = [
        script.create_notarization(&script.create_signed_body(2), 1, script.get_quorum()).aggregate,
        script.create_notarization(&body, 2, script.get_quorum()).aggregate,
    ];
    let forged = forge_aggregates(&script, |signers| script.create_notarization(&body, 1, signers).aggregate);
    for aggregate in forged.into_iter().chain(other_aggregates) {
        let mut notarization = valid.clone();
        notarization.aggregate = aggregate;
        assert!(!has_vote(&script.propose(&body, 1, Justification::Notarized(notarization)), Phase::Finalize));
    }
    assert!(script.request_finalize_vote(&body, 1));
}

/// Returns a script whose node has voted to finalize the returned body in round 1.
fn start_finalize_phase() -> (Script, Body) {
    let mut script = boot_recovered_node();
    let body = script.create_signed_body(1);
    assert!(script.request_finalize_vote(&body, 1));
    (script, body)
}

#[test]
fn a_commit_by_token_needs_a_quorum_of_valid_finalize_votes() {
    let (mut script, body) = start_finalize_phase();
    let valid = script.create_token(&body, 1, Phase::Finalize, script.get_quorum());
    let notarize_token = script.create_token(&body, 1, Phase::Notarize, script.get_quorum());
    script.send_owner_frame(&Frame::Token(notarize_token.clone()));
    let forged = forge_aggregates(&script, |signers| script.create_token(&body, 1, Phase::Finalize, signers).aggregate);
    // Once the poll has ended, the node no longer adds its own vote to a token.
    script.run_step(Step::Idle { slot_count: 1 }, |_| None);
    for aggregate in forged.into_iter().chain([notarize_token.aggregate]) {
        script.send_owner_frame(&Frame::Token(Token { aggregate, ..valid }));
        assert_eq!(get_height(&script), 1);
    }
    script.send_owner_frame(&Frame::Token(valid));
    assert_eq!(get_height(&script), 2);
}

#[test]
fn a_relay_does_not_build_on_an_invalid_token() {
    let (mut script, body) = start_finalize_phase();
    let valid = script.create_token(&body, 1, Phase::Finalize, script.get_peers(3));
    let mut forged = script.create_token(&body, 1, Phase::Finalize, script.get_peers(2));
    // This token also claims the node's vote, so that the node has nothing to add to it.
    forged.aggregate.signers.insert(NODE);
    script.send_owner_frame(&Frame::Token(forged));
    let notarized = Justification::Notarized(script.create_notarization(&body, 1, script.get_quorum()));
    let own_token = script.create_token(&body, 1, Phase::Finalize, [NODE].into_iter().collect());
    let frames = script.propose(&body, 1, notarized.clone());
    assert!(frames.contains(&Frame::Token(own_token)), "{frames:?}");

    let (step, _) = script.create_vote_step(&body, 1, notarized);
    script.run_step(step, |window| (window.purpose == Purpose::Token).then(|| Frame::Token(valid.clone())));
    assert_eq!(get_height(&script), 2);
}

#[test]
fn a_relay_sums_only_valid_votes() {
    for (last_signer, expected_height) in [(LEADER, 1), (3, 2)] {
        let (mut script, body) = start_finalize_phase();
        let votes = [1, 2, last_signer].map(|signer| {
            let token = script.create_token(&body, 1, Phase::Finalize, [signer].into_iter().collect());
            Frame::Vote(VoteFrame { statement_tag: token.statement_tag, signature: token.aggregate.signature })
        });
        let notarized = Justification::Notarized(script.create_notarization(&body, 1, script.get_quorum()));
        let (step, _) = script.create_vote_step(&body, 1, notarized);
        script.run_step(step, |window| votes.get(usize::from(window.sender?) - 1).cloned());
        assert_eq!(get_height(&script), expected_height);
    }
}

#[test]
fn a_served_block_needs_a_valid_certificate() {
    let mut script = boot_recovered_node();
    let body = script.create_signed_body(1);
    let valid = script.create_served_block(&body, script.get_quorum());
    let forged = forge_aggregates(&script, |signers| script.create_served_block(&body, signers).aggregate);
    let mut invalid_blocks = forged.map(|aggregate| ServedBlock { aggregate, ..valid.clone() }).to_vec();
    invalid_blocks.push(ServedBlock { batches: script.create_signed_body(2).batches, ..valid.clone() });
    invalid_blocks.push(ServedBlock { round: 2, ..valid.clone() });
    for block in invalid_blocks {
        script.serve_object(2, &Served::Blocks(vec![block]));
        assert_eq!(get_height(&script), 1);
    }
    // The second copy would apply the same entries at the next height.
    script.serve_object(2, &Served::Blocks(vec![valid.clone(), valid]));
    assert_eq!(get_height(&script), 2);
}

#[test]
fn a_served_lock_needs_a_valid_notarization() {
    let mut script = boot_recovered_node();
    let body = script.create_signed_body(1);
    let valid = script.create_notarization(&body, 1, script.get_quorum());
    let forged = forge_aggregates(&script, |signers| script.create_notarization(&body, 1, signers).aggregate);
    for aggregate in forged.into_iter().chain([valid.aggregate]) {
        let mut notarized = NotarizedBody { body: body.clone(), notarization: valid.clone() };
        notarized.notarization.aggregate = aggregate;
        let served = Served::Notarized(Box::new(notarized));
        script.serve_object(2, &served);
        let transfer = Transfer { origin_count: 8, ..Transfer::sized_for(encode(&served).len(), 150) };
        let frames = script.run_step(Step::Serve { origin: NODE, first_height: 2, transfer }, |_| None);
        assert_eq!(frames.iter().any(|frame| matches!(frame, Frame::Symbol(_))), aggregate == valid.aggregate);
    }
}

#[test]
fn only_a_validly_signed_appeal_is_relayed() {
    let mut script = boot_recovered_node();
    let batch = Batch { depot: 5, entries: vec![create_entry(1)] };
    for signer in [LEADER, batch.depot] {
        let signature = script.fixture.sign(signer, &get_batch_message(&script.ledger.chain_id(), &batch, 0));
        let appeal = Appeal { depot: batch.depot, sequence_byte: 0, entries: batch.entries.clone(), signature };
        script.send_owner_frame(&Frame::Appeal(appeal));
        let frames = script.run_step(Step::Idle { slot_count: 30 }, |_| None);
        assert_eq!(frames.iter().any(|frame| matches!(frame, Frame::Appeal(_))), signer == batch.depot);
    }
}

#[test]
fn only_validly_signed_beacons_set_the_clock() {
    let fixture = boot_node().fixture;
    for is_valid in [false, true] {
        let mut host = Host::new(&fixture, NODE, 0);
        let first_slot = 1_000_000;
        for (slot, sender) in (first_slot..first_slot + 12).zip((1..6).cycle()) {
            let message = get_beacon_message(&fixture.genesis_ledger.chain_id(), sender, slot, true);
            let signature = fixture.sign(if is_valid { sender } else { sender + 1 }, &message);
            let beacon = BeaconFrame { slot, is_established: true, height: ShortHeight::new(0), signature };
            let start_us = i64::from(slot - first_slot) * SLOT_US;
            host.run_timers_until(start_us + SLOT_US / 2);
            host.node.handle_frame(
                start_us + SLOT_US / 2,
                start_us,
                &Frame::Beacon(beacon).seal(&LINK_KEY, sender, slot),
            );
        }
        assert_eq!(host.node.clock().to_grid_us(0).map(get_slot) == Some(first_slot), is_valid);
    }
}

/// Anyone can transmit in an open window under any name.
#[test]
fn an_invalid_vote_in_an_open_window_blames_nobody() {
    for is_open in [false, true] {
        let (mut script, body) = start_finalize_phase();
        let token = script.create_token(&body, 1, Phase::Finalize, [LEADER + 1].into_iter().collect());
        let vote = Frame::Vote(VoteFrame { statement_tag: token.statement_tag, signature: token.aggregate.signature });
        let notarized = Justification::Notarized(script.create_notarization(&body, 1, script.get_quorum()));
        let (mut step, _) = script.create_vote_step(&body, 1, notarized);
        if let Step::Vote { poll, .. } = &mut step {
            poll.open_count = 1;
        }
        let sender = (!is_open).then_some(LEADER);
        script.run_step(step, |window| (window.sender == sender).then(|| vote.clone()));
        assert_eq!(script.host.node.get_status(script.now_us).suspects.contains(LEADER), !is_open);
    }
}

#[test]
fn only_a_validly_signed_complaint_is_relayed() {
    let depot = 5;
    for signer in [LEADER, depot] {
        let mut script = boot_recovered_node();
        let claim = script.renew_term();
        script.renews_term = false;
        script.throttle_depot(depot);
        let height = script.ledger.height() + 1;
        let signature = script.fixture.sign(signer, &get_complaint_message(&script.ledger.chain_id(), &claim, height));
        script.send_owner_frame(&Frame::Complaint(Complaint { depot, height, signature }));
        let frames = script.run_step(Step::Idle { slot_count: 30 }, |_| None);
        assert_eq!(frames.iter().any(|frame| matches!(frame, Frame::Complaint(_))), signer == depot);
    }
}
