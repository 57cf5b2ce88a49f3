//! The records of the offline counter. A household is named by its first card.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::ChangeId;
use crate::{CollectionPolicy, Date, ItemIndex};

/// The offline counter closes this many days after the date of its node's last committed block.
pub const MAX_OFFLINE_DAYS: u16 = 14;

/// A change that a depot may not have received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Notice {
    /// The block that made it.
    pub height: u32,
    /// No earlier block has a later date.
    pub date: Date,
}

/// The officers' policies, and those changes of them that every depot must acknowledge.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OfflineSettings {
    pub collection: CollectionPolicy,
    pub is_enabled: bool,
    /// The last change to [`CollectionPolicy::AnyDepot`].
    pub lifting: Option<Notice>,
    /// The last time that officers disabled the counter.
    pub disabling: Option<Notice>,
    /// The last set-back of the date, with the latest date that any set-back has left.
    pub set_back: Option<Notice>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OfflineDepot {
    /// The depot has committed every offline entry that it accepted on a state below this height.
    pub acknowledged_height: u32,
    /// The greatest height of one of its [`HouseholdHold`]s.
    pub hold_height: u32,
    /// The number of its [`BookedTags`].
    pub tag_group_count: u32,
    /// The greatest [`BookedTags`] that was evicted.
    pub evicted_tag_group: Option<(u32, u16)>,
}

/// Identified by a household and a depot, which may still serve persons of that household from an older state. The
/// depot's acknowledgement deletes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HouseholdHold {
    pub notice: Notice,
    /// Whether issues wait. They do not if officers have only raised the size.
    pub is_blocking: bool,
    /// Officers' changes of the household's size meanwhile.
    pub size_changes: Vec<SizeChange>,
    /// The merge that is the only cause of the hold, and whose undoing thus ends it.
    pub merge_id: Option<ChangeId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SizeChange {
    pub notice: Notice,
    pub epoch: u32,
    /// The new size minus the old one.
    pub difference: i16,
}

/// The limits that officers have replaced of the item with this identifier, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplacedLimits(pub Vec<ReplacedLimit>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReplacedLimit {
    pub household_limit: Option<u64>,
    pub is_limit_per_household: bool,
    /// The date of the replacement.
    pub date: Date,
    pub epoch: u32,
}

/// The height of the [`super::Reassignment`] of the card with this identifier.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReassignmentHeight(pub u32);

/// Identified by the depot, the height and the household of a [`HouseholdHold`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HoldLink;

/// Identified by a depot, a base height and a number divided by 64. Each bit is set once that tag's entry is booked.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct BookedTags(pub u64);

/// What past handovers have given a household beyond its allowances.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Overdraws(pub Vec<Overdraw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Overdraw {
    pub item: ItemIndex,
    pub quantity: u64,
    /// A date in the period that was overdrawn: its first, or from rule version 5 that of the handover.
    pub period_start: Date,
    /// The first date of the period against which it counts.
    pub due_date: Date,
    /// It precedes the household's moves from this number on, and so follows their persons.
    pub first_change_id: ChangeId,
}

impl Overdraw {
    /// Returns whether it has overdrawn `item` in `period`, between the moves that `change_ids` span.
    pub fn is_within(&self, item: ItemIndex, period: &Range<Date>, change_ids: &RangeInclusive<ChangeId>) -> bool {
        self.item == item && period.contains(&self.period_start) && change_ids.contains(&self.first_change_id)
    }

    /// Returns what the overdraw adds to the used allowance of `period`: it leaves one period and enters another.
    pub fn get_charge(&self, period: &Range<Date>) -> i128 {
        i128::from(self.quantity)
            * (i128::from(period.contains(&self.due_date)) - i128::from(period.contains(&self.period_start)))
    }
}

/// Identified by a depot and an item: what offline handovers have added to the stock, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shortages(pub Vec<Shortage>);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Shortage {
    pub lot: Option<crate::LotCode>,
    pub quantity: u64,
    /// The height and the sequence number of the last of those handovers.
    pub height: u32,
    pub sequence: u64,
    /// The greatest height at which the counter has accepted one of them.
    pub base_height: u32,
    /// The latest date on which one of them was booked.
    pub booked_on: Date,
}
