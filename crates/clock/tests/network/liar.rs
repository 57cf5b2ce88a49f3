//! What the simulated liars transmit in their turns.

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
}

impl Network {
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
            Attack::None | Attack::Silent => return,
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
