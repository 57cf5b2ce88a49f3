//! The interface between the protocol core and its driver.
//!
//! A [`Core`] is a deterministic state machine with no I/O, clock or threads. The node process and the simulator are
//! its drivers.

mod api;
mod checkpoint;
mod identifiers;
mod job;
mod options;
mod pending_queue;
mod recovery;
mod status;

use std::ops::RangeInclusive;

use slotledger_ledger::{Date, EncodedEntry, Ledger};

pub use api::*;
pub use checkpoint::*;
pub use identifiers::*;
pub use job::{Job, JobQueue, JobResult};
pub use options::*;
pub use pending_queue::{Hold, OwnEntry, PendingEntry, PendingQueue, Resolution};
pub use recovery::{DiskState, RESUME_HEIGHT_COUNT, Recovery};
pub use status::*;

/// The deterministic core of one depot's node. All `_us` arguments are times on the node's own clock.
///
/// Any call that takes `&mut self` may change [`Core::next_timer_us`] and produce outputs, so the driver drains
/// [`Core::poll_output`] after each.
pub trait Core: Send {
    /// Handles a frame whose transmission started at `frame_start_us`. The bytes may be hostile.
    fn handle_frame(&mut self, now_us: i64, frame_start_us: i64, payload: &[u8]);

    /// Does the work that is due at `now_us`. An early call is harmless.
    fn handle_timer(&mut self, now_us: i64);

    /// Returns the time at which [`Core::handle_timer`] is next due.
    fn next_timer_us(&self) -> i64;

    /// Accepts an entry of this depot. The core emits [`Write::Pending`] for it at once. An entry of the offline counter
    /// is never refused: it has no deadline, and its caller bounds their number.
    fn submit(&mut self, now_us: i64, ticket: SubmissionNumber, entry: EncodedEntry) -> Result<(), SubmitError>;

    /// Reports that the write `id` and all earlier ones are on disk.
    fn handle_synced(&mut self, now_us: i64, id: WriteId);

    /// Delivers the result of a [`Job`] that this core emitted.
    fn handle_computed(&mut self, now_us: i64, result: JobResult);

    /// Replaces the hold on pending entries. The core authenticates a dated entry only for a block whose date is one of
    /// `reviewed_dates`, for which the caller has chosen `hold`.
    fn set_hold(&mut self, now_us: i64, hold: Option<Hold>, reviewed_dates: RangeInclusive<Date>);

    /// Returns the next request to the driver.
    fn poll_output(&mut self) -> Option<Output>;

    /// Returns the committed state. It is ahead of the disk by the commits that are not synced yet.
    fn ledger(&self) -> &Ledger;

    /// Returns a snapshot of the core.
    fn get_status(&self, now_us: i64) -> Status;

    /// Returns the measurements of the survey that have reached this node, with its own.
    fn list_link_measurements(&self) -> Vec<LinkMeasurement>;
}
