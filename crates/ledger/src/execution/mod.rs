//! The execution of a block, and its result.

mod blocks;
mod date_reports;
mod entries;
mod preview;

use std::sync::Arc;

use slotledger_crypto::{Digest, NodeIndex};

pub(crate) use self::{blocks::BlockResult, preview::Preview};
use crate::{BlockSalt, Committee, Date, Header, ItemIndex, Movement, Outcome, state::State};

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
    /// The stock before the block, if the block has advanced the date.
    pub closing_stock: Option<Arc<ClosingStock>>,
    pub(crate) state: State,
}

/// The stock of all depots at the end of a date.
#[derive(Debug)]
pub struct ClosingStock {
    /// The date that has ended.
    pub date: Date,
    /// The result of [`Ledger::iter_usable_parcels`](crate::Ledger::iter_usable_parcels).
    pub parcels: Vec<UsableParcel>,
}

/// A part of a depot's stock that is not recalled.
#[derive(Clone, Copy, Debug)]
pub struct UsableParcel {
    /// The depot that holds it.
    pub depot: NodeIndex,
    /// The item.
    pub item: ItemIndex,
    /// The quantity in base units.
    pub quantity: u64,
    /// The expiry date, if the item is tracked by lot.
    pub expires_on: Option<Date>,
}

impl UsableParcel {
    /// Returns whether the parcel has not expired by `date`.
    pub fn is_usable_on(&self, date: Date) -> bool {
        self.expires_on.is_none_or(|expires_on| date <= expires_on)
    }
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
