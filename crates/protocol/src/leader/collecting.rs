//! One collection: passes of grants and forwarding until the leader has nearly all entries (rule E1).

mod inbox;

use std::collections::BTreeMap;

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet, Signature};

use super::Context;
use super::channel::Channel;
use super::demand::{Demand, Forecast, compute_fair_share};
use super::roster::Roster;
use super::serving::Serving;
use crate::plan::{Plan, Purpose};
use crate::queue::count_entry_bytes;
use crate::wire::{
    Body, Chunk, Collect, FRAME_OVERHEAD_BYTES, MAX_CHUNK_BYTES, MAX_DIRECTIVE_BYTES, SizeClass, encode,
};
use inbox::Inbox;

/// Every this many collections, all members get a window, and not only those heard lately.
const ROLL_CALL_PERIOD: u8 = 4;
/// Another pass is worth its time while more than this fraction of the entries is expected to be missing.
const MAX_MISSING_FRACTION: f64 = 0.005;
const MAX_PASSES: usize = 6;
/// No pass after the third starts later than this, per node in the ring.
const TIME_LIMIT_PER_NODE_US: i64 = 20_000;
/// The largest forward frame of which two fit in a slot.
const MAX_FORWARD_BYTES: usize = 252;
const MAX_FORWARD_FRAMES: usize = 12;
/// The bytes of a directive that are not its step.
const DIRECTIVE_HEADER_BYTES: usize = 30;
const OPEN_WINDOW_COUNT: u8 = 6;

/// A chunk window of some pass.
struct ChunkWindow {
    depot: NodeIndex,
    capacity_bytes: usize,
    /// The pass that has the window. The first is 1.
    pass_number: usize,
    /// The pass in which the chunk arrived.
    received_pass: Option<usize>,
    /// Whether the depot has since been asked for the same entries again.
    is_superseded: bool,
    /// The copies that relays forwarded in the current pass.
    forwarded: Vec<(NodeIndex, Vec<u8>)>,
}

pub struct Collection {
    number: u8,
    started_us: i64,
    pass_count: usize,
    forecasts: Vec<Forecast>,
    /// Grants that no directive has had room for yet.
    unsent_grants: BTreeMap<NodeIndex, SizeClass>,
    first_grants: BTreeMap<NodeIndex, SizeClass>,
    share_bytes: usize,
    windows: BTreeMap<u16, ChunkWindow>,
    next_window_number: u16,
    /// The windows that the current pass asks relays for.
    missed_windows: NodeSet,
    inbox: Inbox,
}

impl Collection {
    pub fn new(number: u8, context: &Context, roster: &Roster, demand: &Demand) -> Self {
        let committee = context.ledger.committee();
        let is_roll_call = number % ROLL_CALL_PERIOD == 1;
        let depots = match is_roll_call {
            true => committee.members(),
            false => context.heard_nodes.union(&roster.responsive_nodes()).intersection(&committee.members()),
        };
        let forecasts = demand.forecast_depots(committee.node_count(), context.now_us);
        let demands: Vec<_> =
            depots.iter().map(|depot| (depot, forecasts[usize::from(depot)].mean_bytes as usize)).collect();
        let share_bytes = compute_fair_share(committee, &demands);
        let signing_depots = roster.get_signing_depots(context.get_height());
        let compute_grant = |depot: NodeIndex| {
            let limit_bytes = share_bytes * usize::from(committee.get_weight(depot));
            let Forecast { mean_bytes, high_bytes } = forecasts[usize::from(depot)];
            if signing_depots.contains(depot) && mean_bytes >= 2.0 {
                SizeClass::within((Signature::BYTES + high_bytes.min(limit_bytes).max(24)).min(MAX_CHUNK_BYTES))
            } else {
                SizeClass::covering(high_bytes).min(SizeClass::within(limit_bytes))
            }
        };
        let first_grants: BTreeMap<_, _> = depots.iter().map(|depot| (depot, compute_grant(depot))).collect();
        Self {
            number,
            started_us: context.now_us,
            pass_count: 0,
            forecasts,
            unsent_grants: first_grants.clone(),
            first_grants,
            share_bytes,
            windows: BTreeMap::new(),
            next_window_number: 0,
            missed_windows: NodeSet::new(),
            inbox: Inbox::new(signing_depots),
        }
    }

    pub fn start_pass(&mut self, plan: &Plan) {
        for window in &plan.windows {
            let Purpose::Chunk { number } = window.purpose else { continue };
            self.next_window_number = self.next_window_number.max(number + 1);
            if let Some(depot) = window.sender {
                let capacity_bytes = window.payload_bytes - FRAME_OVERHEAD_BYTES;
                let (pass_number, forwarded) = (self.pass_count, Vec::new());
                self.windows.insert(
                    number,
                    ChunkWindow {
                        depot,
                        capacity_bytes,
                        pass_number,
                        received_pass: None,
                        is_superseded: false,
                        forwarded,
                    },
                );
            }
        }
    }

    pub fn record_chunk(&mut self, sender: NodeIndex, number: u16, chunk: &Chunk, is_open_window: bool) {
        if is_open_window {
            self.inbox.add_open_chunk(sender, chunk);
        } else if let Some(window) = self.windows.get_mut(&number) {
            window.received_pass.get_or_insert(self.pass_count);
            self.inbox.add_chunk(sender, number, chunk.clone());
        }
    }

    pub fn record_forward(&mut self, relay: NodeIndex, chunks: &[Vec<u8>]) {
        for (number, bytes) in self.missed_windows.iter().zip(chunks) {
            if let Some(window) =
                self.windows.get_mut(&number).filter(|window| (1..=window.capacity_bytes).contains(&bytes.len()))
            {
                window.forwarded.push((relay, bytes.clone()));
            }
        }
    }

    /// Accepts for each forwarded window the copy that the most trusted relays agree on, and dismisses the others.
    fn resolve_forwards(&mut self, roster: &mut Roster, height: u64) {
        for (&number, window) in &mut self.windows {
            let copies = std::mem::take(&mut window.forwarded);
            let get_trust = |bytes: &Vec<u8>| -> u64 {
                let relays: NodeSet =
                    copies.iter().filter(|(_, other)| other == bytes).map(|(relay, _)| *relay).collect();
                relays.iter().map(|relay| roster.get_relay_trust(relay, height)).sum()
            };
            let Some((_, bytes)) = copies.iter().max_by_key(|(_, bytes)| get_trust(bytes)) else { continue };
            let chunk = Chunk::from_bytes(bytes).ok();
            for (relay, _) in copies.iter().filter(|(_, other)| other != bytes || chunk.is_none()) {
                roster.dismiss_relay(*relay, height);
            }
            if let Some(chunk) = chunk {
                window.received_pass = Some(self.pass_count);
                self.inbox.add_chunk(window.depot, number, chunk);
            }
        }
    }

    /// Returns the next pass, or `None` if the collection is complete enough.
    pub fn plan_pass(&mut self, context: &Context, roster: &mut Roster, channel: &Channel) -> Option<Collect> {
        self.resolve_forwards(roster, context.get_height());
        let mut collect = Collect {
            collection_number: self.number,
            first_window_number: self.next_window_number,
            share: SizeClass::within(self.share_bytes).to_nibble(),
            repeat_count: 1,
            ..Collect::default()
        };
        if self.pass_count == 0 {
            collect.open_count =
                match (roster.needs_open_windows(context.get_height()), self.number % (2 * ROLL_CALL_PERIOD)) {
                    (true, _) => OPEN_WINDOW_COUNT,
                    (false, 0) => OPEN_WINDOW_COUNT / 2,
                    _ => 0,
                };
        } else if !self.plan_repair(&mut collect, context, roster, channel) {
            return None;
        }
        self.take_grants(&mut collect);
        self.missed_windows = collect.missed_windows;
        self.pass_count += 1;
        Some(collect)
    }

    /// Moves as many of the unsent grants into `collect` as fit in a directive.
    fn take_grants(&mut self, collect: &mut Collect) {
        let mut grants: Vec<_> = self.unsent_grants.iter().map(|(&depot, &grant)| (depot, grant)).collect();
        loop {
            collect.set_grants(&grants);
            collect.signing_depots = self.inbox.signing_depots().intersection(&collect.depots);
            if encode(collect).len() <= MAX_DIRECTIVE_BYTES - DIRECTIVE_HEADER_BYTES {
                break;
            }
            grants.truncate(grants.len() * 15 / 16);
        }
        self.unsent_grants.retain(|depot, _| !collect.depots.contains(*depot));
        for window in self.windows.values_mut().filter(|window| collect.depots.contains(window.depot)) {
            window.is_superseded |= self.inbox.awaits_resend(window.depot);
        }
        let granted_bytes: usize = grants.iter().map(|(_, grant)| grant.bytes() + 20).sum();
        if self.pass_count > 0 && granted_bytes < 500 {
            collect.repeat_count = 2;
        }
    }

    /// Returns the bytes of entries that each window which the leader lacks is expected to hold.
    fn estimate_missed_windows(&self, roster: &Roster) -> BTreeMap<u16, f64> {
        let received_capacity: usize = self
            .windows
            .values()
            .filter(|window| window.received_pass.is_some())
            .map(|window| window.capacity_bytes)
            .sum();
        let fill_ratio = self.inbox.count_received_bytes() as f64 / received_capacity.max(1) as f64;
        let expected_depots = roster.responsive_nodes().union(&self.inbox.get_heard_depots());
        let is_missed = |window: &ChunkWindow| {
            let is_untried = window.pass_number == self.pass_count;
            window.received_pass.is_none()
                && !window.is_superseded
                && (is_untried || expected_depots.contains(window.depot))
        };
        let estimate_bytes = |window: &ChunkWindow| {
            let capacity_bytes = window.capacity_bytes as f64;
            match (window.pass_number, expected_depots.contains(window.depot)) {
                (_, false) => 0.0,
                (1, _) => self.forecasts[usize::from(window.depot)]
                    .mean_bytes
                    .max(capacity_bytes * fill_ratio * 0.8)
                    .min(capacity_bytes),
                _ => capacity_bytes * 0.7,
            }
        };
        self.windows
            .iter()
            .filter(|(_, window)| is_missed(window))
            .map(|(&number, window)| (number, estimate_bytes(window)))
            .collect()
    }

    /// Fills `collect` with forwarding and further grants. Returns whether they are worth another pass.
    fn plan_repair(&mut self, collect: &mut Collect, context: &Context, roster: &Roster, channel: &Channel) -> bool {
        let committee = context.ledger.committee();
        let time_limit_us = TIME_LIMIT_PER_NODE_US * committee.node_count().max(50) as i64;
        if self.pass_count >= MAX_PASSES || self.pass_count >= 3 && context.now_us - self.started_us > time_limit_us {
            return false;
        }
        let missed = self.estimate_missed_windows(roster);
        let has_first_grants = !self.unsent_grants.is_empty();
        let missed_fraction =
            missed.values().filter(|&&bytes| bytes > 0.0).count() as f64 / self.first_grants.len() as f64;
        // Relays have nothing to forward if nobody heard the chunks, or if they have already been asked.
        let is_forwarding_futile = channel.has_high_common_loss() && self.pass_count > 1 || missed_fraction > 0.8;
        let asks_again = channel.has_high_common_loss()
            || self.pass_count >= 3
            || missed_fraction > if self.pass_count == 1 { 0.8 } else { 0.1 };

        let mut missing_bytes: f64 = missed.values().sum();
        self.share_bytes = self.share_bytes.min(compute_fair_share(committee, &self.inbox.get_demands()));
        let last_windows: BTreeMap<_, _> =
            self.windows.iter().map(|(&number, window)| (window.depot, number)).collect();
        for (&depot, number) in &last_windows {
            let grant = if let Some(&bytes) = missed.get(number) {
                let is_asked = asks_again
                    && bytes > 0.0
                    && (usize::from(*number) < MAX_NODE_COUNT || self.inbox.count_bytes(depot) == 0);
                self.inbox.set_awaits_resend(depot, is_asked);
                is_asked.then(|| SizeClass::within(self.windows[number].capacity_bytes))
            } else if self.inbox.take_late_commit(depot, context.ledger.height()) {
                missing_bytes += self.forecasts[usize::from(depot)].mean_bytes;
                self.first_grants.get(&depot).copied()
            } else {
                self.inbox.set_awaits_resend(depot, false);
                let grant = self
                    .inbox
                    .compute_backlog_grant(depot, self.share_bytes * usize::from(committee.get_weight(depot)));
                missing_bytes += grant.map_or(0.0, |grant| grant.bytes() as f64 * 0.7);
                grant
            };
            self.unsent_grants.extend(grant.map(|grant| (depot, grant)));
        }
        let total_bytes = missing_bytes + self.inbox.count_received_bytes() as f64;
        let is_first_repair = self.pass_count == 1 && !missed.is_empty();
        if !has_first_grants && !is_first_repair && missing_bytes <= MAX_MISSING_FRACTION * total_bytes {
            return false;
        }
        collect.missed_windows =
            missed.keys().copied().filter(|&number| usize::from(number) < MAX_NODE_COUNT).collect();
        if !is_forwarding_futile && !collect.missed_windows.is_empty() {
            self.size_forwarding(collect, &missed, channel);
        }
        true
    }

    fn size_forwarding(&self, collect: &mut Collect, missed: &BTreeMap<u16, f64>, channel: &Channel) {
        let header_bytes = FRAME_OVERHEAD_BYTES + 3 + collect.missed_windows.len();
        let mean_bytes = missed.values().map(|bytes| bytes + Chunk::HEADER_BYTES as f64).sum::<f64>() * 0.75;
        let largest_bytes = missed.keys().map(|number| self.windows[number].capacity_bytes).max().unwrap_or(0);
        let content_bytes = ((mean_bytes + 3.0 * mean_bytes.sqrt()) as usize).max(largest_bytes);
        let frame_bytes = (header_bytes + content_bytes).min(MAX_FORWARD_BYTES);
        let frames_per_copy = (mean_bytes / frame_bytes.saturating_sub(header_bytes).max(1) as f64).max(1.0);
        let copy_count = if channel.has_high_common_loss() { 2 } else { channel.get_forward_count() };
        collect.forward_bytes = frame_bytes as u8;
        collect.forward_count = ((f64::from(copy_count) * frames_per_copy) as usize).min(MAX_FORWARD_FRAMES) as u8;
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
        let first_windows: Vec<_> = self
            .windows
            .values()
            .filter(|window| window.pass_number == 1 && heard_depots.contains(window.depot))
            .collect();
        let count_later_than = |pass| {
            first_windows.iter().filter(|window| window.received_pass.is_none_or(|received| received > pass)).count()
        };
        channel.record_collection(first_windows.len(), count_later_than(1), count_later_than(2));

        let heights = self.inbox.get_reported_heights();
        roster.set_responsive_nodes(heard_depots, heard_depots.difference(&heights.keys().copied().collect()));
        serving.set_requests(heights);
        let demands = self.inbox.get_demands();
        let body = self.inbox.build_body(context, roster);
        let proposed_bytes: BTreeMap<_, _> = body
            .batches
            .depots
            .iter()
            .zip(&body.batches.entries)
            .map(|(depot, entries)| (depot, count_entry_bytes(&entries.0)))
            .collect();
        for (depot, queued_bytes) in demands {
            demand.record_depot(depot, queued_bytes, proposed_bytes.get(&depot).copied().unwrap_or(0), self.started_us);
        }
        demand.finish_collection(self.started_us);
        tracing::debug!(
            pass_count = self.pass_count,
            depot_count = self.first_grants.len(),
            heard_count = heard_depots.len(),
            batch_count = proposed_bytes.len(),
            entry_bytes = proposed_bytes.values().sum::<usize>(),
            "finished a collection"
        );
        body
    }
}
