//! What rule version 3 needs to know about a depot's past counts and lots.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::Lot;
use crate::{Date, LotCode};

/// A date of the ledger, to which later corrections apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordedDate {
    pub date: Date,
    /// The number of date corrections before it.
    pub epoch: u32,
    /// The days since the depot's restart, if that was recent. A power cut may have stopped the clocks.
    pub restart_age_days: Option<u8>,
}

/// The counts of one depot and item. It replaces the [`super::CountLog`] when it is first written.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CountHistory {
    /// The latest counts and reversals of counts, oldest first.
    pub counts: Vec<LoggedCount>,
    /// Upper bounds for the standing counts that `counts` lacks, oldest first.
    pub horizons: Vec<CountHorizon>,
    /// The latest goods that officers moved here or away, oldest first. No entry of the depot needs to show them.
    pub stock_moves: Vec<StockMove>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LoggedCount {
    pub lot: Option<LotCode>,
    pub sequence: u64,
    pub date: RecordedDate,
    pub quantity: u64,
    pub book_quantity: u64,
    /// The change of the stock, which excludes the differences of the counts that this one replaced.
    pub difference: i64,
    /// Whether this is a reversed count or the reversal of one.
    pub is_reversed: bool,
    /// Whether its `reason_code` is `opening`.
    pub is_opening: bool,
    /// Whether goods of the item may have been in transit to the depot.
    pub has_transit: bool,
    /// Whether a suspended or removed depot held such goods.
    pub has_departed_stock: bool,
    pub levels: StockLevels,
}

impl LoggedCount {
    /// Returns whether the count stands, and disagreed with the ledger.
    pub fn is_correction(&self) -> bool {
        !self.is_reversed && (self.difference != 0 || self.quantity != self.book_quantity)
    }

    /// Returns by how much the count exceeded the ledger.
    pub fn get_increase(&self) -> u64 {
        let increase = self.quantity.saturating_sub(self.book_quantity).max(self.difference.max(0) as u64);
        if self.is_reversed { 0 } else { increase }
    }

    /// As [`Self::get_increase`], but an opening stock is no surplus.
    fn get_surplus(&self) -> u64 {
        if self.is_opening { 0 } else { self.get_increase() }
    }

    /// Returns the horizon that stands for this count alone.
    pub fn to_horizon(&self) -> CountHorizon {
        CountHorizon {
            lot: self.lot.clone(),
            sequence: self.sequence,
            date: self.date,
            is_exact: true,
            is_correction: self.is_correction(),
            surplus: self.get_surplus(),
            increase: if self.has_departed_stock { self.get_increase() } else { 0 },
            has_transit: self.has_transit && self.get_surplus() > 0,
        }
    }
}

/// Ascending inclusive ranges that cover every quantity that a lot has had between two counts.
pub(crate) type StockLevels = Vec<(u64, u64)>;

/// A count that is not logged may have corrected `lot`, or else any lot, at `sequence` and `date` or earlier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CountHorizon {
    pub lot: Option<LotCode>,
    pub sequence: u64,
    pub date: RecordedDate,
    /// Whether it stands for the count `sequence` alone, and so ends with that count's reversal.
    pub is_exact: bool,
    /// Whether one of those counts may have disagreed with the ledger.
    pub is_correction: bool,
    /// The largest known surplus of the counts that it stands for.
    pub surplus: u64,
    /// The largest surplus or opening stock of one that has [`LoggedCount::has_departed_stock`].
    pub increase: u64,
    /// Whether one with a surplus has [`LoggedCount::has_transit`].
    pub has_transit: bool,
}

/// Officers changed a depot's stock by `quantity`, before or in its entry `sequence`, by moving that of `from`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StockMove {
    pub sequence: u64,
    pub from: NodeIndex,
    pub lot: Option<LotCode>,
    pub quantity: i64,
    pub date: RecordedDate,
    /// Whether a count has since started from the stock that includes it.
    pub is_counted: bool,
}

/// The goods of an item that senders have taken back from their waybills to a depot, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CancelledArrivals(pub Vec<CancelledArrival>);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CancelledArrival {
    pub sender: NodeIndex,
    pub waybill: u64,
    pub lot: Option<LotCode>,
    pub quantity: u64,
    pub date: RecordedDate,
}

/// The receiver's last count that matched the goods of the waybill with this sender and number when it was booked.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PrecedingCount(pub u64);

/// When a depot's lots of an item arrived and were last drawn from.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct LotHistory {
    /// The latest arrivals, oldest first.
    pub arrivals: Vec<LotArrival>,
    /// For each lot, the last date of a handover that may have preceded a booked withdrawal from it.
    pub withdrawals: Vec<(Lot, RecordedDate)>,
    /// The latest date that was evicted from either list.
    pub horizon: Option<RecordedDate>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LotArrival {
    pub code: LotCode,
    pub date: RecordedDate,
    pub quantity: u64,
    /// Whether the depot held nothing of the lot.
    pub is_first: bool,
}

/// The date of the first block of rule version 3, if earlier blocks had other rules and so no [`LotHistory`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LotHistoryStart(pub Option<RecordedDate>);

/// The ledger's date at a depot's last restart.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LastRestart(pub RecordedDate);

/// The last date that a depot has reached by a correction of its clock.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CorrectedReport(pub RecordedDate);

/// The latest advances of the date that were no midnight, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct DateJumps(pub Vec<DateJump>);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DateJump {
    pub from: RecordedDate,
    pub to: Date,
    /// The earliest date of a restart since which the date may have lagged.
    pub lag_start: Date,
}

/// When the lots of an item were last recalled or released, as far as that happened under rule version 3.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecallDates(pub BTreeMap<LotCode, RecordedDate>);
