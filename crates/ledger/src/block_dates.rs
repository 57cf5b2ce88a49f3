//! The dates under which past blocks count, after the corrections of the ledger's date.

use std::ops::Range;

use crate::{Date, Ledger, state::DateCorrection};

impl Ledger {
    /// Corrects `dates`, which are the ledger's successive dates from the genesis on. They then never decrease.
    ///
    /// A set-back that stands lowers the dates before it. One that was undone leaves them, and the dates during it become
    /// the one that undid it. Rule version 1 records neither, so there only a jump to the old date undoes one.
    /// The dates in each of `mistaken_ranges` count as undone by the date after them, whatever the ledger recorded.
    pub fn correct_block_dates(&self, dates: &mut [Date], mistaken_ranges: &[Range<usize>]) {
        let corrections = &self.state.settings.date_corrections;
        // For each correction that has been passed, the index of the first date after it.
        let mut start_indexes = Vec::new();
        // The index and the old date of the last set-back, if rule version 1 has left it without a correction.
        let mut unrecorded_set_back = None;
        let recorded_dates = dates.to_vec();
        for (index, &[old_date, new_date]) in (1..).zip(recorded_dates.array_windows()) {
            let epoch = start_indexes.len();
            // The earlier changes within a block do not show in its date.
            let is_change = |correction: &DateCorrection| match *correction {
                DateCorrection::SetBack { from, to, .. } => new_date < old_date && old_date <= from && to == new_date,
                DateCorrection::Undo { first_epoch, to, .. } => {
                    old_date < new_date && to == new_date && first_epoch as usize <= epoch
                }
            };
            let mut undone_range = None;
            if let Some(offset) = corrections[epoch..].iter().position(is_change) {
                start_indexes.resize(epoch + offset + 1, index);
                if let DateCorrection::Undo { first_epoch, from, .. } = corrections[epoch + offset] {
                    let first_undone = (first_epoch as usize).saturating_sub(1);
                    undone_range = Some((start_indexes[first_undone], from));
                    // An undoing that stops short of the old date also sets that back, which no block shows.
                    if matches!(corrections[first_undone], DateCorrection::SetBack { from, .. } if from > new_date) {
                        start_indexes.resize(corrections.len().min(epoch + offset + 2), index);
                    }
                }
            } else if new_date < old_date {
                unrecorded_set_back.get_or_insert((index, old_date));
            } else if let Some((first_index, from)) = unrecorded_set_back.take_if(|_| old_date < new_date) {
                let is_return = old_date.add_days(1) < new_date && (from..=from.add_days(1)).contains(&new_date);
                undone_range = is_return.then_some((first_index, old_date));
            }
            if let Some((first_index, first_date)) = undone_range {
                let mistaken_dates = dates[first_index..index].iter_mut().filter(|date| **date >= first_date);
                mistaken_dates.for_each(|date| *date = new_date.max(*date));
            }
        }
        for range in mistaken_ranges {
            dates[range.clone()].iter_mut().for_each(|date| *date = recorded_dates[range.end].max(*date));
        }
        (1..dates.len()).rev().for_each(|index| dates[index - 1] = dates[index - 1].min(dates[index]));
    }
}
