//! Verifying archives and receipts, intact and altered.

mod chain;

use std::io::Cursor;

use chain::{Chain, create_genesis, create_key};
use serde_json::{Value, json};
use slotledger_ledger::{Category, Genesis, Item, Operation};
use slotledger_records::archive::{
    Archive, ArchiveError, ArchiveWriter, CertificateCheck, MAGIC, MAX_SEGMENT_BLOCKS, Summary, VerifiedArchive,
    verify_archive,
};
use slotledger_records::receipt::{Disclosure, Receipt, ReceiptError, read_receipt_source};

const KEY_CHANGE_HEIGHT: u64 = 4;
const LAST_HEIGHT: u64 = 8;

/// Returns an archive of three segments, in which depot 1's key changes and then the catalog.
fn create_archive(genesis: &Genesis, is_new_key_used: bool) -> Vec<u8> {
    let mut chain = Chain::new(Vec::new(), genesis);
    chain.append_request(0, json!({"kind": "receive", "item": "rice", "quantity": 100}));
    chain.append_request(1, json!({"kind": "issue", "item": "rice", "quantity": 50, "household": 17}));
    chain.append_entries(Vec::new(), true);
    chain.append_key_replacement(1, &create_key(500));
    if is_new_key_used {
        chain.secret_keys[1] = create_key(500);
    }
    chain.append_request(2, json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 17}));
    chain.append_operation(Operation::SetItem(Item::new("soap", Category::Ration, "bar", 0)));
    chain.append_request(3, json!({"kind": "receive", "item": "soap", "quantity": 9}));
    chain.append_entries(Vec::new(), true);
    chain.writer.finish().unwrap()
}

fn verify_bytes(bytes: &[u8], genesis: &Genesis) -> Result<VerifiedArchive, ArchiveError> {
    verify_archive(Cursor::new(bytes), genesis, CertificateCheck::Checkpoints, |_, _| ())
}

fn get_bad_height(result: Result<VerifiedArchive, ArchiveError>) -> u64 {
    match result {
        Err(ArchiveError::InvalidBlock { height, .. }) => height,
        result => panic!("expected an invalid block, got {result:?}"),
    }
}

/// Lets `change` alter each frame's payload, and recomputes the lengths and checksums as a forger would.
fn rewrite_frames(archive: &[u8], mut change: impl FnMut(u8, &mut Vec<u8>)) -> Vec<u8> {
    let (mut output, mut frames) = (MAGIC.to_vec(), &archive[MAGIC.len()..]);
    while let Some(([kind, length @ ..], body)) = frames.split_first_chunk::<9>() {
        let (payload, remainder) = body.split_at(u64::from_le_bytes(*length) as usize);
        let mut payload = payload.to_vec();
        change(*kind, &mut payload);
        let checksum = blake3::hash(&[&[*kind], &payload[..]].concat());
        output.extend([&[*kind], &(payload.len() as u64).to_le_bytes()[..], &payload, checksum.as_bytes()].concat());
        frames = &remainder[32..];
    }
    output
}

fn find_bytes(haystack: &[u8], needle: &[u8]) -> Option<usize> {
    haystack.windows(needle.len()).position(|window| window == needle)
}

#[test]
fn an_archive_verifies_across_a_key_change() {
    let genesis = create_genesis(4, Vec::new());
    let verified = verify_bytes(&create_archive(&genesis, true), &genesis).unwrap();
    assert_eq!((verified.height, verified.committee_change_heights), (LAST_HEIGHT, vec![KEY_CHANGE_HEIGHT]));
    let empty_archive = Chain::new(Vec::new(), &genesis).writer.finish().unwrap();
    assert_eq!(verify_bytes(&empty_archive, &genesis).unwrap().height, 0);
}

#[test]
fn a_replaced_key_and_another_genesis_are_refused() {
    let genesis = create_genesis(4, Vec::new());
    assert_eq!(get_bad_height(verify_bytes(&create_archive(&genesis, false), &genesis)), KEY_CHANGE_HEIGHT + 1);
    let result = verify_bytes(&create_archive(&genesis, true), &create_genesis(5, Vec::new()));
    assert!(matches!(result, Err(ArchiveError::InvalidHeader(_))), "{result:?}");
}

#[test]
fn every_altered_byte_and_every_truncation_fails() {
    let genesis = create_genesis(4, Vec::new());
    let mut chain = Chain::new(Vec::new(), &genesis);
    chain.append_request(0, json!({"kind": "receive", "item": "rice", "quantity": 100}));
    chain.append_entries(Vec::new(), true);
    let archive = chain.writer.finish().unwrap();
    for offset in 0..archive.len() {
        let mut altered = archive.clone();
        altered[offset] ^= 1 << (offset % 8);
        assert!(verify_bytes(&altered, &genesis).is_err(), "altered byte {offset}");
        assert!(verify_bytes(&archive[..offset], &genesis).is_err(), "truncated to {offset} bytes");
    }
    assert!(verify_bytes(&[&archive[..], &[0]].concat(), &genesis).is_err());
}

#[test]
fn an_altered_block_is_named_by_its_height() {
    let genesis = create_genesis(4, Vec::new());
    let bytes = create_archive(&genesis, true);
    let archive = Archive::open(Cursor::new(&bytes)).unwrap();
    for block in archive.segments().iter().flat_map(|segment| archive.read_blocks(segment).unwrap()) {
        let encoding = block.certified.to_bytes();
        let start_offset = find_bytes(&bytes, &encoding).unwrap();
        // The height, an entry or the block hash, the state root, and the signature.
        for offset in [1, 7, encoding.len() - 60, encoding.len() - 1] {
            let mut altered = bytes.clone();
            altered[start_offset + offset] ^= 1;
            assert_eq!(get_bad_height(verify_bytes(&altered, &genesis)), block.height(), "offset {offset}");
        }
    }
}

#[test]
fn forged_summaries_with_valid_checksums_fail() {
    let genesis = create_genesis(4, Vec::new());
    let archive = create_archive(&genesis, true);
    assert_eq!(rewrite_frames(&archive, |_, _| ()), archive);
    type Forgery = fn(&mut Summary);
    let forgeries: [(Forgery, u64); 5] = [
        (|summary| summary.totals.movements.values_mut().for_each(|quantity| *quantity += 1), 1),
        (|summary| summary.date = summary.date.add_days(31), 1),
        (|summary| summary.new_committee = None, KEY_CHANGE_HEIGHT),
        (|summary| summary.new_catalog.iter_mut().for_each(|catalog| catalog.items.swap(0, 1)), 6),
        (|summary| summary.block_count = u64::MAX, 1),
    ];
    for (forge, expected_height) in forgeries {
        let forged = rewrite_frames(&archive, |kind, payload| {
            if kind == b'S' {
                let mut summary: Summary = postcard::from_bytes(payload).unwrap();
                forge(&mut summary);
                *payload = postcard::to_stdvec(&summary).unwrap();
            }
        });
        assert_eq!(get_bad_height(verify_bytes(&forged, &genesis)), expected_height);
    }
}

#[test]
fn a_consistent_history_without_signatures_fails_at_its_first_forged_block() {
    let genesis = create_genesis(4, Vec::new());
    let mut chain = Chain::new(Vec::new(), &genesis);
    for is_signed in [true, true, false, false] {
        chain.append_entries(Vec::new(), is_signed);
    }
    assert_eq!(get_bad_height(verify_bytes(&chain.writer.finish().unwrap(), &genesis)), 3);
}

#[test]
fn each_check_verifies_its_certificates() {
    let genesis = create_genesis(4, Vec::new());
    let mut chain = Chain::new(Vec::new(), &genesis);
    for height in 1..=MAX_SEGMENT_BLOCKS + 1 {
        chain.append_entries(Vec::new(), height == 1 || height >= MAX_SEGMENT_BLOCKS);
    }
    let archive = chain.writer.finish().unwrap();
    assert_eq!(verify_bytes(&archive, &genesis).unwrap().height, MAX_SEGMENT_BLOCKS + 1);
    let verify_with = |check| verify_archive(Cursor::new(&archive), &genesis, check, |_, _| ());
    assert!(verify_with(CertificateCheck::Above(MAX_SEGMENT_BLOCKS - 1)).is_ok());
    for check in [CertificateCheck::All, CertificateCheck::Above(MAX_SEGMENT_BLOCKS - 2)] {
        assert_eq!(get_bad_height(verify_with(check)), 2);
    }
}

#[test]
fn a_resumed_archive_continues_from_its_closing_state() {
    let genesis = create_genesis(4, Vec::new());
    let mut chain = Chain::new(Vec::new(), &genesis);
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 50, "household": 17});
    let [first_block, mut second_block] = [0, 1].map(|depot| chain.append_request(depot, issue.clone()));
    let mut writer = ArchiveWriter::create(Vec::new(), &genesis).unwrap();
    writer.append_block(first_block).unwrap();
    let first_archive = Archive::open(Cursor::new(writer.finish().unwrap())).unwrap();

    let mut writer = ArchiveWriter::resume(Vec::new(), &first_archive).unwrap();
    second_block.block.batches[0].depot = 2;
    assert!(matches!(writer.append_block(second_block.clone()), Err(ArchiveError::InvalidBlock { height: 2, .. })));
    second_block.block.batches[0].depot = 1;
    writer.append_block(second_block).unwrap();
    assert_eq!(verify_bytes(&writer.finish().unwrap(), &genesis).unwrap().state_root, chain.ledger().state_root());
}

/// Returns the JSON pointer of every scalar in `value`.
fn list_scalar_pointers(value: &Value, pointer: &str) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(fields) => fields.iter().map(|(name, child)| (name.clone(), child)).collect(),
        Value::Array(items) => items.iter().enumerate().map(|(index, child)| (index.to_string(), child)).collect(),
        _ => return vec![pointer.to_owned()],
    };
    children.into_iter().flat_map(|(name, child)| list_scalar_pointers(child, &format!("{pointer}/{name}"))).collect()
}

#[test]
fn a_receipt_proves_its_outcome_and_fails_if_any_value_changes() {
    let genesis = create_genesis(4, Vec::new());
    let archive = Archive::open(Cursor::new(create_archive(&genesis, true))).unwrap();
    let create_receipt =
        |height| Receipt::new(&genesis, read_receipt_source(&archive, height).unwrap(), 0, Disclosure::SingleEntry);
    assert!(create_receipt(2).unwrap().verify(&genesis).unwrap().is_applied);
    assert_eq!(create_receipt(3), Err(ReceiptError::MissingEntry { height: 3, index: 0 }));
    assert!(matches!(read_receipt_source(&archive, LAST_HEIGHT + 1), Err(ArchiveError::NotFound(_))));

    let receipt = json!(create_receipt(KEY_CHANGE_HEIGHT + 1).unwrap());
    let verify_json = |receipt: Value| {
        let receipt: Receipt = serde_json::from_value(receipt).ok()?;
        receipt.verify(&genesis).ok().cloned()
    };
    let claim = verify_json(receipt.clone()).unwrap();
    assert_eq!((claim.depot, claim.is_applied, claim.entry.household), (2, false, Some(17.into())));
    for pointer in list_scalar_pointers(&receipt, "") {
        let mut altered = receipt.clone();
        let value = altered.pointer_mut(&pointer).unwrap();
        *value = match &*value {
            Value::Bool(flag) => json!(!flag),
            Value::String(text) => json!(format!("{}{}", if text.starts_with('1') { 2 } else { 1 }, &text[1..])),
            number => json!(number.as_u64().unwrap() + 1),
        };
        assert_eq!(verify_json(altered), None, "{pointer}");
    }
    let mut without_key_change = receipt;
    without_key_change["committee_changes"] = json!([]);
    assert_eq!(verify_json(without_key_change), None);
}
