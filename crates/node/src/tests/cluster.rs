//! Four nodes with the real core, on the UDP medium.

use std::fs;

use serde_json::{Value, json};
use slotledger_ledger::{Date, EncodedEntry, Genesis, GenesisParameters, RULE_VERSION};
use slotledger_medium::{ChannelConfig, MediumConfig, MediumServer};
use tempfile::TempDir;

use super::fixture::{
    CLERK, Depot, NODE_COUNT, Reply, RunningNode, copy_directory, create_config, create_issue, create_key,
    create_parameters, wait_until,
};
use crate::unix_time::get_unix_time;
use crate::{Config, create_vote_record, record_join};

pub struct Cluster {
    pub nodes: Vec<RunningNode>,
    pub configs: Vec<Config>,
    pub medium: MediumServer,
    directory: TempDir,
}

pub fn get_today() -> Date {
    Date::from_unix_seconds(get_unix_time().as_secs() as i64)
}

/// Like [`get_today`], for a test that must not cross midnight. It waits for the next date if that is near.
pub fn wait_for_lasting_date() -> Date {
    const DAY_S: u64 = 86_400;
    const MAX_TEST_DURATION_S: u64 = 300;
    let remaining_s = DAY_S - get_unix_time().as_secs() % DAY_S;
    if remaining_s < MAX_TEST_DURATION_S {
        std::thread::sleep(std::time::Duration::from_secs(remaining_s + 1));
    }
    get_today()
}

pub fn start_medium() -> MediumServer {
    let config = MediumConfig {
        listen_address: ([127, 0, 0, 1], 0).into(),
        node_count: NODE_COUNT.into(),
        seed: 1,
        time_scale: 1.0,
        frame_log: None,
        radio: Default::default(),
        channel: ChannelConfig { loss: 0.1, ..ChannelConfig::default() },
    };
    MediumServer::start(&config).unwrap()
}

impl Cluster {
    pub fn start(start_date: Date) -> Self {
        let genesis =
            Genesis::from_parameters(GenesisParameters { start_date, ..create_parameters(NODE_COUNT) }).unwrap();
        Self::start_with_genesis(&genesis, |_| ())
    }

    /// Calls `prepare_disk` with each node's configuration before its first start.
    pub fn start_with_genesis(genesis: &Genesis, prepare_disk: impl Fn(&Config)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let medium = start_medium();
        let configs = Vec::from_iter((0..NODE_COUNT).map(|index| {
            let node_directory = directory.path().join(index.to_string());
            let config = create_config(&node_directory, genesis, index, medium.local_address());
            let public_key = create_key(index).public_key();
            create_vote_record(&config.secret_key_file, &public_key).unwrap();
            record_join(&config, &public_key, genesis.chain_id()).unwrap();
            Config { commit_log_file: Some(node_directory.join("commits.csv")), ..config }
        }));
        configs.iter().for_each(prepare_disk);
        let nodes = Vec::from_iter(configs.iter().map(RunningNode::start));
        nodes.iter().for_each(RunningNode::wait_until_ready);
        Self { nodes, configs, medium, directory }
    }

    /// Stops node 0, calls `change_disk` with its configuration, and starts it again.
    pub fn restart_first_node(&mut self, change_disk: impl FnOnce(&Config)) {
        self.nodes.remove(0).stop_node();
        change_disk(&self.configs[0]);
        self.nodes.insert(0, RunningNode::start(&self.configs[0]));
    }

    /// Returns the stock of `item` at depot 0.
    pub fn get_stock(&self, item: &str) -> u64 {
        let balances = self.nodes[0].send_get("/v1/balances?depot=0&allow_stale=true").json["balances"].take();
        balances.as_array().unwrap().iter().find(|row| row["item"] == item).unwrap()["stock"].as_u64().unwrap()
    }

    pub fn submit_issue(&self, id: &str, quantity: u64, wait_s: u32, first_tried_height: Option<u64>) -> Reply {
        let mut body = create_issue(quantity);
        body["id"] = id.into();
        body["first_tried_height"] = first_tried_height.into();
        self.nodes[0].send_request("POST", &format!("/v1/entries?wait_s={wait_s}"), CLERK, &body.to_string())
    }

    pub fn commit_issue(&self, id: &str, quantity: u64, first_tried_height: Option<u64>) -> Value {
        let reply = self.submit_issue(id, quantity, 180, first_tried_height);
        assert_eq!((reply.status, &reply.json["status"]), (200, &json!("committed")), "{}", reply.json);
        reply.json
    }

    /// Returns the HTTP status of a clerk's request to node `index` with `value` as its `Slotledger-Client-Time`.
    pub fn send_device_time(&self, index: usize, value: &str) -> u16 {
        let request = ureq::get(format!("http://{}/v1/session", self.nodes[index].address));
        let request = request.config().http_status_as_error(false).proxy(None).build();
        let request = request.header("Authorization", format!("Bearer {CLERK}"));
        request.header("Slotledger-Client-Time", value).call().unwrap().status().as_u16()
    }

    fn get_issued_quantity(&self) -> Value {
        self.nodes[0].send_get("/v1/households/17").json["allowances"][0]["used"].clone()
    }
}

#[test]
fn equal_ids_apply_once_and_keep_their_first_result() {
    let mut cluster = Cluster::start(get_today());
    let replies = std::thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(|| cluster.commit_issue("till/1", 30, None))).map(|thread| thread.join().unwrap())
    });
    assert!(replies.iter().all(|reply| *reply == replies[0]));
    assert_eq!([&replies[0]["outcome"], &replies[0]["submitted_by"]], ["applied", "carl"]);
    cluster.submit_issue("till/1", 31, 0, None).assert_problem(409, "other content");
    let rejection = cluster.commit_issue("till/2", 30, None);
    assert_eq!([&rejection["outcome"], &rejection["rejection_code"]], ["rejected", "household_limit"]);
    assert_eq!(rejection["sequence"].as_u64(), replies[0]["sequence"].as_u64().map(|sequence| sequence + 1));

    let commit_log = fs::read_to_string(cluster.configs[0].commit_log_file.as_ref().unwrap()).unwrap();
    let block = cluster.nodes[0].send_get(&format!("/v1/blocks/{}", rejection["height"])).json;
    assert!(commit_log.contains(&format!(",{},{},", block["height"], block["block_hash"].as_str().unwrap())));

    cluster.restart_first_node(|_| {});
    cluster.nodes[0].wait_until_ready();
    assert_eq!(cluster.commit_issue("till/1", 30, Some(0)), replies[0]);
    assert_eq!(cluster.nodes[0].send_get("/v1/entries/till%2F2").json, rejection);
    assert_eq!(cluster.nodes[0].send_get("/v1/entries").json["entries"], json!([rejection, replies[0]]));
    assert_eq!(cluster.get_issued_quantity(), 30);
}

#[test]
fn pending_entry_survives_a_restart_and_a_full_queue_refuses() {
    let mut cluster = Cluster::start(get_today());
    cluster.medium.set_partitions(&[vec![0]]);
    let reply = cluster.submit_issue("first", 5, 1, None);
    assert_eq!((reply.status, &reply.json["status"], &reply.json["height"]), (202, &json!("pending"), &Value::Null));
    let refusal =
        (0..2000).map(|index| cluster.submit_issue(&index.to_string(), 51, 0, None)).find(|reply| reply.status != 202);
    refusal.unwrap().assert_problem(429, "airtime");
    wait_until(|| cluster.nodes[0].send_get("/v1/status").json["state"] != "ready");

    cluster.restart_first_node(|_| {});
    cluster.nodes[0].send_get("/v1/entries/first").assert_problem(503, "not caught up");
    cluster.medium.set_partitions(&[]);
    cluster.nodes[0].wait_until_ready();
    assert_eq!(cluster.nodes[0].send_get("/v1/entries/first?wait_s=180").json["outcome"], "applied");
    assert_eq!(cluster.get_issued_quantity(), 5);
}

#[test]
fn node_that_is_cut_off_refuses_or_marks_reads_of_the_state_and_still_queues_entries() {
    let cluster = Cluster::start(get_today());
    let (node, height) = (&cluster.nodes[0], cluster.commit_issue("before", 1, None)["height"].clone());
    cluster.medium.set_partitions(&[vec![0]]);
    wait_until(|| node.send_get("/v1/status").json["stale"] == true);
    for path in ["/v1/balances", "/v1/households/17", "/v1/recalls/amoxicillin", "/v1/overview", "/v1/admin"] {
        node.send_get(path).assert_problem(503, "cut off");
        let reply = node.send_get(&format!("{path}?allow_stale=true")).json;
        assert!(reply["stale"] == true && reply["stale_reason"].as_str().unwrap().contains("cut off"), "{reply}");
    }
    node.send_request("POST", "/v1/predictions", CLERK, &create_issue(1).to_string()).assert_problem(503, "cut off");
    assert_eq!(node.send_get("/v1/catalog").json["stale"], true);
    let reply = node.send_request("POST", "/v1/handovers?allow_stale=true", CLERK, r#"{"ids": ["before"]}"#).json;
    assert_eq!(reply["by_id"][0]["code"], "unchecked");
    assert_eq!(cluster.submit_issue("during", 2, 0, None).status, 202);
    for path in ["/v1/entries", "/v1/entries/during", &format!("/v1/blocks/{height}")] {
        assert_eq!(node.send_get(path).json["stale"], false, "{path}");
    }
    cluster.medium.set_partitions(&[]);
    cluster.commit_issue("during", 2, None);
    wait_until(|| cluster.get_issued_quantity() == 3);
}

#[test]
fn status_waits_for_min_height_and_gives_the_reason_for_which_a_read_is_refused() {
    let cluster = Cluster::start(get_today());
    let (node, start_time) = (&cluster.nodes[0], std::time::Instant::now());
    let status = node.send_get("/v1/status?min_height=9999").json;
    assert!(start_time.elapsed().as_secs() >= 2);
    assert!(status["stale"] == true && status["stale_reason"].is_string(), "{status}");
    node.send_get("/v1/balances?min_height=9999").assert_problem(503, "below min_height 9999");
}

#[test]
fn retry_after_a_lost_disk_is_unknown_and_never_applies_twice() {
    let mut cluster = Cluster::start(get_today());
    let backup = cluster.directory.path().join("backup");
    cluster.commit_issue("before-backup", 1, None);
    cluster.restart_first_node(|config| copy_directory(&config.data_dir, &backup));
    cluster.nodes[0].wait_until_ready();
    let height = cluster.commit_issue("after-backup", 2, None)["height"].as_u64().unwrap();

    cluster.restart_first_node(|config| {
        fs::remove_dir_all(&config.data_dir).unwrap();
        copy_directory(&backup, &config.data_dir);
    });
    cluster.nodes[0].wait_until_ready();
    assert_eq!(cluster.commit_issue("before-backup", 1, Some(0))["outcome"], "applied");
    cluster.nodes[0].send_get("/v1/entries/after-backup").assert_problem(404, "no entry");
    for first_tried_height in [Some(height - 1), None] {
        assert_eq!(cluster.submit_issue("after-backup", 2, 0, first_tried_height).json["status"], "unknown");
    }

    cluster.restart_first_node(|config| fs::remove_dir_all(&config.data_dir).unwrap());
    cluster.nodes[0].wait_until_ready();
    let refusal = cluster.submit_issue("before-backup", 1, 0, None);
    refusal.assert_problem(428, "cannot tell whether this is a retry");
    assert!(refusal.headers["slotledger-height"].to_str().unwrap().parse::<u64>().unwrap() > height);
    assert_eq!(cluster.submit_issue("before-backup", 1, 0, Some(0)).json["status"], "unknown");
    assert_eq!(cluster.get_issued_quantity(), 3);
    // An equal entry at or below `first_tried_height` cannot be an earlier try.
    cluster.commit_issue("later", 2, Some(height));
    assert_eq!(cluster.get_issued_quantity(), 5);
}

#[test]
fn depots_advance_the_date_to_their_calendars() {
    let today = get_today();
    let cluster = Cluster::start(Date::from_epoch_days(today.to_epoch_days() - 3));
    let get_date = || serde_json::from_value::<Date>(cluster.nodes[0].send_get("/v1/status").json["date"].take());
    wait_until(|| get_date().unwrap() >= today);
    assert_eq!(cluster.nodes[0].send_get("/v1/entries").json["entries"], json!([]));
}

#[test]
fn device_with_another_date_raises_the_alarm() {
    let cluster = Cluster::start(get_today());
    assert_eq!(cluster.send_device_time(0, "today"), 400);
    assert_eq!(cluster.send_device_time(0, "-5"), 200);
    let get_alarm = || cluster.nodes[0].send_get("/v1/status").json["date_alarm"].take();
    wait_until(|| get_alarm().as_str().is_some_and(|alarm| alarm.contains("1970-01-01 on this node or a device")));
}

#[test]
fn node_without_the_ledgers_rules_names_them_and_marks_reads_stale() {
    let (mut depot, medium) = (Depot::new(), start_medium());
    let announcement = EncodedEntry::announce_rule_version(RULE_VERSION as u8 + 1);
    depot.append_block([0, 2, 3].map(|sender| (sender, vec![announcement.clone()])).into());
    depot.restore_blocks().unwrap();
    let node = RunningNode::start(&Config { medium_address: Some(medium.local_address().to_string()), ..depot.config });
    wait_until(|| node.send_get("/v1/status").json["state"] == "diverged");
    node.send_get("/v1/balances").assert_problem(503, &format!("block 2 follows rule version {}", RULE_VERSION + 1));
    assert_eq!(node.send_get("/v1/balances?allow_stale=true").json["stale"], true);
}
