//! The storage thread: makes writes durable, and only then tells the core and the clients.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Instant;

use slotledger_crypto::Digest;
use slotledger_ledger::{CertifiedBlock, CommitteeChange, Ledger};
use slotledger_protocol::{BlockStore, Checkpoint};

use crate::NodeError;
use crate::error::FailureSender;
use crate::runtime::{Shared, get_unix_time, spawn_thread};
use crate::storage::{Checkpoints, Gap, Reader, SnapshotSchedule, StorageError, Writer, write_snapshot};
use crate::write_queue::{ChainStep, WriteBatch};

pub(crate) struct Persister {
    pub writer: Writer,
    pub snapshot_schedule: SnapshotSchedule,
    pub commit_log: Option<CommitLog>,
}

impl Persister {
    /// Writes batches until the queue closes or a write fails.
    pub fn persist_batches<'scope>(
        &mut self,
        shared: &'scope Shared,
        scope: &'scope Scope<'scope, '_>,
    ) -> Result<(), NodeError> {
        let mut snapshot_thread: Option<ScopedJoinHandle<()>> = None;
        let (mut checkpoint_thread, mut due_checkpoint) = (None::<ScopedJoinHandle<()>>, None);
        while let Some(mut batch) = shared.write_queue.take_batch() {
            due_checkpoint = batch.checkpoint.take().or(due_checkpoint);
            self.persist_batch(shared, batch)?;
            self.writer.run_due_checkpoint()?;
            if checkpoint_thread.as_ref().is_none_or(ScopedJoinHandle::is_finished)
                && let Some(state) = due_checkpoint.take()
            {
                let task = move || Ok(shared.checkpoints.write_state(&state)?);
                checkpoint_thread = spawn_thread(scope, "checkpoint", &shared.failures, task);
            }
            if snapshot_thread.as_ref().is_none_or(ScopedJoinHandle::is_finished)
                && self.snapshot_schedule.take_due_snapshot()
            {
                let ledger = shared.view.borrow().ledger.clone();
                let task = move || Ok(write_snapshot(&shared.config.data_dir, &ledger)?);
                snapshot_thread = spawn_thread(scope, "snapshot", &shared.failures, task);
            }
        }
        Ok(())
    }

    fn persist_batch(&mut self, shared: &Shared, batch: WriteBatch) -> Result<(), NodeError> {
        // The transaction that opens a gap is the commit point, so the state must be durable before it.
        for step in &batch.chain_steps {
            if let ChainStep::Install(installation) = step {
                shared.checkpoints.write_state(&installation.state)?;
            }
        }
        let start = Instant::now();
        self.writer.write_batch(&batch)?;
        shared.metrics.sync_duration.observe(start.elapsed().as_secs_f64());
        let mut new_gaps = Vec::new();
        for step in &batch.chain_steps {
            let (height, block_hash, state_root) = match step {
                ChainStep::Commit(commit) => {
                    let CertifiedBlock { block, block_hash, state_root, .. } = &commit.block;
                    self.snapshot_schedule.record_block(block);
                    shared.metrics.committed_entries.inc_by(block.count_entries() as u64);
                    tracing::debug!(height = block.height, entry_count = block.count_entries(), "block committed");
                    (block.height, *block_hash, *state_root)
                }
                ChainStep::Install(installation) => {
                    let gap = Gap::from(&**installation);
                    shared.checkpoints.set_base_height(gap.last_height);
                    self.snapshot_schedule.record_installation();
                    new_gaps.push(gap);
                    (gap.last_height, gap.block_hash, installation.state.ledger.state_root())
                }
            };
            if let Some(commit_log) = &mut self.commit_log {
                commit_log.append_line(height, &block_hash, &state_root)?;
            }
        }
        if let Some(write_id) = batch.last_write_id {
            shared.driver.confirm_sync(write_id);
        }
        // A batch with only votes changes nothing that a client can see, so it does not wake the HTTP thread.
        if batch.ledger.is_some() || batch.is_recovered || !batch.submissions.is_empty() {
            shared.view.send_modify(|view| {
                if let Some(ledger) = batch.ledger {
                    view.ledger = ledger.into();
                }
                view.gaps.extend(new_gaps);
                view.is_recovered |= batch.is_recovered;
                view.last_ticket = batch.submissions.last().map_or(view.last_ticket, |submission| submission.ticket);
            });
        }
        Ok(())
    }
}

/// The optional record of the time at which each block became durable.
pub(crate) struct CommitLog {
    path: PathBuf,
    file: File,
}

impl CommitLog {
    /// Opens the file and records the height from which the node starts.
    pub fn open(path: PathBuf, ledger: &Ledger) -> Result<Self, NodeError> {
        let mut commit_log = match File::options().create(true).append(true).open(&path) {
            Ok(file) => Self { path, file },
            Err(cause) => return Err(NodeError::CommitLog { path, cause }),
        };
        if ledger.height() > 0 {
            commit_log.append_line(ledger.height(), &ledger.block_hash(), &ledger.state_root())?;
        }
        Ok(commit_log)
    }

    fn append_line(&mut self, height: u64, block_hash: &Digest, state_root: &Digest) -> Result<(), NodeError> {
        let unix_us = get_unix_time().as_micros();
        let line = format!("{unix_us},{height},{},{}\n", hex::encode(block_hash), hex::encode(state_root));
        self.file.write_all(line.as_bytes()).map_err(|cause| NodeError::CommitLog { path: self.path.clone(), cause })
    }
}

/// Serves the core's reads of committed blocks and checkpoints. A failed read stops the node.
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
        self.report_if_failed(self.checkpoints.read_stream(height, range))?
    }

    fn get_committee_change(&self, height: u64) -> Option<CommitteeChange> {
        Some(self.report_if_failed(self.reader.get_committee_changes(height + 1..=u64::MAX, 1))?.pop()?.0)
    }
}
