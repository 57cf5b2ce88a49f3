//! This node's identity.

use slotledger_crypto::{NodeIndex, PublicKey, Scheme, SecretKey, Signature};
use slotledger_ledger::Committee;

use crate::batch::{PAIR_KEY_DOMAIN, PairKey};

/// This node's index and key. Background jobs share it.
pub struct Signer {
    pub index: NodeIndex,
    pub scheme: Scheme,
    secret_key: SecretKey,
    public_key: PublicKey,
}

impl Signer {
    pub fn new(index: NodeIndex, secret_key: SecretKey, scheme: Scheme) -> Self {
        Self { index, scheme, public_key: secret_key.public_key(), secret_key }
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        self.scheme.sign(&self.secret_key, message)
    }

    /// Returns the key that this node shares with the holder of `public_key`.
    pub fn derive_pair_key(&self, public_key: &PublicKey) -> PairKey {
        self.secret_key.derive_shared_secret(public_key, PAIR_KEY_DOMAIN)
    }

    /// Returns whether `committee` has this node with its key.
    pub fn is_member_of(&self, committee: &Committee) -> bool {
        committee.members().contains(self.index) && self.has_key_in(committee)
    }

    pub fn has_key_in(&self, committee: &Committee) -> bool {
        committee.public_keys().get(usize::from(self.index)) == Some(&self.public_key)
    }
}
