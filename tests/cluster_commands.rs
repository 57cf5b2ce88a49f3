//! `cluster up`, `cluster run` and `demo`, as a user runs them.

mod fixture;

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use fixture::{BackgroundProcess, commit_entry, create_command, expect_failure, expect_success, get_stock, wait_until};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::json;
use slotledger_ceremony::files::read_json;
use slotledger_client::Client;
use slotledger_cluster::Manifest;
use slotledger_scenario::{Mode, RunRecord};

const UP_ARGUMENTS: [&str; 6] = ["cluster", "up", "--data-dir", "valley", "--base-port", "0"];

fn start_cluster(directory: &Path, extra_arguments: &[&str]) -> (BackgroundProcess, Manifest) {
    let process = BackgroundProcess::start(create_command(directory).args(UP_ARGUMENTS).args(extra_arguments));
    (process, wait_until("cluster.json exists", || read_json(&directory.join("valley/cluster.json")).ok()))
}

#[test]
fn doubt_about_the_date_becomes_an_alarm_on_a_scaled_clock() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (_process, manifest) = start_cluster(directory, &["--nodes", "4", "--loss", "0", "--time-scale", "4"]);
    let node = &manifest.nodes[0];
    let client = Client::new(&node.url, &node.token).unwrap();
    commit_entry(&client, "a", &json!({"kind": "issue", "item": "rice", "quantity": 5, "household": 17}));
    let date = client.get_status().unwrap().date.add_days(9).to_string();
    let arguments = ["date", "set", &date, "--url", &node.url, "--token", &node.token];
    expect_success(create_command(directory).args(arguments).output().unwrap());
    wait_until("the alarm says that entries must wait", || {
        json!(client.get_status().ok()?).to_string().contains("depend on the date must wait").then_some(())
    });
}

#[test]
fn cluster_up_describes_its_nodes_stops_them_and_resumes_its_ledger() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (process, manifest) = start_cluster(directory, &["--nodes", "4"]);
    assert_eq!(fs::metadata(directory.join("valley/cluster.json")).unwrap().permissions().mode() & 0o777, 0o600);
    expect_failure(create_command(directory).args(UP_ARGUMENTS).output().unwrap(), "another cluster is using");
    let node = &manifest.nodes[2];
    let client = Client::new(&node.url, &node.token).unwrap();
    commit_entry(&client, "a", &json!({"kind": "issue", "item": "rice", "quantity": 5, "household": 17}));

    let process_id = Pid::from_raw(node.pid.unwrap() as i32).unwrap();
    kill_process(process_id, Signal::KILL).unwrap();
    wait_until("the killed node is reaped", || test_kill_process(process_id).err());
    fs::remove_dir_all(&node.data_dir).unwrap();
    let restarted_node = BackgroundProcess::start(Command::new(&node.command[0]).args(&node.command[1..]));
    assert_eq!(get_stock(&client, 2, "rice"), 99_995);

    assert!(restarted_node.terminate().success());
    assert!(process.terminate().success());
    assert!(manifest.nodes.iter().all(|node| TcpStream::connect(node.url.replace("http://", "")).is_err()));
    let output = create_command(directory).args(UP_ARGUMENTS).args(["--nodes", "5"]).output().unwrap();
    expect_failure(output, "holds a cluster of 4 nodes");

    let (_process, manifest) = start_cluster(directory, &[]);
    let client = client.switch_node(&manifest.nodes[0].url, &manifest.nodes[0].token).unwrap();
    assert_eq!(get_stock(&client, 2, "rice"), 99_995);
}

#[test]
fn cluster_run_applies_every_outage_and_writes_a_record_that_checks() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    fs::write(directory.join("scenario.toml"), include_str!("data/outages.toml")).unwrap();
    let rows = (0..140).map(|index| format!("{},{},issue,rice,2,{},\n", 5_000 + index * 400, index % 7, index % 20));
    let header = "time_ms,depot,kind,item,quantity,household,counterparty\n".to_owned();
    fs::write(directory.join("workload.csv"), header + &rows.collect::<String>()).unwrap();

    let run_command = |arguments: &[&str]| expect_success(create_command(directory).args(arguments).output().unwrap());
    run_command(&["cluster", "run", "scenario.toml", "--output", "record"]);
    run_command(&["scenario", "check", "scenario.toml", "record", "--level", "safety"]);
    let record = RunRecord::load(&directory.join("record")).unwrap();
    assert_eq!((record.metadata.mode, record.metadata.quorum), (Mode::Cluster, 5));
    // Depots 0, 1 and 2 keep their disks and are never hostile.
    let list_entries = |depot: usize| record.entries.iter().enumerate().skip(depot).step_by(7);
    // A node accepts entries again once it may vote. With depot 3 or 4, a quorum runs for the last 45 s of depot 6's silence.
    let has_quorum = [(3, 38_000_000), (4, 48_000_000)].into_iter().any(|(depot, restart_us)| {
        list_entries(depot).filter_map(|(_, entry)| entry.accepted_us).any(|it| (restart_us..80_000_000).contains(&it))
    });
    let deadline_us = if has_quorum { 125_000_000 } else { i64::MAX };
    let mut intact_entries = (0..3).flat_map(list_entries);
    assert_eq!(intact_entries.find(|(_, entry)| entry.commit_us.is_none_or(|time_us| time_us > deadline_us)), None);
    assert_eq!(fs::read_dir(directory.join("record")).unwrap().count(), 6);
}

#[test]
fn demo_commits_its_traffic_and_prints_a_summary() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["demo", "--nodes", "4", "--duration-s", "5", "--rate-per-s", "5", "--base-port", "0"];
    let output = expect_success(create_command(directory.path()).args(arguments).output().unwrap());
    for expected_text in ["time scale", "http://127.0.0.1:", " 0 unconfirmed", "4 of 4 nodes"] {
        assert!(output.contains(expected_text), "expected {expected_text:?} in {output}");
    }
}

#[test]
fn cluster_run_makes_running_nodes_hostile() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    fs::write(directory.join("scenario.toml"), include_str!("data/spam.toml")).unwrap();
    let workload = "time_ms,depot,kind,item,quantity,household,counterparty\n20000,0,receive,rice,7,,\n";
    fs::write(directory.join("workload.csv"), workload).unwrap();

    expect_success(
        create_command(directory).args(["cluster", "run", "scenario.toml", "--output", "record"]).output().unwrap(),
    );
    let record = RunRecord::load(&directory.join("record")).unwrap();
    assert!(record.entries[0].commit_us.is_some());
    let spam_count = record.ledger.iter().filter(|row| row.depot >= 5).count();
    assert!(spam_count > 100, "the spammers committed {spam_count} entries");
}
