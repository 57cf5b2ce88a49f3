//! Officers, proofs of possession and link key rotations.

use std::collections::{BTreeMap, HashSet};

use serde::{Deserialize, Serialize};
use slotledger_crypto::{
    Aggregate, Digest, LinkKey, LinkKeyEnvelope, NodeIndex, PublicKey, Scheme, SecretKey, Signature, seal_link_key,
};

use super::AdminError;
use crate::{Committee, fields::is_valid_text};

const MAX_OFFICER_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 80;
const RECIPIENTS_DOMAIN: &[u8] = b"slotledger/1/link key recipients";
const CIPHERTEXT_BYTES: usize = 16;

/// A public key with its proof of possession: all that leaves a depot or an officer in a key ceremony.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenKey {
    /// The key.
    #[serde(with = "crate::compact")]
    pub public_key: PublicKey,
    /// The key's signature on itself.
    #[serde(with = "crate::compact")]
    pub proof_of_possession: Signature,
}

impl ProvenKey {
    /// Returns the public key and proof of `secret_key`.
    pub fn new(secret_key: &SecretKey) -> Self {
        Self { public_key: secret_key.public_key(), proof_of_possession: secret_key.prove_possession() }
    }

    /// Returns the public key if the proof is valid.
    pub fn verify(&self) -> Result<PublicKey, AdminError> {
        match self.public_key.verify_possession(&self.proof_of_possession) {
            true => Ok(self.public_key),
            false => Err(AdminError::Invalid(format!("the proof of possession of {:?} is invalid", self.public_key))),
        }
    }
}

/// Refuses `public_keys` that contain a key and its negation. `role` names their holders.
pub(crate) fn check_no_negation(public_keys: &[PublicKey], role: &str) -> Result<(), AdminError> {
    PublicKey::find_negation(public_keys).map_or(Ok(()), |index| {
        Err(AdminError::Invalid(format!("the public key of {role} {index} is the negation of another {role}'s")))
    })
}

/// Checks that `names` are at most one for each of `officers`, and that those which are not empty are distinct.
pub(crate) fn validate_officer_names(names: &[String], officers: &Officers) -> Result<(), AdminError> {
    let mut seen_names = HashSet::new();
    let is_valid = |name: &String| {
        name.is_empty() || is_valid_text(name, MAX_NAME_BYTES) && seen_names.insert(name.to_lowercase())
    };
    if names.len() > officers.public_keys.len() || !names.iter().all(is_valid) {
        return Err(AdminError::Invalid(format!(
            "the officers' names {names:?} must be distinct, one for each key, and of at most {MAX_NAME_BYTES} bytes"
        )));
    }
    Ok(())
}

/// The people who may authorize operations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Officers {
    /// The number of signatures that an operation needs; 0 only without officers.
    pub threshold: usize,
    /// The keys by officer index.
    pub public_keys: Vec<PublicKey>,
}

impl Officers {
    pub(crate) fn validate(&self) -> Result<(), AdminError> {
        let officer_count = self.public_keys.len();
        if officer_count > MAX_OFFICER_COUNT || self.public_keys.iter().collect::<HashSet<_>>().len() < officer_count {
            return Err(AdminError::Invalid(format!("officers must be at most {MAX_OFFICER_COUNT} distinct keys")));
        }
        if !(officer_count.min(1)..=officer_count).contains(&self.threshold) {
            return Err(AdminError::Invalid(format!(
                "threshold {} is invalid for {officer_count} officers",
                self.threshold
            )));
        }
        Ok(())
    }

    /// Returns the index of the officer with `public_key`.
    pub fn find_index(&self, public_key: &PublicKey) -> Result<NodeIndex, AdminError> {
        let index = self.public_keys.iter().position(|officer_key| officer_key == public_key);
        Ok(index.ok_or_else(|| AdminError::Invalid(format!("{public_key:?} is not an officer's key")))? as NodeIndex)
    }

    /// Checks `signatures` on `message` and sums them. A second signature of one officer is ignored.
    pub fn sum_signatures(
        &self,
        message: &[u8],
        signatures: &[(PublicKey, Signature)],
    ) -> Result<Aggregate, AdminError> {
        let mut signatures_by_officer = BTreeMap::new();
        for (public_key, signature) in signatures {
            signatures_by_officer.entry(self.find_index(public_key)?).or_insert(signature);
        }
        let scheme = Scheme::bls();
        // Without a sum, the all-zero placeholder lets verification name the cause.
        let signature = scheme.add(signatures_by_officer.values().copied()).unwrap_or(Signature([0; Signature::BYTES]));
        let aggregate = Aggregate { signers: signatures_by_officer.into_keys().collect(), signature };
        self.verify_aggregate(&scheme, message, &aggregate).map(|()| aggregate)
    }

    /// Checks that at least `threshold` officers signed `message`.
    pub fn verify_aggregate(&self, scheme: &Scheme, message: &[u8], aggregate: &Aggregate) -> Result<(), AdminError> {
        if self.public_keys.is_empty() {
            return Err(AdminError::NoOfficers);
        }
        if aggregate.signers.len() < self.threshold {
            return Err(AdminError::BelowThreshold {
                signer_count: aggregate.signers.len(),
                threshold: self.threshold,
            });
        }
        scheme.verify_aggregate(&self.public_keys, message, aggregate).then_some(()).ok_or(AdminError::InvalidSignature)
    }
}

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

impl LinkKeyRotation {
    /// Encrypts `link_key` to the members of `committee`. Both secrets must be new and random.
    pub fn seal(link_key: &LinkKey, ephemeral_key: &SecretKey, committee: &Committee) -> Self {
        Self {
            recipients_hash: hash_recipients(committee),
            ephemeral_key: ephemeral_key.public_key(),
            ciphertexts: iter_member_keys(committee)
                .flat_map(|key| seal_link_key(link_key, ephemeral_key, key).ciphertext)
                .collect(),
        }
    }

    /// Returns the envelope of the member with `member_rank` members below it.
    pub fn get_envelope(&self, member_rank: usize) -> Option<LinkKeyEnvelope> {
        let ciphertext = *self.ciphertexts.as_chunks::<CIPHERTEXT_BYTES>().0.get(member_rank)?;
        Some(LinkKeyEnvelope { ephemeral_key: self.ephemeral_key, ciphertext })
    }

    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), AdminError> {
        if self.recipients_hash != hash_recipients(committee)
            || self.ciphertexts.len() != committee.get_link_depots().len() * CIPHERTEXT_BYTES
        {
            return Err(AdminError::Invalid("the link key was not sealed to the resulting committee".to_owned()));
        }
        Ok(())
    }
}

fn iter_member_keys(committee: &Committee) -> impl Iterator<Item = &PublicKey> {
    committee.get_link_depots().iter().map(|depot| &committee.public_keys()[usize::from(depot)])
}

fn hash_recipients(committee: &Committee) -> Digest {
    let mut input = RECIPIENTS_DOMAIN.to_vec();
    input.extend(iter_member_keys(committee).flat_map(PublicKey::to_bytes));
    blake3::hash(&input).into()
}
