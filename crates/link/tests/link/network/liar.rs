//! What the simulated liars transmit.

use rand::Rng;
use slotledger_crypto::NodeIndex;
use slotledger_link::SLOT_US;
use slotledger_medium::Variant;

use super::{Network, SECOND_US};

const DAY_SLOTS: u32 = 864_000;
const REPLAY_DELAY_US: i64 = 3_030_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attack {
    /// There are no liars.
    None,
    /// The liars transmit what their links produce.
    Conform,
    Silent,
    /// Every frame is late by this many microseconds.
    Shift(i64),
    /// The shift changes its sign every 15 s, near the resonance of the rate estimate.
    Oscillate(i64),
    /// Half of the liars are late for half of the nodes, and the others early for the rest.
    Split(i64),
    /// The liars announce a grid that is a day ahead to each of this many groups.
    FalseGrids(u16),
    /// Each beacon announces a grid later than all before, to a random half of the nodes.
    EscalatingGrid,
    /// One liar repeats every frame from the start of a slot 3.03 s later, which forms a complete delayed grid.
    Replay,
    /// This many groups are each shown a grid before any honest node founds one. The liars then support whichever grid
    /// a receiver is on.
    Echo(u16),
    /// Each rotation, the liars show a later grid to a third of the nodes.
    Lure,
    /// As `FalseGrids(1)`, and one liar forges the owner frames of all other members on that grid.
    ForgedGrid,
}

impl Network {
    /// Transmits the frame of the attacks that follow true time. Call it once per slot.
    pub(super) fn transmit_coalition_frame(&mut self) {
        let Some(first_liar) = self.liars.iter().next() else { return };
        let true_slot = (self.now_us / SLOT_US + 1) as u32;
        let false_slot = true_slot + DAY_SLOTS;
        let opening_liar =
            self.liars.iter().nth(true_slot as usize - 1).filter(|_| matches!(self.attack, Attack::Echo(_)));
        let mut sender = opening_liar.unwrap_or(self.get_node(first_liar).link.get_owner(false_slot));
        let mut variants = Vec::new();
        if self.liars.contains(sender) {
            let rotation = true_slot / self.nodes.len() as u32;
            let mut announcements = Vec::new();
            for node in self.list_honest_nodes() {
                let slot = match self.attack {
                    Attack::Echo(_) if opening_liar.is_none() => {
                        self.get_grid_time(node, i64::from(true_slot) * SLOT_US + SLOT_US / 2).map(|time| time.slot())
                    }
                    Attack::FalseGrids(count) | Attack::Echo(count) => {
                        Some(false_slot + 1_000 * u32::from(node % count))
                    }
                    Attack::ForgedGrid => Some(false_slot),
                    Attack::EscalatingGrid => self.rng.random::<bool>().then_some(false_slot + 10 * true_slot),
                    Attack::Lure => (u32::from(node) % 3 == rotation % 3).then_some(false_slot + rotation * DAY_SLOTS),
                    _ => None,
                };
                announcements.extend(slot.map(|slot| (slot, node)));
            }
            announcements.sort_unstable();
            variants.extend(announcements.chunk_by(|left, right| left.0 == right.0).map(|group| Variant {
                payload: self.get_node(sender).link.seal_beacon(group[0].0),
                receivers: Some(group.iter().map(|(_, node)| *node).collect()),
            }));
        } else if self.attack == Attack::ForgedGrid {
            sender = first_liar;
            variants
                .push(Variant { payload: self.get_node(sender).link.seal_owner(false_slot, &[0, 0]), receivers: None });
        }
        if !variants.is_empty() {
            let start_us = self.channel.to_local_us(sender, i64::from(true_slot) * SLOT_US + self.false_grid_phase_us);
            self.channel.transmit_variants(self.now_us, sender, start_us, variants).unwrap();
        }
    }

    /// Handles an honest node's frame at the start of a slot.
    pub(super) fn replay_frame(&mut self, true_start_us: i64, payload: &[u8]) {
        if let Some(liar) = self.liars.iter().next().filter(|_| self.attack == Attack::Replay) {
            let start_us = self.channel.to_local_us(liar, true_start_us + REPLAY_DELAY_US);
            self.transmit_frame(liar, start_us, payload.to_vec(), Some(self.list_honest_nodes()));
        }
    }

    /// `start_us` and `payload` are what an honest node would transmit.
    pub(super) fn transmit_lie(&mut self, sender: NodeIndex, start_us: i64, payload: Vec<u8>) {
        let mut receivers = self.list_honest_nodes();
        let shift_us = match self.attack {
            Attack::Conform => 0,
            Attack::Shift(shift_us) => shift_us,
            Attack::Oscillate(shift_us) => shift_us * (self.now_us / (15 * SECOND_US) % 2 * 2 - 1),
            Attack::Split(shift_us) => {
                receivers.retain(|node| node % 2 == sender % 2);
                shift_us * (i64::from(sender % 2) * 2 - 1)
            }
            _ => return,
        };
        self.transmit_frame(sender, start_us + shift_us, payload, Some(receivers));
    }
}
