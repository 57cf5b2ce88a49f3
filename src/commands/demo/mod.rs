//! `slotledger demo`.

mod progress;
mod summary;
mod time_scale;

use std::time::Duration;
use std::{env, thread};

use anyhow::ensure;
use slotledger_cluster::{Cluster, ClusterDirectory, ClusterOptions, Traffic};
use slotledger_ledger::Catalog;
use slotledger_scenario::{LoadPhase, SECOND_US, Scenario, TrafficShape, WorkloadRow, generate_workload};

use self::progress::Progress;
use self::time_scale::{choose_time_scale, measure_verification_time};
use crate::commands::cluster::print_addresses;
use crate::output::{print_diagnostic, print_line};
use crate::shutdown::ShutdownSignal;

/// The channel time that the nodes get to become ready, and that the last entry gets to commit.
const PHASE_TIMEOUT_US: i64 = 180 * SECOND_US;
/// The first depots are the coordinators: this many, but at most half.
const COORDINATOR_COUNT: u16 = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Run a cluster in a temporary directory, with generated traffic and live progress
#[derive(clap::Args)]
pub struct Arguments {
    /// The number of depots, each with its own process
    #[arg(long = "nodes", value_name = "COUNT", default_value_t = 150)]
    node_count: usize,
    /// Entries per second over all depots
    #[arg(long, value_name = "RATE", default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=200))]
    rate_per_s: u32,
    /// The channel time for which entries are submitted
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=3600))]
    duration_s: u32,
    /// The share of frames that each receiver loses
    #[arg(long, default_value_t = 0.3)]
    loss: f64,
    /// Channel time per wall time [default: the highest that this machine sustains, at most 1]
    #[arg(long, value_name = "SCALE")]
    time_scale: Option<f64>,
    /// The medium's UDP port; node i serves HTTP on PORT + 1 + i. 0 selects free ports
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    base_port: u16,
    /// After the summary, keep the cluster and its consoles running until Ctrl-C
    #[arg(long)]
    keep_running: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let shutdown = ShutdownSignal::register()?;
    let Arguments { node_count, loss, rate_per_s, duration_s, .. } = arguments;
    let temporary_directory = tempfile::Builder::new().prefix("slotledger-demo-").tempdir()?;
    let coordinators = Vec::from_iter((0..COORDINATOR_COUNT).take(node_count / 2));
    let directory =
        ClusterDirectory::create(temporary_directory.path(), node_count, Catalog::create_sample(), &coordinators)?;
    let core_count = thread::available_parallelism()?.get();
    let time_scale = arguments
        .time_scale
        .unwrap_or_else(|| choose_time_scale(core_count, node_count, measure_verification_time(core_count)));
    print_line(format!(
        "Starting {node_count} node processes on a 50 kbit/s channel that loses {:.0}% of frames.",
        loss * 100.0
    ))?;
    print_line(format!(
        "Using time scale {time_scale} on {core_count} cores: a second of channel time takes {:.1} s. All times below are channel time.",
        1.0 / time_scale
    ))?;
    let options =
        ClusterOptions { base_port: arguments.base_port, ..ClusterOptions::new(env::current_exe()?, loss, time_scale) };
    let mut cluster = shutdown.attribute_error(Cluster::start(directory, &options))?;
    print_addresses(&cluster)?;

    let mut progress = Progress::new(&cluster)?;
    let deadline_us = cluster.medium().get_time_us() + PHASE_TIMEOUT_US;
    if poll_until(&mut cluster, &shutdown, deadline_us, |cluster| progress.show_startup(cluster))? {
        let from_s = (cluster.medium().get_time_us() / SECOND_US + 1) as u32;
        let phase = LoadPhase { from_s, until_s: from_s + duration_s, rate_per_s: rate_per_s.into() };
        let workload = generate_traffic(node_count, phase);
        progress.print_event(
            &cluster,
            &format!("all nodes are ready; submitting {rate_per_s} entries/s for {duration_s} s"),
        )?;
        let traffic = Traffic::start(&cluster, &workload)?;
        let deadline_us = i64::from(phase.until_s) * SECOND_US + PHASE_TIMEOUT_US;
        poll_until(&mut cluster, &shutdown, deadline_us, |cluster| {
            progress.show_traffic(cluster, &traffic.get_entries()?)
        })?;
        drop(progress);
        summary::print_summary(&cluster, &workload, &traffic.get_entries()?)?;
    }
    if arguments.keep_running && !shutdown.is_received() {
        print_line("\nThe cluster keeps running until Ctrl-C.")?;
        while !shutdown.is_received() {
            thread::sleep(POLL_INTERVAL);
        }
    }
    cluster.stop()
}

/// Generates counter traffic over the sample catalog's items that need no lot.
fn generate_traffic(node_count: usize, phase: LoadPhase) -> Vec<WorkloadRow> {
    let scenario = Scenario {
        node_count,
        duration_us: i64::from(phase.until_s) * SECOND_US,
        coordinators: Vec::new(),
        items: Catalog::create_sample().items.into_iter().filter(|item| !item.is_lot_tracked).collect(),
        medium: Default::default(),
        radio: Default::default(),
        host: Default::default(),
        faults: Vec::new(),
        workload: Vec::new(),
    };
    generate_workload(&scenario, &[phase], TrafficShape::COUNTER, &mut rand::rng())
}

/// Calls `is_done` until it returns true, which is the result, or until Ctrl-C. Fails at `deadline_us`.
fn poll_until(
    cluster: &mut Cluster,
    shutdown: &ShutdownSignal,
    deadline_us: i64,
    mut is_done: impl FnMut(&Cluster) -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    while !shutdown.is_received() {
        if is_done(cluster)? {
            return Ok(true);
        }
        cluster.poll_exits()?.iter().filter(|_| !shutdown.is_received()).for_each(print_diagnostic);
        let late_frame_count = cluster.medium().get_statistics().late_frame_count;
        ensure!(
            cluster.medium().get_time_us() < deadline_us,
            "timed out; {late_frame_count} frames reached the medium too late, which a lower --time-scale prevents"
        );
        thread::sleep(POLL_INTERVAL);
    }
    Ok(false)
}
