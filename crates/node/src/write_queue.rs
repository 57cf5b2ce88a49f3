//! The writes that wait for the storage thread. All that accumulate during one sync share the next.

use parking_lot::{Condvar, Mutex};
use slotledger_core_api::{CertifiedState, Commit, Installation, Write, WriteId};
use slotledger_ledger::Ledger;

use crate::storage::Submission;

/// One advance of the node's height.
pub(crate) enum ChainStep {
    Commit(Box<Commit>),
    Install(Box<Installation>),
}

/// A change to the stored download of a checkpoint.
#[derive(Default)]
pub(crate) struct DownloadUpdate {
    /// Whether `bytes` replace the stored ones instead of following them.
    pub is_replacement: bool,
    pub bytes: Vec<u8>,
}

impl DownloadUpdate {
    fn append_update(&mut self, later: Self) {
        if later.is_replacement {
            *self = later;
        } else {
            self.bytes.extend(later.bytes);
        }
    }
}

/// The content of one transaction.
#[derive(Default)]
pub(crate) struct WriteBatch {
    /// New submissions, in ticket order. They are written before `chain_steps`, which may resolve them.
    pub submissions: Vec<Submission>,
    /// Consecutive blocks and installed checkpoints.
    pub chain_steps: Vec<ChainStep>,
    /// The state after the last of `chain_steps`.
    pub ledger: Option<Ledger>,
    /// The latest state among `chain_steps` that is due to become a checkpoint.
    pub checkpoint: Option<CertifiedState>,
    /// Blocks from an archive that belong in the history's gaps. Only `restore` sets them, and it bypasses the queue.
    pub missing_commits: Vec<Commit>,
    pub download: DownloadUpdate,
    /// The latest votes.
    pub voting_state: Option<Vec<u8>>,
    /// The last of the core's writes that the batch covers.
    pub last_write_id: Option<WriteId>,
    /// Whether the node has passed its recovery point once the batch is durable.
    pub is_recovered: bool,
}

impl WriteBatch {
    pub fn push_write(&mut self, id: WriteId, write: Write) {
        self.last_write_id = Some(id);
        match write {
            Write::VotingState(bytes) => self.voting_state = Some(bytes),
            Write::Commit(commit) => self.chain_steps.push(ChainStep::Commit(commit)),
            Write::Checkpoint(state) => self.checkpoint = Some(*state),
            Write::StartDownload(bytes) => self.download = DownloadUpdate { is_replacement: true, bytes },
            Write::ExtendDownload(bytes) => self.download.bytes.extend(bytes),
            Write::Install(installation) => {
                self.chain_steps.push(ChainStep::Install(installation));
                self.download = DownloadUpdate { is_replacement: true, bytes: Vec::new() };
            }
            // The driver has already queued the entry as part of its submission.
            Write::Pending(..) => {}
        }
    }

    pub fn advances_height(&self) -> bool {
        !self.chain_steps.is_empty()
    }

    fn is_empty(&self) -> bool {
        self.submissions.is_empty() && self.last_write_id.is_none() && !self.is_recovered
    }

    fn append_batch(&mut self, later: Self) {
        self.submissions.extend(later.submissions);
        self.chain_steps.extend(later.chain_steps);
        self.checkpoint = later.checkpoint.or(self.checkpoint.take());
        self.download.append_update(later.download);
        self.ledger = later.ledger.or(self.ledger.take());
        self.voting_state = later.voting_state.or(self.voting_state.take());
        self.last_write_id = later.last_write_id.or(self.last_write_id);
        self.is_recovered |= later.is_recovered;
    }
}

/// Hands batches to the storage thread without blocking the caller.
pub(crate) struct WriteQueue {
    /// `None` once the queue is closed.
    batch: Mutex<Option<WriteBatch>>,
    changed: Condvar,
}

impl WriteQueue {
    pub fn new() -> Self {
        Self { batch: Mutex::new(Some(WriteBatch::default())), changed: Condvar::new() }
    }

    pub fn push_submission(&self, submission: Submission) {
        self.push_batch(WriteBatch { submissions: vec![submission], ..WriteBatch::default() });
    }

    pub fn push_batch(&self, later: WriteBatch) {
        if !later.is_empty()
            && let Some(batch) = &mut *self.batch.lock()
        {
            batch.append_batch(later);
            self.changed.notify_one();
        }
    }

    /// Waits for writes and takes all of them. Returns `None` once the queue is closed.
    pub fn take_batch(&self) -> Option<WriteBatch> {
        let mut batch = self.batch.lock();
        self.changed.wait_while(&mut batch, |batch| batch.as_ref().is_some_and(WriteBatch::is_empty));
        batch.as_mut().map(std::mem::take)
    }

    /// Drops the waiting writes, as a power cut would. Nobody was told that they are durable.
    pub fn close_queue(&self) {
        *self.batch.lock() = None;
        self.changed.notify_one();
    }
}
