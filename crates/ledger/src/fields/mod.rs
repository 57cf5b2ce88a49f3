//! The values that entries are made of, with their limits and their bits.

mod bits;
mod errors;
mod facts;
mod layout;
mod lot_code;
mod occurred_on;
mod offline_tag;
mod submitter;
mod validation;

use serde::{Deserialize, Serialize};

pub(crate) use self::{
    bits::{FieldReader, FieldWriter},
    facts::{Answers, CountFacts, CutOff, Facts, MAX_COUNTED_RANGES, starts_with_facts},
    layout::*,
    submitter::{MAX_SUBMITTER_BYTES, Submitter},
    validation::*,
};
pub use self::{
    errors::{DecodeError, EncodeError},
    lot_code::{LotCode, LotCodeError},
    occurred_on::{OccurredOn, OccurredOnError},
    offline_tag::{OfflineTag, OfflineTagError, Withdrawal},
};
use crate::CardNumber;

/// An item's position in the catalog. Items are never removed, so an index keeps its meaning.
pub type ItemIndex = u16;
/// A recipient's position in the catalog. Recipients are never removed.
pub type RecipientIndex = u16;

/// The largest encoded entry.
pub const MAX_ENTRY_BYTES: usize = 128;
/// The largest quantity in one entry, in base units.
pub const MAX_QUANTITY: u64 = 1_000_000_000_000;
/// The largest number of lines in a basket.
pub const MAX_BASKET_LINES: usize = 8;
/// The largest payload of one fragment of an administrative operation.
pub const MAX_FRAGMENT_BYTES: usize = 123;
/// The largest number of lines in a transfer or confirmation. [`MAX_ENTRY_BYTES`] may allow fewer.
pub const MAX_WAYBILL_LINES: usize = 32;
/// The longest sender's reference of a waybill.
pub const MAX_REFERENCE_BYTES: usize = 40;
/// The longest text, in UTF-8. It leaves room in an entry for the counterparty and a known submitter.
pub const MAX_MESSAGE_BYTES: usize = 120;
/// The largest number of lines in a request.
pub const MAX_REQUEST_LINES: usize = 16;

/// Why stock was written off, lost in transit or corrected.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum ReasonCode {
    /// Past its expiry date.
    Expired,
    /// Spoiled or broken.
    Damaged,
    /// Known to be stolen.
    Stolen,
    /// Absent without a known cause.
    Missing,
    /// Present although not in the ledger.
    Found,
    /// The cold chain was interrupted.
    ColdChain,
    /// Lost when bulk goods were portioned.
    ScoopingLoss,
    /// An earlier entry was wrong.
    EntryError,
    /// The lot was recalled.
    Recalled,
    /// The first count of a depot's stock.
    Opening,
    /// Any other cause.
    Other,
}

/// A quantity of one item.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// The item.
    pub item: ItemIndex,
    /// The quantity in base units. Zero only in a count and in a confirmation that closes a waybill.
    pub quantity: u64,
    /// The lot. Without it, a lot-tracked item is drawn in order of expiry.
    pub lot: Option<LotCode>,
}

/// The party that receives an issue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beneficiary {
    /// A household, identified by its card.
    Household(CardNumber),
    /// A clinic, generator or other recipient in the catalog.
    Recipient(RecipientIndex),
}

impl Beneficiary {
    /// Returns the card of a household.
    pub fn get_card(self) -> Option<CardNumber> {
        match self {
            Self::Household(card) => Some(card),
            Self::Recipient(_) => None,
        }
    }
}

/// One part of a signed administrative operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fragment {
    /// The position in the operation. Index 0 discards the depot's incomplete operation, if any.
    pub index: u8,
    /// The index of the operation's last fragment.
    pub last_index: u8,
    /// The payload, at most [`MAX_FRAGMENT_BYTES`].
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub data: Vec<u8>,
}
