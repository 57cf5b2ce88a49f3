//! The pairing-friendly curve, selected at compile time. Both implementations export the same items.
//!
//! The cargo feature `bn254` replaces BLS12-381 with BN254. Signatures shrink from 48 to 32 bytes, which lowers commit
//! latency. It is off because BN254 offers only about 100 bits of security instead of about 128, and costs more CPU
//! time. Turn it on, for every binary of a new ledger, if airtime matters more than certificates that stay unforgeable
//! for decades. `journal/signature-size.md` has the measurements.

#[cfg(not(feature = "bn254"))]
mod bls12_381;
#[cfg(feature = "bn254")]
mod bn254;

use std::fmt;

use serde::{Deserialize, Serialize};

#[cfg(not(feature = "bn254"))]
pub use bls12_381::*;
#[cfg(feature = "bn254")]
pub use bn254::*;

/// A compressed signature, or a sum of signatures. The bytes are validated when they are verified.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; SIGNATURE_BYTES]);

impl Signature {
    /// The size of a compressed signature.
    pub const BYTES: usize = SIGNATURE_BYTES;
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Signature({})", hex::encode(&self.0[..8]))
    }
}
