//! Paths over good links.

use slotledger_crypto::{NodeIndex, NodeSet};

/// An undirected graph of depots. Only members pass frames on, so a joining depot is never inside a path.
pub struct Graph {
    /// The neighbours by depot index.
    pub neighbors: Vec<NodeSet>,
    pub members: NodeSet,
}

impl Graph {
    /// Returns the connected group with the most members, and the joining depots beside it.
    pub fn find_main_network(&self) -> NodeSet {
        self.find_largest_group(self.members)
    }

    /// Returns, by depot index, the member without which that depot of the main network loses its path to the majority of
    /// the others. Of several such members, it is the one that cuts off the most.
    pub fn find_gateways(&self) -> Vec<Option<NodeIndex>> {
        let network = self.find_main_network();
        let find_dependents = |gateway: NodeIndex| {
            let others = network.difference(&NodeSet::from_iter([gateway]));
            let other_members = others.intersection(&self.members);
            let group = self.find_largest_group(other_members);
            let is_majority = 2 * group.intersection(&self.members).len() > other_members.len();
            (gateway, if is_majority { others.difference(&group) } else { others })
        };
        let mut cuts = Vec::from_iter(network.intersection(&self.members).iter().map(find_dependents));
        cuts.sort_by_key(|(_, dependents)| dependents.len());
        let mut gateways = vec![None; self.neighbors.len()];
        for (gateway, dependents) in cuts {
            dependents.iter().for_each(|depot| gateways[usize::from(depot)] = Some(gateway));
        }
        gateways
    }

    fn find_largest_group(&self, mut members: NodeSet) -> NodeSet {
        let mut largest_group = NodeSet::new();
        while let Some(first) = members.iter().next() {
            let (mut group, mut frontier) = (NodeSet::new(), NodeSet::from_iter([first]));
            while !frontier.is_empty() {
                (group, members) = (group.union(&frontier), members.difference(&frontier));
                frontier = self.find_neighbors(frontier).intersection(&members);
            }
            if group.len() > largest_group.len() {
                largest_group = group;
            }
        }
        largest_group.union(&self.find_neighbors(largest_group).difference(&self.members))
    }

    fn find_neighbors(&self, depots: NodeSet) -> NodeSet {
        depots.iter().fold(NodeSet::new(), |all, depot| all.union(&self.neighbors[usize::from(depot)]))
    }
}
