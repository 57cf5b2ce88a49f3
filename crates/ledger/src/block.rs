//! Blocks, their headers and their byte form.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex};

use crate::{
    Catalog, Date, DecodeError, EncodedEntry, Movement,
    binary::{append_value, take_value},
};

const HEADER_DOMAIN: &[u8] = b"slotledger/1/header";
const ENTRIES_DOMAIN: &[u8] = b"slotledger/1/entries";
const EFFECTS_DOMAIN: &[u8] = b"slotledger/1/effects";
const OUTCOMES_DOMAIN: &[u8] = b"slotledger/1/outcomes";

/// One depot's consecutive entries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    /// The submitting depot.
    pub depot: NodeIndex,
    /// At least one entry.
    pub entries: Vec<EncodedEntry>,
}

/// The entries of one height.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Block {
    /// The height, from 1.
    pub height: u64,
    /// The batches, strictly ascending by depot. An entry's index counts through all of them.
    pub batches: Vec<Batch>,
}

/// A block cannot follow the ledger's last block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The block is not at the next height.
    #[error("the block has height {actual}; expected {expected}")]
    WrongHeight {
        /// The next height.
        expected: u64,
        /// The block's height.
        actual: u64,
    },
    /// This depot's batch has no entry.
    #[error("the batch of depot {0} is empty")]
    EmptyBatch(NodeIndex),
    /// This depot's batch follows that of an equal or higher depot.
    #[error("the batch of depot {0} is not in strictly ascending order")]
    UnorderedBatch(NodeIndex),
    /// This depot is not in the committee.
    #[error("depot {0} has a batch but is not a committee member")]
    NotMember(NodeIndex),
    /// This depot has exceeded its share of work, so that none of its entries may be in the block.
    #[error("depot {0} has a batch but has exceeded its share of work")]
    DeferredBatch(NodeIndex),
    /// A quorum has started rules that this software lacks. It can execute no further block.
    #[error("the ledger runs rule version {active}, and this software has versions up to {supported}; upgrade it")]
    UnsupportedRuleVersion {
        /// The ledger's rule version.
        active: u32,
        /// [`crate::RULE_VERSION`].
        supported: u32,
    },
}

/// Everything that a block hash covers, beside the chain id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The block's height.
    pub height: u64,
    /// The previous block's hash; the chain id at height 1.
    #[serde(with = "crate::compact")]
    pub parent_hash: Digest,
    /// See [`Block::hash_entries_and_outcomes`].
    #[serde(with = "crate::compact")]
    pub entries_hash: Digest,
    /// [`hash_outcomes`], after [`crate::apply_salt`].
    #[serde(with = "crate::compact")]
    pub outcomes_hash: Digest,
    /// [`hash_effects`], after [`crate::apply_salt`].
    #[serde(with = "crate::compact")]
    pub effects_hash: Digest,
    /// The root of the state after the block.
    #[serde(with = "crate::compact")]
    pub state_root: Digest,
    /// [`crate::Committee::hash`] of the signers of the next height.
    #[serde(with = "crate::compact")]
    pub next_committee_hash: Digest,
}

impl Header {
    /// Returns the block hash. At height 0, which has no block, it is `chain_id`.
    pub fn compute_block_hash(&self, chain_id: &Digest) -> Digest {
        if self.height == 0 {
            return *chain_id;
        }
        let mut hasher = blake3::Hasher::new();
        hasher.update(HEADER_DOMAIN).update(chain_id).update(&self.height.to_be_bytes());
        for hash in [
            self.parent_hash,
            self.entries_hash,
            self.outcomes_hash,
            self.effects_hash,
            self.state_root,
            self.next_committee_hash,
        ] {
            hasher.update(&hash);
        }
        hasher.finalize().into()
    }
}

/// Hashes, for each entry of a block in order, whether it was applied.
pub fn hash_outcomes(applied_flags: impl IntoIterator<Item = bool>) -> Digest {
    let mut input = OUTCOMES_DOMAIN.to_vec();
    input.extend(applied_flags.into_iter().map(u8::from));
    blake3::hash(&input).into()
}

/// Hashes what a report needs from a block: the date after it, its movements, and the catalog if the block changed it.
pub fn hash_effects(date: Date, movements: &[Movement], new_catalog: Option<&Catalog>) -> Digest {
    let mut input = EFFECTS_DOMAIN.to_vec();
    append_value(&(date, movements, new_catalog), &mut input);
    blake3::hash(&input).into()
}

impl Block {
    /// Returns the number of entries.
    pub fn count_entries(&self) -> usize {
        self.batches.iter().map(|batch| batch.entries.len()).sum()
    }

    /// Returns the batch of `depot`, if the block has one.
    pub fn find_batch(&self, depot: NodeIndex) -> Option<&Batch> {
        self.batches.iter().find(|batch| batch.depot == depot)
    }

    /// Returns the index in the block at which the entries of `depot` start.
    pub fn get_first_entry_index(&self, depot: NodeIndex) -> usize {
        self.batches.iter().take_while(|batch| batch.depot < depot).map(|batch| batch.entries.len()).sum()
    }

    /// Iterates over the entries in index order, each with its depot.
    pub fn iter_entries(&self) -> impl Iterator<Item = (NodeIndex, &EncodedEntry)> {
        self.batches.iter().flat_map(|batch| batch.entries.iter().map(|entry| (batch.depot, entry)))
    }

    /// Hashes each entry with its depot and length. This is the `entries_hash` of a block without a salt.
    pub fn hash_entries(&self) -> Digest {
        let mut input = ENTRIES_DOMAIN.to_vec();
        for (depot, entry) in self.iter_entries() {
            input.extend(depot.to_be_bytes());
            input.push(entry.as_bytes().len() as u8);
            input.extend(entry.as_bytes());
        }
        blake3::hash(&input).into()
    }

    /// Appends the compact, self-delimiting form of the block to `output`. Its container carries the format version.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        append_value(&(self.height, self.batches.len()), output);
        for batch in &self.batches {
            append_value(&(batch.depot, batch.entries.len()), output);
            batch.entries.iter().for_each(|entry| output.extend(entry.as_bytes()));
        }
    }

    /// Splits the output of [`Block::write_to`] at the start of `bytes` from the bytes after it.
    pub fn split_first(mut bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let (height, batch_count): (u64, usize) = take_value(&mut bytes, "block height and batch count")?;
        let mut batches = Vec::new();
        for _ in 0..batch_count {
            let (depot, entry_count): (NodeIndex, usize) = take_value(&mut bytes, "batch depot and entry count")?;
            let mut entries = Vec::new();
            for _ in 0..entry_count {
                let entry;
                (entry, bytes) = EncodedEntry::split_first(bytes)?;
                entries.push(entry);
            }
            batches.push(Batch { depot, entries });
        }
        Ok((Self { height, batches }, bytes))
    }
}
