//! Shifts its transmissions and signs beacons with a wrong time. The liars change their method together.

use rand::Rng;
use slotledger_crypto::NodeSet;
use slotledger_protocol::ring::{GUARD_US, WINDOW_TOLERANCE_US, get_slot};
use slotledger_protocol::statement::get_beacon_message;
use slotledger_protocol::wire::{BeaconFrame, Frame, ShortHeight};

use super::Strategy;
use crate::context::{Context, Turn};

/// The slots for which the liars keep one method.
const METHOD_SLOTS: u32 = 600;
/// The half period of the oscillating shift, which is near the resonance of the clock's rate estimate.
const OSCILLATION_SLOTS: u32 = 150;
/// A shift that receivers still take for a sample of their own grid.
const SHIFT_US: i64 = GUARD_US - 40;
/// A shift that is small enough to pass for jitter.
const SMALL_SHIFT_US: i64 = 70;
/// The lead of the false grid: one day.
const FALSE_GRID_SLOTS: u32 = 864_000;

pub struct TimeLie;

fn build_beacon(context: &Context, slot: u32) -> Frame {
    let ledger = context.node.ledger();
    let signature = context.sign(&get_beacon_message(&ledger.chain_id(), context.index, slot, true));
    Frame::Beacon(BeaconFrame { slot, is_established: true, height: ShortHeight::new(ledger.height()), signature })
}

fn shift_turn(turn: &Turn, shift_us: i64) -> Turn {
    Turn { start_us: turn.start_us + shift_us, ..*turn }
}

impl Strategy for TimeLie {
    fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: Frame) {
        if turn.window.is_some() {
            // A leader's windows are mostly adjacent, so it can use nearly all of the receivers' tolerance.
            let shift_us = if context.is_leading() { WINDOW_TOLERANCE_US - 200 } else { SHIFT_US };
            return context.send_frame(&shift_turn(turn, shift_us), &frame);
        }
        let slot = get_slot(turn.start_us);
        let members = context.node.ledger().committee().members();
        let halves = Context::split_nodes(&members);
        let get_sign = |number: u64| if number.is_multiple_of(2) { 1 } else { -1 };
        // Nodes without commits are the easiest to move to another grid.
        let is_established = context.node.clock().is_established(context.now_us);
        let method = if is_established { slot / METHOD_SLOTS % 7 } else { 4 + slot / OSCILLATION_SLOTS % 3 };
        let (shift_us, frames) = match method {
            0 => (SHIFT_US, vec![(frame, members)]),
            1 => (SHIFT_US * get_sign((slot / OSCILLATION_SLOTS).into()), vec![(frame, members)]),
            2 | 3 => {
                let (rank, size_us) = (context.get_rank(), if method == 2 { SHIFT_US } else { SMALL_SHIFT_US });
                (size_us * get_sign(rank), vec![(frame, halves[rank as usize % 2])])
            }
            4 => (0, vec![(build_beacon(context, slot.wrapping_add(FALSE_GRID_SLOTS)), context.get_honest_nodes())]),
            5 => {
                let build_lie = |(factor, half): (u32, NodeSet)| {
                    let beacon = build_beacon(context, slot.wrapping_add(factor * FALSE_GRID_SLOTS));
                    (beacon, half.difference(&context.get_coalition()))
                };
                (0, (1..).zip(halves).map(build_lie).collect())
            }
            _ => {
                let receivers = context.get_honest_nodes().iter().filter(|_| context.rng().random()).collect();
                let false_slot = slot.wrapping_add(FALSE_GRID_SLOTS + 10 * (slot % FALSE_GRID_SLOTS));
                (0, vec![(build_beacon(context, false_slot), receivers)])
            }
        };
        context.send_frames(&shift_turn(turn, shift_us), &frames);
    }
}
