//! What the depots have reported about the date.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{Committee, Date};

/// Reports move the date by at most this at once. A clock that is further ahead has more likely been reset.
const MAX_REPORTED_ADVANCE_DAYS: u16 = 92;

/// The members' reports. It exists from the first block of rule version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DateRecord {
    /// Each member's last report since its boot: its date, or `None` for an abstention.
    pub reports: BTreeMap<NodeIndex, Option<Date>>,
    /// The number of changes of the date, modulo 2^16.
    pub change_count: u16,
    /// Whether the last change was the officers'.
    pub is_set_by_officers: bool,
    /// The members that have seen 24 hours pass since the last change.
    pub elapsed_depots: BTreeSet<NodeIndex>,
    /// The number of one-day steps since the last forward jump.
    pub step_count: u16,
    /// The date that officers set in the last block, if that block had to keep its date.
    pub deferred_date: Option<Date>,
}

impl DateRecord {
    /// Returns the number of members that report exactly `date`.
    pub fn count_reports(&self, date: Date) -> usize {
        self.reports.values().filter(|&&report| report == Some(date)).count()
    }

    /// Returns whether half of the members report exactly `date` (rule D3).
    pub fn is_confirmed(&self, committee: &Committee, date: Date) -> bool {
        self.count_reports(date) >= committee.half()
    }

    /// Returns the latest date after `date` that more members than can be faulty have reached (rule D3).
    pub fn find_disputing_date(&self, committee: &Committee, date: Date) -> Option<Date> {
        self.find_reached_date(committee.max_faulty() + 1, date, Date::MAX)
    }

    /// Returns the date to which the reports advance `date` (rule D2).
    ///
    /// An abstention counts toward the quorum, but a missing report does not: that member may still contradict.
    pub fn find_next_date(&self, committee: &Committee, date: Date) -> Option<Date> {
        let abstention_count = self.reports.values().filter(|report| report.is_none()).count();
        let required_count = committee.half().max(committee.quorum().saturating_sub(abstention_count));
        let has_day_elapsed = self.elapsed_depots.len() > committee.max_faulty();
        self.find_reached_date(required_count, date, date.add_days(MAX_REPORTED_ADVANCE_DAYS))
            .or(has_day_elapsed.then_some(date.add_days(1)))
    }

    /// Returns the latest date that `member_count` of the reports after `date` and up to `last_date` have reached.
    fn find_reached_date(&self, member_count: usize, date: Date, last_date: Date) -> Option<Date> {
        let mut dates = Vec::from_iter(self.reports.values().flatten().filter(|&&it| date < it && it <= last_date));
        let rank = dates.len().checked_sub(member_count)?;
        Some(**dates.select_nth_unstable(rank).1)
    }
}
