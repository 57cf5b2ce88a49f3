//! Allowances of households whose collections are merged into sums.

use serde_json::{Value, json};

use crate::fixture::{Fixture, create_issue, create_reverse};

fn create_undo(fixture: &Fixture, depot: u16, day_index: u16) -> Value {
    json!({"undo_depots": {"depots": [depot], "since": fixture.get_date(day_index)}})
}

fn get_error(fixture: &mut Fixture, operation: Value) -> String {
    fixture.submit_operation(serde_json::from_value(operation).unwrap()).unwrap_err()
}

/// Issues 1 unit of each of six items to card 1 at depot 0, on `day_count` days.
fn collect_daily(fixture: &mut Fixture, day_count: u16) {
    let lines =
        ["rice", "beans", "oil", "kerosene", "diesel", "paracetamol"].map(|item| json!({"item": item, "quantity": 1}));
    for _ in 0..day_count {
        fixture.assert_applied(0, json!({"kind": "basket", "lines": lines, "household": 1}));
        fixture.advance_days(1);
    }
}

#[test]
fn undo_depots_returns_only_the_named_depot_share() {
    for rule_version in [2, 3] {
        let mut fixture = Fixture::with_rule_version(rule_version);
        fixture.assert_applied(0, create_issue(1, 5));
        let sequence = fixture.assert_applied(3, create_issue(1, 10));
        collect_daily(&mut fixture, 20);
        fixture.announce_latest_rules();
        fixture.apply_operation(create_undo(&fixture, 3, 0));
        fixture.assert_applied(3, create_reverse(sequence));
        assert_eq!(fixture.get_rice_allowance(1).used, 25, "rule version {rule_version}");
    }
}

#[test]
fn undo_depots_splits_the_sums_of_rule_version_1() {
    let mut fixture = Fixture::with_legacy_rules();
    for (depot, card, quantity) in [(0, 1, 49), (4, 1, 1), (4, 2, 45), (0, 2, 5)] {
        fixture.assert_applied(depot, create_issue(card, quantity));
    }
    fixture.announce_latest_rules();
    fixture.apply_operation(create_undo(&fixture, 4, 0));
    let operation = create_undo(&fixture, 4, 0);
    assert!(get_error(&mut fixture, operation).contains("changed no household"));
    (0..2).for_each(|sequence| _ = fixture.assert_applied(4, create_reverse(sequence)));
    assert_eq!([1, 2].map(|card| fixture.get_rice_allowance(card).used), [49, 5]);
}

#[test]
fn undo_depots_is_rejected_if_the_share_is_no_longer_recorded() {
    let mut fixture = Fixture::with_legacy_rules();
    fixture.commit_requests(
        4,
        &Vec::from_iter((0..4000).map(|card| serde_json::from_value(create_issue(card, 1)).unwrap())),
    );
    fixture.announce_latest_rules();
    let operation = create_undo(&fixture, 4, 0);
    assert!(get_error(&mut fixture, operation).contains("only as a sum over all depots"));
}

#[test]
fn reversal_of_a_cleared_issue_refunds_no_other() {
    let mut fixture = Fixture::new();
    let sequence = fixture.assert_applied(0, create_issue(1, 50));
    fixture.apply_operation(json!({"restore_allowance": {"card": 1, "item": "rice"}}));
    collect_daily(&mut fixture, 20);
    fixture.assert_applied(0, create_reverse(sequence));
    assert_eq!(fixture.get_rice_allowance(1).used, 20);
    fixture.assert_applied(0, create_reverse(sequence + 4));
    assert_eq!(fixture.get_rice_allowance(1).used, 19);
}

#[test]
fn operation_that_would_split_a_sum_is_rejected() {
    let mut fixture = Fixture::new();
    collect_daily(&mut fixture, 20);
    let operation = json!({"set_ration": {"item": "rice", "household_limit": 50, "period_days": 11}});
    assert!(
        get_error(&mut fixture, operation.clone()).ends_with("only as a sum; make the change effective on 2027-03-23")
    );
    let undo = create_undo(&fixture, 0, 2);
    assert!(get_error(&mut fixture, undo).contains("only as a sum; undo since 2027-03-01 or"));
    fixture.schedule_operation(22, operation);
    collect_daily(&mut fixture, 5);
    assert_eq!(fixture.get_rice_allowance(1).used, 3);
}

#[test]
fn both_dates_that_a_rejected_undo_names_split_no_sum() {
    let mut fixture = Fixture::new();
    for day_index in 0..24 {
        for (card, item_count) in [(17, 3), (18, 4)].into_iter().filter(|&(card, _)| card == 18 || day_index >= 2) {
            let items = ["rice", "beans", "oil", "diesel"].into_iter().take(item_count);
            let lines = Vec::from_iter(items.map(|item| json!({"item": item, "quantity": 1})));
            fixture.assert_applied(1, json!({"kind": "basket", "household": card, "lines": lines}));
        }
        fixture.advance_days(1);
    }
    let operation = create_undo(&fixture, 1, 4);
    let (error, ledger) = (get_error(&mut fixture, operation), fixture.ledger.clone());
    for date in error.split_once("undo since ").unwrap().1.split(" or ") {
        fixture.ledger = ledger.clone();
        fixture.apply_operation(json!({"undo_depots": {"depots": [1], "since": date}}));
    }
}
