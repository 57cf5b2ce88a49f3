//! The records of cards and households.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use slotledger_crypto::NodeIndex;

use super::ChangeId;
use crate::{
    CardNumber, Collection, Date, DecodeError, ItemIndex, MAX_QUANTITY,
    fields::{FieldReader, FieldWriter},
};

// Orders of the exponential-Golomb codes.
const COUNT_ORDER: u32 = 3;
const DAY_ORDER: u32 = 2;
const DEPOT_ORDER: u32 = 7;
const ITEM_ORDER: u32 = 2;
const QUANTITY_ORDER: u32 = 7;
/// Marks a sum over several depots.
const MIXED_SUM_ORDINAL: u16 = u16::MAX;
/// A lower [`Usage::position`] is a height.
const FIRST_CHANGE_POSITION: u32 = 1 << 31;

/// Identified by the card's number, or by the register index of a printed card.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CardRecord {
    /// A household as the first rule version stores it.
    Legacy(Household),
    Replaced {
        new_card: CardNumber,
        depot: NodeIndex,
        date: Date,
    },
    Active(#[serde(serialize_with = "serialize_packed", deserialize_with = "deserialize_packed")] Household),
    /// The card's replacement of `old_card` was undone. It is unused, but a reversal must still find its household.
    Withdrawn {
        old_card: CardNumber,
    },
}

/// The usages that a dated operation has cleared, with their former quantities. It is identified by the household's
/// first card and the low half of the operation's nonce.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ClearedUsages(
    #[serde(serialize_with = "serialize_packed", deserialize_with = "deserialize_packed")] pub Household,
);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Household {
    pub status: HouseholdStatus,
    /// In order of execution. The first rule version keeps at most one for each item.
    pub usages: Vec<Usage>,
    /// The card before its replacements. Unlike a later card, it can never pass to another household. A household that
    /// persons have left or joined always has it.
    #[serde(skip)]
    pub first_card: Option<CardNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// What a household collected of one item.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub item: ItemIndex,
    pub quantity: u64,
    pub collection: Collection,
    /// The days between the collection and the entry that booked it.
    #[serde(skip)]
    pub delay_days: u16,
    /// The number of date corrections before the collection.
    #[serde(skip)]
    pub epoch: u32,
    /// Distinguishes usages with the same item, collection and epoch. `None` marks a sum of several collections in one
    /// period, at any depots, of which `collection` is the last. From rule version 3, a sum has its
    /// [`Usage::get_span_days`] in the upper half, and its last ordinal or [`MIXED_SUM_ORDINAL`] in the lower.
    #[serde(skip)]
    pub ordinal: Option<u32>,
    /// Of a past handover to a household with moves: which of those it precedes, whatever their dates. Rule version 4
    /// stored the height above which it does, and later ones store [`Usage::encode_position`].
    #[serde(skip)]
    pub position: Option<u32>,
}

impl Usage {
    /// Returns the position before exactly the moves from `first_change_id` on.
    pub fn encode_position(first_change_id: ChangeId) -> u32 {
        u32::try_from(first_change_id).unwrap_or(u32::MAX).saturating_add(FIRST_CHANGE_POSITION)
    }

    /// Returns whether the usage precedes the move `id` at `height`, if it has a position.
    pub fn precedes_move(&self, id: ChangeId, height: u64) -> Option<bool> {
        self.position.map(|position| match position.checked_sub(FIRST_CHANGE_POSITION) {
            Some(first_change_id) => id >= first_change_id.into(),
            None => height > position.into(),
        })
    }

    /// Returns whether the usage differs from `other` at most in its quantity.
    pub fn has_same_key(&self, other: &Self) -> bool {
        Self { quantity: other.quantity, ..*self } == *other
    }

    /// Returns the days from the first to the last collection of a sum, or 0 if they are unknown.
    pub fn get_span_days(&self) -> u16 {
        self.ordinal.map_or(0, |ordinal| (ordinal >> u16::BITS) as u16)
    }

    pub fn get_first_date(&self) -> Date {
        self.collection.date.subtract_days(self.get_span_days())
    }

    /// Returns the highest ordinal of the collections in this usage, if their depot is known.
    pub fn get_last_ordinal(&self) -> Option<u16> {
        self.ordinal.map(|ordinal| ordinal as u16).filter(|&ordinal| ordinal != MIXED_SUM_ORDINAL)
    }

    /// Returns whether the usage may have collections at several depots.
    pub fn is_mixed_sum(&self) -> bool {
        self.get_last_ordinal().is_none()
    }

    /// Returns whether the usage may include a collection with the item, depot, date and epoch of `other`.
    pub fn covers_collection(&self, other: &Self) -> bool {
        (self.item, self.epoch) == (other.item, other.epoch)
            && (self.is_mixed_sum() || self.collection.depot == other.collection.depot)
            && (self.get_first_date()..=self.collection.date).contains(&other.collection.date)
    }

    /// Returns the sum of two usages if it loses only the dates between its first and its last.
    pub fn sum_within_depot(&self, other: &Self) -> Option<Self> {
        let get_key = |usage: &Self| (usage.item, usage.collection.depot, usage.epoch, usage.delay_days);
        let last_ordinal = self.get_last_ordinal()?.max(other.get_last_ordinal()?);
        let sum = self.create_sum(other, self.get_first_date().min(other.get_first_date()), last_ordinal);
        (get_key(self) == get_key(other) && sum.get_span_days() > 0).then_some(sum)
    }

    /// Returns the sum of two usages at any depots, of which no collection is before `first_date`.
    pub fn sum_across_depots(&self, other: &Self, first_date: Date) -> Self {
        self.create_sum(other, first_date, MIXED_SUM_ORDINAL)
    }

    fn create_sum(&self, other: &Self, first_date: Date, last_ordinal: u16) -> Self {
        let last = std::cmp::max_by_key(self, other, |usage| usage.collection.date);
        let span_days = last.collection.date.count_days_since(first_date);
        let ordinal = Some(u32::from(span_days) << u16::BITS | u32::from(last_ordinal));
        Self { quantity: self.quantity.saturating_add(other.quantity), ordinal, ..*last }
    }
}

impl CardRecord {
    pub fn into_household(self) -> Option<Household> {
        match self {
            Self::Legacy(household) | Self::Active(household) => Some(household),
            Self::Replaced { .. } | Self::Withdrawn { .. } => None,
        }
    }
}

impl Household {
    pub fn create_unregistered(sponsor: NodeIndex) -> Self {
        Self { status: HouseholdStatus::Unregistered { sponsor }, usages: Vec::new(), first_card: None }
    }

    pub fn is_registered(&self) -> bool {
        matches!(self.status, HouseholdStatus::Registered { .. })
    }

    pub fn get_size(&self) -> u8 {
        match self.status {
            HouseholdStatus::Unregistered { .. } => 1,
            HouseholdStatus::Registered { size, .. } => size,
        }
    }

    pub fn get_home_depot(&self) -> Option<NodeIndex> {
        match self.status {
            HouseholdStatus::Unregistered { .. } => None,
            HouseholdStatus::Registered { home_depot, .. } => home_depot,
        }
    }
}

/// Codes each usage relative to the previous one, in 2 to 4 bytes, because usages are most of a node's memory.
/// The rare `position` is in the upper bits of the delay, which rule versions before 4 leave empty.
fn serialize_packed<S: Serializer>(household: &Household, serializer: S) -> Result<S::Ok, S::Error> {
    let (mut writer, mut previous) = (FieldWriter::new(), Usage::default());
    writer.write_golomb(COUNT_ORDER, household.usages.len() as u64);
    for usage in &household.usages {
        let Usage { item, quantity, collection: Collection { depot, date }, delay_days, epoch, ordinal, position } =
            *usage;
        let is_common = (1..=MAX_QUANTITY).contains(&quantity)
            && (delay_days, epoch, ordinal, position) == (0, previous.epoch, Some(0), None)
            && (previous.collection.date..previous.collection.date.add_days(256)).contains(&date);
        writer.write_golomb(ITEM_ORDER, item.into());
        writer.write_option(Some(depot).filter(|&depot| depot != previous.collection.depot), |writer, depot| {
            writer.write_golomb(DEPOT_ORDER, depot.into());
        });
        writer.write_flag(is_common);
        if is_common {
            writer.write_golomb(DAY_ORDER, date.count_days_since(previous.collection.date).into());
            writer.write_quantity(quantity);
        } else {
            writer.write_date(date);
            writer.write_golomb(QUANTITY_ORDER, quantity);
            let position_code = position.map_or(0, |position| u64::from(position) + 1);
            writer.write_golomb(DAY_ORDER, position_code << u16::BITS | u64::from(delay_days));
            writer.write_golomb(0, epoch.into());
            writer.write_option(ordinal, |writer, ordinal| writer.write_golomb(0, ordinal.into()));
        }
        previous = *usage;
    }
    (household.status, household.first_card, writer.into_bytes()).serialize(serializer)
}

fn deserialize_packed<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Household, D::Error> {
    let (status, first_card, bytes) = Deserialize::deserialize(deserializer)?;
    Ok(Household { status, first_card, usages: read_usages(&mut FieldReader::new(bytes)).map_err(de::Error::custom)? })
}

fn read_usages(reader: &mut FieldReader) -> Result<Vec<Usage>, DecodeError> {
    let usage_count: usize = reader.read_golomb::<u16>(COUNT_ORDER, "usage count")?.into();
    let (mut usages, mut usage) = (Vec::with_capacity(usage_count + 1), Usage::default());
    for _ in 0..usage_count {
        usage.item = reader.read_golomb(ITEM_ORDER, "item")?;
        if reader.read_flag()? {
            usage.collection.depot = reader.read_golomb(DEPOT_ORDER, "depot")?;
        }
        if reader.read_flag()? {
            usage.collection.date = usage.collection.date.add_days(reader.read_golomb(DAY_ORDER, "date")?);
            (usage.quantity, usage.delay_days, usage.ordinal) = (reader.read_quantity()?, 0, Some(0));
            usage.position = None;
        } else {
            usage.collection.date = reader.read_date()?;
            usage.quantity = reader.read_golomb(QUANTITY_ORDER, "quantity")?;
            let code: u64 = reader.read_golomb(DAY_ORDER, "delay")?;
            let position = (code >> u16::BITS).checked_sub(1).map(u32::try_from).transpose();
            usage.position = position.map_err(|_| DecodeError::OutOfRange("position"))?;
            usage.delay_days = code as u16;
            usage.epoch = reader.read_golomb(0, "epoch")?;
            usage.ordinal = reader.read_option(|reader| reader.read_golomb(0, "ordinal"))?;
        }
        usages.push(usage);
    }
    Ok(usages)
}
