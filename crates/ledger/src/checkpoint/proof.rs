//! Proves a header to a node that lacks the blocks before it, across changes of the committee.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex, PublicKey, Scheme};

use super::CheckpointError;
use crate::{Certificate, Committee, Header, Ledger};

/// Shows that a header is committed.
///
/// A certificate alone does not: some honest nodes may finalize a block that never commits, and they may be a quorum
/// of an earlier committee. The parent header names the committee whose quorum counts. An honest signer extends only
/// committed blocks, so one honest signature on `header` proves `parent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitProof {
    /// The header of the previous height.
    pub parent: Header,
    /// The header that is proven.
    pub header: Header,
    /// The finalize votes on `header`.
    pub certificate: Certificate,
}

/// A block after which other keys or weights count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitteeChange {
    /// The proof of the block, which the previous committee signed.
    pub proof: CommitProof,
    /// The depots that differ from the previous committee, in ascending order.
    depots: Vec<ChangedDepot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ChangedDepot {
    index: NodeIndex,
    /// Validating a key takes time, so it waits until the certificate is verified.
    public_key: Vec<u8>,
    weight: u16,
}

impl CommitteeChange {
    /// Describes the block of `proof`, which replaced `previous` with `next`.
    pub fn new(proof: CommitProof, previous: &Committee, next: &Committee) -> Self {
        let depots = (0..).zip(next.public_keys().iter().zip(next.weights())).filter_map(|(index, (key, &weight))| {
            let is_unchanged = previous.public_keys().get(usize::from(index)) == Some(key)
                && previous.weights()[usize::from(index)] == weight;
            (!is_unchanged).then(|| ChangedDepot { index, public_key: key.to_bytes().to_vec(), weight })
        });
        Self { proof, depots: depots.collect() }
    }

    /// Returns whether the key or the weight of `depot` differs from the previous committee.
    pub fn changes_depot(&self, depot: NodeIndex) -> bool {
        self.depots.iter().any(|changed| changed.index == depot)
    }

    /// Returns the committee that follows `previous`, if it is the one that the header names and is another one.
    pub fn derive_committee(&self, previous: &Committee) -> Result<Committee, CheckpointError> {
        let Header { height, next_committee_hash, .. } = self.proof.header;
        self.apply_depots(previous)
            .filter(|next| next.hash() == next_committee_hash && next != previous)
            .filter(|next| Self::new(self.proof, previous, next) == *self)
            .ok_or(CheckpointError::InvalidChange(height))
    }

    fn apply_depots(&self, previous: &Committee) -> Option<Committee> {
        let (mut public_keys, mut weights) = (previous.public_keys().to_vec(), previous.weights().to_vec());
        for depot in &self.depots {
            let (index, public_key) = (usize::from(depot.index), PublicKey::from_bytes(&depot.public_key).ok()?);
            if index == public_keys.len() {
                public_keys.push(public_key);
                weights.push(depot.weight);
            } else {
                (*public_keys.get_mut(index)?, *weights.get_mut(index)?) = (public_key, depot.weight);
            }
        }
        Committee::new(public_keys, weights).ok()
    }
}

/// The verified changes of the committee after a trusted ledger's height.
#[derive(Clone, Debug)]
pub struct CommitteeChain {
    chain_id: Digest,
    height: u64,
    committee: Committee,
    changes: Vec<CommitteeChange>,
}

impl CommitteeChain {
    /// Starts from the committee of `ledger`.
    pub fn new(ledger: &Ledger) -> Self {
        let (chain_id, committee) = (ledger.chain_id(), ledger.committee().clone());
        Self { chain_id, height: ledger.height(), committee, changes: Vec::new() }
    }

    /// Returns the height of the last change, or else of the trusted ledger.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the committee after the last change.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// Returns the changes by ascending height.
    pub fn changes(&self) -> &[CommitteeChange] {
        &self.changes
    }

    /// Verifies `change` as the next one, and adds it.
    pub fn append_change(&mut self, scheme: &Scheme, change: CommitteeChange) -> Result<(), CheckpointError> {
        self.verify_proof(scheme, &change.proof)?;
        (self.committee, self.height) = (change.derive_committee(&self.committee)?, change.proof.header.height);
        self.changes.push(change);
        Ok(())
    }

    /// Checks that the chain's last committee committed the header of `proof`.
    pub fn verify_proof(&self, scheme: &Scheme, proof: &CommitProof) -> Result<(), CheckpointError> {
        let CommitProof { parent, header, certificate } = proof;
        let (height, chain_id) = (header.height, &self.chain_id);
        if height <= self.height {
            return Err(CheckpointError::StaleProof { height, trusted_height: self.height });
        }
        // The hash of height 0 does not cover its header, but then the trusted committee is that of the genesis.
        if (parent.height, parent.compute_block_hash(chain_id), parent.next_committee_hash)
            != (height - 1, header.parent_hash, self.committee.hash())
        {
            return Err(CheckpointError::UnknownSigners(height));
        }
        let block_hash = header.compute_block_hash(chain_id);
        Ok(certificate.verify(scheme, &self.committee, chain_id, height, &block_hash, &header.state_root)?)
    }
}
