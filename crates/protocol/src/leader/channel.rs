//! Estimates how the channel loses frames.

mod redundancy;

use std::collections::BTreeMap;

use slotledger_crypto::{NodeIndex, NodeSet};

use crate::wire::ChannelHint;

/// The number of windows over which the estimates average.
const MEMORY_WINDOWS: f64 = 400.0;
/// Hostile nodes can hide from the leader to inflate the estimate. Loss beyond this is left to retries.
const MAX_LOSS: f64 = 0.34;
/// Above this common loss, relays have mostly missed what the leader has missed.
const HIGH_COMMON_LOSS: f64 = 0.13;
/// Above this common loss, a frame cannot be left to relays alone.
const LOW_COMMON_LOSS: f64 = 0.03;
/// The fraction of votes that go missing although each receiver loses frames independently.
const VOTE_RESIDUAL: f64 = 0.015;
/// The loss for which the protocol is designed.
const DESIGN_LOSS: f64 = 0.3;
/// The weight of a window in one link's estimate, and the excess over the mean at which a link is poor.
const LINK_WEIGHT: f64 = 0.12;
const POOR_LINK_MARGIN: f64 = 0.3;
/// The source loss that chance shows on a channel without common loss.
const SOURCE_LOSS_NOISE: f64 = 0.04;
/// A poll with fewer voters says too little about the common loss.
const MIN_POLL_SAMPLE: usize = 3;
/// The weights of a notarize poll and of an election in the estimate of common loss.
const POLL_WEIGHT: f64 = 0.3;
const ELECTION_WEIGHT: f64 = 0.8;
const MASS_FAILURE_SOURCE_LOSS: f64 = 0.2;
const MASS_FAILURE_COLLECTIONS: u64 = 12;
const REPORT_INTERVAL_BLOCKS: u64 = 10;
/// The most by which observed decoding failures multiply the coded symbols.
const MAX_SYMBOL_FACTOR: f64 = 3.0;
const MAX_INHERITED_SYMBOL_FACTOR: f64 = 1.6;
const MAX_EVEN_SYMBOL_FACTOR: f64 = 1.1;
/// The fewest sources of which chance rarely brings nearly all, and the weight of one relay's share of them.
const MIN_CLEAN_SAMPLE: usize = 6;
const LATE_SOURCE_COUNT: usize = 1;
const CLEAN_WEIGHT: f64 = 0.04;
const MIN_UNEVEN_CLEAN_FRACTION: f64 = 0.33;
/// In a valley with the design loss, a leader in the middle misses about 19% of the frames and one at an end 35%.
const REMOTE_LOSS: f64 = 0.27;
/// The design loss plus three standard errors of the mean over [`MEMORY_WINDOWS`].
const MAX_CHANCE_LOSS: f64 = 0.37;
/// The collections and links that it takes to tell the middle from an end.
const MIN_POSITION_COLLECTIONS: u64 = 3;
const MAX_POSITION_COLLECTIONS: u64 = 30;
const MIN_POSITION_LINKS: usize = 30;
/// After so many resignations in a row, the whole channel is bad.
const MAX_RESIGNATIONS: u8 = 3;
const LINK_LEARNING_COLLECTIONS: u64 = 10;

/// What became of the first windows of the depots that answered in one collection.
pub struct PassSummary {
    pub depots: NodeSet,
    /// The depots that the leader did not hear itself.
    pub missed_depots: NodeSet,
}

/// What became of the first vote windows of nodes that are known to work.
pub struct PollSummary {
    pub invited_count: usize,
    /// The votes that the leader heard itself, and those that only tokens brought.
    pub direct_count: usize,
    pub relayed_count: usize,
    /// The nodes of which neither a vote nor an abstention arrived.
    pub missing_count: usize,
    /// The nodes whose abstention the leader heard.
    pub abstaining_count: usize,
}

impl PollSummary {
    fn get_independent_loss(&self) -> f64 {
        self.relayed_count as f64 / (self.direct_count + self.relayed_count).max(1) as f64
    }
}

pub struct Channel {
    /// Whether the estimates started from an earlier leader's.
    has_hint: bool,
    /// The loss by which redundancy is sized.
    loss: f64,
    /// The fraction of frames that the leader does not receive, from all nodes and from each.
    mean_loss: f64,
    link_losses: BTreeMap<NodeIndex, f64>,
    has_poor_links: bool,
    /// The running fraction of relays that hear nearly all sources of a body. Under independent loss few do. Fading and
    /// terrain make it large, and hostile nodes can hide frames but not protect them, so this is hard to fake.
    clean_fraction: f64,
    /// The fraction of votes that reach nobody.
    common_loss: f64,
    /// The fraction of source symbols that reach no relay.
    source_loss: f64,
    /// The number of windows behind `loss`, up to `MEMORY_WINDOWS`.
    sample_count: f64,
    collection_count: u64,
    /// The collection up to which a body that most nodes could not decode is remembered.
    mass_failure_until_count: u64,
    /// The leaders in a row that have resigned, this one included if it `is_resigning`.
    resignation_count: u8,
    is_resigning: bool,
    /// The multiplier for coded symbols, which follows the nodes that fail to decode.
    symbol_factor: f64,
    next_report_heights: BTreeMap<NodeIndex, u64>,
}

impl Channel {
    /// Starts from the estimates of earlier leaders.
    pub fn new(inherited_hint: Option<ChannelHint>) -> Self {
        let hint = inherited_hint.unwrap_or_default();
        Self {
            has_hint: inherited_hint.is_some(),
            loss: DESIGN_LOSS,
            mean_loss: DESIGN_LOSS,
            link_losses: BTreeMap::new(),
            has_poor_links: hint.has_poor_links,
            clean_fraction: if hint.is_loss_independent { 0.15 } else { 0.45 },
            common_loss: (f64::from(hint.common_loss_percent) / 100.0).min(DESIGN_LOSS),
            source_loss: 0.0,
            sample_count: 40.0,
            collection_count: 0,
            mass_failure_until_count: 0,
            resignation_count: hint.resignation_count,
            is_resigning: false,
            symbol_factor: (1.0 + f64::from(hint.extra_symbol_percent) / 100.0).min(MAX_INHERITED_SYMBOL_FACTOR),
            next_report_heights: BTreeMap::new(),
        }
    }

    pub fn get_hint(&self) -> ChannelHint {
        ChannelHint {
            common_loss_percent: (self.common_loss * 100.0) as u8,
            extra_symbol_percent: ((self.symbol_factor - 1.0) * 100.0) as u8,
            is_loss_independent: self.is_loss_independent(),
            has_poor_links: self.has_poor_links,
            resignation_count: self.resignation_count,
        }
    }

    /// Returns whether relays receive sources as they would if each link lost each frame independently.
    pub fn is_loss_independent(&self) -> bool {
        self.clean_fraction < MIN_UNEVEN_CLEAN_FRACTION
    }

    /// Many nodes may ignore an election, and others collide with it. So it shows common loss only to a leader that knows
    /// nothing else, and only if its tokens brought next to nothing.
    pub fn record_election(&mut self, summary: &PollSummary) {
        if !self.has_hint && 20 * summary.relayed_count < summary.direct_count {
            self.update_common_loss(summary, ELECTION_WEIGHT);
        } else {
            // An earlier leader's estimate may be a lie.
            self.common_loss = self.common_loss.min(self.get_max_common_loss(summary));
        }
    }

    /// Returns the share of the loss that `summary` leaves unexplained by independent loss.
    fn get_max_common_loss(&self, summary: &PollSummary) -> f64 {
        (1.0 - (1.0 - self.mean_loss.max(DESIGN_LOSS)) / (1.0 - summary.get_independent_loss()).max(0.01)).max(0.0)
    }

    pub fn record_poll(&mut self, summary: &PollSummary) {
        self.update_common_loss(summary, POLL_WEIGHT);
    }

    /// Nodes that crash or withhold also leave votes missing. But then tokens still bring many votes that the leader did
    /// not hear, which shows that receivers lose frames independently.
    fn update_common_loss(&mut self, summary: &PollSummary, weight: f64) {
        let counted_count = summary.direct_count + summary.relayed_count;
        if summary.invited_count < MIN_POLL_SAMPLE || 3 * counted_count < summary.invited_count {
            return;
        }
        let (independent_loss, max_loss) = (summary.get_independent_loss(), self.get_max_common_loss(summary));
        // Tokens carry no abstentions, so the leader has missed some of those.
        let unheard_abstention_count =
            summary.abstaining_count as f64 * independent_loss / (1.0 - independent_loss).max(0.5);
        let sample = ((summary.missing_count as f64 - 1.5 * unheard_abstention_count) / summary.invited_count as f64)
            .min(max_loss)
            .max(0.0);
        let weight = weight * (summary.invited_count as f64 / 30.0).min(1.0);
        self.common_loss += weight * (sample - self.common_loss);
    }

    pub fn record_collection(&mut self, summary: &PassSummary) {
        let window_count = summary.depots.len() as f64;
        self.mean_loss = (self.mean_loss * self.sample_count + summary.missed_depots.len() as f64)
            / (self.sample_count + window_count);
        for depot in summary.depots.iter() {
            let link_loss = self.link_losses.entry(depot).or_insert(self.mean_loss);
            *link_loss += LINK_WEIGHT * (f64::from(summary.missed_depots.contains(depot)) - *link_loss);
        }
        let poor_link_count =
            self.link_losses.values().filter(|&&link_loss| link_loss > self.mean_loss + POOR_LINK_MARGIN).count();
        // A new leader needs several collections before it can see a poor link.
        self.collection_count += 1;
        let is_inherited = self.has_poor_links && self.collection_count < LINK_LEARNING_COLLECTIONS;
        // Hostile depots can fake poor links, but not the nearly perfect ones that terrain also has.
        let good_link_count = self.link_losses.values().filter(|&&link_loss| link_loss < self.mean_loss / 4.0).count();
        let has_good_links = 5 * good_link_count > self.link_losses.len();
        let sees_poor_links = 20 * poor_link_count > self.link_losses.len() + 20;
        self.has_poor_links = (has_good_links || !self.is_loss_independent()) && (is_inherited || sees_poor_links);
        // A leader in the middle of a valley hears better than the nodes at its ends do.
        self.loss = if self.has_poor_links { MAX_LOSS } else { self.mean_loss.clamp(0.05, MAX_LOSS) };

        // A hint may be a lie, so it alone must not make a leader resign.
        let expects_terrain = !self.has_hint || self.resignation_count > 0;
        self.review_position(sees_poor_links && (has_good_links || self.has_poor_links && expects_terrain));
        self.sample_count = (self.sample_count + window_count).min(MEMORY_WINDOWS);
    }

    /// A leader at the end of a valley reaches the other end badly, and most nodes would do better (rule L5).
    fn review_position(&mut self, sees_terrain: bool) {
        let is_remote = self.has_remote_loss();
        if self.is_resigning || self.collection_count < MIN_POSITION_COLLECTIONS && !is_remote {
            return;
        }
        if self.mean_loss <= REMOTE_LOSS {
            self.resignation_count = 0;
        } else if (sees_terrain || is_remote)
            && self.has_many_links()
            && self.resignation_count < MAX_RESIGNATIONS
            && self.collection_count <= MAX_POSITION_COLLECTIONS
        {
            (self.resignation_count, self.is_resigning) = (self.resignation_count + 1, true);
            // Otherwise a successor in the middle would size its first transfers by its own low loss.
            (self.has_poor_links, self.loss) = (true, MAX_LOSS);
        }
    }

    /// Returns whether the mean loss alone shows a remote position. Single links take about ten collections to judge.
    fn has_remote_loss(&self) -> bool {
        let is_loss_high = if self.resignation_count > 0 {
            self.mean_loss > MAX_LOSS
        } else {
            !self.has_hint && self.collection_count >= MIN_POSITION_COLLECTIONS && self.mean_loss > MAX_CHANCE_LOSS
        };
        is_loss_high && self.common_loss < HIGH_COMMON_LOSS && !self.is_loss_independent()
    }

    /// Returns whether there are enough links to tell terrain from chance.
    pub fn has_many_links(&self) -> bool {
        self.link_losses.len() >= MIN_POSITION_LINKS
    }

    pub fn is_resigning(&self) -> bool {
        self.is_resigning
    }

    pub fn log_estimates(&self) {
        tracing::debug!(
            self.loss,
            self.mean_loss,
            self.common_loss,
            self.source_loss,
            self.symbol_factor,
            self.clean_fraction,
            "estimated the channel"
        );
    }

    /// Records which of a body's `source_count` sources each of some relays had heard.
    pub fn record_relayed_sources(&mut self, relayed_sources: &[NodeSet], source_count: usize) {
        // The first relays compute their symbols before the last sources are on air.
        let early_sources = NodeSet::full(source_count.saturating_sub(LATE_SOURCE_COUNT));
        for sources in relayed_sources.iter().filter(|_| early_sources.len() >= MIN_CLEAN_SAMPLE) {
            let is_clean = 10 * sources.intersection(&early_sources).len() >= 9 * early_sources.len();
            self.clean_fraction += CLEAN_WEIGHT * (f64::from(is_clean) - self.clean_fraction);
        }
        if relayed_sources.len() >= 2 {
            let missing_sources = relayed_sources
                .iter()
                .fold(NodeSet::full(source_count), |missing, sources| missing.difference(sources));
            let chance_fraction = (self.mean_loss - self.source_loss).max(0.0).powi(relayed_sources.len() as i32);
            let fraction = missing_sources.len() as f64 / source_count as f64 - chance_fraction;
            self.source_loss = (self.source_loss
                + if fraction > self.source_loss + 0.2 { 0.5 } else { 0.15 } * (fraction - self.source_loss))
                .max(0.0);
        }
    }

    /// Records that most nodes could not decode a body, which happens when several of its sources reach nobody.
    pub fn record_mass_failure(&mut self) {
        self.source_loss = self.source_loss.max(MASS_FAILURE_SOURCE_LOSS);
        self.mass_failure_until_count = self.collection_count + MASS_FAILURE_COLLECTIONS;
    }

    /// Records that `nodes` say that they could not decode the body at about `height`. Liars say so all the time, so
    /// each node is believed only now and then.
    pub fn record_decoding(&mut self, nodes: &NodeSet, height: u64) {
        let is_believed = |node: &NodeIndex| {
            let next_height = self.next_report_heights.entry(*node).or_default();
            let is_due = height + REPORT_INTERVAL_BLOCKS >= *next_height;
            *next_height = (*next_height)
                .max(height)
                .saturating_add(REPORT_INTERVAL_BLOCKS)
                .min(height + 3 * REPORT_INTERVAL_BLOCKS);
            is_due
        };
        let change = (0.07 * nodes.iter().filter(is_believed).count() as f64 - 0.02).min(0.6);
        // Where relays lack sources, more of their symbols do not help.
        let change =
            if self.get_significant_source_loss() > 2.0 * SOURCE_LOSS_NOISE { change.min(0.02) } else { change };
        let max_factor =
            if self.is_loss_independent() && !self.has_poor_links { MAX_EVEN_SYMBOL_FACTOR } else { MAX_SYMBOL_FACTOR };
        self.symbol_factor = (self.symbol_factor + change).clamp(1.0, max_factor);
    }

    /// Returns the fraction of short frames that reach nobody.
    pub fn get_common_loss(&self) -> f64 {
        (self.common_loss - VOTE_RESIDUAL).clamp(0.0, 0.5)
    }

    /// Returns the fraction of symbols that reach nobody. Collisions hit them more often than short frames. Hostile
    /// relays can fake it, and it has few samples, so it counts only with common loss or after a mass failure.
    fn get_significant_source_loss(&self) -> f64 {
        if self.has_common_loss() || self.collection_count < self.mass_failure_until_count {
            self.source_loss.max(self.get_common_loss())
        } else {
            0.0
        }
    }

    pub fn has_common_loss(&self) -> bool {
        self.get_common_loss() > LOW_COMMON_LOSS
    }

    pub fn has_high_common_loss(&self) -> bool {
        self.get_common_loss() > HIGH_COMMON_LOSS
    }

    pub fn has_poor_links(&self) -> bool {
        self.has_poor_links
    }

    /// Returns whether terrain or fading has made the leader add relay windows.
    pub fn is_uneven(&self) -> bool {
        self.has_poor_links || self.count_extra_relays() > 0
    }

    /// Returns the relay windows to add where links are uneven.
    fn count_extra_relays(&self) -> u8 {
        (((self.symbol_factor - 1.0) * 3.0) as u8).min(4)
    }
}
