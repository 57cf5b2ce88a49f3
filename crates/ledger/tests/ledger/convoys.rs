//! Waybills with several lines, their remainders, and departed depots' goods.

use serde_json::{Value, json};
use slotledger_ledger::{DepotStatus, Operation, WaybillLineView};

use crate::fixture::{Fixture, create_lot_receive, create_reverse, create_transfer, seal_link_key};

const WAYBILL: u64 = 2;

/// Depot 0 has sent 100 kg of rice and 10 doses each of lots A and B to depot 1.
fn create_convoy_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("A", Some("2028-01-01")));
    fixture.assert_applied(0, create_lot_receive("B", Some("2029-01-01")));
    let lines = json!([{"item": "rice", "quantity": "4 bags"}, {"item": "amoxicillin", "quantity": 20}]);
    fixture
        .assert_applied(0, json!({"kind": "transfer", "counterparty": 1, "reference": " WB/27-041 ", "lines": lines}));
    fixture
}

fn create_partial_confirm(loss_reason: Option<&str>) -> Value {
    let lines = json!([{"item": "rice", "quantity": 75}, {"item": "amoxicillin", "quantity": 10, "lot": "b"}]);
    json!({"kind": "confirm", "counterparty": 0, "waybill": WAYBILL, "lines": lines, "loss_reason": loss_reason})
}

/// Returns the confirmed, lost, returned and remaining quantity of each line, which both depots must see alike.
fn list_lines(fixture: &Fixture) -> Vec<[u64; 4]> {
    let view = fixture.ledger.get_waybills(Some(0)).remove(0);
    assert_eq!((&view, view.reference.as_deref()), (&fixture.ledger.get_waybills(Some(1))[0], Some("WB/27-041")));
    view.lines
        .iter()
        .map(|line| [line.confirmed_quantity, line.lost_quantity, line.returned_quantity, line.remaining_quantity])
        .collect()
}

#[test]
fn receiver_confirms_by_line_and_lot() {
    let mut fixture = create_convoy_fixture();
    fixture.assert_rejected(2, create_partial_confirm(None), "unknown_waybill");
    fixture.assert_rejected(
        1,
        json!({"kind": "confirm", "item": "amoxicillin", "quantity": 10, "counterparty": 0}),
        "lot_required",
    );
    fixture.assert_applied(1, create_partial_confirm(None));
    fixture.assert_rejected(1, create_partial_confirm(None), "insufficient_transit");
    assert_eq!(
        (fixture.list_lots(1), list_lines(&fixture)),
        (vec!["B 10".to_owned()], vec![[75, 0, 0, 25], [10, 0, 0, 10]])
    );
}

#[test]
fn mistyped_loss_is_reversed_and_confirmed_again() {
    let mut fixture = create_convoy_fixture();
    let confirm = fixture.assert_applied(1, create_partial_confirm(Some("stolen")));
    assert_eq!(list_lines(&fixture), [[75, 25, 0, 0], [10, 10, 0, 0]]);
    // The closed waybill's own record is deleted before the reversal.
    for _ in 0..70 {
        let transfer = fixture.assert_applied(0, create_transfer(1, 2));
        fixture.assert_applied(0, create_reverse(transfer));
    }
    assert_eq!(fixture.ledger.get_waybills(Some(1)), []);
    fixture.assert_applied(1, create_reverse(confirm));
    assert_eq!((fixture.get_stock(1, "rice"), list_lines(&fixture)), (100_000, vec![[0, 0, 0, 100], [0, 0, 0, 20]]));
    let lot_loss = json!({"kind": "confirm", "item": "amoxicillin", "quantity": 7, "lot": "A", "counterparty": 0, "waybill": WAYBILL, "loss_reason": "damaged"});
    let mut mistyped_loss = lot_loss.clone();
    (mistyped_loss["lot"], mistyped_loss["quantity"]) = (json!("C"), json!(0));
    fixture.assert_rejected(1, mistyped_loss, "insufficient_transit");
    fixture.assert_applied(1, lot_loss);
    assert_eq!(list_lines(&fixture), [[0, 0, 0, 100], [7, 3, 0, 10]]);
}

#[test]
fn returned_remainder_is_in_transit_until_the_sender_confirms_it() {
    let mut fixture = create_convoy_fixture();
    fixture.assert_applied(1, create_partial_confirm(None));
    let waybill = fixture.assert_applied(1, json!({"kind": "return", "counterparty": 0, "waybill": WAYBILL}));
    assert_eq!((fixture.get_stock(0, "rice"), list_lines(&fixture)), (99_900, vec![[75, 0, 25, 0], [10, 0, 10, 0]]));
    assert_eq!(fixture.ledger.get_waybills(Some(0))[1].return_of, Some(WAYBILL));
    let lines = json!([{"item": "rice", "quantity": 25}, {"item": "amoxicillin", "quantity": 10}]);
    fixture.assert_applied(0, json!({"kind": "confirm", "counterparty": 1, "waybill": waybill, "lines": lines}));
    assert_eq!((fixture.get_stock(0, "rice"), fixture.list_lots(0)), (99_925, vec!["A 10".to_owned()]));
}

#[test]
fn departed_depot_freezes_neither_stock_nor_waybills() {
    for take_back in [create_reverse(WAYBILL), json!({"kind": "return", "waybill": WAYBILL})] {
        let mut fixture = create_convoy_fixture();
        fixture.assert_applied(1, create_partial_confirm(None));
        fixture.assert_applied(2, create_transfer(7, 1));
        assert!(
            fixture
                .submit_operation(Operation::MoveStock { from: 1, to: 3 })
                .unwrap_err()
                .contains("must be suspended")
        );
        fixture.suspend_depots(&[1, 2]).unwrap();
        fixture.assert_rejected(0, create_transfer(1, 1), "invalid_counterparty");
        fixture.assert_applied(0, take_back);
        let rotation = seal_link_key(&fixture.ledger.committee().remove_depot(2).unwrap());
        fixture.submit_operation(Operation::RemoveDepot { depot: 2, rotation }).unwrap();
        fixture.apply_operation(json!({"move_stock": {"from": 1, "to": 3}}));
        assert_eq!([0, 1, 3].map(|depot| fixture.get_stock(depot, "rice")), [99_925, 0, 200_082]);
        assert_eq!((fixture.list_lots(3), fixture.ledger.get_transfers(None)), (vec!["B 10".to_owned()], Vec::new()));
    }
}

#[test]
fn suspended_depots_leave_the_quorum_and_resume_with_their_stock_and_weight() {
    let mut fixture = Fixture::with_depot_count(150);
    fixture.apply_operation(json!({"set_weight": {"depot": 149, "weight": 7}}));
    let (committee, balances) = (fixture.ledger.committee().clone(), fixture.ledger.get_balances(None));
    fixture.suspend_depots(&Vec::from_iter(90..150)).unwrap();
    assert_eq!(
        (fixture.ledger.committee().quorum(), fixture.ledger.get_depots()[149].status),
        (60, DepotStatus::Suspended)
    );
    assert!(fixture.ledger.get_link_key_envelope(149).is_none());
    let depots = fixture.ledger.get_admin_view().suspended_depots;
    fixture.resume_depots(&depots).unwrap();
    assert_eq!((fixture.ledger.committee(), fixture.ledger.get_balances(None)), (&committee, balances));
    assert!(fixture.ledger.get_link_key_envelope(149).is_some());
    assert_eq!(fixture.resume_depots(&depots).unwrap_err(), "depot 90 is not suspended");
}

#[test]
fn mistyped_expiry_date_affects_only_its_own_doses_and_can_be_corrected() {
    let mut fixture = Fixture::new();
    fixture.assert_applied(0, create_lot_receive("K7", Some("2029-06-30")));
    fixture.assert_applied(1, create_lot_receive("K7", Some("2026-06-30")));
    for (depot, kind) in [(1, "transfer"), (0, "confirm")] {
        fixture.assert_applied(
            depot,
            json!({"kind": kind, "item": "amoxicillin", "quantity": 3, "lot": "K7", "counterparty": 1 - depot}),
        );
    }
    fixture
        .assert_applied(0, json!({"kind": "issue", "item": "amoxicillin", "quantity": 1, "lot": "K7", "household": 1}));
    assert_eq!(fixture.list_lots(0), ["K7 3", "K7 9"]);
    let correction = json!({"kind": "correct_expiry", "item": "amoxicillin", "lot": "K7", "expires_on": "2029-06-30"});
    let (lots, sequence) = (fixture.ledger.get_lots(None), fixture.assert_applied(0, correction.clone()));
    assert_eq!(fixture.list_lots(0), ["K7 12"]);
    fixture.assert_rejected(0, correction.clone(), "expiry_unchanged");
    fixture.assert_rejected(2, correction, "unknown_lot");
    fixture.assert_applied(0, create_reverse(sequence));
    assert_eq!(fixture.ledger.get_lots(None), lots);
}

fn get_first_line(fixture: &Fixture, waybill: u64) -> WaybillLineView {
    fixture.ledger.get_waybills(Some(1)).into_iter().find(|view| view.waybill == waybill).unwrap().lines.remove(0)
}

#[test]
fn reopened_waybill_keeps_its_loss_or_is_not_reversible() {
    // Later waybills that are reversed are retained too, and finally displace this one. The receiver's undo log then has
    // its loss, but not the sender's return.
    for (rule_version, later_waybill_count, is_returned, expected_quantities) in [
        (3, 70, false, Some([0, 40, 60])),
        (3, 70, true, Some([0, 0, 60])),
        (3, 330, false, Some([0, 40, 60])),
        (2, 70, false, Some([0, 40, 60])),
        (3, 330, true, None),
    ] {
        let mut fixture = Fixture::with_rule_version(rule_version);
        let waybill = fixture.assert_applied(0, create_transfer(100, 1));
        let mut request =
            json!({"kind": "confirm", "item": "rice", "quantity": 60, "counterparty": 0, "waybill": waybill});
        let confirmation = fixture.assert_applied(1, request.clone());
        (request["quantity"], request["loss_reason"]) = (json!(0), json!("stolen"));
        let (depot, request) =
            if is_returned { (0, json!({"kind": "return", "waybill": waybill})) } else { (1, request) };
        fixture.assert_applied(depot, request);
        for _ in 0..later_waybill_count {
            let transfer = fixture.assert_applied(0, create_transfer(1, 2));
            fixture.assert_applied(0, create_reverse(transfer));
        }
        fixture.announce_latest_rules();
        let is_applied = fixture.submit_request(1, create_reverse(confirmation)).outcomes[0].is_applied();
        let line = is_applied.then(|| get_first_line(&fixture, waybill));
        let quantities = line.map(|line| [line.confirmed_quantity, line.lost_quantity, line.remaining_quantity]);
        assert_eq!(quantities, expected_quantities);
    }
}

#[test]
fn reversed_loss_leaves_the_reason_of_the_standing_one() {
    for reversed_index in [0, 1] {
        let mut fixture = Fixture::new();
        ["A", "B"]
            .into_iter()
            .for_each(|lot| _ = fixture.assert_applied(0, create_lot_receive(lot, Some("2029-01-01"))));
        let waybill = fixture
            .assert_applied(0, json!({"kind": "transfer", "item": "amoxicillin", "quantity": 20, "counterparty": 1}));
        let losses = [("A", "damaged"), ("B", "stolen")];
        for (lot, reason) in losses {
            fixture.assert_applied(1, json!({"kind": "confirm", "item": "amoxicillin", "lot": lot, "quantity": 0, "counterparty": 0, "waybill": waybill, "loss_reason": reason}));
        }
        fixture.assert_applied(1, create_reverse(reversed_index as u64));
        assert_eq!(json!(get_first_line(&fixture, waybill).loss_reason), losses[1 - reversed_index].1);
    }
}

#[test]
fn move_stock_leaves_a_suspended_sender_its_goods_in_transit() {
    let mut fixture = Fixture::new();
    let waybill = fixture.assert_applied(2, create_transfer(7, 1));
    fixture.suspend_depots(&[1, 2]).unwrap();
    fixture.apply_operation(json!({"move_stock": {"from": 1, "to": 3}}));
    fixture.resume_depots(&fixture.ledger.get_admin_view().suspended_depots[1..]).unwrap();
    fixture.assert_applied(2, json!({"kind": "return", "waybill": waybill}));
    assert_eq!([2, 3].map(|depot| fixture.get_stock(depot, "rice")), [100_000, 200_000]);
}

#[test]
fn transfer_is_reversed_once_although_the_first_reversal_is_evicted() {
    let mut fixture = Fixture::new();
    let waybill = fixture.assert_applied(0, create_transfer(100, 1));
    let confirmation =
        fixture.assert_applied(1, json!({"kind": "confirm", "item": "rice", "quantity": 60, "counterparty": 0}));
    fixture.suspend_depots(&[1]).unwrap();
    fixture.assert_applied(0, create_reverse(waybill));
    let receipt = serde_json::from_value(json!({"kind": "receive", "item": "rice", "quantity": 1})).unwrap();
    fixture.commit_requests(0, &vec![receipt; 5000]);
    fixture.resume_depots(&fixture.ledger.get_admin_view().suspended_depots).unwrap();
    fixture.assert_applied(1, create_reverse(confirmation));
    fixture.suspend_depots(&[1]).unwrap();
    fixture.assert_rejected(0, create_reverse(waybill), "transfer_confirmed");
    fixture.assert_applied(0, json!({"kind": "return", "waybill": waybill}));
}
