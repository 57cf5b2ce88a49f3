//! Finds the position of a count among its depot's entries.

use std::ops::ControlFlow;

use serde_json::json;

use super::{
    DepotHistory, PastEntry, Preparation, PrepareError, Selection,
    history::SearchEnd,
    wording::{describe_entry, describe_goods, name_goods},
};
use crate::{
    AfterSequence, Answer, Date, Line, Movement, MovementKind, Question, Rejection,
    state::{ExternalChange, ExternalChangeKind},
};

/// A question offers at most this many of the times at which the ledger showed a figure.
const MAX_READINGS: usize = 5;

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
    /// The first sequence number that had not committed when its sheet was opened, if entries were pending then.
    pub first_awaited_sequence: Option<u64>,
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
            ExternalChangeKind::Departure | ExternalChangeKind::RemovedLoad => -i128::from(self.quantity),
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
        let dates = self.request.counted_on.map(|date| (date, date));
        Ok(Some(match (self.request.after_sequence, dates, book_quantity) {
            (Some(after_sequence), ..) => self.read_sheet_window(line, after_sequence, dates)?,
            (None, Some(_), _) => self.read_window(line, None, dates)?,
            (None, None, Some(quantity)) => {
                // The figure may be from a node that lacked later entries, so it is only a lower bound of the cut-off.
                let Reading { end_sequence, dates: (first_date, _) } = self.find_reading(line, quantity)?;
                let dates = (first_date.min(self.ledger.date()), self.ledger.date());
                let uncertain_end_sequence = self.ledger.get_next_sequence(self.depot);
                Window { uncertain_end_sequence, ..self.read_window(line, Some(end_sequence), Some(dates))? }
            }
            (None, None, None) => {
                let uncertain_end_sequence = self.ledger.get_next_sequence(self.depot);
                // It was taken before its first try.
                let first_sequence = self.history.get_request_time().first_try_sequence;
                let Some(sequence) = first_sequence.filter(|&it| it < uncertain_end_sequence) else { return Ok(None) };
                let window = self.read_window(line, Some(sequence), None)?;
                Window { uncertain_end_sequence, dates: (window.dates.0, self.get_latest_date()), ..window }
            }
        }))
    }

    /// Returns the later of the ledger's date and the depot's.
    fn get_latest_date(&self) -> Date {
        self.ledger.date().max(self.history.get_request_time().local_date.unwrap_or_default())
    }

    /// Returns the depot's date while the ledger's start date stands for it.
    pub(super) fn find_date_before_start(&self) -> Option<Date> {
        self.history.get_request_time().local_date.filter(|&date| date < self.ledger.start_date())
    }

    /// Reads the entries from `end_sequence` on, or without it those that were booked on the first of `dates` or later.
    pub(super) fn read_window(
        &self,
        line: &Line,
        end_sequence: Option<u64>,
        dates: Option<(Date, Date)>,
    ) -> Result<Window, PrepareError<H::Error>> {
        let (today, committed_end) = (self.ledger.date(), self.committed_ledger.get_next_sequence(self.depot));
        let counted_on = self.request.counted_on;
        let (mut entries, mut preceding_entry, mut first_sequence, mut following_date) =
            (Vec::new(), None, committed_end, self.get_latest_date());
        // Of the entries of `counted_on`, only a stated cut-off tells which were booked after the count.
        let is_before_start = self.find_date_before_start().is_some();
        let may_precede_count =
            |date| counted_on.is_some_and(|it| date < it || (date == it || is_before_start) && end_sequence.is_none());
        let mut uncertain_end_sequence = may_precede_count(today).then(|| self.ledger.get_next_sequence(self.depot));
        let mut has_foreign_entry = false;
        // Of an entry that moves other goods, this may use only what `Selection` compares.
        let selection = Selection::new(line, end_sequence);
        let search_end = self.visit_selected_history(committed_end, Some(&selection), |entry| {
            if end_sequence.map_or(Some(entry.date) < counted_on, |end_sequence| entry.sequence < end_sequence) {
                preceding_entry = Some((entry.sequence, entry.get_acceptance_date()));
                return ControlFlow::Break(());
            }
            first_sequence = entry.sequence;
            // The time of a lost entry is unknown, and a sheet from a restored disk that had not caught up lacks it.
            if entry.entry.is_none() {
                has_foreign_entry = true;
                uncertain_end_sequence.get_or_insert(entry.sequence + 1);
            } else if !has_foreign_entry && entry.entry.as_ref().is_some_and(|it| it.decode().moves_stock()) {
                // Any other entry may commit under a date that lags.
                following_date = entry.date;
            }
            if may_precede_count(if end_sequence.is_some() { entry.date } else { entry.get_acceptance_date() }) {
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
            first_awaited_sequence: None,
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
        let create_fields = |after_sequence: Option<AfterSequence>, date: Date| match after_sequence {
            Some(after_sequence) => json!({"after_sequence": after_sequence}),
            None => json!({"counted_on": date}),
        };
        let present_fields = create_fields(self.queue.get_position_before(u64::MAX), self.ledger.date());
        let pending_entries = self.queued_entries.iter().rev().filter(|it| it.iter_movements(line).next().is_some());
        let pending_answers = pending_entries.map(|entry| {
            let movement = entry.iter_movements(line).next();
            let goods = describe_goods(catalog, line.item, lot, movement.map_or(0, |it| it.quantity.unsigned_abs()));
            let label = format!("Before {}", describe_entry(entry, movement, &goods, true));
            Answer::new(label, create_fields(self.queue.get_position_before(entry.sequence), entry.date))
        });
        let earlier_readings = readings.iter().filter(|reading| reading.end_sequence < committed_end);
        let earlier_answers = earlier_readings.map(|&Reading { end_sequence, dates: (_, date) }| {
            let label = format!("Before entry {end_sequence} of {}", date.format_day_and_month());
            Answer::new(label, create_fields(self.queue.get_position_before(end_sequence), date))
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
    /// Adds the change that precedes those already added. `sequence` is that of its entry, or of the next one for a stock move.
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
