//! Undoes what stolen depots did to households.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    AdminError, CardNumber, Date,
    state::{
        CardRecord, Charge, DepotRecord, Handover, Household, IssuedLine, ProvisionalChange, RefundedRanges,
        Replacement, ReplacementChange, ReplacementOrigin, UndoRecord, UndoneEntries, Usage,
    },
};

/// The entries to undo.
#[derive(Clone, Copy)]
struct Scope<'a> {
    depots: &'a [NodeIndex],
    since: Date,
}

impl Executor<'_> {
    /// Clears the collections that `depots` booked from `since` on, and returns each household to the card that it had before
    /// them. A replacement stands while another depot's replacement of the new card does, because that depot saw the household.
    /// It also undoes their provisional changes of the register.
    pub(super) fn undo_depots(&mut self, depots: &[NodeIndex], since: Date) -> Result<(), AdminError> {
        let scope = Scope { depots, since };
        let (mut charged_cards, mut replaced_cards, mut mixed_sum_card) = (Vec::new(), Vec::new(), None);
        let mut sums = BTreeMap::new();
        for (card, record) in self.transaction.scan::<CardRecord>(0..=CardNumber::MAX) {
            if self.is_replacement_in_scope(scope, card, &record) {
                replaced_cards.push(card);
            } else if let Some(household) = self.read_household(record) {
                sums.extend(self.iter_sum_dates(scope, &household).map(|dates| (dates, card)));
                if household.usages.iter().any(|usage| self.is_usage_in_scope(scope, usage)) {
                    charged_cards.push(card);
                }
                let is_recent_mixed_sum = |usage: &Usage| {
                    usage.is_mixed_sum()
                        && usage.quantity > 0
                        && self.has_limit(usage.item)
                        && self.get_booking_date(usage, usage.collection.date) >= since
                };
                mixed_sum_card = mixed_sum_card.or(household.usages.iter().any(is_recent_mixed_sum).then_some(card));
            }
        }
        self.check_sums_not_split(since, &sums)?;
        let mut is_changed = !charged_cards.is_empty();
        for card in charged_cards {
            if let Some(mut household) = self.get_household(card) {
                // By item, the first date of a refunded collection.
                let mut first_dates = BTreeMap::new();
                for index in 0..household.usages.len() {
                    let usage = household.usages[index];
                    if self.is_usage_in_scope(scope, &usage) {
                        let old_household = household.clone();
                        household.usages[index].quantity = 0;
                        let date = self.settings.correct_date(&usage);
                        self.refund_overdraws([&old_household, &household], usage.item, date);
                        first_dates.entry(usage.item).and_modify(|it| *it = date.min(*it)).or_insert(date);
                    }
                }
                self.put_household(card, household.clone());
                first_dates.into_iter().for_each(|(item, date)| self.release_later_overdraws(&household, item, date));
            }
        }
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
        Ok(())
    }

    /// As [`Self::undo_depots`], for exactly the entries of `depot` from `first_sequence` on.
    pub(super) fn undo_entries(&mut self, depot: NodeIndex, first_sequence: u64) -> Result<(), AdminError> {
        self.check_undo_log_start(depot, first_sequence)?;
        let (mut handovers, mut replaced_cards, mut changes) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (sequence, record) in self.scan_undo_log(depot).filter(|(sequence, _)| *sequence >= first_sequence) {
            match record {
                UndoRecord::ReplaceCard { old_card, .. } => {
                    let is_standing = self.iter_replacements(old_card).next().is_some_and(|(_, it, _)| it == depot)
                        && self.get_replacement_origin(old_card).sequence == Some(sequence);
                    replaced_cards.extend(is_standing.then_some(old_card));
                }
                UndoRecord::MemberChange { id, .. } => {
                    changes.extend(self.transaction.get(id).map(|ProvisionalChange(change)| (id, change)));
                }
                record => handovers.extend(record.into_handover().filter(|it| it.card.is_some()).zip(Some(sequence))),
            }
        }
        let submitting_depot = std::mem::replace(&mut self.depot, depot);
        handovers.retain(|&(_, sequence)| !self.is_undone(sequence));
        handovers.iter().rev().for_each(|(handover, sequence)| self.refund_handover(*sequence, handover));
        self.depot = submitting_depot;
        if let Some(&(_, last_sequence)) = handovers.last() {
            let UndoneEntries(mut ranges) = self.transaction.get(depot).unwrap_or_default();
            ranges.push(first_sequence..last_sequence + 1);
            self.transaction.put(depot, &UndoneEntries(ranges));
        }
        let has_marked_card = self.mark_replacements_undone(&mut replaced_cards);
        if handovers.is_empty() && changes.is_empty() && !has_marked_card && replaced_cards.is_empty() {
            return Err(AdminError::Invalid(format!(
                "depot {depot} has changed no household from its entry {first_sequence} on"
            )));
        }
        self.undo_changes(changes, false);
        replaced_cards.into_iter().for_each(|card| self.withdraw_replacements(card));
        Ok(())
    }

    /// Fails if the undo log of `depot` may have lost a record from `first_sequence` on.
    fn check_undo_log_start(&self, depot: NodeIndex, first_sequence: u64) -> Result<(), AdminError> {
        let has_evicted = self.transaction.get::<DepotRecord>(depot).is_some_and(|record| record.undo_log_start > 0);
        // The reversal of an old entry leaves a record below those that were evicted.
        let first_record = self.scan_undo_log(depot).find(|(_, record)| !matches!(record, UndoRecord::Reversed { .. }));
        let oldest_sequence = first_record.map_or(u64::MAX, |(sequence, _)| sequence);
        if has_evicted && oldest_sequence > first_sequence {
            return Err(AdminError::Invalid(format!(
                "the ledger tells the entries of depot {depot} apart only from its entry {oldest_sequence} on; use --since"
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
