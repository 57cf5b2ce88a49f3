//! The protocol tests' harness and properties, built as a library for the fuzz targets.

#[path = "../../crates/protocol/tests/protocol/harness/mod.rs"]
pub mod harness;
#[path = "../../crates/protocol/tests/protocol/properties/mod.rs"]
pub mod properties;
