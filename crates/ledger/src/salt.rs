//! The salted Merkle tree of a block's entries, with which a receipt proves one entry and discloses no other.
//!
//! Entries are short enough to guess, so every hash that a receipt shows depends on a secret. The secret is a running
//! hash of all entries, random boot identifiers included, and is part of the state, so it takes no airtime.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex};

use crate::{
    Block, EncodedEntry, Header, hash_outcomes,
    state::{Record, SaltSeed, State, append_value},
};

const SEED_DOMAIN: &[u8] = b"slotledger/2/salt seed";
const SALT_DOMAIN: &[u8] = b"slotledger/2/block salt";
const ENTRY_SALTS_DOMAIN: &[u8] = b"slotledger/2/entry salts";
const SALTED_HASH_DOMAIN: &[u8] = b"slotledger/2/salted hash";
// BLAKE3's keyed mode separates leaves from branches without a second compression.
const LEAF_KEY: &[u8; 32] = b"slotledger/2/entry tree leaf....";
const BRANCH_KEY: &[u8; 32] = b"slotledger/2/entry tree branch..";
/// Precedes a stored salt. A certified block starts with its format version, 1.
const SALT_TAG: u8 = 2;
const SALT_BYTES: usize = 16;

/// The secret of one block. Blocks of rule version 1 and empty blocks have none. It belongs with the block's entries:
/// whoever has it can test guesses of them against a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSalt(#[serde(with = "crate::compact")] [u8; SALT_BYTES]);

/// One entry and its outcome, with their path to a header's `entries_hash`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EntryProof {
    /// The entry's index in its block.
    pub index: usize,
    /// The submitting depot.
    pub depot: NodeIndex,
    /// Whether the entry took effect.
    pub is_applied: bool,
    /// The entry.
    pub entry: EncodedEntry,
    #[serde(with = "crate::compact")]
    entry_salt: [u8; SALT_BYTES],
    /// From the leaf upwards.
    siblings: Vec<Sibling>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sibling(#[serde(with = "crate::compact")] Digest);

impl BlockSalt {
    /// Advances the seed in `state` by the entries with `unsalted_entries_hash`, and returns their block's salt.
    pub(crate) fn derive(state: &mut State, parent: &Header, unsalted_entries_hash: &Digest) -> Self {
        let mut input = [SEED_DOMAIN, unsalted_entries_hash].concat();
        match state.get(()) {
            Some(SaltSeed(seed)) => input.extend(seed),
            // A receipt shows the hash of each of these values, but neither value.
            None => append_value(&(parent, state.trie.get_root_preimage()), &mut input),
        }
        let seed: Digest = blake3::hash(&input).into();
        state.trie = state.trie.update(&[(SaltSeed::to_key(()), Some(&seed))]);
        let mut salt = [0; SALT_BYTES];
        blake3::Hasher::new().update(SALT_DOMAIN).update(&seed).finalize_xof().fill(&mut salt);
        Self(salt)
    }

    /// Returns the bytes that precede a stored certified block with `salt`.
    pub fn encode_prefix(salt: Option<Self>) -> Vec<u8> {
        salt.map_or_else(Vec::new, |salt| [&[SALT_TAG][..], &salt.0].concat())
    }

    /// Splits the output of [`BlockSalt::encode_prefix`] from the certified block after it.
    pub fn split_prefix(bytes: &[u8]) -> (Option<Self>, &[u8]) {
        match bytes.strip_prefix(&[SALT_TAG]).and_then(<[u8]>::split_first_chunk) {
            Some((salt, remainder)) => (Some(Self(*salt)), remainder),
            None => (None, bytes),
        }
    }

    /// Returns the proof of the entry at `index` of `block`, if there is one. `applied_flags` are by entry index.
    pub fn prove_entry(&self, block: &Block, applied_flags: &[bool], index: usize) -> Option<EntryProof> {
        let ((depot, entry), &is_applied) = block.iter_entries().zip(applied_flags).nth(index)?;
        let (mut level, mut siblings, mut node_index) = (self.hash_leaves(block, applied_flags), Vec::new(), index);
        while level.len() > 1 {
            siblings.extend(level.get(node_index ^ 1).copied().map(Sibling));
            (level, node_index) = (hash_level(&level), node_index / 2);
        }
        let entry_salt = self.derive_entry_salts(index + 1)[index];
        Some(EntryProof { index, depot, is_applied, entry: entry.clone(), entry_salt, siblings })
    }

    fn derive_entry_salts(&self, entry_count: usize) -> Vec<[u8; SALT_BYTES]> {
        let mut salts = vec![[0; SALT_BYTES]; entry_count];
        blake3::Hasher::new().update(ENTRY_SALTS_DOMAIN).update(&self.0).finalize_xof().fill(salts.as_flattened_mut());
        salts
    }

    fn hash_leaves(&self, block: &Block, applied_flags: &[bool]) -> Vec<Digest> {
        let entries = block.iter_entries().zip(applied_flags).zip(self.derive_entry_salts(applied_flags.len()));
        let leaves = entries.enumerate().map(|(index, (((depot, entry), &is_applied), entry_salt))| {
            hash_leaf(&entry_salt, index, depot, is_applied, entry)
        });
        leaves.collect()
    }
}

impl EntryProof {
    /// Returns the `entries_hash` that a header must have for this proof to be valid.
    pub fn compute_root(&self) -> Digest {
        let leaf = hash_leaf(&self.entry_salt, self.index, self.depot, self.is_applied, &self.entry);
        self.siblings.iter().fold(leaf, |hash, sibling| hash_branch(&hash, &sibling.0))
    }
}

impl Block {
    /// Returns the header's `entries_hash` and `outcomes_hash`. `applied_flags` are by entry index.
    pub fn hash_entries_and_outcomes(&self, applied_flags: &[bool], salt: Option<BlockSalt>) -> (Digest, Digest) {
        let outcomes_hash = apply_salt(hash_outcomes(applied_flags.iter().copied()), salt);
        let Some(salt) = salt else { return (self.hash_entries(), outcomes_hash) };
        // An entry without a flag still gets a leaf, so that it changes the root.
        let mut padded_flags = applied_flags.to_vec();
        padded_flags.resize(self.count_entries(), false);
        let mut level = salt.hash_leaves(self, &padded_flags);
        while level.len() > 1 {
            level = hash_level(&level);
        }
        (level.first().copied().unwrap_or_default(), outcomes_hash)
    }
}

/// Returns the form in which the header of a block with `salt` holds `hash`.
pub fn apply_salt(hash: Digest, salt: Option<BlockSalt>) -> Digest {
    salt.map_or(hash, |salt| blake3::hash(&[SALTED_HASH_DOMAIN, &salt.0, &hash].concat()).into())
}

fn hash_leaf(entry_salt: &[u8], index: usize, depot: NodeIndex, is_applied: bool, entry: &EncodedEntry) -> Digest {
    let fields =
        [entry_salt, &(index as u64).to_be_bytes(), &depot.to_be_bytes(), &[is_applied.into()], entry.as_bytes()];
    blake3::keyed_hash(LEAF_KEY, &fields.concat()).into()
}

/// Sorts the children, so that a path needs no directions. Each leaf covers its own index.
fn hash_branch(left: &Digest, right: &Digest) -> Digest {
    blake3::keyed_hash(BRANCH_KEY, [*left.min(right), *left.max(right)].as_flattened()).into()
}

/// Hashes adjacent pairs. An unpaired last node moves up unchanged.
fn hash_level(level: &[Digest]) -> Vec<Digest> {
    let (pairs, remainder) = level.as_chunks();
    pairs.iter().map(|[left, right]| hash_branch(left, right)).chain(remainder.iter().copied()).collect()
}
