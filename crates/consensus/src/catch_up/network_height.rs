//! The height that the other nodes have.

use slotledger_ledger::Ledger;
use slotledger_link::LocalTime;

use crate::peers::Peers;
use crate::wire::Position;

/// A plan's height counts as the network's for this long after the plan, since one signature does not prove it.
const PLAN_HEIGHT_TIMEOUT_US: i64 = 6_000_000;

pub struct NetworkHeight {
    confirmed_height: u64,
    /// The height in the latest plan, and when that plan ends.
    plan_height: (u64, LocalTime),
    current_time: LocalTime,
    /// When a quorum last certified a proposal on this node's own blocks.
    certificate_time: Option<LocalTime>,
}

impl NetworkHeight {
    pub fn new(now: LocalTime) -> Self {
        Self { confirmed_height: 0, plan_height: (0, now), current_time: now, certificate_time: None }
    }

    /// Returns the greatest height that an honest node has reported.
    pub fn confirmed_height(&self) -> u64 {
        self.confirmed_height
    }

    /// Returns [`Self::confirmed_height`], or 0 just after a certificate. Its signatures outweigh heartbeats, which an
    /// insider can forge.
    pub fn get_verified_height(&self, now: LocalTime) -> u64 {
        let is_certified = self.certificate_time.is_some_and(|time| now - time < PLAN_HEIGHT_TIMEOUT_US);
        if is_certified { 0 } else { self.confirmed_height }
    }

    pub fn record_certificate(&mut self, now: LocalTime) {
        self.certificate_time = Some(now);
    }

    /// Returns the last time at which this node either did not lag or heard nobody.
    pub fn current_time(&self) -> LocalTime {
        self.current_time
    }

    /// Returns the height that the other nodes seem to have.
    pub fn estimate_height(&self, now: LocalTime) -> u64 {
        let (plan_height, plan_time) = self.plan_height;
        self.confirmed_height.max(if now - plan_time < PLAN_HEIGHT_TIMEOUT_US { plan_height } else { 0 })
    }

    /// Returns the height in the latest plan, however old that is.
    pub fn last_plan_height(&self) -> u64 {
        self.plan_height.0
    }

    pub fn record_current(&mut self, now: LocalTime) {
        self.current_time = now;
    }

    pub fn record_plan(&mut self, height: u64, end: LocalTime) {
        self.plan_height = (height, end);
    }

    /// Drops the claims above `own_height`. An insider can forge reports in the names of others, whose own later
    /// heartbeats refute them.
    pub fn refute_claims(&mut self, own_height: u64) {
        self.confirmed_height = self.confirmed_height.min(own_height);
    }

    /// Raises the confirmed height to what more than f of the members of `ledger` claim in their heartbeats.
    pub fn confirm_claims(&mut self, ledger: &Ledger, peers: &Peers) {
        let (committee, min_position) =
            (ledger.committee(), Position::Chain(ledger.height().max(self.confirmed_height)));
        let positions = committee.members().iter().filter_map(|node| peers[node].progress.own_position());
        let mut positions: Vec<_> = positions.filter(|&position| position > min_position).collect();
        positions.sort_unstable();
        if let Some(&Position::Chain(height)) = positions.iter().nth_back(committee.max_faulty()) {
            self.confirmed_height = height;
        }
    }
}
