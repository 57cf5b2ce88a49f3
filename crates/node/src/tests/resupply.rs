//! The shortages and suggested transfers of the overview.

use serde_json::{Value, json};
use slotledger_ledger::{Genesis, Ledger, LinkKeyRotation, Operation, Proposal, RULE_VERSION, Registration};

use super::fixture::{Depot, RunningNode, create_parameters, sign_proposal};
use crate::resupply::Planner;

fn read_overview(depot: &Depot, query: &str) -> Value {
    depot.store_blocks();
    depot.read_path(&format!("/v1/overview?{query}"))
}

fn find_supply<'a>(supplies: &'a Value, item: &str) -> &'a Value {
    supplies.as_array().unwrap().iter().find(|supply| supply["item"] == item).unwrap()
}

/// Returns the uncollected rations, the next entitlements, the other use, the shortage and the surplus.
fn list_figures(supply: &Value) -> [u64; 5] {
    ["uncollected", "next_entitlements", "other_use", "shortage", "surplus"].map(|name| supply[name].as_u64().unwrap())
}

fn create_write_off(item: &str, quantity: u64) -> Value {
    json!({"kind": "write_off", "item": item, "quantity": quantity})
}

fn create_issue(card: u64, quantity: u64) -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": card})
}

fn create_supply(item: &str, quantity: u64) -> Value {
    json!({"kind": "issue", "item": item, "quantity": quantity, "recipient": "clinic-1"})
}

#[test]
fn needs_follow_the_entitlements_and_not_the_pace_of_a_distribution() {
    let mut depot = Depot::new();
    let households = [(1, 9, Some(2)), (2, 4, Some(2)), (3, 2, None), (4, 3, None), (5, 0, Some(2))];
    let households = households.map(|(card, size, home_depot)| Registration { card: card.into(), size, home_depot });
    depot.append_operation(Operation::RegisterHouseholds(households.into()));
    // Card 2 collects a part away from home. Card 3 has no home and collects at depot 2, and card 4 does not collect.
    depot.append_requests(2, &[create_write_off("rice", 98_800), create_issue(1, 450), create_issue(3, 30)]);
    depot.append_requests(0, &[create_issue(2, 50)]);
    let overview = read_overview(&depot, "horizon_days=29");
    let rice = find_supply(&overview["depots"][2]["items"], "rice");
    assert_eq!((list_figures(rice), &rice["runs_short_on"]), ([220, 0, 0, 0, 500], &Value::Null));
    assert_eq!(list_figures(find_supply(&overview["depots"][0]["items"], "rice")), [0, 0, 0, 0, 99_950]);

    let (overview, next_start) = (read_overview(&depot, ""), json!(depot.ledger.date().add_days(30)));
    let rice = find_supply(&overview["depots"][2]["items"], "rice");
    assert_eq!((list_figures(rice), &rice["runs_short_on"]), ([220, 750, 0, 250, 0], &next_start));
    let total = find_supply(&overview["totals"], "rice");
    assert_eq!((list_figures(total), &total["unassigned_need"]), ([370, 900, 0, 0, 299_400], &json!(300)));
    let expected = json!({"sender": 1, "receiver": 2, "item": "rice", "quantity": 250, "lot": null, "expires_on": null, "needed_on": next_start});
    assert_eq!(overview["suggested_transfers"], json!([expected]));

    depot.append_requests(1, &[json!({"kind": "transfer", "item": "rice", "quantity": 260, "counterparty": 2})]);
    depot.set_day(9);
    depot.append_requests(2, &[create_supply("rice", 10)]);
    let overview = read_overview(&depot, "");
    assert_eq!(list_figures(find_supply(&overview["depots"][2]["items"], "rice")), [220, 750, 30, 30, 0]);
}

#[test]
fn stock_that_leaves_at_once_is_no_daily_need() {
    let transfer = json!({"kind": "transfer", "item": "diesel", "quantity": 19_000, "counterparty": 1});
    for (requests, expected_use) in
        [(vec![create_supply("diesel", 20_000)], 20_000), (vec![create_supply("diesel", 1000), transfer], 1000)]
    {
        let mut depot = Depot::new();
        depot.append_requests(2, &requests);
        depot.set_day(29);
        let overview = read_overview(&depot, "");
        assert_eq!(find_supply(&overview["depots"][2]["items"], "diesel")["other_use"], expected_use);
    }
}

#[test]
fn no_remainder_changes_the_rate_and_a_request_states_the_shortage() {
    for remainder in [0, 3, 4000] {
        let mut depot = Depot::new();
        depot.append_requests(2, &[create_write_off("diesel", 5000 - remainder), create_supply("diesel", 15_000)]);
        depot.set_day(29);
        let read_diesel = |depot: &Depot| {
            let overview = read_overview(depot, "");
            let supply = find_supply(&overview["depots"][2]["items"], "diesel");
            let transfers = overview["suggested_transfers"].as_array().unwrap().iter();
            let suggested = transfers.map(|it| it["quantity"].as_u64().unwrap()).sum::<u64>();
            (list_figures(supply)[2..].to_vec(), suggested, supply["runs_short_on"] == json!(depot.ledger.date()))
        };
        depot.append_requests(2, &[json!({"kind": "receive", "item": "diesel", "quantity": 30_000})]);
        assert_eq!(read_diesel(&depot), (vec![15_000, 0, 15_000 + remainder], 0, false));
        depot.append_requests(2, &[json!({"kind": "request_stock", "lines": [{"item": "diesel", "quantity": 9000}]})]);
        assert_eq!(read_diesel(&depot), (vec![15_000, 9000, 0], 9000, true));
        depot.append_requests(1, &[json!({"kind": "transfer", "item": "diesel", "quantity": 9000, "counterparty": 2})]);
        assert_eq!(read_diesel(&depot), (vec![15_000, 0, 24_000 + remainder], 0, false));
    }
}

#[test]
fn a_request_for_a_computed_shortage_does_not_double_it() {
    let mut depot = Depot::new();
    depot.append_requests(2, &[create_supply("diesel", 15_000)]);
    depot.set_day(29);
    depot.append_requests(2, &[json!({"kind": "request_stock", "lines": [{"item": "diesel", "quantity": 10_000}]})]);
    let overview = read_overview(&depot, "");
    let supply = find_supply(&overview["depots"][2]["items"], "diesel");
    assert_eq!((list_figures(supply), &supply["requested"]), ([0, 0, 15_000, 10_000, 0], &json!(10_000)));
    assert_eq!(supply["runs_short_on"], json!(depot.ledger.date().add_days(11)));
    assert_eq!(find_supply(&overview["totals"], "diesel")["requested"], 0);
}

#[test]
fn suggestions_take_the_first_expiry_that_lasts_and_no_held_lot() {
    let mut depot = Depot::new();
    let date = depot.ledger.date();
    let create_receipt = |lot: &str, quantity: u64, day| json!({"kind": "receive", "item": "amoxicillin", "quantity": quantity, "lot": lot, "expires_on": date.add_days(day)});
    // Depot 2 uses 10 a day, and its 1,000 expire after 5 days.
    depot.append_requests(2, &[create_receipt("OWN", 1010, 5), create_supply("amoxicillin", 10)]);
    depot.append_requests(0, &[create_receipt("EARLY", 500, 4), create_receipt("LATE", 500, 300)]);
    let hold = json!({"kind": "hold_lot", "item": "amoxicillin", "lot": "HELD"});
    depot.append_requests(3, &[create_receipt("HELD", 500, 50), hold, create_receipt("SOON", 500, 12)]);
    let overview = read_overview(&depot, "");
    let supply = find_supply(&overview["depots"][2]["items"], "amoxicillin");
    assert_eq!((list_figures(supply), &supply["runs_short_on"]), ([0, 0, 300, 250, 950], &json!(date.add_days(6))));
    let transfers = overview["suggested_transfers"].as_array().unwrap().iter();
    let transfers = transfers.map(|it| json!([it["sender"], it["lot"], it["quantity"], it["needed_on"]]));
    let expected = json!([[3, "SOON", 70, date.add_days(6)], [0, "LATE", 180, date.add_days(13)]]);
    assert_eq!(Value::from_iter(transfers), expected);
    let reply = RunningNode::start(&depot.config).send_get("/v1/overview?allow_stale=true&horizon_days=181");
    reply.assert_problem(422, "horizon_days");
}

/// Returns the sender, the receiver and the quantity of each suggested transfer.
fn list_transfers(depot: &Depot) -> Value {
    let overview = read_overview(depot, "");
    let transfers = overview["suggested_transfers"].as_array().unwrap().iter();
    transfers.map(|it| json!([it["sender"], it["receiver"], it["quantity"]])).collect()
}

fn register_household(depot: &mut Depot, card: u64, size: u8, home_depot: u16) {
    let registration = Registration { card: card.into(), size, home_depot: Some(home_depot) };
    depot.append_operation(Operation::RegisterHouseholds([registration].into()));
}

#[test]
fn needs_of_today_precede_those_of_the_next_period() {
    let mut depot = Depot::new();
    for (index, stock) in [(0, 0), (1, 0), (2, 1000), (3, 0)] {
        depot.append_requests(index, &[create_write_off("rice", 100_000 - stock)]);
    }
    [0, 1].into_iter().for_each(|index| register_household(&mut depot, (index + 1).into(), 10, index));
    let overview = read_overview(&depot, "");
    let transfers = overview["suggested_transfers"].as_array().unwrap().iter().filter(|it| it["item"] == "rice");
    assert_eq!(
        Value::from_iter(transfers.map(|it| json!([it["receiver"], it["quantity"]]))),
        json!([[0, 500], [1, 500]])
    );
}

#[test]
fn request_to_one_depot_is_suggested_only_to_that_depot() {
    let mut depot = Depot::new();
    depot.append_requests(1, &[create_write_off("diesel", 17_000)]);
    depot
        .append_requests(0, &[json!({"kind": "request_stock", "item": "diesel", "quantity": 5000, "counterparty": 1})]);
    assert_eq!(list_transfers(&depot), json!([[1, 0, 3000]]));
    depot.append_requests(1, &[json!({"kind": "transfer", "item": "diesel", "quantity": 3000, "counterparty": 0})]);
    assert_eq!(list_transfers(&depot), json!([]));
}

#[test]
fn other_use_is_that_of_recipients_whenever_rations_are_booked_or_reversed() {
    let mut depot = Depot::new();
    register_household(&mut depot, 1, 20, 2);
    depot.append_requests(2, &[create_supply("diesel", 1)]);
    let mut ration = create_issue(1, 1000);
    ration["occurred_on"] = json!(depot.ledger.date().add_days(1));
    depot.set_day(6);
    let sequence = depot.ledger.get_next_sequence(2);
    depot.append_requests(2, &[create_supply("rice", 70), ration, create_supply("rice", 900)]);
    depot.append_requests(2, &[json!({"kind": "reverse", "target_sequence": sequence})]);
    for day in [29, 33] {
        depot.set_day(day);
        assert_eq!(
            find_supply(&read_overview(&depot, "")["depots"][2]["items"], "rice")["other_use"],
            900,
            "day {day}"
        );
    }
}

#[test]
fn entitlements_follow_a_scheduled_ration() {
    for (day, limit, expected) in [(30, 100, 1000), (30, 20, 200), (10, 80, 300 + 800), (31, 100, 500)] {
        let mut depot = Depot::new();
        register_household(&mut depot, 1, 10, 2);
        let proposal = Proposal {
            nonce: depot.ledger.get_admin_view().next_nonce,
            effective_height: Proposal::encode_effective_date(depot.ledger.date().add_days(day)),
            operation: Operation::SetRation {
                item: "rice".into(),
                household_limit: Some(limit),
                period_days: Some(30),
            },
        };
        let requests = Vec::from_iter(sign_proposal(&depot.ledger, proposal).into_iter().map(|it| json!(it)));
        depot.append_requests(0, &requests);
        let overview = read_overview(&depot, "");
        assert_eq!(find_supply(&overview["depots"][2]["items"], "rice")["next_entitlements"], expected, "day {day}");
    }
}

#[test]
#[should_panic(expected = "known bug: use of an empty depot")]
fn days_without_stock_do_not_lower_the_rate_of_use() {
    let mut depot = Depot::new();
    depot.append_requests(2, &[create_write_off("diesel", 15_000)]);
    for day in 1..=5 {
        depot.append_requests(2, &[create_supply("diesel", 1000)]);
        depot.set_day(day);
    }
    depot.set_day(29);
    let overview = read_overview(&depot, "");
    let supply = find_supply(&overview["depots"][2]["items"], "diesel");
    assert_eq!(supply["stock"], 0);
    assert_eq!(supply["other_use"], 30_000, "known bug: use of an empty depot");
}

#[test]
fn held_lot_is_listed_after_it_has_run_out() {
    let mut depot = Depot::new();
    let receipt =
        json!({"kind": "receive", "item": "amoxicillin", "quantity": 5, "lot": "A", "expires_on": "2090-01-31"});
    let hold = json!({"kind": "hold_lot", "item": "amoxicillin", "lot": "A"});
    depot.append_requests(
        2,
        &[receipt, hold, json!({"kind": "write_off", "item": "amoxicillin", "quantity": 5, "lot": "A"})],
    );
    depot.store_blocks();
    let reply = depot.read_path("/v1/lots?depot=2");
    assert_eq!(reply["empty_lot_holds"], json!([{"item": "amoxicillin", "lot": "A", "hold_sequence": 1}]));
}

#[test]
fn depot_gets_no_lot_that_it_has_on_hold() {
    let mut depot = Depot::new();
    let create_entry = |kind, lot| json!({"kind": kind, "item": "amoxicillin", "lot": lot, "quantity": 500});
    let create_receipt = |lot, expires_on: &str| {
        let mut receipt = create_entry("receive", lot);
        receipt["expires_on"] = expires_on.into();
        receipt
    };
    depot.append_requests(1, &[create_receipt("L1", "2098-01-01"), create_receipt("L2", "2099-01-01")]);
    let hold = json!({"kind": "hold_lot", "item": "amoxicillin", "lot": "L1"});
    let request = json!({"kind": "request_stock", "item": "amoxicillin", "quantity": 200});
    depot.append_requests(0, &[create_receipt("L1", "2098-01-01"), hold, request]);
    let transfers = &read_overview(&depot, "")["suggested_transfers"];
    assert_eq!((transfers.as_array().unwrap().len(), &transfers[0]["lot"]), (1, &json!("L2")));
}

#[test]
fn goods_of_a_removed_depot_end_no_shortage_of_the_valley() {
    let mut depot = Depot::new();
    depot.genesis = Genesis::from_parameters(create_parameters(5)).unwrap();
    depot.ledger = Ledger::new(&depot.genesis);
    register_household(&mut depot, 17, 4, 0);
    (0..4).for_each(|index| _ = depot.append_requests(index, &[create_write_off("rice", 100_000)]));
    let committee = depot.ledger.committee().remove_depot(4).unwrap();
    let rotation = LinkKeyRotation::seal(&depot.config.load_link_key().unwrap(), &committee, RULE_VERSION);
    depot.append_operation(Operation::RemoveDepot { depot: 4, rotation });
    let (total, transfers) = Planner::new(depot.ledger.into(), Default::default(), 7).iter_item_plans().next().unwrap();
    assert_eq!((total.supply.shortage, transfers.len()), (200, 0));
}
