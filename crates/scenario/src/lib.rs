//! What a run plays and what it records, whether on a virtual clock or on real processes.
//!
//! A runner loads a [`Scenario`], drives one [`DepotClient`] per depot, fills a [`RunRecord`] and writes it.
//! A [`Template`] generates a scenario from a seed; [`check_record`] and [`Limits`] judge its record.

mod check;
mod client;
mod convert;
mod error;
mod fault;
mod figures;
mod files;
mod host;
mod limits;
mod load;
mod record;
mod scenario;
mod template;
mod time;
mod workload;

pub use check::{check_ledger, check_record};
pub use client::{DepotClient, RETRY_INTERVAL_US, Reply, Submission};
pub use error::FileError;
pub use fault::{Fault, FaultKind, FaultNodes, Strategy};
pub use figures::{Distribution, Figures, Selection};
pub use host::HostParameters;
pub use limits::{Figure, Level, Limits};
pub use load::{LoadPhase, Skew, TrafficShape, create_catalog, generate_workload};
pub use record::{BalanceRow, Commit, CommitRow, EntryRow, FrameRow, LedgerRow, Mode, Outcome, RunMetadata, RunRecord};
pub use scenario::Scenario;
pub use slotledger_ledger::{Category, Item};
pub use slotledger_medium::NodeIndex;
pub use slotledger_radio::RadioParameters;
pub use template::Template;
pub use time::{SECOND_US, to_seconds};
pub use workload::{EntryKind, WorkloadRow};
