//! The subcommands. The doc comment of each `Arguments` type is its help text.

mod admin;
mod balance;
mod cluster;
mod completions;
mod demo;
mod export;
mod genesis;
mod hostile_node;
mod import;
mod keygen;
mod medium;
mod node;
mod report;
mod restore;
mod scenario;
mod search;
mod sim;
mod status;
mod submit;
mod verify;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
    Cluster(cluster::Arguments),
    Node(node::Arguments),
    #[command(hide = true)]
    HostileNode(hostile_node::Arguments),
    Medium(medium::Arguments),
    Keygen(keygen::Arguments),
    Genesis(genesis::Arguments),
    Submit(submit::Arguments),
    Balance(balance::Arguments),
    Status(status::Arguments),
    Sim(sim::Arguments),
    Search(search::Arguments),
    Import(import::Arguments),
    Export(export::Arguments),
    Report(report::Arguments),
    Verify(verify::Arguments),
    Restore(restore::Arguments),
    Admin(admin::Arguments),
    Scenario(scenario::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            Self::HostileNode(arguments) => hostile_node::run(arguments),
            Self::Medium(arguments) => medium::run(arguments),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Genesis(arguments) => genesis::run(arguments),
            Self::Submit(arguments) => submit::run(arguments),
            Self::Balance(arguments) => balance::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Sim(arguments) => sim::run(arguments),
            Self::Search(arguments) => search::run(arguments),
            Self::Import(arguments) => import::run(arguments),
            Self::Export(arguments) => export::run(arguments),
            Self::Report(arguments) => report::run(arguments),
            Self::Verify(arguments) => verify::run(arguments),
            Self::Restore(arguments) => restore::run(arguments),
            Self::Admin(arguments) => admin::run(arguments),
            Self::Scenario(arguments) => scenario::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
