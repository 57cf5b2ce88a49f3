//! The records of administration from rule version 4.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

/// The depots that officers have named to lead, in order. It may list depots that have since left the committee.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Coordinators(pub Vec<NodeIndex>);

/// What became of the bundle that the entry with this height and index authorized. An archive has only the entry's
/// applied flag, so reports need this record, and it is never deleted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BundleRecord {
    pub first_nonce: u64,
    pub dropped_nonces: Vec<u64>,
}
