//! Finds the entries with which admission compares a new one.

use std::ops::ControlFlow;

use rusqlite::Connection;
use slotledger_ledger::{Card, Ledger};
use slotledger_replica::Candidate;

use super::effects::{select_effects, select_reversal};
use super::search::{SubmissionFilter, search_submissions};
use crate::storage::error::StorageFault;

/// Most comparisons end at a household's latest entry.
const FIRST_PAGE_LENGTH: u32 = 4;
const MAX_PAGE_LENGTH: u32 = 256;

/// See [`Store::visit_candidates`](slotledger_replica::Store::visit_candidates).
pub fn visit_candidates(
    connection: &Connection,
    ledger: &Ledger,
    card: Option<Card>,
    visit: &mut dyn FnMut(Candidate) -> ControlFlow<()>,
) -> Result<(), StorageFault> {
    'lists: for is_without_id in [false, true] {
        let mut filter = SubmissionFilter {
            is_without_id,
            card_keys: card.map(|card| SubmissionFilter::list_household_keys(ledger, card)),
            limit: FIRST_PAGE_LENGTH,
            ..SubmissionFilter::for_card(ledger, card)
        };
        loop {
            let submissions = search_submissions(connection, &filter)?;
            let is_last_page = submissions.len() < filter.limit as usize;
            for submission in submissions {
                filter.before_ticket = submission.ticket;
                let (date, movements) = select_effects(connection, &submission)?
                    .map(|it| (Some(it.date), it.movements))
                    .unwrap_or_default();
                let reversal = submission.get_sequence().map(|sequence| select_reversal(connection, sequence));
                let is_reversed = reversal.transpose()?.flatten().is_some();
                if visit(Candidate { submission, date, movements, is_reversed }).is_break() {
                    continue 'lists;
                }
            }
            if is_last_page {
                break;
            }
            filter.limit = MAX_PAGE_LENGTH.min(4 * filter.limit);
        }
    }
    Ok(())
}
