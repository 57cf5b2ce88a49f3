//! Allowances, baskets, the register and cards.

use serde_json::json;
use slotledger_ledger::{CardStatus, MAX_CARD_NUMBER, Outcome};

use crate::fixture::{Fixture, create_issue, create_reverse};

fn create_registered_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.apply_operation(
        json!({"register_households": [{"card": 1, "size": 3, "home_depot": 2}, {"card": 2, "size": 1}]}),
    );
    fixture
}

#[test]
fn limit_holds_across_depots_and_rejection_names_depot_and_date() {
    let mut fixture = Fixture::new();
    fixture.advance_date("2027-03-03");
    fixture.assert_applied(5, create_issue(MAX_CARD_NUMBER, 50));
    let reason = fixture.assert_rejected(1, create_issue(MAX_CARD_NUMBER, 1), "household_limit");
    assert_eq!(reason, "collected at depot 5 on 3 March; 0 kg of rice left until 31 March");
}

#[test]
fn one_of_two_depots_wins_within_a_block() {
    let mut fixture = Fixture::new();
    let entry = fixture.resolve_request(create_issue(9, 30));
    assert_eq!(fixture.ledger.predict_outcome(4, &entry), Outcome::Applied);
    let execution = fixture.commit_entries([(1, entry.decode()), (4, entry.decode())]);
    assert_eq!(execution.outcomes.iter().map(Outcome::as_str).collect::<Vec<_>>(), ["applied", "rejected"]);
    assert_eq!((fixture.ledger.get_next_sequence(1), fixture.ledger.get_next_sequence(4)), (1, 1));
}

#[test]
fn basket_applies_completely_or_not_at_all() {
    let mut fixture = Fixture::new();
    let create_basket = |item: &str, quantity: &str| json!({"kind": "basket", "household": 7, "lines": [{"item": "rice", "quantity": 30}, {"item": item, "quantity": quantity}]});
    fixture.assert_rejected(0, create_basket("rice", "21"), "household_limit");
    fixture.assert_rejected(0, create_basket("diesel", "101 drums"), "insufficient_stock");
    assert_eq!(fixture.ledger.get_household(7).allowances[0].used, 0);
    let sequence = fixture.assert_applied(0, create_basket("beans", "12.5 kg"));
    assert_eq!((fixture.get_stock(0, "rice"), fixture.get_stock(0, "beans")), (99_970, 19_987_500));
    fixture.assert_applied(0, create_reverse(sequence));
    assert!(fixture.ledger.get_household(7).allowances.iter().all(|allowance| allowance.used == 0));
}

#[test]
fn register_scales_limits_and_rejects_unknown_and_suspended_cards() {
    let mut fixture = create_registered_fixture();
    fixture.assert_applied(0, create_issue(1, 150));
    fixture.assert_rejected(0, create_issue(1, 1), "household_limit");
    fixture.assert_rejected(0, create_issue(3, 1), "unregistered_card");
    assert_eq!(fixture.ledger.get_household(3).status, CardStatus::Unknown);
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 4}, {"card": 2, "size": 0}]}));
    assert_eq!(fixture.ledger.get_household(1).allowances[0].remaining, 50);
    fixture.assert_rejected(0, create_issue(2, 1), "suspended_card");
    fixture.apply_operation(json!({"set_register_required": false}));
    fixture.assert_applied(0, create_issue(3, 50));
    fixture.apply_operation(json!({"restore_allowance": {"card": 3, "item": "rice"}}));
    fixture.assert_applied(0, create_issue(3, 50));
}

#[test]
fn replaced_card_is_blocked_and_usage_carries_over() {
    let mut fixture = create_registered_fixture();
    let sequence = fixture.assert_applied(0, create_issue(1, 150));
    let create_replacement =
        |old_card: u32, new_card: u32| json!({"kind": "replace_card", "household": old_card, "new_card": new_card});
    fixture.assert_rejected(0, create_replacement(1, 10), "not_home_depot");
    fixture.assert_rejected(2, create_replacement(1, 2), "card_in_use");
    fixture.assert_rejected(2, create_replacement(1, 1), "card_in_use");
    fixture.assert_applied(2, create_replacement(1, 10));
    fixture.assert_rejected(0, create_issue(10, 1), "household_limit");
    fixture.apply_operation(json!({"register_households": [{"card": 1, "size": 3}]}));
    fixture.assert_rejected(0, create_issue(1, 1), "replaced_card");
    assert_eq!(fixture.ledger.get_household(1).replaced_by, Some(10.into()));
    for card in 10..15 {
        fixture.assert_applied(2, create_replacement(card, card + 1));
    }
    fixture.assert_rejected(2, create_replacement(15, 16), "too_many_replacements");
    fixture.assert_applied(0, create_reverse(sequence));
    fixture.assert_applied(0, create_issue(15, 150));
}

#[test]
fn recipient_has_no_limit_until_suspended() {
    let mut fixture = Fixture::new();
    let request = json!({"kind": "issue", "item": "kerosene", "quantity": 500, "recipient": "Generator-1"});
    fixture.assert_applied(0, request.clone());
    fixture
        .apply_operation(json!({"set_recipient": {"code": "generator-1", "kind": "generator", "is_suspended": true}}));
    fixture.assert_rejected(0, request, "suspended_recipient");
}

#[test]
fn reverse_restores_stock_and_allowance_once() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(3, create_issue(8, 10));
    let sequence = fixture.assert_applied(0, create_issue(8, 40));
    fixture.assert_rejected(1, create_reverse(sequence), "not_reversible");
    let reversal_sequence = fixture.assert_applied(0, create_reverse(sequence));
    fixture.assert_rejected(0, create_reverse(sequence), "already_reversed");
    fixture.assert_rejected(0, create_reverse(reversal_sequence), "not_reversible");
    assert_eq!(fixture.get_stock(0, "rice"), 100_000);
    assert!(fixture.assert_rejected(0, create_issue(8, 41), "household_limit").starts_with("collected at depot 3"));
}

#[test]
fn reverse_of_an_earlier_period_leaves_the_current_allowance() {
    let mut fixture = Fixture::new();
    let sequence = fixture.assert_applied(0, create_issue(8, 50));
    fixture.advance_date("2027-03-31");
    fixture.assert_applied(0, create_issue(8, 50));
    fixture.assert_applied(0, create_reverse(sequence));
    assert_eq!(fixture.get_stock(0, "rice"), 99_950);
    fixture.assert_rejected(0, create_issue(8, 1), "household_limit");
}
