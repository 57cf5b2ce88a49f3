//! What a household has collected, and what it may still collect.

use std::ops::Range;

use super::Executor;
use crate::{
    Collection, Date, Item, ItemIndex,
    state::{Charge, Household, IssuedLine, Usage, sum_quantities},
};

/// Collections are kept at least this long, so that a longer ration period can count them.
const RETENTION_DAYS: u16 = 31;
/// A period's collections are kept this long after its end, in case officers set the date back into it.
const CORRECTION_DAYS: u16 = 14;
/// Beyond this number, a household's oldest usages are merged within their period.
const MAX_USAGE_COUNT: usize = 40;

/// A household's entitlement to one limited item in the current period.
pub(crate) struct Allowance {
    pub limit: u64,
    pub used: u64,
    pub period: Range<Date>,
    pub last_collection: Option<Collection>,
}

impl Allowance {
    pub fn get_remaining(&self) -> u64 {
        self.limit.saturating_sub(self.used)
    }
}

impl Executor<'_> {
    /// Returns `None` if `item` has no household limit.
    pub fn get_allowance(&self, household: &Household, item: ItemIndex) -> Option<Allowance> {
        let limit = self.catalog.get_item(item)?.household_limit? * u64::from(household.get_size());
        let period = self.get_period(item, self.globals.date)?;
        if self.has_released_rules() {
            return Some(Allowance::compute_released(household, item, limit, period));
        }
        let previous_start = self.get_period(item, period.start.subtract_days(1))?.start;
        let (mut used, mut previously_used, mut redated) = (0_u64, 0_u64, 0_u64);
        let mut last_collection: Option<Collection> = None;
        for usage in household.usages.iter().filter(|usage| usage.item == item && usage.quantity > 0) {
            let date = self.settings.correct_date(usage);
            if date >= period.start {
                used = used.saturating_add(usage.quantity);
            } else if date >= previous_start {
                previously_used = previously_used.saturating_add(usage.quantity);
                if usage.collection.date >= period.start || usage.collection.date < previous_start {
                    redated = redated.saturating_add(usage.quantity);
                }
            }
            if last_collection.is_none_or(|last| last.date <= date) {
                last_collection = Some(Collection { date, ..usage.collection });
            }
        }
        // A second ration that a wrong date allowed in the previous period was an advance on this one.
        used = used.saturating_add(redated.min(previously_used.saturating_sub(limit)));
        Some(Allowance { limit, used, period, last_collection: last_collection.filter(|_| used > 0) })
    }

    pub(super) fn get_period(&self, item: ItemIndex, date: Date) -> Option<Range<Date>> {
        self.catalog.get_item(item)?.get_period(self.globals.start_date, date)
    }

    /// Returns the date from which collections of `item` are kept.
    pub(super) fn get_retention_start(&self, item: &Item) -> Date {
        let date = self.settings.retention_date;
        let period = item.get_period(self.globals.start_date, date.subtract_days(CORRECTION_DAYS));
        period.map_or(date, |period| period.start).min(date.subtract_days(RETENTION_DAYS))
    }

    pub(super) fn delete_expired_usages(&self, usages: &mut Vec<Usage>) {
        let is_recent = |usage: &Usage, date: Date| {
            date.add_days(RETENTION_DAYS) >= self.settings.retention_date
                || self.catalog.get_item(usage.item).is_some_and(|item| date >= self.get_retention_start(item))
        };
        let has_corrected_usage = usages.iter().any(|usage| self.settings.correct_date(usage) != usage.collection.date);
        usages.retain(|usage| {
            let date = self.settings.correct_date(usage);
            // The recorded date counts too, because a correction can be undone. A period with a corrected collection
            // may have an excess, which counts in the following period.
            is_recent(usage, date.max(usage.collection.date))
                || has_corrected_usage
                    && self.get_period(usage.item, date).is_some_and(|period| is_recent(usage, period.end))
        });
    }

    /// Records that the depot handed `quantity` of `item` to `household` on `date`.
    pub(super) fn add_usage(&self, household: &mut Household, item: ItemIndex, quantity: u64, date: Date) -> Charge {
        let (collection, epoch) = (Collection { depot: self.depot, date }, self.settings.date_corrections.len() as u32);
        let delay_days = self.globals.date.count_days_since(date);
        let is_same_collection =
            |usage: &Usage| (usage.item, usage.collection, usage.epoch) == (item, collection, epoch);
        if let Some(usage) = household.usages.iter_mut().rfind(|usage| usage.item == item)
            && is_same_collection(usage)
            && usage.quantity > 0
            && usage.delay_days == delay_days
            && let Some(ordinal) = usage.ordinal
        {
            usage.quantity = usage.quantity.saturating_add(quantity);
            return Charge::Usage { epoch, ordinal };
        }
        let ordinals =
            household.usages.iter().filter(|usage| is_same_collection(usage)).filter_map(|usage| usage.ordinal);
        let ordinal = ordinals.max().map_or(0, |ordinal| ordinal.saturating_add(1));
        household.usages.push(Usage { item, quantity, collection, delay_days, epoch, ordinal: Some(ordinal) });
        Charge::Usage { epoch, ordinal }
    }

    /// Returns the allowance that the depot's `line` of `date` used.
    pub(super) fn refund_line(&self, household: &mut Household, line: &IssuedLine, date: Date) {
        let Charge::Usage { epoch, ordinal } = line.charge else {
            return self.refund_released_line(household, line, date);
        };
        let (item, quantity) = (line.item, sum_quantities(&line.parcels));
        let charged = Usage {
            item,
            quantity,
            collection: Collection { depot: self.depot, date },
            delay_days: 0,
            epoch,
            ordinal: Some(ordinal),
        };
        let get_identity = |usage: &Usage| (usage.item, usage.collection, usage.epoch, usage.ordinal);
        let usages = &mut household.usages;
        let index = usages.iter().position(|usage| get_identity(usage) == get_identity(&charged)).or_else(|| {
            usages.iter().position(|usage| usage.ordinal.is_none() && self.is_same_period(usage, &charged))
        });
        // A usage that officers cleared stays, with quantity 0, so that no other one is refunded instead.
        if let Some(index) = index.filter(|&index| usages[index].quantity > 0) {
            usages[index].quantity = usages[index].quantity.saturating_sub(quantity);
            if usages[index].quantity == 0 {
                usages.remove(index);
            }
        }
    }

    /// Clears what counts against the current allowance of `item`.
    pub(super) fn clear_usage(&self, household: &mut Household, item: ItemIndex, period_start: Date) {
        for usage in household.usages.iter_mut().filter(|usage| usage.item == item) {
            if self.settings.correct_date(usage) >= period_start
                || self.settings.correct_date(usage) != usage.collection.date
            {
                usage.quantity = 0;
            }
        }
    }

    /// Bounds the size of a household's record without changing any period's sum.
    pub(super) fn compact_usages(&self, usages: &mut Vec<Usage>) {
        self.delete_expired_usages(usages);
        let mut index = 0;
        while usages.len() > MAX_USAGE_COUNT && index < usages.len() {
            let earlier = usages[index];
            let Some(later) = usages[index + 1..].iter_mut().find(|later| self.is_same_period(later, &earlier)) else {
                index += 1;
                continue;
            };
            let last =
                std::cmp::max_by_key(earlier, *later, |usage| (usage.quantity > 0, self.settings.correct_date(usage)));
            *later = Usage { quantity: earlier.quantity.saturating_add(later.quantity), ordinal: None, ..last };
            usages.remove(index);
        }
    }

    /// Returns whether two usages are of the same item and period. An item without a limit has one period.
    fn is_same_period(&self, left: &Usage, right: &Usage) -> bool {
        let get_period = |usage: &Usage| self.get_period(usage.item, self.settings.correct_date(usage));
        left.item == right.item && get_period(left) == get_period(right)
    }
}
