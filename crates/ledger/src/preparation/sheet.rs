//! Finds the entries that a stocktake sheet covers.

use std::ops::ControlFlow;

use super::{DepotHistory, PastEntry, Preparation, PrepareError, cut_off::Window, history::SearchEnd};
use crate::{AfterSequence, Date, Line, Rejection};

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Reads the entries that follow `after_sequence`.
    pub(super) fn read_sheet_window(
        &self,
        line: &Line,
        after_sequence: AfterSequence,
        dates: Option<(Date, Date)>,
    ) -> Result<Window, PrepareError<H::Error>> {
        let next_sequence = self.ledger.get_next_sequence(self.depot);
        let first_sequence = after_sequence.get_pending_entries().map(|(sequence, _)| sequence);
        let min_end_sequence = first_sequence.unwrap_or(after_sequence.sequence.saturating_add(1));
        if min_end_sequence > next_sequence {
            return Err(Rejection::UnknownEntry(after_sequence.sequence).into());
        }
        let last_sequence = self.find_last_sequence(after_sequence)?;
        let mut window = self.read_window(line, Some(last_sequence.map_or(min_end_sequence, |it| it + 1)), dates)?;
        window.first_awaited_sequence = first_sequence;
        if last_sequence.is_none() {
            // Any entry since may be one that the sheet covered, or repeat a lost one.
            window.uncertain_end_sequence = next_sequence;
            window.dates = dates.unwrap_or((window.dates.0, self.ledger.date()));
        }
        Ok(window)
    }

    /// Returns the sequence number of the entry that `after_sequence` names, unless its submission was lost with a disk.
    pub(super) fn find_last_sequence(
        &self,
        after_sequence: AfterSequence,
    ) -> Result<Option<u64>, PrepareError<H::Error>> {
        let Some((first_sequence, pending_entries)) = after_sequence.get_pending_entries() else {
            return Ok(Some(after_sequence.sequence));
        };
        // The clients' entries from `first_sequence` on, oldest first. Those of the sheet are among the first.
        let (mut acceptances, entry_count) = (Vec::new(), pending_entries.entry_count.get() as usize);
        let (mut start_sequence, committed_end) = (first_sequence, self.committed_ledger.get_next_sequence(self.depot));
        let get_acceptance = |entry: &PastEntry| (!entry.is_system()).then_some((entry.sequence, entry.acceptance));
        while start_sequence < committed_end && acceptances.len() < entry_count {
            let end_sequence = start_sequence + (start_sequence - first_sequence).max(entry_count as u64);
            let first_index = acceptances.len();
            let search_end = self.visit_stored_entries(end_sequence, |entry| {
                if entry.sequence < start_sequence {
                    return ControlFlow::Break(());
                }
                acceptances.extend(get_acceptance(&entry));
                ControlFlow::Continue(())
            })?;
            if search_end == SearchEnd::Limit {
                return Ok(None);
            }
            acceptances[first_index..].reverse();
            start_sequence = end_sequence;
        }
        let queued_entries = self.queued_entries.iter().filter(|entry| entry.sequence >= first_sequence);
        Ok(match acceptances.into_iter().chain(queued_entries.filter_map(get_acceptance)).nth(entry_count - 1) {
            Some((sequence, Some(it))) if pending_entries.has_last_checksum(it.checksum) => Some(sequence),
            _ => None,
        })
    }

    /// Returns the committed entries of `line` before `window` that were pending when the sheet was opened, oldest first.
    /// The goods of an issue among them may have been handed over after the count.
    pub(super) fn list_awaited_entries(
        &self,
        line: &Line,
        window: &Window,
    ) -> Result<Vec<PastEntry>, PrepareError<H::Error>> {
        let (Some(first_sequence), mut entries) = (window.first_awaited_sequence, Vec::new()) else {
            return Ok(Vec::new());
        };
        self.visit_history(window.end_sequence, |entry| {
            if entry.sequence < first_sequence {
                return ControlFlow::Break(());
            }
            if entry.iter_movements(line).next().is_some() {
                entries.push(entry);
            }
            ControlFlow::Continue(())
        })?;
        entries.reverse();
        Ok(entries)
    }
}
