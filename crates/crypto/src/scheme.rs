//! Signing, aggregation and cached verification.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};

use crate::curve::{self, SIGNATURE_DOMAIN};
use crate::meter::{self, charge_cost};
use crate::{Digest, NodeSet, PublicKey, SecretKey, Signature};

/// The cache is cleared when it reaches this many results, which bounds its memory to about 300 kB.
const MAX_CACHED_RESULTS: usize = 4096;

/// The sum of the signatures of `signers` on one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    /// The nodes whose signatures are in the sum, each exactly once.
    pub signers: NodeSet,
    /// The sum.
    pub signature: Signature,
}

/// A signature scheme. Clones share one cache of verification results.
#[derive(Clone, Debug)]
pub struct Scheme {
    is_stand_in: bool,
    cache: Arc<Mutex<HashMap<Digest, bool>>>,
}

impl Scheme {
    /// Returns BLS signatures over this build's curve, [`CURVE_NAME`](crate::CURVE_NAME).
    pub fn bls() -> Self {
        Self { is_stand_in: false, cache: Arc::default() }
    }

    /// Returns a fast, forgeable scheme for large simulated fault searches. It still rejects a signature with the
    /// wrong message or signers.
    pub fn stand_in() -> Self {
        Self { is_stand_in: true, cache: Arc::default() }
    }

    /// Signs `message`.
    pub fn sign(&self, secret_key: &SecretKey, message: &[u8]) -> Signature {
        charge_cost(meter::SIGN_COST);
        if self.is_stand_in {
            return stand_in::sign(&[(&secret_key.public_key(), message)]);
        }
        curve::sign_message(&secret_key.scalar, message, SIGNATURE_DOMAIN)
    }

    /// Returns the sum of `signatures`, or `None` if there is none or one is not a curve point.
    /// Verification checks that the sum is in the subgroup.
    pub fn add<'a>(&self, signatures: impl IntoIterator<Item = &'a Signature>) -> Option<Signature> {
        let signatures = signatures.into_iter().inspect(|_| charge_cost(meter::ADD_COST));
        if self.is_stand_in {
            return signatures.copied().reduce(stand_in::add);
        }
        curve::add_signatures(signatures)
    }

    /// Returns whether `signature` is `public_key`'s signature on `message`.
    pub fn verify(&self, public_key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        self.verify_sum(&[(public_key, message)], signature)
    }

    /// Returns whether every signer of `aggregate`, an index into `public_keys`, signed `message`.
    pub fn verify_aggregate(&self, public_keys: &[PublicKey], message: &[u8], aggregate: &Aggregate) -> bool {
        let terms: Option<Vec<_>> =
            aggregate.signers.iter().map(|signer| Some((public_keys.get(usize::from(signer))?, message))).collect();
        terms.is_some_and(|terms| self.verify_sum(&terms, &aggregate.signature))
    }

    /// Returns whether `signature` is the sum of one signature for each (key, message) pair of the non-empty `terms`.
    /// Adjacent terms with equal messages share one pairing.
    pub fn verify_sum(&self, terms: &[(&PublicKey, &[u8])], signature: &Signature) -> bool {
        if terms.is_empty() {
            return false;
        }
        let message_count = terms.chunk_by(|left, right| left.1 == right.1).count() as u64;
        charge_cost(
            meter::VERIFY_COST
                + (message_count - 1) * meter::EXTRA_MESSAGE_COST
                + (terms.len() as u64 - 1) * meter::EXTRA_KEY_COST,
        );
        if self.is_stand_in {
            return stand_in::sign(terms) == *signature;
        }
        let cache_key = hash_verification(terms, signature);
        let lock_cache = || self.cache.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&is_valid) = lock_cache().get(&cache_key) {
            return is_valid;
        }
        let is_valid = verify_uncached(terms, signature);
        let mut cache = lock_cache();
        if cache.len() >= MAX_CACHED_RESULTS {
            cache.clear();
        }
        cache.insert(cache_key, is_valid);
        is_valid
    }
}

fn hash_verification(terms: &[(&PublicKey, &[u8])], signature: &Signature) -> Digest {
    let mut input = signature.0.to_vec();
    for group in terms.chunk_by(|left, right| left.1 == right.1) {
        input.extend((group.len() as u64).to_le_bytes());
        input.extend((group[0].1.len() as u64).to_le_bytes());
        input.extend(group[0].1);
        group.iter().for_each(|(public_key, _)| input.extend(public_key.bytes));
    }
    blake3::hash(&input).into()
}

/// Messages need not be distinct, which is safe only for keys with a proof of possession.
fn verify_uncached(terms: &[(&PublicKey, &[u8])], signature: &Signature) -> bool {
    let add_keys = |group: &[(&PublicKey, _)]| {
        let points: Vec<_> = group.iter().map(|(public_key, _)| &public_key.point).collect();
        Some((curve::add_key_points(&points)?, group[0].1))
    };
    let key_sums: Option<Vec<_>> = terms.chunk_by(|left, right| left.1 == right.1).map(add_keys).collect();
    key_sums.is_some_and(|key_sums| curve::verify_pairings(&key_sums, signature, SIGNATURE_DOMAIN))
}

/// A signature is the product of a key's and a message's 128-bit fingerprints, so sums verify as they do in BLS.
mod stand_in {
    use crate::{PublicKey, Signature};

    fn read_word(bytes: &[u8]) -> u128 {
        u128::from_le_bytes(*bytes.last_chunk().expect("keys, hashes and signatures have at least 16 bytes"))
    }

    pub fn sign(terms: &[(&PublicKey, &[u8])]) -> Signature {
        let mut sum = 0u128;
        for group in terms.chunk_by(|left, right| left.1 == right.1) {
            let message_word = read_word(blake3::hash(group[0].1).as_bytes());
            for (public_key, _) in group {
                sum = sum.wrapping_add((read_word(&public_key.bytes) | 1).wrapping_mul(message_word));
            }
        }
        let mut bytes = [0; Signature::BYTES];
        bytes[Signature::BYTES - 16..].copy_from_slice(&sum.to_le_bytes());
        Signature(bytes)
    }

    pub fn add(mut left: Signature, right: Signature) -> Signature {
        for (left_word, right_word) in left.0.chunks_mut(16).zip(right.0.chunks(16)) {
            left_word.copy_from_slice(&read_word(left_word).wrapping_add(read_word(right_word)).to_le_bytes());
        }
        left
    }
}
