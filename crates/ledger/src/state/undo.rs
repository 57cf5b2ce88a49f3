//! What a reversal needs to know about an entry.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use slotledger_crypto::NodeIndex;

use super::{ChangeId, ClearedUsages, Lot, MemberChange, Parcel, Replacement, Shipment, sum_quantities};
use crate::{
    CardNumber, Collection, Date, DecodeError, ItemIndex,
    fields::{FieldReader, FieldWriter},
};

/// The order of the exponential-Golomb code of an item.
const ITEM_ORDER: u32 = 2;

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
    /// A matching count has no `parcels`, and `is_surplus` if the [`super::CountHistory`] has logged it.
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
    /// An issue of several lines, from rule version 3.
    Basket(#[serde(serialize_with = "serialize_packed", deserialize_with = "deserialize_packed")] Handover),
    /// Officers set `is_undone`, which leaves the size that the log was charged as it is.
    MemberChange {
        id: ChangeId,
        is_undone: bool,
    },
    OfflineIssue(Handover),
}

impl UndoRecord {
    pub fn into_handover(self) -> Option<Handover> {
        match self {
            Self::Issue(handover)
            | Self::LateIssue(handover)
            | Self::Basket(handover)
            | Self::OfflineIssue(handover) => Some(handover),
            _ => None,
        }
    }

    /// Returns the parcels of `item` that the entry moved.
    pub fn into_parcels(self, item: ItemIndex) -> Vec<Parcel> {
        let lines = match self {
            Self::Receive { item, parcel } => vec![(item, vec![parcel])],
            Self::WriteOff { item, parcels } | Self::Count { item, parcels, .. } => vec![(item, parcels)],
            Self::CorrectExpiry { item, old_parcels, new_lot } => {
                vec![(item, vec![Parcel { lot: Some(new_lot), quantity: sum_quantities(&old_parcels) }])]
            }
            Self::Settlement { settlement, .. } => {
                settlement.delivered.into_iter().map(|cargo| (cargo.item, cargo.parcels)).collect()
            }
            record => {
                let lines = record.into_handover().into_iter().flat_map(|handover| handover.lines);
                lines.map(|line| (line.item, line.parcels)).collect()
            }
        };
        lines.into_iter().filter(|(other, _)| *other == item).flat_map(|(_, parcels)| parcels).collect()
    }
}

/// What the reversal with this depot and sequence number has taken from a household. It exists from rule version 5.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reversal {
    pub target_sequence: u64,
    /// The date of the reversal, and the number of date corrections before it.
    pub date: Date,
    pub epoch: u32,
    pub change: ReversedChange,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ReversedChange {
    /// The refunded parts of the usages of the household with `first_card`, and the date and epoch of their booking.
    Usages { first_card: CardNumber, booked_on: (Date, u32), usages: ClearedUsages },
    Replacement {
        /// The household's first card, which no other household can get.
        first_card: CardNumber,
        old_card: CardNumber,
        replacement: Replacement,
    },
    /// `next_id` is the first number that a change after the reversal can have.
    Members { change: MemberChange, next_id: ChangeId },
}

/// The last issues with a card, each with its sequence number, that offline entries of the depot with this identifier have
/// evicted from its undo log. It exists from rule version 5.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct EvictedScans(pub Vec<(u64, Handover)>);

/// What officers have charged again of the issue with this depot and sequence number, by undoing its reversal. They may
/// still find that the issue was false too.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RestoredHandovers(pub Vec<Handover>);

/// Bounds the [`Reversal`] records of the depot with this identifier.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReversalLog {
    pub record_count: u32,
    /// The sequence number of the last reversal that found room below the bound.
    pub last_sequence: u64,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// Codes a line without a lot in about 2 bytes, so that the undo logs of all depots fit in a node's memory.
fn serialize_packed<S: Serializer>(handover: &Handover, serializer: S) -> Result<S::Ok, S::Error> {
    let mut writer = FieldWriter::new();
    let mut previous_epoch = 0;
    writer.write_golomb(0, handover.lines.len() as u64);
    for IssuedLine { item, parcels, charge } in &handover.lines {
        writer.write_golomb(ITEM_ORDER, (*item).into());
        writer.write_golomb(0, parcels.len() as u64 - 1);
        for Parcel { lot, quantity } in parcels {
            writer.write_quantity(*quantity);
            writer.write_option(lot.as_ref(), |writer, lot| {
                writer.write_date(lot.expires_on);
                writer.write_lot(&lot.code);
            });
        }
        let usage = if let Charge::Usage { epoch, ordinal } = *charge { Some((epoch, ordinal)) } else { None };
        writer.write_option(usage, |writer, (epoch, ordinal)| {
            writer.write_golomb(0, (epoch ^ std::mem::replace(&mut previous_epoch, epoch)).into());
            writer.write_golomb(0, ordinal.into());
        });
    }
    (handover.card, handover.date, writer.into_bytes()).serialize(serializer)
}

fn deserialize_packed<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Handover, D::Error> {
    let (card, date, bytes) = Deserialize::deserialize(deserializer)?;
    Ok(Handover { card, date, lines: read_lines(&mut FieldReader::new(bytes)).map_err(de::Error::custom)? })
}

fn read_lines(reader: &mut FieldReader) -> Result<Vec<IssuedLine>, DecodeError> {
    let (mut lines, mut epoch) = (Vec::new(), 0);
    for _ in 0..reader.read_golomb::<u8>(0, "line count")? {
        let (item, mut parcels) = (reader.read_golomb(ITEM_ORDER, "item")?, Vec::new());
        for _ in 0..=reader.read_golomb::<u32>(0, "parcel count")? {
            let quantity = reader.read_quantity()?;
            let lot =
                reader.read_option(|reader| Ok(Lot { expires_on: reader.read_date()?, code: reader.read_lot()? }))?;
            parcels.push(Parcel { lot, quantity });
        }
        let charge = reader.read_option(|reader| {
            epoch ^= reader.read_golomb::<u32>(0, "epoch")?;
            Ok(Charge::Usage { epoch, ordinal: reader.read_golomb(0, "ordinal")? })
        })?;
        lines.push(IssuedLine { item, parcels, charge: charge.unwrap_or(Charge::None) });
    }
    Ok(lines)
}
