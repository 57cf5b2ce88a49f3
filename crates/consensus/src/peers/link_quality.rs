//! Whether one peer runs, and how well this node receives it (rules A3 and D2).

use slotledger_crypto::{NodeIndex, NodeSet};

use crate::timing::Slot;

/// A link below this quality needs relays.
pub const WEAK_LINK_QUALITY: f32 = 0.35;
/// A link below this quality delivers almost nothing.
pub const DEAD_LINK_QUALITY: f32 = 0.15;
/// The odds that a node is off, before the evidence of its windows, while nodes are known to fail.
pub const OUTAGE_ODDS: f32 = 0.15;
const INITIAL_LINK_QUALITY: f32 = 0.67;
const LINK_QUALITY_GAIN: f32 = 0.07;
/// With fewer samples, two of 150 links that lose 30% often look weak at the same time.
const MIN_WEAK_SAMPLE_COUNT: u8 = 24;
/// After this long without activity, a node has probably been off.
const ABSENCE_SLOTS: Slot = 200;
/// A node that runs with a lower probability is absent.
const MIN_PRESENCE: f32 = 0.07;
const MAX_SILENCE: f32 = 16.0;

/// A moving average of a boolean. The first samples weigh more, and the initial value counts as three of them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rate {
    pub value: f32,
    pub sample_count: u8,
}

impl Rate {
    pub fn add_sample(&mut self, sample: bool, gain: f32) {
        self.sample_count = self.sample_count.saturating_add(1);
        self.value += (f32::from(sample) - self.value) * gain.max(1.0 / (f32::from(self.sample_count) + 3.0));
    }
}

/// The link from one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkQuality {
    heard_slot: Option<Slot>,
    owner_slot: Option<Slot>,
    active_slot: Slot,
    silence: f32,
    reception_rate: Rate,
    is_fading: bool,
    weak_link_count: Option<u8>,
    relay: Option<NodeIndex>,
    report_relays: NodeSet,
}

impl LinkQuality {
    pub(super) fn new(slot: Slot) -> Self {
        let reception_rate = Rate { value: INITIAL_LINK_QUALITY, sample_count: 0 };
        Self { active_slot: slot, reception_rate, ..Self::default() }
    }

    /// Returns the last slot in which a frame of the peer was received.
    pub fn heard_slot(&self) -> Option<Slot> {
        self.heard_slot
    }

    /// Returns the last slot of its own in which it was heard.
    pub fn owner_slot(&self) -> Option<Slot> {
        self.owner_slot
    }

    /// Returns the last slot with evidence, from any sender, that the peer runs.
    pub fn active_slot(&self) -> Slot {
        self.active_slot
    }

    /// Returns the logarithm of the factor by which its unused windows since its last frame favour an outage over loss.
    pub fn silence(&self) -> f32 {
        self.silence
    }

    /// Returns the moving average of its scheduled frames that this node received.
    pub fn quality(&self) -> f32 {
        self.reception_rate.value
    }

    /// Returns whether the link is weak, and has too many samples for that to be the chance of the first few.
    pub fn is_surely_weak(&self) -> bool {
        let has_samples = self.reception_rate.sample_count >= MIN_WEAK_SAMPLE_COUNT;
        self.quality() < if has_samples { WEAK_LINK_QUALITY } else { DEAD_LINK_QUALITY + 0.05 }
    }

    /// Returns whether it has last said that its link from the leader fades.
    pub fn is_fading(&self) -> bool {
        self.is_fading
    }

    /// Returns the number of weak links that it claims.
    pub fn weak_link_count(&self) -> Option<u8> {
        self.weak_link_count
    }

    /// Returns the node that it last named as one that it receives well.
    pub fn relay(&self) -> Option<NodeIndex> {
        self.relay
    }

    /// Returns the relays that have passed on its reports since it began to lag. Links are about symmetric, so it may
    /// receive them.
    pub fn report_relays(&self) -> NodeSet {
        self.report_relays
    }

    /// Returns the probability that the peer runs, if the odds of an outage were `outage_odds` before its silence.
    pub fn estimate_presence(&self, outage_odds: f32) -> f32 {
        1.0 / (1.0 + outage_odds * self.silence.exp_m1())
    }

    /// Returns whether the peer is almost surely off.
    pub fn is_absent(&self) -> bool {
        self.estimate_presence(OUTAGE_ODDS) < MIN_PRESENCE
    }

    /// Records evidence that the peer runs.
    pub(super) fn record_activity(&mut self, slot: Slot) {
        self.clear_silence();
        self.active_slot = slot;
    }

    /// Records a frame of the peer. Those that were missing before an absence say nothing about its link.
    pub(super) fn record_frame(&mut self, slot: Slot) {
        if slot > self.active_slot + ABSENCE_SLOTS {
            self.reception_rate.value = self.quality().max(INITIAL_LINK_QUALITY);
        }
        self.record_activity(slot);
        self.heard_slot = Some(slot);
    }

    pub(super) fn record_owner_frame(&mut self, slot: Slot) {
        self.record_frame(slot);
        self.owner_slot = Some(slot);
    }

    /// Records that a certificate in `slot` has the peer's vote.
    pub(super) fn record_vote(&mut self, slot: Slot) {
        (self.active_slot, self.silence) = (slot, 0.0);
    }

    /// Records whether a frame that the peer had to send was received.
    pub(super) fn record_reception(&mut self, is_received: bool) {
        self.reception_rate.add_sample(is_received, LINK_QUALITY_GAIN);
    }

    /// Records unused windows, of which a running peer would have had none received with the probability `loss`.
    pub(super) fn add_silence(&mut self, loss: f32) {
        self.silence = (self.silence - loss.ln()).min(MAX_SILENCE);
    }

    pub(super) fn clear_silence(&mut self) {
        self.silence = 0.0;
    }

    pub(super) fn set_fading(&mut self, is_fading: bool) {
        self.is_fading = is_fading;
    }

    pub(super) fn set_weak_link_count(&mut self, weak_link_count: u8) {
        self.weak_link_count = Some(weak_link_count);
    }

    pub(super) fn set_relay(&mut self, relay: NodeIndex) {
        self.relay = Some(relay);
    }

    /// Takes `relay` from a summary, unless this node hears the peer well enough to know its own choice.
    pub(super) fn suggest_relay(&mut self, relay: NodeIndex) {
        self.relay = self.relay.filter(|_| self.quality() > WEAK_LINK_QUALITY).or(Some(relay));
    }

    pub(super) fn add_report_relay(&mut self, relay: NodeIndex) {
        self.report_relays.insert(relay);
    }

    pub(super) fn clear_report_relays(&mut self) {
        self.report_relays = NodeSet::new();
    }
}
