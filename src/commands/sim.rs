//! `slotledger sim`: playing a scenario on a virtual clock.

use std::path::PathBuf;

use anyhow::{Context, bail};
use slotledger_core_api::Options;
use slotledger_scenario::{Figures, Scenario, Selection};
use slotledger_sim::{Settings, simulate};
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
    /// Print run.json instead of a summary.
    #[arg(long)]
    json: bool,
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
    let run = simulate(&scenario, &settings)?;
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
