//! What a receipt discloses, under each rule version.

mod chain;

use std::io::Cursor;

use chain::{Chain, create_genesis};
use serde_json::{Value, json};
use slotledger_ledger::{
    Beneficiary, Catalog, Category, EncodedEntry, Entry, EntryRequest, Genesis, GenesisParameters, Issue, Item, Line,
    Operation, REGISTER_INDEX_BASE, Registration,
};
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
    let claim = json!(Receipt::from_json(&text).unwrap().verify(&genesis)?);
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

/// Returns a block with an issue to each of `cards`, which officers have registered, and one to an unassigned index.
fn create_source_with_cards(cards: &[&str]) -> (Genesis, ReceiptSource) {
    let genesis = create_genesis(4, Vec::new());
    let mut chain = Chain::new(Vec::new(), &genesis);
    let register_cards = |cards: &[&str]| {
        let registrations =
            cards.iter().map(|card| Registration { card: card.parse().unwrap(), size: 4, home_depot: None });
        Operation::RegisterHouseholds(registrations.collect())
    };
    chain.append_operation(register_cards(cards));
    let create_issue = |index| {
        let (beneficiary, line) =
            (Beneficiary::Household(REGISTER_INDEX_BASE + index), Line { item: 0, quantity: 1, lot: None });
        (1, Entry::Issue(Issue { beneficiary, lines: vec![line] }).encode().unwrap())
    };
    chain.append_entries((0..=cards.len() as u64).map(create_issue).collect(), true);
    let height = chain.ledger().height();
    chain.append_operation(register_cards(&["LATER-1"]));
    let archive = Archive::open(Cursor::new(chain.writer.finish().unwrap())).unwrap();
    (genesis, read_receipt_source(&archive, height).unwrap())
}

#[test]
fn a_receipt_names_a_card_that_was_registered_after_the_genesis_and_no_other() {
    let cards = ["SV-0412-00731", "SV-0412-00732", "SV-0999-00001"];
    let (genesis, source) = create_source_with_cards(&cards);
    let create_text =
        |index| json!(Receipt::new(&genesis, source.clone(), index, Disclosure::SingleEntry).unwrap()).to_string();
    let verify_card =
        |text: &str| Receipt::from_json(text).unwrap().verify(&genesis).map(|claim| json!(claim.entry.household));
    for (index, card) in cards.into_iter().enumerate() {
        let text = create_text(index);
        assert_eq!(verify_card(&text), Ok(json!(card)));
        assert_eq!(cards.map(|other| text.contains(other)), cards.map(|other| other == card));
        assert!(verify_card(&text.replace(card, cards[(index + 1) % 3])).is_err());
    }
    let [mut receipt, other_receipt] = [0, 1].map(|index| serde_json::from_str::<Value>(&create_text(index)).unwrap());
    receipt["card_proof"] = other_receipt["card_proof"].clone();
    receipt["claim"]["entry"]["household"] = cards[1].into();
    assert!(verify_card(&receipt.to_string()).is_err());
    assert_eq!(verify_card(&create_text(3)), Ok(json!("index#3")));
}

/// Returns the JSON pointers of `value` and of its descendants that are objects.
fn list_object_pointers(value: &Value, pointer: &str) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(fields) => fields.iter().map(|(name, child)| (name.clone(), child)).collect(),
        Value::Array(items) => items.iter().enumerate().map(|(index, child)| (index.to_string(), child)).collect(),
        _ => Vec::new(),
    };
    let descendants =
        children.into_iter().flat_map(|(key, child)| list_object_pointers(child, &format!("{pointer}/{key}")));
    value.is_object().then(|| pointer.to_owned()).into_iter().chain(descendants).collect()
}

#[test]
fn a_field_that_is_added_to_any_object_of_a_receipt_is_refused() {
    for ((genesis, source), index) in
        [(create_source(1), 7), (create_source(2), 7), (create_source_with_cards(&["A-1"]), 0)]
    {
        let receipt = json!(Receipt::new(&genesis, source, index, Disclosure::WholeBlock).unwrap());
        let pointers = list_object_pointers(&receipt, "");
        assert!(pointers.contains(&"/certified_header/header".to_owned()));
        for pointer in pointers {
            let mut altered_receipt = receipt.clone();
            altered_receipt.pointer_mut(&pointer).unwrap()["approved_by"] = json!("another clerk");
            let error = Receipt::from_json(&altered_receipt.to_string()).expect_err(&pointer);
            assert!(error.to_string().contains("approved_by"), "{error}");
        }
    }
}
