//! The numbers by which the core and its driver refer to submissions and writes.

/// The driver's name for a submitted entry. The numbers of pending entries must be distinct.
pub type SubmissionNumber = u64;

/// Identifies a [`Write`]. Identifiers increase by one for each write of a [`Core`](crate::Core), starting at 1.
pub type WriteId = u64;
