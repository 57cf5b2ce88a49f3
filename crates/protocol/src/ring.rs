//! Airtime, and the ring of slots in which each node owns one (rules G1 and G2).

use slotledger_crypto::{Digest, NodeIndex, Signature};

pub use slotledger_clock::SLOT_US;

/// The airtime of one byte at 50 kbit/s.
pub const BYTE_US: i64 = 160;
/// The radio's largest payload.
pub const MAX_PAYLOAD_BYTES: usize = 255;
/// The preamble, length and checksum that the radio adds to a payload.
const RADIO_OVERHEAD_BYTES: usize = 11;
/// The silence after each frame. It absorbs clock error and propagation delay, and lets eight votes fit in a slot.
pub const GUARD_US: i64 = 390;
/// How long before its start a frame is handed to the radio, which needs 15 ms. The rest is for computing the frame.
pub const LEAD_US: i64 = 24_000;
/// The most by which a received frame's start may differ from the start of its window.
pub const WINDOW_TOLERANCE_US: i64 = 1_200;

/// Returns the time for which a frame with `payload_bytes` occupies the channel.
pub fn get_airtime_us(payload_bytes: usize) -> i64 {
    (RADIO_OVERHEAD_BYTES + payload_bytes) as i64 * BYTE_US
}

/// Returns the largest payload of the owner's window, which holds one aggregate signature with its signers.
pub fn get_owner_payload_bytes(node_count: usize) -> usize {
    13 + Signature::BYTES + node_count.max(150).div_ceil(8)
}

/// Returns the time at the start of each slot that its owner keeps. The rest of the slot is lent to the leader's plan.
pub fn get_owner_window_us(node_count: usize) -> i64 {
    get_airtime_us(get_owner_payload_bytes(node_count)) + GUARD_US
}

/// Returns the largest payload of which `frame_count` frames fit in the lent part of a slot.
pub fn get_lent_payload_bytes(node_count: usize, frame_count: usize) -> usize {
    let window_us = (SLOT_US - get_owner_window_us(node_count)) / frame_count as i64;
    (((window_us - GUARD_US) / BYTE_US) as usize - RADIO_OVERHEAD_BYTES).min(MAX_PAYLOAD_BYTES)
}

/// Returns the slot of a frame that starts at `grid_us`, allowing for a start that is slightly early.
pub fn get_slot(grid_us: i64) -> u32 {
    (grid_us + WINDOW_TOLERANCE_US).div_euclid(SLOT_US) as u32
}

/// Returns all node indexes in an order that is fixed by `chain_id` and `salt`.
pub fn shuffle_nodes(chain_id: &Digest, salt: u64, node_count: usize) -> Vec<NodeIndex> {
    let mut stream = blake3::Hasher::new_keyed(chain_id).update(&salt.to_le_bytes()).finalize_xof();
    let mut sort_keys = vec![0; node_count * 8];
    stream.fill(&mut sort_keys);
    let mut order: Vec<NodeIndex> = (0..node_count as NodeIndex).collect();
    order.sort_by_key(|&index| &sort_keys[usize::from(index) * 8..][..8]);
    order
}

/// The owners of the slots. The order changes every rotation, so that no run of silent owners recurs.
#[derive(Clone, Debug)]
pub struct Ring {
    chain_id: Digest,
    /// The order of the latest even and the latest odd rotation that were asked for.
    orders: [(u64, Vec<NodeIndex>); 2],
}

impl Ring {
    /// Returns the ring of the chain `chain_id`.
    pub fn new(chain_id: Digest) -> Self {
        Self { chain_id, orders: Default::default() }
    }

    /// Returns the owner of `slot` in a ring of `node_count` slots.
    pub fn get_owner(&mut self, slot: u32, node_count: usize) -> NodeIndex {
        let rotation = u64::from(slot) / node_count as u64;
        let cached = &mut self.orders[rotation as usize % 2];
        if cached.0 != rotation || cached.1.len() != node_count {
            *cached = (rotation, shuffle_nodes(&self.chain_id, rotation, node_count));
        }
        cached.1[slot as usize % node_count]
    }
}
