//! Plays a scenario in one thread on a virtual clock, with the real protocol core and the real channel model.
//!
//! The same scenario and [`Settings`] give the same record, byte for byte. [`search`] draws random scenarios.

mod disk;
mod history;
mod host;
mod link_probe;
pub mod officers;
#[cfg(test)]
mod offline_search;
mod profile;
mod queue;
mod report;
mod safety;
pub mod search;
mod selection;
mod simulation;
mod world;

pub use disk::RecordFault;
pub use safety::Violation;
pub use selection::select_hostile_nodes;
pub use simulation::{Run, Settings, SetupError, Simulation, simulate};
