//! Takes back the operations that a wrong date applied early.

use std::collections::BTreeSet;

use super::{
    Executor,
    authorization::{MAX_SCHEDULED_OPERATIONS, RETAINED_RESULT_COUNT},
};
use crate::{
    AdminError, Date, OperationResult, Proposal,
    state::{AppliedProposal, ReleasedProposalCount, ScheduledProposal},
};

impl Executor<'_> {
    /// Applies the operation of `proposal`. If it has an effective date, also records the values that it replaces.
    pub(super) fn apply_proposal(&mut self, proposal: &Proposal) -> Result<(), AdminError> {
        let (operation, id) = (&proposal.operation, (proposal.effective_height, proposal.nonce as u32));
        let ReleasedProposalCount(released_count) = self.transaction.get(()).unwrap_or_default();
        let settings = if self.has_version_3_rules() { self.list_settings(operation) } else { Vec::new() };
        let is_dated = proposal.get_effective_date().is_some();
        let get_value = |setting: &_| Some((Clone::clone(setting), self.describe_setting(setting)?));
        let old_values = Vec::from_iter(settings.iter().filter(|_| is_dated).filter_map(get_value));
        if proposal.nonce < released_count {
            self.apply_released_operation(operation)?;
        } else {
            self.apply_operation(operation)?;
        }
        if settings.is_empty() {
            return Ok(());
        }
        // What this operation has set stands, even if one with a later effective date is taken back.
        let settings = BTreeSet::from_iter(settings);
        for (other_id, mut record) in Vec::from_iter(self.scan_applied_proposals(proposal.effective_height + 1)) {
            record.old_values.retain(|(setting, _)| !settings.contains(setting));
            self.transaction.put(other_id, &record);
        }
        if !old_values.is_empty() {
            self.transaction.put(id, &AppliedProposal { proposal: proposal.clone(), old_values });
            let ids = Vec::from_iter(self.scan_applied_proposals(0).map(|(id, _)| id));
            for &id in ids.iter().rev().skip(MAX_SCHEDULED_OPERATIONS) {
                self.transaction.delete::<AppliedProposal>(id);
            }
        }
        Ok(())
    }

    /// Takes back and schedules again each operation whose effective date is after `date`. One stays applied if officers
    /// have since set all that it names, or if it set a period and the collections of the former one are incomplete.
    pub(super) fn reschedule_dated_operations(&mut self, date: Date) {
        let first_height = Proposal::encode_effective_date(date) + 1;
        for (id, record) in Vec::from_iter(self.scan_applied_proposals(first_height)).into_iter().rev() {
            self.transaction.delete::<AppliedProposal>(id);
            let AppliedProposal { proposal, old_values } = record;
            // An operation that fails here writes nothing.
            let result = old_values.iter().try_for_each(|(setting, operation)| {
                let is_unchanged = self.describe_setting(setting).as_ref() == Some(operation);
                if is_unchanged { Ok(()) } else { self.restore_setting(setting, operation.clone()) }
            });
            if old_values.is_empty() || result.is_err() {
                continue;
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
}
