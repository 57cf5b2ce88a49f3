//! Decides whether the plan after a poll goes out unsigned (rule G4).

use super::context::Context;
use super::redundancy::{CLEAN_PLAN_FAILURE_RATE, count_symbols_at};
use super::state::Leader;
use crate::schedule::{MAX_CONTINUATION_DELAY_US, Schedule};
use crate::timing::SLOT_US;
use crate::wire::{Continuation, Plan, Section};

/// The copies of a larger continuation take longer than the symbols of a signed plan.
const MAX_CONTINUATION_BYTES: usize = 90;
/// With fewer grants, a few depots that are off would look like a forged continuation.
const MIN_SAMPLE_GRANT_COUNT: usize = 8;

impl Leader {
    pub(super) fn allows_continuation(&self, context: &Context) -> bool {
        // A slow disk needs the certificate early, for the reservation of the next vote (rule V6).
        !self.has_continuation_failed && self.allows_parity(context) && context.vote_us < SLOT_US
    }

    /// Announces in the poll of `plan` that a continuation may follow. Otherwise nodes accept none, and so no forged one.
    pub(super) fn announce_continuation(&self, context: &Context, plan: &mut Plan) {
        // The grants of a large block would not fit in a continuation.
        let is_small = plan.find_inline_proposal().is_some() && plan.find_large_block_codes().is_none();
        if is_small && self.allows_continuation(context) {
            plan.sections.push(Section::Continuable);
        }
    }

    /// Returns `plan` as a continuation of the last poll's plan, if it can be one. That leaves out the certificate, so
    /// the next proposal must carry it.
    pub(super) fn shorten_plan(&mut self, context: &Context, plan: &Plan) -> Option<Plan> {
        let (previous, end) = self.continuable_plan.clone()?;
        let copy_count = count_symbols_at(self.reach.loss, 1, CLEAN_PLAN_FAILURE_RATE) as u8;
        let continuation = Continuation { copy_count, start: plan.start, sections: plan.sections.clone() };
        let is_suitable = self.allows_continuation(context)
            && (0..=MAX_CONTINUATION_DELAY_US).contains(&(context.start - end))
            && self.is_private(context, plan)
            && !plan.is_last
            && plan.backbones.is_empty()
            && plan.find_grants().is_some()
            && (plan.proposal, plan.fair_share) == (previous.proposal, previous.fair_share)
            && continuation.count_body_bytes() <= MAX_CONTINUATION_BYTES;
        let plan = continuation.to_plan(&previous).filter(|_| is_suitable)?;
        Some(Schedule::new(plan, context.start, context.timing, &mut |_| context.index)?.plan)
    }

    /// Records the end of `schedule`. If most depots have ignored the plan after a continuable poll, an insider may have
    /// forged a continuation, and the rest of the term has signed plans.
    pub(super) fn record_plan_end(&mut self, schedule: &Schedule) {
        let plan = &schedule.plan;
        let next_plan = plan.is_continuable().then(|| (plan.clone(), schedule.end));
        let may_be_displaced = std::mem::replace(&mut self.continuable_plan, next_plan).is_some();
        if let Some(grants) = plan.find_grants().filter(|grants| grants.depots.len() >= MIN_SAMPLE_GRANT_COUNT) {
            let granted_bytes: usize = grants.sizes.iter().map(|size| size.to_bytes()).sum();
            self.has_continuation_failed |=
                may_be_displaced && 2 * self.collector.count_collected_bytes() < granted_bytes;
        }
    }
}
