//! `slotledger genesis`.

mod create;
mod join;

/// Start a ledger from public keys, or configure a depot's node for one
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Create(create::Arguments),
    Join(join::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Create(arguments) => create::run(arguments),
        Action::Join(arguments) => join::run(arguments),
    }
}
