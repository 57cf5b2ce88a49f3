//! Counts the date reports of a block before its other entries.

use slotledger_crypto::NodeIndex;

use crate::{
    Block, Date, DateReport, EncodedEntry, Entry,
    rules::Executor,
    state::{CalendarRecord, CorrectedReport, RecordedDate},
};

impl Executor<'_> {
    /// Determines the date of `block`, and counts its date reports.
    ///
    /// A depot authenticates its batch for the date that follows from the parent, so a block with a dated entry defers
    /// every further change. A restart may have changed the depot's clock, so a boot entry withdraws its report.
    pub(super) fn start_block_date(&mut self, block: &Block) {
        self.apply_deferred_date();
        self.is_date_fixed = block.iter_entries().any(|(_, entry)| entry.is_dated());
        let mut entries = block.iter_entries().filter(|(_, entry)| entry.affects_date()).peekable();
        if entries.peek().is_none() {
            return;
        }
        let mut record = self.get_date_record();
        for (depot, entry) in entries {
            match entry.decode() {
                Entry::DateReport(DateReport::Calendar { date })
                | Entry::DateReport(DateReport::CorrectedCalendar { date }) => {
                    record.reports.insert(depot, Some(date));
                }
                Entry::DateReport(DateReport::DateAbstention) => _ = record.reports.insert(depot, None),
                Entry::DateReport(DateReport::ElapsedDay { change_count }) if change_count == record.change_count => {
                    record.elapsed_depots.insert(depot);
                }
                Entry::Boot(_) => _ = record.reports.remove(&depot),
                _ => {}
            }
        }
        self.advance_date(record);
    }

    /// Counts the block's date reports before its other entries, so that the first block after an outage has the new
    /// date. A restart may have corrected the depot's clock, so a boot entry withdraws its report.
    pub(super) fn record_legacy_date_reports(&mut self, block: &Block) {
        for (depot, entry) in block.iter_entries().filter(|(_, entry)| entry.affects_date()) {
            let date = match entry.decode() {
                Entry::DateReport(DateReport::Calendar { date }) => date,
                Entry::DateReport(DateReport::CorrectedCalendar { .. }) if !self.has_version_3_rules() => continue,
                Entry::DateReport(DateReport::CorrectedCalendar { date }) => {
                    self.transaction.put(depot, &CorrectedReport(RecordedDate::new(date, self.settings.get_epoch())));
                    date
                }
                Entry::Boot(_) => Date::default(),
                _ => continue,
            };
            self.record_confirmation(depot, date);
            self.record_legacy_date_report(depot, date);
        }
    }

    /// Returns the calendar entry that `depot` must submit if its own date is `date`: a report of a date after the
    /// ledger's, the withdrawal of a report that is no longer true, or the confirmation of a date that was set back.
    pub fn create_legacy_date_report(&self, depot: NodeIndex, date: Date) -> Option<EncodedEntry> {
        let is_confirmation = date <= self.globals.date && self.needs_confirmation(depot);
        let CalendarRecord { reports } = self.transaction.get(()).unwrap_or_default();
        (is_confirmation || reports.get(&depot).copied() != (date > self.globals.date).then_some(date))
            .then(|| Entry::DateReport(DateReport::Calendar { date }).encode().expect("every calendar entry is valid"))
    }
}
