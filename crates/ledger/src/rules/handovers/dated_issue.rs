//! An `issue` or `basket` with a date. A clerk can submit it, so it must keep the rules of an issue on that date.
//!
//! If it did when its node accepted it, only a later event can have made it break one. It is then booked and marked as a
//! late issue would be, under the officers' policy for those.

use super::{HandoverCharges, Position};
use crate::{
    Amount, CardNumber, Date, ItemIndex, Line, MovementKind, Rejection,
    rules::Executor,
    state::{Handover, Household, IssuedLine, UndoRecord},
};

impl Executor<'_> {
    /// Books `lines` that the household of `card`, or else a recipient, got on `date`.
    pub fn book_dated_issue(&mut self, card: Option<CardNumber>, lines: &[Line], date: Date) -> Result<(), Rejection> {
        // An entry of an earlier rule version follows the moves of its date.
        let default_index = if self.get_acceptance_date().is_some() { 0 } else { usize::MAX };
        let position = card.map(|card| self.find_position(card, date, default_index));
        let (mut result, mut violation, mut usage_date) = (HandoverCharges::create_empty(lines), None, date);
        if let Some((card, position)) = card.zip(position) {
            violation = self.check_handover(card, &position, lines, date).err();
            self.check_registered_on(&position, date).map_err(|rejection| violation.clone().unwrap_or(rejection))?;
            let daily_limit_violation = self.count_past_handover(position.first_card, lines).err();
            // No cap bounds the number of dated issues. Within one period, the position alone decides their effect.
            if violation.is_none() && self.has_many_usages(position.first_card) {
                usage_date = self.globals.date;
            }
            let later_changes = self.get_later_changes(date);
            let old_household = self.find_former_holder(position.first_card).map(|(_, household)| household);
            let old_household = old_household.unwrap_or(Household::create_unregistered(self.depot));
            result = self.charge_handover(position, lines, usage_date, later_changes)?;
            let create_rejection = |(item, quantity)| self.create_limit_rejection(&old_household, item, quantity);
            violation = violation.or_else(|| result.first_excess.and_then(create_rejection)).or(daily_limit_violation);
        }
        self.permit_violation(violation.as_ref(), position.as_ref(), date)?;
        let mut issued_lines = Vec::with_capacity(lines.len());
        for (line, charge) in lines.iter().zip(result.charges) {
            let parcels = self.remove_stock(line, MovementKind::Issue.into())?;
            if violation.is_none() {
                violation = parcels.iter().find_map(|parcel| self.check_usable(line.item, parcel).err());
                self.permit_violation(violation.as_ref(), position.as_ref(), date)?;
            }
            issued_lines.push(IssuedLine { item: line.item, parcels, charge });
        }
        self.record_markers(&result.markers);
        let handover = Handover { card: position.map(|it| it.first_card), date: usage_date, lines: issued_lines };
        self.append_undo_record(&if lines.len() > 1 {
            UndoRecord::Basket(handover)
        } else {
            UndoRecord::Issue(handover)
        });
        Ok(())
    }

    /// Returns `violation` as an error, unless it arose after the entry's acceptance and a late issue of `date` is permitted.
    fn permit_violation(
        &mut self,
        violation: Option<&Rejection>,
        position: Option<&Position>,
        date: Date,
    ) -> Result<(), Rejection> {
        let Some(violation) = violation else { return Ok(()) };
        let policy = self.get_acceptance_date().and_then(|_| self.acquire_late_issue_permit(date).ok());
        let is_permitted =
            policy.is_some_and(|policy| position.is_none_or(|it| self.check_late_issue_home(it, date, policy).is_ok()));
        if is_permitted { Ok(()) } else { Err(violation.clone()) }
    }

    /// Returns the rejection of a handover to `household` of which the allowances bear only `remaining_quantity` of `item`.
    fn create_limit_rejection(
        &self,
        household: &Household,
        item: ItemIndex,
        remaining_quantity: u64,
    ) -> Option<Rejection> {
        let allowance = self.get_allowance(household, item)?;
        Some(Rejection::HouseholdLimit {
            last_collection: allowance.last_collection,
            remaining: Amount::new(remaining_quantity, self.get_item(item).ok()?),
            renews_on: allowance.period.end,
        })
    }
}
