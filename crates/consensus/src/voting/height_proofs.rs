//! Collects and passes on the members' signatures on "I have no later block" during a stall (rule R6).
//!
//! Any member can forge a heartbeat, and many pairs of depots have no link. All members sign the same message, so one
//! frame carries the sum of many signatures, over any number of hops.

use std::collections::VecDeque;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_ledger::Ledger;

use crate::signer::Signer;
use crate::statement::get_last_block_message;
use crate::wire::{ChallengeId, HeightProof};

/// Bounds the time that the core spends on one frame.
const MAX_TERM_COUNT: usize = 32;
/// Remote members learn late of a new challenge, and may follow another leader. So a node signs this many.
const MAX_COLLECTION_COUNT: usize = 4;

/// What the members sign.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HeightStatement {
    pub height: u64,
    pub challenge_id: ChallengeId,
}

/// The signatures under one challenge.
#[derive(Default)]
struct Collection {
    challenge_id: ChallengeId,
    own_signature: Option<Signature>,
    /// Verified sums, the smallest first. Each had a new signer, so there is at most one per member.
    aggregates: Vec<Aggregate>,
    /// The sum with the latest new signer, which the peers are the likeliest to lack.
    latest_aggregate: Option<Aggregate>,
    signers: NodeSet,
}

/// The signatures on one height.
#[derive(Default)]
pub struct HeightProofs {
    height: u64,
    /// That of the current challenge is the first.
    collections: VecDeque<Collection>,
    /// The signers under any challenge with this node's nonce.
    fresh_signers: NodeSet,
    /// The members that peers have requested since this node's last proof.
    requested_members: NodeSet,
}

impl HeightProofs {
    /// Discards the signatures on any other height, and makes the challenge with `challenge_id` the current one.
    pub fn set_statement(&mut self, height: u64, challenge_id: Option<ChallengeId>) {
        if self.height != height {
            *self = Self { height, ..Self::default() };
        }
        let Some(challenge_id) = challenge_id else { return };
        let index = self.add_challenge(challenge_id);
        self.collections.make_contiguous()[..=index].rotate_right(1);
    }

    /// Collects the signatures under the challenge with `challenge_id` too. Returns the index of their collection.
    pub fn add_challenge(&mut self, challenge_id: ChallengeId) -> usize {
        if let Some(index) = self.collections.iter().position(|collection| collection.challenge_id == challenge_id) {
            return index;
        }
        if self.collections.len() >= MAX_COLLECTION_COUNT {
            // A liar's challenges, which few sign, must not displace the true ones.
            let empty_index = (1..MAX_COLLECTION_COUNT).rfind(|&index| self.collections[index].signers.len() < 2);
            self.collections.remove(empty_index.unwrap_or(MAX_COLLECTION_COUNT - 1));
        }
        let index = self.collections.len().min(1);
        self.collections.insert(index, Collection { challenge_id, ..Collection::default() });
        index
    }

    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the members whose signatures under the current challenge this node has received.
    pub fn get_signers(&self) -> NodeSet {
        self.collections.front().map_or(NodeSet::new(), |collection| collection.signers)
    }

    /// Returns the members that have signed since this node's boot that they have no block after `height`.
    pub fn get_fresh_signers(&self, height: u64) -> NodeSet {
        if self.height == height { self.fresh_signers } else { NodeSet::new() }
    }

    /// Returns the challenges under which this node lacks the signature of one of `signers`.
    pub fn list_incomplete_challenges(&self, signers: NodeSet) -> Vec<ChallengeId> {
        let collections = self.collections.iter().filter(|collection| !signers.is_subset(&collection.signers));
        collections.map(|collection| collection.challenge_id).collect()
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
        let collection = self.collections.iter_mut().find(|known| known.challenge_id == statement.challenge_id);
        if let Some(collection) = collection.filter(|collection| !aggregate.signers.is_subset(&collection.signers)) {
            collection.signers = collection.signers.union(&aggregate.signers);
            let index = collection.aggregates.partition_point(|known| known.signers.len() < aggregate.signers.len());
            collection.aggregates.insert(index, aggregate);
            collection.latest_aggregate = Some(aggregate);
        }
    }

    /// Returns a request for one missing member, and a sum that answers recent requests. Until a peer has repeated the own
    /// signature, and on request, half of the sums are that signature alone, which fits into any other.
    pub fn build_proof(&mut self, ledger: &Ledger, signer: &Signer, rng: &mut impl Rng) -> Option<HeightProof> {
        let current_signers = self.collections.front()?.signers;
        // Some requests serve the neighbors, which may need a signer that this node has under another challenge.
        let known_members = if rng.random_bool(0.8) { self.fresh_signers } else { NodeSet::new() };
        let missing_members = ledger.committee().members().difference(&current_signers.union(&known_members));
        let requested_member = missing_members.iter().choose(rng).unwrap_or(signer.index);

        let requested_members = std::mem::take(&mut self.requested_members);
        let unanswered_members = requested_members.difference(&current_signers);
        let is_useful = |collection: &Collection| {
            !collection.signers.intersection(&unanswered_members).is_empty()
                || collection.signers.len() > 1 && !collection.signers.contains(signer.index)
        };
        let index = (1..self.collections.len()).filter(|&index| is_useful(&self.collections[index])).choose(rng);
        let index = index.filter(|_| current_signers.contains(signer.index) && rng.random_bool(0.6));
        let collection = &mut self.collections[index.unwrap_or(0)];
        let is_own_due = requested_members.contains(signer.index) || !collection.signers.contains(signer.index);
        let is_alone = is_own_due && rng.random_bool(0.5);

        let sign_height =
            || signer.sign(&get_last_block_message(&ledger.chain_id(), self.height, &collection.challenge_id));
        let signature = *collection.own_signature.get_or_insert_with(sign_height);
        let own_aggregate = Aggregate { signers: NodeSet::from_iter([signer.index]), signature };
        let mut answered_members = Vec::from_iter(requested_members.iter());
        answered_members.shuffle(rng);
        // Overlapping sums cannot be added, so the member that is in the fewest sums is answered first.
        answered_members.sort_by_cached_key(|&member| {
            collection.aggregates.iter().filter(|aggregate| aggregate.signers.contains(member)).count()
        });
        let answers = (answered_members.into_iter())
            .filter_map(|member| collection.aggregates.iter().find(|aggregate| aggregate.signers.contains(member)));
        let latest_aggregate = collection.latest_aggregate.as_ref().filter(|_| rng.random());
        let others = answers.chain(latest_aggregate).chain(&collection.aggregates).filter(|_| !is_alone);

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
