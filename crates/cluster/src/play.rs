//! Plays a scenario on real processes.

use std::thread;
use std::time::{Duration, Instant};

use serde_json::json;
use slotledger_scenario::{EntryRow, Mode, RunMetadata, RunRecord, Scenario};

use crate::clock::ChannelClock;
use crate::faults::FaultSchedule;
use crate::record::{fetch_ledger, read_commits, read_frames};
use crate::{Cluster, ClusterDirectory, ClusterOptions, NodeUsage, Traffic};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// Plays `scenario` on the new cluster in `directory` and returns its record.
///
/// `options.is_recorded` must be set. `report_progress` gets the channel time and the clients' results about twice a
/// second; an error from it ends the run, and so does a node that exits by itself.
pub fn play_scenario(
    scenario: &Scenario,
    directory: &ClusterDirectory,
    options: &ClusterOptions,
    mut report_progress: impl FnMut(i64, &[EntryRow]) -> anyhow::Result<()>,
) -> anyhow::Result<RunRecord> {
    let mut cluster = Cluster::start_medium(directory.clone(), options)?;
    let mut schedule = FaultSchedule::new(&scenario.faults, &mut cluster)?;
    let clock = ChannelClock::new(&cluster)?;
    schedule.apply_events(&mut cluster, 0)?;
    let traffic = Traffic::start(&cluster, &scenario.workload)?;
    while let now_us = clock.get_time_us()
        && now_us < scenario.duration_us
    {
        cluster.ensure_no_exits()?;
        schedule.apply_events(&mut cluster, now_us)?;
        report_progress(now_us, &traffic.get_entries()?)?;
        let next_event_us = schedule.next_event_us().unwrap_or(i64::MAX).min(scenario.duration_us);
        thread::sleep(
            clock.get_instant(next_event_us).saturating_duration_since(Instant::now()).min(PROGRESS_INTERVAL),
        );
    }
    let entries = traffic.get_entries()?;
    drop(traffic);

    let extra = [
        ("time_scale", json!(options.time_scale)),
        ("medium", json!(cluster.medium().get_statistics())),
        ("node_usage", json!(NodeUsage::measure(&cluster))),
    ];
    let metadata = RunMetadata {
        mode: Mode::Cluster,
        seed: options.seed,
        node_count: scenario.node_count,
        quorum: directory.quorum(),
        slot_us: slotledger_consensus::timing::SLOT_US,
        fault_nodes: schedule.into_fault_nodes(),
        extra: extra.into_iter().map(|(key, value)| (key.to_owned(), value)).collect(),
    };
    let mut record = RunRecord { metadata, entries, ledger: vec![], balances: vec![], commits: vec![], frames: vec![] };
    let hostile_nodes = record.get_fault_nodes(scenario, |fault| fault.kind.is_hostile());
    (record.ledger, record.balances) = fetch_ledger(&cluster, &hostile_nodes)?;
    cluster.stop()?;
    record.commits = read_commits(directory, clock)?;
    record.frames = read_frames(directory)?;
    record.frames.retain(|frame| frame.start_us < scenario.duration_us);
    Ok(record)
}
