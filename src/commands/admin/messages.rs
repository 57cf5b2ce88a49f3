//! Commits the fragments of a publication, an approval or a withdrawal.

use std::thread;
use std::time::Duration;

use slotledger_client::Client;
use slotledger_ledger::{AdminError, EntryRequest};

use crate::bulk_submission::{TimeoutArguments, commit_in_order};

/// A depot's entries commit in order, so an issue at its counter waits behind at most this many fragments.
/// See `journal/approvals-by-radio.md`.
const MAX_PENDING_FRAGMENTS: usize = 4;
const MAX_ATTEMPT_COUNT: u32 = 8;
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns the ledger's reason if it rejects the message. The ledger applies no such message twice, so the ids are
/// random. A message that another client's message at this depot has disturbed is sent again.
pub fn commit_message(
    client: &Client,
    requests: &[EntryRequest],
    timeout: &TimeoutArguments,
) -> anyhow::Result<Option<String>> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match commit_fragments(client, requests, timeout)? {
            Some((index, reason)) if is_interference(index, &reason) && attempt_count < MAX_ATTEMPT_COUNT => {
                thread::sleep(RETRY_DELAY.mul_f64(rand::random::<f64>() * f64::from(1 << attempt_count.min(5))));
            }
            rejection => return Ok(rejection.map(|(_, reason)| reason)),
        }
    }
}

/// Returns the index of the first rejected fragment, and the reason.
fn commit_fragments(
    client: &Client,
    requests: &[EntryRequest],
    timeout: &TimeoutArguments,
) -> anyhow::Result<Option<(usize, String)>> {
    let name = format!("admin-{:016x}", rand::random::<u64>());
    let ids = Vec::from_iter((0..requests.len()).map(|index| format!("{name}/{index}")));
    ids.iter().try_for_each(|id| client.record_generated_id(id))?;
    let entries = Vec::from_iter(ids.iter().map(String::as_str).zip(requests));
    for (first_index, entries) in (0..).step_by(MAX_PENDING_FRAGMENTS).zip(entries.chunks(MAX_PENDING_FRAGMENTS)) {
        let replies = commit_in_order(client, entries, timeout, |index| format!("fragment {}", first_index + index))?;
        if let Some((index, result)) = (first_index..).zip(replies).find(|(_, result)| !result.reply.is_applied()) {
            let reason = result.reply.verdict.reason.unwrap_or("the node lost its disk; repeat the command".to_owned());
            return Ok(Some((index, reason)));
        }
    }
    Ok(None)
}

fn is_interference(fragment_index: usize, reason: &str) -> bool {
    let errors =
        [AdminError::UnexpectedFragment(fragment_index as u8), AdminError::MixedFragments, AdminError::EarlierFailure];
    errors.iter().any(|error| error.to_string() == reason)
}
