//! Counts that overlap with each other and with reversals.

use serde_json::{Value, json};

use crate::fixture::{Fixture, create_issue, create_lot_receive, create_reverse, create_transfer};

fn create_count(quantity: u64, book_quantity: Option<u64>) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": book_quantity})
}

/// Returns depot 0's rice after `requests`, from an opening stock of 100,000.
fn compute_final_stock(requests: impl IntoIterator<Item = Value>) -> u64 {
    let mut fixture = Fixture::new();
    for request in requests {
        fixture.assert_applied(0, request);
    }
    fixture.get_stock(0, "rice")
}

#[test]
fn later_count_from_the_same_book_quantity_holds() {
    for (first_quantity, second_quantity) in [(99_990, 99_990), (9_999, 99_990), (100_060, 99_000), (99_990, 100_000)] {
        let [first_count, second_count] =
            [first_quantity, second_quantity].map(|quantity| create_count(quantity, Some(100_000)));
        assert_eq!(compute_final_stock([first_count.clone(), second_count.clone()]), second_quantity);
        let requests =
            [first_count].into_iter().chain((0..100).map(|card| create_issue(card, 7))).chain([second_count]);
        assert_eq!(compute_final_stock(requests), second_quantity - 700);
    }
}

#[test]
fn two_devices_that_read_the_book_at_different_times_apply_one_shortage() {
    let [early_count, late_count] = [create_count(99_990, Some(100_000)), create_count(99_940, Some(99_950))];
    assert_eq!(compute_final_stock([create_issue(1, 50), early_count.clone(), late_count.clone()]), 99_940);
    assert_eq!(compute_final_stock([create_issue(1, 50), late_count, early_count]), 99_940);
}

#[test]
fn book_quantity_that_was_read_after_a_count_keeps_that_count() {
    let (count, receive) =
        (create_count(99_990, Some(100_000)), json!({"kind": "receive", "item": "rice", "quantity": 10}));
    assert_eq!(compute_final_stock([count.clone(), receive, create_issue(1, 5), count.clone()]), 99_985);
    assert_eq!(
        compute_final_stock([count, create_issue(1, 5), create_issue(2, 5), create_count(99_984, Some(99_985))]),
        99_979
    );
}

#[test]
fn small_surplus_or_another_lot_does_not_block_a_reversal() {
    assert_eq!(compute_final_stock([create_transfer(500, 1), create_count(99_502, None), create_reverse(0)]), 100_002);
    assert_eq!(compute_final_stock([create_issue(1, 50), create_count(99_952, None), create_reverse(0)]), 100_002);
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A", Some("2028-01-01")));
    let transfer =
        fixture.assert_applied(0, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 5, "counterparty": 1}));
    fixture.assert_applied(
        0,
        json!({"kind": "count", "item": "amoxicillin", "quantity": 5, "lot": "B", "expires_on": "2029-01-01"}),
    );
    fixture.assert_applied(0, create_reverse(transfer));
    assert_eq!(fixture.list_lots(0), ["A 10", "B 5"]);
}

#[test]
fn count_that_corrected_an_entry_is_reversed_before_it() {
    let mut fixture = Fixture::new();
    let transfer = fixture.assert_applied(0, create_transfer(500, 1));
    let count = fixture.assert_applied(0, create_count(99_998, None));
    fixture.assert_rejected(0, create_reverse(transfer), "corrected_by_count");
    fixture.assert_applied(0, create_reverse(count));
    fixture.assert_applied(0, create_reverse(transfer));
    assert_eq!((fixture.get_stock(0, "rice"), fixture.ledger.get_transfers(None).len()), (100_000, 0));
    assert_eq!(fixture.ledger.get_reversing_sequence(0, transfer), Some(4));
}

#[test]
fn count_never_ignores_its_expiry_date() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A", Some("2028-01-01")));
    let count = json!({"kind": "count", "item": "amoxicillin", "quantity": 9, "lot": "A", "expires_on": "2029-01-01"});
    fixture.assert_rejected(0, count, "expiry_mismatch");
    fixture.assert_rejected(
        0,
        json!({"kind": "count", "item": "rice", "quantity": 9, "expires_on": "2029-01-01"}),
        "lot_not_tracked",
    );
}
