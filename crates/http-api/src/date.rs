//! The ledger's date and the depot's.

use serde::{Deserialize, Serialize};
use slotledger_ledger::{Date, UtcOffset};
use utoipa::ToSchema;

/// What gives a depot its date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DateSource {
    /// A person has stated it.
    Statement,
    /// The clock of a clerk's or supervisor's device.
    Device,
    /// The host's clock.
    HostClock,
}

/// The ledger's date, and what the depot makes of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DateReply {
    /// The height of the node's ledger.
    pub height: u64,
    /// Whether the node may be far behind, or is below `min_height`. The ledger's date may then be later.
    #[serde(default)]
    pub stale: bool,
    /// Why the reply is stale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale_reason: Option<String>,
    /// The ledger's date.
    pub date: Date,
    /// The valley's local time minus UTC.
    pub utc_offset: UtcOffset,
    /// Whether half of the depots report exactly `date`. While all agree with the ledger, they need not report it.
    pub is_confirmed: bool,
    /// Whether more depots than can be faulty report a later date.
    pub is_disputed: bool,
    /// This depot's own date, or null if it has no source.
    pub depot_date: Option<Date>,
    /// The source of `depot_date`.
    pub source: Option<DateSource>,
    /// Whether the depot accepts entries whose result depends on the date.
    pub accepts_dated_entries: bool,
    /// The `date_alarm` of the node's status.
    pub alarm: Option<String>,
}

/// A supervisor's statement of the local date.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DateStatement {
    /// Today's date.
    pub date: Date,
    /// The local time of day. Without it, the statement lasts for an hour unless a trusted clock shows the same date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(pattern = "^([01][0-9]|2[0-3]):[0-5][0-9]$", example = "14:30")]
    pub time: Option<String>,
}
