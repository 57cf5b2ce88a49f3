//! The plans of a leader that sends garbage. The height selects one of three attacks: it raises the rounds of half of
//! the nodes as far as they allow, it signs directives with random changes, or it repeats the proposal that costs the
//! most to refute.

use rand::Rng;
use slotledger_crypto::Aggregate;
use slotledger_ledger::Batch;
use slotledger_protocol::rounds::FIRST_ROUND_STEP;
use slotledger_protocol::wire::{BatchSignatures, Batches, Body, Directive, Justification, Poll, Step, decode, encode};

use super::mutate_bytes;
use crate::context::Context;
use crate::entries::create_receipt;
use crate::leading::{PlanVersion, build_proposal, issue_plan};

/// The number of hostile plans at each height, after which the core leads again.
const PLAN_COUNT: u64 = 48;

#[derive(Default)]
pub struct GarbageLeader {
    height: u64,
    plan_count: u64,
}

impl GarbageLeader {
    pub fn lead_step(&mut self, context: &mut Context) {
        if self.height != context.get_next_height() {
            *self = Self { height: context.get_next_height(), plan_count: 0 };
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
