//! A leader that looks alive and uses up its time.
//!
//! It idles in the middle of each block until just before its deadline. After some blocks it shows a
//! notarization at that point, which extends the deadline, and commits nothing. Every third node does that at once, and
//! every third lets its election fail. Each leaves a false hint for its successor.

use slotledger_crypto::NodeSet;
use slotledger_protocol::StepKind;
use slotledger_protocol::ring::SLOT_US;
use slotledger_protocol::wire::{Directive, Frame, Poll, Proposal, Step, Transfer};

use crate::context::{Context, Turn};
use crate::leading::{PlanVersion, issue_plan};

/// The number of delayed blocks before the leader stops committing.
const DELAYED_BLOCK_COUNT: u64 = 20;
/// The time kept for the rest of the notarization, as a constant and for each node. Finalizing extends the deadline.
const RESERVE_US: i64 = 900_000;
const RESERVE_PER_NODE_US: i64 = 6_000;
/// The longest idle step that fits in a plan with its directives.
const MAX_IDLE_SLOTS: i64 = 112;
/// The length of a failing election that voters still accept, as a constant and for each node.
const ELECTION_US: i64 = 2_500_000;
const ELECTION_PER_NODE_US: i64 = 12_000;

#[derive(Default)]
pub struct SlowLeader {
    delayed_height: u64,
    delayed_block_count: u64,
    /// Whether the leader has yet to idle at `delayed_height`.
    is_delay_due: bool,
}

impl SlowLeader {
    pub fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: &Frame) {
        match context.get_directive().map(|directive| &directive.step) {
            Some(Step::Elect { claim_slot, poll }) if context.get_rank() % 3 == 2 && !poll.voters.is_empty() => {
                if context.resources.own_plan_end_us.is_none() {
                    issue_failing_election(context, *claim_slot);
                }
            }
            Some(Step::Vote { proposal, transfer, .. }) if proposal.is_notarized() && self.is_stalling(context) => {
                if context.resources.own_plan_end_us.is_none() {
                    issue_empty_finalize_plan(context, proposal, *transfer);
                }
            }
            _ => context.send_frame(turn, frame),
        }
    }

    pub fn lead_step(&mut self, context: &mut Context) -> Option<()> {
        let directive = context.get_directive()?;
        match directive.step.kind() {
            StepKind::Finalize if self.is_stalling(context) => issue_idle_plan(context, i64::MAX),
            StepKind::Notarize if self.delayed_height != directive.height => {
                (self.delayed_height, self.delayed_block_count) = (directive.height, self.delayed_block_count + 1);
                self.is_delay_due = true;

                issue_plan(context, &[PlanVersion::for_false_hint(context)?])
            }
            StepKind::Notarize if self.is_delay_due => {
                let reserve_us = RESERVE_US + RESERVE_PER_NODE_US * i64::from(directive.node_count);
                let result = issue_idle_plan(context, context.node.leader_deadline_us() - reserve_us);
                self.is_delay_due = result.is_some();
                result
            }
            _ => None,
        }
    }

    fn is_stalling(&self, context: &Context) -> bool {
        context.get_rank() % 3 == 1 && context.get_coalition().len() > 3
            || self.delayed_block_count > DELAYED_BLOCK_COUNT
    }
}

/// Shows the notarization in `proposal`, which extends the deadline, and polls nobody.
fn issue_empty_finalize_plan(context: &mut Context, proposal: &Proposal, transfer: Transfer) -> Option<()> {
    let step = Step::Vote { proposal: proposal.clone(), transfer, poll: Poll::default() };
    issue_plan(context, &[PlanVersion::new(context, step, context.get_honest_nodes())?])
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
