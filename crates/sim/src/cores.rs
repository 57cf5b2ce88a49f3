//! The choice of the protocol core.

use slotledger_core_api::{Core, CoreKind, Setup, SetupError};
use slotledger_crypto::{LinkKey, Scheme, SecretKey};
use slotledger_ledger::Ledger;
use slotledger_link::{GridTime, Link, LocalTime};
use slotledger_radio::RadioParameters;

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

/// Returns whether `core` encrypts its frames as the holder of `link_key` does, who knows only `genesis_ledger`.
pub(crate) fn uses_link_key(
    core: &dyn Core,
    link_key: &LinkKey,
    genesis_ledger: &Ledger,
    radio: RadioParameters,
) -> bool {
    let secret_key = SecretKey::from_seed(&[0; 32]);
    let outsider = Link::new(
        0,
        secret_key,
        link_key.clone(),
        Scheme::stand_in(),
        genesis_ledger,
        radio,
        Default::default(),
        LocalTime(0),
    );
    let seal_probe = |link: &Link| link.seal_lent(GridTime(0), &[0; 16]);
    core.downcast_ref::<slotledger_consensus::Node>()
        .is_some_and(|node| seal_probe(node.link()) == seal_probe(&outsider))
}
