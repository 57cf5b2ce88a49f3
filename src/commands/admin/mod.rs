//! `slotledger admin`.

mod approve;
mod documents;
mod messages;
mod pending;
mod preconditions;
mod propose;
mod publish;
mod sign;
mod status;
mod submit;

pub use propose::write_proposals;

/// Change the catalog, the register or the committee, with the signatures of enough officers
///
/// Someone runs `propose` and `publish`, and each officer runs `approve` at any node. Officers who cannot reach a node
/// run `sign` on a copy of the file instead, and any depot then runs `submit`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Propose(propose::Arguments),
    Publish(publish::Arguments),
    Pending(pending::Arguments),
    Approve(approve::Arguments),
    Withdraw(publish::WithdrawArguments),
    Show(sign::ShowArguments),
    Sign(sign::Arguments),
    Submit(submit::Arguments),
    Status(status::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Propose(arguments) => propose::run(arguments),
        Command::Publish(arguments) => publish::run(arguments),
        Command::Pending(arguments) => pending::run(arguments),
        Command::Approve(arguments) => approve::run(arguments),
        Command::Withdraw(arguments) => publish::withdraw_proposal(arguments),
        Command::Show(arguments) => sign::show_proposals(arguments),
        Command::Sign(arguments) => sign::run(arguments),
        Command::Submit(arguments) => submit::run(arguments),
        Command::Status(arguments) => status::run(arguments),
    }
}
