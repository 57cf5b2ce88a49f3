//! What officers decide about depots and households, apart from the catalog.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{AdminError, Card, Committee, Date, ItemIndex, REGISTER_INDEX_BASE};

/// One line of the household register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registration {
    /// The household's card.
    pub card: Card,
    /// The number of people. Size 0 suspends the card.
    pub size: u8,
    /// The only depot that may replace the card. The household may collect at any depot. Without it, a registered
    /// household keeps its home depot.
    #[serde(default)]
    pub home_depot: Option<NodeIndex>,
}

impl Registration {
    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), AdminError> {
        if matches!(self.card, Card::Number(REGISTER_INDEX_BASE..)) {
            return Err(AdminError::Invalid(format!("{} is not a card", self.card)));
        }
        match self.home_depot.filter(|&depot| usize::from(depot) >= committee.node_count()) {
            Some(depot) => Err(AdminError::Invalid(format!("home_depot {depot} of card {} does not exist", self.card))),
            None => Ok(()),
        }
    }
}

/// The most that one depot may do to households in a day, which bounds the harm of a stolen node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DepotLimits {
    /// The number of households that it may issue to.
    pub daily_household_count: u32,
    /// The number of cards that it may replace.
    pub daily_replacement_count: u32,
}

impl Default for DepotLimits {
    fn default() -> Self {
        Self { daily_household_count: 20_000, daily_replacement_count: 200 }
    }
}

/// Where a household collects.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum CollectionPolicy {
    /// At any depot.
    #[default]
    AnyDepot,
    /// Only at its home depot, if it has one.
    HomeDepot,
}

/// What officers let each depot do to the register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RegistrationPolicy {
    /// Whether supervisors may register, split and merge households.
    pub is_enabled: bool,
    /// The most such entries of one depot in a day.
    pub daily_count: u32,
    /// The most persons in one `register` entry.
    pub max_size: u8,
}

impl Default for RegistrationPolicy {
    fn default() -> Self {
        Self { is_enabled: false, daily_count: 100, max_size: 15 }
    }
}

/// A provisional change as officers read and sign it. It names no change unless every field is the ledger's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ChangeReference {
    /// The change's number among those of all depots.
    pub id: u64,
    /// The first card of the household that the persons have entered.
    pub household: Card,
    /// The number of persons.
    pub size: u8,
    /// The first card of the household that they have left, unless they were newly registered.
    pub source: Option<Card>,
}

/// What a depot has issued to households on the date of a theft, and before it. The state has the date of each collection
/// but not its entry, so an operation carries these from the blocks. It can only lower a refund.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeptCollections {
    /// The date on which the first issue to undo was booked.
    pub date: Date,
    /// The earlier issues that were booked on `date`.
    pub baskets: Vec<KeptBasket>,
}

/// Equal issues to several households.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeptBasket {
    /// The date of the handovers, which selects their ration periods. It precedes the booking for late issues.
    pub issued_on: Date,
    /// The index of each item, and its quantity in base units.
    pub lines: Vec<(ItemIndex, u64)>,
    /// The card of each issue.
    pub cards: Vec<Card>,
}
