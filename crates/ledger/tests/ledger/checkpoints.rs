//! State streams, and the proofs of their headers.

use proptest::prelude::*;
use serde_json::json;
use slotledger_crypto::{Aggregate, LinkKey, NodeIndex, NodeSet, Scheme};
use slotledger_ledger::{
    Beneficiary, Category, Certificate, CertificateError, CheckpointError, CommitProof, CommitteeChain,
    CommitteeChange, Entry, Header, Issue, Item, Ledger, Line, LinkKeyRotation, MAX_ITEM_COUNT, MAX_QUANTITY,
    MAX_RECIPIENT_COUNT, Operation, ProvenKey, Recipient, RecipientKind, StateDownload, get_finalize_message,
    upgrade_state_stream,
};

use crate::{
    fixture::{DEPOT_COUNT, Fixture, create_parameters},
    workload::create_key,
};

/// Returns a state of several units and its stream.
fn create_state() -> (Ledger, Vec<u8>) {
    let mut fixture = Fixture::with_legacy_rules();
    let rice = fixture.ledger.catalog().find_item("rice").unwrap();
    let issues = (0..1500_u64).map(|index| {
        let lines = vec![Line { item: rice, quantity: 1 + index % 3, lot: None }];
        (
            index as NodeIndex % DEPOT_COUNT,
            Entry::Issue(Issue { beneficiary: Beneficiary::Household(index * 131), lines }),
        )
    });
    fixture.commit_entries(issues);
    let mut stream = Vec::new();
    fixture.ledger.write_state_stream(&mut stream).unwrap();
    (fixture.ledger, stream)
}

/// Returns a state with households of rule version 2 and its stream.
fn create_household_state() -> (Ledger, Vec<u8>) {
    let mut fixture = Fixture::new();
    let rice = fixture.ledger.catalog().find_item("rice").unwrap();
    fixture.apply_operation(json!({"register_households": [{"card": 0, "size": 3}, {"card": 7, "size": 250}]}));
    for day in 0..3 {
        fixture.commit_entries((0..400_u64).map(|index| {
            let lines = vec![Line { item: rice, quantity: 1 + index % 2, lot: None }];
            let beneficiary = Beneficiary::Household(index * 1_000_003);
            ((index + day) as NodeIndex % DEPOT_COUNT, Entry::Issue(Issue { beneficiary, lines }))
        }));
        fixture.advance_days(1);
    }
    let mut stream = Vec::new();
    fixture.ledger.write_state_stream(&mut stream).unwrap();
    (fixture.ledger, stream)
}

/// Nodes of different releases continue each other's streams, so these bytes are part of the wire format.
#[test]
fn stream_bytes_are_pinned() {
    let (ledger, stream) = create_state();
    assert_eq!((stream.len(), &blake3::hash(&stream).to_hex()[..16]), (6508, "b916e1a8cb9dca1d"));
    assert!(2 * stream.len() < ledger.to_snapshot().len());
}

#[test]
fn stream_of_format_version_1_is_refused_until_it_is_upgraded() {
    let (root, old_stream) = include_bytes!("../../testdata/state-stream-version-1.bin").split_first_chunk().unwrap();
    let header = Header { state_root: *root, ..Header::default() };
    let result = StateDownload::new(header).append_bytes(old_stream, &mut Vec::new());
    assert_eq!(result, Err(CheckpointError::InvalidUnit));
    assert_eq!(upgrade_state_stream(header, &old_stream[..old_stream.len() - 1]), None);

    let (stream, mut download) = (upgrade_state_stream(header, old_stream).unwrap(), StateDownload::new(header));
    download.append_bytes(&stream, &mut Vec::new()).unwrap();
    assert!(download.build_ledger(&Fixture::new().ledger).is_some());
    assert_eq!((stream.len(), &blake3::hash(&stream).to_hex()[..16]), (2264, "1df952aff2ce26d5"));
}

#[test]
fn unit_with_padding_or_an_excessive_length_is_refused() {
    let (ledger, stream) = create_state();
    let length = u32::from_le_bytes([stream[0], stream[1], stream[2], 0]) as usize;
    let padded_unit = [&(length + 1).to_le_bytes()[..3], &stream[3..3 + length], &[0]].concat();
    let mut download = StateDownload::new(*ledger.header());
    assert_eq!(download.append_bytes(&padded_unit, &mut Vec::new()), Err(CheckpointError::InvalidUnit));
    assert_eq!(download.append_bytes(&[0xff; 3], &mut Vec::new()), Err(CheckpointError::OversizedUnit));
    assert_eq!(download.get_offset(), 0);
}

#[test]
fn catalog_at_all_its_limits_has_a_stream() {
    let mut texts = (0_u32..).map(|index| blake3::hash(&index.to_le_bytes()));
    let alphabet = Vec::from_iter(('a'..='z').chain('A'..='Z').chain('0'..='9'));
    let mut create_code =
        || String::from_iter(texts.next().unwrap().as_bytes().map(|byte| alphabet[usize::from(byte) % alphabet.len()]));
    let mut parameters = create_parameters();
    let create_item = |_| Item {
        name: Some([create_code(), create_code(), create_code()].concat()[..80].into()),
        packs: (0..8).map(|index| (create_code(), MAX_QUANTITY - index)).collect(),
        ..Item::new(&create_code(), Category::Ration, &create_code(), MAX_QUANTITY).with_limit(MAX_QUANTITY, 366)
    };
    parameters.catalog.items = (0..MAX_ITEM_COUNT).map(create_item).collect();
    let create_recipient = |_| Recipient { code: create_code(), kind: RecipientKind::Clinic, is_suspended: false };
    parameters.catalog.recipients = (0..MAX_RECIPIENT_COUNT).map(create_recipient).collect();
    let (ledger, mut stream) = (Fixture::from_parameters(parameters).ledger, Vec::new());
    ledger.write_state_stream(&mut stream).unwrap();
    let mut download = StateDownload::new(*ledger.header());
    download.append_bytes(&stream, &mut Vec::new()).unwrap();
    assert_eq!(download.build_ledger(&ledger).unwrap().catalog(), ledger.catalog());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn download_recovers_from_any_wrong_bytes(
        wrong_offset in any::<prop::sample::Index>(),
        wrong_bytes in prop::collection::vec(any::<u8>(), 1..3000),
        segment_bytes in 1..5000_usize,
        has_households: bool,
    ) {
        let (ledger, stream) = if has_households { create_household_state() } else { create_state() };
        let (mut download, mut verified_units) = (StateDownload::new(*ledger.header()), Vec::new());
        download.append_bytes(&stream[..wrong_offset.index(stream.len())], &mut verified_units).unwrap();
        let _ = download.append_bytes(&wrong_bytes, &mut verified_units);
        for _ in 0..3 * stream.len() {
            if download.build_ledger(&ledger).is_some() {
                break;
            }
            download.discard_overrun(stream.len());
            let segment = &stream[download.get_offset()..];
            let _ = download.append_bytes(&segment[..segment_bytes.min(segment.len())], &mut verified_units);
        }
        prop_assert_eq!(download.build_ledger(&ledger).unwrap().to_snapshot(), ledger.to_snapshot());
        prop_assert_eq!(verified_units.len(), stream.len());
    }
}

/// Certifies the last block of `fixture` with the keys that `key_indexes` name for depots 0, 1 and so on.
fn create_proof(fixture: &Fixture, parent: Header, key_indexes: &[u16]) -> CommitProof {
    let (ledger, scheme) = (&fixture.ledger, Scheme::bls());
    let message =
        get_finalize_message(&ledger.chain_id(), ledger.height(), 0, &ledger.block_hash(), &ledger.state_root());
    let signatures = Vec::from_iter(key_indexes.iter().map(|&index| scheme.sign(&create_key(index), &message)));
    let aggregate =
        Aggregate { signers: NodeSet::full(key_indexes.len()), signature: scheme.add(&signatures).unwrap() };
    CommitProof { parent, header: *ledger.header(), certificate: Certificate { round: 0, child_hash: None, aggregate } }
}

#[test]
fn proof_needs_every_change_of_the_committee_before_it() {
    let (mut fixture, scheme) = (Fixture::new(), Scheme::bls());
    let (genesis_ledger, old_keys) = (fixture.ledger.clone(), [0, 1, 2, 3, 4]);
    let new_committee = genesis_ledger.committee().replace_key(6, create_key(60).public_key()).unwrap();
    let rotation = LinkKeyRotation::seal(&LinkKey([7; 16]), &new_committee, fixture.ledger.rule_version());
    let key = ProvenKey::new(&create_key(60));
    fixture.submit_operation(Operation::ReplaceKey { depot: 6, key, rotation }).unwrap();
    let change_proof = create_proof(&fixture, *genesis_ledger.header(), &old_keys);
    let change = CommitteeChange::new(change_proof, genesis_ledger.committee(), &new_committee);
    fixture.commit_entries([]);
    let proof = create_proof(&fixture, change_proof.header, &old_keys);

    // These five signers are a quorum of both committees, so only the parent header reveals the omitted change.
    let mut chain = CommitteeChain::new(&genesis_ledger);
    assert_eq!(chain.verify_proof(&scheme, &proof), Err(CheckpointError::UnknownSigners(2)));
    let forged_parent = Header { next_committee_hash: genesis_ledger.committee().hash(), ..proof.parent };
    let forged_proof = CommitProof { parent: forged_parent, ..proof };
    assert_eq!(chain.verify_proof(&scheme, &forged_proof), Err(CheckpointError::UnknownSigners(2)));
    let other_committee = genesis_ledger.committee().replace_key(6, create_key(61).public_key()).unwrap();
    let forged_change = CommitteeChange::new(change_proof, genesis_ledger.committee(), &other_committee);
    assert_eq!(chain.append_change(&scheme, forged_change), Err(CheckpointError::InvalidChange(1)));

    chain.append_change(&scheme, change.clone()).unwrap();
    assert_eq!(chain.verify_proof(&scheme, &proof), Ok(()));
    assert_eq!(chain.append_change(&scheme, change), Err(CheckpointError::StaleProof { height: 1, trusted_height: 1 }));
    let non_change = CommitteeChange::new(proof, &new_committee, &new_committee);
    assert_eq!(chain.append_change(&scheme, non_change), Err(CheckpointError::InvalidChange(2)));
    let verify_signers = |keys: &[u16]| chain.verify_proof(&scheme, &create_proof(&fixture, proof.parent, keys));
    assert_eq!(verify_signers(&[0, 1, 2, 3, 4, 5, 60]), Ok(()));
    assert_eq!(verify_signers(&[0, 1, 2, 3, 4, 5, 6]), Err(CertificateError::InvalidSignature.into()));
    assert_eq!(verify_signers(&[0, 1, 2, 3]), Err(CertificateError::NoQuorum { signer_count: 4, quorum: 5 }.into()));
}
