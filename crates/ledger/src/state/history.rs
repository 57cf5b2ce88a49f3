//! What corrections of dates and allowances need to know about the past.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{CardNumber, Date, ItemIndex, LotCode, Operation, RecipientIndex};

/// The evidence by which a change of the date is related to earlier ones. It exists from the first under version 3.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct DateHistory {
    /// The number of date corrections under rule version 2.
    pub first_epoch: u32,
    /// For each recent forward jump, oldest first, what the date would be without it.
    pub jump_origins: Vec<Date>,
    /// The number of one-day steps since the last forward jump.
    pub step_count: u16,
    /// The last date corrections, while they may still prove to be mistakes.
    pub open_set_backs: Vec<OpenSetBack>,
    /// The members whose own date has agreed with the last of those.
    pub confirming_depots: BTreeSet<NodeIndex>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OpenSetBack {
    pub from: Date,
    pub to: Date,
    /// Whether `to` is exactly the date without the last forward jump.
    pub is_to_origin: bool,
    /// The date from before the last forward jump, if `to` is earlier than that and cancels no earlier jump either.
    pub overshot_date: Option<Date>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ItemHistory {
    /// Collections before this date may have been deleted, under an earlier period or date.
    pub horizon: Date,
    pub former_limit: Option<FormerLimit>,
    /// What the former period retained stays while the retention date is in this range, in case the change is taken back.
    pub former_retention: Option<Range<Date>>,
}

/// The limit before the first change in the period of `date`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FormerLimit {
    pub household_limit: Option<u64>,
    pub date: Date,
    pub epoch: u32,
}

/// Supplements the record of the replaced card with this identifier.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReplacementOrigin {
    /// The entry's sequence number; unknown before rule version 3.
    pub sequence: Option<u64>,
    /// The number of date corrections before the replacement.
    pub epoch: u32,
    /// Whether officers have undone it while another depot's later replacement stood.
    pub is_undone: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Replacement {
    pub new_card: CardNumber,
    pub depot: NodeIndex,
    pub date: Date,
    pub origin: ReplacementOrigin,
}

/// What a dated operation has made of `replacement`. It is identified by the old card and the low half of the nonce.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReplacementChange {
    pub replacement: Replacement,
    pub is_withdrawn: bool,
    /// The new value of [`ReplacementOrigin::is_undone`].
    pub is_undone: bool,
}

/// Officers have returned the allowances that a depot charged from each date on and before each sequence number.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RefundedRanges(pub Vec<(Date, u64)>);

/// The card with this identifier was withdrawn from the household of `old_card`, and given out again on `date`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reassignment {
    pub old_card: CardNumber,
    pub date: Date,
    pub epoch: u32,
}

/// One value that officers set. A household is identified by its first card.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Setting {
    Period(ItemIndex),
    Limit(ItemIndex),
    ItemName(ItemIndex),
    Category(ItemIndex),
    Pack(ItemIndex, String),
    RecipientKind(RecipientIndex),
    RecipientSuspension(RecipientIndex),
    Size(CardNumber),
    HomeDepot(CardNumber),
    RegisterRequired,
    LateIssues,
    LateIssueAge,
    LateIssueCount,
    LateIssueHomeDepot,
    DailyHouseholds,
    DailyReplacements,
    Recall(ItemIndex, LotCode),
    DepotName(NodeIndex),
    Weight(NodeIndex),
    Coordinators,
    Registration,
    DailyRegistrations,
    RegistrationSize,
    Collection,
    OfflineCounter,
    RationBasis(ItemIndex),
}

/// A setting with the operation that gives it a value, or `None` if it has none.
pub(crate) type SettingValue = (Setting, Option<Operation>);

/// The state of administration at the first block of rule version 3, if earlier blocks had other rules.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct UpgradeRecord {
    pub height: u64,
    pub date: Date,
    pub next_nonce: u64,
    pub scheduled_operations: Vec<ScheduledSettings>,
}

/// The values that the settings of the scheduled operation `nonce` had at the upgrade.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ScheduledSettings {
    pub nonce: u64,
    pub values: Vec<SettingValue>,
}
