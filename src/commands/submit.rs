//! `slotledger submit`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use serde::Serialize;
use slotledger_client::{EntryReply, EntryStatus};

use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// Submit one entry and wait for its commit
///
/// Fails unless the entry is committed and applied, or accepted with --no-wait.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    entry: EntryArguments,
    /// The entry's name; submitting the same id again never applies the entry twice [default: random]
    #[arg(long)]
    id: Option<String>,
    /// Return once the entry is on the node's disk, before it commits
    #[arg(long)]
    no_wait: bool,
    /// Stop retrying and waiting after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout_s: u32,
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args, Serialize)]
struct EntryArguments {
    /// receive, issue, transfer, confirm or write_off
    kind: String,
    /// The item's code in the catalog
    item: String,
    /// The quantity in the item's base unit
    quantity: u64,
    /// The household that receives an issue
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    household: Option<slotledger_ledger::Card>,
    /// The other depot of a transfer or confirm
    #[arg(long, value_name = "DEPOT")]
    #[serde(skip_serializing_if = "Option::is_none")]
    counterparty: Option<u16>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let id = arguments.id.unwrap_or_else(|| hex::encode(rand::random::<[u8; 8]>()));
    let deadline = Instant::now() + Duration::from_secs(arguments.timeout_s.into());
    let result = if arguments.no_wait {
        client.retry_until(deadline, |client| client.submit_entry(&id, &arguments.entry, 0))
    } else {
        client.commit_entry(&id, &arguments.entry, deadline)
    };
    let retry_hint = format!("entry is not confirmed; repeat the command with --id {id:?} to learn its outcome");
    let reply = match result {
        Err(error) if error.get_retry_delay().is_some() => Err(error).context(retry_hint.clone())?,
        result => result?,
    };
    if arguments.json { print_json(&reply) } else { print_line(format_reply(&reply)) }?;
    match reply.status {
        EntryStatus::Pending if !arguments.no_wait => bail!(retry_hint),
        EntryStatus::Unknown => bail!("the node lost its disk and cannot tell whether entry {id:?} was recorded"),
        EntryStatus::Committed if !reply.is_applied() => {
            bail!("entry rejected: {}", reply.verdict.reason.unwrap_or_default())
        }
        _ => Ok(()),
    }
}

fn format_reply(reply: &EntryReply) -> String {
    match (&reply.verdict.outcome, reply.height, reply.index) {
        (Some(outcome), Some(height), Some(index)) => {
            format!("{}: {outcome} at height {height}, index {index}", reply.id)
        }
        _ if reply.status == EntryStatus::Unknown => format!("{}: unknown", reply.id),
        _ => format!("{}: pending", reply.id),
    }
}
