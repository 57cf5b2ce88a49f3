//! Measures other consensus engines on slotledger's medium model and workloads.
//!
//! A [`System`] puts an engine behind a link layer and plays a scenario on virtual time.

mod catalog;
mod comparison;
mod driver;
mod engine;
mod link;
mod load;
mod product;
mod system;
mod workload;

pub use catalog::{Goal, TunedSystem};
pub use comparison::{Contender, build_tables};
pub use driver::Measurement;
pub use load::scale_scenario;
pub use system::{Signatures, System};
