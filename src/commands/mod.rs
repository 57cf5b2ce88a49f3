//! The subcommands. The doc comment of each `Arguments` type is its help text.

mod admin;
mod balance;
#[cfg(feature = "simulation")]
mod cluster;
mod completions;
mod date;
#[cfg(feature = "simulation")]
mod demo;
mod export;
mod export_archive;
mod export_movements;
mod export_register;
mod genesis;
#[cfg(feature = "simulation")]
mod hostile_node;
mod import;
mod keygen;
mod medium;
mod messages;
mod node;
mod offline_counter;
mod release;
mod report;
mod restore;
mod resupply;
#[cfg(feature = "simulation")]
mod scenario;
#[cfg(feature = "simulation")]
mod search;
mod self_test;
#[cfg(feature = "simulation")]
mod sim;
mod status;
mod stocktake;
mod submit;
mod survey;
mod token;
mod verify;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    #[cfg(feature = "simulation")]
    Demo(demo::Arguments),
    #[cfg(feature = "simulation")]
    Cluster(cluster::Arguments),
    Node(node::Arguments),
    #[command(hide = true)]
    #[cfg(feature = "simulation")]
    HostileNode(hostile_node::Arguments),
    Medium(medium::Arguments),
    SelfTest(self_test::Arguments),
    Keygen(keygen::Arguments),
    Genesis(genesis::Arguments),
    Token(token::Arguments),
    Submit(Box<submit::Arguments>),
    Balance(balance::Arguments),
    Resupply(resupply::Arguments),
    Messages(messages::Arguments),
    Stocktake(stocktake::Arguments),
    Date(date::Arguments),
    OfflineCounter(offline_counter::Arguments),
    Status(status::Arguments),
    Survey(survey::Arguments),
    #[cfg(feature = "simulation")]
    Sim(sim::Arguments),
    #[cfg(feature = "simulation")]
    Search(search::Arguments),
    Import(Box<import::Arguments>),
    Export(export::Arguments),
    Report(report::Arguments),
    Verify(verify::Arguments),
    Restore(restore::Arguments),
    Admin(admin::Arguments),
    Release(release::Arguments),
    #[cfg(feature = "simulation")]
    Scenario(scenario::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            #[cfg(feature = "simulation")]
            Self::Demo(arguments) => demo::run(arguments),
            #[cfg(feature = "simulation")]
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            #[cfg(feature = "simulation")]
            Self::HostileNode(arguments) => hostile_node::run(arguments),
            Self::Medium(arguments) => medium::run(arguments),
            Self::SelfTest(arguments) => self_test::run(arguments),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Genesis(arguments) => genesis::run(arguments),
            Self::Token(arguments) => token::run(arguments),
            Self::Submit(arguments) => submit::run(*arguments),
            Self::Date(arguments) => date::run(arguments),
            Self::OfflineCounter(arguments) => offline_counter::run(arguments),
            Self::Balance(arguments) => balance::run(arguments),
            Self::Resupply(arguments) => resupply::run(&arguments),
            Self::Messages(arguments) => messages::run(&arguments),
            Self::Stocktake(arguments) => stocktake::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Survey(arguments) => survey::run(arguments),
            #[cfg(feature = "simulation")]
            Self::Sim(arguments) => sim::run(arguments),
            #[cfg(feature = "simulation")]
            Self::Search(arguments) => search::run(arguments),
            Self::Import(arguments) => import::run(*arguments),
            Self::Export(arguments) => crate::output::restrict_output_file().and_then(|()| export::run(arguments)),
            Self::Report(arguments) => crate::output::restrict_output_file().and_then(|()| report::run(arguments)),
            Self::Verify(arguments) => verify::run(arguments),
            Self::Restore(arguments) => restore::run(arguments),
            Self::Admin(arguments) => admin::run(arguments),
            Self::Release(arguments) => release::run(arguments),
            #[cfg(feature = "simulation")]
            Self::Scenario(arguments) => scenario::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
