//! Signs two versions of each batch and block, each for half of the nodes, and votes for everything.
//!
//! A depot hides its first window from the leader, so that honest relays forward conflicting chunks. Each token carries
//! the signatures of the whole coalition, including the nodes on the other side of a partition.

mod fork;

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_protocol::plan::Purpose;
use slotledger_protocol::wire::{Chunk, Frame, SizeClass, Step, Token};

use super::Strategy;
use crate::ballot::Statement;
use crate::context::{Context, Turn};
use crate::entries::{create_receipt, fill_chunk, is_signature_required};
use fork::ForkAttempt;

#[derive(Default)]
pub struct Equivocate {
    fork_attempt: Option<ForkAttempt>,
}

fn send_two_chunks(context: &mut Context, turn: &Turn) {
    let Some(directive) = context.get_directive() else { return };
    let is_first_pass = matches!(&directive.step, Step::Collect(collect) if collect.first_window_number == 0);
    let hidden: NodeSet = is_first_pass.then_some(directive.leader).into_iter().collect();
    let halves = Context::split_nodes(&context.node.ledger().committee().members().difference(&hidden));
    let build_version = |(quantity, receivers)| {
        let is_signed = is_signature_required(context, turn);
        let mut chunk = fill_chunk(context, turn, &create_receipt(quantity), 1, 0, is_signed);
        if chunk.entries.is_empty() {
            chunk.backlog = SizeClass::covering(if is_signed { 52 } else { 4 } + quantity as usize);
        }
        (Frame::Chunk(Chunk::Entries(chunk)), receivers)
    };
    let frames: Vec<_> = (1..).zip(halves).map(build_version).collect();
    context.send_frames(turn, &frames);
}

impl Strategy for Equivocate {
    fn filter_frame(&mut self, context: &mut Context, sender: NodeIndex, _: i64, frame: Frame) -> Option<Frame> {
        if let (Some(attempt), Frame::Vote(vote)) = (&mut self.fork_attempt, &frame) {
            attempt.record_vote(context, sender, vote);
        }
        Some(frame)
    }

    fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: Frame) {
        let frame = match (turn.purpose(), frame) {
            (_, Frame::Chunk(Chunk::Entries(_))) if context.node.is_recovered() => {
                return send_two_chunks(context, turn);
            }
            (Some(Purpose::Vote), frame @ Frame::Abstention(_)) => {
                Statement::find_current(context).map_or(frame, |statement| statement.build_vote(context))
            }
            // Only half of the nodes get the coalition's votes, so that only they may see a quorum.
            (_, Frame::Token(token)) => {
                let statement = Statement::find_current(context).filter(|it| it.tag == token.statement_tag);
                let aggregate =
                    statement.and_then(|it| context.add_coalition_votes(&it.message, Some(token.aggregate)));
                let full_token = Token { aggregate: aggregate.unwrap_or(token.aggregate), ..token };
                let [first, second] = Context::split_nodes(&context.node.ledger().committee().members());
                return context.send_frames(turn, &[(Frame::Token(full_token), first), (Frame::Token(token), second)]);
            }
            (_, frame) => frame,
        };
        context.send_frame(turn, &frame);
    }

    fn lead_step(&mut self, context: &mut Context) {
        self.fork_attempt.take_if(|attempt| attempt.height() != context.get_next_height());
        self.fork_attempt.get_or_insert_with(|| ForkAttempt::new(context)).issue_next_plan(context);
    }
}
