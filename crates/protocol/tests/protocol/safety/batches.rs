//! No block gets a finalize vote with a batch that its depot did not send (rules B1 to B3).

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_protocol::statement::{Phase, get_notarize_message};
use slotledger_protocol::wire::{Body, Frame, Justification};

use super::boot_recovered_node;
use crate::harness::fixture::{create_body, create_entry};
use crate::harness::script::{LEADER, NODE};
use crate::harness::steps::has_vote;

/// A peer outside [`Script::get_quorum`](crate::harness::script::Script::get_quorum).
const VICTIM: NodeIndex = 5;

#[test]
fn a_depot_votes_only_for_a_prefix_of_its_own_queue() {
    let mut script = boot_recovered_node();
    let [first, second, forged] = [1, 2, 3].map(create_entry);
    script.host.node.submit(1, first.clone()).unwrap();
    script.host.node.submit(2, second.clone()).unwrap();
    let cases = [
        (vec![forged.clone()], false),
        (vec![second.clone()], false),
        (vec![second.clone(), first.clone()], false),
        (vec![first.clone(), first.clone()], false),
        (vec![first.clone(), second.clone(), forged], false),
        (vec![first.clone()], true),
        (vec![first.clone(), second], true),
    ];
    for (round, (entries, is_vote_expected)) in (1..).zip(cases) {
        assert_eq!(script.request_notarize_vote(&create_body(NODE, &entries), round), is_vote_expected, "{entries:?}");
    }

    let body = create_body(NODE, &[first]);
    script.commit_body(&body);
    assert!(!script.request_notarize_vote(&body, 1), "the node vouched for a committed entry again");
}

#[test]
fn a_notarization_needs_the_vote_of_each_unsigned_depot() {
    let mut script = boot_recovered_node();
    let body = create_body(VICTIM, &[create_entry(1)]);
    assert!(!script.request_finalize_vote(&body, 1));

    let mut notarization = script.create_notarization(&body, 1, script.get_quorum());
    assert!(!has_vote(&script.propose(&body, 2, Justification::Notarized(notarization.clone())), Phase::Notarize));
    notarization.needs_owners = false;
    assert!(!has_vote(&script.propose(&body, 1, Justification::Notarized(notarization)), Phase::Finalize));

    let notarization = script.create_notarization(&body, 1, script.get_peers(VICTIM.into()));
    assert!(has_vote(&script.propose(&body, 1, Justification::Notarized(notarization)), Phase::Finalize));
}

#[test]
fn a_repeated_round_omits_the_batches_of_depots_that_did_not_vote() {
    let mut script = boot_recovered_node();
    let body = create_body(VICTIM, &[create_entry(1)]);
    let mut aggregate = script.create_notarization(&body, 1, script.get_quorum()).aggregate;
    let frames = script.propose(&body, 2, Justification::Acknowledged { round: 1, aggregate });
    let message = get_notarize_message(
        &script.ledger.chain_id(),
        script.ledger.height() + 1,
        2,
        &script.execute_body(&Body::default()).block_hash,
        false,
    );
    let expected_signature = script.fixture.sign(NODE, &message);
    assert!(frames.iter().any(|frame| matches!(frame, Frame::Vote(vote) if vote.signature == expected_signature)));

    aggregate.signers.insert(VICTIM);
    assert!(!has_vote(&script.propose(&body, 3, Justification::Acknowledged { round: 1, aggregate }), Phase::Notarize));
}

#[test]
fn a_signed_batch_needs_its_depots_signature() {
    let mut script = boot_recovered_node();
    let body = create_body(VICTIM, &[create_entry(1)]);
    assert!(!script.request_notarize_vote(&script.sign_body(body.clone(), LEADER), 1));
    assert!(!script.request_finalize_vote(&script.sign_body(body.clone(), LEADER), 1));

    let signed = script.sign_body(body, VICTIM);
    let altered = Body { signatures: signed.signatures, ..create_body(VICTIM, &[create_entry(2)]) };
    assert!(!script.request_notarize_vote(&altered, 2));
    let mut without_signers = signed.clone();
    without_signers.signatures.as_mut().unwrap().0.signers = NodeSet::new();
    assert!(!script.request_notarize_vote(&without_signers, 3));
    assert!(script.request_notarize_vote(&signed, 4));

    script.commit_body(&signed);
    assert!(!script.request_notarize_vote(&signed, 1), "the node voted for a replayed batch");
}
