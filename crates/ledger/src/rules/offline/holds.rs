//! Keeps other depots from serving the persons whom a depot may still serve offline.
//!
//! Persons pass to another depot in three ways: their household's home changes, they enter another household, or officers
//! lift the policy. Each operation and entry that does so goes through one function of this file.

use slotledger_crypto::NodeIndex;

use crate::{
    CardNumber, CollectionPolicy, Date, Line, MAX_OFFLINE_DAYS, Rejection,
    rules::{Executor, sum_requested},
    state::{
        ChangeId, HoldLink, Household, HouseholdHold, HouseholdStatus, MemberChange, Notice, OfflineDepot, SizeChange,
    },
};

impl Executor<'_> {
    /// Stores `household` of `card` with the `status` that officers or an undoing give it.
    pub(in crate::rules) fn set_household_status(
        &mut self,
        card: CardNumber,
        household: Household,
        status: HouseholdStatus,
    ) {
        let (old_size, old_home) = (household.get_size(), household.get_home_depot());
        let (was_registered, may_be_overdrawn) = (household.is_registered(), household.first_card.is_some());
        let household = Household { status, ..household };
        let first_card = household.first_card.unwrap_or(card);
        // An empty household gains no person by leaving the register.
        let new_size = if old_size == 0 && !household.is_registered() { 0 } else { household.get_size() };
        let difference = i16::from(new_size) - i16::from(old_size);
        let is_blocking = difference < 0 || household.get_home_depot() != old_home;
        if let Some(depot) = old_home.filter(|_| is_blocking || difference > 0)
            && let Some(notice) = self.create_depot_notice(depot)
        {
            self.add_hold(first_card, depot, notice, None, is_blocking);
        }
        for (depot, mut hold) in self.list_holds(first_card).into_iter().filter(|_| difference != 0) {
            hold.size_changes.push(SizeChange {
                notice: self.create_notice(),
                epoch: self.settings.get_epoch(),
                difference,
            });
            self.transaction.put((first_card, depot), &hold);
        }
        let left_depot = old_home.filter(|&depot| household.get_home_depot() != Some(depot));
        self.put_household(card, household);
        if self.has_version_5_rules() {
            left_depot.into_iter().for_each(|depot| self.record_former_home(first_card, depot));
            // A household that is registered after a handover has had that size all along.
            if was_registered && difference != 0 {
                self.record_size_change(first_card, difference);
            }
            if difference > 0 && may_be_overdrawn {
                let first_date = if was_registered { self.globals.date } else { Date::default() };
                self.release_overdraws(first_card, None, first_date);
            }
        }
    }

    /// Holds the target of `change` for every depot that may serve the persons in its source.
    pub(in crate::rules) fn hold_moved_members(&mut self, id: ChangeId, change: &MemberChange) {
        let Some(departure) = change.departure else { return };
        let mut notices =
            Vec::from_iter(self.iter_blocking_holds(departure.source).map(|(it, hold)| (it, hold.notice)));
        let [source_home, target_home] = [departure.source, change.target]
            .map(|card| self.find_former_holder(card).and_then(|(_, household)| household.get_home_depot()));
        // Within one home, only an undoing can bring persons into a household without that depot's knowledge.
        let unaware_home = source_home.filter(|_| source_home != target_home || departure.undone_id.is_some());
        notices.extend(unaware_home.and_then(|depot| Some((depot, self.create_depot_notice(depot)?))));
        let merge_id = (!change.is_new_card && departure.undone_id.is_none()).then_some(id);
        for (depot, notice) in notices {
            self.add_hold(change.target, depot, notice, merge_id, true);
        }
        for (depot, hold) in self.list_holds(departure.source) {
            if hold.merge_id.is_some() && hold.merge_id == departure.undone_id {
                self.delete_hold(departure.source, depot, hold.notice.height);
            }
        }
    }

    /// Rejects an issue of `lines` to `household` of `card` if its home or a hold from before `end_date` forbids that.
    pub fn check_collection(
        &self,
        card: CardNumber,
        household: &Household,
        lines: &[Line],
        end_date: Date,
    ) -> Result<(), Rejection> {
        let (settings, other_home) =
            (self.get_offline_settings(), household.get_home_depot().filter(|&it| it != self.depot));
        let is_home_only = settings.collection == CollectionPolicy::HomeDepot;
        if let Some(depot) = other_home.filter(|_| is_home_only) {
            return Err(Rejection::AwayFromHome(depot));
        }
        if !is_home_only && settings.lifting.is_none() {
            return Ok(());
        }
        let find_lifting = |depot| {
            let lifting = self.get_offline_depot(depot).select_unacknowledged(settings.lifting)?;
            Some(self.create_depot_notice(depot)?.date.min(self.add_set_back(depot, lifting.date)))
        };
        let mut holds = Vec::from_iter(self.iter_blocking_holds(household.first_card.unwrap_or(card)));
        holds.retain(|(_, hold)| hold.notice.date < end_date);
        if self.has_version_5_rules() && self.spares_held_shares(household, &holds, lines) {
            holds.clear();
        }
        // The awaited depot waits too: its own scan may be queued before a handover to persons who have joined since.
        let held_dates = holds.into_iter().filter_map(|(depot, hold)| {
            let date = self.add_set_back(depot, hold.notice.date);
            Some((depot, if is_home_only { date } else { date.min(find_lifting(depot)?) }))
        });
        let lifted_date = other_home.and_then(|depot| Some((depot, find_lifting(depot)?)));
        let Some((depot, date)) = held_dates.chain(lifted_date).max_by_key(|&(_, date)| date) else { return Ok(()) };
        let limited_lines = lines.iter().filter(|line| self.has_limit(line.item));
        let periods = limited_lines.filter_map(|line| self.get_period(line.item, date.add_days(MAX_OFFLINE_DAYS)));
        match periods.map(|period| period.end).max().filter(|&end_date| end_date > self.globals.date) {
            Some(end_date) => Err(Rejection::AwaitsAcknowledgement { depot, last_date: end_date.subtract_days(1) }),
            None => Ok(()),
        }
    }

    /// Returns whether the last move of `household` is a merge that alone has caused `holds`, and an issue of `lines` would
    /// leave the whole shares of the persons who came by it.
    fn spares_held_shares(&self, household: &Household, holds: &[(NodeIndex, HouseholdHold)], lines: &[Line]) -> bool {
        let Some(first_card) = household.first_card.filter(|_| !holds.is_empty()) else { return false };
        let Some(&(id, change)) = self.list_numbered_moves(first_card).last() else { return false };
        let spares_line = |line: &Line| {
            let (Some(allowance), Ok(item)) = (self.get_allowance(household, line.item), self.get_item(line.item))
            else {
                return true;
            };
            let held_quantity = item.get_limit(change.size.into()).unwrap_or(0);
            sum_requested(lines, line).saturating_add(held_quantity) <= allowance.get_remaining()
        };
        holds.iter().all(|(_, hold)| hold.merge_id == Some(id)) && lines.iter().all(spares_line)
    }

    /// Returns whether `depot` is the home of `household` of `card`, or may still take itself for that of any of its persons.
    pub fn is_served_offline_by(&self, card: CardNumber, household: Option<&Household>, depot: NodeIndex) -> bool {
        let first_card = household.and_then(|household| household.first_card).unwrap_or(card);
        household.and_then(Household::get_home_depot) == Some(depot)
            || self.transaction.get_size::<HouseholdHold>((first_card, depot)) > 0
    }

    fn list_holds(&self, first_card: CardNumber) -> Vec<(NodeIndex, HouseholdHold)> {
        let holds = self.transaction.scan((first_card, 0)..=(first_card, NodeIndex::MAX));
        holds.map(|((_, depot), hold)| (depot, hold)).collect()
    }

    pub fn iter_blocking_holds(&self, first_card: CardNumber) -> impl Iterator<Item = (NodeIndex, HouseholdHold)> {
        self.list_holds(first_card).into_iter().filter(|(_, hold)| hold.is_blocking)
    }

    /// Keeps the holds that the executing block has made for `depot` from blocking an issue.
    pub(super) fn unblock_new_holds(&mut self, depot: NodeIndex) {
        let height = self.create_notice().height;
        let links = self.transaction.scan::<HoldLink>((depot, (height, 0))..=(depot, (height, CardNumber::MAX)));
        for ((_, (_, first_card)), _) in Vec::from_iter(links) {
            if let Some(hold) = self.transaction.get::<HouseholdHold>((first_card, depot)) {
                self.transaction.put((first_card, depot), &HouseholdHold { is_blocking: false, ..hold });
            }
        }
    }

    /// Deletes the depot's holds up to `height`.
    pub fn release_holds(&mut self, height: u32) {
        let links = self.transaction.scan::<HoldLink>((self.depot, (0, 0))..=(self.depot, (height, CardNumber::MAX)));
        for ((depot, (height, first_card)), _) in Vec::from_iter(links) {
            self.delete_hold(first_card, depot, height);
        }
    }

    /// Returns the notice of a change in the executing block, unless `depot` is known not to serve offline.
    fn create_depot_notice(&self, depot: NodeIndex) -> Option<Notice> {
        let (settings, notice) = (self.get_offline_settings(), self.create_notice());
        if settings.is_enabled {
            return Some(notice);
        }
        let disabling = self.get_offline_depot(depot).select_unacknowledged(settings.disabling)?;
        Some(Notice { date: self.add_set_back(depot, disabling.date), ..notice })
    }

    /// Returns `date`, or the later one that `depot` may have seen before a set-back.
    fn add_set_back(&self, depot: NodeIndex, date: Date) -> Date {
        let set_back = self.get_offline_depot(depot).select_unacknowledged(self.get_offline_settings().set_back);
        set_back.map_or(date, |notice| notice.date.max(date))
    }

    fn add_hold(
        &mut self,
        first_card: CardNumber,
        depot: NodeIndex,
        notice: Notice,
        merge_id: Option<ChangeId>,
        is_blocking: bool,
    ) {
        let mut hold = HouseholdHold { notice, is_blocking, size_changes: Vec::new(), merge_id };
        if let Some(old_hold) = self.transaction.get::<HouseholdHold>((first_card, depot)) {
            self.delete_hold(first_card, depot, old_hold.notice.height);
            let height = notice.height.max(old_hold.notice.height);
            let date = if is_blocking { notice.date.max(old_hold.notice.date) } else { old_hold.notice.date };
            let is_blocking = is_blocking || old_hold.is_blocking;
            let merge_id = merge_id.filter(|_| merge_id == old_hold.merge_id);
            hold = HouseholdHold { notice: Notice { height, date }, is_blocking, merge_id, ..old_hold };
        }
        self.transaction.put((first_card, depot), &hold);
        self.transaction.put((depot, (hold.notice.height, first_card)), &HoldLink);
        let record = self.get_offline_depot(depot);
        self.transaction.put(depot, &OfflineDepot { hold_height: record.hold_height.max(notice.height), ..record });
    }

    fn delete_hold(&mut self, first_card: CardNumber, depot: NodeIndex, height: u32) {
        self.transaction.delete::<HouseholdHold>((first_card, depot));
        self.transaction.delete::<HoldLink>((depot, (height, first_card)));
    }
}
