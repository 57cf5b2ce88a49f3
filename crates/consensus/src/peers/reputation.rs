//! How reliably one peer votes and relays, and how far its reports are believed (rules B4, D5 and D8).

use crate::timing::Slot;

const INITIAL_VOTE_RATE: f32 = 0.85;
const VOTE_RATE_GAIN: f32 = 0.15;
const SUSPICION_DECAY_PER_ROUND: f32 = 0.96;
const MAX_SUSPICION_SCORE: f32 = 8.0;
const GATEWAY_FAILURE_GAIN: f32 = 0.3;
const GATEWAY_FAILURE_DECAY: f32 = 0.975;
const RELAY_FAILURE_GAIN: f32 = 0.4;
const RELAY_FAILURE_DECAY: f32 = 0.99;
/// A proven gateway must outrank an untried one that claims perfect links.
const INITIAL_GATEWAY_TRUST: f32 = 0.15;
/// The steps of the trust after a block that a gateway has served, has not served, and was not drawn for.
const GATEWAY_TRUST_GAINS: [f32; 3] = [0.3, 0.5, 0.01];
/// A depot that has caused an amendment signs its batches for this long.
const REPUDIATION_SLOTS: Slot = 6000;
/// The same if the leader is more likely at fault.
const SHORT_REPUDIATION_SLOTS: Slot = 100;

/// The reputation of one peer. None of it is proof.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reputation {
    vote_rate: f32,
    vote_slot: Slot,
    miss_count: u32,
    /// Rises with each request for repair that an honest node rarely makes, and decays.
    suspicion_score: f32,
    /// Rises with each report of a lag that its votes contradict, and decays.
    lag_suspicion_score: f32,
    signing_end: Slot,
    /// Whether it was answering polls when it had to start signing.
    has_refused: bool,
    offence_slot: Option<Slot>,
    gateway_failure_rate: f32,
    gateway_trust: f32,
    relay_failure_rate: f32,
}

impl Reputation {
    pub(super) fn new() -> Self {
        Self { vote_rate: INITIAL_VOTE_RATE, gateway_trust: INITIAL_GATEWAY_TRUST, ..Self::default() }
    }

    /// Returns the moving average of the polls in which its vote was counted.
    pub fn vote_rate(&self) -> f32 {
        self.vote_rate
    }

    /// Returns the last slot in which a certificate had its vote.
    pub fn vote_slot(&self) -> Slot {
        self.vote_slot
    }

    /// Returns the number of consecutive polls in which its vote was not counted.
    pub fn miss_count(&self) -> u32 {
        self.miss_count
    }

    /// Returns until when it must sign its batches, because a block failed for lack of its vote.
    pub fn signing_end(&self) -> Slot {
        self.signing_end
    }

    /// Returns the last slot in which an invalid signature, symbol or summary arrived in its window.
    pub fn offence_slot(&self) -> Option<Slot> {
        self.offence_slot
    }

    /// Returns the moving average of the plans in which it was in the backbone, and passed on nothing.
    pub fn gateway_failure_rate(&self) -> f32 {
        self.gateway_failure_rate
    }

    /// Returns the moving average of the blocks in which remote nodes took part while it was a gateway.
    pub fn gateway_trust(&self) -> f32 {
        self.gateway_trust
    }

    /// Returns the moving average of the proposals of which it had to relay symbols, and none was heard.
    pub fn relay_failure_rate(&self) -> f32 {
        self.relay_failure_rate
    }

    /// Returns whether its requests for repair are probably true.
    pub fn is_credible(&self) -> bool {
        self.suspicion_score < 2.5
    }

    /// Returns whether its reports of a lag are probably true.
    pub fn is_lag_credible(&self) -> bool {
        self.lag_suspicion_score < 1.5
    }

    /// Returns whether it must sign its batches in `slot` because it has refused to authenticate one.
    pub(super) fn is_penalized(&self, slot: Slot) -> bool {
        self.has_refused && slot < self.signing_end
    }

    /// Records a round whose report has added `suspicion`, and in which the peer has said whether it `is_ready`.
    pub(super) fn finish_round(&mut self, suspicion: f32, is_ready: bool) {
        self.lag_suspicion_score = self.lag_suspicion_score.min(MAX_SUSPICION_SCORE) * SUSPICION_DECAY_PER_ROUND;
        self.suspicion_score = self.suspicion_score.min(MAX_SUSPICION_SCORE) * SUSPICION_DECAY_PER_ROUND + suspicion;
        self.relay_failure_rate *= RELAY_FAILURE_DECAY;
        // A node that is no longer polled has no other way to regain its reputation.
        if self.vote_rate < 0.8 && self.miss_count <= 1 && is_ready {
            self.vote_rate += 0.015;
        }
    }

    /// Starts a term. The last leader may have made honest nodes believe in a lag.
    pub(super) fn start_term(&mut self) {
        self.lag_suspicion_score = 0.0;
    }

    /// Records a poll's first pass. It counts as a miss until [`Self::record_vote`].
    pub(super) fn record_poll(&mut self, has_voted: bool) {
        self.vote_rate += VOTE_RATE_GAIN * (f32::from(has_voted) - self.vote_rate);
        self.miss_count += 1;
    }

    /// Records a vote in `slot`, and whether it `refutes_lag` of many blocks that the peer has reported.
    pub(super) fn record_vote(&mut self, slot: Slot, refutes_lag: bool) {
        (self.miss_count, self.vote_slot) = (0, slot);
        self.lag_suspicion_score += f32::from(refutes_lag);
    }

    /// Records a report of readiness. A node that had a reason for its missing votes gets another chance. One that
    /// `was_ready` all along does not.
    pub(super) fn record_readiness(&mut self, was_ready: bool) {
        if !was_ready || self.vote_rate > 0.7 {
            self.miss_count = self.miss_count.min(u32::from(self.vote_rate <= 0.7));
        }
    }

    /// Records a report of a lag in `slot` that contradicts the peer's earlier ones, with the `weight` of that evidence.
    pub(super) fn record_false_lag(&mut self, weight: f32, slot: Slot) {
        self.lag_suspicion_score += weight;
        if self.lag_suspicion_score >= 1.0 {
            self.record_repudiation(slot, true, true);
        }
    }

    /// Makes the depot sign its batches from `slot` on, for long if it `is_at_fault`.
    pub(super) fn record_repudiation(&mut self, slot: Slot, is_at_fault: bool, has_refused: bool) {
        let duration_slots = if is_at_fault { REPUDIATION_SLOTS } else { SHORT_REPUDIATION_SLOTS };
        (self.signing_end, self.has_refused) = (self.signing_end.max(slot + duration_slots), has_refused);
    }

    pub(super) fn record_offence(&mut self, slot: Slot) {
        self.offence_slot = Some(slot);
    }

    pub(super) fn record_relay_result(&mut self, has_relayed: bool) {
        self.relay_failure_rate += RELAY_FAILURE_GAIN * (f32::from(!has_relayed) - self.relay_failure_rate);
    }

    /// Records a plan with a backbone. `has_relayed` is `None` unless the peer was in it.
    pub(super) fn record_backbone_result(&mut self, has_relayed: Option<bool>) {
        // A node that is no longer drawn has no other way to recover.
        let rate = self.gateway_failure_rate * GATEWAY_FAILURE_DECAY;
        self.gateway_failure_rate = match has_relayed {
            Some(true) => rate - rate / 2.0,
            Some(false) => rate + GATEWAY_FAILURE_GAIN * (1.0 - rate),
            None => rate,
        };
    }

    /// Records a block with a backbone. `has_worked` is `None` unless the peer was one of its gateways.
    pub(super) fn record_gateway_result(&mut self, has_worked: Option<bool>) {
        let (target, gain) = match has_worked {
            Some(true) => (1.0, GATEWAY_TRUST_GAINS[0]),
            Some(false) => (0.0, GATEWAY_TRUST_GAINS[1]),
            None => (INITIAL_GATEWAY_TRUST, GATEWAY_TRUST_GAINS[2]),
        };
        self.gateway_trust += gain * (target - self.gateway_trust);
    }
}
