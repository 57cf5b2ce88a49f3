//! Refusals, late issues, flags and submitters.

use serde_json::{Value, json};
use slotledger_ledger::{Batch, Block, EncodedEntry, MovementKind};

use crate::fixture::{Fixture, create_issue, create_lot_receive, create_reverse, parse_date};

fn create_late_issue(quantity: u64, issued_on: &str) -> Value {
    json!({"kind": "late_issue", "item": "rice", "quantity": quantity, "household": 1, "issued_on": issued_on})
}

fn create_basket(lines: &[(&str, u64)]) -> Value {
    let lines = Vec::from_iter(lines.iter().map(|(item, quantity)| json!({"item": item, "quantity": quantity})));
    json!({"kind": "basket", "household": 1, "lines": lines})
}

#[test]
fn refusal_gives_what_remains_of_every_item_with_names_and_display_units() {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"set_depot_name": {"depot": 3, "name": "Mill Road"}}));
    fixture.apply_operation(
        json!({"set_item": {"code": "beans", "name": "Red beans", "category": "ration", "unit": "g"}}),
    );
    fixture.assert_applied(3, create_basket(&[("red  BEANS", 12_500), ("rice", 45)]));
    let execution =
        fixture.submit_request(0, create_basket(&[("beans", 3000), ("rice", 10), ("oil", 750), ("diesel", 30_000)]));
    let rejection = execution.outcomes[0].rejection().unwrap();
    assert_eq!(
        rejection.describe(fixture.ledger.catalog()),
        "collected at Mill Road on 1 March; 2.5 kg of Red beans left until 31 March; this basket can have \
         2.5 kg of Red beans, 5 kg of rice, 0.75 l of oil, 20000 l of diesel"
    );
    let lines = Vec::from_iter(
        rejection.get_remainders().iter().map(|remainder| (remainder.item.as_str(), remainder.available)),
    );
    fixture.assert_applied(0, create_basket(&lines));
    assert_eq!(
        ["mill road", "Depot 4", "4", "Lakeside"].map(|text| fixture.ledger.catalog().find_depot(text)),
        [Some(3), Some(4), Some(4), None]
    );
}

#[test]
fn basket_that_names_an_item_twice_gets_a_true_reason() {
    let mut fixture = Fixture::new();
    let reason = fixture.assert_rejected(0, create_basket(&[("rice", 30), ("rice", 30)]), "household_limit");
    assert_eq!(reason, "over the household's allowance; 50 kg of rice left until 31 March");
    let reason =
        fixture.assert_rejected(0, create_basket(&[("diesel", 15_000), ("diesel", 15_000)]), "insufficient_stock");
    assert_eq!(reason, "insufficient stock: 20000 l of diesel available");
}

#[test]
fn last_collection_is_the_latest_one_that_is_not_reversed() {
    for (depots, reversed_indexes, expected_depot) in [
        ([1, 0, 0], &[1][..], 0),
        ([1, 0, 0], &[1, 2], 1),
        ([0, 1, 0], &[0], 0),
        ([0, 1, 0], &[2], 1),
        ([2, 1, 0], &[1, 2], 2),
    ] {
        let mut fixture = Fixture::new();
        let sequences = depots.map(|depot| fixture.assert_applied(depot, create_issue(1, 5)));
        for &index in reversed_indexes {
            fixture.assert_applied(depots[index], create_reverse(sequences[index]));
        }
        assert_eq!(fixture.get_rice_allowance(1).last_collection.unwrap().depot, expected_depot, "{depots:?}");
    }
}

#[test]
fn reversal_after_a_restored_allowance_refunds_nothing_twice() {
    let mut fixture = Fixture::new();
    let wrong_issue = fixture.assert_applied(0, create_issue(1, 50));
    fixture.apply_operation(json!({"restore_allowance": {"card": 1, "item": "rice"}}));
    fixture.assert_applied(0, create_issue(1, 50));
    fixture.assert_applied(0, create_reverse(wrong_issue));
    assert_eq!(fixture.get_rice_allowance(1).used, 50);
}

#[test]
fn usage_stays_exact_when_many_collections_are_merged() {
    let mut fixture = Fixture::new();
    let issues =
        Vec::from_iter((0..50).map(|index| (index % 2, fixture.assert_applied(index % 2, create_issue(1, 1)))));
    for (expected_usage, (depot, sequence)) in (0..50).rev().zip(issues) {
        fixture.assert_applied(depot, create_reverse(sequence));
        assert_eq!(fixture.get_rice_allowance(1).used, expected_usage);
    }
}

#[test]
fn late_issue_counts_in_the_period_of_its_date_even_over_the_limit() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_issue(1, 20));
    fixture.advance_date("2027-04-02");
    let execution = fixture.submit_request(0, create_late_issue(30, "2027-03-30"));
    assert_eq!((execution.movements[0].kind, fixture.get_rice_allowance(1).used), (MovementKind::LateIssue, 0));
    fixture.assert_applied(1, create_issue(1, 10));
    let sequence = fixture.assert_applied(0, create_late_issue(60, "2027-03-31"));
    let allowance = fixture.get_rice_allowance(1);
    assert_eq!((allowance.used, allowance.last_collection.unwrap().date), (70, parse_date("2027-04-02")));
    fixture.assert_applied(0, create_reverse(sequence));
    assert_eq!((fixture.get_rice_allowance(1).used, fixture.get_stock(0, "rice")), (10, 99_950));
    // An excess of the previous period counts against this one.
    fixture.assert_applied(0, create_late_issue(15, "2027-03-30"));
    assert_eq!(fixture.get_rice_allowance(1).used, 25);
}

#[test]
fn late_issue_takes_its_lot_although_that_has_expired_since() {
    let mut fixture = Fixture::new();
    for (lot, expires_on) in [("A", "2027-03-01"), ("B", "2027-03-03"), ("C", "2028-01-01")] {
        fixture.assert_applied(0, create_lot_receive(lot, Some(expires_on)));
    }
    fixture.advance_date("2027-03-09");
    fixture.assert_applied(0, json!({"kind": "late_issue", "item": "amoxicillin", "lot": "B", "quantity": 4, "recipient": "clinic-1", "issued_on": "2027-03-02"}));
    assert_eq!(fixture.list_lots(0), ["A 10", "B 6", "C 10"]);
}

#[test]
fn officers_enable_and_cap_late_issues() {
    let mut fixture = Fixture::new();
    fixture.advance_date("2027-03-31");
    fixture.apply_operation(json!({"set_late_issues": null}));
    fixture.assert_rejected(0, create_late_issue(1, "2027-03-30"), "late_issues_disabled");
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 1, "home_depot": 2}]}));
    fixture.apply_operation(
        json!({"set_late_issues": {"max_age_days": 7, "max_monthly_count": 1, "is_home_depot_only": true}}),
    );
    fixture.assert_rejected(0, create_late_issue(1, "2027-03-30"), "late_issue_away_from_home");
    fixture.assert_rejected(2, create_late_issue(1, "2027-03-23"), "late_issue_date");
    fixture.assert_rejected(2, create_late_issue(1, "2027-04-01"), "late_issue_date");
    fixture.assert_applied(2, create_late_issue(1, "2027-03-24"));
    fixture.assert_rejected(2, create_late_issue(1, "2027-03-30"), "late_issue_limit");
    fixture.advance_days(1);
    fixture.assert_applied(2, create_late_issue(1, "2027-03-30"));
}

#[test]
fn flag_stays_open_until_it_or_its_entry_is_reversed() {
    let mut fixture = Fixture::new();
    let issue = fixture.assert_applied(0, create_issue(304, 5));
    fixture.assert_rejected(0, json!({"kind": "flag", "target_sequence": 9}), "unknown_entry");
    fixture.assert_applied(0, json!({"kind": "flag", "target_sequence": issue}));
    fixture.assert_rejected(0, json!({"kind": "flag", "target_sequence": issue}), "already_flagged");
    let card_flag = fixture.assert_applied(0, json!({"kind": "flag", "household": 305}));
    let cards = Vec::from_iter(fixture.ledger.get_flags(Some(0)).into_iter().filter_map(|flag| flag.household));
    assert_eq!(cards, [304.into(), 305.into()]);
    for (sequence, expected_count) in [(issue, 1), (card_flag, 0)] {
        fixture.assert_applied(0, create_reverse(sequence));
        assert_eq!(fixture.ledger.get_flags(None).len(), expected_count);
    }
}

#[test]
fn submitter_is_named_once_and_then_costs_one_or_two_bytes() {
    let mut fixture = Fixture::new();
    let entry = fixture.resolve_request(create_issue(1, 1));
    for index in 0..8 {
        let name = format!("José {index}");
        for expected_prefix_bytes in [2 + name.len(), if index < 6 { 1 } else { 2 }] {
            let attributed_entry = fixture.ledger.attribute_entry(2, &entry, &name);
            let batches = vec![Batch { depot: 2, entries: vec![attributed_entry.clone()] }];
            assert!(
                fixture.commit_block(&Block { height: fixture.ledger.height() + 1, batches }).outcomes[0].is_applied()
            );
            assert_eq!(
                (attributed_entry.split_submitter().0.len(), &attributed_entry.without_submitter()),
                (expected_prefix_bytes, &entry)
            );
            assert_eq!(fixture.ledger.get_submitter(2, &attributed_entry).as_ref(), Some(&name));
        }
    }
    assert_eq!(
        (fixture.ledger.get_submitter(2, &entry), fixture.ledger.attribute_entry(2, &entry, " ")),
        (None, entry)
    );
    assert_eq!(fixture.ledger.attribute_entry(2, &EncodedEntry::boot(1), "José"), EncodedEntry::boot(1));
}
