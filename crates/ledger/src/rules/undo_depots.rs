//! Undoes what stolen depots did to households.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    AdminError, CardNumber, Date, ItemIndex, KeptCollections,
    state::{
        CardRecord, Charge, DepotRecord, Handover, Household, IssuedLine, RefundedRanges, Replacement,
        ReplacementChange, ReplacementOrigin, RestoredHandovers, Reversal, ReversedChange, UndoRecord, UndoneEntries,
        Usage,
    },
};

/// The entries to undo.
#[derive(Clone, Copy)]
struct Scope<'a> {
    depots: &'a [NodeIndex],
    since: Date,
}

/// By present card, item and start of the ration period, what stays charged of the first date of a [`Scope`].
type KeptQuantities = BTreeMap<(CardNumber, ItemIndex, Option<Date>), u64>;

/// The cards that a [`Scope`] concerns.
#[derive(Default)]
struct AffectedCards {
    charged_cards: Vec<CardNumber>,
    replaced_cards: Vec<CardNumber>,
    /// A card with a recent sum over several depots.
    mixed_sum_card: Option<CardNumber>,
}

impl Executor<'_> {
    /// Clears the collections that `depots` booked from `since` on, and returns each household to the card that it had before
    /// them. A replacement stands while another depot's replacement of the new card does, because that depot saw the household.
    /// It also undoes their provisional changes of the register, and their reversals of earlier entries for households.
    pub(super) fn undo_depots(&mut self, depots: &[NodeIndex], since: Date) -> Result<(), AdminError> {
        let scope = Scope { depots, since };
        let mut reversals = Vec::new();
        for &depot in depots {
            reversals.extend(self.take_reversals(depot, |executor, _, it| {
                executor.settings.correct_recorded_date(it.date, it.epoch) >= since
            }));
        }
        reversals.retain(|(_, reversal)| self.get_target_date(reversal) < since);
        self.restore_reversed_usages(&reversals);
        let AffectedCards { charged_cards, mut replaced_cards, mixed_sum_card } = self.find_affected_cards(scope)?;
        let mut is_changed = self.refund_usages(scope, charged_cards, KeptQuantities::new()) || !reversals.is_empty();
        if self.has_version_3_rules() {
            for &depot in depots {
                mixed_sum_card.map_or(Ok(()), |card| self.check_undo_log_complete(depot, since, card))?;
                is_changed |= self.refund_mixed_sums(depot, since);
            }
            is_changed |= self.mark_replacements_undone(&mut replaced_cards);
        } else {
            replaced_cards.retain(|&card| {
                self.iter_replacements(card).all(|(_, depot, date)| depots.contains(&depot) && date >= since)
            });
        }
        is_changed |= self.undo_depot_changes(depots, since);
        if !is_changed && replaced_cards.is_empty() {
            return Err(AdminError::Invalid(format!("depots {depots:?} have changed no household since {since}")));
        }
        replaced_cards.into_iter().for_each(|card| self.withdraw_replacements(card));
        self.restore_reversed_cards(&reversals);
        Ok(())
    }

    /// Returns the date on which the target of `reversal` was booked.
    fn get_target_date(&self, reversal: &Reversal) -> Date {
        let (date, epoch) = match reversal.change {
            ReversedChange::Usages { booked_on, .. } => booked_on,
            ReversedChange::Replacement { replacement, .. } => (replacement.date, replacement.origin.epoch),
            ReversedChange::Members { change, .. } => (change.date, change.epoch),
        };
        self.settings.correct_recorded_date(date, epoch)
    }

    /// Fails if the first date of `scope` splits a sum.
    fn find_affected_cards(&self, scope: Scope) -> Result<AffectedCards, AdminError> {
        let (mut cards, mut sums) = (AffectedCards::default(), BTreeMap::new());
        for (card, record) in self.transaction.scan::<CardRecord>(0..=CardNumber::MAX) {
            if self.is_replacement_in_scope(scope, card, &record) {
                cards.replaced_cards.push(card);
            } else if let Some(household) = self.read_household(record) {
                sums.extend(self.iter_sum_dates(scope, &household).map(|dates| (dates, card)));
                if household.usages.iter().any(|usage| self.is_usage_in_scope(scope, usage)) {
                    cards.charged_cards.push(card);
                }
                let is_recent_mixed_sum = |usage: &Usage| {
                    usage.is_mixed_sum()
                        && usage.quantity > 0
                        && self.has_limit(usage.item)
                        && self.get_booking_date(usage, usage.collection.date) >= scope.since
                };
                cards.mixed_sum_card =
                    cards.mixed_sum_card.or(household.usages.iter().any(is_recent_mixed_sum).then_some(card));
            }
        }
        self.check_sums_not_split(scope.since, &sums).map(|()| cards)
    }

    /// Clears the usages of `cards` in `scope`, except for `kept_quantities`. Returns whether any has changed.
    fn refund_usages(&mut self, scope: Scope, cards: Vec<CardNumber>, mut kept_quantities: KeptQuantities) -> bool {
        let mut is_changed = false;
        for card in cards {
            let Some(mut household) = self.get_household(card) else { continue };
            // By item, the first date of a refunded collection.
            let mut first_dates = BTreeMap::new();
            for index in 0..household.usages.len() {
                let usage = household.usages[index];
                if self.is_usage_in_scope(scope, &usage) {
                    let old_household = household.clone();
                    let is_first_date = self.get_booking_date(&usage, usage.get_first_date()) <= scope.since;
                    let date = self.settings.correct_date(&usage);
                    let key = (card, usage.item, self.get_period(usage.item, date).map(|period| period.start));
                    let kept_quantity = kept_quantities.get_mut(&key).filter(|_| is_first_date);
                    let quantity = kept_quantity.as_ref().map_or(0, |quantity| usage.quantity.min(**quantity));
                    kept_quantity.into_iter().for_each(|kept_quantity| *kept_quantity -= quantity);
                    household.usages[index].quantity = quantity;
                    is_changed |= quantity < usage.quantity;
                    self.refund_overdraws([&old_household, &household], usage.item, date);
                    first_dates.entry(usage.item).and_modify(|it| *it = date.min(*it)).or_insert(date);
                }
            }
            self.put_household(card, household.clone());
            first_dates.into_iter().for_each(|(item, date)| self.release_later_overdraws(&household, item, date));
        }
        is_changed
    }

    /// As [`Self::undo_depots`], for exactly the entries of `depot` from `first_sequence` on. It needs `kept_collections`
    /// only if the undo log has lost one of those entries.
    pub(super) fn undo_entries(
        &mut self,
        depot: NodeIndex,
        first_sequence: u64,
        kept_collections: Option<&KeptCollections>,
    ) -> Result<(), AdminError> {
        let mut reversals = self.take_reversals(depot, |_, sequence, _| sequence >= first_sequence);
        reversals.retain(|(_, reversal)| reversal.target_sequence < first_sequence);
        self.restore_reversed_usages(&reversals);
        let end_sequence = match (self.check_undo_log_start(depot, first_sequence), kept_collections) {
            (Ok(()), _) => self.refund_logged_handovers(depot, first_sequence),
            (Err(_), Some(kept_collections)) => self.refund_unkept_usages(depot, kept_collections)?,
            (Err(error), None) => return Err(error),
        };
        if let Some(end_sequence) = end_sequence {
            self.transaction.edit::<UndoneEntries>(depot).0.push(first_sequence..end_sequence);
        }
        let origins = self.transaction.scan::<ReplacementOrigin>(0..=CardNumber::MAX);
        let cards = origins.filter(|(_, origin)| origin.sequence >= Some(first_sequence)).map(|(card, _)| card);
        let mut replaced_cards =
            Vec::from_iter(cards.filter(|&card| self.get_replacement(card).is_some_and(|it| it.depot == depot)));
        let mut changes = self.list_depot_changes(&[depot], Date::default());
        changes.retain(|_, change| change.sequence >= first_sequence);
        let is_changed = self.mark_replacements_undone(&mut replaced_cards) || end_sequence.is_some();
        if !is_changed && reversals.is_empty() && changes.is_empty() && replaced_cards.is_empty() {
            return Err(AdminError::Invalid(format!(
                "depot {depot} has changed no household from its entry {first_sequence} on"
            )));
        }
        self.undo_changes(changes, false);
        replaced_cards.into_iter().for_each(|card| self.withdraw_replacements(card));
        self.restore_reversed_cards(&reversals);
        Ok(())
    }

    /// Refunds the issues in the undo log of `depot` from `first_sequence` on. Returns the sequence number after the last.
    fn refund_logged_handovers(&mut self, depot: NodeIndex, first_sequence: u64) -> Option<u64> {
        let submitting_depot = std::mem::replace(&mut self.depot, depot);
        let records = self.scan_undo_log(depot).filter(|&(it, _)| it >= first_sequence && !self.is_undone(it));
        let handovers = records.filter_map(|(sequence, record)| Some((sequence, record.into_handover()?)));
        let mut handovers = Vec::from_iter(handovers.filter(|(_, handover)| handover.card.is_some()));
        let restored_records = self.transaction.scan::<RestoredHandovers>((depot, first_sequence)..=(depot, u64::MAX));
        for (id, RestoredHandovers(restored_handovers)) in Vec::from_iter(restored_records) {
            self.transaction.delete::<RestoredHandovers>(id);
            handovers.extend(restored_handovers.into_iter().map(|handover| (id.1, handover)));
        }
        handovers.sort_by_key(|(sequence, _)| *sequence);
        handovers.iter().rev().for_each(|(sequence, handover)| _ = self.refund_handover(*sequence, handover));
        self.depot = submitting_depot;
        handovers.last().map(|(sequence, _)| sequence + 1)
    }

    /// Refunds what `depot` has booked from the date of `kept_collections` on, except for those. Returns the depot's next
    /// sequence number, unless nothing has changed.
    fn refund_unkept_usages(
        &mut self,
        depot: NodeIndex,
        KeptCollections { date, baskets }: &KeptCollections,
    ) -> Result<Option<u64>, AdminError> {
        let scope = Scope { depots: &[depot], since: *date };
        let AffectedCards { charged_cards, mixed_sum_card, .. } = self.find_affected_cards(scope)?;
        mixed_sum_card.map_or(Ok(()), |card| self.check_undo_log_complete(depot, *date, card))?;
        let mut kept_quantities = KeptQuantities::new();
        for basket in baskets {
            for (card, _) in basket.cards.iter().filter_map(|&card| self.find_former_holder(self.find_card_id(card)?)) {
                for &(item, quantity) in &basket.lines {
                    let period_start = self.get_period(item, basket.issued_on).map(|period| period.start);
                    let sum = kept_quantities.entry((card, item, period_start)).or_default();
                    *sum = sum.saturating_add(quantity);
                }
            }
        }
        let end_sequence = self.scan_undo_log(depot).last().map_or(0, |(sequence, _)| sequence + 1);
        Ok(self.refund_usages(scope, charged_cards, kept_quantities).then_some(end_sequence))
    }

    /// Fails if the undo log of `depot` may have lost a record from `first_sequence` on.
    fn check_undo_log_start(&self, depot: NodeIndex, first_sequence: u64) -> Result<(), AdminError> {
        let has_evicted = self.transaction.get::<DepotRecord>(depot).is_some_and(|record| record.undo_log_start > 0);
        // The reversal of an old entry leaves a record below those that were evicted.
        let first_record = self.scan_undo_log(depot).find(|(_, record)| !matches!(record, UndoRecord::Reversed { .. }));
        let oldest_sequence = first_record.map_or(u64::MAX, |(sequence, _)| sequence);
        if has_evicted && oldest_sequence > first_sequence {
            return Err(AdminError::Invalid(format!(
                "the ledger tells the entries of depot {depot} apart only from its entry {oldest_sequence} on; propose it again"
            )));
        }
        Ok(())
    }

    /// Marks the replacements of `old_cards` as undone, and leaves the cards to which their households return in
    /// `old_cards`. Returns whether a mark is new.
    fn mark_replacements_undone(&mut self, old_cards: &mut Vec<CardNumber>) -> bool {
        let mut is_changed = false;
        for &card in old_cards.iter() {
            let origin = self.get_replacement_origin(card);
            is_changed |= !origin.is_undone;
            self.transaction.put(card, &ReplacementOrigin { is_undone: true, ..origin });
        }
        let find_card = |&card| self.find_first_undone_card(self.find_current_card(card));
        *old_cards = old_cards.iter().filter_map(find_card).collect();
        is_changed
    }

    fn is_undone(&self, sequence: u64) -> bool {
        let UndoneEntries(ranges) = self.transaction.get(self.depot).unwrap_or_default();
        ranges.iter().any(|range| range.contains(&sequence))
    }

    /// Keeps a correction of the date from restoring what `depots` booked from `since` on, and a dated operation undid.
    pub(super) fn discard_restorable_changes(&mut self, depots: &[NodeIndex], since: Date) {
        let scope = Scope { depots, since };
        self.update_cleared_usages(0..=CardNumber::MAX, |executor, cleared| {
            cleared.usages.retain(|usage| !executor.is_usage_in_scope(scope, usage))
        });
        let changes = self.transaction.scan::<ReplacementChange>((0, 0)..=(CardNumber::MAX, u32::MAX));
        for (id, ReplacementChange { replacement, .. }) in Vec::from_iter(changes) {
            let Replacement { new_card, depot, date, .. } = replacement;
            if self.is_replacement_in_scope(scope, id.0, &CardRecord::Replaced { new_card, depot, date }) {
                self.transaction.delete::<ReplacementChange>(id);
            }
        }
    }

    /// Returns whether officers have already returned what the depot's entry `sequence` of `date` charged, either by its
    /// number or out of a sum.
    pub fn is_refunded(&self, household: &Household, sequence: u64, line: &IssuedLine, date: Date) -> bool {
        let RefundedRanges(ranges) = self.transaction.get(self.depot).unwrap_or_default();
        let corrected_date = self.correct_line_date(line, date);
        ranges.iter().any(|&(since, end_sequence)| corrected_date >= since && sequence < end_sequence)
            && self.is_in_mixed_sum(household, line, date)
            || self.is_undone(sequence)
    }

    fn correct_line_date(&self, line: &IssuedLine, date: Date) -> Date {
        match line.charge {
            Charge::Usage { epoch, .. } => self.settings.correct_recorded_date(date, epoch),
            _ => self.settings.correct_recorded_date(date.min(self.settings.history_start), 0),
        }
    }

    fn is_replacement_in_scope(&self, scope: Scope, card: CardNumber, record: &CardRecord) -> bool {
        let &CardRecord::Replaced { depot, date, .. } = record else { return false };
        let correct_date = || {
            self.settings.correct_recorded_date(date, self.get_replacement_origin(card).epoch).min(self.globals.date)
        };
        scope.depots.contains(&depot) && if self.has_version_3_rules() { correct_date() } else { date } >= scope.since
    }

    fn is_usage_in_scope(&self, scope: Scope, usage: &Usage) -> bool {
        usage.quantity > 0
            && scope.depots.contains(&usage.collection.depot)
            && (!usage.is_mixed_sum() || !self.has_version_3_rules())
            && self.get_booking_date(usage, usage.collection.date) >= scope.since
    }

    /// Returns the date on which `usage`'s collection of `date` was booked.
    fn get_booking_date(&self, usage: &Usage, date: Date) -> Date {
        if self.has_version_3_rules() {
            self.settings.correct_recorded_date(date.add_days(usage.delay_days), usage.epoch)
        } else {
            self.settings.correct_date(usage).add_days(usage.delay_days)
        }
    }

    /// Iterates over the first and last booking dates of the standing sums that the depots of `scope` have in `household`.
    fn iter_sum_dates(&self, scope: Scope, household: &Household) -> impl Iterator<Item = [Date; 2]> {
        let scope = Scope { since: Date::default(), ..scope };
        let usages = household.usages.iter().filter(move |usage| {
            usage.get_span_days() > 0 && self.has_limit(usage.item) && self.is_usage_in_scope(scope, usage)
        });
        usages
            .map(|usage| [usage.get_first_date(), usage.collection.date].map(|date| self.get_booking_date(usage, date)))
    }

    /// Fails with the nearest dates that split none of `sums` if `since` splits one.
    fn check_sums_not_split(&self, since: Date, sums: &BTreeMap<[Date; 2], CardNumber>) -> Result<(), AdminError> {
        let find_split_sum = |date: Date| sums.iter().find(|([first, last], _)| *first < date && date <= *last);
        let Some(([first_date, last_date], &card)) = find_split_sum(since) else { return Ok(()) };
        let [mut earlier_date, mut later_date] = [since; 2];
        while let Some(([date, _], _)) = find_split_sum(earlier_date) {
            earlier_date = *date;
        }
        while let Some(([_, date], _)) = find_split_sum(later_date).filter(|([_, date], _)| *date < date.add_days(1)) {
            later_date = date.add_days(1);
        }
        Err(AdminError::Invalid(format!(
            "what was booked for card {} from {first_date} to {last_date} is recorded only as a sum; undo since \
             {earlier_date} or {later_date}",
            self.get_card(card)
        )))
    }

    /// Only `depot`'s undo log tells its share of a sum over several depots, such as that of `card`.
    fn check_undo_log_complete(&self, depot: NodeIndex, since: Date, card: CardNumber) -> Result<(), AdminError> {
        let is_evicted = self.transaction.get::<DepotRecord>(depot).is_some_and(|record| record.undo_log_start > 0);
        let first_date = self.scan_undo_log(depot).find_map(|(_, record)| Some(record.into_handover()?.date));
        if is_evicted && first_date.is_none_or(|date| date >= since) {
            return Err(AdminError::Invalid(format!(
                "the collections of card {} are recorded only as a sum over all depots, and the issues of depot {depot} \
                 only after {}; undo since a later date, or restore that card's allowances first",
                self.get_card(card),
                first_date.unwrap_or(self.globals.date)
            )));
        }
        Ok(())
    }

    /// Takes what `depot` has issued from `since` on out of the sums over several depots. Returns whether any changed.
    fn refund_mixed_sums(&mut self, depot: NodeIndex, since: Date) -> bool {
        let handovers =
            self.scan_undo_log(depot).filter_map(|(sequence, record)| Some((sequence, record.into_handover()?)));
        let handovers = Vec::from_iter(handovers);
        let (submitting_depot, mut is_changed) = (std::mem::replace(&mut self.depot, depot), false);
        for &(sequence, Handover { card, date, ref lines }) in handovers.iter().rev() {
            let Some((card, old_household)) = card.and_then(|card| self.find_former_holder(card)) else { continue };
            let mut household = old_household.clone();
            for line in lines.iter().rev().filter(|line| self.correct_line_date(line, date) >= since) {
                if self.is_in_mixed_sum(&household, line, date) && !self.is_refunded(&household, sequence, line, date) {
                    self.refund_line(&mut household, line, date);
                }
            }
            if household != old_household {
                self.put_household(card, household);
                is_changed = true;
            }
        }
        self.depot = submitting_depot;
        let RefundedRanges(mut ranges) = self.transaction.get(depot).unwrap_or_default();
        ranges.retain(|&(date, _)| date < since);
        ranges.extend(handovers.last().map(|&(sequence, _)| (since, sequence + 1)));
        self.transaction.put(depot, &RefundedRanges(ranges));
        is_changed
    }
}
