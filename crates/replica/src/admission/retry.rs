//! Recognizes a retry, with or without the answers that its first try received, so that it never applies twice.

use std::ops::ControlFlow;

use slotledger_core_api::SubmissionNumber;
use slotledger_ledger::{
    EncodedEntry, EntryKind, EntryRequest, ItemHistory, Ledger, OccurredOn, PastEntry, RepeatMatch,
};

use super::attempt::Attempt;
use crate::records::{RequestHash, Submission, SubmissionState};
use crate::refusal::{AdmissionError, Refusal};
use crate::store::Store;
use crate::view::View;

/// The number of blocks that one call adds to the item history, while other requests wait.
const HISTORY_STEP_BLOCKS: u64 = 256;

/// What became of an [`Attempt`] that is not refused.
#[derive(Debug, PartialEq, Eq)]
pub enum Admitted {
    /// It has this submission, which may be an earlier one. That is durable once the view's `last_ticket` reaches it.
    Submission(SubmissionNumber),
    /// An earlier try may have committed, as under another catalog, and this one is not recorded. It may have a reason.
    Unknown(Option<String>),
    /// The node has read another part of its history, and needs a further call.
    Deferred,
}

/// Stored hashes depend on the JSON form of [`EntryRequest`], which omits absent fields.
pub(super) fn hash_request(request: &EntryRequest) -> RequestHash {
    let mut content = serde_json::json!(request.to_content());
    content.sort_all_objects();
    *blake3::hash(content.to_string().as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Refuses `request` unless it has the content of `submission`, as it was sent or as it was resolved.
pub(super) fn check_repeat<S: Store>(
    request: &EntryRequest,
    submission: &Submission,
    history: &mut ItemHistory,
    ledger: &Ledger,
    store: &S,
) -> Result<Admitted, AdmissionError<S::Error>> {
    let (recorded, catalog) = (ledger.describe_entry(&submission.entry), ledger.catalog());
    let is_same = |request: &EntryRequest| {
        request.has_same_content(&recorded, catalog) || submission.request_hash == Some(hash_request(request))
    };
    let repeat_match = if is_same(request) || is_same(&request.with_answers_of(&recorded)) {
        RepeatMatch::Same
    } else if submission.request_hash.is_none()
        && request.may_resolve_to(&recorded, catalog, history.get_genesis_item_count())
    {
        let max_admission_height = match &submission.state {
            SubmissionState::Committed(position, _) => position.height - 1,
            _ => ledger.height(),
        };
        if !extend_item_history(history, max_admission_height, store).map_err(AdmissionError::Store)? {
            return Ok(Admitted::Deferred);
        }
        history.match_request(request, &recorded, max_admission_height, ledger)
    } else {
        RepeatMatch::Different
    };
    match repeat_match {
        RepeatMatch::Same => Ok(Admitted::Submission(submission.ticket)),
        RepeatMatch::Unknown => Ok(Admitted::Unknown(Some(format!(
            "this id was used for {}, and the node cannot tell whether this request meant that under an earlier \
             catalog; if it did, send that content with this id to get its outcome",
            serde_json::json!(recorded)
        )))),
        RepeatMatch::Different => Err(Refusal::OtherContent(submission.id.clone().unwrap_or_default()).into()),
    }
}

/// Adds one step of blocks to `history`. Returns whether it has reached `height` or the first gap.
fn extend_item_history<S: Store>(history: &mut ItemHistory, height: u64, store: &S) -> Result<bool, S::Error> {
    let end_height = store.get_gaps()?.first().map_or(height, |gap| height.min(gap.first_height - 1));
    for _ in history.height()..end_height.min(history.height() + HISTORY_STEP_BLOCKS) {
        store.add_next_block(history)?;
    }
    Ok(history.height() >= end_height)
}

/// Returns the last height at which an earlier try of `attempt` may have committed from a disk that is lost.
///
/// `view` must be recovered, so that `store` has every unmatched entry.
pub(super) fn find_lost_try<S: Store>(
    Attempt { draft, first_tried_height, .. }: &Attempt,
    history: &ItemHistory,
    view: &View,
    store: &S,
) -> Result<Option<u64>, S::Error> {
    let (request, ledger, catalog) = (&draft.request, &view.ledger, view.ledger.catalog());
    let mut height = None;
    if let Ok(entry) = ledger.resolve_request(request) {
        height = store.get_unmatched_height(&entry)?;
        if request.may_lack_answers() {
            height = height.max(store.find_unmatched_entry(&entry.to_unanswered_content())?);
        }
    }
    // An earlier catalog may have resolved the request to another entry.
    let item_count = history.get_genesis_item_count();
    if request.has_changeable_spelling(catalog, item_count) && store.may_have_changed_spellings()? {
        let is_match = |entry: &EncodedEntry| {
            let recorded = ledger.describe_entry(entry);
            request.with_answers_of(&recorded).may_resolve_to(&recorded, catalog, item_count)
        };
        let gap_height = view.gaps.iter().rfind(|gap| gap.has_own_entries).map(|gap| gap.last_height);
        height = height.max(gap_height).max(store.search_unmatched_entries(first_tried_height.unwrap_or(0), is_match)?);
    }
    Ok(height)
}

/// Returns the depot's first sequence number that may not have committed before the first try of `attempt`, if that is a retry.
pub(super) fn find_first_try_sequence<S: Store>(
    attempt: &Attempt,
    view: &View,
    store: &S,
) -> Result<Option<u64>, S::Error> {
    // A series states a height at the first try too, and the goods of a live issue have not left.
    let is_live_issue = matches!(attempt.draft.request.kind, EntryKind::Issue | EntryKind::Basket)
        && attempt.draft.request.occurred_on != Some(OccurredOn::Unknown);
    let height = attempt.first_tried_height.filter(|_| attempt.previous_id.is_none() && !is_live_issue);
    let Some(height) = height else { return Ok(None) };
    let mut sequences = 0..view.ledger.get_next_sequence(view.depot);
    if height >= view.ledger.height() {
        return Ok(Some(sequences.end));
    }
    while !sequences.is_empty() {
        let sequence = sequences.start.midpoint(sequences.end);
        match store.find_commit_height(sequence)? {
            Some(commit_height) if commit_height <= height => sequences.start = sequence + 1,
            _ => sequences.end = sequence,
        }
    }
    // The search has given each entry in a gap the height of the next stored one.
    if view.gaps.iter().rfind(|gap| gap.has_own_entries).is_some_and(|gap| gap.last_height <= height) {
        let mut stored_sequence = view.ledger.get_next_sequence(view.depot);
        let mut visit = |entry: PastEntry| {
            if entry.sequence < sequences.end {
                return ControlFlow::Break(());
            }
            stored_sequence = entry.sequence;
            ControlFlow::Continue(())
        };
        if !store.visit_entries(view.ledger.get_next_sequence(view.depot), &mut visit)? {
            return Ok(Some(stored_sequence));
        }
    }
    Ok(Some(sequences.end))
}
