//! What a node has observed of the others. None of it is proof, and none of it affects safety.

use std::collections::{BTreeMap, VecDeque};

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};

use crate::PeerStatus;
use crate::wire::ShortHeight;

/// How long a node that sent invalid data is distrusted.
const SUSPICION_US: i64 = 600_000_000;
/// A node lags if so many of the recent reports say so that liars alone reach the number about once in 5,000 times.
/// Fewer suffice if its leader says so too, since other laggards report low heights.
const RECENT_REPORT_COUNT: usize = 24;
const CONVINCING_REPORT_COUNT: usize = 18;
const CONFIRMING_REPORT_COUNT: usize = 13;
const ADVANCE_TIMEOUT_US: i64 = 20_000_000;
const MAX_RECEPTION_COUNT: u16 = 64;
/// This many invalid frames within `JAMMING_PERIOD_US` suggest a babbler.
const JAMMING_FRAME_COUNT: usize = 8;
const JAMMING_PERIOD_US: i64 = 60_000_000;

#[derive(Clone, Debug)]
pub struct Peers {
    last_heard_us: Vec<i64>,
    /// A decaying count of each node's frames of the kinds that all nodes send equally often.
    reception_counts: Vec<u16>,
    suspected_until_us: Vec<i64>,
    suspects: NodeSet,
    /// Each node's latest report, and the latest reports of all.
    height_reports: BTreeMap<NodeIndex, ShortHeight>,
    recent_height_reports: VecDeque<ShortHeight>,
    /// The greatest height that an honest node is known to have, and the time at which that last rose.
    confirmed_height: u64,
    confirmed_us: i64,
    invalid_frame_times_us: VecDeque<i64>,
}

impl Peers {
    pub fn new() -> Self {
        Self {
            last_heard_us: vec![i64::MIN; MAX_NODE_COUNT],
            suspected_until_us: vec![i64::MIN; MAX_NODE_COUNT],
            reception_counts: vec![0; MAX_NODE_COUNT],
            suspects: NodeSet::new(),
            height_reports: BTreeMap::new(),
            recent_height_reports: VecDeque::new(),
            confirmed_height: 0,
            confirmed_us: i64::MIN,
            invalid_frame_times_us: VecDeque::new(),
        }
    }

    pub fn record_frame(&mut self, sender: NodeIndex, now_us: i64) {
        self.last_heard_us[usize::from(sender)] = now_us;
    }

    pub fn record_reception(&mut self, sender: NodeIndex) {
        self.reception_counts[usize::from(sender)] += 1;
        if self.reception_counts[usize::from(sender)] == MAX_RECEPTION_COUNT {
            self.reception_counts.iter_mut().for_each(|count| *count /= 2);
        }
    }

    /// Returns the nodes that this node hears nearly as well as the best, among those that report more than `height`.
    pub fn get_best_peers(&self, height: u64) -> Vec<NodeIndex> {
        let ahead = self
            .height_reports
            .iter()
            .filter(|(node, report)| report.is_above(height) && !self.suspects.contains(**node));
        let counts = ahead.map(|(&node, _)| (node, self.reception_counts[usize::from(node)]));
        let best_count = counts.clone().map(|(_, count)| count).max().unwrap_or(0);
        counts.filter(|&(_, count)| 10 * count >= 9 * best_count).map(|(node, _)| node).collect()
    }

    /// Returns the nodes that were heard in their own windows since `since_us`.
    pub fn get_heard_nodes(&self, since_us: i64) -> NodeSet {
        (0..).zip(&self.last_heard_us).filter(|(_, heard_us)| **heard_us >= since_us).map(|(node, _)| node).collect()
    }

    pub fn list_statuses(&self, now_us: i64) -> Vec<PeerStatus> {
        let heard = (0..).zip(&self.last_heard_us).filter(|(_, heard_us)| **heard_us > i64::MIN);
        heard
            .map(|(depot, heard_us)| PeerStatus { depot, heard_age_us: Some(now_us - heard_us), ..Default::default() })
            .collect()
    }

    pub fn add_suspects(&mut self, nodes: &NodeSet, now_us: i64) {
        nodes.iter().for_each(|node| self.suspected_until_us[usize::from(node)] = now_us + SUSPICION_US);
        self.suspects = self.suspects.union(nodes);
    }

    pub fn suspects(&self) -> NodeSet {
        self.suspects
    }

    pub fn expire_suspects(&mut self, now_us: i64) {
        self.suspects =
            self.suspects.iter().filter(|&node| self.suspected_until_us[usize::from(node)] > now_us).collect();
    }

    /// A hostile leader can make honest nodes look guilty, so suspicion ends with its term.
    pub fn clear_suspects(&mut self) {
        self.suspects = NodeSet::new();
    }

    pub fn record_height(&mut self, sender: NodeIndex, height: ShortHeight) {
        self.height_reports.insert(sender, height);
        push_bounded(&mut self.recent_height_reports, height, RECENT_REPORT_COUNT);
    }

    /// Returns whether more nodes than can lie, or most recent reports, report a height above `own_height`.
    pub fn is_ahead_of(&self, own_height: u64, max_faulty: usize, is_leader_ahead: bool) -> bool {
        self.count_recent_reports_above(own_height)
            >= if is_leader_ahead { CONFIRMING_REPORT_COUNT } else { CONVINCING_REPORT_COUNT }
            || self.count_nodes_ahead(own_height) > max_faulty
    }

    /// Advances the height that the node knows an honest node to have, from `own_height` and the reports.
    pub fn update_confirmed_height(&mut self, own_height: u64, max_faulty: usize, now_us: i64) {
        let known_height = self.confirmed_height.max(own_height);
        let height = known_height + u64::from(self.count_nodes_ahead(known_height) > max_faulty);
        if height > self.confirmed_height {
            (self.confirmed_height, self.confirmed_us) = (height, now_us);
        }
    }

    /// Returns whether blocks seem to commit without this node. Liars and one honest node that is ahead can make all others
    /// lag for good, but they cannot make the confirmed height rise, nor supply most reports.
    pub fn is_ledger_advancing(&self, own_height: u64, now_us: i64) -> bool {
        now_us < self.confirmed_us + ADVANCE_TIMEOUT_US
            || self.count_recent_reports_above(own_height) >= CONVINCING_REPORT_COUNT
    }

    fn count_recent_reports_above(&self, height: u64) -> usize {
        self.recent_height_reports.iter().filter(|report| report.is_above(height)).count()
    }

    /// Returns the number of nodes whose latest report is above `own_height`.
    pub fn count_nodes_ahead(&self, own_height: u64) -> usize {
        self.height_reports.values().filter(|report| report.is_above(own_height)).count()
    }

    pub fn has_recent_report_above(&self, own_height: u64) -> bool {
        self.recent_height_reports.iter().any(|report| report.is_above(own_height))
    }

    pub fn record_invalid_frame(&mut self, now_us: i64) {
        push_bounded(&mut self.invalid_frame_times_us, now_us, JAMMING_FRAME_COUNT);
    }

    pub fn has_many_invalid_frames(&self, now_us: i64) -> bool {
        self.invalid_frame_times_us.iter().filter(|&&time_us| now_us - time_us < JAMMING_PERIOD_US).count()
            == JAMMING_FRAME_COUNT
    }
}

fn push_bounded<T>(values: &mut VecDeque<T>, value: T, max_count: usize) {
    if values.len() == max_count {
        values.pop_front();
    }
    values.push_back(value);
}
