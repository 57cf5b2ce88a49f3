//! Predicts the result of a proposal that no officer has signed yet.

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, SecretKey, Signature};

use crate::{
    AdminError, Bundle, FalseEnvelopes, Labels, Ledger, Officers, Proposal, rules::Executor, state::ScheduledProposal,
};

impl Ledger {
    /// Returns why one of `proposals` would be rejected if `depot` submitted them now as a [`Bundle`] with enough
    /// signatures, or would be dropped when it is due. Their first nonce is not checked.
    pub fn predict_proposals(&self, depot: NodeIndex, proposals: &[Proposal]) -> Result<(), AdminError> {
        let officers: Officers = self.state.get(()).unwrap_or_default();
        let signers = NodeSet::full(officers.public_keys.len());
        let aggregate = Aggregate { signers, signature: Signature([0; Signature::BYTES]) };
        Bundle::from_proposals(proposals, &Labels::default())?.to_signed_requests(aggregate)?;

        let create_executor = || {
            let mut executor = self.create_executor();
            executor.start_version_4_rules();
            executor.start_batch(depot);
            executor
        };
        let mut executor = create_executor();
        try_each(proposals, |proposal| executor.apply_or_schedule(proposal))?;
        let id = (proposals[0].effective_height, proposals[0].nonce as u32);
        if executor.transaction.get::<ScheduledProposal>(id).is_none() {
            return Ok(());
        }
        // Nobody knows whether a height or a date comes first, so a proposal must fail in both orders.
        let predict_due_result = |follows_other_kind| create_executor().apply_when_due(proposals, follows_other_kind);
        predict_due_result(false).or_else(|error| predict_due_result(true).or(Err(error)))
    }

    /// Fails if the holder of `secret_key` finds false envelopes in one of `proposals`. It skips a rotation that is not
    /// sealed to the committee which the present one would become.
    pub fn check_envelopes(&self, proposals: &[Proposal], secret_key: &SecretKey) -> Result<(), FalseEnvelopes> {
        let mut committee = self.committee().clone();
        for Proposal { operation, .. } in proposals {
            if let Some(rotation) = operation.rotation()
                && let Ok(next_committee) = operation.derive_committee(&committee)
                && rotation.validate(&next_committee, self.rule_version()).is_ok()
            {
                rotation.open(&next_committee, secret_key).transpose()?;
                committee = next_committee;
            }
        }
        Ok(())
    }
}

/// Calls `apply` on each of `proposals` until one fails. If there are several, the error names that one.
fn try_each(
    proposals: &[Proposal],
    mut apply: impl FnMut(&Proposal) -> Result<(), AdminError>,
) -> Result<(), AdminError> {
    proposals.iter().try_for_each(|proposal| match apply(proposal) {
        Err(error) if proposals.len() > 1 => {
            Err(AdminError::Invalid(format!("{}: {error}", proposal.operation.name())))
        }
        result => result,
    })
}

impl Executor<'_> {
    /// Applies `proposals` after the operations that are scheduled before them. With `follows_other_kind`, those include
    /// all that have a height while these have a date, or the reverse.
    fn apply_when_due(&mut self, proposals: &[Proposal], follows_other_kind: bool) -> Result<(), AdminError> {
        let proposal = &proposals[0];
        let is_earlier = |other: &Proposal| {
            let is_same_kind = other.get_effective_date().is_some() == proposal.get_effective_date().is_some();
            if is_same_kind { other.effective_height <= proposal.effective_height } else { follows_other_kind }
        };
        let scheduled = self.transaction.scan((0, 0)..=(u64::MAX, u32::MAX)).map(|(_, ScheduledProposal(it))| it);
        let earlier_proposals = Vec::from_iter(scheduled.filter(is_earlier));
        let mut apply_due_proposal = |due_proposal: &Proposal| {
            self.globals.date = self.globals.date.max(due_proposal.get_effective_date().unwrap_or_default());
            self.run_atomically(|executor| executor.apply_proposal(due_proposal))
        };
        earlier_proposals.iter().for_each(|proposal| _ = apply_due_proposal(proposal));
        try_each(proposals, apply_due_proposal)
    }
}
