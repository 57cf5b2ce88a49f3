//! Orders an entry against the depot's counts.

use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, PoisonError};

use slotledger_ledger::{
    DepotHistory, EncodedEntry, HistoryIndex, Ledger, PastEntry, PrepareError, QueuePreview, RequestTime, Selection,
};

use super::attempt::{Context, Draft};
use super::counted_ids;
use crate::queue::SubmissionQueue;
use crate::records::Gap;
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
    let history = &IndexedHistory { context, index: Arc::clone(&queue.history_index) };
    let preview = match context.series_entries {
        Some(_) => &mut QueuePreview::new(ledger, depot),
        None => queue.get_preview(view, store).map_err(AdmissionError::Store)?,
    };
    let entry = preview.prepare_entry(request, history).map_err(|error| convert_error(error, ledger))?;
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

struct IndexedHistory<'a, S> {
    context: &'a Context<'a, S>,
    /// The index of the stored entries, and the gaps that the store had when it was built.
    index: Arc<Mutex<(HistoryIndex, Vec<Gap>)>>,
}

impl<S: Store> DepotHistory for IndexedHistory<'_, S> {
    type Error = S::Error;

    fn get_request_time(&self) -> RequestTime {
        self.context.get_request_time()
    }

    fn visit_entries(
        &self,
        end_sequence: u64,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, S::Error> {
        self.context.visit_entries(end_sequence, visit)
    }

    fn visit_selected_entries(
        &self,
        end_sequence: u64,
        selection: &Selection,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, S::Error> {
        let series_entries = self.context.series_entries.unwrap_or_default();
        let entries = &series_entries[..series_entries.partition_point(|entry| entry.sequence < end_sequence)];
        if selection.iter_series_entries(entries).cloned().try_for_each(&mut *visit).is_break() {
            return Ok(true);
        }
        let (gaps, mut index) =
            (self.context.store.get_gaps()?, self.index.lock().unwrap_or_else(PoisonError::into_inner));
        if index.1 != gaps {
            *index = (HistoryIndex::default(), gaps);
        }
        let end_sequence = series_entries.first().map_or(end_sequence, |it| it.sequence.min(end_sequence));
        index.0.visit_entries(&Context { series_entries: None, ..*self.context }, end_sequence, selection, visit)
    }
}
