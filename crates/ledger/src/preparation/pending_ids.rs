//! Names a pending entry in an answer by its ticket. Its sequence number may be another entry's when the answer arrives.

use std::{borrow::Cow, collections::BTreeMap, ops::ControlFlow};

use serde_json::Value;

use super::{DepotHistory, PastEntry, Preparation, PrepareError, statements::FIRST_BOUND_ID};
use crate::{EntryRequest, Question};

/// In `counted_sequences`, this number plus a ticket names the entry with that ticket.
pub(super) const FIRST_TICKET_ID: u64 = 1 << 51;

fn get_ticket_id(entry: &PastEntry) -> Option<u64> {
    entry.acceptance.map(|acceptance| FIRST_TICKET_ID.saturating_add(acceptance.ticket))
}

impl<'a, H: DepotHistory + ?Sized> Preparation<'a, H> {
    /// Returns `request` with the present sequence number of each entry that it names by its ticket.
    pub(super) fn resolve_ticket_ids(
        &self,
        request: &'a EntryRequest,
    ) -> Result<Cow<'a, EntryRequest>, PrepareError<H::Error>> {
        let ids = request.counted_sequences.iter().chain(&request.uncounted_sequences).flatten();
        let Some(&min_id) = ids.filter(|id| (FIRST_TICKET_ID..FIRST_BOUND_ID).contains(id)).min() else {
            return Ok(Cow::Borrowed(request));
        };
        let mut sequences = BTreeMap::new();
        let mut visit = |entry: &PastEntry| match get_ticket_id(entry).filter(|_| !entry.is_system()) {
            Some(id) if id < min_id => ControlFlow::Break(()),
            id => {
                sequences.extend(id.map(|id| (id, entry.sequence)));
                ControlFlow::Continue(())
            }
        };
        if self.queued_entries.iter().rev().try_for_each(&mut visit).is_continue() {
            self.visit_stored_entries(u64::MAX, |entry| visit(&entry))?;
        }
        let mut request = request.clone();
        for id in request.counted_sequences.iter_mut().chain(&mut request.uncounted_sequences).flatten() {
            *id = sequences.get(id).copied().unwrap_or(*id);
        }
        Ok(Cow::Owned(request))
    }

    /// Replaces the sequence numbers of pending entries in `question`.
    pub(super) fn insert_ticket_ids(&self, mut question: Question) -> Question {
        let first_sequence = self.committed_ledger.get_next_sequence(self.depot);
        let convert_id = |id: u64| {
            let index = id.checked_sub(first_sequence).and_then(|index| usize::try_from(index).ok());
            index.and_then(|index| get_ticket_id(self.queued_entries.get(index)?)).unwrap_or(id)
        };
        question.count_sequences.iter_mut().for_each(|id| *id = convert_id(*id));
        for (name, value) in question.answers.iter_mut().flat_map(|answer| &mut answer.fields) {
            if let ("counted_sequences" | "uncounted_sequences", Value::Array(ids)) = (name.as_str(), value) {
                ids.iter_mut().for_each(|id| *id = id.as_u64().map(convert_id).into());
            }
        }
        question
    }
}
