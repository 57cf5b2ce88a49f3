//! The log that applies corrections of expiry dates to goods that come back later.

use super::Executor;
use crate::{
    Date, ItemIndex, Rejection,
    state::{ExpiryChange, ExpiryLog, Lot, Parcel, UndoRecord},
};

const MAX_EXPIRY_CHANGES: usize = 256;

impl ExpiryLog {
    /// Gives `parcels` of `item` the dates of the changes after the entry `sequence`.
    pub(crate) fn apply_changes(&self, sequence: u64, item: ItemIndex, parcels: &mut [Parcel]) {
        for change in self.changes.iter().filter(|change| change.item == item && change.sequence > sequence) {
            for lot in parcels.iter_mut().filter_map(|parcel| parcel.lot.as_mut()) {
                if lot.code == change.lot.code && change.old_date.is_none_or(|date| date == lot.expires_on) {
                    lot.expires_on = change.lot.expires_on;
                }
            }
        }
    }
}

impl Executor<'_> {
    /// Returns `parcels`, which the depot's entry `sequence` moved, with the expiry dates that it has corrected since.
    pub fn apply_expiry_changes(
        &mut self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
    ) -> Result<Vec<Parcel>, Rejection> {
        let mut parcels = parcels.to_vec();
        if !self.has_version_3_rules() || parcels.iter().all(|parcel| parcel.lot.is_none()) {
            return Ok(parcels);
        }
        let log = self.get_expiry_log();
        if log.evicted_sequences.get(&item).is_some_and(|&evicted_sequence| evicted_sequence > sequence) {
            return Err(Rejection::ExpiryHistoryIncomplete(sequence));
        }
        log.apply_changes(sequence, item, &mut parcels);
        self.transaction.put(self.depot, &log);
        Ok(parcels)
    }

    /// Rule version 2 has no [`ExpiryLog`], so the first one holds the corrections that are still in the undo log.
    pub fn get_expiry_log(&self) -> ExpiryLog {
        self.transaction.get(self.depot).unwrap_or_else(|| {
            let changes = self.scan_undo_log(self.depot).filter_map(|(sequence, record)| match record {
                UndoRecord::CorrectExpiry { item, new_lot, .. } => {
                    Some(ExpiryChange { sequence, item, lot: new_lot, old_date: None, was_date_held: false })
                }
                _ => None,
            });
            ExpiryLog { changes: changes.collect(), ..ExpiryLog::default() }
        })
    }

    pub fn log_expiry_change(&mut self, item: ItemIndex, lot: Lot, old_date: Option<Date>, was_date_held: bool) {
        let mut log = self.get_expiry_log();
        log.changes.push(ExpiryChange {
            sequence: self.depot_record.next_sequence,
            item,
            lot,
            old_date,
            was_date_held,
        });
        for change in log.changes.drain(..log.changes.len().saturating_sub(MAX_EXPIRY_CHANGES)) {
            log.evicted_sequences.insert(change.item, change.sequence);
        }
        self.transaction.put(self.depot, &log);
    }
}
