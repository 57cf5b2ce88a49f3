//! The plans of a leader that sends garbage. At even heights it drives the rounds of half of the nodes far above those
//! of the others. At odd heights it signs directives with random changes.

use slotledger_protocol::rounds::FIRST_ROUND_STEP;
use slotledger_protocol::wire::{Body, Directive, Justification, Poll, Step, decode, encode};

use super::mutate_bytes;
use crate::context::Context;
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
            let version = match self.height % 2 {
                0 => build_high_round(context, self.plan_count * FIRST_ROUND_STEP),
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

fn build_mutated_plan(context: &mut Context) -> Option<PlanVersion> {
    let receivers = context.get_honest_nodes();
    let mut version = build_high_round(context, 1)?;
    let serve = Step::Serve { origin: receivers.iter().next()?, first_height: 1, transfer: Default::default() };
    let template = match context.get_rank().wrapping_add(context.now_us as u64) % 3 {
        0 => context.get_directive()?.clone(),
        1 => Directive { step: serve, ..version.directive },
        _ => version.directive,
    };
    let mutated: Directive = decode(&mutate_bytes(encode(&template), context.rng())).ok()?;
    version.directive = Directive { leader: context.index, ..mutated };
    Some(PlanVersion { receivers, ..version })
}
