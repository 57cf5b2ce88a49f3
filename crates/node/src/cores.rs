//! The choice of the protocol core.

use slotledger_core_api::{Core, CoreKind, Setup, SetupError};

/// Boots the core that `setup.options.core` selects.
pub(crate) fn create_core(setup: Setup, now_us: i64) -> Result<Box<dyn Core>, SetupError> {
    match setup.options.core {
        CoreKind::Polled => Ok(Box::new(slotledger_protocol::Node::new(setup, now_us)?)),
        CoreKind::Leased => Ok(Box::new(slotledger_consensus::Node::new(setup, now_us)?)),
    }
}
