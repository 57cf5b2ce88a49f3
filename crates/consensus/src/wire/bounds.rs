//! The ranges of the integers in frames and objects, for `#[serde(deserialize_with = "...")]`.
//!
//! A member's signature says nothing about a value. Within these ranges, the core can add durations and counts to a
//! height or a slot without overflow, and can use a node index in a table of [`MAX_NODE_COUNT`] rows.

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex};

/// A slot number, or a duration in slots.
pub type Slot = u32;

/// The greatest height on the radio.
pub const MAX_HEIGHT: u64 = (1 << 62) - 1;
/// The greatest slot on the radio. Half a day of slots follows it, and the link layer leaves a grid half a day earlier.
pub const MAX_SLOT: Slot = Slot::MAX - 432_000;
/// The greatest index of a checkpoint's segment.
pub const MAX_SEGMENT_INDEX: u32 = (1 << 31) - 1;

fn decode_checked<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
    is_in_range: impl FnOnce(&T) -> bool,
) -> Result<T, D::Error> {
    Some(T::deserialize(deserializer)?).filter(is_in_range).ok_or_else(|| D::Error::custom("value out of range"))
}

pub(super) fn decode_height<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    decode_checked(deserializer, |&height| height <= MAX_HEIGHT)
}

pub(super) fn decode_slot<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Slot, D::Error> {
    decode_checked(deserializer, |&slot| slot <= MAX_SLOT)
}

pub(super) fn decode_segment_index<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    decode_checked(deserializer, |&index| index <= MAX_SEGMENT_INDEX)
}

pub(super) fn decode_nodes<'de, D: Deserializer<'de>, T: Deserialize<'de> + NodeIndexes>(
    deserializer: D,
) -> Result<T, D::Error> {
    decode_checked(deserializer, T::are_in_range)
}

/// A field that consists of node indexes.
pub(super) trait NodeIndexes {
    /// Returns whether each index is below [`MAX_NODE_COUNT`].
    fn are_in_range(&self) -> bool;
}

impl NodeIndexes for NodeIndex {
    fn are_in_range(&self) -> bool {
        usize::from(*self) < MAX_NODE_COUNT
    }
}

impl NodeIndexes for (NodeIndex, NodeIndex) {
    fn are_in_range(&self) -> bool {
        self.0.are_in_range() && self.1.are_in_range()
    }
}

impl NodeIndexes for Option<NodeIndex> {
    fn are_in_range(&self) -> bool {
        self.iter().all(NodeIndexes::are_in_range)
    }
}

impl<T: NodeIndexes> NodeIndexes for Vec<T> {
    fn are_in_range(&self) -> bool {
        self.iter().all(T::are_in_range)
    }
}
