//! The records of administration from rule version 4.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex, NodeSet};

use crate::{Card, Fingerprint, LotCode, Publication};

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

/// The officers' names by index. An officer beyond the list, or with an empty name, has none.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct OfficerNames(pub Vec<String>);

/// A bundle that waits for approvals, identified by its publisher and the tag of its body.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PublicationRecord {
    pub publication: Publication,
    /// The indexes of the officers who have approved it, in that order.
    pub approvers: Vec<NodeIndex>,
}

/// The postcard form of the bundle of the [`PublicationRecord`] with this identifier. It may be malformed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PublishedBody(pub Vec<u8>);

/// One of the latest proposals or bundles that officers have authorized, identified by its first nonce.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub nonce_count: u64,
    /// The hash of the bundle's postcard form.
    pub body_hash: Option<Digest>,
    /// The publication that officers approved, if they did not sign files.
    pub publication_id: Option<Fingerprint>,
    /// What it has changed or scheduled; empty if it was rejected.
    pub subjects: Vec<Subject>,
}

/// What an operation changes. Its author has assumed that nothing else changes that first.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Subject {
    /// The ledger-wide value of the operation with this name.
    Setting(String),
    /// The value of the operation with this name at one depot.
    DepotSetting(String, NodeIndex),
    Member(NodeIndex),
    Item(String),
    Lot(String, LotCode),
    Recipient(String),
    /// Any number of households.
    Register,
    Household(Card),
    Allowance(Card, String),
    Scheduled(u64),
}

/// The depots that this member has last reported as ready, while a wave is joining.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReadinessReport(pub NodeSet);
