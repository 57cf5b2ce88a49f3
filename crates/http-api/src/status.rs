//! The reply to `GET /v1/status`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Date;
use utoipa::ToSchema;

/// The state of the node. It is available at all times, so its `height` may be old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The last block on this node's disk.
    pub height: u64,
    /// The root of the state at `height`, in hexadecimal.
    pub state_root: String,
    /// `ready`, `no_radio`, `not_a_member`, `synchronizing`, `catching_up`, `recovering`, `no_quorum`, `electing` or
    /// `stalled`.
    pub state: String,
    /// `state` in words, with the numbers that led to it.
    pub explanation: String,
    /// Whether the node has not caught up since it started, or is below `min_height`.
    pub stale: bool,
    /// Whether the node has caught up since it started.
    pub is_recovered: bool,
    /// The heights whose blocks the node lacks, because it caught up from a checkpoint.
    pub history_gaps: Vec<HistoryGap>,
    /// The duration of a slot.
    pub slot_us: i64,
    /// This node's index.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The hash of the genesis, in hexadecimal.
    pub chain_id: String,
    /// The date on which the depots agree.
    pub date: Date,
    /// The number of slots in a rotation.
    pub node_count: usize,
    /// The number of signers that a commit needs.
    pub quorum: usize,
    /// What the node observes on the channel.
    #[serde(flatten)]
    pub core: CoreStatus,
    /// The health of the radio.
    pub radio: RadioHealth,
}

impl NodeStatus {
    /// Returns whether the node has caught up and entries commit.
    pub fn is_ready(&self) -> bool {
        self.state == "ready"
    }
}

/// The progress of a checkpoint's download.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DownloadProgress {
    /// The checkpoint's height.
    pub height: u64,
    /// The length of the received part of its state.
    pub received_bytes: usize,
}

/// Consecutive heights whose blocks the node lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HistoryGap {
    /// The first missing height.
    pub first_height: u64,
    /// The last missing height.
    pub last_height: u64,
}

/// What the node observes on the channel.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CoreStatus {
    /// Whether the node's clock follows the slot grid.
    pub is_clock_synchronized: bool,
    /// The current slot.
    pub slot: Option<u32>,
    /// The owner of the current slot.
    #[schema(value_type = Option<u16>)]
    pub slot_owner: Option<NodeIndex>,
    /// The leader that the node follows.
    #[schema(value_type = Option<u16>)]
    pub leader: Option<NodeIndex>,
    /// The purpose of the leader's current directive.
    pub step: Option<String>,
    /// The nodes whose vote in the current phase was heard. Not all are verified.
    #[schema(value_type = Vec<u16>)]
    pub voters: Vec<NodeIndex>,
    /// The nodes heard during the last two rotations, this one included.
    #[schema(value_type = Vec<u16>)]
    pub heard_nodes: Vec<NodeIndex>,
    /// The time since the last commit, or since the boot.
    pub commit_age_us: i64,
    /// The number of accepted entries that are not committed.
    pub pending_count: usize,
    /// Whether frames arrive out of schedule at a rate that suggests jamming.
    pub is_jamming_suspected: bool,
    /// The nodes that signed two conflicting directives.
    #[schema(value_type = Vec<u16>)]
    pub offenders: Vec<NodeIndex>,
    /// The nodes in whose windows invalid data arrived recently. This is no proof.
    #[schema(value_type = Vec<u16>)]
    pub suspects: Vec<NodeIndex>,
    /// The checkpoint that the node is downloading.
    pub download: Option<DownloadProgress>,
    /// Frame counters since the boot.
    pub counters: BTreeMap<String, u64>,
}

/// The health of the radio.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RadioHealth {
    /// Whether the radio answered recently.
    pub is_connected: bool,
    /// The number of frames that the radio dropped because they were handed over too late.
    pub late_frame_count: u64,
    /// A bound on the error of reading the radio's clock.
    pub clock_error_us: i64,
}
