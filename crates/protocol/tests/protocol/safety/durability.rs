//! Votes and entries are on disk before they are on air, and bind the node after a restart (rules V1 to V5 and R4).

use slotledger_protocol::statement::Phase;
use slotledger_protocol::wire::{Frame, Justification};

use super::boot_recovered_node;
use crate::harness::fixture::create_entry;
use crate::harness::steps::has_vote;

#[test]
fn no_vote_or_token_carries_a_signature_before_its_sync() {
    let mut script = boot_recovered_node();
    let body = script.create_signed_body(1);
    let notarized = Justification::Notarized(script.create_notarization(&body, 1, script.get_quorum()));
    script.host.is_sync_enabled = false;
    for (ticket, (phase, justification)) in
        (1..).zip([(Phase::Notarize, Justification::None), (Phase::Finalize, notarized)])
    {
        script.host.node.submit(ticket, create_entry(1)).unwrap();
        assert!(!has_vote(&script.propose(&body, 1, justification.clone()), phase));

        // The sync of the earlier write does not cover the vote. The node relays its peers' votes without its own.
        script.host.sync_writes(1);
        script.send_owner_frame(&Frame::Token(script.create_token(&body, 1, phase, script.get_peers(2))));
        let frames = script.propose(&body, 1, justification.clone());
        assert!(frames.iter().any(|frame| matches!(frame, Frame::Token(_))));
        assert!(!has_vote(&frames, phase));

        script.host.sync_writes(1);
        let (votes, others): (Vec<_>, Vec<_>) =
            script.propose(&body, 1, justification).into_iter().partition(|frame| matches!(frame, Frame::Vote(_)));
        assert!(has_vote(&votes, phase) && has_vote(&others, phase));
    }
}

#[test]
fn no_entry_is_transmitted_before_its_sync() {
    let mut script = boot_recovered_node();
    script.host.is_sync_enabled = false;
    script.host.node.submit(1, create_entry(1)).unwrap();
    assert_eq!(script.collect_chunk().entries, []);
    script.host.sync_writes(1);
    assert_eq!(script.collect_chunk().entries, [create_entry(1)]);
}

#[test]
fn a_notarize_vote_survives_a_restart() {
    let mut script = boot_recovered_node();
    let (first, second) = (script.create_signed_body(1), script.create_signed_body(2));
    assert!(script.request_notarize_vote(&first, 2));
    assert!(!script.request_notarize_vote(&second, 2));
    script.restart_node();
    script.stall_ledger();
    assert!(!script.request_notarize_vote(&second, 2));
    assert!(!script.request_notarize_vote(&second, 1));
    assert!(script.request_notarize_vote(&second, 3));
}

#[test]
fn a_lock_survives_a_restart() {
    let mut script = boot_recovered_node();
    let (locked, other) = (script.create_signed_body(1), script.create_signed_body(2));
    assert!(script.request_finalize_vote(&locked, 2));
    assert!(!script.request_notarize_vote(&other, 3));
    script.restart_node();
    script.stall_ledger();
    assert!(!script.request_notarize_vote(&other, 4));
    assert!(script.request_notarize_vote(&locked, 5));
}

#[test]
fn only_a_later_notarization_overrides_a_lock() {
    let mut script = boot_recovered_node();
    let (locked, other) = (script.create_signed_body(1), script.create_signed_body(2));
    assert!(script.request_finalize_vote(&locked, 2));
    for (notarized_round, is_vote_expected) in [(1, false), (3, true)] {
        let notarization = script.create_notarization(&other, notarized_round, script.get_quorum());
        let frames = script.propose(&other, 4, Justification::Notarized(notarization));
        assert_eq!(has_vote(&frames, Phase::Notarize), is_vote_expected, "notarized in round {notarized_round}");
    }
}

#[test]
fn no_finalize_vote_follows_a_later_conflicting_vote() {
    let mut script = boot_recovered_node();
    let (first, second) = (script.create_signed_body(1), script.create_signed_body(2));
    assert!(script.request_notarize_vote(&first, 1));
    assert!(script.request_notarize_vote(&second, 2));
    assert!(!script.request_finalize_vote(&first, 1));
    script.restart_node();
    script.stall_ledger();
    assert!(!script.request_finalize_vote(&first, 1));
    assert!(script.request_finalize_vote(&second, 2));
}

#[test]
fn one_proposal_cannot_exhaust_the_rounds() {
    let mut script = boot_recovered_node();
    assert!(!script.request_notarize_vote(&script.create_signed_body(1), u64::MAX));
    assert!(script.request_notarize_vote(&script.create_signed_body(2), 1));
}
