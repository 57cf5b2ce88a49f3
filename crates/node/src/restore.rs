//! Rebuilds a stopped node's database from an archive and from what is intact in the old database.
//!
//! Only the submissions and the votes are copied. Every other table follows from executing the blocks from height 1.

use std::collections::BTreeMap;
use std::path::PathBuf;

use slotledger_core_api::{CertifiedState, Commit, OwnEntry, PendingQueue, Resolution, SubmissionNumber};
use slotledger_crypto::{NodeIndex, Scheme};
use slotledger_ledger::{Batch, Block, CertifiedBlock, EncodedEntry, Ledger};
use slotledger_replica::{ChainStep, DiskPosition, Gap, Submission, SubmissionState, WriteBatch};

use crate::config::{Config, ConfigError};
use crate::offline_record::{OfflineRecordError, create_first_record, invalidate_record_unless_covered};
use crate::storage::{
    Checkpoints, CommittedEntries, OldDatabase, Reader, Replacement, StorageError, Writer, predates_offline_counter,
    write_snapshot,
};

/// The submissions, or the blocks plus entries, of one transaction, which costs one sync and one signature check.
const BATCH_SIZE: usize = 5_000;

/// The heights of the data directory before and after [`restore`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct RestoreSummary {
    /// The height before.
    pub previous_height: u64,
    /// The height after.
    pub height: u64,
    /// The number of blocks that were stored in gaps of the history or over damaged ones.
    pub filled_block_count: u64,
}

/// The data that [`restore_with_loss`] could not keep.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Loss {
    /// What was damaged.
    pub causes: Vec<String>,
    /// The directory that has a copy of the damaged database.
    pub copy_directory: PathBuf,
}

/// The reason why [`restore`] stopped. The node has its old database or, after a [`StorageError`], possibly the whole
/// new one.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError<E> {
    /// The genesis file is unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The data directory is unusable, or its node is running.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The file `node.offline` cannot be written or deleted.
    #[error(transparent)]
    OfflineRecord(#[from] OfflineRecordError),
    /// The source of the blocks failed.
    #[error(transparent)]
    Source(E),
    /// The data directory has reached this height but lacks its block, and the source ends before it.
    #[error(
        "block {0} of the data directory is damaged or in a gap, and the archive ends before it; restore a later archive"
    )]
    DamagedBlock(u64),
    /// The source and the data directory have different blocks at or below this height.
    #[error("the archive is of another history than the node's: they differ at or before block {0}")]
    OtherHistory(u64),
    /// Data that no archive has is damaged or missing.
    #[error(
        "no archive can repair this damage: {}. Nothing was changed. With --accept-loss, restore keeps all that is \
         intact and a copy of the damaged files",
        .0.join("; ")
    )]
    Loss(Vec<String>),
    /// A block does not extend the chain or is not certified.
    #[error("block {height} is invalid: {cause}")]
    InvalidBlock {
        /// The height that the block claims.
        height: u64,
        /// The failed check.
        cause: String,
    },
}

/// Replaces the database of `config` by one that has every block of the old one and of `blocks`, and no gap. It changes
/// nothing unless both are of one history and the old database has all its submissions and votes.
///
/// The hash chain links each block to a later one whose certificate is checked: the last of its transaction, or one
/// that changes the committee or is a checkpoint. The caller must have verified the other certificates of `blocks`.
/// Their `size_hint` spares it the checkpoints before the last.
pub fn restore<E>(
    config: &Config,
    blocks: impl IntoIterator<Item = Result<CertifiedBlock, E>>,
) -> Result<RestoreSummary, RestoreError<E>> {
    Ok(rebuild_database(config, blocks, false)?.0)
}

/// Like [`restore`], but continues without the submissions and votes that are damaged or missing.
pub fn restore_with_loss<E>(
    config: &Config,
    blocks: impl IntoIterator<Item = Result<CertifiedBlock, E>>,
) -> Result<(RestoreSummary, Option<Loss>), RestoreError<E>> {
    rebuild_database(config, blocks, true)
}

fn rebuild_database<E>(
    config: &Config,
    blocks: impl IntoIterator<Item = Result<CertifiedBlock, E>>,
    accepts_loss: bool,
) -> Result<(RestoreSummary, Option<Loss>), RestoreError<E>> {
    let (genesis, directory) = (config.load_genesis()?, &config.data_dir);
    let mut old_database = OldDatabase::open(directory, &genesis, config.index)?;
    let (mut replacement, mut writer) = Replacement::create(directory, &genesis, config.index)?;
    let stored_height = old_database.read_height()?;
    let voting_state = old_database.read_voting_state()?;
    let committed = replacement.create_committed_entries()?;
    let mut submissions = copy_submissions(&mut old_database, &mut writer, &committed)?;
    let causes = old_database.losses.clone();
    if !causes.is_empty() && !accepts_loss {
        return Err(RestoreError::Loss(causes));
    }
    if predates_offline_counter(directory) {
        create_first_record(&config.secret_key_file, (&config.load_secret_key()?.public_key(), genesis.chain_id()))?;
    }
    let (is_complete, gaps) = (causes.is_empty(), old_database.get_gaps()?);
    let previous_height = stored_height.max(submissions.last_height);
    let mut batch = WriteBatch::default();
    if !is_complete {
        // Submissions commit in order, so one that is pending before a committed one is from an older page.
        let later_entries = submissions.pending.split_off(&submissions.last_ticket);
        batch.abandoned_tickets = std::mem::replace(&mut submissions.pending, later_entries).into_keys().collect();
    }
    let mut ledger = Ledger::new(&genesis);
    drop(genesis);
    let is_last_sender = is_complete && old_database.is_last_sender()?;
    let mut resolver = OwnEntryResolver {
        // In an incomplete database, any entry after the last committed submission may be a pending one.
        first_pending_height: if is_complete { previous_height + 1 } else { 0 },
        first_pending_sequence: submissions.end_sequence,
        queue: PendingQueue::new(config.index, &ledger, submissions.pending, is_last_sender),
        committed,
    };
    let blocks = blocks.into_iter();
    let min_last_height = previous_height.max(blocks.size_hint().0 as u64);
    let mut merger = BlockMerger { old_database: &old_database, blocks, gaps, previous_height, filled_count: 0 };
    let (mut batch_size, scheme) = (0, Scheme::bls());
    let mut old_position =
        is_complete.then_some(DiskPosition { last_ticket: submissions.max_ticket, height: previous_height });
    let mut next_block = merger.take_block(1)?;
    while let Some((block, is_from_archive)) = next_block {
        let height = ledger.height() + 1;
        next_block = merger.take_block(height + 1)?;
        batch_size += 1 + block.block.count_entries();
        let is_last = batch_size >= BATCH_SIZE || next_block.is_none();
        let is_checkpoint = config.options.is_checkpoint_height(height);
        let claimed_height = block.block.height;
        let mut commit = apply_block(&mut ledger, block, &scheme, is_last || is_checkpoint).map_err(|cause| {
            if is_from_archive || merger.filled_count == 0 {
                RestoreError::InvalidBlock { height: claimed_height, cause }
            } else {
                RestoreError::OtherHistory(height)
            }
        })?;
        resolver.resolve_entries(&mut commit, config.index)?;
        // Another disk has sent such an entry, so the old database is a backup.
        let is_unmatched = |own: &OwnEntry| own.ticket.is_none() && !own.entry.decode().is_system();
        old_position.take_if(|_| height > previous_height && commit.own_entries.iter().any(is_unmatched));
        // Only the last checkpoint is needed. It is written at once, since keeping it would take the memory of a second state.
        let is_last_checkpoint =
            is_checkpoint && !(height + 1..=min_last_height).any(|it| config.options.is_checkpoint_height(it));
        let proof = is_last_checkpoint.then(|| commit.get_proof());
        batch.chain_steps.push(ChainStep::Commit(commit.into()));
        if is_last || is_last_checkpoint {
            write_batch(&mut writer, &mut batch)?;
            batch_size = 0;
        }
        if let Some(proof) = proof {
            replacement.write_checkpoint(&CertifiedState { ledger: ledger.clone(), proof })?;
        }
    }
    let height = ledger.height();
    if height < previous_height {
        return Err(RestoreError::DamagedBlock(height + 1));
    }
    if let Some(entry) = resolver.committed.find_entry_from(ledger.get_next_sequence(config.index))? {
        return Err(RestoreError::OtherHistory(entry.height));
    }
    drop(resolver);
    let summary = RestoreSummary { previous_height, height, filled_block_count: merger.filled_count };
    write_batch(&mut writer, &mut WriteBatch { voting_state, ..WriteBatch::default() })?;
    // The added blocks would let the backup of a former disk pass for one that has every offline entry.
    invalidate_record_unless_covered(&config.secret_key_file, old_position)?;
    let (_directory_lock, copy_directory) = replacement.commit(writer, old_database, &ledger, config.index)?;
    // That deletes the damaged checkpoints, and the base of a gap that is now filled.
    Checkpoints::open(directory, &Reader::open(directory)?)?;
    if height > 0 {
        write_snapshot(directory, &ledger)?;
    }
    Ok((summary, copy_directory.map(|copy_directory| Loss { causes, copy_directory })))
}

fn write_batch(writer: &mut Writer, batch: &mut WriteBatch) -> Result<(), StorageError> {
    writer.write_batch(&std::mem::take(batch))?;
    writer.run_due_wal_checkpoint()
}

#[derive(Default)]
struct CopiedSubmissions {
    pending: BTreeMap<SubmissionNumber, EncodedEntry>,
    /// The greatest ticket of any submission.
    max_ticket: SubmissionNumber,
    /// The greatest ticket of a submission that has committed in the order of the queue.
    last_ticket: SubmissionNumber,
    /// The greatest height of a committed submission.
    last_height: u64,
    /// The sequence number after that of the last committed submission.
    end_sequence: u64,
}

/// Stores each committed submission as pending, so that its block resolves it as it did the first time.
fn copy_submissions(
    old_database: &mut OldDatabase,
    writer: &mut Writer,
    committed: &CommittedEntries,
) -> Result<CopiedSubmissions, StorageError> {
    let (mut copied, mut batch) = (CopiedSubmissions::default(), WriteBatch::default());
    old_database.read_submissions(|mut submission| {
        let Submission { ticket, ref entry, .. } = submission;
        copied.max_ticket = copied.max_ticket.max(ticket);
        match submission.state {
            SubmissionState::Committed(position, _) => {
                committed.insert_entry(ticket, position, entry)?;
                copied.last_ticket = copied.last_ticket.max(if entry.is_overtaking() { 0 } else { ticket });
                copied.last_height = copied.last_height.max(position.height);
                copied.end_sequence = copied.end_sequence.max(position.sequence + 1);
                submission.state = SubmissionState::Pending;
            }
            SubmissionState::Pending => drop(copied.pending.insert(ticket, entry.clone())),
            SubmissionState::Unknown => {}
        }
        batch.submissions.push(submission);
        if batch.submissions.len() >= BATCH_SIZE { write_batch(writer, &mut batch) } else { Ok(()) }
    })?;
    write_batch(writer, &mut batch).map(|()| copied)
}

/// Yields the blocks of the archive and then those of the old database, and compares each height that both know.
struct BlockMerger<'a, I> {
    old_database: &'a OldDatabase,
    blocks: I,
    gaps: Vec<Gap>,
    previous_height: u64,
    /// The number of heights up to `previous_height` whose blocks only the archive has.
    filled_count: u64,
}

impl<E, I: Iterator<Item = Result<CertifiedBlock, E>>> BlockMerger<'_, I> {
    /// Returns the block at `height`, which must follow that of the last call, and whether the archive has it.
    fn take_block(&mut self, height: u64) -> Result<Option<(CertifiedBlock, bool)>, RestoreError<E>> {
        let stored_block = self.old_database.get_block(height)?;
        let Some(block) = self.blocks.next().transpose().map_err(RestoreError::Source)? else {
            return Ok(stored_block.map(|block| (block, false)));
        };
        let gap_hash = self.gaps.iter().find(|gap| gap.last_height == height).map(|gap| gap.block_hash);
        let known_hash = stored_block.as_ref().map(|stored| stored.block_hash).or(gap_hash);
        if block.block.height == height && known_hash.is_some_and(|hash| hash != block.block_hash) {
            return Err(RestoreError::OtherHistory(height));
        }
        self.filled_count += u64::from(stored_block.is_none() && height <= self.previous_height);
        Ok(Some((block, true)))
    }
}

/// Finds the submission of each of this depot's entries.
struct OwnEntryResolver {
    committed: CommittedEntries,
    /// The lowest height and sequence number at which an entry may be a pending submission.
    first_pending_height: u64,
    first_pending_sequence: u64,
    queue: PendingQueue,
}

impl OwnEntryResolver {
    /// Fails if a submission was committed as another entry than the one at its position in `commit`.
    fn resolve_entries<E>(&mut self, commit: &mut Commit, depot: NodeIndex) -> Result<(), RestoreError<E>> {
        let (block, height) = (&commit.block.block, commit.header.height);
        let (mut first_index, entries) = (block.get_first_entry_index(depot), block.find_batch(depot));
        let mut entries = entries.map_or(&[][..], |batch| &batch.entries);
        while let [entry, later_entries @ ..] = entries
            && (height < self.first_pending_height || commit.sequences[first_index] < self.first_pending_sequence)
        {
            let sequence = commit.sequences[first_index];
            let committed = self.committed.find_entry_from(sequence)?.filter(|found| found.sequence == sequence);
            let is_same_entry = |bytes: &[u8]| bytes == entry.as_bytes() || entry.is_cancellation();
            if committed.as_ref().is_some_and(|found| found.height != height || !is_same_entry(&found.entry_bytes)) {
                return Err(RestoreError::OtherHistory(height));
            }
            let ticket = committed.map(|found| found.ticket);
            commit.own_entries.push(OwnEntry { index: first_index, entry: entry.clone(), ticket });
            (first_index, entries) = (first_index + 1, later_entries);
        }
        let remainder = Block { height, batches: vec![Batch { depot, entries: entries.to_vec() }] };
        let Resolution { own_entries, unknown_tickets, is_last_sender } = self.queue.resolve_block(&remainder, None, 0);
        commit
            .own_entries
            .extend(own_entries.into_iter().map(|own| OwnEntry { index: first_index + own.index, ..own }));
        (commit.unknown_tickets, commit.is_last_sender) = (unknown_tickets, is_last_sender);
        Ok(())
    }
}

/// Returns the commit without this depot's entries.
fn apply_block(
    ledger: &mut Ledger,
    block: CertifiedBlock,
    scheme: &Scheme,
    checks_certificate: bool,
) -> Result<Commit, String> {
    let execution = ledger.execute(&block.block).map_err(|error| error.to_string())?;
    if (execution.block_hash, execution.state_root) != (block.block_hash, block.state_root) {
        return Err("its entries do not yield its block_hash and state_root".into());
    }
    if checks_certificate || execution.next_committee().hash() != ledger.committee().hash() {
        block.verify_certificate(scheme, ledger.committee(), &ledger.chain_id()).map_err(|error| error.to_string())?;
    }
    let commit = Commit::new(block, *ledger.header(), &execution, Resolution::default());
    ledger.apply(execution);
    Ok(commit)
}
