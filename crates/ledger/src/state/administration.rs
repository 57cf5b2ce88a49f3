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

/// A bundle of several operations that was scheduled, identified by its first nonce. It is never deleted, as a [`BundleRecord`] is not.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ScheduledBundle {
    pub nonce_count: u64,
    /// Whether its first operation failed when it was last due.
    pub is_dropped: bool,
}

/// The basis with which officers have read the limit of the scheduled operation with this nonce. A set-back of the date can
/// schedule the operation again, so it is never deleted.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedBasis {
    pub is_per_household: bool,
}

/// The numbers of this depot's issues that officers have undone. A reversal refunds none of them again.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct UndoneEntries(pub Vec<std::ops::Range<u64>>);

/// The scheduled `undo_depots` with this nonce failed when it was last due. That may depend on collections, which a
/// [`crate::RegisterHistory`] lacks. It exists from rule version 5, and outlasts the operation's result.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DroppedUndoing;

/// The offset under which `date` began, before an operation that was scheduled for that date replaced it. It exists from
/// rule version 5.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FormerUtcOffset {
    pub date: crate::Date,
    pub utc_offset: crate::UtcOffset,
}

/// It exists while a scheduled change of the members is due, and waits for a quorum of the resulting committee.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LivenessCheck {
    /// The members that have sent a readiness report since `start_height`.
    pub reporters: slotledger_crypto::NodeSet,
    /// The members that had reported before `start_height`, when their number reached the quorum.
    pub earlier_reporters: slotledger_crypto::NodeSet,
    pub start_height: u64,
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
