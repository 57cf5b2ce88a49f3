//! The model's rules for registration at the depot.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use slotledger_ledger::{Card, ChangeReference, Date, HouseholdEntry};

use super::{
    model::{Model, require},
    overdraws::clamp_quantity,
};

/// Persons enter the household with the index `target`. A change's index is its id.
#[derive(Clone)]
pub struct Change {
    entry_id: (u16, u64),
    pub date: Date,
    is_provisional: bool,
    pub target: usize,
    pub source: Option<usize>,
    pub size: u8,
    pub remaining_size: u8,
    pub is_new_card: bool,
    pub undone_index: Option<usize>,
    confirming_nonce: Option<u64>,
    /// The size of `target` before the change.
    old_target_size: u8,
    /// The depots and sequence numbers of both households' issues so far.
    earlier_issues: BTreeSet<(u16, u64)>,
}

impl Change {
    fn rests_on(&self, earlier: &Self) -> bool {
        self.source == Some(earlier.target) || earlier.is_new_card && self.target == earlier.target
    }
}

impl Model {
    pub fn change_household(&mut self, entry_id: (u16, u64), entry: HouseholdEntry, card: Card) -> Option<()> {
        let (depot, policy) = (entry_id.0, self.registration);
        let daily_count = self.change_dates.iter().filter(|&&other| other == (depot, self.date)).count();
        require(policy.is_enabled && daily_count < policy.daily_count as usize)?;
        self.change_dates.push((depot, self.date));
        let (source, target, size) = match entry {
            HouseholdEntry::Register { size, .. } => {
                require(size <= policy.max_size)?;
                (None, self.open_card(card, size, depot)?, size)
            }
            HouseholdEntry::Split { new_card, size, .. } => {
                let (source, _) = self.find_active_household(card).filter(|&(_, old_size)| size < old_size)?;
                (Some(source), self.open_card(new_card, size, depot)?, size)
            }
            HouseholdEntry::Merge { new_card, size, .. } => {
                let (source, source_size) = self.find_active_household(card)?;
                let ((target, old_size), size) = (self.find_active_household(new_card)?, size.unwrap_or(source_size));
                let home_depot = self.households[target].home_depot.filter(|home| self.members.contains(home));
                require(source != target && size <= source_size && home_depot.is_none_or(|home| home == depot))?;
                self.households[target].size = Some(old_size.checked_add(size)?);
                (Some(source), target, size)
            }
        };
        let is_new_card = !matches!(entry, HouseholdEntry::Merge { .. });
        let change = Change { is_new_card, ..self.create_change(entry_id, source, target, size) };
        self.changes.push(change);
        if is_new_card {
            self.release_overdraws(target, None, Date::default());
        }
        Some(())
    }

    fn find_active_household(&self, card: Card) -> Option<(usize, u8)> {
        let index =
            self.find_household(card).filter(|&index| self.households[index].cards.last().unwrap().0 == card)?;
        Some((index, self.households[index].size.filter(|&size| size > 0)?))
    }

    fn open_card(&mut self, card: Card, size: u8, depot: u16) -> Option<usize> {
        let index = self.ensure_household(card);
        let household = &mut self.households[index];
        require(household.size.is_none() && household.cards.last()?.0 == card)?;
        (household.size, household.home_depot) = (Some(size), Some(depot));
        household.size_changes.clear();
        Some(index)
    }

    /// Takes `size` persons from `source`.
    fn create_change(&mut self, entry_id: (u16, u64), source: Option<usize>, target: usize, size: u8) -> Change {
        let mut remaining_size = 0;
        if let Some(household) = source.map(|index| &mut self.households[index]) {
            let old_size = household.size.unwrap();
            remaining_size = old_size.saturating_sub(size);
            household.size = Some(remaining_size);
            household.is_merged |= old_size > 0 && remaining_size == 0;
        }
        let collections = source.into_iter().chain([target]).flat_map(|index| &self.households[index].collections);
        let earlier_issues = BTreeSet::from_iter(collections.map(|(sequence, _, it)| (it.depot, *sequence)));
        let old_target_size = self.households[target].size.unwrap_or(0).saturating_sub(size);
        let (date, is_provisional, is_new_card, undone_index) = (self.date, true, false, None);
        Change {
            entry_id,
            date,
            is_provisional,
            target,
            source,
            size,
            remaining_size,
            is_new_card,
            undone_index,
            confirming_nonce: None,
            old_target_size,
            earlier_issues,
        }
    }

    /// Returns by household index what has been collected of `item` against its members' shares.
    pub fn compute_used(&self, item: u16) -> Vec<u64> {
        let used = self.compute_stage_usages(item, &self.get_period(item, self.date), usize::MAX);
        used.into_iter().map(clamp_quantity).collect()
    }

    /// Returns the household's own charges of `item` in `period` before the change with `end_index`.
    pub fn sum_own_charges(&self, household_index: usize, item: u16, period: &Range<Date>, end_index: usize) -> i64 {
        let is_earlier = |entry_id| match self.late_positions.get(&entry_id) {
            Some(&position) => position <= end_index,
            None => self.changes.get(end_index).is_none_or(|change| change.earlier_issues.contains(&entry_id)),
        };
        let collections = self.households[household_index].collections.iter().filter(|(sequence, line, it)| {
            line.item == item && period.contains(&it.date) && is_earlier((it.depot, *sequence))
        });
        collections.map(|(_, line, _)| line.quantity as i64).sum::<i64>()
            + self.sum_overdraw_charges(household_index, item, period, end_index)
    }

    /// As [`Self::compute_used`], in `period` and before the change with `end_index`.
    pub fn compute_stage_usages(&self, item: u16, period: &Range<Date>, end_index: usize) -> Vec<i64> {
        let share = self.catalog.items[usize::from(item)].household_limit.unwrap_or(0);
        let mut balances = vec![0; self.households.len()];
        let (mut carried, mut excesses) = (BTreeMap::new(), BTreeMap::new());
        for (index, change) in self.changes.iter().enumerate().take(end_index) {
            let Some(source) = change.source.filter(|_| change.date < period.end) else { continue };
            let [shared, target_used] = [source, change.target]
                .map(|it| clamp_quantity(balances[it] + self.sum_own_charges(it, item, period, index)));
            excesses.insert(index, target_used.saturating_sub(share * u64::from(change.old_target_size)));
            let [size, remaining_size] = [change.size, change.remaining_size].map(u64::from);
            let quantity = match change.undone_index {
                None => (shared * size).div_ceil(size + remaining_size),
                Some(index) => {
                    let kept_quantity = share * remaining_size + if remaining_size > 0 { excesses[&index] } else { 0 };
                    shared.min(carried[&index]).max(shared.saturating_sub(kept_quantity))
                }
            };
            balances[source] -= quantity as i64;
            balances[change.target] += quantity as i64;
            carried.insert(index, quantity);
        }
        let balances = balances.into_iter().enumerate();
        balances.map(|(index, balance)| balance + self.sum_own_charges(index, item, period, end_index)).collect()
    }

    /// Returns whether `card` has a split or merge that was confirmed from `nonce` on, or with `includes_provisional` one
    /// that is provisional.
    pub fn has_moved_persons(&self, card: Card, nonce: u64, includes_provisional: bool) -> bool {
        let index = self.find_household(card);
        let mut moves =
            self.changes.iter().filter(|it| it.source.is_some() && [it.source, Some(it.target)].contains(&index));
        moves.any(|change| includes_provisional && change.is_provisional || change.confirming_nonce >= Some(nonce))
    }

    /// Returns the household that got goods on the card of the one with `index` on `date`, and the index of the first change
    /// that may follow that. The goods follow the changes below `first_position`, and precede those of `date` if they can.
    pub fn locate_handover(&self, index: usize, date: Date, first_position: usize) -> (usize, usize) {
        let changes = self.changes.iter().enumerate().filter(|(_, it)| it.source == Some(index) || it.target == index);
        let (mut position, mut destination) = (0, None);
        for (change_index, change) in changes {
            let is_vacant = change.target == index && (change.is_new_card || destination.is_some());
            let is_earlier = change_index < first_position || change.date < date;
            match change.source {
                None => destination = None,
                Some(_) if !is_earlier && !(is_vacant && (change.date == date || destination.is_none())) => {
                    let destination = destination.filter(|_| is_vacant);
                    return destination.map_or((index, position), |it| self.locate_handover(it, date, position));
                }
                Some(source) => {
                    position = change_index + 1;
                    destination = ((source, change.remaining_size) == (index, 0)).then_some(change.target);
                }
            }
        }
        let destination = destination.filter(|_| self.households[index].size.is_none_or(|size| size == 0));
        destination.map_or((index, position), |target| self.locate_handover(target, date, position))
    }

    pub fn has_later_move(&self, index: usize, position: usize) -> bool {
        self.changes[position..]
            .iter()
            .any(|it| it.source.is_some() && (it.source == Some(index) || it.target == index))
    }

    pub fn has_provisional_persons(&self, index: usize) -> bool {
        self.changes.iter().any(|change| change.is_provisional && change.target == index)
    }

    fn find_provisional_changes(&self, is_selected: impl Fn(usize, &Change) -> bool) -> BTreeSet<usize> {
        let changes = self.changes.iter().enumerate();
        changes.filter(|&(index, it)| it.is_provisional && is_selected(index, it)).map(|(index, _)| index).collect()
    }

    pub fn find_depot_changes(&self, depots: &[u16], since: Date) -> BTreeSet<usize> {
        self.find_provisional_changes(|_, change| depots.contains(&change.entry_id.0) && change.date >= since)
    }

    pub fn review_changes(&mut self, references: &[ChangeReference], confirming_nonce: Option<u64>) -> Option<()> {
        let indexes = self.find_provisional_changes(|index, _| references.iter().any(|it| it.id == index as u64));
        require(!indexes.is_empty())?;
        if confirming_nonce.is_none() {
            self.undo_changes(&indexes, true);
            return Some(());
        }
        for index in indexes {
            let change = &self.changes[index];
            require(
                self.find_provisional_changes(|other, earlier| other < index && change.rests_on(earlier)).is_empty(),
            )?;
            (self.changes[index].is_provisional, self.changes[index].confirming_nonce) = (false, confirming_nonce);
        }
        Some(())
    }

    pub fn reverse_change(&mut self, entry_id: (u16, u64)) -> Option<()> {
        let index = self.find_provisional_changes(|_, change| change.entry_id == entry_id).pop_first()?;
        let change = &self.changes[index];
        require(self.find_provisional_changes(|other, later| other > index && later.rests_on(change)).is_empty())?;
        let mut items = (0..).zip(&self.catalog.items).filter(|(_, item)| item.household_limit.is_some());
        require(change.source.is_some() || items.all(|(item, _)| self.compute_used(item)[change.target] == 0))?;
        require(self.households[change.target].size != Some(0))?;
        self.undo_changes(&[index].into(), false);
        Some(())
    }

    pub fn undo_changes(&mut self, indexes: &BTreeSet<usize>, suspends_cards: bool) {
        let mut closure = Vec::new();
        for index in self.find_provisional_changes(|_, _| true) {
            if indexes.contains(&index) || closure.iter().any(|&it| self.changes[index].rests_on(&self.changes[it])) {
                closure.push(index);
            }
        }
        for index in closure.into_iter().rev() {
            self.changes[index].is_provisional = false;
            let Change { entry_id, source, target, size, is_new_card, .. } = self.changes[index];
            let present_size = self.households[target].size.unwrap();
            let size = if present_size > 0 && (is_new_card || present_size < size) { present_size } else { size };
            if let Some(source) = source {
                let inverse = self.create_change(entry_id, Some(target), source, size);
                self.changes.push(Change { is_provisional: false, undone_index: Some(index), ..inverse });
                let household = &mut self.households[source];
                if household.size > Some(0) || std::mem::take(&mut household.is_merged) {
                    household.size = household.size.map(|old_size| old_size.saturating_add(size));
                }
            }
            if is_new_card {
                let household = &mut self.households[target];
                let is_suspended = present_size == 0 || suspends_cards && indexes.contains(&index);
                let old_size = household.size;
                (household.size, household.is_merged) = (is_suspended.then_some(0), false);
                household.set_home_depot(household.home_depot.filter(|_| is_suspended), self.date);
                self.record_size_change(target, old_size);
            }
        }
    }
}
