//! `slotledger cluster up`.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use slotledger_cluster::{Cluster, ClusterDirectory, ClusterOptions};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Catalog;

use crate::output::{print_diagnostic, print_line};
use crate::shutdown::ShutdownSignal;

const DEFAULT_NODE_COUNT: usize = 150;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Start the medium and one process per node, and stop them on Ctrl-C or SIGTERM
///
/// Writes DIR/cluster.json, with each node's URL, tokens and command, once every port is open. A node that dies is
/// reported and not restarted.
#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's directory; keys and a genesis with a sample catalog are created if it is new
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// The number of nodes of a new cluster [default: 150]
    #[arg(long = "nodes", value_name = "COUNT")]
    node_count: Option<usize>,
    /// The indexes of a new cluster's coordinators, which lead in turn [default: none, so elections are open]
    #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
    coordinators: Vec<NodeIndex>,
    /// The medium's UDP port; node i serves HTTP on PORT + 1 + i. 0 selects free ports
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    base_port: u16,
    /// The share of frames that each receiver loses
    #[arg(long, default_value_t = 0.3)]
    loss: f64,
    /// Channel time per wall time; lower it on a machine with few cores
    #[arg(long, value_name = "SCALE", default_value_t = 1.0)]
    time_scale: f64,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let shutdown = ShutdownSignal::register()?;
    let path = &arguments.data_directory;
    let directory = match ClusterDirectory::open(path)? {
        Some(directory) => directory,
        None => ClusterDirectory::create(
            path,
            arguments.node_count.unwrap_or(DEFAULT_NODE_COUNT),
            Catalog::create_sample(),
            &arguments.coordinators,
        )?,
    };
    let node_count = directory.node_count();
    ensure!(
        arguments.node_count.is_none_or(|requested_count| requested_count == node_count),
        "{} holds a cluster of {node_count} nodes; omit --nodes or use a new directory",
        path.display()
    );
    ensure!(
        arguments.coordinators.is_empty() || arguments.coordinators == directory.genesis().parameters().coordinators,
        "{} holds a cluster with other coordinators; omit --coordinators or use a new directory",
        path.display()
    );
    let mut options = ClusterOptions::new(std::env::current_exe()?, arguments.loss, arguments.time_scale);
    options.base_port = arguments.base_port;
    let mut cluster = shutdown.attribute_error(Cluster::start(directory, &options))?;
    print_line(format!("{node_count} nodes are listening. Ctrl-C stops them."))?;
    super::print_addresses(&cluster)?;
    loop {
        let exits = cluster.poll_exits()?;
        // A terminal sends Ctrl-C to the nodes too, and those exits are not worth reporting.
        if shutdown.is_received() {
            return cluster.stop();
        }
        exits.iter().for_each(print_diagnostic);
        thread::sleep(POLL_INTERVAL);
    }
}
