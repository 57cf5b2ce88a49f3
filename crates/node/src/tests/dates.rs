//! Entries and replies while a node's date differs from the ledger's.

use serde_json::{Value, json};
use slotledger_ledger::{Date, Genesis, GenesisParameters, Ledger, Operation};

use super::cluster::{Cluster, get_today, start_medium};
use super::concurrency::post_entry;
use super::fixture::{
    CLERK, Depot, NODE_COUNT, RunningNode, create_config, create_issue, create_parameters, wait_until,
};
use crate::host_clock::get_unix_time;

const JUMP_DAYS: u16 = 40;

impl Cluster {
    fn sign_in_device_after_jump(&self, index: usize) {
        let unix_ms = get_unix_time().as_millis() + u128::from(JUMP_DAYS) * 86_400_000;
        assert_eq!(self.send_device_time(index, &unix_ms.to_string()), 200);
    }

    /// Starts a cluster in which household 17 collects 30 of its 50 kg, and depots 2 and 3 then start a later period.
    fn start_with_date_jump() -> Self {
        let cluster = Self::start(get_today());
        cluster.commit_issue("first", 30, None);
        (2..4).for_each(|index| cluster.sign_in_device_after_jump(index));
        let has_jumped = |node: &RunningNode| get_date(node) > get_today().add_days(1);
        wait_until(|| cluster.nodes.iter().all(has_jumped));
        cluster
    }
}

fn get_date(node: &RunningNode) -> Date {
    serde_json::from_value(node.send_get("/v1/status").json["date"].take()).unwrap()
}

fn create_ration(household: u64, quantity: u64) -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": household})
}

#[test]
fn depot_whose_clock_contradicts_a_jump_refuses_only_a_second_ration() {
    let cluster = Cluster::start_with_date_jump();
    let post_ration = |index: usize, id, household, quantity, wait_s| {
        post_entry(&cluster.nodes[index], id, create_ration(household, quantity), wait_s)
    };
    post_ration(0, "second", 17, 21, 0).assert_problem(422, "exceeds the household's limit");
    let prediction = cluster.nodes[0].send_request("POST", "/v1/predictions", CLERK, &create_issue(21).to_string());
    prediction.assert_problem(422, "exceeds the household's limit");
    assert_eq!(prediction.json["date"], json!(get_date(&cluster.nodes[0])));
    assert_eq!(post_ration(0, "first", 17, 30, 0).json["outcome"], "applied");
    assert_eq!(post_ration(0, "other-household", 18, 50, 180).json["outcome"], "applied");
    assert!(post_ration(0, "remainder", 17, 20, 0).status < 300);
    post_ration(0, "behind-remainder", 17, 1, 0).assert_problem(422, "exceeds the household's limit");

    cluster.sign_in_device_after_jump(0);
    assert_eq!(post_ration(0, "confirmed-by-device", 17, 1, 180).json["outcome"], "applied");
    wait_until(|| cluster.nodes[1].send_get("/v1/households/17").json["allowances"][0]["used"] == 21);
    post_ration(1, "confirmed-by-officers", 17, 1, 0).assert_problem(422, "set-date");
    cluster.commit_operation(Operation::SetDate(get_date(&cluster.nodes[1])));
    assert_eq!(post_ration(1, "confirmed-by-officers", 17, 1, 180).json["outcome"], "applied");
}

#[test]
fn issue_that_committed_before_midnight_names_its_expired_lot_before_the_ledger_has_the_new_date() {
    let (mut depot, medium, start_date) = (Depot::new(), start_medium(), get_today().subtract_days(1));
    depot.genesis =
        Genesis::from_parameters(GenesisParameters { start_date, ..create_parameters(NODE_COUNT) }).unwrap();
    depot.config = create_config(depot.directory.path(), &depot.genesis, 1, medium.local_address());
    depot.ledger = Ledger::new(&depot.genesis);
    let requests = [("LONG", start_date.add_days(2)), ("SHORT", start_date)].into_iter().flat_map(|(lot, date)| {
        [
            json!({"kind": "receive", "item": "amoxicillin", "quantity": 5, "lot": lot, "expires_on": date}),
            json!({"kind": "issue", "item": "amoxicillin", "quantity": 5, "lot": lot, "recipient": "clinic-1"}),
        ]
    });
    depot.append_block(vec![(1, requests.map(|request| depot.encode_entry(request)).collect())]);
    depot.store_blocks();
    let node = RunningNode::start(&depot.config);
    let list_entries = || node.send_get("/v1/entries?without_id=true&allow_stale=true").json["entries"].take();
    wait_until(|| !list_entries()[0]["expired_lot"].is_null());
    let entries = list_entries();
    assert_eq!([&entries[0]["outcome"], &entries[0]["date"]], [&json!("applied"), &json!(start_date)]);
    assert_eq!([0, 1, 2, 3].map(|index| entries[index]["expired_lot"].as_str()), [Some("SHORT"), None, None, None]);
}

/// Queues a second ration and another household's first at depot 0 while it is cut off during a jump. Returns their replies.
fn queue_rations_across_jump(cluster: &Cluster) -> [Value; 2] {
    let node = &cluster.nodes[0];
    cluster.commit_issue("first", 30, None);
    cluster.medium.set_partitions(&[vec![0]]);
    let rations = [("second", 17, 21), ("other-household", 18, 50)];
    for (id, household, quantity) in rations {
        assert_eq!(post_entry(node, id, create_ration(household, quantity), 0).status, 202);
    }
    (2..4).for_each(|index| cluster.sign_in_device_after_jump(index));
    wait_until(|| get_date(&cluster.nodes[1]) > get_today().add_days(1));
    cluster.medium.set_partitions(&[]);
    rations.map(|(id, ..)| node.send_get(&format!("/v1/entries/{id}?wait_s=180")).json)
}

/// A pending entry cannot be withdrawn; see `journal/bug-date-witnesses.md`.
#[test]
#[should_panic(expected = "known bug: a second ration that was queued before a jump applies")]
fn second_ration_that_was_queued_before_a_jump_does_not_apply() {
    let [second, other] = queue_rations_across_jump(&Cluster::start(get_today()));
    assert_eq!(other["outcome"], "applied");
    assert_ne!(second["outcome"], "applied", "known bug: a second ration that was queued before a jump applies");
}

/// The mark is not stored; see `journal/bug-date-witnesses.md`.
#[test]
#[should_panic(expected = "known bug: set-date removes exceeds_limit_on")]
fn second_ration_stays_marked_after_officers_set_the_date_back() {
    let cluster = Cluster::start(get_today());
    let (node, [second, _]) = (&cluster.nodes[0], queue_rations_across_jump(&cluster));
    assert!(second["exceeds_limit_on"].is_string(), "{second}");
    let unix_ms = get_unix_time().as_millis().to_string();
    (2..4).for_each(|index| assert_eq!(cluster.send_device_time(index, &unix_ms), 200));
    cluster.commit_operation(Operation::SetDate(get_today()));
    let reply = node.send_get("/v1/entries/second").json;
    assert_eq!(reply["outcome"], "applied");
    assert!(reply["exceeds_limit_on"].is_string(), "known bug: set-date removes exceeds_limit_on");
}

#[test]
fn second_ration_that_was_queued_before_a_jump_is_marked_in_its_reply() {
    let cluster = Cluster::start(get_today());
    let (node, [second, other]) = (&cluster.nodes[0], queue_rations_across_jump(&cluster));
    assert_eq!([&second["outcome"], &other["outcome"]], ["applied"; 2]);
    assert!(second["exceeds_limit_on"].is_string(), "{second}");
    let entries = node.send_get("/v1/entries").json["entries"].take();
    assert_eq!([0, 1, 2].map(|index| entries[index]["exceeds_limit_on"].is_string()), [false, true, false]);

    cluster.sign_in_device_after_jump(0);
    assert_eq!(node.send_get("/v1/entries/second").json["exceeds_limit_on"], Value::Null);
}

#[test]
fn old_start_date_refuses_only_the_issue_of_a_lot_that_has_expired_since() {
    let cluster = Cluster::start(get_today().subtract_days(120));
    let node = &cluster.nodes[0];
    let create_entry = |kind, lot| json!({"kind": kind, "item": "amoxicillin", "quantity": 5, "lot": lot});
    for (lot, date) in [("EXPIRED", get_today().subtract_days(10)), ("USABLE", get_today().add_days(10))] {
        let mut receipt = create_entry("receive", lot);
        receipt["expires_on"] = json!(date);
        assert_eq!(post_entry(node, lot, receipt, 180).json["outcome"], "applied");
    }
    let mut receipt = create_entry("receive", "OTHER");
    receipt["expires_on"] = json!(get_today().subtract_days(10));
    assert_eq!(post_entry(node, "other", receipt, 180).json["outcome"], "applied");
    let [expired_issue, other_issue, usable_issue] = ["EXPIRED", "OTHER", "USABLE"].map(|lot| {
        let mut issue = create_entry("issue", lot);
        issue["recipient"] = "clinic-1".into();
        issue
    });
    wait_until(|| node.send_request("POST", "/v1/predictions", CLERK, &expired_issue.to_string()).status == 422);
    post_entry(node, "expired", expired_issue.clone(), 0).assert_problem(422, "lot EXPIRED has expired by");
    let reply = post_entry(node, "usable", usable_issue, 180).json;
    assert_eq!([&reply["outcome"], &reply["expired_lot"]], [&json!("applied"), &Value::Null]);
    assert_eq!(cluster.commit_issue("ration", 30, None)["outcome"], "applied");

    cluster.medium.set_partitions(&[vec![0]]);
    let mut write_off = create_entry("write_off", "EXPIRED");
    write_off["reason_code"] = "expired".into();
    assert_eq!(post_entry(node, "write-off", write_off, 0).status, 202);
    assert_eq!(post_entry(node, "behind-write-off", expired_issue, 0).status, 202);
    cluster.medium.set_partitions(&[]);
    assert_eq!(node.send_get("/v1/entries/behind-write-off?wait_s=180").json["outcome"], "rejected");

    cluster.commit_operation(Operation::SetDate(get_today()));
    assert_eq!(post_entry(node, "other-issue", other_issue, 180).json["outcome"], "rejected");
}
