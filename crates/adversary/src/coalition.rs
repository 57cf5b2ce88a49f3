//! The keys and the targets of the colluding nodes. Each node derives the targets from the ledger, so the nodes agree on
//! them without a side channel.

use std::cmp::Reverse;

use rand_chacha::ChaCha8Rng;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_ledger::Ledger;

use crate::Identity;

pub struct Coalition {
    pub identity: Identity,
    pub members: NodeSet,
    pub honest_nodes: NodeSet,
    /// The honest depots, by descending number of entries at the start of the fault.
    busiest_depots: Vec<NodeIndex>,
    pub rng: ChaCha8Rng,
}

impl Coalition {
    pub fn new(identity: Identity, rng: ChaCha8Rng) -> Self {
        let members = identity.secret_keys.keys().copied().collect();
        Self { identity, members, honest_nodes: NodeSet::new(), busiest_depots: Vec::new(), rng }
    }

    pub fn select_targets(&mut self, ledger: &Ledger) {
        self.honest_nodes = ledger.committee().members().difference(&self.members);
        self.busiest_depots = self.honest_nodes.iter().collect();
        self.busiest_depots.sort_by_key(|&depot| Reverse(ledger.get_next_sequence(depot)));
    }

    pub fn busiest_depots(&self) -> &[NodeIndex] {
        &self.busiest_depots
    }

    /// Returns the busiest honest depots: one for each `nodes_per_victim` nodes.
    pub fn get_victims(&self, nodes_per_victim: usize) -> NodeSet {
        let victim_count = (self.members.len() + self.honest_nodes.len()).div_ceil(nodes_per_victim);
        self.busiest_depots.iter().copied().take(victim_count).collect()
    }

    /// Returns every second honest node. The half of an even `parity` is the larger.
    pub fn get_honest_half(&self, parity: usize) -> NodeSet {
        self.honest_nodes.iter().skip(parity % 2).step_by(2).collect()
    }

    /// Returns this node's position among the members.
    pub fn get_rank(&self) -> usize {
        self.identity.secret_keys.range(..self.identity.index).count()
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        self.sign_as(self.identity.index, message)
    }

    pub fn sign_as(&self, member: NodeIndex, message: &[u8]) -> Signature {
        self.identity.scheme.sign(&self.identity.secret_keys[&member], message)
    }

    /// Returns the sum of `votes` and of a signature on `message` by each member that is not among them.
    pub fn add_votes(&self, message: &[u8], votes: Option<Aggregate>) -> Option<Aggregate> {
        let counted = votes.map_or_else(NodeSet::new, |votes| votes.signers);
        let signatures = self.members.difference(&counted).iter().map(|member| self.sign_as(member, message));
        let signatures: Vec<_> = signatures.chain(votes.map(|votes| votes.signature)).collect();
        Some(Aggregate { signers: self.members.union(&counted), signature: self.identity.scheme.add(&signatures)? })
    }
}
