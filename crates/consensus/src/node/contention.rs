//! Gets entries that have arrived after this depot's report into the block that is being collected (rules E7 and E9).

use super::state::Node;

/// A depot uses one contention window for each of these ages that its oldest entry has reached.
const CONTENTION_AGES_US: [i64; 3] = [300_000, 450_000, 700_000];
/// With fewer grants in the plan, few depots contend, so each uses all of those windows at once.
const MIN_RIVAL_GRANT_COUNT: usize = 6;

impl Node {
    /// Picks this depot's contention windows in the current plan, unless it has some. A young entry leaves them to the
    /// older ones, since it commits no later than those even in the next block.
    pub(super) fn pick_contention_windows(&mut self) {
        let index = self.signer.index;
        let Some(plan) = self.grid.plan.as_ref().filter(|plan| !plan.has_contended()) else { return };
        let schedule = plan.schedule();
        let may_contend = schedule.plan.leader != index && self.mempool.is_recovered();
        let Some(grants) = schedule.plan.find_grants().filter(|grants| may_contend && !grants.depots.contains(index))
        else {
            return;
        };
        let parent = self.chain.view().find_ledger(&grants.parent);
        let Some(oldest_time) = parent.and_then(|parent| self.mempool.get_oldest_time(self.chain.ledger(), parent))
        else {
            return;
        };
        let age_us = (self.now - oldest_time) / i64::from(self.timing.get_contention_factor());
        let has_few_rivals = grants.depots.len() < MIN_RIVAL_GRANT_COUNT;
        let count = CONTENTION_AGES_US.iter().filter(|&&min_age_us| has_few_rivals || age_us >= min_age_us).count();
        let min_start = self.get_min_frame_start() + self.host_speed.verify_us / 4;
        self.grid.plan.iter_mut().for_each(|plan| plan.pick_contention_windows(count, min_start, &mut self.rng));
    }

    /// Takes the reservation window with `index`, if an entry has arrived since this depot's report. Returns whether it does.
    pub(super) fn take_reservation_window(&mut self, index: u8) -> bool {
        let oldest_time = self.mempool.get_oldest_time(self.chain.ledger(), self.get_latest_ledger());
        let is_due = self.grid.own_term.is_none() && self.mempool.is_recovered() && oldest_time.is_some();
        is_due && self.grid.plan.as_mut().is_some_and(|plan| plan.reservations.take_window(index))
    }

    /// Adds the entries that have just reached the disk to the current plan's batch, if none of it has been sent.
    pub(super) fn offer_late_entries(&mut self) {
        self.sealer.discard_unsent_batch();
        self.pick_contention_windows();
        self.prepare_batch();
    }
}
