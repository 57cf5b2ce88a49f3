//! Questions, and the retries of answered requests.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use slotledger_ledger::AfterSequence;

use super::cluster::{Cluster, get_today};
use super::concurrency::post_entry;
use super::fixture::{RunningNode, SUPERVISOR};

/// Submits `entry` under `id`, and selects the first answer of each question. Checks that both kinds of prediction ask the
/// same. Returns the questions' codes, the last body and its reply.
fn answer_questions(node: &RunningNode, id: &str, mut entry: Value) -> (Vec<Value>, Value, Value) {
    let predict = |path: &str, body: Value| node.send_request("POST", path, SUPERVISOR, &body.to_string()).json;
    let mut codes = Vec::new();
    loop {
        let prediction = predict("/v1/predictions", entry.clone());
        let series = predict("/v1/predictions/series", json!({"entries": [entry]}));
        let reply = post_entry(node, id, entry.clone(), 180);
        let question = &reply.json["question"];
        assert_eq!([&prediction["question"], &series["predictions"][0]["refusal"]["question"]], [question; 2]);
        let Some(fields) = question["answers"][0]["fields"].as_object() else { return (codes, entry, reply.json) };
        assert_eq!((reply.status, node.send_get(&format!("/v1/entries/{id}")).status), (422, 404));
        entry.as_object_mut().unwrap().extend(fields.clone());
        codes.push(question["code"].clone());
    }
}

#[test]
fn retry_with_or_without_its_answers_applies_once_and_is_not_asked_again() {
    let mut cluster = Cluster::start(get_today());
    for lot in ["A", "B"] {
        let receipt =
            json!({"kind": "receive", "item": "amoxicillin", "quantity": 50, "lot": lot, "expires_on": "2099-01-01"});
        assert_eq!(post_entry(&cluster.nodes[0], lot, receipt, 180).json["outcome"], "applied");
    }
    let (today, line) = (get_today(), json!({"item": "amoxicillin", "quantity": 4}));
    let requests = [
        ("unbooked_documents", json!({"kind": "count", "item": "rice", "quantity": 900})),
        ("counted_goods", json!({"kind": "receive", "item": "rice", "quantity": 7, "occurred_on": today})),
        (
            "count_cut_off",
            json!({"kind": "count", "item": "diesel", "quantity": 9, "book_quantity": 11, "has_unbooked_documents": false}),
        ),
        (
            "lot",
            json!({"kind": "late_issue", "household": 17, "item": "amoxicillin", "quantity": 3, "issued_on": today}),
        ),
        ("lot", json!({"kind": "late_issue", "lines": [line], "recipient": "clinic-1", "issued_on": today})),
    ];
    let mut tries = Vec::new();
    for (index, (expected_code, request)) in requests.into_iter().enumerate() {
        let id = index.to_string();
        let (codes, answered_request, reply) = answer_questions(&cluster.nodes[0], &id, request.clone());
        assert_eq!(
            (codes.first(), &reply["outcome"]),
            (Some(&json!(expected_code)), &json!("applied")),
            "{request}: {reply}"
        );
        tries.extend([request, answered_request].map(|request| (id.clone(), request, reply["sequence"].clone())));
    }
    let get_balances = |cluster: &Cluster| cluster.nodes[0].send_get("/v1/balances").json["balances"].take();
    let balances = get_balances(&cluster);
    for (id, request, sequence) in &tries {
        assert_eq!(&post_entry(&cluster.nodes[0], id, request.clone(), 0).json["sequence"], sequence, "{request}");
    }
    let other_lot = json!({"kind": "late_issue", "household": 17, "item": "amoxicillin", "quantity": 3, "issued_on": today, "lot": "C"});
    post_entry(&cluster.nodes[0], "3", other_lot, 0).assert_problem(409, "other content");

    cluster.replace_first_disk();
    for (index, (_, mut request, _)) in tries.into_iter().enumerate() {
        // A new id for each form, since the node records the first `unknown`.
        let id = format!("retry-{index}");
        post_entry(&cluster.nodes[0], &id, request.clone(), 0).assert_problem(428, "whether this is a retry");
        request["first_tried_height"] = 0.into();
        assert_eq!(post_entry(&cluster.nodes[0], &id, request.clone(), 180).json["status"], "unknown", "{request}");
    }
    assert_eq!(get_balances(&cluster), balances);
}

#[test]
fn entry_that_is_pending_when_the_sheet_opens_precedes_the_count_after_a_restart_too() {
    let mut cluster = Cluster::start(get_today());
    let items = ["rice", "diesel"];
    let opening_stocks = items.map(|item| cluster.get_stock(item));
    cluster.nodes.drain(2..).for_each(RunningNode::stop_node);
    // Each item gets 500 before its sheet opens, and 30 after. The count finds 2 missing.
    let counts = [0, 1].map(|index| {
        let (node, item) = (&cluster.nodes[0], items[index]);
        let create_receipt =
            |quantity| json!({"kind": "receive", "item": item, "quantity": quantity, "occurred_on": "now"});
        assert_eq!(post_entry(node, &format!("{item}-before"), create_receipt(500), 0).status, 202);
        let after_sequence = node.send_get("/v1/stocktake?allow_stale=true").json["after_sequence"].take();
        assert_eq!(post_entry(node, &format!("{item}-after"), create_receipt(30), 0).status, 202);
        json!({
            "kind": "count", "item": item, "quantity": opening_stocks[index] + 498, "after_sequence": after_sequence,
            "has_unbooked_documents": false,
        })
    });
    // This count is queued before the restart, and needs no answer about the pending receipt of 30.
    let reply = post_entry(&cluster.nodes[0], "diesel", counts[1].clone(), 0);
    assert_eq!(reply.status, 202, "{}", reply.json);
    // The boot entry takes the number that the sheet expected for the first receipt.
    cluster.restart_first_node(|_| ());
    cluster.nodes.extend(cluster.configs[2..].iter().map(RunningNode::start));
    cluster.nodes[0].wait_until_ready();
    for (item, count) in items.iter().zip(&counts).rev() {
        let reply = post_entry(&cluster.nodes[0], item, count.clone(), 180).json;
        assert_eq!(reply["outcome"], "applied", "{reply}");
    }
    let sequence = cluster.nodes[0].send_get("/v1/entries/rice-before").json["sequence"].as_u64();
    let after_sequence: AfterSequence = serde_json::from_value(counts[0]["after_sequence"].clone()).unwrap();
    assert!(sequence > Some(after_sequence.sequence), "{sequence:?}");
    assert_eq!(items.map(|item| cluster.get_stock(item)), opening_stocks.map(|stock| stock + 528));
}

#[test]
fn counted_ids_name_a_pending_entry_also_after_its_number_has_changed() {
    let mut cluster = Cluster::start(get_today());
    let opening_stock = cluster.get_stock("rice");
    cluster.nodes.drain(2..).for_each(RunningNode::stop_node);
    let node = &cluster.nodes[0];
    let after_sequence = node.send_get("/v1/stocktake?allow_stale=true").json["after_sequence"].take();
    for (id, quantity, occurred_on) in
        [("later", 30, json!("now")), ("counted", 500, json!("now")), ("dated", 7, json!(get_today()))]
    {
        let receipt = json!({"kind": "receive", "item": "rice", "quantity": quantity, "occurred_on": occurred_on});
        assert_eq!(post_entry(node, id, receipt, 0).status, 202);
    }
    let search = node.send_get("/v1/entries?id_prefix=counted&with_predictions=true&allow_stale=true").json;
    assert_eq!(search["entries"][0]["predicted_movements"][0]["quantity"], 500, "{search}");
    let mut count = json!({
        "kind": "count", "item": "rice", "quantity": opening_stock + 498, "after_sequence": after_sequence,
        "counted_on": get_today(), "has_unbooked_documents": false, "counted_ids": ["missing"],
    });
    post_entry(node, "count", count.clone(), 0).assert_problem(422, "counted_ids names \"missing\"");
    count["counted_ids"] = json!(["counted"]);
    let question = post_entry(node, "count", count.clone(), 0).json["question"].take();
    // The answer names two pending entries, and the restart changes the numbers of both.
    count.as_object_mut().unwrap().extend(question["answers"][1]["fields"].as_object().unwrap().clone());

    cluster.restart_first_node(|_| ());
    cluster.nodes.extend(cluster.configs[2..].iter().map(RunningNode::start));
    cluster.nodes[0].wait_until_ready();
    assert_eq!(post_entry(&cluster.nodes[0], "count", count, 180).json["outcome"], "applied");
    let reply = cluster.nodes[0].send_get("/v1/entries/counted").json;
    assert!(reply["sequence"].as_u64() > reply["accepted_sequence"].as_u64(), "{reply}");
    assert!(reply["accepted_date"].as_str().is_some_and(|date| Some(date) <= reply["date"].as_str()), "{reply}");
    assert_eq!(cluster.get_stock("rice"), opening_stock + 535);
}

/// Opens a sheet at node 0, and returns its count of `quantity` of rice.
fn open_sheet(cluster: &Cluster, quantity: u64) -> Value {
    let sheet = cluster.nodes[0].send_get("/v1/stocktake?allow_stale=true").json;
    json!({
        "kind": "count", "item": "rice", "quantity": quantity, "after_sequence": sheet["after_sequence"],
        "counted_on": sheet["date"], "has_unbooked_documents": false,
    })
}

/// Submits `count`, which must ask, with the answer that the entries in doubt follow it. Returns the stock of rice.
fn submit_count_before_doubts(cluster: &Cluster, mut count: Value) -> u64 {
    let question = post_entry(&cluster.nodes[0], "count", count.clone(), 180).json["question"].take();
    assert_eq!(question["code"], "counted_entries");
    count.as_object_mut().unwrap().extend(question["answers"][1]["fields"].as_object().unwrap().clone());
    assert_eq!(post_entry(&cluster.nodes[0], "count", count, 180).json["outcome"], "applied");
    cluster.get_stock("rice")
}

/// Counts 900 kg of rice, including the 60 kg of a pending issue that are handed over later. Returns the stock.
fn count_goods_of_pending_issue(is_restarted: bool) -> u64 {
    let mut cluster = Cluster::start(get_today());
    cluster.nodes.drain(2..).for_each(RunningNode::stop_node);
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 60, "recipient": "clinic-1"});
    assert_eq!(post_entry(&cluster.nodes[0], "issue", issue.clone(), 0).status, 202);
    let count = open_sheet(&cluster, 900);
    if is_restarted {
        cluster.restart_first_node(|_| ());
    }
    cluster.nodes.extend(cluster.configs[2..].iter().map(RunningNode::start));
    cluster.nodes[0].wait_until_ready();
    assert_eq!(post_entry(&cluster.nodes[0], "issue", issue, 180).json["outcome"], "applied");
    submit_count_before_doubts(&cluster, count)
}

#[test]
fn count_asks_about_an_issue_that_was_pending_when_its_sheet_opened() {
    assert_eq!(count_goods_of_pending_issue(false), 840);
}

#[test]
fn count_asks_about_an_issue_that_was_pending_when_its_sheet_opened_after_a_restart() {
    assert_eq!(count_goods_of_pending_issue(true), 840);
}

#[test]
fn sheet_keeps_later_entries_if_an_old_disk_lacks_only_pending_entries() {
    let mut cluster = Cluster::start(get_today());
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 7, "occurred_on": "now"});
    assert_eq!(post_entry(&cluster.nodes[0], "first", receipt.clone(), 180).json["outcome"], "applied");
    cluster.nodes.drain(1..).for_each(RunningNode::stop_node);
    let files = read_files(&cluster.configs[0].data_dir);
    for id in ["a", "b", "c"] {
        assert_eq!(post_entry(&cluster.nodes[0], id, receipt.clone(), 0).status, 202);
    }
    let count = open_sheet(&cluster, 900);
    cluster.restart_first_node(|config| restore_files(&config.data_dir, &files));
    cluster.nodes.extend(cluster.configs[1..].iter().map(RunningNode::start));
    cluster.nodes[0].wait_until_ready();
    for id in ["d", "e", "f"] {
        assert_eq!(post_entry(&cluster.nodes[0], id, receipt.clone(), 180).json["outcome"], "applied");
    }
    assert_eq!(submit_count_before_doubts(&cluster, count), 921);
}

#[test]
fn sheet_whose_pending_entries_were_lost_with_the_disk_asks_and_keeps_the_later_entries() {
    let mut cluster = Cluster::start(get_today());
    let opening_stock = cluster.get_stock("rice");
    let create_receipt =
        |quantity| json!({"kind": "receive", "item": "rice", "quantity": quantity, "occurred_on": "now"});
    cluster.nodes.drain(1..).for_each(RunningNode::stop_node);
    for id in ["a", "b", "c"] {
        assert_eq!(post_entry(&cluster.nodes[0], id, create_receipt(100), 0).status, 202);
    }
    let count = open_sheet(&cluster, opening_stock + 298);
    cluster.restart_first_node(|config| fs::remove_dir_all(&config.data_dir).unwrap());
    cluster.nodes.extend(cluster.configs[1..].iter().map(RunningNode::start));
    cluster.nodes[0].wait_until_ready();
    // These receipts follow the count, and take the numbers of the lost ones.
    for id in ["d", "e", "f"] {
        assert_eq!(post_entry(&cluster.nodes[0], id, create_receipt(7), 180).json["outcome"], "applied");
    }
    assert_eq!(submit_count_before_doubts(&cluster, count), opening_stock + 298 + 21);

    let count = open_sheet(&cluster, 900);
    assert_eq!(post_entry(&cluster.nodes[0], "g", create_receipt(5), 180).json["outcome"], "applied");
    assert_eq!(post_entry(&cluster.nodes[0], "new", count, 180).json["outcome"], "applied");
    assert_eq!(cluster.get_stock("rice"), 905);
}

#[test]
fn book_quantity_asks_about_the_receipt_that_was_pending_when_it_was_read() {
    let mut cluster = Cluster::start(get_today());
    let create_receipt =
        |quantity| json!({"kind": "receive", "item": "rice", "quantity": quantity, "occurred_on": "now"});
    cluster.nodes.drain(2..).for_each(RunningNode::stop_node);
    assert_eq!(post_entry(&cluster.nodes[0], "before", create_receipt(340), 0).status, 202);
    let balances = cluster.nodes[0].send_get("/v1/balances?depot=0&allow_stale=true").json["balances"].take();
    let book_quantity = &balances.as_array().unwrap().iter().find(|row| row["item"] == "rice").unwrap()["stock"];
    assert_eq!(post_entry(&cluster.nodes[0], "after", create_receipt(7), 0).status, 202);
    cluster.nodes.extend(cluster.configs[2..].iter().map(RunningNode::start));
    let later_reply = post_entry(&cluster.nodes[0], "after", create_receipt(7), 180).json;
    assert_eq!(later_reply["outcome"], "applied");
    let count = json!({
        "kind": "count", "item": "rice", "quantity": 900, "book_quantity": book_quantity, "has_unbooked_documents": false,
        "uncounted_sequences": [later_reply["sequence"]],
    });
    let (codes, _, reply) = answer_questions(&cluster.nodes[0], "count", count);
    assert_eq!((json!(codes), &reply["outcome"]), (json!(["counted_entries"]), &json!("applied")));
    assert_eq!(cluster.get_stock("rice"), 907);
}

#[test]
fn sheet_from_an_old_disk_that_has_not_caught_up_asks_about_the_entries_that_it_lacks() {
    let mut cluster = Cluster::start(get_today());
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 7, "occurred_on": "now"});
    assert_eq!(post_entry(&cluster.nodes[0], "first", receipt.clone(), 180).json["outcome"], "applied");
    let mut files = Vec::new();
    cluster.restart_first_node(|config| files = read_files(&config.data_dir));
    cluster.nodes[0].wait_until_ready();
    assert_eq!(post_entry(&cluster.nodes[0], "second", receipt, 180).json["outcome"], "applied");
    cluster.nodes.drain(1..).for_each(RunningNode::stop_node);
    cluster.restart_first_node(|config| restore_files(&config.data_dir, &files));
    let count = open_sheet(&cluster, 900);
    cluster.nodes.extend(cluster.configs[1..].iter().map(RunningNode::start));
    cluster.nodes[0].wait_until_ready();
    let (codes, _, reply) = answer_questions(&cluster.nodes[0], "count", count);
    assert_eq!((json!(codes), cluster.get_stock("rice")), (json!(["counted_entries"]), 900), "{reply}");
}

fn read_files(directory: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((fs::read(&path).ok()?, path))).collect()
}

fn restore_files(directory: &Path, files: &[(Vec<u8>, PathBuf)]) {
    read_files(directory).iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
}
