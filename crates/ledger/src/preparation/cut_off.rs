//! Finds the position of a count among its depot's entries.

use std::ops::ControlFlow;

use serde_json::json;

use super::{
    DepotHistory, PastEntry, Preparation, PrepareError,
    history::SearchEnd,
    statements::FIRST_OTHER_ID,
    wording::{describe_entry, describe_goods, name_goods},
};
use crate::{
    Answer, Date, Line, Movement, MovementKind, Question, Rejection,
    state::{ExternalChange, ExternalChangeKind},
};

/// A question offers at most this many of the times at which the ledger showed a figure.
const MAX_READINGS: usize = 5;
/// The number in `counted_sequences` that states that the sheet was opened on the node's previous disk.
pub const PREVIOUS_DISK_ID: u64 = FIRST_OTHER_ID - 2;

/// The entries that may follow a count.
pub(super) struct Window {
    /// The entries below this sequence number precede the count.
    pub end_sequence: u64,
    /// Those from `end_sequence` up to this one may have been booked before it was taken.
    pub uncertain_end_sequence: u64,
    /// The first and last date on which it may have been taken.
    pub dates: (Date, Date),
    /// The committed entries from `end_sequence` on that moved its goods, oldest first.
    pub entries: Vec<PastEntry>,
}

/// A time during which the ledger showed one figure.
#[derive(Clone, Copy)]
struct Reading {
    /// The sequence number of the entry that ended it, or after the last committed one.
    end_sequence: u64,
    dates: (Date, Date),
}

impl ExternalChange {
    /// Returns the change of the depot's stock.
    pub(super) fn get_change(&self) -> i128 {
        match self.kind {
            ExternalChangeKind::Arrival => self.quantity.into(),
            ExternalChangeKind::Departure => -i128::from(self.quantity),
            ExternalChangeKind::CancelledLoad { .. } | ExternalChangeKind::NoEffect => 0,
        }
    }
}

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Returns the entries that may follow the count of `line`, or `None` if it is current.
    pub(super) fn find_window(
        &self,
        line: &Line,
        book_quantity: Option<u64>,
    ) -> Result<Option<Window>, PrepareError<H::Error>> {
        let next_sequence = self.ledger.get_next_sequence(self.depot);
        if let Some(end_sequence) = self.find_previous_disk_cut_off(line)? {
            let window =
                self.read_window(line, Some(end_sequence), self.request.counted_on.map(|date| (date, date)))?;
            // Any entry since may repeat a lost one, whose goods moved before the count.
            return Ok(Some(Window { uncertain_end_sequence: next_sequence, ..window }));
        }
        let (end_sequence, dates) = match (self.request.after_sequence, self.request.counted_on, book_quantity) {
            (Some(sequence), ..) if sequence >= next_sequence => return Err(Rejection::UnknownEntry(sequence).into()),
            (Some(sequence), counted_on, _) => (Some(sequence + 1), counted_on.map(|date| (date, date))),
            (None, Some(date), _) => (None, Some((date, date))),
            (None, None, Some(quantity)) => {
                let reading = self.find_reading(line, quantity)?;
                (Some(reading.end_sequence), Some(reading.dates))
            }
            (None, None, None) => return Ok(None),
        };
        self.read_window(line, end_sequence, dates).map(Some)
    }

    /// Returns the sequence number of the first entry from this disk if `after_sequence` is from a sheet of the previous
    /// one, and includes pending entries that were lost with it.
    fn find_previous_disk_cut_off(&self, line: &Line) -> Result<Option<u64>, PrepareError<H::Error>> {
        let foreign_end = self.history.get_foreign_end_sequence().map_err(PrepareError::History)?;
        let Some((sequence, foreign_end)) = self.request.after_sequence.zip(foreign_end).filter(|(it, end)| it >= end)
        else {
            return Ok(None);
        };
        // A sheet that is older than the last count of its goods is superseded.
        let last_count = self.ledger.create_executor().find_last_count(self.depot, line.item, line.lot.as_ref());
        let min_sheet_date = self.request.counted_on.or(last_count.map(|count| count.dates.0));
        let (mut end_sequence, mut is_disk_older) = (self.committed_ledger.get_next_sequence(self.depot), false);
        self.visit_history(sequence.saturating_add(1), |entry| {
            if entry.sequence < foreign_end || entry.entry.is_none() {
                return ControlFlow::Break(());
            }
            let acceptance = entry.get_acceptance();
            (end_sequence, is_disk_older) = (acceptance.sequence, Some(acceptance.date) < min_sheet_date);
            if is_disk_older { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        match self.request.find_listed_answer(PREVIOUS_DISK_ID).or(is_disk_older.then_some(false)) {
            Some(is_previous_disk) => Ok(is_previous_disk.then(|| end_sequence.min(sequence.saturating_add(1)))),
            None => {
                let text =
                    "The storage of the depot's computer was replaced or restored. Was this count started before that?";
                let answers = [("Yes, before that", true), ("No, after that", false)].map(|(label, answer)| {
                    Answer::new(label, self.request.create_listed_answer(PREVIOUS_DISK_ID, answer))
                });
                Err(Question::new("previous_disk", text, answers).into())
            }
        }
    }

    /// Returns the committed issues of `line` below `end_sequence` that awaited their verdict when the sheet was opened,
    /// oldest first. Their goods may have been handed over after the count.
    pub(super) fn list_awaited_issues(
        &self,
        line: &Line,
        end_sequence: u64,
    ) -> Result<Vec<PastEntry>, PrepareError<H::Error>> {
        let first_sequence = self.request.after_sequence.and_then(|it| self.history.get_first_pending_sequence(it));
        let (Some(first_sequence), mut issues) = (first_sequence, Vec::new()) else { return Ok(Vec::new()) };
        self.visit_history(end_sequence, |entry| {
            if entry.sequence < first_sequence {
                return ControlFlow::Break(());
            }
            if entry.iter_movements(line).any(|it| it.kind == MovementKind::Issue && !it.is_reversal) {
                issues.insert(0, entry);
            }
            ControlFlow::Continue(())
        })?;
        Ok(issues)
    }

    /// Reads the entries from `end_sequence` on, or without it those that were booked on the first of `dates` or later.
    fn read_window(
        &self,
        line: &Line,
        end_sequence: Option<u64>,
        dates: Option<(Date, Date)>,
    ) -> Result<Window, PrepareError<H::Error>> {
        let (today, committed_end) = (self.ledger.date(), self.committed_ledger.get_next_sequence(self.depot));
        let counted_on = self.request.counted_on;
        let (mut entries, mut preceding_entry, mut first_sequence, mut following_date) =
            (Vec::new(), None, committed_end, today);
        // Of the entries of `counted_on`, only a stated cut-off tells which were booked after the count.
        let may_precede_count = |date| {
            counted_on.is_some_and(|counted_on| date < counted_on || date == counted_on && end_sequence.is_none())
        };
        let mut uncertain_end_sequence = may_precede_count(today).then(|| self.ledger.get_next_sequence(self.depot));
        let search_end = self.visit_history(committed_end, |entry| {
            // `after_sequence` counts the pending entries by the numbers that they had when the sheet was opened.
            let acceptance = entry.get_acceptance();
            let sequence = if self.request.after_sequence.is_some() { acceptance.sequence } else { entry.sequence };
            if end_sequence.map_or(Some(entry.date) < counted_on, |end_sequence| sequence < end_sequence) {
                preceding_entry = Some((entry.sequence, acceptance.date));
                return ControlFlow::Break(());
            }
            (first_sequence, following_date) = (entry.sequence, entry.date);
            if may_precede_count(if end_sequence.is_some() { entry.date } else { acceptance.date }) {
                uncertain_end_sequence.get_or_insert(entry.sequence + 1);
            }
            if entry.iter_movements(line).next().is_some() && !entry.is_operation() {
                entries.push(entry);
            }
            ControlFlow::Continue(())
        })?;
        if search_end != SearchEnd::Complete && end_sequence.is_none_or(|sequence| sequence < first_sequence) {
            return Err(Rejection::CutOffUnknown.into());
        }
        let end_sequence = end_sequence.unwrap_or(0).max(preceding_entry.map_or(0, |(sequence, _)| sequence + 1));
        let first_date = preceding_entry.map_or(self.ledger.state.globals.start_date, |(_, date)| date);
        entries.reverse();
        Ok(Window {
            end_sequence,
            uncertain_end_sequence: uncertain_end_sequence.unwrap_or(0).max(end_sequence),
            dates: dates.unwrap_or((first_date.min(following_date), following_date)),
            entries,
        })
    }

    /// Returns the only time at which the ledger showed `book_quantity` as the stock of `line`.
    fn find_reading(&self, line: &Line, book_quantity: u64) -> Result<Reading, PrepareError<H::Error>> {
        let (readings, is_complete) = self.list_readings(line, book_quantity)?;
        match readings[..] {
            [reading] if is_complete => Ok(reading),
            [reading, ..] if self.request.ignore_later_counts => Ok(reading),
            _ => Err(self.create_cut_off_question(line, book_quantity, &readings).into()),
        }
    }

    /// Returns the latest times at which the stock of `line` was `book_quantity`, and whether there can be no other.
    fn list_readings(&self, line: &Line, book_quantity: u64) -> Result<(Vec<Reading>, bool), PrepareError<H::Error>> {
        let (ledger, lot) = (self.committed_ledger, line.lot.as_ref());
        let executor = ledger.create_executor();
        let record = executor.get_external_changes(self.depot, line.item);
        let mut stock_moves =
            Vec::from_iter(record.iter_changes(lot).map(|(_, change)| change).filter(|it| it.get_change() != 0));
        let mut search = ReadingSearch {
            book_quantity: book_quantity.into(),
            level: ledger.get_lot_stock(self.depot, line.item, lot).into(),
            end: (ledger.get_next_sequence(self.depot), ledger.date()),
            readings: Vec::new(),
        };
        let mut add_stock_moves = |search: &mut ReadingSearch, first_sequence| {
            while let Some(change) = stock_moves.pop_if(|change| change.end_sequence >= first_sequence) {
                let date = ledger.correct_date(change.date.date, change.date.epoch);
                search.add_change(change.end_sequence, date, change.get_change());
            }
        };
        let mut first_sequence = search.end.0;
        let search_end = self.visit_history(first_sequence, |entry| {
            first_sequence = entry.sequence;
            add_stock_moves(&mut search, entry.sequence + 1);
            if entry.iter_movements(line).next().is_some() && !entry.is_operation() {
                let change = entry.iter_movements(line).map(|movement| i128::from(movement.quantity)).sum();
                // A matching count and a returned load change nothing, but it matters which side of them the figure is from.
                let is_adjustment = |movement: &Movement| movement.kind == MovementKind::CountAdjustment;
                let is_reclassified = entry.iter_movements(line).any(|it| is_adjustment(it) && it.quantity != 0);
                if change != 0 || !is_reclassified {
                    search.add_change(entry.sequence, entry.date, change);
                }
            }
            if search.readings.len() < MAX_READINGS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        if search_end == SearchEnd::Complete && search.readings.len() < MAX_READINGS {
            add_stock_moves(&mut search, 0);
        }
        search.end_reading(ledger.state.globals.start_date);
        // A figure from before the last count would make this one superseded.
        let last_count = executor.find_last_count(self.depot, line.item, lot);
        let is_complete = search_end == SearchEnd::Complete
            || search_end == SearchEnd::Limit && last_count.is_some_and(|count| count.end_sequence > first_sequence);
        search.readings.truncate(MAX_READINGS);
        Ok((search.readings, is_complete))
    }

    fn create_cut_off_question(&self, line: &Line, book_quantity: u64, readings: &[Reading]) -> Question {
        let (catalog, lot) = (self.ledger.catalog(), line.lot.as_ref());
        let figure = describe_goods(catalog, line.item, lot, book_quantity);
        let stock = self.committed_ledger.get_lot_stock(self.depot, line.item, lot);
        let cause = match readings {
            [] => format!("This node has no record that the ledger ever showed {figure}"),
            [_] => format!("The ledger may also have shown {figure} before this node's records start"),
            _ => format!("The ledger has shown {figure} more than once"),
        };
        let text = format!(
            "{cause}. It now shows {}. When was {} counted?",
            catalog.items[usize::from(line.item)].format_quantity(stock),
            name_goods(catalog, line.item, lot)
        );
        let committed_end = self.committed_ledger.get_next_sequence(self.depot);
        // `after_sequence` cannot name the time before the first entry, but a date can.
        let create_fields = |end_sequence: u64, date: Date| match end_sequence.checked_sub(1) {
            Some(sequence) => json!({"after_sequence": sequence}),
            None => json!({"counted_on": date}),
        };
        let present_fields = create_fields(self.ledger.get_next_sequence(self.depot), self.ledger.date());
        let pending_entries = self.queued_entries.iter().rev().filter(|it| it.iter_movements(line).next().is_some());
        let pending_answers = pending_entries.map(|entry| {
            let movement = entry.iter_movements(line).next();
            let goods = describe_goods(catalog, line.item, lot, movement.map_or(0, |it| it.quantity.unsigned_abs()));
            let label = format!("Before {}", describe_entry(entry, movement, &goods, true));
            Answer::new(label, create_fields(entry.get_acceptance().sequence, entry.date))
        });
        let earlier_readings = readings.iter().filter(|reading| reading.end_sequence < committed_end);
        let earlier_answers = earlier_readings.map(|&Reading { end_sequence, dates: (_, date) }| {
            let label = format!("Before entry {end_sequence} of {}", date.format_day_and_month());
            Answer::new(label, create_fields(end_sequence, date))
        });
        let present_answer = Answer::new("After the last entry of these goods", present_fields);
        Question::new("count_cut_off", text, [present_answer].into_iter().chain(pending_answers).chain(earlier_answers))
    }
}

/// Follows the stock backwards in time.
struct ReadingSearch {
    book_quantity: i128,
    level: i128,
    /// The sequence number and date of the change that ended `level`.
    end: (u64, Date),
    /// Latest first.
    readings: Vec<Reading>,
}

impl ReadingSearch {
    /// Adds the change that precedes those already added.
    fn add_change(&mut self, sequence: u64, date: Date, change: i128) {
        self.end_reading(date);
        (self.level, self.end) = (self.level - change, (sequence, date));
    }

    fn end_reading(&mut self, first_date: Date) {
        if self.level == self.book_quantity {
            let (end_sequence, last_date) = self.end;
            self.readings.push(Reading { end_sequence, dates: (first_date.min(last_date), last_date) });
        }
    }
}
