//! A node's simulated disk.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use slotledger_core_api::{BlockStore, Checkpoint, RETAINED_CHECKPOINT_COUNT, Ticket, Write, WriteId};
use slotledger_ledger::{CertifiedBlock, CommitProof, CommitteeChange, EncodedEntry, Ledger};
use slotledger_scenario::Reply;

/// The synced blocks and checkpoints.
#[derive(Clone, Default)]
pub struct Chain {
    /// The blocks from before the run, from height 1. All disks share them.
    pub history: Arc<Vec<CertifiedBlock>>,
    pub blocks: BTreeMap<u64, Arc<CertifiedBlock>>,
    /// The latest checkpoints with their state streams, by ascending height.
    pub checkpoints: Vec<(Checkpoint, Arc<Vec<u8>>)>,
}

impl Chain {
    pub fn get_block(&self, height: u64) -> Option<&CertifiedBlock> {
        self.history.get(height.checked_sub(1)? as usize).or_else(|| self.blocks.get(&height).map(Arc::as_ref))
    }

    /// Iterates over the blocks from `first_height` up to the first missing one.
    pub fn iter_blocks(&self, first_height: u64) -> impl Iterator<Item = &CertifiedBlock> {
        (first_height..).map_while(|height| self.get_block(height))
    }

    pub fn add_checkpoint(&mut self, proof: CommitProof, stream: Arc<Vec<u8>>) {
        let checkpoint = Checkpoint::new(proof, stream.len(), |height| self.get_block(height).cloned());
        self.checkpoints.push((checkpoint, stream));
        self.checkpoints.drain(..self.checkpoints.len().saturating_sub(RETAINED_CHECKPOINT_COUNT));
    }
}

/// A disk's [`Chain`]. The core reads it through a clone.
#[derive(Clone, Default)]
pub struct SharedChain(Arc<Mutex<Chain>>);

impl SharedChain {
    pub fn lock(&self) -> MutexGuard<'_, Chain> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl BlockStore for SharedChain {
    fn get_block(&self, height: u64) -> Option<CertifiedBlock> {
        self.lock().get_block(height).cloned()
    }

    fn get_checkpoints(&self) -> Vec<Checkpoint> {
        self.lock().checkpoints.iter().map(|(checkpoint, _)| *checkpoint).collect()
    }

    fn read_state_stream(&self, height: u64, range: Range<usize>) -> Option<Vec<u8>> {
        let chain = self.lock();
        let (_, stream) = chain.checkpoints.iter().find(|(checkpoint, _)| checkpoint.height() == height)?;
        stream.get(range).map(<[u8]>::to_vec)
    }

    /// A scenario has no officers, so its committee never changes.
    fn get_committee_change(&self, _: u64) -> Option<CommitteeChange> {
        None
    }
}

/// What survives a power cut.
#[derive(Clone, Default)]
pub struct Disk {
    pub chain: SharedChain,
    /// The state from which a boot replays the blocks, unless that is the genesis.
    pub base_ledger: Option<Ledger>,
    pub download: Vec<u8>,
    pub voting_state: Option<Vec<u8>>,
    /// The accepted entries that are not committed, in submission order.
    pub pending_entries: VecDeque<(Ticket, EncodedEntry)>,
    pub is_last_sender: bool,
    /// The final answer for each accepted entry.
    pub results: BTreeMap<Ticket, Reply>,
    /// This depot's committed entries that no ticket on this disk explains, each with its latest height.
    pub orphan_heights: BTreeMap<EncodedEntry, u64>,
    /// The height of the last installed checkpoint that skipped entries of this depot.
    pub skipped_entries_height: Option<u64>,
}

impl Disk {
    /// Returns a copy that later writes do not affect.
    pub fn take_snapshot(&self) -> Self {
        Self { chain: SharedChain(Arc::new(Mutex::new(self.chain.lock().clone()))), ..self.clone() }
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

    /// Starts a sync that ends at `end_us`, if one is needed and none runs. Returns the end of the running sync.
    pub fn start_sync(&mut self, end_us: i64) -> Option<i64> {
        (!self.writes.is_empty()).then(|| self.running_sync.get_or_insert((end_us, self.writes.len())).0)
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
        assert_eq!(buffer.start_sync(10_000), Some(10_000));
        buffer.push(2, Write::VotingState(vec![2]));
        assert_eq!(buffer.start_sync(14_000), Some(10_000));
        assert!(buffer.finish_sync(9_999).is_empty());
        assert_eq!(get_ids(buffer.finish_sync(10_000)), [1]);
        assert_eq!(buffer.start_sync(20_000), Some(20_000));
        assert_eq!(get_ids(buffer.finish_sync(20_000)), [2]);
    }
}
