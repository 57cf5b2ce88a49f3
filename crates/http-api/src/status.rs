//! The reply to `GET /v1/status`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, DepotStatus};
use utoipa::ToSchema;

/// The state of the node. It is available at all times, so its `height` may be old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The last block on this node's disk.
    pub height: u64,
    /// The root of the state at `height`, in hexadecimal.
    pub state_root: String,
    /// `ready`, `no_radio`, `not_a_member`, `joining`, `synchronizing`, `catching_up`, `recovering`, `no_quorum`, `electing`,
    /// `stalled`, `disks_lost` or `diverged`.
    pub state: String,
    /// `state` in words, with the numbers that led to it.
    pub explanation: String,
    /// Whether the node has a `stale_reason`.
    pub stale: bool,
    /// Why the node refuses a read of the ledger's state with this `min_height`, or marks it stale.
    pub stale_reason: Option<String>,
    /// The depot's own date, if it has a source. It runs on while a stall keeps `date` back.
    pub depot_date: Option<Date>,
    /// Names the clocks that contradict `date`.
    pub date_alarm: Option<String>,
    /// The state of the offline counter.
    #[serde(default)]
    pub offline_counter: crate::OfflineCounter,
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
    /// The number of depots that are neither suspended nor removed.
    pub member_count: usize,
    /// This depot's name.
    pub depot_name: String,
    /// The release that this node runs.
    pub software_version: String,
    /// The version of the rules that govern the next block.
    pub rule_version: u32,
    /// The latest rule version that this node's software has.
    pub max_rule_version: u32,
    /// The other depots that have a `problem`.
    #[schema(value_type = Vec<u16>)]
    pub depots_to_call: Vec<NodeIndex>,
    /// Every depot, by index.
    pub depots: Vec<DepotHealth>,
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
    /// The purpose of the leader's current plan.
    pub step: Option<String>,
    /// The nodes whose vote in the current phase was heard. Not all are verified.
    #[schema(value_type = Vec<u16>)]
    pub voters: Vec<NodeIndex>,
    /// The nodes heard during the last two rotations, this one included.
    #[schema(value_type = Vec<u16>)]
    pub heard_nodes: Vec<NodeIndex>,
    /// The time since the last commit, or since the boot.
    pub commit_age_us: i64,
    /// The number of accepted entries that are not committed at `height`.
    pub pending_count: usize,
    /// Whether frames arrive out of schedule at a rate that suggests jamming.
    pub is_jamming_suspected: bool,
    /// Whether the other depots use a later link key, which they have not granted to this node.
    pub is_link_key_missing: bool,
    /// The depots that the node must hear, or that `node --absent` must name, before it votes in a stall.
    #[serde(default)]
    pub awaited_depots: Vec<u16>,
    /// The nodes in whose windows invalid data arrived recently. This is no proof.
    #[schema(value_type = Vec<u16>)]
    pub suspects: Vec<NodeIndex>,
    /// The coordinators, in the order of their turns. Without any, elections are open.
    #[serde(default)]
    pub coordinators: Vec<CoordinatorHealth>,
    /// The checkpoint that the node is downloading.
    pub download: Option<DownloadProgress>,
    /// The airtime budget, if the node has a duty limit.
    pub airtime: Option<AirtimeBudget>,
    /// Frame counters since the boot.
    pub counters: BTreeMap<String, u64>,
}

/// What this node observes of one coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CoordinatorHealth {
    /// The coordinator's depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// Whether it was heard lately, and is not far behind.
    pub is_online: bool,
    /// The number of its recent terms in which this depot, or over a third of all, went without service. It is suspected
    /// unless that is 0. This is no proof.
    pub failed_term_count: u32,
}

/// The airtime that a node may use under a duty limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AirtimeBudget {
    /// The share of any hour in which the node may transmit.
    pub limit_percent: u8,
    /// The airtime that it may use at once. It rises by seven eighths of the limit.
    pub available_us: u64,
    /// The greatest value of `available_us`.
    pub capacity_us: u64,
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

/// A depot's standing in the committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    /// The depot signs blocks and submits entries.
    Member,
    /// Officers added the depot, and it waits for its wave to enter.
    Joining,
    /// Officers suspended the depot, and can resume it.
    Suspended,
    /// Officers removed the depot.
    Removed,
}

impl From<DepotStatus> for Membership {
    fn from(status: DepotStatus) -> Self {
        match status {
            DepotStatus::Active => Self::Member,
            DepotStatus::Joining => Self::Joining,
            DepotStatus::Suspended => Self::Suspended,
            DepotStatus::Removed => Self::Removed,
        }
    }
}

/// What this node observes of a depot's node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DepotCondition {
    /// It is heard and up to date.
    Ok,
    /// This node cannot tell, because it receives nothing itself.
    Unknown,
    /// It has not been heard recently.
    NotHeard,
    /// It transmits but does not receive.
    Deaf,
    /// It lacks blocks.
    Lagging,
    /// It has lost its disk and may not vote yet.
    DiskLost,
    /// Its frames have another radio format.
    OtherRadioFormat,
    /// It transmits with a key that was replaced.
    OldKey,
    /// Its software lacks the rule version in force, or computes another state.
    Outdated,
    /// It is no member, but still transmits.
    EvictedTransmitting,
    /// It is no member, and is silent as it should be; or it is joining, and not ready.
    Inactive,
    /// It is joining, and ready.
    Joining,
}

impl DepotCondition {
    /// Returns whether a member with this condition is known to take no part in commits.
    pub fn is_down(self) -> bool {
        !matches!(self, Self::Ok | Self::Unknown | Self::EvictedTransmitting | Self::Inactive | Self::Joining)
    }
}

/// One depot's node, as this node observes it. Heights and software versions are the depot's own claims.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DepotHealth {
    /// The depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The depot's name.
    pub name: String,
    /// Whether the depot is in the committee.
    pub membership: Membership,
    /// The diagnosis.
    pub condition: DepotCondition,
    /// `condition` in words, if somebody should call the depot.
    pub problem: Option<String>,
    /// The height that the depot last reported.
    pub height: Option<u64>,
    /// The number of this node's blocks above `height`.
    pub lag_blocks: Option<u64>,
    /// The time since this node last heard the depot; null if it has not since it started.
    pub last_heard_age_s: Option<u64>,
    /// The release that the depot runs.
    pub software_version: Option<String>,
    /// The latest rule version that the depot is known to have.
    pub max_rule_version: Option<u32>,
}
