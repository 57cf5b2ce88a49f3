//! `slotledger sim`: playing a scenario on a virtual clock.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use slotledger_core_api::Options;
use slotledger_medium::{LossModel, MeasuredLink, read_measured_links};
use slotledger_scenario::{Figures, Scenario, Selection};
use slotledger_sim::{Settings, Simulation};
use tracing_subscriber::EnvFilter;

use super::scenario::print_figures;
use crate::output::print_json;

/// Play a scenario in one process on a virtual clock, and write a run record.
///
/// The same seed gives the same record, byte for byte. RUST_LOG selects logs: `debug` for all nodes, or
/// `[node{index=3}]=debug` for one.
#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario file.
    scenario: PathBuf,
    /// The directory for the run record.
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// The seed of the keys, the channel and the nodes' randomness.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Replace BLS with a fast, forgeable scheme whose signatures have the same size.
    #[arg(long)]
    stand_in_signatures: bool,
    /// Set one of the protocol's design switches at every node, as in `checkpoint_interval_blocks=64`.
    #[arg(long = "option", value_name = "NAME=VALUE")]
    options: Vec<String>,
    /// Replace the losses of the scenario's links with those that `survey --output` has written.
    #[arg(long = "links", value_name = "FILE")]
    links_path: Option<PathBuf>,
    /// Print run.json instead of a summary.
    #[arg(long)]
    json: bool,
}

fn load_links(path: &Path, scenario: &Scenario) -> anyhow::Result<Vec<MeasuredLink>> {
    ensure!(scenario.medium.loss_model != LossModel::Common, "the loss_model common has no loss for each link");
    read_measured_links(File::open(path)?, scenario.node_count).map_err(|cause| anyhow!(cause))
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    start_logging();
    let scenario = Scenario::load(&arguments.scenario)?;
    let options: Options = toml::from_str(&arguments.options.join("\n")).context("invalid --option")?;
    let settings = Settings {
        seed: arguments.seed,
        uses_stand_in_signatures: arguments.stand_in_signatures,
        options,
        ..Settings::default()
    };
    let mut simulation = Simulation::new(&scenario, &settings)?;
    if let Some(path) = &arguments.links_path {
        simulation.set_measured_links(
            &load_links(path, &scenario).with_context(|| format!("cannot play {}", path.display()))?,
        );
    }
    let run = simulation.finish();
    run.record.write(&arguments.output_directory)?;
    if let Some(violation) = run.violation {
        bail!("an invariant broke with seed {}: {violation}", arguments.seed);
    }
    if arguments.json {
        print_json(&run.record.metadata)
    } else {
        print_figures(&Figures::compute(&scenario, &run.record, &Selection::default()))
    }
}

/// Logs to standard error if RUST_LOG is set. Each line has its node and channel time instead of the wall time.
pub fn start_logging() {
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
        subscriber.without_time().with_target(false).with_ansi(false).init();
    }
}
