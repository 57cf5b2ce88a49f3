//! Charges goods that have already left: those of an offline issue and, from rule version 5, of a late or dated issue.
//!
//! Such a handover has a date, which selects its ration period, and a position among its household's moves. It is charged
//! as it would have been at that position, so its effect depends neither on its kind of entry nor on when that commits.

mod dated_issue;
mod entitlements;
mod overdraws;
mod permission;
mod position;
mod release;
mod retention;

use std::ops::Range;

pub(crate) use self::position::Position;
use super::Executor;
use crate::{
    CardNumber, Date, ItemIndex, Line, MovementKind, Rejection,
    state::{Charge, Household, Usage},
};

/// Beyond this number of usages, a collection is recorded without its delay, so that it can be summed with others.
const MAX_DELAYED_USAGE_COUNT: usize = 80;

/// Tells which of the officers' changes have followed a handover.
#[derive(Clone, Copy)]
pub(crate) enum LaterChanges {
    /// Those above the height of the state from which the offline counter served.
    AboveHeight(u32),
    /// Those from this date on, except the ones that were scheduled for it, which govern all of it.
    FromDate(Date),
    /// Those after this date.
    AfterDate(Date),
}

/// What one handover gives of one item.
pub(super) struct Collection {
    pub item: ItemIndex,
    pub date: Date,
    /// The period of `date`, or all time for an item without one.
    pub period: Range<Date>,
    pub later_changes: LaterChanges,
}

/// The result of charging the lines of a handover.
#[derive(Default)]
pub(crate) struct HandoverCharges {
    /// One for each line.
    pub charges: Vec<Charge>,
    /// The markers that the entry leaves, without repetitions.
    pub markers: Vec<(ItemIndex, MovementKind)>,
    /// The first item that exceeds an allowance, and the part of its quantity that does not.
    pub first_excess: Option<(ItemIndex, u64)>,
}

impl HandoverCharges {
    /// Returns the result for `lines` that charge no household.
    pub fn create_empty(lines: &[Line]) -> Self {
        Self { charges: vec![Charge::None; lines.len()], ..Self::default() }
    }
}

impl Executor<'_> {
    pub(super) fn create_collection(&self, item: ItemIndex, date: Date, later_changes: LaterChanges) -> Collection {
        let period = self.get_period(item, date).unwrap_or(Date::default()..Date::MAX);
        Collection { item, date, period, later_changes }
    }

    /// Charges the `lines` of a late or dated issue to the household at `position`, whatever its allowances are.
    pub fn charge_handover(
        &mut self,
        position: Position,
        lines: &[Line],
        date: Date,
        later_changes: LaterChanges,
    ) -> Result<HandoverCharges, Rejection> {
        if self.find_former_holder(position.first_card).is_none() {
            // Items without a limit are recorded in case officers add one, but never cause a rejection for lack of quota.
            if !lines.iter().any(|line| self.has_limit(line.item)) && !self.has_card_quota() {
                return Ok(HandoverCharges::create_empty(lines));
            }
            self.acquire_card_quota()?;
            self.put_household(position.first_card, Household::create_unregistered(self.depot));
        }
        let mut result = HandoverCharges::default();
        for (index, &Line { item, quantity, .. }) in lines.iter().enumerate() {
            let collection = self.create_collection(item, date, later_changes);
            let is_unchecked = self.has_limit(item) && !self.is_period_retained(position.first_card, &collection);
            let (charge, excess) =
                self.charge_served_household(position.first_card, position.encode(), &collection, quantity);
            result.charges.push(charge);
            for marker in [(MovementKind::UncheckedAllowance, is_unchecked), (MovementKind::OverAllowance, excess > 0)]
                .into_iter()
                .filter_map(|(kind, is_due)| is_due.then_some((item, kind)))
            {
                if !result.markers.contains(&marker) {
                    result.markers.push(marker);
                }
            }
            let sum: u64 = lines[..=index].iter().filter(|line| line.item == item).map(|line| line.quantity).sum();
            result.first_excess = result.first_excess.or((excess > 0).then(|| (item, sum.saturating_sub(excess))));
        }
        Ok(result)
    }

    pub fn record_markers(&mut self, markers: &[(ItemIndex, MovementKind)]) {
        markers.iter().for_each(|&(item, kind)| self.record_movement(item, None, 0, kind.into()));
    }

    /// Returns whether the record of the household with `first_card` has too many usages for further delayed ones.
    fn has_many_usages(&self, first_card: CardNumber) -> bool {
        self.find_former_holder(first_card).is_some_and(|(_, it)| it.usages.len() >= MAX_DELAYED_USAGE_COUNT)
    }

    /// Charges `quantity` to the household with `first_card`. `position` is that of [`crate::state::Usage`]. Returns the
    /// charge, and by how much it has raised the excess over any allowance.
    pub(super) fn charge_served_household(
        &mut self,
        first_card: CardNumber,
        position: Option<u32>,
        collection: &Collection,
        quantity: u64,
    ) -> (Charge, u64) {
        let Collection { item, date, later_changes, .. } = *collection;
        self.change_past_usages(first_card, collection, |executor, household| {
            let today = executor.globals.date;
            // No cap bounds the number of offline issues.
            if household.usages.len() >= MAX_DELAYED_USAGE_COUNT
                && matches!(later_changes, LaterChanges::AboveHeight(_))
            {
                executor.globals.date = date;
            }
            let late_date = Some(date).filter(|_| date < executor.globals.date);
            let charge = executor.add_usage(household, item, quantity, late_date, position);
            executor.globals.date = today;
            charge
        })
    }

    /// Charges `usage`, which a reversal has refunded, to the household with `first_card` again.
    pub(super) fn restore_usage(&mut self, first_card: CardNumber, usage: &Usage) {
        let date = self.settings.correct_date(usage);
        let collection = self.create_collection(usage.item, date, LaterChanges::FromDate(date));
        self.change_past_usages(first_card, &collection, |_, Household { usages, .. }| {
            match usages.iter_mut().find(|other| other.has_same_key(usage)) {
                Some(other) => other.quantity = other.quantity.saturating_add(usage.quantity),
                None => {
                    let index = usages.iter().position(|other| other.collection.date > usage.collection.date);
                    usages.insert(index.unwrap_or(usages.len()), *usage);
                }
            }
        });
    }

    /// Lets `add_collection` add `collection` to the household with `first_card`. Returns its result, and by how much it
    /// has raised the excess over any allowance.
    fn change_past_usages<T>(
        &mut self,
        first_card: CardNumber,
        collection: &Collection,
        add_collection: impl FnOnce(&mut Self, &mut Household) -> T,
    ) -> (T, u64) {
        let Collection { item, date, ref period, .. } = *collection;
        let (card, mut household) = self.find_former_holder(first_card).unwrap_or_else(|| {
            self.charge_card_quota();
            (first_card, Household::create_unregistered(self.depot))
        });
        let old_family = self.load_family((first_card, &household), item, date, period.end);
        let result = add_collection(self, &mut household);
        let unexpired_household = self.has_version_5_rules().then(|| household.clone());
        self.put_household(card, household);
        let new_household = unexpired_household.or_else(|| Some(self.find_former_holder(first_card)?.1));
        let new_family = new_household.and_then(|it| self.load_family((first_card, &it), item, date, period.end));
        let families = old_family.zip(new_family);
        (result, families.map_or(0, |(old, new)| self.record_overdraws(first_card, &old, new, collection)))
    }
}
