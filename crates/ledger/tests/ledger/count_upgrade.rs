//! Counts and documents around the start of rule version 4. Each depot starts with 100,000 kg of rice on 1 March.

use serde_json::{Value, json};
use slotledger_ledger::{PrepareError, RequestError};

use crate::{
    fixture::{create_issue, create_lot_receive, create_reverse, create_transfer},
    valley::{Valley, create_count, create_late_issue, create_movement, merge_fields},
};

fn create_old_count(quantity: u64) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity})
}

fn upgrade_rules(valley: &mut Valley) {
    valley.fixture.announce_latest_rules();
    valley.fixture.commit_entries([]);
}

#[test]
fn document_up_to_the_upgrade_asks_behind_a_count_of_any_earlier_version() {
    for (rule_version, quantity) in [1, 2, 3].into_iter().flat_map(|it| [(it, 99_990), (it, 100_000)]) {
        // The count's date may have lagged, and a matching count may hide two errors.
        let mut valley = Valley::with_rule_version(rule_version);
        valley.apply_unprepared(0, create_old_count(quantity));
        valley.fixture.advance_days(3);
        upgrade_rules(&mut valley);
        valley.fixture.advance_days(1);
        let create_write_off = |date: &str| merge_fields(create_movement(-10), json!({"occurred_on": date}));
        for has_history in [true, false] {
            if !has_history {
                valley.lose_history(0);
            }
            for date in ["2027-03-01", "2027-03-04"] {
                let stocks = valley.list_answered_stocks(0, &create_write_off(date), "counted_goods");
                assert_eq!(stocks, [quantity, quantity - 10], "version {rule_version}");
            }
            assert_eq!(
                [create_write_off("2027-03-05"), create_movement(-10)].map(|it| valley.compute_stock(0, it)),
                [quantity - 10; 2]
            );
        }
    }
}

#[test]
fn document_up_to_the_upgrade_asks_nothing_if_complete_history_shows_no_count() {
    for rule_version in [1, 2, 3] {
        let mut valley = Valley::with_rule_version(rule_version);
        let issue = valley.apply_unprepared(0, create_issue(1, 5));
        valley.apply_unprepared(0, json!({"kind": "count", "item": "diesel", "quantity": 1}));
        upgrade_rules(&mut valley);
        let write_off = merge_fields(create_movement(-10), json!({"occurred_on": "2027-03-01"}));
        assert_eq!(valley.compute_stock(0, write_off.clone()), 99_985);
        assert_eq!(valley.compute_stock(0, merge_fields(write_off.clone(), json!({"is_counted": true}))), 99_985);
        assert_eq!(valley.compute_stock(0, create_reverse(issue)), 100_000);
        valley.lose_history(0);
        // Version 3 has logged every count in the state.
        assert_eq!(valley.prepare_entry(0, &write_off).is_ok(), rule_version == 3);
    }
}

#[test]
fn history_without_movements_shows_counts_but_no_figures() {
    let mut valley = Valley::with_rule_version(1);
    let issue = valley.apply_unprepared(0, create_issue(1, 5));
    let write_off = valley.apply_unprepared(0, json!({"kind": "write_off", "item": "diesel", "quantity": 1}));
    let diesel = valley.fixture.get_stock(0, "diesel");
    valley.apply_unprepared(0, json!({"kind": "count", "item": "diesel", "quantity": diesel}));
    valley.lose_effects(0);
    upgrade_rules(&mut valley);
    assert_eq!(valley.compute_stock(0, create_reverse(issue)), 100_000);
    valley.get_question(0, &create_reverse(write_off), "counted_reversal");
    valley.get_question(0, &merge_fields(create_count(5), json!({"book_quantity": 99_995})), "count_cut_off");
}

#[test]
fn reversal_and_waybill_ask_behind_a_count_of_any_earlier_version() {
    for (rule_version, quantity) in [1, 2, 3].into_iter().flat_map(|it| [(it, 100_450), (it, 99_950)]) {
        let mut valley = Valley::with_rule_version(rule_version);
        valley.apply_unprepared(1, create_transfer(500, 0));
        let issue = valley.apply_unprepared(0, create_issue(1, 50));
        valley.apply_unprepared(0, create_old_count(quantity));
        // These evict the count from the logs of versions 2 and 3.
        for _ in 0..if rule_version > 1 { 5 } else { 0 } {
            let mistake = valley.apply_unprepared(0, create_old_count(10_000));
            valley.apply_unprepared(0, create_reverse(mistake));
        }
        let later_issue = valley.apply_unprepared(0, create_issue(2, 5));
        upgrade_rules(&mut valley);
        let stock = quantity - 5;
        assert_eq!(valley.list_answered_stocks(0, &create_reverse(issue), "counted_reversal"), [stock, stock + 50]);
        assert_eq!(valley.compute_stock(0, create_reverse(later_issue)), quantity);
        let confirmation = json!({"kind": "confirm", "item": "rice", "quantity": 500, "counterparty": 1});
        assert_eq!(valley.list_answered_stocks(0, &confirmation, "counted_goods"), [stock, stock + 500]);
        let request = json!({"kind": "return", "waybill": 0, "counterparty": 1});
        assert_eq!(valley.list_answered_stocks(0, &request, "counted_load"), [stock - 500, stock]);
        valley.get_question(1, &create_reverse(0), "counted_by_receiver");

        let waybill = valley.apply_request(1, create_transfer(7, 0));
        assert_eq!(valley.compute_stock(1, create_reverse(waybill)), 99_500);
        assert_eq!(
            valley.compute_stock(0, merge_fields(confirmation, json!({"quantity": 7, "waybill": waybill}))),
            stock + 7
        );
    }
}

#[test]
fn reversal_does_not_ask_about_a_count_that_was_taken_before_its_target() {
    for rule_version in [1, 2, 3] {
        let mut valley = Valley::with_rule_version(rule_version);
        let [earlier_issue, later_issue] = [1, 2].map(|card| valley.apply_unprepared(0, create_issue(card, 5)));
        valley.apply_unprepared(0, merge_fields(create_old_count(99_900), json!({"book_quantity": 99_995})));
        upgrade_rules(&mut valley);
        valley.apply_request(0, create_issue(3, 1));
        assert_eq!(valley.compute_stock(0, create_reverse(later_issue)), 99_899);
        assert_eq!(
            valley.list_answered_stocks(0, &create_reverse(earlier_issue), "counted_reversal"),
            [99_894, 99_899]
        );
    }
}

#[test]
fn matching_count_of_another_lot_does_not_block_the_reversal_of_a_count() {
    for rule_version in [2, 3] {
        let mut valley = Valley::with_rule_version(rule_version);
        let [mistake, _] = [("A", 1), ("B", 10)].map(|(lot, quantity)| {
            valley.apply_unprepared(0, create_lot_receive(lot, Some("2028-01-01")));
            valley
                .apply_unprepared(0, json!({"kind": "count", "item": "amoxicillin", "quantity": quantity, "lot": lot}))
        });
        upgrade_rules(&mut valley);
        valley.apply_request(0, create_reverse(mistake));
        assert_eq!(valley.fixture.list_lots(0), ["A 10", "B 10"]);
    }
}

#[test]
fn count_that_a_later_one_has_confirmed_keeps_the_stock_when_it_is_reversed() {
    for rule_version in [2, 3] {
        let mut valley = Valley::with_rule_version(rule_version);
        let [first_count, second_count] = [(); 2].map(|()| valley.apply_unprepared(0, create_old_count(99_900)));
        upgrade_rules(&mut valley);
        let mut request = create_reverse(first_count);
        if rule_version == 2 {
            request = valley.add_answer(0, request, "counted_reversal", 0);
        }
        assert_eq!(valley.compute_stock(0, request), 99_900);
        valley.apply_request(0, create_reverse(second_count));
        assert_eq!(valley.compute_stock(0, create_reverse(first_count)), 100_000);
    }
}

#[test]
fn sheet_from_before_a_count_of_an_earlier_version_asks() {
    for rule_version in [1, 2, 3] {
        let mut valley = Valley::with_rule_version(rule_version);
        let count = merge_fields(create_old_count(99_990), json!({"book_quantity": valley.get_rice(0)}));
        valley.apply_unprepared(0, create_movement(-1));
        valley.apply_unprepared(0, count.clone());
        upgrade_rules(&mut valley);
        let count = merge_fields(count, json!({"has_unbooked_documents": false}));
        let count = valley.add_answer(0, count, "newer_count", 0);
        assert_eq!(valley.list_answered_stocks(0, &count, "counted_entries"), [99_990, 99_989]);
        assert_eq!(
            valley.compute_stock(0, merge_fields(create_count(99_980), json!({"book_quantity": 99_989}))),
            99_980
        );
    }
}

#[test]
fn entry_that_is_pending_during_the_upgrade_is_rejected_if_it_needs_an_answer() {
    let mut valley = Valley::with_rule_version(3);
    let issue = valley.apply_unprepared(0, create_issue(1, 5));
    valley.apply_unprepared(0, create_old_count(99_995));
    valley.apply_unprepared(0, create_issue(2, 5));
    for (request, expected) in [
        (create_reverse(issue), ("answer_required", 99_990)),
        (create_late_issue(5, "2027-03-01"), ("answer_required", 99_990)),
        (merge_fields(create_old_count(99_000), json!({"book_quantity": 99_995})), ("answer_required", 99_990)),
        (merge_fields(create_reverse(issue), json!({"ignore_later_counts": true})), ("applied", 99_995)),
        (create_movement(10), ("applied", 100_000)),
        (create_old_count(99_000), ("applied", 99_000)),
    ] {
        let mut valley = valley.clone();
        valley.queue_entry(0, valley.fixture.resolve_request(request));
        upgrade_rules(&mut valley);
        assert_eq!((valley.commit_last_entry(0), valley.get_rice(0)), expected);
    }
}

#[test]
fn ledger_with_earlier_rules_takes_only_what_it_books_correctly() {
    let needs_newer_rules = |valley: &Valley, request: &Value| {
        matches!(valley.prepare_entry(0, request), Err(PrepareError::Request(RequestError::NewerRulesRequired(_, 4))))
    };
    for rule_version in [1, 2, 3] {
        let mut valley = Valley::with_rule_version(rule_version);
        let receipt = merge_fields(create_movement(500), json!({"occurred_on": "2027-03-01", "supplier": "WFP"}));
        valley.apply_request(0, receipt.clone());
        let sheet = valley.open_sheet(0);
        valley.apply_request(0, create_issue(1, 5));
        let count = merge_fields(create_count(100_400), sheet);
        assert!(needs_newer_rules(&valley, &count));
        valley.apply_request(0, merge_fields(count, json!({"book_quantity": 100_500})));
        assert_eq!(valley.get_rice(0), 100_395);
        assert!(needs_newer_rules(&valley, &valley.add_answer(0, receipt.clone(), "counted_goods", 0)));
        assert_eq!(valley.compute_stock(0, valley.add_answer(0, receipt, "counted_goods", 1)), 100_895);
        assert_eq!(valley.compute_stock(0, create_old_count(7)), 7);

        let entry =
            Valley::new().fixture.resolve_request(merge_fields(create_movement(5), json!({"occurred_on": "now"})));
        valley.queue_entry(0, entry);
        assert_eq!(valley.commit_last_entry(0), "newer_rules_required");
    }
}

#[test]
fn reversal_that_ignores_later_counts_needs_rule_version_3() {
    let request = merge_fields(create_reverse(0), json!({"ignore_later_counts": true}));
    let mut valley = Valley::with_rule_version(2);
    valley.apply_request(0, create_issue(1, 50));
    assert!(matches!(valley.prepare_entry(0, &request), Err(PrepareError::Request(_))));
    valley.queue_entry(0, Valley::new().fixture.resolve_request(request));
    assert_eq!(valley.commit_last_entry(0), "newer_rules_required");

    let mut valley = Valley::with_rule_version(3);
    valley.apply_request(0, create_issue(1, 50));
    valley.apply_request(0, create_old_count(99_949));
    assert_eq!(valley.compute_stock(0, valley.add_answer(0, create_reverse(0), "counted_reversal", 1)), 99_999);
}

#[test]
fn reversal_without_history_offers_that_its_target_was_booked_after_the_counting() {
    for (rule_version, change) in [1, 2, 3].into_iter().flat_map(|it| [(it, -70), (it, 70)]) {
        // The store holds 99,960 kg throughout, and the mistake is booked between the counting and the count.
        let mut valley = Valley::with_rule_version(rule_version);
        let mistake = valley.apply_unprepared(0, create_movement(change));
        valley.apply_unprepared(0, merge_fields(create_old_count(99_960), json!({"book_quantity": 100_000})));
        upgrade_rules(&mut valley);
        valley.lose_history(0);
        let answers = valley.get_question(0, &create_reverse(mistake), "counted_reversal").answers;
        let answer = answers.iter().find(|answer| answer.label.contains("after the counting")).unwrap();
        assert_eq!(valley.compute_stock(0, merge_fields(create_reverse(mistake), &answer.fields)), 99_960);
    }
}
