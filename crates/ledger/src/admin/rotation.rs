//! Link key rotations.
//!
//! The proposer's computer writes the envelopes, and neither officers nor the ledger can read them. So the ephemeral key
//! derives from the link key, and a recipient seals the key that it has opened again. Either every recipient obtains the
//! same rotation, or none does.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, LinkKey, LinkKeyEnvelope, PublicKey, SecretKey, open_link_key, seal_link_key};

use super::AdminError;
use crate::{Committee, binary::encode_value};

/// The first rule version whose rotations the recipients verify.
const VERIFIABLE_RULE_VERSION: u32 = 5;
/// Replaces the start of the `recipients_hash` of a rotation that its recipients verify.
const VERIFIABLE_PREFIX: &[u8] = b"verified";
const RECIPIENTS_DOMAIN: &[u8] = b"slotledger/1/link key recipients";
const CIPHERTEXT_BYTES: usize = 16;

/// A new link key, encrypted to each member and joining depot of a committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkKeyRotation {
    /// The hash of the members' keys, so that a rotation for an outdated committee is rejected.
    #[serde(with = "crate::compact")]
    recipients_hash: Digest,
    #[serde(with = "crate::compact")]
    ephemeral_key: PublicKey,
    /// One ciphertext for each of them, in ascending order of depot.
    #[serde(with = "crate::compact")]
    ciphertexts: Vec<u8>,
}

/// The envelopes of a rotation do not all hold one key.
#[derive(Debug, thiserror::Error)]
#[error("the envelopes of the link key are false, so its file was altered; write it again on another computer")]
pub struct FalseEnvelopes {
    /// The key that every recipient uses instead. It is no secret from whoever has the rotation's bytes.
    pub substitute_key: LinkKey,
}

impl LinkKeyRotation {
    /// Encrypts `link_key`, which must be new and random, to `committee` of a ledger with `rule_version`.
    pub fn seal(link_key: &LinkKey, committee: &Committee, rule_version: u32) -> Self {
        let ephemeral_key = SecretKey::from_seed(&blake3::derive_key("slotledger 5 ephemeral key", &link_key.0));
        Self {
            recipients_hash: hash_recipients(committee, rule_version >= VERIFIABLE_RULE_VERSION),
            ephemeral_key: ephemeral_key.public_key(),
            ciphertexts: iter_member_keys(committee)
                .flat_map(|key| seal_link_key(link_key, &ephemeral_key, key).ciphertext)
                .collect(),
        }
    }

    /// Returns the link key, or `None` if `secret_key` is that of no recipient in `committee`. It needs one scalar
    /// multiplication for each recipient.
    pub fn open(&self, committee: &Committee, secret_key: &SecretKey) -> Option<Result<LinkKey, FalseEnvelopes>> {
        let public_key = secret_key.public_key();
        let member_rank = iter_member_keys(committee).position(|key| *key == public_key)?;
        let link_key = open_link_key(&self.get_envelope(member_rank)?, secret_key);
        if self.is_verifiable() && *self != Self::seal(&link_key, committee, VERIFIABLE_RULE_VERSION) {
            let digest = blake3::derive_key("slotledger 5 substitute link key", &encode_value(self));
            let substitute_key = LinkKey(*digest.first_chunk().expect("a hash has 32 bytes"));
            return Some(Err(FalseEnvelopes { substitute_key }));
        }
        Some(Ok(link_key))
    }

    /// Returns the envelope of the member with `member_rank` members below it.
    pub(crate) fn get_envelope(&self, member_rank: usize) -> Option<LinkKeyEnvelope> {
        let ciphertext = *self.ciphertexts.as_chunks::<CIPHERTEXT_BYTES>().0.get(member_rank)?;
        Some(LinkKeyEnvelope { ephemeral_key: self.ephemeral_key, ciphertext })
    }

    /// Fails if officers may not authorize the rotation under `rule_version`. One that they have scheduled still applies.
    pub(crate) fn check_verifiable(&self, rule_version: u32) -> Result<(), AdminError> {
        (self.is_verifiable() || rule_version < VERIFIABLE_RULE_VERSION).then_some(()).ok_or_else(|| {
            AdminError::Invalid("the link key was sealed for an earlier rule version; propose it again".to_owned())
        })
    }

    pub(crate) fn validate(&self, committee: &Committee, rule_version: u32) -> Result<(), AdminError> {
        let is_verifiable = self.is_verifiable() && rule_version >= VERIFIABLE_RULE_VERSION;
        if self.recipients_hash != hash_recipients(committee, is_verifiable)
            || self.ciphertexts.len() != committee.get_link_depots().len() * CIPHERTEXT_BYTES
        {
            return Err(AdminError::Invalid("the link key was not sealed to the resulting committee".to_owned()));
        }
        Ok(())
    }

    fn is_verifiable(&self) -> bool {
        self.recipients_hash.starts_with(VERIFIABLE_PREFIX)
    }
}

fn iter_member_keys(committee: &Committee) -> impl Iterator<Item = &PublicKey> {
    committee.get_link_depots().iter().map(|depot| &committee.public_keys()[usize::from(depot)])
}

fn hash_recipients(committee: &Committee, is_verifiable: bool) -> Digest {
    let mut input = RECIPIENTS_DOMAIN.to_vec();
    input.extend(iter_member_keys(committee).flat_map(PublicKey::to_bytes));
    let mut digest: Digest = blake3::hash(&input).into();
    if is_verifiable {
        digest[..VERIFIABLE_PREFIX.len()].copy_from_slice(VERIFIABLE_PREFIX);
    }
    digest
}
