//! What a node knows of its offline counter, and why that may be closed.

use slotledger_core_api::SubmissionNumber;
use slotledger_ledger::Date;

use crate::view::StaleReason;

/// The most entries that wait in the queue of an offline counter.
pub const MAX_OFFLINE_QUEUE_COUNT: usize = 10_000;

/// What supervisors have stated about the offline counter. A driver keeps it across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct OfflineState {
    /// Whether a supervisor has opened the counter since the node last committed.
    pub is_open: bool,
    /// Whether the disk may lack entries that this depot has accepted. Devices may then hold handovers that nothing else does.
    pub awaits_resend: bool,
}

/// How far a data directory has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskPosition {
    /// Its highest ticket.
    pub last_ticket: SubmissionNumber,
    /// Its height. Tickets start again on a new disk, so they alone tell neither an empty disk nor a backup of its
    /// predecessor from it.
    pub height: u64,
}

impl DiskPosition {
    /// Returns whether a data directory at this position has everything that one at `other` had.
    pub fn covers(self, other: Self) -> bool {
        other.last_ticket <= self.last_ticket && other.height <= self.height
    }
}

impl OfflineState {
    /// Returns the state at a boot from a disk at `position`. `record` is from a source that outlives that disk. A driver
    /// updates its position with each change of the state, and with each ticket while the depot may serve offline.
    pub fn restore(record: Option<(Self, DiskPosition)>, position: DiskPosition) -> Self {
        match record {
            Some((state, recorded_position)) if position.covers(recorded_position) => state,
            _ => Self { is_open: false, awaits_resend: true },
        }
    }
}

/// Why the offline counter serves nobody.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClosedReason {
    /// The policy is off.
    #[error("officers have not enabled the offline counter")]
    Disabled,
    /// Nobody has opened it.
    #[error("the offline counter is closed; a supervisor can open it while the node cannot commit")]
    NotOpened,
    /// It is not needed.
    #[error("the node commits entries, so the offline counter stays closed")]
    Committing,
    /// See [`OfflineState::awaits_resend`].
    #[error(
        "this node's disk or key is new or restored, so it may lack offline handovers; once it has caught up and every \
         device has resent its entries, a supervisor must state that"
    )]
    AwaitsResend,
    /// The state may lack blocks that the node has voted for.
    #[error("this node's disk is new or restored, and it has not caught up since")]
    DiskLost,
    /// Nothing tells the date.
    #[error("the depot has no source of the date; sign in on a device, or run `slotledger date set`")]
    NoDate,
    /// The depot's date is before this one.
    #[error("the depot's date is before the ledger's, {0}; correct it")]
    DateBehind(Date),
    /// The depot's sources show these two dates.
    #[error(
        "the clocks at this depot show {0} and {1}; set the wrong one, or have a supervisor run `slotledger date set`"
    )]
    DatesDiffer(Date, Date),
    /// A resent entry has the first date, and would commit under the second, which is the ledger's.
    #[error("the entry is dated {0}, but the ledger's date is {1}; state today's date at the depots, and resend it")]
    LedgerBehind(Date, Date),
    /// Other depots may serve its households after this date.
    #[error("the node has had no block for so long that the offline counter ended on {0}")]
    Expired(Date),
    /// Another process has the key.
    #[error("another node has started with this depot's key")]
    Superseded,
    /// The node's entries could never commit, or not be stored.
    #[error(transparent)]
    Stale(StaleReason),
}

/// The facts of the last review.
#[derive(Default)]
pub(crate) struct OfflineReview {
    pub is_committing: bool,
    pub is_disk_lost: bool,
    /// The height up to which the blocks were searched for entries of another disk.
    pub checked_height: Option<u64>,
    /// The height at the boot, unless the node has awaited a resend since.
    pub trusted_height: Option<u64>,
}
