//! Read-only views of the state, in the form that the HTTP API serves.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{
    CardNumber, Collection, Date, ItemIndex, Ledger, LotCode, Officers, OperationResult, Proposal,
    rules::Allowance,
    state::{
        Card, Household, HouseholdStatus, Parcel, RecalledLots, ScheduledProposal, Stock, Waybill, sum_quantities,
    },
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
}

/// An open waybill.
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
}

/// Whether a card may collect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CardStatus {
    /// The card is in the register.
    Registered,
    /// The card is not in the register, which is not required: it is a household of size 1.
    Unregistered,
    /// The card is not in the register, which is required.
    Unknown,
    /// Officers suspended the card.
    Suspended,
    /// Another card replaced it.
    Replaced,
}

/// A household's entitlement to one limited item in the current period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AllowanceView {
    /// The item's code.
    pub item: String,
    /// The allowance for the whole household, in base units.
    pub limit: u64,
    /// The quantity collected.
    pub used: u64,
    /// The quantity that may still be collected.
    pub remaining: u64,
    /// The first day of the period.
    pub period_start: Date,
    /// The first day of the next period.
    pub renews_on: Date,
    /// The last collection in the period.
    pub last_collection: Option<Collection>,
}

/// What the ledger records about a card.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct HouseholdView {
    /// The card.
    #[schema(value_type = u32)]
    pub card: CardNumber,
    /// Whether it may collect.
    pub status: CardStatus,
    /// The number of people; 0 if the card may not collect.
    pub size: u8,
    /// The depot that may replace the card.
    #[schema(value_type = Option<u16>)]
    pub home_depot: Option<NodeIndex>,
    /// The card that replaced it.
    #[schema(value_type = Option<u32>)]
    pub replaced_by: Option<CardNumber>,
    /// One for each limited item; empty if the card may not collect.
    pub allowances: Vec<AllowanceView>,
}

/// The state of administration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AdminView {
    /// The signers of operations.
    #[schema(value_type = Object)]
    pub officers: Officers,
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
}

impl Ledger {
    /// Returns `depot`'s stock of `item` in base units.
    pub fn get_stock(&self, depot: NodeIndex, item: ItemIndex) -> u64 {
        self.state.get::<Stock>((depot, item)).map_or(0, |stock| sum_quantities(&stock.parcels))
    }

    /// Returns the stock of every item at `depot`, or at all depots. A depot that never existed has no balances.
    pub fn get_balances(&self, depot: Option<NodeIndex>) -> Vec<Balance> {
        let depots =
            (0..self.committee().node_count() as NodeIndex).filter(|&index| depot.is_none_or(|depot| depot == index));
        let get_depot_balances = |depot| {
            let items = (0..).zip(&self.catalog().items);
            items.map(move |(index, item)| Balance {
                depot,
                item: item.code.clone(),
                stock: self.get_stock(depot, index),
            })
        };
        depots.flat_map(get_depot_balances).collect()
    }

    /// Returns the lots held at `depot`, or at all depots, by depot, item and expiry date.
    pub fn get_lots(&self, depot: Option<NodeIndex>) -> Vec<LotView> {
        let ids = (depot.unwrap_or(0), 0)..=(depot.unwrap_or(NodeIndex::MAX), ItemIndex::MAX);
        self.state
            .scan::<Stock>(ids)
            .flat_map(|((depot, item), stock)| self.describe_lots(depot, item, stock.parcels))
            .collect()
    }

    /// Returns the recalled lots of `item`.
    pub fn get_recalled_lots(&self, item: ItemIndex) -> Vec<LotCode> {
        self.state.get::<RecalledLots>(item).unwrap_or_default().0.into_iter().collect()
    }

    /// Returns the open waybills from or to `depot`, or all of them, by receiver, sender, item and number.
    pub fn get_transfers(&self, depot: Option<NodeIndex>) -> Vec<TransferView> {
        let ids = (((0, 0), 0), 0)..=(((NodeIndex::MAX, NodeIndex::MAX), ItemIndex::MAX), u64::MAX);
        let mut transfers = Vec::new();
        for ((((receiver, sender), item), number), waybill) in self.state.scan::<Waybill>(ids) {
            if depot.is_none_or(|depot| depot == sender || depot == receiver) {
                transfers.push(TransferView {
                    sender,
                    receiver,
                    waybill: number,
                    item: self.get_item_code(item),
                    sent_quantity: waybill.sent_quantity,
                    remaining_quantity: sum_quantities(&waybill.parcels),
                    sent_on: waybill.sent_on,
                    lots: self.describe_lots(receiver, item, waybill.parcels),
                });
            }
        }
        transfers
    }

    /// Returns the status and the allowances of `card`.
    pub fn get_household(&self, card: CardNumber) -> HouseholdView {
        let create_view = |status| HouseholdView {
            card,
            status,
            size: 0,
            home_depot: None,
            replaced_by: None,
            allowances: Vec::new(),
        };
        let household = match self.state.get(card) {
            Some(Card::Replaced { new_card, .. }) => {
                return HouseholdView { replaced_by: Some(new_card), ..create_view(CardStatus::Replaced) };
            }
            Some(Card::Active(household)) => household,
            None => Household { status: HouseholdStatus::Unregistered { sponsor: 0 }, usages: Vec::new() },
        };
        let view = match household.status {
            HouseholdStatus::Unregistered { .. } if self.state.globals.is_register_required => {
                return create_view(CardStatus::Unknown);
            }
            HouseholdStatus::Registered { size: 0, home_depot, .. } => {
                return HouseholdView { home_depot, ..create_view(CardStatus::Suspended) };
            }
            HouseholdStatus::Unregistered { .. } => create_view(CardStatus::Unregistered),
            HouseholdStatus::Registered { home_depot, .. } => {
                HouseholdView { home_depot, ..create_view(CardStatus::Registered) }
            }
        };
        let allowances = (0..).zip(&self.catalog().items).filter_map(|(index, item)| {
            let allowance = Allowance::compute(&household, index, self.catalog(), &self.state.globals)?;
            let Allowance { limit, used, period_start, renews_on, last_collection } = allowance;
            let (item, remaining) = (item.code.clone(), allowance.get_remaining());
            Some(AllowanceView { item, limit, used, remaining, period_start, renews_on, last_collection })
        });
        HouseholdView { size: household.get_size(), allowances: allowances.collect(), ..view }
    }

    /// Returns the officers, the next nonce and the scheduled and latest operations.
    pub fn get_admin_view(&self) -> AdminView {
        let scheduled = self.state.scan((0, 0)..=(u64::MAX, u32::MAX));
        let mut results: Vec<OperationResult> = self.state.scan(0..=u64::MAX).map(|(_, result)| result).collect();
        results.sort_by_key(|result| result.nonce);
        AdminView {
            officers: self.state.get(()).unwrap_or_default(),
            next_nonce: self.state.globals.next_nonce,
            is_register_required: self.state.globals.is_register_required,
            registered_count: self.state.globals.registered_count,
            scheduled: scheduled.map(|(_, ScheduledProposal(proposal))| proposal).collect(),
            results,
        }
    }

    fn get_item_code(&self, item: ItemIndex) -> String {
        self.catalog().items[usize::from(item)].code.clone()
    }

    fn describe_lots(&self, depot: NodeIndex, item: ItemIndex, parcels: Vec<Parcel>) -> Vec<LotView> {
        let recalled_lots = self.get_recalled_lots(item);
        let describe_parcel = |parcel: Parcel| {
            parcel.lot.map(|lot| LotView {
                depot,
                item: self.get_item_code(item),
                quantity: parcel.quantity,
                expires_on: lot.expires_on,
                is_expired: lot.expires_on < self.date(),
                is_recalled: recalled_lots.contains(&lot.code),
                lot: lot.code,
            })
        };
        parcels.into_iter().filter_map(describe_parcel).collect()
    }
}
