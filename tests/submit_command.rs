//! `slotledger submit` when its entry may be recorded already.

mod fixture;

use std::fs::File;

use fixture::{TestCluster, create_command, expect_failure, expect_success};
use serde_json::json;
use slotledger_client::Client;

#[test]
fn failure_after_the_node_has_the_entry_names_the_id() {
    let cluster = TestCluster::start(4);
    let node = &cluster.manifest().nodes[0];
    let mut command = create_command(&cluster.get_path(""));
    command.args(["submit", "receive", "rice", "5", "--url", &node.url, "--token", &node.token]);
    let output = command.stdout(File::create("/dev/full").unwrap()).output().unwrap();
    let entries: serde_json::Value = cluster.get_client(0).read("/v1/entries", &[]).unwrap();
    expect_failure(output, &format!("--id {}", entries["entries"][0]["id"]));
}

#[test]
fn other_spelling_of_an_entry_is_a_repeat_at_every_depot() {
    let cluster = TestCluster::start(4);
    let submit_rice = |index, quantity| {
        cluster.run_command(index, &["submit", "receive", "rice", quantity, "--id", "a", "--first-try"])
    };
    let output = expect_success(submit_rice(0, "1000"));
    assert_eq!(expect_success(submit_rice(0, "40 bags")), output);
    for quantity in ["40 bags", "1 t"] {
        expect_failure(submit_rice(1, quantity), "was first sent to depot 0");
    }
    expect_success(submit_rice(2, "20 bags"));
    // Release 0.2.0 bound an entry in base units, without its catalog. It may have been "20 bags" of 50 kg.
    let node = &cluster.manifest().nodes[0];
    let client = Client::connect(&node.url, &node.token, &cluster.get_path("client.sqlite")).unwrap();
    client.bind_entries([("b", json!({"kind": "receive", "item": "rice", "quantity": 1000}))]).unwrap();
    for _ in 0..2 {
        let output = cluster.run_command(1, &["submit", "receive", "rice", "20 bags", "--id", "b"]);
        expect_failure(output, "was first sent to depot 0");
    }
    expect_success(cluster.run_command(1, &["submit", "receive", "diesel", "1000", "--id", "a", "--first-try"]));
}

#[test]
fn generated_id_is_refused_at_another_depot_from_another_state_directory() {
    let cluster = TestCluster::start(4);
    let output = expect_success(cluster.run_command(0, &["submit", "receive", "rice", "5"]));
    let id = output.split_once(':').unwrap().0;
    let other_directory = tempfile::tempdir().unwrap();
    let repeat_entry = |index: usize| {
        let node = &cluster.manifest().nodes[index];
        let mut command = create_command(other_directory.path());
        command.args(["submit", "receive", "rice", "5", "--id", id, "--url", &node.url, "--token", &node.token]);
        command.output().unwrap()
    };
    expect_failure(repeat_entry(1), "was first sent to depot 0");
    assert_eq!(expect_success(repeat_entry(0)), output);
}

#[test]
fn id_without_a_depot_is_refused_at_another_depot_from_another_state_directory() {
    let cluster = TestCluster::start(4);
    let arguments = ["submit", "receive", "rice", "5", "--id", "a"];
    let output = expect_success(cluster.run_command(0, &[&arguments[..], &["--first-try"]].concat()));
    let other_directory = tempfile::tempdir().unwrap();
    let repeat_entry = |index: usize| {
        let node = &cluster.manifest().nodes[index];
        let mut command = create_command(other_directory.path());
        command.args(arguments).args(["--url", &node.url, "--token", &node.token]).output().unwrap()
    };
    for _ in 0..2 {
        expect_failure(repeat_entry(1), "use --id \"@1-a\" or add --first-try");
    }
    assert_eq!(expect_success(repeat_entry(0)), output);
}

#[test]
fn issue_whose_lot_has_expired_since_is_not_confirmed_for_the_handover() {
    let cluster = TestCluster::start(4);
    let receipt =
        json!({"kind": "receive", "item": "amoxicillin", "quantity": 9, "lot": "A", "expires_on": "2099-01-01"});
    cluster.commit_entry(0, "receipt", &receipt);
    let submit_issue =
        || cluster.run_command(0, &["submit", "issue", "amoxicillin", "1", "--recipient", "clinic-1", "--id", "@0-a"]);
    expect_success(submit_issue());
    let correction = json!({"kind": "correct_expiry", "item": "amoxicillin", "lot": "A", "expires_on": "2025-01-01"});
    cluster.commit_entry(0, "correction", &correction);
    expect_failure(submit_issue(), "lot A is now expired");
}

#[test]
fn repeat_of_a_generated_id_applies_after_a_lost_disk_despite_an_earlier_equal_entry() {
    let mut cluster = TestCluster::start(4);
    expect_success(cluster.run_command(0, &["submit", "receive", "rice", "5"]));
    (1..4).for_each(|index| cluster.kill_node(index).unwrap());
    let output = expect_success(cluster.run_command(0, &["submit", "receive", "rice", "5", "--no-wait"]));
    cluster.kill_node(0).unwrap();
    cluster.replace_node_disk(0, None).unwrap();
    let stopped_indexes = Vec::from_iter((0..4).filter(|&index| !cluster.is_node_running(index)));
    stopped_indexes.into_iter().for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready(0);
    let id = output.split_once(':').unwrap().0;
    expect_success(cluster.run_command(0, &["submit", "receive", "rice", "5", "--id", id]));
}
