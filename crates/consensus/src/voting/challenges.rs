//! Collects the nonces of the waiting nodes, and selects the challenge that this node signs (rule R6).
//!
//! Only the check for the own nonce matters for safety. A waiting node keeps the signers of every challenge that has
//! that nonce, so the nodes need not agree on one, and a hostile leader only interrupts the collection.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_crypto::NodeIndex;
use slotledger_link::LocalTime;

use crate::timing::{SLOT_US, Timing};
use crate::wire::{Challenge, ChallengeId, ChallengeReport, Nonce};

/// The durations below count *periods*: rotations, but at least this many slots.
const MIN_PERIOD_SLOTS: usize = 20;
/// A leader collects nonces for this long before it issues a challenge with them.
const COLLECTION_PERIODS: i64 = 2;
/// A leader replaces no younger challenge than this, so that its signatures can cross several hops.
const MIN_CHALLENGE_PERIODS: i64 = 4;
/// The same if only nonces are missing that have changed more than `MAX_STABLE_CHANGE_COUNT` times, as a liar's do.
const MAX_CHALLENGE_PERIODS: i64 = 24;
const MAX_STABLE_CHANGE_COUNT: u32 = 2;
/// A node that has received no challenge in a plan for this long takes one from the owners' reports.
const PLAN_TIMEOUT_PERIODS: i64 = 6;
/// Leaders repeat the challenge for this long after the last report with a nonce.
const REQUEST_TIMEOUT_PERIODS: i64 = 10;
/// A waiting node tries each sum with this many challenges, since the members may sign different ones.
const MAX_FRESH_ID_COUNT: usize = 4;
/// The nonces that fit in an owner window beside the identifier.
const MAX_REPORTED_NONCE_COUNT: usize = 9;

/// The challenge that this node signs.
struct CurrentChallenge {
    id: ChallengeId,
    /// `None` if the node has only the identifier.
    content: Option<Challenge>,
    start: LocalTime,
}

/// Where a node's nonce has come from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Direct,
    /// The latest challenge. It counts as two relays.
    Challenge,
    Relay(NodeIndex),
}

/// The nonce of one node: its own statement, or else the value that most sources state. Any member can forge one.
#[derive(Default)]
struct KnownNonce {
    nonce: Nonce,
    claims: BTreeMap<Source, Nonce>,
    change_count: u32,
}

impl KnownNonce {
    fn is_direct(&self) -> bool {
        self.claims.contains_key(&Source::Direct)
    }

    fn is_stable(&self) -> bool {
        self.change_count <= MAX_STABLE_CHANGE_COUNT
    }

    fn count_support(&self, nonce: Nonce) -> usize {
        let sources = self.claims.iter().filter(|(_, claim)| **claim == nonce);
        sources.map(|(source, _)| 1 + usize::from(*source == Source::Challenge)).sum()
    }

    fn add_claim(&mut self, source: Source, nonce: Nonce) {
        let is_first = self.claims.is_empty() || source == Source::Direct && !self.is_direct();
        self.claims.insert(source, nonce);
        let is_better = !self.is_direct() && self.count_support(nonce) > self.count_support(self.nonce);
        if is_first {
            (self.nonce, self.change_count) = (nonce, 0);
        } else if nonce != self.nonce && (source == Source::Direct || is_better) {
            (self.nonce, self.change_count) = (nonce, self.change_count.saturating_add(1));
        }
    }
}

#[derive(Default)]
pub struct Challenges {
    own_nonce: Option<(NodeIndex, Nonce)>,
    nonces: BTreeMap<NodeIndex, KnownNonce>,
    current: Option<CurrentChallenge>,
    /// The challenges with the own nonce, the latest first.
    fresh_ids: VecDeque<ChallengeId>,
    /// When the first nonce arrived that the current challenge lacks.
    collection_start: Option<LocalTime>,
    request_time: Option<LocalTime>,
    /// When the last plan with a challenge arrived.
    plan_time: Option<LocalTime>,
    /// When this node last took its challenge from a report.
    report_time: Option<LocalTime>,
}

fn is_recent(time: Option<LocalTime>, period_count: i64, timing: &Timing, now: LocalTime) -> bool {
    time.is_some_and(|time| now - time < period_count * timing.node_count().max(MIN_PERIOD_SLOTS) as i64 * SLOT_US)
}

impl Challenges {
    pub fn get_id(&self) -> Option<ChallengeId> {
        self.current.as_ref().map(|current| current.id)
    }

    /// Returns the latest challenges with the nonce that this node has drawn since its boot.
    pub fn fresh_ids(&self) -> &VecDeque<ChallengeId> {
        &self.fresh_ids
    }

    /// Returns whether the current challenge is one of those.
    pub fn is_fresh(&self) -> bool {
        self.get_id().is_some_and(|id| self.fresh_ids.contains(&id))
    }

    /// Returns whether the current challenge came in a signed plan.
    pub fn is_from_plan(&self) -> bool {
        self.get_content().is_some()
    }

    fn get_content(&self) -> Option<&Challenge> {
        self.current.as_ref()?.content.as_ref()
    }

    fn has_nonce(&self, node: NodeIndex, nonce: Nonce) -> bool {
        self.get_content().is_some_and(|challenge| challenge.has_nonce(node, nonce))
    }

    /// Returns whether a plan has brought the current challenge within `period_count`. One from a report may be false.
    fn is_younger_than(&self, period_count: i64, timing: &Timing, now: LocalTime) -> bool {
        let current = self.current.as_ref().filter(|current| current.content.is_some());
        is_recent(current.map(|current| current.start), period_count, timing, now)
    }

    fn list_missing_nonces(&self) -> impl Iterator<Item = (NodeIndex, &KnownNonce)> {
        let nonces = self.nonces.iter().map(|(&node, known)| (node, known));
        nonces.filter(|(node, known)| !self.has_nonce(*node, known.nonce))
    }

    /// Returns the nonces that this node passes on. One that it has only from relays needs two, and replaces no listed one.
    fn list_relayed_nonces(&self) -> impl Iterator<Item = (NodeIndex, Nonce)> {
        let is_listed = |node| self.get_content().is_some_and(|challenge| challenge.nodes.contains(node));
        (self.list_missing_nonces())
            .filter(move |(node, known)| {
                known.is_stable() && (known.is_direct() || !is_listed(*node) && known.count_support(known.nonce) > 1)
            })
            .map(|(node, known)| (node, known.nonce))
    }

    /// Returns whether this node has a nonce to pass on that the challenge of a plan lacks.
    pub fn has_unlisted_nonce(&self) -> bool {
        self.is_from_plan() && self.list_relayed_nonces().next().is_some()
    }

    /// Returns whether a node has asked for signatures lately.
    pub fn is_requested(&self, timing: &Timing, now: LocalTime) -> bool {
        is_recent(self.request_time.max(self.plan_time), REQUEST_TIMEOUT_PERIODS, timing, now)
            || is_recent(self.report_time, PLAN_TIMEOUT_PERIODS, timing, now)
    }

    /// Records that this node, `index`, awaits signatures.
    pub fn request_signatures(&mut self, index: NodeIndex, rng: &mut impl Rng, now: LocalTime) {
        let (_, nonce) = *self.own_nonce.get_or_insert_with(|| (index, rng.random()));
        self.add_nonce(index, nonce, Source::Direct, now);
        self.request_time = Some(now);
    }

    fn add_nonce(&mut self, node: NodeIndex, nonce: Nonce, source: Source, now: LocalTime) {
        self.nonces.entry(node).or_default().add_claim(source, nonce);
        if !self.has_nonce(node, self.nonces[&node].nonce) {
            self.collection_start.get_or_insert(now);
        }
    }

    fn set_current(&mut self, id: ChallengeId, now: LocalTime) -> &mut CurrentChallenge {
        self.current.take_if(|current| current.id != id);
        self.current.get_or_insert(CurrentChallenge { id, content: None, start: now })
    }

    /// Records the `challenge` of a signed plan. It replaces none that has clearly more true nonces.
    pub fn record_plan(&mut self, challenge: &Challenge, is_obeyed: bool, timing: &Timing, now: LocalTime) {
        let id = challenge.compute_id();
        if self.own_nonce.is_some_and(|(node, nonce)| challenge.has_nonce(node, nonce)) {
            self.fresh_ids.retain(|&fresh_id| fresh_id != id);
            self.fresh_ids.push_front(id);
            self.fresh_ids.truncate(MAX_FRESH_ID_COUNT);
        }
        let direct_nonces =
            Vec::from_iter(self.nonces.iter().filter(|(_, known)| known.is_direct() && known.is_stable()));
        let listed_count = |challenge: &Challenge| {
            let is_listed = |&&(&node, known): &&(_, &KnownNonce)| challenge.has_nonce(node, known.nonce);
            direct_nonces.iter().filter(is_listed).count()
        };
        // A stricter test would split the nodes among challenges, since each has heard other nonces.
        let (new_count, current_count) = (listed_count(challenge), self.get_content().map_or(0, listed_count));
        let is_due = is_obeyed || new_count > current_count || !is_recent(self.plan_time, 2, timing, now);
        if is_due && new_count + 1 + current_count / 32 >= current_count || self.get_id() == Some(id) {
            // A repetition must not undo the nonces that have been reported since.
            if self.set_current(id, now).content.replace(challenge.clone()).is_none() {
                challenge.list_nonces().for_each(|(node, nonce)| self.add_nonce(node, nonce, Source::Challenge, now));
            }
            self.plan_time = Some(now);
            if self.list_missing_nonces().next().is_none() {
                self.collection_start = None;
            }
        }
    }

    /// Records the `report` of `owner`. Without plans, the node takes the first challenge that it hears in each period,
    /// so a hostile owner cannot hold it on another one than its honest neighbors'.
    pub fn record_report(&mut self, owner: NodeIndex, report: &ChallengeReport, timing: &Timing, now: LocalTime) {
        for &(node, nonce) in &report.nonces {
            self.add_nonce(node, nonce, if node == owner { Source::Direct } else { Source::Relay(owner) }, now);
            self.request_time = Some(now);
        }
        if let Some(id) = report.id
            && !is_recent(self.plan_time, PLAN_TIMEOUT_PERIODS, timing, now)
            && !is_recent(self.report_time, 1, timing, now)
        {
            self.set_current(id, now);
            self.report_time = Some(now);
        }
    }

    /// Returns the report of this node. It has the own nonce if the node `is_waiting`.
    pub fn build_report(&self, is_waiting: bool, rng: &mut impl Rng) -> ChallengeReport {
        let own_nonce = self.own_nonce.filter(|_| is_waiting);
        let heard_nonces = (self.list_relayed_nonces())
            .filter(|&(node, _)| self.own_nonce.is_none_or(|(own_index, _)| own_index != node))
            .choose_multiple(rng, MAX_REPORTED_NONCE_COUNT - 1);
        ChallengeReport { id: self.get_id(), nonces: own_nonce.into_iter().chain(heard_nonces).collect() }
    }

    /// Returns the challenge for this node's next plan, if one is due.
    pub fn select_challenge(&self, timing: &Timing, now: LocalTime) -> Option<Challenge> {
        if !is_recent(self.request_time, REQUEST_TIMEOUT_PERIODS, timing, now)
            || is_recent(self.plan_time, 1, timing, now)
        {
            return None;
        }
        let is_collected = self.list_missing_nonces().next().is_some()
            && !is_recent(self.collection_start, COLLECTION_PERIODS, timing, now);
        let lacks_stable_nonce = self.list_missing_nonces().any(|(_, known)| known.is_stable());
        let min_periods = if lacks_stable_nonce { MIN_CHALLENGE_PERIODS } else { MAX_CHALLENGE_PERIODS };
        if self.is_younger_than(min_periods, timing, now) || !is_collected {
            return self.get_content().cloned();
        }
        let nonces = self.nonces.values().map(|known| known.nonce).collect();
        Some(Challenge { nodes: self.nonces.keys().copied().collect(), nonces })
    }
}

#[cfg(test)]
mod tests {
    use slotledger_radio::RadioParameters;

    use super::*;

    const PERIOD_US: i64 = MIN_PERIOD_SLOTS as i64 * SLOT_US;

    fn report_nonce(challenges: &mut Challenges, node: NodeIndex, nonce: u8, period: i64) {
        let report = ChallengeReport { id: None, nonces: vec![(node, [nonce; 4])] };
        challenges.record_report(
            node,
            &report,
            &Timing::new(RadioParameters::DEFAULT, 4),
            LocalTime(period * PERIOD_US),
        );
    }

    #[test]
    fn liar_that_changes_its_nonce_seldom_restarts_the_collection() {
        let (mut challenges, timing) = (Challenges::default(), Timing::new(RadioParameters::DEFAULT, 4));
        let start_periods = (0..60).filter(|&period| {
            let (now, previous_id) = (LocalTime(period * PERIOD_US), challenges.get_id());
            report_nonce(&mut challenges, 1, period as u8, period);
            challenges
                .select_challenge(&timing, now)
                .inspect(|challenge| challenges.record_plan(challenge, true, &timing, now));
            challenges.get_id() != previous_id
        });
        assert_eq!(Vec::from_iter(start_periods), [2, 26, 50]);
    }

    #[test]
    fn challenge_with_false_nonces_replaces_no_true_one() {
        let (mut challenges, timing) = (Challenges::default(), Timing::new(RadioParameters::DEFAULT, 4));
        (0..4).for_each(|node| report_nonce(&mut challenges, node, 1, 0));
        let true_challenge = challenges.select_challenge(&timing, LocalTime(3 * PERIOD_US)).unwrap();
        let false_challenge = Challenge { nonces: vec![[1; 4], [2; 4], [2; 4], [2; 4]], ..true_challenge.clone() };
        for (period, challenge) in [(3, &false_challenge), (4, &true_challenge), (40, &false_challenge)] {
            challenges.record_plan(challenge, true, &timing, LocalTime(period * PERIOD_US));
        }
        assert_eq!(challenges.get_id(), Some(true_challenge.compute_id()));
    }

    #[test]
    fn one_relay_replaces_no_nonce_that_two_have_reported() {
        let mut known = KnownNonce::default();
        let claims = [(1, 9), (2, 1), (3, 1), (1, 8), (1, 8), (2, 7), (3, 7)];
        let nonces = claims.map(|(relay, nonce)| {
            known.add_claim(Source::Relay(relay), [nonce; 4]);
            known.nonce[0]
        });
        assert_eq!(nonces, [9, 9, 1, 1, 1, 1, 7]);
    }
}
