//! Messages between depots, and the state that they and requests for stock can occupy.

use serde_json::{Value, json};
use slotledger_ledger::{Batch, Block, Category, EntryRequest, GenesisParameters, Item, MAX_MESSAGE_BYTES, Operation};

use crate::fixture::{Fixture, create_parameters};

fn create_message(text: &str, counterparty: Option<u16>) -> Value {
    json!({"kind": "message", "text": text, "counterparty": counterparty})
}

fn list_texts(fixture: &Fixture, depot: Option<u16>, after_height: u64) -> Vec<String> {
    fixture.ledger.iter_messages(depot, after_height).map(|view| view.text).collect()
}

#[test]
fn message_reaches_its_addressee_or_all_depots() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(3, create_message(" الطريق مغلق ", None));
    fixture.assert_applied(0, create_message("<b>=1+1</b>", Some(1)));
    assert_eq!(list_texts(&fixture, Some(2), 0), ["الطريق مغلق"]);
    for depot in [None, Some(0), Some(1)] {
        assert_eq!(list_texts(&fixture, depot, 0), ["<b>=1+1</b>", "الطريق مغلق"]);
    }
    assert_eq!(list_texts(&fixture, None, 1), ["<b>=1+1</b>"]);
    fixture.assert_rejected(0, create_message("a", Some(99)), "invalid_counterparty");
    fixture.assert_rejected(0, json!({"kind": "reverse", "target_sequence": 0}), "not_reversible");
}

#[test]
fn depot_sends_twenty_messages_a_day_and_keeps_its_last_32() {
    let mut fixture = Fixture::new();
    for day in 0..2 {
        (0..20).for_each(|index| _ = fixture.assert_applied(1, create_message(&format!("{day} {index}"), None)));
        fixture.assert_rejected(1, create_message("more", None), "daily_message_limit");
        fixture.submit_operation(Operation::SetDate(fixture.ledger.date().add_days(1))).unwrap();
    }
    let texts = list_texts(&fixture, None, 0);
    assert_eq!((texts.len(), &*texts[0], &*texts[31]), (32, "1 19", "0 8"));
}

#[test]
fn text_is_one_short_line() {
    let fixture = Fixture::new();
    for text in ["", "  ", "two\nlines", &"é".repeat(61)] {
        let request: EntryRequest = serde_json::from_value(create_message(text, None)).unwrap();
        assert!(fixture.ledger.resolve_request(&request).unwrap_err().to_string().contains("1 to 120 bytes"), "{text}");
    }
    let entry = fixture.resolve_request(create_message(&"é".repeat(60), Some(299)));
    assert_eq!(entry.as_bytes().len(), 124);
}

#[test]
fn hostile_depot_occupies_under_24_kib_with_messages_requests_and_holds() {
    let mut parameters: GenesisParameters = create_parameters();
    let codes = Vec::from_iter((0..16).map(|index| format!("item-{index}")));
    let create_item = |code: &String| Item { is_lot_tracked: true, ..Item::new(code, Category::Medicine, "dose", 0) };
    parameters.catalog.items.extend(codes.iter().map(create_item));
    let mut fixture = Fixture::from_parameters(parameters);
    let name = "n".repeat(40);
    let submit_request = |fixture: &mut Fixture, request: Value| {
        let entry = fixture.ledger.attribute_entry(1, &fixture.resolve_request(request), &name);
        let batches = vec![Batch { depot: 1, entries: vec![entry] }];
        fixture.commit_block(&Block { height: fixture.ledger.height() + 1, batches });
    };
    let create_lot = |index: usize| json!({"item": codes[index % 16], "lot": format!("{index:020}")});
    let create_entry = |mut fields: Value, other_fields: Value| {
        fields.as_object_mut().unwrap().extend(other_fields.as_object().unwrap().clone());
        fields
    };
    for index in 0..100 {
        let receipt = json!({"kind": "receive", "quantity": 1, "expires_on": "2030-01-01"});
        submit_request(&mut fixture, create_entry(create_lot(index), receipt));
    }
    let start_size = fixture.ledger.to_snapshot().len();
    let lines = Vec::from_iter(codes.iter().map(|code| json!({"item": code, "quantity": 1_000_000_000_000_u64})));
    for index in 0..100 {
        submit_request(&mut fixture, create_entry(create_lot(index), json!({"kind": "hold_lot"})));
        submit_request(&mut fixture, json!({"kind": "request_stock", "lines": lines[..14]}));
        submit_request(&mut fixture, create_message(&"x".repeat(MAX_MESSAGE_BYTES), None));
        if index % 25 == 24 {
            fixture.submit_operation(Operation::SetDate(fixture.ledger.date().add_days(1))).unwrap();
        }
    }
    let size = fixture.ledger.to_snapshot().len() - start_size;
    println!("{size} bytes");
    // The fills of 16 requests add at most 24 times 32 bytes each.
    assert!((9_000..24 * 1024 - 16 * 24 * 32).contains(&size), "{size} bytes");
}
