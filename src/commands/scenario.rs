//! `slotledger scenario`: generating scenarios and checking run records.

use std::path::PathBuf;

use anyhow::ensure;
use slotledger_scenario::{Figures, Level, Limits, RunRecord, Scenario, Template};

use crate::output::{print_json, print_line, print_table};

/// A failed check prints at most this many failures, unless `--json` is given.
const MAX_PRINTED_FAILURE_COUNT: usize = 20;

/// Generate a scenario from a template, or check a run record.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write scenario.toml, workload.csv and limits.json for a template in scenarios/.
    Generate {
        /// The template file.
        template: PathBuf,
        /// The directory for the three files.
        #[arg(long = "output", value_name = "DIR")]
        output_directory: PathBuf,
        /// The seed that draws the faulty nodes and the workload.
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Check a run record against its scenario, and against the limits.json beside that, if any.
    Check {
        /// The scenario file.
        scenario: PathBuf,
        /// The directory that `sim` or `cluster run` wrote.
        record_directory: PathBuf,
        /// What to check. Each level includes the ones before it.
        #[arg(long, value_enum, default_value_t = Level::Promise)]
        level: Level,
        /// Print the figures and failures as JSON.
        #[arg(long)]
        json: bool,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Generate { template, output_directory, seed } => {
            let (scenario, limits) = Template::load(&template)?.generate(seed)?;
            Ok(limits.write(&scenario.write(&output_directory)?)?)
        }
        Action::Check { scenario: scenario_path, record_directory, level, json } => {
            let (scenario, record) = (Scenario::load(&scenario_path)?, RunRecord::load(&record_directory)?);
            let (figures, failures) = Limits::load(&scenario_path)?.check(&scenario, &record, level);
            if json {
                print_json(&serde_json::json!({ "figures": figures, "failures": failures }))?;
            } else {
                print_figures(&figures)?;
                for failure in failures.iter().take(MAX_PRINTED_FAILURE_COUNT) {
                    print_line(format!("FAIL {failure}"))?;
                }
            }
            ensure!(failures.is_empty(), "the record has {} failures", failures.len());
            Ok(())
        }
    }
}

/// Prints the headline figures of a run.
pub fn print_figures(figures: &Figures) -> anyhow::Result<()> {
    let Figures { entry_count, late_count, latency_s, channel_use, max_duty_cycle, .. } = figures;
    let rows = [
        ("entries", format!("{entry_count}, of which {late_count} took over three rotations or never committed")),
        ("latency", format!("p50 {:.1} s, p99 {:.1} s, max {:.1} s", latency_s.p50, latency_s.p99, latency_s.max)),
        ("from acceptance", format!("max {:.1} s", figures.accepted_max_s)),
        ("throughput", format!("{:.1} entries/s, longest stall {:.1} s", figures.committed_per_s, figures.max_stall_s)),
        ("airtime", format!("{:.1}% in all, at most {:.2}% per node", channel_use * 100.0, max_duty_cycle * 100.0)),
    ];
    print_table(rows.map(|(name, value)| [name.to_owned(), value]))
}
