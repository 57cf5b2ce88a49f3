//! The consensus tests' properties, built as a library for the fuzz targets.

#[path = "../../crates/consensus/tests/tampering"]
pub mod tampering {
    mod cluster;
    mod edit;
    pub mod property;
}
