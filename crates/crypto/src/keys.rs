//! Key pairs, signatures and proofs of possession.

use std::collections::HashSet;
use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::curve::{self, CURVE_NAME, KeyPoint, POSSESSION_DOMAIN, Scalar, Signature};
use crate::meter::{SHARED_SECRET_COST, charge_cost};

/// The reason why bytes are not a key.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// A public key has this many bytes, which differs from [`PublicKey::BYTES`].
    #[error(
        "public key has {0} bytes, but this build uses {CURVE_NAME}: BLS12-381 keys have 96 bytes and need the default \
         build, BN254 keys have 64 bytes and need the cargo feature `bn254`"
    )]
    PublicKeyLength(usize),
    /// The bytes are not a compressed, non-identity point of the G2 subgroup.
    #[error("public key is not a valid compressed {CURVE_NAME} G2 point")]
    PublicKey,
    /// The bytes are not a non-zero scalar below the group order.
    #[error("secret key is not a valid 32-byte {CURVE_NAME} scalar")]
    SecretKey,
}

/// A signing key. It serializes as hexadecimal text, and `Debug` does not print it.
#[derive(Clone)]
pub struct SecretKey {
    pub(crate) scalar: Scalar,
    public_key: PublicKey,
}

impl SecretKey {
    /// Derives a key from 32 bytes of secret, uniformly random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::from_scalar(curve::derive_scalar(seed))
    }

    /// Parses the output of [`SecretKey::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        curve::decode_scalar(bytes).map(Self::from_scalar).ok_or(KeyError::SecretKey)
    }

    fn from_scalar(scalar: Scalar) -> Self {
        Self { public_key: PublicKey::from_point(curve::derive_key_point(&scalar)), scalar }
    }

    /// Returns the scalar in big-endian order.
    pub fn to_bytes(&self) -> [u8; 32] {
        curve::encode_scalar(&self.scalar)
    }

    /// Returns the matching public key.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Returns the Diffie-Hellman secret that this key shares with `peer`, hashed with `domain`.
    pub fn derive_shared_secret(&self, peer: &PublicKey, domain: &str) -> [u8; 32] {
        charge_cost(SHARED_SECRET_COST);
        blake3::derive_key(domain, &curve::encode_key_point(&curve::multiply_key_point(&peer.point, &self.scalar)))
    }

    /// Signs the public key. Only keys with such a proof may join a committee, which rules out rogue-key attacks.
    pub fn prove_possession(&self) -> Signature {
        curve::sign_message(&self.scalar, &self.public_key.bytes, POSSESSION_DOMAIN)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey for {:?}", self.public_key)
    }
}

/// A public key that passed the subgroup and identity checks. It serializes as hexadecimal text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PublicKey {
    pub(crate) point: KeyPoint,
    pub(crate) bytes: [u8; Self::BYTES],
}

impl PublicKey {
    /// The size of a compressed public key.
    pub const BYTES: usize = curve::PUBLIC_KEY_BYTES;

    /// Parses and validates a compressed key.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        let bytes = bytes.try_into().map_err(|_| KeyError::PublicKeyLength(bytes.len()))?;
        curve::decode_key_point(bytes).map(Self::from_point).ok_or(KeyError::PublicKey)
    }

    fn from_point(point: KeyPoint) -> Self {
        Self { point, bytes: curve::encode_key_point(&point) }
    }

    /// Returns the compressed key.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        self.bytes
    }

    /// Returns whether `proof` is this key's [`SecretKey::prove_possession`].
    pub fn verify_possession(&self, proof: &Signature) -> bool {
        curve::verify_pairings(&[(self.point, &self.bytes)], proof, POSSESSION_DOMAIN)
    }

    /// Returns whether the sum of `proofs` proves possession of all `public_keys`, with one pairing per key instead
    /// of two. The sum is as strong as its terms, because each key signs a different message: itself.
    pub fn verify_all_possessions(public_keys: &[Self], proofs: &[Signature]) -> bool {
        let terms: Vec<_> = public_keys.iter().map(|key| (key.point, &key.bytes[..])).collect();
        curve::add_signatures(proofs.iter()).is_some_and(|sum| curve::verify_pairings(&terms, &sum, POSSESSION_DOMAIN))
    }

    /// Returns the index of the first of `public_keys` that is the negation of an earlier one. Such a pair sums to
    /// zero, so anyone can add it to the signers of any aggregate, and its holder can prove possession of both keys.
    pub fn find_negation(public_keys: &[Self]) -> Option<usize> {
        let mut negations = HashSet::new();
        public_keys.iter().position(|key| {
            let mut negation = key.bytes;
            negation[curve::KEY_SIGN_BIT.0] ^= curve::KEY_SIGN_BIT.1;
            negations.insert(negation);
            negations.contains(&key.bytes)
        })
    }
}

impl Hash for PublicKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bytes.hash(state);
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PublicKey({})", hex::encode(&self.bytes[..8]))
    }
}

macro_rules! implement_hex_serde {
    ($key_type:ty) => {
        impl Serialize for $key_type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                hex::serialize(self.to_bytes(), serializer)
            }
        }

        impl<'de> Deserialize<'de> for $key_type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                Self::from_bytes(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(de::Error::custom)
            }
        }
    };
}

implement_hex_serde!(SecretKey);
implement_hex_serde!(PublicKey);
