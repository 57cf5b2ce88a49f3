//! What an entry's reply says beside its outcome, the search for entries, and the overview.

use serde_json::{Value, json};
use slotledger_http_api::{AtHeight, Overview};
use slotledger_ledger::{Ledger, Operation, Registration};

use super::cluster::{Cluster, get_today};
use super::fixture::{
    AUDITOR, CLERK, Depot, RunningNode, SUPERVISOR, create_issue, sign_operation, sign_operation_with_nonce,
};

fn commit_entry(node: &RunningNode, id: &str, mut entry: Value) -> Value {
    entry["id"] = id.into();
    let reply = node.send_request("POST", "/v1/entries?wait_s=180", SUPERVISOR, &entry.to_string()).json;
    assert_eq!(reply["status"], "committed", "{reply}");
    reply
}

/// Returns the kind, quantity and lot of each movement.
fn list_movements(reply: &Value) -> Value {
    let movements = reply["movements"].as_array().unwrap().iter();
    movements.map(|movement| json!([movement["kind"], movement["quantity"], movement["lot"]])).collect()
}

pub fn search_ids(node: &RunningNode, query: &str) -> Vec<String> {
    let reply = node.send_get(&format!("/v1/entries?allow_stale=true&{query}")).json;
    let entries = reply["entries"].as_array().unwrap_or_else(|| panic!("{reply}"));
    entries.iter().map(|entry| entry["id"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn entries_name_their_lots_losses_differences_and_reversals_and_can_be_searched() {
    let cluster = Cluster::start(get_today());
    let (node, receiver) = (&cluster.nodes[0], &cluster.nodes[1]);
    for (lot, expires_on) in [("LATE", "2099-12-31"), ("EARLY", "2099-01-31")] {
        let entry =
            json!({"kind": "receive", "item": "amoxicillin", "quantity": 20, "lot": lot, "expires_on": expires_on});
        commit_entry(node, &format!("lot/{lot}"), entry);
    }
    let transfer = commit_entry(
        node,
        "truck",
        json!({"kind": "transfer", "item": "amoxicillin", "quantity": 30, "counterparty": 1}),
    );
    assert_eq!(list_movements(&transfer), json!([["transfer_out", -20, "EARLY"], ["transfer_out", -10, "LATE"]]));
    assert_eq!(transfer["date"], node.send_get("/v1/status").json["date"]);
    let confirmation = json!({
        "kind": "confirm", "lines": [{"item": "amoxicillin", "quantity": 20, "lot": "EARLY"}], "counterparty": 0,
        "waybill": transfer["sequence"], "loss_reason": "stolen",
    });
    let confirmation = commit_entry(receiver, "arrival", confirmation);
    assert_eq!(list_movements(&confirmation), json!([["transfer_in", 20, "EARLY"], ["transit_loss", -10, "LATE"]]));
    let count = commit_entry(
        node,
        "count",
        json!({"kind": "count", "item": "rice", "quantity": 99_993, "has_unbooked_documents": false}),
    );
    assert_eq!(list_movements(&count), json!([["count_adjustment", -7, null]]));

    let issue = json!({"id": "issue", "kind": "issue", "item": "rice", "quantity": 5, "household": 17});
    let sequence = commit_entry(node, "issue", issue.clone())["sequence"].take();
    let lines = json!([{"item": "rice", "quantity": 1}, {"item": "oil", "quantity": 1}]);
    commit_entry(node, "basket", json!({"kind": "basket", "household": 17, "lines": lines}));
    let reversal = json!({"id": "undo", "kind": "reverse", "target_sequence": sequence, "reason_code": "entry_error"});
    let reply = commit_entry(node, "undo", reversal.clone());
    let height = reply["height"].as_u64().unwrap();
    assert_eq!(commit_entry(node, "undo-again", reversal.clone())["outcome"], "rejected");
    let expected = json!({"sequence": reply["sequence"], "height": height, "reason_code": "entry_error"});
    assert_eq!(node.send_get("/v1/entries/issue").json["reversed_by"], expected);
    assert_eq!(node.send_get("/v1/entries/basket").json["reversed_by"], Value::Null);
    // Every role learns the result of a request whose reply was lost.
    assert_eq!(node.send_request("POST", "/v1/entries", AUDITOR, &issue.to_string()).json["reversed_by"], expected);
    assert_eq!(node.send_request("POST", "/v1/entries", CLERK, &reversal.to_string()).json, reply);

    for (query, expected_ids) in [
        ("card=17", &["undo-again", "undo", "basket", "issue"][..]),
        ("card=00017&item=OIL", &["basket"]),
        ("card=18", &[]),
        ("without_card=true", &["count", "truck", "lot/EARLY", "lot/LATE"]),
        ("without_card=true&item=rice", &["count"]),
        ("card=17&status=pending", &[]),
        ("item=rice&limit=3", &["undo-again", "undo", "basket"]),
        (&format!("item=amoxicillin&before={}", transfer["ticket"]), &["lot/EARLY", "lot/LATE"]),
        (&format!("sequence={sequence}"), &["issue"]),
        (&format!("sequence={sequence}&item=oil"), &[]),
        ("id_prefix=lot/", &["lot/EARLY", "lot/LATE"]),
        ("id_prefix=b&card=17", &["basket"]),
        (&format!("reversed_after={}", height - 1), &["issue"]),
        (&format!("reversed_after={height}"), &[]),
    ] {
        assert_eq!(search_ids(node, query), expected_ids, "{query}");
    }
    let registration = Operation::RegisterHouseholds(vec![Registration { card: 17.into(), size: 1, home_depot: None }]);
    let ledger = Ledger::new(&cluster.configs[0].load_genesis().unwrap());
    for (index, request) in sign_operation(&ledger, registration).iter().enumerate() {
        commit_entry(node, &format!("register/{index}"), json!(request));
    }
    commit_entry(node, "lost-card", json!({"kind": "replace_card", "household": 17, "new_card": "SV-9"}));
    let sequence = commit_entry(
        node,
        "new-card",
        json!({"kind": "issue", "item": "oil", "quantity": 1, "household": "SV-9"}),
    )["sequence"]
        .take();
    let flag = json!({"id": "flag", "kind": "flag", "target_sequence": sequence});
    assert_eq!(
        node.send_request("POST", "/v1/entries?wait_s=180", CLERK, &flag.to_string()).json["outcome"],
        "applied"
    );
    assert_eq!(node.send_get("/v1/flags").json["flags"][0]["submitted_by"], "carl");
    assert_eq!(search_ids(node, "card=sv-9"), ["flag", "new-card", "lost-card"]);
    assert_eq!(node.send_get("/v1/entries?card=sv-9").json["former_cards"], json!([17]));
    assert_eq!(node.send_get("/v1/entries/lost-card").json["reversed_by"], Value::Null);
    let undoing = Operation::UndoDepots { depots: vec![0], since: ledger.date() };
    for (index, request) in sign_operation_with_nonce(&ledger, 1, undoing).iter().enumerate() {
        commit_entry(node, &format!("undo-depots/{index}"), json!(request));
    }
    let expected = json!({"sequence": null, "height": null, "reason_code": null});
    assert_eq!(node.send_get("/v1/entries/lost-card").json["reversed_by"], expected);
    node.send_get("/v1/entries?item=sugar").assert_problem(404, "\"sugar\" is not in the catalog");
}

#[test]
fn search_names_the_first_ticket_since_the_node_started() {
    let mut cluster = Cluster::start(get_today());
    let get_start_ticket =
        |node: &RunningNode| node.send_get("/v1/entries?allow_stale=true").json["start_ticket"].take();
    for id in ["first", "second"] {
        assert_eq!(get_start_ticket(&cluster.nodes[0]), Value::Null);
        let ticket = commit_entry(&cluster.nodes[0], id, create_issue(1))["ticket"].take();
        commit_entry(&cluster.nodes[0], &format!("after-{id}"), create_issue(2));
        assert_eq!(get_start_ticket(&cluster.nodes[0]), ticket);
        cluster.restart_first_node(|_| {});
        cluster.nodes[0].wait_until_ready();
    }
}

#[test]
fn overview_has_stock_rates_expiring_lots_and_old_waybills() {
    let mut depot = Depot::new();
    let start_date = depot.ledger.date();
    let append_entries = |depot: &mut Depot, index, requests: &[Value]| {
        let entries = requests.iter().map(|request| depot.encode_entry(request.clone())).collect();
        depot.append_block(vec![(index, entries)]);
    };
    let set_day = |depot: &mut Depot, day| {
        depot.append_block(vec![(3, depot.encode_operation(Operation::SetDate(start_date.add_days(day))))]);
    };
    let create_issue =
        |quantity, card| json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": card});
    let create_receipt = |lot, day| json!({"kind": "receive", "item": "amoxicillin", "quantity": 10, "lot": lot, "expires_on": start_date.add_days(day)});
    let transfer = json!({"kind": "transfer", "item": "rice", "quantity": 100, "counterparty": 0});
    let receipts = [create_receipt("GOOD", 200), create_receipt("SOON", 100), create_receipt("EXPIRED", 39)];
    append_entries(&mut depot, 2, &receipts);
    // Depot 1 runs out of diesel before the 30 dates of the average, and sends its only lot to depot 0.
    let diesel_issue = json!({"kind": "issue", "item": "diesel", "quantity": 20_000, "recipient": "generator-1"});
    let lot_transfer = json!({"kind": "transfer", "item": "amoxicillin", "quantity": 10, "counterparty": 0});
    append_entries(&mut depot, 1, &[diesel_issue, create_receipt("ROAD", 20), lot_transfer]);
    // This issue is older than the 30 dates of the average.
    append_entries(&mut depot, 2, &[create_issue(50, 1), transfer.clone()]);
    set_day(&mut depot, 11);
    append_entries(&mut depot, 2, &[create_issue(40, 2)]);
    set_day(&mut depot, 40);
    let reversal = json!({"kind": "reverse", "target_sequence": depot.ledger.get_next_sequence(2)});
    append_entries(&mut depot, 2, &[create_issue(7, 3), reversal, create_issue(20, 4), transfer]);
    append_entries(&mut depot, 0, &[create_issue(30, 5)]);
    depot.restore_blocks().unwrap();

    let reply = RunningNode::start(&depot.config).send_get("/v1/overview?allow_stale=true").json;
    let AtHeight::<Overview> { content: overview, stale, .. } = serde_json::from_value(reply).unwrap();
    assert!(stale);
    let (rice, rice_total) = (&overview.depots[2].items[0], &overview.totals[0]);
    assert_eq!((overview.observed_days, rice.stock, rice.daily_issue), (30, 99_690, 2.0));
    assert_eq!((rice.uncollected, rice.next_entitlements, rice.other_use, rice.runs_short_on), (130, 150, 0, None));
    assert_eq!(
        (rice_total.supply.stock, rice_total.supply.daily_issue, rice_total.supply.in_transit),
        (399_660, 3.0, 200)
    );
    let medicine = overview.depots[2].items.iter().find(|cover| cover.item == "amoxicillin").unwrap();
    assert_eq!((medicine.stock, medicine.usable_stock), (30, 20));
    let get_cover = |depot: usize, item| overview.depots[depot].items.iter().find(|cover| cover.item == item).unwrap();
    assert_eq!((get_cover(1, "diesel").daily_issue, get_cover(1, "diesel").runs_short_on), (0.0, Some(overview.date)));
    let (rice, medicine) = (get_cover(0, "rice"), get_cover(0, "amoxicillin"));
    assert_eq!((rice.in_transit, rice.uncollected, rice.surplus), (200, 20, 99_970));
    assert_eq!((medicine.in_transit, medicine.usable_in_transit, medicine.runs_short_on), (10, 0, None));
    let overview = json!(overview);
    let list_values = |list: &str, field: &str| {
        Value::from_iter(overview[list].as_array().unwrap().iter().map(|row| row[field].clone()))
    };
    assert_eq!(list_values("expiring_lots", "lot"), json!(["ROAD", "EXPIRED", "SOON"]));
    assert_eq!(list_values("expiring_lots", "sender"), json!([1, null, null]));
    assert_eq!(list_values("old_waybills", "age_days"), json!([40, 40]));
}
