//! Takes a proposal to this node's stored vote, and votes to a certificate (rules V1 to V8, A1, A2, R2 and R3).

pub mod ballot;
pub mod block_size;
pub(crate) mod challenges;
pub(crate) mod early_vote;
pub(crate) mod height_proofs;
pub(crate) mod proposals;
pub(crate) mod stored_state;
pub(crate) mod tally;
pub(crate) mod vote_log;
pub(crate) mod vote_record;
pub(crate) mod voter;
