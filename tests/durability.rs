//! Committed entries survive SIGKILL, and lost disks never cause a wrong answer, on real processes.

mod fixture;

use std::process::{Command, Stdio};
use std::time::Instant;

use fixture::{TIMEOUT, TestCluster, commit_entry, expect_failure, get_stock, wait_until};
use serde_json::{Value, json};
use slotledger_client::{EntryReply, EntryStatus};
use slotledger_crypto::NodeIndex;

const OPENING_RICE: u64 = 100_000;

fn create_receipt(quantity: u64) -> Value {
    json!({"kind": "receive", "item": "rice", "quantity": quantity})
}

/// Submits one receipt at each of `depots` without waiting for the commits.
fn submit_receipts(cluster: &TestCluster, depots: &[NodeIndex], id: &str, quantity: u64) {
    for &depot in depots {
        let deadline = Instant::now() + TIMEOUT;
        let client = cluster.get_client(depot);
        client.retry_until(deadline, |client| client.submit_entry(id, &create_receipt(quantity), 0)).unwrap();
    }
}

/// Waits for the commit of `id` at each of `depots`, without submitting it again.
fn await_commits(cluster: &TestCluster, depots: &[NodeIndex], id: &str) -> Vec<EntryReply> {
    let await_commit = |&depot| {
        let client = cluster.get_client(depot);
        wait_until("the entry commits", || {
            let reply = client.get_entry(id, 5).ok()?.expect("the node keeps every id that it accepted");
            Some(reply).filter(|reply| reply.status == EntryStatus::Committed)
        })
    };
    depots.iter().map(await_commit).collect()
}

#[test]
fn every_entry_survives_sigkill_of_a_minority_and_then_of_all_nodes() {
    let all_nodes = [0, 1, 2, 3, 4, 5, 6];
    let mut cluster = TestCluster::start(all_nodes.len());
    submit_receipts(&cluster, &all_nodes, "first", 1);
    let first_replies = await_commits(&cluster, &all_nodes, "first");

    let leader = cluster.get_client(0).get_status().unwrap().core.leader.unwrap();
    let killed_nodes = [leader, (leader + 1) % 7];
    let survivors: Vec<_> = all_nodes.into_iter().filter(|node| !killed_nodes.contains(node)).collect();
    killed_nodes.into_iter().for_each(|node| cluster.kill_node(node).unwrap());
    submit_receipts(&cluster, &survivors, "second", 10);
    let second_replies = await_commits(&cluster, &survivors, "second");

    submit_receipts(&cluster, &survivors, "in-flight", 100);
    all_nodes.into_iter().for_each(|node| cluster.kill_node(node).unwrap());
    all_nodes.into_iter().for_each(|node| cluster.start_node(node).unwrap());

    assert_eq!(await_commits(&cluster, &all_nodes, "first"), first_replies);
    assert_eq!(await_commits(&cluster, &survivors, "second"), second_replies);
    let last_replies = await_commits(&cluster, &survivors, "in-flight");
    let last_height = last_replies.iter().filter_map(|reply| reply.height).max().unwrap();
    let mut last_blocks = Vec::new();
    for node in all_nodes {
        for depot in all_nodes {
            let received_quantity = if survivors.contains(&depot) { 111 } else { 1 };
            assert_eq!(cluster.get_stock(node, depot, "rice", last_height), OPENING_RICE + received_quantity);
        }
        let block: Value = cluster.get_client(node).get_block(last_height).unwrap();
        last_blocks.push((block["block_hash"].clone(), block["state_root"].clone()));
    }
    last_blocks.dedup();
    assert_eq!(last_blocks.len(), 1, "{last_blocks:?}");
}

#[test]
fn retry_after_a_wiped_or_rolled_back_disk_never_applies_twice() {
    let mut cluster = TestCluster::start(4);
    let client = cluster.get_client(1);
    let backup_directory = cluster.get_path("backup");
    cluster.back_up_node(1, &backup_directory).unwrap();
    let mut expected_stock = OPENING_RICE;
    for (id, quantity, restored_backup) in [("rolled-back", 7, Some(backup_directory.as_path())), ("wiped", 90, None)] {
        let first_reply = commit_entry(&client, id, &create_receipt(quantity));
        expected_stock += quantity;
        cluster.replace_node_disk(1, restored_backup).unwrap();
        cluster.start_node(1).unwrap();

        let retry_reply = client.commit_entry(id, &create_receipt(quantity), Instant::now() + TIMEOUT).unwrap();
        let is_recognized = (retry_reply.height, retry_reply.index) == (first_reply.height, first_reply.index);
        assert!(retry_reply.status == EntryStatus::Unknown || is_recognized, "{retry_reply:?}");
        // A later entry commits after any duplicate would have.
        commit_entry(&client, &format!("after-{id}"), &create_receipt(1000));
        expected_stock += 1000;
        assert_eq!(get_stock(&client, 1, "rice"), expected_stock);
    }
}

#[test]
fn failed_write_stops_the_node_and_loses_no_accepted_entry() {
    let mut cluster = TestCluster::start(4);
    cluster.kill_node(0).unwrap();
    // With SIGXFSZ ignored, a write past the file size limit of 1 MiB fails with an error, as on a failing disk.
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap '' XFSZ; ulimit -f 2048; exec "$@""#, "sh"]).args(&cluster.manifest().nodes[0].command);
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    let client = cluster.get_client(0);
    let mut accepted_count = 0;
    wait_until("the node stops", || {
        while client.submit_entry(&accepted_count.to_string(), &create_receipt(1), 0).is_ok() {
            accepted_count += 1;
        }
        process.try_wait().unwrap()
    });
    expect_failure(process.wait_with_output().unwrap(), "a disk operation failed");
    assert!(accepted_count > 0);

    cluster.start_node(0).unwrap();
    (0..accepted_count).for_each(|id| drop(await_commits(&cluster, &[0], &id.to_string())));
    let height = commit_entry(&client, &accepted_count.to_string(), &create_receipt(1)).height.unwrap();
    assert_eq!(cluster.get_stock(1, 0, "rice", height), OPENING_RICE + accepted_count + 1);
}

#[test]
fn pending_entry_of_an_old_disk_does_not_claim_an_equal_entry_of_another_id() {
    let mut cluster = TestCluster::start(4);
    let backup_directory = cluster.get_path("backup");
    (1..4).for_each(|node| cluster.kill_node(node).unwrap());
    submit_receipts(&cluster, &[0], "first", 7);
    cluster.kill_node(0).unwrap();
    std::fs::rename(&cluster.manifest().nodes[0].data_dir, &backup_directory).unwrap();
    (0..4).for_each(|node| cluster.start_node(node).unwrap());
    assert!(cluster.commit_entry(0, "second", &create_receipt(7)).is_applied());

    cluster.replace_node_disk(0, Some(&backup_directory)).unwrap();
    cluster.start_node(0).unwrap();
    assert!(cluster.commit_entry(0, "last", &create_receipt(1000)).is_applied());
    let reply = cluster.get_client(0).get_entry("first", 60).unwrap().unwrap();
    assert_ne!(reply.status, EntryStatus::Pending);
    let receipt_count = 1 + u64::from(reply.is_applied());
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), OPENING_RICE + 7 * receipt_count + 1000, "{reply:?}");
}
