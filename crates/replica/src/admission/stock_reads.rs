//! The entries that the node had accepted whenever it showed its depot's stock.

use std::{collections::BTreeMap, ops::RangeInclusive};

use slotledger_core_api::Ticket;

/// Bounds the memory. A count whose `book_quantity` is older asks about the entries that may have been pending.
const MAX_READ_COUNT: usize = 4_096;

/// By the number of the depot's committed entries, the last ticket at the latest read of this boot.
#[derive(Default)]
pub(crate) struct StockReads(BTreeMap<u64, Ticket>);

impl StockReads {
    pub fn record_read(&mut self, end_sequence: u64, last_ticket: Ticket) {
        let ticket = self.0.entry(end_sequence).or_default();
        *ticket = last_ticket.max(*ticket);
        if self.0.len() > MAX_READ_COUNT {
            self.0.pop_first();
        }
    }

    /// Implements [`slotledger_ledger::DepotHistory::find_last_read_ticket`].
    pub fn find_last_ticket(&self, end_sequences: RangeInclusive<u64>) -> Option<Ticket> {
        let reads = self.0.range(..=end_sequences.end()).rev().take_while(|(it, _)| end_sequences.contains(it));
        reads.map(|(_, &ticket)| ticket).max()
    }
}
