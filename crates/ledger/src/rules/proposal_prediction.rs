//! Predicts the result of a proposal that no officer has signed yet.

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};

use super::Executor;
use crate::{AdminError, Ledger, Officers, Proposal, SignedProposal, state::ScheduledProposal};

impl Ledger {
    /// Returns why `proposal` would be rejected if `depot` submitted it now with enough signatures, or would be dropped
    /// when it is due. Its nonce is not checked.
    pub fn predict_proposal(&self, depot: NodeIndex, proposal: &Proposal) -> Result<(), AdminError> {
        let officers: Officers = self.state.get(()).unwrap_or_default();
        let signers = NodeSet::full(officers.public_keys.len());
        let aggregate = Aggregate { signers, signature: Signature([0; Signature::BYTES]) };
        SignedProposal { proposal: proposal.clone(), aggregate }.to_requests()?;

        let mut executor = self.create_executor();
        executor.start_version_4_rules();
        executor.start_batch(depot);
        executor.apply_or_schedule(proposal)?;
        if executor.transaction.get::<ScheduledProposal>((proposal.effective_height, proposal.nonce as u32)).is_none() {
            return Ok(());
        }
        // Nobody knows whether a height or a date comes first, so the proposal must fail in both orders.
        let predict_due_result = |follows_other_kind| {
            let mut executor = self.create_executor();
            executor.start_version_4_rules();
            executor.start_batch(depot);
            executor.apply_when_due(proposal, follows_other_kind)
        };
        predict_due_result(false).or_else(|error| predict_due_result(true).or(Err(error)))
    }
}

impl Executor<'_> {
    /// Applies `proposal` after the operations that are scheduled before it. If it `follows_other_kind`, those include all
    /// that have a height while it has a date, or the reverse.
    fn apply_when_due(&mut self, proposal: &Proposal, follows_other_kind: bool) -> Result<(), AdminError> {
        let is_earlier = |other: &Proposal| {
            let is_same_kind = other.get_effective_date().is_some() == proposal.get_effective_date().is_some();
            if is_same_kind { other.effective_height <= proposal.effective_height } else { follows_other_kind }
        };
        let scheduled = self.transaction.scan((0, 0)..=(u64::MAX, u32::MAX)).map(|(_, ScheduledProposal(it))| it);
        let mut result = Ok(());
        for due_proposal in Vec::from_iter(scheduled.filter(is_earlier)).iter().chain([proposal]) {
            self.globals.date = self.globals.date.max(due_proposal.get_effective_date().unwrap_or_default());
            result = self.run_atomically(|executor| executor.apply_proposal(due_proposal));
        }
        result
    }
}
