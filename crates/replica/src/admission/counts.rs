//! Orders an entry against the depot's counts.

use std::ops::ControlFlow;

use slotledger_ledger::{DepotHistory, EncodedEntry, Ledger, PastEntry, PrepareError, QueuePreview, RequestTime};

use super::attempt::{Context, Draft};
use super::counted_ids;
use crate::queue::SubmissionQueue;
use crate::refusal::{AdmissionError, Refusal};
use crate::store::Store;

/// Returns the entry of `draft` with its submitter, unless its order against a committed or queued count needs an answer,
/// or it would move other lots than it expects.
pub(super) fn prepare_entry<S: Store>(
    context: &Context<S>,
    queue: &mut SubmissionQueue,
    Draft { request, counted_ids, submitted_by, .. }: &Draft,
) -> Result<EncodedEntry, AdmissionError<S::Error>> {
    let Context { view, store, depot, ledger, .. } = *context;
    let sequences = counted_ids::list_sequences(context, queue, counted_ids)?;
    let request = &counted_ids::add_sequences(request, &sequences);
    let preview = match context.series_entries {
        Some(_) => &mut QueuePreview::new(ledger, depot),
        None => queue.get_preview(view, store).map_err(AdmissionError::Store)?,
    };
    let entry = preview.prepare_entry(request, context).map_err(|error| convert_error(error, ledger))?;
    let entry = ledger.attribute_entry(depot, &entry, submitted_by);
    if let Some(expected_lots) = &request.expected_lots {
        (preview.execute_entries().check_expected_lots(depot, &entry, expected_lots))
            .map_err(|error| Refusal::Contradiction(error.to_string()))?;
    }
    Ok(entry)
}

pub(super) fn convert_error<E>(error: PrepareError<E>, ledger: &Ledger) -> AdmissionError<E> {
    match error {
        PrepareError::Request(error) => error.into(),
        PrepareError::Question(question) => Refusal::Question(question).into(),
        PrepareError::Refused(rejection) => Refusal::Contradiction(rejection.describe(ledger.catalog())).into(),
        PrepareError::History(error) => AdmissionError::Store(error),
    }
}

/// The stored entries, followed by those of a series.
impl<S: Store> DepotHistory for Context<'_, S> {
    type Error = S::Error;

    fn get_request_time(&self) -> RequestTime {
        self.request_time
    }

    fn visit_entries(
        &self,
        end_sequence: u64,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, S::Error> {
        let series_entries = self.series_entries.unwrap_or_default();
        let entries = series_entries.iter().rev().filter(|entry| entry.sequence < end_sequence);
        if entries.cloned().try_for_each(&mut *visit).is_break() {
            return Ok(true);
        }
        self.store.visit_entries(series_entries.first().map_or(end_sequence, |it| it.sequence.min(end_sequence)), visit)
    }
}
