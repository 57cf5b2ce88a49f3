//! `slotledger release`.

mod host;
mod prepare;
mod verify;

use serde_json::{Value, json};
use slotledger_release::Release;

use crate::output::{print_json, print_line};

/// Sign a release, and install it so that it takes over at a stated time
///
/// The organizer runs `create` on a directory with the executables, and enough officers run `sign` on it. At each depot a
/// technician then runs `install` as root, days ahead if need be.
#[derive(clap::Args)]
pub struct Arguments {
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Create(prepare::CreateArguments),
    Sign(prepare::SignArguments),
    Verify(verify::Arguments),
    Install(host::InstallArguments),
    /// Show the release that this host has staged; fails if it would not take over
    Status(host::HostArguments),
    /// Remove the staged release from this host
    Cancel(host::HostArguments),
    /// Wait for the takeover time, install the staged executable and restart the node. The unit that `install` writes runs it
    #[command(hide = true)]
    TakeOver(host::HostArguments),
    /// Record the node's ledger where its user cannot change it, unless one is recorded. The node's unit runs it as root
    #[command(hide = true)]
    RecordChain(host::RecordChainArguments),
}

/// What a subcommand prints.
struct Report {
    release: Option<Release>,
    /// `created`, `signed`, `verified`, `staged`, `not_staged` or `installed`.
    state: &'static str,
    explanation: String,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Report { release, state, explanation } = match arguments.command {
        Command::Create(arguments) => prepare::create_release(arguments),
        Command::Sign(arguments) => prepare::sign_release(&arguments),
        Command::Verify(arguments) => verify::run(&arguments),
        Command::Install(arguments) => host::install_release(&arguments),
        Command::Status(arguments) => host::get_status(&arguments),
        Command::Cancel(arguments) => host::cancel_release(&arguments),
        Command::TakeOver(arguments) => host::wait_for_takeover(&arguments),
        Command::RecordChain(arguments) => return host::record_chain(&arguments),
    }?;
    if arguments.json {
        let fingerprint = release.as_ref().map(|release| release.compute_fingerprint().to_string());
        let manifest = release.as_ref().map_or(Value::Null, |release| json!(release.manifest()));
        return print_json(
            &json!({"state": state, "explanation": explanation, "fingerprint": fingerprint, "release": manifest}),
        );
    }
    release.iter().try_for_each(|release| print_line(describe_release(release)))?;
    print_line(explanation)
}

fn describe_release(release: &Release) -> String {
    let manifest = release.manifest();
    let hashes =
        manifest.sha256.iter().map(|(name, hash)| format!("\n{}  {}", hash.escape_debug(), name.escape_debug()));
    format!(
        "release {} with takeover at {}\nchain {}\ncreated at {}{}\nrelease fingerprint {}",
        manifest.version,
        manifest.takeover_time,
        hex::encode(manifest.chain_id),
        manifest.created_at.format("%F %T %:z"),
        String::from_iter(hashes),
        release.compute_fingerprint()
    )
}
