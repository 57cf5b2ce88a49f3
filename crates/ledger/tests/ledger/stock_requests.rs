//! Requests for stock, and the waybills that fill them.

use serde_json::{Value, json};
use slotledger_ledger::EntryRequest;

use crate::fixture::{Fixture, create_reverse, create_transfer};

fn create_request(quantity: u64, counterparty: Option<u16>) -> Value {
    json!({"kind": "request_stock", "item": "rice", "quantity": quantity, "counterparty": counterparty})
}

/// Returns the remaining quantity of each line of each request.
fn list_remainders(fixture: &Fixture) -> Vec<u64> {
    fixture.ledger.iter_stock_requests(None).flat_map(|view| view.lines).map(|line| line.remaining_quantity).collect()
}

#[test]
fn waybills_of_the_asked_depot_fill_the_oldest_requests() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(1, create_transfer(70, 0));
    let lines = json!([{"item": "rice", "quantity": "4 bags"}, {"item": "oil", "quantity": "2 l"}]);
    fixture.assert_applied(0, json!({"kind": "request_stock", "lines": lines, "counterparty": 1}));
    fixture.assert_applied(0, create_request(50, None));
    fixture.assert_applied(1, create_transfer(500, 3));
    assert_eq!(list_remainders(&fixture), [100, 2000, 50], "earlier waybills and those to others fill nothing");
    fixture.assert_applied(2, create_transfer(20, 0));
    assert_eq!(list_remainders(&fixture), [100, 2000, 30]);
    let waybill = fixture.assert_applied(1, create_transfer(110, 0));
    assert_eq!(list_remainders(&fixture), [0, 2000, 20]);
    let view = fixture.ledger.iter_stock_requests(Some(1)).next().unwrap();
    assert_eq!(json!(view.lines[0].fills), json!([{"sender": 1, "waybill": waybill, "quantity": 100}]));
    assert!(view.is_open);
    fixture.assert_applied(1, json!({"kind": "transfer", "lines": lines, "counterparty": 0}));
    assert_eq!(Vec::from_iter(fixture.ledger.iter_stock_requests(None).map(|view| view.is_open)), [false, false]);
    assert_eq!([0, 1, 2].map(|depot| fixture.ledger.iter_stock_requests(Some(depot)).count()), [2, 2, 1]);
}

#[test]
fn goods_that_are_lost_or_go_back_reopen_a_request() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_request(100, None));
    fixture.assert_applied(0, create_request(50, None));
    let waybill = fixture.assert_applied(1, create_transfer(160, 0));
    let confirm = |quantity: u64| json!({"kind": "confirm", "item": "rice", "quantity": quantity, "counterparty": 1, "waybill": waybill, "loss_reason": "stolen"});
    for (depot, request, expected) in [
        (0, confirm(155), [0, 0]),
        (0, confirm(90), [10, 50]),
        (0, json!({"kind": "return", "counterparty": 1, "waybill": waybill}), [100, 50]),
        (1, json!({"kind": "return", "waybill": waybill}), [100, 50]),
    ] {
        let sequence = fixture.assert_applied(depot, request);
        assert_eq!(list_remainders(&fixture), expected);
        fixture.assert_applied(depot, create_reverse(sequence));
        assert_eq!(list_remainders(&fixture), [0, 0]);
    }
    fixture.assert_applied(1, create_reverse(waybill));
    assert_eq!(list_remainders(&fixture), [100, 50]);
}

#[test]
fn replacement_that_left_before_a_reversal_keeps_the_request_filled() {
    for has_later_request in [false, true] {
        let mut fixture = Fixture::new();
        fixture.assert_applied(0, create_request(100, None));
        let first_waybill = fixture.assert_applied(1, create_transfer(100, 0));
        if has_later_request {
            fixture.assert_applied(0, create_request(20, None));
            fixture.assert_applied(2, create_transfer(20, 0));
        }
        let second_waybill = fixture.assert_applied(1, create_transfer(90, 0));
        let list_fills =
            |fixture: &Fixture| json!(fixture.ledger.iter_stock_requests(None).next().unwrap().lines[0].fills);
        assert_eq!(list_fills(&fixture), json!([{"sender": 1, "waybill": first_waybill, "quantity": 100}]));
        fixture.assert_applied(1, create_reverse(first_waybill));
        assert_eq!(list_fills(&fixture), json!([{"sender": 1, "waybill": second_waybill, "quantity": 90}]));
        assert_eq!(list_remainders(&fixture).into_iter().sum::<u64>(), 10);
        fixture.assert_applied(1, create_reverse(second_waybill));
        assert_eq!(list_remainders(&fixture).into_iter().sum::<u64>(), 100);
    }
}

#[test]
fn surplus_waybills_do_not_hide_the_one_that_filled_a_request() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_request(10, None));
    let waybill = fixture.assert_applied(1, create_transfer(10, 0));
    (0..30).for_each(|_| _ = fixture.assert_applied(2, create_transfer(50, 0)));
    let view = fixture.ledger.iter_stock_requests(None).next().unwrap();
    assert_eq!(json!(view.lines[0].fills), json!([{"sender": 1, "waybill": waybill, "quantity": 10}]));
}

#[test]
fn returned_goods_fill_no_request_of_their_sender() {
    let mut fixture = Fixture::new();
    let waybill = fixture.assert_applied(1, create_transfer(60, 0));
    fixture.assert_applied(1, create_request(50, None));
    fixture.assert_applied(0, json!({"kind": "return", "counterparty": 1, "waybill": waybill}));
    assert_eq!(list_remainders(&fixture), [50]);
}

#[test]
fn token_waybills_do_not_hide_the_loss_of_a_real_one() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_request(1000, None));
    let waybill = fixture.assert_applied(1, create_transfer(900, 0));
    (0..60).for_each(|_| _ = fixture.assert_applied(2, create_transfer(1, 0)));
    assert_eq!(fixture.ledger.iter_stock_requests(None).next().unwrap().lines[0].fills.len(), 24);
    fixture.assert_applied(1, create_reverse(waybill));
    assert_eq!(list_remainders(&fixture), [940]);
}

#[test]
fn depot_has_at_most_sixteen_requests() {
    let mut fixture = Fixture::new();
    let sequences = Vec::from_iter((1..=16).map(|quantity| fixture.assert_applied(0, create_request(quantity, None))));
    fixture.assert_rejected(0, create_request(17, None), "too_many_requests");
    fixture.assert_applied(0, create_reverse(sequences[5]));
    fixture.assert_rejected(0, create_reverse(sequences[5]), "already_reversed");
    fixture.assert_applied(0, create_request(17, None));
    fixture.assert_applied(1, create_transfer(1, 0));
    fixture.assert_applied(0, create_request(18, None));
    assert_eq!(list_remainders(&fixture), Vec::from_iter((2..=18).filter(|&quantity| quantity != 6)));
    fixture.suspend_depots(&[0]).unwrap();
    assert_eq!(fixture.ledger.iter_stock_requests(None).count(), 0);
}

#[test]
fn malformed_requests_name_their_cause() {
    let mut fixture = Fixture::new();
    let line = json!({"item": "rice", "quantity": 5});
    for (lines, expected_message) in [
        (json!([]), "1 to 16 lines"),
        (json!([line, line]), "another item"),
        (json!([{"item": "amoxicillin", "quantity": 5, "lot": "A"}]), "without a lot"),
        (json!([{"item": "rice", "quantity": 0}]), "quantity 0"),
    ] {
        let request: EntryRequest = serde_json::from_value(json!({"kind": "request_stock", "lines": lines})).unwrap();
        let message = fixture.ledger.resolve_request(&request).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
    fixture.assert_rejected(0, create_request(5, Some(0)), "invalid_counterparty");
    assert_eq!(fixture.resolve_request(create_request(2500, Some(100))).as_bytes().len(), 5);
}

#[test]
fn load_that_turns_up_passes_its_replacement_to_a_request_that_preceded_that() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_request(100, None));
    fixture.assert_applied(0, create_request(60, None));
    let waybill = fixture.assert_applied(1, create_transfer(100, 0));
    let loss = json!({"kind": "confirm", "counterparty": 1, "waybill": waybill, "lines": [], "loss_reason": "stolen"});
    let sequence = fixture.assert_applied(0, loss);
    fixture.assert_applied(1, create_transfer(100, 0));
    fixture.assert_applied(0, create_request(30, None));
    fixture.assert_applied(0, create_reverse(sequence));
    assert_eq!(list_remainders(&fixture), [0, 0, 30]);
}
