//! Merges a household's oldest collections into sums.

use super::Executor;
use crate::{
    CardNumber,
    state::{Household, MemberChange, Usage},
};

/// Beyond this number, a household's oldest usages are merged within their period.
pub(super) const MAX_USAGE_COUNT: usize = 40;
/// From rule version 3, usages of different depots are merged only beyond this number.
const MAX_DEPOT_USAGE_COUNT: usize = 80;

impl Executor<'_> {
    /// Bounds the size of a household's record without changing any period's sum.
    pub(super) fn compact_usages(&self, household: &mut Household) {
        self.delete_expired_usages(&mut household.usages);
        let sum_without_range = |earlier: &Usage, later: &Usage| {
            let last =
                std::cmp::max_by_key(earlier, later, |usage| (usage.quantity > 0, self.settings.correct_date(usage)));
            Some(Usage { quantity: earlier.quantity.saturating_add(later.quantity), ordinal: None, ..*last })
        };
        if household.usages.len() <= MAX_USAGE_COUNT {
            return;
        }
        let (moves, usages) = (
            &Vec::from_iter(self.list_moves(household).into_iter().filter_map(|it| Some((household.first_card?, it)))),
            &mut household.usages,
        );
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
    /// one of `moves`, each of which comes with the first card of the usages' household.
    fn merge_usages(
        &self,
        usages: &mut Vec<Usage>,
        moves: &[(CardNumber, MemberChange)],
        max_count: usize,
        is_eligible: impl Fn(&Usage) -> bool,
        compute_sum: impl Fn(&Usage, &Usage) -> Option<Usage>,
    ) {
        let mut index = 0;
        while usages.len() > max_count && index < usages.len() {
            let earlier = usages[index];
            let later_usages = if is_eligible(&earlier) { &mut usages[index + 1..] } else { &mut [] };
            let merge = later_usages.iter_mut().find_map(|later| {
                let is_candidate = later.item == earlier.item && is_eligible(later);
                let sum = is_candidate.then(|| compute_sum(&earlier, later))??;
                // A correction that has moved both into one period may be undone.
                let get_recorded_period =
                    |usage: &Usage| (usage.epoch, self.get_period(usage.item, usage.collection.date));
                let is_on_one_side = |&(card, ref change): &(CardNumber, MemberChange)| {
                    [&earlier, &*later]
                        .iter()
                        .all(|it| self.precedes_change(card, it, change) == self.precedes_change(card, &sum, change))
                };
                (self.is_same_period(later, &earlier)
                    && moves.iter().all(is_on_one_side)
                    && (!self.has_version_3_rules() || get_recorded_period(later) == get_recorded_period(&earlier)))
                .then_some((later, sum))
            });
            if let Some((later, sum)) = merge {
                *later = sum;
                usages.remove(index);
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
