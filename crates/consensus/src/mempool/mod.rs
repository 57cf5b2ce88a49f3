//! This depot's own entries, from their admission to the frames that carry them (rules B1 to B3, C1, F2 and R1 to R4).

pub(crate) mod pair_keys;
mod queue;
pub(crate) mod sealer;
mod share;

pub use queue::Mempool;
pub(crate) use queue::QueueLimits;
