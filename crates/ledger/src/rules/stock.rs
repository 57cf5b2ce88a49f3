//! Adds goods to a depot's stock and removes them, by lot.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    Amount, Date, ItemIndex, Line, LotCode, MAX_STOCK, Movement, MovementKind, Rejection,
    state::{ExtraLotCount, Lot, Parcel, RecalledLots, Stock, merge_parcels, sum_quantities},
};

const MAX_LOTS_PER_ITEM: usize = 32;
/// A depot may always hold this many lots of each item.
const GUARANTEED_LOTS_PER_ITEM: usize = 2;
/// The most lots that a depot holds beyond those.
const MAX_EXTRA_LOTS: usize = 4096;

/// The fields of a [`Movement`] that the rule determines.
#[derive(Clone, Copy)]
pub(crate) struct Cause {
    pub kind: MovementKind,
    pub is_reversal: bool,
    pub counterparty: Option<NodeIndex>,
}

impl From<MovementKind> for Cause {
    fn from(kind: MovementKind) -> Self {
        Self { kind, is_reversal: false, counterparty: None }
    }
}

impl Cause {
    pub fn create_reversal(kind: MovementKind) -> Self {
        Self { is_reversal: true, ..kind.into() }
    }
}

impl Line {
    /// Returns whether the line names `parcel`'s lot, or no lot.
    pub(crate) fn allows_parcel(&self, parcel: &Parcel) -> bool {
        self.lot.is_none() || self.lot.as_ref() == parcel.lot_code()
    }
}

/// Removes up to `quantity` from the eligible `parcels`, in order, and returns what it removed.
pub(crate) fn take_parcels(
    parcels: &mut Vec<Parcel>,
    mut quantity: u64,
    is_eligible: impl Fn(&Parcel) -> bool,
) -> Vec<Parcel> {
    let mut taken_parcels = Vec::new();
    parcels.retain_mut(|parcel| {
        if quantity > 0 && is_eligible(parcel) {
            let taken_quantity = quantity.min(parcel.quantity);
            quantity -= taken_quantity;
            parcel.quantity -= taken_quantity;
            taken_parcels.push(Parcel { lot: parcel.lot.clone(), quantity: taken_quantity });
        }
        parcel.quantity > 0
    });
    taken_parcels
}

impl Executor<'_> {
    pub fn get_stock(&self, item: ItemIndex) -> Stock {
        self.transaction.get((self.depot, item)).unwrap_or_default()
    }

    pub fn put_stock(&mut self, item: ItemIndex, stock: &Stock) {
        self.transaction.put((self.depot, item), stock);
        if self.has_frozen_rules() {
            self.record_levels(item, stock);
        }
    }

    /// Adds non-empty `parcels` to the depot's stock.
    pub fn add_stock(&mut self, item: ItemIndex, parcels: &[Parcel], cause: Cause) -> Result<(), Rejection> {
        // A reversal may bring back a lot after the depot has reached the limit with others.
        let factor = if cause.is_reversal && self.has_version_3_rules() { 2 } else { 1 };
        self.add_stock_within(item, parcels, cause, factor * MAX_LOTS_PER_ITEM)
    }

    pub(super) fn add_stock_within(
        &mut self,
        item: ItemIndex,
        parcels: &[Parcel],
        cause: Cause,
        max_lot_count: usize,
    ) -> Result<(), Rejection> {
        let mut stock = self.get_stock(item);
        let previous_lot_count = stock.parcels.len();
        let mut parcels = parcels.to_vec();
        if self.has_frozen_rules() {
            self.record_lot_arrivals(item, &parcels, &stock);
        } else {
            parcels.retain(|parcel| !self.reclassify_if_counted(item, parcel, 1, cause));
        }
        for mut parcel in parcels.iter().cloned() {
            // The first rule version gives all stock of a lot code the earlier of two expiry dates.
            if self.has_legacy_rules()
                && let Some(index) = stock.parcels.iter().position(|held| held.lot_code() == parcel.lot_code())
            {
                let held_parcel = stock.parcels.remove(index);
                parcel =
                    Parcel { lot: parcel.lot.min(held_parcel.lot), quantity: parcel.quantity + held_parcel.quantity };
            }
            merge_parcels(&mut stock.parcels, &[parcel]);
        }
        self.record_parcels(item, &parcels, 1, cause);
        if sum_quantities(&stock.parcels) > MAX_STOCK {
            return Err(Rejection::StockOverflow);
        }
        if stock.parcels.len() > max_lot_count.max(previous_lot_count) {
            return Err(Rejection::TooManyLots(max_lot_count));
        }
        self.put_stock(item, &stock);
        let extra_count = stock.parcels.len().saturating_sub(previous_lot_count.max(GUARANTEED_LOTS_PER_ITEM));
        if extra_count > 0 && self.has_version_5_rules() {
            self.charge_extra_lots(extra_count, (max_lot_count / MAX_LOTS_PER_ITEM).saturating_mul(MAX_EXTRA_LOTS))?;
        }
        Ok(())
    }

    /// Counts `new_count` lots that the depot's stock has gained, and fails if it has over `max_count` beyond the guaranteed.
    fn charge_extra_lots(&mut self, new_count: usize, max_count: usize) -> Result<(), Rejection> {
        let ExtraLotCount(old_count) = self.transaction.get(self.depot).unwrap_or_default();
        let mut lot_count = old_count + new_count;
        if lot_count > max_count {
            let stocks = self.transaction.scan::<Stock>((self.depot, 0)..=(self.depot, ItemIndex::MAX));
            lot_count = stocks.map(|(_, stock)| stock.parcels.len().saturating_sub(GUARANTEED_LOTS_PER_ITEM)).sum();
        }
        self.transaction.put(self.depot, &ExtraLotCount(lot_count));
        if lot_count > max_count { Err(Rejection::TooManyDepotLots(max_count)) } else { Ok(()) }
    }

    /// Removes `line` from the depot's stock: from its lot if it names one, else from the usable lots that expire first.
    pub fn remove_stock(&mut self, line: &Line, cause: Cause) -> Result<Vec<Parcel>, Rejection> {
        // Of a lot code with two expiry dates, a loss takes the earlier one, and anything else the usable one.
        let is_loss = matches!(cause.kind, MovementKind::WriteOff | MovementKind::CountAdjustment);
        self.take_stock(line, cause, line.lot.is_some(), |executor, parcel| {
            is_loss || executor.check_usable(line.item, parcel).is_ok()
        })
    }

    /// Returns how much of `item` the stock has for `lines` together. Only an issue needs a named lot to be usable.
    pub fn sum_obtainable(&self, lines: &[Line], item: ItemIndex, is_issue: bool) -> u64 {
        let mut parcels = self.get_stock(item).parcels;
        let take_line = |line: &Line| {
            sum_quantities(&take_parcels(&mut parcels, line.quantity, |parcel| {
                line.allows_parcel(parcel)
                    && (!is_issue && line.lot.is_some() || self.check_usable(item, parcel).is_ok())
            }))
        };
        lines.iter().filter(|line| line.item == item).map(take_line).sum()
    }

    /// Discards the entry's writes, and makes an `InsufficientStock` in `cause` state what all of `lines` could have had.
    pub fn correct_available_stock(&mut self, mut cause: Rejection, lines: &[Line], item: ItemIndex) -> Rejection {
        if let Rejection::InsufficientStock(amount) = &mut cause
            && self.has_version_3_rules()
        {
            self.transaction.roll_back();
            amount.quantity = self.sum_obtainable(lines, item, false);
        }
        self.name_unusable_lot(cause, lines)
    }

    /// Adds to an `InsufficientStock` in `cause` why a lot that the depot holds and one of `lines` allows is unusable.
    pub fn name_unusable_lot(&self, cause: Rejection, lines: &[Line]) -> Rejection {
        let Rejection::InsufficientStock(available) = cause else { return cause };
        let is_short = |line: &&Line| self.get_item(line.item).is_ok_and(|item| item.code == available.item);
        let unusable_lot = lines.iter().filter(is_short).filter(|line| line.lot.is_none()).find_map(|line| {
            self.get_stock(line.item).parcels.iter().find_map(|parcel| self.check_usable(line.item, parcel).err())
        });
        match unusable_lot.filter(|_| self.has_version_4_rules()) {
            Some(cause) => Rejection::UnusableStock { available, cause: Box::new(cause) },
            None => Rejection::InsufficientStock(available),
        }
    }

    /// Removes goods that were handed over on `date`: from the lots that were usable then, and then from any.
    pub(super) fn remove_given_stock(
        &mut self,
        line: &Line,
        kind: MovementKind,
        date: Date,
    ) -> Result<Vec<Parcel>, Rejection> {
        self.take_stock(line, kind.into(), true, |executor, parcel| {
            executor.check_usable_on(line.item, parcel, date).is_ok()
        })
    }

    /// Removes the goods of a late issue.
    pub fn remove_issued_stock(&mut self, line: &Line, date: Date) -> Result<Vec<Parcel>, Rejection> {
        let parcels = self.remove_given_stock(line, MovementKind::LateIssue, date)?;
        if self.has_frozen_rules() {
            if line.lot.is_none() {
                self.check_lot_order(line.item, &parcels, date)?;
            }
            self.record_lot_withdrawals(line.item, &parcels, Some(date));
        }
        Ok(parcels)
    }

    /// Removes what an earlier entry added. A lot whose expiry date has been corrected since still matches.
    pub fn remove_parcels(&mut self, item: ItemIndex, parcels: &[Parcel], cause: Cause) -> Result<(), Rejection> {
        parcels.iter().try_for_each(|parcel| {
            if self.reclassify_if_counted(item, parcel, -1, cause) {
                return Ok(());
            }
            let line = Line { item, quantity: parcel.quantity, lot: parcel.lot_code().cloned() };
            self.draw_stock(&line, cause, true, |_, held_parcel| held_parcel.lot == parcel.lot).map(drop)
        })
    }

    /// As [`Self::draw_stock`], unless the last count already lacks the goods.
    fn take_stock(
        &mut self,
        line: &Line,
        cause: Cause,
        takes_others: bool,
        is_preferred: impl Fn(&Self, &Parcel) -> bool,
    ) -> Result<Vec<Parcel>, Rejection> {
        if !self.may_be_counted(cause) {
            return self.draw_stock(line, cause, takes_others, is_preferred);
        }
        self.forbid_lot_if_untracked(line)?;
        let line @ Line { item, quantity, .. } = self.complete_lot(line, cause)?;
        if line.lot.is_none() && self.get_item(item)?.is_lot_tracked {
            // Goods that were counted would have needed their lot, so this only finds the questions.
            let parcels = self.draw_stock(&line, cause, takes_others, is_preferred)?;
            parcels.iter().for_each(|it| _ = self.decide_last_count(item, it.lot_code(), -(it.quantity as i64)));
            return Ok(parcels);
        }
        if !self.decide_last_count(item, line.lot.as_ref(), -(quantity as i64)) {
            return self.draw_stock(&line, cause, takes_others || line.lot.is_some(), is_preferred);
        }
        let lot = line.lot.map(|code| self.find_lot(item, &code).ok_or(Rejection::UnknownLot(code))).transpose()?;
        let parcel = Parcel { lot, quantity };
        self.reclassify_parcel(item, &parcel, -1, cause);
        Ok(vec![parcel])
    }

    /// Removes `line` from the preferred parcels that it allows and then, if `takes_others`, from the rest of those.
    fn draw_stock(
        &mut self,
        line: &Line,
        cause: Cause,
        takes_others: bool,
        is_preferred: impl Fn(&Self, &Parcel) -> bool,
    ) -> Result<Vec<Parcel>, Rejection> {
        self.forbid_lot_if_untracked(line)?;
        let mut stock = self.get_stock(line.item);
        let mut parcels = self.take_chosen_parcels(&mut stock.parcels, line);
        let missing_quantity = line.quantity - sum_quantities(&parcels);
        parcels.extend(take_parcels(&mut stock.parcels, missing_quantity, |parcel| {
            line.allows_parcel(parcel) && is_preferred(self, parcel)
        }));
        let missing_quantity = line.quantity - sum_quantities(&parcels);
        parcels.extend(take_parcels(&mut stock.parcels, missing_quantity, |parcel| {
            takes_others && line.allows_parcel(parcel)
        }));
        let available_quantity = sum_quantities(&parcels);
        if available_quantity < line.quantity {
            return Err(Rejection::InsufficientStock(Amount::new(available_quantity, self.get_item(line.item)?)));
        }
        self.record_parcels(line.item, &parcels, -1, cause);
        if self.has_version_4_rules() {
            self.record_emptied_lots(line.item, &parcels, &stock);
            // The date of a transferred lot is its sender's.
            if self.has_version_5_rules() && cause.is_reversal && cause.counterparty.is_none() {
                self.record_retracted_lots(line.item, &parcels, &stock);
            }
        } else if cause.is_reversal {
            self.cancel_lot_arrivals(line.item, &parcels);
        } else if cause.kind != MovementKind::LateIssue {
            self.record_lot_withdrawals(line.item, &parcels, None);
        }
        self.put_stock(line.item, &stock);
        Ok(parcels)
    }

    /// Removes from `parcels` the part of `line` whose expiry dates the executing entry has chosen, and returns it.
    pub(super) fn take_chosen_parcels(&mut self, parcels: &mut Vec<Parcel>, line: &Line) -> Vec<Parcel> {
        let mut taken_parcels = Vec::new();
        let choices = self.document.facts.chosen_parcels.iter_mut();
        for (choice, date) in choices.filter(|(choice, _)| (choice.item, &choice.lot) == (line.item, &line.lot)) {
            let quantity = choice.quantity.min(line.quantity - sum_quantities(&taken_parcels));
            let parts = take_parcels(parcels, quantity, |parcel| {
                line.allows_parcel(parcel) && parcel.lot.as_ref().is_some_and(|lot| lot.expires_on == *date)
            });
            choice.quantity -= sum_quantities(&parts);
            taken_parcels.extend(parts);
        }
        taken_parcels
    }

    /// Checks that `parcel` is not recalled, on hold or expired: on the entry's date, or else by the ledger's and the depot's own.
    pub fn check_usable(&self, item: ItemIndex, parcel: &Parcel) -> Result<(), Rejection> {
        let date = self.document.timing.occurred_on.to_date();
        self.check_usable_on(item, parcel, date.unwrap_or(self.globals.date.max(self.reported_date)))
    }

    fn check_usable_on(&self, item: ItemIndex, parcel: &Parcel, date: Date) -> Result<(), Rejection> {
        let Some(Lot { code, expires_on }) = &parcel.lot else { return Ok(()) };
        if self.transaction.inspect(item, |RecalledLots(codes)| codes.contains(code)) {
            return Err(Rejection::RecalledLot(code.clone()));
        }
        if *expires_on < date {
            return Err(Rejection::ExpiredLot { lot: code.clone(), expires_on: *expires_on });
        }
        self.check_not_held(item, code)
    }

    /// Records a movement for each parcel. `sign` is 1 for an increase and -1 for a decrease.
    pub fn record_parcels(&mut self, item: ItemIndex, parcels: &[Parcel], sign: i64, cause: Cause) {
        for parcel in parcels {
            self.record_movement(item, parcel.lot_code(), sign * parcel.quantity as i64, cause);
        }
    }

    pub fn forbid_lot_if_untracked(&self, line: &Line) -> Result<(), Rejection> {
        let item = self.get_item(line.item)?;
        if line.lot.is_some() && !item.is_lot_tracked {
            Err(Rejection::LotNotTracked(item.code.clone()))
        } else {
            Ok(())
        }
    }

    pub fn require_lot_if_tracked(&self, line: &Line) -> Result<(), Rejection> {
        self.forbid_lot_if_untracked(line)?;
        let item = self.get_item(line.item)?;
        if line.lot.is_none() && item.is_lot_tracked { Err(Rejection::LotRequired(item.code.clone())) } else { Ok(()) }
    }

    /// Returns the lot of arriving goods, with the expiry date from the entry or from the depot's stock of that lot.
    pub fn resolve_lot(&self, line: &Line, expires_on: Option<Date>) -> Result<Option<Lot>, Rejection> {
        self.require_lot_if_tracked(line)?;
        let Some(code) = &line.lot else {
            return match expires_on {
                Some(_) => Err(Rejection::LotNotTracked(self.get_item(line.item)?.code.clone())),
                None => Ok(None),
            };
        };
        let held_parcels = self.get_stock(line.item).parcels.into_iter().filter(|parcel| line.allows_parcel(parcel));
        let best_parcel = held_parcels
            .max_by_key(|parcel| (parcel.lot.as_ref().map(|lot| lot.expires_on) == expires_on, parcel.quantity));
        match (best_parcel.and_then(|parcel| parcel.lot), expires_on) {
            (Some(lot), Some(date)) if lot.expires_on != date => {
                Err(Rejection::ExpiryMismatch { lot: lot.code, expires_on: lot.expires_on })
            }
            (Some(lot), _) => Ok(Some(lot)),
            (None, Some(expires_on)) => Ok(Some(Lot { code: code.clone(), expires_on })),
            (None, None) => Err(Rejection::ExpiryRequired(code.clone())),
        }
    }

    pub fn record_movement(&mut self, item: ItemIndex, lot: Option<&LotCode>, quantity: i64, cause: Cause) {
        let Cause { kind, is_reversal, counterparty } = cause;
        let (entry_index, depot, lot) = (self.entry_index, self.depot, lot.cloned());
        self.movements.push(Movement { entry_index, depot, item, kind, is_reversal, quantity, lot, counterparty });
    }
}
