//! The result of executing a block.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex};

use crate::{BlockSalt, Committee, Date, Entry, Header, ItemIndex, LotCode, Outcome, state::State};

/// Everything that follows from one block. [`crate::Ledger::apply`] adopts it.
#[derive(Clone, Debug)]
pub struct Execution {
    /// The hash of `header`.
    pub block_hash: Digest,
    /// The root of the state after the block.
    pub state_root: Digest,
    /// The block's header.
    pub header: Header,
    /// The salt of the hashes in `header`. A node stores it with the block, and never transmits it.
    pub salt: Option<BlockSalt>,
    /// The outcomes by entry index.
    pub outcomes: Vec<Outcome>,
    /// By entry index, the entry's sequence number at its depot: what `reverse` targets, and a transfer's waybill.
    pub sequences: Vec<u64>,
    /// The stock movements of the applied entries, in entry order.
    pub movements: Vec<Movement>,
    /// Whether the block changed or removed the meaning of an item name, a unit or a pack.
    pub has_changed_spellings: bool,
    /// The stock before the block, if the block has advanced the date.
    pub closing_stock: Option<Arc<ClosingStock>>,
    pub(crate) state: State,
}

/// The stock of all depots at the end of a date.
#[derive(Debug)]
pub struct ClosingStock {
    /// The date that has ended.
    pub date: Date,
    /// The result of [`Ledger::iter_usable_parcels`](crate::Ledger::iter_usable_parcels).
    pub parcels: Vec<UsableParcel>,
}

/// A part of a depot's stock that is not recalled.
#[derive(Clone, Copy, Debug)]
pub struct UsableParcel {
    /// The depot that holds it.
    pub depot: NodeIndex,
    /// The item.
    pub item: ItemIndex,
    /// The quantity in base units.
    pub quantity: u64,
    /// The expiry date, if the item is tracked by lot.
    pub expires_on: Option<Date>,
}

impl UsableParcel {
    /// Returns whether the parcel has not expired by `date`.
    pub fn is_usable_on(&self, date: Date) -> bool {
        self.expires_on.is_none_or(|expires_on| date <= expires_on)
    }
}

impl Execution {
    /// Returns the agreed date after the block.
    pub fn date(&self) -> Date {
        self.state.globals.date
    }

    /// Returns [`Ledger::get_date_epoch`](crate::Ledger::get_date_epoch) after the block.
    pub fn date_epoch(&self) -> u32 {
        self.state.settings.date_corrections.len() as u32
    }

    /// Returns the signers of the next height.
    pub fn next_committee(&self) -> &Committee {
        &self.state.committee
    }
}

/// The cause of a stock movement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum MovementKind {
    /// Goods arrived from outside the ledger.
    Receive,
    /// Goods were handed over.
    Issue,
    /// Goods left in a transfer.
    TransferOut,
    /// Goods arrived in a transfer.
    TransferIn,
    /// Goods were written off.
    WriteOff,
    /// A count corrected the stock. The quantity is 0 if the count matched.
    CountAdjustment,
    /// Goods in transit to the depot were lost. This reduces the stock in transit, not the depot's stock.
    TransitLoss,
    /// Goods were handed over on an earlier date, and booked by a late issue.
    LateIssue,
    /// A marker: a late or offline issue took its household beyond the item's allowance.
    OverAllowance,
    /// A marker: an offline issue went to a card that officers had suspended or unregistered.
    BlockedCard,
    /// A marker: an offline issue took a lot that officers had recalled.
    RecalledLot,
    /// A marker: a generated entry overtook the target of an offline reversal, whose number is thus greater by one.
    TargetShift,
    /// A marker: the stock lacked goods of an offline issue, and a count adjustment has added them.
    Shortage,
    /// A marker: an offline issue committed after the collections of its period had expired, so an excess may be unmarked.
    UncheckedAllowance,
}

impl MovementKind {
    /// Returns whether a movement of this kind only says something about its entry, and has quantity 0.
    pub fn is_marker(self) -> bool {
        matches!(
            self,
            Self::OverAllowance
                | Self::BlockedCard
                | Self::RecalledLot
                | Self::TargetShift
                | Self::Shortage
                | Self::UncheckedAllowance
        )
    }
}

impl Entry {
    /// Returns the entry with the true number of its target, if it is an offline reversal with these `movements`.
    pub fn resolve_target(mut self, movements: &[Movement]) -> Self {
        if let Self::Reverse { sequence, .. } = &mut self {
            let shift = movements.iter().filter(|movement| movement.kind == MovementKind::TargetShift).count();
            *sequence = sequence.saturating_add(shift as u64);
        }
        self
    }
}

/// One change to the stock of one item and lot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    /// The index of the entry in its block.
    pub entry_index: usize,
    /// The depot whose stock changes. It submitted the entry, unless officers moved a departed depot's stock.
    pub depot: NodeIndex,
    /// The item.
    pub item: ItemIndex,
    /// The cause; for a reversal, that of the original movement.
    pub kind: MovementKind,
    /// Whether the movement undoes an earlier one, with the opposite sign.
    pub is_reversal: bool,
    /// The change in base units: positive for an increase, negative for a decrease or a loss.
    pub quantity: i64,
    /// The lot, if the item is tracked by lot.
    pub lot: Option<LotCode>,
    /// The other depot of a transfer.
    pub counterparty: Option<NodeIndex>,
}
