//! Signs and verifies beacons as background jobs.

use std::collections::VecDeque;

use slotledger_core_api::{Job, JobResult};
use slotledger_crypto::{Digest, PublicKey, Scheme, SecretKey, Signature};

use crate::clock::Sample;
use crate::control_frame::{Beacon, BeaconFrame};
use crate::setting::Setting;
use crate::time::{LocalTime, SLOT_US};

/// Beacons are verified at most once in this time on average, in bursts of `VERIFICATION_BURST_COUNT`.
const VERIFICATION_INTERVAL_US: i64 = 50_000;
const VERIFICATION_BURST_COUNT: i64 = 20;
/// More than the own slots for which signatures are requested ahead.
const MAX_PREPARED_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct ReceivedBeacon {
    pub frame: BeaconFrame,
    pub start: LocalTime,
    pub used_setting: Setting,
}

impl ReceivedBeacon {
    pub fn to_sample(self) -> Sample {
        Sample { sender: self.frame.beacon.sender, slot: self.frame.beacon.slot, local_us: self.start.0 }
    }
}

pub enum JobOutcome {
    Signed(Beacon, Signature),
    /// `signer` is `None` if the signature is invalid.
    Verified {
        received: ReceivedBeacon,
        signer: Option<Box<PublicKey>>,
    },
}

pub struct BeaconSignatures {
    chain_id: Digest,
    scheme: Scheme,
    secret_key: SecretKey,
    jobs: VecDeque<Job>,
    /// Latest first.
    prepared: VecDeque<(Beacon, Signature)>,
    /// When the verification budget is full again.
    budget_refill_time: LocalTime,
}

impl BeaconSignatures {
    pub fn new(chain_id: Digest, scheme: Scheme, secret_key: SecretKey, now: LocalTime) -> Self {
        Self { chain_id, scheme, secret_key, jobs: VecDeque::new(), prepared: VecDeque::new(), budget_refill_time: now }
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.pop_front()
    }

    pub fn request_signature(&mut self, beacon: Beacon, deadline: LocalTime) {
        let (scheme, secret_key, message) =
            (self.scheme.clone(), self.secret_key.clone(), beacon.get_message(&self.chain_id));
        self.push_job(deadline, move || JobOutcome::Signed(beacon, scheme.sign(&secret_key, &message)));
    }

    pub fn store_signature(&mut self, beacon: Beacon, signature: Signature) {
        self.prepared.truncate(MAX_PREPARED_COUNT - 1);
        self.prepared.push_front((beacon, signature));
    }

    pub fn find_signature(&self, beacon: &Beacon) -> Option<Signature> {
        self.prepared.iter().find(|(signed, _)| signed == beacon).map(|(_, signature)| *signature)
    }

    pub fn sign_inline(&self, beacon: &Beacon) -> Signature {
        self.scheme.sign(&self.secret_key, &beacon.get_message(&self.chain_id))
    }

    /// Drops the beacon if the verification budget is exhausted.
    pub fn request_verification(&mut self, now: LocalTime, received: ReceivedBeacon, public_key: PublicKey) {
        let refill_time = self.budget_refill_time.max(now) + VERIFICATION_INTERVAL_US;
        if refill_time - now > VERIFICATION_BURST_COUNT * VERIFICATION_INTERVAL_US {
            return;
        }
        self.budget_refill_time = refill_time;
        let (scheme, message) = (self.scheme.clone(), received.frame.beacon.get_message(&self.chain_id));
        self.push_job(now + SLOT_US, move || JobOutcome::Verified {
            received,
            signer: scheme.verify(&public_key, &message, &received.frame.signature).then(|| Box::new(public_key)),
        });
    }

    fn push_job(&mut self, deadline: LocalTime, work: impl FnOnce() -> JobOutcome + Send + 'static) {
        self.jobs.push_back(Job { deadline_us: deadline.0, work: Box::new(move || Box::new(work()) as JobResult) });
    }
}
