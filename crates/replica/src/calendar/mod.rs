//! A depot's own date, its reports to the ledger, and the gate for entries that depend on the date.
//!
//! `docs/dates.md` has the rules D1 to D4. A node takes no date from another node: only committed reports confirm or
//! dispute the ledger's.

mod alarm;
mod gate;
mod hold;
mod past_date;
mod question;
mod sources;

use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EncodedEntry, Ledger};

pub(crate) use self::hold::{LedgerState, PendingEntry};
use self::{alarm::DateAlarm, sources::DateSources};
pub use self::{
    hold::Review,
    question::{DateAnswer, DateRefusal},
    sources::{DateSource, HostClock},
};

/// Reports count as a confirmation only after the ledger has run for this long since a midnight, a stall or a restart.
/// By then every depot has replaced an outdated report.
const SETTLING_US: i64 = 45_000_000;
/// A longer time between two reviews means that the process was paused.
const MAX_REVIEW_GAP_US: i64 = 15_000_000;
/// A node reports an elapsed day after 24 hours and a margin, which covers drift and lets the clocks' reports go first.
const ELAPSED_DAY_US: i64 = (24 * 60 + 10) * 60_000_000;
/// After a longer stall, the node cannot tell when the ledger's date changed.
const MAX_SHORT_STALL_US: i64 = 600_000_000;

/// The last change of the ledger's date, as this process has seen it.
#[derive(Clone, Copy)]
struct DateChange {
    date: Date,
    change_count: u16,
    /// The monotonic time at which the process first saw it, which is after the change itself.
    seen_us: i64,
    /// Whether officers made it just before that.
    is_stated: bool,
}

/// The state of one boot. Each call takes the ledger of the node's view.
#[derive(Default)]
pub struct Calendar {
    sources: DateSources,
    /// The depot's date at the last review.
    own_date: Option<Date>,
    /// The monotonic time of the last review at which the ledger was running.
    running_us: Option<i64>,
    /// The monotonic time since which the ledger has run, and the depot's date has not changed.
    settling_start_us: Option<i64>,
    /// The monotonic time since which every review has had a doubt about the ledger's date.
    doubt_start_us: Option<i64>,
    /// Whether a review has had no doubt, or a lasting one.
    has_started: bool,
    last_change: Option<DateChange>,
    /// The ledger's height at the last review.
    reviewed_height: u64,
    /// The last ticket that was pending while the ledger did not run.
    overdue_ticket: SubmissionNumber,
    /// Whether a new entry would wait behind a hold while the ledger runs, and so might be late.
    is_queue_held: bool,
    /// By date, the monotonic time of the last question that has offered it.
    offered_dates: std::collections::BTreeMap<Date, i64>,
    alarm: DateAlarm,
}

impl Calendar {
    /// Records that the clock of a device, signed in as `holder`, showed `unix_ms` at `monotonic_us`.
    pub fn record_device_time(&mut self, holder: &str, unix_ms: u64, monotonic_us: i64) {
        self.sources.record_device_time(holder, unix_ms, monotonic_us);
    }

    /// Records a person's statement that it is `date` at `clock`, and `time_of_day_ms` after the local midnight.
    pub fn state_date(
        &mut self,
        ledger: &Ledger,
        date: Date,
        time_of_day_ms: Option<u64>,
        clock: HostClock,
    ) -> Result<(), DateRefusal> {
        if date < ledger.start_date() {
            return Err(DateRefusal::BeforeStart { date, start_date: ledger.start_date() });
        }
        tracing::info!(%date, ?time_of_day_ms, "date stated");
        self.sources.record_statement(ledger, date, time_of_day_ms, clock);
        Ok(())
    }

    /// Returns the depot's date at `clock` and its source, or `None` if it has no source.
    pub fn get_own_date(&self, ledger: &Ledger, clock: HostClock) -> Option<(Date, DateSource)> {
        self.sources.get_date(ledger, clock)
    }

    /// Returns the date of another source that contradicts the depot's at `clock`, and that no statement has refuted.
    pub(crate) fn find_earlier_date(&self, ledger: &Ledger, clock: HostClock) -> Option<Date> {
        self.sources.find_earlier_date(ledger, clock)
    }

    /// Returns the date that the depot's clocks show at `clock`, while the ledger's start date stands for it.
    pub(crate) fn find_date_before_start(&self, ledger: &Ledger, clock: HostClock) -> Option<Date> {
        let date = match self.get_own_date(ledger, clock).filter(|_| self.sources.statement().is_none())? {
            (_, DateSource::HostClock) => DateSources::get_host_date(ledger, clock),
            _ => self.sources.iter_device_dates(ledger, clock.monotonic_us).max()?,
        };
        (date < ledger.start_date()).then_some(date)
    }

    /// Returns whether the host's clock has been shown to lack no time. It is then continuous until the host reboots.
    pub fn is_host_clock_confirmed(&self) -> bool {
        self.sources.is_host_clock_confirmed()
    }

    /// Returns what people should know about clocks or reports that contradict the ledger's date.
    pub fn alarm(&self) -> Option<&str> {
        self.alarm.text()
    }

    /// Returns whether the date has been accepted since the boot, or its doubt has become a matter for people.
    pub(crate) fn has_started(&self) -> bool {
        self.has_started
    }

    /// Follows a `ledger` that has caught up since the boot. `is_running` is whether it commits entries.
    fn review_date(&mut self, ledger: &Ledger, is_running: bool, clock: HostClock) {
        let (status, now_us) = (ledger.get_date_status(), clock.monotonic_us);
        let has_kept_running = self.running_us.is_some_and(|running_us| now_us - running_us < MAX_SHORT_STALL_US);
        if self.last_change.is_none_or(|it| (it.date, it.change_count) != (ledger.date(), status.change_count)) {
            let (change_count, is_stated) = (status.change_count, status.is_set_by_officers && has_kept_running);
            self.last_change = Some(DateChange { date: ledger.date(), change_count, seen_us: now_us, is_stated });
        }
        let is_confirmed = status.is_confirmed && status.disputing_date.is_none();
        self.sources.review_host_clock(ledger, has_kept_running, is_confirmed, clock);
        let own_date = self.get_own_date(ledger, clock).map(|(date, _)| date);
        let start_us = self.get_settling_start_us(own_date, now_us).unwrap_or(now_us);
        (self.own_date, self.settling_start_us) = (own_date, is_running.then_some(start_us));
        self.running_us = is_running.then_some(now_us).or(self.running_us);
        let has_doubt = self.find_possible_dates(ledger, clock).is_some();
        self.doubt_start_us = has_doubt.then(|| self.doubt_start_us.unwrap_or(now_us));
        let lasting_doubt = self.is_doubt_lasting(now_us).then(|| self.describe_doubt(ledger, clock));
        self.has_started |= !has_doubt || lasting_doubt.is_some();
        let differing_dates = alarm::list_differing_dates(ledger, &status, &self.sources, clock);
        self.alarm.update_text(ledger.date(), lasting_doubt, differing_dates, now_us);
    }

    /// Returns the report that `depot` must submit after the last review.
    fn create_report(&mut self, ledger: &Ledger, depot: NodeIndex, now_us: i64) -> Option<EncodedEntry> {
        // A depot whose date is not after the ledger's would only keep a wrong date ahead.
        let has_day_elapsed = self.last_change.is_some_and(|change| now_us - change.seen_us >= ELAPSED_DAY_US)
            && self.own_date.is_none_or(|date| date > ledger.date());
        let create_elapsed_day_report = || has_day_elapsed.then(|| ledger.create_elapsed_day_report(depot))?;
        // A deferred change of the date needs one more block, which an idle ledger would not commit.
        let is_idle = std::mem::replace(&mut self.reviewed_height, ledger.height()) == ledger.height();
        let needs_block = is_idle && ledger.get_next_block_date() != ledger.date();
        (ledger.create_date_report(depot, self.own_date).or_else(create_elapsed_day_report))
            .or_else(|| needs_block.then(|| EncodedEntry::from_own_date(self.own_date)))
    }

    /// Returns the depot's date `offset_us` after `clock`.
    fn get_shifted_date(&self, ledger: &Ledger, clock: HostClock, offset_us: i64) -> Option<Date> {
        let (unix_ms, monotonic_us) =
            (clock.unix_ms.saturating_add_signed(offset_us / 1000), clock.monotonic_us + offset_us);
        self.get_own_date(ledger, HostClock { unix_ms, monotonic_us, ..clock }).map(|(date, _)| date)
    }

    /// Returns the start of the settling time, unless the depot's date has changed or reviews have stopped since.
    fn get_settling_start_us(&self, own_date: Option<Date>, now_us: i64) -> Option<i64> {
        let is_reviewed = self.running_us.is_some_and(|running_us| now_us - running_us <= MAX_REVIEW_GAP_US);
        self.settling_start_us.filter(|_| is_reviewed && own_date == self.own_date)
    }

    fn is_settled(&self, own_date: Option<Date>, now_us: i64) -> bool {
        self.get_settling_start_us(own_date, now_us).is_some_and(|start_us| now_us - start_us >= SETTLING_US)
    }

    /// Returns whether reports have had the time to end the doubt of the last review.
    fn is_doubt_lasting(&self, now_us: i64) -> bool {
        let start_us = self.doubt_start_us.map(|start_us| start_us.max(self.settling_start_us.unwrap_or(start_us)));
        start_us.is_some_and(|start_us| now_us - start_us >= SETTLING_US)
    }
}

#[cfg(test)]
mod tests;
