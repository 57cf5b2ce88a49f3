//! Maps the columns of a file to fields, and its rows to entries or households.

pub mod columns;
mod counts;
mod entries;
pub mod file;
mod header;
pub mod identity;
pub mod options;
mod register;
mod row_parser;
mod table;
mod titles;
pub(super) mod totals;
mod units;
pub mod unread;
mod waybills;
