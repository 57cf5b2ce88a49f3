//! The changes that officers can make.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::{AdminError, LinkKeyRotation, ProvenKey};
use crate::{CardNumber, Committee, Date, Item, LotCode, Recipient};

/// One line of the household register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registration {
    /// The household's card.
    pub card: CardNumber,
    /// The number of people. Size 0 suspends the card.
    pub size: u8,
    /// The only depot that may replace the card. The household may collect at any depot.
    #[serde(default)]
    pub home_depot: Option<NodeIndex>,
}

impl Registration {
    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), AdminError> {
        match self.home_depot.filter(|&depot| usize::from(depot) >= committee.node_count()) {
            Some(depot) => Err(AdminError::Invalid(format!("home_depot {depot} of card {} does not exist", self.card))),
            None => Ok(()),
        }
    }
}

/// An administrative change. New variants are appended, because signed bytes refer to them by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
pub enum Operation {
    /// Adds an item without stock, or changes the category, ration and packs of the item with the same code.
    SetItem(Item),
    /// Changes an item's ration. What households have collected in the current period still counts.
    SetRation {
        /// The item's code.
        item: String,
        /// The allowance per person and period, or none for no limit.
        household_limit: Option<u64>,
        /// The length of a period.
        period_days: Option<u16>,
    },
    /// Adds a recipient, or changes the one with the same code.
    SetRecipient(Recipient),
    /// Adds or updates households. The ledger's first registration makes the register required.
    RegisterHouseholds(Vec<Registration>),
    /// Sets whether issues to unregistered cards are rejected.
    SetRegisterRequired(bool),
    /// Clears what a household has collected of an item, after a depot charged it wrongly.
    RestoreAllowance {
        /// The household's card.
        card: CardNumber,
        /// The item's code.
        item: String,
    },
    /// Blocks issues of a lot at every depot.
    RecallLot {
        /// The item's code.
        item: String,
        /// The lot.
        lot: LotCode,
    },
    /// Ends a recall.
    ReleaseLot {
        /// The item's code.
        item: String,
        /// The lot.
        lot: LotCode,
    },
    /// Sets the agreed date, forwards or backwards, and discards the depots' reports.
    SetDate(Date),
    /// Replaces all officers.
    SetOfficers {
        /// The number of signatures that an operation needs.
        threshold: usize,
        /// The new officers.
        keys: Vec<ProvenKey>,
    },
    /// Drops an operation that is not effective yet.
    CancelScheduled {
        /// That proposal's nonce.
        nonce: u64,
        /// That proposal's effective height.
        effective_height: u64,
    },
    /// Sets a depot's share of spare airtime.
    SetWeight {
        /// The depot.
        depot: NodeIndex,
        /// 1 to [`crate::MAX_WEIGHT`].
        weight: u16,
    },
    /// Replaces a node's key. The depot keeps its index, stock and sequence numbers.
    ReplaceKey {
        /// The depot.
        depot: NodeIndex,
        /// The new key.
        key: ProvenKey,
        /// The link key, sealed to [`Committee::replace_key`].
        rotation: LinkKeyRotation,
    },
    /// Adds a depot with the next index, weight 1 and no stock.
    AddDepot {
        /// The new node's key.
        key: ProvenKey,
        /// The link key, sealed to [`Committee::add_depot`].
        rotation: LinkKeyRotation,
    },
    /// Removes a depot permanently. Its stock stays on record.
    RemoveDepot {
        /// The depot.
        depot: NodeIndex,
        /// The link key, sealed to [`Committee::remove_depot`].
        rotation: LinkKeyRotation,
    },
    /// Replaces only the link key.
    RotateLinkKey {
        /// The link key, sealed to the current committee.
        rotation: LinkKeyRotation,
    },
}

impl Operation {
    /// Returns the variant's name, as in JSON.
    pub fn name(&self) -> &'static str {
        self.into()
    }

    /// Returns the link key rotation that the operation carries.
    pub fn rotation(&self) -> Option<&LinkKeyRotation> {
        match self {
            Self::ReplaceKey { rotation, .. }
            | Self::AddDepot { rotation, .. }
            | Self::RemoveDepot { rotation, .. }
            | Self::RotateLinkKey { rotation } => Some(rotation),
            _ => None,
        }
    }

    /// Returns the committee that follows `committee` if the operation is applied.
    pub fn derive_committee(&self, committee: &Committee) -> Result<Committee, AdminError> {
        Ok(match self {
            Self::SetWeight { depot, weight } => committee.set_weight(*depot, *weight)?,
            Self::ReplaceKey { depot, key, .. } => committee.replace_key(*depot, key.verify()?)?,
            Self::AddDepot { key, .. } => committee.add_depot(key.verify()?)?,
            Self::RemoveDepot { depot, .. } => committee.remove_depot(*depot)?,
            _ => committee.clone(),
        })
    }
}
