//! The mechanisms that shorten a round on a clean channel (rules D9 and E7).

use slotledger_consensus::batch::{Envelope, PAIR_KEY_DOMAIN};
use slotledger_consensus::dissemination::erasure::compute_object_id;
use slotledger_consensus::wire::*;
use slotledger_crypto::NodeSet;

use crate::harness::{LEADER, PEERS, Script, TARGET, create_issue, create_key};

/// Polls the target with `inline` under the identifier `id`. Returns whether it votes.
fn poll_inline(script: &mut Script, inline: InlineProposal, id: ObjectId) -> bool {
    let votes = Section::Votes { voters: [TARGET].into_iter().collect(), uses_owner_windows: false };
    script.run_plan(Plan { proposal: Some(id), sections: vec![Section::Inline(inline), votes], ..Plan::default() });
    script.host.frames.iter().any(|frame| matches!(frame, Frame::Vote(..)))
}

#[test]
fn an_inline_proposal_needs_its_identifier_and_the_certificate_that_it_leaves_out() {
    let mut script = Script::new();
    let block = Script::execute_batch(&script.get_ledger(), LEADER, vec![create_issue(1)]);
    script.introduce_block(&block);
    let (attestation, _) = script.attest_block(&block, Origin::Notarize(1));
    let motion = script.create_finalize_motion(&block, Origin::Notarize(1), None);
    let object = encode(&Proposal { height: block.block.height, lease: script.ensure_lease(), motion });
    let (id, inline) = (compute_object_id(&object), InlineProposal::new(&object, 40, Some(Votes(attestation.votes))));
    assert!(inline.bytes.len() + 48 < object.len());

    let other_votes = Votes(script.sign_aggregate(&PEERS, b"other"));
    for (certificate, id, is_voting) in
        [(other_votes, id, false), (Votes(attestation.votes), [0; 8], false), (Votes(attestation.votes), id, true)]
    {
        script.run_plan(Plan { certificate: Some(certificate), ..Plan::default() });
        assert_eq!(poll_inline(&mut script, inline.clone(), id), is_voting);
    }
}

/// Runs a plan with contention windows and grants for `depots`. Returns the target's chunks.
fn collect_chunks(script: &mut Script, depots: NodeSet) -> Vec<Vec<u8>> {
    let parent = get_hash_prefix(&script.get_ledger().block_hash());
    let sizes = vec![SizeClass::round_up(9); depots.len()];
    let grants = Grants { parent, depots, sizes, copy_count: 1, ..Grants::default() };
    script.run_plan(Plan { sections: vec![Section::Batches(grants), Section::Contention(8)], ..Plan::default() });
    let frames = script.host.frames.iter();
    frames.filter_map(|frame| if let Frame::Chunk(data) = frame { Some(data.clone()) } else { None }).collect()
}

#[test]
fn a_depot_contends_only_with_a_waiting_entry_and_without_a_grant() {
    let mut script = Script::new();
    let other_depots = [2].into_iter().collect();
    script.ensure_lease();
    assert_eq!(collect_chunks(&mut script, other_depots).len(), 0);
    script.submit_issues(&[1]);

    let chunks = collect_chunks(&mut script, other_depots);
    assert!(
        chunks.len() == 3 && chunks.iter().all(|chunk| *chunk == chunks[0]) && chunks[0][0] == TARGET as u8,
        "{chunks:?}"
    );
    let pair_key = create_key(LEADER).derive_shared_secret(&create_key(TARGET).public_key(), PAIR_KEY_DOMAIN);
    assert!(Envelope::open(&chunks[0][1..], false, &pair_key, 1).is_some_and(|envelope| !envelope.rows.is_empty()));
    assert_eq!(collect_chunks(&mut script, [TARGET].into_iter().collect()), [chunks[0][1..].to_vec()]);
}
