//! Keeps transmitting, but never votes for an honest node's proposal or candidacy.
//!
//! The depots take turns to send a batch that they do not acknowledge. A relay is audible only to the leader. A slot's
//! owner makes a silent leader look alive.

mod leader;

use slotledger_crypto::NodeSet;
use slotledger_protocol::plan::Purpose;
use slotledger_protocol::ring::WINDOW_TOLERANCE_US;
use slotledger_protocol::wire::{Abstention, Chunk, Frame, Token};

use super::Strategy;
use crate::context::{Context, Turn};
use crate::entries::build_unacknowledged_chunk;
use leader::SlowLeader;

/// A frame this late in the owner's window passes for one of a plan whose directive the receiver missed.
const KEEPALIVE_OFFSET_US: i64 = 4 * WINDOW_TOLERANCE_US;

#[derive(Default)]
pub struct Withhold {
    leader: SlowLeader,
}

impl Strategy for Withhold {
    fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: Frame) {
        if context.is_leading() {
            return self.leader.use_turn(context, turn, &frame);
        }
        if turn.window.is_none() && context.is_leader_silent() && context.now_us < context.node.leader_deadline_us() {
            let late_turn = Turn { start_us: turn.start_us + KEEPALIVE_OFFSET_US, ..*turn };
            return context.send_frame(&late_turn, &Frame::Abstention(Abstention::NotReady));
        }
        let leader: NodeSet = context.get_directive().map(|directive| directive.leader).into_iter().collect();
        let coalition = context.get_coalition();
        let frame = match frame {
            Frame::Vote(_) if leader.is_subset(&coalition) => frame,
            Frame::Vote(_) | Frame::Abstention(_) => Frame::Abstention(Abstention::NotReady),
            Frame::Chunk(Chunk::Entries(_)) if context.node.is_recovered() => {
                Frame::Chunk(build_unacknowledged_chunk(context, turn, coalition.len() as u64))
            }
            // Receivers ignore a token whose tag names no statement, and still count its sender as heard.
            Frame::Token(token) => Frame::Token(Token { statement_tag: token.statement_tag ^ 4, ..token }),
            Frame::Forward(chunks) => Frame::Forward(vec![Vec::new(); chunks.len()]),
            frame => frame,
        };
        match turn.purpose() {
            Some(Purpose::Directive | Purpose::SourceSymbol(_) | Purpose::CodedSymbol | Purpose::Token) => {
                context.send_frames(turn, &[(frame, leader.union(&coalition))]);
            }
            _ => context.send_frame(turn, &frame),
        }
    }

    fn lead_step(&mut self, context: &mut Context) {
        self.leader.lead_step(context);
    }
}
