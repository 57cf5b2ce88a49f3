//! One node's row of the link matrix (rule D5).

use serde::{Deserialize, Serialize};
use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex};

use super::bounds::decode_nodes;

const NODES_PER_BYTE: usize = 4;

/// The share of a sender's frames that arrive, in two bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkClass {
    /// Under 8%.
    #[default]
    Dead,
    /// Under 50%.
    Weak,
    /// Under 80%.
    Good,
    /// At least 80%.
    Strong,
}

impl LinkClass {
    /// Every class, in ascending order.
    pub const ALL: [Self; 4] = [Self::Dead, Self::Weak, Self::Good, Self::Strong];

    /// Returns the class of a link that delivers the share `quality` of the frames.
    pub fn from_quality(quality: f32) -> Self {
        Self::ALL[[0.08, 0.5, 0.8].partition_point(|&threshold| threshold <= quality)]
    }

    /// Returns the typical share of the frames that a link of this class delivers.
    pub fn to_quality(self) -> f32 {
        [0.02, 0.3, 0.66, 0.88][self as usize]
    }
}

/// The classes of the links from consecutive nodes to one receiver. A row that exceeds its frame is sent in parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkRow {
    #[serde(deserialize_with = "decode_nodes")]
    first_node: NodeIndex,
    /// Four classes per byte, the first in the low bits.
    packed_classes: Vec<u8>,
}

impl LinkRow {
    /// Returns the row of the `senders`. Its length is rounded up to whole bytes.
    pub fn new(senders: std::ops::Range<NodeIndex>, get_class: impl Fn(NodeIndex) -> LinkClass) -> Self {
        let pack_byte = |first: NodeIndex| {
            let nodes = (first..).take(NODES_PER_BYTE).filter(|&node| usize::from(node) < MAX_NODE_COUNT);
            nodes.map(|node| (get_class(node) as u8) << (2 * (node - first))).sum()
        };
        Self { first_node: senders.start, packed_classes: senders.step_by(NODES_PER_BYTE).map(pack_byte).collect() }
    }

    /// Returns the number of senders whose row is at most `byte_count` longer than an empty row.
    pub fn count_fitting_nodes(byte_count: usize) -> usize {
        // `first_node` may need a second byte.
        NODES_PER_BYTE * byte_count.saturating_sub(1)
    }

    /// Returns each sender below [`MAX_NODE_COUNT`] with the class of its link.
    pub fn iter_links(&self) -> impl Iterator<Item = (NodeIndex, LinkClass)> {
        let unpack_byte =
            |&byte: &u8| (0..NODES_PER_BYTE).map(move |index| LinkClass::ALL[usize::from(byte >> (2 * index) & 3)]);
        (self.first_node..MAX_NODE_COUNT as NodeIndex).zip(self.packed_classes.iter().flat_map(unpack_byte))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode, encode};

    #[test]
    fn row_keeps_the_class_of_each_sender() {
        let get_class = |node: NodeIndex| LinkClass::ALL[usize::from(node) % 7 % 4];
        let row: LinkRow = decode(&encode(&LinkRow::new(130..150, get_class))).unwrap();
        assert_eq!(Vec::from_iter(row.iter_links()), Vec::from_iter((130..150).map(|node| (node, get_class(node)))));
    }

    #[test]
    fn row_of_the_fitting_node_count_fits() {
        let row = LinkRow::new(200..200 + LinkRow::count_fitting_nodes(9) as NodeIndex, |_| LinkClass::Good);
        assert_eq!(encode(&row).len(), encode(&LinkRow::default()).len() + 9);
    }

    #[test]
    fn senders_beyond_the_greatest_index_are_ignored() {
        let row = LinkRow { first_node: MAX_NODE_COUNT as NodeIndex - 2, packed_classes: vec![0xff; 60] };
        assert_eq!(row.iter_links().count(), 2);
    }
}
