//! A depot's hold on a lot.

use serde_json::{Value, json};

use crate::fixture::{Fixture, create_lot_receive, create_reverse};

fn create_hold(lot: &str) -> Value {
    json!({"kind": "hold_lot", "item": "amoxicillin", "lot": lot})
}

fn create_supply(quantity: u64, lot: Option<&str>) -> Value {
    json!({"kind": "issue", "item": "amoxicillin", "quantity": quantity, "lot": lot, "recipient": "clinic-1"})
}

#[test]
fn held_lot_is_not_issued_at_its_depot_until_the_hold_is_reversed() {
    let mut fixture = Fixture::new();
    for depot in [0, 1] {
        fixture.assert_applied(depot, create_lot_receive("A", Some("2028-01-01")));
        fixture.assert_applied(depot, create_lot_receive("B", Some("2029-01-01")));
    }
    let sequence = fixture.assert_applied(0, create_hold("a"));
    assert_eq!(
        Vec::from_iter(fixture.ledger.iter_lots(None).map(|lot| lot.hold_sequence)),
        [Some(sequence), None, None, None]
    );
    fixture.assert_rejected(0, create_hold("A"), "held_lot");
    fixture.assert_rejected(0, create_supply(1, Some("A")), "held_lot");
    let reason = fixture.assert_rejected(0, create_supply(11, None), "insufficient_stock");
    assert!(reason.contains("lot A is on hold"), "{reason}");
    for depot in [0, 1] {
        fixture.assert_applied(depot, create_supply(2, None));
    }
    fixture.assert_applied(0, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 3, "counterparty": 1}));
    fixture.assert_applied(0, json!({"kind": "write_off", "item": "amoxicillin", "quantity": 1, "lot": "A"}));
    assert_eq!([0, 1].map(|depot| fixture.list_lots(depot)), [["A 9", "B 5"], ["A 8", "B 10"]]);
    fixture.assert_applied(0, create_reverse(sequence));
    fixture.assert_applied(0, create_supply(9, None));
    assert_eq!(fixture.list_lots(0), ["B 5"]);
}

#[test]
fn hold_needs_stock_and_outlasts_it() {
    let mut fixture = Fixture::new();
    fixture.assert_rejected(0, create_hold("A"), "unknown_lot");
    fixture.assert_rejected(0, json!({"kind": "hold_lot", "item": "rice", "lot": "A"}), "lot_not_tracked");
    fixture.assert_applied(0, create_lot_receive("A", Some("2028-01-01")));
    fixture.assert_applied(0, create_hold("A"));
    fixture.assert_applied(0, json!({"kind": "write_off", "item": "amoxicillin", "quantity": 10, "lot": "A"}));
    fixture.assert_applied(0, create_lot_receive("A", Some("2028-01-01")));
    fixture.assert_rejected(0, create_supply(1, Some("A")), "held_lot");
    // Holds of lots that have run out give way, and that of A stays.
    for lot in (0..70).map(|index| index.to_string()) {
        fixture.assert_applied(0, create_lot_receive(&lot, Some("2028-01-01")));
        fixture.assert_applied(0, create_hold(&lot));
        fixture.assert_applied(0, json!({"kind": "write_off", "item": "amoxicillin", "quantity": 10, "lot": lot}));
    }
    fixture.assert_rejected(0, create_supply(1, Some("A")), "held_lot");
}
