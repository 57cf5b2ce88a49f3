//! What a run plays and what it records, whether on a virtual clock or on real processes.
//!
//! A runner loads a [`Scenario`], drives one [`DepotClient`] per depot, fills a [`RunRecord`] and writes it.

mod client;
mod error;
mod fault;
mod figures;
mod files;
mod record;
mod scenario;
mod time;
mod workload;

pub use client::{DepotClient, RETRY_INTERVAL_US, Reply, Submission};
pub use error::FileError;
pub use fault::{Fault, FaultKind, FaultNodes, Strategy};
pub use figures::{Distribution, Figures, Selection};
pub use record::{BalanceRow, Commit, CommitRow, EntryRow, FrameRow, LedgerRow, Mode, Outcome, RunMetadata, RunRecord};
pub use scenario::{Category, Item, LossModel, MediumSettings, Scenario, Topology};
pub use time::{SECOND_US, to_seconds};
pub use workload::{EntryKind, WorkloadRow};

/// A depot's index in the ring.
pub type NodeIndex = u16;
