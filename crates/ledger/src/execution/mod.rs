//! The execution of a block, and its result.

mod blocks;
mod date_reports;
mod entries;
mod preview;
mod work;

use slotledger_crypto::Digest;

pub(crate) use self::{blocks::BlockResult, preview::Preview};
use crate::{BlockSalt, Committee, Date, Header, Movement, Outcome, state::State};

/// Everything that follows from one block. [`crate::Ledger::apply`] adopts it.
#[derive(Clone, Debug)]
pub struct Execution {
    /// The hash of `header`.
    pub block_hash: Digest,
    /// The root of the state after the block.
    pub state_root: Digest,
    /// The block's header.
    pub header: Header,
    /// The salt of the hashes in `header`. A node stores it with the block, and never transmits it.
    pub salt: Option<BlockSalt>,
    /// The outcomes by entry index.
    pub outcomes: Vec<Outcome>,
    /// By entry index, the entry's sequence number at its depot: what `reverse` targets, and a transfer's waybill.
    pub sequences: Vec<u64>,
    /// The stock movements of the applied entries, in entry order.
    pub movements: Vec<Movement>,
    /// Whether the block changed or removed the meaning of an item name, a unit or a pack.
    pub has_changed_spellings: bool,
    pub(crate) state: State,
}

impl Execution {
    /// Returns the agreed date after the block.
    pub fn date(&self) -> Date {
        self.state.globals.date
    }

    /// Returns [`Ledger::get_date_epoch`](crate::Ledger::get_date_epoch) after the block.
    pub fn date_epoch(&self) -> u32 {
        self.state.settings.date_corrections.len() as u32
    }

    /// Returns the signers of the next height.
    pub fn next_committee(&self) -> &Committee {
        &self.state.committee
    }
}
