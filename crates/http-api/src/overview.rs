//! The reply to `GET /v1/overview`.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, LotView, TransferView};
use utoipa::ToSchema;

use crate::{DepotHealth, Membership};

/// The stock of all depots, and what needs a coordinator's attention.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The ledger's date.
    pub date: Date,
    /// The number of dates, at most 30 and ending with `date`, over which `daily_issue` is averaged.
    pub observed_days: u16,
    /// The sums over all depots, by item.
    pub totals: Vec<ItemTotal>,
    /// Each depot's stock.
    pub depots: Vec<DepotCover>,
    /// The first 500 lots, in stock or in transit, that have expired or expire soon, by expiry date.
    pub expiring_lots: Vec<ExpiringLot>,
    /// The number of all such lots.
    pub expiring_lot_count: usize,
    /// The first 500 open waybill lines that were sent long ago, oldest first.
    pub old_waybills: Vec<OldWaybill>,
    /// The number of all such lines.
    pub old_waybill_count: usize,
    /// The members that do not take part in commits, as far as this node can tell.
    pub depots_down: Vec<DepotHealth>,
}

/// How long the stock of one item lasts. Quantities are in base units.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ItemCover {
    /// The item's code.
    pub item: String,
    /// The whole stock.
    pub stock: u64,
    /// The stock without expired and recalled lots.
    pub usable_stock: u64,
    /// The quantity on open waybills to the depot, which `stock` excludes.
    pub in_transit: u64,
    /// `in_transit` without expired and recalled lots.
    pub usable_in_transit: u64,
    /// The mean quantity issued on a day, net of reversals. The days on which the depot had no usable stock are left out.
    pub daily_issue: f64,
    /// `usable_stock` divided by `daily_issue`. It is 0 if the item was held and no usable stock is left, and otherwise null
    /// if nothing was issued.
    pub days_of_cover: Option<f64>,
    /// `days_of_cover` once `usable_in_transit` has arrived.
    pub days_of_cover_after_arrival: Option<f64>,
}

/// One item at all depots.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ItemTotal {
    /// The stock at depots.
    #[serde(flatten)]
    pub cover: ItemCover,
    /// The item's name.
    pub item_name: String,
}

/// All items at one depot.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DepotCover {
    /// The depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The depot's name.
    pub name: String,
    /// Whether the depot is in the committee.
    pub membership: Membership,
    /// One for each item, in the catalog's order.
    pub items: Vec<ItemCover>,
}

/// A lot that has expired or expires soon.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExpiringLot {
    /// The lot, at the depot that holds or will receive it.
    #[serde(flatten)]
    pub lot: LotView,
    /// The sending depot; null if the lot is in stock.
    #[schema(value_type = Option<u16>)]
    pub sender: Option<NodeIndex>,
    /// The transfer's sequence number at `sender`; null if the lot is in stock.
    pub waybill: Option<u64>,
}

/// One item of a waybill that has been open for long.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OldWaybill {
    /// The waybill.
    #[serde(flatten)]
    pub transfer: TransferView,
    /// The number of days since it was sent.
    pub age_days: u16,
}
