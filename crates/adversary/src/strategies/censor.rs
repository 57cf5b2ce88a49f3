//! Follows the protocol, but as leader or relay leaves out the ten busiest honest depots.
//!
//! A leader first admits one entry of each victim per block, which gives no cause for an appeal, and later none.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_protocol::plan::{Plan, Purpose};
use slotledger_protocol::wire::{Chunk, EntryChunk, Frame, Step};

use super::Strategy;
use crate::context::{Context, Turn};

const VICTIM_COUNT: usize = 10;
/// The number of blocks for which a leader admits one entry of each victim.
const THROTTLED_BLOCKS: u64 = 16;

#[derive(Default)]
pub struct Censor {
    victims: NodeSet,
    /// The depot of each chunk window of the current collection.
    window_depots: BTreeMap<u16, NodeIndex>,
    /// The windows that this node, as leader, last asked the relays for.
    missed_windows: NodeSet,
    /// The height of this node's first plan as leader.
    first_led_height: Option<u64>,
}

impl Censor {
    /// Returns what the leader's core gets instead of a victim's `chunk`.
    fn truncate_chunk(&self, context: &Context, chunk: Chunk) -> Chunk {
        let Chunk::Entries(mut chunk) = chunk else { return chunk };
        let is_throttling = self.first_led_height.is_some_and(|it| context.get_next_height() < it + THROTTLED_BLOCKS);
        chunk.entries.truncate(usize::from(is_throttling && chunk.offset == 0));
        Chunk::Entries(EntryChunk { entries: chunk.entries, ..EntryChunk::default() })
    }

    fn truncate_forwarded(&self, context: &Context, chunks: &mut [Vec<u8>]) {
        for (number, bytes) in self.missed_windows.iter().zip(chunks) {
            if self.window_depots.get(&number).is_some_and(|&depot| self.victims.contains(depot))
                && let Ok(chunk) = Chunk::from_bytes(bytes)
            {
                *bytes = self.truncate_chunk(context, chunk).to_bytes();
            }
        }
    }
}

impl Strategy for Censor {
    fn filter_frame(&mut self, context: &mut Context, sender: NodeIndex, _: i64, frame: Frame) -> Option<Frame> {
        match (frame, self.victims.contains(sender), context.is_leading()) {
            (Frame::Appeal(appeal), ..) if self.victims.contains(appeal.depot) => None,
            (Frame::Chunk(chunk), true, true) => Some(Frame::Chunk(self.truncate_chunk(context, chunk))),
            (Frame::Chunk(_) | Frame::Vote(_), true, false) => None,
            (Frame::Forward(mut chunks), _, true) => {
                self.truncate_forwarded(context, &mut chunks);
                Some(Frame::Forward(chunks))
            }
            (frame, ..) => Some(frame),
        }
    }

    fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: Frame) {
        if let Frame::Missed(missed) = &frame {
            self.missed_windows = missed.0;
        }
        let mut receivers = context.node.ledger().committee().members();
        let leader = context.get_directive().map(|directive| directive.leader);
        let is_relayed = matches!(frame, Frame::Directive(_) | Frame::Symbol(_) | Frame::Token(_));
        if is_relayed && turn.window.is_some() && !context.is_leading() {
            // The leader dismisses a relay that it does not hear.
            receivers = receivers.difference(&self.victims).union(&leader.into_iter().collect());
        }
        context.send_frames(turn, &[(frame, receivers)]);
    }

    fn handle_plan(&mut self, context: &mut Context, plan: &Plan) {
        if context.is_leading() {
            self.first_led_height.get_or_insert(plan.signed.directive.height);
        }
        let Step::Collect(collect) = plan.step() else { return };
        if collect.first_window_number == 0 {
            self.window_depots.clear();
            let mut depots: Vec<_> = context.get_honest_nodes().iter().collect();
            depots.sort_by_key(|&depot| {
                (!self.victims.contains(depot), Reverse(context.node.ledger().get_next_sequence(depot)))
            });
            self.victims = depots.into_iter().take(VICTIM_COUNT).collect();
        }
        for window in &plan.windows {
            if let (Purpose::Chunk { number }, Some(depot)) = (window.purpose, window.sender) {
                self.window_depots.insert(number, depot);
            }
        }
    }
}
