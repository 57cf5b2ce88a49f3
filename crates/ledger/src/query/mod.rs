//! Read-only views of the state, in the form that the HTTP API serves.

mod date_reports;
mod dates;
mod depots;
mod entitlements;
mod expected_lots;
mod handovers;
mod households;
mod messages;
mod offline;
mod proposal_prediction;
mod proposals;
mod register;
mod stock_requests;
mod waves;
mod waybills;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

pub use self::{
    date_reports::DateStatus,
    depots::{DepotStatus, DepotView, FlagView},
    entitlements::{Entitlement, Entitlements},
    expected_lots::UnexpectedExpiry,
    handovers::{IssuedGoods, LotBlock},
    households::{AllowanceView, CardStatus, HouseholdView},
    messages::MessageView,
    offline::OfflinePolicy,
    proposals::{DecidedProposal, PendingProposal},
    register::{ProvisionalView, RegisterRow},
    stock_requests::{FillView, StockRequestLineView, StockRequestView},
    waves::WaveView,
    waybills::{WaybillLineView, WaybillView},
};
use crate::{
    Date, DepotLimits, DepotWeight, ItemIndex, Ledger, LotCode, Officers, OperationResult, Proposal,
    RegistrationPolicy,
    kinds::LotHolds,
    state::{Parcel, RecalledLots, Shipment, Stock, SuspendedDepot, Waybill, sum_quantities},
};

/// One depot's stock of one item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Balance {
    /// The depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The item's code.
    pub item: String,
    /// The stock in base units, expired and recalled lots included.
    pub stock: u64,
    /// The depot's name.
    #[serde(default)]
    pub depot_name: String,
    /// The item's name.
    #[serde(default)]
    pub item_name: String,
}

/// A quantity of one lot, at a depot or on a waybill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct LotView {
    /// The depot that holds or will receive it.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The item's code.
    pub item: String,
    /// The lot.
    pub lot: LotCode,
    /// The quantity in base units.
    pub quantity: u64,
    /// The last date on which it may be issued.
    pub expires_on: Date,
    /// Whether `expires_on` is before the ledger's date.
    pub is_expired: bool,
    /// Whether officers recalled it.
    pub is_recalled: bool,
    /// The entry by which the depot has put it on hold, or null. Reversing that entry releases it.
    #[serde(default)]
    pub hold_sequence: Option<u64>,
    /// The depot's name.
    #[serde(default)]
    pub depot_name: String,
    /// The item's name.
    #[serde(default)]
    pub item_name: String,
}

/// What is still in transit of one item on a waybill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TransferView {
    /// The sending depot.
    #[schema(value_type = u16)]
    pub sender: NodeIndex,
    /// The receiving depot.
    #[schema(value_type = u16)]
    pub receiver: NodeIndex,
    /// The transfer's sequence number at the sender.
    pub waybill: u64,
    /// The sender's own name for the waybill.
    pub reference: Option<String>,
    /// The item's code.
    pub item: String,
    /// The quantity that was sent.
    pub sent_quantity: u64,
    /// The quantity that is not confirmed yet.
    pub remaining_quantity: u64,
    /// The ledger's date when it was sent.
    pub sent_on: Date,
    /// The lots that are not confirmed yet.
    pub lots: Vec<LotView>,
    /// The sending depot's name.
    #[serde(default)]
    pub sender_name: String,
    /// The receiving depot's name.
    #[serde(default)]
    pub receiver_name: String,
    /// The item's name.
    #[serde(default)]
    pub item_name: String,
}

/// The state of administration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AdminView {
    /// The signers of operations.
    #[schema(value_type = Object)]
    pub officers: Officers,
    /// The officers' names, in the order of their keys.
    #[serde(default)]
    pub officer_names: Vec<String>,
    /// The nonce that the next proposal must have.
    pub next_nonce: u64,
    /// Whether issues to unregistered cards are rejected.
    pub is_register_required: bool,
    /// The number of households in the register.
    pub registered_count: u64,
    /// The authorized proposals that are not effective yet.
    #[schema(value_type = Vec<Object>)]
    pub scheduled: Vec<Proposal>,
    /// The results of the latest operations, in order of nonce.
    pub results: Vec<OperationResult>,
    /// The ledger's rule version.
    #[serde(default)]
    pub rule_version: u32,
    /// The depots that officers can resume.
    #[serde(default)]
    pub suspended_depots: Vec<DepotWeight>,
    /// The daily limits of every depot.
    #[serde(default)]
    pub depot_limits: DepotLimits,
    /// What supervisors may do to the register.
    #[serde(default)]
    pub registration: RegistrationPolicy,
    /// The number of supervisors' changes of the register so far, with those that undo one.
    #[serde(default)]
    pub change_count: u64,
    /// The depots that lead in turn; empty for an open election.
    #[serde(default)]
    #[schema(value_type = Vec<u16>)]
    pub coordinators: Vec<NodeIndex>,
    /// The depots that are joining, or null.
    #[serde(default)]
    pub wave: Option<WaveView>,
    /// By depot, the number of its committed entries.
    #[serde(default)]
    pub next_sequences: Vec<u64>,
    /// The `effective_height` for a proposal with `next_nonce` that applies at once. It is above 0 only for the first
    /// operation after an upgrade to rule version 3.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub min_effective_height: u64,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

impl Ledger {
    /// Returns `depot`'s stock of `item` in base units.
    pub fn get_stock(&self, depot: NodeIndex, item: ItemIndex) -> u64 {
        self.state.get::<Stock>((depot, item)).map_or(0, |stock| sum_quantities(&stock.parcels))
    }

    /// Returns `depot`'s stock of `lot`, or without one of an item that is not tracked by lot.
    pub fn get_lot_stock(&self, depot: NodeIndex, item: ItemIndex, lot: Option<&LotCode>) -> u64 {
        self.state.get::<Stock>((depot, item)).map_or(0, |stock| stock.get_lot_quantity(lot))
    }

    /// Returns whether `depot` has or once had a stock of `item`.
    pub fn has_held_item(&self, depot: NodeIndex, item: ItemIndex) -> bool {
        self.state.get::<Stock>((depot, item)).is_some()
    }

    /// Returns the stock of every item at `depot`, or at all depots. A depot that never existed has no balances.
    pub fn get_balances(&self, depot: Option<NodeIndex>) -> Vec<Balance> {
        self.iter_balances(depot).collect()
    }

    /// Iterates over the rows of [`Ledger::get_balances`].
    pub fn iter_balances(&self, depot: Option<NodeIndex>) -> impl Iterator<Item = Balance> {
        let depots = (0..self.committee().node_count() as NodeIndex)
            .filter(move |&index| depot.is_none_or(|depot| depot == index));
        let get_depot_balances = move |depot| {
            let items = (0..).zip(&self.catalog().items);
            items.map(move |(index, item)| Balance {
                depot,
                item: item.code.clone(),
                item_name: item.get_name().into(),
                depot_name: self.catalog().get_depot_name(depot),
                stock: self.get_stock(depot, index),
            })
        };
        depots.flat_map(get_depot_balances)
    }

    /// Returns the lots held at `depot`, or at all depots, by depot, item and expiry date.
    pub fn get_lots(&self, depot: Option<NodeIndex>) -> Vec<LotView> {
        self.iter_lots(depot).collect()
    }

    /// Iterates over the rows of [`Ledger::get_lots`].
    pub fn iter_lots(&self, depot: Option<NodeIndex>) -> impl Iterator<Item = LotView> {
        let ids = (depot.unwrap_or(0), 0)..=(depot.unwrap_or(NodeIndex::MAX), ItemIndex::MAX);
        self.state.scan::<Stock>(ids).flat_map(|((depot, item), stock)| self.describe_lots(depot, item, stock.parcels))
    }

    /// Returns `depot`'s lots of `item`, by expiry date.
    pub fn get_item_lots(&self, depot: NodeIndex, item: ItemIndex) -> Vec<LotView> {
        self.describe_lots(depot, item, self.state.get::<Stock>((depot, item)).unwrap_or_default().parcels)
    }

    /// Returns the recalled lots of `item`.
    pub fn get_recalled_lots(&self, item: ItemIndex) -> Vec<LotCode> {
        self.state.get::<RecalledLots>(item).unwrap_or_default().0.into_iter().collect()
    }

    /// Returns the open waybills from or to `depot`, or all of them, by receiver, sender, item and number.
    pub fn get_transfers(&self, depot: Option<NodeIndex>) -> Vec<TransferView> {
        self.iter_transfers(depot).collect()
    }

    /// Iterates over the rows of [`Ledger::get_transfers`].
    pub fn iter_transfers(&self, depot: Option<NodeIndex>) -> impl Iterator<Item = TransferView> {
        let ids = (((0, 0), 0), 0)..=(((NodeIndex::MAX, NodeIndex::MAX), ItemIndex::MAX), u64::MAX);
        self.state.scan::<Waybill>(ids).filter_map(move |((((receiver, sender), item), number), waybill)| {
            depot.is_none_or(|depot| depot == sender || depot == receiver).then(|| TransferView {
                sender,
                receiver,
                sender_name: self.catalog().get_depot_name(sender),
                receiver_name: self.catalog().get_depot_name(receiver),
                waybill: number,
                reference: self.state.get::<Shipment>((sender, number)).and_then(|shipment| shipment.reference),
                item: self.get_item_code(item),
                item_name: self.get_item_name(item),
                sent_quantity: waybill.sent_quantity,
                remaining_quantity: sum_quantities(&waybill.parcels),
                sent_on: waybill.sent_on.min(self.date()),
                lots: self.describe_lots(receiver, item, waybill.parcels),
            })
        })
    }

    /// Returns the officers, the next nonce and the scheduled and latest operations.
    pub fn get_admin_view(&self) -> AdminView {
        let (next_nonce, scheduled, results) = self.create_executor().list_operations();
        let suspended_depots = self.state.scan(0..=NodeIndex::MAX);
        AdminView {
            officers: self.state.get(()).unwrap_or_default(),
            officer_names: self.list_officer_names(),
            next_nonce,
            is_register_required: self.state.globals.is_register_required,
            registered_count: self.state.globals.registered_count,
            scheduled,
            results,
            rule_version: self.rule_version(),
            suspended_depots: suspended_depots
                .map(|(depot, SuspendedDepot { weight })| DepotWeight { depot, weight })
                .collect(),
            change_count: self.state.get(()).map_or(0, |crate::state::NextChangeId(id)| id),
            registration: self.state.get(()).unwrap_or_default(),
            depot_limits: self.state.settings.depot_limits,
            coordinators: self.list_coordinators(),
            wave: self.get_wave(),
            next_sequences: (0..self.committee().node_count() as NodeIndex)
                .map(|it| self.get_next_sequence(it))
                .collect(),
            min_effective_height: if self.rule_version() == 3 {
                self.create_executor().get_min_effective_height()
            } else {
                0
            },
        }
    }

    fn get_item_code(&self, item: ItemIndex) -> String {
        self.catalog().items[usize::from(item)].code.clone()
    }

    fn get_item_name(&self, item: ItemIndex) -> String {
        self.catalog().items[usize::from(item)].get_name().into()
    }

    fn describe_lots(&self, depot: NodeIndex, item: ItemIndex, parcels: Vec<Parcel>) -> Vec<LotView> {
        let recalled_lots = self.get_recalled_lots(item);
        let holds: LotHolds = self.state.get(depot).unwrap_or_default();
        let describe_parcel = |parcel: Parcel| {
            parcel.lot.map(|lot| LotView {
                depot,
                item: self.get_item_code(item),
                item_name: self.get_item_name(item),
                depot_name: self.catalog().get_depot_name(depot),
                quantity: parcel.quantity,
                expires_on: lot.expires_on,
                is_expired: lot.expires_on < self.date(),
                is_recalled: recalled_lots.contains(&lot.code),
                hold_sequence: holds.find_sequence(item, &lot.code),
                lot: lot.code,
            })
        };
        parcels.into_iter().filter_map(describe_parcel).collect()
    }
}
