//! What a receipt discloses, under each rule version.

mod chain;

use std::io::Cursor;

use chain::{Chain, create_genesis};
use serde_json::json;
use slotledger_ledger::{Catalog, Category, EncodedEntry, EntryRequest, Genesis, GenesisParameters, Item};
use slotledger_records::archive::Archive;
use slotledger_records::receipt::{Disclosure, Receipt, ReceiptError, ReceiptSource, read_receipt_source};

const ENTRY_COUNT: u64 = 130;
const FIRST_CARD: u64 = 412_000_000;

/// Returns a block with an issue to each of [`ENTRY_COUNT`] households.
fn create_source(rule_version: u32) -> (Genesis, ReceiptSource) {
    let parameters = create_genesis(4, Vec::new()).parameters().clone();
    let catalog = Catalog { items: vec![Item::new("rice", Category::Ration, "kg", 1000)], ..Catalog::default() };
    let genesis = Genesis::from_parameters(GenesisParameters { rule_version, catalog, ..parameters }).unwrap();
    let create_issue = |card| -> EncodedEntry {
        let request = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": card});
        serde_json::from_value::<EntryRequest>(request).unwrap().resolve(genesis.catalog()).unwrap()
    };
    let mut chain = Chain::new(Vec::new(), &genesis);
    chain.append_entries((FIRST_CARD..FIRST_CARD + ENTRY_COUNT).map(|card| (1, create_issue(card))).collect(), true);
    let archive = Archive::open(Cursor::new(chain.writer.finish().unwrap())).unwrap();
    (genesis, read_receipt_source(&archive, 1).unwrap())
}

/// Returns the indexes of the entries that appear in the receipt of entry 7, after verifying its JSON text.
fn list_disclosed_indexes(rule_version: u32, disclosure: Disclosure) -> Result<Vec<u64>, ReceiptError> {
    let (genesis, source) = create_source(rule_version);
    let text = json!(Receipt::new(&genesis, source.clone(), 7, disclosure)?).to_string();
    let claim = json!(serde_json::from_str::<Receipt>(&text).unwrap().verify(&genesis)?);
    assert_eq!(claim["entry"]["household"], FIRST_CARD + 7);
    assert!(source.salt.is_none_or(|salt| !text.contains(&json!(salt).to_string())));
    let entries = (0..).zip(source.block.iter_entries());
    Ok(entries
        .filter(|(_, (_, entry))| text.contains(&hex::encode(entry.as_bytes())))
        .map(|(index, _)| index)
        .collect())
}

#[test]
fn a_receipt_discloses_only_its_own_entry() {
    assert_eq!(list_disclosed_indexes(2, Disclosure::SingleEntry), Ok(vec![7]));
    assert_eq!(list_disclosed_indexes(2, Disclosure::WholeBlock), Ok(vec![7]));
}

#[test]
fn a_receipt_under_rule_version_1_needs_consent_to_disclose_its_block() {
    let expected = ReceiptError::DisclosesBlock { height: 1, other_entry_count: 129 };
    assert_eq!(list_disclosed_indexes(1, Disclosure::SingleEntry), Err(expected));
    assert_eq!(list_disclosed_indexes(1, Disclosure::WholeBlock), Ok((0..ENTRY_COUNT).collect()));
}
