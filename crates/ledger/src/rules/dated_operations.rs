//! Takes back the operations that a wrong date applied early.

use super::{
    Executor,
    authorization::{MAX_SCHEDULED_OPERATIONS, RETAINED_RESULT_COUNT},
};
use crate::{
    AdminError, Card, ItemUpdate, Operation, OperationResult, Proposal, Update,
    state::{AppliedProposal, RecalledLots, ReleasedProposalCount, ScheduledProposal},
};

impl Executor<'_> {
    /// Applies the operation of `proposal`. If it has an effective date, also records the settings that it replaces.
    pub(super) fn apply_proposal(&mut self, proposal: &Proposal) -> Result<(), AdminError> {
        let operation = &proposal.operation;
        let ReleasedProposalCount(released_count) = self.transaction.get(()).unwrap_or_default();
        let is_dated = self.has_version_3_rules() && proposal.get_effective_date().is_some();
        let old_settings = if is_dated { self.describe_settings(operation) } else { Vec::new() };
        if proposal.nonce < released_count {
            self.apply_released_operation(operation)?;
        } else {
            self.apply_operation(operation)?;
        }
        if !old_settings.is_empty() {
            let new_settings = self.describe_settings(operation);
            let record = AppliedProposal { proposal: proposal.clone(), old_settings, new_settings };
            self.transaction.put((proposal.effective_height, proposal.nonce as u32), &record);
            let ids = Vec::from_iter(self.scan_applied_proposals(0).map(|(id, _)| id));
            for &id in ids.iter().rev().skip(MAX_SCHEDULED_OPERATIONS) {
                self.transaction.delete::<AppliedProposal>(id);
            }
        }
        Ok(())
    }

    /// Takes back and schedules again each operation whose effective date is after the ledger's, unless officers have
    /// changed its settings since.
    pub(super) fn reschedule_dated_operations(&mut self) {
        let first_height = Proposal::encode_effective_date(self.globals.date) + 1;
        for (id, record) in Vec::from_iter(self.scan_applied_proposals(first_height)).into_iter().rev() {
            self.transaction.delete::<AppliedProposal>(id);
            let AppliedProposal { proposal, old_settings, new_settings } = record;
            if self.describe_settings(&proposal.operation) != new_settings {
                continue;
            }
            // These fail, without a write, if the setting is unchanged or is a period whose collections are incomplete.
            for operation in &old_settings {
                _ = self.apply_operation(operation);
            }
            let result_id = proposal.nonce % RETAINED_RESULT_COUNT;
            if self.transaction.get::<OperationResult>(result_id).is_some_and(|result| result.nonce == proposal.nonce) {
                self.transaction.delete::<OperationResult>(result_id);
            }
            self.transaction.put(id, &ScheduledProposal(proposal));
        }
    }

    fn scan_applied_proposals(&self, first_height: u64) -> impl Iterator<Item = ((u64, u32), AppliedProposal)> {
        self.transaction.scan((first_height, 0)..=(u64::MAX, u32::MAX))
    }

    /// Returns operations that give the existing settings that `operation` affects their present values.
    fn describe_settings(&self, operation: &Operation) -> Vec<Operation> {
        let resolved_operation =
            if let Operation::Update(update) = operation { self.resolve_update(update).ok() } else { None };
        let find_item = |code: &str| self.catalog.get_item(self.catalog.find_operation_item(code)?);
        let describe_ration = |code: &str| {
            let item = find_item(code)?;
            let (household_limit, period_days, period_months) =
                (item.household_limit, item.period_days, item.period_months);
            Some(match household_limit {
                None => Operation::SetRation { item: code.to_owned(), household_limit, period_days },
                _ => Operation::Update(Update::SetRation {
                    item: code.to_owned(),
                    household_limit,
                    period_days,
                    period_months,
                }),
            })
        };
        match resolved_operation.as_ref().unwrap_or(operation) {
            Operation::SetItem(new_item) => {
                let update = find_item(&new_item.code).map(|item| {
                    let get_pack = |name: &String| (name.clone(), item.packs.get(name).copied().unwrap_or(0));
                    Operation::Update(Update::SetItem(ItemUpdate {
                        code: item.code.clone(),
                        name: item.name.clone(),
                        category: Some(item.category),
                        packs: new_item.packs.keys().map(get_pack).collect(),
                        ..ItemUpdate::default()
                    }))
                });
                update.into_iter().chain(describe_ration(&new_item.code)).collect()
            }
            Operation::SetRation { item, .. } => Vec::from_iter(describe_ration(item)),
            Operation::SetRecipient(recipient) => {
                let index = self.catalog.find_operation_recipient(&recipient.code);
                Vec::from_iter(
                    index.map(|index| Operation::SetRecipient(self.catalog.recipients[usize::from(index)].clone())),
                )
            }
            Operation::RegisterHouseholds(registrations) => {
                registrations.iter().flat_map(|registration| self.describe_household(registration.card)).collect()
            }
            Operation::ClearHomeDepot { card } => self.describe_household(*card),
            Operation::SetRegisterRequired(_) => {
                vec![Operation::SetRegisterRequired(self.globals.is_register_required)]
            }
            Operation::SetLateIssues(_) => {
                let disabling = self.catalog.late_issues.is_none().then_some(Operation::SetLateIssues(None));
                [Operation::SetLateIssues(Some(self.get_late_issue_caps()))].into_iter().chain(disabling).collect()
            }
            Operation::SetDepotLimits(_) => vec![Operation::SetDepotLimits(self.settings.depot_limits)],
            Operation::RecallLot { item, lot } | Operation::ReleaseLot { item, lot } => {
                let lots = self.catalog.find_operation_item(item).and_then(|index| self.transaction.get(index));
                let (item, lot) = (item.clone(), lot.clone());
                vec![match lots.is_some_and(|RecalledLots(lots)| lots.contains(&lot)) {
                    true => Operation::RecallLot { item, lot },
                    false => Operation::ReleaseLot { item, lot },
                }]
            }
            _ => Vec::new(),
        }
    }

    fn describe_household(&self, card: Card) -> Vec<Operation> {
        let Some(household) = self.find_registered_household(card) else { return Vec::new() };
        let (size, home_depot) = (Some(household.get_size()), household.get_home_depot());
        let clearing = home_depot.is_none().then_some(Operation::ClearHomeDepot { card });
        [Operation::Update(Update::RegisterHouseholds { card, size, home_depot, is_existing: true })]
            .into_iter()
            .chain(clearing)
            .collect()
    }
}
