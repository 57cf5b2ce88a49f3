//! Whether this depot's offline counter is open, and when it may be. `docs/offline-counter.md` has the rules.

use slotledger_core_api::{State, Status};
use slotledger_ledger::{Date, EncodedEntry, OfflineTag};

use crate::calendar::{HostClock, PendingEntry};
use crate::offline_state::{ClosedReason, OfflineReview};
use crate::replica::Replica;
use crate::store::Store;
use crate::view::{StaleReason, View};

/// A node with more pending offline entries than this has a backlog. A scan behind them would be refused or late, so the
/// counter serves as in an outage.
const MAX_CLOSING_ENTRY_COUNT: usize = 32;

impl Replica {
    /// Opens the counter, if it could serve at `clock`.
    pub fn open_offline_counter(&mut self, view: &View, clock: HostClock) -> Result<(), ClosedReason> {
        self.check_offline_conditions(view, clock)?;
        self.offline.is_open = true;
        Ok(())
    }

    /// Records a supervisor's statement that every device has resent its offline entries. No device can have done so before
    /// the node has caught up.
    pub fn confirm_resend(&mut self, view: &View) -> Result<(), StaleReason> {
        view.get_stale_reason().filter(|_| self.offline.awaits_resend).map_or(Ok(()), Err)?;
        (self.offline.awaits_resend, self.offline_review.trusted_height) = (false, None);
        Ok(())
    }

    /// Records that a device has a proven entry with `tag` whose id this disk lacks. If the counter accepted it at or after the
    /// state of this boot, the node was started from an image, and other devices may hold entries too.
    pub(crate) fn record_missing_entry(&mut self, view: &View, tag: OfflineTag) {
        let trusted_height = self.offline_review.trusted_height;
        if trusted_height.is_some_and(|height| height <= tag.base_height.into())
            && view.ledger.may_serve_offline(view.depot)
        {
            self.offline.awaits_resend = true;
        }
    }

    /// Returns whether the depot serves none of its own households until [`Self::confirm_resend`].
    pub fn is_resend_awaited(&self, view: &View) -> bool {
        self.offline.awaits_resend && view.ledger.may_serve_offline(view.depot)
    }

    /// Returns the date under which the open counter serves at `clock`.
    pub fn get_offline_date(&self, view: &View, clock: HostClock) -> Result<Date, ClosedReason> {
        let date = self.check_offline_conditions(view, clock)?;
        self.offline.is_open.then_some(date).ok_or(ClosedReason::NotOpened)
    }

    fn check_offline_conditions(&self, view: &View, clock: HostClock) -> Result<Date, ClosedReason> {
        let (ledger, last_date) = (&view.ledger, view.ledger.get_last_offline_date());
        let date = self.calendar.get_own_date(ledger, clock).map(|(date, _)| date);
        let earlier_date = self.calendar.find_earlier_date(ledger, clock);
        let is_lasting = |reason: &_| !matches!(reason, StaleReason::NotRecovered | StaleReason::LinkKeyMissing);
        Err(match (view.get_stale_reason().filter(is_lasting), date) {
            (Some(reason), _) => ClosedReason::Stale(reason),
            _ if self.offline.awaits_resend && !view.is_recovered => ClosedReason::DiskLost,
            _ if !ledger.get_offline_policy().is_enabled => ClosedReason::Disabled,
            _ if self.offline.awaits_resend => ClosedReason::AwaitsResend,
            _ if self.offline_review.is_disk_lost => ClosedReason::DiskLost,
            _ if view.is_superseded => ClosedReason::Superseded,
            _ if self.offline_review.is_committing => ClosedReason::Committing,
            (_, None) => ClosedReason::NoDate,
            (_, Some(date)) if date < ledger.date() => ClosedReason::DateBehind(ledger.date()),
            (_, Some(date)) if earlier_date.is_some() => ClosedReason::DatesDiffer(earlier_date.unwrap_or(date), date),
            (_, Some(date)) if date > last_date => ClosedReason::Expired(last_date),
            (_, Some(date)) => return Ok(date),
        })
    }

    /// Closes the counter once the node commits and its backlog has drained. Starts a wait for devices if the blocks since
    /// the boot show that the disk is an old one, and ends a wait for devices that cannot hold anything.
    pub(crate) fn review_offline_counter<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        status: &Status,
        pending_entries: &[PendingEntry],
    ) -> Result<(), S::Error> {
        let is_current = view.get_stale_reason().is_none();
        let offline_count = pending_entries.iter().filter(|it| it.entry.get_offline_tag().is_some()).count();
        let is_committing = is_current && status.state == State::Ready && offline_count <= MAX_CLOSING_ENTRY_COUNT;
        let checked_height = self.offline_review.checked_height.unwrap_or(view.ledger.height());
        if !view.is_superseded && store.search_unmatched_entries(checked_height, |_| true)?.is_some() {
            self.offline.awaits_resend = true;
        }
        let is_first_review = self.offline_review.checked_height.is_none();
        let trusted_height =
            if is_first_review { Some(view.ledger.height()) } else { self.offline_review.trusted_height };
        self.offline_review = OfflineReview {
            trusted_height: trusted_height.filter(|_| !self.offline.awaits_resend),
            is_committing,
            is_disk_lost: status.is_disk_lost && !view.is_recovered,
            checked_height: Some(view.ledger.height()),
        };
        self.offline.is_open &= !is_committing;
        // A depot whose only entry is this boot's has never accepted one.
        let is_first_boot = view.ledger.get_next_sequence(view.depot) <= 1;
        self.offline.awaits_resend &= !is_current || !is_first_boot && view.ledger.may_serve_offline(view.depot);
        Ok(())
    }

    /// Returns the acknowledgement that a change waits for. The queue keeps it behind every earlier offline entry.
    pub(crate) fn poll_acknowledgement(&self, view: &View) -> Option<EncodedEntry> {
        view.ledger.create_acknowledgement(view.depot).filter(|_| !self.offline.awaits_resend)
    }
}
