//! Counts that overlap with each other and with reversals.

use serde_json::{Value, json};
use slotledger_ledger::{CountConflict, DepotWeight, Entry};

use crate::depot::Depot;
use crate::fixture::{
    Fixture, count_applied, create_issue, create_lot_receive, create_reverse, create_transfer, parse_date,
};

fn create_count(quantity: u64, book_quantity: Option<u64>) -> Value {
    json!({"kind": "count", "item": "rice", "quantity": quantity, "book_quantity": book_quantity})
}

fn ignore_later_counts(mut request: Value) -> Value {
    request["ignore_later_counts"] = true.into();
    request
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
fn reversal_across_any_count_difference_needs_ignore_later_counts() {
    let receive = json!({"kind": "receive", "item": "rice", "quantity": 900});
    for (request, change) in [(create_transfer(500, 1), -500), (create_issue(1, 50), -50), (receive, 900)] {
        for difference in [-400, -2, 2, 400] {
            let (mut fixture, quantity) = (Fixture::new(), 100_000u64.strict_add_signed(change + difference));
            fixture.assert_applied(0, request.clone());
            fixture.assert_applied(0, create_count(quantity, None));
            assert!(
                fixture.assert_rejected(0, create_reverse(0), "corrected_by_count").contains("ignore_later_counts")
            );
            fixture.assert_applied(0, ignore_later_counts(create_reverse(0)));
            assert_eq!(fixture.get_stock(0, "rice"), quantity.strict_add_signed(-change));
        }
    }
}

#[test]
fn return_across_any_count_difference_needs_ignore_later_counts() {
    let request = json!({"kind": "return", "waybill": 0});
    for quantity in [99_498, 99_502] {
        let mut fixture = Fixture::new();
        fixture.assert_applied(0, create_transfer(500, 1));
        fixture.assert_applied(0, create_count(quantity, None));
        fixture.assert_rejected(0, request.clone(), "corrected_by_count");
        fixture.assert_applied(0, ignore_later_counts(request.clone()));
        assert_eq!(fixture.get_stock(0, "rice"), quantity + 500);
    }
}

#[test]
fn reason_code_of_a_count_does_not_show_that_it_excludes_an_entry() {
    // The goods of each entry are on the shelf, and the count has found them.
    for (request, correction) in
        [(create_issue(1, 10), create_reverse(0)), (create_transfer(10, 1), json!({"kind": "return", "waybill": 0}))]
    {
        let mut fixture = Fixture::new();
        fixture.assert_applied(0, request);
        fixture
            .assert_applied(0, json!({"kind": "count", "item": "rice", "quantity": 100_000, "reason_code": "found"}));
        fixture.assert_rejected(0, correction, "corrected_by_count");
    }
}

#[test]
fn reversal_that_ignores_later_counts_needs_rule_version_3() {
    let (mut fixture, request) = (Fixture::with_rule_version(2), ignore_later_counts(create_reverse(0)));
    fixture.assert_applied(0, create_issue(1, 50));
    assert!(fixture.ledger.resolve_request(&serde_json::from_value(request.clone()).unwrap()).is_err());
    let execution = fixture.commit_entries([(0, Fixture::new().resolve_request(request).decode())]);
    assert_eq!(execution.outcomes[0].rejection().map(|rejection| rejection.code()), Some("newer_rules_required"));
}

#[test]
fn evicted_count_and_count_of_an_earlier_rule_version_block_a_reversal() {
    for mut fixture in [Fixture::with_released_rules(), Fixture::with_rule_version(2), Fixture::new()] {
        let transfer = fixture.assert_applied(0, create_transfer(500, 1));
        fixture.assert_applied(0, create_count(100_000, None));
        for _ in 0..if fixture.ledger.rule_version() > 1 { 4 } else { 0 } {
            let mistake = fixture.assert_applied(0, create_count(10_000, None));
            fixture.assert_applied(0, create_reverse(mistake));
        }
        fixture.announce_latest_rules();
        let today = fixture.ledger.date();
        for _ in 0..2 {
            fixture.assert_rejected(0, create_reverse(transfer), "corrected_by_count");
            fixture.assert_rejected(0, json!({"kind": "return", "waybill": transfer}), "corrected_by_count");
            assert!(find_conflict(&fixture, &[], create_late_issue(20, &today.to_string())).is_some());
            assert_eq!(find_conflict(&fixture, &[], create_late_issue(20, &today.add_days(1).to_string())), None);
            // The first movement under version 3 converts the log.
            let later_transfer = fixture.assert_applied(0, create_transfer(5, 1));
            fixture.assert_applied(0, create_reverse(later_transfer));
        }
    }
}

#[test]
fn counts_of_other_lots_evict_no_evidence() {
    let mut fixture = Fixture::new();
    let count = |lot: &str, quantity| json!({"kind": "count", "item": "amoxicillin", "lot": lot, "quantity": quantity, "expires_on": "2028-01-01"});
    let receive = fixture.assert_applied(0, create_lot_receive("A", Some("2028-01-01")));
    fixture.assert_applied(0, count("A", 12));
    for index in 0..70 {
        for quantity in [5, 0] {
            fixture.assert_applied(0, count(&format!("B{index}"), quantity));
        }
        fixture.assert_rejected(0, create_reverse(receive), "corrected_by_count");
    }
}

#[test]
fn count_that_a_later_one_has_confirmed_is_reversed_after_it() {
    for (rule_version, book_quantity) in [(2, None), (2, Some(100_000)), (3, None), (3, Some(100_000))] {
        let mut fixture = Fixture::with_rule_version(rule_version);
        let [first_count, second_count] =
            [(); 2].map(|()| fixture.assert_applied(0, create_count(99_900, book_quantity)));
        fixture.announce_latest_rules();
        fixture.assert_rejected(0, create_reverse(first_count), "corrected_by_count");
        fixture.assert_applied(0, create_reverse(second_count));
        fixture.assert_applied(0, create_reverse(first_count));
        assert_eq!(fixture.get_stock(0, "rice"), 100_000);
    }
}

#[test]
fn matching_count_or_another_lot_does_not_block_a_reversal() {
    for count_total in [1, 50] {
        let counts = vec![create_count(99_950, None); count_total];
        let requests = [create_issue(1, 50)].into_iter().chain(counts).chain([create_reverse(0)]);
        assert_eq!(compute_final_stock(requests), 100_000);
    }
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A", Some("2028-01-01")));
    let transfer =
        fixture.assert_applied(0, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 5, "counterparty": 1}));
    fixture.assert_applied(
        0,
        json!({"kind": "count", "item": "amoxicillin", "quantity": 5, "lot": "B", "expires_on": "2029-01-01"}),
    );
    for _ in 0..50 {
        fixture.assert_applied(0, json!({"kind": "count", "item": "amoxicillin", "quantity": 5, "lot": "B"}));
    }
    fixture.assert_applied(0, create_reverse(transfer));
    assert_eq!(fixture.list_lots(0), ["A 10", "B 5"]);
}

#[test]
#[should_panic(expected = "known bug: a matching count of another lot blocks a reversal")]
fn matching_count_of_another_lot_under_rule_version_2_does_not_block_the_reversal_of_a_count() {
    let mut fixture = Fixture::with_rule_version(2);
    let [mistake, _] = [("A", 1), ("B", 10)].map(|(lot, quantity)| {
        fixture.assert_applied(0, create_lot_receive(lot, Some("2028-01-01")));
        fixture.assert_applied(0, json!({"kind": "count", "item": "amoxicillin", "quantity": quantity, "lot": lot}))
    });
    fixture.announce_latest_rules();
    let execution = fixture.submit_request(0, create_reverse(mistake));
    assert!(execution.outcomes[0].rejection().is_none_or(|rejection| rejection.code() == "corrected_by_count"));
    assert!(execution.outcomes[0].is_applied(), "known bug: a matching count of another lot blocks a reversal");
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
fn first_count_after_a_stock_move_needs_a_book_quantity_to_undo_it() {
    // The depot, its stock after the move, and a count from before the move.
    for (depot, stock, old_quantity) in [(6, 0, 99_990), (0, 200_000, 99_990)] {
        let mut fixture = Fixture::new();
        fixture.assert_applied(depot, create_count(100_000, None));
        let weight = fixture.ledger.committee().get_weight(6);
        fixture.suspend_depots(&[6]).unwrap();
        fixture.apply_operation(json!({"move_stock": {"from": 6, "to": 0}}));
        fixture.resume_depots(&[DepotWeight { depot: 6, weight }]).unwrap();
        // A count from the former stock does not show that the depot has seen the move.
        fixture.assert_applied(depot, create_count(100_000, Some(100_000)));
        for quantity in [old_quantity, 10] {
            fixture.assert_rejected(depot, create_count(quantity, None), "stock_moved");
        }
        let ledger = fixture.ledger.clone();
        for counts in [
            vec![create_count(old_quantity, Some(stock))],
            vec![create_count(stock + 10, Some(stock)), create_count(old_quantity, None)],
            vec![create_count(stock.saturating_sub(10), None), create_count(old_quantity, None)],
        ] {
            fixture.ledger = ledger.clone();
            counts.into_iter().for_each(|count| _ = fixture.assert_applied(depot, count));
            assert_eq!(fixture.get_stock(depot, "rice"), old_quantity);
        }
    }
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

#[test]
fn count_cannot_name_one_of_two_expiry_dates() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A", Some("2028-01-01")));
    fixture.assert_applied(1, create_lot_receive("A", Some("2029-01-01")));
    fixture.assert_applied(1, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 10, "counterparty": 0}));
    fixture.assert_applied(0, json!({"kind": "confirm", "item": "amoxicillin", "quantity": 10, "counterparty": 1}));
    let mut count =
        json!({"kind": "count", "item": "amoxicillin", "quantity": 9, "lot": "A", "expires_on": "2029-01-01"});
    fixture.assert_rejected(0, count.clone(), "several_expiry_dates");
    (count["quantity"], count["expires_on"]) = (19.into(), Value::Null);
    fixture.assert_applied(0, count);
    assert_eq!(fixture.list_lots(0), ["A 9", "A 10"]);
}

fn create_late_issue(quantity: u64, issued_on: &str) -> Value {
    json!({"kind": "late_issue", "item": "rice", "quantity": quantity, "household": 1, "issued_on": issued_on})
}

/// Returns the sequence number of the count for which depot 0 refuses `request` after `pending_requests`.
pub fn find_conflict(fixture: &Fixture, pending_requests: &[Value], request: Value) -> Option<u64> {
    let depot = Depot::from(Fixture { genesis: fixture.genesis.clone(), ledger: fixture.ledger.clone() });
    depot.check_request(pending_requests, &request, 0).err().map(get_count_sequence)
}

/// Returns the sequence number of the count that `conflict` names.
pub fn get_count_sequence(conflict: CountConflict) -> u64 {
    let (CountConflict::CountedGoods { sequence, .. }
    | CountConflict::CountedArrival { sequence, .. }
    | CountConflict::OutdatedBookQuantity { sequence, .. }
    | CountConflict::AmbiguousBookQuantity { sequence, .. }) = conflict
    else {
        panic!("{conflict:?} names no count")
    };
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
    let next_sequence = fixture.ledger.get_next_sequence(0);
    assert_eq!(find_conflict(&fixture, &[create_count(100_010, None)], todays_issue.clone()), Some(next_sequence));
    assert_eq!(find_conflict(&fixture, &[create_count(100_000, None)], todays_issue), None);
    assert_eq!(find_conflict(&fixture, &[create_count(99_990, None)], late_issue), Some(next_sequence));
}

#[test]
fn late_issue_conflicts_with_a_surplus_of_its_date_or_later() {
    let mut fixture = Fixture::new();
    fixture.advance_days(1);
    let count = fixture.assert_applied(0, create_count(100_490, None));
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-01")), Some(count));
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-02")), Some(count));
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-03")), None);
}

#[test]
fn late_issue_conflicts_with_a_matching_count_only_of_a_later_date() {
    let mut fixture = Fixture::new();
    fixture.advance_days(1);
    let count = fixture.assert_applied(0, create_count(100_000, None));
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-01")), Some(count));
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-02")), None);
}

#[test]
#[should_panic(expected = "known bug: reversal across a matching count")]
fn reversal_keeps_the_stock_of_a_count_in_which_two_errors_cancelled() {
    // The issue never happened, and 50 kg are lost, so the count matches.
    let mut fixture = Fixture::new();
    let issue = fixture.assert_applied(0, create_issue(1, 50));
    fixture.assert_applied(0, create_count(99_950, None));
    fixture.submit_request(0, create_reverse(issue));
    assert_eq!(fixture.get_stock(0, "rice"), 99_950, "known bug: reversal across a matching count");
}

#[test]
fn after_sequence_excludes_only_the_counts_up_to_it() {
    let (mut fixture, mut late_issue) = (Fixture::new(), create_late_issue(10, "2027-03-01"));
    late_issue["after_sequence"] = fixture.assert_applied(0, create_count(100_490, None)).into();
    assert_eq!(find_conflict(&fixture, &[], late_issue.clone()), None);
    assert_eq!(find_conflict(&fixture, &[create_count(100_480, None)], late_issue), Some(1));
}

#[test]
fn late_issue_conflicts_with_a_count_while_the_ledgers_date_lags() {
    let (mut fixture, count) = (Fixture::new(), create_count(99_980, None));
    let late_issue = create_late_issue(20, "2027-03-02");
    assert_eq!(find_conflict(&fixture, std::slice::from_ref(&count), late_issue.clone()), Some(0));
    fixture.report_date(0..1, "2027-03-02");
    let sequence = fixture.assert_applied(0, count);
    fixture.advance_days(1);
    assert_eq!(find_conflict(&fixture, &[], late_issue), Some(sequence));
}

#[test]
fn count_between_a_restart_and_a_jump_of_the_date_may_be_of_the_new_date() {
    for has_restarted in [false, true] {
        let mut fixture = Fixture::new();
        for boot_id in 0..=u64::from(has_restarted) {
            fixture.commit_entries([(0, Entry::Boot { boot_id })]);
        }
        let count = fixture.assert_applied(0, create_count(99_990, None));
        fixture.apply_operation(json!({"set_date": "2027-03-04"}));
        assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-03")), has_restarted.then_some(count));
        assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-05")), None);
    }
}

#[test]
fn count_follows_the_lag_since_a_power_cut_until_a_later_one() {
    for (midnight_count, lag_days, has_later_power_cut) in [(0, 1, false), (1, 3, false), (1, 3, true)] {
        let mut fixture = Fixture::new();
        let restart_depots =
            |fixture: &mut Fixture| _ = fixture.commit_entries((0..7).map(|depot| (depot, Entry::Boot { boot_id: 1 })));
        (0..2).for_each(|_| restart_depots(&mut fixture));
        fixture.advance_days(midnight_count);
        let count = fixture.assert_applied(0, create_count(99_990, None));
        if has_later_power_cut {
            restart_depots(&mut fixture);
        }
        fixture.set_day(midnight_count + lag_days);
        let late_issue = create_late_issue(10, &fixture.ledger.date().to_string());
        assert_eq!(find_conflict(&fixture, &[], late_issue), (!has_later_power_cut).then_some(count));
    }
}

#[test]
fn count_follows_a_lag_of_one_day_that_more_than_f_clocks_correct() {
    for (has_restarted, corrected_count, expected) in [(true, 3, true), (true, 2, false), (false, 7, false)] {
        let mut fixture = Fixture::new();
        if has_restarted {
            fixture.restart_depots();
        }
        let count = fixture.assert_applied(0, create_count(99_990, None));
        fixture.correct_clocks(0..corrected_count, 1);
        fixture.report_day(1);
        assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-02")), expected.then_some(count));
        fixture.assert_applied(0, create_count(99_980, None));
        fixture.report_day(2);
        assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-03")), None);
    }
}

#[test]
fn count_keeps_its_date_if_the_clocks_are_corrected_every_morning() {
    let mut fixture = Fixture::new();
    for day_index in 1..4 {
        fixture.restart_depots();
        fixture.correct_clocks(0..7, day_index);
        assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, &fixture.ledger.date().to_string())), None);
        fixture.assert_applied(0, create_count(99_990 - u64::from(day_index), None));
    }
}

#[test]
fn corrected_report_needs_rule_version_3() {
    let mut fixture = Fixture::with_rule_version(2);
    let execution = fixture
        .commit_entries((0..7).map(|depot| (depot, Entry::CorrectedCalendar { date: parse_date("2027-03-02") })));
    assert_eq!((count_applied(&execution), fixture.ledger.date()), (0, fixture.get_date(0)));
    fixture.correct_clocks(0..7, 1);
    assert_eq!(fixture.ledger.date(), fixture.get_date(1));
}

#[test]
#[should_panic(expected = "known bug: a lag that no clock shows")]
fn count_follows_a_lag_that_ends_at_the_midnight_of_uncorrected_clocks() {
    // The power was off for ten hours, so the count is made at 08:00 on 2 March, when the clocks show 22:00.
    let mut fixture = Fixture::new();
    fixture.restart_depots();
    fixture.assert_applied(0, create_count(99_990, None));
    fixture.report_day(1);
    let conflict = find_conflict(&fixture, &[], create_late_issue(10, "2027-03-02"));
    assert!(conflict.is_some(), "known bug: a lag that no clock shows");
}

#[test]
#[should_panic(expected = "known bug: a lag under rule version 2")]
fn count_follows_a_lag_that_was_corrected_before_the_upgrade() {
    let mut fixture = Fixture::with_rule_version(2);
    fixture.restart_depots();
    fixture.assert_applied(0, create_count(99_990, None));
    fixture.set_day(3);
    fixture.announce_latest_rules();
    let conflict = find_conflict(&fixture, &[], create_late_issue(10, "2027-03-03"));
    assert!(conflict.is_some(), "known bug: a lag under rule version 2");
}

#[test]
#[should_panic(expected = "known bug: late issue on the day of a matching count")]
fn late_issue_conflicts_with_a_count_of_its_date_in_which_two_errors_cancelled() {
    // 50 kg have left on paper, and the issue to card 2 never happened.
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_issue(2, 50));
    fixture.assert_applied(0, create_count(99_950, None));
    let conflict = find_conflict(&fixture, &[], create_late_issue(50, "2027-03-01"));
    assert!(conflict.is_some(), "known bug: late issue on the day of a matching count");
}

#[test]
fn late_issue_conflicts_with_a_later_matching_count_of_rule_version_2_in_a_gap() {
    // An issue on the day of the count bounds its date.
    for (item, day_count, has_conflict) in [("rice", 1, true), ("rice", 0, false), ("diesel", 1, false)] {
        let mut depot = Depot::from(Fixture::with_rule_version(2));
        depot.fixture.advance_days(day_count);
        depot.apply_request(json!({"kind": "count", "item": item, "quantity": depot.fixture.get_stock(0, item)}));
        depot.apply_request(create_issue(7, 1));
        depot.fixture.advance_days(2);
        depot.fixture.announce_latest_rules();
        for lost_count in 0..=2 {
            let result = depot.check_request(&[], &create_late_issue(10, "2027-03-01"), lost_count);
            assert_eq!(result.is_err(), has_conflict, "{item} on day {day_count}, {lost_count} entries lost");
        }
    }
}

#[test]
#[should_panic(expected = "known bug: late issue behind a matching count that the node has not stored")]
fn late_issue_conflicts_with_a_later_matching_count_of_rule_version_1_in_a_gap() {
    let mut depot = Depot::from(Fixture::with_released_rules());
    depot.fixture.advance_days(1);
    depot.apply_request(create_count(100_000, None));
    depot.fixture.announce_latest_rules();
    let result = depot.check_request(&[], &create_late_issue(10, "2027-03-01"), 1);
    assert!(result.is_err(), "known bug: late issue behind a matching count that the node has not stored");
}

#[test]
fn late_issue_conflicts_with_a_later_matching_count_that_is_evicted_or_of_an_earlier_rule_version() {
    for (rule_version, reversed_count_total) in [(2, 0), (3, 9)] {
        let mut depot = Depot::from(Fixture::with_rule_version(rule_version));
        depot.fixture.advance_days(1);
        let count = depot.apply_request(create_count(100_000, None));
        for _ in 0..reversed_count_total {
            let mistake = depot.apply_request(create_count(10_000, None));
            depot.apply_request(create_reverse(mistake));
        }
        for _ in 0..2 {
            let result = depot.check_request(&[], &create_late_issue(10, "2027-03-01"), 0);
            assert_eq!(result.map_err(get_count_sequence), Err(count));
            depot.fixture.announce_latest_rules();
            depot.fixture.advance_days(1);
            assert_eq!(depot.check_request(&[], &create_late_issue(10, "2027-03-03"), 0), Ok(()));
        }
    }
}

#[test]
fn count_conflicts_with_the_reversal_of_a_return_since_its_book_quantity() {
    let mut depot = Depot::new();
    let waybill = depot.apply_request(create_transfer(1000, 1));
    depot.apply_request(create_issue(1, 7));
    let mistake = depot.apply_request(json!({"kind": "return", "waybill": waybill}));
    let sequence = depot.apply_request(create_reverse(mistake));
    let expected = CountConflict::BackdatedEntry { sequence, date: depot.fixture.ledger.date() };
    assert_eq!(depot.check_request(&[], &create_count(98_993, Some(99_993)), 0), Err(expected));
}

#[test]
fn one_wrong_clock_does_not_date_a_count() {
    let mut fixture = Fixture::new();
    fixture.report_date(0..1, "2027-05-01");
    fixture.assert_applied(0, create_count(99_990, None));
    fixture.advance_days(2);
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-02")), None);
}

#[test]
fn evicted_counts_block_nothing_once_they_are_reversed() {
    let mut fixture = Fixture::new();
    let issue = fixture.assert_applied(0, create_issue(1, 10));
    let counts = Vec::from_iter((0..20).map(|index| fixture.assert_applied(0, create_count(99_900 - index, None))));
    for count in counts.into_iter().rev() {
        fixture.assert_rejected(0, create_reverse(issue), "corrected_by_count");
        fixture.assert_applied(0, create_reverse(count));
    }
    assert_eq!(find_conflict(&fixture, &[], create_late_issue(10, "2027-03-01")), None);
    fixture.assert_applied(0, create_reverse(issue));
}

#[test]
fn count_under_a_mistyped_date_moves_to_the_corrected_one() {
    for mut fixture in [Fixture::with_rule_version(2), Fixture::new()] {
        fixture.apply_operation(json!({"set_date": "2028-03-01"}));
        let count = fixture.assert_applied(0, create_count(99_990, None));
        fixture.apply_operation(json!({"set_date": "2027-03-02"}));
        fixture.advance_date("2027-03-02");
        fixture.advance_days(2);
        assert_eq!(find_conflict(&fixture, &[], create_late_issue(20, "2027-03-02")), Some(count));
        assert_eq!(find_conflict(&fixture, &[], create_late_issue(20, "2027-03-03")), None);
    }
}

#[test]
fn late_issue_conflicts_with_a_shortage_of_each_lot_that_it_may_take() {
    let mut fixture = Fixture::new();
    let count = |lot, quantity| json!({"kind": "count", "item": "amoxicillin", "lot": lot, "quantity": quantity});
    for lot in ["A", "B"] {
        fixture.assert_applied(0, create_lot_receive(lot, Some("2028-01-01")));
    }
    let sequence = fixture.assert_applied(0, count("A", 6));
    fixture.assert_applied(0, count("B", 10));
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
