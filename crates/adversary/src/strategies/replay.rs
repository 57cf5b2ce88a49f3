//! Fills its turns with old frames: unchanged, or encrypted again for the current slot so that only their signatures
//! are old. Old votes and certificates get the tag of the current statement.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use slotledger_crypto::NodeIndex;
use slotledger_protocol::ring::get_slot;
use slotledger_protocol::wire::{Frame, FrameKind};

use super::Strategy;
use crate::context::{Context, Turn};

/// The number of recorded frames of each kind. A new frame replaces a random one, so that their ages vary.
const MAX_RECORDED_FRAMES: usize = 64;
/// The kinds that receivers accept from a slot's owner.
const OWNER_KINDS: [FrameKind; 4] = [FrameKind::Beacon, FrameKind::Token, FrameKind::Term, FrameKind::Appeal];

#[derive(Clone)]
struct RecordedFrame {
    sender: NodeIndex,
    slot: u32,
    frame: Frame,
}

#[derive(Default)]
pub struct Replay(BTreeMap<FrameKind, Vec<RecordedFrame>>);

impl Replay {
    fn record_frame(&mut self, context: &mut Context, sender: NodeIndex, grid_us: i64, frame: Frame) {
        let frames = self.0.entry(frame.kind()).or_default();
        if frames.len() == MAX_RECORDED_FRAMES {
            frames.swap_remove(context.rng().random_range(0..MAX_RECORDED_FRAMES));
        }
        frames.push(RecordedFrame { sender, slot: get_slot(grid_us), frame });
    }

    fn build_payload(&self, context: &mut Context, turn: &Turn, current: &Frame) -> Option<Vec<u8>> {
        let kind = if turn.window.is_some() { current.kind() } else { *OWNER_KINDS.choose(context.rng())? };
        let RecordedFrame { sender, slot, mut frame } = self.0.get(&kind)?.choose(context.rng())?.clone();
        if kind == FrameKind::Beacon || context.rng().random_ratio(1, 8) {
            return Some(frame.seal(&context.resources.identity.link_key, sender, slot));
        }
        match (&mut frame, current) {
            (Frame::Vote(old), Frame::Vote(new)) => old.statement_tag = new.statement_tag,
            (Frame::Token(old), Frame::Token(new)) => old.statement_tag = new.statement_tag,
            _ => {}
        }
        Some(context.seal_frame(turn, context.index, &frame))
    }
}

impl Strategy for Replay {
    fn filter_frame(&mut self, context: &mut Context, sender: NodeIndex, grid_us: i64, frame: Frame) -> Option<Frame> {
        self.record_frame(context, sender, grid_us, frame.clone());
        Some(frame)
    }

    fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: Frame) {
        // A leader needs most of its directives to be current, or it has no turns.
        let is_current = context.is_leading() && context.rng().random_ratio(2, 3);
        let old_payload = (0..8).find_map(|_| {
            self.build_payload(context, turn, &frame).filter(|payload| payload.len() <= turn.payload_bytes)
        });
        match old_payload.filter(|_| !is_current) {
            Some(payload) => context.send_payload(turn, payload),
            None => context.send_frame(turn, &frame),
        }
        self.record_frame(context, context.index, turn.start_us, frame);
    }
}
