//! Predicts how much each depot will send, and shares a block's bytes max-min fairly (rule F1).

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};
use slotledger_ledger::Committee;

use crate::load::Load;

/// The bytes of entries in a full block. It carries 120 entries/s. More would raise capacity, but spammers fill
/// every block, and so lengthen every depot's wait. See `journal/block-budget.md`.
pub const BLOCK_BUDGET_BYTES: usize = 6_200;

const TYPICAL_ENTRY_BYTES: f64 = 4.5;
/// The margin of a first grant, in standard deviations of a Poisson arrival count.
const GRANT_DEVIATIONS: f64 = 1.3;
/// The rate that is assumed even of a depot that has sent nothing, in bytes per second.
const MIN_RATE: f64 = 0.01;
/// After a stall, a block with only the oldest entries commits them sooner, and the others can wait for the next.
const MAX_FORECAST_S: f64 = 14.0;
const INSATIABLE_SCORE: f64 = 0.5;

pub struct Demand {
    /// Each depot's running arrival rate in bytes per second.
    rates: Vec<f64>,
    /// The bytes that each depot had beyond the last proposal.
    backlogs: Vec<usize>,
    /// How often lately each depot claimed a backlog and then sent nothing.
    empty_claim_counts: Vec<u8>,
    /// The running fraction of collections in which each depot still lacked something after two passes.
    late_scores: Vec<f64>,
    /// The share that was last announced.
    announced_share_bytes: usize,
    collection_count: u64,
    last_collection_us: i64,
}

/// What one depot is expected to have queued.
#[derive(Clone, Copy)]
pub struct Forecast {
    pub mean_bytes: f64,
    /// The bytes that it exceeds in few blocks.
    pub high_bytes: usize,
}

impl Demand {
    pub fn new(last_collection_us: i64) -> Self {
        Self {
            rates: vec![0.0; MAX_NODE_COUNT],
            backlogs: vec![0; MAX_NODE_COUNT],
            empty_claim_counts: vec![0; MAX_NODE_COUNT],
            late_scores: vec![0.0; MAX_NODE_COUNT],
            announced_share_bytes: BLOCK_BUDGET_BYTES,
            collection_count: 0,
            last_collection_us,
        }
    }

    /// Takes the blocks before the leader's term as a first estimate.
    pub fn assume_rates(&mut self, load: &Load) {
        if 2 * load.last_block_bytes > BLOCK_BUDGET_BYTES {
            self.announced_share_bytes = load.last_batch_bytes;
        }
        self.rates = load.get_rates();
    }

    /// Returns the share by which depots size their queues.
    pub fn announced_share_bytes(&self) -> usize {
        self.announced_share_bytes
    }

    /// Records a proposal's fair share. After a full block the announced share rises only gradually,
    /// since all busy depots would fill their queues at once.
    pub fn record_share(&mut self, share_bytes: usize) {
        self.announced_share_bytes = (self.announced_share_bytes * 3 / 2 + 10).min(share_bytes).min(BLOCK_BUDGET_BYTES);
    }

    /// Returns the depots whose claims of a backlog have lately been empty.
    pub fn get_false_claimants(&self) -> NodeSet {
        (0..).zip(&self.empty_claim_counts).filter(|(_, count)| **count >= 2).map(|(depot, _)| depot).collect()
    }

    /// Returns the longest that an entry has waited for its first window.
    pub fn get_wait_us(&self, now_us: i64) -> i64 {
        now_us - self.last_collection_us
    }

    fn get_elapsed_s(&self, now_us: i64) -> f64 {
        (self.get_wait_us(now_us) as f64 / 1e6).clamp(0.5, 30.0)
    }

    pub fn forecast_depots(&self, node_count: usize, now_us: i64) -> Vec<Forecast> {
        // A depot's own history says little if it is short of entries, so the median depot's rate is added in part.
        let mut sorted_rates = self.rates[..node_count].to_vec();
        sorted_rates.sort_by(f64::total_cmp);
        let base_rate = MIN_RATE + 0.3 * sorted_rates[node_count / 2];
        let forecast_depot = |(rate, &backlog): (&f64, &usize)| {
            let arrival_bytes = (rate + base_rate) * self.get_elapsed_s(now_us).min(MAX_FORECAST_S);
            let margin_bytes = GRANT_DEVIATIONS * (arrival_bytes * TYPICAL_ENTRY_BYTES).sqrt() + 2.0;
            Forecast {
                mean_bytes: backlog as f64 + arrival_bytes,
                high_bytes: backlog + (arrival_bytes + margin_bytes) as usize,
            }
        };
        self.rates.iter().zip(&self.backlogs).take(node_count).map(forecast_depot).collect()
    }

    /// Records that `depot` had `queued_bytes` in the collection that started at `started_us`, of which
    /// `proposed_bytes` are proposed.
    pub fn record_depot(&mut self, depot: NodeIndex, queued_bytes: usize, proposed_bytes: usize, started_us: i64) {
        let (index, elapsed_s) = (usize::from(depot), self.get_elapsed_s(started_us));
        let rate = queued_bytes.saturating_sub(self.backlogs[index]) as f64 / elapsed_s;
        // A sample weighs more at the start of a burst, when the past says little.
        self.rates[index] += (elapsed_s / 30.0).max(if rate > 3.0 * self.rates[index] + 4.0 { 0.6 } else { 0.0 })
            * (rate - self.rates[index]);
        self.backlogs[index] = queued_bytes.saturating_sub(proposed_bytes);
        if queued_bytes > 0 && proposed_bytes == 0 {
            self.empty_claim_counts[index] = (self.empty_claim_counts[index] + 1).min(4);
        }
    }

    /// Returns the depots that two passes rarely satisfy. Hostile ones arrange that to prolong every collection.
    pub fn get_insatiable_depots(&self) -> NodeSet {
        (0..).zip(&self.late_scores).filter(|(_, score)| **score > INSATIABLE_SCORE).map(|(depot, _)| depot).collect()
    }

    /// Records a collection in which `late_depots` still lacked something after two passes.
    pub fn finish_collection(&mut self, started_us: i64, late_depots: &NodeSet) {
        for (depot, score) in (0..).zip(&mut self.late_scores) {
            *score += if late_depots.contains(depot) { 0.25 * (1.0 - *score) } else { -0.06 * *score };
        }
        self.last_collection_us = started_us;
        self.collection_count += 1;
        if self.collection_count.is_multiple_of(16) {
            self.empty_claim_counts.iter_mut().for_each(|count| *count /= 2);
        }
    }
}

/// Returns the most bytes per unit of weight that each depot can have while the block stays within its budget.
pub fn compute_fair_share(committee: &Committee, demands: &[(NodeIndex, usize)], budget_bytes: usize) -> usize {
    let get_total = |share: usize| -> usize {
        demands.iter().map(|&(depot, bytes)| bytes.min(share * usize::from(committee.get_weight(depot)))).sum()
    };
    let (mut low, mut high) = (1, budget_bytes);
    while low < high {
        let middle = (low + high).div_ceil(2);
        if get_total(middle) <= budget_bytes {
            low = middle;
        } else {
            high = middle - 1;
        }
    }
    low
}
