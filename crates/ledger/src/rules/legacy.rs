//! What later rule versions do with the collections that the first one has recorded.

use super::Executor;
use crate::{
    Collection, Date, ItemIndex,
    state::{Charge, Household, IssuedLine, sum_quantities},
};

impl Executor<'_> {
    /// The first rule version recorded no correction of the date, so a collection may be dated after the upgrade. Returns
    /// the date under which it counts, or `None` if it is beyond the next period, where that version ignored it.
    pub(super) fn correct_legacy_date(&self, item: ItemIndex, date: Date) -> Option<Date> {
        let upgrade_date = self.settings.history_start;
        if !self.has_version_3_rules() || date <= upgrade_date {
            return Some(date);
        }
        let next_period = self.get_period(item, self.get_period(item, upgrade_date)?.end)?;
        (date < next_period.end).then_some(upgrade_date)
    }

    /// Refunds a line that the first rule version charged, under any version.
    pub(super) fn refund_legacy_line(&self, household: &mut Household, line: &IssuedLine, date: Date) {
        let Some(date) = self.correct_legacy_date(line.item, date) else { return };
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
