//! The reply to `GET /v1/movements`.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Card, Date, EntryKind};
use utoipa::ToSchema;

use crate::EntryMovement;

/// The movements of consecutive blocks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MovementPage {
    /// In the ledger's order.
    pub movements: Vec<FeedMovement>,
    /// The `after` of the next page. It is valid at every node of the ledger, for good.
    pub cursor: String,
    /// Whether the node has blocks after `cursor`.
    pub has_more: bool,
}

/// One change to a depot's stock of one item and lot, with what its entry states.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeedMovement {
    /// The height of its block.
    pub height: u64,
    /// The index of its entry in that block.
    pub index: usize,
    /// The ledger's date in that block.
    pub date: Date,
    /// The date on which the goods moved or were counted, if the entry states one.
    pub occurred_on: Option<Date>,
    /// The depot whose stock changes.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// That depot's name.
    pub depot_name: String,
    /// The change.
    #[serde(flatten)]
    pub movement: EntryMovement,
    /// The entry's kind.
    pub entry_kind: EntryKind,
    /// The entry's depot. It differs from `depot` if the entry moves the stock of a departed depot.
    #[schema(value_type = u16)]
    pub entry_depot: NodeIndex,
    /// The entry's sequence number at `entry_depot`, which for a transfer is its waybill's.
    pub sequence: u64,
    /// The card of an issue.
    pub household: Option<Card>,
    /// The recipient of an issue.
    pub recipient: Option<String>,
    /// The waybill that a confirmation or a return names.
    pub waybill: Option<u64>,
    /// The entry that a reversal undoes.
    pub target_sequence: Option<u64>,
    /// The supplier of a receipt.
    pub supplier: Option<String>,
    /// The reference of a receipt or a transfer.
    pub reference: Option<String>,
}
