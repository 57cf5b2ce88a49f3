//! Keeps what a depot's reversals have taken from households, so that officers can undo a thief's reversals.

use std::ops::RangeInclusive;

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    CardNumber, Date,
    state::{
        Charge, ClearedUsages, Handover, Household, IssuedLine, Parcel, RestoredHandovers, Reversal, ReversalLog,
        ReversedChange, Usage,
    },
};

const RETENTION_DAYS: u16 = 31;
/// Beyond this number of records, only the reversals of entries that precede the last of those are recorded. So a thief's
/// own entries displace no record, and the size of the undo log bounds the excess.
const MAX_RECORD_COUNT: u32 = 512;
/// Each reversal deletes up to this number of expired records.
const MAX_DELETION_COUNT: usize = 2;

fn get_depot_ids(depot: NodeIndex) -> RangeInclusive<(NodeIndex, u64)> {
    (depot, 0)..=(depot, u64::MAX)
}

/// Returns a handover to the household with `first_card` whose refund removes `usage`.
fn describe_usage(first_card: CardNumber, usage: &Usage) -> Option<Handover> {
    let charge = Charge::Usage { epoch: usage.epoch, ordinal: usage.ordinal? };
    let line = IssuedLine { item: usage.item, parcels: vec![Parcel { lot: None, quantity: usage.quantity }], charge };
    Some(Handover { card: Some(first_card), date: usage.collection.date, lines: vec![line] })
}

impl Executor<'_> {
    /// Returns the refund of a handover on `date` that has turned `old_usages` into those of `household`, if it concerns an item with a limit.
    pub(crate) fn describe_refund(
        &self,
        (first_card, date): (CardNumber, Date),
        old_usages: &[Usage],
        household: &Household,
    ) -> Option<ReversedChange> {
        let mut usages = Vec::from_iter(old_usages.iter().copied().filter(|usage| self.has_limit(usage.item)));
        for kept_usage in &household.usages {
            let mut quantity = kept_usage.quantity;
            for usage in usages.iter_mut().filter(|usage| usage.has_same_key(kept_usage)) {
                (usage.quantity, quantity) =
                    (usage.quantity.saturating_sub(quantity), quantity.saturating_sub(usage.quantity));
            }
        }
        usages.retain(|usage| usage.quantity > 0);
        let booked_on = usages.first().map(|usage| (date.add_days(usage.delay_days), usage.epoch))?;
        let usages = ClearedUsages(Household { usages, ..Household::create_unregistered(self.depot) });
        Some(ReversedChange::Usages { first_card, booked_on, usages })
    }

    /// Records that the executing entry has reversed `change` of the depot's entry `target_sequence`.
    pub(crate) fn record_reversal(&mut self, target_sequence: u64, change: Option<ReversedChange>) {
        let Some(change) = change.filter(|_| self.has_version_5_rules()) else { return };
        let oldest_records = self.transaction.scan::<Reversal>(get_depot_ids(self.depot)).take(MAX_DELETION_COUNT);
        let expired_records = oldest_records.filter(|(_, reversal)| {
            let date = self.settings.correct_recorded_date(reversal.date, reversal.epoch);
            date.add_days(RETENTION_DAYS) < self.settings.retention_date
        });
        Vec::from_iter(expired_records).into_iter().for_each(|(id, _)| self.delete_reversal(id));
        let mut log: ReversalLog = self.transaction.get(self.depot).unwrap_or_default();
        let sequence = self.depot_record.next_sequence;
        if log.record_count < MAX_RECORD_COUNT {
            log.last_sequence = sequence;
        }
        if target_sequence < log.last_sequence {
            log.record_count += 1;
            self.transaction.put(self.depot, &log);
            let (date, epoch) = (self.globals.date, self.settings.get_epoch());
            self.transaction.put((self.depot, sequence), &Reversal { target_sequence, date, epoch, change });
        }
    }

    /// Deletes and returns the reversals of `depot` that pass `is_selected` with their sequence number, latest first.
    pub(super) fn take_reversals(
        &mut self,
        depot: NodeIndex,
        is_selected: impl Fn(&Self, u64, &Reversal) -> bool,
    ) -> Vec<(NodeIndex, Reversal)> {
        let records = self.transaction.scan::<Reversal>(get_depot_ids(depot));
        let records = Vec::from_iter(records.filter(|((_, sequence), it)| is_selected(self, *sequence, it)));
        records.iter().for_each(|&(id, _)| self.delete_reversal(id));
        records.into_iter().rev().map(|(_, reversal)| (depot, reversal)).collect()
    }

    fn delete_reversal(&mut self, id @ (depot, _): (NodeIndex, u64)) {
        self.transaction.delete::<Reversal>(id);
        self.transaction.edit::<ReversalLog>(depot).record_count -= 1;
    }

    /// Charges the usages again that `reversals` have refunded.
    pub(super) fn restore_reversed_usages(&mut self, reversals: &[(NodeIndex, Reversal)]) {
        for (depot, reversal) in reversals {
            if let ReversedChange::Usages { first_card, usages: ClearedUsages(refund), .. } = &reversal.change {
                refund.usages.iter().for_each(|usage| self.restore_usage(*first_card, usage));
                let handovers = Vec::from_iter(refund.usages.iter().filter_map(|it| describe_usage(*first_card, it)));
                self.transaction.put((*depot, reversal.target_sequence), &RestoredHandovers(handovers));
            }
        }
    }

    /// Returns whether `card` is withdrawn, or has only the empty record that an undone registration leaves.
    fn is_card_free(&self, card: CardNumber) -> bool {
        let is_empty = |household: Household| {
            !household.is_registered()
                && household.first_card.is_none()
                && household.usages.iter().all(|usage| usage.quantity == 0)
        };
        self.get_withdrawal(card).is_some() || self.get_household(card).is_some_and(is_empty)
    }

    /// Makes each replacement and change of members again that `reversals` have withdrawn, unless one of its cards has
    /// changed since. The latest reversal comes first, because its target may be the basis of the others.
    pub(super) fn restore_reversed_cards(&mut self, reversals: &[(NodeIndex, Reversal)]) {
        for (_, reversal) in reversals {
            match reversal.change {
                ReversedChange::Replacement { first_card, old_card, replacement }
                    if self.is_card_free(replacement.new_card)
                        && self.find_former_holder(first_card).is_some_and(|(card, _)| card == old_card) =>
                {
                    self.restore_replacement(old_card, replacement)
                }
                ReversedChange::Members { change, next_id } => self.restore_change(&change, next_id),
                _ => {}
            }
        }
    }
}
