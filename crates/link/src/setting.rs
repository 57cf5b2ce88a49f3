//! The link key and ring size that a node uses, and its statement of them.

use crate::cipher::KeyId;

/// What nodes must share to read each other's frames. Every change of the ring size rotates the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Setting {
    pub key_id: KeyId,
    pub ring_size: u16,
}

/// The setting that a node's ledger prescribes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attestation {
    /// The height of the rotation; 0 for the installed key.
    pub epoch: u32,
    pub setting: Setting,
}
