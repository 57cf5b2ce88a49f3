//! What issues and late issues share: their beneficiary, and the charge against a household's allowance.

use super::Executor;
use crate::{
    Amount, Beneficiary, CardNumber, Date, ItemIndex, Line, Rejection,
    state::{Charge, Household},
};

/// Iterates over the first line of each item.
pub(crate) fn iter_distinct_items(lines: &[Line]) -> impl Iterator<Item = &Line> {
    let is_first = |(index, line): &(usize, &Line)| lines[..*index].iter().all(|other| other.item != line.item);
    lines.iter().enumerate().filter(is_first).map(|(_, line)| line)
}

pub(crate) fn sum_requested(lines: &[Line], line: &Line) -> u64 {
    lines.iter().filter(|other| other.item == line.item).map(|other| other.quantity).sum()
}

/// Returns the card by which a reversal finds the household that holds `card` now.
pub(crate) fn get_first_card(card: CardNumber, record: Option<&Household>) -> CardNumber {
    record.and_then(|household| household.first_card).unwrap_or(card)
}

impl Executor<'_> {
    /// Returns the identifier of a household's record, or `None` for a recipient that may receive goods.
    pub fn resolve_beneficiary(&self, beneficiary: Beneficiary) -> Result<Option<CardNumber>, Rejection> {
        match beneficiary {
            Beneficiary::Household(number) => self.resolve_card(number).map(Some),
            Beneficiary::Recipient(index) => match self.catalog.recipients.get(usize::from(index)) {
                None => Err(Rejection::UnknownRecipient(index)),
                Some(recipient) if recipient.is_suspended => Err(Rejection::SuspendedRecipient(recipient.code.clone())),
                Some(_) => Ok(None),
            },
        }
    }

    /// `late_date` is the date of a late issue, to which no allowance applies.
    pub fn charge_household(
        &mut self,
        card: CardNumber,
        record: Option<Household>,
        lines: &[Line],
        late_date: Option<Date>,
    ) -> Result<Vec<Charge>, Rejection> {
        let is_new_record = record.is_none();
        let mut household = record.unwrap_or(Household::create_unregistered(self.depot));
        let mut charges = Vec::with_capacity(lines.len());
        if self.has_legacy_rules() {
            for line in lines {
                self.check_allowance(&household, line, line.quantity)?;
                charges.push(self.add_legacy_usage(&mut household, line));
            }
        } else {
            if late_date.is_none() {
                iter_distinct_items(lines)
                    .try_for_each(|line| self.check_allowance(&household, line, sum_requested(lines, line)))?;
            }
            let date = late_date.unwrap_or(self.globals.date);
            // A late issue of today makes the household count as served, like any issue.
            if late_date.is_none() || self.has_version_3_rules() && date == self.globals.date {
                self.count_served_household(&household, lines)?;
            }
            charges.extend(
                lines.iter().map(|line| self.add_usage(&mut household, line.item, line.quantity, late_date, None)),
            );
        }
        // Items without a limit are recorded in case officers add one, but never cause a rejection for lack of quota.
        if !lines.iter().any(|line| self.has_limit(line.item))
            && (self.has_legacy_rules() || is_new_record && !self.has_card_quota())
        {
            return Ok(vec![Charge::None; lines.len()]);
        }
        if is_new_record {
            self.acquire_card_quota()?;
            self.record_reassignment(card);
        }
        self.put_household(card, household);
        Ok(charges)
    }

    pub fn has_limit(&self, item: ItemIndex) -> bool {
        self.catalog.get_item(item).is_some_and(|item| item.household_limit.is_some())
    }

    pub(super) fn is_limit_per_household(&self, item: ItemIndex) -> bool {
        self.catalog.get_item(item).is_some_and(|item| item.is_limit_per_household)
    }

    fn check_allowance(&self, household: &Household, line: &Line, quantity: u64) -> Result<(), Rejection> {
        match self.get_allowance(household, line.item) {
            Some(allowance) if quantity > allowance.get_remaining() => Err(Rejection::HouseholdLimit {
                last_collection: allowance.last_collection,
                remaining: Amount::new(allowance.get_remaining(), self.get_item(line.item)?),
                renews_on: allowance.period.end,
            }),
            _ => Ok(()),
        }
    }

    /// Returns whether the depot has spent an allowance of `household` today.
    pub fn is_served_today(&self, household: &Household) -> bool {
        household.usages.iter().any(|usage| {
            let date =
                if self.has_version_3_rules() { self.settings.correct_date(usage) } else { usage.collection.date };
            (usage.collection.depot, date) == (self.depot, self.globals.date) && self.has_limit(usage.item)
        })
    }

    /// As [`Self::count_served_household`], for a handover of any date to the household with `first_card`.
    pub fn count_past_handover(&mut self, first_card: CardNumber, lines: &[Line]) -> Result<(), Rejection> {
        let household = self.find_former_holder(first_card).map(|(_, household)| household);
        let household = household.unwrap_or(Household::create_unregistered(self.depot));
        let is_booked_today = household.usages.iter().any(|usage| {
            let booking_date = usage.collection.date.add_days(usage.delay_days);
            (usage.collection.depot, booking_date) == (self.depot, self.globals.date) && self.has_limit(usage.item)
        });
        if is_booked_today { Ok(()) } else { self.count_served_household(&household, lines) }
    }

    /// Bounds the number of households whose allowance the depot spends in a day.
    fn count_served_household(&mut self, household: &Household, lines: &[Line]) -> Result<(), Rejection> {
        let limit = self.settings.depot_limits.daily_household_count;
        if !self.is_served_today(household)
            && lines.iter().any(|line| self.has_limit(line.item))
            && self.increment_activity(|activity| &mut activity.household_count) > limit
        {
            return Err(Rejection::DailyHouseholdLimit(limit));
        }
        Ok(())
    }
}
