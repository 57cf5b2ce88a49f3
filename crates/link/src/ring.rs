//! The ring of slots, in which each depot owns one per rotation.

use std::cell::RefCell;
use std::collections::VecDeque;

use slotledger_crypto::{Digest, NodeIndex};

/// Two adjacent rotations of two ring sizes.
const CACHED_ORDER_COUNT: usize = 4;

/// The owners of the slots. The order changes every rotation, so that no run of silent owners recurs.
pub struct Ring {
    chain_id: Digest,
    /// Each rotation's number with its order, latest first.
    orders: RefCell<VecDeque<(u64, Vec<NodeIndex>)>>,
}

impl Ring {
    /// Returns the ring of the chain with `chain_id`.
    pub fn new(chain_id: Digest) -> Self {
        Self { chain_id, orders: RefCell::default() }
    }

    /// Returns the owner of `slot` in a ring of `ring_size` slots.
    pub fn get_owner(&self, slot: u32, ring_size: u16) -> NodeIndex {
        let (rotation, index) = (u64::from(slot / u32::from(ring_size)), slot as usize % usize::from(ring_size));
        let mut orders = self.orders.borrow_mut();
        if let Some((_, order)) =
            orders.iter().find(|cached| cached.0 == rotation && cached.1.len() == usize::from(ring_size))
        {
            return order[index];
        }
        orders.truncate(CACHED_ORDER_COUNT - 1);
        orders.push_front((rotation, self.shuffle_nodes(rotation, ring_size)));
        orders[0].1[index]
    }

    fn shuffle_nodes(&self, rotation: u64, ring_size: u16) -> Vec<NodeIndex> {
        let mut sort_keys = vec![[0; 8]; ring_size.into()];
        let mut stream = blake3::Hasher::new_keyed(&self.chain_id).update(&rotation.to_le_bytes()).finalize_xof();
        stream.fill(sort_keys.as_flattened_mut());
        let mut order: Vec<NodeIndex> = (0..ring_size).collect();
        order.sort_by_key(|&index| u64::from_be_bytes(sort_keys[usize::from(index)]));
        order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rotation_is_a_different_permutation() {
        let ring = Ring::new([1; 32]);
        let [mut first, second] =
            [0..150, 150..300].map(|slots| slots.map(|slot| ring.get_owner(slot, 150)).collect::<Vec<_>>());
        assert_ne!(first, second);
        first.sort_unstable();
        assert!(first.into_iter().eq(0..150));
    }
}
