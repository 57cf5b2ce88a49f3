//! Reply bodies. Each keeps the fields that it does not name, so serializing it reproduces the node's reply.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// The progress of a submitted entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryStatus {
    /// The entry is on one node's disk and is not confirmed.
    Pending,
    /// A quorum signed the entry's block.
    Committed,
    /// The node lost the disk that could tell whether an earlier try was recorded. This is final.
    Unknown,
}

/// The reply to `POST /v1/entries` and `GET /v1/entries/{id}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryReply {
    /// The client's name for the entry.
    pub id: String,
    /// The entry's progress.
    pub status: EntryStatus,
    /// `applied` or `rejected`, once committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome: Option<String>,
    /// The cause of a rejection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The height of the entry's block, once committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<u64>,
    /// The entry's index in its block, once committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<u64>,
    /// The remaining fields.
    #[serde(flatten)]
    pub details: Map<String, Value>,
}

impl EntryReply {
    /// Returns whether the entry committed and changed the ledger.
    pub fn is_applied(&self) -> bool {
        self.outcome.as_deref() == Some("applied")
    }
}

/// The reply to `GET /v1/balances`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Balances {
    /// The height that the balances reflect.
    pub height: u64,
    /// One row for each depot and item.
    pub balances: Vec<Balance>,
    /// The remaining fields.
    #[serde(flatten)]
    pub details: Map<String, Value>,
}

/// One depot's stock of one item.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Balance {
    /// The depot's index.
    pub depot: u16,
    /// The item's code.
    pub item: String,
    /// The stock in the item's base unit.
    pub stock: u64,
    /// The remaining fields.
    #[serde(flatten)]
    pub details: Map<String, Value>,
}

/// The reply to `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The chain's identifier, in hexadecimal.
    pub chain_id: String,
    /// The node's last durable height.
    pub height: u64,
    /// The state root at `height`, in hexadecimal.
    pub state_root: String,
    /// `ready`, or the reason why the node is not.
    pub state: String,
    /// The remaining fields.
    #[serde(flatten)]
    pub details: Map<String, Value>,
}

impl NodeStatus {
    /// Returns whether the node has caught up and blocks commit.
    pub fn is_ready(&self) -> bool {
        self.state == "ready"
    }
}
