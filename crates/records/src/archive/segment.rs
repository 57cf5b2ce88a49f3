//! A segment: consecutive blocks of one date. Only its last block may change the committee or the catalog.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex};
use slotledger_ledger::{
    BlockSalt, Catalog, CertifiedBlock, Committee, Date, Header, ItemIndex, Movement, MovementKind, apply_salt,
    hash_effects,
};

/// The most blocks in a segment, and so the largest distance between two checkpoint certificates.
pub const MAX_SEGMENT_BLOCKS: u64 = 4096;

/// A block with the results that its hash covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivedBlock {
    /// The entries and the certificate.
    pub certified: CertifiedBlock,
    /// The salt of the header's hashes.
    pub salt: Option<BlockSalt>,
    /// For each entry, whether it was applied.
    pub applied_flags: Vec<bool>,
    /// The stock movements, in entry order.
    pub movements: Vec<Movement>,
}

/// What reports need to know about a segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The number of blocks, at least 1.
    pub block_count: u64,
    /// The hash of the last block.
    pub last_block_hash: Digest,
    /// The ledger's date after each block.
    pub date: Date,
    /// The signers of the following heights, if the last block changed them.
    pub new_committee: Option<Committee>,
    /// The catalog, if the last block changed it.
    pub new_catalog: Option<Catalog>,
    /// The sums over the blocks.
    pub totals: Totals,
}

/// Sums over consecutive blocks. Quantities are signed as in [`Movement`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The number of entries by depot.
    pub entry_counts: BTreeMap<NodeIndex, u64>,
    /// The net quantity by depot, item and cause.
    pub movements: BTreeMap<(NodeIndex, ItemIndex, MovementKind), i128>,
    /// The net quantity that other depots sent, by receiving depot and item.
    pub dispatches: BTreeMap<(NodeIndex, ItemIndex), i128>,
    /// The number of movements that undo another, by depot and item.
    pub reversal_counts: BTreeMap<(NodeIndex, ItemIndex), u64>,
}

impl ArchivedBlock {
    /// Returns the block's height.
    pub fn height(&self) -> u64 {
        self.certified.block.height
    }

    /// Rebuilds the header. `is_last` says whether this is the last block of the segment of `summary`, and
    /// `committee` holds that segment's signers.
    pub(crate) fn build_header(
        &self,
        parent_hash: Digest,
        summary: &Summary,
        is_last: bool,
        committee: &Committee,
    ) -> Header {
        let (entries_hash, outcomes_hash) =
            self.certified.block.hash_entries_and_outcomes(&self.applied_flags, self.salt);
        let effects_hash =
            hash_effects(summary.date, &self.movements, summary.new_catalog.as_ref().filter(|_| is_last));
        Header {
            height: self.height(),
            parent_hash,
            entries_hash,
            outcomes_hash,
            effects_hash: apply_salt(effects_hash, self.salt),
            state_root: self.certified.state_root,
            next_committee_hash: summary.new_committee.as_ref().filter(|_| is_last).unwrap_or(committee).hash(),
        }
    }

    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        let certified_bytes = [BlockSalt::encode_prefix(self.salt), self.certified.to_bytes()].concat();
        let fields = (certified_bytes, &self.applied_flags, &self.movements);
        postcard::to_io(&fields, output).expect("writing to a vector cannot fail");
    }

    /// Decodes the block at the start of `bytes`, checks that it has `expected_height`, and advances `bytes`.
    pub(super) fn take_from(bytes: &mut &[u8], expected_height: u64) -> Result<Self, String> {
        let describe_error = |cause: &dyn std::error::Error| format!("the block cannot be decoded: {cause}");
        let ((certified_bytes, applied_flags, movements), remainder): ((&[u8], _, _), _) =
            postcard::take_from_bytes(bytes).map_err(|error| describe_error(&error))?;
        *bytes = remainder;
        let (salt, certified_bytes) = BlockSalt::split_prefix(certified_bytes);
        let certified = CertifiedBlock::from_bytes(certified_bytes).map_err(|error| describe_error(&error))?;
        let block = Self { certified, salt, applied_flags, movements };
        if block.height() != expected_height {
            return Err(format!("the block in its position has height {}", block.height()));
        }
        Ok(block)
    }
}

impl Summary {
    pub(super) fn add_block(&mut self, block: &ArchivedBlock) {
        self.block_count += 1;
        self.last_block_hash = block.certified.block_hash;
        let totals = &mut self.totals;
        for batch in &block.certified.block.batches {
            *totals.entry_counts.entry(batch.depot).or_default() += batch.entries.len() as u64;
        }
        block.movements.iter().for_each(|movement| totals.add_movement(movement, 1));
    }
}

impl Totals {
    /// Adds `movement` if `sign` is 1, and takes it out if that is -1. It saturates, as [`Totals::sum`] does.
    pub(crate) fn add_movement(&mut self, movement: &Movement, sign: i8) {
        let &Movement { depot, item, kind, is_reversal, quantity, counterparty, .. } = movement;
        let change = i128::from(quantity) * i128::from(sign);
        let sum = self.movements.entry((depot, item, kind)).or_default();
        *sum = sum.saturating_add(change);
        if let (MovementKind::TransferOut, Some(receiver)) = (kind, counterparty) {
            let sum = self.dispatches.entry((receiver, item)).or_default();
            *sum = sum.saturating_sub(change);
        }
        if is_reversal {
            let count = self.reversal_counts.entry((depot, item)).or_default();
            *count = count.saturating_add_signed(sign.into());
        }
    }

    /// Returns the sum of `parts`. It saturates, because an unverified archive may hold any numbers.
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        fn merge<K: Copy + Ord, V: Copy + Default>(
            sums: &mut BTreeMap<K, V>,
            part: &BTreeMap<K, V>,
            add: fn(V, V) -> V,
        ) {
            for (&key, &value) in part {
                let sum = sums.entry(key).or_default();
                *sum = add(*sum, value);
            }
        }
        let mut totals = Self::default();
        for part in parts {
            merge(&mut totals.entry_counts, &part.entry_counts, u64::saturating_add);
            merge(&mut totals.movements, &part.movements, i128::saturating_add);
            merge(&mut totals.dispatches, &part.dispatches, i128::saturating_add);
            merge(&mut totals.reversal_counts, &part.reversal_counts, u64::saturating_add);
        }
        totals
    }
}
