//! Shows that this node has accepted an offline entry, to a later disk of the node that knows nothing of it.

use slotledger_crypto::{Digest, SecretKey};
use slotledger_http_api::{EntryReply, EntryStatus};
use slotledger_ledger::EntryRequest;

const PROOF_BYTES: usize = 12;

/// It is derived from the node's key, so it outlives the data directory.
pub(crate) struct OfflineProofKey([u8; 32]);

impl OfflineProofKey {
    pub fn new(secret_key: &SecretKey, chain_id: Digest) -> Self {
        Self(blake3::derive_key("slotledger offline proof", &[&secret_key.to_bytes()[..], &chain_id].concat()))
    }

    /// Adds the proof to the entry of `reply` if a device must keep that.
    pub(super) fn add_proof(&self, reply: &mut EntryReply) {
        if reply.entry.offline_tag.is_some() && reply.status == EntryStatus::Pending {
            reply.entry.offline_proof = Some(self.create_proof(&reply.entry));
        }
    }

    /// Removes the proof from `request`, and returns whether it is the right one.
    pub(super) fn take_proof(&self, request: &mut EntryRequest) -> bool {
        // The comparison of two hashes takes constant time.
        let proof_hash = request.offline_proof.take().map(|proof| blake3::hash(proof.as_bytes()));
        proof_hash.is_some_and(|hash| hash == blake3::hash(self.create_proof(request).as_bytes()))
    }

    /// It leaves out the answers, which a resend may change.
    fn create_proof(&self, request: &EntryRequest) -> String {
        let content = serde_json::to_vec(&request.to_content()).expect("a request is serializable");
        hex::encode(&blake3::keyed_hash(&self.0, &content).as_bytes()[..PROOF_BYTES])
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn proof_holds_only_for_its_entry_and_its_key() {
        let [key, other_key] = [1, 2].map(|seed| OfflineProofKey::new(&SecretKey::from_seed(&[seed; 32]), [0; 32]));
        let entry = json!({"kind": "reverse", "target_sequence": 7, "is_offline": true, "offline_tag": "1-9-0-17"});
        let mut entry: EntryRequest = serde_json::from_value(entry).unwrap();
        assert!(!key.take_proof(&mut entry));
        entry.offline_proof = Some(key.create_proof(&entry));
        assert!(key.take_proof(&mut EntryRequest { is_counted: Some(true), ..entry.clone() }));
        assert!(!key.take_proof(&mut EntryRequest { target_sequence: Some(6), ..entry.clone() }));
        assert!(!other_key.take_proof(&mut entry));
    }
}
