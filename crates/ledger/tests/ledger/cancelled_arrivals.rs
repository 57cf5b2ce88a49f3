//! Goods that a sender takes back, and that the receiver has counted without confirming them.

use serde_json::{Value, json};

use crate::fixture::{Fixture, create_lot_receive, create_reverse, create_transfer};

fn create_count(quantity: u64) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity})
}

fn add_statement(mut request: Value) -> Value {
    request["ignore_later_counts"] = true.into();
    request
}

/// Returns a ledger in which depot 1 has sent 500 kg to depot 0, with each request that takes them back.
fn list_cases() -> [(Fixture, Value); 2] {
    [json!({"kind": "return", "waybill": 0}), create_reverse(0)].map(|request| {
        let mut fixture = Fixture::new();
        fixture.assert_applied(1, create_transfer(500, 0));
        (fixture, request)
    })
}

#[test]
fn sender_cannot_take_back_goods_that_the_receiver_has_counted() {
    for (mut fixture, request) in list_cases() {
        let count = fixture.assert_applied(0, create_count(100_500));
        fixture.advance_days(10);
        let reason = fixture.assert_rejected(1, request.clone(), "counted_by_receiver");
        assert!(reason.starts_with("the count in entry 0 of depot 0"), "{reason}");
        let ledger = fixture.ledger.clone();
        fixture.assert_applied(1, add_statement(request.clone()));

        fixture.ledger = ledger;
        fixture.assert_applied(0, create_reverse(count));
        fixture.assert_applied(1, request);
        fixture.assert_applied(0, create_count(100_000));
        assert_eq!([0, 1].map(|depot| fixture.get_stock(depot, "rice")), [100_000; 2]);
    }
}

#[test]
fn count_that_commits_after_the_sender_took_its_surplus_back_is_rejected() {
    for book_quantity in [None, Some(100_000)] {
        for (mut fixture, request) in list_cases() {
            let mut count = create_count(100_500);
            count["book_quantity"] = book_quantity.into();
            fixture.assert_applied(1, request);
            (0..2).for_each(|_| _ = fixture.assert_rejected(0, count.clone(), "cancelled_waybill"));
            fixture.assert_applied(0, add_statement(count));
            assert_eq!(fixture.get_stock(0, "rice"), 100_500);
        }
    }
}

#[test]
fn neither_an_earlier_count_nor_another_load_hides_the_surplus() {
    for (mut fixture, request) in list_cases() {
        fixture.assert_applied(2, create_transfer(600, 0));
        fixture.assert_applied(1, request);
        fixture.assert_applied(0, create_count(100_000));
        let mistake = fixture.assert_applied(0, create_count(10_050));
        fixture.assert_applied(0, create_reverse(mistake));
        for quantity in [100_500, 101_100] {
            fixture.assert_rejected(0, create_count(quantity), "cancelled_waybill");
        }
    }
}

#[test]
fn sender_takes_back_goods_that_a_recount_has_removed() {
    for (mut fixture, request) in list_cases() {
        // Ordinary shortages do not add up to that.
        for quantity in [100_500, 100_410, 100_320, 100_230] {
            fixture.assert_applied(0, create_count(quantity));
        }
        fixture.assert_rejected(1, request.clone(), "counted_by_receiver");
        fixture.assert_rejected(0, json!({"kind": "return", "waybill": 0, "counterparty": 1}), "corrected_by_count");
        // The later counts evict the recount.
        for _ in 0..10 {
            fixture.assert_applied(0, create_count(99_730));
            let ledger = fixture.ledger.clone();
            fixture.assert_applied(1, request.clone());
            fixture.ledger = ledger;
        }
    }
}

#[test]
fn reversed_return_blocks_no_count() {
    let [(mut fixture, request), _] = list_cases();
    let sequence = fixture.assert_applied(1, request);
    fixture.assert_applied(1, create_reverse(sequence));
    fixture.assert_applied(0, json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1}));
    fixture.assert_applied(0, create_count(100_800));
}

#[test]
fn tries_with_and_without_the_statement_have_one_content() {
    let fixture = Fixture::new();
    for request in [create_count(5), create_reverse(0), json!({"kind": "return", "waybill": 0})] {
        let [entry, other_entry] = [request.clone(), add_statement(request)].map(|it| fixture.resolve_request(it));
        assert_ne!(entry, other_entry);
        assert_eq!(fixture.ledger.attribute_entry(0, &other_entry, "amina").to_content(), entry);
    }
}

#[test]
fn ordinary_count_and_the_senders_entry_apply_in_either_order() {
    let opening_count = json!({"kind": "count", "item": "rice", "quantity": 104_000, "reason_code": "opening"});
    let other_count = json!({"kind": "count", "item": "beans", "quantity": 100_500});
    for count in [create_count(100_000), create_count(100_002), create_count(99_500), opening_count, other_count] {
        for (mut fixture, request) in list_cases() {
            let ledger = fixture.ledger.clone();
            fixture.assert_applied(0, count.clone());
            fixture.assert_applied(1, request.clone());
            fixture.ledger = ledger;
            fixture.assert_applied(1, request);
            fixture.assert_applied(0, count.clone());
        }
    }
}

#[test]
fn surplus_before_the_waybill_blocks_its_return_but_not_its_reversal() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_count(100_500));
    fixture.assert_applied(1, create_transfer(500, 0));
    fixture.assert_rejected(1, json!({"kind": "return", "waybill": 0}), "counted_by_receiver");
    let ledger = fixture.ledger.clone();
    let confirmation = json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1});
    let sequence = fixture.assert_applied(0, confirmation);
    fixture.assert_applied(0, create_reverse(sequence));
    fixture.assert_applied(1, create_reverse(0));
    fixture.ledger = ledger.clone();
    fixture.assert_applied(1, create_reverse(0));
    fixture.ledger = ledger;
    fixture.assert_applied(0, create_count(101_000));
    fixture.assert_rejected(1, create_reverse(0), "counted_by_receiver");
}

#[test]
fn cancelled_waybill_blocks_no_larger_surplus_and_no_count_after_7_days() {
    for (mut fixture, request) in list_cases() {
        fixture.assert_applied(1, request);
        let ledger = fixture.ledger.clone();
        fixture.assert_applied(0, create_count(101_001));
        fixture.ledger = ledger;
        fixture.advance_days(8);
        fixture.assert_applied(0, create_count(100_500));
    }
}

#[test]
fn cancelled_waybill_is_compared_by_lot() {
    let create_count =
        |lot| json!({"kind": "count", "item": "amoxicillin", "quantity": 10, "lot": lot, "expires_on": "2029-01-01"});
    let mut fixture = Fixture::new();
    fixture.assert_applied(1, create_lot_receive("A", Some("2029-01-01")));
    let transfer = json!({"kind": "transfer", "item": "amoxicillin", "quantity": 10, "counterparty": 0});
    let waybill = fixture.assert_applied(1, transfer);
    fixture.assert_applied(0, create_count("B"));
    fixture.assert_applied(1, create_reverse(waybill));
    fixture.assert_applied(0, create_count("C"));
    fixture.assert_rejected(0, create_count("A"), "cancelled_waybill");
}

#[test]
fn rule_version_2_keeps_its_results_and_takes_the_statement_of_a_count_or_a_return() {
    let mut fixture = Fixture::with_rule_version(2);
    fixture.assert_applied(1, create_transfer(500, 0));
    fixture.assert_applied(0, create_count(100_500));
    fixture.assert_applied(1, create_reverse(0));
    fixture.assert_applied(0, add_statement(create_count(101_000)));
    let waybill = fixture.assert_applied(1, create_transfer(500, 0));
    fixture.assert_applied(1, add_statement(json!({"kind": "return", "waybill": waybill})));
}

#[test]
#[should_panic(expected = "known bug: the reversal of a waybill passes a count before it")]
fn reversal_conflicts_with_a_count_that_has_seen_its_goods_before_the_waybill() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_count(100_500));
    fixture.assert_applied(1, create_transfer(500, 0));
    fixture.submit_request(1, create_reverse(0));
    let total = fixture.get_stock(0, "rice") + fixture.get_stock(1, "rice");
    assert!(total < 200_500, "known bug: the reversal of a waybill passes a count before it");
}

#[test]
#[should_panic(expected = "known bug: a removed surplus blocks the receiver's return")]
fn receiver_returns_goods_that_a_recount_has_removed() {
    let [(mut fixture, _), _] = list_cases();
    for quantity in [100_500, 100_000] {
        fixture.assert_applied(0, create_count(quantity));
    }
    let execution = fixture.submit_request(0, json!({"kind": "return", "waybill": 0, "counterparty": 1}));
    assert!(execution.outcomes[0].rejection().is_none_or(|rejection| rejection.code() == "corrected_by_count"));
    assert!(execution.outcomes[0].is_applied(), "known bug: a removed surplus blocks the receiver's return");
}
