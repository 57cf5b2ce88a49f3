//! Checks every commit of every honest node as it happens, from outside the core.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use slotledger_core_api::{Commit, Installation};
use slotledger_crypto::{Digest, NodeIndex, Scheme};
use slotledger_ledger::{CertifiedBlock, Committee, Ledger};

/// The history that the honest nodes have committed so far.
pub struct SafetyChecker {
    scheme: Scheme,
    chain_id: Digest,
    /// The signers of the blocks above each height at which they changed.
    committees: Vec<(u64, Committee)>,
    /// The workload row of each confirmed height and index, and the reverse.
    rows: HashMap<(u64, usize), usize>,
    positions: HashMap<usize, (u64, usize)>,
    /// The first commit seen at each height.
    blocks: BTreeMap<u64, Arc<CertifiedBlock>>,
}

impl SafetyChecker {
    pub fn new(genesis_ledger: &Ledger, scheme: Scheme) -> Self {
        let committees = vec![(0, genesis_ledger.committee().clone())];
        Self {
            scheme,
            chain_id: genesis_ledger.chain_id(),
            committees,
            rows: HashMap::new(),
            positions: HashMap::new(),
            blocks: BTreeMap::new(),
        }
    }

    /// Returns the greatest height that an honest node has committed.
    pub fn get_height(&self) -> u64 {
        self.blocks.last_key_value().map_or(0, |(&height, _)| height)
    }

    /// Checks that `commit` follows `previous_height` on its node, has a valid certificate and agrees with every other
    /// commit at its height.
    pub fn check_commit(&mut self, previous_height: u64, commit: &Commit) -> Result<(), String> {
        let (block, height) = (&commit.block, commit.block.block.height);
        if height != previous_height + 1 {
            return Err(format!("committed height {height} after height {previous_height}"));
        }
        let first = self.blocks.get(&height);
        if first.is_some_and(|first| {
            (first.block_hash, first.state_root, &first.block) != (block.block_hash, block.state_root, &block.block)
        }) {
            return Err(format!("committed another block than other nodes at height {height}"));
        }
        let is_first = first.is_none();
        self.check_new_certificate(block)?;
        if is_first && commit.header.next_committee_hash != commit.parent_header.next_committee_hash {
            self.committees.push((height, commit.next_committee.clone()));
        }
        Ok(())
    }

    /// Checks the certificate of `block` unless it is the last one seen at that height, which most nodes store.
    fn check_new_certificate(&mut self, block: &CertifiedBlock) -> Result<(), String> {
        if self.blocks.get(&block.block.height).is_none_or(|known| known.certificate != block.certificate) {
            self.check_certificate(block)?;
            self.blocks.insert(block.block.height, Arc::new(block.clone()));
        }
        Ok(())
    }

    /// Remembers `block` as committed, unless its height has one.
    pub fn record_block(&mut self, block: &CertifiedBlock) {
        self.blocks.entry(block.block.height).or_insert_with(|| Arc::new(block.clone()));
    }

    /// Checks that `installation` skips ahead from `previous_height` to a state that an honest node has committed.
    pub fn check_installation(&self, previous_height: u64, installation: &Installation) -> Result<(), String> {
        let (ledger, first_height) = (&installation.state.ledger, installation.first_height);
        let height = ledger.height();
        if first_height != previous_height + 1 || height < first_height {
            return Err(format!("skipped heights {first_height} to {height} after height {previous_height}"));
        }
        let is_committed = self
            .blocks
            .get(&height)
            .is_some_and(|first| (first.block_hash, first.state_root) == (ledger.block_hash(), ledger.state_root()));
        is_committed.then_some(()).ok_or(format!("installed a state that no honest node committed at height {height}"))
    }

    /// Replaces `block` with the pointer that other disks hold, if it is equal, so that long runs fit in memory.
    pub fn intern_block(&self, block: &mut Arc<CertifiedBlock>) {
        if let Some(first) = self.blocks.get(&block.block.height).filter(|first| *first == block) {
            *block = Arc::clone(first);
        }
    }

    /// Returns the height at which the row at `row_index` was confirmed.
    pub fn get_row_height(&self, row_index: usize) -> Option<u64> {
        self.positions.get(&row_index).map(|(height, _)| *height)
    }

    /// Checks that no disk has given `position`, a height and an index, to another row, or the row another position.
    pub fn check_position(&mut self, row_index: usize, position: (u64, usize)) -> Result<(), String> {
        match (*self.rows.entry(position).or_insert(row_index), *self.positions.entry(row_index).or_insert(position)) {
            (other_row, _) if other_row != row_index => {
                Err(format!("confirmed the entry at {position:?} to rows {other_row} and {row_index}"))
            }
            (_, other) if other != position => {
                Err(format!("confirmed row {row_index} at {other:?} and at {position:?}"))
            }
            _ => Ok(()),
        }
    }

    fn check_certificate(&self, block: &CertifiedBlock) -> Result<(), String> {
        let (height, aggregate) = (block.block.height, &block.certificate.aggregate);
        let (_, committee) =
            &self.committees[self.committees.partition_point(|(change_height, _)| *change_height < height) - 1];
        // Two signer sets must share more than the f nodes that may be faulty.
        let (node_count, signer_count) =
            (committee.members().len(), aggregate.signers.intersection(&committee.members()).len());
        if 2 * signer_count <= node_count + (node_count - 1) / 3 {
            return Err(format!("committed height {height} with only {signer_count} signers of {node_count}"));
        }
        let message = block.certificate.get_message(&self.chain_id, height, &block.block_hash, &block.state_root);
        if !self.scheme.verify_aggregate(committee.public_keys(), &message, aggregate) {
            return Err(format!("committed height {height} with an invalid certificate"));
        }
        Ok(())
    }
}

/// A broken invariant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("at {time_us} us, node {node} {cause}")]
pub struct Violation {
    /// The channel time.
    pub time_us: i64,
    /// The node that broke it.
    pub node: NodeIndex,
    /// What the node did.
    pub cause: String,
}
