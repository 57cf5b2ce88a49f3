//! What a core reports about itself and its peers.

use serde::Serialize;
use slotledger_crypto::{NodeIndex, NodeSet};

use crate::StepKind;

/// Whether entries commit at this node and, if not, why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// The node is recovered and blocks commit.
    Ready,
    /// The node's key is not in the committee at its height.
    NotAMember,
    /// The node follows the ledger, and waits for its wave to enter the committee.
    Joining,
    /// The node has not found the slot grid.
    #[default]
    Synchronizing,
    /// Other nodes report a greater height.
    CatchingUp,
    /// The node waits for its boot entry to commit.
    Recovering,
    /// Fewer nodes than a quorum are heard.
    NoQuorum,
    /// The leader failed and no successor is elected yet.
    Electing,
    /// A quorum is heard and a leader is known, but nothing commits; or the node has a [`LocalFault`].
    Stalled,
    /// This software cannot execute the next block, or computes another state root than the quorum.
    Diverged,
    /// Too many nodes have lost their disks, and so their right to vote, for a quorum.
    DisksLost,
}

/// Why a node's own entries do not commit, although those of other depots may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LocalFault {
    /// The disk completes no write.
    DiskBlocked,
    /// Certificates arrive, but no block has had an entry of this depot within the deadline.
    LeftOut,
    /// Leaders have long listed this node as not heard, and no certificate has had its vote.
    Unheard,
}

/// What a node knows about one coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CoordinatorStatus {
    /// The coordinator.
    pub depot: NodeIndex,
    /// Whether it was heard lately, and is not far behind.
    pub is_online: bool,
    /// The number of its recent terms in which an honest depot went without service. It is suspected unless that is 0.
    pub failed_term_count: u32,
}

/// A snapshot of the core for `/v1/status`, `/metrics` and the console.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// The summary.
    pub state: State,
    /// A cause of [`State::Stalled`] at this node.
    pub local_fault: Option<LocalFault>,
    /// Whether the node passed its recovery point. Until then it must not answer reads.
    pub is_recovered: bool,
    /// Whether the process has just resumed from a long pause. It may still be working through old frames.
    pub is_resuming: bool,
    /// The greatest height that a certificate or more than f members show the ledger to have reached.
    pub verified_height: u64,
    /// Whether the node's clock follows the slot grid.
    pub is_clock_synchronized: bool,
    /// The current slot and its owner, if the node has a grid.
    pub slot: Option<(u32, NodeIndex)>,
    /// The leader that the node follows.
    pub leader: Option<NodeIndex>,
    /// The purpose of the plan in force.
    pub step: Option<StepKind>,
    /// The nodes whose vote in the current phase this node has heard, directly or in an aggregate; not all are verified.
    pub voters: NodeSet,
    /// The nodes heard during the last two rotations, this one included, and those out of range that have just voted.
    pub heard_nodes: NodeSet,
    /// While a wave is joining, the members and joining depots that could vote at once, this one included.
    pub ready_depots: NodeSet,
    /// Whether the node's history lacks [`Setup::trusted_committee`](crate::Setup::trusted_committee), so that it takes no part.
    pub lacks_trusted_committee: bool,
    /// The time since the last commit, or since the boot.
    pub commit_age_us: i64,
    /// The number of accepted entries that are not committed.
    pub pending_count: usize,
    /// Whether frames arrive that no member sent on schedule, at a rate that suggests jamming.
    pub is_jamming_suspected: bool,
    /// Whether the other depots use a later link key, which they have not granted to this node.
    pub is_link_key_missing: bool,
    /// The nodes in whose windows invalid signatures or repair data arrived recently. This is no proof.
    pub suspects: NodeSet,
    /// The ledger's coordinators, in the order of their turns.
    pub coordinators: Vec<CoordinatorStatus>,
    /// The checkpoint that the node is downloading.
    pub download: Option<DownloadStatus>,
    /// The value of [`Recovery::is_disk_lost`](crate::Recovery::is_disk_lost).
    pub is_disk_lost: bool,
    /// The value of [`Recovery::list_awaited_depots`](crate::Recovery::list_awaited_depots).
    pub awaited_depots: NodeSet,
    /// The height of the key's latest known vote, on any disk; 0 if none is known.
    pub voted_height: u64,
    /// What the node has observed of the other depots, in ascending order. One that was never heard may be absent.
    pub peers: Vec<PeerStatus>,
    /// The airtime budget, if the band has a duty limit.
    pub airtime: Option<AirtimeStatus>,
    /// Counters since the boot.
    pub counters: Counters,
}

/// What a node has observed of another depot. Most of it is that depot's own claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PeerStatus {
    /// The depot.
    pub depot: NodeIndex,
    /// The time since its last frame.
    pub heard_age_us: Option<i64>,
    /// The height that it last reported.
    pub height: Option<u64>,
    /// The height in its last heartbeat, and the time since. Unlike `height`, it is never inferred from a reply to a plan.
    #[serde(skip)]
    pub heartbeat: Option<(u64, i64)>,
    /// The major, minor and patch version of its software.
    pub software_version: Option<[u8; 3]>,
    /// Why it takes no part although it transmits.
    pub problem: Option<PeerProblem>,
}

/// Why a depot that transmits takes no part in commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerProblem {
    /// It receives nothing.
    Deaf,
    /// It lacks committed blocks.
    Lagging,
    /// It is in [`State::Diverged`].
    Diverged,
    /// It has lost its disk and may not vote yet.
    DiskLost,
    /// It was removed or suspended.
    NotMember,
    /// It signs with a key that the committee does not have.
    UnknownSigningKey,
    /// It uses a replaced link key.
    OldLinkKey,
    /// It uses this other version of the radio format.
    RadioFormat(u8),
}

/// The progress of a checkpoint's download.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct DownloadStatus {
    /// The checkpoint's height.
    pub height: u64,
    /// The length of the received part of its state stream.
    pub received_bytes: usize,
}

/// The airtime that a node may use under a duty limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AirtimeStatus {
    /// The share of any hour in which the node may transmit.
    pub limit_percent: u8,
    /// The airtime that it may use at once.
    pub available_us: u64,
    /// The greatest value of `available_us`.
    pub capacity_us: u64,
}

/// Frame counters.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counters {
    /// Frames handed to the radio.
    pub transmitted_frames: u64,
    /// The airtime of those frames.
    pub transmitted_us: u64,
    /// Frames that decrypted and decoded.
    pub received_frames: u64,
    /// Frames that failed authentication or decoding.
    pub invalid_frames: u64,
    /// Valid frames that arrived outside their sender's window.
    pub unscheduled_frames: u64,
    /// Windows that the node left unused because it was woken too late.
    pub missed_windows: u64,
    /// Frames that the node did not transmit because of its duty limit.
    pub duty_limited_frames: u64,
}

/// What one node has measured of the links to it. It is that node's word, or that of a node which has repeated it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkMeasurement {
    /// The node that has measured.
    pub receiver: NodeIndex,
    /// By sender, the share of its frames that arrive, if that part of the measurement is known.
    pub delivery_percents: Vec<Option<u8>>,
    /// The age of the oldest part.
    pub age_us: i64,
    /// Whether any part is known only from another node.
    pub is_relayed: bool,
}
