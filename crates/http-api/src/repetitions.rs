//! The fields with which a client has the node look for an earlier record of the same event.

use serde::{Deserialize, Serialize};
use slotledger_ledger::Date;
use utoipa::ToSchema;

/// Makes the node ask before it accepts an entry that may repeat another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RepetitionCheck {
    /// The device's time when a person made the entry.
    pub created_unix_ms: u64,
    /// How long the entry has waited on the device since.
    pub age_s: u32,
    /// The height of the data that the person saw. The node asks about any later entry of the same kind and goods.
    pub displayed_height: Option<u64>,
    /// The ledger's date that the device knew when the entry was made, which the entry therefore cannot precede.
    pub displayed_date: Option<Date>,
}

/// The entries that a person has said a request does not repeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DistinctFrom {
    /// Their ids.
    pub ids: Vec<String>,
    /// Their numbers.
    pub sequences: Vec<u64>,
    /// Whether the entries that the node lacks are included.
    pub includes_unlisted: bool,
    /// The answer to the question `downtime`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(inline)]
    pub downtime: Option<Downtime>,
    /// The answer to the question `date_jump`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(inline)]
    pub date_jump: Option<DateJump>,
}

/// A person's statement of whether the ledger's date has jumped forward in the last 8 hours.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DateJump {
    /// The ledger's date at the question. The statement is ignored under another date.
    pub date: Date,
    /// Whether the date has changed other than at a midnight.
    pub has_jumped: bool,
}

/// A person's statement of how long the node was off before one start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Downtime {
    /// The node's running time at that start. The statement is ignored after another start.
    pub start_ms: u64,
    /// Whether the node was off for at least 8 hours.
    pub is_overnight: bool,
}
