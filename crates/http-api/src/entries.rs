//! Submitted entries and their results.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{
    Card, Catalog, Date, EntryRequest, LotCode, Movement, MovementKind, Outcome, ReasonCode, Remainder,
};
use utoipa::ToSchema;

/// The request header that names the depot of a submission whose id does not.
pub const DEPOT_HEADER: &str = "Slotledger-Depot";

/// Returns an entry id that only the node of `depot` accepts, so that no retry can apply at another depot.
pub fn create_bound_id(depot: NodeIndex, name: &str) -> String {
    format!("@{depot}-{name}")
}

/// Returns the depot of an `id` in the form of [`create_bound_id`].
pub fn get_bound_depot(id: &str) -> Option<NodeIndex> {
    id.strip_prefix('@')?.split_once('-')?.0.parse().ok()
}

/// The progress of a submitted entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = SubmissionStatus)]
pub enum EntryStatus {
    /// The entry is on one node's disk and is not confirmed.
    Pending,
    /// A quorum signed the entry's block.
    Committed,
    /// The node lost the disk, or skipped the blocks, that could tell whether an earlier try was recorded; or `reason`
    /// names another cause, such as a removed depot. This is final unless `is_provisional` is set.
    Unknown,
}

/// The effect of an entry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    /// `applied` or `rejected`; null before the commit.
    pub outcome: Option<String>,
    /// The cause of a rejection, or of the status `unknown` if that is no lost disk or skipped block, in words.
    pub reason: Option<String>,
    /// The cause of a rejection as a stable identifier, such as `household_limit`.
    pub rejection_code: Option<String>,
    /// For an issue beyond an allowance or the stock: what remains of each of its items.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remainders: Vec<Remainder>,
    /// For an applied late or offline issue: the codes of the items with which the household is over its allowance.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub over_allowance: Vec<String>,
}

impl Verdict {
    /// Describes `outcome` with the names and display units of `catalog`.
    pub fn new(outcome: &Outcome, catalog: &Catalog) -> Self {
        let rejection = outcome.rejection();
        Self {
            outcome: Some(outcome.as_str().into()),
            reason: rejection.map(|rejection| rejection.describe(catalog)),
            rejection_code: rejection.map(|rejection| rejection.code().into()),
            remainders: rejection.map(|rejection| rejection.get_remainders().to_vec()).unwrap_or_default(),
            over_allowance: Vec::new(),
        }
    }

    /// Sets `over_allowance` from the entry's `movements`.
    pub fn with_movements(self, movements: &[Movement], catalog: &Catalog) -> Self {
        let markers = movements.iter().filter(|movement| movement.kind == MovementKind::OverAllowance);
        let items = markers.filter_map(|marker| catalog.get_item(marker.item));
        Self { over_allowance: items.map(|item| item.code.clone()).collect(), ..self }
    }

    /// Returns whether the entry changed the ledger.
    pub fn is_applied(&self) -> bool {
        self.outcome.as_deref() == Some(Outcome::Applied.as_str())
    }
}

/// An entry that was submitted at this depot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = SubmissionReply)]
pub struct EntryReply {
    /// The client's name for the entry; empty if the node lost it with a disk.
    pub id: String,
    /// The `source` that the entry was submitted with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// The entry's progress.
    pub status: EntryStatus,
    /// Whether the entry's goods may be handed over now, and why.
    #[serde(default)]
    #[schema(required = true)]
    pub handover: crate::Handover,
    /// Present if this scan was withdrawn, served offline or given on paper.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decision: Option<crate::Decision>,
    /// Present for an entry of the offline counter, unless the ledger has rejected it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offline_outcome: Option<crate::OfflineOutcome>,
    /// Whether the status `unknown` is not final, because the node with the depot's new key has the outcome.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
    /// With the status `unknown`: the numbers of the latest committed entries that equal this one and whose ids are lost,
    /// newest first. One that committed after the first try may be that try.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub equal_sequences: Vec<u64>,
    /// The entry's effect.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The height of the entry's block.
    pub height: Option<u64>,
    /// The entry's index in its block.
    pub index: Option<u64>,
    /// The entry's number at this depot: the `target_sequence` of a reversal, and the `waybill` of a transfer.
    pub sequence: Option<u64>,
    /// The number that the entry would have had at its acceptance. A sheet's `after_sequence` counts it by this number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_sequence: Option<u64>,
    /// The ledger's date at its acceptance. It precedes `date` if the entry waited through an outage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_date: Option<Date>,
    /// The ledger's date at the commit. It is null for an entry that release 0.1.0 stored.
    pub date: Option<Date>,
    /// The changes of stock, with the lots that the ledger picked. They are null whenever `date` is.
    pub movements: Option<Vec<EntryMovement>>,
    /// In a search with `with_predictions`: the `movements` that a pending entry would have if the queue committed next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predicted_movements: Option<Vec<EntryMovement>>,
    /// The entry that undid this one. `outcome` stays `applied`, but the goods must not be handed over.
    pub reversed_by: Option<ReversedBy>,
    /// A lot that this issue took, and that has expired since. `outcome` stays `applied`, but it must not be handed over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_lot: Option<LotCode>,
    /// The order of submission on this node's disk.
    pub ticket: u64,
    /// The name of the token that submitted the entry.
    pub submitted_by: String,
    /// The time of submission on this node's wall clock.
    pub submitted_unix_ms: u64,
    /// The time on that clock at which the node stored the outcome. Releases up to 0.4.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed_unix_ms: Option<u64>,
    /// The time on the client's clock at which a person made the entry, if the client sent it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_unix_ms: Option<u64>,
    /// In a search: how far the node's clock has been set forward since the submission, or back if negative. It is
    /// absent if the clock was not set, or if the node has restarted since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_step_s: Option<i64>,
    /// Whether the node has a `stale_reason`, or has skipped blocks that may have reversed the entry. It is also set for an
    /// applied issue with a `decision`, until that is reversed.
    pub stale: bool,
    /// The entry's fields, with quantities in base units.
    pub entry: EntryRequest,
    /// The name of the entry's `counterparty`.
    pub counterparty_name: Option<String>,
}

impl EntryReply {
    /// Returns whether the entry committed and changed the ledger.
    pub fn is_applied(&self) -> bool {
        self.verdict.is_applied()
    }
}

/// One change to the stock of one item and lot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EntryMovement {
    /// The cause, such as `issue`, `transfer_in`, `count_adjustment` or `transit_loss`.
    #[schema(value_type = String)]
    pub kind: MovementKind,
    /// The item's code.
    pub item: String,
    /// The item's name.
    pub item_name: String,
    /// The change in base units: positive for an increase, negative for a decrease or a loss.
    pub quantity: i64,
    /// The lot, if the item is tracked by lot.
    pub lot: Option<LotCode>,
    /// The other depot of a transfer.
    #[schema(value_type = Option<u16>)]
    pub counterparty: Option<NodeIndex>,
    /// Whether the movement undoes an earlier one of the same `kind`.
    pub is_reversal: bool,
}

/// An applied `reverse` entry, or the officers' undoing of a card replacement.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReversedBy {
    /// Its number at this depot; null if officers undid the entry.
    pub sequence: Option<u64>,
    /// The height of its block; null if the node lacks that block or officers undid the entry.
    pub height: Option<u64>,
    /// Its reason.
    pub reason_code: Option<ReasonCode>,
}

/// The reply to `GET /v1/entries`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = Submissions)]
pub struct Entries {
    /// The submissions, newest first.
    pub entries: Vec<EntryReply>,
    /// Whether older submissions match too. Pass the last `ticket` as `before` to list them.
    #[serde(default)]
    pub has_more: bool,
    /// With `without_id`, if a gap in the history may hold such entries: the last date on which they may have committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gap_end_date: Option<Date>,
    /// With `card`: the household's earlier cards, oldest first, whichever depot replaced them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_cards: Vec<Card>,
    /// The first `ticket` since the node started, if there is one. The node's clock has run since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start_ticket: Option<u64>,
}
