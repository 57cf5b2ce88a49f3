//! Properties that hold for every input. `robustness` checks them with proptest, and `fuzz/` with libFuzzer.

pub mod assembler;
pub mod decoders;
pub mod scripted_node;
pub mod tampered_cluster;
