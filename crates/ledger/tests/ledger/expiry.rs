//! Goods that come back after `correct_expiry` have the corrected date.

use serde_json::{Value, json};

use crate::fixture::{Fixture, create_lot_receive, create_reverse};
use crate::valley::Valley;

const MISTYPED_DATE: &str = "2028-02-01";
const TRUE_DATE: &str = "2027-02-01";

fn create_request(mut fields: Value) -> Value {
    (fields["item"], fields["lot"]) = (json!("amoxicillin"), json!("A1"));
    fields
}

fn create_correction(expires_on: &str) -> Value {
    create_request(json!({"kind": "correct_expiry", "expires_on": expires_on}))
}

fn create_transfer() -> Value {
    create_request(json!({"kind": "transfer", "quantity": 4, "counterparty": 1}))
}

#[track_caller]
fn assert_single_lot(fixture: &Fixture, depot: u16, expected_quantity: u64, expected_date: &str) {
    let lots = fixture.ledger.get_lots(Some(depot));
    let lots = Vec::from_iter(lots.iter().map(|lot| (lot.quantity, lot.expires_on.to_string())));
    assert_eq!(lots, [(expected_quantity, expected_date.to_owned())]);
}

#[test]
fn reversal_restores_goods_with_the_corrected_date() {
    let requests = [
        create_request(json!({"kind": "issue", "quantity": 4, "recipient": "clinic-1"})),
        create_request(json!({"kind": "late_issue", "quantity": 4, "household": 1, "issued_on": "2027-03-01"})),
        create_request(json!({"kind": "write_off", "quantity": 4})),
        create_request(json!({"kind": "count", "quantity": 6})),
        create_transfer(),
    ];
    for (request, rule_version) in requests.iter().flat_map(|request| [(request, 2), (request, 3)]) {
        let mut fixture = Fixture::with_rule_version(rule_version);
        fixture.assert_applied(0, create_lot_receive("A1", Some(MISTYPED_DATE)));
        let sequence = fixture.assert_applied(0, request.clone());
        fixture.assert_applied(0, create_correction(TRUE_DATE));
        fixture.announce_latest_rules();
        fixture.assert_applied(0, create_reverse(sequence));
        assert_single_lot(&fixture, 0, 10, TRUE_DATE);
    }
}

#[test]
fn returned_goods_have_the_corrected_date() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A1", Some(MISTYPED_DATE)));
    let waybills = [0, 1].map(|_| fixture.assert_applied(0, create_transfer()));
    fixture.assert_applied(0, create_correction(TRUE_DATE));
    fixture.assert_applied(0, json!({"kind": "return", "waybill": waybills[0]}));
    fixture.assert_applied(1, json!({"kind": "return", "waybill": waybills[1], "counterparty": 0}));
    fixture.assert_applied(0, create_request(json!({"kind": "confirm", "quantity": 4, "counterparty": 1})));
    assert_single_lot(&fixture, 0, 10, TRUE_DATE);
}

#[test]
fn repeated_confirmation_has_the_corrected_date() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A1", Some(MISTYPED_DATE)));
    fixture.assert_applied(0, create_transfer());
    let confirmation = create_request(json!({"kind": "confirm", "quantity": 4, "counterparty": 0}));
    let sequence = fixture.assert_applied(1, confirmation.clone());
    fixture.assert_applied(1, create_correction(TRUE_DATE));
    fixture.assert_applied(1, create_reverse(sequence));
    fixture.assert_applied(1, confirmation);
    assert_single_lot(&fixture, 1, 4, TRUE_DATE);
}

#[test]
fn reversed_correction_leaves_no_goods_with_its_later_date() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A1", Some(TRUE_DATE)));
    let earlier_transfer = fixture.assert_applied(0, create_transfer());
    let correction = fixture.assert_applied(0, create_correction(MISTYPED_DATE));
    fixture.assert_applied(0, create_lot_receive("A1", None));
    let later_transfer = fixture.assert_applied(0, create_transfer());
    for sequence in [correction, earlier_transfer, later_transfer] {
        fixture.assert_applied(0, create_reverse(sequence));
    }
    assert_single_lot(&fixture, 0, 20, TRUE_DATE);
}

#[test]
fn reversal_across_an_evicted_correction_is_rejected() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A1", Some(MISTYPED_DATE)));
    let waybill = fixture.assert_applied(0, create_transfer());
    for index in 0..257 {
        fixture.assert_applied(0, create_correction([TRUE_DATE, MISTYPED_DATE][index % 2]));
    }
    fixture.assert_rejected(0, create_reverse(waybill), "expiry_history_incomplete");
}

#[test]
fn request_is_refused_if_it_would_move_another_expiry_date_than_it_expects() {
    let mut fixture = Fixture::new();
    for (depot, date) in [(0, MISTYPED_DATE), (1, TRUE_DATE)] {
        fixture.assert_applied(depot, create_request(json!({"kind": "receive", "quantity": 4, "expires_on": date})));
    }
    fixture.assert_applied(0, create_transfer());
    fixture.assert_applied(1, create_request(json!({"kind": "confirm", "quantity": 4, "counterparty": 0})));
    let create_write_off =
        |quantity: u64| fixture.resolve_request(create_request(json!({"kind": "write_off", "quantity": quantity})));
    let check_write_off = |queued_quantities: &[u64], quantity, date| {
        let mut valley = Valley::from(Fixture { genesis: fixture.genesis.clone(), ledger: fixture.ledger.clone() });
        queued_quantities.iter().for_each(|&quantity| valley.queue_entry(1, create_write_off(quantity)));
        let lot = serde_json::from_value(create_request(json!({"quantity": quantity, "expires_on": date}))).unwrap();
        let result =
            valley.create_queue(1).execute_entries().check_expected_lots(1, &create_write_off(quantity), &[lot]);
        result.map_err(|error| error.to_string())
    };
    assert_eq!(check_write_off(&[], 4, TRUE_DATE), Ok(()));
    assert!(check_write_off(&[], 1, MISTYPED_DATE).unwrap_err().contains("expires on 2027-02-01, not 2028-02-01"));
    assert!(check_write_off(&[], 5, TRUE_DATE).unwrap_err().contains("expires on 2028-02-01, not 2027-02-01"));
    assert_eq!(check_write_off(&[4], 1, MISTYPED_DATE), Ok(()));
    assert!(check_write_off(&[4], 1, TRUE_DATE).is_err());
}

#[test]
fn count_takes_no_expiry_date_from_a_reversed_receipt() {
    let mut fixture = Fixture::new();
    let count =
        json!({"kind": "count", "item": "amoxicillin", "lot": "A", "quantity": 10, "has_unbooked_documents": false});
    let sequence = fixture.assert_applied(0, create_lot_receive("A", Some("2037-03-02")));
    fixture.assert_applied(0, create_reverse(sequence));
    fixture.assert_rejected(0, count.clone(), "expiry_required");
    fixture.assert_applied(0, create_lot_receive("A", Some("2027-03-02")));
    fixture.assert_applied(0, json!({"kind": "write_off", "item": "amoxicillin", "lot": "A", "quantity": 10}));
    fixture.assert_applied(0, count);
    assert_eq!(fixture.ledger.get_lots(Some(0))[0].expires_on.to_string(), "2027-03-02");
}

#[test]
fn entries_move_the_expiry_date_that_their_request_expects() {
    let mut valley = Valley::new();
    for (depot, date) in [(0, MISTYPED_DATE), (1, TRUE_DATE)] {
        let receipt = create_request(json!({"kind": "receive", "quantity": 4, "expires_on": date}));
        valley.fixture.assert_applied(depot, receipt);
    }
    valley.fixture.assert_applied(0, create_transfer());
    valley.fixture.assert_applied(1, create_request(json!({"kind": "confirm", "quantity": 4, "counterparty": 0})));
    let mut move_later_date = |depot, mut request: serde_json::Value, later_quantity: u64| {
        let earlier_quantity = request["quantity"].as_u64().unwrap() - later_quantity;
        let lots = [(later_quantity, MISTYPED_DATE), (earlier_quantity, TRUE_DATE)];
        request["expected_lots"] =
            json!(lots.map(|(quantity, date)| create_request(json!({"quantity": quantity, "expires_on": date}))));
        valley.queue_request(depot, create_request(request));
        assert!(valley.commit_queue(depot).outcomes[0].is_applied());
        let lots = valley.fixture.ledger.get_lots(Some(depot));
        json!(Vec::from_iter(lots.iter().map(|lot| (lot.expires_on, lot.quantity))))
    };
    let write_off = json!({"kind": "write_off", "quantity": 1});
    assert_eq!(move_later_date(1, write_off, 1), json!([[TRUE_DATE, 4], [MISTYPED_DATE, 3]]));
    let issue = json!({"kind": "issue", "quantity": 1, "recipient": "clinic-1"});
    assert_eq!(move_later_date(1, issue, 1), json!([[TRUE_DATE, 4], [MISTYPED_DATE, 2]]));
    let transfer = json!({"kind": "transfer", "quantity": 3, "counterparty": 2});
    assert_eq!(move_later_date(1, transfer, 1), json!([[TRUE_DATE, 2], [MISTYPED_DATE, 1]]));
    let confirmation = json!({"kind": "confirm", "quantity": 1, "counterparty": 1});
    assert_eq!(move_later_date(2, confirmation, 1), json!([[MISTYPED_DATE, 1]]));
}
