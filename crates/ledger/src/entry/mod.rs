//! Ledger entries and their radio encoding.

mod bits;
mod codec;
mod encoded;
mod facts;
mod lot_code;
mod occurred_on;
mod offline_tag;
mod submitter;
mod validation;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

pub(crate) use self::{
    bits::{FieldReader, FieldWriter},
    codec::{
        CARD_ORDER, DEPOT_ORDER, ITEM_ORDER, SHORT_CARD_BITS, read_card, read_lines_and_depot, write_card,
        write_lines_and_depot,
    },
    facts::{Answers, CountFacts, CutOff, Facts, MAX_COUNTED_RANGES},
    submitter::{MAX_SUBMITTER_BYTES, Submitter},
    validation::{check_card, check_lines, is_valid_text},
};
pub use self::{
    encoded::{DecodeError, EncodeError, EncodedEntry},
    lot_code::{LotCode, LotCodeError},
    occurred_on::{OccurredOn, OccurredOnError},
    offline_tag::{OfflineTag, OfflineTagError, Withdrawal},
};
use crate::{Card, CardNumber, Date, HouseholdEntry, ItemIndex, LotHold, Message, RecipientIndex, StockRequest};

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

/// What a clerk asks a supervisor to look at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlagTarget {
    /// The depot's entry with this sequence number.
    Entry(u64),
    /// A card.
    Card(CardNumber),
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

/// A decoded entry. The submitting depot is given by the batch that contains it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// Stock arrives from outside the ledger.
    Receive {
        /// The goods.
        line: Line,
        /// The last date on which the lot may be issued.
        expires_on: Option<Date>,
    },
    /// Stock is handed over. With several lines it is a basket, which applies completely or not at all.
    Issue {
        /// Who receives the goods.
        beneficiary: Beneficiary,
        /// 1 to [`MAX_BASKET_LINES`] lines.
        lines: Vec<Line>,
    },
    /// Stock moves into transit. The entry's sequence number is the waybill number.
    Transfer {
        /// The goods.
        line: Line,
        /// The destination depot.
        counterparty: NodeIndex,
    },
    /// Stock in transit arrives.
    Confirm {
        /// The goods that arrived.
        line: Line,
        /// The sending depot.
        counterparty: NodeIndex,
        /// The waybill. Without it, the oldest waybills are confirmed first.
        waybill: Option<u64>,
        /// If present, the remainder of the waybill is closed as a transit loss with this reason.
        loss_reason: Option<ReasonCode>,
    },
    /// Stock is lost or destroyed.
    WriteOff {
        /// The goods.
        line: Line,
        /// The cause.
        reason: Option<ReasonCode>,
    },
    /// A physical count corrects the stock.
    Count {
        /// The counted goods.
        line: Line,
        /// The ledger's stock when the count was taken. Without it, the stock when the entry is executed.
        book_quantity: Option<u64>,
        /// The expiry date of a lot that the depot does not hold yet.
        expires_on: Option<Date>,
        /// The cause of the difference.
        reason: Option<ReasonCode>,
        /// Whether the submitter states that its surplus is neither moved stock nor a cancelled waybill's goods.
        ignores_later_counts: bool,
    },
    /// Undoes an earlier entry of the same depot.
    Reverse {
        /// The sequence number of that entry.
        sequence: u64,
        /// The cause.
        reason: Option<ReasonCode>,
        /// Whether the submitter states that no later count has made the reversal's change.
        ignores_later_counts: bool,
    },
    /// Blocks a card and moves its household, with the allowance that it used, to a new card.
    ReplaceCard {
        /// The card to block.
        old_card: CardNumber,
        /// The unused card that replaces it.
        new_card: Card,
    },
    /// The depot reports the date on its own calendar.
    Calendar {
        /// That date.
        date: Date,
    },
    /// The depot reports that it has no source of the date.
    DateAbstention,
    /// The depot reports that 24 hours have passed since the ledger's date was last changed.
    ElapsedDay {
        /// The number of changes up to that one, modulo 2^16.
        change_count: u16,
    },
    /// Under rule version 3, a [`Self::Calendar`] of a date that the depot has reached by a correction of its clock.
    CorrectedCalendar {
        /// That date.
        date: Date,
    },
    /// The depot's node has started.
    Boot {
        /// The random identifier of that start.
        boot_id: u64,
    },
    /// A part of an administrative operation.
    Admin(Fragment),
    /// Books goods that were handed over earlier, even beyond the household's allowance.
    LateIssue {
        /// Who received the goods.
        beneficiary: Beneficiary,
        /// 1 to [`MAX_BASKET_LINES`] lines.
        lines: Vec<Line>,
        /// The date of the handover, which selects the ration period.
        issued_on: Date,
    },
    /// Several lines move into transit on one waybill, whose number is the entry's sequence number.
    Convoy {
        /// 1 to [`MAX_WAYBILL_LINES`] lines.
        lines: Vec<Line>,
        /// The destination depot.
        counterparty: NodeIndex,
        /// The sender's own name for the waybill.
        reference: Option<String>,
    },
    /// Several lines of one waybill arrive.
    ConfirmLines {
        /// The goods that arrived.
        lines: Vec<Line>,
        /// The sending depot.
        counterparty: NodeIndex,
        /// The waybill.
        waybill: u64,
        /// If present, everything else on the waybill is closed as a transit loss with this reason.
        loss_reason: Option<ReasonCode>,
    },
    /// The remainder of a waybill goes back to its sender.
    Return {
        /// The sender, to which the receiver opens a new waybill. Without it, the sender takes the goods into stock.
        counterparty: Option<NodeIndex>,
        /// The waybill.
        waybill: u64,
        /// The cause.
        reason: Option<ReasonCode>,
        /// Whether the submitter states that no count has included the returned goods.
        ignores_later_counts: bool,
    },
    /// Asks a supervisor to look at an entry or a card.
    Flag(FlagTarget),
    /// Changes the expiry date of the depot's stock of a lot.
    CorrectExpiry {
        /// The item.
        item: ItemIndex,
        /// The lot.
        lot: LotCode,
        /// The true expiry date.
        expires_on: Date,
    },
    /// The depot asks for goods.
    StockRequest(StockRequest),
    /// A text for other depots' staff.
    Message(Message),
    /// The depot stops issuing a lot.
    LotHold(LotHold),
    /// A supervisor registers, splits or merges a household.
    Household(HouseholdEntry),
    /// The depot's node has the state at `height`, and its offline entries from earlier states precede this one.
    Acknowledgement {
        /// That height.
        height: u32,
    },
}

impl Entry {
    /// Returns the earliest rule version that has this entry.
    pub(crate) fn get_rule_version(&self) -> u32 {
        let get_card_version = |card: Card| if card.is_legacy() { 1 } else { 2 };
        match *self {
            Self::Acknowledgement { .. } => 4,
            Self::DateAbstention | Self::ElapsedDay { .. } | Self::Household(_) => 4,
            Self::StockRequest(_) | Self::Message(_) | Self::LotHold(_) => 4,
            Self::CorrectedCalendar { .. }
            | Self::Count { ignores_later_counts: true, .. }
            | Self::Reverse { ignores_later_counts: true, .. }
            | Self::Return { ignores_later_counts: true, .. } => 3,
            Self::LateIssue { .. }
            | Self::Convoy { .. }
            | Self::ConfirmLines { .. }
            | Self::Return { .. }
            | Self::Flag(_)
            | Self::CorrectExpiry { .. } => 2,
            Self::Issue { beneficiary: Beneficiary::Household(card), .. } => get_card_version(Card::Number(card)),
            Self::ReplaceCard { old_card, new_card } => {
                get_card_version(Card::Number(old_card)).max(get_card_version(new_card))
            }
            Self::Issue { beneficiary: Beneficiary::Recipient(_), .. }
            | Self::Receive { .. }
            | Self::Transfer { .. }
            | Self::Confirm { .. }
            | Self::WriteOff { .. }
            | Self::Count { .. }
            | Self::Reverse { .. }
            | Self::Calendar { .. }
            | Self::Boot { .. }
            | Self::Admin(_) => 1,
        }
    }

    /// Returns whether the entry can change its depot's stock. Only such an entry takes stated facts.
    pub fn moves_stock(&self) -> bool {
        match self {
            Self::Receive { .. }
            | Self::Issue { .. }
            | Self::LateIssue { .. }
            | Self::Transfer { .. }
            | Self::Convoy { .. }
            | Self::Confirm { .. }
            | Self::ConfirmLines { .. }
            | Self::Return { .. }
            | Self::WriteOff { .. }
            | Self::Count { .. }
            | Self::Reverse { .. } => true,
            Self::ReplaceCard { .. }
            | Self::Flag(_)
            | Self::Household(_)
            | Self::CorrectExpiry { .. }
            | Self::Admin(_)
            | Self::Calendar { .. }
            | Self::DateAbstention
            | Self::Acknowledgement { .. }
            | Self::ElapsedDay { .. }
            | Self::CorrectedCalendar { .. }
            | Self::Boot { .. }
            | Self::StockRequest(_)
            | Self::Message(_)
            | Self::LotHold(_) => false,
        }
    }

    /// Returns the card that the entry looks up.
    pub(crate) fn get_card(&self) -> Option<CardNumber> {
        match *self {
            Self::Issue { beneficiary: Beneficiary::Household(card), .. }
            | Self::LateIssue { beneficiary: Beneficiary::Household(card), .. }
            | Self::ReplaceCard { old_card: card, .. }
            | Self::Flag(FlagTarget::Card(card)) => Some(card),
            Self::Household(entry) => entry.get_source(),
            Self::Issue { beneficiary: Beneficiary::Recipient(_), .. }
            | Self::LateIssue { beneficiary: Beneficiary::Recipient(_), .. }
            | Self::Flag(FlagTarget::Entry(_))
            | Self::Receive { .. }
            | Self::Transfer { .. }
            | Self::Convoy { .. }
            | Self::Confirm { .. }
            | Self::ConfirmLines { .. }
            | Self::Return { .. }
            | Self::WriteOff { .. }
            | Self::Count { .. }
            | Self::Reverse { .. }
            | Self::CorrectExpiry { .. }
            | Self::Admin(_)
            | Self::Calendar { .. }
            | Self::DateAbstention
            | Self::Acknowledgement { .. }
            | Self::ElapsedDay { .. }
            | Self::CorrectedCalendar { .. }
            | Self::Boot { .. }
            | Self::StockRequest(_)
            | Self::Message(_)
            | Self::LotHold(_) => None,
        }
    }

    /// Returns the goods that the entry moves or counts.
    pub fn get_lines(&self) -> &[Line] {
        match self {
            Self::Receive { line, .. }
            | Self::Transfer { line, .. }
            | Self::Confirm { line, .. }
            | Self::WriteOff { line, .. }
            | Self::Count { line, .. } => std::slice::from_ref(line),
            Self::Issue { lines, .. }
            | Self::LateIssue { lines, .. }
            | Self::Convoy { lines, .. }
            | Self::ConfirmLines { lines, .. } => lines,
            Self::Reverse { .. }
            | Self::Return { .. }
            | Self::ReplaceCard { .. }
            | Self::Household(_)
            | Self::Flag(_)
            | Self::CorrectExpiry { .. }
            | Self::Admin(_)
            | Self::Calendar { .. }
            | Self::DateAbstention
            | Self::Acknowledgement { .. }
            | Self::ElapsedDay { .. }
            | Self::CorrectedCalendar { .. }
            | Self::Boot { .. }
            | Self::StockRequest(_)
            | Self::Message(_)
            | Self::LotHold(_) => &[],
        }
    }

    pub(crate) fn ignores_later_counts(&self) -> bool {
        matches!(
            self,
            Self::Count { ignores_later_counts: true, .. }
                | Self::Reverse { ignores_later_counts: true, .. }
                | Self::Return { ignores_later_counts: true, .. }
        )
    }

    /// Returns whether a node generates entries of this kind by itself, without a client's request.
    pub fn is_system(&self) -> bool {
        match self {
            Self::Admin(fragment) => fragment.get_announced_rule_version().is_some() || fragment.is_readiness_report(),
            _ => self.is_date_report() || matches!(self, Self::Boot { .. } | Self::Acknowledgement { .. }),
        }
    }

    /// See [`EncodedEntry::is_dated`].
    pub fn is_dated(&self) -> bool {
        !self.is_date_report() && !matches!(self, Self::Boot { .. } | Self::Admin(_) | Self::Acknowledgement { .. })
    }

    /// Returns whether the entry tells what its depot knows of the date.
    pub fn is_date_report(&self) -> bool {
        matches!(
            self,
            Self::Calendar { .. } | Self::DateAbstention | Self::ElapsedDay { .. } | Self::CorrectedCalendar { .. }
        )
    }
}
