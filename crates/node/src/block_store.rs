//! Serves the core's reads of committed blocks and checkpoints. A failed read of a block stops the node.

use std::ops::Range;
use std::sync::Arc;

use slotledger_core_api::{BlockStore, Checkpoint};
use slotledger_ledger::{CertifiedBlock, CommitteeChange};

use crate::error::FailureSender;
use crate::storage::{Checkpoints, Reader, StorageError};

pub(crate) struct CoreBlockStore {
    pub reader: Reader,
    pub checkpoints: Arc<Checkpoints>,
    pub failures: FailureSender,
}

impl CoreBlockStore {
    fn report_if_failed<T>(&self, result: Result<T, StorageError>) -> Option<T> {
        result.map_err(|error| self.failures.report_failure(error)).ok()
    }
}

impl BlockStore for CoreBlockStore {
    fn get_block(&self, height: u64) -> Option<CertifiedBlock> {
        Some(self.report_if_failed(self.reader.get_block(height))??.block)
    }

    fn get_checkpoints(&self) -> Vec<Checkpoint> {
        self.checkpoints.list_latest()
    }

    fn read_state_stream(&self, height: u64, range: Range<usize>) -> Option<Vec<u8>> {
        self.checkpoints.read_stream(height, range)
    }

    fn get_committee_change(&self, height: u64) -> Option<CommitteeChange> {
        Some(self.report_if_failed(self.reader.get_committee_changes(height + 1..=u64::MAX, 1))?.pop()?.0)
    }
}
