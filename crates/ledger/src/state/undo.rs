//! What a reversal needs to know about an entry.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::{Lot, Parcel, Shipment};
use crate::{CardNumber, Collection, Date, ItemIndex};

/// What `reverse` needs to undo the entry with this depot and sequence number.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum UndoRecord {
    Issue(Handover),
    Receive {
        item: ItemIndex,
        parcel: Parcel,
    },
    WriteOff {
        item: ItemIndex,
        parcels: Vec<Parcel>,
    },
    Reversed {
        reversed_by: u64,
    },
    LateIssue(Handover),
    Count {
        item: ItemIndex,
        parcels: Vec<Parcel>,
        is_surplus: bool,
    },
    ReplaceCard {
        old_card: CardNumber,
        new_card: CardNumber,
    },
    CorrectExpiry {
        item: ItemIndex,
        old_parcels: Vec<Parcel>,
        new_lot: Lot,
    },
    /// `shipments` are the waybills after the entry, whose records may be deleted before the reversal.
    Settlement {
        settlement: Settlement,
        shipments: Vec<(u64, Shipment)>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub card: Option<CardNumber>,
    pub date: Date,
    pub lines: Vec<IssuedLine>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IssuedLine {
    pub item: ItemIndex,
    pub parcels: Vec<Parcel>,
    pub charge: Charge,
}

/// How an issued line changed a household's [`super::Usage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Charge {
    None,
    /// Under the first rule version, the line started the item's sum.
    FirstInPeriod,
    /// Under the first rule version, the line was added to a sum with this last collection.
    After(Collection),
    /// The line was added to the usage with these fields.
    Usage {
        epoch: u32,
        ordinal: u32,
    },
}

/// What one entry took out of transit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Settlement {
    pub destination: Destination,
    pub sender: NodeIndex,
    pub receiver: NodeIndex,
    pub delivered: Vec<Cargo>,
    pub lost: Vec<Cargo>,
}

/// Where the delivered goods of a [`Settlement`] went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Destination {
    ReceiverStock,
    SenderStock,
    ReturnWaybill,
}

/// Parcels of one item on one waybill.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Cargo {
    pub waybill: u64,
    pub item: ItemIndex,
    pub parcels: Vec<Parcel>,
}
