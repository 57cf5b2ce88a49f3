//! Submitted entries and their results.

use serde::{Deserialize, Serialize};
use slotledger_ledger::{EntryRequest, Outcome};
use utoipa::ToSchema;

/// The progress of a submitted entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = SubmissionStatus)]
pub enum EntryStatus {
    /// The entry is on one node's disk and is not confirmed.
    Pending,
    /// A quorum signed the entry's block.
    Committed,
    /// The node lost the disk that could tell whether an earlier try was recorded. This is final.
    Unknown,
}

/// The effect of an entry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    /// `applied` or `rejected`; null before the commit.
    pub outcome: Option<String>,
    /// The cause of a rejection, in words.
    pub reason: Option<String>,
    /// The cause of a rejection as a stable identifier, such as `household_limit`.
    pub rejection_code: Option<String>,
}

impl Verdict {
    /// Returns whether the entry changed the ledger.
    pub fn is_applied(&self) -> bool {
        self.outcome.as_deref() == Some(Outcome::Applied.as_str())
    }
}

impl From<&Outcome> for Verdict {
    fn from(outcome: &Outcome) -> Self {
        Self {
            outcome: Some(outcome.as_str().into()),
            reason: outcome.rejection().map(ToString::to_string),
            rejection_code: outcome.rejection().map(|rejection| rejection.code().into()),
        }
    }
}

/// An entry that was submitted at this depot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = SubmissionReply)]
pub struct EntryReply {
    /// The client's name for the entry.
    pub id: String,
    /// The entry's progress.
    pub status: EntryStatus,
    /// The entry's effect.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The height of the entry's block.
    pub height: Option<u64>,
    /// The entry's index in its block.
    pub index: Option<u64>,
    /// The entry's number at this depot: the `target_sequence` of a reversal, and the `waybill` of a transfer.
    pub sequence: Option<u64>,
    /// The order of submission on this node's disk.
    pub ticket: u64,
    /// The name of the token that submitted the entry.
    pub submitted_by: String,
    /// The time of submission on this node's wall clock.
    pub submitted_unix_ms: u64,
    /// Whether the node may lack later blocks.
    pub stale: bool,
    /// The entry's fields, with quantities in base units.
    pub entry: EntryRequest,
}

impl EntryReply {
    /// Returns whether the entry committed and changed the ledger.
    pub fn is_applied(&self) -> bool {
        self.verdict.is_applied()
    }
}

/// The reply to `GET /v1/entries`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = Submissions)]
pub struct Entries {
    /// The submissions, newest first.
    pub entries: Vec<EntryReply>,
}
