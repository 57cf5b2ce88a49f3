//! Keeps a node on the shared slot grid, from the timestamps of the frames that it receives.
//!
//! *Local time* is the node's radio clock, and *grid time* is the time that the nodes agree on. A *grid* is one such
//! time base; several can exist after a cold start or a partition. `docs/clock.md` numbers the rules (T1 to T10).

mod contradiction;
mod grid_clock;
mod grid_table;
mod line_fit;
mod selection;
mod tracker;

pub use grid_clock::GridClock;
use slotledger_crypto::NodeIndex;

/// The length of a slot. Slot `s` starts at grid time `s * SLOT_US`.
pub const SLOT_US: i64 = 100_000;

const SECOND_US: i64 = 1_000_000;

/// The signed content of a beacon, which is readable without knowing the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beacon {
    /// The signer.
    pub sender: NodeIndex,
    /// The slot at whose start the beacon was transmitted.
    pub slot: u32,
    /// Whether the signer recently saw a commit on its grid.
    pub is_established: bool,
}
