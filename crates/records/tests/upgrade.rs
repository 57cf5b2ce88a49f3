//! An archive of release 0.1.0 is extended across the start of rule version 2.

mod chain;

use std::{fs, io::Cursor, path::Path};

use chain::Chain;
use serde_json::json;
use slotledger_crypto::SecretKey;
use slotledger_ledger::{Genesis, RuleAnnouncer};
use slotledger_records::archive::{Archive, ArchiveWriter, CertificateCheck, verify_archive};
use slotledger_records::receipt::{Disclosure, Receipt, read_receipt_source};

fn read_fixture(path: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/data/release-0.1.0/cluster").join(path)).unwrap()
}

#[test]
fn the_extended_archive_verifies_and_gives_receipts_of_both_formats() {
    let genesis: Genesis = serde_json::from_slice(&read_fixture("genesis.json")).unwrap();
    let old_archive = Archive::open(Cursor::new(read_fixture("ledger.archive"))).unwrap();
    let read_key = |index| {
        SecretKey::from_bytes(&hex::decode(read_fixture(&format!("node-{index}/node.key")).trim_ascii()).unwrap())
            .unwrap()
    };
    let writer = ArchiveWriter::resume(Vec::new(), &old_archive).unwrap();
    let mut chain = Chain { writer, secret_keys: (0..4).map(read_key).collect(), history: None };
    let announce_rules = |depot| (depot, RuleAnnouncer::default().poll_entry(chain.ledger(), depot, 0).unwrap());
    chain.append_entries((0..4).map(announce_rules).collect(), true);
    let request = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 99});
    let new_height = chain.append_request(1, request).block.height;

    let bytes = chain.writer.finish().unwrap();
    let verified = verify_archive(Cursor::new(&bytes), &genesis, CertificateCheck::All, |_, _| ()).unwrap();
    assert_eq!(verified.height, old_archive.get_height() + 2);
    let archive = Archive::open(Cursor::new(&bytes)).unwrap();
    let create_receipt = |height, index| {
        Receipt::new(&genesis, read_receipt_source(&archive, height).unwrap(), index, Disclosure::WholeBlock).unwrap()
    };
    let old_receipt: Receipt = serde_json::from_slice(&read_fixture("receipt.json")).unwrap();
    let old_claim = old_receipt.verify(&genesis).unwrap();
    assert_eq!(create_receipt(old_claim.height, old_claim.index), old_receipt);
    assert_eq!(json!(create_receipt(new_height, 0))["version"], 2);
}
