//! Keeps a node from taking part in a history that an earlier committee has forged (rule R7).

use std::iter;

use slotledger_core_api::{BlockStore, TrustedCommittee};
use slotledger_crypto::Digest;
use slotledger_ledger::{CommitProof, Committee, Ledger};

/// How far a node's history has reached its [`TrustedCommittee`].
pub struct CommitteeTrust {
    /// The hash of the committee that the history still lacks.
    awaited_hash: Option<Digest>,
    /// Whether the link layer uses the trusted committee in place of the ledger's.
    pub is_installed: bool,
}

impl CommitteeTrust {
    /// Searches the stored history up to `ledger` for `trusted`. An operator who gives up blocks deletes that committee.
    pub fn new(trusted: Option<&TrustedCommittee>, ledger: &Ledger, store: &dyn BlockStore) -> Self {
        let awaited_hash = trusted.map(|trusted| trusted.history_hash);
        let mut trust = Self { awaited_hash, is_installed: false };
        trust.record_committee(ledger.committee());
        let get_next_proof = |height| store.get_committee_change(height).map(|change| change.proof);
        if trust.is_reached_by(iter::successors(get_next_proof(0), |proof| get_next_proof(proof.header.height))) {
            trust.awaited_hash = None;
        }
        trust
    }

    /// Returns whether the history lacks the trusted committee.
    pub fn is_awaited(&self) -> bool {
        self.awaited_hash.is_some()
    }

    /// Returns whether the history has had the trusted committee, or that has signed one of the verified `proofs`.
    pub fn is_reached_by(&self, mut proofs: impl Iterator<Item = CommitProof>) -> bool {
        self.awaited_hash.is_none_or(|hash| proofs.any(|proof| proof.parent.next_committee_hash == hash))
    }

    /// Records that the node's verified history has `committee`.
    pub fn record_committee(&mut self, committee: &Committee) {
        self.awaited_hash.take_if(|hash| *hash == committee.hash());
    }
}
