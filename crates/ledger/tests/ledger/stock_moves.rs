//! Officers move the stock of the suspended depot 6 to depot 1. Each starts with 100,000 kg of rice on 1 March.

use serde_json::{Value, json};
use slotledger_ledger::Operation;

use crate::{
    fixture::create_reverse,
    valley::{Valley, create_count, create_late_issue, create_movement, create_open_count, merge_fields},
};

/// Returns a valley in which depot 6 has `quantity` left.
fn create_valley(quantity: u64) -> Valley {
    let mut valley = Valley::new();
    valley.apply_request(6, create_movement(quantity as i64 - 100_000));
    valley.apply_request(1, json!({"kind": "receive", "item": "diesel", "quantity": 1}));
    valley.fixture.suspend_depots(&[6]).unwrap();
    valley
}

#[test]
fn move_behind_a_count_with_unbooked_documents_needs_a_statement() {
    for (quantity, day_count) in [(5, 0), (90_000, 0), (90_000, 8)] {
        let mut valley = create_valley(quantity);
        let count = valley.apply_request(1, create_open_count(100_000 + quantity));
        let beans = valley.fixture.get_stock(1, "beans");
        valley.apply_request(1, merge_fields(create_count(beans), json!({"item": "beans"})));
        valley.fixture.report_day(day_count);
        let error = valley.clone().move_stock(6, 1, Value::Null).unwrap_err();
        assert!(error.contains(&format!("entry {count}")) && error.contains("--is-counted"), "{error}");
        for (statement, expected_stocks) in [
            (json!({"is_counted": true}), [100_000 + quantity, 2 * beans]),
            (json!({"is_counted": false}), [100_000 + 2 * quantity, 2 * beans]),
            (json!({"is_counted": true, "items": ["beans"]}), [100_000 + 2 * quantity, beans]),
        ] {
            let mut valley = valley.clone();
            valley.move_stock(6, 1, statement).unwrap();
            assert_eq!(["rice", "beans"].map(|item| valley.fixture.get_stock(1, item)), expected_stocks);
            assert_eq!(valley.get_rice(6), 0);
        }
    }
}

#[test]
fn statement_covers_no_count_that_follows_its_proposal() {
    let mut valley = create_valley(5000);
    let end_sequence = valley.apply_request(1, create_open_count(100_000)) + 1;
    let statement = json!({"is_counted": false, "end_sequence": end_sequence});
    valley.apply_request(1, merge_fields(create_movement(-1), json!({"occurred_on": "now"})));
    valley.clone().move_stock(6, 1, statement.clone()).unwrap();
    let count = valley.apply_request(1, create_open_count(104_999));
    let error = valley.move_stock(6, 1, statement).unwrap_err();
    assert!(error.contains(&format!("entry {count}")) && error.contains("--is-counted"), "{error}");
    valley.move_stock(6, 1, json!({"is_counted": true})).unwrap();
    assert_eq!(valley.get_rice(1), 104_999);
}

#[test]
fn move_behind_a_complete_count_applies_whatever_that_has_found() {
    for quantity in [100_005, 190_000, 50_000] {
        let mut valley = create_valley(90_000);
        valley.apply_request(1, create_count(quantity));
        valley.move_stock(6, 1, Value::Null).unwrap();
        assert_eq!(valley.get_rice(1), quantity + 90_000);
    }
}

#[test]
fn move_between_a_cut_off_and_its_count_is_an_undated_arrival() {
    let mut valley = create_valley(5000);
    let cut_offs = [valley.open_sheet(1), json!({"book_quantity": valley.get_rice(1)})];
    valley.apply_request(1, create_movement(-1));
    valley.move_stock(6, 1, Value::Null).unwrap();
    valley.apply_request(1, create_movement(-2));
    for cut_off in cut_offs {
        let mut count = merge_fields(create_count(99_000), cut_off.clone());
        if cut_off.get("book_quantity").is_some() {
            count = valley.add_answer(1, count, "counted_entries", 1);
        }
        assert_eq!(valley.compute_stock(1, count), 103_997);
        let count =
            merge_fields(merge_fields(create_open_count(105_000), cut_off), json!({"uncounted_sequences": [1, 2]}));
        assert_eq!(valley.list_answered_stocks(1, &count, "counted_entries"), [104_997, 109_997]);
    }
    assert_eq!(
        valley.compute_stock(1, merge_fields(create_count(104_990), json!({"book_quantity": 104_997}))),
        104_990
    );
    assert_eq!(valley.compute_stock(1, create_open_count(104_990)), 104_990);
}

#[test]
fn sheet_that_may_have_been_opened_before_or_after_a_move_asks() {
    let mut valley = create_valley(5000);
    valley.move_stock(6, 1, Value::Null).unwrap();
    let count = merge_fields(create_count(100_000), valley.open_sheet(1));
    assert_eq!(valley.list_answered_stocks(1, &count, "counted_entries"), [100_000, 105_000]);
    let count = merge_fields(create_count(100_000), json!({"counted_on": "2027-03-01"}));
    assert_eq!(valley.list_answered_stocks(1, &count, "counted_entries"), [100_000, 105_000]);

    let mut valley = create_valley(5000);
    valley.queue_request(1, create_movement(1));
    let count = merge_fields(create_count(100_000), valley.open_sheet(1));
    valley.move_stock(6, 1, Value::Null).unwrap();
    valley.commit_queue(1);
    assert_eq!(valley.list_answered_stocks(1, &count, "counted_entries"), [100_000, 105_000]);
}

#[test]
fn count_that_is_pending_during_a_move_keeps_it_or_is_rejected() {
    for cut_off in [json!({}), json!({"after_sequence": 0}), json!({"book_quantity": 100_000})] {
        for (count, expected) in
            [(create_count(99_990), ("applied", 104_990)), (create_open_count(105_000), ("answer_required", 105_000))]
        {
            let mut valley = create_valley(5000);
            valley.queue_request(1, merge_fields(count, cut_off.clone()));
            valley.move_stock(6, 1, Value::Null).unwrap();
            assert_eq!((valley.commit_last_entry(1), valley.get_rice(1)), expected);
        }
    }
}

#[test]
fn move_is_a_count_of_zero_at_its_source() {
    let mut valley = Valley::new();
    let write_off = valley.apply_request(6, create_movement(-50));
    let count = merge_fields(create_count(99_940), valley.open_sheet(6));
    let mut pending_valley = valley.clone();
    pending_valley.queue_request(6, create_count(99_940));
    for valley in [&mut valley, &mut pending_valley] {
        valley.fixture.advance_days(1);
        valley.fixture.suspend_depots(&[6]).unwrap();
        valley.move_stock(6, 1, Value::Null).unwrap();
        valley.resume_depot(6);
    }
    assert_eq!((pending_valley.commit_last_entry(6), pending_valley.get_rice(6)), ("superseded_count", 0));
    assert_eq!(valley.get_refusal(6, &count), "superseded_count");
    assert_eq!(valley.compute_stock(6, create_late_issue(50, "2027-03-01")), 0);
    assert_eq!(valley.list_answered_stocks(6, &create_reverse(write_off), "counted_reversal"), [0, 50]);
    assert_eq!(valley.list_answered_stocks(6, &create_movement(900), "counted_goods"), [0, 900]);
    valley.apply_request(6, create_count(10));
    let sequence = valley.apply_request(6, create_movement(900));
    assert_eq!(valley.compute_stock(6, create_reverse(sequence)), 10);
}

#[test]
fn no_sender_evicts_a_move_from_the_count_at_its_destination() {
    let mut valley = create_valley(5000);
    let count = merge_fields(create_count(99_000), valley.open_sheet(1));
    valley.apply_request(1, create_movement(-1));
    valley.move_stock(6, 1, Value::Null).unwrap();
    valley.cancel_waybills(2, 1, 300);
    assert_eq!(valley.compute_stock(1, count), 103_999);
}

#[test]
fn search_for_a_figure_passes_a_move_whichever_depot_has_submitted_it() {
    for submitting_depot in [0, 1] {
        let mut valley = create_valley(5000);
        let mut counts = Vec::new();
        for step in 0..3 {
            let stock = valley.get_rice(1);
            counts.push(merge_fields(create_count(stock - 3), json!({"book_quantity": stock})));
            valley.apply_request(1, create_movement(-5));
            if step == 1 {
                let proposal = valley.fixture.create_proposal(Operation::MoveStock { from: 6, to: 1 });
                for request in valley.fixture.sign_proposal(proposal, &[0, 1]).to_requests().unwrap() {
                    valley.queue_request(submitting_depot, json!(request));
                }
                assert_eq!(valley.commit_last_entry(submitting_depot), "applied");
                valley.apply_request(1, create_movement(-5));
            }
        }
        for count in counts {
            assert_eq!(valley.compute_stock(1, valley.add_answer(1, count, "counted_entries", 1)), 104_977);
        }
    }
}

#[test]
fn reversal_of_an_entry_between_two_moves_asks_only_about_the_second() {
    let mut valley = create_valley(5000);
    valley.move_stock(6, 1, Value::Null).unwrap();
    valley.resume_depot(6);
    valley.apply_request(6, merge_fields(create_movement(900), json!({"occurred_on": "now"})));
    let write_off = valley.apply_request(6, merge_fields(create_movement(-100), json!({"occurred_on": "now"})));
    assert_eq!(valley.compute_stock(6, create_reverse(write_off)), 900);
    valley.fixture.suspend_depots(&[6]).unwrap();
    valley.move_stock(6, 1, Value::Null).unwrap();
    valley.resume_depot(6);
    assert_eq!(valley.list_answered_stocks(6, &create_reverse(write_off), "counted_reversal"), [0, 100]);
}
