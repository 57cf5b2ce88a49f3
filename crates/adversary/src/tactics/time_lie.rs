//! Shifts its transmissions and signs beacons with a wrong time. The liars change their method together.

use rand::Rng;
use slotledger_consensus::wire::{Frame, Report};
use slotledger_link::{MAX_HOP_COUNT, get_guard_us};

use super::{Content, Context, Tactic, Turn};

/// The slots for which the liars keep one method.
const METHOD_SLOTS: u32 = 600;
/// The half period of the oscillating shift, which is near the resonance of the clock's rate estimate.
const OSCILLATION_SLOTS: u32 = 150;
/// A shift that is small enough to pass for jitter.
const SMALL_SHIFT_US: i64 = 70;
/// The lead of the false grid: one day.
const FALSE_GRID_SLOTS: u32 = 864_000;

pub struct TimeLie;

impl Tactic for TimeLie {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let (timing, slot, rank) = (context.node.timing(), turn.start.slot(), context.coalition.get_rank());
        let shift_us = get_guard_us(timing.radio()) - 40;
        if !turn.is_owner_window() {
            // A leader's windows are mostly adjacent, so it can use nearly all of the receivers' tolerance.
            turn.shift_us = if context.is_leading() { timing.get_tolerance_us() - 200 } else { shift_us };
            return;
        }
        // Nodes without a leader are the easiest to move to another grid.
        let method =
            if context.get_tenure().is_some() { slot / METHOD_SLOTS % 7 } else { 4 + slot / OSCILLATION_SLOTS % 3 };
        let (link, coalition) = (context.node.link(), &mut *context.coalition);
        let create_beacon = |lead_slots: u32| Content::Payload(link.seal_beacon(slot.wrapping_add(lead_slots)));
        let get_sign = |number: usize| if number.is_multiple_of(2) { 1 } else { -1 };
        match method {
            0 => turn.shift_us = shift_us,
            1 => turn.shift_us = shift_us * get_sign((slot / OSCILLATION_SLOTS) as usize),
            2 | 3 => {
                turn.shift_us = get_sign(rank) * if method == 2 { shift_us } else { SMALL_SHIFT_US };
                turn.hide_from(coalition.get_honest_half(rank));
            }
            4 => turn.variants = vec![(create_beacon(FALSE_GRID_SLOTS), coalition.honest_nodes)],
            5 => {
                turn.variants = [1, 2]
                    .map(|half| (create_beacon(half * FALSE_GRID_SLOTS), coalition.get_honest_half(half as usize)))
                    .into()
            }
            _ => {
                let receivers = coalition.honest_nodes.iter().filter(|_| coalition.rng.random()).collect();
                turn.variants = vec![(create_beacon(FALSE_GRID_SLOTS + 10 * (slot % FALSE_GRID_SLOTS)), receivers)];
            }
        }
    }
}

/// States a false hop count. Half of the liars claim 0, so that remote nodes follow their time. The others claim to be
/// remote, and change their count each minute.
pub struct FalseHops;

impl Tactic for FalseHops {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let remote_count = 1 + (turn.start.slot() / METHOD_SLOTS % u32::from(MAX_HOP_COUNT)) as u8;
        turn.hop_count = Some(if context.coalition.get_rank().is_multiple_of(2) { 0 } else { remote_count });
    }
}

/// Sends its owner frames late, with the hop count of a source, so that they form a grid that a remote node may move to
/// under a lease (rule T12). Every second one is a beacon, which signs that grid.
pub struct NearGrid;

impl NearGrid {
    /// Just beyond the tolerance of the receivers, so that a node on the false grid can read no lent frame.
    const DELAY_US: i64 = 1_500;
}

impl Tactic for NearGrid {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if !turn.is_owner_window() {
            return;
        }
        (turn.shift_us, turn.hop_count) = (Self::DELAY_US, Some(0));
        turn.set_content(match context.coalition.rng.random() {
            true => Content::Payload(context.node.link().seal_beacon(turn.start.slot())),
            false => Content::Frame(Frame::Status(Report::default())),
        });
    }
}
