//! The offline counter.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{CollectionPolicy, Date};
use utoipa::ToSchema;

/// The state of a depot's offline counter, as its node knows it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OfflineCounter {
    /// Whether officers let supervisors open it.
    pub is_enabled: bool,
    /// Where a household collects.
    pub collection: CollectionPolicy,
    /// Whether it serves now.
    pub is_open: bool,
    /// Why it does not.
    pub closed_reason: Option<String>,
    /// Whether a supervisor could open it now.
    pub can_open: bool,
    /// The last date on which it can serve, unless the node gets a later block.
    pub last_date: Date,
    /// Whether the depot serves no home household until a supervisor states that every device has resent.
    pub awaits_resend: bool,
    /// The depots for whose acknowledgement a move or a change of policy waits.
    #[schema(value_type = Vec<u16>)]
    pub unacknowledged_depots: Vec<NodeIndex>,
}

/// The body of `PUT /v1/offline-counter`. An omitted field changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OfflineCounterUpdate {
    /// Opens or closes the counter.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_open: Option<bool>,
    /// `true` states that every device has resent its offline entries since the node's disk or key was replaced.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_every_device_resent: bool,
}

/// What the offline counter has made of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OfflineOutcome {
    /// The goods of this issue may be handed over. No other depot has confirmed that, and the client must keep the entry.
    HandOver,
    /// The entry is on this node's disk. The client must keep it.
    Stored,
    /// The entry, or a copy of it, has committed and was applied.
    Booked,
}
