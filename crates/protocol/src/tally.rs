//! Sums the votes on one statement (rules A1 and A2).

use std::collections::BTreeMap;

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme, Signature};
use slotledger_ledger::Ledger;

use crate::statement::{Phase, get_batch_message, get_statement_tag};
use crate::wire::SignedBatch;

/// Tokens grow over time, so the older ones add nothing. Several are kept because some may be invalid.
const MAX_UNVERIFIED_TOKENS: usize = 8;

/// Verifies signatures of the members of a ledger's current committee.
#[derive(Clone, Copy)]
pub struct Verifier<'a> {
    ledger: &'a Ledger,
    scheme: &'a Scheme,
}

impl<'a> Verifier<'a> {
    pub fn new(ledger: &'a Ledger, scheme: &'a Scheme) -> Self {
        Self { ledger, scheme }
    }

    pub fn verify_aggregate(&self, message: &[u8], aggregate: &Aggregate) -> bool {
        let committee = self.ledger.committee();
        aggregate.signers.is_subset(&committee.members())
            && self.scheme.verify_aggregate(committee.public_keys(), message, aggregate)
    }

    pub fn verify(&self, signer: NodeIndex, message: &[u8], signature: &Signature) -> bool {
        let committee = self.ledger.committee();
        committee.members().contains(signer)
            && self.scheme.verify(&committee.public_keys()[usize::from(signer)], message, signature)
    }

    /// Returns whether the batch is non-empty and signed as its depot's next entries.
    pub fn verify_batch(&self, signed: &SignedBatch) -> bool {
        let depot = signed.batch.depot;
        let get_message =
            || get_batch_message(&self.ledger.chain_id(), &signed.batch, self.ledger.get_next_sequence(depot));
        self.ledger.committee().members().contains(depot)
            && !signed.batch.entries.is_empty()
            && self.verify(depot, &get_message(), &signed.signature)
    }
}

/// The votes and tokens that a node heard for one statement. Nothing is verified until a sum is needed, so a node that
/// neither leads nor relays pays for only a few pairings per block.
#[derive(Clone, Debug)]
pub struct Tally {
    message: Vec<u8>,
    tag: u8,
    /// A sum with all these signers is preferred to a larger one without them.
    required_signers: NodeSet,
    votes: BTreeMap<NodeIndex, Signature>,
    unverified_tokens: Vec<(NodeIndex, Aggregate)>,
    verified: Option<Aggregate>,
}

impl Tally {
    pub fn new(message: Vec<u8>, phase: Phase, required_signers: NodeSet) -> Self {
        let tag = get_statement_tag(&message, phase);
        Self { message, tag, required_signers, votes: BTreeMap::new(), unverified_tokens: Vec::new(), verified: None }
    }

    pub fn message(&self) -> &[u8] {
        &self.message
    }

    pub fn tag(&self) -> u8 {
        self.tag
    }

    pub fn get_vote(&self, voter: NodeIndex) -> Option<Signature> {
        self.votes.get(&voter).copied()
    }

    pub fn add_vote(&mut self, voter: NodeIndex, signature: Signature) {
        self.votes.entry(voter).or_insert(signature);
    }

    pub fn add_token(&mut self, sender: NodeIndex, aggregate: Aggregate) {
        self.unverified_tokens.retain(|(other, _)| *other != sender);
        if self.unverified_tokens.len() == MAX_UNVERIFIED_TOKENS {
            self.unverified_tokens.remove(0);
        }
        self.unverified_tokens.push((sender, aggregate));
    }

    /// Returns the nodes that seem to have voted.
    pub fn get_claimed_voters(&self) -> NodeSet {
        let aggregates = self.unverified_tokens.iter().map(|(_, token)| token).chain(&self.verified);
        aggregates.fold(self.votes.keys().copied().collect(), |voters: NodeSet, token| voters.union(&token.signers))
    }

    /// Returns the best valid sum, and adds to `offenders` the senders of invalid votes and tokens. The votes and tokens
    /// of `ignored` nodes are not used.
    pub fn build_aggregate(
        &mut self,
        verifier: Verifier,
        ignored: &NodeSet,
        offenders: &mut NodeSet,
    ) -> Option<Aggregate> {
        self.unverified_tokens.retain(|(sender, _)| !ignored.contains(*sender));
        let voters = self.votes.keys().copied().collect::<NodeSet>().difference(ignored);
        self.adopt_best_token(verifier, &voters, offenders);
        let counted = self.verified.map_or_else(NodeSet::new, |aggregate| aggregate.signers);
        let new_voters: Vec<_> = voters.difference(&counted).iter().collect();
        self.add_valid_votes(verifier, &new_voters, offenders);
        self.verified
    }

    fn adopt_best_token(&mut self, verifier: Verifier, voters: &NodeSet, offenders: &mut NodeSet) {
        let required_signers = self.required_signers;
        let get_score = |aggregate: &Aggregate| {
            let signers = aggregate.signers.union(voters);
            (signers.intersection(&required_signers).len(), signers.len(), aggregate.signers.len())
        };
        let mut tokens = std::mem::take(&mut self.unverified_tokens);
        tokens.sort_by_key(|(_, token)| get_score(token));
        for (sender, token) in tokens.into_iter().rev() {
            if self.verified.is_some_and(|verified| get_score(&verified) >= get_score(&token)) {
                return;
            }
            if verifier.verify_aggregate(&self.message, &token) {
                self.verified = Some(token);
                return;
            }
            offenders.insert(sender);
        }
    }

    /// Adds the votes of `voters` with one verification, and bisects if that fails.
    fn add_valid_votes(&mut self, verifier: Verifier, voters: &[NodeIndex], offenders: &mut NodeSet) {
        if voters.is_empty() {
            return;
        }
        let signatures =
            voters.iter().map(|voter| &self.votes[voter]).chain(self.verified.iter().map(|sum| &sum.signature));
        let signers = voters.iter().copied().chain(self.verified.iter().flat_map(|sum| sum.signers.iter())).collect();
        let sum = verifier.scheme.add(signatures).map(|signature| Aggregate { signers, signature });
        if sum.is_some_and(|sum| verifier.verify_aggregate(&self.message, &sum)) {
            self.verified = sum;
        } else if let [voter] = voters {
            self.votes.remove(voter);
            offenders.insert(*voter);
        } else {
            let (first_half, second_half) = voters.split_at(voters.len() / 2);
            self.add_valid_votes(verifier, first_half, offenders);
            self.add_valid_votes(verifier, second_half, offenders);
        }
    }
}
