//! Operations whose omitted fields keep the values that they have when the operation applies.

use std::{collections::BTreeMap, num::NonZeroU8};

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{Card, Category, CollectionPolicy, Date, RecipientKind, UtcOffset};

/// The first rule version with [`crate::Operation::Update`].
pub const UPDATE_RULE_VERSION: u32 = 3;

/// A change of the fields that are not `None`. Each variant has the name of the [`crate::Operation`] that sets all fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are those of the operation with the same name")]
pub enum Update {
    /// Changes an existing item.
    SetItem(ItemUpdate),
    SetRation {
        item: String,
        household_limit: Option<u64>,
        period_days: Option<u16>,
        period_months: Option<u8>,
    },
    SetRecipient {
        code: String,
        kind: RecipientKind,
        is_suspended: Option<bool>,
    },
    /// Registers or changes one household.
    RegisterHouseholds {
        card: Card,
        size: Option<u8>,
        home_depot: Option<NodeIndex>,
        /// Whether `card` belonged to a household at the proposal. It then stands for that one even if it is withdrawn.
        #[serde(default)]
        is_existing: bool,
        /// Whether a positive `size` may end a suspension. Otherwise the update of a suspended household is rejected.
        #[serde(default)]
        ends_suspension: bool,
    },
    /// Enables late issues. An omitted cap has the value from before they were disabled.
    SetLateIssues {
        max_age_days: Option<u16>,
        max_monthly_count: Option<u32>,
        is_home_depot_only: Option<bool>,
    },
    SetDepotLimits {
        daily_household_count: Option<u32>,
        daily_replacement_count: Option<u32>,
    },
    /// Under rule version 3, advances the date and states why it returns to where it was before a set-back.
    SetDate {
        date: Date,
        /// Whether the set-back was right, and the days have since passed in an outage. Otherwise it was a mistake.
        is_after_outage: bool,
    },
    /// Sets the date, even if that applies a scheduled operation that cannot be taken back.
    #[strum(serialize = "set_date")]
    SetDateApplyingScheduled {
        date: Date,
    },
    /// Changes the catalog's `utc_offset`.
    SetUtcOffset {
        utc_offset: UtcOffset,
    },
    /// Changes what supervisors may do to the register.
    SetRegistration {
        is_enabled: Option<bool>,
        daily_count: Option<u32>,
        max_size: Option<u8>,
    },
    /// A [`Self::RegisterHouseholds`] of an existing household, which is rejected if persons have since left or joined it.
    #[strum(serialize = "register_households")]
    ResizeHousehold {
        card: Card,
        size: NonZeroU8,
        home_depot: Option<NodeIndex>,
        ends_suspension: bool,
        /// [`crate::AdminView::change_count`] at the proposal.
        change_count: u64,
    },
    /// Sets where households collect.
    SetCollection {
        policy: CollectionPolicy,
    },
    /// Sets whether supervisors may open the offline counter.
    SetOfflineCounter {
        is_enabled: bool,
    },
    /// A [`Self::SetRation`] that also states whether the limit is per household or per person.
    #[strum(serialize = "set_ration")]
    SetRationBasis {
        item: String,
        is_per_household: bool,
        household_limit: Option<u64>,
        period_days: Option<u16>,
        period_months: Option<u8>,
    },
}

/// The fields of an [`crate::Item`] to change. A pack of size 0 is removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are those of Item")]
pub struct ItemUpdate {
    pub code: String,
    pub name: Option<String>,
    pub category: Option<Category>,
    pub unit: Option<String>,
    pub opening_stock: u64,
    pub household_limit: Option<u64>,
    pub period_days: Option<u16>,
    pub period_months: Option<u8>,
    pub is_lot_tracked: Option<bool>,
    pub packs: BTreeMap<String, u64>,
}

impl Update {
    /// Returns the earliest rule version that has this update.
    pub fn get_rule_version(&self) -> u32 {
        match self {
            Self::SetDateApplyingScheduled { .. }
            | Self::SetUtcOffset { .. }
            | Self::SetCollection { .. }
            | Self::SetOfflineCounter { .. }
            | Self::SetRationBasis { .. }
            | Self::SetRegistration { .. }
            | Self::ResizeHousehold { .. } => 4,
            _ => UPDATE_RULE_VERSION,
        }
    }

    /// Returns the update with the same effect that assumes nothing about supervisors' changes.
    pub fn to_unconditional(&self) -> Self {
        let &Self::ResizeHousehold { card, size, home_depot, ends_suspension, .. } = self else { return self.clone() };
        Self::RegisterHouseholds { card, size: Some(size.get()), home_depot, is_existing: true, ends_suspension }
    }

    /// Returns what a [`Self::SetRationBasis`] changes beside the basis, if anything.
    pub(crate) fn to_ration_update(&self) -> Option<Self> {
        let &Self::SetRationBasis { ref item, household_limit, period_days, period_months, .. } = self else {
            return None;
        };
        let has_change = household_limit.is_some() || period_days.is_some() || period_months.is_some();
        has_change.then(|| Self::SetRation { item: item.clone(), household_limit, period_days, period_months })
    }
}
