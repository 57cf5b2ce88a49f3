//! Keeps transmitting, but never votes for an honest node's proposal or candidacy.
//!
//! The depots take turns to send an unsigned batch that they do not acknowledge, so that each block needs a second
//! round and none of them offends often. A relay is audible only to the leader. A leader idles in the middle of each
//! block. Half of the candidates fill the channel with an election that has no voters.

use slotledger_crypto::NodeSet;
use slotledger_protocol::StepKind;
use slotledger_protocol::plan::Purpose;
use slotledger_protocol::wire::{Abstention, Chunk, Directive, EntryChunk, Frame, Poll, SizeClass, Step, Token};

use super::Strategy;
use crate::context::{Context, Turn};
use crate::entries::{create_receipt, fill_chunk, is_signature_required};
use crate::leading::{PlanVersion, issue_plan};

const IDLE_SLOTS: u8 = 20;

#[derive(Default)]
pub struct Withhold {
    /// The last height at which this node idled as leader.
    delayed_height: u64,
}

/// Returns an unsigned entry if it is this depot's turn to stall a block, and otherwise no entries.
fn build_chunk(context: &Context, turn: &Turn) -> Chunk {
    let is_due = context.get_next_height() % context.get_coalition().len() as u64 == context.get_rank();
    if !is_due || is_signature_required(context, turn) {
        return Chunk::Entries(EntryChunk::default());
    }
    let entry = create_receipt(1);
    let mut chunk = fill_chunk(context, turn, &entry, 1, 0, false);
    if chunk.entries.is_empty() {
        chunk.backlog = SizeClass::covering(entry.as_bytes().len());
    }
    Chunk::Entries(chunk)
}

/// Issues the longest election plan that is valid. Its only windows are the candidate's own, and stay empty.
fn issue_empty_election(context: &mut Context, claim_slot: u32) -> Option<()> {
    let receivers = context.node.ledger().committee().members();
    (1..=u8::MAX).rev().find_map(|count| {
        let poll = Poll { voters: NodeSet::new(), repeat_count: 0, open_count: count, token_count: count };
        let version = PlanVersion::new(context, Step::Elect { claim_slot, poll }, receivers)?;
        issue_plan(context, &[version])
    })
}

impl Strategy for Withhold {
    fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: Frame) {
        let directive = context.get_directive();
        if context.is_leading() {
            return match directive.map(|directive| &directive.step) {
                Some(Step::Elect { claim_slot, poll }) if context.get_rank() % 2 == 1 && !poll.voters.is_empty() => {
                    if context.resources.own_plan_end_us.is_none() {
                        issue_empty_election(context, *claim_slot);
                    }
                }
                _ => context.send_frame(turn, &frame),
            };
        }
        let leader: NodeSet = directive.map(|directive| directive.leader).into_iter().collect();
        let is_coalition_leading = leader.is_subset(&context.get_coalition());
        let frame = match frame {
            frame if is_coalition_leading && matches!(frame, Frame::Vote(_)) => frame,
            Frame::Vote(_) | Frame::Abstention(_) => Frame::Abstention(Abstention::NotReady),
            Frame::Chunk(Chunk::Entries(_)) if context.node.is_recovered() => Frame::Chunk(build_chunk(context, turn)),
            // Receivers ignore a token whose tag names no statement, and still count its sender as heard.
            Frame::Token(token) => Frame::Token(Token { statement_tag: token.statement_tag ^ 4, ..token }),
            Frame::Forward(chunks) => Frame::Forward(vec![Vec::new(); chunks.len()]),
            frame => frame,
        };
        match turn.purpose() {
            Some(Purpose::Directive | Purpose::SourceSymbol(_) | Purpose::CodedSymbol | Purpose::Token) => {
                context.send_frames(turn, &[(frame, leader.union(&context.get_coalition()))]);
            }
            _ => context.send_frame(turn, &frame),
        }
    }

    fn lead_step(&mut self, context: &mut Context) {
        let Some(directive) = context.get_directive() else { return };
        if directive.step.kind() == StepKind::Notarize && self.delayed_height != directive.height {
            self.delayed_height = directive.height;
            let receivers = context.node.ledger().committee().members();
            let step = Step::Idle { slot_count: IDLE_SLOTS };
            let directive = Directive { step, announce_count: 0, ..directive.clone() };
            issue_plan(context, &[PlanVersion { directive, object: Vec::new(), token: None, receivers }]);
        }
    }
}
