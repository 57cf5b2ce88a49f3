//! Stores, finds and expires the changes of households' members.

use std::collections::BTreeMap;

use crate::{
    CardNumber, Date, ItemIndex, MAX_OFFLINE_DAYS,
    rules::Executor,
    state::{
        ChangeAcceptance, ChangeId, ChangeLink, Departure, ExpiredMove, Household, HouseholdStatus, LastMove,
        MemberChange, MergedHousehold, NextChangeId, ProvisionalChange, RestoredChange, SettledChange,
    },
};

/// The highest ordinal that a collection on its booking date can have.
const MAX_ORDINAL: u16 = 0xfe;

impl Executor<'_> {
    /// Sets the size of the registered `household` of `card`, and returns its first card.
    pub fn resize_household(&mut self, card: CardNumber, mut household: Household, new_size: u8) -> CardNumber {
        if let HouseholdStatus::Registered { size, .. } = &mut household.status {
            *size = new_size;
        }
        let first_card = household.first_card.unwrap_or(card);
        self.put_household(card, household);
        first_card
    }

    /// Takes up to `size` persons, who join the household `target`, from the household that holds or held `card`.
    pub fn remove_members(&mut self, card: CardNumber, size: u8, target: CardNumber) -> Option<Departure> {
        let (card, household) = self.find_former_holder(card)?;
        let (old_size, source_ordinal) = (household.get_size(), self.compute_next_ordinal(&household));
        let target_ordinal = self.find_former_holder(target).map_or(1, |(_, it)| self.compute_next_ordinal(&it));
        let remaining_size = old_size.saturating_sub(size);
        let source = self.resize_household(card, household, remaining_size);
        if old_size > 0 && remaining_size == 0 {
            self.transaction.put(source, &MergedHousehold { target });
        }
        Some(Departure { source, remaining_size, source_ordinal, target_ordinal, undone_id: None })
    }

    /// Returns an ordinal that follows today's collections and moves of `household`.
    fn compute_next_ordinal(&self, household: &Household) -> u8 {
        let today = (self.globals.date, self.settings.get_epoch(), 0);
        let usages = household.usages.iter().filter(|it| (it.collection.date, it.epoch, it.delay_days) == today);
        let ordinals = usages.filter_map(|usage| usage.get_last_ordinal());
        (ordinals.chain(self.get_first_ordinal(household)).max().unwrap_or(0) + 1).min(MAX_ORDINAL) as u8
    }

    /// Numbers `change`, charges its depot and lists it under its households. The caller stores it.
    pub fn link_change(&mut self, change: &MemberChange) -> ChangeId {
        let NextChangeId(id) = self.transaction.get(()).unwrap_or_default();
        self.transaction.put((), &NextChangeId(id + 1));
        self.charge_card_quota_of(change.depot);
        self.hold_moved_members(id, change);
        if let Some(date) = self.get_acceptance_date().filter(|&it| it < change.date && change.departure.is_some()) {
            self.transaction.put(id, &ChangeAcceptance(date));
        }
        for first_card in change.iter_households() {
            self.transaction.put(get_link_id(first_card, id), &ChangeLink);
            if change.departure.is_none() {
                continue;
            }
            let last_move = self.transaction.get(first_card).unwrap_or_default();
            self.transaction.put(first_card, &LastMove { id, ..last_move });
            // Only a household that names its first card looks for changes, so that other issues cost no lookup.
            if let Some(household @ Household { first_card: None, .. }) = self.get_household(first_card) {
                self.put_household(first_card, Household { first_card: Some(first_card), ..household });
            }
        }
        id
    }

    /// Ends the provisional status of `change`.
    pub(super) fn settle_change(&mut self, id: ChangeId, change: &MemberChange) {
        self.transaction.delete::<ProvisionalChange>(id);
        if self.transaction.get_size::<RestoredChange>(id) > 0 {
            self.transaction.delete::<RestoredChange>(id);
        }
        match change.departure {
            Some(_) => _ = self.transaction.put(id, &SettledChange(*change)),
            None => self.unlink_change(id, change),
        }
    }

    fn unlink_change(&mut self, id: ChangeId, change: &MemberChange) {
        change.iter_households().for_each(|card| self.transaction.delete::<ChangeLink>(get_link_id(card, id)));
        if self.has_version_5_rules() {
            self.transaction.delete::<ChangeAcceptance>(id);
        }
        self.release_card_quota(change.depot);
    }

    /// Deletes the oldest settled changes that no kept collection precedes, at most twice `entry_count`.
    pub fn delete_expired_changes(&mut self, entry_count: usize) {
        let mut changes = self.parent.scan::<SettledChange>(0..=ChangeId::MAX).take(2 * entry_count).peekable();
        if changes.peek().is_none() {
            return;
        }
        let start = self.get_change_retention_start();
        for (id, SettledChange(change)) in changes {
            if self.get_latest_date(&change) < start {
                self.transaction.delete::<SettledChange>(id);
                self.unlink_change(id, &change);
                self.record_expired_move(&change);
            }
        }
    }

    fn record_expired_move(&mut self, change: &MemberChange) {
        if self.has_version_5_rules()
            && change.departure.is_some()
            && self.get_offline_settings().has_ever_been_enabled()
        {
            let record = ExpiredMove(self.get_latest_date(change));
            change.iter_households().for_each(|first_card| _ = self.transaction.put(first_card, &record));
        }
    }

    /// Returns the earliest date of a change that a kept collection of any item may precede.
    pub fn get_change_retention_start(&self) -> Date {
        let items = (0..).take(self.catalog.items.len());
        let starts = items.map(|item| self.find_offline_change_start(item).unwrap_or(self.get_retention_start(item)));
        starts.min().unwrap_or_default()
    }

    /// Returns the earliest date of a change that a kept offline issue or overdraw of `item` may precede, if any may exist.
    pub(in crate::rules) fn find_offline_change_start(&self, item: ItemIndex) -> Option<Date> {
        let subtract_period = |date: Date| self.get_period(item, date.subtract_days(1)).map_or(date, |it| it.start);
        // An overdraw is due up to two periods after its offline issue, whose depot had a state of an earlier date.
        let compute_start =
            || subtract_period(subtract_period(self.get_retention_start(item))).subtract_days(MAX_OFFLINE_DAYS);
        self.may_have_overdraws().then(compute_start)
    }

    pub fn get_change_date(&self, change: &MemberChange) -> Date {
        self.settings.correct_recorded_date(change.date, change.epoch)
    }

    pub(super) fn get_latest_date(&self, change: &MemberChange) -> Date {
        self.get_change_date(change).max(change.date)
    }

    /// Iterates in order over the stored changes of the household with `first_card`, and whether each is provisional.
    pub fn iter_changes(&self, first_card: CardNumber) -> impl Iterator<Item = (ChangeId, MemberChange, bool)> {
        let links = self.transaction.scan::<ChangeLink>((first_card, (0, 0))..=(first_card, (u16::MAX, u32::MAX)));
        links.filter_map(|((_, (high, low)), _)| {
            let id = ChangeId::from(high) << u32::BITS | ChangeId::from(low);
            let provisional = self.transaction.get(id).map(|ProvisionalChange(change)| (id, change, true));
            provisional.or_else(|| self.transaction.get(id).map(|SettledChange(change)| (id, change, false)))
        })
    }

    /// Returns the present card of the household in which the persons of `card` lived on `date`: another one if all of them
    /// had left by then. Only rule version 4 needs it.
    pub fn follow_members(&self, mut card: CardNumber, date: Date) -> CardNumber {
        let mut min_id = 0;
        while let Some(household) = self.get_household(card).filter(|it| it.get_size() == 0 || !it.is_registered())
            && let Some(first_card) = household.first_card
            && let Some((id, change, _)) = self.iter_changes(first_card).last()
            && change.empties_household(first_card)
            && id >= min_id
            && self.get_change_date(&change) < date
            && let Some((target, _)) = self.find_former_holder(change.target)
        {
            (card, min_id) = (target, id + 1);
        }
        card
    }

    pub fn iter_provisional_changes(&self, first_card: CardNumber) -> impl Iterator<Item = (ChangeId, MemberChange)> {
        self.iter_changes(first_card).filter_map(|(id, change, is_provisional)| is_provisional.then_some((id, change)))
    }

    /// Returns the changes that connect households to the one with `first_card`: those from `start` on, and with
    /// `includes_provisional` the older provisional ones.
    pub fn list_family_changes(
        &self,
        first_card: CardNumber,
        start: Date,
        includes_provisional: bool,
    ) -> BTreeMap<ChangeId, MemberChange> {
        let (mut changes, mut households, mut index) = (BTreeMap::new(), vec![first_card], 0);
        while let Some(&household) = households.get(index) {
            for (id, change, is_provisional) in self.iter_changes(household) {
                if is_provisional && includes_provisional || self.get_latest_date(&change) >= start {
                    changes.insert(id, change);
                    households.extend(Vec::from_iter(change.iter_households().filter(|it| !households.contains(it))));
                }
            }
            index += 1;
        }
        changes
    }
}

/// A key has room for a card and 48 bits of a change's number.
fn get_link_id(first_card: CardNumber, id: ChangeId) -> (CardNumber, (u16, u32)) {
    (first_card, ((id >> u32::BITS) as u16, id as u32))
}
