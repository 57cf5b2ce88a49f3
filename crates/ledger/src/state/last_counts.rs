//! What rule version 4 records about counts and lots.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::{Cargo, Lot, RecordedDate};
use crate::{Date, ItemIndex, LotCode};

/// The numbers of [`ExternalChanges`] that are kept. Each has one lot.
const MAX_STOCK_MOVES: usize = 256;
const MAX_CANCELLED_LOADS: usize = 64;

/// An item, and its lot if it is tracked by lot.
pub(crate) type Goods = (ItemIndex, Option<LotCode>);

/// The last count of each lot of one depot and item.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct LastCounts {
    /// Oldest first.
    pub counts: Vec<(Option<LotCode>, LastCount)>,
    /// An upper bound for the counts of the lots that `counts` has evicted.
    pub evicted_count: Option<LastCount>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LastCount {
    pub origin: CountOrigin,
    pub sequence: u64,
    /// The cut-off: the depot's entries below this sequence number precede the count.
    pub end_sequence: u64,
    /// The number of entries from `end_sequence` on that may have been booked before the count was taken.
    pub uncertain_entry_count: u64,
    /// The entries between the cut-off and the count that also precede it.
    pub counted_ranges: Vec<Range<u64>>,
    /// The first and last date on which it may have been taken.
    pub dates: (Date, Date),
    /// The number of date corrections before `dates` were recorded.
    pub epoch: u32,
    pub has_unbooked_documents: bool,
    /// The number of [`ExternalChanges`] before it.
    pub external_change_count: u64,
    /// Whether no entry has been reclassified against it.
    pub is_reversible: bool,
    /// Whether the reversal or return of an entry has been reclassified against it. The corrected form of that entry is
    /// then an unbooked document, whatever the count stated.
    pub has_retracted_entry: bool,
}

/// What has set the stock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CountOrigin {
    Count,
    /// Officers moved the stock away. It may have included the loads that [`LastCount::get_load_end`] selected before.
    StockMove {
        load_end: u64,
        /// The depot that got the stock, and its next sequence number at that moment.
        destination: (NodeIndex, u64),
    },
    /// One of the counts that [`LastCounts`] has evicted.
    Evicted,
    /// A count of an earlier rule version. Unless `is_logged`, the state does not tell whether there was one.
    EarlierRules {
        is_logged: bool,
    },
}

impl LastCount {
    /// Returns the depot's next sequence number after the count was booked, or 0 if that was under earlier rules.
    pub fn get_next_sequence(&self) -> u64 {
        match self.origin {
            CountOrigin::Count | CountOrigin::Evicted => self.sequence + 1,
            CountOrigin::StockMove { .. } => self.sequence,
            CountOrigin::EarlierRules { .. } => 0,
        }
    }

    /// Returns the value of [`WaybillFacts::receiver_end_sequence`] below which the count may include a waybill's load.
    pub fn get_load_end(&self) -> u64 {
        match self.origin {
            CountOrigin::StockMove { load_end, .. } => load_end,
            CountOrigin::EarlierRules { .. } => 1,
            CountOrigin::Count | CountOrigin::Evicted if self.has_unbooked_documents => u64::MAX,
            CountOrigin::Count | CountOrigin::Evicted => self.sequence + 1,
        }
    }
}

/// The latest actions of other depots and of officers on one depot's goods of an item. Its own entries do not show them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExternalChanges {
    /// The number of all changes, evicted ones included.
    pub change_count: u64,
    /// Oldest first, with their indexes among all changes.
    changes: Vec<(u64, ExternalChange)>,
    /// The index and date of the last evicted change by a sender that may matter to a count.
    pub evicted_load: Option<(u64, RecordedDate)>,
}

impl ExternalChanges {
    /// Iterates over the changes of `lot` with their indexes.
    pub fn iter_changes(&self, lot: Option<&LotCode>) -> impl Iterator<Item = (u64, &ExternalChange)> {
        self.changes.iter().filter(move |(_, it)| it.lot.as_ref() == lot).map(|(index, change)| (*index, change))
    }

    /// Appends `change`. Senders and officers have separate limits, so that no sender can evict a stock move.
    pub fn add_change(&mut self, change: ExternalChange) {
        let is_stock_move = change.is_stock_move();
        self.changes.push((self.change_count, change));
        self.change_count += 1;
        let has_same_origin = |(_, other): &(u64, ExternalChange)| other.is_stock_move() == is_stock_move;
        let max_count = if is_stock_move { MAX_STOCK_MOVES } else { MAX_CANCELLED_LOADS };
        if self.changes.iter().filter(|it| has_same_origin(it)).count() > max_count
            && let Some((index, change)) = self.changes.extract_if(.., |it| has_same_origin(it)).next()
            && !is_stock_move
            && change.kind != ExternalChangeKind::NoEffect
        {
            self.evicted_load = Some((index, change.date));
        }
    }

    /// Records that `sender` has reversed its return of `waybill`.
    pub fn reopen_load(&mut self, sender: NodeIndex, waybill: u64) {
        let load = (sender, ExternalChangeKind::CancelledLoad { waybill });
        let changes = self.changes.iter_mut().filter(|(_, change)| (change.other_depot, change.kind) == load);
        changes.for_each(|(_, change)| change.kind = ExternalChangeKind::NoEffect);
    }
}

impl ExternalChange {
    fn is_stock_move(&self) -> bool {
        matches!(self.kind, ExternalChangeKind::Arrival | ExternalChangeKind::Departure)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ExternalChange {
    pub kind: ExternalChangeKind,
    pub other_depot: NodeIndex,
    pub lot: Option<LotCode>,
    pub quantity: u64,
    /// The depot's entries below this sequence number had committed.
    pub end_sequence: u64,
    pub date: RecordedDate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ExternalChangeKind {
    /// Officers moved the goods here.
    Arrival,
    /// Officers moved the goods away.
    Departure,
    /// The sender took the goods of `waybill` back.
    CancelledLoad { waybill: u64 },
    /// The last count already included the arrival, or the sender has reversed its return.
    NoEffect,
    /// The sender of a counted load took it from the stock, while the depot was no member.
    RemovedLoad,
}

/// Supplements the [`super::UndoRecord`] with this depot and sequence number.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CountEffects {
    /// The goods for which the entry was reclassified.
    pub counted_goods: Vec<Goods>,
    /// What a return took from the receiver's stock, because a count had included it.
    pub removed_loads: Vec<Cargo>,
    /// For a count, its lot and the count that it replaced.
    pub replaced_count: Option<(Option<LotCode>, Option<LastCount>)>,
}

impl CountEffects {
    pub fn is_empty(&self) -> bool {
        self.counted_goods.is_empty() && self.removed_loads.is_empty() && self.replaced_count.is_none()
    }
}

/// Supplements the [`super::Shipment`] with this sender and number, unless an earlier rule version booked it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct WaybillFacts {
    /// The receiver's entries below this sequence number had committed before it.
    pub receiver_end_sequence: u64,
    /// The goods for which the transfer was reclassified.
    pub counted_goods: Vec<Goods>,
}

/// The lots of an item that have run out at a depot.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct EmptiedLots {
    /// Oldest first, with the date on which that was booked.
    pub lots: Vec<(Lot, RecordedDate)>,
    /// The date of the last lot that was evicted.
    pub horizon: Option<RecordedDate>,
}

/// The sequence numbers of the latest entries that a depot's node has generated, in ascending order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SystemEntries(pub Vec<u64>);

/// The state before the first block of rule version 4.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CountRulesStart {
    /// The date, if earlier blocks had other rules.
    pub date: Option<RecordedDate>,
    /// By depot, the number of its entries, if some of them may be counts that the state has not logged.
    pub unlogged_end_sequences: Vec<u64>,
}

/// The sequence numbers of the latest boot entries of the depot with this identifier.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BootEntries {
    /// The list has every boot entry from this sequence number on.
    pub first_sequence: u64,
    pub sequences: Vec<u64>,
}

/// Identified by a depot and an item. The emptied lots whose last goods left by the reversal of a receipt or a count.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RetractedLots(pub Vec<LotCode>);

/// The number of lots that rule version 5 has added to the [`LastCounts`] of the depot with this identifier.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CountedLotCount(pub usize);

/// From rule version 5, the latest standing counts of one depot and item that have stated unbooked documents, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct IncompleteCounts(pub Vec<IncompleteCount>);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IncompleteCount {
    pub lot: Option<LotCode>,
    pub sequence: u64,
    /// The last date on which it may have been taken, and the number of date corrections before it.
    pub date: Date,
    pub epoch: u32,
}
