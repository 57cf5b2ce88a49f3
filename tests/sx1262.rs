//! Real processes run the SX1262 driver on a model of the chip. No test opens a device.

mod fixture;

use std::fs;
use std::process::Output;

use fixture::{PROGRAM, TestCluster, create_command, expect_failure, expect_success, wait_until};
use serde_json::{Value, json};
use slotledger_cluster::{Cluster, ClusterDirectory, ClusterOptions};
use slotledger_ledger::Catalog;
use slotledger_node::Config;
use slotledger_radio::RadioParameters;
use slotledger_sx1262::{ModelConfig, RECOMMENDED_PARAMETERS, Sx1262Config};
use tempfile::TempDir;

fn create_options() -> ClusterOptions {
    let options = ClusterOptions::new(PROGRAM.into(), 0.3, 1.0);
    ClusterOptions { radio: RECOMMENDED_PARAMETERS, sx1262_model: Some(ModelConfig::default()), ..options }
}

/// Runs `slotledger` with `arguments` on the configuration of a node with a model of the chip, after `edit_config`.
fn run_with_config(arguments: &[&str], edit_config: impl FnOnce(&mut Config, &TempDir)) -> Output {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::create(temporary_directory.path(), 4, Catalog::create_sample(), &[]).unwrap();
    let config_path = directory.get_node_directory(0).join("node.toml");
    let _medium = Cluster::start_medium(directory, &create_options()).unwrap();
    let mut config = Config::load(&config_path).unwrap();
    edit_config(&mut config, &temporary_directory);
    fs::write(&config_path, toml::to_string(&config).unwrap()).unwrap();
    create_command(temporary_directory.path()).args(arguments).arg("--config").arg(&config_path).output().unwrap()
}

/// Returns a physical radio whose devices do not exist.
fn create_absent_radio(directory: &TempDir) -> Option<Sx1262Config> {
    let (spi_device, gpio_device) = (directory.path().join("spi"), directory.path().join("gpio"));
    Some(Sx1262Config { spi_device, gpio_device, ..Sx1262Config::default() })
}

#[test]
fn cluster_commits_through_the_model_of_the_chip_also_after_a_power_cut() {
    let mut cluster = TestCluster::start_with(4, Catalog::create_sample(), &create_options());
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 7});
    cluster.commit_entry(0, "first", &receipt);
    cluster.kill_node(1).unwrap();
    cluster.start_node(1).unwrap();
    cluster.wait_until_ready(1);
    let height = cluster.commit_entry(1, "second", &receipt).height.unwrap();
    for index in cluster.get_node_indexes() {
        wait_until("the node has the block", || {
            cluster.get_client(index).get_status().ok().filter(|status| status.height >= height)
        });
        assert_eq!([0, 1].map(|depot| cluster.get_stock(index, depot, "rice", height)), [100_007; 2]);
        let log = fs::read_to_string(cluster.directory().get_node_directory(index).join("node.log")).unwrap();
        assert!(log.contains("SX1262 self-test finished") && !log.contains("SX1262 has failed"), "{log}");
    }
}

#[test]
fn airtime_budget_is_in_the_status_and_a_power_cut_does_not_refill_it() {
    const BOOT_BUDGET_US: u64 = 22_500_000;
    let radio = RadioParameters { duty_limit_percent: 10, ..RadioParameters::DEFAULT };
    let options = ClusterOptions { radio, ..ClusterOptions::new(PROGRAM.into(), 0.3, 1.0) };
    let mut cluster = TestCluster::start_with(4, Catalog::create_sample(), &options);
    let read_budget = |cluster: &TestCluster| {
        wait_until("the status has a budget", || cluster.get_client(0).get_status().ok()?.core.airtime)
    };
    let budget = read_budget(&cluster);
    assert_eq!((budget.limit_percent, budget.capacity_us), (10, 45_000_000));
    assert!(budget.available_us > BOOT_BUDGET_US / 2, "{budget:?}");
    cluster.kill_node(0).unwrap();
    cluster.start_node(0).unwrap();
    let budget = read_budget(&cluster);
    assert!(budget.available_us < BOOT_BUDGET_US / 4, "{budget:?}");
    // The node has voted by then, so its next start is not the first of its key.
    let entry = serde_json::json!({"kind": "receive", "item": "rice", "quantity": 5});
    assert!(cluster.commit_entry(1, "a", &entry).is_applied());
    cluster.kill_node(1).unwrap();
    std::fs::remove_file(cluster.directory().get_node_directory(1).join("node.airtime")).unwrap();
    cluster.start_node(1).unwrap();
    let budget = wait_until("the status has a budget", || cluster.get_client(1).get_status().ok()?.core.airtime);
    assert!(budget.available_us < BOOT_BUDGET_US / 4, "{budget:?}");
}

#[test]
fn node_and_self_test_refuse_a_radio_table_that_the_host_cannot_keep() {
    for command in ["node", "self-test"] {
        let output = run_with_config(&[command], |config, _| {
            config.radio = RadioParameters { duty_limit_percent: 10, ..RadioParameters::DEFAULT }
        });
        expect_failure(output, "frame_gap_us is 0, but this host needs");
    }
    let report: Value =
        serde_json::from_str(&expect_success(run_with_config(&["self-test", "--json"], |_, _| {}))).unwrap();
    let gap = &report["measurements"][2];
    assert_eq!((&gap["name"], &gap["limit_us"]), (&json!("frame_gap_us"), &json!(700)));
    // The longest payload alone takes 204 us on the bus, and the chip 145 us to start.
    assert!(gap["measured_us"].as_i64().unwrap() > 204 + 145, "{report}");
}

#[test]
fn configuration_names_exactly_one_radio() {
    let output = run_with_config(&["node"], |config, directory| config.sx1262 = create_absent_radio(directory));
    expect_failure(output, "select two radios");
    expect_failure(run_with_config(&["node"], |config, _| config.medium_address = None), "needs medium_address");
    let output = run_with_config(&["node"], |config, _| (config.medium_address, config.sx1262) = (None, None));
    expect_failure(output, "the node has no radio");
    expect_failure(run_with_config(&["self-test"], |config, _| config.sx1262 = None), "has no [sx1262] table");
    let output = run_with_config(&["self-test"], |config, directory| {
        (config.medium_address, config.sx1262) = (None, create_absent_radio(directory));
    });
    expect_failure(output, "cannot use sx1262.gpio_device");
}
