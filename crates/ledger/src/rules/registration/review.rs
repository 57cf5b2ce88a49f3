//! Ends the provisional status of a change: officers confirm or revoke it, or its depot reverses it.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::{
    AdminError, Card, CardNumber, ChangeReference, Date,
    rules::Executor,
    state::{
        ChangeId, Departure, HouseholdStatus, MemberChange, MergedHousehold, ProvisionalChange, RestoredChange,
        SettledChange, UndoRecord,
    },
};

/// Returns whether `later` has moved persons whom `earlier` may have brought, or into a household that it created.
fn is_dependent(later: &MemberChange, earlier: &MemberChange) -> bool {
    later.get_source() == Some(earlier.target) || earlier.is_new_card && later.target == earlier.target
}

impl Executor<'_> {
    pub(in crate::rules) fn set_registration_policy(
        &mut self,
        is_enabled: Option<bool>,
        daily_count: Option<u32>,
        max_size: Option<u8>,
    ) -> Result<(), AdminError> {
        if max_size == Some(0) {
            return Err(AdminError::Invalid("max_size must be at least 1".to_owned()));
        }
        let mut policy = self.get_registration_policy();
        policy.is_enabled = is_enabled.unwrap_or(policy.is_enabled);
        policy.daily_count = daily_count.unwrap_or(policy.daily_count);
        policy.max_size = max_size.unwrap_or(policy.max_size);
        self.transaction.put((), &policy);
        Ok(())
    }

    pub fn create_change_reference(&self, id: ChangeId, change: &MemberChange) -> ChangeReference {
        let source = change.get_source().map(|card| self.get_card(card));
        ChangeReference { id, household: self.get_card(change.target), size: change.size, source }
    }

    pub(in crate::rules) fn confirm_changes(&mut self, references: &[ChangeReference]) -> Result<(), AdminError> {
        for (id, change) in self.find_referenced_changes(references)? {
            let mut others = change.iter_households().flat_map(|card| self.iter_provisional_changes(card));
            if let Some((_, earlier)) = others.find(|(other_id, other)| *other_id < id && is_dependent(&change, other))
            {
                let [card, earlier_card] = [change.target, earlier.target].map(|card| self.get_card(card));
                return Err(AdminError::Invalid(format!(
                    "the change of card {card} rests on a provisional change of card {earlier_card}; confirm both"
                )));
            }
            drop(others);
            if change.is_new_card {
                self.release_card_quota(change.depot);
            }
            if change.is_new_card && self.has_version_5_rules() && !self.settings.is_register_choice_made {
                self.set_register_required(true);
            }
            self.settle_change(id, &change);
        }
        Ok(())
    }

    /// Undoes the changes and those that depend on them, and suspends the cards that they registered.
    pub(in crate::rules) fn revoke_changes(&mut self, references: &[ChangeReference]) -> Result<(), AdminError> {
        let changes = self.find_referenced_changes(references)?;
        self.undo_changes(changes, true);
        Ok(())
    }

    /// Returns the provisional changes that `depots` made from `since` on.
    pub(in crate::rules) fn list_depot_changes(
        &self,
        depots: &[NodeIndex],
        since: Date,
    ) -> BTreeMap<ChangeId, MemberChange> {
        let changes = self.transaction.scan(0..=ChangeId::MAX).map(|(id, ProvisionalChange(change))| (id, change));
        let get_entry_date = |id, change: &MemberChange| match self.transaction.get(id) {
            Some(RestoredChange(date, epoch)) => self.settings.correct_recorded_date(date, epoch),
            None => self.get_change_date(change),
        };
        changes.filter(|(id, change)| depots.contains(&change.depot) && get_entry_date(*id, change) >= since).collect()
    }

    /// Undoes the provisional changes that `depots` made from `since` on, and returns whether there were any.
    pub(in crate::rules) fn undo_depot_changes(&mut self, depots: &[NodeIndex], since: Date) -> bool {
        let changes = self.list_depot_changes(depots, since);
        let has_changes = !changes.is_empty();
        self.undo_changes(changes, false);
        has_changes
    }

    /// Returns whether a provisional change has brought persons into the household with `first_card`.
    pub fn is_provisional(&self, first_card: CardNumber) -> bool {
        self.iter_provisional_changes(first_card).any(|(_, change)| change.target == first_card)
    }

    /// Returns whether a provisional change has moved persons into or out of the household of `card`.
    pub(in crate::rules) fn has_provisional_change(&self, card: Card) -> bool {
        self.find_first_card(card).is_some_and(|(card, _)| self.iter_provisional_changes(card).next().is_some())
    }

    /// A change that is no longer provisional is left out, so that its depot cannot fail a proposal by a reversal.
    fn find_referenced_changes(
        &self,
        references: &[ChangeReference],
    ) -> Result<BTreeMap<ChangeId, MemberChange>, AdminError> {
        let mut changes = BTreeMap::new();
        for reference @ &ChangeReference { id, .. } in references {
            let Some(ProvisionalChange(change)) = self.transaction.get(id) else { continue };
            if self.create_change_reference(id, &change) != *reference {
                return Err(AdminError::Invalid(format!("change {id} has other cards or another size")));
            }
            changes.insert(id, change);
        }
        if changes.is_empty() {
            return Err(AdminError::Invalid("none of these changes is provisional".to_owned()));
        }
        Ok(changes)
    }

    pub fn iter_dependents(
        &self,
        id: ChangeId,
        change: MemberChange,
    ) -> impl Iterator<Item = (ChangeId, MemberChange)> {
        let others = self.iter_provisional_changes(change.target);
        others.filter(move |(other_id, other)| *other_id > id && is_dependent(other, &change))
    }

    /// Undoes `changes` and those that depend on them, the latest first. With `suspends_cards`, the new cards of `changes`
    /// are suspended.
    pub(in crate::rules) fn undo_changes(&mut self, changes: BTreeMap<ChangeId, MemberChange>, suspends_cards: bool) {
        let (mut unvisited, mut closure) = (changes.clone(), Vec::new());
        while let Some((id, change)) = unvisited.pop_first() {
            unvisited.extend(self.iter_dependents(id, change));
            closure.push((id, change));
        }
        for (id, change) in closure.into_iter().rev() {
            self.undo_change(id, &change, suspends_cards && changes.contains_key(&id));
            self.undone_changes.push(id);
            if let Some(UndoRecord::MemberChange { .. }) = self.transaction.get((change.depot, change.sequence)) {
                self.transaction
                    .put((change.depot, change.sequence), &UndoRecord::MemberChange { id, is_undone: true });
            }
        }
    }

    pub fn undo_change(&mut self, id: ChangeId, change: &MemberChange, suspends_card: bool) {
        self.settle_change(id, change);
        let Some((_, household)) = self.find_former_holder(change.target) else { return };
        // Officers may have changed the size since, or suspended the card.
        let (size, is_suspended) = match household.get_size() {
            0 => (change.size, true),
            size if change.is_new_card => (size, false),
            size => (size.min(change.size), false),
        };
        if let Some(source) = change.get_source() {
            let departure = self.remove_members(change.target, size, source);
            let inverse = MemberChange {
                height: self.height,
                date: self.globals.date,
                epoch: self.settings.get_epoch(),
                target: source,
                size,
                is_new_card: false,
                departure: departure.map(|departure| Departure { undone_id: Some(id), ..departure }),
                ..*change
            };
            self.return_members(source, size);
            let inverse_id = self.link_change(&inverse);
            self.transaction.put(inverse_id, &SettledChange(inverse));
        }
        if change.is_new_card {
            self.close_card(change, suspends_card || is_suspended);
        }
    }

    /// Adds `size` persons to the household with `first_card`, unless officers have suspended it.
    fn return_members(&mut self, first_card: CardNumber, size: u8) {
        let Some((card, household)) = self.find_former_holder(first_card) else { return };
        if household.get_size() > 0 || self.find_merge_target(&household).is_some() {
            self.transaction.delete::<MergedHousehold>(first_card);
            let new_size = household.get_size().saturating_add(size);
            self.resize_household(card, household, new_size);
        }
    }

    /// Suspends or unregisters the card that `change` registered. Its record keeps its share of the depot's quota.
    fn close_card(&mut self, change: &MemberChange, is_suspended: bool) {
        let Some((card, household)) = self.find_former_holder(change.target) else { return };
        self.transaction.delete::<MergedHousehold>(change.target);
        if is_suspended {
            let mut status = household.status;
            if let HouseholdStatus::Registered { size, .. } = &mut status {
                *size = 0;
            }
            self.set_household_status(card, household, status);
        } else if household.is_registered() {
            self.globals.registered_count -= 1;
            let status = HouseholdStatus::Unregistered { sponsor: change.depot };
            self.set_household_status(card, household, status);
        }
    }
}
