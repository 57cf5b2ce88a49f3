//! A confirmation replaces a depot's vote only for the batch that the depot sent, after the parent that it names.

use std::sync::Arc;

use slotledger_consensus::batch::{Envelope, PAIR_KEY_DOMAIN};
use slotledger_consensus::chain::Candidate;
use slotledger_consensus::statement::{BatchScope, get_batch_message};
use slotledger_consensus::wire::*;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_ledger::{Batch, Ledger};

use crate::harness::{LEADER, Script, TARGET, create_issue, create_key};

/// Returns the message by which the depot of `batch` confirms it as part of a child of `parent`.
fn get_confirmation_message(parent: &Ledger, batch: &Batch) -> Vec<u8> {
    get_batch_message(&parent.chain_id(), batch, parent.get_next_sequence(batch.depot), BatchScope::new(parent, true))
}

/// Returns the signature of `signer` on `message` as a confirmation by `depot`.
fn sign_confirmation(script: &Script, signer: NodeIndex, depot: NodeIndex, message: &[u8]) -> Option<Votes> {
    Some(Votes(Aggregate { signers: [depot].into_iter().collect(), signature: script.sign_message(signer, message) }))
}

/// A block with an unsigned batch of [`LEADER`], whose vote is missing.
struct IncompleteBlock {
    script: Script,
    block: Arc<Candidate>,
    attestation: Attestation,
}

impl IncompleteBlock {
    fn new() -> Self {
        let mut script = Script::new();
        let [block, _] = Script::create_siblings(&script.get_ledger());
        assert_eq!(script.poll_notarize(&block, 1), Ok(()));
        let (attestation, message) = script.attest_block(&block, Origin::Notarize(1));
        let attestation = Attestation { votes: script.sign_aggregate(&[TARGET, 2, 3], &message), ..attestation };
        Self { script, block, attestation }
    }

    fn create_valid_confirmation(&self) -> Option<Votes> {
        let message = get_confirmation_message(&self.block.parent, &self.block.block.batches[0]);
        sign_confirmation(&self.script, LEADER, LEADER, &message)
    }

    fn list_invalid_confirmations(&self) -> Vec<(&'static str, Option<Votes>)> {
        let (parent, batch) = (&self.block.parent, &self.block.block.batches[0]);
        let chain_id = parent.chain_id();
        let message = get_confirmation_message(parent, batch);
        let other_batch = Batch { depot: LEADER, entries: vec![create_issue(9)] };
        let other_depot_message = get_confirmation_message(parent, &Batch { depot: 2, ..batch.clone() });
        let cases = [
            ("forged", 2, LEADER, message.clone()),
            ("other depot", 2, 2, message),
            ("other depot's batch", 2, 2, other_depot_message),
            ("other parent", LEADER, LEADER, get_batch_message(&chain_id, batch, 0, BatchScope::Parent([9; 32]))),
            ("no parent", LEADER, LEADER, get_batch_message(&chain_id, batch, 0, BatchScope::new(parent, false))),
            ("other sequence", LEADER, LEADER, get_batch_message(&chain_id, batch, 1, BatchScope::new(parent, true))),
            ("other entries", LEADER, LEADER, get_confirmation_message(parent, &other_batch)),
        ];
        let sign_case = |(name, signer, depot, message): (_, _, _, Vec<u8>)| {
            (name, sign_confirmation(&self.script, signer, depot, &message))
        };
        cases.into_iter().map(sign_case).chain([("none", None)]).collect()
    }

    fn poll_finalize(&mut self, confirmations: Option<Votes>) -> Result<(), Progress> {
        let attestation = Attestation { confirmations, ..self.attestation };
        self.script.poll_motion(Motion::Finalize(get_hash_prefix(&self.block.hash()), attestation, None))
    }

    fn has_tip(&self) -> bool {
        self.script.host.node.chain().view().tip().is_some()
    }
}

#[test]
fn only_a_valid_confirmation_completes_the_notarization_in_a_proposal() {
    let mut fixture = IncompleteBlock::new();
    for (name, confirmations) in fixture.list_invalid_confirmations() {
        assert!(fixture.poll_finalize(confirmations).is_err(), "{name}");
    }
    assert_eq!(fixture.poll_finalize(fixture.create_valid_confirmation()), Ok(()));

    fixture.script.host.restart_node();
    let tip = fixture.script.host.node.chain().view().tip().expect("the lock's notarization is stored");
    assert_eq!(tip.attestation.confirmations, fixture.create_valid_confirmation());
}

#[test]
fn only_a_valid_confirmation_completes_the_notarization_in_a_segment() {
    let mut fixture = IncompleteBlock::new();
    let valid_case = ("valid", fixture.create_valid_confirmation());
    for (name, confirmations) in fixture.list_invalid_confirmations().into_iter().chain([valid_case]) {
        fixture.script.serve_tip(&fixture.block, Attestation { confirmations, ..fixture.attestation });
        assert_eq!(fixture.has_tip(), name == "valid", "{name}");
    }
}

#[test]
fn only_a_valid_confirmation_completes_the_notarization_in_a_plan() {
    let mut fixture = IncompleteBlock::new();
    let ballot = fixture.script.host.node.ballot().unwrap().clone();
    let certificate = Some(Votes(fixture.script.sign_aggregate(&[TARGET, 2, 3], &ballot.message)));
    let valid_case = ("valid", fixture.create_valid_confirmation());
    for (name, confirmations) in fixture.list_invalid_confirmations().into_iter().chain([valid_case]) {
        fixture.script.run_plan(Plan { proposal: Some(ballot.id), certificate, confirmations, ..Plan::default() });
        assert_eq!(fixture.has_tip(), name == "valid", "{name}");
    }
}

/// Runs a plan with `grants`, and returns the chunk that the target sends.
fn collect_chunk(script: &mut Script, grants: Grants) -> Option<Vec<u8>> {
    script.ensure_lease();
    script.run_plan(Plan { sections: vec![Section::Batches(grants)], ..Plan::default() });
    script.host.frames.iter().find_map(|frame| if let Frame::Chunk(data) = frame { Some(data.clone()) } else { None })
}

/// Returns the signature with which the target confirms its batch in a child of `parent`.
fn request_confirmation(script: &mut Script, parent: &Ledger) -> Option<Signature> {
    let (prefix, depots) = (get_hash_prefix(&parent.block_hash()), [TARGET].into_iter().collect());
    let confirmations = Some(ConfirmationRequest { parent: prefix, depots, copy_count: 1 });
    let chunk = collect_chunk(script, Grants { confirmations, ..Grants::default() })?;
    let pair_key = create_key(LEADER).derive_shared_secret(&create_key(TARGET).public_key(), PAIR_KEY_DOMAIN);
    Envelope::open(&chunk, true, &pair_key, parent.get_next_sequence(TARGET)).unwrap().signature
}

#[test]
fn a_depot_confirms_only_the_batch_that_it_sent() {
    let mut script = Script::new();
    script.submit_issues(&[1, 2]);
    let parent = script.get_ledger();
    let forged_block = Script::execute_batch(&parent, TARGET, vec![create_issue(9)]);
    script.introduce_block(&forged_block);
    assert_eq!(request_confirmation(&mut script, &parent), None, "the target has sent no batch");

    let grants = Grants {
        parent: get_hash_prefix(&parent.block_hash()),
        depots: [TARGET].into_iter().collect(),
        sizes: vec![SizeClass::round_up(32)],
        signers: NodeSet::new(),
        copy_count: 1,
        confirmations: None,
    };
    assert!(collect_chunk(&mut script, grants).is_some());
    script.introduce_block(&forged_block);
    let sent_batch = Batch { depot: TARGET, entries: vec![create_issue(1), create_issue(2)] };
    let expected = script.sign_message(TARGET, &get_confirmation_message(&parent, &sent_batch));
    assert_eq!(request_confirmation(&mut script, &parent), Some(expected));

    // After the forged block, the batch would start at another sequence number.
    assert_eq!(request_confirmation(&mut script, &forged_block.ledger), None);
    let [unknown_block, _] = Script::create_siblings(&parent);
    assert_eq!(request_confirmation(&mut script, &unknown_block.ledger), None);
}
