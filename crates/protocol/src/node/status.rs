//! Says whether entries commit and, if not, why.

use super::Node;
use crate::plan::Plan;
use crate::ring::{SLOT_US, get_slot};
use crate::wire::Step;
use crate::{State, Status};

/// After this long without a commit, the ledger counts as stalled.
const STALL_US: i64 = 20_000_000;

impl Node {
    /// Returns a snapshot for operators.
    pub fn get_status(&self, now_us: i64) -> Status {
        let grid_us = self.clock.to_grid_us(now_us);
        let slot = grid_us.map(get_slot).map(|slot| (slot, self.ring.clone().get_owner(slot, self.get_ring_size())));
        let step = self
            .plan
            .as_ref()
            .filter(|plan| grid_us.is_some_and(|grid_us| grid_us < plan.end_us + SLOT_US))
            .map(Plan::step);
        let tally = match (step, &self.height_state.ballot) {
            (Some(Step::Elect { .. }), _) => self.election.as_ref().map(|election| &election.tally),
            (_, Some(ballot)) if ballot.proposal.is_notarized() => Some(&ballot.finalize_tally),
            (_, ballot) => ballot.as_ref().map(|ballot| &ballot.notarize_tally),
        };
        Status {
            state: self.get_state(now_us),
            is_recovered: self.is_recovered(),
            is_clock_synchronized: self.clock.is_synchronized(),
            slot,
            leader: self.pacemaker.leader(),
            step: step.map(Step::kind),
            voters: tally.map(|tally| tally.get_claimed_voters()).unwrap_or_default(),
            heard_nodes: self.get_heard_nodes(now_us),
            commit_age_us: now_us - self.last_commit.time_us,
            pending_count: self.queue.len(),
            is_jamming_suspected: self.peers.has_many_invalid_frames(now_us),
            offenders: self.offenders,
            suspects: self.peers.suspects(),
            download: self.download.as_ref().and_then(|download| download.get_status()),
            is_disk_lost: self.recovery.is_disk_lost(&self.ledger),
            peers: self.peers.list_statuses(now_us),
            counters: self.counters,
        }
    }

    fn is_stalled(&self, now_us: i64) -> bool {
        now_us - self.last_commit.time_us > STALL_US
    }

    /// Any node lags briefly when it misses a certificate. So catching up starts only at a boot or in a stall, and then
    /// lasts as long as the lag.
    pub(super) fn is_catching_up(&self, now_us: i64) -> bool {
        (self.was_catching_up || self.is_stalled(now_us) || !self.is_recovered()) && self.is_lagging()
    }

    /// Returns whether a new entry would have to wait for the clock or for missed blocks. Confirming a lag takes up to
    /// 15 s, so in a stall one peer's report suffices: a liar then causes only refusals while nothing commits.
    pub(super) fn is_out_of_sync(&self) -> bool {
        !self.clock.is_synchronized()
            || self.is_catching_up(self.now_us)
            || self.is_stalled(self.now_us) && self.peers.has_recent_report_above(self.ledger.height())
    }

    fn get_state(&self, now_us: i64) -> State {
        let is_stalled = self.is_stalled(now_us);
        if !self.clock.is_synchronized() {
            State::Synchronizing
        } else if self.is_catching_up(now_us) {
            State::CatchingUp
        } else if !self.is_member() {
            State::NotAMember
        } else if is_stalled && self.get_heard_nodes(now_us).len() < self.ledger.committee().quorum() {
            State::NoQuorum
        } else if is_stalled && self.pacemaker.has_failed(now_us) {
            State::Electing
        } else if is_stalled {
            State::Stalled
        } else if !self.is_recovered() {
            State::Recovering
        } else {
            State::Ready
        }
    }
}
