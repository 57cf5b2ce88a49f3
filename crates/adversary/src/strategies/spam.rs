//! Fills every collection window with valid entries and claims an endless backlog.
//!
//! Half of the spammers send unsigned batches and acknowledge them, some of them a pass late. The others leave their
//! first window empty, which earns a full-sized one, and fill that with a signed batch that the leader cannot shorten.

use std::collections::BTreeMap;

use rand::Rng;
use slotledger_protocol::StepKind;
use slotledger_protocol::plan::{Plan, Purpose};
use slotledger_protocol::wire::{Abstention, Chunk, Frame, MAX_CHUNK_BYTES, SizeClass, Step};

use super::Strategy;
use crate::ballot::Statement;
use crate::context::{Context, Turn};
use crate::entries::{create_receipt, fill_chunk, is_signature_required};

/// At each height, one in this many spammers skips the first notarize pass.
const LATE_VOTER_PERIOD: u64 = 8;
/// Enough finalize votes to stay on the leader's list of voters.
const FINALIZE_PROBABILITY: f64 = 0.6;

#[derive(Default)]
pub struct Spam {
    /// The offset at which each of this depot's windows in the current collection started.
    window_offsets: BTreeMap<u16, u16>,
    next_offset: u16,
    /// The number of notarize passes since the last collection.
    notarize_pass_count: usize,
}

impl Spam {
    fn build_chunk(&mut self, context: &Context, turn: &Turn, number: u16) -> Chunk {
        let must_sign = is_signature_required(context, turn);
        let prefers_signing = context.get_rank() % 2 == 1;
        let awaits_full_window = prefers_signing && number == *self.window_offsets.keys().next().unwrap_or(&number);
        let max_count = if awaits_full_window && turn.payload_bytes < MAX_CHUNK_BYTES { 0 } else { usize::MAX };
        let offset = *self.window_offsets.entry(number).or_insert(self.next_offset);
        let mut chunk = fill_chunk(context, turn, &create_receipt(1), max_count, offset, must_sign || prefers_signing);
        self.next_offset = offset.saturating_add(chunk.entries.len() as u16);
        chunk.backlog = SizeClass::covering(usize::MAX);
        Chunk::Entries(chunk)
    }

    fn build_vote(&self, context: &mut Context, frame: Frame) -> Frame {
        let is_late = (context.get_next_height() + context.get_rank() / 2).is_multiple_of(LATE_VOTER_PERIOD);
        let abstains = match context.get_directive().map(|directive| directive.step.kind()) {
            Some(StepKind::Notarize) => is_late && self.notarize_pass_count <= 1,
            Some(StepKind::Finalize) => !context.rng().random_bool(FINALIZE_PROBABILITY),
            _ => false,
        };
        match frame {
            _ if abstains => Frame::Abstention(Abstention::NotReady),
            // The core does not know the spam, so it takes it for a forgery.
            Frame::Abstention(Abstention::Declined) => {
                Statement::find_current(context).map_or(frame, |statement| statement.build_vote(context))
            }
            _ => frame,
        }
    }
}

impl Strategy for Spam {
    fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: Frame) {
        let frame = match (turn.purpose(), frame) {
            (Some(Purpose::Chunk { number }), Frame::Chunk(Chunk::Entries(_))) if context.node.is_recovered() => {
                Frame::Chunk(self.build_chunk(context, turn, number))
            }
            (Some(Purpose::Vote), frame) => self.build_vote(context, frame),
            (_, frame) => frame,
        };
        context.send_frame(turn, &frame);
    }

    fn handle_plan(&mut self, _: &mut Context, plan: &Plan) {
        match plan.step() {
            Step::Collect(collect) if collect.first_window_number == 0 => {
                self.window_offsets.clear();
                (self.next_offset, self.notarize_pass_count) = (0, 0);
            }
            step => self.notarize_pass_count += usize::from(step.kind() == StepKind::Notarize),
        }
    }
}
