//! `slotledger admin`.

mod documents;
mod preconditions;
mod propose;
mod sign;
mod status;
mod submit;

pub use propose::write_proposals;

/// Change the catalog, the register or the committee, with the signatures of enough officers
///
/// A coordinator runs `propose`, each officer runs `sign` on their own machine, and any depot runs `submit`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Propose(propose::Arguments),
    Show(sign::ShowArguments),
    Sign(sign::Arguments),
    Submit(submit::Arguments),
    Status(status::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Propose(arguments) => propose::run(arguments),
        Command::Show(arguments) => sign::show_proposals(arguments),
        Command::Sign(arguments) => sign::run(arguments),
        Command::Submit(arguments) => submit::run(arguments),
        Command::Status(arguments) => status::run(arguments),
    }
}
