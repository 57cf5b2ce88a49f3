//! Chooses which blocks to serve to the nodes that lag. One transfer serves all that need it (rule S2).

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use super::Context;
use super::channel::Channel;
use super::roster::Roster;
use crate::wire::{Step, Transfer};

/// The size of a transfer between two blocks. It takes about 2 s.
const SEGMENT_BYTES: usize = 4_800;
/// The size of a transfer when no entry waits for it, or when the quorum does.
const URGENT_SEGMENT_BYTES: usize = 7_000;
/// A node that lacks at most this many blocks is served at once, so that it can vote on the next one.
const NEAR_BLOCKS: u64 = 2;
/// A node that asks for the same height this often is probably lying, and is served ever more rarely.
const FREE_REPEATS: u32 = 2;
/// The most transfers by which one requester may be ahead of another, so that liars cannot starve a laggard.
const MAX_SERVICE_LEAD: u32 = 4;
const MAX_TOP_UPS: usize = 2;
const CERTIFICATE_SLACK_BYTES: usize = 14;

/// How much airtime serving may take at this point of the cycle.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Near,
    Far,
    Urgent,
}

#[derive(Clone, Copy, Default)]
struct Requester {
    /// A count of the transfers chosen for this node, which halves with time.
    service_count: u32,
    last_height: u64,
    repeat_count: u32,
    ignored_until_us: Option<i64>,
}

struct Segment {
    origin: NodeIndex,
    first_height: u64,
    last_height: u64,
    transfer: Transfer,
    /// The number of nodes that the segment was for, and of the times that more symbols of it were sent.
    requester_count: usize,
    top_up_count: usize,
}

#[derive(Default)]
pub struct Serving {
    /// The committed height of each node that lags, as reported or as expected after a transfer.
    requests: BTreeMap<NodeIndex, u64>,
    requesters: BTreeMap<NodeIndex, Requester>,
    allowed_reach: Option<Reach>,
    last_segment: Option<Segment>,
    /// Whether the requests are newer than the last segment, so that they show who failed to decode it.
    has_feedback: bool,
    segment_count: u32,
    served_bytes: usize,
}

impl Serving {
    pub fn set_requests(&mut self, heights: BTreeMap<NodeIndex, u64>) {
        (self.requests, self.has_feedback) = (heights, true);
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns the bytes of the segments served since the last call.
    pub fn take_served_bytes(&mut self) -> usize {
        std::mem::take(&mut self.served_bytes)
    }

    /// Allows more symbols of the last segment and one new segment.
    pub fn allow(&mut self, reach: Reach) {
        self.allowed_reach = Some(reach);
    }

    pub fn plan_step(&mut self, context: &mut Context, roster: &Roster, channel: &mut Channel) -> Option<Step> {
        let reach = self.allowed_reach.take()?;
        let committed_height = context.ledger.height();
        self.requests.retain(|_, height| *height < committed_height);
        let is_eligible = |&(node, &height): &(&NodeIndex, &u64)| {
            let ignored_until_us = self.requesters.get(node).and_then(|requester| requester.ignored_until_us);
            ignored_until_us.is_none_or(|until_us| context.now_us >= until_us)
                && (reach != Reach::Near || committed_height - height <= NEAR_BLOCKS)
        };
        let eligible: Vec<_> =
            self.requests.iter().filter(is_eligible).map(|(&node, &height)| (node, height)).collect();
        if std::mem::take(&mut self.has_feedback)
            && let Some(mut segment) = self.last_segment.take()
        {
            let failure_count = eligible.iter().filter(|(_, height)| segment.covers(*height)).count();
            if 3 * failure_count > segment.requester_count {
                channel.record_decoding(2);
            }
            if failure_count > 0 && segment.top_up_count < MAX_TOP_UPS {
                segment.top_up_count += 1;
                let transfer = channel.add_coded_symbols(
                    segment.transfer,
                    3 + usize::from(segment.transfer.symbol_count) * segment.top_up_count / 4,
                );
                let step = self.serve_segment(&segment, transfer);
                (self.allowed_reach, self.last_segment) = (Some(reach), Some(segment));
                return Some(step);
            }
        }
        // Serving the lowest height first merges the laggards into one group, which one transfer serves.
        let get_service_count = |node| self.requesters.get(&node).map_or(0, |requester| requester.service_count);
        let max_service_count = eligible.iter().map(|&(node, _)| get_service_count(node)).min()? + MAX_SERVICE_LEAD;
        let height = eligible
            .iter()
            .filter(|&&(node, _)| get_service_count(node) <= max_service_count)
            .map(|&(_, height)| height)
            .min()?;
        if reach == Reach::Near {
            channel.record_decoding(1);
        }
        let max_bytes = if reach == Reach::Urgent { URGENT_SEGMENT_BYTES } else { SEGMENT_BYTES };
        let (object_bytes, block_count) = (context.measure_blocks)(height + 1, max_bytes)?;
        // The origin's certificates may have other signers than the leader's, and so take a few more bytes.
        let transfer = Transfer::sized_for(object_bytes + CERTIFICATE_SLACK_BYTES + block_count as usize);
        let mut segment = Segment {
            requester_count: 0,
            top_up_count: 0,
            origin: roster.pick_server(context),
            first_height: height + 1,
            last_height: height + block_count,
            transfer,
        };
        segment.requester_count = eligible.iter().filter(|(_, height)| segment.covers(*height)).count();
        self.charge_requesters(&segment, context.now_us);
        self.served_bytes += object_bytes;
        let step = self.serve_segment(&segment, channel.add_all_symbols(transfer, 0.02));
        self.last_segment = Some(segment);
        Some(step)
    }

    fn serve_segment(&mut self, segment: &Segment, transfer: Transfer) -> Step {
        self.requests
            .values_mut()
            .filter(|height| segment.covers(**height))
            .for_each(|height| *height = segment.last_height);
        Step::Serve { origin: segment.origin, first_height: segment.first_height, transfer }
    }

    fn charge_requesters(&mut self, segment: &Segment, now_us: i64) {
        self.segment_count += 1;
        if self.segment_count.is_multiple_of(64) {
            self.requesters.values_mut().for_each(|requester| requester.service_count /= 2);
        }
        for (&node, &height) in self.requests.iter().filter(|(_, height)| segment.covers(**height)) {
            let requester = self.requesters.entry(node).or_default();
            let has_advanced = height > std::mem::replace(&mut requester.last_height, height);
            requester.service_count += 1;
            requester.repeat_count = if has_advanced { 0 } else { requester.repeat_count + 1 };
            let excess_count = requester.repeat_count.checked_sub(FREE_REPEATS + 1);
            requester.ignored_until_us = excess_count.map(|count| now_us + (5_000_000 << count.min(4)));
        }
    }
}

impl Segment {
    /// Returns whether a node at `height` gains from the segment.
    fn covers(&self, height: u64) -> bool {
        (self.first_height - 1..self.last_height).contains(&height)
    }
}
