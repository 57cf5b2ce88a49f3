//! Block structure, certificates and snapshots.

use proptest::prelude::*;
use slotledger_crypto::{Aggregate, Scheme};
use slotledger_ledger::{
    Batch, Block, BlockError, Certificate, CertificateError, CertifiedBlock, EncodedEntry, Genesis, Ledger,
    SnapshotError, get_finalize_message,
};

use crate::{
    fixture::{DEPOT_COUNT, Fixture, create_issue},
    workload::{Workload, create_block, create_items, create_key},
};

fn certify_block(ledger: &Ledger, block: Block, signers: std::ops::Range<u16>) -> CertifiedBlock {
    let (scheme, execution) = (Scheme::bls(), ledger.execute(&block).unwrap());
    let message =
        get_finalize_message(&ledger.chain_id(), block.height, 3, &execution.block_hash, &execution.state_root);
    let signatures: Vec<_> = signers.clone().map(|signer| scheme.sign(&create_key(signer), &message)).collect();
    let aggregate = Aggregate { signers: signers.collect(), signature: scheme.add(&signatures).unwrap() };
    let certificate = Certificate { round: 3, child_hash: None, aggregate };
    CertifiedBlock { block, block_hash: execution.block_hash, state_root: execution.state_root, certificate }
}

#[test]
fn malformed_blocks_are_refused() {
    let ledger = Fixture::new().ledger;
    let create_batch = |depot, entry_count| Batch { depot, entries: vec![EncodedEntry::boot(1); entry_count] };
    for (height, batches, expected_error) in [
        (2, vec![], BlockError::WrongHeight { expected: 1, actual: 2 }),
        (1, vec![create_batch(1, 0)], BlockError::EmptyBatch(1)),
        (1, vec![create_batch(1, 1), create_batch(1, 1)], BlockError::UnorderedBatch(1)),
        (1, vec![create_batch(u16::MAX, 1)], BlockError::NotMember(u16::MAX)),
    ] {
        assert_eq!(ledger.execute(&Block { height, batches }).unwrap_err(), expected_error);
    }
}

#[test]
fn certificate_needs_a_quorum_on_this_block() {
    let ledger = Fixture::new().ledger;
    let verify_block =
        |block: &CertifiedBlock| block.verify_certificate(&Scheme::bls(), ledger.committee(), &ledger.chain_id());
    let certify_empty_block = |signers| certify_block(&ledger, create_block(1, []), signers);
    assert_eq!(
        verify_block(&certify_empty_block(0..4)),
        Err(CertificateError::NoQuorum { signer_count: 4, quorum: 5 })
    );
    assert_eq!(verify_block(&certify_empty_block(3..8)), Err(CertificateError::NotMember(7)));
    let block = certify_empty_block(2..7);
    assert_eq!(verify_block(&block), Ok(()));
    for altered_block in [
        CertifiedBlock { state_root: [0; 32], ..block.clone() },
        CertifiedBlock { block_hash: [0; 32], ..block.clone() },
        CertifiedBlock { block: create_block(2, []), ..block.clone() },
        CertifiedBlock { certificate: Certificate { round: 4, ..block.certificate }, ..block.clone() },
    ] {
        assert_eq!(verify_block(&altered_block), Err(CertificateError::InvalidSignature));
    }
}

#[test]
fn altered_block_bytes_fail_or_decode_canonically() {
    let block = certify_block(&Fixture::new().ledger, create_block(1, Workload::new(DEPOT_COUNT, 1).take(20)), 0..5);
    let bytes = block.to_bytes();
    assert_eq!(CertifiedBlock::from_bytes(&bytes), Ok(block));
    assert!((0..bytes.len()).all(|length| CertifiedBlock::from_bytes(&bytes[..length]).is_err()));
    proptest!(ProptestConfig::with_cases(10_000), |(index in 0..bytes.len(), byte: u8, removed_count in 0..2_usize)| {
        let altered_bytes = [&bytes[..index], &[byte], &bytes[index + removed_count..]].concat();
        if let Ok(block) = CertifiedBlock::from_bytes(&altered_bytes) {
            prop_assert_eq!(block.to_bytes(), altered_bytes);
        }
    });
}

#[test]
fn every_altered_or_truncated_snapshot_is_refused() {
    let mut fixture = Fixture::new();
    let genesis_snapshot = fixture.ledger.to_snapshot();
    fixture.assert_applied(0, create_issue(1, 5));
    for snapshot in [genesis_snapshot, fixture.ledger.to_snapshot()] {
        assert_eq!(Ledger::from_snapshot(&fixture.genesis, &snapshot).unwrap().to_snapshot(), snapshot);
        for index in 0..snapshot.len() {
            let mut altered_snapshot = snapshot.clone();
            altered_snapshot[index] ^= 1 << (index % 8);
            assert!(Ledger::from_snapshot(&fixture.genesis, &altered_snapshot).is_err(), "byte {index}");
            assert!(Ledger::from_snapshot(&fixture.genesis, &snapshot[..index]).is_err(), "length {index}");
        }
        let other_genesis = Genesis::new(create_items(1), [create_key(0).public_key()]).unwrap();
        assert_eq!(
            Ledger::from_snapshot(&other_genesis, &snapshot).unwrap_err(),
            SnapshotError::WrongChain(fixture.genesis.chain_id())
        );
    }
}

#[test]
fn shared_executions_equal_separate_ones() {
    let mut separate_ledger = Fixture::new().ledger;
    let mut shared_ledger = separate_ledger.clone().with_shared_executions();
    for height in 1..=40 {
        for seed in [0, 1, 0] {
            let block = create_block(height, Workload::new(DEPOT_COUNT, seed).take(10));
            assert_eq!(shared_ledger.execute(&block).unwrap().header, separate_ledger.execute(&block).unwrap().header);
        }
        for ledger in [&mut separate_ledger, &mut shared_ledger] {
            ledger.apply(ledger.execute(&create_block(height, [])).unwrap());
        }
    }
}

/// A change to these hashes is a change of format: stored ledgers and archives would no longer verify.
#[test]
fn hashes_are_stable() {
    let mut fixture = Fixture::with_legacy_rules();
    fixture.commit_entries(Workload::new(DEPOT_COUNT, 1).take(1000));
    fixture.apply_operation(serde_json::json!({"register_households": [{"card": 1, "size": 3}]}));
    let hashes = [fixture.ledger.chain_id(), fixture.ledger.state_root(), fixture.ledger.block_hash()];
    assert_eq!(
        hashes.map(|hash| hex::encode(&hash[..8])),
        ["06626370786fe58d", "564fceb40c3c81d8", "3586813a4da89290"]
    );
}
