//! A leader that looks alive and uses up its time.
//!
//! It idles in the middle of each block until just before its deadline. After some blocks it stops committing, and
//! claims every extension of the deadline. Every third node does that at once, and every third lets its election fail.

use slotledger_crypto::NodeSet;
use slotledger_ledger::Batch;
use slotledger_protocol::StepKind;
use slotledger_protocol::proposal::MAX_BODY_BYTES;
use slotledger_protocol::ring::SLOT_US;
use slotledger_protocol::wire::{Batches, Body, Directive, Frame, Justification, Poll, Step, Transfer};

use crate::context::{Context, Turn};
use crate::entries::create_receipt;
use crate::leading::{PlanVersion, build_proposal, issue_plan};

/// The number of delayed blocks before the leader stops committing.
const DELAYED_BLOCK_COUNT: u64 = 20;
/// The time kept for the rest of a block, as a constant and for each node.
const RESERVE_US: i64 = 1_000_000;
const RESERVE_PER_NODE_US: i64 = 18_000;
/// The longest idle step that fits in a plan with its directives.
const MAX_IDLE_SLOTS: i64 = 112;
/// The length of a failing election that voters still accept, as a constant and for each node.
const ELECTION_US: i64 = 2_500_000;
const ELECTION_PER_NODE_US: i64 = 12_000;

#[derive(Default)]
pub struct SlowLeader {
    delayed_height: u64,
    delayed_block_count: u64,
    /// The height at which the leader stalls, and the number of plans that it has issued for that.
    stall: (u64, usize),
}

impl SlowLeader {
    pub fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: &Frame) {
        match context.get_directive().map(|directive| &directive.step) {
            Some(Step::Elect { claim_slot, poll }) if context.get_rank() % 3 == 2 && !poll.voters.is_empty() => {
                if context.resources.own_plan_end_us.is_none() {
                    issue_failing_election(context, *claim_slot);
                }
            }
            _ => context.send_frame(turn, frame),
        }
    }

    pub fn lead_step(&mut self, context: &mut Context) -> Option<()> {
        let directive = context.get_directive()?;
        let stalls_at_once = context.get_rank() % 3 == 1 && context.get_coalition().len() > 3;
        if stalls_at_once || self.delayed_block_count >= DELAYED_BLOCK_COUNT && self.delayed_height != directive.height
        {
            return self.issue_stalling_plan(context);
        }
        if directive.step.kind() != StepKind::Notarize || self.delayed_height == directive.height {
            return None;
        }
        (self.delayed_height, self.delayed_block_count) = (directive.height, self.delayed_block_count + 1);
        let reserve_us = RESERVE_US + RESERVE_PER_NODE_US * i64::from(directive.node_count);
        issue_idle_plan(context, context.node.leader_deadline_us() - reserve_us)
    }

    /// Followers extend the deadline for a large proposal and for serving. The core does not see these two plans, so
    /// the last idle step starts just before its own deadline.
    fn issue_stalling_plan(&mut self, context: &mut Context) -> Option<()> {
        let (height, receivers) = (context.get_next_height(), context.get_honest_nodes());
        self.stall = (height, if self.stall.0 == height { self.stall.1 + 1 } else { 0 });
        let version = match self.stall.1 {
            0 => build_large_proposal(context, receivers)?,
            1 => {
                let transfer = Transfer {
                    relay_count: 60,
                    ..Transfer::sized_for(MAX_BODY_BYTES, context.node.ledger().committee().node_count())
                };
                let step = Step::Serve { origin: context.index, first_height: height + 1, transfer };
                let mut version = PlanVersion::new(context, step, receivers)?;
                // A relay that does not exist leaves its windows empty.
                version.directive.relays = vec![version.directive.node_count];
                version
            }
            2 => {
                let until_us = context.node.leader_deadline_us() - 5 * SLOT_US;
                return issue_idle_plan(context, until_us).or_else(|| issue_idle_plan(context, i64::MAX));
            }
            _ => return issue_idle_plan(context, i64::MAX),
        };
        issue_plan(context, &[version])
    }
}

/// Returns a valid proposal of nearly the largest size in round 0, in which nobody votes.
fn build_large_proposal(context: &Context, receivers: NodeSet) -> Option<PlanVersion> {
    let entry = create_receipt(1);
    let entries = vec![entry.clone(); (MAX_BODY_BYTES - 100) / entry.as_bytes().len()];
    let body = Body { batches: Batches::new(vec![Batch { depot: context.index, entries }]), ..Body::default() };
    PlanVersion::for_vote(context, &body, build_proposal(&body, 0, Justification::None), Poll::default(), receivers)
}

/// Idles until at most `until_us` on the node's clock. Returns `None` if no slot remains.
fn issue_idle_plan(context: &mut Context, until_us: i64) -> Option<()> {
    let slot_count = (until_us.saturating_sub(context.now_us) / SLOT_US - 2).min(MAX_IDLE_SLOTS);
    let step = Step::Idle { slot_count: u8::try_from(slot_count).ok()? };
    let directive = Directive { step, announce_count: 0, ..context.get_directive()?.clone() };
    issue_plan(
        context,
        &[PlanVersion { directive, object: Vec::new(), token: None, receivers: context.get_honest_nodes() }],
    )
}

/// Issues an election in which only the candidate has vote windows, and leaves them empty.
fn issue_failing_election(context: &mut Context, claim_slot: u32) -> Option<()> {
    let node_count = i64::from(context.get_directive()?.node_count);
    // Eight votes fit in a slot, and the open windows have no invited voter.
    let window_count = (ELECTION_US + ELECTION_PER_NODE_US * node_count) * 8 / SLOT_US;
    let count = u8::try_from(window_count / 2).unwrap_or(u8::MAX);
    let poll =
        Poll { voters: NodeSet::from_iter([context.index]), repeat_count: count, open_count: count, ..Poll::default() };
    let version = PlanVersion::new(context, Step::Elect { claim_slot, poll }, context.get_honest_nodes())?;
    issue_plan(context, &[version])
}
