//! What the depots have reported about the date, and what one of them must report next (rules D1 and D3).

use std::collections::{BTreeMap, BTreeSet};

use slotledger_crypto::NodeIndex;

use crate::{
    Date, DateReport, EncodedEntry, Entry, Ledger,
    state::{CalendarRecord, DateRecord, FormerUtcOffset},
};

/// The members' reports about the ledger's date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DateStatus {
    /// Whether half of the members report exactly the ledger's date.
    pub is_confirmed: bool,
    /// The latest date after the ledger's that more members than can be faulty have reached.
    pub disputing_date: Option<Date>,
    /// The number of changes of the date under rule version 4, modulo 2^16.
    pub change_count: u16,
    /// Whether the last of them was the officers'.
    pub is_set_by_officers: bool,
    /// Each member's last report: its date, or `None` for an abstention.
    pub reports: BTreeMap<NodeIndex, Option<Date>>,
    /// The members that have reported 24 hours since the last change.
    pub elapsed_depots: BTreeSet<NodeIndex>,
}

impl EncodedEntry {
    /// Returns the report of a depot whose own date is `date`, or that has no source of the date.
    pub fn from_own_date(date: Option<Date>) -> Self {
        let entry = date.map_or(Entry::DateReport(DateReport::DateAbstention), |date| {
            Entry::DateReport(DateReport::Calendar { date })
        });
        entry.encode().expect("every date report is valid")
    }
}

impl Ledger {
    /// Returns the date under which the dated entries of the next block execute, whatever else that block holds.
    ///
    /// It differs from [`Ledger::date`] only if the last block has deferred a change. Before rule version 4, the next
    /// block itself may still change it.
    pub fn get_next_block_date(&self) -> Date {
        if self.has_date_record() { self.create_executor().apply_deferred_date() } else { self.date() }
    }

    /// Returns the valley's date at `unix_ms`. A scheduled change of the offset applies at midnight, and does not return to
    /// the previous date.
    pub fn get_local_date(&self, unix_ms: u64) -> Date {
        let local_date = self.catalog().utc_offset.get_date(unix_ms);
        match self.state.get(()) {
            Some(FormerUtcOffset { date, utc_offset }) => local_date.max(utc_offset.get_date(unix_ms).min(date)),
            None => local_date,
        }
    }

    /// Returns the reports. Before rule version 4 they are all of later dates, so no date is confirmed.
    pub fn get_date_status(&self) -> DateStatus {
        let record = self.state.get(()).unwrap_or_else(|| {
            let CalendarRecord { reports } = self.state.get(()).filter(|_| !self.has_date_record()).unwrap_or_default();
            DateRecord {
                reports: reports.into_iter().map(|(depot, date)| (depot, Some(date))).collect(),
                ..Default::default()
            }
        });
        DateStatus {
            is_confirmed: record.is_confirmed(self.committee(), self.date()),
            disputing_date: record.find_disputing_date(self.committee(), self.date()),
            change_count: record.change_count,
            is_set_by_officers: record.is_set_by_officers,
            reports: record.reports,
            elapsed_depots: record.elapsed_depots,
        }
    }

    /// Returns the report that `depot` must submit if its own date is `date`, or if it has no source of the date.
    ///
    /// A depot that agrees with the ledger says so only if another one needs the confirmation, or to replace its last
    /// report. So a start or a restart with correct clocks takes no airtime.
    pub fn create_date_report(&self, depot: NodeIndex, date: impl Into<Option<Date>>) -> Option<EncodedEntry> {
        let (date, ledger_date) = (date.into(), Some(self.date()));
        if !self.has_date_record() {
            return self.create_executor().create_legacy_date_report(depot, date?);
        }
        let DateStatus { is_confirmed, reports, .. } = self.get_date_status();
        let is_due = match reports.get(&depot) {
            Some(&report) => report != date,
            None => date != ledger_date || !is_confirmed && reports.values().any(|&report| report != ledger_date),
        };
        is_due.then(|| EncodedEntry::from_own_date(date))
    }

    /// Returns the report that `depot` must submit once 24 hours have passed since the last change of the date.
    pub fn create_elapsed_day_report(&self, depot: NodeIndex) -> Option<EncodedEntry> {
        let DateStatus { change_count, elapsed_depots, .. } = self.get_date_status();
        (self.has_date_record() && !elapsed_depots.contains(&depot)).then(|| {
            Entry::DateReport(DateReport::ElapsedDay { change_count }).encode().expect("every date report is valid")
        })
    }

    fn has_date_record(&self) -> bool {
        self.rule_version() >= 4
    }
}
