//! Authorization and scheduling of administrative operations.

use slotledger_crypto::Aggregate;

use super::Executor;
use crate::{
    AdminError, Bundle, Date, Operation, OperationResult, Proposal,
    admin::{AdminMessage, KIND_OVERTAKING},
    state::{Decision, DroppedUndoing, FragmentRecord, ScheduledProposal},
};

pub(super) const MAX_SCHEDULED_OPERATIONS: usize = 64;
pub(super) const RETAINED_RESULT_COUNT: u64 = 256;

impl Executor<'_> {
    /// Returns the next nonce, the scheduled proposals and the latest results, as the block's first operation meets them.
    pub fn list_operations(mut self) -> (u64, Vec<Proposal>, Vec<OperationResult>) {
        self.start_version_4_rules();
        let scheduled = self.transaction.scan((0, 0)..=(u64::MAX, u32::MAX)).map(|(_, ScheduledProposal(it))| it);
        let mut results = Vec::from_iter(self.transaction.scan::<OperationResult>(0..=u64::MAX).map(|(_, it)| it));
        results.sort_by_key(|result| result.nonce);
        (self.globals.next_nonce, scheduled.collect(), results)
    }

    /// Applies the operations that take effect at the next height, or have waited beyond theirs.
    pub fn apply_scheduled_operations(&mut self) {
        self.apply_due_operations(if self.has_version_5_rules() { 0 } else { self.height + 1 }, self.height + 1);
    }

    /// Applies the operations whose effective date the ledger has reached.
    pub fn apply_dated_operations(&mut self) {
        let [first_height, last_height] = [Date::default(), self.globals.date].map(Proposal::encode_effective_date);
        self.apply_due_operations(first_height, last_height);
    }

    fn apply_due_operations(&mut self, first_height: u64, last_height: u64) {
        let due_ids = (first_height, 0)..=(last_height, u32::MAX);
        let mut waiting_nonces = Vec::new();
        let find_first_due = |executor: &Self, waiting_nonces: &[u64]| {
            let mut proposals = executor.transaction.scan::<ScheduledProposal>(due_ids.clone());
            proposals.find(|(_, ScheduledProposal(proposal))| !waiting_nonces.contains(&proposal.nonce))
        };
        while let Some((id, ScheduledProposal(proposal))) = find_first_due(self, &waiting_nonces) {
            // A link key is sealed to the committee that the earlier changes leave.
            let follows_waiting_one = waiting_nonces.iter().any(|&nonce| {
                proposal.operation.rotation().is_some()
                    || self
                        .find_scheduled_bundle(proposal.nonce)
                        .is_some_and(|(first_nonce, _)| (first_nonce..proposal.nonce).contains(&nonce))
            });
            if follows_waiting_one || self.await_running_quorum(&proposal) {
                waiting_nonces.push(proposal.nonce);
                continue;
            }
            self.delete_scheduled_proposal(id);
            let result = self.apply_due_proposal(&proposal);
            self.record_result(&proposal, result.clone().err());
            if result.is_err() {
                self.record_dropped_proposal(proposal);
            }
        }
    }

    pub(super) fn cancel_operation(&mut self, nonce: u64, effective_height: u64) -> Result<(), AdminError> {
        let id = (effective_height, nonce as u32);
        let record = self.transaction.get(id).filter(|ScheduledProposal(proposal)| proposal.nonce == nonce);
        let ScheduledProposal(proposal) = record.ok_or_else(|| {
            AdminError::Invalid(format!("no operation with nonce {nonce} is scheduled for height {effective_height}"))
        })?;
        self.delete_scheduled_proposal(id);
        self.record_result(&proposal, Some(AdminError::Cancelled));
        Ok(())
    }

    pub fn execute_message(&mut self, bytes: &[u8]) -> Result<(), AdminError> {
        if let Some(proposals) = self.replayed_proposals.take() {
            self.replay_proposals(&proposals);
            return Ok(());
        }
        match AdminMessage::decode(bytes)? {
            _ if bytes.starts_with(&[KIND_OVERTAKING]) && !self.has_version_5_rules() => Err(AdminError::Malformed),
            AdminMessage::SignedProposal { aggregate, body } => {
                self.verify_officers(&Proposal::create_message(&self.chain_id, body), &aggregate)?;
                self.execute_proposal(Proposal::from_body(body)?)
            }
            _ if self.has_frozen_rules() => Err(AdminError::Malformed),
            AdminMessage::SignedBundle { aggregate, body } => {
                self.verify_officers(&Bundle::create_message(&self.chain_id, body), &aggregate)?;
                let bundle = Bundle::from_body(body)?;
                self.check_rule_version(&bundle)?;
                self.check_nonce(bundle.nonce)?;
                self.execute_bundle(&bundle, blake3::hash(body).into(), None)
            }
            AdminMessage::Publication { tag, body } => self.publish_body(tag, body),
            AdminMessage::Approval(approval) => self.approve_publication(&approval),
            AdminMessage::Readiness(depots) => self.record_readiness(depots),
            AdminMessage::Withdrawal { tag } => self.withdraw_publication(tag),
        }
    }

    fn verify_officers(&self, message: &[u8], aggregate: &Aggregate) -> Result<(), AdminError> {
        self.get_officers().verify_aggregate(self.scheme, message, aggregate)
    }

    /// The software of the block's rule version cannot decode a later version's operation.
    pub(super) fn check_rule_version(&self, bundle: &Bundle) -> Result<(), AdminError> {
        let is_known =
            bundle.operations.iter().all(|operation| operation.get_rule_version() <= self.parent.rule_version);
        is_known.then_some(()).ok_or(AdminError::Malformed)
    }

    fn check_nonce(&self, actual: u64) -> Result<(), AdminError> {
        let expected = self.globals.next_nonce;
        (actual == expected).then_some(()).ok_or(AdminError::WrongNonce { expected, actual })
    }

    fn execute_proposal(&mut self, proposal: Proposal) -> Result<(), AdminError> {
        // The software of earlier versions cannot decode it.
        if proposal.operation.get_rule_version() > self.parent.rule_version.max(2) {
            return Err(AdminError::Malformed);
        }
        self.check_nonce(proposal.nonce)?;
        if self.has_legacy_rules() && !proposal.operation.is_legacy() {
            return Err(AdminError::NewerRulesRequired);
        }
        let (decision, subjects) =
            (Decision { nonce_count: 1, ..Decision::default() }, self.list_subjects(&proposal.operation));
        if let Err(error) = self.apply_or_schedule(&proposal) {
            self.rejected_operation =
                self.has_version_3_rules().then(|| (self.create_result(&proposal, Some(error.clone())), decision));
            return Err(error);
        }
        self.record_decision(&Decision { subjects, ..decision });
        Ok(())
    }

    /// A rejected operation uses its nonce too. Its signatures are in the block, so any depot could submit it again.
    pub fn consume_rejected_nonce(&mut self) {
        if let Some((result, decision)) = self.rejected_operation.take() {
            self.put_result(&result);
            self.record_decision(&decision);
        }
    }

    pub fn apply_or_schedule(&mut self, proposal: &Proposal) -> Result<(), AdminError> {
        let is_date_reached =
            !self.has_legacy_rules() && proposal.get_effective_date().is_some_and(|date| date <= self.globals.date);
        if !self.has_version_4_rules() {
            self.check_never_rejected(proposal)?;
        }
        proposal.operation.rotation().map_or(Ok(()), |it| it.check_verifiable(self.parent.rule_version))?;
        if proposal.effective_height <= self.height || is_date_reached {
            self.apply_proposal(proposal)?;
            self.record_result(proposal, None);
        } else if let Operation::UndoEntries { .. } = proposal.operation {
            // The entries would leave the undo log meanwhile.
            return Err(AdminError::Invalid("undo_depots by an entry number cannot be scheduled".to_owned()));
        } else if proposal.operation.is_stock_move() {
            // Every movement belongs to an entry.
            return Err(AdminError::Invalid("move_stock cannot be scheduled".to_owned()));
        } else {
            let scheduled_count = self.transaction.scan::<ScheduledProposal>((0, 0)..=(u64::MAX, u32::MAX)).count();
            if scheduled_count >= MAX_SCHEDULED_OPERATIONS {
                return Err(AdminError::Invalid(format!(
                    "{MAX_SCHEDULED_OPERATIONS} operations are already scheduled"
                )));
            }
            let id = (proposal.effective_height, proposal.nonce as u32);
            self.transaction.put(id, &ScheduledProposal(proposal.clone()));
            if let Some(basis) = self.find_assumed_basis(&proposal.operation).filter(|_| self.has_version_5_rules()) {
                self.transaction.put(proposal.nonce, &basis);
            }
        }
        Ok(())
    }

    pub fn delete_fragments(&mut self, stored_count: u8) {
        (0..stored_count).for_each(|index| self.transaction.delete::<FragmentRecord>((self.depot, index)));
    }

    pub(super) fn record_result(&mut self, proposal: &Proposal, error: Option<AdminError>) {
        if self.has_version_5_rules() && matches!(proposal.operation, Operation::UndoDepots { .. }) {
            match error {
                Some(_) => _ = self.transaction.put(proposal.nonce, &DroppedUndoing),
                None => self.transaction.delete::<DroppedUndoing>(proposal.nonce),
            }
        }
        self.put_result(&self.create_result(proposal, error));
    }

    /// Overwrites an older result. If that is of a dropped `undo_depots`, an earlier rule version has left no other record.
    fn put_result(&mut self, result: &OperationResult) {
        let id = result.nonce % RETAINED_RESULT_COUNT;
        if self.has_version_5_rules()
            && let Some(OperationResult { nonce, operation, error: Some(_), .. }) = self.transaction.get(id)
            && nonce != result.nonce
            && operation == "undo_depots"
        {
            self.transaction.put(nonce, &DroppedUndoing);
        }
        self.transaction.put(id, result);
    }

    pub(super) fn create_result(&self, proposal: &Proposal, error: Option<AdminError>) -> OperationResult {
        let (nonce, operation) = (proposal.nonce, proposal.operation.name().to_owned());
        let error = error.map(|error| error.to_string());
        OperationResult { nonce, operation, height: self.height, error }
    }
}
