//! Builds a new database from what is intact in the old one, and swaps the two.

pub mod committed_entries;
pub mod old_database;
pub mod replacement;
pub mod swap;
