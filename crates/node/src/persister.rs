//! The storage thread: makes writes durable, and only then tells the core and the clients.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Instant;

use slotledger_crypto::Digest;
use slotledger_ledger::{CertifiedBlock, Ledger};
use slotledger_protocol::BlockStore;

use crate::NodeError;
use crate::error::FailureSender;
use crate::runtime::{Shared, get_unix_time, spawn_thread};
use crate::storage::{Reader, SnapshotSchedule, Writer, write_snapshot};
use crate::write_queue::WriteBatch;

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
        while let Some(batch) = shared.write_queue.take_batch() {
            self.persist_batch(shared, batch)?;
            self.writer.run_due_checkpoint()?;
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
        let start = Instant::now();
        self.writer.write_batch(&batch)?;
        shared.metrics.sync_duration.observe(start.elapsed().as_secs_f64());
        for commit in &batch.commits {
            let CertifiedBlock { block, block_hash, state_root, .. } = &commit.block;
            if let Some(commit_log) = &mut self.commit_log {
                commit_log.append_line(block.height, block_hash, state_root)?;
            }
            self.snapshot_schedule.record_block(block);
            shared.metrics.committed_entries.inc_by(block.count_entries() as u64);
            tracing::debug!(height = block.height, entry_count = block.count_entries(), "block committed");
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

/// Serves the core's reads of committed blocks. A failed read stops the node.
pub(crate) struct CoreBlockStore {
    pub reader: Reader,
    pub failures: FailureSender,
}

impl BlockStore for CoreBlockStore {
    fn get_block(&self, height: u64) -> Option<CertifiedBlock> {
        let result = self.reader.get_block(height).map_err(|error| self.failures.report_failure(error));
        Some(result.ok()??.block)
    }
}
