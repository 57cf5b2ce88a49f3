//! `slotledger hostile-node`.

use std::path::PathBuf;

use anyhow::Context;
use slotledger_cluster::HostileInterceptor;
use slotledger_node::{Server, wait_for_signal};

/// Run a node that a scenario can make hostile; only `cluster run` starts it
#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    #[command(flatten)]
    node: super::node::NodeArguments,
    /// The JSON file that names the node's current fault
    #[arg(long = "fault", value_name = "FILE")]
    assignment_path: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (config, _log_guard) = arguments.node.load_config_and_start_log()?;
    let connector = super::node::create_medium_connector(&config).context("a hostile node needs medium_address")?;
    let interceptor = HostileInterceptor::new(config.clone(), connector.clone(), arguments.assignment_path)?;
    Ok(Server::open(config)?.run_until(&connector, Box::new(interceptor), wait_for_signal())?)
}
