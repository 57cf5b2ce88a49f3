//! The nonces that make the signed heights of rule R6 fresh.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{NodeIndex, NodeSet};

use super::bounds::{NodeIndexes, decode_nodes};
use super::codec::encode;
use super::fields::node_set;

/// A random value that a waiting node draws after its boot. A recorded signature covers it with probability 2^-32.
pub type Nonce = [u8; 4];
/// The hash of a [`Challenge`].
pub type ChallengeId = [u8; 16];

/// The nonces of all waiting nodes, so that one signature of each member is fresh for each of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    /// The nodes with a nonce.
    #[serde(with = "node_set")]
    pub nodes: NodeSet,
    /// Their nonces, in ascending order of node.
    pub nonces: Vec<Nonce>,
}

impl Challenge {
    /// Returns the value that the members sign.
    pub fn compute_id(&self) -> ChallengeId {
        *blake3::derive_key("slotledger 4 challenge", &encode(self)).first_chunk().expect("a hash has 32 bytes")
    }

    /// Returns whether `nonce` is that of `node`.
    pub fn has_nonce(&self, node: NodeIndex, nonce: Nonce) -> bool {
        self.list_nonces().any(|listed| listed == (node, nonce))
    }

    /// Returns each node with its nonce.
    pub fn list_nonces(&self) -> impl Iterator<Item = (NodeIndex, Nonce)> {
        self.nodes.iter().zip(self.nonces.iter().copied())
    }
}

/// An owner's frame that brings nonces to the leaders, and the challenge to the nodes that receive no plans.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChallengeReport {
    /// The challenge that the owner signs.
    pub id: Option<ChallengeId>,
    /// The owner's nonce if it waits, and those that it has heard and the challenge lacks.
    #[serde(deserialize_with = "decode_nodes")]
    pub nonces: Vec<(NodeIndex, Nonce)>,
}

impl NodeIndexes for (NodeIndex, Nonce) {
    fn are_in_range(&self) -> bool {
        self.0.are_in_range()
    }
}
