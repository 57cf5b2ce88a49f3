//! Hostile strategies for fault injection. [`slotledger_scenario::Strategy`] describes each one.
//!
//! An [`Adversary`] sits between an unmodified [`Node`](slotledger_consensus::Node) and its radio. The core keeps the
//! clock, the ledger and the schedule; the strategy decides what the core receives and what goes on air in its turns.

mod adversary;
mod coalition;
mod context;
mod entries;
mod identity;
mod plans;
mod selection;
mod strategies;
mod tactics;
mod turn;

pub use adversary::Adversary;
pub use context::Transmission;
pub use identity::{Identity, find_hostile_fault, select_coalition};
pub use selection::NodeSelection;
