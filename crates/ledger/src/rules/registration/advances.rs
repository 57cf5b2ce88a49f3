//! Which persons bear a second ration that a wrong date has allowed, if they have moved between households.

use super::family::Family;
use crate::{
    CardNumber, Date,
    rules::{Executor, LaterChanges, allowances::clamp_quantity},
    state::{Household, Overdraw},
};

impl Executor<'_> {
    /// Replaces the advances of `family`, which is that of `household`, by an overdraw for each stage of the previous period
    /// whose collections under a wrong date have exceeded its limit. Such an overdraw follows the persons of its stage.
    pub(super) fn assign_advances(&self, household: (CardNumber, &Household), family: &mut Family) {
        let (item, due_date) = (family.item, family.period.start);
        let previous_family = self.load_accounts(household, item, due_date.subtract_days(1), due_date);
        let Some(previous_family) = previous_family.filter(|it| !it.moves.is_empty()) else { return };
        let period = previous_family.period.clone();
        let collection = self.create_collection(item, period.start, LaterChanges::FromDate(period.start));
        for stage in previous_family.list_stages() {
            let earlier_stage = previous_family.find_previous_stage(stage);
            let has_move = earlier_stage.is_some() || stage.end_index < previous_family.moves.len();
            let Some(account) = family.accounts.get_mut(&stage.first_card).filter(|_| has_move) else { continue };
            account.own.advance = 0;
            let earlier_usages = earlier_stage.into_iter().flat_map(|it| previous_family.iter_preceding_usages(it));
            let earlier_indexes = Vec::from_iter(earlier_usages.map(|(index, _)| index));
            let usages = previous_family.iter_preceding_usages(stage).filter(|it| !earlier_indexes.contains(&it.0));
            let usages = Vec::from_iter(usages.map(|(_, usage)| *usage));
            let redated_usages = usages.iter().filter(|usage| !period.contains(&usage.collection.date));
            let redated_quantity = redated_usages.map(|usage| i128::from(usage.quantity)).sum::<i128>();
            let Some(limit) = self.find_stage_limit(&previous_family, stage, &collection) else { continue };
            let excess = self.compute_used(&previous_family, stage) - i128::from(limit);
            let (quantity, first_change_id) =
                (clamp_quantity(excess.min(redated_quantity)), *previous_family.get_change_ids(stage).start());
            if quantity > 0 {
                let period_start = Date::default();
                account.overdraws.push(Overdraw { item, quantity, period_start, due_date, first_change_id });
            }
        }
    }
}
