//! Collects the signatures of depots whose unsigned batches are in the polled block, and whose votes are missing (rule B3).
//!
//! Such a depot has often missed the proposal. It needs only a plan to sign the batch that it has sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme, Signature};

use crate::batch::{BatchSignature, Envelope, OfferedBatch, PairKey};
use crate::chain::Candidate;
use crate::statement::BatchScope;
use crate::wire::{ConfirmationRequest, Votes, get_hash_prefix};

#[derive(Default)]
pub struct Confirmer {
    block: Option<Arc<Candidate>>,
    /// The depots whose signatures have arrived since the last request.
    answered_depots: NodeSet,
    /// The verified signatures.
    signatures: BTreeMap<NodeIndex, Signature>,
}

impl Confirmer {
    /// Returns the request to `depots` for their batches in `block`.
    pub fn create_request(&mut self, block: &Arc<Candidate>, depots: NodeSet) -> ConfirmationRequest {
        (self.block, self.answered_depots) = (Some(block.clone()), NodeSet::new());
        ConfirmationRequest { parent: get_hash_prefix(&block.parent.block_hash()), depots, copy_count: 1 }
    }

    pub fn is_missing(&self, depot: NodeIndex) -> bool {
        !self.answered_depots.contains(depot)
    }

    /// Returns the batch of `depot` with the signature in `data`, which is not verified yet.
    pub fn add_chunk(&mut self, depot: NodeIndex, data: &[u8], key: &PairKey) -> Option<OfferedBatch> {
        let Candidate { parent, block, .. } = &**self.block.as_ref()?;
        let first_sequence = parent.get_next_sequence(depot);
        let signature = Envelope::open(data, true, key, first_sequence)?.signature?;
        let signature = Some(BatchSignature { signature, scope: BatchScope::Parent(parent.block_hash()) });
        let offer = OfferedBatch { batch: block.find_batch(depot)?.clone(), first_sequence, signature };
        self.answered_depots.insert(depot).then_some(offer)
    }

    /// Keeps the verified signature of `offer` if it confirms a batch of the block. Returns whether it does.
    pub fn add_offer(&mut self, offer: &OfferedBatch) -> bool {
        let signature = self.block.as_ref().zip(offer.signature).filter(|(candidate, signature)| {
            signature.scope == BatchScope::Parent(candidate.parent.block_hash())
                && offer.continues(&candidate.parent)
                && candidate.block.find_batch(offer.batch.depot) == Some(&offer.batch)
        });
        signature.map(|(_, signature)| self.signatures.insert(offer.batch.depot, signature.signature)).is_some()
    }

    pub fn get_confirmers(&self) -> NodeSet {
        self.signatures.keys().copied().collect()
    }

    /// Returns the sum of the signatures of the depots other than `voters`.
    pub fn sum_signatures(&self, voters: &NodeSet, scheme: &Scheme) -> Option<Votes> {
        let signers = Some(self.get_confirmers().difference(voters)).filter(|signers| !signers.is_empty())?;
        let signature = scheme.add(signers.iter().map(|depot| &self.signatures[&depot]))?;
        Some(Votes(Aggregate { signers, signature }))
    }
}
