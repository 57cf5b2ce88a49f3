//! The interface between a consensus engine and the link layer, and its three implementations.

pub mod malachite;
pub mod ring;
pub mod simplex;

use std::time::Duration;

use anyhow::Result;
use slotledger_crypto::{Digest, NodeIndex};

/// The value of every engine timeout. The leader is honest and never fails, so an expiry could only add latency.
pub const ENGINE_TIMEOUT: Duration = Duration::from_secs(120);

/// The steps of one height, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// The leader collects entries. The engine takes no part.
    Collect,
    /// The first vote: `notarize` in simplex, prevote in Tendermint.
    Notarize,
    /// The second vote: `finalize` in simplex, precommit in Tendermint.
    Finalize,
}

/// One phase of one height. Stages are ordered by height, then phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stage {
    /// The block height; the view in simplex.
    pub height: u64,
    /// The phase within `height`.
    pub phase: Phase,
}

impl Stage {
    /// Creates a stage.
    pub const fn new(height: u64, phase: Phase) -> Self {
        Self { height, phase }
    }
}

/// An engine's proposal, vote or certificate.
pub trait Message: Clone {
    /// Returns the size on air, without the height, signer and block digest, which the link layer implies.
    fn get_byte_count(&self) -> usize;
}

/// An engine's output.
pub enum Event<M> {
    /// This node leads the height and the engine waits for [`Engine::propose`].
    BlockRequested(u64),
    /// The signed proposal for a height, to transmit with its block.
    Proposal(u64, M),
    /// This node's vote. It replaces an earlier vote of the same stage.
    Vote(Stage, M),
    /// A quorum certificate that this node has assembled or verified.
    Certificate(Stage, M),
    /// The block with this height and digest is final, and so are its ancestors.
    Finalized(u64, Digest),
    /// [`ENGINE_TIMEOUT`] expired, which ends the run.
    TimedOut,
}

/// One node's consensus engine.
pub trait Engine {
    /// The engine's message type.
    type Message: Message;

    /// Delivers a message that `sender` signed or assembled.
    fn handle_message(&mut self, sender: NodeIndex, message: &Self::Message) -> Result<()>;

    /// Reports that this node has decoded the valid block `digest` at `height`.
    fn handle_block(&mut self, height: u64, digest: Digest) -> Result<()>;

    /// Answers [`Event::BlockRequested`].
    fn propose(&mut self, height: u64, digest: Digest) -> Result<()>;

    /// Returns the next output at channel time `now_us`.
    fn poll_event(&mut self, now_us: i64) -> Result<Option<Event<Self::Message>>>;
}

/// Returns the quorum floor((n + f) / 2) + 1 for `node_count` nodes.
pub fn get_quorum(node_count: usize) -> usize {
    (node_count + get_max_faulty(node_count)) / 2 + 1
}

/// Returns the largest f with `node_count` >= 3f + 1.
pub fn get_max_faulty(node_count: usize) -> usize {
    (node_count - 1) / 3
}

/// Returns the size of a signer bitmap.
pub fn get_bitmap_byte_count(node_count: usize) -> usize {
    node_count.div_ceil(8)
}
