//! Whether a depot was allowed to make a handover, by the register and the policies of that time.

use slotledger_crypto::NodeIndex;

use super::{LaterChanges, Position};
use crate::{
    CardNumber, Date, LateIssuePolicy, Line, MAX_OFFLINE_DAYS, Rejection,
    rules::Executor,
    state::{FormerHome, FormerLateIssues, Household, RegisterRequirement, SizeChanges},
};

impl Executor<'_> {
    /// Returns the date on which the node found the executing late or dated issue permitted, if it did.
    pub fn get_acceptance_date(&self) -> Option<Date> {
        self.document.facts.accepted_on.map(|date| date.min(self.globals.date))
    }

    /// Returns the first date whose changes are known to follow the executing entry's handover on `date`. Those of that
    /// date do if the node had not seen them when it accepted the entry.
    pub(super) fn get_first_later_date(&self, date: Date) -> Date {
        if self.get_acceptance_date().is_some() { date } else { date.add_days(1) }
    }

    /// As [`Self::get_first_later_date`], for the changes of sizes and limits.
    pub(super) fn get_later_changes(&self, date: Date) -> LaterChanges {
        if self.get_acceptance_date().is_some() { LaterChanges::FromDate(date) } else { LaterChanges::AfterDate(date) }
    }

    /// Counts a late issue of `date` against the officers' cap, and returns the policy that permits it: the present one,
    /// or one that officers replaced while the entry was pending.
    pub fn acquire_late_issue_permit(&mut self, date: Date) -> Result<LateIssuePolicy, Rejection> {
        let accepted_on = self.get_acceptance_date().map(|date| date.max(self.get_first_pending_date()));
        let last_date = accepted_on.unwrap_or(self.globals.date);
        let former_policy = self.transaction.get(()).and_then(|FormerLateIssues { policy, date, epoch }| {
            let end_date = self.settings.correct_recorded_date(date, epoch);
            // The bound keeps a hostile depot from using the former policy for good.
            (accepted_on? <= end_date && self.globals.date <= end_date.add_days(MAX_OFFLINE_DAYS)).then_some(policy)
        });
        let count = self.increment_activity(|activity| &mut activity.monthly_late_issue_count);
        let check_policy = |policy: LateIssuePolicy| match last_date.subtract_days(policy.max_age_days) {
            first_date if !(first_date..=last_date).contains(&date) => {
                Err(Rejection::LateIssueDate { first_date, last_date })
            }
            _ if count > policy.max_monthly_count => Err(Rejection::LateIssueLimit(policy.max_monthly_count)),
            _ => Ok(policy),
        };
        let result = self.catalog.late_issues.ok_or(Rejection::LateIssuesDisabled).and_then(check_policy);
        match former_policy.and_then(|policy| check_policy(policy).ok()) {
            Some(policy) if !result.as_ref().is_ok_and(|present| !present.is_home_depot_only) => Ok(policy),
            _ => result,
        }
    }

    /// Records the policy for late issues that an operation replaces with `new_policy`.
    pub(in crate::rules) fn record_late_issue_policy(&mut self, new_policy: Option<LateIssuePolicy>) {
        if let Some(policy) =
            self.catalog.late_issues.filter(|&it| self.has_version_5_rules() && Some(it) != new_policy)
        {
            let (date, epoch) = (self.globals.date, self.settings.get_epoch());
            self.transaction.put((), &FormerLateIssues { policy, date, epoch });
        }
    }

    /// Rejects a handover at `position` on `date` if its card was not in the register then, although that was required.
    pub fn check_registered_on(&self, position: &Position, date: Date) -> Result<(), Rejection> {
        let first_card = position.first_card;
        let (card, record) = self.find_former_holder(first_card).unzip();
        let was_optional = || {
            self.get_card(first_card).to_number().is_some()
                && self.transaction.get(()).is_some_and(|RegisterRequirement { date: first_date, epoch }| {
                    self.settings.correct_recorded_date(first_date, epoch) >= self.get_first_later_date(date)
                })
        };
        let was_registered =
            || position.next_move.is_some() || self.iter_former_homes(first_card, date).next().is_some();
        self.check_registered(card.unwrap_or(first_card), record.as_ref())
            .or_else(|rejection| if was_registered() || was_optional() { Ok(()) } else { Err(rejection) })
    }

    /// Rejects a late issue at `position` if `policy` needs the household's home, and the depot has not been that since `date`.
    pub fn check_late_issue_home(
        &self,
        position: &Position,
        date: Date,
        policy: LateIssuePolicy,
    ) -> Result<(), Rejection> {
        let (card, household) = self.find_former_holder(position.first_card).unzip();
        let is_permitted = !policy.is_home_depot_only
            || household.and_then(|household| household.get_home_depot()) == Some(self.depot)
            || self.iter_former_homes(position.first_card, date).any(|depot| depot == self.depot);
        let card = card.unwrap_or(position.first_card);
        if is_permitted { Ok(()) } else { Err(Rejection::LateIssueAwayFromHome(self.get_card(card))) }
    }

    /// Iterates over the depots that the household with `first_card` has had as its home until `first_date` or later.
    fn iter_former_homes(&self, first_card: CardNumber, first_date: Date) -> impl Iterator<Item = NodeIndex> {
        let homes = self.transaction.scan((first_card, 0)..=(first_card, NodeIndex::MAX));
        homes.filter_map(move |((_, depot), FormerHome { last_date, .. })| {
            let (date, epoch) = last_date?;
            (self.settings.correct_recorded_date(date, epoch) >= first_date).then_some(depot)
        })
    }

    /// Returns whether the depot was the home of the household with `first_card` after `base_height`, and could still
    /// serve it offline on `date`.
    pub(in crate::rules) fn was_offline_home(&self, first_card: CardNumber, base_height: u32, date: Date) -> bool {
        self.transaction.get((first_card, self.depot)).is_some_and(|FormerHome { notice, .. }| {
            let last_known_date =
                self.get_offline_settings().set_back.map_or(notice.date, |it| it.date.max(notice.date));
            notice.height > base_height && date <= last_known_date.add_days(MAX_OFFLINE_DAYS)
        })
    }

    /// Records that the household with `first_card` leaves its home `depot`.
    pub(in crate::rules) fn record_former_home(&mut self, first_card: CardNumber, depot: NodeIndex) {
        // A home that a wrong date has applied early was never due, although its offline counter may have relied on it.
        let last_date = match self.is_restoring_setting {
            true => self.transaction.get((first_card, depot)).and_then(|home: FormerHome| home.last_date),
            false => Some((self.globals.date, self.settings.get_epoch())),
        };
        self.transaction.put((first_card, depot), &FormerHome { notice: self.create_notice(), last_date });
    }

    /// Returns whether a late issue may still need to know that `card` was registered.
    pub(in crate::rules) fn was_recently_registered(&self, card: CardNumber) -> bool {
        let max_age_days = self.catalog.late_issues.map_or(0, |policy| policy.max_age_days);
        self.iter_former_homes(card, self.settings.retention_date.subtract_days(max_age_days)).next().is_some()
    }

    /// Deletes the former homes and sizes of `card`, whose record has expired.
    pub(in crate::rules) fn delete_household_history(&mut self, card: CardNumber) {
        for (id, _) in Vec::from_iter(self.transaction.scan::<FormerHome>((card, 0)..=(card, NodeIndex::MAX))) {
            self.transaction.delete::<FormerHome>(id);
            self.transaction.delete::<SizeChanges>(card);
        }
    }

    /// Rejects a dated issue of `lines` on `card` that an issue at `position` on `date` could not have made.
    pub(super) fn check_handover(
        &self,
        card: CardNumber,
        position: &Position,
        lines: &[Line],
        date: Date,
    ) -> Result<(), Rejection> {
        let first_date = self.get_first_later_date(date);
        let holder = self.find_holder_on(card, date);
        let household = self.get_household(holder).unwrap_or(Household::create_unregistered(self.depot));
        let has_left = household.first_card.unwrap_or(holder) != position.first_card;
        match self.get_active_household(card) {
            Err(rejection @ Rejection::ReplacedCard { date, .. })
                if self.settings.correct_recorded_date(date, self.get_replacement_origin(card).epoch) < first_date =>
            {
                return Err(rejection);
            }
            _ if has_left || self.was_suspended(position, self.get_later_changes(date)) => {
                self.get_active_household(holder)?;
                self.check_registered(holder, Some(&household))?;
            }
            _ => {}
        }
        self.check_same_period(lines)?;
        if self.iter_former_homes(position.first_card, first_date).any(|depot| depot == self.depot) {
            return Ok(());
        }
        self.check_collection(holder, &household, lines, first_date)
    }
}
