//! Cryptography for slotledger: BLS12-381 signatures that aggregate, sets of signers, and link encryption.
//!
//! Signatures are in G1 (48 bytes) and public keys in G2 (96 bytes), with the proof-of-possession ciphersuite of
//! the IETF BLS signature draft. Nothing here reads a clock or a random source: callers supply seeds.

mod keys;
mod link;
mod node_set;
mod scheme;

pub use keys::{KeyError, PublicKey, SecretKey, Signature};
pub use link::{LinkKey, LinkKeyEnvelope, open_link_key, seal_link_key};
pub use node_set::{MAX_NODE_COUNT, NodeSet};
pub use scheme::{Aggregate, SIGNATURE_DOMAIN, Scheme};

/// A node's position in the committee, which is also its depot's number.
pub type NodeIndex = u16;

/// A BLAKE3 hash.
pub type Digest = [u8; 32];
