//! What a node does around its protocol core, without I/O. The node process and the simulator both run it.
//!
//! An entry goes through [`Replica::admit_submissions`] into the [`BatchingCore`], whose writes leave as a [`WriteBatch`].
//! The driver stores each batch through a [`Transaction`], syncs it, and then applies it to the [`View`] from which
//! clients are answered. These are separate values, so that no disk access needs the core's lock.

mod admission;
mod batch;
mod batching_core;
mod calendar;
mod lag;
mod offline_counter;
mod offline_state;
mod queue;
mod records;
mod refusal;
mod replica;
mod store;
mod verdict;
mod view;
mod withdrawals;

pub use admission::{Admitted, Attempt, Draft, Finding, RepetitionDraft, Series};
pub use batch::{ChainStep, DownloadUpdate, WriteBatch};
pub use batching_core::{Action, BatchingCore};
pub use calendar::{Calendar, DateAnswer, DateRefusal, DateSource, HostClock, Review};
pub use offline_state::{ClosedReason, DiskPosition, MAX_OFFLINE_QUEUE_COUNT, OfflineState};
pub use records::{
    AcceptedAt, Candidate, Gap, Position, RequestHash, RunningTime, ScanDecision, Submission, SubmissionContext,
    SubmissionState,
};
pub use refusal::{AdmissionError, Refusal};
pub use replica::{BootState, REVIEW_INTERVAL_US, Replica};
pub use store::{Store, Transaction};
pub use verdict::{JudgedEntry, LOST_OUTCOME_REASON, decide_handover};
pub use view::{StaleReason, View};
pub use withdrawals::link_withdrawals;
