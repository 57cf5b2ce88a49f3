//! The result of executing an entry.

use std::fmt;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{AdminError, CardNumber, Date, Item, ItemIndex, LotCode, RecipientIndex};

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

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {} of {}", self.quantity, self.unit, self.item)
    }
}

/// Where and when a household last collected an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Collection {
    /// The issuing depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The ledger's date at the time.
    pub date: Date,
}

/// The rule that an entry broke. New variants are appended, because stored outcomes refer to them by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is documented by its message")]
pub enum Rejection {
    #[error("item #{0} is not in the catalog")]
    UnknownItem(ItemIndex),
    #[error("insufficient stock: {0} available")]
    InsufficientStock(Amount),
    #[error("the stock would exceed the maximum of {}", crate::MAX_STOCK)]
    StockOverflow,
    #[error("{}; {remaining} left until {}", describe_collection(.last_collection), .renews_on.format_day_and_month())]
    HouseholdLimit { last_collection: Option<Collection>, remaining: Amount, renews_on: Date },
    #[error("card {0} is not in the household register")]
    UnregisteredCard(CardNumber),
    #[error("card {0} is suspended")]
    SuspendedCard(CardNumber),
    #[error("card {card} was replaced at depot {depot} on {}", .date.format_day_and_month())]
    ReplacedCard { card: CardNumber, depot: NodeIndex, date: Date },
    #[error("card {0} is already in use")]
    CardInUse(CardNumber),
    #[error("only the household's home depot {0} may replace its card")]
    NotHomeDepot(NodeIndex),
    #[error("the household's card was replaced {0} times; officers must register it again first")]
    TooManyReplacements(u8),
    #[error("the depot has used its quota of card records; officers must register the household")]
    CardQuotaExceeded,
    #[error("recipient #{0} is not in the catalog")]
    UnknownRecipient(RecipientIndex),
    #[error("recipient {0} is suspended")]
    SuspendedRecipient(String),
    #[error("counterparty {0} is not another active depot")]
    InvalidCounterparty(NodeIndex),
    #[error("only {available} in transit from depot {sender}")]
    InsufficientTransit { sender: NodeIndex, available: Amount },
    #[error("no open waybill {sender}-{waybill} for this item and depot")]
    UnknownWaybill { sender: NodeIndex, waybill: u64 },
    #[error("the confirmation spans more than {0} waybills; confirm them separately")]
    TooManyWaybills(usize),
    #[error("the depot has too many unconfirmed transfers; the limit is {0}")]
    TransitQuotaExceeded(u32),
    #[error("{0} is tracked by lot; lot is required")]
    LotRequired(String),
    #[error("{0} is not tracked by lot; lot and expires_on are not allowed")]
    LotNotTracked(String),
    #[error("lot {0} is new at this depot; expires_on is required")]
    ExpiryRequired(LotCode),
    #[error("lot {lot} is recorded with expiry date {expires_on}")]
    ExpiryMismatch { lot: LotCode, expires_on: Date },
    #[error("lot {lot} expired on {expires_on}")]
    ExpiredLot { lot: LotCode, expires_on: Date },
    #[error("lot {0} is recalled")]
    RecalledLot(LotCode),
    #[error("a depot holds at most {0} lots of one item")]
    TooManyLots(usize),
    #[error("entry {0} is not a recent applied issue, receive or write_off, nor an open transfer, of this depot")]
    NotReversible(u64),
    #[error("entry {sequence} was already reversed by entry {reversed_by}")]
    AlreadyReversed { sequence: u64, reversed_by: u64 },
    #[error("the count in entry {0} has already corrected this stock")]
    CorrectedByCount(u64),
    #[error("transfer {0} has been confirmed in part")]
    TransferConfirmed(u64),
    #[error(transparent)]
    Admin(#[from] AdminError),
}

impl Rejection {
    /// Returns a stable identifier for programs, such as `household_limit`.
    pub fn code(&self) -> &'static str {
        self.into()
    }
}

fn describe_collection(collection: &Option<Collection>) -> String {
    match collection {
        Some(Collection { depot, date }) => format!("collected at depot {depot} on {}", date.format_day_and_month()),
        None => "over the household's allowance".to_owned(),
    }
}
