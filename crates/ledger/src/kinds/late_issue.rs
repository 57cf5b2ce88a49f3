//! `late_issue`: books goods that have already left. It is reversed as an issue is.

use super::{
    Class, Kind, Properties,
    issue::{check_basket, read_basket, write_basket},
    tags::{SUBTAG_LATE_ISSUE, write_subtag},
};
use crate::{
    Beneficiary, Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, ItemIndex, Line, MovementKind,
    Rejection, RequestError,
    fields::{FieldReader, FieldWriter, read_card, write_card},
    request::{FindCard, take_field},
    rules::{Executor, get_first_card, iter_distinct_items, sum_requested},
    state::{Charge, Handover, Household, IssuedLine, UndoRecord},
};

/// Books goods that were handed over earlier, even beyond the household's allowance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LateIssue {
    /// Who received the goods.
    pub beneficiary: Beneficiary,
    /// 1 to [`crate::MAX_BASKET_LINES`] lines.
    pub lines: Vec<Line>,
    /// The date of the handover, which selects the ration period.
    pub issued_on: Date,
}

impl LateIssue {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let (beneficiary, lines) = read_basket(reader, read_card)?;
        Ok(Self { beneficiary, lines, issued_on: reader.read_date()? })
    }

    pub(super) fn take_fields(
        request: &mut EntryRequest,
        catalog: &Catalog,
        find_card: FindCard,
    ) -> Result<Self, RequestError> {
        Ok(Self {
            lines: request.take_lines(catalog)?,
            beneficiary: request.take_beneficiary(catalog, find_card)?,
            issued_on: take_field(&mut request.issued_on, request.kind, "issued_on")?,
        })
    }
}

impl Kind for LateIssue {
    fn get_properties(&self) -> Properties<'_> {
        Properties {
            rule_version: 2,
            class: Class::Handover(self.beneficiary),
            lines: &self.lines,
            card: self.beneficiary.get_card(),
        }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        check_basket(self.beneficiary, &self.lines)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_LATE_ISSUE);
        write_basket(writer, self.beneficiary, &self.lines, write_card);
        writer.write_date(self.issued_on);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        let request = EntryRequest::from_line_or_lines(EntryKind::LateIssue, self.lines, catalog);
        EntryRequest { issued_on: Some(self.issued_on), ..request.with_beneficiary(self.beneficiary, catalog) }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_late_issue(self.beneficiary, &self.lines, self.issued_on)
    }
}

impl Executor<'_> {
    /// The goods are gone, so a late issue is booked beyond the limit, to a blocked card and from an unusable lot too.
    fn execute_late_issue(&mut self, beneficiary: Beneficiary, lines: &[Line], date: Date) -> Result<(), Rejection> {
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
}
