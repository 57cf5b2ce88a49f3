//! Collects and passes on the members' signatures on "I have no later block" during a stall (rule R6).
//!
//! Any member can forge a heartbeat, and many pairs of depots have no link. All members sign the same message, so one
//! frame carries the sum of many signatures, over any number of hops.

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_ledger::Ledger;

use crate::signer::Signer;
use crate::statement::get_last_block_message;
use crate::wire::{ChallengeId, HeightProof};

/// Bounds the time that the core spends on one frame.
const MAX_TERM_COUNT: usize = 32;

/// What the members sign.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HeightStatement {
    pub height: u64,
    pub challenge_id: ChallengeId,
}

/// The signatures on one statement.
#[derive(Default)]
pub struct HeightProofs {
    height: u64,
    challenge_id: Option<ChallengeId>,
    /// The signers of `height` under any challenge with this node's nonce.
    fresh_signers: NodeSet,
    own_signature: Option<Signature>,
    /// Verified sums, the smallest first. Each had a new signer, so there is at most one per member.
    aggregates: Vec<Aggregate>,
    signers: NodeSet,
    /// The sum with the latest new signer, which the peers are the likeliest to lack.
    latest_aggregate: Option<Aggregate>,
    /// The members that peers have requested since this node's last proof.
    requested_members: NodeSet,
}

impl HeightProofs {
    /// Discards the signatures on any other statement.
    pub fn set_statement(&mut self, height: u64, challenge_id: Option<ChallengeId>) {
        if (self.height, self.challenge_id) != (height, challenge_id) {
            *self = Self { height, challenge_id, fresh_signers: self.get_fresh_signers(height), ..Self::default() };
        }
    }

    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the members whose signatures on the statement this node has received.
    pub fn signers(&self) -> NodeSet {
        self.signers
    }

    /// Returns the members that have signed since this node's boot that they have no block after `height`.
    pub fn get_fresh_signers(&self, height: u64) -> NodeSet {
        if self.height == height { self.fresh_signers } else { NodeSet::new() }
    }

    pub fn record_request(&mut self, member: NodeIndex) {
        self.requested_members.insert(member);
    }

    /// Stores a verified sum of signatures on `statement`, whose challenge `is_fresh` if it has this node's nonce.
    pub fn add_aggregate(&mut self, statement: HeightStatement, is_fresh: bool, aggregate: Aggregate) {
        if statement.height != self.height {
            return;
        }
        if is_fresh {
            self.fresh_signers = self.fresh_signers.union(&aggregate.signers);
        }
        if Some(statement.challenge_id) == self.challenge_id && !aggregate.signers.is_subset(&self.signers) {
            self.signers = self.signers.union(&aggregate.signers);
            let index = self.aggregates.partition_point(|known| known.signers.len() < aggregate.signers.len());
            self.aggregates.insert(index, aggregate);
            self.latest_aggregate = Some(aggregate);
        }
    }

    /// Returns a request for one missing member, and a sum that answers recent requests. Until a peer has repeated
    /// the own signature, and on request, half of the sums are that signature alone, which fits into any other.
    pub fn build_proof(&mut self, ledger: &Ledger, signer: &Signer, rng: &mut impl Rng) -> Option<HeightProof> {
        let (height, challenge_id) = (self.height, self.challenge_id?);
        let missing_members = ledger.committee().members().difference(&self.signers);
        // Some requests serve the neighbors, which may need a signer that this node has under another challenge.
        let known_members = if rng.random_bool(0.8) { self.fresh_signers } else { NodeSet::new() };
        let requested_member = missing_members.difference(&known_members).iter().choose(rng).unwrap_or(signer.index);
        let sign_height = || signer.sign(&get_last_block_message(&ledger.chain_id(), height, &challenge_id));
        let signature = *self.own_signature.get_or_insert_with(sign_height);
        let own_aggregate = Aggregate { signers: NodeSet::from_iter([signer.index]), signature };
        let is_own_requested = self.requested_members.contains(signer.index);
        let mut requested_members = Vec::from_iter(std::mem::take(&mut self.requested_members).iter());
        requested_members.shuffle(rng);
        let answers = (requested_members.into_iter())
            .filter_map(|member| self.aggregates.iter().find(|aggregate| aggregate.signers.contains(member)));
        let latest_aggregate = self.latest_aggregate.as_ref().filter(|_| rng.random());
        let is_alone = (is_own_requested || !self.signers.contains(signer.index)) && rng.random_bool(0.5);
        let others = answers.chain(latest_aggregate).chain(&self.aggregates).filter(|_| !is_alone);

        let (mut signers, mut signatures) = (NodeSet::new(), Vec::new());
        for aggregate in others.chain([&own_aggregate]) {
            if signatures.len() < MAX_TERM_COUNT && signers.intersection(&aggregate.signers).is_empty() {
                signers = signers.union(&aggregate.signers);
                signatures.push(&aggregate.signature);
            }
        }
        let aggregate = Aggregate { signers, signature: signer.scheme.add(signatures)? };
        Some(HeightProof { requested_member, aggregate })
    }
}
