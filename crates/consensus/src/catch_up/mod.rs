//! Brings a node that lacks blocks up to date (rules S1 to S12, K8 and K9).

pub(crate) mod change_proofs;
pub(crate) mod divergence;
pub(crate) mod network_height;
pub mod segment;
pub(crate) mod segment_cache;
pub(crate) mod segment_queue;
pub(crate) mod state_sync;
pub mod trusted_committee;
