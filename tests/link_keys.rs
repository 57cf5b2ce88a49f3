//! Rotations of the link key on real processes, with restarts, absences and changes of membership.

mod fixture;

use std::ops::Range;
use std::thread;
use std::time::Duration;

use fixture::{BackgroundProcess, PROGRAM, TestCluster, create_command, expect_success, wait_until, wait_until_ready};
use serde_json::{Value, json};
use slotledger_ceremony::NODE_CONFIG_FILE;
use slotledger_client::Client;
use slotledger_cluster::{ClusterOptions, find_free_addresses};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Catalog;
use slotledger_node::Config;

/// Longer than the 5 s for which nodes keep the old key.
const SWITCH_DELAY: Duration = Duration::from_secs(7);

fn start_cluster(node_count: usize) -> TestCluster {
    let options = ClusterOptions { spare_radio_count: 1, ..ClusterOptions::new(PROGRAM.into(), 0.1, 1.0) };
    TestCluster::start_with(node_count, Catalog::create_sample(), &options)
}

fn run_command(cluster: &TestCluster, command_line: &str) {
    expect_success(cluster.run_command(0, &Vec::from_iter(command_line.split_whitespace())));
}

fn commit_operation(cluster: &TestCluster, file_name: &str, operation: &str) {
    run_command(cluster, &format!("admin propose {operation} --output {file_name}"));
    for (officer, key_path) in cluster.directory().get_officer_key_paths().iter().enumerate() {
        run_command(
            cluster,
            &format!("admin sign {file_name} --secret-key {} --output {file_name}.{officer}", key_path.display()),
        );
    }
    run_command(cluster, &format!("admin submit {file_name} {file_name}.0 {file_name}.1"));
}

/// Commits an entry at node 0, and waits until `nodes` have it.
fn commit_receipt(cluster: &TestCluster, id: &str, nodes: Range<NodeIndex>) -> u64 {
    let height =
        cluster.commit_entry(0, id, &json!({"kind": "receive", "item": "rice", "quantity": 1})).height.unwrap();
    let stocks = Vec::from_iter(nodes.map(|node| cluster.get_stock(node, 0, "rice", height)));
    assert!(stocks.iter().all(|stock| *stock == stocks[0]), "{stocks:?}");
    height
}

fn complete_operation(cluster: &TestCluster, file_name: &str, operation: &str, nodes: Range<NodeIndex>) {
    commit_operation(cluster, file_name, operation);
    commit_receipt(cluster, file_name, nodes);
    thread::sleep(SWITCH_DELAY);
}

fn restart_nodes(cluster: &mut TestCluster, nodes: Range<NodeIndex>) {
    nodes.clone().for_each(|node| cluster.kill_node(node).unwrap());
    nodes.clone().for_each(|node| cluster.start_node(node).unwrap());
    nodes.for_each(|node| cluster.wait_until_ready(node));
}

fn get_status(cluster: &TestCluster, node: NodeIndex) -> Value {
    json!(cluster.get_client(node).get_status().unwrap())
}

/// Runs `genesis join` into the directory `joined`.
fn join_genesis(cluster: &TestCluster, link_keys_file: &str, secret_key_file: &str) {
    let (medium_address, address) = (cluster.manifest().medium_address, find_free_addresses(1).unwrap()[0]);
    let keys = format!("--link-keys {link_keys_file} --secret-key {}", cluster.get_path(secret_key_file).display());
    let addresses = format!("--medium-address {medium_address} --listen-address {address}");
    let genesis_path = cluster.directory().get_genesis_path();
    run_command(
        cluster,
        &format!("genesis join --genesis {} {keys} {addresses} --output joined", genesis_path.display()),
    );
}

/// Starts the node in the directory `joined`, and waits until it is ready.
fn start_joined_node(cluster: &TestCluster) -> BackgroundProcess {
    let directory = cluster.get_path("joined");
    let process = BackgroundProcess::start(create_command(&directory).args(["node", "--config", NODE_CONFIG_FILE]));
    let config = Config::load(&directory.join(NODE_CONFIG_FILE)).unwrap();
    wait_until_ready(&Client::new(&format!("http://{}", config.listen_address), &config.tokens[0].token).unwrap());
    process
}

#[test]
fn half_of_the_nodes_restart_during_a_second_rotation() {
    let mut cluster = start_cluster(4);
    complete_operation(&cluster, "first", "rotate-link-key", 0..4);
    commit_operation(&cluster, "second", "rotate-link-key");
    restart_nodes(&mut cluster, 2..4);
    commit_receipt(&cluster, "after", 0..4);
}

#[test]
fn removed_node_reads_nothing_after_a_power_cut_and_is_named() {
    let mut cluster = start_cluster(5);
    complete_operation(&cluster, "removal", "remove-depot 4", 0..4);
    let log = std::fs::read_to_string(cluster.directory().get_node_directory(0).join("node.log")).unwrap();
    assert_eq!(log.matches(r#""evicted_depots":"[4]""#).count(), 1, "{log}");
    let first_private_height = commit_receipt(&cluster, "private", 0..4);
    commit_operation(&cluster, "rotation", "rotate-link-key");
    let frame_count = get_status(&cluster, 4)["counters"]["received_frames"].as_u64().unwrap();
    restart_nodes(&mut cluster, 0..4);
    commit_receipt(&cluster, "after", 0..4);
    let is_named = || get_status(&cluster, 0)["depots"][4]["condition"] == "evicted_transmitting";
    wait_until("node 0 names the removed node", || is_named().then_some(()));
    let status = get_status(&cluster, 4);
    assert_eq!(status["counters"]["received_frames"], frame_count);
    assert!(status["height"].as_u64().unwrap() < first_private_height, "{status}");
}

#[test]
fn new_member_ends_a_stall() {
    let mut cluster = start_cluster(4);
    cluster.kill_node(3).unwrap();
    run_command(&cluster, "keygen --output new");
    commit_operation(&cluster, "addition", "add-depot new.pub --link-keys keys.json");
    join_genesis(&cluster, "keys.json", "new.key");
    let _node = start_joined_node(&cluster);
    commit_receipt(&cluster, "after", 0..3);
}

#[test]
fn node_that_missed_two_rotations_returns_by_radio_with_its_disk_or_without() {
    let mut cluster = start_cluster(4);
    cluster.kill_node(3).unwrap();
    complete_operation(&cluster, "first", "rotate-link-key", 0..3);
    complete_operation(&cluster, "second", "rotate-link-key --link-keys keys.json", 0..3);
    join_genesis(&cluster, "keys.json", "cluster/node-3/node.key");
    assert!(start_joined_node(&cluster).terminate().success());
    cluster.start_node(3).unwrap();
    cluster.wait_until_ready(3);
    commit_receipt(&cluster, "after", 0..4);
}

#[test]
fn suspended_node_reads_nothing_until_it_is_resumed() {
    let cluster = start_cluster(5);
    complete_operation(&cluster, "suspension", "suspend-depots 4", 0..4);
    let height = commit_receipt(&cluster, "private", 0..4);
    let status = get_status(&cluster, 4);
    assert!(status["height"].as_u64().unwrap() < height && status["state"] == "not_a_member", "{status}");
    let client = cluster.get_client(4);
    let error = client.submit_entry("refused", &json!({"kind": "receive", "item": "rice", "quantity": 1}), 0);
    assert!(error.unwrap_err().to_string().contains("not in the committee"));
    assert_eq!(client.read::<Value>("/v1/balances", &[("allow_stale", "true".into())]).unwrap()["stale"], true);
    assert!(!cluster.run_command(4, &["export", "movements"]).status.success(), "the feed lacks the last receipt");
    commit_operation(&cluster, "resumption", "resume-depots 4");
    cluster.wait_until_ready(4);
    commit_receipt(&cluster, "after", 0..5);
}

#[test]
fn suspended_node_is_not_reported_as_deaf_or_jammed() {
    let mut cluster = start_cluster(6);
    // Node 4 commits its suspension, and node 5 misses it.
    cluster.kill_node(5).unwrap();
    complete_operation(&cluster, "suspension", "suspend-depots 4 5", 0..4);
    cluster.start_node(5).unwrap();
    cluster.wait_until_listening(5).unwrap();
    wait_until("node 5 lacks the link key", || (get_status(&cluster, 5)["is_link_key_missing"] == true).then_some(()));
    // Invalid frames count for 20 s.
    for _ in 0..20 {
        for node in [0, 4, 5] {
            let status = get_status(&cluster, node);
            let explanation = status["explanation"].as_str().unwrap();
            assert_eq!(status["is_jamming_suspected"], false, "node {node}: {explanation}");
            assert!(!explanation.contains("antenna") && !explanation.contains("jammed"), "node {node}: {explanation}");
        }
        thread::sleep(Duration::from_secs(1));
    }
    assert!(get_status(&cluster, 5)["explanation"].as_str().unwrap().contains("suspended"));
}
