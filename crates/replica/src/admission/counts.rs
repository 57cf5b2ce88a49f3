//! Orders an entry against the depot's counts.

use slotledger_ledger::{CountConflict, EncodedEntry, EntryKind};

use super::attempt::{Context, Draft};
use crate::refusal::{AdmissionError, Refusal};
use crate::store::Store;

/// Returns the entry of `draft`, unless a committed or queued count may already have made its change.
pub(super) fn prepare_entry<S: Store>(
    context: &Context<S>,
    Draft { request, .. }: &Draft,
) -> Result<EncodedEntry, AdmissionError<S::Error>> {
    let Context { store, depot, ledger, queued_entries, .. } = *context;
    let entry = ledger.resolve_request(request)?;
    if (request.is_backdated() || request.kind == EntryKind::Return) && !request.ignore_later_counts {
        ledger.check_later_counts(depot, queued_entries, &entry, request.after_sequence, |search| {
            store.run_book_search(search, ledger.get_next_sequence(depot)).map_err(AdmissionError::Store)
        })?;
    }
    Ok(entry)
}

impl From<CountConflict> for Refusal {
    fn from(conflict: CountConflict) -> Self {
        Self::Contradiction(conflict.to_string())
    }
}
