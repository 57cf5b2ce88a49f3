//! The bounded log that allows the reversal of a depot's entries.

use slotledger_crypto::NodeIndex;

use super::{Executor, stock::Cause};
use crate::{
    ItemIndex, MovementKind, Rejection,
    state::{CountEffects, DepotRecord, EvictedScans, Handover, Parcel, Transaction, UndoRecord},
};

/// The size of one depot's undo log: about 2,000 issues.
const MAX_UNDO_LOG_BYTES: usize = 54 * 1024;
/// From rule version 3, the log grows up to [`MAX_EXTENDED_UNDO_LOG_BYTES`] to hold this many entries.
const MIN_UNDO_LOG_ENTRIES: u64 = 2000;
const MAX_EXTENDED_UNDO_LOG_BYTES: usize = 128 * 1024;
const LEGACY_MAX_UNDO_LOG_BYTES: usize = 48 * 1024;
/// What the trie spends on a record beside its value.
const RECORD_OVERHEAD_BYTES: usize = 10;
/// Eviction frees this much beyond the excess, so that the log's oldest leaf is not rewritten for every entry.
const EVICTION_BYTES: usize = 1024;
/// The length of [`EvictedScans`] beyond which it drops the oldest.
const MAX_EVICTED_SCAN_COUNT: usize = 32;

/// Returns what the undo log is charged for the [`CountEffects`] of the entry `id`.
fn get_charged_size(transaction: &Transaction, id: (NodeIndex, u64)) -> usize {
    match transaction.get_size::<CountEffects>(id) {
        0 => 0,
        size => size + RECORD_OVERHEAD_BYTES,
    }
}

/// Returns the size that the undo log was charged for the deleted record.
fn delete_count_effects(transaction: &mut Transaction, id: (NodeIndex, u64)) -> usize {
    let size = get_charged_size(transaction, id);
    if size > 0 {
        transaction.delete::<CountEffects>(id);
    }
    size
}

impl Executor<'_> {
    /// Makes the executing entry reversible. It must be the rule's last step.
    pub fn append_undo_record(&mut self, record: &UndoRecord) {
        if !self.document.effects.is_empty() {
            let id = (self.depot, self.depot_record.next_sequence);
            self.depot_record.undo_log_bytes +=
                self.transaction.put(id, &self.document.effects) + RECORD_OVERHEAD_BYTES;
        }
        self.put_undo_record(self.depot_record.next_sequence, record);
    }

    /// Stops charging the log for the record of the depot's entry `sequence`, which is about to be replaced.
    pub fn release_undo_bytes(&mut self, sequence: u64) {
        let id = (self.depot, sequence);
        self.depot_record.undo_log_bytes -= self.transaction.get_size::<UndoRecord>(id) + RECORD_OVERHEAD_BYTES;
        self.depot_record.undo_log_bytes -= delete_count_effects(&mut self.transaction, id);
    }

    /// Iterates over `depot`'s undo records with their sequence numbers, oldest first.
    pub fn scan_undo_log(&self, depot: NodeIndex) -> impl Iterator<Item = (u64, UndoRecord)> {
        self.transaction.scan((depot, 0)..=(depot, u64::MAX)).map(|((_, sequence), record)| (sequence, record))
    }

    pub fn put_undo_record(&mut self, sequence: u64, record: &UndoRecord) {
        let max_bytes = if self.has_legacy_rules() { LEGACY_MAX_UNDO_LOG_BYTES } else { MAX_UNDO_LOG_BYTES };
        let first_kept_sequence = match self.has_version_3_rules() {
            true => self.depot_record.next_sequence.saturating_sub(MIN_UNDO_LOG_ENTRIES),
            false => u64::MAX,
        };
        let DepotRecord { undo_log_bytes: log_bytes, undo_log_start: log_start, .. } = &mut self.depot_record;
        *log_start = sequence.min(*log_start);
        *log_bytes += self.transaction.put((self.depot, sequence), record) + RECORD_OVERHEAD_BYTES;
        if *log_bytes <= max_bytes {
            return;
        }
        let mut evicted_ids = Vec::new();
        for (id, _) in self.transaction.scan::<UndoRecord>((self.depot, *log_start)..=(self.depot, u64::MAX)) {
            if id.1 >= first_kept_sequence && *log_bytes <= MAX_EXTENDED_UNDO_LOG_BYTES {
                break;
            }
            *log_bytes -= self.transaction.get_size::<UndoRecord>(id) + RECORD_OVERHEAD_BYTES;
            *log_bytes -= get_charged_size(&self.transaction, id);
            *log_start = id.1;
            evicted_ids.push(id);
            if *log_bytes <= max_bytes - EVICTION_BYTES {
                break;
            }
        }
        if self.has_version_5_rules() && self.document.facts.offline_tag.is_some() {
            self.retain_scans(&evicted_ids);
        }
        for id in evicted_ids {
            self.transaction.delete::<UndoRecord>(id);
            delete_count_effects(&mut self.transaction, id);
        }
    }

    /// Keeps the scans among `evicted_ids` reversible. A scan that was on air when an outage began may have its withdrawal
    /// behind any number of offline entries.
    fn retain_scans(&mut self, evicted_ids: &[(NodeIndex, u64)]) {
        let ids = evicted_ids.iter().filter(|&&id| self.transaction.get_size::<CountEffects>(id) == 0);
        let new_scans = Vec::from_iter(ids.filter_map(|&id| match self.transaction.get(id)? {
            UndoRecord::Issue(handover) | UndoRecord::Basket(handover) => handover.card.map(|_| (id.1, handover)),
            _ => None,
        }));
        if !new_scans.is_empty() {
            let EvictedScans(scans) = self.transaction.edit(self.depot);
            scans.extend(new_scans);
            scans.drain(..scans.len().saturating_sub(MAX_EVICTED_SCAN_COUNT));
        }
    }

    /// Deletes and returns the depot's scan `sequence` from its [`EvictedScans`].
    pub fn take_evicted_scan(&mut self, sequence: u64) -> Option<Handover> {
        let EvictedScans(scans) = self.transaction.get(self.depot)?;
        let index = scans.iter().position(|(other, _)| *other == sequence)?;
        Some(self.transaction.edit::<EvictedScans>(self.depot).0.remove(index).1)
    }

    pub fn restore_stock(
        &mut self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
        kind: MovementKind,
    ) -> Result<(), Rejection> {
        if self.has_frozen_rules() {
            self.check_not_counted_by_legacy_rules(sequence, item, true)?;
            self.check_not_counted(sequence, item, parcels, true)?;
        }
        let parcels = self.apply_expiry_changes(sequence, item, parcels)?;
        self.add_stock(item, &parcels, Cause::create_reversal(kind))
    }
}
