//! The simulator is deterministic, and its faults do what the scenario says.

mod common;

use std::fs;

use common::{create_fault, create_scenario, play_checked};
use slotledger_scenario::*;
use slotledger_sim::{Settings, Simulation, simulate};

fn get_heights(record: &RunRecord, node: NodeIndex) -> Vec<u64> {
    record.commits.iter().filter(|commit| commit.node == node).map(|commit| commit.height).collect()
}

#[test]
fn seed_determines_every_byte_of_the_record() {
    let scenario = create_scenario(vec![
        create_fault(FaultKind::Wipe, &[1], 40, 50),
        create_fault(FaultKind::Partition, &[2, 3, 4], 60, 70),
    ]);
    let write_record = |seed| {
        let directory = tempfile::tempdir().unwrap();
        simulate(&scenario, &Settings { seed, ..Settings::default() }).unwrap().record.write(directory.path()).unwrap();
        ["run.json", "entries.csv", "ledger.csv", "balances.csv", "commits.csv", "frames.csv"]
            .map(|name| fs::read(directory.path().join(name)).unwrap())
    };
    let files = write_record(1);
    assert!(files == write_record(1));
    assert!(files != write_record(2));
}

#[test]
fn entry_is_accepted_after_one_sync_and_the_stages_add_up_to_its_latency() {
    let scenario = create_scenario(Vec::new());
    let record = play_checked(&scenario).record;
    let waits_us = scenario.workload.iter().zip(&record.entries).map(|(row, it)| it.accepted_us.unwrap() - row.time_us);
    assert_eq!(waits_us.min(), Some(10_000));
    let stages = record.metadata.extra["wait_s_by_stage"].as_object().unwrap();
    let total_s: f64 = stages.values().map(|stage| stage["mean"].as_f64().unwrap()).sum();
    let mean_s = record.metadata.extra["figures"]["latency_s"]["mean"].as_f64().unwrap();
    assert!((total_s - mean_s).abs() < 1e-6, "the stages take {total_s} s, the latency is {mean_s} s");
}

#[test]
fn crash_during_a_sync_drops_the_write_and_the_client_retries() {
    let mut scenario = create_scenario(Vec::new());
    let WorkloadRow { time_us, depot, .. } = scenario.workload[100];
    let crash = create_fault(FaultKind::Crash, &[depot], 0, 60);
    scenario.faults.push(Fault { at_us: time_us + 9_000, ..crash });
    let run = play_checked(&scenario);
    assert!(run.record.entries[100].accepted_us > Some(60 * SECOND_US));
    assert!(run.record.entries.iter().all(|entry| entry.commit_us.is_some()));
}

#[test]
fn wipe_and_rollback_restart_from_an_earlier_height() {
    let rollback = FaultKind::Rollback { snapshot_at_us: 40 * SECOND_US };
    let scenario =
        create_scenario(vec![create_fault(FaultKind::Wipe, &[1], 80, 90), create_fault(rollback, &[2], 80, 90)]);
    let record = play_checked(&scenario).record;
    let get_restart_height =
        |node| get_heights(&record, node).windows(2).find(|pair| pair[1] < pair[0]).map(|pair| pair[1]);
    let snapshot_commit = record.commits.iter().rfind(|commit| commit.node == 2 && commit.time_us < 40 * SECOND_US);
    assert_eq!(get_restart_height(0), None);
    assert_eq!(get_restart_height(1), Some(1));
    assert_eq!(get_restart_height(2), Some(snapshot_commit.unwrap().height));
}

#[test]
fn retry_of_an_entry_whose_disk_was_lost_is_answered_unknown() {
    let mut scenario = create_scenario(Vec::new());
    let (depot, commit_us) =
        (scenario.workload[100].depot, play_checked(&scenario).record.entries[100].commit_us.unwrap());
    // The cluster has committed the entry, and its node is still syncing that commit.
    scenario.faults.push(Fault { at_us: commit_us - 1, ..create_fault(FaultKind::Wipe, &[depot], 0, 70) });
    let run = play_checked(&scenario);
    assert!(run.unknown_rows.contains(&100));
    assert_eq!(run.record.entries[100].commit_us, None);
}

#[test]
fn proposer_is_the_leader_at_the_start_of_the_fault() {
    let pause = Fault { nodes: FaultNodes::Proposer, ..create_fault(FaultKind::Pause, &[], 60, 90) };
    let scenario = create_scenario(vec![pause]);
    let mut simulation = Simulation::new(&scenario, &Settings::default()).unwrap();
    simulation.run_until(60 * SECOND_US - 1);
    let leader = simulation.get_status(0).unwrap().0.leader.unwrap();
    let record = simulation.finish().record;
    assert_eq!(record.metadata.fault_nodes, [[leader]]);
    assert_eq!(check_record(&scenario, &record), [""; 0]);
}

#[test]
fn babbler_sends_only_64_byte_frames_at_its_share() {
    let babble = FaultKind::Babble { airtime_share: 0.05, victims: Vec::new(), period_us: None };
    let record = play_checked(&create_scenario(vec![create_fault(babble, &[3], 0, 240)])).record;
    let frames: Vec<_> = record.frames.iter().filter(|frame| frame.sender == 3).collect();
    assert!(frames.iter().all(|frame| frame.payload_bytes == 64));
    // 5% of 240 s is 1000 frames of 12 ms, with a standard deviation of 32.
    assert!((900..1100).contains(&frames.len()), "{} frames", frames.len());
}
