//! Connects the [`Leader`](crate::leader::Leader) to its node: reports each step's result, and signs the next directive.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::Aggregate;

use super::Node;
use crate::Event;
use crate::leader::Context;
use crate::plan::{Plan, Purpose};
use crate::proposal::Candidate;
use crate::ring::{BYTE_US, LEAD_US};
use crate::statement::get_directive_message;
use crate::wire::{Directive, SignedDirective, Step};

/// The time after a plan's end by which its last frame has reached the leader.
const DELIVERY_US: i64 = 1_500;
/// The time that the leader allows itself for signing a directive and starting to follow it.
const DECISION_US: i64 = 4_000;
/// A poll that is complete this long before its end lets the next plan start without a gap.
pub const EARLY_DECISION_US: i64 = LEAD_US + DECISION_US - BYTE_US;

impl Node {
    /// Returns the time at which this node, if it leads, decides on the next step.
    pub(super) fn get_leader_decision_us(&self) -> Option<i64> {
        let leader = self.leader.as_ref()?;
        let Some(plan) = self.plan.as_ref().filter(|_| leader.unsigned_directive.is_none()) else {
            return Some(self.now_us);
        };
        let grid_us = match leader.get_silence_check_us() {
            None if leader.may_decide_early => plan.end_us - EARLY_DECISION_US,
            check_us => check_us.unwrap_or(plan.end_us) + DELIVERY_US,
        };
        Some(self.clock.to_local_us(grid_us).unwrap_or(self.now_us))
    }

    /// Decides on a step in one call and issues it in the next. Deciding verifies signatures, which takes from 2 ms to
    /// 300 ms of real time, so a start time derived from the same `now_us` could be in the past.
    pub(super) fn lead_next_step(&mut self) {
        match self.leader.as_mut().and_then(|leader| leader.unsigned_directive.take()) {
            Some(directive) => self.issue_directive(directive),
            None => self.decide_next_step(),
        }
    }

    fn decide_next_step(&mut self) {
        if let (Some(leader), Some(plan)) = (&mut self.leader, &self.plan)
            && leader.repeat_if_unheard(plan)
        {
            return;
        }
        let aggregate = self.sum_step_votes();
        let is_early = self.leader.as_mut().is_some_and(|leader| std::mem::take(&mut leader.may_decide_early));
        if is_early && !self.is_poll_complete(aggregate) {
            return;
        }
        let Some(mut leader) = self.leader.take() else { return };
        let is_elected = self.pacemaker.is_term_of(&leader.claim());
        let may_lead = match is_elected {
            true => !self.pacemaker.is_deposed(self.now_us),
            false => self
                .get_current_slot()
                .is_some_and(|slot| self.pacemaker.may_continue(&leader.claim(), slot.wrapping_add(15))),
        };
        if !may_lead || !self.is_member() || !self.clock.is_synchronized() {
            tracing::debug!("stepping down");
            return;
        }
        let mut rng = ChaCha8Rng::from_seed(self.rng.random());
        let directive = leader.plan_next_step(&mut Context {
            ledger: &self.ledger,
            scheme: &self.scheme,
            rng: &mut rng,
            now_us: self.now_us,
            time_left_us: self.pacemaker.get_deadline_us() - self.now_us,
            is_elected,
            heard_nodes: self.get_heard_nodes(self.now_us),
            suspects: self.peers.suspects(),
            appeals: &self.appeals,
            load: &self.load,
            rounds: self.height_state.rounds,
            notarized: self.height_state.durable.notarized.as_ref(),
            candidate: self.height_state.get_candidate(),
            aggregate,
            route_request: &|position| self.route_request(position),
            measure_blocks: &|first_height, max_bytes| {
                self.build_served_object(first_height, max_bytes)
                    .map(|(object, block_count)| (object.len(), block_count))
            },
        });
        let Some(directive) = directive else { return };
        if let (Step::Vote { proposal, .. }, Some(body)) = (&directive.step, leader.get_body()) {
            // This fills the verification cache, so that the leader's own vote does not delay the plan's first frames.
            let _ = Candidate::evaluate(&self.ledger, &self.scheme, body.clone(), proposal);
        }
        leader.unsigned_directive = Some(directive);
        self.leader = Some(leader);
    }

    /// Returns whether the current poll has committed its block, or has notarized it with `aggregate`.
    fn is_poll_complete(&self, aggregate: Option<Aggregate>) -> bool {
        let has_committed = self.plan.as_ref().is_some_and(|plan| plan.signed.directive.height <= self.ledger.height());
        has_committed
            || aggregate.zip(self.ballot()).is_some_and(|(aggregate, (proposal, candidate))| {
                !proposal.is_notarized() && candidate.is_notarized_by(&self.ledger, &aggregate.signers)
            })
    }

    fn issue_directive(&mut self, directive: Directive) {
        if let (Some(mut leader), Some(plan)) = (self.leader.take(), self.sign_directive(directive)) {
            let (height, step, duration_us) =
                (plan.signed.directive.height, plan.step().kind(), plan.end_us - plan.start_us);
            let window_count = plan.windows.iter().filter(|window| window.purpose == Purpose::Vote).count();
            tracing::debug!(height, ?step, duration_us, window_count, "issued a directive");
            self.emit_event(Event::StepStarted { height, step, duration_us, window_count });
            leader.start_plan(&plan);
            self.leader = Some(leader);
            self.install_plan(plan);
        }
    }

    fn sign_directive(&self, directive: Directive) -> Option<Plan> {
        let start_tick = (self.clock.to_grid_us(self.now_us)? + LEAD_US + DECISION_US).div_euclid(BYTE_US);
        let signature = self.sign(&get_directive_message(&self.ledger.chain_id(), &directive, start_tick * BYTE_US));
        let plan = Plan::new(
            &self.ledger.chain_id(),
            SignedDirective { start_tick: start_tick as u16, directive, signature },
            start_tick * BYTE_US,
        );
        if plan.is_none() {
            tracing::error!("the plan is too large to transmit; stepping down");
        }
        plan
    }

    /// Sums the votes of the step that has just ended, and commits or starts the term if they suffice.
    fn sum_step_votes(&mut self) -> Option<Aggregate> {
        let statement_tag = match self.plan.as_ref()?.step() {
            Step::Elect { .. } => self.election.as_ref()?.tally.tag(),
            _ => self.height_state.ballot.as_mut()?.get_current_tally().tag(),
        };
        self.sum_votes(statement_tag)
    }
}
