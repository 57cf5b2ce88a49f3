//! One collection: passes of grants and forwarding until the leader has nearly all entries (rule E1).

mod inbox;
mod repair;
mod windows;

use std::collections::BTreeMap;

use rand::Rng;
use slotledger_crypto::{NodeIndex, NodeSet, Signature};

use super::Context;
use super::channel::Channel;
use super::demand::{BLOCK_BUDGET_BYTES, Demand, Forecast, compute_fair_share};
use super::roster::Roster;
use super::serving::Serving;
use crate::plan::Plan;
use crate::queue::count_entry_bytes;
use crate::ring::{BYTE_US, SLOT_US};
use crate::wire::{Body, Chunk, Collect, MAX_CHUNK_BYTES, MAX_DIRECTIVE_BYTES, SizeClass, encode};
use inbox::Inbox;
use windows::Windows;

/// Every this many collections, all members get a window, and not only those heard lately.
const ROLL_CALL_PERIOD: u8 = 4;
/// Another pass is worth its time while more than this fraction of the entries is expected to be missing.
const MAX_MISSING_FRACTION: f64 = 0.005;
/// Entries that have already waited this long per node in the ring should not miss a block, so no fraction is tolerated.
const LONG_WAIT_PER_NODE_US: i64 = 52_000;
/// A repair pass with fewer bytes of windows than this repeats them, which takes less time than forwarding.
const SHORT_PASS_BYTES: usize = 500;
/// The bytes of a directive that are not its step.
const DIRECTIVE_HEADER_BYTES: usize = 42;
const OPEN_WINDOW_COUNT: u8 = 6;
/// A depot with more to send may not fit its entries in a signed chunk.
const BUSY_BYTES: usize = MAX_CHUNK_BYTES / 2;
/// The most slots whose owners send chunks instead of beacons.
const MAX_OWNER_SLOTS: i64 = 20;

fn is_roll_call(number: u8) -> bool {
    number % ROLL_CALL_PERIOD == 1
}

pub struct Collection {
    number: u8,
    started_us: i64,
    max_missing_fraction: f64,
    /// Whether laggards may still be served within this collection.
    may_await_laggards: bool,
    /// Whether entries have waited so long that another block would take them past three rotations.
    is_after_stall: bool,
    share_bytes: usize,
    announced_share: SizeClass,
    false_claimants: NodeSet,
    /// The depots that usually ask for late passes, and so justify none, and those that have asked in this collection.
    insatiable_depots: NodeSet,
    late_depots: NodeSet,
    forecasts: Vec<Forecast>,
    first_grants: BTreeMap<NodeIndex, SizeClass>,
    /// Grants that no directive has carried yet, with the bytes that each is expected to bring.
    unsent_grants: BTreeMap<NodeIndex, (SizeClass, f64)>,
    resending_depots: NodeSet,
    has_late_commits: bool,
    windows: Windows,
    inbox: Inbox,
}

impl Collection {
    pub fn new(number: u8, context: &mut Context, roster: &Roster, demand: &Demand) -> Self {
        let committee = context.ledger.committee();
        let known_nodes = context.heard_nodes.union(&roster.responsive_nodes()).union(&roster.get_lost_nodes());
        let depots =
            if is_roll_call(number) { committee.members() } else { known_nodes.intersection(&committee.members()) };
        let mut forecasts = demand.forecast_depots(committee.node_count(), context.now_us);
        let busy_depots: NodeSet =
            depots.iter().filter(|&depot| forecasts[usize::from(depot)].high_bytes > BUSY_BYTES).collect();
        // A laggard sends only its height and a peer, which the second smallest window holds.
        for laggard in roster.responsive_nodes().difference(&roster.current_nodes()).intersection(&depots).iter() {
            forecasts[usize::from(laggard)] = Forecast { mean_bytes: 0.0, high_bytes: 9 };
        }
        let demands: Vec<_> =
            depots.iter().map(|depot| (depot, forecasts[usize::from(depot)].mean_bytes as usize)).collect();
        let share_bytes = compute_fair_share(committee, &demands, BLOCK_BUDGET_BYTES);
        let is_busy = |depot: NodeIndex| busy_depots.contains(depot) && share_bytes > BUSY_BYTES;
        let signing_depots: NodeSet =
            depots.iter().filter(|&depot| roster.must_sign(depot, is_busy(depot), context.get_height())).collect();
        let compute_grant = |depot: NodeIndex| {
            let limit_bytes = share_bytes * usize::from(committee.get_weight(depot));
            let Forecast { mean_bytes, high_bytes } = forecasts[usize::from(depot)];
            let (grant, bytes) = if signing_depots.contains(depot) && mean_bytes >= 3.0 {
                let grant_bytes = (Signature::BYTES + high_bytes.min(limit_bytes)).min(MAX_CHUNK_BYTES);
                (SizeClass::covering(grant_bytes), mean_bytes + Signature::BYTES as f64)
            } else if signing_depots.contains(depot) {
                (SizeClass::covering(high_bytes.clamp(1, 9)), 0.0)
            } else {
                (SizeClass::covering(high_bytes).min(SizeClass::nearest(limit_bytes)), mean_bytes)
            };

            (depot, (grant, bytes.min(grant.bytes() as f64)))
        };
        let unsent_grants: BTreeMap<_, _> = depots.iter().map(compute_grant).collect();
        let long_wait_us = LONG_WAIT_PER_NODE_US * committee.node_count().max(100) as i64;
        let is_overdue = demand.get_wait_us(context.now_us) > long_wait_us;
        Self {
            number,
            started_us: context.now_us,
            max_missing_fraction: if is_overdue { 0.0 } else { MAX_MISSING_FRACTION },
            may_await_laggards: is_overdue,
            is_after_stall: demand.get_wait_us(context.now_us) > 2 * long_wait_us,
            share_bytes,
            announced_share: SizeClass::nearest(demand.announced_share_bytes()),
            false_claimants: demand.get_false_claimants(),
            insatiable_depots: demand.get_insatiable_depots(),
            late_depots: NodeSet::new(),
            forecasts,
            first_grants: unsent_grants.iter().map(|(&depot, &(grant, _))| (depot, grant)).collect(),
            unsent_grants,
            resending_depots: NodeSet::new(),
            has_late_commits: false,
            windows: Windows::new(context.rng.random()),
            inbox: Inbox::new(signing_depots),
        }
    }

    /// Returns whether the next pass has windows for depots that reported the height before the last commit.
    pub fn has_late_commits(&self) -> bool {
        self.has_late_commits
    }

    pub fn is_roll_call(&self) -> bool {
        is_roll_call(self.number)
    }

    pub fn start_pass(&mut self, plan: &Plan) {
        self.windows.start_pass(plan);
    }

    pub fn record_chunk(
        &mut self,
        sender: NodeIndex,
        number: u16,
        chunk: &Chunk,
        is_open_window: bool,
        roster: &Roster,
    ) {
        if is_open_window {
            self.inbox.add_open_chunk(sender, chunk);
        } else {
            self.windows.record_direct(number, chunk, roster);
            self.inbox.add_chunk(sender, number, chunk.clone(), self.windows.get_capacity_bytes(number));
        }
    }

    pub fn record_forward(&mut self, relay: NodeIndex, chunks: &[Vec<u8>], roster: &mut Roster, height: u64) {
        self.windows.record_forward(relay, chunks, roster, height);
    }

    /// Returns the windows that relays should forward next.
    pub fn request_forwarding(&mut self, roster: &Roster) -> NodeSet {
        self.accept_forwarded_chunks(roster);
        self.windows.request_missed()
    }

    fn accept_forwarded_chunks(&mut self, roster: &Roster) {
        for (depot, number, chunk) in self.windows.resolve_forwards(roster) {
            self.inbox.add_chunk(depot, number, chunk, self.windows.get_capacity_bytes(number));
        }
    }

    /// Returns the next pass, or `None` if the collection is complete enough.
    pub fn plan_pass(&mut self, context: &Context, roster: &Roster, channel: &Channel) -> Option<Collect> {
        self.accept_forwarded_chunks(roster);
        let is_first_pass = self.windows.pass_count() == 0;
        if self.unsent_grants.is_empty() && !self.plan_repair(context, roster, channel) {
            return None;
        }
        let open_count = match (
            is_first_pass,
            roster.needs_open_windows(context.get_height()),
            self.number % (2 * ROLL_CALL_PERIOD),
        ) {
            (true, true, _) => OPEN_WINDOW_COUNT,
            (true, false, 0) => OPEN_WINDOW_COUNT / 2,
            _ => 0,
        };
        let mut collect = Collect {
            collection_number: self.number,
            first_window_number: self.windows.next_number(),
            share: self.announced_share.to_nibble(),
            // The later an entry is collected, the sooner it commits. Under overload the busy depots wait anyway.
            is_largest_first: self.share_bytes < BLOCK_BUDGET_BYTES / 4,
            repeat_count: 1,
            open_count,
            hint: channel.get_hint(),
            ..Collect::default()
        };

        let expected_bytes = self.take_grants(&mut collect);
        let window_bytes: usize = collect.get_grants().map(|(_, grant)| grant.bytes() + 20).sum();
        if is_first_pass && context.may_use_owner_windows(channel) {
            // The chunks fill at least this many slots.
            collect.owner_slot_count = (window_bytes as i64 * BYTE_US / SLOT_US).min(MAX_OWNER_SLOTS) as u8;
        }
        let is_short = !is_first_pass && window_bytes < SHORT_PASS_BYTES;
        if is_short || !is_first_pass && channel.has_high_common_loss() {
            collect.repeat_count = if is_short { 3 } else { 2 };
        }
        // Relays cannot repair common loss, but they are the only path from a depot whose link to the leader is dead.
        let needs_relays =
            !channel.has_high_common_loss() || !collect.depots.difference(&context.heard_nodes).is_empty();
        if needs_relays && (!is_short || channel.is_uneven() || self.windows.has_gaps()) {
            collect.forwardings = self.size_forwardings(&collect, expected_bytes, context.get_node_count(), channel);
        }
        Some(collect)
    }

    /// Moves as many of the unsent grants into `collect` as fit in a directive. Returns the bytes expected of them.
    fn take_grants(&mut self, collect: &mut Collect) -> f64 {
        let mut grants: Vec<_> = self.unsent_grants.iter().map(|(&depot, &(grant, _))| (depot, grant)).collect();
        loop {
            collect.set_grants(&grants);
            collect.signing_depots = self.inbox.signing_depots().intersection(&collect.depots);
            collect.resending_depots = self.resending_depots.intersection(&collect.depots);
            if encode(collect).len() <= MAX_DIRECTIVE_BYTES - DIRECTIVE_HEADER_BYTES {
                break;
            }
            grants.truncate(grants.len() * 15 / 16);
        }
        self.windows.supersede_last_windows(&collect.resending_depots);
        grants.iter().filter_map(|(depot, _)| self.unsent_grants.remove(depot)).map(|(_, bytes)| bytes).sum()
    }

    pub fn get_reported_heights(&self) -> BTreeMap<NodeIndex, u64> {
        self.inbox.get_reported_heights()
    }

    /// Returns the peers that depots have named as the ones that they hear best.
    pub fn get_best_peers(&self) -> BTreeMap<NodeIndex, NodeIndex> {
        self.inbox.get_best_peers()
    }

    /// Builds the body, and reports to the leader's other parts what the collection showed.
    pub fn finish(
        self,
        context: &Context,
        roster: &mut Roster,
        demand: &mut Demand,
        channel: &mut Channel,
        serving: &mut Serving,
    ) -> Body {
        let heard_depots = self.inbox.get_heard_depots();
        channel.record_collection(&self.windows.summarize_first_pass(&heard_depots));
        let heights = self.inbox.get_reported_heights();
        let laggards: NodeSet = heights.keys().copied().collect();
        let has_missed_one_block = |(node, height): (&NodeIndex, &u64)| {
            (Some(*height) == context.ledger.height().checked_sub(1)).then_some(*node)
        };
        let new_laggards: NodeSet = heights.iter().filter_map(has_missed_one_block).collect();
        channel.record_decoding(&new_laggards.intersection(&roster.current_nodes()), context.get_height());
        channel.log_estimates();
        roster.set_responsive_nodes(heard_depots, heard_depots.difference(&laggards));
        roster.record_current_nodes(&heard_depots.difference(&laggards), context.get_height());
        serving.set_requests(heights);

        let share_bytes =
            compute_fair_share(context.ledger.committee(), &self.inbox.get_received_bytes(), BLOCK_BUDGET_BYTES);
        let body = self.inbox.build_body(context, roster, share_bytes, self.announced_share.bytes());
        let proposed_bytes: BTreeMap<_, _> = body
            .batches
            .depots
            .iter()
            .zip(&body.batches.entries)
            .map(|(depot, entries)| (depot, count_entry_bytes(&entries.0)))
            .collect();
        for (depot, queued_bytes) in self.inbox.get_demands() {
            demand.record_depot(depot, queued_bytes, proposed_bytes.get(&depot).copied().unwrap_or(0), self.started_us);
        }
        // Room that went unused, because claims were false or grants too small, raises the share again.
        let unused_bytes = BLOCK_BUDGET_BYTES.saturating_sub(proposed_bytes.values().sum());
        demand.record_share(compute_fair_share(
            context.ledger.committee(),
            &self.inbox.get_demands(),
            BLOCK_BUDGET_BYTES + unused_bytes,
        ));
        demand.finish_collection(self.started_us, &self.late_depots);
        tracing::debug!(
            pass_count = self.windows.pass_count(),
            share_bytes = self.announced_share.bytes(),
            signing_count = self.inbox.signing_depots().len(),
            depot_count = self.first_grants.len(),
            heard_count = heard_depots.len(),
            batch_count = proposed_bytes.len(),
            entry_bytes = proposed_bytes.values().sum::<usize>(),
            "finished a collection"
        );
        body
    }
}
