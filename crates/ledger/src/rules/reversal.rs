//! Reversal of a depot's recent entries, and the bounded log that allows it.

use super::{Executor, stock::Cause};
use crate::{
    ItemIndex, Line, MovementKind, Rejection,
    state::{Parcel, UndoRecord, Waybill, sum_quantities},
};

/// The size of one depot's undo log: about 2,500 issues.
const MAX_UNDO_LOG_BYTES: usize = 32 * 1024;
/// Eviction frees this much beyond the excess, so that the log's oldest leaf is not rewritten for every entry.
const EVICTION_BYTES: usize = 512;

impl Executor<'_> {
    pub(super) fn execute_reverse(&mut self, sequence: u64) -> Result<(), Rejection> {
        let id = (self.depot, sequence);
        let create_cause = |kind, counterparty| Cause { kind, is_reversal: true, counterparty };
        match self.transaction.get(id).ok_or(Rejection::NotReversible(sequence))? {
            UndoRecord::Reversed { reversed_by } => return Err(Rejection::AlreadyReversed { sequence, reversed_by }),
            UndoRecord::Issue { card, date, lines } => {
                for line in &lines {
                    self.restore_stock(sequence, line.item, &line.parcels, create_cause(MovementKind::Issue, None))?;
                }
                if let Some(card) = card {
                    self.refund_household(card, date, &lines);
                }
            }
            UndoRecord::WriteOff { item, parcels } => {
                self.restore_stock(sequence, item, &parcels, create_cause(MovementKind::WriteOff, None))?;
            }
            UndoRecord::Receive { item, parcel } => {
                check_not_counted_since(sequence, self.get_stock(item).shortage_sequence)?;
                let line = Line { item, quantity: parcel.quantity, lot: parcel.lot_code().cloned() };
                self.remove_stock(&line, create_cause(MovementKind::Receive, None))?;
            }
            UndoRecord::Transfer { item, receiver } => {
                let waybill_id = (((receiver, self.depot), item), sequence);
                let mut waybill = (self.transaction.get::<Waybill>(waybill_id))
                    .filter(|waybill| sum_quantities(&waybill.parcels) == waybill.sent_quantity)
                    .ok_or(Rejection::TransferConfirmed(sequence))?;
                let parcels = std::mem::take(&mut waybill.parcels);
                self.restore_stock(sequence, item, &parcels, create_cause(MovementKind::TransferOut, Some(receiver)))?;
                self.update_waybill(waybill_id, &waybill, parcels.len());
            }
        }
        self.depot_record.undo_log_bytes -= self.transaction.get_size::<UndoRecord>(id);
        self.put_undo_record(sequence, &UndoRecord::Reversed { reversed_by: self.depot_record.next_sequence });
        Ok(())
    }

    /// Makes the executing entry reversible. It must be the rule's last step.
    pub(super) fn append_undo_record(&mut self, record: &UndoRecord) {
        self.put_undo_record(self.depot_record.next_sequence, record);
    }

    fn put_undo_record(&mut self, sequence: u64, record: &UndoRecord) {
        let log_bytes = &mut self.depot_record.undo_log_bytes;
        *log_bytes += self.transaction.put((self.depot, sequence), record);
        if *log_bytes <= MAX_UNDO_LOG_BYTES {
            return;
        }
        let mut evicted_ids = Vec::new();
        for (id, _) in self.transaction.scan::<UndoRecord>((self.depot, 0)..=(self.depot, u64::MAX)) {
            *log_bytes -= self.transaction.get_size::<UndoRecord>(id);
            evicted_ids.push(id);
            if *log_bytes <= MAX_UNDO_LOG_BYTES - EVICTION_BYTES {
                break;
            }
        }
        evicted_ids.into_iter().for_each(|id| self.transaction.delete::<UndoRecord>(id));
    }

    fn restore_stock(
        &mut self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
        cause: Cause,
    ) -> Result<(), Rejection> {
        check_not_counted_since(sequence, self.get_stock(item).surplus_sequence)?;
        self.add_stock(item, parcels, cause)
    }
}

/// A later count that moved the stock in the same direction as the reversal may have corrected the same error.
fn check_not_counted_since(sequence: u64, count_sequence: Option<u64>) -> Result<(), Rejection> {
    count_sequence
        .filter(|&count_sequence| count_sequence > sequence)
        .map(Rejection::CorrectedByCount)
        .map_or(Ok(()), Err)
}
