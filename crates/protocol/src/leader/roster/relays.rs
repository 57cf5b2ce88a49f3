//! Chooses the relays, and replaces those that fail or forge.

use rand::seq::{IteratorRandom, SliceRandom};
use slotledger_crypto::{NodeIndex, NodeSet};

use super::{PROVEN_VOTER_SCORE, RELAY_ROTATION_BLOCKS, Relay, Roster};
use crate::leader::Context;

const RELAY_COUNT: usize = 8;
/// Each new relay may be hostile, so rotation pauses this long after one was caught.
const ROTATION_PAUSE_BLOCKS: u64 = 200;
/// A relay is replaced when the leader hears less than this fraction of its windows.
const MIN_RELAY_SCORE: f64 = 0.3;
/// The least useful relay is replaced when it falls this far behind the best, as happens in uneven terrain.
const MIN_RELATIVE_USEFULNESS: f64 = 0.5;

impl Roster {
    pub fn finish_plan(&mut self) {
        for (node, is_heard) in std::mem::take(&mut self.relay_windows).into_values() {
            if let Some(relay) = self.relays.iter_mut().find(|relay| relay.node == node) {
                relay.score += 0.06 * (f64::from(is_heard) - relay.score);
            }
        }
    }

    /// Relays stay silent when there is nothing to forward, which must not count against them.
    pub fn excuse_forwarding(&mut self) {
        self.relay_windows.retain(|_, (_, is_heard)| *is_heard);
    }

    /// Records that `node` forwarded `carried_count` of the `missed_count` chunks that the leader asked for.
    pub fn record_coverage(&mut self, node: NodeIndex, carried_count: usize, missed_count: usize) {
        if let Some(relay) = self.relays.iter_mut().find(|relay| relay.node == node) {
            relay.coverage = ((relay.coverage * 30.0 + carried_count as f64) / (30 + missed_count) as f64).min(1.0);
        }
    }

    /// Stops using `node` as a relay, because data that it forwarded was wrong.
    pub fn dismiss_relay(&mut self, node: NodeIndex, height: u64) {
        self.dismissed_relays.insert(node);
        self.next_rotation_height = height + ROTATION_PAUSE_BLOCKS;
    }

    /// Returns whether the chunks of `depot` can test a relay.
    pub fn is_undisputed(&self, depot: NodeIndex) -> bool {
        !self.disputed_depots.contains(depot) && self.is_reliable_voter(depot)
    }

    pub fn record_dispute(&mut self, depot: NodeIndex) {
        self.disputed_depots.insert(depot);
    }

    /// Dismisses the relays among `nodes`, which have not voted although they were invited twice.
    pub fn dismiss_silent_relays(&mut self, nodes: &NodeSet, height: u64) {
        self.get_relay_set().intersection(nodes).iter().for_each(|node| self.dismiss_relay(node, height));
    }

    pub fn is_dismissed(&self, node: NodeIndex) -> bool {
        self.dismissed_relays.contains(node)
    }

    /// Replaces the relays that failed, and now and then the one that has served longest.
    pub fn renew_relays(&mut self, context: &mut Context) {
        let height = context.get_height();
        let is_caught = |relay: &Relay| {
            context.suspects.contains(relay.node)
                || relay.score < MIN_RELAY_SCORE
                || !self.is_reliable_voter(relay.node)
        };
        let caught: Vec<_> = self.relays.iter().filter(|relay| is_caught(relay)).map(|relay| relay.node).collect();
        caught.into_iter().for_each(|node| self.dismiss_relay(node, height));
        let best_usefulness = self.relays.iter().map(Relay::get_usefulness).fold(0.0, f64::max);
        let worst = self.relays.iter().min_by(|left, right| left.get_usefulness().total_cmp(&right.get_usefulness()));
        if let Some(relay) = worst.filter(|relay| relay.get_usefulness() < MIN_RELATIVE_USEFULNESS * best_usefulness) {
            self.dismissed_relays.insert(relay.node);
        }
        let mut peers =
            self.current_nodes.intersection(&context.ledger.committee().members()).difference(&context.suspects);
        peers.remove(self.leader);
        if peers.difference(&self.dismissed_relays).len() < RELAY_COUNT.min(peers.len().div_ceil(2)) {
            self.dismissed_relays = NodeSet::new();
        }
        let eligible = peers.difference(&self.dismissed_relays);
        self.relays.retain(|relay| eligible.contains(relay.node));
        if height >= self.next_rotation_height && self.relays.len() == RELAY_COUNT {
            self.next_rotation_height = height + RELAY_ROTATION_BLOCKS;
            self.relays.remove(0);
        }
        let serving = self.get_relay_set();
        let mut newcomers: Vec<_> = eligible.difference(&serving).iter().collect();
        newcomers.shuffle(context.rng);
        newcomers.sort_by_key(|&node| self.voter_scores[usize::from(node)] < PROVEN_VOTER_SCORE);
        let vacancy_count = RELAY_COUNT - self.relays.len();
        self.relays.extend(newcomers.into_iter().take(vacancy_count).map(|node| Relay {
            node,

            score: 0.7,
            coverage: 0.7,
        }));
    }

    /// Returns the relays in random order.
    pub fn shuffle_relays(&mut self, context: &mut Context) -> Vec<NodeIndex> {
        let is_lost = |relay: &Relay| {
            context.suspects.contains(relay.node)
                || self.dismissed_relays.contains(relay.node)
                || !self.current_nodes.contains(relay.node)
        };
        if self.relays.iter().any(is_lost) {
            self.renew_relays(context);
        }
        let mut nodes: Vec<_> = self.relays.iter().map(|relay| relay.node).collect();

        nodes.shuffle(context.rng);
        nodes
    }

    /// Returns a node that should have all committed blocks: the leader, or a relay if `may_be_relay`.
    pub fn pick_server(&self, may_be_relay: bool, context: &mut Context) -> NodeIndex {
        let relay = self.get_relay_set().intersection(&self.current_nodes).iter().choose(context.rng);
        relay.filter(|_| may_be_relay).unwrap_or(self.leader)
    }

    pub fn get_relay_set(&self) -> NodeSet {
        self.relays.iter().map(|relay| relay.node).collect()
    }

    /// Returns the relays that should be invited to vote at `height`: the unproven ones, and the others in turn.
    pub fn get_relays_to_test(&self, height: u64) -> NodeSet {
        let is_due = |&node: &NodeIndex| {
            self.voter_scores[usize::from(node)] < PROVEN_VOTER_SCORE || (u64::from(node) + height).is_multiple_of(4)
        };
        self.get_relay_set().iter().filter(is_due).collect()
    }
}
