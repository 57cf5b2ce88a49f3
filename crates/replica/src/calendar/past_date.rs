//! Finds the date on which a person made an entry that has waited on a device since.

use std::collections::BTreeSet;

use slotledger_http_api::RepetitionCheck;
use slotledger_ledger::{Date, Ledger};

use super::{Calendar, HostClock};

const DAY_S: u32 = 86_400;

impl Calendar {
    /// Returns the dates on which the entry with `check` may have been made, in ascending order. There is at least one.
    ///
    /// A clock that shows today's date may still be wrong by hours, so the result is one date only if no such clock
    /// contradicts it.
    pub(crate) fn list_creation_dates(&self, ledger: &Ledger, check: RepetitionCheck, clock: HostClock) -> Vec<Date> {
        let today = self.get_today(ledger, clock).unwrap_or(ledger.date());
        let max_age_days = u16::try_from(check.age_s.div_ceil(DAY_S)).unwrap_or(u16::MAX);
        let min_date = check.displayed_date.unwrap_or(ledger.start_date());
        let first_date = today.subtract_days(max_age_days).max(min_date).min(today);
        let age_ms = 1000 * u64::from(check.age_s);
        let times_ms = match self.sources.get_stated_time_ms(ledger, clock.monotonic_us) {
            Some(unix_ms) => vec![unix_ms],
            None => vec![clock.unix_ms, check.created_unix_ms.saturating_add(age_ms)],
        };
        let get_date = |unix_ms| ledger.get_local_date(unix_ms);
        let current_times_ms = times_ms.into_iter().filter(|&unix_ms| get_date(unix_ms) == today);
        let dates = BTreeSet::from_iter(current_times_ms.map(|unix_ms| get_date(unix_ms.saturating_sub(age_ms))));
        match dates.first() {
            Some(&date) if dates.len() == 1 && date >= first_date => vec![date],
            _ => (first_date.to_epoch_days()..=today.to_epoch_days()).map(Date::from_epoch_days).collect(),
        }
    }
}
