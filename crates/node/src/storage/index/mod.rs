//! The tables that are derived from the blocks and the submissions.

pub mod candidates;
pub mod effects;
pub mod history;
pub mod keys;
pub mod search;
pub mod unmatched_entries;
pub mod updates;
