//! Entries and replies while a node's date differs from the ledger's.

use std::fs;

use serde_json::{Value, json};
use slotledger_ledger::{
    Date, EntryRequest, Genesis, GenesisParameters, Ledger, Operation, RULE_VERSION, Update, UtcOffset,
};
use slotledger_replica::WriteBatch;

use super::cluster::{Cluster, get_today, start_medium};
use super::concurrency::post_entry;
use super::fixture::{
    AUDITOR, CLERK, Depot, NODE_COUNT, Reply, RunningNode, SUPERVISOR, create_config, create_issue, create_parameters,
    sign_operation_with_nonce, wait_until,
};
use super::restore::create_pending_submission;
use crate::Config;
use crate::storage::Storage;
use crate::unix_time::get_unix_time;

const JUMP_DAYS: u16 = 40;

impl Cluster {
    fn sign_in_devices(&self, indexes: std::ops::Range<usize>, lead_days: u16) {
        let unix_ms = get_unix_time().as_millis() + u128::from(lead_days) * 86_400_000;
        indexes.for_each(|index| assert_eq!(self.send_device_time(index, &unix_ms.to_string()), 200));
    }

    /// Restarts every node on a host without a clock chip, after a reboot of that host if `has_rebooted`.
    fn restart_without_chips(&mut self, has_rebooted: bool) {
        self.nodes.drain(..).for_each(RunningNode::stop_node);
        for config in &self.configs {
            if has_rebooted {
                fs::write(config.secret_key_file.with_extension("clock"), "an earlier boot").unwrap();
            }
            self.nodes.push(RunningNode::start(&Config { has_clock_chip: Some(false), ..config.clone() }));
        }
        wait_until(|| self.nodes.iter().all(|node| node.send_get("/v1/status").json["is_recovered"] == true));
    }
}

fn get_date(node: &RunningNode) -> Date {
    serde_json::from_value(node.send_get("/v1/date").json["date"].take()).unwrap()
}

fn put_date(node: &RunningNode, token: &str, statement: Value) -> Reply {
    node.send_request("PUT", "/v1/date", token, &statement.to_string())
}

fn create_ration(household: u64, quantity: u64) -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": household})
}

/// Waits for the question about `entry`, and returns the entry with the answer `date`.
fn answer_question(node: &RunningNode, mut entry: Value, date: Date) -> Value {
    let predict = || node.send_request("POST", "/v1/predictions", CLERK, &entry.to_string());
    wait_until(|| predict().status == 422);
    let question = predict().json["question"].take();
    assert_eq!([&question["code"], &question["text"]], ["current_date", "What is today's date?"]);
    let answer = question["answers"].as_array().unwrap().iter().find(|it| it["label"] == date.format_in_full());
    entry["current_date"] = answer.unwrap()["fields"]["current_date"].clone();
    entry
}

#[test]
fn half_of_the_devices_start_no_period() {
    let cluster = Cluster::start(get_today());
    cluster.commit_issue("first", 30, None);
    cluster.sign_in_devices(2..4, JUMP_DAYS);
    wait_until(|| cluster.nodes[0].send_get("/v1/date").json["is_disputed"] == true);
    let second = answer_question(&cluster.nodes[3], create_ration(17, 21), get_today());
    assert_eq!(post_entry(&cluster.nodes[3], "second", second, 180).json["rejection_code"], "household_limit");
    wait_until(|| cluster.nodes[0].send_get("/v1/date").json["is_disputed"] == false);
    assert_eq!(get_date(&cluster.nodes[0]), get_today());
    assert_eq!(post_entry(&cluster.nodes[0], "remainder", create_ration(17, 20), 180).json["outcome"], "applied");
}

#[test]
fn second_ration_that_was_queued_before_a_jump_waits_for_the_set_back_and_is_rejected() {
    let mut cluster = Cluster::start(get_today());
    cluster.commit_issue("first", 30, None);
    cluster.medium.set_partitions(&[vec![0]]);
    let rations = [("second", 17, 21), ("other-household", 18, 50)];
    for (id, household, quantity) in rations {
        assert_eq!(post_entry(&cluster.nodes[0], id, create_ration(household, quantity), 0).status, 202);
    }
    cluster.sign_in_devices(1..4, JUMP_DAYS);
    wait_until(|| get_date(&cluster.nodes[1]) > get_today().add_days(1));
    cluster.restart_first_node(|_| ());
    cluster.medium.set_partitions(&[]);
    let node = &cluster.nodes[0];
    let third = answer_question(node, create_ration(17, 20), get_today());
    post_entry(node, "third", third, 0).assert_problem(503, &format!("this depot has {}", get_today()));
    assert_eq!(node.send_get("/v1/entries/second").json["status"], "pending");
    assert_eq!(post_entry(node, "first", create_ration(17, 30), 0).json["outcome"], "applied");

    cluster.sign_in_devices(1..4, 0);
    let count_reports = |depots: Value| {
        depots.as_array().unwrap().iter().filter(|depot| depot["reported_date"] == json!(get_today())).count()
    };
    wait_until(|| count_reports(cluster.nodes[1].send_get("/v1/depots").json["depots"].take()) >= 2);
    cluster.commit_operation(Operation::SetDate(get_today()));
    let outcomes =
        rations.map(|(id, ..)| node.send_get(&format!("/v1/entries/{id}?wait_s=180")).json["outcome"].take());
    assert_eq!(outcomes, ["rejected", "applied"]);
}

#[test]
fn date_is_corrected_while_every_depot_holds_an_entry() {
    const OUTAGE_DAYS: u16 = 100;
    let cluster = Cluster::start(get_today());
    let (true_date, node) = (get_today().add_days(OUTAGE_DAYS), &cluster.nodes[1]);
    cluster.medium.set_partitions(&Vec::from_iter((0..NODE_COUNT).map(|index| vec![index])));
    // A running leader would put its own entry into a block, which commits under the old date.
    wait_until(|| cluster.nodes.iter().all(|node| node.send_get("/v1/status").json["state"] == "no_quorum"));
    for (household, node) in (17..).zip(&cluster.nodes) {
        assert_eq!(post_entry(node, "ration", create_ration(household, 1), 0).status, 202);
    }
    cluster.sign_in_devices(0..NODE_COUNT.into(), OUTAGE_DAYS);
    wait_until(|| cluster.nodes.iter().all(|node| node.send_get("/v1/date").json["accepts_dated_entries"] == false));
    cluster.medium.set_partitions(&[]);
    wait_until(|| {
        let depots = node.send_get("/v1/depots?allow_stale=true").json["depots"].take();
        depots.as_array().unwrap().iter().all(|depot| depot["reported_date"] == json!(true_date))
    });
    assert!(cluster.nodes.iter().all(|node| node.send_get("/v1/entries/ration").json["status"] == "pending"));

    let ledger = Ledger::new(&cluster.configs[0].load_genesis().unwrap());
    let nonce = node.send_get("/v1/admin?allow_stale=true").json["next_nonce"].as_u64().unwrap();
    for (nonce, expected_outcome) in [(nonce + 1, "rejected"), (nonce, "applied")] {
        let [request] = &sign_operation_with_nonce(&ledger, nonce, Operation::SetDate(true_date))[..] else { panic!() };
        let reply = post_entry(node, &format!("set-date/{nonce}"), json!(request), 180).json;
        assert_eq!((&reply["outcome"], &reply["entry"]), (&json!(expected_outcome), &json!(request)), "{reply}");
    }
    for node in &cluster.nodes {
        let reply = node.send_get("/v1/entries/ration?wait_s=180").json;
        assert_eq!((&reply["outcome"], &reply["date"]), (&json!("applied"), &json!(true_date)), "{reply}");
    }
}

#[test]
fn only_a_change_of_the_date_overtakes_and_the_ledger_records_the_shift_whatever_its_outcome() {
    let mut depot = super::fixture::Depot::new();
    let [entry] = &depot.encode_operation(Operation::SetWeight { depot: 2, weight: 5 })[..] else { panic!() };
    assert_eq!(depot.ledger.create_overtaking_entry(entry), None);
    let date = depot.ledger.date().add_days(100);
    let entry = depot.ledger.create_overtaking_entry(&depot.encode_operation(Operation::SetDate(date))[0]).unwrap();
    // The second copy is rejected for its nonce.
    for expected_count in [1, 2] {
        depot.append_block(vec![(1, vec![entry.clone()])]);
        assert_eq!((depot.ledger.date(), depot.ledger.count_generated_entries(1, 0)), (date, expected_count));
    }
}

/// The nodes start as at a takeover after a long outage: under the previous rules, and each with a pending entry.
#[test]
fn change_of_the_date_overtakes_held_entries_under_rule_version_4() {
    let (true_date, start_date) = (get_today(), get_today().subtract_days(100));
    let parameters = GenesisParameters { rule_version: 4, start_date, ..create_parameters(NODE_COUNT) };
    let genesis = Genesis::from_parameters(parameters).unwrap();
    let ledger = Ledger::new(&genesis);
    let cluster = Cluster::start_with_genesis(&genesis, |config| {
        let request: EntryRequest = serde_json::from_value(create_ration(17 + u64::from(config.index), 1)).unwrap();
        let submission = create_pending_submission(1, "ration", &request.resolve(ledger.catalog()).unwrap());
        let batch = WriteBatch { submissions: vec![submission], ..WriteBatch::default() };
        Storage::open(&config.data_dir, &genesis, config.index).unwrap().writer.write_batch(&batch).unwrap();
    });
    let node = &cluster.nodes[1];
    wait_until(|| node.send_get("/v1/admin?allow_stale=true").json["rule_version"] == RULE_VERSION);
    assert!(cluster.nodes.iter().all(|node| node.send_get("/v1/entries/ration").json["status"] == "pending"));

    let [request] = &sign_operation_with_nonce(&ledger, 0, Operation::SetDate(true_date))[..] else { panic!() };
    let reply = post_entry(node, "set-date", json!(request), 180).json;
    assert_eq!(reply["outcome"], "applied", "{reply}");
    for node in &cluster.nodes {
        let reply = node.send_get("/v1/entries/ration?wait_s=180").json;
        let is_under_true_date = reply["date"].as_str().is_some_and(|date| date.parse::<Date>().unwrap() >= true_date);
        assert!(reply["outcome"] == "applied" && is_under_true_date, "{reply}");
    }
}

#[test]
#[should_panic(expected = "known bug: one depot's date does not suffice after a power cut")]
fn depot_whose_supervisor_states_the_date_issues_after_a_power_cut_of_all() {
    let mut cluster = Cluster::start(get_today());
    cluster.restart_without_chips(true);
    let (node, true_date) = (&cluster.nodes[0], get_today().add_days(2));
    assert_eq!(put_date(node, SUPERVISOR, json!({"date": true_date, "time": "09:30"})).status, 200);
    let reply = post_entry(node, "ration", create_ration(17, 1), 0);
    assert!(reply.status < 300, "known bug: one depot's date does not suffice after a power cut: {}", reply.json);
}

#[test]
fn hosts_without_a_chip_ask_after_a_reboot_and_not_after_a_restart() {
    let mut cluster = Cluster::start(get_today());
    cluster.restart_without_chips(false);
    assert_eq!(cluster.commit_issue("first", 30, None)["outcome"], "applied");

    cluster.restart_without_chips(true);
    let (node, true_date) = (&cluster.nodes[0], get_today().add_days(JUMP_DAYS));
    post_entry(node, "second", create_ration(17, 50), 0).assert_problem(503, "agree on today's date");
    assert_eq!(node.send_get("/v1/date").json["source"], Value::Null);
    put_date(node, CLERK, json!({"date": true_date})).assert_problem(403, "supervisor");
    put_date(node, SUPERVISOR, json!({"date": true_date, "time": "25:00"})).assert_problem(422, "HH:MM");
    put_date(node, SUPERVISOR, json!({"date": "2001-01-01"})).assert_problem(422, "start_date");
    let mut prediction = create_ration(17, 50);
    prediction["current_date"] = json!(format!("{}@0", get_today()));
    assert_ne!(node.send_request("POST", "/v1/predictions", AUDITOR, &prediction.to_string()).status, 200);

    let reply = put_date(node, SUPERVISOR, json!({"date": true_date, "time": "09:30"})).json;
    assert_eq!([&reply["source"], &reply["accepts_dated_entries"]], [&json!("statement"), &json!(false)]);
    assert_eq!(put_date(&cluster.nodes[1], SUPERVISOR, json!({"date": true_date})).status, 200);
    wait_until(|| cluster.nodes[3].send_get("/v1/date").json["accepts_dated_entries"] == true);
    assert_eq!(get_date(&cluster.nodes[3]), true_date);
    assert_eq!(post_entry(&cluster.nodes[3], "second", create_ration(17, 50), 180).json["outcome"], "applied");
}

#[test]
fn clock_that_agrees_with_a_device_stays_a_source_across_a_restart() {
    let mut cluster = Cluster::start(get_today());
    cluster.restart_without_chips(true);
    cluster.sign_in_devices(0..1, 0);
    let record_path = cluster.configs[0].secret_key_file.with_extension("clock");
    wait_until(|| fs::read_to_string(&record_path).unwrap() != "an earlier boot");
    cluster.restart_without_chips(false);
    let sources = [0, 1].map(|index| cluster.nodes[index].send_get("/v1/date").json["source"].take());
    assert_eq!(sources, [json!("host_clock"), Value::Null]);
}

#[test]
fn late_issue_of_the_local_date_is_accepted_before_the_midnight_of_utc() {
    // One of these offsets has another date than UTC at any time.
    let unix_ms = get_unix_time().as_millis() as u64;
    let offsets = ["+14:00", "-12:00"].map(|text| text.parse::<UtcOffset>().unwrap());
    let utc_offset = offsets.into_iter().find(|offset| offset.get_date(unix_ms) != get_today()).unwrap();
    let (local_date, mut cluster) = (utc_offset.get_date(unix_ms), Cluster::start(get_today().subtract_days(5)));
    cluster.commit_operation(Operation::Update(Update::SetUtcOffset { utc_offset }));
    wait_until(|| cluster.nodes[0].send_get("/v1/date").json["depot_date"] == json!(local_date));
    if local_date < get_today() {
        wait_until(|| cluster.nodes[1].send_get("/v1/depots").json["depots"][3]["reported_date"] == json!(local_date));
        wait_until(|| cluster.nodes[1].send_get("/v1/depots").json["depots"][2]["reported_date"] == json!(local_date));
        cluster.commit_operation(Operation::SetDate(local_date));
    }
    cluster.restart_first_node(|_| ());
    wait_until(|| get_date(&cluster.nodes[0]) == local_date);
    cluster.nodes[0].wait_until_ready();
    assert_eq!(cluster.commit_issue("scan", 5, None)["date"], json!(local_date));
    let mut late_issue = create_issue(5);
    (late_issue["kind"], late_issue["issued_on"]) = ("late_issue".into(), json!(local_date));
    assert_eq!(post_entry(&cluster.nodes[0], "tally", late_issue, 180).json["outcome"], "applied");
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
    assert_eq!(entries[0]["handover"]["code"], "lot_blocked");
}

#[test]
fn old_start_date_issues_no_lot_that_has_expired_since() {
    let cluster = Cluster::start(get_today().subtract_days(120));
    let node = &cluster.nodes[0];
    let receipt = json!({
        "kind": "receive", "item": "amoxicillin", "quantity": 5, "lot": "A", "expires_on": get_today().subtract_days(10),
    });
    let receipt = answer_question(node, receipt, get_today());
    post_entry(node, "receipt", receipt.clone(), 0).assert_problem(503, "set-date");

    cluster.commit_operation(Operation::SetDate(get_today()));
    assert_eq!(post_entry(node, "receipt", receipt, 180).json["outcome"], "applied");
    let issue = json!({"kind": "issue", "item": "amoxicillin", "quantity": 5, "lot": "A", "recipient": "clinic-1"});
    assert_eq!(post_entry(node, "issue", issue, 180).json["rejection_code"], "expired_lot");
}
