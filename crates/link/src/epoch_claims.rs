//! Which side of a rotation the senders of recent beacons are on (rule K8).

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::setting::Attestation;
use crate::time::{LocalTime, SECOND_US};

/// Longer than the interval between the beacons of a node that lacks the key, in a ring of 150.
const CLAIM_LIFETIME_US: i64 = 120 * SECOND_US;

#[derive(Default)]
pub struct EpochClaims {
    /// The attestation with the greatest epoch in a recent beacon, verified or not.
    latest_claim: Option<(Attestation, LocalTime)>,
    /// The epoch in each member's last verified beacon.
    member_epochs: BTreeMap<NodeIndex, (u32, LocalTime)>,
}

fn get_recent_value<T>(now: LocalTime, claim: Option<(T, LocalTime)>) -> Option<T> {
    claim.filter(|(_, time)| now - *time < CLAIM_LIFETIME_US).map(|(value, _)| value)
}

impl EpochClaims {
    pub fn record_claim(&mut self, now: LocalTime, claim: Attestation) {
        if self.get_latest_claim(now).is_none_or(|latest| claim.epoch >= latest.epoch) {
            self.latest_claim = Some((claim, now));
        }
    }

    pub fn record_member_epoch(&mut self, now: LocalTime, member: NodeIndex, epoch: u32) {
        self.member_epochs.insert(member, (epoch, now));
    }

    pub fn get_latest_claim(&self, now: LocalTime) -> Option<Attestation> {
        get_recent_value(now, self.latest_claim)
    }

    pub fn get_member_epoch(&self, now: LocalTime, member: NodeIndex) -> Option<u32> {
        get_recent_value(now, self.member_epochs.get(&member).copied())
    }
}
