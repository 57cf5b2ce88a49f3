//! Where a depot's own date comes from (rule D1).

use std::collections::BTreeMap;

use slotledger_ledger::{Date, Ledger, UtcOffset};

/// 2024-01-01. A clock that shows an earlier date has been reset.
const FIRST_PLAUSIBLE_DATE: Date = Date::from_epoch_days(19_723);
/// A device is signed in for this long after its last request.
const DEVICE_TIMEOUT_US: i64 = 600_000_000;
/// A date that was stated without the time of day counts for this long, since midnight may follow at any moment.
pub(super) const STATEMENT_TIMEOUT_US: i64 = 3_600_000_000;
/// Clocks that differ by no more than this agree.
pub(super) const MAX_CLOCK_SKEW_US: i64 = 600_000_000;
/// The host's clock is confirmed once it has shown the confirmed date for this long, which includes a midnight.
const HOST_AGREEMENT_US: i64 = 86_400_000_000;

/// A reading of the host's clocks.
#[derive(Clone, Copy, Debug)]
pub struct HostClock {
    /// The wall clock, or 0 if it is before 1970.
    pub unix_ms: u64,
    /// A clock that never jumps while the process runs.
    pub monotonic_us: i64,
    /// Whether the wall clock has lost no time in a power cut: the host has a clock chip, or has not rebooted since the
    /// clock was confirmed.
    pub is_continuous: bool,
}

/// What gives a depot its date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateSource {
    /// A person has stated it.
    Statement,
    /// The clock of a clerk's or supervisor's device.
    Device,
    /// The host's wall clock.
    HostClock,
}

/// What a wall clock showed at a monotonic time.
#[derive(Clone, Copy)]
struct Reading {
    unix_ms: u64,
    monotonic_us: i64,
}

impl Reading {
    fn from_host(HostClock { unix_ms, monotonic_us, .. }: HostClock) -> Self {
        Self { unix_ms, monotonic_us }
    }

    fn agrees_with(self, other: Self) -> bool {
        let other_unix_ms = other.unix_ms.saturating_add_signed((self.monotonic_us - other.monotonic_us) / 1000);
        self.unix_ms.abs_diff(other_unix_ms) <= MAX_CLOCK_SKEW_US as u64 / 1000
    }

    /// Returns the local date that the clock shows at `time_us`.
    fn get_shown_date(self, ledger: &Ledger, time_us: i64) -> Date {
        ledger.get_local_date(self.unix_ms.saturating_add_signed((time_us - self.monotonic_us) / 1000))
    }

    /// Returns the date at `time_us`, or `None` if the clock is evidently wrong. A ledger may be founded ahead of its
    /// `start_date`, which then stands for the days before it.
    fn get_date(self, ledger: &Ledger, time_us: i64) -> Option<Date> {
        let (date, start_date) = (self.get_shown_date(ledger, time_us), ledger.start_date());
        let awaits_start = ledger.date() == start_date && date >= FIRST_PLAUSIBLE_DATE;
        (date >= start_date || awaits_start).then_some(date.max(start_date))
    }
}

/// A person's statement of today's date.
#[derive(Clone, Copy)]
pub(super) struct Statement {
    pub date: Date,
    pub monotonic_us: i64,
    /// The stated time, if the statement has a time of day.
    unix_ms: Option<u64>,
    /// The ledger's time zone at the statement.
    utc_offset: UtcOffset,
}

impl Statement {
    pub fn is_current(self, now_us: i64) -> bool {
        now_us - self.monotonic_us < STATEMENT_TIMEOUT_US
    }
}

#[derive(Default)]
pub(super) struct DateSources {
    statement: Option<Statement>,
    /// The last reading of each token holder's device.
    devices: BTreeMap<String, Reading>,
    /// The monotonic time since which the host's clock has shown the ledger's date.
    host_agreement_us: Option<i64>,
    /// Whether the host's clock has been shown to lack no time since this process started.
    is_host_clock_confirmed: bool,
}

impl DateSources {
    pub fn statement(&self) -> Option<Statement> {
        self.statement
    }

    /// Returns the time at `now_us` according to the statement, if that has a time of day.
    ///
    /// A change of the time zone ends it. The local time may have changed too, or only the ledger's record of it.
    pub fn get_stated_time_ms(&self, ledger: &Ledger, now_us: i64) -> Option<u64> {
        let statement = self.statement.filter(|it| it.utc_offset == ledger.catalog().utc_offset)?;
        Some(statement.unix_ms?.saturating_add_signed((now_us - statement.monotonic_us) / 1000))
    }

    pub fn is_host_clock_confirmed(&self) -> bool {
        self.is_host_clock_confirmed
    }

    pub fn record_device_time(&mut self, holder: &str, unix_ms: u64, monotonic_us: i64) {
        self.devices.insert(holder.to_owned(), Reading { unix_ms, monotonic_us });
    }

    /// Records that it is `date` at `clock`, and `time_of_day_ms` after its midnight if that is given.
    pub fn record_statement(&mut self, ledger: &Ledger, date: Date, time_of_day_ms: Option<u64>, clock: HostClock) {
        let utc_offset = ledger.catalog().utc_offset;
        let unix_ms = time_of_day_ms.map(|time_ms| utc_offset.get_midnight_unix_ms(date) + time_ms);
        self.statement = Some(Statement { date, monotonic_us: clock.monotonic_us, unix_ms, utc_offset });
        let stated_reading = unix_ms.map(|unix_ms| Reading { unix_ms, monotonic_us: clock.monotonic_us });
        self.is_host_clock_confirmed |= stated_reading.is_some_and(|it| it.agrees_with(Reading::from_host(clock)));
    }

    /// Compares the host's clock with the devices and with the date of `ledger`, which has run without a break if
    /// `has_kept_running`. The right date alone does not confirm the clock, since that may still lack hours.
    pub fn review_host_clock(&mut self, ledger: &Ledger, has_kept_running: bool, is_confirmed: bool, clock: HostClock) {
        let (host, now_us) = (Reading::from_host(clock), clock.monotonic_us);
        let shows_date = |skew_us| host.get_date(ledger, now_us + skew_us) == Some(ledger.date());
        let is_agreeing = has_kept_running && [-MAX_CLOCK_SKEW_US, MAX_CLOCK_SKEW_US].into_iter().any(shows_date);
        self.host_agreement_us = self.host_agreement_us.or(is_confirmed.then_some(now_us)).filter(|_| is_agreeing);
        let has_agreed = self.host_agreement_us.is_some_and(|start_us| now_us - start_us >= HOST_AGREEMENT_US);
        let agrees_with_device = self.iter_signed_in_devices(now_us).any(|device| device.agrees_with(host));
        self.is_host_clock_confirmed |= has_agreed && is_confirmed || agrees_with_device && shows_date(0);
    }

    /// Returns the depot's date at `clock`, and its source.
    ///
    /// A statement without a time of day leaves the next midnight to the clocks that agree with it, and disqualifies the
    /// others until they are set. Of several signed-in devices the latest counts, because the gate can still confirm
    /// the ledger's date against a clock that is ahead.
    pub fn get_date(&self, ledger: &Ledger, clock: HostClock) -> Option<(Date, DateSource)> {
        let now_us = clock.monotonic_us;
        if let Some(unix_ms) = self.get_stated_time_ms(ledger, now_us) {
            return Some((Reading { unix_ms, monotonic_us: now_us }.get_date(ledger, now_us)?, DateSource::Statement));
        }
        let get_date = |reading| self.get_unrefuted_date(ledger, reading, now_us);
        let signed_in_date = self.iter_signed_in_devices(now_us).filter_map(get_date).max();
        let host_date =
            get_date(Reading::from_host(clock)).filter(|_| clock.is_continuous || self.is_host_clock_confirmed);
        // The monotonic clock carries the time of a device on after it has left.
        let get_last_device_date = || {
            let dates = self.devices.values().filter_map(|&reading| Some((reading.monotonic_us, get_date(reading)?)));
            dates.max().map(|(_, date)| (date, DateSource::Device))
        };
        (signed_in_date.map(|date| (date, DateSource::Device)))
            .or(host_date.map(|date| (date, DateSource::HostClock)))
            .or_else(get_last_device_date)
            .or_else(|| self.statement.filter(|it| it.is_current(now_us)).map(|it| (it.date, DateSource::Statement)))
    }

    /// Returns the date of a source that is behind the depot's date by more than the skew of clocks, and may yet be right.
    pub fn find_earlier_date(&self, ledger: &Ledger, clock: HostClock) -> Option<Date> {
        let (now_us, (own_date, _)) =
            (clock.monotonic_us, self.get_date(ledger, clock).filter(|it| it.1 != DateSource::Statement)?);
        let host = Some(Reading::from_host(clock)).filter(|_| clock.is_continuous || self.is_host_clock_confirmed);
        let readings = self.devices.values().copied().chain(host);
        let dates = readings.filter_map(|reading| self.get_unrefuted_date(ledger, reading, now_us + MAX_CLOCK_SKEW_US));
        dates.filter(|date| (ledger.date()..own_date).contains(date)).min()
    }

    /// Returns the date of `reading` at `time_us`, unless it has contradicted the statement.
    fn get_unrefuted_date(&self, ledger: &Ledger, reading: Reading, time_us: i64) -> Option<Date> {
        let is_unrefuted = self.statement.is_none_or(|it| reading.get_date(ledger, it.monotonic_us) == Some(it.date));
        reading.get_date(ledger, time_us).filter(|_| is_unrefuted)
    }

    /// Returns the date that the host's clock shows, whether or not that is a source.
    pub fn get_host_date(ledger: &Ledger, clock: HostClock) -> Date {
        Reading::from_host(clock).get_shown_date(ledger, clock.monotonic_us)
    }

    /// Iterates over the dates that the signed-in devices show.
    pub fn iter_device_dates(&self, ledger: &Ledger, now_us: i64) -> impl Iterator<Item = Date> {
        self.iter_signed_in_devices(now_us).map(move |reading| reading.get_shown_date(ledger, now_us))
    }

    fn iter_signed_in_devices(&self, now_us: i64) -> impl Iterator<Item = Reading> {
        self.devices.values().copied().filter(move |reading| now_us - reading.monotonic_us < DEVICE_TIMEOUT_US)
    }
}
