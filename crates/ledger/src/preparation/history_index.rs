//! Lets the counts of a stocktake share one read of the entries since their cut-off.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::ControlFlow,
};

use super::{DepotHistory, PastEntry, history::MAX_VISITED_ENTRIES};
use crate::{Date, ItemIndex, Line, LotCode};

/// The fewest entries whose read replaces an index that does not reach up to them.
const MIN_REPLACING_COUNT: usize = 100;

/// The entries that a count needs: those that move its goods, those on both sides of its cut-off, and the first and the
/// last of each run of entries with equal [`Timing`].
pub struct Selection<'a> {
    line: &'a Line,
    goods_bits: u128,
    /// The first sequence number after the cut-off, if the count states one.
    start_sequence: Option<u64>,
}

/// What a count uses of an entry that moves other goods.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Timing {
    date: Date,
    acceptance_date: Date,
    has_effects: bool,
    /// `None` if the node has lost the entry.
    moves_stock: Option<bool>,
}

#[derive(Clone, Copy)]
struct Summary {
    sequence: u64,
    timing: Timing,
    /// A Bloom filter of the items and lots that the entry moves.
    goods_bits: u128,
}

/// The summaries of consecutive committed entries of one depot. It is valid until the history gains or loses a gap.
#[derive(Default)]
pub struct HistoryIndex {
    /// Newest first.
    summaries: VecDeque<Summary>,
}

fn compute_goods_bits(item: ItemIndex, lot: Option<&LotCode>) -> u128 {
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((item, lot));
    hash.to_le_bytes()[..4].iter().fold(0, |bits, byte| bits | 1 << (byte % 128))
}

impl From<&PastEntry> for Summary {
    fn from(entry: &PastEntry) -> Self {
        let timing = Timing {
            date: entry.date,
            acceptance_date: entry.get_acceptance_date(),
            has_effects: entry.has_effects,
            moves_stock: entry.entry.as_ref().map(|it| it.decode().moves_stock()),
        };
        let goods_bits = entry.movements.iter().fold(0, |bits, it| bits | compute_goods_bits(it.item, it.lot.as_ref()));
        Self { sequence: entry.sequence, timing, goods_bits }
    }
}

impl<'a> Selection<'a> {
    pub(super) fn new(line: &'a Line, start_sequence: Option<u64>) -> Self {
        Self { line, goods_bits: compute_goods_bits(line.item, line.lot.as_ref()), start_sequence }
    }

    /// Iterates over the needed ones of `entries`, which are oldest first and those of one series, from the newest on.
    pub fn iter_series_entries<'e>(&self, entries: &'e [PastEntry]) -> impl Iterator<Item = &'e PastEntry> {
        // The entries of a series have one date, and none is lost. The first that moves any stock gives a count its date.
        let first_moving_index = entries.iter().position(|it| Summary::from(it).timing.moves_stock == Some(true));
        let is_needed = move |&(index, entry): &(usize, &PastEntry)| {
            [Some(0), first_moving_index, Some(entries.len() - 1)].contains(&Some(index))
                || entries[0].date != entry.date
                || Some(entries[index - 1].sequence) < self.start_sequence
                || entry.iter_movements(self.line).next().is_some()
        };
        entries.iter().enumerate().rev().filter(is_needed).map(|(_, entry)| entry)
    }

    fn needs_entry(&self, [newer, summary, older]: [&Summary; 3]) -> bool {
        summary.goods_bits & self.goods_bits == self.goods_bits
            || newer.timing != summary.timing
            || older.timing != summary.timing
            || Some(older.sequence) < self.start_sequence
    }
}

impl HistoryIndex {
    /// Implements [`DepotHistory::visit_selected_entries`] for `history`, and indexes the entries that it has to read.
    pub fn visit_entries<H: DepotHistory + ?Sized>(
        &mut self,
        history: &H,
        end_sequence: u64,
        selection: &Selection,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, H::Error> {
        let newest_sequence = self.summaries.front().map(|summary| summary.sequence);
        let (mut new_summaries, mut is_joined) = (VecDeque::new(), false);
        let is_complete = history.visit_entries(end_sequence, &mut |entry| {
            is_joined = Some(entry.sequence) <= newest_sequence;
            if is_joined {
                return ControlFlow::Break(());
            }
            new_summaries.push_back(Summary::from(&entry));
            visit(entry)
        })?;
        if !is_joined {
            // A count with a recent cut-off must not discard the index of a stocktake that is still being booked.
            if new_summaries.len() >= self.summaries.len().min(MIN_REPLACING_COUNT) {
                self.summaries = new_summaries;
            }
            return Ok(is_complete);
        }
        let visited_count = new_summaries.len();
        new_summaries.into_iter().rev().for_each(|summary| self.summaries.push_front(summary));
        self.summaries.truncate(MAX_VISITED_ENTRIES);

        let summaries = &*self.summaries.make_contiguous();
        let first_index = summaries.partition_point(|it| it.sequence >= end_sequence).max(visited_count);
        for index in first_index..summaries.len() {
            if index > first_index
                && let Some([newer, summary, older]) = summaries.get(index - 1..index + 2)
                && !selection.needs_entry([newer, summary, older])
            {
                continue;
            }
            let mut flow = None;
            history.visit_entries(summaries[index].sequence + 1, &mut |entry| {
                flow = Some(visit(entry));
                ControlFlow::Break(())
            })?;
            if flow != Some(ControlFlow::Continue(())) {
                return Ok(flow.is_some());
            }
        }
        let end_sequence = summaries.last().map_or(end_sequence, |summary| summary.sequence.min(end_sequence));
        let (is_adjacent, mut is_full) = (first_index < summaries.len(), false);
        let is_complete = history.visit_entries(end_sequence, &mut |entry| {
            is_full = is_adjacent && self.summaries.len() >= MAX_VISITED_ENTRIES;
            if is_full {
                return ControlFlow::Break(());
            }
            self.summaries.extend(is_adjacent.then(|| Summary::from(&entry)));
            visit(entry)
        })?;
        Ok(is_complete && !is_full)
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, convert::Infallible};

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Movement, MovementKind};

    struct CountingHistory {
        entries: Vec<PastEntry>,
        read_count: Cell<usize>,
    }

    impl DepotHistory for CountingHistory {
        type Error = Infallible;

        fn visit_entries(
            &self,
            end: u64,
            visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
        ) -> Result<bool, Infallible> {
            self.entries[..self.entries.partition_point(|it| it.sequence < end)].visit_entries(end, &mut |entry| {
                self.read_count.set(self.read_count.get() + 1);
                visit(entry)
            })
        }
    }

    fn create_entry(sequence: u64, item: ItemIndex) -> PastEntry {
        let movement = Movement {
            entry_index: 0,
            depot: 0,
            item,
            kind: MovementKind::Receive,
            is_reversal: false,
            quantity: 1,
            lot: None,
            counterparty: None,
        };
        let date = Date::from_epoch_days((sequence / 3000) as u16);
        PastEntry { sequence, date, acceptance: None, entry: None, movements: vec![movement], has_effects: true }
    }

    #[test]
    fn counts_get_the_entries_of_their_goods_and_dates_without_reading_the_others_again() {
        let random = &mut ChaCha8Rng::seed_from_u64(0);
        let entries = Vec::from_iter((0..10_000).map(|sequence| create_entry(sequence, random.random_range(0..1000))));
        let (mut history, mut index) = (CountingHistory { entries, read_count: Cell::new(0) }, HistoryIndex::default());
        for item in 0..500 {
            let (line, start_sequence) = (Line { item, quantity: 0, lot: None }, random.random_range(1..10_000));
            let end_sequence = history.entries.len() as u64 - random.random_range(0..3);
            let mut sequences = Vec::new();
            let selection = Selection::new(&line, Some(start_sequence));
            let result = index.visit_entries(&history, end_sequence, &selection, &mut |entry| {
                sequences.push(entry.sequence);
                if entry.sequence < start_sequence { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            assert_eq!(result, Ok(true));
            assert!(sequences.is_sorted_by(|left, right| left > right));
            assert_eq!((sequences[0], sequences.last()), (end_sequence - 1, Some(&(start_sequence - 1))));
            for entry in &history.entries[start_sequence as usize..end_sequence as usize] {
                let is_needed = entry.movements[0].item == item
                    || entry.sequence == start_sequence
                    || [0, 2999].contains(&(entry.sequence % 3000));
                assert!(!is_needed || sequences.contains(&entry.sequence), "item {item}, entry {}", entry.sequence);
            }
            history.entries.push(create_entry(history.entries.len() as u64, item));
        }
        assert!(history.read_count.get() < 30_000, "{} entries were read", history.read_count.get());
    }
}
