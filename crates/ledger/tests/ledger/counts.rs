//! Late documents and reversals behind a count. Each depot starts with 100,000 kg of rice on 1 March.

use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_ledger::{EncodedEntry, MovementKind};

use crate::{
    fixture::{count_applied, create_issue, create_lot_receive, create_reverse, create_transfer},
    valley::{
        Valley, create_count, create_late_issue, create_lot_count, create_movement, create_open_count, merge_fields,
    },
};

fn add_time(request: Value, occurred_on: &str) -> Value {
    merge_fields(request, json!({"occurred_on": occurred_on}))
}

/// Returns a request of each kind that takes `occurred_on`, with its change of the stock. Depot 1 has sent 500 kg.
fn list_movements() -> [(Value, i64); 7] {
    [
        (create_movement(500), 500),
        (json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1}), 500),
        (
            json!({"kind": "confirm", "lines": [{"item": "rice", "quantity": 500}], "counterparty": 1, "waybill": 0}),
            500,
        ),
        (create_movement(-250), -250),
        (create_transfer(250, 2), -250),
        (json!({"kind": "issue", "item": "rice", "quantity": 250, "recipient": "clinic-1"}), -250),
        (create_issue(7, 25), -25),
    ]
}

/// Returns the valley on 3 March, after depot 0 has submitted `count` on 2 March.
fn create_counted_valley(count: Value) -> Valley {
    let mut valley = Valley::new();
    valley.apply_request(1, create_transfer(500, 0));
    valley.fixture.advance_days(1);
    valley.apply_request(0, count);
    valley.fixture.advance_days(1);
    valley
}

#[test]
fn count_asks_for_unbooked_documents_and_lists_the_open_waybills() {
    let mut valley = Valley::new();
    valley.apply_request(1, merge_fields(create_transfer(500, 0), json!({"reference": "WB-41"})));
    valley.apply_request(0, create_transfer(5, 2));
    let count = json!({"kind": "count", "item": "rice", "quantity": 99_000});
    let question = valley.get_question(0, &count, "unbooked_documents");
    assert!(question.text.ends_with("Not confirmed yet: waybill 0 (WB-41) from depot 1."), "{}", question.text);
    assert_eq!(valley.list_answered_stocks(0, &count, "unbooked_documents"), [99_000; 2]);
}

#[test]
fn date_decides_whatever_the_count_has_found_or_stated() {
    for quantity in [100_000, 99_999, 100_200, 100_500, 150_000, 600] {
        for count in [create_count(quantity), create_open_count(quantity)] {
            let valley = create_counted_valley(count);
            for (request, change) in list_movements() {
                let stocks = ["2027-03-01", "2027-03-03", "now"]
                    .map(|time| valley.compute_stock(0, add_time(request.clone(), time)));
                let later_stock = quantity.strict_add_signed(change);
                assert_eq!(stocks, [quantity, later_stock, later_stock], "{request}");
                let stocks = valley.list_answered_stocks(0, &add_time(request, "2027-03-02"), "counted_goods");
                assert_eq!(stocks, [quantity, later_stock]);
            }
            let stocks = ["2027-03-01", "2027-03-03"].map(|date| valley.compute_stock(0, create_late_issue(50, date)));
            assert_eq!(stocks, [quantity, quantity - 50]);
            let stocks = valley.list_answered_stocks(0, &create_late_issue(50, "2027-03-02"), "counted_goods");
            assert_eq!(stocks, [quantity, quantity - 50]);
        }
    }
}

#[test]
fn undated_entry_asks_only_while_the_last_count_has_unbooked_documents() {
    for (request, change) in list_movements() {
        let (request, later_stock) = (add_time(request, "unknown"), 100_200u64.strict_add_signed(change));
        let mut valley = create_counted_valley(create_open_count(100_200));
        valley.fixture.advance_days(20);
        assert_eq!(valley.list_answered_stocks(0, &request, "counted_goods"), [100_200, later_stock]);
        valley.apply_request(0, create_count(100_200));
        assert_eq!(valley.compute_stock(0, request.clone()), later_stock);
        assert_eq!(valley.compute_stock(0, merge_fields(request, json!({"is_counted": true}))), 100_200);
    }
    assert_eq!(create_counted_valley(create_open_count(100_200)).compute_stock(0, create_issue(1, 5)), 100_195);
}

#[test]
fn date_wins_over_is_counted_but_not_over_ignore_later_counts() {
    let valley = create_counted_valley(create_open_count(99_950));
    for (date, fields, expected_stock) in [
        ("2027-03-01", json!({"is_counted": false}), 99_950),
        ("2027-03-03", json!({"is_counted": true}), 99_900),
        ("2027-03-01", json!({"ignore_later_counts": true}), 99_900),
        ("2027-03-02", json!({"ignore_later_counts": true}), 99_900),
        ("2027-03-02", json!({"after_sequence": 1}), 99_900),
    ] {
        assert_eq!(valley.compute_stock(0, merge_fields(create_late_issue(50, date), fields)), expected_stock);
    }
    valley.get_question(
        0,
        &merge_fields(create_late_issue(50, "2027-03-02"), json!({"after_sequence": 0})),
        "counted_goods",
    );
}

#[test]
fn reclassified_entry_changes_allowances_waybills_and_movements_but_not_the_stock() {
    let mut valley = create_counted_valley(create_count(0));
    valley.apply_request(0, create_late_issue(50, "2027-03-01"));
    assert_eq!(valley.fixture.get_rice_allowance(1).used, 50);
    valley.apply_request(0, add_time(create_transfer(300, 2), "2027-03-01"));
    valley.apply_request(2, json!({"kind": "confirm", "item": "rice", "quantity": 300, "counterparty": 0}));
    let receipt = json!({"occurred_on": "2027-03-01", "supplier": " WFP ", "reference": "DN-7"});
    let entry = valley.prepare_entry(0, &merge_fields(create_movement(1000), receipt)).unwrap();
    let description = json!(valley.fixture.ledger.describe_entry(&entry));
    assert_eq!(
        description,
        merge_fields(
            create_movement(1000),
            json!({"occurred_on": "2027-03-01", "supplier": "WFP", "reference": "DN-7"})
        )
    );
    assert_eq!(entry.get_occurred_on(), Some(valley.fixture.get_date(0)));
    valley.queue_entry(0, entry);
    let movements = Vec::from_iter(valley.commit_queue(0).movements.into_iter().map(|it| (it.kind, it.quantity)));
    assert_eq!(movements, [(MovementKind::Receive, 1000), (MovementKind::CountAdjustment, -1000)]);
    assert_eq!([0, 2].map(|depot| valley.get_rice(depot)), [0, 100_300]);
}

#[test]
fn receipt_that_a_count_has_seen_keeps_the_issues_since() {
    let mut valley = create_counted_valley(create_open_count(101_000));
    valley.apply_request(0, create_issue(1, 20));
    assert_eq!(valley.list_answered_stocks(0, &create_movement(1000), "counted_goods"), [100_980, 101_980]);
}

#[test]
fn future_date_is_refused_and_an_earlier_ration_period_is_rejected() {
    let mut valley = Valley::new();
    assert_eq!(valley.get_refusal(0, &add_time(create_movement(5), "2027-03-02")), "future_date");
    assert_eq!(
        valley.get_refusal(0, &merge_fields(create_count(5), json!({"counted_on": "2027-03-02"}))),
        "future_date"
    );
    valley.fixture.advance_days(31);
    valley.queue_request(0, add_time(create_issue(1, 5), "2027-03-02"));
    assert_eq!(valley.commit_last_entry(0), "earlier_period");
}

#[test]
fn pending_count_is_ordered_like_a_committed_one() {
    let mut valley = Valley::new();
    valley.fixture.advance_days(1);
    valley.queue_request(0, create_open_count(99_990));
    assert_eq!(valley.compute_stock(0, create_late_issue(10, "2027-03-01")), 99_990);
    assert_eq!(valley.list_answered_stocks(0, &create_movement(-10), "counted_goods"), [99_990, 99_980]);
    valley.queue_request(0, create_reverse(1));
    assert_eq!(valley.compute_stock(0, create_movement(-10)), 99_990);
}

#[test]
fn count_that_waits_across_midnight_may_be_of_either_date() {
    let mut valley = Valley::new();
    valley.queue_request(0, create_count(99_980));
    valley.fixture.advance_days(1);
    valley.commit_queue(0);
    for date in ["2027-03-01", "2027-03-02"] {
        assert_eq!(valley.list_answered_stocks(0, &create_late_issue(20, date), "counted_goods"), [99_980, 99_960]);
    }
}

#[test]
fn count_takes_the_ledgers_date_and_follows_its_correction() {
    let mut valley = Valley::new();
    valley.fixture.report_date(0..1, "2027-05-01");
    valley.apply_request(0, create_count(99_990));
    valley.fixture.advance_days(2);
    assert_eq!(valley.compute_stock(0, create_late_issue(10, "2027-03-02")), 99_980);

    let mut valley = Valley::new();
    valley.fixture.set_day(60);
    valley.apply_request(0, create_count(99_990));
    valley.fixture.set_day(1);
    valley.fixture.report_day(1);
    valley.fixture.advance_days(2);
    valley.get_question(0, &create_late_issue(20, "2027-03-02"), "counted_goods");
    assert_eq!(valley.compute_stock(0, create_late_issue(20, "2027-03-03")), 99_970);
}

#[test]
fn lines_with_different_counts_are_answered_one_by_one() {
    let mut valley = Valley::new();
    let lines = json!(["rice", "beans", "diesel"].map(|item| json!({"item": item, "quantity": 100})));
    let old_stocks = ["rice", "beans", "diesel"].map(|item| valley.fixture.get_stock(0, item));
    valley.apply_request(1, json!({"kind": "transfer", "lines": lines, "counterparty": 0}));
    for (item, quantity, is_open) in
        [("rice", old_stocks[0] + 100, true), ("beans", old_stocks[1], true), ("diesel", old_stocks[2], false)]
    {
        valley.apply_request(
            0,
            json!({"kind": "count", "item": item, "quantity": quantity, "has_unbooked_documents": is_open}),
        );
    }
    let confirmation = json!({"kind": "confirm", "lines": lines, "counterparty": 1, "waybill": 0});
    let question = valley.get_question(0, &confirmation, "counted_goods");
    assert!(
        question.text.contains("count 0 of 1 March") && question.text.contains("count 1 of 1 March"),
        "{question:?}"
    );
    assert!(!question.text.to_lowercase().contains("diesel"), "{}", question.text);
    // All were counted; or the rice was, and then the beans were not.
    for (answer_indexes, changes) in [(&[0][..], [100, 0, 100]), (&[2, 1], [100, 100, 100]), (&[3, 0], [200, 0, 100])] {
        let (mut valley, mut request) = (valley.clone(), confirmation.clone());
        for &index in answer_indexes {
            request = valley.add_answer(0, request, "counted_goods", index);
        }
        valley.apply_request(0, request);
        let stocks = ["rice", "beans", "diesel"].map(|item| valley.fixture.get_stock(0, item));
        assert_eq!([0, 1, 2].map(|index| stocks[index] - old_stocks[index]), changes);
    }
}

#[test]
fn reversal_asks_behind_every_count_of_its_goods() {
    for (request, change) in [(create_transfer(500, 1), -500), (create_issue(1, 50), -50), (create_movement(900), 900)]
    {
        // A matching count may hide two errors that cancel.
        for difference in [-400, -1, 0, 2, 400] {
            let (mut valley, quantity) = (Valley::new(), 100_000u64.strict_add_signed(change + difference));
            valley.apply_request(0, request.clone());
            valley.apply_request(0, merge_fields(create_count(quantity), json!({"reason_code": "found"})));
            let stocks = [quantity, quantity.strict_add_signed(-change)];
            assert_eq!(valley.list_answered_stocks(0, &create_reverse(0), "counted_reversal"), stocks);
            assert_eq!(
                valley.compute_stock(0, merge_fields(create_reverse(0), json!({"ignore_later_counts": true}))),
                stocks[1]
            );
        }
    }
}

#[test]
fn senders_return_asks_behind_a_count_of_its_waybill_unless_its_date_decides() {
    let request = json!({"kind": "return", "waybill": 0});
    for quantity in [99_498, 99_500, 100_000] {
        let mut valley = Valley::new();
        valley.apply_request(0, create_transfer(500, 1));
        valley.apply_request(1, json!({"kind": "confirm", "item": "rice", "quantity": 98, "counterparty": 0}));
        valley.fixture.advance_days(1);
        valley.apply_request(0, create_count(quantity));
        assert_eq!(valley.list_answered_stocks(0, &request, "counted_reversal"), [quantity, quantity + 402]);
        let stocks = ["2027-03-01", "now"].map(|time| valley.compute_stock(0, add_time(request.clone(), time)));
        assert_eq!(stocks, [quantity, quantity + 402]);
    }
}

#[test]
fn reversal_of_a_later_entry_or_of_another_lot_needs_no_answer() {
    let mut valley = Valley::new();
    valley.apply_request(0, create_open_count(99_000));
    let issue = valley.apply_request(0, create_issue(1, 50));
    assert_eq!(valley.compute_stock(0, create_reverse(issue)), 99_000);
    assert_eq!(valley.compute_stock(0, merge_fields(create_reverse(issue), json!({"is_counted": true}))), 99_000);

    valley.apply_request(0, create_lot_receive("A", Some("2028-01-01")));
    let transfer =
        valley.apply_request(0, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 5, "counterparty": 1}));
    (0..50).for_each(|_| _ = valley.apply_request(0, create_lot_count("B", 5, true)));
    valley.apply_request(0, create_reverse(transfer));
    assert_eq!(valley.fixture.list_lots(0), ["A 10", "B 5"]);
}

#[test]
fn reversal_of_a_reclassified_entry_asks_too() {
    for request in [create_late_issue(50, "2027-03-01"), add_time(create_transfer(50, 2), "2027-03-01")] {
        let mut valley = create_counted_valley(create_count(99_950));
        let sequence = valley.apply_request(0, request);
        assert_eq!(valley.list_answered_stocks(0, &create_reverse(sequence), "counted_reversal"), [99_950, 100_000]);
    }
}

#[test]
fn undated_replacement_of_an_entry_that_the_count_has_corrected_asks() {
    for (request, change) in list_movements() {
        let (request, later_stock) = (add_time(request, "unknown"), 100_200u64.strict_add_signed(change));
        for correction in [create_reverse(0), json!({"kind": "return", "waybill": 0})] {
            let mut valley = Valley::new();
            valley.apply_request(1, create_transfer(500, 0));
            valley.apply_request(0, create_transfer(900, 2));
            valley.apply_request(0, create_count(100_200));
            valley.apply_request(0, valley.add_answer(0, correction, "counted_reversal", 0));
            assert_eq!(valley.list_answered_stocks(0, &request, "counted_goods"), [100_200, later_stock]);
            assert_eq!(valley.compute_stock(0, add_time(request.clone(), "now")), later_stock);
            valley.apply_request(0, create_count(100_200));
            assert_eq!(valley.compute_stock(0, request.clone()), later_stock);
        }
    }
}

#[test]
fn undated_entry_does_not_ask_after_a_reversal_that_changed_the_stock_or_undid_a_count() {
    let mut valley = Valley::new();
    let receipt = valley.apply_request(0, create_movement(900));
    let replaced_count = valley.apply_request(0, create_count(10_900));
    valley.apply_request(0, create_count(100_900));
    valley.apply_request(0, create_reverse(replaced_count));
    valley.apply_request(0, valley.add_answer(0, create_reverse(receipt), "counted_reversal", 1));
    assert_eq!(valley.compute_stock(0, create_movement(900)), 100_900);
}

#[test]
fn counts_of_other_lots_evict_no_evidence() {
    let mut valley = Valley::new();
    let receipts = ["A", "B"].map(|lot| valley.apply_request(0, create_lot_receive(lot, Some("2029-01-01"))));
    valley.apply_request(0, create_lot_count("A", 12, false));
    valley.apply_request(0, create_lot_count("B", 0, false));
    for index in 0..120 {
        [5, 0]
            .into_iter()
            .for_each(|quantity| _ = valley.apply_request(0, create_lot_count(&format!("C{index}"), quantity, false)));
        receipts
            .into_iter()
            .for_each(|sequence| _ = valley.get_question(0, &create_reverse(sequence), "counted_reversal"));
    }
}

#[test]
fn counts_that_are_reversed_in_turn_restore_the_earlier_ones() {
    let mut valley = Valley::new();
    let issue = valley.apply_request(0, create_issue(1, 10));
    let counts = Vec::from_iter((0..20).map(|index| valley.apply_request(0, create_count(99_900 - index))));
    for count in counts.into_iter().rev() {
        valley.get_question(0, &create_reverse(issue), "counted_reversal");
        valley.apply_request(0, create_reverse(count));
    }
    assert_eq!(valley.compute_stock(0, create_late_issue(10, "2027-03-01")), 99_980);
    assert_eq!(valley.compute_stock(0, create_reverse(issue)), 100_000);
}

#[test]
fn reversal_of_a_replaced_count_keeps_the_stock_of_the_later_one() {
    for (first_quantity, later_quantity) in [(99_900, 99_900), (9_990, 99_900), (100_000, 99_900)] {
        let mut valley = Valley::new();
        let counts = [first_quantity, later_quantity].map(|quantity| valley.apply_request(0, create_count(quantity)));
        valley.apply_request(0, create_reverse(counts[0]));
        assert_eq!(valley.get_rice(0), later_quantity);
        valley.queue_request(0, create_reverse(counts[1]));
        assert_eq!(valley.commit_last_entry(0), "irreversible_count");
    }
}

#[test]
fn count_is_irreversible_once_an_entry_rests_on_it() {
    let mut valley = create_counted_valley(create_count(99_950));
    let count = valley.fixture.ledger.get_next_sequence(0) - 2;
    assert_eq!(valley.compute_stock(0, create_reverse(count)), 100_000);
    valley.apply_request(0, create_late_issue(50, "2027-03-01"));
    valley.queue_request(0, create_reverse(count));
    assert_eq!((valley.commit_last_entry(0), valley.get_rice(0)), ("irreversible_count", 99_950));
}

#[test]
fn entry_that_needs_an_answer_in_its_block_is_rejected_and_leaves_no_trace() {
    let mut valley = Valley::new();
    valley.apply_request(0, create_open_count(99_950));
    valley.fixture.assert_rejected(0, create_late_issue(50, "2027-03-01"), "answer_required");
    valley.fixture.assert_rejected(0, create_transfer(50, 1), "answer_required");
    assert_eq!(valley.fixture.get_rice_allowance(1).used, 0);
    assert_eq!(valley.compute_stock(0, create_reverse(0)), 100_000);
}

#[test]
fn lot_that_is_new_to_the_depot_is_counted_before_its_documents() {
    let mut valley = Valley::new();
    valley.apply_request(0, create_lot_count("A", 10, true));
    valley.apply_request(0, create_lot_count("B", 0, true));
    let write_off = json!({"kind": "write_off", "item": "amoxicillin", "lot": "B", "quantity": 10});
    for request in [write_off, create_lot_receive("A", None), create_lot_receive("B", Some("2029-01-01"))] {
        valley.apply_request(0, valley.add_answer(0, request, "counted_goods", 0));
        assert_eq!(valley.fixture.list_lots(0), ["A 10"]);
    }
}

#[test]
fn count_never_ignores_its_expiry_date() {
    let mut valley = Valley::new();
    valley.apply_request(0, create_lot_receive("A", Some("2028-01-01")));
    valley.queue_request(0, create_lot_count("A", 9, false));
    assert_eq!(valley.commit_last_entry(0), "expiry_mismatch");
    valley.queue_request(0, merge_fields(create_count(9), json!({"expires_on": "2029-01-01"})));
    assert_eq!(valley.commit_last_entry(0), "lot_not_tracked");
}

#[test]
fn count_cannot_name_one_of_two_expiry_dates() {
    let mut valley = Valley::new();
    valley.apply_request(0, create_lot_receive("A", Some("2028-01-01")));
    valley.apply_request(1, create_lot_receive("A", Some("2029-01-01")));
    valley.apply_request(1, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 10, "counterparty": 0}));
    valley.apply_request(0, json!({"kind": "confirm", "item": "amoxicillin", "quantity": 10, "counterparty": 1}));
    valley.queue_request(0, create_lot_count("A", 9, false));
    assert_eq!(valley.commit_last_entry(0), "several_expiry_dates");
    valley.apply_request(0, merge_fields(create_lot_count("A", 19, false), json!({"expires_on": null})));
    assert_eq!(valley.fixture.list_lots(0), ["A 9", "A 10"]);
}

#[test]
fn facts_cost_bytes_only_on_late_entries_and_counts() {
    let mut valley = create_counted_valley(create_open_count(99_000));
    let sheet = valley.open_sheet(0);
    valley.apply_request(0, create_issue(1, 5));
    for (request, expected_size) in [
        (create_issue(2, 5), 0),
        (add_time(create_issue(2, 5), "now"), 0),
        (add_time(create_movement(5), "now"), 1),
        (add_time(create_movement(5), "2027-03-01"), 3),
        (merge_fields(create_movement(5), json!({"occurred_on": "2027-03-02", "is_counted": true})), 4),
        (create_count(98_990), 5),
        (merge_fields(create_count(98_990), sheet), 9),
    ] {
        let entry = valley.prepare_entry(0, &request).unwrap();
        assert_eq!(entry.as_bytes().len() - entry.to_content().as_bytes().len(), expected_size, "{request}");
        assert_eq!(entry.to_content(), valley.fixture.resolve_request(request).to_content());
    }
}

#[test]
fn arbitrary_facts_keep_the_stock_equal_to_the_sum_of_its_movements() {
    let (mut rng, mut valley) = (ChaCha8Rng::seed_from_u64(0), Valley::new());
    let (mut stock, mut applied_count) = (valley.get_rice(0) as i64, 0);
    while applied_count < 3000 {
        let sequence = valley.get_next_sequence(0).saturating_sub(rng.random_range(0..9));
        let requests =
            [create_count(100_000), create_reverse(sequence), json!({"kind": "return", "waybill": sequence})];
        let request =
            requests.into_iter().chain(list_movements().map(|(request, _)| request)).choose(&mut rng).unwrap();
        let body = valley.fixture.resolve_request(request).to_content();
        // The prefix ends wherever its fields do, so each of its lengths is tried.
        let mut prefix: [u8; 40] =
            std::array::from_fn(|_| rng.random::<u8>() | rng.random::<u8>() & rng.random::<u8>());
        prefix[0] = 0xf0 | prefix[0] & 7;
        let parse_entry = |length| EncodedEntry::from_bytes(&[&prefix[..length], body.as_bytes()].concat()).ok();
        let Some(entry) = (1..prefix.len()).find_map(parse_entry) else { continue };
        valley.queue_entry(0, entry);
        let execution = valley.commit_queue(0);
        stock += execution.movements.iter().filter(|it| it.item == 0).map(|it| it.quantity).sum::<i64>();
        applied_count += count_applied(&execution);
        assert_eq!(valley.get_rice(0) as i64, stock);
    }
}
