//! Adds the blocks from an archive that a stopped node's data directory lacks.

use slotledger_core_api::{CHECKPOINT_INTERVAL_BLOCKS, CertifiedState, Commit, PendingQueue};
use slotledger_crypto::Scheme;
use slotledger_ledger::{CertifiedBlock, Ledger};
use slotledger_replica::{ChainStep, Store, WriteBatch};

use crate::config::{Config, ConfigError};
use crate::storage::{Reader, Storage, StorageError, write_snapshot};

/// The blocks plus entries of one transaction, which costs one sync and one signature check.
const BATCH_SIZE: usize = 20_000;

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

/// The reason why [`restore`] stopped. The blocks that it stored until then are certified and stay.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError<E> {
    /// The genesis file is unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The data directory is unusable, or its node is running.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The source of the blocks failed.
    #[error(transparent)]
    Source(E),
    /// The data directory's block at this height is damaged, and the source ends before it.
    #[error("block {0} of the data directory is damaged, and the archive ends before it; restore a later archive")]
    DamagedBlock(u64),
    /// A block does not extend the chain or is not certified.
    #[error("block {height} is invalid: {cause}")]
    InvalidBlock {
        /// The height that the block claims.
        height: u64,
        /// The failed check.
        cause: String,
    },
}

/// Executes and stores those of `blocks` that are above the height of `config`'s data directory, in its gaps or
/// damaged there. Filling a gap or replacing a block executes the blocks from height 1.
///
/// The hash chain links each block to a later one whose certificate is checked: the last of its transaction, or one
/// that changes the committee or is a checkpoint. The other certificates are stored unchecked.
pub fn restore<E>(
    config: &Config,
    blocks: impl IntoIterator<Item = Result<CertifiedBlock, E>>,
) -> Result<RestoreSummary, RestoreError<E>> {
    let genesis = config.load_genesis()?;
    let Storage { mut writer, mut ledger, checkpoints, .. } = Storage::open(&config.data_dir, &genesis, config.index)?;
    let reader = Reader::open(&config.data_dir)?;
    let gaps = reader.get_gaps()?;
    let pending_entries = reader.get_pending_submissions()?.into_iter().map(|pending| (pending.ticket, pending.entry));
    let mut queue = PendingQueue::new(config.index, &ledger, pending_entries, reader.is_last_sender()?);
    // The submissions that are still pending were accepted after the gaps.
    let mut gap_queue = PendingQueue::new(config.index, &ledger, [], false);
    let previous_height = ledger.height();
    let mut damaged_heights = reader.list_damaged_heights(previous_height)?;
    if !gaps.is_empty() || !damaged_heights.is_empty() {
        ledger = Ledger::new(&genesis);
    }
    let (start_height, mut filled_block_count, mut checkpoint) = (ledger.height(), 0, None);
    let scheme = Scheme::bls();
    let mut blocks = blocks
        .into_iter()
        .skip_while(|block| block.as_ref().is_ok_and(|block| block.block.height <= start_height))
        .peekable();
    let (mut batch, mut past_commits, mut batch_size) = (WriteBatch::default(), Vec::new(), 0);
    while let Some(block) = blocks.next().transpose().map_err(RestoreError::Source)? {
        batch_size += 1 + block.block.count_entries();
        let is_last = batch_size >= BATCH_SIZE || blocks.peek().is_none();
        let height = block.block.height;
        let queue = if height > previous_height { &mut queue } else { &mut gap_queue };
        let commit = apply_block(&mut ledger, queue, block, &scheme, is_last)
            .map_err(|cause| RestoreError::InvalidBlock { height, cause })?;
        if height.is_multiple_of(CHECKPOINT_INTERVAL_BLOCKS) {
            checkpoint = Some(CertifiedState { ledger: ledger.clone(), proof: commit.get_proof() });
        }
        if height > previous_height {
            batch.chain_steps.push(ChainStep::Commit(commit.into()));
        } else if damaged_heights.remove(&height) || gaps.iter().any(|gap| gap.contains(height)) {
            past_commits.push(commit);
            filled_block_count += 1;
        }
        if is_last {
            writer.write_with_past_blocks(&std::mem::take(&mut batch), &std::mem::take(&mut past_commits))?;
            writer.run_due_wal_checkpoint()?;
            batch_size = 0;
        }
    }
    if ledger.height() > previous_height {
        write_snapshot(&config.data_dir, &ledger)?;
    }
    checkpoint.iter().try_for_each(|state| checkpoints.write_state(state))?;
    if let Some(&height) = damaged_heights.last() {
        return Err(RestoreError::DamagedBlock(height));
    }
    Ok(RestoreSummary { previous_height, height: ledger.height().max(previous_height), filled_block_count })
}

fn apply_block(
    ledger: &mut Ledger,
    queue: &mut PendingQueue,
    block: CertifiedBlock,
    scheme: &Scheme,
    is_last: bool,
) -> Result<Commit, String> {
    let execution = ledger.execute(&block.block).map_err(|error| error.to_string())?;
    if (execution.block_hash, execution.state_root) != (block.block_hash, block.state_root) {
        return Err("its entries do not yield its block_hash and state_root".into());
    }
    let is_checkpoint = block.block.height.is_multiple_of(CHECKPOINT_INTERVAL_BLOCKS);
    if is_last || is_checkpoint || execution.next_committee().hash() != ledger.committee().hash() {
        block.verify_certificate(scheme, ledger.committee(), &ledger.chain_id()).map_err(|error| error.to_string())?;
    }
    let resolution = queue.resolve_block(&block.block, None, 0);
    let commit = Commit::new(block, *ledger.header(), &execution, resolution);
    ledger.apply(execution);
    Ok(commit)
}
