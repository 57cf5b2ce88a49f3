//! The JSON form of entries and of the genesis.

use serde_json::{Value, json};
use slotledger_crypto::PublicKey;
use slotledger_ledger::{Catalog, EncodedEntry, EntryRequest, Genesis, Quantity};

use crate::{
    fixture::Fixture,
    workload::{create_items, create_key},
};

fn resolve_json(request: Value) -> Result<EncodedEntry, String> {
    let request: EntryRequest = serde_json::from_value(request).map_err(|error| error.to_string())?;
    request.resolve(&Catalog::create_sample()).map_err(|error| error.to_string())
}

#[test]
fn quantities_convert_exactly() {
    let catalog = Catalog::create_sample();
    for (code, text, expected) in [
        ("beans", "12.5 kg", 12_500),
        ("beans", " 0.001KG ", 1),
        ("beans", "6.8 kg", 6_800),
        ("rice", "3 bags", 75),
        ("rice", "2000 g", 2),
        ("rice", "5.0", 5),
        ("rice", "0.2 t", 200),
        ("oil", ".75 L", 750),
        ("paracetamol", "2 boxes", 200),
        ("paracetamol", "14 tablets", 14),
    ] {
        let item = catalog.get_item(catalog.find_item(code).unwrap()).unwrap();
        assert_eq!(Quantity::from(text).to_base_units(item), Ok(expected), "{text}");
    }
}

#[test]
fn malformed_requests_name_their_cause() {
    for (field, value, expected_cause) in [
        ("quantity", json!("12.5 kg"), "excess precision"),
        ("quantity", json!("1,500"), "ambiguous"),
        ("quantity", json!("3 l"), "unit \"l\""),
        ("quantity", json!("1e3"), "unit \"e3\""),
        ("quantity", json!("-3"), "invalid quantity"),
        ("quantity", json!(""), "invalid quantity"),
        ("quantity", json!("9".repeat(24) + " t"), "exceeds"),
        ("quantity", json!(u64::MAX), "outside the range"),
        ("quantity", json!(0), "outside the range"),
        ("quantity", json!(-1), "non-negative integer"),
        ("quantity", json!(1.5), "non-negative integer"),
        ("quantity", json!(null), "requires field quantity"),
        ("item", json!("gold"), "\"gold\" is not in the catalog"),
        ("household", json!(null), "requires field household"),
        ("household", json!(1_u64 << 53), "invalid card"),
        ("recipient", json!("clinic-1"), "mutually exclusive"),
        ("counterparty", json!(1), "does not take field counterparty"),
        ("lot", json!("a b"), "invalid lot"),
        ("expires_on", json!("2027-02-30"), "invalid date"),
        ("kind", json!("calendar"), "cannot be submitted"),
        ("colour", json!("red"), "unknown field `colour`"),
    ] {
        let mut request = json!({"kind": "issue", "item": "rice", "quantity": 5, "household": 17});
        request[field] = value;
        let error = resolve_json(request).unwrap_err();
        assert!(error.contains(expected_cause), "{error}");
    }
}

#[test]
fn every_kind_displays_as_its_request() {
    for request in [
        json!({"kind": "receive", "item": "amoxicillin", "quantity": 5, "lot": "AB-1", "expires_on": "2028-02-29"}),
        json!({"kind": "issue", "item": "rice", "quantity": 5, "household": u32::MAX}),
        json!({"kind": "basket", "recipient": "clinic-1", "lines": [{"item": "oil", "quantity": 1}, {"item": "rice", "quantity": 2}]}),
        json!({"kind": "transfer", "item": "rice", "quantity": 5, "counterparty": 149}),
        json!({"kind": "confirm", "item": "rice", "quantity": 0, "counterparty": 1, "waybill": 9, "loss_reason": "stolen"}),
        json!({"kind": "write_off", "item": "rice", "quantity": 5, "reason_code": "cold_chain"}),
        json!({"kind": "count", "item": "rice", "quantity": 0, "book_quantity": 0, "reason_code": "other"}),
        json!({"kind": "reverse", "target_sequence": u64::MAX}),
        json!({"kind": "replace_card", "household": 1, "new_card": 2}),
        json!({"kind": "admin", "fragment": {"index": 0, "last_index": 1, "data": "ab".repeat(123)}}),
    ] {
        let displayed_request =
            EntryRequest::from_entry(&resolve_json(request.clone()).unwrap(), &Catalog::create_sample());
        assert_eq!(json!(displayed_request), request);
    }
}

#[test]
fn genesis_file_round_trips_and_detects_edits() {
    let genesis = Fixture::new().genesis;
    assert_eq!(serde_json::from_value::<Genesis>(json!(genesis)).unwrap(), genesis);
    let first_key = json!(genesis)["nodes"][0]["public_key"].clone();
    assert_eq!(first_key, hex::encode(create_key(0).public_key().to_bytes()));
    for (pointer, value, expected_cause) in [
        ("/version", json!(99), "version 99"),
        ("/quorum", json!(4), "quorum does not match"),
        ("/items/0/household_limit", json!(51), "chain_id does not match"),
        ("/items/0/period_days", json!(null), "must be given together"),
        ("/items/1/code", json!("RICE"), "appears twice"),
        ("/items/1/code", json!("=SUM(A1)"), "letters, digits"),
        ("/nodes/1/public_key", first_key, "depot 1 is also"),
        ("/nodes/1/public_key", json!("00".repeat(PublicKey::BYTES)), "not a valid"),
        ("/nodes/1/public_key", json!("00".repeat(48)), "has 48 bytes, but this build uses"),
        ("/nodes", json!([]), "1 to 320 depots"),
        ("/officers/threshold", json!(0), "threshold 0"),
        ("/households", json!([{"card": 1, "size": 1}, {"card": 1, "size": 2}]), "card 1 appears twice"),
    ] {
        let mut file = json!(genesis);
        *file.pointer_mut(pointer).unwrap() = value;
        let error = serde_json::from_value::<Genesis>(file).unwrap_err().to_string();
        assert!(error.contains(expected_cause), "{error}");
    }
}

#[test]
fn quorum_of_150_is_100() {
    let genesis = Genesis::new(create_items(1), (0..150).map(|index| create_key(index).public_key())).unwrap();
    assert_eq!((genesis.committee().quorum(), genesis.committee().max_faulty()), (100, 49));
}
