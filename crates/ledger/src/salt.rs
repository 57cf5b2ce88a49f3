//! The salted Merkle tree of a block's entries, with which a receipt proves one entry and discloses no other.
//!
//! Entries are short enough to guess, so every hash that a receipt shows depends on a secret. The secret is a running
//! hash of all entries, random boot identifiers included, and is part of the state, so it takes no airtime.
//!
//! An entry names a long card by its register index. From rule version 3, a second tree has the text of those cards that
//! the genesis lacks, since a proof from the state would disclose the cards beside it.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use slotledger_crypto::{Digest, NodeIndex};

use crate::{
    Block, Card, EncodedEntry, Header, REGISTER_INDEX_BASE,
    binary::append_value,
    card::get_register_index,
    compact::ByteString,
    hash_outcomes,
    state::{Record, SaltSeed, State},
};

const SEED_DOMAIN: &[u8] = b"slotledger/2/salt seed";
const SALT_DOMAIN: &[u8] = b"slotledger/2/block salt";
const ENTRY_SALTS_DOMAIN: &[u8] = b"slotledger/2/entry salts";
const SALTED_HASH_DOMAIN: &[u8] = b"slotledger/2/salted hash";
// BLAKE3's keyed mode separates leaves from branches without a second compression.
const LEAF_KEY: &[u8; 32] = b"slotledger/2/entry tree leaf....";
const BRANCH_KEY: &[u8; 32] = b"slotledger/2/entry tree branch..";
const CARD_KEY: &[u8; 32] = b"slotledger/3/card tree leaf.....";
/// Precedes a stored salt. A certified block starts with its format version, 1.
const SALT_TAG: u8 = 2;
/// Precedes a stored salt that has the root of a card tree.
const CARD_SALT_TAG: u8 = 3;
const SALT_BYTES: usize = 16;

/// The secret of one block. Blocks of rule version 1 and empty blocks have none. It belongs with the block's entries:
/// whoever has it can test guesses of them against a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSalt {
    secret: [u8; SALT_BYTES],
    /// The root of the block's card tree, which only an execution can compute.
    card_root: Option<Digest>,
}

/// The text of the card in an [`EntryProof`]'s entry, with its path to the same `entries_hash`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CardProof {
    /// The card as printed.
    pub card: Card,
    /// From the leaf upwards.
    siblings: Vec<Sibling>,
}

/// An entry's index in its block, and the card that the entry names by register index.
type NamedCard = (usize, Card);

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
        let mut secret = [0; SALT_BYTES];
        blake3::Hasher::new().update(SALT_DOMAIN).update(&seed).finalize_xof().fill(&mut secret);
        Self { secret, card_root: None }
    }

    /// Returns the salt with the tree of the cards of `block` that have one of `register_indexes`. `get_card` takes a
    /// [`crate::CardNumber`].
    pub(crate) fn add_cards(self, block: &Block, register_indexes: Range<u32>, get_card: impl Fn(u64) -> Card) -> Self {
        if register_indexes.is_empty() {
            return self;
        }
        let cards = list_register_indexes(block).into_iter().filter(|(_, index)| register_indexes.contains(index));
        let cards = cards.map(|(entry_index, index)| (entry_index, get_card(REGISTER_INDEX_BASE + u64::from(index))));
        Self { card_root: compute_root(self.hash_card_leaves(&Vec::from_iter(cards))), ..self }
    }

    /// Returns the bytes that precede a stored certified block with `salt`.
    pub fn encode_prefix(salt: Option<Self>) -> Vec<u8> {
        salt.map_or_else(Vec::new, |salt| {
            [vec![if salt.card_root.is_some() { CARD_SALT_TAG } else { SALT_TAG }], salt.to_byte_string()].concat()
        })
    }

    /// Splits the output of [`BlockSalt::encode_prefix`] from the certified block after it.
    pub fn split_prefix(bytes: &[u8]) -> (Option<Self>, &[u8]) {
        let split_salt = || {
            let (&tag, remainder) = bytes.split_first()?;
            let (&secret, remainder) = remainder.split_first_chunk()?;
            let (card_root, remainder) = match tag {
                SALT_TAG => (None, remainder),
                CARD_SALT_TAG => remainder.split_first_chunk().map(|(&root, remainder)| (Some(root), remainder))?,
                _ => return None,
            };
            Some((Some(Self { secret, card_root }), remainder))
        };
        split_salt().unwrap_or((None, bytes))
    }

    /// Returns the proof of the entry at `index` of `block`, if there is one. `applied_flags` are by entry index.
    pub fn prove_entry(&self, block: &Block, applied_flags: &[bool], index: usize) -> Option<EntryProof> {
        let ((depot, entry), &is_applied) = block.iter_entries().zip(applied_flags).nth(index)?;
        let siblings = list_siblings(self.hash_leaves(block, applied_flags), index, self.card_root);
        let entry_salt = self.derive_entry_salts(index + 1)[index];
        Some(EntryProof { index, depot, is_applied, entry: entry.clone(), entry_salt, siblings })
    }

    /// Returns whether the block has a card tree.
    pub fn has_cards(&self) -> bool {
        self.card_root.is_some()
    }

    /// Returns the proof of the card of the entry at `index` of `block`, if the card tree has it. `cards` has each entry's
    /// card as a ledger of this or a later height describes it, and `genesis_card_count` is the genesis register's length.
    pub fn prove_card(
        &self,
        block: &Block,
        applied_flags: &[bool],
        cards: &[Option<Card>],
        genesis_card_count: usize,
        index: usize,
    ) -> Option<CardProof> {
        let mut candidates = list_register_indexes(block);
        candidates.retain(|&(_, register_index)| register_index as usize >= genesis_card_count);
        loop {
            let named_cards = candidates.iter().map(|&(index, _)| Some((index, (*cards.get(index)?)?)));
            let named_cards: Vec<NamedCard> = named_cards.collect::<Option<_>>()?;
            let leaf_index = named_cards.iter().position(|&(entry_index, _)| entry_index == index)?;
            let leaves = self.hash_card_leaves(&named_cards);
            if compute_root(leaves.clone()) == self.card_root {
                let siblings = list_siblings(leaves, leaf_index, compute_root(self.hash_leaves(block, applied_flags)));
                return Some(CardProof { card: named_cards[leaf_index].1, siblings });
            }
            // A hostile depot may have named a register index that was not assigned yet.
            let last_register_index = candidates.iter().map(|&(_, register_index)| register_index).max()?;
            candidates.retain(|&(_, register_index)| register_index < last_register_index);
        }
    }

    /// `cards` are in entry order.
    fn hash_card_leaves(&self, cards: &[NamedCard]) -> Vec<Digest> {
        let entry_salts = self.derive_entry_salts(cards.last().map_or(0, |(index, _)| index + 1));
        cards.iter().map(|&(index, card)| hash_card_leaf(&entry_salts[index], index, card)).collect()
    }

    fn derive_entry_salts(&self, entry_count: usize) -> Vec<[u8; SALT_BYTES]> {
        let mut salts = vec![[0; SALT_BYTES]; entry_count];
        blake3::Hasher::new()
            .update(ENTRY_SALTS_DOMAIN)
            .update(&self.secret)
            .finalize_xof()
            .fill(salts.as_flattened_mut());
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
        follow_path(leaf, &self.siblings)
    }
}

impl CardProof {
    /// Returns the `entries_hash` that a header must have for this to be the card of the entry in `entry_proof`.
    pub fn compute_root(&self, entry_proof: &EntryProof) -> Digest {
        follow_path(hash_card_leaf(&entry_proof.entry_salt, entry_proof.index, self.card), &self.siblings)
    }
}

impl ByteString for BlockSalt {
    fn to_byte_string(&self) -> Vec<u8> {
        [&self.secret[..], self.card_root.as_slice().as_flattened()].concat()
    }

    fn from_byte_string(mut bytes: Vec<u8>) -> Result<Self, String> {
        let card_root = (bytes.len() > SALT_BYTES).then(|| Digest::from_byte_string(bytes.split_off(SALT_BYTES)));
        Ok(Self { secret: ByteString::from_byte_string(bytes)?, card_root: card_root.transpose()? })
    }
}

impl Serialize for BlockSalt {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        crate::compact::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for BlockSalt {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        crate::compact::deserialize(deserializer)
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
        let entry_root = compute_root(salt.hash_leaves(self, &padded_flags)).unwrap_or_default();
        (salt.card_root.map_or(entry_root, |card_root| hash_branch(&entry_root, &card_root)), outcomes_hash)
    }
}

/// Returns the form in which the header of a block with `salt` holds `hash`.
pub fn apply_salt(hash: Digest, salt: Option<BlockSalt>) -> Digest {
    salt.map_or(hash, |salt| blake3::hash(&[SALTED_HASH_DOMAIN, &salt.secret, &hash].concat()).into())
}

fn hash_leaf(entry_salt: &[u8], index: usize, depot: NodeIndex, is_applied: bool, entry: &EncodedEntry) -> Digest {
    let fields =
        [entry_salt, &(index as u64).to_be_bytes(), &depot.to_be_bytes(), &[is_applied.into()], entry.as_bytes()];
    blake3::keyed_hash(LEAF_KEY, &fields.concat()).into()
}

fn hash_card_leaf(entry_salt: &[u8], index: usize, card: Card) -> Digest {
    let fields = [entry_salt, &(index as u64).to_be_bytes(), card.to_string().as_bytes()].concat();
    blake3::keyed_hash(CARD_KEY, &fields).into()
}

/// Returns the index of each entry that names its card by register index, with that register index.
fn list_register_indexes(block: &Block) -> Vec<(usize, u32)> {
    let find_register_index = |entry: &EncodedEntry| get_register_index(entry.decode().get_card()?);
    let entries = block.iter_entries().enumerate();
    entries.filter_map(|(index, (_, entry))| Some((index, find_register_index(entry)?))).collect()
}

fn compute_root(mut level: Vec<Digest>) -> Option<Digest> {
    while level.len() > 1 {
        level = hash_level(&level);
    }
    level.pop()
}

/// Returns the siblings from the leaf at `index` of `level` upwards, and then `other_root`.
fn list_siblings(mut level: Vec<Digest>, mut index: usize, other_root: Option<Digest>) -> Vec<Sibling> {
    let mut siblings = Vec::new();
    while level.len() > 1 {
        siblings.extend(level.get(index ^ 1).copied());
        (level, index) = (hash_level(&level), index / 2);
    }
    siblings.into_iter().chain(other_root).map(Sibling).collect()
}

fn follow_path(leaf: Digest, siblings: &[Sibling]) -> Digest {
    siblings.iter().fold(leaf, |hash, sibling| hash_branch(&hash, &sibling.0))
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
