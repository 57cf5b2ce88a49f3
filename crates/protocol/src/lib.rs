//! The node core: a deterministic state machine with no I/O, clock or threads.
//!
//! A driver gives a [`Node`] received frames, timer expiries, submitted entries and completed disk syncs, and after
//! each of them drains [`Node::poll_output`]. The real node and the simulator are such drivers. Rule numbers in
//! comments refer to `docs/protocol.md`.

mod appeals;
pub mod erasure;
mod leader;
mod load;
mod node;
mod pacemaker;
mod peers;
pub mod plan;
pub mod position;
pub mod proposal;
mod queue;
pub mod ring;
pub mod rounds;
pub mod statement;
mod tally;
pub mod wire;

pub use node::{EARLY_DECISION_US, Node, encode_idle_voting_state};
pub use slotledger_core_api::*;
