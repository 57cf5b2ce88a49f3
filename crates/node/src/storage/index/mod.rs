//! The tables that are derived from the blocks and the submissions.

pub mod book_search;
pub mod effects;
pub mod keys;
pub mod search;
pub mod unmatched_entries;
pub mod updates;
