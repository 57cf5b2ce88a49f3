//! A persistent Merkle radix trie from integer keys to byte strings.
//!
//! The shape depends only on the content: a set of records is a leaf if it is small, and otherwise a branch on the
//! highest digit in which its keys differ. Keys are not hashed, so ranges can be scanned and neighbouring keys share
//! a leaf; the depth is still at most the number of digits. An update copies and rehashes only the paths it touches.

mod coder;
mod delta_model;
mod household_model;
mod stream;

use std::{
    fmt,
    io::{self, Read},
    sync::Arc,
};

use slotledger_crypto::Digest;

pub(crate) use self::stream::{StreamDecoder, UnitError};

/// The key of a record.
pub(crate) type Key = u128;
/// A record's new value, or `None` to delete it.
pub(crate) type Write<'a> = (Key, Option<&'a [u8]>);
type Record<'a> = (Key, &'a [u8]);
type Children = [Option<Arc<Node>>; CHILD_COUNT];

const DIGIT_BITS: u32 = 2;
const CHILD_COUNT: usize = 1 << DIGIT_BITS;
const MAX_LEAF_RECORDS: usize = 64;
/// With this limit, one leaf is about one BLAKE3 chunk, and a large value is never rehashed for a neighbour's change.
const MAX_LEAF_VALUE_BYTES: usize = 960;
/// The longest varints of a key and of a length.
const MAX_RECORD_PREFIX_BYTES: usize = 19 + 10;
/// Branch hashes use BLAKE3's keyed mode, which separates them from leaf hashes without a third compression.
const BRANCH_HASH_KEY: &[u8; 32] = b"slotledger/1/state trie branch..";

/// An immutable map with a collision-resistant root hash.
#[derive(Clone, Default)]
pub(crate) struct Trie(Option<Arc<Node>>);

struct Node {
    hash: Digest,
    first_key: Key,
    record_count: usize,
    value_bytes: usize,
    body: Body,
}

enum Body {
    /// The records, as written by [`write_records`]. The hash covers exactly these bytes.
    Leaf(Box<[u8]>),
    /// At least two subtrees, by the digit at bit `shift`. Their keys agree in all higher bits.
    Branch { shift: u32, children: Children },
}

impl Trie {
    /// Returns the hash of the content; all zeros if it is empty.
    pub fn root(&self) -> Digest {
        get_hash(&self.0)
    }

    /// Returns the bytes whose hash is [`Trie::root`].
    pub fn get_root_preimage(&self) -> Vec<u8> {
        self.0.as_deref().map_or_else(Vec::new, |node| match &node.body {
            Body::Leaf(bytes) => bytes.to_vec(),
            Body::Branch { children, .. } => children.iter().flat_map(get_hash).collect(),
        })
    }

    pub fn get(&self, key: Key) -> Option<&[u8]> {
        let mut node = self.0.as_deref()?;
        loop {
            match &node.body {
                Body::Branch { shift, children } => node = children[get_digit(key, *shift)].as_deref()?,
                Body::Leaf(bytes) => {
                    let record = Records::new(bytes).find(|&(record_key, _)| record_key >= key);
                    return record.filter(|&(record_key, _)| record_key == key).map(|(_, value)| value);
                }
            }
        }
    }

    /// Iterates in ascending order over the records whose key is at least `start`.
    pub fn iter_from(&self, start: Key) -> impl Iterator<Item = Record<'_>> {
        iter_records(self.0.as_deref(), start)
    }

    /// Returns the trie after `writes`, which are strictly ascending by key.
    pub fn update(&self, writes: &[Write]) -> Self {
        Self(update_node(self.0.as_ref(), writes))
    }

    /// Returns an equal trie that shares with `base` each equal subtree from the key `start` on, and so needs no memory
    /// for it.
    fn share_subtrees(&self, base: &Self, start: Key) -> Self {
        Self(self.0.as_ref().map(|node| share_node(node, base, start)))
    }

    /// Writes all records to `output`.
    pub fn write_to(&self, output: &mut impl io::Write) -> io::Result<()> {
        write_records(self.iter_from(0), output)
    }

    /// Rebuilds a trie from the output of [`Trie::write_to`]. Returns `None` if a record is malformed.
    pub fn read_from(mut input: impl Read) -> io::Result<Option<Self>> {
        // Loading in chunks bounds the temporary memory; each chunk only rehashes the trie's rightmost path.
        const CHUNK_BYTES: u64 = 16 * 1024;
        let (mut trie, mut buffer, mut next_key) = (Self::default(), Vec::new(), 0);
        while input.by_ref().take(CHUNK_BYTES).read_to_end(&mut buffer)? > 0 {
            let mut records = Records { bytes: &buffer, next_key };
            trie = trie.update(&Vec::from_iter(records.by_ref().map(|(key, value)| (key, Some(value)))));
            next_key = records.next_key;
            buffer.drain(..buffer.len() - records.bytes.len());
        }
        Ok(buffer.is_empty().then_some(trie))
    }
}

impl fmt::Debug for Trie {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Trie({})", hex::encode(self.root()))
    }
}

/// Writes, for each record, the number of keys skipped since the previous record and the length-prefixed value.
fn write_records<'a>(records: impl Iterator<Item = Record<'a>>, output: &mut impl io::Write) -> io::Result<()> {
    let mut next_key = 0;
    let mut prefix = [0; MAX_RECORD_PREFIX_BYTES];
    for (key, value) in records {
        output.write_all(postcard::to_slice(&(key - next_key, value.len()), &mut prefix).expect("the prefix fits"))?;
        output.write_all(value)?;
        next_key = key + 1;
    }
    Ok(())
}

/// Reads the output of [`write_records`]. It stops before a malformed record.
struct Records<'a> {
    bytes: &'a [u8],
    next_key: Key,
}

impl<'a> Records<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, next_key: 0 }
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    fn next(&mut self) -> Option<Record<'a>> {
        let ((skipped_count, value), remainder) = postcard::take_from_bytes::<(Key, &[u8])>(self.bytes).ok()?;
        let key = self.next_key.checked_add(skipped_count)?;
        self.next_key = key.checked_add(1)?;
        self.bytes = remainder;
        Some((key, value))
    }
}

fn iter_records(root: Option<&Node>, start: Key) -> impl Iterator<Item = Record<'_>> {
    let mut stack = Vec::from_iter(root);
    let leaves = std::iter::from_fn(move || {
        loop {
            match &stack.pop()?.body {
                Body::Leaf(bytes) => return Some(Records::new(bytes)),
                Body::Branch { shift, children } => {
                    let children = children.iter().rev().filter_map(Option::as_deref);
                    stack.extend(children.filter(|child| child.first_key >> shift >= start >> shift));
                }
            }
        }
    });
    leaves.flatten().skip_while(move |&(key, _)| key < start)
}

fn share_node(node: &Arc<Node>, base: &Trie, start: Key) -> Arc<Node> {
    let mut base_path = std::iter::successors(base.0.as_ref(), |parent| match &parent.body {
        Body::Branch { shift, children } => children[get_digit(node.first_key, *shift)].as_ref(),
        Body::Leaf(_) => None,
    });
    match (base_path.find(|base_node| base_node.hash == node.hash), &node.body) {
        (Some(base_node), _) => Arc::clone(base_node),
        (None, Body::Leaf(_)) => Arc::clone(node),
        (None, &Body::Branch { shift, ref children }) => {
            let share_child = |child: &Arc<Node>| match child.first_key >> shift >= start >> shift {
                true => share_node(child, base, start),
                false => Arc::clone(child),
            };
            let children = children.each_ref().map(|child| child.as_ref().map(share_child));
            Arc::new(Node { body: Body::Branch { shift, children }, ..**node })
        }
    }
}

fn get_hash(node: &Option<Arc<Node>>) -> Digest {
    node.as_ref().map_or([0; 32], |node| node.hash)
}

fn hash_children(hashes: &[Digest; CHILD_COUNT]) -> Digest {
    blake3::keyed_hash(BRANCH_HASH_KEY, hashes.as_flattened()).into()
}

fn get_digit(key: Key, shift: u32) -> usize {
    (key >> shift) as usize % CHILD_COUNT
}

/// Returns the position of the highest digit that is not zero in `difference`.
fn get_highest_shift(difference: Key) -> u32 {
    difference.checked_ilog2().unwrap_or(0) / DIGIT_BITS * DIGIT_BITS
}

fn fits_in_leaf(record_count: usize, value_bytes: usize) -> bool {
    record_count == 1 || record_count <= MAX_LEAF_RECORDS && value_bytes <= MAX_LEAF_VALUE_BYTES
}

/// Splits `items`, which are sorted and agree above the digit at `shift`, by that digit.
fn split_by_digit<T>(mut items: &[(Key, T)], shift: u32) -> [&[(Key, T)]; CHILD_COUNT] {
    std::array::from_fn(|digit| {
        let group;
        (group, items) = items.split_at(items.partition_point(|(key, _)| get_digit(*key, shift) <= digit));
        group
    })
}

fn update_node(node: Option<&Arc<Node>>, writes: &[Write]) -> Option<Arc<Node>> {
    let (Some((lowest_key, _)), Some((highest_key, _))) = (writes.first(), writes.last()) else {
        return node.cloned();
    };
    let (node, shift, children) = match node.map(|node| (node, &node.body)) {
        None => return build_node(&merge_writes(std::iter::empty(), writes.iter().copied()).collect::<Vec<_>>()),
        Some((node, Body::Leaf(bytes))) => {
            let mut records = Vec::with_capacity(node.record_count + writes.len());
            records.extend(merge_writes(Records::new(bytes), writes.iter().copied()));
            return build_node(&records);
        }
        Some((node, Body::Branch { shift, children })) => (node, *shift, children),
    };
    // A write outside the branch's prefix turns the branch into one child of a new, higher branch.
    let new_shift = shift.max(get_highest_shift((lowest_key ^ node.first_key) | (highest_key ^ node.first_key)));
    let groups = split_by_digit(writes, new_shift);
    let new_children = std::array::from_fn(|digit| {
        let child = match new_shift == shift {
            true => children[digit].as_ref(),
            false => (digit == get_digit(node.first_key, new_shift)).then_some(node),
        };
        update_node(child, groups[digit])
    });
    join_children(new_shift, new_children)
}

/// Applies `writes` to `records`. Both are strictly ascending by key, and so is the result.
pub(super) fn merge_writes<'a>(
    records: impl Iterator<Item = Record<'a>>,
    writes: impl Iterator<Item = Write<'a>>,
) -> impl Iterator<Item = Record<'a>> {
    let (mut records, mut writes) = (records.peekable(), writes.peekable());
    std::iter::from_fn(move || {
        loop {
            let Some((key, value)) = writes.next_if(|write| records.peek().is_none_or(|record| write.0 <= record.0))
            else {
                return records.next();
            };
            records.next_if(|record| record.0 == key);
            if let Some(value) = value {
                return Some((key, value));
            }
        }
    })
}

fn build_node(records: &[Record]) -> Option<Arc<Node>> {
    let (first_key, last_key) = (records.first()?.0, records.last()?.0);
    let value_bytes = records.iter().map(|(_, value)| value.len()).sum();
    if !fits_in_leaf(records.len(), value_bytes) {
        let shift = get_highest_shift(first_key ^ last_key);
        return join_children(shift, split_by_digit(records, shift).map(build_node));
    }
    let mut bytes = Vec::with_capacity(value_bytes + 3 * records.len() + size_of::<Key>());
    write_records(records.iter().copied(), &mut bytes).expect("writing to a vector cannot fail");
    let hash = blake3::hash(&bytes).into();
    Some(Arc::new(Node { hash, first_key, record_count: records.len(), value_bytes, body: Body::Leaf(bytes.into()) }))
}

fn join_children(shift: u32, children: Children) -> Option<Arc<Node>> {
    let iter_children = || children.iter().flatten();
    if iter_children().count() <= 1 {
        return children.into_iter().flatten().next();
    }
    let record_count = iter_children().map(|child| child.record_count).sum();
    let value_bytes = iter_children().map(|child| child.value_bytes).sum();
    if fits_in_leaf(record_count, value_bytes) {
        return build_node(&iter_children().flat_map(|child| iter_records(Some(child), 0)).collect::<Vec<_>>());
    }
    let first_key = iter_children().next()?.first_key;
    let hash = hash_children(&children.each_ref().map(get_hash));
    Some(Arc::new(Node { hash, first_key, record_count, value_bytes, body: Body::Branch { shift, children } }))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// Dense clusters at several scales, so that leaves split and merge and branches gain higher parents.
    fn generate_key() -> impl Strategy<Value = Key> {
        (0..3_u128, 0..3_u128, 0..200_u128).prop_map(|(high, middle, low)| high << 113 | middle << 37 | low)
    }

    fn generate_value() -> impl Strategy<Value = Vec<u8>> {
        (prop_oneof![100 => 0..8_usize, 1 => 400..1200_usize], any::<u8>())
            .prop_map(|(length, byte)| vec![byte; length])
    }

    fn list_leaves(node: &Arc<Node>) -> Vec<*const Node> {
        match &node.body {
            Body::Leaf(_) => vec![Arc::as_ptr(node)],
            Body::Branch { children, .. } => children.iter().flatten().flat_map(list_leaves).collect(),
        }
    }

    #[test]
    fn decoded_stream_shares_every_unchanged_leaf_with_its_base() {
        let base = Trie::default().update(&Vec::from_iter((0..20_000).map(|key| (key, Some(&[7; 9][..])))));
        let (changed, mut stream) = (base.update(&[(5, None), (12_345, Some(&[8]))]), Vec::new());
        changed.write_stream(&mut stream).unwrap();
        let (mut decoder, mut offset) = (StreamDecoder::new(changed.root()), 0);
        decoder.base = base.clone();
        while let Some(unit_bytes) = decoder.decode_unit(&stream[offset..]).unwrap() {
            offset += unit_bytes;
        }
        let decoded = decoder.get_complete_trie().unwrap();
        assert!(decoded.root() == changed.root() && decoded.iter_from(0).eq(changed.iter_from(0)));
        let [base_leaves, leaves] = [&base, decoded].map(|trie| list_leaves(trie.0.as_ref().unwrap()));
        assert_eq!(leaves.iter().filter(|leaf| !base_leaves.contains(leaf)).count(), 2);
    }

    proptest! {
        #[test]
        fn content_matches_a_map_and_determines_the_root(
            batches in prop::collection::vec(
                prop::collection::btree_map(generate_key(), prop::option::of(generate_value()), 0..600),
                1..8,
            ),
            start in generate_key(),
        ) {
            let (mut trie, mut expected) = (Trie::default(), BTreeMap::new());
            for batch in &batches {
                let (previous_trie, previous_expected) = (trie.clone(), expected.clone());
                trie = trie.update(&batch.iter().map(|(&key, value)| (key, value.as_deref())).collect::<Vec<_>>());
                for (&key, value) in batch {
                    match value {
                        Some(value) => expected.insert(key, value.as_slice()),
                        None => expected.remove(&key),
                    };
                    prop_assert_eq!(trie.get(key), value.as_deref());
                }
                prop_assert!(trie.iter_from(start).eq(expected.range(start..).map(|(&key, &value)| (key, value))));
                prop_assert_eq!(trie.root() == previous_trie.root(), expected == previous_expected);
                prop_assert!(previous_trie.iter_from(0).eq(previous_expected));
                let mut bytes = Vec::new();
                trie.write_to(&mut bytes).unwrap();
                prop_assert_eq!(Trie::read_from(&bytes[..]).unwrap().unwrap().root(), trie.root());
            }
        }
    }
}
