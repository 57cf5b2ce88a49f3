//! The execution of an authorized [`Bundle`].

use slotledger_crypto::Digest;

use super::Executor;
use crate::{
    AdminError, Bundle, Fingerprint, MAX_BUNDLE_OPERATIONS, Proposal,
    state::{BundleRecord, Decision, ScheduledBundle, ScheduledProposal},
};

impl Executor<'_> {
    /// Applies or schedules the operations of `bundle` with the next nonces. Fails, and uses one nonce, if officers read
    /// other labels than the catalog's or the first operation is rejected.
    pub(super) fn execute_bundle(
        &mut self,
        bundle: &Bundle,
        body_hash: Digest,
        publication_id: Option<Fingerprint>,
    ) -> Result<(), AdminError> {
        let (first_nonce, committee) = (self.globals.next_nonce, self.committee.clone());
        let proposals = bundle.to_proposals(first_nonce);
        let mut decision =
            Decision { nonce_count: 1, body_hash: Some(body_hash), publication_id, subjects: Vec::new() };
        let subjects = bundle.operations.iter().flat_map(|operation| self.list_subjects(operation)).collect();
        if let Err(error) = bundle.verify_labels(&self.catalog).and_then(|_| self.apply_or_schedule(&proposals[0])) {
            self.rejected_operation = Some((self.create_result(&proposals[0], Some(error.clone())), decision));
            return Err(error);
        }
        // The savepoint of the entry is given up here, so nothing may fail afterwards.
        let mut dropped_nonces = Vec::new();
        for proposal in &proposals[1..] {
            if let Err(error) = self.run_atomically(|executor| executor.apply_or_schedule(proposal)) {
                self.record_result(proposal, Some(error));
                dropped_nonces.push(proposal.nonce);
            }
        }
        (decision.nonce_count, decision.subjects) = (proposals.len() as u64, subjects);
        self.record_decision(&decision);
        self.transaction.put((self.height, self.entry_index as u32), &BundleRecord { first_nonce, dropped_nonces });
        let is_scheduled =
            self.transaction.get_size::<ScheduledProposal>((bundle.effective_height, first_nonce as u32)) > 0;
        if proposals.len() > 1 && is_scheduled && self.has_version_5_rules() {
            self.transaction
                .put(first_nonce, &ScheduledBundle { nonce_count: decision.nonce_count, is_dropped: false });
        }
        if proposals.len() > 1 {
            for (depot, public_key) in (0..).zip(committee.public_keys()) {
                let has_same_key = self.committee.public_keys()[usize::from(depot)] == *public_key;
                if !has_same_key || !self.committee.members().contains(depot) {
                    self.evicted_depots.insert(depot);
                }
            }
        }
        Ok(())
    }

    /// Applies the scheduled `proposal`, unless it belongs to a bundle whose first operation was dropped.
    pub(super) fn apply_due_proposal(&mut self, proposal: &Proposal) -> Result<(), AdminError> {
        if let Some((first_nonce, ScheduledBundle { is_dropped: true, .. })) =
            self.find_scheduled_bundle(proposal.nonce)
            && first_nonce != proposal.nonce
        {
            return Err(AdminError::Invalid(format!(
                "the proposal's first operation, with nonce {first_nonce}, was dropped"
            )));
        }
        let result = self.run_atomically(|executor| executor.apply_proposal(proposal));
        self.record_bundle_result(proposal.nonce, result.is_err());
        result
    }

    /// Returns the scheduled bundle that has the operation `nonce`, with its first nonce.
    pub(super) fn find_scheduled_bundle(&self, nonce: u64) -> Option<(u64, ScheduledBundle)> {
        let mut bundles =
            self.transaction.scan::<ScheduledBundle>(nonce.saturating_sub(MAX_BUNDLE_OPERATIONS as u64)..=nonce);
        bundles.find(|(first_nonce, bundle)| nonce < first_nonce + bundle.nonce_count)
    }

    /// Records the result of the scheduled operation `nonce`, if it is the first of several.
    pub(super) fn record_bundle_result(&mut self, nonce: u64, is_dropped: bool) {
        if let Some(bundle) = self.transaction.get(nonce) {
            self.transaction.put(nonce, &ScheduledBundle { is_dropped, ..bundle });
        }
    }

    /// Applies or schedules each of `proposals` that is valid in a state without stock and collections.
    pub(super) fn replay_proposals(&mut self, proposals: &[Proposal]) {
        for proposal in proposals {
            _ = self.run_atomically(|executor| executor.apply_or_schedule(proposal));
            self.globals.next_nonce = proposal.nonce + 1;
        }
    }
}
