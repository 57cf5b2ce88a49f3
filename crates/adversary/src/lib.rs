//! Hostile strategies for fault injection. `docs/adversaries.md` describes each one.
//!
//! An [`Adversary`] sits between an unmodified [`Core`](slotledger_core_api::Core) and its radio. The core keeps the
//! clock, the ledger and the schedule; the strategy decides what the core receives and what goes on air in its turns.

mod adversary;
mod ballot;
mod context;
mod entries;
mod identity;
mod interface;
mod leading;
mod leased;
mod strategies;

pub use identity::{Identity, find_hostile_fault, select_coalition};
pub use interface::{Adversary, Transmission, create_adversary};
