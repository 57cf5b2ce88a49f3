//! The state snapshot, which bounds the replay at startup. It is a cache, which the other files can rebuild.
//!
//! It is a file beside the database, so that writing megabytes of state never delays the sync of a vote.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Block, Genesis, Ledger};

use super::error::StorageError;
use super::files::replace_file;
use super::reader::Reader;

const SNAPSHOT_FILE: &str = "state.snapshot";
/// The replay work after which a snapshot is due, in entries.
const SNAPSHOT_INTERVAL_ENTRIES: usize = 30_000;
/// Staggers the snapshots of nodes that share a disk.
const STAGGER_ENTRIES_PER_DEPOT: usize = 20;
/// The work of reading and hashing one block, in entries.
const BLOCK_OVERHEAD_ENTRIES: usize = 1;

/// Counts the work that a restart would have to replay.
pub(crate) struct SnapshotSchedule {
    interval_entries: usize,
    replay_entries: usize,
}

impl SnapshotSchedule {
    pub(super) fn new(depot: NodeIndex) -> Self {
        let interval_entries = SNAPSHOT_INTERVAL_ENTRIES + usize::from(depot) * STAGGER_ENTRIES_PER_DEPOT;
        Self { interval_entries, replay_entries: 0 }
    }

    pub fn record_block(&mut self, block: &Block) {
        self.replay_entries += BLOCK_OVERHEAD_ENTRIES + block.count_entries();
    }

    /// Makes a snapshot due, since a restart would otherwise decode a checkpoint.
    pub fn record_installation(&mut self) {
        self.replay_entries = self.interval_entries;
    }

    /// Returns whether a snapshot is due and, if so, starts the next interval.
    pub fn take_due_snapshot(&mut self) -> bool {
        let is_due = self.replay_entries >= self.interval_entries;
        if is_due {
            self.replay_entries = 0;
        }
        is_due
    }
}

/// Replaces the snapshot atomically. `ledger`'s last block must be durable.
pub(crate) fn write_snapshot(directory: &Path, ledger: &Ledger) -> Result<(), StorageError> {
    replace_file(directory, SNAPSHOT_FILE, |output| ledger.write_snapshot(output))?;
    tracing::info!(height = ledger.height(), "snapshot written");
    Ok(())
}

/// Returns the snapshot, unless it is absent, damaged or not the state after a block in the database.
pub(super) fn read_snapshot(
    directory: &Path,
    reader: &Reader,
    genesis: &Genesis,
) -> Result<Option<Ledger>, StorageError> {
    let result = match fs::File::open(directory.join(SNAPSHOT_FILE)) {
        Ok(file) => Ledger::read_snapshot(genesis, file).map_err(|error| error.to_string()),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) => Err(error.to_string()),
    };
    let cause = match result {
        Ok(ledger) if reader.get_block_hash(ledger.height())? == Some(ledger.block_hash()) => return Ok(Some(ledger)),
        Ok(ledger) => format!("the database does not have its block {}", ledger.height()),
        Err(cause) => cause,
    };
    tracing::warn!(cause, "ignoring {SNAPSHOT_FILE}; rebuilding the state from the blocks");
    Ok(None)
}
