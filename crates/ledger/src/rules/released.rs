//! Allowances under the first rule version, which keeps one sum for each household and item.
//!
//! Stored blocks must give their recorded results, so this code keeps its faults.

use std::ops::Range;

use super::{Allowance, Executor};
use crate::{
    Collection, Date, ItemIndex, Line,
    state::{Charge, Household, IssuedLine, Usage, sum_quantities},
};

impl Allowance {
    pub(super) fn compute_released(household: &Household, item: ItemIndex, limit: u64, period: Range<Date>) -> Self {
        // A collection in the next period exists only after officers set the date back.
        let last_date = period.end.add_days(period.end.count_days_since(period.start).saturating_sub(1));
        let is_counted =
            |usage: &&Usage| usage.item == item && (period.start..=last_date).contains(&usage.collection.date);
        let usage = household.usages.iter().find(is_counted);
        Self {
            limit,
            used: usage.map_or(0, |usage| usage.quantity),
            period,
            last_collection: usage.map(|usage| usage.collection),
        }
    }
}

impl Executor<'_> {
    pub(super) fn add_released_usage(&self, household: &mut Household, line: &Line) -> Charge {
        let Some(allowance) = self.get_allowance(household, line.item) else { return Charge::None };
        household.usages.retain(|usage| usage.item != line.item);
        household.usages.push(Usage {
            item: line.item,
            quantity: allowance.used + line.quantity,
            collection: Collection { depot: self.depot, date: self.globals.date },
            ..Usage::default()
        });
        allowance.last_collection.map_or(Charge::FirstInPeriod, Charge::After)
    }

    /// The first rule version recorded no correction of the date, so a collection may be dated after the upgrade. Returns
    /// the date under which it counts, or `None` if it is beyond the next period, where that version ignored it.
    pub(super) fn correct_released_date(&self, item: ItemIndex, date: Date) -> Option<Date> {
        let upgrade_date = self.settings.history_start;
        if !self.has_version_3_rules() || date <= upgrade_date {
            return Some(date);
        }
        let next_period = self.get_period(item, self.get_period(item, upgrade_date)?.end)?;
        (date < next_period.end).then_some(upgrade_date)
    }

    /// Refunds a line that the first rule version charged, under any version.
    pub(super) fn refund_released_line(&self, household: &mut Household, line: &IssuedLine, date: Date) {
        let Some(date) = self.correct_released_date(line.item, date) else { return };
        let period = self.get_period(line.item, date);
        let index = household.usages.iter().position(|usage| {
            (usage.item, usage.ordinal) == (line.item, None)
                && self.get_period(line.item, usage.collection.date) == period
        });
        let Some(index) = index.filter(|_| period.is_some() && !matches!(line.charge, Charge::None)) else { return };
        let usage = &mut household.usages[index];
        usage.quantity = usage.quantity.saturating_sub(sum_quantities(&line.parcels));
        if let Charge::After(previous_collection) = line.charge
            && usage.collection == (Collection { depot: self.depot, date })
        {
            usage.collection = previous_collection;
        }
        if usage.quantity == 0 {
            household.usages.remove(index);
        }
    }
}
