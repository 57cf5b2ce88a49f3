//! A ledger grows by a wave of joining depots.

use std::fs;

use serde_json::json;
use slotledger_client::Client;
use slotledger_cluster::{ClusterOptions, find_free_addresses};
use slotledger_ledger::Catalog;
use slotledger_node::Config;

use crate::fixture::{
    BackgroundProcess, PROGRAM, TestCluster, commit_entry, create_command, expect_success, get_stock, wait_until,
    wait_until_ready,
};

/// Depots 4 to 9. The last loses its data directory while it is joining, and is then stopped for good.
const NAMES: [&str; 6] = ["Ford", "Mill", "Quarry", "Ridge", "Weir", "Wharf"];

impl TestCluster {
    /// Runs `genesis join` for the depot `name`, and returns its output.
    fn install_depot(&self, name: &str) -> String {
        let (medium_address, address) = (self.manifest().medium_address, find_free_addresses(1).unwrap()[0]);
        let genesis_path = self.directory().get_genesis_path();
        expect_success(self.run_offline(&format!(
            "genesis join --genesis {} --link-keys wave.json --secret-key {name}/node.key --medium-address \
             {medium_address} --listen-address {address} --output {name}",
            genesis_path.display()
        )))
    }

    fn start_depot(&self, name: &str) -> (BackgroundProcess, Client) {
        let directory = self.get_path(name);
        let process = BackgroundProcess::start(create_command(&directory).args(["node", "--config", "node.toml"]));
        let config = Config::load(&directory.join("node.toml")).unwrap();
        (process, Client::new(&format!("http://{}", config.listen_address), &config.tokens[0].token).unwrap())
    }
}

#[test]
fn wave_enters_once_enough_of_its_nodes_run() {
    let options = ClusterOptions { spare_radio_count: NAMES.len(), ..ClusterOptions::new(PROGRAM.into(), 0.3, 1.0) };
    let cluster = TestCluster::start_with(4, Catalog::create_sample(), &options);
    let key_files = NAMES.map(|name| format!("{name}/node.pub"));
    NAMES.iter().for_each(|name| _ = expect_success(cluster.run_offline(&format!("keygen --output {name}/node"))));
    let change = [&["add-depots", "--link-keys", "wave.json"], &key_files.each_ref().map(String::as_str)[..]].concat();
    let id = cluster.publish_change(0, "addition", &change);
    [1, 2].into_iter().for_each(|officer| _ = expect_success(cluster.approve_proposal(officer, &id)));
    NAMES.iter().for_each(|name| assert!(cluster.install_depot(name).contains(&format!("name           {name}"))));

    // The quorum of 10 depots is 7, so two further nodes change nothing. A node with a lost disk is not ready.
    fs::remove_dir_all(cluster.get_path("Wharf/data")).unwrap();
    let (lost_process, lost_client) = cluster.start_depot("Wharf");
    let early_nodes = [0, 1].map(|index| cluster.start_depot(NAMES[index]));
    let get_wave = || cluster.get_client(0).get_admin_view().unwrap().content.wave;
    wait_until("six depots are ready", || get_wave().filter(|wave| wave.ready_depots.len() == 6));
    wait_until("a node is joining", || early_nodes[0].1.get_status().ok().filter(|it| json!(it)["state"] == "joining"));
    let lost_status =
        wait_until("Wharf is joining", || lost_client.get_status().ok().filter(|it| json!(it)["state"] == "joining"));
    assert!(lost_status.explanation.contains("replace-key"), "{}", lost_status.explanation);
    let status = expect_success(cluster.run_command_line(0, "admin status"));
    assert!(status.contains("joining and not ready: Quarry, Ridge, Weir, Wharf"), "{status}");
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 5});
    assert!(cluster.commit_entry(0, "before", &receipt).is_applied());
    assert_eq!(cluster.get_client(0).get_status().unwrap().quorum, 3);

    drop(lost_process);
    // The wave needs one depot beyond its quorum.
    let deciding_nodes = [2, 4].map(|index| cluster.start_depot(NAMES[index]));
    for (index, (_, client)) in early_nodes.iter().chain(&deciding_nodes).enumerate() {
        wait_until_ready(client);
        assert!(commit_entry(client, &format!("first-{index}"), &receipt).is_applied());
    }
    assert_eq!((cluster.get_client(0).get_status().unwrap().quorum, get_wave()), (7, None));
    let (late_process, late_client) = cluster.start_depot(NAMES[3]);
    wait_until_ready(&late_client);

    // A wiped node trusts the last committee in which it has taken part.
    let committee_path = cluster.get_path("Ridge/node.committee");
    let read_committee = || fs::read_to_string(&committee_path).unwrap();
    wait_until("the trusted committee has no joining depot", || (!read_committee().contains("65535")).then_some(()));
    assert!(late_process.terminate().success());
    fs::remove_dir_all(cluster.get_path("Ridge/data")).unwrap();
    let (_process, wiped_client) = cluster.start_depot("Ridge");
    wait_until_ready(&wiped_client);
    assert_eq!(get_stock(&wiped_client, 4, "rice"), 5);

    expect_success(cluster.run_command_line(0, "export archive ledger.archive"));
    let genesis_path = cluster.directory().get_genesis_path();
    let output =
        expect_success(cluster.run_offline(&format!("verify ledger.archive --genesis {}", genesis_path.display())));
    assert!(output.contains("2 committee changes"), "{output}");
}
