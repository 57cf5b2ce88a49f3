//! The files that enter and leave a ledger. `docs/records.md` specifies them.
//!
//! [`import`] reads spreadsheets. An [`archive`] holds the whole history in a form that verifies offline; [`report`]s
//! and [`receipt`]s are extracted from it. Nothing here uses the network.

pub mod archive;
pub mod import;
pub mod receipt;
pub mod report;
pub mod spreadsheet;
