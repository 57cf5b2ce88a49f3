//! Late issues before rule version 5, which precede every move of their date and are judged by the state at their commit.

use crate::{
    CardNumber, Date, ItemIndex, LateIssuePolicy, Line, MovementKind, Rejection,
    rules::{Executor, HandoverCharges, get_first_card, iter_distinct_items, sum_requested},
    state::Household,
};

impl Executor<'_> {
    /// Returns the first card of the household that it has charged, and the charges.
    pub fn charge_unordered_late_issue(
        &mut self,
        card: CardNumber,
        lines: &[Line],
        date: Date,
        policy: LateIssuePolicy,
    ) -> Result<(Option<CardNumber>, HandoverCharges), Rejection> {
        let card = self.follow_members(self.find_holder_on(card, date), date);
        let record = self.get_household(card);
        self.check_registered(card, record.as_ref())?;
        if policy.is_home_depot_only && record.as_ref().and_then(Household::get_home_depot) != Some(self.depot) {
            return Err(Rejection::LateIssueAwayFromHome(self.get_card(card)));
        }
        let first_card = get_first_card(card, record.as_ref());
        let exceeded_items = self.has_version_4_rules().then(|| self.list_exceeded_items(record.as_ref(), lines, date));
        let markers = exceeded_items.into_iter().flatten().map(|item| (item, MovementKind::OverAllowance)).collect();
        let charges = self.charge_household(card, record, lines, Some(date))?;
        Ok((Some(first_card), HandoverCharges { charges, markers, first_excess: None }))
    }

    /// Returns the items of `lines` that exceed what the household of `record` had left in the ration period of `date`.
    fn list_exceeded_items(&self, record: Option<&Household>, lines: &[Line], date: Date) -> Vec<ItemIndex> {
        let unregistered = Household::create_unregistered(self.depot);
        let household = record.unwrap_or(&unregistered);
        let find_remaining = |item| {
            let (allowance, period) = (self.get_allowance(household, item)?, self.get_period(item, date)?);
            if period == allowance.period {
                return Some(allowance.get_remaining());
            }
            let usages = household.usages.iter().filter(|usage| usage.item == item);
            let usages = usages.filter(|usage| period.contains(&self.settings.correct_date(usage)));
            let former_size = u64::from(household.get_size()) + self.count_departed_members(household, date);
            Some(usages.fold(self.catalog.get_item(item)?.get_limit(former_size)?, |remaining, usage| {
                remaining.saturating_sub(usage.quantity)
            }))
        };
        let is_exceeded = |line: &&Line| {
            let quantity = sum_requested(lines, line);
            let is_current = self.get_period(line.item, date) == self.get_period(line.item, self.globals.date);
            let is_overdrawn = is_current.then(|| self.is_family_overdrawn(household, line.item, quantity, date));
            is_overdrawn
                .flatten()
                .unwrap_or_else(|| find_remaining(line.item).is_some_and(|remaining| quantity > remaining))
        };
        iter_distinct_items(lines).filter(is_exceeded).map(|line| line.item).collect()
    }
}
