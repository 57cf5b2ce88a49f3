//! Cryptography for slotledger: BLS signatures that aggregate, sets of signers, and link encryption.
//!
//! Signatures are in G1 and public keys in G2, and keys need a proof of possession. The curve is BLS12-381, or BN254
//! with the cargo feature `bn254`. Nothing here reads a clock or a random source: callers supply seeds.

mod curve;
mod keys;
mod link;
mod meter;
mod node_set;
mod scheme;

pub use curve::Signature;
pub use curve::{CURVE_NAME, SIGNATURE_DOMAIN};
pub use keys::{KeyError, PublicKey, SecretKey};
pub use link::{LinkKey, LinkKeyEnvelope, open_link_key, seal_link_key};
pub use meter::measure_cost_us;
pub use node_set::{MAX_NODE_COUNT, NodeSet};
pub use scheme::{Aggregate, Scheme};

/// A node's position in the committee, which is also its depot's number.
pub type NodeIndex = u16;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];
