//! A node's simulated disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use slotledger_ledger::{CertifiedBlock, EncodedEntry};
use slotledger_protocol::{BlockStore, Ticket, Write, WriteId};
use slotledger_scenario::Commit;

/// The duration of a sync.
pub const SYNC_US: i64 = 10_000;

/// The synced blocks, from height 1. The core reads them through a clone.
#[derive(Clone, Default)]
pub struct BlockLog(Arc<Mutex<Vec<Arc<CertifiedBlock>>>>);

impl BlockLog {
    pub fn lock(&self) -> MutexGuard<'_, Vec<Arc<CertifiedBlock>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl BlockStore for BlockLog {
    fn get_block(&self, height: u64) -> Option<CertifiedBlock> {
        self.lock().get(height.checked_sub(1)? as usize).map(|block| CertifiedBlock::clone(block))
    }
}

/// What survives a power cut.
#[derive(Default)]
pub struct Disk {
    pub blocks: BlockLog,
    pub voting_state: Option<Vec<u8>>,
    /// The accepted entries that are not committed, in submission order.
    pub pending_entries: VecDeque<(Ticket, EncodedEntry)>,
    /// Where each accepted entry was committed.
    pub results: BTreeMap<Ticket, Commit>,
    /// This depot's committed entries that no ticket on this disk explains, each with its latest height.
    pub orphan_heights: BTreeMap<EncodedEntry, u64>,
}

impl Disk {
    /// Returns a copy that later writes do not affect.
    pub fn take_snapshot(&self) -> Self {
        Self {
            blocks: BlockLog(Arc::new(Mutex::new(self.blocks.lock().clone()))),
            voting_state: self.voting_state.clone(),
            pending_entries: self.pending_entries.clone(),
            results: self.results.clone(),
            orphan_heights: self.orphan_heights.clone(),
        }
    }

    pub fn is_pending(&self, ticket: Ticket) -> bool {
        self.pending_entries.iter().any(|(pending_ticket, _)| *pending_ticket == ticket)
    }
}

/// The writes that a power cut would drop. A sync covers the writes that were queued when it started.
#[derive(Default)]
pub struct WriteBuffer {
    writes: VecDeque<(WriteId, Write)>,
    /// When the running sync ends, and how many writes it covers.
    running_sync: Option<(i64, usize)>,
}

impl WriteBuffer {
    pub fn push(&mut self, id: WriteId, write: Write) {
        self.writes.push_back((id, write));
    }

    /// Returns the identifier of the last write that is not synced yet.
    pub fn get_last_id(&self) -> Option<WriteId> {
        self.writes.back().map(|(id, _)| *id)
    }

    /// Starts a sync if one is needed and none runs, and returns when it ends.
    pub fn start_sync(&mut self, now_us: i64) -> Option<i64> {
        if self.writes.is_empty() || self.running_sync.is_some() {
            return None;
        }
        self.running_sync = Some((now_us + SYNC_US, self.writes.len()));
        Some(now_us + SYNC_US)
    }

    /// Returns the writes of the sync that has ended by `now_us`, if any.
    pub fn finish_sync(&mut self, now_us: i64) -> Vec<(WriteId, Write)> {
        let finished_sync = self.running_sync.take_if(|(end_us, _)| *end_us <= now_us);
        self.writes.drain(..finished_sync.map_or(0, |(_, write_count)| write_count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_during_a_sync_waits_for_the_next_one() {
        let get_ids = |writes: Vec<(WriteId, Write)>| writes.into_iter().map(|(id, _)| id).collect::<Vec<_>>();
        let mut buffer = WriteBuffer::default();
        buffer.push(1, Write::VotingState(vec![1]));
        assert_eq!(buffer.start_sync(0), Some(10_000));
        buffer.push(2, Write::VotingState(vec![2]));
        assert_eq!(buffer.start_sync(4_000), None);
        assert!(buffer.finish_sync(9_999).is_empty());
        assert_eq!(get_ids(buffer.finish_sync(10_000)), [1]);
        assert_eq!(buffer.start_sync(10_000), Some(20_000));
        assert_eq!(get_ids(buffer.finish_sync(20_000)), [2]);
    }
}
