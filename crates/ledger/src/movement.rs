//! The changes of stock that entries cause.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{ItemIndex, LotCode};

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
