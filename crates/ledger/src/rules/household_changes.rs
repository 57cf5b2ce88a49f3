//! What a dated operation has changed of collections and cards, so that a correction of the date can take it back.

use std::collections::BTreeMap;

use super::Executor;
use crate::{
    Card, CardNumber, ItemIndex, Operation, Proposal,
    state::{CardRecord, ClearedUsages, Household, HouseholdStatus, Record, Replacement, ReplacementChange, Usage},
};

/// The records that an operation may change, before it applies.
#[derive(Default)]
pub(super) struct HouseholdSnapshot {
    usages: Vec<(CardNumber, Vec<Usage>)>,
    replacements: Vec<(CardNumber, Replacement)>,
}

fn clear_quantity(usage: &Usage) -> Usage {
    Usage { quantity: 0, ..*usage }
}

impl Executor<'_> {
    pub(super) fn create_household_snapshot(&self, operation: &Operation) -> HouseholdSnapshot {
        let mut snapshot = HouseholdSnapshot::default();
        let depots = match operation {
            Operation::RestoreAllowance { card, .. } => {
                snapshot.usages.extend(self.find_first_card(*card).map(|(card, household)| (card, household.usages)));
                return snapshot;
            }
            Operation::RestoreCard { .. } => &[][..],
            Operation::UndoDepots { depots, .. } => depots,
            _ => return snapshot,
        };
        for (card, record) in self.transaction.scan::<CardRecord>(0..=CardNumber::MAX) {
            if let CardRecord::Replaced { .. } = record {
                snapshot.replacements.extend(self.get_replacement(card).map(|replacement| (card, replacement)));
            } else if let Some(Household { usages, .. }) = self.read_household(record) {
                let usages = Vec::from_iter(usages.into_iter().filter(|it| depots.contains(&it.collection.depot)));
                snapshot.usages.extend((!usages.is_empty()).then_some((card, usages)));
            }
        }
        snapshot
    }

    /// Records how the operation `nonce` has changed `snapshot`, and returns whether it has.
    pub(super) fn record_household_changes(&mut self, nonce: u64, snapshot: HouseholdSnapshot) -> bool {
        let mut is_changed = false;
        for (card, mut usages) in snapshot.usages {
            let Some((card, household)) = self.find_former_holder(card) else { continue };
            usages.retain(|usage| usage.quantity > 0 && household.usages.contains(&clear_quantity(usage)));
            if !usages.is_empty() {
                let id = (household.first_card.unwrap_or(card), nonce as u32);
                self.transaction.put(id, &ClearedUsages(Household { usages, ..household }));
                is_changed = true;
            }
        }
        for (card, replacement) in snapshot.replacements {
            let (is_withdrawn, is_undone) =
                (self.get_replacement(card).is_none(), self.get_replacement_origin(card).is_undone);
            if is_withdrawn || is_undone != replacement.origin.is_undone {
                self.transaction.put((card, nonce as u32), &ReplacementChange { replacement, is_withdrawn, is_undone });
                is_changed = true;
            }
        }
        is_changed
    }

    /// Takes back what `proposal` has changed of households. Returns `false`, and changes nothing, if it was for one
    /// household which has since made use of it, so that it must not apply again.
    pub(super) fn take_back_household_changes(&mut self, proposal: &Proposal) -> bool {
        let (cleared_usages, changes) = (
            self.list_changes::<ClearedUsages>(proposal.nonce),
            self.list_changes::<ReplacementChange>(proposal.nonce),
        );
        let chains = Vec::from_iter(changes.keys().filter_map(|&card| self.find_restorable_chain(card, &changes)));
        let is_used = match &proposal.operation {
            Operation::RestoreAllowance { card, item } => cleared_usages.values().any(|ClearedUsages(cleared)| {
                let item = self.catalog.find_operation_item(item);
                self.has_later_collection(*card, item, proposal, &cleared.usages)
            }),
            Operation::RestoreCard { .. } => chains.is_empty() && !changes.is_empty(),
            _ => false,
        };
        if is_used {
            return false;
        }
        self.replace_cleared_usages(cleared_usages, |usage| [clear_quantity(usage), *usage]);
        for card in chains.into_iter().flatten() {
            self.restore_replacement(card, changes[&card].replacement);
        }
        for (card, ReplacementChange { replacement, .. }) in changes {
            if self.is_replacement_standing(card, &replacement) {
                self.transaction.put(card, &replacement.origin);
            }
        }
        true
    }

    /// Makes the changes of the operation `nonce` again, after they were taken back by mistake.
    pub(super) fn reinstate_household_changes(&mut self, nonce: u64) {
        self.replace_cleared_usages(self.list_changes(nonce), |usage| [*usage, clear_quantity(usage)]);
        let changes = self.list_changes::<ReplacementChange>(nonce);
        for (&card, &ReplacementChange { mut replacement, is_withdrawn, is_undone }) in &changes {
            if !self.is_replacement_standing(card, &replacement) {
                continue;
            }
            replacement.origin.is_undone = is_undone;
            self.transaction.put(card, &replacement.origin);
            // A replacement that has followed since then stays.
            if is_withdrawn
                && self
                    .iter_replacements(card)
                    .all(|(new_card, ..)| self.get_household(new_card).is_some() || changes.contains_key(&new_card))
            {
                self.withdraw_replacements(card);
            }
        }
    }

    pub(super) fn delete_household_changes(&mut self, nonce: u64) {
        for card in self.list_changes::<ClearedUsages>(nonce).into_keys() {
            self.transaction.delete::<ClearedUsages>((card, nonce as u32));
        }
        for card in self.list_changes::<ReplacementChange>(nonce).into_keys() {
            self.transaction.delete::<ReplacementChange>((card, nonce as u32));
        }
    }

    /// Calls `update` with the cleared usages of the households whose first card is in `cards`.
    pub fn update_cleared_usages(
        &mut self,
        cards: std::ops::RangeInclusive<CardNumber>,
        update: impl Fn(&Self, &mut Household),
    ) {
        let ids = (*cards.start(), 0)..=(*cards.end(), u32::MAX);
        for (id, ClearedUsages(mut household)) in Vec::from_iter(self.transaction.scan(ids)) {
            update(self, &mut household);
            self.transaction.put(id, &ClearedUsages(household));
        }
    }

    fn list_changes<R: Record<Id = (CardNumber, u32)>>(&self, nonce: u64) -> BTreeMap<CardNumber, R> {
        let records = self.transaction.scan((0, 0)..=(CardNumber::MAX, u32::MAX));
        records.filter(|((_, other), _)| *other == nonce as u32).map(|((card, _), record)| (card, record)).collect()
    }

    /// Returns whether the household of `card` has collected `item` since the date of `proposal`, apart from `cleared_usages`.
    fn has_later_collection(
        &self,
        card: Card,
        item: Option<ItemIndex>,
        proposal: &Proposal,
        cleared_usages: &[Usage],
    ) -> bool {
        let usages = self.find_first_card(card).into_iter().flat_map(|(_, household)| household.usages);
        { usages }.any(|usage| {
            Some(usage.item) == item
                && Some(usage.collection.date) >= proposal.get_effective_date()
                && cleared_usages.iter().all(|cleared| clear_quantity(cleared) != usage)
        })
    }

    /// `list_forms` returns, for a cleared usage, the form that its household should have and the new one.
    fn replace_cleared_usages(
        &mut self,
        cleared_usages: BTreeMap<CardNumber, ClearedUsages>,
        list_forms: impl Fn(&Usage) -> [Usage; 2],
    ) {
        for (first_card, ClearedUsages(cleared)) in cleared_usages {
            let Some((card, mut household)) = self.find_former_holder(first_card) else { continue };
            for [old_usage, new_usage] in cleared.usages.iter().map(&list_forms) {
                if let Some(usage) = household.usages.iter_mut().find(|usage| **usage == old_usage) {
                    *usage = new_usage;
                }
            }
            self.put_household(card, household);
        }
    }

    pub(crate) fn get_replacement(&self, card: CardNumber) -> Option<Replacement> {
        let (new_card, depot, date) = self.iter_replacements(card).next()?;
        Some(Replacement { new_card, depot, date, origin: self.get_replacement_origin(card) })
    }

    fn is_replacement_standing(&self, card: CardNumber, replacement: &Replacement) -> bool {
        let identify = |it: &Replacement| (it.new_card, it.depot, it.origin.sequence);
        self.get_replacement(card).is_some_and(|other| identify(&other) == identify(replacement))
    }

    /// Returns the old cards of the withdrawn replacements from `card` on, if their household still holds `card` and
    /// none of the new cards has passed to another.
    fn find_restorable_chain(
        &self,
        card: CardNumber,
        changes: &BTreeMap<CardNumber, ReplacementChange>,
    ) -> Option<Vec<CardNumber>> {
        let (mut chain, mut old_card) = (Vec::new(), card);
        while let Some(change) = changes.get(&old_card).filter(|change| change.is_withdrawn) {
            chain.push(std::mem::replace(&mut old_card, change.replacement.new_card));
            self.get_withdrawal(old_card)?;
            self.find_former_holder(old_card).filter(|(holder, _)| *holder == card)?;
        }
        (!chain.is_empty()).then_some(chain)
    }

    pub(super) fn restore_replacement(
        &mut self,
        card: CardNumber,
        Replacement { new_card, depot, date, origin }: Replacement,
    ) {
        let Some(mut household) = self.get_household(card) else { return };
        if let HouseholdStatus::Registered { replacement_count, .. } = &mut household.status {
            *replacement_count = replacement_count.saturating_add(1);
        }
        household.first_card.get_or_insert(card);
        self.transaction.put(card, &CardRecord::Replaced { new_card, depot, date });
        self.transaction.put(card, &origin);
        self.put_household(new_card, household);
    }
}
