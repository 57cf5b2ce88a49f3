//! Reversal of a depot's entries, and the bounded log that allows it.

use slotledger_crypto::NodeIndex;

use super::{Executor, stock::Cause};
use crate::{
    ItemIndex, MovementKind, Rejection,
    state::{CountEffects, DepotRecord, Flag, Handover, Parcel, Transaction, UndoRecord},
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
    pub(super) fn execute_reverse(&mut self, sequence: u64) -> Result<(), Rejection> {
        let id = (self.depot, sequence);
        if let Some(record) = self.transaction.get(id) {
            self.undo_entry(sequence, record)?;
            self.depot_record.undo_log_bytes -= self.transaction.get_size::<UndoRecord>(id) + RECORD_OVERHEAD_BYTES;
            self.depot_record.undo_log_bytes -= delete_count_effects(&mut self.transaction, id);
        } else if self.transaction.get::<Flag>(id).is_none()
            && !self.withdraw_request(sequence)
            && !self.release_hold(sequence)
        {
            self.undo_transfer(sequence)?;
        }
        self.close_flags(sequence);
        self.put_undo_record(sequence, &UndoRecord::Reversed { reversed_by: self.depot_record.next_sequence });
        Ok(())
    }

    /// Makes the executing entry reversible. It must be the rule's last step.
    pub(super) fn append_undo_record(&mut self, record: &UndoRecord) {
        if !self.document.effects.is_empty() {
            let id = (self.depot, self.depot_record.next_sequence);
            self.depot_record.undo_log_bytes +=
                self.transaction.put(id, &self.document.effects) + RECORD_OVERHEAD_BYTES;
        }
        self.put_undo_record(self.depot_record.next_sequence, record);
    }

    /// Iterates over `depot`'s undo records with their sequence numbers, oldest first.
    pub(super) fn scan_undo_log(&self, depot: NodeIndex) -> impl Iterator<Item = (u64, UndoRecord)> {
        self.transaction.scan((depot, 0)..=(depot, u64::MAX)).map(|((_, sequence), record)| (sequence, record))
    }

    fn undo_entry(&mut self, sequence: u64, record: UndoRecord) -> Result<(), Rejection> {
        match record {
            UndoRecord::Reversed { reversed_by } => Err(Rejection::AlreadyReversed { sequence, reversed_by }),
            UndoRecord::Issue(handover) | UndoRecord::Basket(handover) | UndoRecord::OfflineIssue(handover) => {
                self.undo_handover(sequence, &handover, MovementKind::Issue)
            }
            UndoRecord::LateIssue(handover) => self.undo_handover(sequence, &handover, MovementKind::LateIssue),
            UndoRecord::WriteOff { item, parcels } => {
                self.restore_stock(sequence, item, &parcels, MovementKind::WriteOff)
            }
            UndoRecord::Receive { item, parcel } => {
                let parcels = self.apply_expiry_changes(sequence, item, &[parcel])?;
                if self.has_frozen_rules() {
                    self.check_not_counted_by_legacy_rules(sequence, item, false)?;
                    self.check_not_counted(sequence, item, &parcels, false)?;
                }
                self.remove_parcels(item, &parcels, Cause::create_reversal(MovementKind::Receive))
            }
            UndoRecord::Count { item, parcels, is_surplus } => {
                let parcels = self.apply_expiry_changes(sequence, item, &parcels)?;
                match self.has_frozen_rules() {
                    true => self.undo_frozen_count(sequence, item, &parcels, is_surplus),
                    false => self.undo_count(sequence, item, &parcels, is_surplus),
                }
            }
            UndoRecord::ReplaceCard { old_card, new_card } => self.undo_replace_card(sequence, old_card, new_card),
            UndoRecord::MemberChange { id, .. } => self.reverse_change(sequence, id),
            UndoRecord::CorrectExpiry { item, old_parcels, new_lot } => {
                self.undo_correct_expiry(sequence, item, old_parcels, &new_lot)
            }
            UndoRecord::Settlement { settlement, shipments } => self.undo_settlement(sequence, settlement, shipments),
        }
    }

    fn undo_handover(&mut self, sequence: u64, handover: &Handover, kind: MovementKind) -> Result<(), Rejection> {
        handover.lines.iter().try_for_each(|line| self.restore_stock(sequence, line.item, &line.parcels, kind))?;
        self.refund_handover(sequence, handover);
        Ok(())
    }

    fn refund_handover(&mut self, sequence: u64, Handover { card, date, lines }: &Handover) {
        if let Some((card, mut household)) = card.and_then(|card| self.find_former_holder(card)) {
            let was_served = self.is_served_today(&household);
            let first_card = household.first_card.unwrap_or(card);
            for line in lines.iter().rev() {
                // A correction of the date must not charge a reversed collection again.
                self.update_cleared_usages(first_card..=first_card, |it, cleared| it.refund_line(cleared, line, *date));
                if !self.is_refunded(&household, sequence, line, *date) {
                    let old_household = household.clone();
                    self.refund_line(&mut household, line, *date);
                    self.refund_overdraws([&old_household, &household], line.item, *date);
                }
            }
            if self.has_version_3_rules() && was_served && !self.is_served_today(&household) {
                let mut activity = self.roll_activity();
                activity.household_count = activity.household_count.saturating_sub(1);
                self.transaction.put(self.depot, &activity);
            }
            self.put_household(card, household);
        }
    }

    fn put_undo_record(&mut self, sequence: u64, record: &UndoRecord) {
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
        for id in evicted_ids {
            self.transaction.delete::<UndoRecord>(id);
            delete_count_effects(&mut self.transaction, id);
        }
    }

    fn restore_stock(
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
