//! The stored form of a node's votes and lock (rule V6).

mod decoding;
mod state;
mod version_1;
mod version_2;

pub use decoding::{encode_idle_voting_state, predates_vote_record};
pub use state::{DiskOrigin, RecordBinding, VoteRecord, VotingState};
