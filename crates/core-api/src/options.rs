//! The switches that a driver passes to the core.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// The heights between two checkpoints. The least serving credit of that many blocks must carry a whole state stream.
pub const CHECKPOINT_INTERVAL_BLOCKS: u64 = 4096;

/// Design switches. Nodes with different options work together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// Replaces [`CHECKPOINT_INTERVAL_BLOCKS`], so that a short simulation has
    /// checkpoints. A node accepts only those at multiples of its own interval. See `journal/snapshots.md`.
    pub checkpoint_interval_blocks: Option<NonZeroU64>,
    /// An operator's statement that no node has a block above this height. From there on, for a few blocks, a node that
    /// lost its disk votes in a stall. It is off because no node can verify it; set it when more than `f` disks are
    /// lost. See `journal/replica.md`.
    pub resume_height: Option<u64>,
    /// An operator's statement that these depots have no later block than this node, so that it need not hear them before
    /// an early vote (rule R6). It is empty because a false statement can fork the ledger; name the depots that the status
    /// lists as awaited and that cannot be started. See `journal/absent-depots.md`.
    #[serde(skip_serializing_if = "slotledger_crypto::NodeSet::is_empty")]
    pub absent: slotledger_crypto::NodeSet,
}

impl Options {
    /// Returns whether the state at `height` becomes a checkpoint.
    pub fn is_checkpoint_height(&self, height: u64) -> bool {
        height.is_multiple_of(self.checkpoint_interval_blocks.map_or(CHECKPOINT_INTERVAL_BLOCKS, u64::from))
    }
}
