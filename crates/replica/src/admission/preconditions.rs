//! Refuses a request if the node has an entry that the client did not compare it with.

use slotledger_core_api::SubmissionNumber;
use slotledger_ledger::{EntryRequest, ItemIndex, Ledger};

use super::attempt::Attempt;
use crate::queue::SubmissionQueue;
use crate::refusal::{AdmissionError, Refusal};
use crate::store::Store;
use crate::view::View;

/// Checks `previous_id` and `checked_id`.
pub(super) fn check_preconditions<S: Store>(
    attempt: &Attempt,
    queue: &mut SubmissionQueue,
    view: &View,
    store: &S,
) -> Result<(), AdmissionError<S::Error>> {
    let refuse = |detail: &str| AdmissionError::Refused(Refusal::PreconditionFailed(detail.into()));
    let mut find_ticket =
        |name: &str, id: &str| match queue.find_submission(view, store, id).map_err(AdmissionError::Store)? {
            None if !id.is_empty() => Err(refuse(&format!("this node has no entry with {name} {id:?}"))),
            submission => Ok(submission.map_or(0, |submission| submission.ticket)),
        };
    let previous_ticket = attempt.previous_id.as_ref().map(|id| find_ticket("previous_id", id)).transpose()?;
    let checked_ticket = attempt.checked_id.as_ref().map(|id| find_ticket("checked_id", id)).transpose()?;
    if let Some(ticket) = previous_ticket
        && match queue.last_source_ticket {
            0 => store.has_source_after(ticket).map_err(AdmissionError::Store)?,
            source_ticket => ticket < source_ticket,
        }
    {
        return Err(refuse("an entry with a source follows previous_id"));
    }
    if let Some(ticket) = checked_ticket
        && has_related_entry(&attempt.draft.request, ticket, queue, &view.ledger, store)
            .map_err(AdmissionError::Store)?
    {
        return Err(refuse("an entry with this card, or of this item and no card, follows checked_id"));
    }
    Ok(())
}

/// Returns whether an entry after `checked_ticket` has the card of `request`, or else one of its items and no card.
fn has_related_entry<S: Store>(
    request: &EntryRequest,
    checked_ticket: SubmissionNumber,
    queue: &SubmissionQueue,
    ledger: &Ledger,
    store: &S,
) -> Result<bool, S::Error> {
    let card = request.household;
    let list_items = |request: &EntryRequest| -> Vec<Option<ItemIndex>> {
        let names = request.item.iter().chain(request.lines.iter().flatten().map(|line| &line.item));
        let items = names.filter_map(|name| ledger.catalog().find_item(name)).map(Some);
        if card.is_some() { vec![None] } else { items.collect() }
    };
    let unsynced_entries = queue.list_unsynced_entries(store)?;
    for item in list_items(request) {
        let is_match = |other: EntryRequest| other.household == card && list_items(&other).contains(&item);
        if store.find_last_ticket(ledger, card, item)? > Some(checked_ticket)
            || unsynced_entries.iter().map(|entry| ledger.describe_entry(entry)).any(is_match)
        {
            return Ok(true);
        }
    }
    Ok(false)
}
