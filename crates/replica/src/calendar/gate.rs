//! Decides whether the ledger's date is certain enough for an entry (rule D4).
//!
//! Blocks carry no time, so only the depot can keep its entries from executing under a wrong date. Nothing here admits an
//! entry because time has passed.

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, EncodedEntry, Ledger};

use super::sources::{MAX_CLOCK_SKEW_US, STATEMENT_TIMEOUT_US};
use super::{Calendar, DateAnswer, DateRefusal, HostClock};

/// The dates that may be today's. They include the ledger's and at least one other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PossibleDates {
    pub first_date: Date,
    pub last_date: Date,
    /// Whether the ledger's date may lag by more than the minutes after a midnight.
    pub may_lag: bool,
}

impl PossibleDates {
    /// Returns whether `depot`'s `entry` depends on which of the dates is true.
    ///
    /// Under a lag every movement does: its date of booking orders it against later counts and paper issues, and unlike
    /// a date that is ahead, no correction raises it.
    pub fn affects_entry(self, ledger: &Ledger, depot: NodeIndex, entry: &EncodedEntry) -> bool {
        self.may_lag && entry.decode().moves_stock()
            || [self.first_date, self.last_date].into_iter().any(|date| ledger.is_date_dependent(depot, entry, date))
    }
}

impl Calendar {
    /// Records the request's `answer` about today's date. Then refuses `depot`'s new `entry` if it depends on a date that
    /// the depot doubts at `clock`, or would wait behind one that does.
    pub fn check_entry(
        &mut self,
        ledger: &Ledger,
        depot: NodeIndex,
        entry: &EncodedEntry,
        answer: Option<DateAnswer>,
        clock: HostClock,
    ) -> Result<(), DateRefusal> {
        answer.map(|answer| self.record_answer(ledger, answer, clock)).transpose()?;
        // In a stall, a depot with a date of its own accepts what its hold will keep until the ledger follows.
        let can_hold = self.settling_start_us.is_none() && self.get_own_date(ledger, clock).is_some();
        let dates = self.find_possible_dates(ledger, clock);
        match dates.map(|dates| PossibleDates { may_lag: dates.may_lag && !can_hold, ..dates }) {
            Some(dates) if self.is_queue_held || dates.affects_entry(ledger, depot, entry) => {
                Err(self.create_refusal(ledger, answer, clock))
            }
            _ => Ok(()),
        }
    }

    /// Returns the date for a document that is opened at `clock`: the ledger's, or the depot's if that may be a later one.
    pub fn get_today(&self, ledger: &Ledger, clock: HostClock) -> Result<Date, DateRefusal> {
        match self.get_own_date(ledger, clock) {
            _ if self.accepts_date(ledger, clock) => Ok(ledger.date()),
            Some((date, _)) if date >= ledger.date() => Ok(date),
            _ => Err(DateRefusal::Unsettled(self.describe_doubt(ledger, clock))),
        }
    }

    /// Returns whether the depot accepts the entries that depend on the date.
    pub fn accepts_date(&self, ledger: &Ledger, clock: HostClock) -> bool {
        self.find_possible_dates(ledger, clock).is_none()
    }

    /// Returns the dates that may be true at `clock`, or `None` if the depot accepts the ledger's.
    pub(super) fn find_possible_dates(&self, ledger: &Ledger, clock: HostClock) -> Option<PossibleDates> {
        let (ledger_date, status, now_us) = (ledger.date(), ledger.get_date_status(), clock.monotonic_us);
        let (own_date, statement) = (self.get_own_date(ledger, clock).map(|(date, _)| date), self.sources.statement());
        let is_confirmed = status.is_confirmed && self.is_settled(own_date, now_us);
        let is_stated = statement.is_some_and(|it| it.date == ledger_date && it.is_current(now_us));
        let is_set_by_officers = self
            .last_change
            .is_some_and(|it| it.is_stated && it.date == ledger_date && now_us - it.seen_us < STATEMENT_TIMEOUT_US);
        // No number of clocks overrules a person who has stated a later date.
        let is_contradicted = status.disputing_date.is_some() || statement.is_some_and(|it| it.date > ledger_date);
        // Clocks that are some minutes slow still confirm yesterday.
        let has_just_passed_midnight = || self.get_shifted_date(ledger, clock, -MAX_CLOCK_SKEW_US) == Some(ledger_date);
        let is_accepted = match own_date {
            Some(date) if date < ledger_date => false,
            Some(date) if date == ledger_date => status.disputing_date.is_none() || is_confirmed || is_stated,
            Some(_) => is_confirmed && !is_contradicted && !has_just_passed_midnight(),
            None => (is_confirmed || is_set_by_officers) && !is_contradicted,
        };
        (!is_accepted).then(|| PossibleDates {
            first_date: own_date.unwrap_or(ledger.start_date()).min(ledger_date),
            last_date: own_date.unwrap_or(Date::MAX).max(status.disputing_date.unwrap_or(ledger_date)),
            may_lag: own_date.is_none_or(|date| date > ledger_date && !has_just_passed_midnight()),
        })
    }
}
