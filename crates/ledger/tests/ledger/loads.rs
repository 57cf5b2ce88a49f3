//! A load that its receiver may have counted without confirming it. Depot 1 sends 500 kg of rice to depot 0.

use serde_json::{Value, json};

use crate::{
    fixture::{create_lot_receive, create_reverse, create_transfer},
    valley::{Valley, create_count, create_lot_count, create_open_count, merge_fields},
};

fn create_valley() -> Valley {
    create_valley_with_rules(slotledger_ledger::RULE_VERSION)
}

fn create_valley_with_rules(rule_version: u32) -> Valley {
    let mut valley = Valley::with_rule_version(rule_version);
    valley.apply_request(1, create_transfer(500, 0));
    valley
}

fn create_receivers_return() -> Value {
    json!({"kind": "return", "waybill": 0, "counterparty": 1})
}

fn list_senders_requests() -> [Value; 2] {
    [json!({"kind": "return", "waybill": 0}), create_reverse(0)]
}

/// Returns valleys in which depot 0's last count of `quantity` may include the load.
fn list_counted_valleys(quantity: u64) -> Vec<Valley> {
    let opening_count = merge_fields(create_count(quantity), json!({"reason_code": "opening"}));
    let histories =
        [vec![create_count(quantity)], vec![opening_count; 9], vec![create_count(100_500), create_count(quantity)]];
    let mut valleys = Vec::from_iter(histories.map(|counts| {
        let mut valley = create_valley();
        counts.into_iter().for_each(|count| _ = valley.apply_request(0, count));
        valley.fixture.advance_days(10);
        valley
    }));
    // The waybill is booked after the count.
    let mut valley = Valley::new();
    valley.apply_request(0, create_open_count(quantity));
    valley.apply_request(1, create_transfer(500, 0));
    valleys.push(valley);
    valleys
}

#[test]
fn receivers_return_takes_a_counted_load_from_the_stock() {
    for quantity in [100_000, 100_200, 100_500, 104_500] {
        for mut valley in list_counted_valleys(quantity) {
            let stocks = valley.list_answered_stocks(0, &create_receivers_return(), "counted_load");
            assert_eq!(stocks, [quantity - 500, quantity]);
            let sequence = valley.apply_request(0, valley.add_answer(0, create_receivers_return(), "counted_load", 0));
            assert_eq!(valley.compute_stock(0, create_reverse(sequence)), quantity);
            let confirmation = json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 0});
            assert_eq!(valley.compute_stock(1, confirmation), 100_000);
        }
    }
}

#[test]
fn sender_takes_back_only_a_load_that_the_receiver_has_not_counted() {
    for quantity in [100_000, 100_200, 100_500, 104_500] {
        for (valley, request) in
            list_counted_valleys(quantity).iter().flat_map(|it| list_senders_requests().map(|request| (it, request)))
        {
            let [counted, uncounted] =
                [0, 1].map(|index| valley.add_answer(1, request.clone(), "counted_by_receiver", index));
            assert_eq!(valley.get_refusal(1, &counted), "load_counted");
            assert_eq!(valley.compute_stock(1, uncounted), 100_000);
            assert_eq!(
                valley.get_refusal(1, &merge_fields(request.clone(), json!({"is_counted": true}))),
                "load_counted"
            );
            for statement in [json!({"is_counted": false}), json!({"ignore_later_counts": true})] {
                assert_eq!(valley.compute_stock(1, merge_fields(request.clone(), statement)), 100_000);
            }
        }
    }
}

#[test]
fn counts_at_both_depots_ask_in_turn() {
    let mut valley = create_valley();
    valley.apply_request(0, create_count(100_000));
    valley.apply_request(1, create_count(99_999));
    for request in list_senders_requests() {
        valley.get_question(1, &merge_fields(request.clone(), json!({"is_counted": true})), "counted_by_receiver");
        let request = valley.add_answer(1, request, "counted_by_receiver", 1);
        assert_eq!(valley.list_answered_stocks(1, &request, "counted_reversal"), [99_999, 100_499]);
    }
}

#[test]
fn complete_count_before_the_waybill_reversed_count_and_other_goods_need_no_answer() {
    let mut valley = Valley::new();
    valley.apply_request(0, create_count(100_500));
    valley.apply_request(1, create_transfer(500, 0));
    let mistake = valley.apply_request(0, create_open_count(101_000));
    valley.apply_request(0, create_reverse(mistake));
    valley.apply_request(0, merge_fields(create_open_count(100_500), json!({"item": "beans"})));
    assert_eq!(list_senders_requests().map(|request| valley.compute_stock(1, request)), [100_000; 2]);
    assert_eq!(valley.compute_stock(0, create_receivers_return()), 100_500);
}

#[test]
fn load_that_left_before_the_date_of_the_count_needs_no_answer() {
    let mut valley = create_valley();
    valley.fixture.advance_days(1);
    valley.apply_request(0, create_open_count(100_000));
    let time = json!({"occurred_on": "2027-03-01"});
    assert_eq!(valley.compute_stock(0, merge_fields(create_receivers_return(), time.clone())), 100_000);
    assert_eq!(valley.compute_stock(1, merge_fields(json!({"kind": "return", "waybill": 0}), time)), 100_000);
}

#[test]
fn count_after_the_sender_took_the_load_back_asks_if_documents_were_unbooked() {
    for (request, day_count) in list_senders_requests().into_iter().zip([0, 8]) {
        let mut valley = create_valley();
        valley.apply_request(1, request);
        valley.fixture.advance_days(day_count);
        for quantity in [100_200, 100_500, 104_500] {
            let count = merge_fields(create_open_count(quantity), json!({"reason_code": "opening"}));
            assert_eq!(valley.list_answered_stocks(0, &count, "counted_load"), [quantity - 500, quantity]);
        }
        valley.apply_request(0, create_count(100_500));
        assert_eq!(valley.compute_stock(0, create_open_count(101_000)), 101_000);
    }
}

#[test]
fn each_count_that_may_precede_the_senders_return_asks() {
    let mut valley = create_valley();
    valley.apply_request(0, create_transfer(1, 2));
    let counts =
        [valley.open_sheet(0), json!({"book_quantity": 99_999})].map(|it| merge_fields(create_open_count(100_490), it));
    valley.apply_request(1, create_reverse(0));
    valley.apply_request(0, valley.add_answer(0, counts[0].clone(), "counted_load", 1));
    assert_eq!(valley.list_answered_stocks(0, &counts[1], "counted_load"), [99_990, 100_490]);
}

#[test]
fn receivers_return_between_a_cut_off_and_its_count_asks() {
    let mut valley = create_valley();
    valley.apply_request(0, create_transfer(1, 2));
    let count = merge_fields(create_open_count(100_499), valley.open_sheet(0));
    valley.apply_request(0, create_receivers_return());
    assert_eq!(valley.list_answered_stocks(0, &count, "counted_load"), [99_999, 100_499]);
}

#[test]
fn count_and_return_that_are_pending_together_never_both_apply() {
    for (request, is_count_first) in
        list_senders_requests().into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        for has_earlier_count in [false, true] {
            let (mut valley, mut request) = (create_valley(), request.clone());
            if has_earlier_count {
                valley.apply_request(0, create_count(100_000));
                request = valley.add_answer(1, request, "counted_by_receiver", 1);
            }
            valley.queue_request(0, create_open_count(100_500));
            valley.queue_request(1, request);
            let depots = if is_count_first { [0, 1] } else { [1, 0] };
            assert_eq!(depots.map(|depot| valley.commit_last_entry(depot)), ["applied", "answer_required"]);
        }
    }
}

#[test]
fn reversed_return_leaves_no_question() {
    let mut valley = create_valley();
    let sequence = valley.apply_request(1, json!({"kind": "return", "waybill": 0}));
    valley.apply_request(1, create_reverse(sequence));
    valley.apply_request(0, json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1}));
    assert_eq!(valley.compute_stock(0, create_open_count(100_800)), 100_800);
}

#[test]
fn load_is_compared_by_lot() {
    let mut valley = Valley::new();
    valley.apply_request(1, create_lot_receive("A", Some("2029-01-01")));
    let waybill =
        valley.apply_request(1, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 10, "counterparty": 0}));
    valley.apply_request(0, create_lot_count("B", 10, true));
    valley.apply_request(1, create_reverse(waybill));
    valley.apply_request(0, create_lot_count("C", 10, true));
    valley.apply_request(0, valley.add_answer(0, create_lot_count("A", 10, true), "counted_load", 0));
    assert_eq!(valley.fixture.list_lots(0), ["B 10", "C 10"]);
}

#[test]
fn tries_with_and_without_an_answer_have_one_content() {
    let fixture = Valley::new().fixture;
    for request in [create_reverse(0), json!({"kind": "return", "waybill": 0})] {
        for answer in [
            json!({"ignore_later_counts": true}),
            json!({"is_counted": true}),
            json!({"is_counted_by_receiver": false}),
        ] {
            let [entry, other_entry] =
                [request.clone(), merge_fields(request.clone(), answer)].map(|it| fixture.resolve_request(it));
            assert_ne!(entry, other_entry);
            assert_eq!(fixture.ledger.attribute_entry(0, &other_entry, "amina").to_content(), entry);
        }
    }
}

#[test]
fn sender_takes_back_a_load_that_a_departed_receiver_has_counted_under_rule_version_4() {
    for request in list_senders_requests() {
        let mut valley = create_valley_with_rules(4);
        valley.apply_request(0, create_open_count(100_500));
        valley.fixture.suspend_depots(&[0]).unwrap();
        let senders_count = merge_fields(create_count(99_490), valley.open_sheet(1));
        let request = valley.add_answer(1, request, "counted_by_receiver", 0);
        let sequence = valley.apply_request(1, request);
        assert_eq!([0, 1].map(|depot| valley.get_rice(depot)), [100_000; 2]);
        // The receiver's adjustment is no part of the sender's history.
        assert_eq!(valley.list_answered_stocks(1, &senders_count, "counted_entries"), [99_490, 99_990]);
        valley.queue_request(1, create_reverse(sequence));
        assert_eq!(valley.commit_last_entry(1), "not_reversible");
        valley.move_stock(0, 2, Value::Null).unwrap();
        assert_eq!(valley.get_rice(2), 200_000);
    }
}

#[test]
fn departed_receiver_loses_only_the_lines_that_it_has_counted_under_rule_version_4() {
    let mut valley = Valley::with_rule_version(4);
    let beans = valley.fixture.get_stock(0, "beans");
    let lines = json!([{"item": "rice", "quantity": 500}, {"item": "beans", "quantity": 30}]);
    valley.apply_request(1, json!({"kind": "transfer", "counterparty": 0, "lines": lines}));
    valley.apply_request(0, create_count(100_000));
    valley.apply_request(0, merge_fields(create_open_count(beans + 30), json!({"item": "beans"})));
    valley.fixture.suspend_depots(&[0]).unwrap();
    let request = valley.add_answer(1, create_reverse(0), "counted_by_receiver", 3);
    valley.apply_request(1, valley.add_answer(1, request, "counted_by_receiver", 0));
    for depot in [0, 1] {
        assert_eq!(["rice", "beans"].map(|item| valley.fixture.get_stock(depot, item)), [100_000, beans]);
    }
}

#[test]
fn sender_changes_no_stock_of_a_receiver_that_has_resumed_or_was_moved() {
    for is_upgraded in [false, true] {
        let mut valley = create_valley_with_rules(4);
        valley.apply_request(0, create_open_count(100_500));
        valley.fixture.suspend_depots(&[0]).unwrap();
        valley.queue_request(1, valley.add_answer(1, create_reverse(0), "counted_by_receiver", 0));
        if is_upgraded {
            valley.fixture.announce_latest_rules();
        }
        let mut moved_valley = valley.clone();
        valley.resume_depot(0);
        assert_eq!((valley.commit_last_entry(1), valley.get_rice(0)), ("answer_required", 100_500));

        moved_valley.move_stock(0, 2, Value::Null).unwrap();
        assert_eq!(moved_valley.commit_last_entry(1), "load_moved");
        assert_eq!([0, 1, 2].map(|depot| moved_valley.get_rice(depot)), [0, 99_500, 200_500]);
    }
}

#[test]
fn load_that_officers_have_moved_comes_back_only_after_a_count_at_its_destination() {
    for request in list_senders_requests() {
        let mut valley = create_valley();
        valley.apply_request(2, create_count(100_000));
        valley.apply_request(0, create_open_count(100_500));
        valley.fixture.suspend_depots(&[0]).unwrap();
        valley.move_stock(0, 2, Value::Null).unwrap();
        let request = valley.add_answer(1, request, "counted_by_receiver", 0);
        assert_eq!(valley.get_refusal(1, &request), "load_moved");
        let count = valley.apply_request(2, create_count(200_000));
        valley.queue_request(1, request);
        let mut reversed_valley = valley.clone();
        reversed_valley.apply_request(2, create_reverse(count));
        assert_eq!(reversed_valley.commit_last_entry(1), "load_moved");
        assert_eq!(valley.commit_last_entry(1), "applied");
        assert_eq!([0, 1, 2].map(|depot| valley.get_rice(depot)), [0, 100_000, 200_000]);
    }
}

#[test]
fn count_asks_about_a_load_that_another_sender_has_evicted() {
    let mut valley = create_valley();
    let mut pending_valley = valley.clone();
    valley.apply_request(1, create_reverse(0));
    valley.cancel_waybills(2, 0, 64);
    let count = valley.add_answer(0, create_open_count(100_500), "counted_load", 0);
    assert_eq!(valley.get_refusal(0, &count), "cut_off_unknown");
    let count = valley.add_answer(0, create_open_count(100_000), "counted_load", 1);
    assert_eq!(valley.compute_stock(0, count), 100_000);

    pending_valley.queue_request(0, create_open_count(100_500));
    pending_valley.apply_request(1, create_reverse(0));
    pending_valley.cancel_waybills(2, 0, 64);
    assert_eq!(pending_valley.commit_last_entry(0), "answer_required");
}

#[test]
fn confirmation_asks_about_the_sum_of_its_lines_and_only_about_counted_lots() {
    let (mut valley, lines) = (Valley::new(), vec![json!({"item": "rice", "quantity": 200}); 3]);
    valley.apply_request(0, create_open_count(100_600));
    valley.apply_request(1, json!({"kind": "transfer", "lines": lines, "counterparty": 0}));
    let confirmation = json!({"kind": "confirm", "lines": lines, "counterparty": 1, "waybill": 0});
    assert!(valley.get_question(0, &confirmation, "counted_goods").text.contains("600 kg"));
    assert_eq!(valley.list_answered_stocks(0, &confirmation, "counted_goods"), [100_600, 101_200]);

    for lot in ["A", "B"] {
        valley.apply_request(1, create_lot_receive(lot, Some("2029-01-01")));
    }
    valley.apply_request(1, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 20, "counterparty": 0}));
    let confirmation = json!({"kind": "confirm", "item": "amoxicillin", "quantity": 20, "counterparty": 1});
    valley.apply_request(0, create_lot_count("C", 10, true));
    assert!(valley.prepare_entry(0, &confirmation).is_ok());
    valley.apply_request(0, create_lot_count("A", 10, true));
    valley.apply_request(0, valley.add_answer(0, confirmation, "counted_goods", 0));
    assert_eq!(valley.fixture.list_lots(0), ["A 10", "B 10", "C 10"]);
}

#[test]
fn confirmation_whose_waybill_is_pending_at_the_sender_does_not_pass_a_count() {
    let confirmation = json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1});
    for (is_counted, expected) in
        [(None, ("answer_required", 100_500)), (Some(true), ("applied", 100_500)), (Some(false), ("applied", 101_000))]
    {
        let mut valley = Valley::new();
        valley.queue_request(0, create_open_count(100_500));
        valley.queue_request(0, merge_fields(confirmation.clone(), json!({"is_counted": is_counted})));
        valley.apply_request(1, create_transfer(500, 0));
        assert_eq!((valley.commit_last_entry(0), valley.get_rice(0)), expected);
    }
}

#[test]
fn return_of_a_remainder_asks_behind_the_senders_count() {
    let mut valley = create_valley();
    valley.apply_request(0, json!({"kind": "confirm", "item": "rice", "quantity": 498, "counterparty": 1}));
    valley.apply_request(1, create_count(99_502));
    let request = json!({"kind": "return", "waybill": 0});
    assert_eq!(valley.list_answered_stocks(1, &request, "counted_reversal"), [99_502, 99_504]);
}

#[test]
fn false_answer_of_a_sender_leaves_the_stock_of_a_departed_receiver() {
    // A hostile node does not refuse the answer, as no node does under rule version 4.
    let mut valley = create_valley_with_rules(4);
    // The load has never arrived.
    valley.apply_request(0, create_open_count(100_000));
    valley.fixture.suspend_depots(&[0]).unwrap();
    let request = valley.add_answer(1, create_reverse(0), "counted_by_receiver", 0);
    let entry = valley.prepare_entry(1, &request).unwrap();
    valley.fixture.announce_latest_rules();
    assert_eq!(valley.get_refusal(1, &request), "load_at_departed_depot");
    valley.queue_entry(1, entry);
    assert_eq!((valley.commit_last_entry(1), valley.get_rice(0)), ("load_at_departed_depot", 100_000));
    valley.apply_request(1, valley.add_answer(1, create_reverse(0), "counted_by_receiver", 1));
    assert_eq!([0, 1].map(|depot| valley.get_rice(depot)), [100_000; 2]);
}

#[test]
#[should_panic(expected = "known bug: a moved load comes back only after a count")]
fn load_that_officers_have_moved_comes_back_at_once() {
    let mut valley = create_valley();
    valley.apply_request(0, create_open_count(100_500));
    valley.fixture.suspend_depots(&[0]).unwrap();
    valley.move_stock(0, 2, Value::Null).unwrap();
    let request = valley.add_answer(1, create_reverse(0), "counted_by_receiver", 0);
    assert!(valley.prepare_entry(1, &request).is_ok(), "known bug: a moved load comes back only after a count");
}
