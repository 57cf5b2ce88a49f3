//! A shadowed node's signed statement on the nodes that it receives (rule D7).

use serde::{Deserialize, Serialize};
use slotledger_crypto::{NodeIndex, NodeSet, Signature};

use super::bounds::{Slot, decode_nodes, decode_slot};
use super::fields::{node_set, signature};
use super::link_row::LinkClass;

/// The nodes that one node receives. A list without any revokes the node's earlier lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeighborList {
    /// The receiver.
    #[serde(deserialize_with = "decode_nodes")]
    pub node: NodeIndex,
    /// The slot in which it signed the list.
    #[serde(deserialize_with = "decode_slot")]
    pub slot: Slot,
    /// The senders that are not remote and have a link of the class [`LinkClass::Strong`].
    #[serde(with = "node_set")]
    pub strong_gateways: NodeSet,
    /// Those of the class [`LinkClass::Good`].
    #[serde(with = "node_set")]
    pub good_gateways: NodeSet,
    /// Those of the class [`LinkClass::Weak`].
    #[serde(with = "node_set")]
    pub weak_gateways: NodeSet,
    /// The remote senders that it receives well.
    #[serde(with = "node_set")]
    pub peers: NodeSet,
}

impl NeighborList {
    /// Returns the gateways of all classes.
    pub fn get_gateways(&self) -> NodeSet {
        self.strong_gateways.union(&self.good_gateways).union(&self.weak_gateways)
    }

    /// Returns the class of the link from `gateway`.
    pub fn get_class(&self, gateway: NodeIndex) -> LinkClass {
        match gateway {
            _ if self.strong_gateways.contains(gateway) => LinkClass::Strong,
            _ if self.good_gateways.contains(gateway) => LinkClass::Good,
            _ if self.weak_gateways.contains(gateway) => LinkClass::Weak,
            _ => LinkClass::Dead,
        }
    }

    /// Returns whether the list names no node.
    pub fn is_empty(&self) -> bool {
        self.get_gateways().is_empty() && self.peers.is_empty()
    }
}

/// A list with its node's signature, which lets any node repeat it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedNeighborList {
    /// The list.
    pub list: NeighborList,
    /// The signature on [`get_neighbor_list_message`](crate::statement::get_neighbor_list_message).
    #[serde(with = "signature")]
    pub signature: Signature,
}
