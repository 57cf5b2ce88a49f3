//! `slotledger node`.

use std::io;
use std::path::PathBuf;

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex};
use slotledger_medium::UdpConnector;
use slotledger_node::{Config, check_files, configure_allocator};
use slotledger_radio::RadioConnector;
use slotledger_sx1262::Sx1262Connector;
use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

const LOG_BUFFER_LINES: usize = 4096;

/// Run one depot's node until SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Only check the configuration and the files that it names, without the data directory or the radio
    #[arg(long)]
    check: bool,
}

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's TOML configuration file
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
    /// The most verbose level of the JSON log on standard error: error, warn, info, debug or trace
    #[arg(long, env = "SLOTLEDGER_LOG", value_name = "LEVEL", default_value = "info")]
    log_level: Level,
    /// In the state disks_lost only: vote although this node lost its disk. HEIGHT must be the greatest height that any
    /// depot or archive has. The node first awaits every depot that --absent does not name
    #[arg(long, value_name = "HEIGHT")]
    resume_height: Option<u64>,
    /// The indexes of depots that `status` says this node waits for, and that cannot be started. Naming one that has a
    /// later block than this node can fork the ledger
    #[arg(long = "absent", value_name = "INDEX", num_args = 1.., value_delimiter = ',')]
    #[arg(value_parser = clap::value_parser!(NodeIndex).range(..MAX_NODE_COUNT as i64))]
    absent_depots: Vec<NodeIndex>,
}

impl NodeArguments {
    /// Dropping the guard flushes the log.
    pub fn load_config_and_start_log(&self) -> anyhow::Result<(Config, WorkerGuard)> {
        // The log has a thread, which would get a heap of its own.
        configure_allocator();
        let mut config = Config::load(&self.config_path)?;
        config.options.resume_height = self.resume_height.or(config.options.resume_height);
        config.options.absent = config.options.absent.union(&self.absent_depots.iter().copied().collect());
        // The core logs while it holds its mutex, so a blocked stream must drop lines instead of delaying frames.
        let (writer, guard) = NonBlockingBuilder::default().buffered_lines_limit(LOG_BUFFER_LINES).finish(io::stderr());
        tracing_subscriber::fmt()
            .json()
            .flatten_event(true)
            .with_max_level(self.log_level)
            .with_writer(writer)
            // Reporting a failed write would panic on the same stream.
            .log_internal_errors(false)
            .init();
        Ok((config, guard))
    }
}

pub fn create_medium_connector(config: &Config) -> Option<UdpConnector> {
    config.medium_address.as_ref().map(|address| UdpConnector::new(address, config.index, config.radio))
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (config, _log_guard) = arguments.node.load_config_and_start_log()?;
    if arguments.check {
        return Ok(check_files(&config)?);
    }
    let medium = create_medium_connector(&config).map(|medium| Box::new(medium) as Box<dyn RadioConnector>);
    let connector = match config.sx1262.clone() {
        Some(sx1262) => Box::new(Sx1262Connector::new(sx1262, config.radio, medium)),
        None => medium.expect("a valid configuration has a radio"),
    };
    Ok(slotledger_node::run(config, &*connector)?)
}
