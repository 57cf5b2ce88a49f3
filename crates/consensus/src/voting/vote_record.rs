//! The second copy of a key's latest vote, which is kept outside the data directory (rules V6 and R3).
//!
//! Each voting state lists the records that can be beside it. A later record shows that the data directory is an old
//! copy, and supplies the votes that it lacks. An earlier record is a backup, and so is no evidence. Neither is a
//! copied or incomplete record, although its votes still bind the key.

use slotledger_core_api::{DiskState, WriteId};
use slotledger_crypto::{Digest, PublicKey};
use slotledger_voting::{ChainedVoter, Round};

use super::stored_state::{DiskOrigin, RecordBinding, VoteRecord, VotingState};
use crate::wire::{decode, encode};

impl VoteRecord {
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() { Some(Self::default()) } else { decode(bytes).ok() }
    }

    /// Returns a value that each later vote of a key raises.
    fn get_rank(&self) -> (u64, Round, Option<Round>, bool) {
        let lock_round = self.votes.lock().map(|lock| lock.round);
        (self.height, self.votes.get_last_voted_round(), lock_round, self.votes.child().is_some())
    }
}

/// Keeps the stored record in step with the voting state.
pub struct VoteRecorder {
    key_hash: Digest,
    /// The stored record and those that are on their way to the disk, with their writes. `None` is a missing record.
    records: Vec<(WriteId, Option<VoteRecord>)>,
    /// The height of the voting state at the boot. Earlier releases wrote no record for its votes.
    stored_height: u64,
}

impl VoteRecorder {
    /// `stored_bytes` is [`Setup::vote_record`](slotledger_core_api::Setup::vote_record).
    pub fn new(public_key: &PublicKey, stored_bytes: Option<&[u8]>, stored_height: u64) -> Self {
        let key_hash = blake3::hash(&public_key.to_bytes()).into();
        Self { key_hash, records: vec![(0, stored_bytes.and_then(VoteRecord::from_bytes))], stored_height }
    }

    fn get_last_record(&self) -> Option<VoteRecord> {
        self.records.last().and_then(|(_, record)| *record)
    }

    /// Returns the key's latest known votes.
    pub fn get_latest_record(&self) -> VoteRecord {
        self.get_last_record().unwrap_or_default()
    }

    /// Returns the greatest height at which a disk with `disk_state` knows that its key may have voted.
    pub fn get_known_height(&self, disk_state: &DiskState) -> u64 {
        let stored_height = if matches!(disk_state, DiskState::Lost(_)) { 0 } else { self.stored_height };
        self.get_latest_record().height.max(stored_height)
    }

    /// Compares the record with the `stored` voting state, at a boot.
    pub fn classify_disk(&self, stored: Option<&VotingState>, has_founding_marker: bool, is_copy: bool) -> DiskState {
        let record = self.get_last_record();
        let is_key_unused = record == Some(VoteRecord::default());
        // The boot ids of an old copy may have committed before its lost votes, so they count only beside their record.
        let (founding, lost) = (DiskState::Founding(Vec::new()), DiskState::Lost(Vec::new()));
        if is_copy || record.is_some_and(|record| record.is_incomplete) {
            return lost;
        }
        let Some(state) = stored else { return if has_founding_marker && is_key_unused { founding } else { lost } };
        let known_records = match &state.binding {
            Some(binding) if binding.key_hash != self.key_hash => return if is_key_unused { founding } else { lost },
            // A copy from around the first write of the record lists no record too, and may lack any later vote.
            Some(_) if record.is_none() => return lost,
            Some(binding) => &binding.records[..],
            // An earlier release kept no record.
            None => &[None, Some(VoteRecord::default())],
        };
        let get_rank = |record: &Option<VoteRecord>| record.as_ref().map(VoteRecord::get_rank);
        let is_record_later = known_records.iter().all(|known| get_rank(known) < get_rank(&record));
        match state.get_disk_state() {
            disk_state if known_records.contains(&record) => disk_state,
            DiskState::Confirmed if is_record_later && !is_key_unused => DiskState::Confirmed,
            // An earlier start on a copy of the same backup may have written the record.
            DiskState::Legacy(_) if is_record_later && !is_key_unused => DiskState::Legacy(Vec::new()),
            _ => lost,
        }
    }

    /// Returns the votes that bind the key at `height`: the later of the recorded ones and `stored_votes`.
    pub fn get_votes(&self, height: u64, stored_votes: ChainedVoter<Digest>) -> ChainedVoter<Digest> {
        let (recorded, stored) =
            (self.get_latest_record(), VoteRecord { height, votes: stored_votes, is_incomplete: false });
        if recorded.height == height && recorded.get_rank() > stored.get_rank() { recorded.votes } else { stored_votes }
    }

    /// Returns whether `record` has a vote that the stored record lacks.
    pub fn is_new_record(&self, record: &VoteRecord) -> bool {
        record.votes != ChainedVoter::default() && Some(*record) != self.get_last_record()
    }

    /// Returns the binding for a voting state that is written before `next_record`.
    pub fn create_binding(&self, next_record: Option<VoteRecord>, disk_state: &DiskState) -> RecordBinding {
        let records = self.records.iter().map(|(_, record)| *record).chain(next_record.map(Some)).collect();
        let origin = match disk_state {
            DiskState::Confirmed | DiskState::Lost(_) => DiskOrigin::Lost,
            DiskState::Founding(_) => DiskOrigin::Founding,
            DiskState::Legacy(_) => DiskOrigin::Legacy,
        };
        RecordBinding { key_hash: self.key_hash, records, origin }
    }

    /// Adds `record`, and returns the bytes for the write `write_id`.
    pub fn push_record(&mut self, record: VoteRecord, write_id: WriteId) -> Vec<u8> {
        self.records.push((write_id, Some(record)));
        encode(&record)
    }

    pub fn record_sync(&mut self, synced_id: WriteId) {
        let synced_count = self.records.partition_point(|(write_id, _)| *write_id <= synced_id);
        self.records.drain(..synced_count.saturating_sub(1));
    }
}
