//! One scripted test for each safety rule, with BLS signatures. Each refusal is paired with a control in which the
//! valid form of the same frames is accepted, so that no test passes merely because the node ignores the script.

mod batches;
mod checkpoints;
mod durability;
mod recovery;
mod signatures;

use slotledger_crypto::Scheme;

use crate::harness::fixture::Fixture;
use crate::harness::script::Script;

/// With six nodes, the quorum of 4 exceeds 2f + 1, as it does with 150.
fn boot_node() -> Script {
    Script::new(Fixture::new(6, Scheme::bls()))
}

fn boot_recovered_node() -> Script {
    let mut script = boot_node();
    script.recover_node();
    script
}
