//! `slotledger cluster run`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use slotledger_cluster::{ClusterDirectory, ClusterOptions, play_scenario};
use slotledger_scenario::{Figures, Limits, SECOND_US, Scenario};

use crate::commands::scenario::print_figures;
use crate::output::print_json;
use crate::shutdown::ShutdownSignal;

/// Play a scenario on real processes, through HTTP, with real signals and disks, and write a run record
#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    /// The directory for the run record; the nodes' disks are under it during the run
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// The seed of the medium's terrain, clocks and losses
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Channel time per wall time; lower it on a machine with few cores
    #[arg(long, value_name = "SCALE", default_value_t = 1.0)]
    time_scale: f64,
    /// The medium's UDP port; node i serves HTTP on PORT + 1 + i. 0 selects free ports
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    base_port: u16,
    /// Run the SX1262 driver on a model of the chip; its self-test must accept the scenario's [radio] table
    #[arg(long = "sx1262")]
    has_sx1262: bool,
    /// Keep the nodes' keys, disks and logs in a directory cluster-* under the output directory
    #[arg(long)]
    keep_data: bool,
    /// Print the content of run.json
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let shutdown = ShutdownSignal::register()?;
    let (scenario, limits) = (Scenario::load(&arguments.scenario)?, Limits::load(&arguments.scenario)?);
    let output_directory = &arguments.output_directory;
    // The system's temporary directory may be in memory, where a sync costs nothing.
    let work_directory = fs::create_dir_all(output_directory)
        .and_then(|()| {
            tempfile::Builder::new()
                .prefix("cluster-")
                .disable_cleanup(arguments.keep_data)
                .tempdir_in(output_directory)
        })
        .with_context(|| format!("cannot write to the output directory {}", output_directory.display()))?;
    let directory = ClusterDirectory::create(
        work_directory.path(),
        scenario.node_count,
        scenario.create_catalog(),
        &scenario.coordinators,
    )?;
    let options = ClusterOptions {
        program: std::env::current_exe()?,
        base_port: arguments.base_port,
        channel: scenario.medium,
        radio: scenario.radio,
        sx1262_model: arguments.has_sx1262.then(Default::default),
        seed: arguments.seed,
        time_scale: arguments.time_scale,
        spare_radio_count: 0,
        is_recorded: true,
    };
    let style = ProgressStyle::with_template("{bar:30} {pos}/{len} s of channel time, {msg}")?;
    let progress_bar = ProgressBar::new((scenario.duration_us / SECOND_US) as u64).with_style(style);
    let result = play_scenario(&scenario, &directory, &options, |now_us, entries| {
        ensure!(!shutdown.is_received(), "interrupted");
        let committed_count = entries.iter().filter(|entry| entry.commit_us.is_some()).count();
        progress_bar.set_position((now_us / SECOND_US) as u64);
        progress_bar.set_message(format!("{committed_count} of {} entries committed", entries.len()));
        Ok(())
    });
    progress_bar.finish_and_clear();
    let mut record = shutdown.attribute_error(result)?;
    let figures = Figures::compute(&scenario, &record, &limits.selection);
    record.metadata.extra.insert("figures".to_owned(), serde_json::to_value(&figures)?);
    record.write(output_directory)?;
    if arguments.json { print_json(&record.metadata) } else { print_figures(&figures) }
}
