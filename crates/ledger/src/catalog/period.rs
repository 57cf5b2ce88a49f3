//! Ration periods.

use std::ops::Range;

use crate::{Date, Item};

impl Item {
    /// Returns the ration period that contains `date`, in a ledger whose genesis has `start_date`, or `None` if the
    /// item has no limit. Periods of months count from the first day of `start_date`'s month.
    pub fn get_period(&self, start_date: Date, date: Date) -> Option<Range<Date>> {
        let get_bounds = |origin: i32, value: i32, length: i32| {
            let start = value - (value - origin).checked_rem_euclid(length)?;
            Some([start, start + length])
        };
        let [start, end] = match (self.period_days, self.period_months) {
            (Some(day_count), _) => {
                get_bounds(start_date.to_epoch_days().into(), date.to_epoch_days().into(), day_count.into())?
                    .map(Date::clamp_epoch_days)
            }
            (None, month_count) => get_bounds(start_date.to_month_index(), date.to_month_index(), month_count?.into())?
                .map(Date::from_month_index),
        };
        Some(start..end)
    }
}
