//! Decides how a collection makes up for missing chunks: by forwarding within a pass, and by further passes.

use slotledger_crypto::{NodeIndex, NodeSet};

use super::Collection;
use crate::leader::Context;
use crate::leader::channel::Channel;
use crate::leader::demand::{BLOCK_BUDGET_BYTES, compute_fair_share};
use crate::leader::roster::Roster;
use crate::ring::get_lent_payload_bytes;
use crate::wire::{Collect, FRAME_OVERHEAD_BYTES, Forwarding, MAX_CHUNK_BYTES, SizeClass};

const MAX_PASSES: usize = 5;
/// More lagging or unheard depots than this have had an outage, and are not worth a wait.
const MAX_AWAITED_DEPOTS: usize = 8;
/// After this long per node in the ring, each pass tolerates `LATE_MISSING_FRACTION` more missing entries.
const TIME_LIMIT_PER_NODE_US: i64 = 24_000;
const LATE_MISSING_FRACTION: f64 = 0.01;
/// The time before its deadline that the leader keeps for the polls, per node in the ring.
const POLL_RESERVE_PER_NODE_US: i64 = 35_000;
/// About the room that test chunks take in a forward frame.
const TEST_BYTES: usize = 20;
const SECOND_ROUND_CHUNK_BYTES: usize = 64;
const FORWARDS_PER_SLOT: usize = 2;
const MAX_FORWARD_FRAMES: f64 = 7.0;
/// The bytes expected of a depot that the last collection missed. Its entries are late already, so this earns it a pass.
const LOST_DEPOT_BYTES: f64 = 30.0;

impl Collection {
    /// Prepares grants for what is missing. Returns whether they are worth another pass.
    pub(super) fn plan_repair(&mut self, context: &Context, roster: &Roster, channel: &Channel) -> bool {
        let (committee, pass_count) = (context.ledger.committee(), self.windows.pass_count());
        let time_limit_us = TIME_LIMIT_PER_NODE_US * committee.node_count().max(50) as i64;
        let is_out_of_time = context.time_left_us < POLL_RESERVE_PER_NODE_US * committee.node_count() as i64;
        if pass_count >= MAX_PASSES || pass_count >= 2 && is_out_of_time {
            return false;
        }
        if pass_count >= 2 && !self.is_after_stall && context.now_us - self.started_us > time_limit_us {
            self.max_missing_fraction = LATE_MISSING_FRACTION * pass_count as f64;
        }
        self.share_bytes = compute_fair_share(committee, &self.inbox.get_demands(), BLOCK_BUDGET_BYTES);
        // On such a channel, relays often cannot help an honest depot.
        let may_be_innocent = channel.has_high_common_loss() || channel.has_poor_links();
        let lost_depots = if may_be_innocent { roster.get_lost_nodes() } else { NodeSet::new() };
        // A new leader has only the endorsements to go by, and some of those are lost.
        let unproven_depots = Some(context.heard_nodes.difference(&self.inbox.get_heard_depots()))
            .filter(|depots| self.number == 1 && depots.len() <= MAX_AWAITED_DEPOTS)
            .unwrap_or_default();
        let expected_depots =
            roster.responsive_nodes().union(&unproven_depots).union(&self.inbox.get_heard_depots()).union(&lost_depots);
        (self.resending_depots, self.has_late_commits) = (NodeSet::new(), false);
        for (depot, last_window) in self.windows.get_last_windows() {
            let first_grant = (self.first_grants[&depot], self.forecasts[usize::from(depot)].mean_bytes);
            let grant = if last_window.is_missed() {
                self.resending_depots.insert(depot);
                let capacity = SizeClass::within(last_window.capacity_bytes);
                let bytes = if self.inbox.get_heard_depots().contains(depot) {
                    capacity.bytes() as f64 * 0.7
                } else if lost_depots.contains(depot) {
                    LOST_DEPOT_BYTES
                } else {
                    first_grant.1
                };
                expected_depots.contains(depot).then_some((capacity, bytes))
            } else if self.inbox.take_late_commit(depot, context.ledger.height()) {
                self.has_late_commits = true;
                Some(first_grant)
            } else if self.is_after_stall && self.inbox.has_older_half(depot) {
                None
            } else {
                self.plan_backlog_grant(depot, context)
            };
            if grant.is_some() && pass_count >= 2 {
                self.late_depots.insert(depot);
            }
            let grant = match grant {
                Some((size, _)) if self.insatiable_depots.contains(depot) && !may_be_innocent => {
                    (pass_count < 2).then_some((size, 0.0))
                }
                grant => grant,
            };
            self.unsent_grants.extend(grant.map(|grant| (depot, grant)));
        }

        let missing_bytes =
            self.unsent_grants.values().map(|(_, bytes)| bytes).sum::<f64>() + self.windows.count_gap_bytes() as f64;
        missing_bytes > self.max_missing_fraction * (missing_bytes + self.inbox.count_received_bytes() as f64)
    }

    /// Returns the grant for the backlog of `depot`, and the bytes that it is expected to bring.
    fn plan_backlog_grant(&mut self, depot: NodeIndex, context: &Context) -> Option<(SizeClass, f64)> {
        let limit_bytes = self.share_bytes * usize::from(context.ledger.committee().get_weight(depot));
        let is_trusted = !self.false_claimants.contains(depot);
        let grant = self.inbox.compute_backlog_grant(depot, limit_bytes, is_trusted, context.get_height())?;
        // In a full block, a depot that has some entries in it does not justify another pass.
        let can_wait = self.share_bytes < BLOCK_BUDGET_BYTES / 8 && self.inbox.has_entries(depot);
        Some((grant, if can_wait { 0.0 } else { grant.bytes() as f64 * 0.8 }))
    }

    /// Sizes two rounds of forwarding. The second needs smaller frames, since the first leaves little missing.
    pub(super) fn size_forwardings(
        &self,
        collect: &Collect,
        expected_bytes: f64,
        node_count: usize,
        channel: &Channel,
    ) -> Vec<Forwarding> {
        let grants = || collect.get_grants().map(|(_, grant)| grant.bytes());
        let largest_bytes =
            grants().chain([self.windows.count_gap_bytes()]).max().unwrap_or(0).min(MAX_CHUNK_BYTES) + 4;
        let window_count = grants().map(|bytes| bytes.div_ceil(MAX_CHUNK_BYTES).max(1)).sum::<usize>() as f64;
        let size_round = |(index, (missed_fraction, copy_count)): (usize, (f64, u8))| {
            // A large chunk that the first round does not bring is cheaper to ask of its depot again.
            let largest_bytes = if index == 0 || self.windows.has_gaps() || expected_bytes > 2_000.0 {
                largest_bytes
            } else {
                largest_bytes.min(SECOND_ROUND_CHUNK_BYTES)
            };
            let header_bytes = (FRAME_OVERHEAD_BYTES + 3 + TEST_BYTES) as f64 + window_count * missed_fraction * 1.3;
            let mean_bytes =
                ((expected_bytes + window_count) * missed_fraction + self.windows.count_gap_bytes() as f64) * 0.75;
            let content_bytes = (mean_bytes + 2.0 * mean_bytes.sqrt()).max(largest_bytes as f64);
            let payload_bytes =
                (header_bytes + content_bytes).min(get_lent_payload_bytes(node_count, FORWARDS_PER_SLOT) as f64);
            // Frames that cannot hold everything overlap little, so they need fewer copies.
            let frames_per_copy = mean_bytes / (payload_bytes - header_bytes).max(1.0);
            let frame_count =
                (f64::from(copy_count) * frames_per_copy.max(1.0).powf(0.75)).round().min(MAX_FORWARD_FRAMES);
            Forwarding { frame_count: frame_count as u8, payload_bytes: payload_bytes as u8 }
        };
        // In a full block, a repair pass mostly carries entries that can wait.
        let round_count = if collect.first_window_number > 0 && collect.is_largest_first { 1 } else { 2 };
        channel.get_forwarding_rounds().into_iter().take(round_count).enumerate().map(size_round).collect()
    }

    /// Prepares another pass for `laggards`, which are served before it, if their entries cannot wait for the next block.
    /// Returns whether it does.
    pub fn await_laggards(&mut self, laggards: &NodeSet, context: &Context) -> bool {
        let has_time = context.time_left_us > 3 * POLL_RESERVE_PER_NODE_US * context.get_node_count() as i64 / 2;
        let depots = laggards.intersection(&self.first_grants.keys().copied().collect());
        let awaits = std::mem::take(&mut self.may_await_laggards)
            && has_time
            && (1..=MAX_AWAITED_DEPOTS).contains(&depots.len());
        self.resending_depots = NodeSet::new();
        self.unsent_grants =
            depots.iter().filter(|_| awaits).map(|depot| (depot, (SizeClass::within(MAX_CHUNK_BYTES), 0.0))).collect();
        awaits
    }
}
