//! The result of executing an entry.

use std::fmt;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{AdminError, Card, Catalog, Date, Item, ItemIndex, LotCode, RecipientIndex};

/// Whether a committed entry took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The entry took effect.
    Applied,
    /// The entry broke a rule. It changed nothing but its depot's sequence number.
    Rejected(Rejection),
}

impl Outcome {
    /// Returns whether the entry took effect.
    pub fn is_applied(&self) -> bool {
        matches!(self, Self::Applied)
    }

    /// Returns `applied` or `rejected`.
    pub fn as_str(&self) -> &'static str {
        if self.is_applied() { "applied" } else { "rejected" }
    }

    /// Returns the rejection, whose `Display` form is the reason for the clerk.
    pub fn rejection(&self) -> Option<&Rejection> {
        match self {
            Self::Applied => None,
            Self::Rejected(rejection) => Some(rejection),
        }
    }
}

/// A quantity with its item and unit, so that a rejection can be displayed without the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// The quantity in base units.
    pub quantity: u64,
    /// The base unit.
    pub unit: String,
    /// The item's code.
    pub item: String,
}

impl Amount {
    pub(crate) fn new(quantity: u64, item: &Item) -> Self {
        Self { quantity, unit: item.unit.clone(), item: item.code.clone() }
    }
}

/// Where and when a household last collected an item.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Collection {
    /// The issuing depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The ledger's date at the time, or the date of a late issue.
    pub date: Date,
}

/// What a refused issue could have had of one of its items. Quantities are in base units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Remainder {
    /// The item's code.
    pub item: String,
    /// The base unit.
    pub unit: String,
    /// The sum of the entry's lines of this item.
    pub requested: u64,
    /// What the household may still collect, or `null` if no limit applies.
    pub allowance: Option<u64>,
    /// The depot's usable stock, of the lots that the lines allow.
    pub stock: u64,
    /// The smallest of the three quantities.
    pub available: u64,
}

/// The rule that an entry broke. New variants are appended, because stored outcomes refer to them by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is documented by its message in Rejection::describe")]
pub enum Rejection {
    UnknownItem(ItemIndex),
    InsufficientStock(Amount),
    StockOverflow,
    HouseholdLimit { last_collection: Option<Collection>, remaining: Amount, renews_on: Date },
    UnregisteredCard(Card),
    SuspendedCard(Card),
    ReplacedCard { card: Card, depot: NodeIndex, date: Date },
    CardInUse(Card),
    NotHomeDepot(NodeIndex),
    TooManyReplacements(u8),
    CardQuotaExceeded,
    UnknownRecipient(RecipientIndex),
    SuspendedRecipient(String),
    InvalidCounterparty(NodeIndex),
    InsufficientTransit { sender: NodeIndex, available: Amount },
    UnknownWaybill { sender: NodeIndex, waybill: u64 },
    TooManyWaybills(usize),
    TransitQuotaExceeded(u32),
    LotRequired(String),
    LotNotTracked(String),
    ExpiryRequired(LotCode),
    ExpiryMismatch { lot: LotCode, expires_on: Date },
    ExpiredLot { lot: LotCode, expires_on: Date },
    RecalledLot(LotCode),
    TooManyLots(usize),
    NotReversible(u64),
    AlreadyReversed { sequence: u64, reversed_by: u64 },
    CorrectedByCount(u64),
    TransferConfirmed(u64),
    Admin(AdminError),
    NewerRulesRequired,
    WithRemainders { cause: Box<Self>, remainders: Vec<Remainder> },
    LateIssuesDisabled,
    LateIssueDate { first_date: Date, last_date: Date },
    LateIssueAwayFromHome(Card),
    LateIssueLimit(u32),
    DailyHouseholdLimit(u32),
    DailyReplacementLimit(u32),
    CardChanged(Card),
    UnknownLot(LotCode),
    ExpiryUnchanged { lot: LotCode, expires_on: Date },
    UnknownEntry(u64),
    AlreadyFlagged(u64),
    TooManyFlags(usize),
    UnknownSubmitter(u8),
    ExpiryHistoryIncomplete(u64),
    OutdatedBookQuantity(u64),
    SeveralExpiryDates(LotCode),
    LotUncertain(String),
    StockMoved(String),
    CountedByReceiver { receiver: NodeIndex, sequence: u64 },
    CancelledWaybill { sender: NodeIndex, waybill: u64 },
    CountedAtDestination { depot: NodeIndex, sequence: u64 },
    AnswerRequired(String),
    SupersededCount { item: String, sequence: Option<u64> },
    IrreversibleCount(u64),
    LoadCounted { receiver: NodeIndex, sequence: u64 },
    CutOffUnknown,
    FutureDate { date: Date, ledger_date: Date },
    EarlierPeriod { item: String, date: Date },
    UnusableStock { available: Amount, cause: Box<Self> },
    LoadMoved { destination: NodeIndex, item: String },
    RegistrationDisabled,
    RegistrationSizeLimit(u8),
    DailyRegistrationLimit(u32),
    TooFewMembers { card: Card, member_count: u8 },
    SameHousehold(Card),
    MergeAwayFromHome(NodeIndex),
    HouseholdTooLarge(Card),
    TooManyHouseholdChanges(usize),
    MergedCard { card: Card, target: Card },
    NotProvisional(u64),
    HouseholdChanged(Card),
    HouseholdHasCollected(Card),
    DailyMessageLimit(usize),
    TooManyRequests(usize),
    HeldLot { lot: LotCode, sequence: u64 },
    TooManyHolds(usize),
    AwayFromHome(NodeIndex),
    AwaitsAcknowledgement { depot: NodeIndex, last_date: Date },
    OfflineCounterDisabled,
    NotHomeHousehold(Card),
    AlreadyBooked,
    OfflineTagTooOld,
    NothingToWithdraw,
    LoadAtDepartedDepot(NodeIndex),
    TooManyDepotLots(usize),
}

impl Rejection {
    /// Returns a stable identifier for programs, such as `household_limit`.
    pub fn code(&self) -> &'static str {
        match self {
            Self::WithRemainders { cause, .. } => cause.code(),
            Self::UnusableStock { .. } => "insufficient_stock",
            _ => self.into(),
        }
    }

    /// Returns what remains of each item of an issue that exceeded an allowance or the usable stock.
    pub fn get_remainders(&self) -> &[Remainder] {
        match self {
            Self::WithRemainders { remainders, .. } => remainders,
            _ => &[],
        }
    }
}

impl From<AdminError> for Rejection {
    fn from(error: AdminError) -> Self {
        Self::Admin(error)
    }
}

/// Writes the reason with codes, indexes and base units. [`Rejection::describe`] has names and display units.
impl fmt::Display for Rejection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.describe(&Catalog::default()))
    }
}

impl std::error::Error for Rejection {}
