//! Counts that overlap with each other and with reversals.

use serde_json::{Value, json};
use slotledger_ledger::CountConflict;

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

fn create_late_issue(quantity: u64, issued_on: &str) -> Value {
    json!({"kind": "late_issue", "item": "rice", "quantity": quantity, "household": 1, "issued_on": issued_on})
}

/// Returns the sequence number of the count for which depot 0 refuses `request` after `pending_requests`.
fn find_conflict(fixture: &Fixture, pending_requests: &[Value], request: Value) -> Option<u64> {
    let pending_entries = Vec::from_iter(pending_requests.iter().map(|it| fixture.resolve_request(it.clone())));
    let result = fixture.ledger.check_later_counts(0, &pending_entries, &fixture.resolve_request(request), None);
    result.err().map(get_count_sequence)
}

/// Returns the sequence number of the count that `conflict` names.
pub fn get_count_sequence(conflict: CountConflict) -> u64 {
    let (CountConflict::CountedGoods { sequence, .. }
    | CountConflict::OutdatedBookQuantity { sequence, .. }
    | CountConflict::AmbiguousBookQuantity { sequence, .. }) = conflict;
    sequence
}

#[test]
fn late_issue_conflicts_with_a_shortage_of_its_date_or_later() {
    let mut fixture = Fixture::new();
    fixture.advance_days(1);
    let count = fixture.assert_applied(0, create_count(99_990, None));
    fixture.advance_days(1);
    for (quantity, issued_on, expected) in [
        (10, "2027-03-01", Some(count)),
        (1, "2027-03-01", Some(count)),
        (19, "2027-03-02", Some(count)),
        (20, "2027-03-01", Some(count)),
        (5000, "2027-03-02", Some(count)),
        (10, "2027-03-03", None),
    ] {
        assert_eq!(find_conflict(&fixture, &[], create_late_issue(quantity, issued_on)), expected, "{issued_on}");
    }
    let late_issue = create_late_issue(10, "2027-03-02");
    assert_eq!(find_conflict(&fixture, &[create_reverse(count)], late_issue.clone()), None);
    fixture.assert_applied(0, create_reverse(count));
    fixture.assert_applied(1, create_count(99_990, None));
    assert_eq!(find_conflict(&fixture, &[], late_issue.clone()), None);
    let todays_issue = create_late_issue(10, "2027-03-03");
    assert_eq!(find_conflict(&fixture, &[create_count(100_010, None)], todays_issue), None);
    let next_sequence = fixture.ledger.get_next_sequence(0);
    assert_eq!(find_conflict(&fixture, &[create_count(99_990, None)], late_issue), Some(next_sequence));
}

#[test]
fn late_issue_conflicts_with_a_surplus_of_a_later_date() {
    let mut fixture = Fixture::new();
    fixture.advance_days(1);
    let count = fixture.assert_applied(0, create_count(100_490, None));
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-01")), Some(count));
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-02")), None);
}

#[test]
fn late_issue_conflicts_with_a_shortage_of_each_lot_that_it_may_take() {
    let mut fixture = Fixture::new();
    let count = |lot, quantity| json!({"kind": "count", "item": "amoxicillin", "lot": lot, "quantity": quantity});
    for lot in ["A", "B"] {
        fixture.assert_applied(0, create_lot_receive(lot, Some("2028-01-01")));
    }
    let sequence = fixture.assert_applied(0, count("A", 6));
    fixture.assert_applied(0, count("B", 50));
    for (lot, expected) in [(Some("A"), Some(sequence)), (None, Some(sequence)), (Some("B"), None)] {
        let lines = json!([{"item": "rice", "quantity": 1}, {"item": "amoxicillin", "quantity": 4, "lot": lot}]);
        let late_issue = json!({"kind": "late_issue", "household": 1, "issued_on": "2027-03-01", "lines": lines});
        assert_eq!(find_conflict(&fixture, &[], late_issue), expected, "{lot:?}");
    }
}

#[test]
fn late_issue_conflicts_with_a_count_that_the_log_has_dropped() {
    let mut fixture = Fixture::new();
    let sequences = Vec::from_iter((0..9).map(|index| fixture.assert_applied(0, create_count(99_950 + index, None))));
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(50, "2027-03-01")), sequences.last().copied());
}
