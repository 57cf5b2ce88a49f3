//! What a strategy can read, sign and transmit.

use std::collections::VecDeque;

use rand_chacha::ChaCha8Rng;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme, Signature};
use slotledger_medium::Variant;
use slotledger_protocol::Node;
use slotledger_protocol::plan::{Purpose, Window};
use slotledger_protocol::ring::{SLOT_US, get_slot};
use slotledger_protocol::wire::{Directive, Frame};
use slotledger_radio::MIN_LEAD_US;

use crate::{Identity, Transmission};

/// The state that all strategies have.
pub struct Resources {
    pub identity: Identity,
    pub rng: ChaCha8Rng,
    pub outbox: VecDeque<Transmission>,
    /// The end, on the node's clock, of the plan that the strategy issued instead of the core.
    pub own_plan_end_us: Option<i64>,
}

/// A time at which the schedule lets this node transmit.
#[derive(Clone, Copy)]
pub struct Turn {
    /// The start on the grid.
    pub start_us: i64,
    /// The window in the leader's plan, or `None` at the start of the node's own slot.
    pub window: Option<Window>,
    /// The largest payload that fits.
    pub payload_bytes: usize,
}

impl Turn {
    pub fn from_window(window: Window) -> Self {
        Self { start_us: window.start_us, window: Some(window), payload_bytes: window.payload_bytes }
    }

    pub fn purpose(&self) -> Option<Purpose> {
        self.window.map(|window| window.purpose)
    }
}

/// The arguments of one call to a strategy.
pub struct Context<'a> {
    pub node: &'a Node,
    /// The time on the node's clock.
    pub now_us: i64,
    pub index: NodeIndex,
    pub resources: &'a mut Resources,
}

impl<'a> Context<'a> {
    pub fn new(node: &'a Node, now_us: i64, resources: &'a mut Resources) -> Self {
        Self { node, now_us, index: resources.identity.index, resources }
    }

    pub fn rng(&mut self) -> &mut ChaCha8Rng {
        &mut self.resources.rng
    }

    pub fn scheme(&self) -> &Scheme {
        &self.resources.identity.scheme
    }

    pub fn get_grid_us(&self) -> Option<i64> {
        self.node.clock().to_grid_us(self.now_us)
    }

    pub fn get_next_height(&self) -> u64 {
        self.node.ledger().height() + 1
    }

    /// Returns the directive of the plan that the core follows.
    pub fn get_directive(&self) -> Option<&'a Directive> {
        self.node.plan().map(|plan| &plan.signed.directive)
    }

    /// Returns whether the current plan is this node's, as leader or as candidate.
    pub fn is_leading(&self) -> bool {
        self.get_directive().is_some_and(|directive| directive.leader == self.index)
    }

    /// Returns whether the last plan ended several slots ago.
    pub fn is_leader_silent(&self) -> bool {
        self.node.plan().zip(self.get_grid_us()).is_some_and(|(plan, grid_us)| grid_us > plan.end_us + 3 * SLOT_US)
    }

    pub fn get_coalition(&self) -> NodeSet {
        self.resources.identity.secret_keys.keys().copied().collect()
    }

    /// Returns this node's position in the coalition.
    pub fn get_rank(&self) -> u64 {
        self.resources.identity.secret_keys.range(..self.index).count() as u64
    }

    pub fn get_honest_nodes(&self) -> NodeSet {
        self.node.ledger().committee().members().difference(&self.get_coalition())
    }

    /// Splits `nodes` into two halves. The first is the larger.
    pub fn split_nodes(nodes: &NodeSet) -> [NodeSet; 2] {
        [0, 1].map(|parity| nodes.iter().skip(parity).step_by(2).collect())
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        self.scheme().sign(&self.resources.identity.secret_keys[&self.index], message)
    }

    /// Returns the sum of `votes` and of a signature on `message` by each colluding node that is not among them.
    pub fn add_coalition_votes(&self, message: &[u8], votes: Option<Aggregate>) -> Option<Aggregate> {
        let counted = votes.map_or_else(NodeSet::new, |votes| votes.signers);
        let signers = self.get_coalition().difference(&counted);
        let sign = |signer| self.scheme().sign(&self.resources.identity.secret_keys[&signer], message);
        let signatures: Vec<_> = signers.iter().map(sign).chain(votes.map(|votes| votes.signature)).collect();
        Some(Aggregate { signers: signers.union(&counted), signature: self.scheme().add(&signatures)? })
    }

    /// Returns the payload of `frame` in `turn`, with `sender` in its header.
    pub fn seal_frame(&self, turn: &Turn, sender: NodeIndex, frame: &Frame) -> Vec<u8> {
        frame.seal(&self.resources.identity.link_key, sender, get_slot(turn.start_us))
    }

    /// Sends `frame` to all nodes.
    pub fn send_frame(&mut self, turn: &Turn, frame: &Frame) {
        self.send_payload(turn, self.seal_frame(turn, self.index, frame));
    }

    pub fn send_payload(&mut self, turn: &Turn, payload: Vec<u8>) {
        self.send_variants(turn, vec![Variant { payload, receivers: None }]);
    }

    /// Sends each frame to its set of receivers only, in one transmission.
    pub fn send_frames(&mut self, turn: &Turn, frames: &[(Frame, NodeSet)]) {
        let build_variant = |(frame, receivers): &(Frame, NodeSet)| Variant {
            payload: self.seal_frame(turn, self.index, frame),
            receivers: Some(receivers.iter().collect()),
        };
        self.send_variants(turn, frames.iter().map(build_variant).collect());
    }

    /// Every frame of a scheduled strategy passes here, so none overruns its turn.
    fn send_variants(&mut self, turn: &Turn, mut variants: Vec<Variant>) {
        variants.retain(|variant| variant.payload.len() <= turn.payload_bytes);
        let start_us = self.node.clock().to_local_us(turn.start_us);
        if let Some(start_us) = start_us.filter(|start_us| start_us - self.now_us >= MIN_LEAD_US)
            && !variants.is_empty()
        {
            self.resources.outbox.push_back(Transmission { start_us, variants });
        }
    }
}
