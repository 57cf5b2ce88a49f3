//! The choice of the protocol core.

use slotledger_core_api::{Core, CoreKind, Setup, SetupError};

/// Boots the core that `setup.options.core` selects.
pub(crate) fn create_core(setup: Setup, now_us: i64) -> Result<Box<dyn Core>, SetupError> {
    match setup.options.core {
        CoreKind::Polled => Ok(Box::new(slotledger_protocol::Node::new(setup, now_us)?)),
        CoreKind::Leased => Ok(Box::new(slotledger_consensus::Node::new(setup, now_us)?)),
    }
}

/// Returns the voting state of a node that has a history and no vote at its next height.
pub(crate) fn encode_idle_voting_state(core: CoreKind) -> Vec<u8> {
    match core {
        CoreKind::Polled => slotledger_protocol::encode_idle_voting_state(),
        CoreKind::Leased => slotledger_consensus::encode_idle_voting_state(),
    }
}
