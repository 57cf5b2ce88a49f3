//! Collects and passes on the members' signatures on "I have no later block" during a stall (rule R6).
//!
//! Any member can forge a heartbeat, and many pairs of depots have no link. All members sign the same message, so one
//! frame carries the sum of many signatures, over any number of hops.

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_ledger::Ledger;

use crate::signer::Signer;
use crate::statement::get_last_block_message;
use crate::wire::HeightProof;

/// Bounds the time that the core spends on one frame.
const MAX_TERM_COUNT: usize = 32;

/// The signatures on one height.
#[derive(Default)]
pub struct HeightProofs {
    height: u64,
    own_signature: Option<Signature>,
    /// Verified sums, the smallest first. Each had a new signer, so there is at most one per member.
    aggregates: Vec<Aggregate>,
    signers: NodeSet,
    /// The latest requested member that `signers` has.
    requested_member: Option<NodeIndex>,
}

impl HeightProofs {
    /// Discards the signatures on any other height than `height`.
    pub fn set_height(&mut self, height: u64) {
        if self.height != height {
            *self = Self { height, ..Self::default() };
        }
    }

    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the members whose signatures this node has received.
    pub fn signers(&self) -> NodeSet {
        self.signers
    }

    pub fn record_request(&mut self, member: NodeIndex) {
        if self.signers.contains(member) {
            self.requested_member = Some(member);
        }
    }

    /// Stores a verified sum of signatures on `height`.
    pub fn add_aggregate(&mut self, height: u64, aggregate: Aggregate) {
        if height == self.height && !aggregate.signers.is_subset(&self.signers) {
            self.signers = self.signers.union(&aggregate.signers);
            let index = self.aggregates.partition_point(|known| known.signers.len() < aggregate.signers.len());
            self.aggregates.insert(index, aggregate);
        }
    }

    /// Returns a request for one missing member, and a sum that answers the latest request. Until a peer has repeated
    /// the own signature, half of the sums are that signature alone, which fits into any other.
    pub fn build_proof(&mut self, ledger: &Ledger, signer: &Signer, rng: &mut impl Rng) -> Option<HeightProof> {
        let missing_members = ledger.committee().members().difference(&self.signers);
        let requested_member = missing_members.iter().choose(rng).unwrap_or(signer.index);
        let sign_height = || signer.sign(&get_last_block_message(&ledger.chain_id(), self.height));
        let signature = *self.own_signature.get_or_insert_with(sign_height);
        let own_aggregate = Aggregate { signers: NodeSet::from_iter([signer.index]), signature };
        let answer = (self.requested_member.take())
            .and_then(|member| self.aggregates.iter().find(|aggregate| aggregate.signers.contains(member)));
        let is_alone = !self.signers.contains(signer.index) && rng.random_bool(0.5);
        let others = answer.into_iter().chain(&self.aggregates).filter(|_| !is_alone);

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
