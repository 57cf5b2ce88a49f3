//! `slotledger self-test`.

use std::path::PathBuf;

use anyhow::Context;
use slotledger_node::Config;
use slotledger_sx1262::{Measurement, measure_host};

use crate::output::{print_json, print_table};

/// Check the SX1262's wiring, and measure whether this host keeps the [radio] table
///
/// It transmits nothing. Stop the node first, which runs the same test at each start.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's TOML configuration file
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
    /// Print the measurements as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config_path)?;
    let sx1262 = config.sx1262.with_context(|| format!("{} has no [sx1262] table", arguments.config_path.display()))?;
    let report = measure_host(&sx1262, config.radio)?;
    if arguments.json {
        print_json(&report)?;
    } else {
        let rows = report.measurements.map(|Measurement { name, measured_us, limit_us }| {
            [name.to_owned(), measured_us.to_string(), limit_us.to_string()]
        });
        print_table([["", "measured", "limit"].map(String::from)].into_iter().chain(rows))?;
    }
    Ok(report.check_limits()?)
}
