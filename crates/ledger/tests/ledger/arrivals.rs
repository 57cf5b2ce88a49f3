//! Goods that a count has seen before their receipt or confirmation is booked.

use serde_json::{Value, json};
use slotledger_ledger::CountConflict;

use crate::{
    counts::find_conflict,
    depot::Depot,
    fixture::{Fixture, create_lot_receive, create_transfer},
};

fn create_count(quantity: u64) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity})
}

fn create_receive(quantity: u64) -> Value {
    json!({"kind": "receive", "item": "rice", "quantity": quantity})
}

/// Returns the three forms of an arrival of 500 kg, which depot 1 has sent on waybill 0.
fn list_arrivals() -> [Value; 3] {
    [
        create_receive(500),
        json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1}),
        json!({"kind": "confirm", "lines": [{"item": "rice", "quantity": 500}], "counterparty": 1, "waybill": 0}),
    ]
}

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.assert_applied(1, create_transfer(500, 0));
    fixture
}

#[test]
fn arrival_conflicts_with_a_surplus_that_may_be_its_goods() {
    for mut arrival in list_arrivals() {
        for (quantity, expected) in [
            (100_500, Some(0)),
            (100_480, Some(0)),
            (101_000, Some(0)),
            (150_000, None),
            (100_002, None),
            (99_500, None),
        ] {
            let (mut fixture, count) = (create_fixture(), create_count(quantity));
            arrival["after_sequence"] = Value::Null;
            assert_eq!(find_conflict(&fixture, std::slice::from_ref(&count), arrival.clone()), expected, "{arrival}");
            fixture.assert_applied(0, count);
            assert_eq!(find_conflict(&fixture, &[], arrival.clone()), expected, "{arrival}");
            arrival["after_sequence"] = 0.into();
            assert_eq!(find_conflict(&fixture, &[], arrival.clone()), None, "{arrival}");
        }
    }
}

#[test]
fn arrival_conflicts_with_an_evicted_surplus_until_that_is_too_old() {
    let mut fixture = create_fixture();
    (0..12).for_each(|_| _ = fixture.assert_applied(0, create_count(100_500)));
    assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [Some(0); 3]);
    fixture.advance_days(8);
    assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [None, Some(0), Some(0)]);
}

#[test]
fn opening_count_reversed_count_and_old_count_before_the_transfer_block_no_arrival() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, json!({"kind": "count", "item": "rice", "quantity": 100_500, "reason_code": "opening"}));
    let mistake = fixture.assert_applied(0, create_count(101_000));
    fixture.assert_applied(0, json!({"kind": "reverse", "target_sequence": mistake}));
    assert_eq!(find_conflict(&fixture, &[], create_receive(500)), None);
    fixture.assert_applied(0, create_count(101_000));
    fixture.set_day(1);
    fixture.assert_applied(1, create_transfer(500, 0));
    assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [Some(3); 3]);
    fixture.advance_days(7);
    assert_eq!(list_arrivals().map(|arrival| find_conflict(&fixture, &[], arrival)), [None; 3]);
}

#[test]
fn confirmation_is_compared_by_lot_and_with_all_waybills() {
    let mut fixture = Fixture::new();
    let count =
        |lot| json!({"kind": "count", "item": "amoxicillin", "quantity": 10, "lot": lot, "expires_on": "2029-01-01"});
    for lot in ["A", "B"] {
        fixture.assert_applied(1, create_lot_receive(lot, Some("2029-01-01")));
    }
    fixture.assert_applied(1, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 20, "counterparty": 0}));
    let confirmation = json!({"kind": "confirm", "item": "amoxicillin", "quantity": 20, "counterparty": 1});
    assert_eq!(["A", "C"].map(|lot| find_conflict(&fixture, &[count(lot)], confirmation.clone())), [Some(0), None]);

    (0..3).for_each(|_| _ = fixture.assert_applied(1, create_transfer(500, 0)));
    let [_, confirmation, _] = list_arrivals();
    assert_eq!(find_conflict(&fixture, &[create_count(101_500)], confirmation), Some(0));
}

#[test]
fn count_passes_an_arrival_that_has_left_again_before_its_book_quantity() {
    let mut depot = Depot::new();
    depot.apply_request(create_receive(20));
    depot.apply_request(create_transfer(20, 1));
    let count = json!({"kind": "count", "item": "rice", "quantity": 100_015, "book_quantity": 100_000});
    assert_eq!(depot.check_request(&[], &count, 0), Ok(()));
}

#[test]
fn count_conflicts_with_an_arrival_since_its_book_quantity_that_may_be_its_surplus() {
    for arrival in list_arrivals() {
        let mut depot = Depot::from(create_fixture());
        let (sequence, date) = (depot.apply_request(arrival), depot.fixture.ledger.date());
        for (quantity, expected) in
            [(100_500, Err(CountConflict::BackdatedEntry { sequence, date })), (100_002, Ok(()))]
        {
            let count = json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": 100_000});
            assert_eq!(depot.check_request(&[], &count, 0), expected);
        }
    }
}

#[test]
#[should_panic(expected = "known bug: arrival behind a surplus of another size")]
fn receipt_conflicts_with_every_count_that_has_seen_its_goods() {
    // The count has seen the 500 kg, and a loss of 300 kg.
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_count(100_200));
    assert!(
        find_conflict(&fixture, &[], create_receive(500)).is_some(),
        "known bug: arrival behind a surplus of another size"
    );
}
