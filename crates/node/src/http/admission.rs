//! Decides whether a request repeats a submission, is refused, or joins the queue.
//!
//! The checks and the admission see one height and run without an interruption, so each entry is checked against
//! exactly the entries that will execute before it.

use axum::http::StatusCode;
use serde::Deserialize;
use slotledger_core_api::{SubmitError, Ticket};
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{Role, get_bound_depot};
use slotledger_ledger::{
    Batch, Block, CountConflict, EncodedEntry, EntryKind, EntryRequest, ItemHistory, Ledger, MAX_ENTRY_BYTES,
    RepeatMatch, RequestError,
};
use slotledger_replica::{
    AdmissionError, NewSubmission, Refusal, RequestHash, Store, Submission, SubmissionState, View,
};
use utoipa::IntoParams;

use super::auth::Principal;
use super::problem::{Problem, QueryError};
use crate::clock_steps::read_clock_offset_ms;
use crate::host_clock::get_unix_time;
use crate::shared::Shared;
use crate::storage::{Reader, StorageError, SubmissionFilter};

/// The number of blocks that one call adds to the item history, while other requests wait.
const HISTORY_STEP_BLOCKS: u64 = 256;

/// The parameters of a client that submits the rows of a file.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SeriesParameters {
    /// Where the entry came from. The node stores this text with the submission and does not interpret it.
    #[param(max_length = 1024)]
    pub source: Option<String>,
    /// Accepts a new entry only if the node has this `id`, and has accepted no entry with a `source` after it. An empty
    /// value precedes all ids.
    pub previous_id: Option<String>,
}

/// One `POST /v1/entries`.
pub(super) struct Attempt {
    pub id: String,
    pub first_tried_height: Option<u64>,
    pub checked_id: Option<String>,
    pub request: EntryRequest,
    pub principal: Principal,
    pub series: SeriesParameters,
}

/// What became of an [`Attempt`] that is not refused.
pub(super) enum Admitted {
    /// It has this submission, which may be an earlier one, and may not be synced yet.
    Submission(Ticket),
    /// An earlier try may have committed, as under another catalog, and this one is not recorded. It may have a reason.
    Unknown(Option<String>),
    /// The node has read another part of its history, and needs a further call.
    Deferred,
}

impl Attempt {
    pub fn admit_request(&self, shared: &Shared, view: &View, reader: &Reader) -> Result<Admitted, QueryError> {
        let Self { id, first_tried_height, request, principal, series, .. } = self;
        let (ledger, depot) = (&view.ledger, shared.config.index);
        let earlier_submission = shared.replica.lock().find_submission(view, reader, id)?;
        // A repeat records nothing, so every role may use it to learn a result whose reply was lost.
        if earlier_submission.is_none() {
            self.check_permission()?;
        }
        // An old catalog could make a valid request look malformed.
        if !view.is_recovered {
            return Err(Problem::not_recovered(shared).into());
        }
        if let Some(submission) = earlier_submission {
            return self.check_repeat(&submission, shared, ledger, reader);
        }
        self.check_depot(depot)?;
        let equivalent_entry_height = self.find_equivalent_entry(shared, view, reader)?;
        let content = match ledger.resolve_request(request) {
            Ok(content) => content,
            Err(RequestError::UnknownItem(_) | RequestError::Quantity(_))
                if first_tried_height.is_some() && equivalent_entry_height > *first_tried_height =>
            {
                return Ok(Admitted::Unknown(None));
            }
            Err(error) => return Err(Problem::unprocessable(error).into()),
        };
        let entry = ledger.attribute_entry(depot, &content, &principal.name);
        // A refusal of the conditions or the content is true only if no earlier try can have been recorded.
        let may_be_retry = reader.get_unmatched_height(&entry)?.max(equivalent_entry_height) > *first_tried_height;
        match self.check_conditions(shared, view, reader) {
            // A stored `source` would claim that the entries before it are settled, so nothing is recorded.
            Err(QueryError::Refused(_)) if may_be_retry && first_tried_height.is_some() => {
                return Ok(Admitted::Unknown(None));
            }
            result => result?,
        }
        if !may_be_retry {
            check_submitter(ledger, &entry, principal)?;
            check_later_counts(shared, view, reader, (request, series.source.is_none()), &entry)?;
            check_date_jump(shared, view, reader, &entry)?;
            check_distant_date(shared, view, reader, &entry)?;
        }
        let new_submission = NewSubmission {
            id: Some(id.clone()),
            request_hash: Some(self.hash_request()),
            source: series.source.clone(),
            entry,
            submitted_by: principal.name.clone(),
            submitted_unix_ms: get_unix_time().as_millis() as u64,
            first_tried_height: *first_tried_height,
            equivalent_entry_height,
        };
        let submit = |submission| shared.driver.submit(submission);
        match shared.replica.lock().admit_entry(view, reader, new_submission, submit) {
            Ok(ticket) => {
                shared.clock_steps.lock().record_submission(ticket, read_clock_offset_ms());
                Ok(Admitted::Submission(ticket))
            }
            Err(AdmissionError::Refused(refusal)) => Err(describe_refusal(view, refusal).into()),
            Err(AdmissionError::Store(error)) => Err(error.into()),
        }
    }

    fn check_depot(&self, depot: NodeIndex) -> Result<(), Problem> {
        let Some(bound_depot) = get_bound_depot(&self.id).filter(|&bound_depot| bound_depot != depot) else {
            return Ok(());
        };
        let detail = format!(
            "id {:?} is bound to depot {bound_depot}, where it may have applied, and this is depot {depot}; ask depot \
             {bound_depot}'s node for its outcome",
            self.id
        );
        Err(Problem::new(StatusCode::CONFLICT, detail))
    }

    /// Refuses the request if the node has an entry that the client did not compare it with.
    fn check_conditions(&self, shared: &Shared, view: &View, reader: &Reader) -> Result<(), QueryError> {
        let refuse = |detail: String| QueryError::from(Problem::new(StatusCode::PRECONDITION_FAILED, detail));
        let mut replica = shared.replica.lock();
        let mut find_ticket = |name: &str, id: &str| match replica.find_submission(view, reader, id)? {
            None if !id.is_empty() => Err(refuse(format!("this node has no entry with {name} {id:?}"))),
            submission => Ok(submission.map_or(0, |submission| submission.ticket)),
        };
        let previous_ticket = self.series.previous_id.as_ref().map(|id| find_ticket("previous_id", id)).transpose()?;
        let checked_ticket = self.checked_id.as_ref().map(|id| find_ticket("checked_id", id)).transpose()?;
        if previous_ticket.is_some_and(|ticket| ticket < replica.get_last_source_ticket()) {
            return Err(refuse("an entry with a source follows previous_id".to_owned()));
        }
        let Some(checked_ticket) = checked_ticket else { return Ok(()) };
        let (ledger, card) = (&view.ledger, self.request.household);
        // An entry with a card is compared with all of that card's, and any other with those of its items.
        let list_items = |request: &EntryRequest| {
            let names = request.item.iter().chain(request.lines.iter().flatten().map(|line| &line.item));
            let items = Vec::from_iter(names.filter_map(|name| ledger.catalog().find_item(name)).map(Some));
            if card.is_some() { vec![None] } else { items }
        };
        let unsynced_entries = replica.list_unsynced_entries(reader)?;
        for item in list_items(&self.request) {
            let filter = SubmissionFilter { item, limit: 1, ..SubmissionFilter::for_card(ledger, card) };
            let is_match = |other: EntryRequest| other.household == card && list_items(&other).contains(&item);
            if reader.search_submissions(&filter)?.iter().any(|latest| latest.ticket > checked_ticket)
                || unsynced_entries.iter().map(|entry| ledger.describe_entry(entry)).any(is_match)
            {
                return Err(refuse(
                    "an entry with this card, or of this item and no card, follows checked_id".to_owned(),
                ));
            }
        }
        Ok(())
    }

    /// Stored hashes depend on the JSON form of [`EntryRequest`], which omits absent fields.
    fn hash_request(&self) -> RequestHash {
        let mut content = serde_json::json!(self.request.to_content());
        content.sort_all_objects();
        *blake3::hash(content.to_string().as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    /// Refuses the request unless it has the content of `submission`, as it was sent or as it was resolved.
    fn check_repeat(
        &self,
        submission: &Submission,
        shared: &Shared,
        ledger: &Ledger,
        reader: &Reader,
    ) -> Result<Admitted, QueryError> {
        let (id, recorded, catalog) = (&self.id, ledger.describe_entry(&submission.entry), ledger.catalog());
        let repeat_match = if self.request.has_same_content(&recorded, catalog)
            || submission.request_hash == Some(self.hash_request())
        {
            RepeatMatch::Same
        } else if submission.request_hash.is_none()
            && self.request.may_resolve_to(&recorded, catalog, shared.genesis_item_count)
        {
            let history = &mut shared.item_history.lock();
            match match_released_submission(&self.request, submission, history, ledger, reader)? {
                Some(repeat_match) => repeat_match,
                None => return Ok(Admitted::Deferred),
            }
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
            RepeatMatch::Different => {
                Err(Problem::new(StatusCode::CONFLICT, format!("id {id:?} was already used with other content")).into())
            }
        }
    }

    /// Returns the last height of an unmatched entry to which an earlier catalog may have resolved the request.
    fn find_equivalent_entry(
        &self,
        shared: &Shared,
        view: &View,
        reader: &Reader,
    ) -> Result<Option<u64>, StorageError> {
        let (request, ledger, catalog) = (&self.request, &view.ledger, view.ledger.catalog());
        if !request.has_changeable_spelling(catalog, shared.genesis_item_count)
            || !reader.may_have_changed_spellings()?
        {
            return Ok(None);
        }
        let is_match = |unmatched_entry: &EncodedEntry| {
            request.may_resolve_to(&ledger.describe_entry(unmatched_entry), catalog, shared.genesis_item_count)
        };
        let gap_height = view.gaps.iter().rfind(|gap| gap.has_own_entries).map(|gap| gap.last_height);
        Ok(reader.search_unmatched_entries(self.first_tried_height.unwrap_or(0), is_match)?.max(gap_height))
    }

    /// Refuses an `entry` that has no room for the name of the token's holder.
    fn check_permission(&self) -> Result<(), Problem> {
        let kind = self.request.kind;
        let (role, role_name) = if self.request.needs_supervisor() {
            (Role::Supervisor, "supervisor")
        } else {
            (Role::Clerk, "clerk or supervisor")
        };
        (self.principal.role >= role)
            .then_some(())
            .ok_or_else(|| Problem::new(StatusCode::FORBIDDEN, format!("kind {kind} requires a {role_name} token")))
    }
}

/// Compares `request` with a `submission` that has no request hash. Returns `None` if `history` needs a further step.
pub(crate) fn match_released_submission(
    request: &EntryRequest,
    submission: &Submission,
    history: &mut ItemHistory,
    ledger: &Ledger,
    reader: &Reader,
) -> Result<Option<RepeatMatch>, StorageError> {
    let max_admission_height = match &submission.state {
        SubmissionState::Committed(position, _) => position.height - 1,
        _ => ledger.height(),
    };
    let gap_height = reader.get_gaps()?.first().map_or(u64::MAX, |gap| gap.first_height);
    let end_height = max_admission_height.min(gap_height - 1);
    for height in history.height() + 1..=end_height.min(history.height() + HISTORY_STEP_BLOCKS) {
        let stored = reader.get_existing_block(height)?;
        history.add_block(&stored.block.block, stored.salt.is_some(), |index| stored.get_outcome(index).is_applied());
    }
    let recorded = ledger.describe_entry(&submission.entry);
    Ok((history.height() >= end_height)
        .then(|| history.match_request(request, &recorded, max_admission_height, ledger)))
}

/// Refuses `entry`, which encodes `request`, if a committed or queued count may already have made its change.
pub(super) fn check_later_counts(
    shared: &Shared,
    view: &View,
    reader: &Reader,
    (request, is_typed): (&EntryRequest, bool),
    entry: &EncodedEntry,
) -> Result<(), QueryError> {
    if !request.is_backdated() && request.kind != EntryKind::Return || request.ignore_later_counts {
        return Ok(());
    }
    let (ledger, depot) = (&view.ledger, shared.config.index);
    let queued_entries = shared.replica.lock().list_queued_entries(reader)?;
    // A row is older than its import. Without `after_sequence` the reading may be days old, so only a row of an earlier
    // date is in doubt. An import compares its own counts by their dates.
    let is_backdated = |source: &str, booking_date| {
        let row_date =
            serde_json::from_str(source).ok().and_then(|dates: SourceDates| dates.date.or(dates.possible_date));
        request.after_sequence.is_some() || row_date.is_some_and(|date| date < booking_date)
    };
    let is_typed_count = is_typed && request.book_quantity.is_some();
    if is_typed_count {
        let mut pending_rows = reader.get_pending_submissions()?;
        pending_rows.retain(|row| row.source.as_ref().is_some_and(|source| is_backdated(source, ledger.date())));
        check_pending_rows(ledger, entry, &pending_rows)?;
    }
    let is_backdated = is_typed_count.then_some(&is_backdated as _);
    ledger.check_later_counts(depot, &queued_entries, entry, request.after_sequence, |search| {
        Ok(reader.run_book_search(search, ledger.get_next_sequence(depot), is_backdated)?)
    })
}

/// Refuses `entry` if only a jump of the ledger's date that this depot's clocks contradict would allow its ration.
pub(super) fn check_date_jump(
    shared: &Shared,
    view: &View,
    reader: &Reader,
    entry: &EncodedEntry,
) -> Result<(), QueryError> {
    let Some(date) = shared.find_overtaken_date(view) else { return Ok(()) };
    if !view.ledger.exceeds_limit_on(&shared.replica.lock().list_queued_entries(reader)?, entry, date) {
        return Ok(());
    }
    let detail = format!(
        "other depots' clocks moved the ledger's date to {}, but it is {date} at this node, and on that date the issue exceeds \
         the household's limit; if the ledger's date is right, set this node's clock or have the officers run set-date",
        view.ledger.date()
    );
    Err(Problem::unprocessable(detail).with_date(view.ledger.date()).into())
}

/// Refuses `entry` if it would issue a lot that has expired by a date that is too far ahead for the ledger to follow.
pub(super) fn check_distant_date(
    shared: &Shared,
    view: &View,
    reader: &Reader,
    entry: &EncodedEntry,
) -> Result<(), QueryError> {
    let (ledger, depot) = (&view.ledger, shared.config.index);
    let Some(date) = shared.replica.lock().distant_date() else { return Ok(()) };
    let mut entries = shared.replica.lock().list_queued_entries(reader)?;
    let sequence = ledger.get_next_sequence(depot) + entries.len() as u64;
    entries.push(entry.clone());
    let block = Block { height: ledger.height() + 1, batches: vec![Batch { depot, entries }] };
    let Ok(execution) = ledger.execute(&block) else { return Ok(()) };
    let mut next_ledger = Ledger::clone(ledger);
    next_ledger.apply(execution);
    let Some(lot) = next_ledger.find_expired_lot(depot, sequence, date) else { return Ok(()) };
    let detail = format!(
        "lot {lot} has expired by {date}, the date at this node, and half of the depots are too far ahead of the ledger's date \
         {} to move it; have the officers run set-date, or if the ledger's date is right, set this node's clock",
        ledger.date()
    );
    Err(Problem::unprocessable(detail).with_date(ledger.date()).into())
}

/// Refuses the attributed `entry` if it has no room for the name of `principal`.
pub(super) fn check_submitter(
    ledger: &Ledger,
    entry: &EncodedEntry,
    Principal { name, .. }: &Principal,
) -> Result<(), Problem> {
    if ledger.is_submitter_omitted(entry, name) {
        return Err(Problem::unprocessable(format!(
            "the entry needs {} bytes, which leaves no room for the submitter {name:?} within the limit of \
             {MAX_ENTRY_BYTES}; split its lines between two entries",
            entry.as_bytes().len()
        )));
    }
    Ok(())
}

/// Refuses `count` if one of `pending_rows` moves its goods. Its `book_quantity` lacks that row, which the count may have seen.
fn check_pending_rows(ledger: &Ledger, count: &EncodedEntry, pending_rows: &[Submission]) -> Result<(), Problem> {
    let count = ledger.describe_entry(count);
    let moves_goods = |row: &&Submission| {
        use slotledger_ledger::EntryKind::{Basket, Issue, Receive, Transfer, WriteOff};
        let EntryRequest { kind, item, lot, lines, .. } = ledger.describe_entry(&row.entry);
        let mut goods = lines.into_iter().flatten().map(|line| (Some(line.item), line.lot)).chain([(item, lot)]);
        matches!(kind, Basket | Issue | Receive | Transfer | WriteOff)
            && goods.any(|(item, lot)| item == count.item && (lot.is_none() || lot == count.lot))
    };
    pending_rows.iter().find(moves_goods).map_or(Ok(()), |row| {
        Err(Problem::unprocessable(format!(
            "the imported row {:?} is pending, and this count may include its goods; count again once it has committed, \
             or set ignore_later_counts if those goods moved after the count",
            row.id.as_deref().unwrap_or_default()
        )))
    })
}

/// The date of an event in the `source` of its entry, as `slotledger import` writes it.
#[derive(serde::Deserialize)]
struct SourceDates {
    date: Option<slotledger_ledger::Date>,
    possible_date: Option<slotledger_ledger::Date>,
}

impl From<CountConflict> for QueryError {
    fn from(conflict: CountConflict) -> Self {
        Problem::unprocessable(conflict).into()
    }
}

fn describe_refusal(view: &View, refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Core(SubmitError::QueueFull { retry_after_s }) => Problem::too_many_requests(refusal, retry_after_s),
        Refusal::MayBeRetry(_) => {
            Problem::new(StatusCode::PRECONDITION_REQUIRED, refusal).with_height(view.ledger.height())
        }
        _ => Problem::unavailable(refusal),
    }
}
