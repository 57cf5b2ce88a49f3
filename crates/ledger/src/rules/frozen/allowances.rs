//! Allowances under the first rule version, which keeps one sum for each household and item.

use std::ops::Range;

use crate::{
    Collection, Date, ItemIndex, Line,
    rules::{Allowance, Executor},
    state::{Charge, Household, Usage},
};

impl Allowance {
    pub(in crate::rules) fn compute_legacy(
        household: &Household,
        item: ItemIndex,
        limit: u64,
        period: Range<Date>,
    ) -> Self {
        // A collection in the next period exists only after officers set the date back.
        let last_date = period.end.add_days(period.end.count_days_since(period.start).saturating_sub(1));
        let is_counted =
            |usage: &&Usage| usage.item == item && (period.start..=last_date).contains(&usage.collection.date);
        let usage = household.usages.iter().find(is_counted);
        Self {
            limit,
            used: usage.map_or(0, |usage| usage.quantity),
            advance: 0,
            has_redated_usage: false,
            period,
            last_collection: usage.map(|usage| usage.collection),
        }
    }
}

impl Executor<'_> {
    pub(in crate::rules) fn add_legacy_usage(&self, household: &mut Household, line: &Line) -> Charge {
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
}
