//! A depot's past entries, which only its node stores.

use std::{convert::Infallible, ops::ControlFlow};

use slotledger_crypto::NodeIndex;

use super::{Preparation, PrepareError, Selection};
use crate::{Block, Date, EncodedEntry, Entry, Execution, Line, Movement, MovementKind};

/// Bounds the time and memory of one request.
pub(super) const MAX_VISITED_ENTRIES: usize = 50_000;

/// One of a depot's entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PastEntry {
    /// Its sequence number.
    pub sequence: u64,
    /// The ledger's date after its block.
    pub date: Date,
    /// What its node knew when it accepted the entry, unless it has lost the submission.
    pub acceptance: Option<Acceptance>,
    /// The entry, if the node still has it.
    pub entry: Option<EncodedEntry>,
    /// Its movements, which are none if it was rejected.
    pub movements: Vec<Movement>,
    /// Whether `date` and `movements` are known. Release 0.1.0 stored only the entry.
    pub has_effects: bool,
}

/// What identifies an entry at its node, and the ledger when that accepted it. While it is pending, the date may change, and
/// entries that the node generates may overtake it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acceptance {
    /// Its number in the order of acceptance.
    pub ticket: u64,
    /// Distinguishes it from an equal entry that takes its position after the disk is restored.
    pub checksum: u32,
    /// The ledger's date, if that is recorded.
    pub date: Option<Date>,
}

/// The committed entries of one depot.
pub trait DepotHistory {
    /// A failure of the storage.
    type Error;

    /// Returns the time of the request that is being prepared.
    fn get_request_time(&self) -> super::RequestTime {
        super::RequestTime::default()
    }

    /// Calls `visit` with the entries below `end_sequence`, newest first, until it breaks. Entries that nodes generate may
    /// be omitted. Returns `false` if it had to stop before an entry that is not stored.
    fn visit_entries(
        &self,
        end_sequence: u64,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, Self::Error>;

    /// As [`Self::visit_entries`], but may omit the entries that `selection` does not need.
    fn visit_selected_entries(
        &self,
        end_sequence: u64,
        _selection: &Selection,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, Self::Error> {
        self.visit_entries(end_sequence, visit)
    }
}

/// A complete history, oldest first.
impl DepotHistory for [PastEntry] {
    type Error = Infallible;

    fn visit_entries(
        &self,
        end_sequence: u64,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, Infallible> {
        _ = self.iter().rev().filter(|entry| entry.sequence < end_sequence).cloned().try_for_each(visit);
        Ok(true)
    }
}

/// Why a search through the history has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SearchEnd {
    /// The visitor needed no more, or has seen the depot's first entry.
    Complete,
    /// The next entry is not stored.
    Gap,
    /// It has visited [`MAX_VISITED_ENTRIES`].
    Limit,
}

impl PastEntry {
    /// Returns `depot`'s entries in `block`, which has led to `execution`.
    pub fn list_entries(block: &Block, execution: &Execution, depot: NodeIndex) -> Vec<Self> {
        let entries = block.iter_entries().enumerate().filter(|(_, (other, _))| *other == depot);
        let create_entry = |(index, (_, entry)): (usize, (_, &EncodedEntry))| {
            let movements = &execution.movements[execution.movements.partition_point(|it| it.entry_index < index)..];
            Self {
                sequence: execution.sequences[index],
                date: execution.date(),
                acceptance: None,
                has_effects: true,
                entry: Some(entry.clone()),
                movements: movements.iter().take_while(|movement| movement.entry_index == index).cloned().collect(),
            }
        };
        entries.map(create_entry).collect()
    }

    /// Returns the earliest date that the entry has had.
    pub(super) fn get_acceptance_date(&self) -> Date {
        self.acceptance.and_then(|acceptance| acceptance.date).map_or(self.date, |date| date.min(self.date))
    }

    /// Omits what a return has taken from the stock of a departed receiver.
    pub(super) fn remove_receiver_movements(&mut self, depot: NodeIndex) {
        self.movements.retain(|movement| movement.depot == depot || movement.kind != MovementKind::CountAdjustment);
    }

    /// Returns whether its node generated the entry.
    pub(super) fn is_system(&self) -> bool {
        self.entry.as_ref().is_some_and(|entry| entry.decode().is_system())
    }

    /// Iterates over the movements that changed the stock of `line`'s item and lot.
    pub(super) fn iter_movements(&self, line: &Line) -> impl Iterator<Item = &Movement> {
        self.movements.iter().filter(|movement| {
            (movement.item, &movement.lot) == (line.item, &line.lot)
                && movement.kind != MovementKind::TransitLoss
                && !movement.kind.is_marker()
        })
    }

    /// Returns whether the entry carried an operation of officers, whose movements are not the depot's own.
    pub(super) fn is_operation(&self) -> bool {
        match &self.entry {
            Some(entry) => matches!(entry.decode(), Entry::Admin(_)),
            None => self.movements.windows(2).any(|pair| pair[0].depot != pair[1].depot),
        }
    }
}

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Visits the committed entries below `end_sequence`, newest first, as far as their effects are known.
    pub(super) fn visit_history(
        &self,
        end_sequence: u64,
        visit: impl FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<SearchEnd, PrepareError<H::Error>> {
        self.visit_selected_history(end_sequence, None, visit)
    }

    /// As [`Self::visit_history`], but may omit the entries that `selection` does not need.
    pub(super) fn visit_selected_history(
        &self,
        end_sequence: u64,
        selection: Option<&Selection>,
        mut visit: impl FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<SearchEnd, PrepareError<H::Error>> {
        let mut has_effects = true;
        let search_end = self.visit_selected_entries(end_sequence, selection, |entry| {
            has_effects = entry.has_effects;
            if has_effects { visit(entry) } else { ControlFlow::Break(()) }
        })?;
        Ok(if has_effects { search_end } else { SearchEnd::Gap })
    }

    /// Visits the committed entries below `end_sequence`, newest first.
    pub(super) fn visit_stored_entries(
        &self,
        end_sequence: u64,
        visit: impl FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<SearchEnd, PrepareError<H::Error>> {
        self.visit_selected_entries(end_sequence, None, visit)
    }

    fn visit_selected_entries(
        &self,
        end_sequence: u64,
        selection: Option<&Selection>,
        mut visit: impl FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<SearchEnd, PrepareError<H::Error>> {
        let (mut visited_count, mut date) = (0, self.ledger.date());
        let end_sequence = end_sequence.min(self.committed_ledger.get_next_sequence(self.depot));
        let visit_entry = &mut |mut entry: PastEntry| {
            visited_count += 1;
            entry.remove_receiver_movements(self.depot);
            // Officers may have set the date back since.
            date = date.min(entry.date);
            if visited_count > MAX_VISITED_ENTRIES {
                ControlFlow::Break(())
            } else {
                visit(PastEntry { date, ..entry })
            }
        };
        let is_complete = match selection {
            Some(selection) => self.history.visit_selected_entries(end_sequence, selection, visit_entry),
            None => self.history.visit_entries(end_sequence, visit_entry),
        };
        Ok(match is_complete.map_err(PrepareError::History)? {
            false => SearchEnd::Gap,
            true if visited_count > MAX_VISITED_ENTRIES => SearchEnd::Limit,
            true => SearchEnd::Complete,
        })
    }
}
