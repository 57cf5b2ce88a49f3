//! Builds a vote on the current proposal without the voting rules, which the core would apply.

use slotledger_crypto::NodeIndex;
use slotledger_protocol::erasure::Assembler;
use slotledger_protocol::plan::Plan;
use slotledger_protocol::proposal::Candidate;
use slotledger_protocol::statement::{Phase, get_statement_tag};
use slotledger_protocol::wire::{Frame, Proposal, Step, VoteFrame, decode};

use crate::context::Context;

/// A statement that nodes vote on.
pub struct Statement {
    pub message: Vec<u8>,
    pub tag: u8,
}

impl Statement {
    /// Returns the statement for which `proposal`, whose block is `candidate`, asks for votes.
    pub fn new(context: &Context, proposal: &Proposal, candidate: &Candidate) -> Self {
        let ledger = context.node.ledger();
        let (message, phase) = match proposal.is_notarized() {
            true => (candidate.get_finalize_message(ledger, proposal.round), Phase::Finalize),
            false => (candidate.get_notarize_message(ledger, proposal.round), Phase::Notarize),
        };
        Self { tag: get_statement_tag(&message, phase), message }
    }

    pub fn build_vote(&self, context: &Context) -> Frame {
        Frame::Vote(VoteFrame { statement_tag: self.tag, signature: context.sign(&self.message) })
    }
}

/// Decodes the body of the current proposal.
#[derive(Default)]
pub struct Ballot(Option<([u8; 8], Assembler)>);

impl Ballot {
    pub fn handle_plan(&mut self, plan: &Plan) {
        if let Step::Vote { proposal, transfer, .. } = plan.step()
            && self.0.as_ref().is_none_or(|(checksum, _)| *checksum != proposal.body_checksum)
        {
            let checksum = proposal.body_checksum;
            self.0 = Some((checksum, Assembler::new(plan.signed.directive.leader, transfer, Some(checksum))));
        }
    }

    pub fn handle_frame(&mut self, context: &Context, sender: NodeIndex, grid_us: i64, frame: &Frame) {
        if let (Frame::Symbol(symbol), Some((_, assembler)), Some(plan)) = (frame, &mut self.0, context.node.plan())
            && let (Step::Vote { .. }, None) = (plan.step(), assembler.object())
            && let Some(window) = plan.find_window(sender, grid_us)
        {
            assembler.add_symbol(sender, window.start_us, symbol, &Default::default());
        }
    }

    /// Returns the statement that the current plan asks votes for, if its body is decoded and valid.
    pub fn get_statement(&self, context: &Context) -> Option<Statement> {
        let directive = context.get_directive().filter(|directive| directive.height == context.get_next_height())?;
        let Step::Vote { proposal, .. } = &directive.step else { return None };
        let body = decode(self.0.as_ref()?.1.object()?).ok()?;
        let candidate = Candidate::evaluate(context.node.ledger(), context.scheme(), body, proposal).ok()?;
        Some(Statement::new(context, proposal, &candidate))
    }
}
