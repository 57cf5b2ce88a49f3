//! `slotledger cluster`.

mod run;
mod up;

use slotledger_cluster::Cluster;

use crate::output::print_line;

/// Run many nodes and the medium on this machine
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Up(up::Arguments),
    Run(run::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Up(arguments) => up::run(arguments),
        Action::Run(arguments) => run::run(arguments),
    }
}

/// Prints a link that signs in to depot 0's console, and where the other nodes' addresses are.
pub fn print_addresses(cluster: &Cluster) -> anyhow::Result<()> {
    let node = &cluster.manifest().nodes[0];
    print_line(format!("Console of depot 0: {}/#token={}", node.url, node.token))?;
    print_line(format!("All URLs and tokens: {}", cluster.get_manifest_path().display()))
}
