//! Who colludes, and the keys that they share.

use std::collections::BTreeMap;

use slotledger_crypto::{LinkKey, NodeIndex, NodeSet, Scheme, SecretKey};
use slotledger_scenario::{FaultKind, RadioParameters, Strategy};

/// The keys of a hostile node and of the nodes that it colludes with.
#[derive(Clone)]
pub struct Identity {
    /// The node's index.
    pub index: NodeIndex,
    /// The signing keys of all colluding nodes. It must contain `index`.
    pub secret_keys: BTreeMap<NodeIndex, SecretKey>,
    /// The link key.
    pub link_key: LinkKey,
    /// The signature scheme.
    pub scheme: Scheme,
    /// The timing of the radios.
    pub radio: RadioParameters,
}

/// Returns the nodes whose keys `node` holds, given each active fault's kind and nodes. The nodes of a `silent` or
/// `babble` fault sign nothing, so they share no keys.
pub fn select_coalition<'a>(
    node: NodeIndex,
    active_faults: impl Iterator<Item = (&'a FaultKind, &'a [NodeIndex])>,
) -> NodeSet {
    let colludes = |kind: &FaultKind| matches!(kind, FaultKind::Byzantine(strategy) if *strategy != Strategy::Silent);
    active_faults.filter(|(kind, _)| colludes(kind)).flat_map(|(_, nodes)| nodes).copied().chain([node]).collect()
}

/// Returns the kind of the last of `active_faults` that makes `node` hostile, and its position in that fault's nodes.
pub fn find_hostile_fault<'a>(
    node: NodeIndex,
    active_faults: impl Iterator<Item = (&'a FaultKind, &'a [NodeIndex])>,
) -> Option<(&'a FaultKind, usize)> {
    let hostile_faults = active_faults.filter(|(kind, _)| kind.is_hostile());
    hostile_faults.filter_map(|(kind, nodes)| Some((kind, nodes.iter().position(|&other| other == node)?))).last()
}
