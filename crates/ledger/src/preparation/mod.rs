//! Turns a request into the entry that a node queues, or into a question about a fact that the request does not state.
//!
//! A depot's entries execute in the order of its queue, so the ledger after that queue is the one that the entry meets.

mod count;
mod cut_off;
mod earlier_counts;
mod handover;
mod history;
mod history_index;
mod movement;
mod offline;
mod pending_ids;
mod queue;
mod receiver;
mod request_time;
mod sheet;
mod statements;
mod waybill_choice;
mod wording;

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

pub use self::history::{Acceptance, DepotHistory, PastEntry};
pub use self::history_index::{HistoryIndex, Selection};
pub use self::offline::{OfflinePreview, OfflineRefusal, OfflineVerdict};
pub use self::queue::QueuePreview;
pub use self::request_time::RequestTime;
use crate::{
    Count, EncodeError, EncodedEntry, Entry, EntryRequest, Ledger, Movement, MovementKind, OccurredOn, Question,
    Rejection, RequestError, Return, Reverse,
    execution::Preview,
    fields::{Answers, Facts},
    rules::Timing,
    state::Goods,
    version::FACTS_RULE_VERSION,
};

/// Why a request has become no entry. Nothing is recorded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrepareError<E> {
    /// The request is malformed.
    #[error(transparent)]
    Request(#[from] RequestError),
    /// The request needs an answer.
    #[error(transparent)]
    Question(#[from] Question),
    /// No answer can make the entry right. [`Rejection::describe`] gives the reason.
    #[error(transparent)]
    Refused(#[from] Rejection),
    /// The history could not be read.
    #[error(transparent)]
    History(E),
}

impl<E> From<EncodeError> for PrepareError<E> {
    fn from(error: EncodeError) -> Self {
        Self::Request(error.into())
    }
}

/// One request with everything that decides its entry.
struct Preparation<'a, H: ?Sized> {
    depot: NodeIndex,
    request: &'a EntryRequest,
    /// The request's entry without facts.
    entry: Entry,
    committed_ledger: &'a Ledger,
    /// The ledger after the queued entries, with rule version 4.
    ledger: Ledger,
    /// Oldest first, with their predicted sequence numbers and movements.
    queued_entries: &'a [PastEntry],
    queue: &'a QueuePreview,
    history: &'a H,
}

impl QueuePreview {
    /// As [`Self::prepare_entry`], for a `request` whose fields state its time.
    fn prepare_stated_entry<H: DepotHistory + ?Sized>(
        &mut self,
        request: &EntryRequest,
        history: &H,
    ) -> Result<EncodedEntry, PrepareError<H::Error>> {
        let plain_entry = self.committed_ledger.resolve_request(request)?;
        let (entry, facts) = (plain_entry.decode(), request.get_stated_facts());
        let is_live = Timing::from_entry(&entry, &facts).occurred_on == OccurredOn::Now;
        if is_live && !matches!(entry, Entry::Return(_)) {
            return Ok(self.add_move_date(plain_entry, history)?);
        }
        let next_ledger = self.execute_entries().clone();
        let Self { depot, ref committed_ledger, entries: ref queued_entries, .. } = *self;
        let has_earlier_rules = committed_ledger.rule_version() < FACTS_RULE_VERSION;
        let ledger = match has_earlier_rules {
            true => next_ledger.replace_unhashed_state(next_ledger.create_executor().preview_upgrade()),
            false => next_ledger.clone(),
        };
        let preparation =
            Preparation { depot, request, entry, committed_ledger, ledger, queued_entries, queue: self, history };
        let request = &*preparation.resolve_ticket_ids(request)?;
        let preparation = Preparation { request, ..preparation };
        let result = match preparation.entry {
            Entry::Count(Count { ref line, book_quantity, .. }) => {
                preparation.prepare_count(line, book_quantity, facts)
            }
            _ => preparation.prepare_movement(facts).and_then(|facts| preparation.prepare_handover(facts)),
        };
        let facts = result.map_err(|error| match error {
            PrepareError::Question(question) => preparation.insert_ticket_ids(question).into(),
            error => error,
        })?;
        match has_earlier_rules {
            true => preparation.convert_to_earlier_rules(&facts, &next_ledger),
            false => {
                let entry = preparation.entry.encode_with_facts(&facts)?;
                Ok(self.add_move_date(entry, history)?)
            }
        }
    }
}

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Executes the entry with `facts` after the queue. A date that has not come is refused, because it is a typing error.
    fn preview_entry(&self, facts: &Facts) -> Result<Preview, PrepareError<H::Error>> {
        let preview = self.ledger.create_executor().preview_entry(self.depot, &self.entry.encode_with_facts(facts)?);
        match preview.outcome.rejection() {
            Some(rejection @ Rejection::FutureDate { .. }) => Err(rejection.clone().into()),
            _ => Ok(preview),
        }
    }

    /// Returns the entry without `facts`, which the rules of `next_ledger` lack, unless that would change its effect.
    fn convert_to_earlier_rules(
        &self,
        facts: &Facts,
        next_ledger: &Ledger,
    ) -> Result<EncodedEntry, PrepareError<H::Error>> {
        let mut entry = self.entry.clone();
        let has_answer = facts.answers != Answers::None || facts.receiver_end_sequence.is_some();
        if let Entry::Reverse(Reverse { ignores_later_counts, .. })
        | Entry::Return(Return { ignores_later_counts, .. }) = &mut entry
        {
            *ignores_later_counts |= has_answer && next_ledger.rule_version() == FACTS_RULE_VERSION - 1;
        }
        let (entry, expected) = (entry.encode()?, self.preview_entry(facts)?);
        let actual = next_ledger.create_executor().preview_entry(self.depot, &entry);
        let is_equivalent =
            expected.outcome.is_applied() && sum_changes(&actual.movements) == sum_changes(&expected.movements);
        if actual.outcome.is_applied() && !is_equivalent
            || facts.answers.has_counted_goods()
            || !facts.counted_loads.is_empty()
        {
            return Err(RequestError::NewerRulesRequired(self.request.kind, FACTS_RULE_VERSION).into());
        }
        Ok(entry)
    }
}

/// Returns the change of the stock by `movements`.
fn sum_changes(movements: &[Movement]) -> BTreeMap<Goods, i128> {
    let mut changes = BTreeMap::new();
    for movement in movements.iter().filter(|movement| movement.kind != MovementKind::TransitLoss) {
        *changes.entry((movement.item, movement.lot.clone())).or_default() += i128::from(movement.quantity);
    }
    changes.retain(|_, change| *change != 0);
    changes
}
