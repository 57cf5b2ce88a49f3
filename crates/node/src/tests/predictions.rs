//! Predictions and the stocktake sheet, which both look past the node's pending entries.

use serde_json::{Value, json};
use slotledger_http_api::MAX_SERIES_LENGTH;

use super::cluster::{Cluster, get_today};
use super::concurrency::post_entry;
use super::fixture::{AUDITOR, CLERK, Reply, RunningNode, create_issue, wait_until};

fn predict_series(node: &RunningNode, token: &str, entries: Value) -> Reply {
    node.send_request(
        "POST",
        "/v1/predictions/series?allow_stale=true",
        token,
        &json!({"entries": entries}).to_string(),
    )
}

fn create_receipt(item: &str, quantity: u64) -> Value {
    json!({"kind": "receive", "item": item, "quantity": quantity})
}

#[test]
fn series_predicts_what_its_submission_yields_and_records_nothing() {
    let cluster = Cluster::start(get_today());
    let node = &cluster.nodes[0];
    let entries = [
        create_issue(30),
        create_issue(30),
        create_receipt("gold", 1),
        json!({"kind": "write_off", "item": "rice", "quantity": 1}),
        json!({"kind": "receive", "quantity": 1}),
        json!({"kind": "receive", "item": "amoxicillin", "quantity": 9, "lot": "A", "expires_on": "2099-01-01"}),
        json!({"kind": "issue", "item": "amoxicillin", "quantity": 9, "lot": "A", "recipient": "clinic-1"}),
    ];
    let predictions = predict_series(node, CLERK, json!(entries)).json["predictions"].take();
    assert_eq!(node.send_get("/v1/entries").json["entries"], json!([]));
    let results =
        (0..entries.len()).map(|index| [&predictions[index]["outcome"], &predictions[index]["refusal"]["status"]]);
    let expected_results = json!([
        ["applied", null],
        ["rejected", null],
        [null, 422],
        [null, 403],
        [null, 422],
        ["applied", null],
        ["applied", null]
    ]);
    assert_eq!(json!(Vec::from_iter(results)), expected_results);
    assert_eq!(predictions[6]["sequence"].as_u64(), predictions[0]["sequence"].as_u64().map(|sequence| sequence + 3));
    for (index, mut entry) in entries.into_iter().enumerate() {
        entry["id"] = index.to_string().into();
        let reply = node.send_request("POST", "/v1/entries?wait_s=180", CLERK, &entry.to_string()).json;
        let prediction = &predictions[index];
        assert_eq!((&reply["reason"], &reply["detail"]), (&prediction["reason"], &prediction["refusal"]["detail"]));
    }
    let refused_predictions = predict_series(node, AUDITOR, json!([create_issue(1)])).json;
    assert_eq!(refused_predictions["predictions"][0]["refusal"]["status"], 403);
}

#[test]
fn series_may_reach_its_limit_and_not_exceed_it() {
    let cluster = Cluster::start(get_today());
    let (node, mut entries) = (&cluster.nodes[0], vec![create_receipt("rice", 1); MAX_SERIES_LENGTH]);
    let predictions = predict_series(node, CLERK, json!(entries)).json["predictions"].take();
    let applied_count = predictions.as_array().unwrap().iter().filter(|it| it["outcome"] == "applied").count();
    assert_eq!(applied_count, MAX_SERIES_LENGTH);
    entries.push(create_receipt("rice", 1));
    predict_series(node, CLERK, json!(entries)).assert_problem(413, "the limit is 20000");
    let entries = json!([create_receipt("rice", 1), {"kind": "receive", "quantity": []}]);
    predict_series(node, CLERK, entries).assert_problem(422, "entries[1]: quantity");
    predict_series(node, CLERK, json!("rice")).assert_problem(422, "array entries");
}

#[test]
fn sheet_and_predictions_include_the_pending_entries() {
    let mut cluster = Cluster::start(get_today());
    for (sender, receiver) in [(1, 0), (2, 0), (0, 1)] {
        let transfer = json!({"kind": "transfer", "item": "rice", "quantity": 50, "counterparty": receiver});
        assert_eq!(post_entry(&cluster.nodes[sender], "truck", transfer, 180).json["outcome"], "applied");
    }
    let get_sheet = |cluster: &Cluster| cluster.nodes[0].send_get("/v1/stocktake?allow_stale=true").json;
    wait_until(|| get_sheet(&cluster)["waybills"].as_array().unwrap().len() == 2);
    cluster.nodes.split_off(2).into_iter().for_each(RunningNode::stop_node);
    let (node, first_sheet) = (&cluster.nodes[0], get_sheet(&cluster));
    let confirmation = json!({"kind": "confirm", "item": "rice", "quantity": 50, "counterparty": 1});
    let receipt =
        json!({"kind": "receive", "item": "amoxicillin", "quantity": 9, "lot": "A", "expires_on": "2099-01-01"});
    for (id, entry) in [("confirmation", confirmation), ("issue", create_issue(30)), ("receipt", receipt)] {
        assert_eq!(post_entry(node, id, entry, 0).status, 202);
    }

    let sheet = get_sheet(&cluster);
    let find_row =
        |sheet: &Value, item: &str| sheet["rows"].as_array().unwrap().iter().find(|row| row["item"] == item).cloned();
    let get_rice = |sheet: &Value| find_row(sheet, "rice").unwrap()["book_quantity"].as_u64().unwrap();
    assert_eq!(get_rice(&sheet), get_rice(&first_sheet) + 20);
    let expected_prefix = format!("{}-P3-", first_sheet["after_sequence"].as_u64().unwrap() + 3);
    assert!(sheet["after_sequence"].as_str().unwrap().starts_with(&expected_prefix), "{sheet}");
    assert_eq!(node.send_get("/v1/balances?allow_stale=true").json["after_sequence"], sheet["after_sequence"]);
    assert_eq!(Vec::from_iter(sheet["waybills"].as_array().unwrap().iter().map(|waybill| &waybill["sender"])), [2]);
    let lot_row = find_row(&sheet, "amoxicillin").unwrap();
    assert_eq!(json!([lot_row["lot"], lot_row["expires_on"], lot_row["book_quantity"]]), json!(["A", "2099-01-01", 9]));
    let prediction =
        node.send_request("POST", "/v1/predictions?allow_stale=true", CLERK, &create_issue(30).to_string());
    assert_eq!(prediction.json["rejection_code"], "household_limit");
    let predictions = predict_series(node, CLERK, json!([create_issue(30)])).json;
    assert_eq!(predictions["predictions"][0]["rejection_code"], "household_limit");
}
