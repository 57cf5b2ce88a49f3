//! Keeps pending entries off the air while they depend on a doubtful date (rule D4).

use std::ops::RangeInclusive;

use slotledger_core_api::{Hold, SubmissionNumber};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EncodedEntry, Ledger};

use super::gate::PossibleDates;
use super::sources::MAX_CLOCK_SKEW_US;
use super::{Calendar, HostClock};

/// An entry that has waited this long is overdue, even without a stall or a restart.
const MIN_HOLD_AGE_MS: u64 = 60_000;

/// What a review has for the core. Pass it to [`BatchingCore::apply_review`](crate::BatchingCore::apply_review).
pub struct Review {
    /// The entries that must not go on air.
    pub hold: Option<Hold>,
    /// The dates of the ledger for which `hold` is valid. Under any other, every dated entry waits for the next review.
    pub reviewed_dates: RangeInclusive<Date>,
    /// The depot's date, while the depot doubts the ledger's. It is for [`View::local_date`](crate::View::local_date).
    pub local_date: Option<Date>,
}

/// How current a node's ledger is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LedgerState {
    /// It may be arbitrarily far behind.
    Stale,
    /// It has caught up since the boot, but commits nothing now.
    Stalled,
    Running,
}

pub(crate) struct PendingEntry {
    pub ticket: SubmissionNumber,
    pub entry: EncodedEntry,
    /// The host's wall clock at the acceptance.
    pub submitted_unix_ms: u64,
}

impl Calendar {
    /// Follows `ledger` and the clocks. Also returns the date report that is due, unless the hold carries it.
    ///
    /// A stale ledger needs a hold too, because the stored entries go on air as soon as the boot entry commits.
    pub(crate) fn review_ledger(
        &mut self,
        ledger: &Ledger,
        state: LedgerState,
        depot: NodeIndex,
        pending_entries: &[PendingEntry],
        clock: HostClock,
    ) -> (Review, Option<EncodedEntry>) {
        let (is_running, mut report) = (state == LedgerState::Running, None);
        if !is_running {
            self.overdue_ticket = pending_entries.last().map_or(self.overdue_ticket, |pending| pending.ticket);
        }
        if state != LedgerState::Stale {
            self.review_date(ledger, is_running, clock);
            report = self.create_report(ledger, depot, clock.monotonic_us);
        }
        let own_date = self.get_own_date(ledger, clock).map(|(date, _)| date);
        // A depot without a source accepts no movement in doubt, so those in its queue belong under the ledger's date.
        let possible_dates = (self.find_possible_dates(ledger, clock))
            .map(|dates| PossibleDates { may_lag: dates.may_lag && own_date.is_some(), ..dates });
        let is_ledger_ahead = own_date.is_some_and(|date| date < ledger.date());
        let reviewed_dates = ledger.date()..=own_date.map_or(Date::MAX, |date| self.get_max_date(ledger, date, clock));
        // The core sends no dated entry under such a date, and only a hold lets a report overtake those.
        let is_next_date_unreviewed = !reviewed_dates.contains(&ledger.get_next_block_date());
        let must_wait = |pending: &&PendingEntry| {
            let is_overdue = pending.ticket <= self.overdue_ticket
                || clock.unix_ms.abs_diff(pending.submitted_unix_ms) >= MIN_HOLD_AGE_MS;
            // An entry of the last minute may still have the date of its submission. Holding those at midnight would make
            // every depot refuse the block that has them.
            possible_dates.is_some_and(|dates| {
                (is_overdue || is_ledger_ahead || dates.may_lag) && dates.affects_entry(ledger, depot, &pending.entry)
            }) || is_next_date_unreviewed && pending.entry.is_dated()
        };
        let hold = pending_entries.iter().find(must_wait).map(|it| Hold {
            first_ticket: Some(it.ticket),
            date_report: report.take(),
            withdrawals: Vec::new(),
        });
        self.is_queue_held = hold.is_some() && is_running;
        (Review { hold, reviewed_dates, local_date: possible_dates.and(own_date) }, report)
    }

    /// Returns the ledger's date or `own_date`, or the next day if other depots may be about to pass midnight.
    fn get_max_date(&self, ledger: &Ledger, own_date: Date, clock: HostClock) -> Date {
        let later_date = self.get_shifted_date(ledger, clock, MAX_CLOCK_SKEW_US);
        later_date.filter(|&date| date == own_date.add_days(1)).unwrap_or(own_date).max(ledger.date())
    }
}
