//! The subcommands. The doc comment of each `Arguments` type is its help text.

mod balance;
mod cluster;
mod completions;
mod demo;
mod genesis;
mod keygen;
mod medium;
mod node;
mod scenario;
mod search;
mod sim;
mod status;
mod submit;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
    Cluster(cluster::Arguments),
    Node(node::Arguments),
    Medium(medium::Arguments),
    Keygen(keygen::Arguments),
    Genesis(genesis::Arguments),
    Submit(submit::Arguments),
    Balance(balance::Arguments),
    Status(status::Arguments),
    Sim(sim::Arguments),
    Search(search::Arguments),
    Scenario(scenario::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            Self::Medium(arguments) => medium::run(arguments),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Genesis(arguments) => genesis::run(arguments),
            Self::Submit(arguments) => submit::run(arguments),
            Self::Balance(arguments) => balance::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Sim(arguments) => sim::run(arguments),
            Self::Search(arguments) => search::run(arguments),
            Self::Scenario(arguments) => scenario::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
