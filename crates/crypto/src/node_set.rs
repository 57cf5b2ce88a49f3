//! A fixed-size set of node indexes.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::NodeIndex;

/// The largest supported committee. A signer bitmap of this size still fits in one radio frame with a plan.
pub const MAX_NODE_COUNT: usize = 320;

/// A set of node indexes below [`MAX_NODE_COUNT`]. It serializes as an ascending list of indexes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeSet([u64; MAX_NODE_COUNT / 64]);

impl NodeSet {
    /// Returns the empty set.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the set of all indexes below `node_count`.
    pub fn full(node_count: usize) -> Self {
        (0..node_count as NodeIndex).collect()
    }

    /// Adds `index` and returns whether it was absent.
    ///
    /// # Panics
    /// If `index` is not below [`MAX_NODE_COUNT`].
    pub fn insert(&mut self, index: NodeIndex) -> bool {
        let was_absent = !self.contains(index);
        self.0[usize::from(index) / 64] |= 1 << (index % 64);
        was_absent
    }

    /// Removes `index` if it is present.
    pub fn remove(&mut self, index: NodeIndex) {
        if let Some(word) = self.0.get_mut(usize::from(index) / 64) {
            *word &= !(1 << (index % 64));
        }
    }

    /// Returns whether `index` is in the set.
    pub fn contains(&self, index: NodeIndex) -> bool {
        self.0.get(usize::from(index) / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Returns the number of indexes.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Returns whether the set has no index.
    pub fn is_empty(&self) -> bool {
        *self == Self::new()
    }

    /// Returns the indexes in either set.
    pub fn union(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    /// Returns the indexes in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }

    /// Returns the indexes that are in this set and not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }

    /// Returns whether every index of this set is in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.difference(other).is_empty()
    }

    /// Iterates over the indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        self.0.into_iter().enumerate().flat_map(|(word_index, word)| {
            std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)))
                .take_while(|&rest| rest != 0)
                .map(move |rest| (word_index * 64) as NodeIndex + rest.trailing_zeros() as NodeIndex)
        })
    }

    /// Returns the set as `node_count.div_ceil(8)` bytes. Index `i` is bit `i % 8` of byte `i / 8`.
    pub fn to_bitmap(&self, node_count: usize) -> Vec<u8> {
        self.0.iter().flat_map(|word| word.to_le_bytes()).take(node_count.div_ceil(8)).collect()
    }

    /// Parses the output of [`NodeSet::to_bitmap`]. Returns `None` if `bitmap` is longer than the largest set's.
    pub fn from_bitmap(bitmap: &[u8]) -> Option<Self> {
        let mut set = Self::new();
        for (byte_index, &byte) in bitmap.iter().enumerate() {
            *set.0.get_mut(byte_index / 8)? |= u64::from(byte) << (byte_index % 8 * 8);
        }
        Some(set)
    }
}

impl FromIterator<NodeIndex> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeIndex>>(indexes: I) -> Self {
        let mut set = Self::new();
        for index in indexes {
            set.insert(index);
        }
        set
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

impl Serialize for NodeSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for NodeSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let indexes = Vec::<NodeIndex>::deserialize(deserializer)?;
        match indexes.iter().find(|&&index| usize::from(index) >= MAX_NODE_COUNT) {
            Some(index) => Err(de::Error::custom(format!("node index {index} is not below {MAX_NODE_COUNT}"))),
            None => Ok(indexes.into_iter().collect()),
        }
    }
}
