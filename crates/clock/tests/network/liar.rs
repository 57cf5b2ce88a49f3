//! What the simulated liars transmit in their turns.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use slotledger_clock::{Beacon, SLOT_US};
use slotledger_medium::NodeIndex;

use super::{Frame, Network, SECOND_US};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attack {
    /// There are no liars.
    None,
    Silent,
    /// Every frame is late by this many microseconds.
    Shift(i64),
    /// The shift changes its sign every 15 s, near the resonance of the rate estimate.
    Oscillate(i64),
    /// Half of the liars are late for half of the nodes, and the others early for the rest.
    Split(i64),
    /// All liars announce one established grid, a day ahead of true time.
    FalseGrid,
    /// The same, with a different grid for each third of the nodes.
    FalseGridPerGroup,
    /// Each beacon announces an established grid later than all before, to a random half of the nodes.
    EscalatingGrid,
    /// Honest beacons: the one from 3 s ago if there was one, which forms a consistent delayed grid, or else any.
    Replay,
    /// This many groups are each shown a grid before any honest node founds one. The liars then support whichever of
    /// these grids a receiver is on, and do not claim that it is established.
    Echo(u16),
    /// As `Echo(group_count)`, but only `batch_size` more liars take part in each rotation, and they announce later grids.
    Staged {
        group_count: u16,
        batch_size: u16,
    },
    /// The liars are silent until the honest nodes share a grid. Each rotation, they show a later one to this many nodes.
    Lure(u16),
}

impl Network {
    /// Transmits the beacon of the attacks that follow true time. Call it once per slot. In the first slots every liar
    /// sends one, and later each sends one per rotation.
    pub(super) fn transmit_coalition_beacon(&mut self) {
        let (node_count, honest_count) = (self.nodes.len() as i64, self.honest_count as i64);
        let slot = self.now_us / SLOT_US + 1;
        let is_opening = honest_count + slot <= node_count;
        let owner = i64::from(self.schedule[slot as usize % self.schedule.len()]);
        let sender = if is_opening { honest_count + slot - 1 } else { owner };
        let (rank, rotation) = (sender - honest_count, slot / node_count);
        let get_false_slot = |stage: i64, group: i64| Some(slot + 864_000 * (stage + 1) + 1_000 * group);
        let get_echoed_slot = |node: i64| {
            let index = node as NodeIndex;
            let local_us = self.channel.to_local_us(index, slot * SLOT_US);
            Some((self.nodes[node as usize].clock.to_grid_us(local_us)? + SLOT_US / 2) / SLOT_US)
        };
        let get_announced_slot = |node: i64| match self.attack {
            _ if rank < 0 => None,
            Attack::Echo(group_count) if is_opening => get_false_slot(0, node % i64::from(group_count)),
            Attack::Echo(_) => get_echoed_slot(node),
            Attack::Staged { group_count, batch_size } => match (rank / i64::from(batch_size)).cmp(&rotation) {
                Ordering::Less => get_echoed_slot(node),
                Ordering::Equal => get_false_slot(rotation, (node / (rotation + 1)) % i64::from(group_count)),
                Ordering::Greater => None,
            },
            Attack::Lure(victim_count) if !is_opening => {
                let is_victim = (node + rotation * i64::from(victim_count)) % honest_count < i64::from(victim_count);
                if is_victim { get_false_slot(rotation, 0) } else { None }
            }
            _ => None,
        };
        let mut receivers_by_slot = BTreeMap::<i64, Vec<NodeIndex>>::new();
        for (node, announced_slot) in (0..honest_count).filter_map(|node| Some((node, get_announced_slot(node)?))) {
            receivers_by_slot.entry(announced_slot).or_default().push(node as NodeIndex);
        }
        let sender = sender as NodeIndex;
        let encode = |(slot, receivers)| {
            let beacon = Beacon { sender, slot: slot as u32, is_established: false };
            Frame { beacon, is_beacon: true }.encode(Some(receivers))
        };
        let variants: Vec<_> = receivers_by_slot.into_iter().map(encode).collect();
        if !variants.is_empty() {
            let start_us = self.channel.to_local_us(sender, slot * SLOT_US);
            self.channel.transmit_variants(self.now_us, sender, start_us, variants).unwrap();
        }
    }

    /// `frame` and `start_us` are what an honest node would transmit.
    pub(super) fn transmit_lie(&mut self, frame: Frame, start_us: i64) {
        let Beacon { sender, slot, .. } = frame.beacon;
        let nodes = 0..self.nodes.len() as NodeIndex;
        let list_group = |group_count, group| Some(nodes.clone().filter(|node| node % group_count == group).collect());
        let create_beacon = |slot| Frame { beacon: Beacon { sender, slot, is_established: true }, is_beacon: true };
        let true_slot = self.channel.to_true_us(sender, start_us) / SLOT_US + 1;
        let true_slot_start_us = self.channel.to_local_us(sender, true_slot * SLOT_US);
        let false_slot = true_slot as u32 + 864_000;
        let (start_us, variants) = match self.attack {
            Attack::None | Attack::Silent | Attack::Echo(_) | Attack::Staged { .. } | Attack::Lure(_) => return,
            Attack::Shift(shift_us) => (start_us + shift_us, vec![frame.encode(None)]),
            Attack::Oscillate(shift_us) => {
                (start_us + shift_us * (self.now_us / (15 * SECOND_US) % 2 * 2 - 1), vec![frame.encode(None)])
            }
            Attack::Split(shift_us) => {
                (start_us + shift_us * (i64::from(sender % 2) * 2 - 1), vec![frame.encode(list_group(2, sender % 2))])
            }
            Attack::FalseGrid => (true_slot_start_us, vec![create_beacon(false_slot).encode(None)]),
            Attack::FalseGridPerGroup => {
                let encode = |group| create_beacon(false_slot + 1_000 * u32::from(group)).encode(list_group(3, group));
                (true_slot_start_us, (0..3).map(encode).collect())
            }
            Attack::EscalatingGrid => {
                let receivers = nodes.filter(|_| self.rng.random()).collect();
                (start_us, vec![create_beacon(false_slot + 10 * true_slot as u32).encode(Some(receivers))])
            }
            Attack::Replay => {
                let delayed = self.recorded_beacons.iter().rev().take(30).find(|old| old.beacon.slot + 30 == slot);
                let Some(old) = delayed.or(self.recorded_beacons.choose(&mut self.rng)) else { return };
                (start_us, vec![old.encode(None)])
            }
        };
        self.channel.transmit_variants(self.now_us, sender, start_us, variants).unwrap();
    }
}
