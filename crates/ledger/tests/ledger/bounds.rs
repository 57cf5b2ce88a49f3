//! The limits that keep one depot from growing the state or the execution time without bound.

use serde_json::json;
use slotledger_ledger::{
    AdminError, Beneficiary, Entry, Fragment, Issue, Item, Line, MAX_QUANTITY, MAX_STOCK, Outcome, Receive, Rejection,
    Transfer,
};

use crate::fixture::{Fixture, count_applied, create_issue, create_lot_receive, create_parameters, create_reverse};

fn create_beans_line(quantity: u64) -> Line {
    Line { item: 1, quantity, lot: None }
}

fn issue_to_cards(fixture: &mut Fixture, depot: u16, cards: std::ops::Range<u64>) -> u64 {
    let create_entry =
        |card| Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines: vec![create_beans_line(1)] });
    count_applied(&fixture.commit_entries(cards.map(|card| (depot, create_entry(card)))))
}

#[test]
fn invented_cards_exhaust_only_the_shared_quota_and_expire() {
    let mut fixture = Fixture::new();
    fixture
        .apply_operation(json!({"set_depot_limits": {"daily_household_count": 300_000, "daily_replacement_count": 0}}));
    assert_eq!(issue_to_cards(&mut fixture, 0, 0..260_000), 250_000);
    assert_eq!(issue_to_cards(&mut fixture, 1, 300_000..350_000), 300_000 / 7);
    fixture.assert_applied(0, create_issue(5, 1));
    fixture.advance_days(44);
    assert_eq!(issue_to_cards(&mut fixture, 0, 400_000..600_000), 200_000);
}

#[test]
fn undo_log_keeps_recent_entries_and_open_transfers() {
    let mut fixture = Fixture::new();
    let transfer =
        fixture.assert_applied(0, json!({"kind": "transfer", "item": "rice", "quantity": 1, "counterparty": 1}));
    let old_issue = fixture.assert_applied(0, create_issue(1, 1));
    issue_to_cards(&mut fixture, 0, 200_000..205_000);
    fixture.assert_rejected(0, create_reverse(old_issue), "not_reversible");
    fixture.assert_applied(0, create_reverse(3000));
    fixture.assert_applied(0, create_reverse(transfer));
    fixture.assert_rejected(0, create_reverse(transfer), "already_reversed");
}

#[test]
fn open_waybills_are_limited_per_sender() {
    let mut fixture = Fixture::new();
    let transfer = Entry::Transfer(Transfer { line: create_beans_line(1), counterparty: 1 });
    assert_eq!(count_applied(&fixture.commit_entries(vec![(0, transfer.clone()); 5000])), 4096);
    let create_confirm =
        |quantity: u64| json!({"kind": "confirm", "item": "beans", "quantity": quantity, "counterparty": 0});
    fixture.assert_rejected(1, create_confirm(65), "too_many_waybills");
    fixture.assert_applied(1, create_confirm(64));
    assert_eq!(count_applied(&fixture.commit_entries(vec![(0, transfer); 100])), 64);
}

#[test]
fn stock_and_lots_are_limited() {
    let mut fixture = Fixture::new();
    let receive = Entry::Receive(Receive { line: create_beans_line(MAX_QUANTITY), expires_on: None });
    assert_eq!(count_applied(&fixture.commit_entries(vec![(0, receive); 10_000])), MAX_STOCK / MAX_QUANTITY);
    let create_receive = |lot: u32| json!({"kind": "receive", "item": "amoxicillin", "quantity": 1, "lot": lot.to_string(), "expires_on": "2030-01-01"});
    for lot in 0..32 {
        fixture.assert_applied(0, create_receive(lot));
    }
    fixture.assert_rejected(0, create_receive(32), "too_many_lots");
}

#[test]
fn depot_gets_one_failed_authorization_per_block() {
    let entry = Entry::Admin(Fragment { index: 0, last_index: 0, data: vec![1, 2, 3] });
    let execution = Fixture::new().commit_entries([0, 0, 1].map(|depot| (depot, entry.clone())));
    let expected_errors = [AdminError::Malformed, AdminError::EarlierFailure, AdminError::Malformed];
    assert_eq!(execution.outcomes, expected_errors.map(|error| Outcome::Rejected(Rejection::Admin(error))));
}

#[test]
fn daily_household_cap_counts_exactly_the_households_served_today() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"set_depot_limits": {"daily_household_count": 2, "daily_replacement_count": 1}}));
    let sequence = fixture.assert_applied(0, create_issue(1, 5));
    fixture.assert_applied(0, create_reverse(sequence));
    fixture.assert_applied(0, create_issue(1, 50));
    let create_late_issue = |card| json!({"kind": "late_issue", "item": "oil", "quantity": 1, "household": card, "issued_on": "2027-03-01"});
    fixture.assert_applied(0, create_late_issue(2));
    fixture.assert_rejected(0, create_issue(3, 1), "daily_household_limit");
    let dated_issue =
        json!({"kind": "issue", "item": "oil", "quantity": 1, "household": 3, "occurred_on": "2027-03-01"});
    fixture.assert_rejected(0, dated_issue, "daily_household_limit");
    // Its goods have left, and the monthly cap bounds it.
    fixture.assert_applied(0, create_late_issue(3));
}

#[test]
fn lot_limit_does_not_block_a_reversal() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("FIRST", Some("2029-01-01")));
    let sequence =
        fixture.assert_applied(0, json!({"kind": "issue", "item": "amoxicillin", "quantity": 10, "household": 1}));
    (0..32)
        .for_each(|index| _ = fixture.assert_applied(0, create_lot_receive(&format!("L{index}"), Some("2029-01-01"))));
    fixture.assert_applied(0, create_reverse(sequence));
    fixture.assert_rejected(0, create_lot_receive("NEW", Some("2029-01-01")), "too_many_lots");
}

#[test]
fn confirmation_spans_only_the_waybills_of_its_lot() {
    let mut fixture = Fixture::new();
    let create_request = |kind, lot, counterparty| json!({"kind": kind, "item": "amoxicillin", "quantity": 1, "lot": lot, "counterparty": counterparty});
    for lot in ["A"; 64].into_iter().chain(["B"]) {
        fixture.assert_applied(0, create_lot_receive(lot, Some("2029-01-01")));
        fixture.assert_applied(0, create_request("transfer", lot, 1));
    }
    fixture.assert_applied(1, create_request("confirm", "B", 0));
}

#[test]
fn lots_of_a_depot_are_limited_in_all() {
    let mut parameters = create_parameters();
    let lot_item = parameters.catalog.items.iter().find(|item| item.is_lot_tracked).unwrap().clone();
    let create_item = |index| Item { code: format!("drug{index}"), name: None, opening_stock: 0, ..lot_item.clone() };
    parameters.catalog.items.extend((0..140).map(create_item));
    let mut fixture = Fixture::from_parameters(parameters);
    let create_receive = |index: usize| {
        let (item, lot) = (format!("drug{}", index / 32), format!("L{}", index % 32));
        json!({"kind": "receive", "item": item, "quantity": 1, "lot": lot, "expires_on": "2030-01-01"})
    };
    // Each item has 30 lots beyond the guaranteed two.
    let lot_count = 4096 / 30 * 32 + 2 + 4096 % 30;
    (0..lot_count).for_each(|index| _ = fixture.assert_applied(0, create_receive(index)));
    fixture.assert_rejected(0, create_receive(lot_count), "too_many_depot_lots");
    fixture.assert_applied(0, create_receive(139 * 32));
    fixture.assert_applied(1, create_receive(lot_count));
    fixture.assert_applied(0, json!({"kind": "write_off", "item": "drug0", "quantity": 1, "lot": "L0"}));
    fixture.assert_applied(0, create_receive(lot_count));
    fixture.assert_rejected(0, create_receive(lot_count + 1), "too_many_depot_lots");
}
