//! Reassembly, authorization and scheduling of administrative operations.

use super::Executor;
use crate::{
    AdminError, Fragment, Officers, OperationResult, Proposal, SignedProposal,
    state::{FragmentRecord, ScheduledOperation},
};

const MAX_SCHEDULED_OPERATIONS: usize = 64;
const RETAINED_RESULT_COUNT: u64 = 256;

impl Executor<'_> {
    pub(super) fn execute_fragment(&mut self, fragment: Fragment) -> Result<(), AdminError> {
        let Fragment { index, last_index, data } = fragment;
        let expected_fragment = self.depot_record.expected_fragment;
        if index > 0 && expected_fragment != Some((index, last_index)) {
            return Err(AdminError::UnexpectedFragment(index));
        }
        let mut bytes = Vec::new();
        if index == 0 || index == last_index {
            for stored_index in 0..expected_fragment.map_or(0, |(expected_index, _)| expected_index) {
                if index > 0 {
                    let record = self.transaction.get::<FragmentRecord>((self.depot, stored_index));
                    bytes.extend(record.expect("every fragment below the expected index is stored").0);
                }
                self.transaction.delete::<FragmentRecord>((self.depot, stored_index));
            }
        }
        if index < last_index {
            self.transaction.put((self.depot, index), &FragmentRecord(data));
            self.depot_record.expected_fragment = Some((index + 1, last_index));
            return Ok(());
        }
        bytes.extend(data);
        self.execute_proposal(&bytes)?;
        self.depot_record.expected_fragment = None;
        Ok(())
    }

    /// Applies the operations that take effect at the next height.
    pub(super) fn apply_scheduled_operations(&mut self) {
        let next_height = self.height + 1;
        let get_first_due =
            |executor: &Self| executor.transaction.scan((next_height, 0)..=(next_height, u64::MAX)).next();
        while let Some((id @ (_, nonce), ScheduledOperation(operation))) = get_first_due(self) {
            self.transaction.delete::<ScheduledOperation>(id);
            let result = self.run_atomically(|executor| executor.apply_operation(&operation));
            self.record_result(nonce, operation.name(), result.err());
        }
    }

    pub(super) fn cancel_operation(&mut self, nonce: u64, effective_height: u64) -> Result<(), AdminError> {
        let ScheduledOperation(operation) = self.transaction.get((effective_height, nonce)).ok_or_else(|| {
            AdminError::Invalid(format!("no operation with nonce {nonce} is scheduled for height {effective_height}"))
        })?;
        self.transaction.delete::<ScheduledOperation>((effective_height, nonce));
        self.record_result(nonce, operation.name(), Some(AdminError::Cancelled));
        Ok(())
    }

    fn execute_proposal(&mut self, bytes: &[u8]) -> Result<(), AdminError> {
        // Decoding keys and verifying a signature take milliseconds, so a depot gets one failure per block.
        if std::mem::replace(&mut self.has_failed_authorization, true) {
            return Err(AdminError::EarlierFailure);
        }
        let signed_proposal = SignedProposal::decode_authorized(bytes, |aggregate, body| {
            let officers: Officers = self.transaction.get(()).unwrap_or_default();
            officers.verify_aggregate(self.scheme, &Proposal::create_message(&self.chain_id, body), aggregate)
        })?;
        let Proposal { nonce, effective_height, operation } = signed_proposal.proposal;
        if nonce != self.globals.next_nonce {
            return Err(AdminError::WrongNonce { expected: self.globals.next_nonce, actual: nonce });
        }
        if effective_height <= self.height {
            self.apply_operation(&operation)?;
            self.record_result(nonce, operation.name(), None);
        } else {
            let scheduled_count = self.transaction.scan::<ScheduledOperation>((0, 0)..=(u64::MAX, u64::MAX)).count();
            if scheduled_count >= MAX_SCHEDULED_OPERATIONS {
                return Err(AdminError::Invalid(format!(
                    "{MAX_SCHEDULED_OPERATIONS} operations are already scheduled"
                )));
            }
            self.transaction.put((effective_height, nonce), &ScheduledOperation(operation));
        }
        self.globals.next_nonce += 1;
        self.has_failed_authorization = false;
        Ok(())
    }

    fn record_result(&mut self, nonce: u64, operation: &str, error: Option<AdminError>) {
        let error = error.map(|error| error.to_string());
        let result = OperationResult { nonce, operation: operation.to_owned(), height: self.height, error };
        self.transaction.put(nonce % RETAINED_RESULT_COUNT, &result);
    }
}
