//! Merges a household's oldest collections into sums.

use super::Executor;
use crate::{
    CardNumber,
    state::{ChangeId, Household, MemberChange, Usage},
};

/// Beyond this number, a household's oldest usages are merged within their period.
pub(super) const MAX_USAGE_COUNT: usize = 40;
/// From rule version 3, usages of different depots are merged only beyond this number.
const MAX_DEPOT_USAGE_COUNT: usize = 80;

impl Executor<'_> {
    /// Bounds the size of a household's record without changing any period's sum.
    pub(super) fn compact_usages(&self, card: CardNumber, household: &mut Household) {
        self.delete_expired_usages(card, household);
        let sum_without_range = |earlier: &Usage, later: &Usage| {
            let last =
                std::cmp::max_by_key(earlier, later, |usage| (usage.quantity > 0, self.settings.correct_date(usage)));
            Some(Usage { quantity: earlier.quantity.saturating_add(later.quantity), ordinal: None, ..*last })
        };
        if household.usages.len() <= MAX_USAGE_COUNT {
            return;
        }
        let first_card = household.first_card.unwrap_or(card);
        let moves = household.first_card.map(|card| self.list_numbered_moves(card)).unwrap_or_default();
        let (moves, usages) = ((first_card, &moves[..]), &mut household.usages);
        if !self.has_version_3_rules() {
            return self.merge_usages(usages, moves, MAX_USAGE_COUNT, |_| true, sum_without_range);
        }
        // Items without a limit go first. A usage that officers cleared stays, so that its reversal refunds nothing.
        // So does one of today, whose ordinal would be used again.
        let is_standing = |usage: &Usage| usage.quantity > 0 && usage.collection.date != self.globals.date;
        let is_unlimited = |usage: &Usage| is_standing(usage) && !self.has_limit(usage.item);
        // A depot's sum must not span a collection of that depot that a sum over several depots may have.
        let mixed_sums = Vec::from_iter(usages.iter().copied().filter(Usage::is_mixed_sum));
        let sum_within_depot = |earlier: &Usage, later: &Usage| {
            earlier.sum_within_depot(later).filter(|sum| {
                mixed_sums.iter().all(|mixed_sum| {
                    (mixed_sum.item, mixed_sum.epoch) != (sum.item, sum.epoch)
                        || mixed_sum.collection.date < sum.get_first_date()
                        || mixed_sum.get_first_date() > sum.collection.date
                })
            })
        };
        self.merge_usages(usages, moves, MAX_USAGE_COUNT, is_unlimited, sum_within_depot);
        self.merge_usages(usages, moves, MAX_USAGE_COUNT, is_standing, sum_within_depot);
        // Only its usage has the booking date of a late issue, and officers' monthly cap bounds their number. A reversal
        // would take a depot's sum for a usage within its dates.
        let depot_sums =
            Vec::from_iter(usages.iter().copied().filter(|usage| usage.get_span_days() > 0 && !usage.is_mixed_sum()));
        let is_direct = |usage: &Usage| {
            is_standing(usage)
                && usage.delay_days == 0
                && (usage.is_mixed_sum()
                    || depot_sums.iter().all(|sum| sum == usage || sum.delay_days > 0 || !sum.covers_collection(usage)))
        };
        // A sum of an earlier rule version stays, because its reversals find it by its period.
        let sum_across_depots = |earlier: &Usage, later: &Usage| {
            let first_date = earlier.get_first_date().min(later.get_first_date());
            earlier.ordinal.and(later.ordinal).map(|_| earlier.sum_across_depots(later, first_date))
        };
        let max_count = MAX_DEPOT_USAGE_COUNT + usages.iter().filter(|usage| !is_direct(usage)).count();
        self.merge_usages(usages, moves, max_count, |usage| is_direct(usage) && is_unlimited(usage), sum_across_depots);
        self.merge_usages(usages, moves, max_count, is_direct, sum_across_depots);
    }

    /// Merges the oldest eligible usages into later ones of their period, until at most `max_count` remain. No sum spans
    /// one of `moves`, which come with the first card of the usages' household.
    fn merge_usages(
        &self,
        usages: &mut Vec<Usage>,
        (first_card, moves): (CardNumber, &[(ChangeId, MemberChange)]),
        max_count: usize,
        is_eligible: impl Fn(&Usage) -> bool,
        compute_sum: impl Fn(&Usage, &Usage) -> Option<Usage>,
    ) {
        if usages.len() <= max_count {
            return;
        }
        let list_orders = |usage: &Usage| {
            Vec::from_iter(moves.iter().map(|(id, change)| self.precedes_change(first_card, usage, (*id, change))))
        };
        // Only eligible usages of one group have a sum. Each usage's group is computed once, because there are many pairs.
        let mut group_keys = Vec::new();
        let mut find_group = |usage: &Usage| {
            let period = self.get_period(usage.item, self.settings.correct_date(usage));
            // A correction that has moved both into one period may be undone.
            let recorded_period =
                self.has_version_3_rules().then(|| (usage.epoch, self.get_period(usage.item, usage.collection.date)));
            let key = is_eligible(usage).then(|| (usage.item, period, recorded_period, list_orders(usage)))?;
            group_keys.iter().position(|other| *other == key).or_else(|| {
                group_keys.push(key);
                Some(group_keys.len() - 1)
            })
        };
        let (mut groups, mut index) = (Vec::from_iter(usages.iter().map(&mut find_group)), 0);
        while usages.len() > max_count && index < usages.len() {
            let (earlier, group) = (usages[index], groups[index]);
            let mut later_indexes = (index + 1..usages.len()).filter(|&it| group.is_some() && groups[it] == group);
            let merge = later_indexes.find_map(|later_index| {
                let sum = compute_sum(&earlier, &usages[later_index])?;
                (list_orders(&sum) == list_orders(&earlier)).then_some((later_index, sum))
            });
            if let Some((later_index, sum)) = merge {
                (usages[later_index], groups[later_index]) = (sum, find_group(&sum));
                usages.remove(index);
                groups.remove(index);
            } else {
                index += 1;
            }
        }
    }

    /// Returns whether two usages are of the same item and period. An item without a limit has one period.
    pub(super) fn is_same_period(&self, left: &Usage, right: &Usage) -> bool {
        let get_period = |usage: &Usage| self.get_period(usage.item, self.settings.correct_date(usage));
        left.item == right.item && get_period(left) == get_period(right)
    }
}
