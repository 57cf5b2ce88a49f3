//! Applies a scenario's faults to real processes, disks and the medium.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;

use slotledger_adversary::{find_hostile_fault, select_coalition};
use slotledger_crypto::NodeIndex;
use slotledger_scenario::{Fault, FaultKind, FaultNodes, Strategy};

use crate::Cluster;
use crate::hostile::{Assignment, write_assignment};
use slotledger_ceremony::NODE_CONFIG_FILE;

/// The number of nodes that are asked who leads.
const LEADER_SAMPLE_SIZE: usize = 9;

/// What happens to a fault. At equal times, events happen in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Snapshot,
    End,
    Start,
}

/// The faults of a scenario, and which of them are in force.
pub(crate) struct FaultSchedule<'a> {
    faults: &'a [Fault],
    /// (time_us, event, fault index), ascending.
    events: VecDeque<(i64, Event, usize)>,
    active_faults: BTreeSet<usize>,
    fault_nodes: Vec<Vec<NodeIndex>>,
    /// The last assignment written for each node that may become hostile.
    assignments: BTreeMap<NodeIndex, Option<Assignment>>,
}

impl<'a> FaultSchedule<'a> {
    /// Schedules `faults` on `cluster`, whose nodes must not be started yet.
    pub(crate) fn new(faults: &'a [Fault], cluster: &mut Cluster) -> anyhow::Result<Self> {
        let hostile_faults = faults.iter().filter(|fault| fault.kind.is_hostile() && !is_power_off(&fault.kind));
        let assignments: BTreeMap<_, _> =
            hostile_faults.flat_map(|fault| list_possible_nodes(fault, cluster)).map(|node| (node, None)).collect();
        assignments.keys().try_for_each(|&node| cluster.enable_hostile_faults(node))?;
        let mut events = Vec::new();
        for (index, fault) in faults.iter().enumerate() {
            events.push((fault.at_us, Event::Start, index));
            events.extend(fault.until_us.map(|until_us| (until_us, Event::End, index)));
            if let FaultKind::Rollback { snapshot_at_us } = fault.kind {
                events.push((snapshot_at_us, Event::Snapshot, index));
            }
        }
        events.sort_unstable();
        let fault_nodes = vec![Vec::new(); faults.len()];
        Ok(Self { faults, events: events.into(), active_faults: BTreeSet::new(), fault_nodes, assignments })
    }

    pub(crate) fn next_event_us(&self) -> Option<i64> {
        self.events.front().map(|&(time_us, ..)| time_us)
    }

    /// Returns, for each fault, the nodes that it hit.
    pub(crate) fn into_fault_nodes(self) -> Vec<Vec<NodeIndex>> {
        self.fault_nodes
    }

    /// Applies the events up to `now_us`, and starts every node that no fault keeps down.
    pub(crate) fn apply_events(&mut self, cluster: &mut Cluster, now_us: i64) -> anyhow::Result<()> {
        while let Some((_, event, index)) = self.events.pop_front_if(|(time_us, ..)| *time_us <= now_us) {
            match event {
                Event::Snapshot => self.take_snapshots(cluster, index)?,
                Event::Start => self.start_fault(cluster, index)?,
                Event::End => drop(self.active_faults.remove(&index)),
            }
        }
        self.update_assignments(cluster)?;
        let partitions: Vec<_> = self.get_active_node_lists(|kind| *kind == FaultKind::Partition).cloned().collect();
        cluster.medium().set_partitions(&partitions);
        for node in cluster.get_node_indexes() {
            if !self.is_node_hit(node, is_power_off) {
                cluster.start_node(node)?;
                cluster.set_node_paused(node, self.is_node_hit(node, |kind| *kind == FaultKind::Pause))?;
            }
        }
        Ok(())
    }

    /// Gives each node the behaviour of its last active hostile fault.
    fn update_assignments(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        let active_faults =
            self.active_faults.iter().map(|&index| (&self.faults[index].kind, &self.fault_nodes[index][..]));
        let get_config_path = |node| cluster.directory().get_node_directory(node).join(NODE_CONFIG_FILE);
        for (&node, written) in &mut self.assignments {
            let assignment = find_hostile_fault(node, active_faults.clone()).map(|(kind, position)| {
                let others = select_coalition(node, active_faults.clone()).iter().filter(|&other| other != node);
                Assignment { kind: kind.clone(), position, coalition_configs: others.map(get_config_path).collect() }
            });
            if assignment != *written {
                write_assignment(&cluster.directory().get_node_directory(node), assignment.as_ref())?;
                *written = assignment;
            }
        }
        Ok(())
    }

    fn get_active_node_lists(&self, predicate: fn(&FaultKind) -> bool) -> impl Iterator<Item = &Vec<NodeIndex>> {
        let indexes = self.active_faults.iter().filter(move |&&index| predicate(&self.faults[index].kind));
        indexes.map(|&index| &self.fault_nodes[index])
    }

    fn is_node_hit(&self, node: NodeIndex, predicate: fn(&FaultKind) -> bool) -> bool {
        self.get_active_node_lists(predicate).any(|nodes| nodes.contains(&node))
    }

    fn take_snapshots(&self, cluster: &mut Cluster, index: usize) -> anyhow::Result<()> {
        let nodes = list_possible_nodes(&self.faults[index], cluster);
        nodes.into_iter().try_for_each(|node| cluster.back_up_node(node, &get_snapshot_directory(cluster, index, node)))
    }

    fn start_fault(&mut self, cluster: &mut Cluster, index: usize) -> anyhow::Result<()> {
        let fault = &self.faults[index];
        self.fault_nodes[index] = match &fault.nodes {
            FaultNodes::Listed(nodes) => nodes.clone(),
            FaultNodes::Proposer => vec![find_leader(cluster)?],
        };
        self.active_faults.insert(index);
        for &node in &self.fault_nodes[index] {
            match &fault.kind {
                FaultKind::Wipe => cluster.replace_node_disk(node, None)?,
                FaultKind::Rollback { .. } => {
                    cluster.replace_node_disk(node, Some(&get_snapshot_directory(cluster, index, node)))?;
                }
                kind if is_power_off(kind) => cluster.kill_node(node)?,
                _ => {}
            }
        }
        Ok(())
    }
}

/// Returns whether the fault's nodes have no process while it lasts.
fn is_power_off(kind: &FaultKind) -> bool {
    kind.loses_disk() || matches!(kind, FaultKind::Crash | FaultKind::Byzantine(Strategy::Silent))
}

fn list_possible_nodes(fault: &Fault, cluster: &Cluster) -> Vec<NodeIndex> {
    match &fault.nodes {
        FaultNodes::Listed(nodes) => nodes.clone(),
        // Any node may lead by the time that the fault starts.
        FaultNodes::Proposer => cluster.get_node_indexes().collect(),
    }
}

fn get_snapshot_directory(cluster: &Cluster, fault_index: usize, node: NodeIndex) -> PathBuf {
    cluster.directory().get_node_directory(node).join(format!("snapshot-{fault_index}"))
}

/// Returns the leader that most of a sample of running nodes follow. Without any, it is the first running node.
fn find_leader(cluster: &Cluster) -> anyhow::Result<NodeIndex> {
    let running_nodes: Vec<_> = cluster.get_node_indexes().filter(|&node| cluster.is_node_running(node)).collect();
    let mut follower_counts = BTreeMap::<NodeIndex, usize>::new();
    for &node in running_nodes.iter().take(LEADER_SAMPLE_SIZE) {
        // A node that is still starting does not answer.
        let status = cluster.create_client(node)?.get_status().ok();
        if let Some(leader) = status.and_then(|status| status.core.leader) {
            *follower_counts.entry(leader).or_default() += 1;
        }
    }
    match follower_counts.into_iter().max_by_key(|&(_, follower_count)| follower_count) {
        Some((leader, _)) => Ok(leader),
        None => Ok(running_nodes.first().copied().unwrap_or(0)),
    }
}
