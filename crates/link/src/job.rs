//! Background work.

/// The value that a [`Job`] returns.
pub type JobResult = Box<dyn std::any::Any + Send>;

/// Deterministic work for the node's worker.
pub struct Job {
    /// The time on the node's clock at which the result is needed.
    pub deadline_us: i64,
    /// The work.
    pub work: Box<dyn FnOnce() -> JobResult + Send>,
}
