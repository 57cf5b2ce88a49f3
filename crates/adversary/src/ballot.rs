//! Builds a vote on the current proposal without the voting rules, which the core would apply.

use slotledger_protocol::statement::{Phase, get_statement_tag};
use slotledger_protocol::wire::{Frame, Step, VoteFrame};

use crate::context::Context;

/// A statement that nodes vote on.
pub struct Statement {
    pub message: Vec<u8>,
    pub tag: u8,
}

impl Statement {
    /// Returns the statement that the current plan asks votes for, if the core has found its proposal valid.
    pub fn find_current(context: &Context) -> Option<Self> {
        let Step::Vote { proposal, .. } = &context.get_directive()?.step else { return None };
        let (_, candidate) = context.node.ballot().filter(|(evaluated, _)| *evaluated == proposal)?;
        let ledger = context.node.ledger();
        let (message, phase) = match proposal.is_notarized() {
            true => (candidate.get_finalize_message(ledger, proposal.round), Phase::Finalize),
            false => (candidate.get_notarize_message(ledger, proposal.round), Phase::Notarize),
        };
        Some(Self { tag: get_statement_tag(&message, phase), message })
    }

    pub fn build_vote(&self, context: &Context) -> Frame {
        Frame::Vote(VoteFrame { statement_tag: self.tag, signature: context.sign(&self.message) })
    }
}
