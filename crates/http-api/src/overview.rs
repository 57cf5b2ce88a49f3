//! The reply to `GET /v1/overview`.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, LotCode, LotView, TransferView};
use utoipa::ToSchema;

use crate::{DepotHealth, Membership};

/// The stock of all depots, and what needs a coordinator's attention.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The ledger's date.
    pub date: Date,
    /// The number of dates, at most 30 and ending with `date`, over which `daily_issue` is averaged.
    pub observed_days: u16,
    /// The number of days after `date` whose needs are planned.
    pub horizon_days: u16,
    /// The sums over all depots, by item.
    pub totals: Vec<ItemTotal>,
    /// Each depot's stock.
    pub depots: Vec<DepotSupply>,
    /// The first 500 transfers that would meet the shortages, by `needed_on`.
    pub suggested_transfers: Vec<SuggestedTransfer>,
    /// The number of all such transfers.
    pub suggested_transfer_count: usize,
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

/// What a depot has and needs of one item. Quantities are in base units.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ItemSupply {
    /// The item's code.
    pub item: String,
    /// The whole stock.
    pub stock: u64,
    /// The stock without expired, recalled and held lots.
    pub usable_stock: u64,
    /// The quantity on open waybills to the depot, which `stock` excludes.
    pub in_transit: u64,
    /// `in_transit` without expired, recalled and held lots.
    pub usable_in_transit: u64,
    /// The quantity issued in the observed days, net of reversals, divided by their number.
    pub daily_issue: f64,
    /// What the depot's households may still collect in this period.
    pub uncollected: u64,
    /// Their allowances in the periods that start within the horizon, and the scheduled increases within a period.
    pub next_entitlements: u64,
    /// The issues within the horizon that are no household's ration, at their recent rate.
    pub other_use: u64,
    /// What the depot has requested and no waybill has filled; 0 in the valley's total.
    pub requested: u64,
    /// The part of the three needs that the usable stock and transit cannot meet before they expire, and at least `requested`.
    pub shortage: u64,
    /// The usable stock that those needs leave over; 0 if the depot has requested the item.
    pub surplus: u64,
    /// The date of the first need that is not met, or today if an item without entitlements has run out; otherwise null.
    pub runs_short_on: Option<Date>,
}

/// One item, as if all depots pooled their stock.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ItemTotal {
    /// The valley's supply. Its `shortage` must come from outside.
    #[serde(flatten)]
    pub supply: ItemSupply,
    /// The item's name.
    pub item_name: String,
    /// The part of the entitlements whose households have neither a home depot nor a recent collection.
    pub unassigned_need: u64,
}

/// A part of one depot's surplus that would meet another's shortage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SuggestedTransfer {
    /// The depot with the surplus.
    #[schema(value_type = u16)]
    pub sender: NodeIndex,
    /// The depot with the shortage.
    #[schema(value_type = u16)]
    pub receiver: NodeIndex,
    /// The item's code.
    pub item: String,
    /// The quantity in base units.
    pub quantity: u64,
    /// The lot, if the item is tracked by lot.
    pub lot: Option<LotCode>,
    /// That lot's expiry date.
    pub expires_on: Option<Date>,
    /// The first date on which the receiver needs the goods.
    pub needed_on: Date,
}

/// All items at one depot.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DepotSupply {
    /// The depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The depot's name.
    pub name: String,
    /// Whether the depot is in the committee.
    pub membership: Membership,
    /// One for each item, in the catalog's order.
    pub items: Vec<ItemSupply>,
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
