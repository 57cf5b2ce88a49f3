//! A corrected date takes back the scheduled operations on collections, cards and other operations.

use serde_json::{Value, json};
use slotledger_ledger::{CardStatus, Proposal};

use crate::fixture::{Fixture, create_issue, create_reverse};

const CARDS: [u64; 4] = [1, 2, 900, 901];

fn create_replacement(card: u64, new_card: u64) -> Value {
    json!({"kind": "replace_card", "household": card, "new_card": new_card})
}

/// Depot 2 has issued both households' rice in entries 0 and 1, and replaced card 1 by 900 and then by 901.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 1}, {"card": 2, "size": 1}]}));
    for request in [create_issue(1, 50), create_issue(2, 50), create_replacement(1, 900), create_replacement(900, 901)]
    {
        fixture.assert_applied(2, request);
    }
    fixture
}

fn list_operations() -> [Value; 3] {
    [
        json!({"restore_allowance": {"card": 1, "item": "rice"}}),
        json!({"restore_card": {"card": 1}}),
        json!({"undo_depots": {"depots": [2], "since": "2027-03-01"}}),
    ]
}

fn get_views(fixture: &Fixture) -> Value {
    let ledger = &fixture.ledger;
    json!([CARDS.map(|card| ledger.get_household(card)), ledger.get_admin_view().scheduled, ledger.catalog()])
}

#[test]
fn corrected_date_takes_back_an_operation_on_households_until_its_date() {
    for operation in list_operations() {
        let mut fixture = create_fixture();
        fixture.schedule_operation(5, operation.clone());
        let old_views = get_views(&fixture);
        fixture.set_day(5);
        let new_views = get_views(&fixture);
        assert_ne!(new_views[0], old_views[0], "{operation}");
        for _ in 0..2 {
            fixture.set_day(0);
            assert_eq!(get_views(&fixture), old_views, "{operation}");
            fixture.set_day(5);
            assert_eq!(get_views(&fixture), new_views, "{operation}");
        }
        fixture.set_day(0);
        fixture.advance_days(5);
        assert_eq!(get_views(&fixture), new_views, "{operation}");
    }
}

#[test]
fn allowance_that_was_restored_early_and_collected_is_not_restored_again() {
    let (mut fixture, [operation, ..]) = (create_fixture(), list_operations());
    fixture.schedule_operation(5, operation);
    fixture.set_day(10);
    fixture.assert_applied(0, create_issue(901, 30));
    fixture.set_day(0);
    fixture.advance_days(5);
    assert_eq!(fixture.get_rice_allowance(901).used, 30);
}

#[test]
fn corrected_date_charges_no_collection_that_was_reversed_or_undone_since() {
    let [operation, _, undoing] = list_operations();
    for (operation, is_reversed) in [(&operation, true), (&operation, false), (&undoing, true), (&undoing, false)] {
        let mut fixture = create_fixture();
        fixture.schedule_operation(5, operation.clone());
        fixture.set_day(10);
        if is_reversed {
            fixture.assert_applied(2, create_reverse(0));
        } else {
            fixture.assert_applied(2, json!({"kind": "issue", "item": "oil", "quantity": 1, "household": 2}));
            fixture.apply_operation(undoing.clone());
        }
        fixture.set_day(0);
        assert_eq!(fixture.get_rice_allowance(if is_reversed { 901 } else { 1 }).used, 0, "{operation}");
        assert_eq!(fixture.get_rice_allowance(2).used, if is_reversed { 50 } else { 0 }, "{operation}");
    }
}

#[test]
fn restored_card_stays_once_it_is_replaced_or_a_withdrawn_card_is_given_out() {
    for (card, new_card, present_card) in [(1, 902, 902), (2, 900, 1), (2, 901, 1)] {
        let (mut fixture, [_, operation, _]) = (create_fixture(), list_operations());
        fixture.schedule_operation(5, operation);
        fixture.set_day(10);
        fixture.assert_applied(0, create_replacement(card, new_card));
        fixture.set_day(0);
        assert_eq!(fixture.ledger.get_admin_view().scheduled, []);
        for card in [present_card, new_card] {
            assert_eq!(fixture.ledger.get_household(card).status, CardStatus::Registered, "{card}");
        }
    }
}

#[test]
fn mistaken_set_back_undoes_no_later_work_of_a_depot() {
    let (mut fixture, [.., operation]) = (create_fixture(), list_operations());
    fixture.schedule_operation(5, operation);
    fixture.report_day(10);
    fixture.assert_applied(2, create_issue(2, 20));
    let expected_views = get_views(&fixture);
    fixture.assert_set_back_rejected(0);
    fixture.report_day(10);
    assert_eq!(get_views(&fixture), expected_views);
}

#[test]
fn corrected_date_takes_back_a_cancellation() {
    let mut fixture = create_fixture();
    let nonce = fixture.ledger.get_admin_view().next_nonce;
    fixture.schedule_operation(8, json!({"register_households": [{"card": 2, "size": 0}]}));
    let effective_height = Proposal::encode_effective_date(fixture.get_date(8));
    fixture.schedule_operation(5, json!({"cancel_scheduled": {"nonce": nonce, "effective_height": effective_height}}));
    let expected_views = get_views(&fixture);
    for _ in 0..2 {
        fixture.set_day(10);
        assert_eq!((fixture.ledger.get_household(2).size, fixture.ledger.get_admin_view().scheduled.len()), (1, 0));
        fixture.set_day(0);
        assert_eq!(get_views(&fixture), expected_views);
        assert!(fixture.ledger.get_admin_view().results.iter().all(|result| result.nonce != nonce));
    }
    fixture
        .apply_operation(json!({"cancel_scheduled": {"nonce": nonce + 1, "effective_height": effective_height - 3}}));
    fixture.advance_days(8);
    assert_eq!(fixture.ledger.get_household(2).size, 0);
}

fn create_new_item() -> Value {
    json!({"set_item": {"code": "soap", "category": "ration", "unit": "bar", "packs": {"box": 10}}})
}

#[test]
fn corrected_date_gives_a_new_item_no_period_and_keeps_its_corrected_pack() {
    let mut fixture = create_fixture();
    fixture.schedule_operation(20, create_new_item());
    fixture.report_day(30);
    fixture.apply_operation(json!({"update": {"set_item": {"code": "soap", "packs": {"box": 25}}}}));
    for day_index in [0, 20] {
        fixture.set_day(day_index);
        let item = fixture.ledger.catalog().items.last().unwrap();
        assert_eq!((item.period_days, item.packs["box"]), (None, 25));
    }
}

#[test]
fn mistyped_date_adds_no_item_without_a_limit() {
    let mut fixture = create_fixture();
    fixture.schedule_operation(20, create_new_item());
    assert!(fixture.propose_day(30).unwrap_err().contains("would apply set_item"));
    assert_eq!(fixture.ledger.catalog().find_item("soap"), None);
}
