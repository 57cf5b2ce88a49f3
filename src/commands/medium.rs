//! `slotledger medium`.

use std::path::PathBuf;

use slotledger_ceremony::files::read_toml;
use slotledger_medium::{MediumConfig, MediumServer};

use crate::output::print_diagnostic;

/// Run the simulated radio channel behind a UDP socket
#[derive(clap::Args)]
pub struct Arguments {
    /// The medium's TOML configuration file
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut config: MediumConfig = read_toml(&arguments.config_path)?;
    config.frame_log = config.frame_log.map(|path| arguments.config_path.with_file_name("").join(path));
    let server = MediumServer::start(&config)?;
    print_diagnostic(format!("medium for {} nodes listening on UDP {}", config.node_count, server.local_address()));
    Ok(server.wait()?)
}
