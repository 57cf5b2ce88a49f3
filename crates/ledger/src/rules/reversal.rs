//! Reversal of a depot's entries, and the bounded log that allows it.

use super::{Executor, stock::Cause};
use crate::{
    ItemIndex, Line, MovementKind, Rejection,
    state::{DepotRecord, Parcel, Route, UndoRecord, Waybill, WaybillRoute, sum_quantities},
};

/// The size of one depot's undo log: about 2,000 issues.
const MAX_UNDO_LOG_BYTES: usize = 48 * 1024;
/// What the trie spends on a record beside its value.
const RECORD_OVERHEAD_BYTES: usize = 10;
/// Eviction frees this much beyond the excess, so that the log's oldest leaf is not rewritten for every entry.
const EVICTION_BYTES: usize = 1024;

impl Executor<'_> {
    pub(super) fn execute_reverse(&mut self, sequence: u64) -> Result<(), Rejection> {
        let id = (self.depot, sequence);
        if let Some(WaybillRoute(route)) = self.transaction.get(id) {
            self.undo_transfer(sequence, route)?;
        } else {
            self.undo_entry(sequence, self.transaction.get(id).ok_or(Rejection::NotReversible(sequence))?)?;
            self.depot_record.undo_log_bytes -= self.transaction.get_size::<UndoRecord>(id) + RECORD_OVERHEAD_BYTES;
        }
        self.put_undo_record(sequence, &UndoRecord::Reversed { reversed_by: self.depot_record.next_sequence });
        Ok(())
    }

    /// Makes the executing entry reversible. It must be the rule's last step.
    pub(super) fn append_undo_record(&mut self, record: &UndoRecord) {
        self.put_undo_record(self.depot_record.next_sequence, record);
    }

    fn undo_entry(&mut self, sequence: u64, record: UndoRecord) -> Result<(), Rejection> {
        match record {
            UndoRecord::Reversed { reversed_by } => return Err(Rejection::AlreadyReversed { sequence, reversed_by }),
            UndoRecord::Issue { card, date, lines } => {
                for line in &lines {
                    self.restore_stock(sequence, line.item, &line.parcels, create_cause(MovementKind::Issue))?;
                }
                if let Some(card) = card {
                    self.refund_household(card, date, &lines);
                }
            }
            UndoRecord::WriteOff { item, parcels } => {
                self.restore_stock(sequence, item, &parcels, create_cause(MovementKind::WriteOff))?;
            }
            UndoRecord::Receive { item, parcel } => {
                check_not_counted_since(sequence, self.get_stock(item).shortage_sequence)?;
                let line = Line { item, quantity: parcel.quantity, lot: parcel.lot_code().cloned() };
                self.remove_stock(&line, create_cause(MovementKind::Receive))?;
            }
        }
        Ok(())
    }

    fn undo_transfer(&mut self, sequence: u64, route: Route) -> Result<(), Rejection> {
        let ((receiver, _), item) = route;
        let mut waybill: Waybill = self.transaction.get((route, sequence)).expect("a WaybillRoute has its Waybill");
        let parcels = std::mem::take(&mut waybill.parcels);
        if sum_quantities(&parcels) < waybill.sent_quantity {
            return Err(Rejection::TransferConfirmed(sequence));
        }
        let cause = Cause { counterparty: Some(receiver), ..create_cause(MovementKind::TransferOut) };
        self.restore_stock(sequence, item, &parcels, cause)?;
        self.update_waybill((route, sequence), &waybill, parcels.len());
        Ok(())
    }

    fn put_undo_record(&mut self, sequence: u64, record: &UndoRecord) {
        let DepotRecord { undo_log_bytes: log_bytes, undo_log_start: log_start, .. } = &mut self.depot_record;
        *log_start = sequence.min(*log_start);
        *log_bytes += self.transaction.put((self.depot, sequence), record) + RECORD_OVERHEAD_BYTES;
        if *log_bytes <= MAX_UNDO_LOG_BYTES {
            return;
        }
        let mut evicted_ids = Vec::new();
        for (id, _) in self.transaction.scan::<UndoRecord>((self.depot, *log_start)..=(self.depot, u64::MAX)) {
            *log_bytes -= self.transaction.get_size::<UndoRecord>(id) + RECORD_OVERHEAD_BYTES;
            *log_start = id.1;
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

fn create_cause(kind: MovementKind) -> Cause {
    Cause { kind, is_reversal: true, counterparty: None }
}

/// A later count that moved the stock in the same direction as the reversal may have corrected the same error.
fn check_not_counted_since(sequence: u64, count_sequence: Option<u64>) -> Result<(), Rejection> {
    match count_sequence {
        Some(count_sequence) if count_sequence > sequence => Err(Rejection::CorrectedByCount(count_sequence)),
        _ => Ok(()),
    }
}
