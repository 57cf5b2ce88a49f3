//! The schema of the state. State roots cover these layouts, so a new rule version only appends tables and variants.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::Record;
use crate::{
    CardNumber, Catalog, Collection, Committee, Date, ItemIndex, LinkKeyRotation, LotCode, Officers, OperationResult,
    Proposal,
};

/// The receiving depot, the sending depot and the item of a transfer.
pub(crate) type Route = ((NodeIndex, NodeIndex), ItemIndex);

macro_rules! define_tables {
    ($($record:ident: $id:ty),* $(,)?) => {
        /// One range of keys for each type of record.
        pub(crate) enum Table {
            $($record),*
        }

        $(impl Record for $record {
            type Id = $id;
            const TABLE: Table = Table::$record;
        })*
    };
}

define_tables! {
    Globals: (),
    DepotRecord: NodeIndex,
    QuotaUsage: NodeIndex,
    Stock: (NodeIndex, ItemIndex),
    Card: CardNumber,
    Waybill: (Route, u64),
    WaybillRoute: (NodeIndex, u64),
    UndoRecord: (NodeIndex, u64),
    RecalledLots: ItemIndex,
    CalendarRecord: (),
    Catalog: (),
    Committee: (),
    Officers: (),
    LinkKeyRecord: (),
    FragmentRecord: (NodeIndex, u8),
    ScheduledProposal: (u64, u32),
    OperationResult: u64,
    RuleVersion: (),
}

/// The rules of the next block. It is absent under the first version.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RuleVersion(pub u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Globals {
    pub start_date: Date,
    pub date: Date,
    pub is_register_required: bool,
    pub registered_count: u64,
    /// The sum of all depots' [`QuotaUsage::card_count`].
    pub quota_card_count: u32,
    /// The next card that garbage collection examines.
    pub collection_cursor: CardNumber,
    pub next_nonce: u64,
}

/// The state that only the depot's own entries change.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DepotRecord {
    pub next_sequence: u64,
    /// The memory that the depot's [`UndoRecord`]s are charged.
    pub undo_log_bytes: usize,
    /// No [`UndoRecord`] has a lower sequence number. Eviction starts here, past the records that the block deleted.
    pub undo_log_start: u64,
    /// The index and last index of the fragment that continues the depot's incomplete operation.
    pub expected_fragment: Option<(u8, u8)>,
}

/// The records that a depot has caused to exist.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct QuotaUsage {
    /// Unregistered households and replaced cards.
    pub card_count: u32,
    /// Parcels on the depot's open waybills.
    pub transit_parcel_count: u32,
}

/// The derived order is by expiry date first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lot {
    pub expires_on: Date,
    pub code: LotCode,
}

/// A quantity of one lot, or of an item that is not tracked by lot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub lot: Option<Lot>,
    pub quantity: u64,
}

impl Parcel {
    pub fn lot_code(&self) -> Option<&LotCode> {
        self.lot.as_ref().map(|lot| &lot.code)
    }
}

pub(crate) fn sum_quantities(parcels: &[Parcel]) -> u64 {
    parcels.iter().map(|parcel| parcel.quantity).sum()
}

/// One depot's stock of one item.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stock {
    /// Non-empty parcels with distinct lot codes, in order of expiry.
    pub parcels: Vec<Parcel>,
    /// The sequence number of the last count that raised the stock.
    pub surplus_sequence: Option<u64>,
    /// The sequence number of the last count that lowered the stock.
    pub shortage_sequence: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Card {
    Active(Household),
    Replaced { new_card: CardNumber, depot: NodeIndex, date: Date },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Household {
    pub status: HouseholdStatus,
    /// At most one for each item.
    pub usages: Vec<Usage>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum HouseholdStatus {
    /// The record counts against the quota of the depot that first served the card.
    Unregistered {
        sponsor: NodeIndex,
    },
    Registered {
        size: u8,
        home_depot: Option<NodeIndex>,
        replacement_count: u8,
    },
}

/// What a household collected of one item in the period of its last collection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub item: ItemIndex,
    pub quantity: u64,
    pub last_collection: Collection,
}

/// An open transfer, identified by its route and its sequence number at the sending depot.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Waybill {
    pub sent_on: Date,
    pub sent_quantity: u64,
    /// What is still in transit.
    pub parcels: Vec<Parcel>,
}

/// The route of the open waybill with this sender and number. It keeps a transfer reversible however old it is.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WaybillRoute(pub Route);

/// What `reverse` needs to undo the entry with this depot and sequence number.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum UndoRecord {
    Issue { card: Option<CardNumber>, date: Date, lines: Vec<IssuedLine> },
    Receive { item: ItemIndex, parcel: Parcel },
    WriteOff { item: ItemIndex, parcels: Vec<Parcel> },
    Reversed { reversed_by: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IssuedLine {
    pub item: ItemIndex,
    pub parcels: Vec<Parcel>,
    pub charge: Charge,
}

/// How an issued line changed a household's [`Usage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Charge {
    Unlimited,
    FirstInPeriod,
    After(Collection),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecalledLots(pub BTreeSet<LotCode>);

/// The depots' reports of dates that are later than the agreed date.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CalendarRecord {
    pub reports: BTreeMap<NodeIndex, Date>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LinkKeyRecord {
    pub height: u64,
    pub rotation: LinkKeyRotation,
}

/// The data of one fragment of a depot's incomplete operation.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FragmentRecord(pub Vec<u8>);

/// An authorized proposal, identified by its effective height and the low half of its nonce.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ScheduledProposal(pub Proposal);
