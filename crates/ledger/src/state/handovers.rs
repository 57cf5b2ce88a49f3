//! What the register and the policies were at the time of an earlier handover. These records exist from rule version 5.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Notice, SizeChange};
use crate::{Date, LateIssuePolicy};

/// The date on which a node accepted the change with this number, if that precedes its commit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ChangeAcceptance(pub Date);

/// Identified by a household's first card and a depot that was its home until `notice`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FormerHome {
    pub notice: Notice,
    /// The last date on which it was the home, and the number of date corrections before that. It is absent if only a wrong
    /// date has made it the home.
    pub last_date: Option<(Date, u32)>,
}

/// The [`super::ItemHistory::horizon`] of this item, without the changes of its limit alone. Those delete no collection
/// that is kept for a silent depot.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AwaitedHorizon(pub Date);

/// The date of the last move of the household with this first card that the state no longer has.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ExpiredMove(pub Date);

/// The officers' last changes of the size of the household with this first card, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SizeChanges(pub Vec<SizeChange>);

/// The policy for late issues that officers last replaced, on `date`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FormerLateIssues {
    pub policy: LateIssuePolicy,
    pub date: Date,
    pub epoch: u32,
}

/// The date on which the register last became required, unless that was in the genesis.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RegisterRequirement {
    pub date: Date,
    pub epoch: u32,
}

/// When the depot with this identifier has committed entries.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DepotPresence {
    pub last_date: Date,
    /// The dates of two successive entries between which the depot was silent for long, if the later one is recent.
    pub last_absence: Option<Range<Date>>,
}
