//! How a node enters a term whose start it has missed (rule L7).

use slotledger_link::GridTime;

use super::Leadership;
use crate::election::vacancy::FIRST_PLAN_SLOTS;
use crate::wire::Lease;

/// Verified votes of more than `f` nodes, which are too few for a certificate.
#[derive(Clone, Copy, Debug)]
pub struct Support {
    /// The lease or trial under which they were cast.
    pub tenure: Lease,
    /// The lease that they grant, if they lack at most one vote, or `f / 4`. Liars can hardly get those without a quorum's.
    pub endorsed_lease: Option<Lease>,
}

impl Leadership {
    /// Follows a term in which an honest node has voted, for at most a lease's length (rule L7). It does so once per
    /// term, so that votes without a certificate never extend a lease.
    pub fn join_term(&mut self, Support { tenure, endorsed_lease }: Support, now: GridTime) {
        self.endorsed_lease = endorsed_lease.or(self.endorsed_lease);
        let min_start = (self.joined_start + 1).max(self.lease.map_or(0, |(lease, _)| lease.start));
        let is_known = self.tenure().is_some_and(|own| own.is_same_term(&tenure));
        // Liars need only one honest vote to seem supported, which must not let them pass the channel on for ever.
        let is_open =
            !self.roster.is_active() || self.vacancy.is_some_and(|vacancy| now.slot() >= vacancy.get_recall_slot());
        let is_in_turn = if self.roster.contains(tenure.leader) {
            is_open
                || self.find_next_leader() == Some(tenure.leader)
                || self.is_leader_gone(now) && self.tenure().is_none_or(|own| own.leader != tenure.leader)
        } else {
            is_open
                && (!self.is_ordered(tenure.start)
                    || self.fallback.may_lead(tenure.leader, tenure.start, &self.members))
        };
        if !is_known
            && (is_in_turn || endorsed_lease.is_some())
            && tenure.start >= min_start
            && (tenure.start..tenure.end).contains(&now.slot())
        {
            self.start_term(
                Lease { end: tenure.end.min(now.slot() + self.timing.get_max_lease_slots()), ..tenure },
                now,
            );
            self.joined_start = tenure.start;
        }
    }

    /// Returns whether the last plan that this node obeyed has had no successor for longer than a silence timeout.
    pub(super) fn is_leader_gone(&self, now: GridTime) -> bool {
        now.slot() > self.plan_end.slot() + self.timing.get_silence_slots() + FIRST_PLAN_SLOTS
    }

    /// Records the end of a plan that this node obeys.
    pub fn record_plan_end(&mut self, end: GridTime) {
        self.plan_end = end;
    }
}
