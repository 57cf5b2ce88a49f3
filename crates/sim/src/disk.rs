//! A node's simulated disk.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use slotledger_core_api::{BlockStore, Checkpoint, Commit, RETAINED_CHECKPOINT_COUNT, SubmissionNumber};
use slotledger_ledger::{
    Card, CertifiedBlock, CommitProof, Committee, CommitteeChange, Date, EncodedEntry, ItemHistory, ItemIndex, Ledger,
    PastEntry,
};
use slotledger_replica::{Candidate, Gap, Position, Store, Submission, SubmissionState, Transaction, WriteBatch};

/// What a wipe or a rollback of a node's data directory does to the vote record beside its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RecordFault {
    /// The record survives.
    #[default]
    None,
    /// Only the key is restored.
    Missing,
    /// The key's directory is restored from a backup that predates the first vote.
    FirstBackup,
    /// The record is restored from a copy that is as old as the data directory.
    Copy,
    /// The record's own file returns to the same moment as the data directory, as with an image of the machine.
    Image,
}

/// The synced blocks and checkpoints.
#[derive(Clone, Default)]
pub struct Chain {
    /// The blocks from before the run, from height 1. All disks share them.
    pub history: Arc<Vec<CertifiedBlock>>,
    pub blocks: BTreeMap<u64, Arc<CertifiedBlock>>,
    committee_changes: Vec<CommitteeChange>,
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

    fn get_committee_change(&self, height: u64) -> Option<CommitteeChange> {
        self.lock().committee_changes.iter().find(|change| change.proof.header.height > height).cloned()
    }
}

/// What survives a power cut: the replica's store, in memory.
#[derive(Clone, Default)]
pub struct Disk {
    pub chain: SharedChain,
    /// The state from which a boot replays the blocks, unless that is the genesis.
    pub base_ledger: Option<Ledger>,
    pub voting_state: Option<Vec<u8>>,
    pub has_founding_marker: bool,
    download: Vec<u8>,
    submissions: BTreeMap<SubmissionNumber, Submission>,
    tickets_by_id: BTreeMap<String, SubmissionNumber>,
    /// By the id of a scan, the submissions with a decision about it.
    decision_tickets: BTreeMap<String, Vec<SubmissionNumber>>,
    pending_tickets: BTreeSet<SubmissionNumber>,
    /// The offline entries among the unmatched ones.
    unmatched_submissions: Vec<Submission>,
    unmatched_heights: BTreeMap<EncodedEntry, u64>,
    /// The depot's committed entries by sequence number, each with its height.
    past_entries: BTreeMap<u64, (u64, PastEntry)>,
    gaps: Vec<Gap>,
    is_last_sender: bool,
}

impl Disk {
    /// Returns the disk that the key ceremony prepares.
    pub fn create_founding() -> Self {
        Self { has_founding_marker: true, ..Self::default() }
    }

    /// Returns a copy that later writes do not affect.
    pub fn take_snapshot(&self) -> Self {
        Self { chain: SharedChain(Arc::new(Mutex::new(self.chain.lock().clone()))), ..self.clone() }
    }

    pub fn get_submission(&self, ticket: SubmissionNumber) -> Option<&Submission> {
        self.submissions.get(&ticket)
    }
}

impl Store for Disk {
    type Error = Infallible;

    fn get_gaps(&self) -> Result<Vec<Gap>, Infallible> {
        Ok(self.gaps.clone())
    }

    fn get_last_ticket(&self) -> Result<SubmissionNumber, Infallible> {
        Ok(self.submissions.last_key_value().map_or(0, |(&ticket, _)| ticket))
    }

    fn get_pending_submissions(&self) -> Result<Vec<Submission>, Infallible> {
        Ok(self.pending_tickets.iter().map(|ticket| self.submissions[ticket].clone()).collect())
    }

    fn find_submission(&self, id: &str) -> Result<Option<Submission>, Infallible> {
        Ok(self.tickets_by_id.get(id).map(|ticket| self.submissions[ticket].clone()))
    }

    fn has_submission(&self, sequence: u64) -> Result<bool, Infallible> {
        Ok(self.submissions.values().any(|submission| submission.get_sequence() == Some(sequence)))
    }

    fn list_decisions(&self, target_id: &str) -> Result<Vec<Submission>, Infallible> {
        let tickets = self.decision_tickets.get(target_id).into_iter().flatten();
        Ok(tickets.map(|ticket| self.submissions[ticket].clone()).collect())
    }

    fn list_pending_objections(&self, sequence: u64) -> Result<Vec<EncodedEntry>, Infallible> {
        let submissions = self.pending_tickets.iter().map(|ticket| &self.submissions[ticket]);
        Ok(submissions.filter(|it| it.get_objected_sequence() == Some(sequence)).map(|it| it.entry.clone()).collect())
    }

    fn find_commit_height(&self, sequence: u64) -> Result<Option<u64>, Infallible> {
        Ok(self.past_entries.range(sequence..).next().map(|(_, &(height, _))| height))
    }

    fn has_source_after(&self, ticket: SubmissionNumber) -> Result<bool, Infallible> {
        Ok(self.submissions.range(ticket + 1..).any(|(_, submission)| submission.source.is_some()))
    }

    fn find_unmatched_entry(&self, content: &EncodedEntry) -> Result<Option<u64>, Infallible> {
        Ok(self.unmatched_heights.get(content).copied())
    }

    fn search_unmatched_entries(
        &self,
        min_height: u64,
        is_match: impl Fn(&EncodedEntry) -> bool,
    ) -> Result<Option<u64>, Infallible> {
        let matches = self.unmatched_heights.iter().filter(|&(entry, &height)| height > min_height && is_match(entry));
        Ok(matches.map(|(_, &height)| height).max())
    }

    fn find_last_ticket(
        &self,
        _: &Ledger,
        _: Option<Card>,
        _: Option<ItemIndex>,
    ) -> Result<Option<SubmissionNumber>, Infallible> {
        unreachable!("simulated clients send no checked_id")
    }

    fn visit_candidates(
        &self,
        ledger: &Ledger,
        card: Option<Card>,
        visit: &mut dyn FnMut(Candidate) -> ControlFlow<()>,
    ) -> Result<(), Infallible> {
        // Simulated clients send no repetition_check, so only a withdrawal's search for an unmatched entry gets here.
        let submissions = self.unmatched_submissions.iter().rev();
        let submissions = submissions.filter(|submission| ledger.describe_entry(&submission.entry).household == card);
        _ = submissions.cloned().try_for_each(|submission| {
            visit(Candidate { submission, date: None, movements: Vec::new(), is_reversed: false })
        });
        Ok(())
    }

    fn find_gap_end_date(&self, ledger: &Ledger) -> Result<Option<Date>, Infallible> {
        Ok(self.gaps.iter().rfind(|gap| gap.has_own_entries).map(|gap| gap.date.unwrap_or(ledger.date())))
    }

    /// Simulated clients send codes and base units, whose meaning never changes.
    fn get_untimed_entry_time_ms(&self) -> Result<u64, Infallible> {
        Ok(0)
    }

    fn may_have_changed_spellings(&self) -> Result<bool, Infallible> {
        Ok(false)
    }

    fn add_next_block(&self, _: &mut ItemHistory) -> Result<(), Infallible> {
        unreachable!("every simulated submission has a request hash")
    }

    fn visit_entries(
        &self,
        end_sequence: u64,
        visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
    ) -> Result<bool, Infallible> {
        let gap_height = self.gaps.iter().rfind(|gap| gap.has_own_entries).map(|gap| gap.last_height);
        let entries = self.past_entries.range(..end_sequence).rev().map(|(_, entry)| entry);
        let mut entries = entries.take_while(|(height, _)| Some(*height) > gap_height);
        Ok(entries.try_for_each(|(_, entry)| visit(entry.clone())).is_break() || gap_height.is_none())
    }

    fn is_last_sender(&self) -> Result<bool, Infallible> {
        Ok(self.is_last_sender)
    }

    fn get_voting_state(&self) -> Result<Option<Vec<u8>>, Infallible> {
        Ok(self.voting_state.clone())
    }

    fn get_download(&self) -> Result<Vec<u8>, Infallible> {
        Ok(self.download.clone())
    }
}

/// An error is a broken constraint, which ends the run.
impl Transaction for Disk {
    type Error = String;

    fn insert_submission(&mut self, submission: &Submission) -> Result<(), String> {
        let ticket = submission.ticket;
        if matches!(submission.state, SubmissionState::Pending) {
            self.pending_tickets.insert(ticket);
        }
        if let Some(decision) = &submission.decision {
            self.decision_tickets.entry(decision.target_id.clone()).or_default().push(ticket);
        }
        let is_new = self.submissions.insert(ticket, submission.clone()).is_none()
            && submission.id.clone().is_none_or(|id| self.tickets_by_id.insert(id, ticket).is_none());
        is_new.then_some(()).ok_or_else(|| format!("stored ticket {ticket} or its id twice"))
    }

    fn resolve_submission(
        &mut self,
        ticket: SubmissionNumber,
        state: SubmissionState,
        committed_entry: Option<&EncodedEntry>,
    ) -> Result<(), String> {
        let submission = self.submissions.get_mut(&ticket).filter(|_| self.pending_tickets.remove(&ticket));
        let submission = submission.ok_or_else(|| format!("resolved ticket {ticket}, which is not pending"))?;
        submission.state = state;
        submission.entry = committed_entry.unwrap_or(&submission.entry).clone();
        Ok(())
    }

    fn insert_unmatched_entry(&mut self, content: &EncodedEntry, height: u64) -> Result<(), String> {
        self.unmatched_heights.insert(content.clone(), height);
        Ok(())
    }

    fn insert_block(&mut self, commit: &Commit) -> Result<(), String> {
        self.chain.lock().blocks.insert(commit.header.height, Arc::new(commit.block.clone()));
        for own in &commit.own_entries {
            let submission = own.ticket.map(|ticket| &self.submissions[&ticket]);
            let movements = &commit.movements[commit.movements.partition_point(|it| it.entry_index < own.index)..];
            let entry = PastEntry {
                sequence: commit.sequences[own.index],
                date: commit.date,
                acceptance: submission.map(Submission::get_acceptance),
                entry: submission.map(|_| own.entry.clone()),
                movements: movements.iter().take_while(|it| it.entry_index == own.index).cloned().collect(),
                has_effects: true,
            };
            if submission.is_none() && own.entry.get_offline_tag().is_some() {
                let position = Position { height: commit.header.height, index: own.index, sequence: entry.sequence };
                self.unmatched_submissions.push(Submission {
                    ticket: 0,
                    id: None,
                    request_hash: None,
                    source: None,
                    context: Default::default(),
                    decision: None,
                    entry: own.entry.clone(),
                    submitted_by: String::new(),
                    submitted_unix_ms: 0,
                    state: SubmissionState::Committed(position, commit.outcomes[own.index].clone()),
                });
            }
            self.past_entries.insert(entry.sequence, (commit.header.height, entry));
        }
        Ok(())
    }

    fn insert_gap(&mut self, gap: &Gap) -> Result<(), String> {
        self.gaps.push(*gap);
        Ok(())
    }

    fn insert_committee_change(&mut self, change: &CommitteeChange, _: &Committee) -> Result<(), String> {
        self.chain.lock().committee_changes.push(change.clone());
        Ok(())
    }

    fn set_last_sender(&mut self, is_last_sender: bool) -> Result<(), String> {
        self.is_last_sender = is_last_sender;
        Ok(())
    }

    fn set_voting_state(&mut self, bytes: &[u8]) -> Result<(), String> {
        (self.voting_state, self.has_founding_marker) = (Some(bytes.to_vec()), false);
        Ok(())
    }

    fn clear_download(&mut self) -> Result<(), String> {
        self.download.clear();
        Ok(())
    }

    fn extend_download(&mut self, bytes: &[u8]) -> Result<(), String> {
        self.download.extend(bytes);
        Ok(())
    }
}

/// The writes that a power cut would drop. A sync covers the writes that were queued when it started.
#[derive(Default)]
pub struct WriteBuffer {
    waiting_batch: Option<Box<WriteBatch>>,
    /// The end of the running sync, and its writes.
    running_sync: Option<(i64, Box<WriteBatch>)>,
    /// The vote record of those writes.
    record_batch: Option<WriteBatch>,
}

impl WriteBuffer {
    pub fn push(&mut self, batch: WriteBatch) {
        self.waiting_batch.get_or_insert_default().append_batch(batch);
    }

    /// Starts a sync of `sync_us`, if one is needed and none runs. A vote record takes a second one, as in the node.
    /// Returns the end of the running sync.
    pub fn start_sync(&mut self, now_us: i64, sync_us: i64) -> Option<i64> {
        if self.running_sync.is_none() {
            let batch = self.record_batch.take().map(Box::new).or_else(|| {
                let mut batch = self.waiting_batch.take()?;
                self.record_batch = batch.split_vote_record();
                Some(batch)
            })?;
            self.running_sync = Some((now_us + sync_us, batch));
        }
        self.running_sync.as_ref().map(|(end_us, _)| *end_us)
    }

    /// Returns the writes of the sync that has ended by `now_us`, if any.
    pub fn finish_sync(&mut self, now_us: i64) -> Option<Box<WriteBatch>> {
        self.running_sync.take_if(|(end_us, _)| *end_us <= now_us).map(|(_, batch)| batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_during_a_sync_waits_for_the_next_one() {
        let create_batch = |id| WriteBatch { last_write_id: Some(id), ..WriteBatch::default() };
        let mut buffer = WriteBuffer::default();
        buffer.push(create_batch(1));
        assert_eq!(buffer.start_sync(0, 10_000), Some(10_000));
        buffer.push(create_batch(2));
        assert_eq!(buffer.start_sync(4_000, 10_000), Some(10_000));
        assert!(buffer.finish_sync(9_999).is_none());
        assert_eq!(buffer.finish_sync(10_000).unwrap().last_write_id, Some(1));
        assert_eq!(buffer.start_sync(10_000, 10_000), Some(20_000));
        assert_eq!(buffer.finish_sync(20_000).unwrap().last_write_id, Some(2));
        buffer.push(WriteBatch { vote_record: Some(Vec::new()), ..create_batch(3) });
        assert_eq!(buffer.start_sync(20_000, 10_000), Some(30_000));
        assert_eq!(buffer.finish_sync(30_000).unwrap().last_write_id, None);
        buffer.push(create_batch(4));
        assert_eq!(buffer.start_sync(30_000, 10_000), Some(40_000));
        let batch = buffer.finish_sync(40_000).unwrap();
        assert_eq!((batch.last_write_id, batch.vote_record), (Some(3), Some(Vec::new())));
    }
}
