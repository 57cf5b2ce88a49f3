//! The model's rules for officers' operations.

use slotledger_ledger::{Collection, Date, Line, Operation, Proposal, Update};

use super::{
    model::{Household, Model, require},
    stock::Location::Depot,
};

impl Model {
    pub fn schedule_operation(&mut self, nonce: u64, date: Date, operation: &Operation) -> Option<()> {
        require(!matches!(operation, Operation::MoveStock { .. } | Operation::MoveStatedStock { .. }))?;
        self.scheduled_operations.insert((date, nonce), operation.clone());
        Some(())
    }

    /// Applies the scheduled operations whose date is reached, and drops those that fail.
    pub fn apply_due_operations(&mut self) {
        while let Some(entry) = self.scheduled_operations.first_entry().filter(|entry| entry.key().0 <= self.date) {
            let ((date, nonce), operation) = entry.remove_entry();
            let mut model = self.clone();
            model.is_scheduled = date == self.date;
            if model.apply_operation(operation, nonce, 0).is_some() {
                *self = Self { is_scheduled: false, ..model };
            }
        }
    }

    /// Drops the scheduled releases and restorations that officers have brought forward by the applied `operation`.
    pub fn drop_anticipated_operations(&mut self, operation: &Operation) {
        let is_same_household = |card, other| self.find_household(other) == self.find_household(card);
        let is_anticipated = |scheduled: &Operation| match (operation, scheduled) {
            (Operation::ReleaseLot { .. }, _) => scheduled == operation,
            (Operation::RestoreCard { card }, Operation::RestoreCard { card: other }) => {
                is_same_household(*card, *other)
            }
            (
                Operation::RestoreAllowance { card, item },
                Operation::RestoreAllowance { card: other, item: other_item },
            ) => item == other_item && is_same_household(*card, *other),
            _ => false,
        };
        let mut operations = self.scheduled_operations.clone();
        operations.retain(|_, scheduled| !is_anticipated(scheduled));
        self.scheduled_operations = operations;
    }

    /// `nonce` was the next one when `operation` was proposed.
    pub fn is_size_current(&self, operation: &Operation, nonce: u64, includes_provisional: bool) -> bool {
        match *operation {
            Operation::RegisterHouseholds(ref lines) => {
                lines.iter().all(|it| it.size == 0 || !self.has_moved_persons(it.card, nonce, includes_provisional))
            }
            Operation::Update(Update::RegisterHouseholds { card, size: Some(1..), .. }) => {
                !self.has_moved_persons(card, nonce, includes_provisional)
            }
            _ => true,
        }
    }

    /// `node_count` is the number of depots before the operation.
    pub fn apply_operation(&mut self, operation: Operation, nonce: u64, node_count: u16) -> Option<()> {
        require(self.is_size_current(&operation, nonce, true))?;
        match operation {
            Operation::SetItem(item) => {
                let index = usize::from(self.catalog.find_item(&item.code)?);
                self.catalog.items[index].name = item.name;
            }
            Operation::SetRation { item, household_limit, period_days } => {
                let index = usize::from(self.catalog.find_item(&item)?);
                self.record_limit_change(index as u16, household_limit);
                (self.catalog.items[index].household_limit, self.catalog.items[index].period_days) =
                    (household_limit, period_days);
            }
            Operation::SetRecipient(recipient) => self.catalog.recipients[0] = recipient,
            Operation::SetLateIssues(policy) => self.catalog.late_issues = policy,
            Operation::SetRegisterRequired(is_required) => {
                if is_required && !self.is_register_required {
                    self.register_date = self.date;
                }
                self.is_register_required = is_required;
            }
            Operation::RegisterHouseholds(registrations) => {
                for registration in registrations {
                    require(self.find_former_holder(registration.card, self.date).is_none())?;
                    let index = self.ensure_household(registration.card);
                    let household = &mut self.households[index];
                    require(household.size != Some(0) || registration.size == 0)?;
                    let old_size = household.size;
                    household.set_size(registration.size, nonce)?;
                    household.set_home_depot(registration.home_depot.or(household.home_depot), self.date);
                    self.record_size_change(index, old_size);
                }
            }
            Operation::ClearHomeDepot { card } => {
                let index = self.find_household(card)?;
                self.households[index].home_depot?;
                self.households[index].set_home_depot(None, self.date);
            }
            Operation::RestoreAllowance { card, item } => {
                let (index, item) = (self.find_household(card)?, self.catalog.find_item(&item)?);
                self.catalog.get_item(item)?.household_limit?;
                let used = self.sum_own_charges(index, item, &self.get_period(item, self.date), usize::MAX);
                let overdraws = self.overdraws.extract_if(.., |it| (it.household_index, it.item) == (index, item));
                require(Vec::from_iter(overdraws).iter().any(|it| it.due_date > self.date) || used > 0)?;
                let mut household = self.households[index].clone();
                household
                    .collections
                    .retain(|(_, line, collection)| line.item != item || !self.is_in_period(item, collection.date));
                self.households[index] = household;
                self.release_overdraws(index, Some(item), self.date);
            }
            Operation::RestoreCard { card } => {
                let index = self.find_household(card)?;
                require(self.households[index].withdraw_cards(|(other, _)| *other != card))?;
                self.households[index].undone_cards.clear();
            }
            Operation::UndoDepots { depots, since } => {
                let is_undone =
                    |collection: &Collection| depots.contains(&collection.depot) && collection.date >= since;
                let entry_dates = self.entry_dates.clone();
                let reversals =
                    self.reversals.extract_if(.., |it| depots.contains(&it.target_id.0) && it.date >= since);
                let mut reversals = Vec::from_iter(reversals.filter(|it| entry_dates[&it.target_id] < since));
                reversals.reverse();
                for reversal in &reversals {
                    for collection @ (_, Line { item, .. }, Collection { date, .. }) in &reversal.collections {
                        let old_model = self.clone();
                        self.households[reversal.household_index].collections.push(collection.clone());
                        self.defer_excesses(&old_model, *item, *date, *date);
                    }
                }
                let mut is_changed = self.refund_collections(|entry_id| {
                    is_undone(&Collection { depot: entry_id.0, date: entry_dates[&entry_id] })
                });
                for household in &mut self.households {
                    for (card, replacement) in &household.cards[1..] {
                        if is_undone(replacement) && !household.undone_cards.contains(card) {
                            household.undone_cards.push(*card);
                            is_changed = true;
                        }
                    }
                    household.withdraw_undone_cards();
                }
                let indexes = self.find_depot_changes(&depots, since);
                self.undo_changes(&indexes, false);
                for reversal in &reversals {
                    let Some((old_card, new_card)) = reversal.replacement else { continue };
                    let Household { cards, withdrawn_cards, .. } = &mut self.households[reversal.household_index];
                    if cards.last().is_some_and(|&(card, _)| card == old_card)
                        && withdrawn_cards.extract_if(.., |it| *it == (new_card.0, None)).count() > 0
                    {
                        cards.push(new_card);
                    }
                }
                require(is_changed || !indexes.is_empty() || !reversals.is_empty())?;
            }
            Operation::RecallLot { item, lot } => {
                require(self.recalled_goods.insert((self.catalog.find_item(&item)?, Some(lot))))?
            }
            Operation::ReleaseLot { item, lot } => {
                require(self.recalled_goods.remove(&(self.catalog.find_item(&item)?, Some(lot))))?
            }
            Operation::SetDate(date) => {
                // No correction takes back the undoing of a provisional change.
                for (_, operation) in self.scheduled_operations.range(..=(date, u64::MAX)) {
                    let Operation::UndoDepots { depots, since } = operation else { continue };
                    require(self.find_depot_changes(depots, *since).is_empty())?;
                }
                self.date = date;
                self.reports.clear();
            }
            Operation::AddDepot { .. } => self.members.extend([node_count]),
            Operation::AddDepots { depots, .. } => {
                self.joining_depots.extend(node_count..node_count + depots.len() as u16)
            }
            Operation::RemoveDepot { depot, .. } => {
                self.members.remove(&depot);
                self.removed_depots.insert(depot);
            }
            Operation::SuspendDepots { depots, .. } => self.members.retain(|member| !depots.contains(member)),
            Operation::ResumeDepots { depots, .. } => self.members.extend(depots.iter().map(|it| it.depot)),
            Operation::MoveStock { from, to } | Operation::MoveStatedStock { from, to, .. } => {
                self.stock.moves.clear();
                require(!self.members.contains(&from) && self.members.contains(&to))?;
                for location in
                    self.find_waybills(|receiver, sender, _| receiver == from && self.removed_depots.contains(&sender))
                {
                    self.stock.move_all(location, Depot(from))?;
                }
                for (goods, _) in self.stock.list_goods(Depot(from)) {
                    // Only an earlier move away from `to` leaves documents unbooked.
                    let last_count = self.counts.get(&(to, goods.clone())).and_then(|counts| counts.last());
                    let is_stated = matches!(operation, Operation::MoveStatedStock { .. });
                    require(is_stated || !matches!(last_count, Some((None, _))))?;
                    self.counts.entry((from, goods)).or_default().push((None, false));
                }
                self.stock.move_all(Depot(from), Depot(to))?;
                self.operation_moves.append(&mut self.stock.moves);
            }
            Operation::Update(Update::RegisterHouseholds { card, size, home_depot, is_existing, .. }) => {
                let index = self.ensure_household(card);
                let household = &mut self.households[index];
                let is_replacement = household.size.is_some() && household.cards[0].0 != card;
                require(is_existing || size.unwrap_or(0) == 0 || !is_replacement)?;
                let old_size = household.size;
                size.map_or(household.size.map(drop), |size| household.set_size(size, nonce))?;
                household.set_home_depot(home_depot.or(household.home_depot), self.date);
                self.record_size_change(index, old_size);
            }
            Operation::Update(Update::SetRegistration { is_enabled, daily_count, max_size }) => {
                let policy = &mut self.registration;
                policy.is_enabled = is_enabled.unwrap_or(policy.is_enabled);
                policy.daily_count = daily_count.unwrap_or(policy.daily_count);
                policy.max_size = max_size.unwrap_or(policy.max_size);
            }
            Operation::ConfirmHouseholds(references) => self.review_changes(&references, Some(nonce))?,
            Operation::RevokeHouseholds(references) => self.review_changes(&references, None)?,
            Operation::Update(update) => unreachable!("the generator does not produce {update:?}"),
            Operation::RestoreDatedAllowance { .. } | Operation::SuspendCard { .. } | Operation::UndoEntries { .. } => {
                unreachable!("the generator does not produce {operation:?}")
            }
            Operation::CancelScheduled { nonce, effective_height } => {
                let is_named = |&(date, other): &(Date, u64), _: &mut Operation| {
                    (Proposal::encode_effective_date(date), other) == (effective_height, nonce)
                };
                self.scheduled_operations.extract_if(.., is_named).next()?;
            }
            Operation::SetCoordinators { depots } => {
                require(depots.iter().all(|depot| self.members.contains(depot)))?;
                self.coordinators = depots;
            }
            Operation::SetOfficers { .. }
            | Operation::SetNamedOfficers { .. }
            | Operation::SetWeight { .. }
            | Operation::ReplaceKey { .. }
            | Operation::RotateLinkKey { .. }
            | Operation::SetDepotName { .. }
            | Operation::SetDepotLimits(_) => {}
        }
        Some(())
    }
}
