//! Starting and ending a scenario's faults. Faults may overlap on a node.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::Rng;
use slotledger_adversary::{Adversary, Identity, find_hostile_fault, select_coalition};
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_scenario::{Fault, FaultKind, FaultNodes, to_seconds};

use super::Simulation;
use crate::disk::{Disk, RecordFault};
use crate::queue::{Event, EventQueue};

/// The progress of one fault.
pub struct FaultState {
    /// Empty until a `"proposer"` is resolved.
    pub nodes: Vec<NodeIndex>,
    is_active: bool,
    /// For a rollback, the disks to restore, each with the vote record of that moment.
    snapshots: BTreeMap<NodeIndex, (Disk, Option<Vec<u8>>)>,
}

impl FaultState {
    /// Queues the events of `fault`, the scenario's fault at `index`.
    pub fn schedule(index: usize, fault: &Fault, events: &mut EventQueue) -> Self {
        events.push(fault.at_us, Event::StartFault(index));
        if let Some(until_us) = fault.until_us {
            events.push(until_us, Event::EndFault(index));
        }
        if let FaultKind::Rollback { snapshot_at_us } = fault.kind {
            events.push(snapshot_at_us, Event::SnapshotDisks(index));
        }
        let nodes = match &fault.nodes {
            FaultNodes::Listed(nodes) => nodes.clone(),
            FaultNodes::Proposer => {
                events.push(fault.at_us, Event::ResolveProposer(index));
                Vec::new()
            }
        };
        Self { nodes, is_active: false, snapshots: BTreeMap::new() }
    }
}

impl Simulation<'_> {
    /// Picks the leader that most running honest nodes follow, or node 0 if they follow none.
    pub(crate) fn resolve_proposer(&mut self, index: usize) {
        let mut follower_counts = BTreeMap::<NodeIndex, usize>::new();
        let honest_hosts = self.hosts.iter().filter(|host| host.is_honest);
        for leader in honest_hosts.filter_map(|host| host.get_status(&self.world)?.0.leader) {
            *follower_counts.entry(leader).or_default() += 1;
        }
        let leader = follower_counts.into_iter().min_by_key(|&(_, count)| Reverse(count));
        self.faults[index].nodes = vec![leader.map_or(0, |(leader, _)| leader)];
    }

    /// Copies the fault's disks, or all disks while its proposer is unknown.
    pub(crate) fn snapshot_disks(&mut self, index: usize) {
        let state = &mut self.faults[index];
        state.snapshots = ((0..).zip(&self.hosts))
            .filter(|(node, _)| state.nodes.is_empty() || state.nodes.contains(node))
            .map(|(node, host)| (node, (host.disk.take_snapshot(), host.vote_record.clone())))
            .collect();
    }

    pub(crate) fn set_fault_active(&mut self, index: usize, is_active: bool) {
        let previous_coalitions = self.list_coalitions();
        self.faults[index].is_active = is_active;
        let (kind, nodes) = (&self.scenario.faults[index].kind, self.faults[index].nodes.clone());
        tracing::info!(time_s = to_seconds(self.world.now_us), ?kind, ?nodes, is_active, "fault");
        if *kind == FaultKind::Partition {
            let partitions = self.get_active_faults().filter(|(kind, _)| **kind == FaultKind::Partition);
            let partitions: Vec<_> = partitions.map(|(_, nodes)| nodes.to_vec()).collect();
            return self.world.channel.set_partitions(&partitions);
        }
        let mut snapshots = std::mem::take(&mut self.faults[index].snapshots);
        for (node, coalition) in self.list_coalitions() {
            if !nodes.contains(&node) && previous_coalitions.get(&node) != Some(&coalition) {
                self.update_adversary(node);
            }
        }
        for node in nodes {
            if kind.is_hostile() {
                self.update_adversary(node);
            } else {
                self.update_process(node);
            }
            if is_active && kind.loses_disk() {
                let (host, (disk, old_record)) =
                    (&mut self.hosts[usize::from(node)], snapshots.remove(&node).unwrap_or_default());
                host.disk = disk;
                (host.vote_record, host.is_vote_record_copy) = match host.record_fault {
                    RecordFault::None => (host.vote_record.take(), host.is_vote_record_copy),
                    RecordFault::Missing => (None, false),
                    RecordFault::FirstBackup => (Some(Vec::new()), true),
                    RecordFault::Copy => (old_record, true),
                    RecordFault::Image => (old_record, false),
                };
            }
        }
    }

    fn get_active_faults(&self) -> impl Iterator<Item = (&FaultKind, &[NodeIndex])> {
        let faults = self.scenario.faults.iter().zip(&self.faults).filter(|(_, state)| state.is_active);
        faults.map(|(fault, state)| (&fault.kind, state.nodes.as_slice()))
    }

    /// Returns each hostile node with the nodes whose keys it holds.
    fn list_coalitions(&self) -> BTreeMap<NodeIndex, NodeSet> {
        let nodes = self.get_active_faults().filter(|(kind, _)| kind.is_hostile()).flat_map(|(_, nodes)| nodes);
        nodes.map(|&node| (node, select_coalition(node, self.get_active_faults()))).collect()
    }

    /// Sets what the later disk faults of `node` do to its vote record.
    pub fn set_record_fault(&mut self, node: NodeIndex, fault: RecordFault) {
        self.hosts[usize::from(node)].record_fault = fault;
    }

    /// Cuts the power of `node`, and restores it at once unless a fault keeps it off.
    pub fn restart_node(&mut self, node: NodeIndex) {
        self.world.channel.power_off(self.world.now_us, node);
        self.hosts[usize::from(node)].crash(&mut self.world);
        self.update_process(node);
    }

    /// Powers, pauses or resumes `node` as the active faults require.
    fn update_process(&mut self, node: NodeIndex) {
        let get_kinds = || self.get_active_faults().filter(|(_, nodes)| nodes.contains(&node)).map(|(kind, _)| kind);
        let is_off = get_kinds().any(|kind| kind.is_outage() && *kind != FaultKind::Pause);
        let is_paused = get_kinds().any(|kind| *kind == FaultKind::Pause);
        let (host, world) = (&mut self.hosts[usize::from(node)], &mut self.world);
        let boots = !is_off && !is_paused && !host.is_powered();
        if is_off {
            world.channel.power_off(world.now_us, node);
            host.crash(world);
        } else if boots {
            world.channel.power_on(world.now_us, node);
            host.boot(world);
        }
        host.set_paused(world, is_paused);
        // An adversary's timers refer to the clock of the previous boot.
        if boots && !host.is_honest {
            self.update_adversary(node);
        }
    }

    /// Gives `node` the behaviour of its last active hostile fault.
    fn update_adversary(&mut self, node: NodeIndex) {
        let seed = self.world.rng.random();
        let get_key = |member: NodeIndex| (member, self.hosts[usize::from(member)].secret_key.clone());
        let identity = Identity {
            index: node,
            secret_keys: select_coalition(node, self.get_active_faults()).iter().map(get_key).collect(),
            link_key: self.world.link_key.clone(),
            scheme: self.world.scheme.clone(),
            radio: self.scenario.radio,
        };
        let adversary = find_hostile_fault(node, self.get_active_faults())
            .and_then(|(kind, position)| Adversary::new(kind, position, identity, seed));
        self.hosts[usize::from(node)].set_adversary(&mut self.world, adversary);
    }
}
