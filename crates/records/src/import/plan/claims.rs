//! Pairs the lines of a file's rows with booked lines. Each line of either side is in at most one pair.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use slotledger_ledger::Date;

use super::{
    history::{BookedLine, History},
    line::{Line, hash_key},
};
use crate::import::map::identity::{FileIdentity, ImportedEntry};

pub(crate) struct RowLine<'a> {
    pub line: Line<'a>,
    pub entry: &'a ImportedEntry,
    /// The index of the booked line that it has claimed.
    pub booked_index: Option<usize>,
    /// Whether it differs from that line, or its id is booked with other lines.
    pub is_changed: bool,
    /// Whether it only resembles that line, which is from elsewhere.
    pub is_matching: bool,
    /// Whether it is changed, and a standing entry has its id.
    pub has_used_id: bool,
}

impl RowLine<'_> {
    pub fn has_id(&self) -> bool {
        !self.entry.identity.is_derived()
    }

    pub fn is_open(&self) -> bool {
        self.booked_index.is_none() && !self.is_changed
    }

    /// Returns whether the row has the content of `booked`, and may have its date and its time.
    pub fn is_equal(&self, booked: &BookedLine) -> bool {
        // Release 0.4.0 recorded only the time of an entry's first row.
        let times = self.entry.time.map(|time| time..=self.entry.end_time.unwrap_or(time));
        let has_time =
            times.zip(booked.source.and_then(|it| it.time)).is_none_or(|(times, time)| times.contains(&time));
        // An entry from elsewhere may lack the supplier and the reference of its row.
        let has_read_supplier = booked.source.is_some_and(|it| it.has_read_supplier);
        has_time
            && booked.iter_forms().any(|form| {
                self.line.has_same_fields(form)
                    && !(has_read_supplier && self.line.adds_supplier_or_reference(form))
                    && self.line.quantity == form.quantity
                    && self.may_have_date(form.date, booked)
            })
    }

    pub fn may_have_date(&self, booked_date: Option<Date>, booked: &BookedLine) -> bool {
        let is_legacy = booked.source.map_or(!booked.submission.has_random_id(), |source| source.label.is_none());
        match (self.line.date, booked_date) {
            (None, _) => true,
            // Before the catalog had its offset, a date east of UTC could be the ledger's next.
            (Some(date), None) => date <= booked.submission.date.add_days(is_legacy.into()),
            (Some(date), Some(booked_date)) => date == booked_date,
        }
    }
}

pub(crate) struct Claims<'a> {
    pub history: History<'a>,
    /// In file order.
    pub rows: Vec<RowLine<'a>>,
    /// For each booked line, whether a row has claimed it.
    pub is_claimed: Vec<bool>,
}

impl<'a> Claims<'a> {
    pub fn new(entries: &'a [ImportedEntry], history: History<'a>) -> Self {
        let rows = entries.iter().flat_map(|entry| {
            let lines = Line::split_request(&entry.request, entry.date).into_iter();
            lines.map(move |line| RowLine {
                line,
                entry,
                booked_index: None,
                is_changed: false,
                is_matching: false,
                has_used_id: false,
            })
        });
        Self { rows: rows.collect(), is_claimed: vec![false; history.lines.len()], history }
    }

    /// Returns whether `file`, which has these rows, gives ids.
    pub fn has_ids(&self, file: &FileIdentity) -> bool {
        !file.row_ids.is_empty() || self.rows.iter().any(RowLine::has_id)
    }

    /// Lets each open row claim the oldest free booked line that shares a key with it and passes `is_match`. A standing
    /// line precedes one that is not. Returns the indexes of the rows that have claimed one.
    pub fn claim_lines<R: IntoIterator<Item = u64>, B: IntoIterator<Item = u64>>(
        &mut self,
        list_row_keys: impl Fn(&RowLine) -> R,
        list_booked_keys: impl Fn(&BookedLine) -> B,
        is_match: impl Fn(&RowLine, &BookedLine) -> bool,
    ) -> Vec<usize> {
        let row_keys = self.rows.iter().filter(|row| row.is_open()).flat_map(&list_row_keys);
        let mut indexes_by_key: FxHashMap<_, _> = row_keys.map(|key| (key, VecDeque::new())).collect();
        let (lines, mut row_indexes) = (&self.history.lines, Vec::new());
        if indexes_by_key.is_empty() {
            return row_indexes;
        }
        for is_standing in [true, false] {
            for index in
                (0..lines.len()).filter(|&index| !self.is_claimed[index] && lines[index].is_standing() == is_standing)
            {
                for key in list_booked_keys(&lines[index]) {
                    indexes_by_key.entry(key).and_modify(|indexes| indexes.push_back(index));
                }
            }
        }
        for (row_index, row) in self.rows.iter_mut().enumerate().filter(|(_, row)| row.is_open()) {
            row.booked_index = list_row_keys(row).into_iter().find_map(|key| {
                let indexes = indexes_by_key.get_mut(&key)?;
                while indexes.pop_front_if(|index| self.is_claimed[*index]).is_some() {}
                indexes
                    .remove(indexes.iter().position(|&index| !self.is_claimed[index] && is_match(row, &lines[index]))?)
            });
            if let Some(index) = row.booked_index {
                self.is_claimed[index] = true;
                row_indexes.push(row_index);
            }
        }
        row_indexes
    }

    /// Lets the rows that pass `is_row` claim equal lines that pass `is_booked` and `is_match`, first those that a row
    /// with the same cells booked, and then those of their date.
    pub fn claim_equal_lines(
        &mut self,
        is_row: impl Fn(&RowLine) -> bool,
        is_booked: impl Fn(&BookedLine) -> bool,
        is_match: impl Fn(&RowLine, &BookedLine) -> bool,
    ) -> Vec<usize> {
        let mut row_indexes = self.claim_same_cells(&is_row, &is_booked, &is_match);
        // A date of `None` in a key stands for any date. A dated row may also be a line without a date.
        let create_key =
            |line: &Line, date: Option<Option<Date>>| hash_key((line.subject, line.get_base_units(), date));
        for is_exact in [true, false] {
            let get_date = |row: &RowLine| if is_exact { Some(row.line.date) } else { row.line.date.map(|_| None) };
            row_indexes.extend(self.claim_lines(
                |row| is_row(row).then(|| create_key(&row.line, get_date(row))),
                |booked| {
                    let forms = booked.iter_forms().filter(|_| is_booked(booked));
                    Vec::from_iter(forms.flat_map(|form| [Some(form.date), None].map(|date| create_key(form, date))))
                },
                |row, booked| row.is_equal(booked) && is_match(row, booked),
            ));
        }
        row_indexes
    }

    /// As [`Self::claim_equal_lines`], for the lines that a row with the same cells booked.
    pub fn claim_same_cells(
        &mut self,
        is_row: impl Fn(&RowLine) -> bool,
        is_booked: impl Fn(&BookedLine) -> bool,
        is_match: impl Fn(&RowLine, &BookedLine) -> bool,
    ) -> Vec<usize> {
        self.claim_lines(
            |row| is_row(row).then(|| hash_key((row.line.subject, &row.entry.identity.cell_hash))),
            |booked| Some(hash_key((booked.line.subject, booked.source?.row.as_ref().filter(|_| is_booked(booked))?))),
            |row, booked| row.is_equal(booked) && is_match(row, booked),
        )
    }

    /// Opens the rows that pass `is_released`, and withdraws their claims.
    pub fn release_rows(&mut self, is_released: impl Fn(&RowLine, Option<&BookedLine>) -> bool) {
        let lines = &self.history.lines;
        for row in self.rows.iter_mut().filter(|row| is_released(row, row.booked_index.map(|index| &lines[index]))) {
            row.booked_index.take().inspect(|&index| self.is_claimed[index] = false);
            (row.is_changed, row.is_matching) = (false, false);
        }
    }

    /// Iterates over the rows that have a claim, each with its booked line.
    pub fn iter_pairs(&self) -> impl Iterator<Item = (&RowLine<'a>, &BookedLine<'a>)> {
        self.rows.iter().filter_map(|row| Some((row, &self.history.lines[row.booked_index?])))
    }

    /// Iterates over the booked lines that no row has claimed.
    pub fn iter_free_lines(&self) -> impl DoubleEndedIterator<Item = &BookedLine<'a>> {
        let lines = self.history.lines.iter().zip(&self.is_claimed);
        lines.filter(|(_, is_claimed)| !**is_claimed).map(|(booked, _)| booked)
    }
}
