//! Officers and proofs of possession.

use std::collections::{BTreeMap, HashSet};

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Aggregate, NodeIndex, PublicKey, Scheme, SecretKey, Signature};

use super::AdminError;
use crate::fields::is_valid_text;

const MAX_OFFICER_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 80;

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
        name.is_empty() || is_valid_text(name, MAX_NAME_BYTES) && seen_names.insert(crate::unicode::to_lowercase(name))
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
