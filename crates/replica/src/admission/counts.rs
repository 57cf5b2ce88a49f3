//! Orders an entry against the depot's counts.

use std::ops::{ControlFlow, RangeInclusive};

use slotledger_ledger::{Acceptance, DepotHistory, EncodedEntry, PastEntry, PrepareError};

use super::attempt::{Context, Draft};
use super::counted_ids;
use crate::queue::SubmissionQueue;
use crate::refusal::{AdmissionError, Refusal};
use crate::store::Store;

/// Returns the entry of `draft`, unless its order against a committed or queued count needs an answer.
pub(super) fn prepare_entry<S: Store>(
    context: &Context<S>,
    queue: &SubmissionQueue,
    Draft { request, counted_ids, .. }: &Draft,
) -> Result<EncodedEntry, AdmissionError<S::Error>> {
    let Context { depot, ledger, .. } = *context;
    let sequences = counted_ids::list_sequences(context, queue, counted_ids)?;
    let request = &counted_ids::add_sequences(request, &sequences);
    ledger.prepare_entry(depot, &context.list_queued_entries(), request, context).map_err(|error| match error {
        PrepareError::Request(error) => error.into(),
        PrepareError::Question(question) => Refusal::Question(question).into(),
        PrepareError::Refused(rejection) => Refusal::Contradiction(rejection.describe(ledger.catalog())).into(),
        PrepareError::History(error) => AdmissionError::Store(error),
    })
}

/// The stored entries, followed by those of a series.
impl<S: Store> DepotHistory for Context<'_, S> {
    type Error = S::Error;

    fn visit_entries(
        &self,
        end_sequence: u64,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, S::Error> {
        let entries = self.series_entries.iter().rev().filter(|entry| entry.sequence < end_sequence);
        if entries.cloned().try_for_each(&mut *visit).is_break() {
            return Ok(true);
        }
        self.store
            .visit_entries(self.series_entries.first().map_or(end_sequence, |it| it.sequence.min(end_sequence)), visit)
    }

    fn get_queued_acceptance(&self, index: usize) -> Option<Acceptance> {
        Some(self.queued_submissions.get(index)?.get_acceptance())
    }

    fn find_last_read_ticket(&self, end_sequences: RangeInclusive<u64>) -> Option<u64> {
        self.stock_reads?.find_last_ticket(end_sequences)
    }
}
