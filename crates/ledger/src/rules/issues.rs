//! Issues and late issues.

use super::Executor;
use crate::{
    Amount, Beneficiary, CardNumber, Date, ItemIndex, Line, MovementKind, Rejection, Remainder,
    state::{Charge, Handover, Household, IssuedLine, UndoRecord},
};

/// Iterates over the first line of each item.
fn iter_distinct_items(lines: &[Line]) -> impl Iterator<Item = &Line> {
    let is_first = |(index, line): &(usize, &Line)| lines[..*index].iter().all(|other| other.item != line.item);
    lines.iter().enumerate().filter(is_first).map(|(_, line)| line)
}

fn sum_requested(lines: &[Line], line: &Line) -> u64 {
    lines.iter().filter(|other| other.item == line.item).map(|other| other.quantity).sum()
}

/// Returns the card by which a reversal finds the household that holds `card` now.
fn get_first_card(card: CardNumber, record: Option<&Household>) -> CardNumber {
    record.and_then(|household| household.first_card).unwrap_or(card)
}

impl Executor<'_> {
    pub(super) fn execute_issue(&mut self, beneficiary: Beneficiary, lines: &[Line]) -> Result<(), Rejection> {
        let card = self.resolve_beneficiary(beneficiary)?;
        self.hand_over(card, lines).map_err(|cause| self.add_remainders(cause, card, lines))
    }

    /// The goods are gone, so a late issue is booked beyond the limit, to a blocked card and from an unusable lot too.
    pub(super) fn execute_late_issue(
        &mut self,
        beneficiary: Beneficiary,
        lines: &[Line],
        date: Date,
    ) -> Result<(), Rejection> {
        let policy = self.catalog.late_issues.ok_or(Rejection::LateIssuesDisabled)?;
        let (first_date, last_date) = (self.globals.date.subtract_days(policy.max_age_days), self.globals.date);
        if !(first_date..=last_date).contains(&date) {
            return Err(Rejection::LateIssueDate { first_date, last_date });
        }
        if self.increment_activity(|activity| &mut activity.monthly_late_issue_count) > policy.max_monthly_count {
            return Err(Rejection::LateIssueLimit(policy.max_monthly_count));
        }
        let (mut first_card, mut exceeded_items) = (None, Vec::new());
        let mut charges = vec![Charge::None; lines.len()];
        if let Some(card) = self.resolve_beneficiary(beneficiary)?.map(|card| self.find_holder_on(card, date)) {
            let card = self.follow_members(card, date);
            let record = self.get_household(card);
            self.check_registered(card, record.as_ref())?;
            if policy.is_home_depot_only && record.as_ref().and_then(Household::get_home_depot) != Some(self.depot) {
                return Err(Rejection::LateIssueAwayFromHome(self.get_card(card)));
            }
            first_card = Some(get_first_card(card, record.as_ref()));
            if self.has_version_4_rules() {
                exceeded_items = self.list_exceeded_items(record.as_ref(), lines, date);
            }
            charges = self.charge_household(card, record, lines, Some(date))?;
        }
        let mut issued_lines = Vec::with_capacity(lines.len());
        for (line, charge) in lines.iter().zip(charges) {
            issued_lines.push(IssuedLine { item: line.item, parcels: self.remove_issued_stock(line, date)?, charge });
        }
        for item in exceeded_items {
            self.record_movement(item, None, 0, MovementKind::OverAllowance.into());
        }
        self.append_undo_record(&UndoRecord::LateIssue(Handover { card: first_card, date, lines: issued_lines }));
        Ok(())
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

    /// Returns the identifier of a household's record, or `None` for a recipient that may receive goods.
    fn resolve_beneficiary(&self, beneficiary: Beneficiary) -> Result<Option<CardNumber>, Rejection> {
        match beneficiary {
            Beneficiary::Household(number) => self.resolve_card(number).map(Some),
            Beneficiary::Recipient(index) => match self.catalog.recipients.get(usize::from(index)) {
                None => Err(Rejection::UnknownRecipient(index)),
                Some(recipient) if recipient.is_suspended => Err(Rejection::SuspendedRecipient(recipient.code.clone())),
                Some(_) => Ok(None),
            },
        }
    }

    fn hand_over(&mut self, card: Option<CardNumber>, lines: &[Line]) -> Result<(), Rejection> {
        let mut first_card = None;
        let mut charges = vec![Charge::None; lines.len()];
        if let Some(card) = card {
            let record = self.get_active_household(card)?;
            self.check_registered(card, record.as_ref())?;
            self.check_same_period(lines)?;
            self.check_collection(card, record.as_ref().unwrap_or(&Household::create_unregistered(self.depot)), lines)?;
            first_card = Some(get_first_card(card, record.as_ref()));
            charges = self.charge_household(card, record, lines, None)?;
        }
        let mut issued_lines = Vec::with_capacity(lines.len());
        for (line, charge) in lines.iter().zip(charges) {
            let parcels = self.remove_stock(line, MovementKind::Issue.into())?;
            parcels.iter().try_for_each(|parcel| self.check_usable(line.item, parcel))?;
            issued_lines.push(IssuedLine { item: line.item, parcels, charge });
        }
        let create_record =
            if self.has_version_3_rules() && lines.len() > 1 { UndoRecord::Basket } else { UndoRecord::Issue };
        self.append_undo_record(&create_record(Handover {
            card: first_card,
            date: self.globals.date,
            lines: issued_lines,
        }));
        Ok(())
    }

    /// Rejects an issue of an earlier ration period, which would use up today's allowance.
    fn check_same_period(&self, lines: &[Line]) -> Result<(), Rejection> {
        let Some(date) = self.document.timing.occurred_on.to_date() else { return Ok(()) };
        let is_earlier =
            |line: &&Line| self.get_period(line.item, date) != self.get_period(line.item, self.globals.date);
        let Some(line) = lines.iter().filter(|line| self.has_limit(line.item)).find(is_earlier) else { return Ok(()) };
        Err(Rejection::EarlierPeriod { item: self.get_item(line.item)?.code.clone(), date })
    }

    /// `late_date` is the date of a late issue, to which no allowance applies.
    fn charge_household(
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

    pub(super) fn has_limit(&self, item: ItemIndex) -> bool {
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
    pub(super) fn is_served_today(&self, household: &Household) -> bool {
        household.usages.iter().any(|usage| {
            let date =
                if self.has_version_3_rules() { self.settings.correct_date(usage) } else { usage.collection.date };
            (usage.collection.depot, date) == (self.depot, self.globals.date) && self.has_limit(usage.item)
        })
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

    /// Adds what remains of each item to a rejection for lack of allowance or of usable stock.
    fn add_remainders(&mut self, mut cause: Rejection, card: Option<CardNumber>, lines: &[Line]) -> Rejection {
        use Rejection::{ExpiredLot, HeldLot, HouseholdLimit, InsufficientStock, RecalledLot};
        if self.has_legacy_rules()
            || !matches!(
                cause,
                HouseholdLimit { .. } | InsufficientStock(_) | ExpiredLot { .. } | RecalledLot(_) | HeldLot { .. }
            )
        {
            return cause;
        }
        self.transaction.roll_back();
        let household = card.map(|card| self.get_household(card).unwrap_or(Household::create_unregistered(self.depot)));
        let mut remainders = Vec::new();
        for line in iter_distinct_items(lines) {
            let item = match self.get_item(line.item) {
                Ok(item) => item,
                Err(rejection) => return rejection,
            };
            let usable_parcels = self.get_stock(line.item).parcels.into_iter().filter(|parcel| {
                let allows_parcel = |other: &Line| other.item == line.item && other.allows_parcel(parcel);
                lines.iter().any(allows_parcel) && self.check_usable(line.item, parcel).is_ok()
            });
            let (requested, stock) = (sum_requested(lines, line), usable_parcels.map(|parcel| parcel.quantity).sum());
            let allowance = household.as_ref().and_then(|household| self.get_allowance(household, line.item));
            let allowance = allowance.map(|allowance| allowance.get_remaining());
            let obtainable =
                if self.has_version_3_rules() { self.sum_obtainable(lines, line.item, true) } else { stock };
            // The failing line saw the stock after the basket's earlier lines, which were not issued.
            if let InsufficientStock(amount) = &mut cause
                && amount.item == item.code
                && obtainable < requested
            {
                amount.quantity = obtainable;
            }
            let available = requested.min(obtainable).min(allowance.unwrap_or(u64::MAX));
            remainders.push(Remainder {
                item: item.code.clone(),
                unit: item.unit.clone(),
                requested,
                allowance,
                stock,
                available,
            });
        }
        Rejection::WithRemainders { cause: Box::new(self.name_unusable_lot(cause, lines)), remainders }
    }
}
