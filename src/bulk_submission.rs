//! Commits many entries in order, as fast as the node admits them.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use slotledger_client::{Client, EntryReply, EntryStatus};
use slotledger_ledger::EntryRequest;

use crate::progress::create_progress_bar;

/// Flatten this into the arguments of each command that calls [`commit_in_order`].
#[derive(clap::Args)]
pub struct TimeoutArguments {
    /// Stop if the node accepts or commits nothing for this many seconds; repeating the command is safe
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
}

impl TimeoutArguments {
    /// Returns the deadline of a wait that starts now.
    pub fn compute_deadline(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.timeout_s.into())
    }
}

/// The final reply for one entry.
pub struct BulkReply {
    /// A reply whose status is not `pending`.
    pub reply: EntryReply,
    /// Whether the entry had that status before this call.
    pub is_repeat: bool,
}

/// Submits each `(id, request)` once the node has accepted the one before, backing off as the node demands, and then
/// waits for all commits. `describe_entry` names the entry at an index in an error.
pub fn commit_in_order(
    client: &Client,
    entries: &[(&str, &EntryRequest)],
    timeout: &TimeoutArguments,
    describe_entry: impl Fn(usize) -> String,
) -> anyhow::Result<Vec<BulkReply>> {
    let describe_failure =
        |index| format!("stopped at {}; repeating the command applies nothing twice", describe_entry(index));
    let mut replies = Vec::with_capacity(entries.len());
    let bar = create_progress_bar("submitting", entries.len() as u64);
    for (index, (id, request)) in bar.wrap_iter(entries.iter().enumerate()) {
        let reply = client.retry_until(timeout.compute_deadline(), |client| {
            let result = client.submit_entry(id, request, 0);
            bar.set_message(result.as_ref().err().map(|error| format!("(retrying: {error})")).unwrap_or_default());
            result
        });
        let reply = reply.with_context(|| describe_failure(index))?;
        replies.push(BulkReply { is_repeat: reply.status != EntryStatus::Pending, reply });
    }
    let bar = create_progress_bar("committing", entries.len() as u64);
    for (index, (result, (id, request))) in bar.wrap_iter(replies.iter_mut().zip(entries).enumerate()) {
        if !result.is_repeat {
            let reply = client.commit_entry(id, request, timeout.compute_deadline());
            result.reply = reply.with_context(|| describe_failure(index))?;
            ensure!(result.reply.status != EntryStatus::Pending, "{}: it is still pending", describe_failure(index));
        }
    }
    Ok(replies)
}
