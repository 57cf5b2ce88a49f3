//! The node's verdict on an entry, and what people have decided about a scan.

use serde::{Deserialize, Serialize};
use slotledger_ledger::ScanMark;
use utoipa::ToSchema;

/// The most entries of one [`HandoverQuery`].
pub const MAX_HANDOVER_QUERY_LENGTH: usize = 200;

/// The `reason` of a scan that is `unknown` because its `first_tried_height` precedes a lost disk. The node has not recorded it.
pub const LOST_DECISION_REASON: &str = "this scan was first sent before the node lost its disk, and may have been \
    withdrawn or given on paper since; check the tally sheets, and scan the card again if the household still waits";

/// Whether the goods of an entry may be handed over now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Handover {
    /// Hand over goods only if this is true.
    pub is_allowed: bool,
    /// The state of the entry that decides it.
    pub code: HandoverCode,
    /// The same in words.
    pub reason: String,
}

impl Handover {
    /// Returns the verdict with `code`.
    pub fn new(code: HandoverCode, reason: impl Into<String>) -> Self {
        let is_allowed = matches!(code, HandoverCode::HandOver | HandoverCode::HandOverOffline);
        Self { is_allowed, code, reason: reason.into() }
    }
}

/// The cause of a [`Handover`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HandoverCode {
    /// The issue is in the ledger and stands.
    HandOver,
    /// The offline counter has accepted the issue, and it stands.
    HandOverOffline,
    /// The entry is in the ledger and stands. No goods wait for it.
    Recorded,
    /// The offline counter has accepted the entry. No goods wait for it.
    StoredOffline,
    /// The entry has no result yet.
    Waiting,
    /// The ledger has rejected the entry.
    Rejected,
    /// The entry's status is `unknown`.
    Unknown,
    /// The entry was reversed or undone.
    Reversed,
    /// A reversal of the entry is pending.
    Reversing,
    /// The scan was withdrawn.
    Withdrawn,
    /// Another entry has replaced the scan at the offline counter.
    ServedOffline,
    /// The goods were given on paper.
    AlreadyGiven,
    /// The issue is flagged as a wrong card.
    Flagged,
    /// The card has been replaced, suspended, merged or removed since.
    CardBlocked,
    /// One of the lots has been recalled, has expired or was put on hold since.
    LotBlocked,
    /// The node lacks blocks that may have reversed the entry.
    #[default]
    Unchecked,
}

/// What a person has decided about a scan. Its serialized form is part of the database format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DecisionKind {
    /// Its goods were given on paper.
    Given,
    /// Its goods are not handed over.
    Withdrawn,
    /// The offline counter hands them over under another entry.
    ServedOffline,
}

/// The decision about a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Decision {
    /// What was decided.
    pub kind: DecisionKind,
    /// The id of the entry that reverses the scan. Without one, the scan stays in the ledger.
    pub withdrawal_id: Option<String>,
    /// The id of the entry that books the goods instead.
    pub replacement_id: Option<String>,
}

impl Decision {
    /// Returns the mark with which another node takes the scan, before it has the scan's withdrawal.
    pub fn to_scan_mark(&self) -> ScanMark {
        match (self.kind, &self.withdrawal_id) {
            (DecisionKind::Given, None) => ScanMark::Given,
            _ => ScanMark::Withdrawn,
        }
    }
}

impl From<ScanMark> for DecisionKind {
    fn from(mark: ScanMark) -> Self {
        match mark {
            ScanMark::Given => Self::Given,
            ScanMark::Withdrawn => Self::Withdrawn,
        }
    }
}

/// The body of `POST /v1/handovers`, with at most 200 entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct HandoverQuery {
    /// The ids of this depot's entries.
    pub ids: Vec<String>,
    /// The numbers of this depot's committed entries. They also name an entry whose id the node has lost.
    pub sequences: Vec<u64>,
}

/// The reply to a [`HandoverQuery`], in its order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Handovers {
    /// The verdict for each of `ids`; null if the node does not know that id.
    pub by_id: Vec<Option<Handover>>,
    /// The verdict for each of `sequences`.
    pub by_sequence: Vec<Handover>,
}
