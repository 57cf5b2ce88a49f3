//! The writes that share one sync, and what each of them changes in the store.

use slotledger_core_api::{CertifiedState, Commit, Installation, SubmissionNumber, Write, WriteId};
use slotledger_ledger::{Committee, CommitteeChange, Header, Ledger};

use crate::records::{Position, Submission, SubmissionState};
use crate::store::Transaction;

/// One advance of the node's height.
pub enum ChainStep {
    /// The next block.
    Commit(Box<Commit>),
    /// A skip to a checkpoint.
    Install(Box<Installation>),
}

impl ChainStep {
    /// Returns the header that the node reaches.
    pub fn header(&self) -> &Header {
        match self {
            Self::Commit(commit) => &commit.header,
            Self::Install(installation) => installation.state.ledger.header(),
        }
    }
}

/// A change to the stored download of a checkpoint.
#[derive(Default)]
pub struct DownloadUpdate {
    /// Whether `bytes` replace the stored ones instead of following them.
    is_replacement: bool,
    bytes: Vec<u8>,
}

/// The content of one transaction.
#[derive(Default)]
pub struct WriteBatch {
    /// New submissions, in ticket order. They are written before `chain_steps`, which may resolve them.
    pub submissions: Vec<Submission>,
    /// Pending submissions of an earlier boot that are not sent again.
    pub abandoned_tickets: Vec<SubmissionNumber>,
    /// Consecutive blocks and installed checkpoints.
    pub chain_steps: Vec<ChainStep>,
    /// The state after the last of `chain_steps`.
    pub ledger: Option<Box<Ledger>>,
    /// The latest state among `chain_steps` that is due to become a checkpoint. It is no part of the transaction.
    pub checkpoint: Option<Box<CertifiedState>>,
    /// The change to the download.
    pub download: DownloadUpdate,
    /// The latest votes.
    pub voting_state: Option<Vec<u8>>,
    /// The latest vote record. It is no part of the transaction, and must be synced after it.
    pub vote_record: Option<Vec<u8>>,
    /// Whether the airtime marker must exist, if that has changed. It is no part of the transaction.
    pub airtime_marker: Option<bool>,
    /// The last of the core's writes that the batch covers.
    pub last_write_id: Option<WriteId>,
    /// Whether the node has passed its recovery point once the batch is durable.
    pub is_recovered: bool,
    /// The height of a certified block for which this node computes another state root.
    pub diverged_height: Option<u64>,
}

impl WriteBatch {
    /// Adds the core's `write`.
    pub fn push_write(&mut self, id: WriteId, write: Write) {
        self.last_write_id = Some(id);
        match write {
            Write::VotingState(bytes) => self.voting_state = Some(bytes),
            Write::VoteRecord(bytes) => self.vote_record = Some(bytes),
            Write::AirtimeMarker(is_present) => self.airtime_marker = Some(is_present),
            Write::Commit(commit) => self.chain_steps.push(ChainStep::Commit(commit)),
            Write::Checkpoint(state) => self.checkpoint = Some(state),
            Write::StartDownload(bytes) => self.download = DownloadUpdate { is_replacement: true, bytes },
            Write::ExtendDownload(bytes) => self.download.bytes.extend(bytes),
            Write::Install(installation) => {
                self.chain_steps.push(ChainStep::Install(installation));
                self.download = DownloadUpdate { is_replacement: true, bytes: Vec::new() };
            }
            // The entry is stored as part of its submission.
            Write::Pending(..) => {}
        }
    }

    /// Returns whether the batch changes neither the store nor the view.
    pub fn is_empty(&self) -> bool {
        self.last_write_id.is_none()
            && self.submissions.is_empty()
            && self.abandoned_tickets.is_empty()
            && !self.is_recovered
            && self.diverged_height.is_none()
    }

    /// Returns the number of pending submissions to which the batch gives a result.
    pub(crate) fn count_resolved_submissions(&self) -> usize {
        let count_tickets = |step: &ChainStep| match step {
            ChainStep::Commit(commit) => {
                commit.own_entries.iter().filter(|own| own.ticket.is_some()).count() + commit.unknown_tickets.len()
            }
            ChainStep::Install(installation) => installation.unknown_tickets.len(),
        };
        self.abandoned_tickets.len() + self.chain_steps.iter().map(count_tickets).sum::<usize>()
    }

    /// Moves the vote record, if there is one, to a batch that is synced after this one. Only the core waits for that.
    pub fn split_vote_record(&mut self) -> Option<Self> {
        let vote_record = Some(self.vote_record.take()?);
        Some(Self { vote_record, last_write_id: self.last_write_id.take(), ..Self::default() })
    }

    /// Adds the writes of `later`.
    pub fn append_batch(&mut self, later: Self) {
        self.submissions.extend(later.submissions);
        self.abandoned_tickets.extend(later.abandoned_tickets);
        self.chain_steps.extend(later.chain_steps);
        self.checkpoint = later.checkpoint.or(self.checkpoint.take());
        if later.download.is_replacement {
            self.download = later.download;
        } else {
            self.download.bytes.extend(later.download.bytes);
        }
        self.ledger = later.ledger.or(self.ledger.take());
        self.voting_state = later.voting_state.or(self.voting_state.take());
        self.vote_record = later.vote_record.or(self.vote_record.take());
        self.airtime_marker = later.airtime_marker.or(self.airtime_marker);
        self.last_write_id = later.last_write_id.or(self.last_write_id);
        self.is_recovered |= later.is_recovered;
        self.diverged_height = later.diverged_height.or(self.diverged_height);
    }

    /// Makes the batch's changes in `transaction`, and advances `committee`, which is that of the stored height.
    pub fn write_to<T: Transaction>(&self, transaction: &mut T, committee: &mut Committee) -> Result<(), T::Error> {
        self.submissions.iter().try_for_each(|submission| transaction.insert_submission(submission))?;
        resolve_as_unknown(transaction, &self.abandoned_tickets)?;
        for step in &self.chain_steps {
            match step {
                ChainStep::Commit(commit) => write_commit(transaction, commit, committee)?,
                ChainStep::Install(installation) => {
                    write_installation(transaction, installation)?;
                    *committee = installation.state.ledger.committee().clone();
                }
            }
        }
        if self.download.is_replacement {
            transaction.clear_download()?;
        }
        if !self.download.bytes.is_empty() {
            transaction.extend_download(&self.download.bytes)?;
        }
        self.voting_state.iter().try_for_each(|bytes| transaction.set_voting_state(bytes))
    }
}

fn write_commit<T: Transaction>(
    transaction: &mut T,
    commit: &Commit,
    committee: &mut Committee,
) -> Result<(), T::Error> {
    transaction.insert_block(commit)?;
    for (index, entry, ticket) in commit.own_entries.iter().filter_map(|own| Some((own.index, &own.entry, own.ticket?)))
    {
        let position = Position { height: commit.header.height, index, sequence: commit.sequences[index] };
        let state = SubmissionState::Committed(position, commit.outcomes[index].clone());
        // A cancelled scan keeps its content, by which its verdict and its retries are decided.
        transaction.resolve_submission(ticket, state, Some(entry).filter(|entry| !entry.is_cancellation()))?;
    }
    transaction.insert_unmatched_entries(commit)?;
    resolve_as_unknown(transaction, &commit.unknown_tickets)?;
    if commit.next_committee.hash() != committee.hash() {
        let previous = std::mem::replace(committee, commit.next_committee.clone());
        transaction
            .insert_committee_change(&CommitteeChange::new(commit.get_proof(), &previous, committee), committee)?;
    }
    transaction.set_last_sender(commit.is_last_sender)
}

fn write_installation<T: Transaction>(transaction: &mut T, installation: &Installation) -> Result<(), T::Error> {
    transaction.insert_gap(&installation.into())?;
    for (change, committee) in &installation.committee_changes {
        transaction.insert_committee_change(change, committee)?;
    }
    transaction.set_last_sender(installation.is_last_sender)?;
    resolve_as_unknown(transaction, &installation.unknown_tickets)
}

fn resolve_as_unknown<T: Transaction>(transaction: &mut T, tickets: &[SubmissionNumber]) -> Result<(), T::Error> {
    tickets.iter().try_for_each(|&ticket| transaction.resolve_submission(ticket, SubmissionState::Unknown, None))
}
