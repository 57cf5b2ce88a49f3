//! The plans of a leader that sends garbage. The height selects one of three attacks: it raises the rounds of half of
//! the nodes as far as they allow, it signs directives with random changes, or it repeats the proposal that costs the
//! most to refute. Before that it leaves a false hint, and serves corrupt pages if a node downloads a checkpoint.
//! Every other node instead claims a later height for as long as it is obeyed.

use rand::Rng;
use slotledger_crypto::Aggregate;
use slotledger_ledger::Batch;
use slotledger_protocol::position::{PAGE_BYTES, Position};
use slotledger_protocol::rounds::FIRST_ROUND_STEP;
use slotledger_protocol::wire::{
    BatchSignatures, Batches, Body, Directive, Justification, Poll, Served, Step, decode, encode,
};

use super::false_lead::issue_false_lead_plan;
use super::mutate_bytes;
use crate::context::Context;
use crate::entries::create_receipt;
use crate::leading::{PlanVersion, build_proposal, issue_plan, size_transfer};

/// The number of hostile plans at each height, after which the core leads again.
const PLAN_COUNT: u64 = 48;
const CORRUPT_PAGE_COUNT: usize = 8;

#[derive(Default)]
pub struct GarbageLeader {
    height: u64,
    plan_count: u64,
    /// The last position in a checkpoint's stream that an honest node was heard to report.
    requested_page: Option<u64>,
    has_false_lead: bool,
}

impl GarbageLeader {
    pub fn record_request(&mut self, position: u64) {
        if let Some(Position::Page { .. }) = Position::from_integer(position) {
            self.requested_page = Some(position);
        }
    }

    /// Continues a false lead past the deadline, until the node hears another's election.
    pub fn handle_timer(&mut self, context: &mut Context) {
        self.has_false_lead &= context.is_leading();
        if self.has_false_lead && context.resources.own_plan_end_us.is_none() {
            issue_false_lead_plan(context);
        }
    }

    pub fn lead_step(&mut self, context: &mut Context) {
        if context.get_rank().is_multiple_of(2) {
            self.has_false_lead = true;
            return self.handle_timer(context);
        }
        if self.height != context.get_next_height() {
            (self.height, self.plan_count) = (context.get_next_height(), 0);

            PlanVersion::for_false_hint(context).and_then(|version| issue_plan(context, &[version]));
        }
        if let Some(position) = self.requested_page.take_if(|_| context.resources.own_plan_end_us.is_none()) {
            build_corrupt_pages(context, position).and_then(|version| issue_plan(context, &[version]));
        }
        while self.plan_count < PLAN_COUNT && context.resources.own_plan_end_us.is_none() {
            self.plan_count += 1;
            let version = match self.height % 3 {
                0 => build_high_round(context, FIRST_ROUND_STEP << (self.plan_count - 1).min(40)),
                1 => build_costly_proposal(context, self.plan_count),
                _ => build_mutated_plan(context),
            };
            version.and_then(|version| issue_plan(context, &[version]));
        }
    }
}

/// Serves random pages at `position`, in an object whose checksum is valid.
fn build_corrupt_pages(context: &mut Context, position: u64) -> Option<PlanVersion> {
    let object = encode(&Served::Pages(context.rng().random_iter().take(CORRUPT_PAGE_COUNT * PAGE_BYTES).collect()));
    let transfer = size_transfer(context, &object);
    let step = Step::Serve { origin: context.index, first_height: position.checked_add(1)?, transfer };
    Some(PlanVersion { object, ..PlanVersion::new(context, step, context.get_honest_nodes())? })
}

/// Proposes an empty block in `round` to half of the honest nodes. They record a vote although nobody is polled.
fn build_high_round(context: &Context, round: u64) -> Option<PlanVersion> {
    let (body, [receivers, _]) = (Body::default(), Context::split_nodes(&context.get_honest_nodes()));
    PlanVersion::for_vote(context, &body, build_proposal(&body, round, Justification::None), Poll::default(), receivers)
}

/// Proposes a batch for every depot with a wrong sum of signatures, which takes one pairing per depot to refute. The
/// sum differs in each round, since nodes cache verifications.
fn build_costly_proposal(context: &Context, round: u64) -> Option<PlanVersion> {
    let signers = context.node.ledger().committee().members();
    let batches = Batches::new(signers.iter().map(|depot| Batch { depot, entries: vec![create_receipt(1)] }).collect());
    let body = Body {
        batches,
        signatures: Some(BatchSignatures(Aggregate { signers, signature: context.sign(&round.to_le_bytes()) })),
    };
    let proposal = build_proposal(&body, round, Justification::None);
    PlanVersion::for_vote(context, &body, proposal, Poll::default(), context.get_honest_nodes())
}

fn build_mutated_plan(context: &mut Context) -> Option<PlanVersion> {
    let receivers = context.get_honest_nodes();
    let mut version = build_high_round(context, 1)?;
    let serve = Step::Serve { origin: receivers.iter().next()?, first_height: 1, transfer: Default::default() };
    let template = match context.rng().random_range(0..3) {
        0 => context.get_directive()?.clone(),
        1 => Directive { step: serve, ..version.directive },
        _ => version.directive,
    };
    let mutated: Directive = decode(&mutate_bytes(encode(&template), context.rng())).ok()?;
    version.directive = Directive { leader: context.index, ..mutated };
    Some(PlanVersion { receivers, ..version })
}
