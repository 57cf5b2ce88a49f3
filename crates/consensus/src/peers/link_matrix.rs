//! The links between all nodes: this node's own measurements, and the rows that the others publish (rule D5).

use std::ops::Range;

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};
use slotledger_link::LinkEstimate;

use crate::wire::{LinkClass, LinkRow};

/// A candidate needs this share of the connectivity that two fifths of the nodes have.
const MIN_LEADER_CONNECTIVITY: f32 = 0.95;
/// Terrain is rugged from this share of dead links on.
const RUGGED_DEAD_SHARE: f32 = 0.06;
/// Each node knows other rows, so a leader counts on the voters' estimates only from this share on.
const CLEARLY_RUGGED_DEAD_SHARE: f32 = 0.085;

/// One node's unproven statement on the links that it receives.
#[derive(Clone, Debug, Default)]
struct Row {
    /// The senders of each [`LinkClass`].
    senders: [NodeSet; 4],
}

impl Row {
    fn set_class(&mut self, sender: NodeIndex, class: LinkClass) {
        self.senders.iter_mut().for_each(|senders| senders.remove(sender));
        self.senders[class as usize].insert(sender);
    }

    fn find_class(&self, sender: NodeIndex) -> Option<LinkClass> {
        LinkClass::ALL.into_iter().find(|&class| self.senders[class as usize].contains(sender))
    }

    /// Returns the senders of `min_class` and above.
    fn get_senders(&self, min_class: LinkClass) -> NodeSet {
        self.senders[min_class as usize..].iter().fold(NodeSet::new(), |all, senders| all.union(senders))
    }

    /// Returns the expected share of the frames of `members` that arrive.
    fn compute_connectivity(&self, members: NodeSet) -> f32 {
        let counts = self.senders.map(|senders| senders.intersection(&members).len() as f32);
        let sum: f32 = LinkClass::ALL.iter().zip(counts).map(|(class, count)| class.to_quality() * count).sum();
        sum / counts.iter().sum::<f32>().max(1.0)
    }
}

/// What is known of the links between all nodes.
#[derive(Clone, Debug)]
pub struct LinkMatrix {
    rows: Vec<Option<Box<Row>>>,
    own_row: Row,
    /// The share of each node's owner frames that this node receives. No leader influences it.
    own_qualities: Vec<f32>,
    dead_share: f32,
    /// Whether this node has more dead links than faulty nodes explain.
    has_many_dead_links: bool,
}

impl Default for LinkMatrix {
    fn default() -> Self {
        Self {
            rows: vec![None; MAX_NODE_COUNT],
            own_row: Row::default(),
            own_qualities: vec![0.0; MAX_NODE_COUNT],
            dead_share: 0.0,
            has_many_dead_links: false,
        }
    }
}

impl LinkMatrix {
    fn find_row(&self, receiver: NodeIndex) -> Option<&Row> {
        self.rows[usize::from(receiver)].as_deref()
    }

    /// Replaces this node's own row. `get_quality` has more samples than the owner windows behind `links`, but means
    /// little for a remote node, which misses many plans.
    pub(super) fn record_own_links(&mut self, links: &[LinkEstimate], get_quality: impl Fn(NodeIndex) -> f32) {
        self.own_qualities.fill(0.0);
        (0..MAX_NODE_COUNT as NodeIndex)
            .for_each(|node| self.own_row.set_class(node, LinkClass::from_quality(get_quality(node))));
        for link in links {
            self.own_qualities[usize::from(link.node)] = link.quality;
            if link.is_remote {
                self.own_row.set_class(link.node, LinkClass::from_quality(link.quality));
            }
        }
    }

    /// Records the part `links` of the row of `receiver`.
    pub(super) fn record_row(&mut self, receiver: NodeIndex, links: &LinkRow) {
        let row = &mut self.rows[usize::from(receiver)];
        // A node publishes no row once its links are good, so an earlier one is out of date.
        if *links == LinkRow::default() {
            *row = None;
            return;
        }
        let row = row.get_or_insert_default();
        links.iter_links().for_each(|(sender, class)| row.set_class(sender, class));
    }

    /// Returns the share of the owner frames of `sender` that this node receives.
    pub fn get_own_quality(&self, sender: NodeIndex) -> f32 {
        self.own_qualities[usize::from(sender)]
    }

    /// Returns the part of this node's own row for `senders`.
    pub fn create_own_row(&self, senders: Range<NodeIndex>) -> LinkRow {
        LinkRow::new(senders, |sender| self.own_row.find_class(sender).unwrap_or_default())
    }

    /// Returns the class of the link between `first` and `second`. Links are about symmetric, and neither end can
    /// raise the class above the other's claim.
    pub fn find_class(&self, first: NodeIndex, second: NodeIndex) -> Option<LinkClass> {
        let ends = [(first, second), (second, first)];
        ends.into_iter().filter_map(|(receiver, sender)| self.find_row(receiver)?.find_class(sender)).min()
    }

    /// Returns those of `nodes` that more than `faulty_count` nodes hear well. They only pretend to be shadowed.
    pub(super) fn filter_central_nodes(&self, nodes: NodeSet, faulty_count: usize) -> NodeSet {
        let mut counts = [0; MAX_NODE_COUNT];
        for row in self.rows.iter().flatten().filter(|_| !nodes.is_empty()) {
            row.get_senders(LinkClass::Good)
                .intersection(&nodes)
                .iter()
                .for_each(|node| counts[usize::from(node)] += 1);
        }
        nodes.iter().filter(|&node| counts[usize::from(node)] > faulty_count).collect()
    }

    /// Returns whether `margin` times this node's connectivity is clearly below what most of `members` publish (rule L10).
    pub fn is_poorly_connected(&self, members: NodeSet, margin: f32) -> bool {
        let rows = members.iter().filter_map(|node| self.find_row(node));
        let mut values = Vec::from_iter(rows.map(|row| row.compute_connectivity(members)));
        values.sort_by(f32::total_cmp);
        4 * values.len() > members.len()
            && margin * self.own_row.compute_connectivity(members)
                < MIN_LEADER_CONNECTIVITY * values[values.len() * 3 / 5]
    }

    /// Returns whether so many links are dead that rounds are long, and a leader's position matters (rules L9 and L10).
    pub fn is_rugged(&self) -> bool {
        self.dead_share >= RUGGED_DEAD_SHARE || self.has_many_dead_links
    }

    /// Returns whether the other nodes probably find the terrain rugged too.
    pub fn is_clearly_rugged(&self) -> bool {
        self.dead_share >= CLEARLY_RUGGED_DEAD_SHARE
    }

    /// Estimates the share of dead links among `members`, without the `faulty_count` nodes that have the most. So many
    /// nodes cannot raise it much, whether they fail, hide their frames or publish false rows (rule L9).
    pub(super) fn update_dead_share(&mut self, members: NodeSet, faulty_count: usize) {
        // The node never hears itself.
        self.has_many_dead_links =
            self.own_row.senders[LinkClass::Dead as usize].intersection(&members).len() > faulty_count + 1;
        if self.rows.iter().all(Option::is_none) {
            self.dead_share = 0.0;
            return;
        }
        let mut dead_links = vec![NodeSet::new(); MAX_NODE_COUNT];
        for (receiver, row) in members.iter().filter_map(|node| Some((node, self.find_row(node)?))) {
            let senders = row.senders[LinkClass::Dead as usize].intersection(&members);
            for sender in senders.iter().filter(|&sender| sender != receiver) {
                dead_links[usize::from(receiver)].insert(sender);
                dead_links[usize::from(sender)].insert(receiver);
            }
        }
        let count_dead_links =
            |node: NodeIndex, nodes: &NodeSet| dead_links[usize::from(node)].intersection(nodes).len();
        let mut nodes = members;
        for _ in 0..faulty_count {
            let worst_node = nodes.iter().max_by_key(|&node| count_dead_links(node, &nodes));
            nodes = nodes.difference(&worst_node.into_iter().collect());
        }
        let dead_count: usize = nodes.iter().map(|node| count_dead_links(node, &nodes)).sum();
        self.dead_share = dead_count as f32 / (nodes.len() * nodes.len().saturating_sub(1)).max(1) as f32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE_COUNT: NodeIndex = 150;
    const FAULTY_COUNT: usize = 49;

    /// Returns the matrix in which each of `receivers` has published `get_class(receiver, sender)`.
    fn create_matrix(receivers: Range<NodeIndex>, get_class: impl Fn(NodeIndex, NodeIndex) -> LinkClass) -> LinkMatrix {
        let mut matrix = LinkMatrix::default();
        for receiver in receivers {
            matrix.record_row(receiver, &LinkRow::new(0..NODE_COUNT, |sender| get_class(receiver, sender)));
        }
        matrix.update_dead_share(NodeSet::full(NODE_COUNT.into()), FAULTY_COUNT);
        matrix
    }

    fn select_class(is_dead: bool) -> LinkClass {
        if is_dead { LinkClass::Dead } else { LinkClass::Good }
    }

    /// The nodes lie on a line, and reach 55 others in each direction.
    fn create_long_valley() -> LinkMatrix {
        create_matrix(0..NODE_COUNT, |receiver, sender| select_class(receiver.abs_diff(sender) > 55))
    }

    #[test]
    fn link_has_the_lower_class_of_its_two_ends() {
        let matrix = create_matrix(0..2, |receiver, _| [LinkClass::Strong, LinkClass::Weak][usize::from(receiver)]);
        let classes = [(0, 1), (1, 0), (0, 9), (8, 9)].map(|(first, second)| matrix.find_class(first, second));
        assert_eq!(classes, [Some(LinkClass::Weak), Some(LinkClass::Weak), Some(LinkClass::Strong), None]);
    }

    #[test]
    fn parts_of_a_row_add_up_and_an_empty_row_clears_them() {
        let mut matrix = LinkMatrix::default();
        matrix.record_row(0, &LinkRow::new(0..160, |_| LinkClass::Weak));
        matrix.record_row(0, &LinkRow::new(160..300, |_| LinkClass::Good));
        assert_eq!([9, 299].map(|node| matrix.find_class(0, node)), [Some(LinkClass::Weak), Some(LinkClass::Good)]);
        matrix.record_row(0, &LinkRow::default());
        assert_eq!(matrix.find_class(0, 9), None);
    }

    #[test]
    fn long_valley_is_rugged() {
        assert!(create_long_valley().is_clearly_rugged());
    }

    #[test]
    fn faulty_nodes_cannot_make_even_terrain_rugged() {
        let is_faulty = |node: NodeIndex| usize::from(node) < FAULTY_COUNT;
        // Each faulty node has dead links to one in `period` of the others, by its own claim or because it hides from them.
        for (period, publisher_count) in
            [1, 2, 3, 5].into_iter().flat_map(|period| [(period, 49), (period, NODE_COUNT)])
        {
            let matrix = create_matrix(0..publisher_count, |receiver, sender| {
                select_class((is_faulty(receiver) || is_faulty(sender)) && (receiver + sender) % period == 0)
            });
            assert!(!matrix.is_rugged(), "period {period}, {publisher_count} rows: {}", matrix.dead_share);
        }
    }

    #[test]
    fn node_without_rows_finds_the_terrain_rugged_by_its_own_dead_links() {
        for (unheard_count, is_rugged) in [(49, false), (50, true)] {
            let mut matrix = LinkMatrix::default();
            matrix.record_own_links(&[], |sender| select_class(sender <= unheard_count).to_quality());
            matrix.update_dead_share(NodeSet::full(NODE_COUNT.into()), FAULTY_COUNT);
            assert_eq!(matrix.is_rugged(), is_rugged);
        }
    }

    #[test]
    fn only_a_node_at_an_end_of_a_valley_is_poorly_connected() {
        for (index, is_poor) in [(0, true), (75, false)] {
            let mut matrix = create_long_valley();
            matrix.record_own_links(&[], |sender| select_class(sender.abs_diff(index) > 55).to_quality());
            assert_eq!(matrix.is_poorly_connected(NodeSet::full(NODE_COUNT.into()), 1.0), is_poor, "node {index}");
        }
    }

    #[test]
    fn node_is_central_only_if_more_than_the_faulty_nodes_hear_it() {
        let nodes: NodeSet = [140].into_iter().collect();
        for (receiver_count, is_central) in [(49, false), (50, true)] {
            let matrix = create_matrix(0..receiver_count, |_, _| LinkClass::Good);
            assert_eq!(matrix.filter_central_nodes(nodes, FAULTY_COUNT) == nodes, is_central);
        }
    }
}
