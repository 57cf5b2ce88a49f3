//! Key pairs, signatures and proofs of possession.

use std::fmt;
use std::hash::{Hash, Hasher};

use blst::{BLST_ERROR, min_sig};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// The reason why bytes are not a key.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The bytes are not a compressed, non-identity point of the G2 subgroup.
    #[error("public key is not a valid compressed BLS12-381 G2 point ({0:?})")]
    PublicKey(BLST_ERROR),
    /// The bytes are not a non-zero scalar below the group order.
    #[error("secret key is not a valid 32-byte BLS12-381 scalar ({0:?})")]
    SecretKey(BLST_ERROR),
}

/// A signing key. It serializes as hexadecimal text, and `Debug` does not print it.
#[derive(Clone)]
pub struct SecretKey {
    pub(crate) scalar: min_sig::SecretKey,
    public_key: PublicKey,
}

impl SecretKey {
    /// Derives a key from 32 bytes of secret, uniformly random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::from_scalar(min_sig::SecretKey::key_gen(seed, &[]).expect("a 32-byte seed is long enough"))
    }

    /// Parses the output of [`SecretKey::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        min_sig::SecretKey::from_bytes(bytes).map(Self::from_scalar).map_err(KeyError::SecretKey)
    }

    fn from_scalar(scalar: min_sig::SecretKey) -> Self {
        Self { public_key: PublicKey::from_point(scalar.sk_to_pk()), scalar }
    }

    /// Returns the scalar in big-endian order.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.scalar.to_bytes()
    }

    /// Returns the matching public key.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs the public key. Only keys with such a proof may join a committee, which rules out rogue-key attacks.
    pub fn prove_possession(&self) -> Signature {
        Signature(self.scalar.sign(&self.public_key.bytes, POSSESSION_DOMAIN, &[]).compress())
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
    pub(crate) point: min_sig::PublicKey,
    pub(crate) bytes: [u8; Self::BYTES],
}

impl PublicKey {
    /// The size of a compressed public key.
    pub const BYTES: usize = 96;

    /// Parses and validates a compressed key.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        let point = min_sig::PublicKey::uncompress(bytes).map_err(KeyError::PublicKey)?;
        point.validate().map_err(KeyError::PublicKey)?;
        Ok(Self::from_point(point))
    }

    fn from_point(point: min_sig::PublicKey) -> Self {
        Self { point, bytes: point.compress() }
    }

    /// Returns the compressed key.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        self.bytes
    }

    /// Returns whether `proof` is this key's [`SecretKey::prove_possession`].
    pub fn verify_possession(&self, proof: &Signature) -> bool {
        min_sig::Signature::uncompress(&proof.0).is_ok_and(|signature| {
            signature.verify(true, &self.bytes, POSSESSION_DOMAIN, &[], &self.point, false) == BLST_ERROR::BLST_SUCCESS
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

/// A compressed signature, or a sum of signatures. The bytes are validated when they are verified.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 48]);

impl Signature {
    /// The size of a compressed signature.
    pub const BYTES: usize = 48;
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Signature({})", hex::encode(&self.0[..8]))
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
