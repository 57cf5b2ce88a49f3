//! A depot's stock: receipts, write-offs, counts and lots.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    Amount, Date, ItemIndex, Line, LotCode, MAX_STOCK, Movement, MovementKind, Rejection,
    state::{Lot, Parcel, RecalledLots, Stock, UndoRecord, sum_quantities},
};

const MAX_LOTS_PER_ITEM: usize = 32;

/// The fields of a [`Movement`] that the rule determines.
#[derive(Clone, Copy)]
pub(super) struct Cause {
    pub kind: MovementKind,
    pub is_reversal: bool,
    pub counterparty: Option<NodeIndex>,
}

impl From<MovementKind> for Cause {
    fn from(kind: MovementKind) -> Self {
        Self { kind, is_reversal: false, counterparty: None }
    }
}

/// Removes up to `quantity` from the eligible `parcels`, in order, and returns what it removed.
pub(super) fn take_parcels(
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
    pub(super) fn execute_receive(&mut self, line: &Line, expires_on: Option<Date>) -> Result<(), Rejection> {
        let parcel = Parcel { lot: self.resolve_lot(line, expires_on)?, quantity: line.quantity };
        self.add_stock(line.item, std::slice::from_ref(&parcel), MovementKind::Receive.into())?;
        self.append_undo_record(&UndoRecord::Receive { item: line.item, parcel });
        Ok(())
    }

    pub(super) fn execute_write_off(&mut self, line: &Line) -> Result<(), Rejection> {
        self.require_lot_if_tracked(line)?;
        let parcels = self.remove_stock(line, MovementKind::WriteOff.into())?;
        self.append_undo_record(&UndoRecord::WriteOff { item: line.item, parcels });
        Ok(())
    }

    pub(super) fn execute_count(
        &mut self,
        line: &Line,
        book_quantity: Option<u64>,
        expires_on: Option<Date>,
    ) -> Result<(), Rejection> {
        self.require_lot_if_tracked(line)?;
        let held_quantity = self.find_parcel(line.item, line.lot.as_ref()).map_or(0, |parcel| parcel.quantity);
        let difference = line.quantity as i64 - book_quantity.unwrap_or(held_quantity) as i64;
        let cause = MovementKind::CountAdjustment.into();
        if difference == 0 {
            self.record_movement(line.item, line.lot.as_ref(), 0, cause);
            return Ok(());
        }
        let quantity = difference.unsigned_abs();
        if difference > 0 {
            let parcel = Parcel { lot: self.resolve_lot(line, expires_on)?, quantity };
            self.add_stock(line.item, &[parcel], cause)?;
        } else {
            self.remove_stock(&Line { quantity, ..line.clone() }, cause)?;
        }
        let mut stock = self.get_stock(line.item);
        let last_sequence = if difference > 0 { &mut stock.surplus_sequence } else { &mut stock.shortage_sequence };
        *last_sequence = Some(self.depot_record.next_sequence);
        self.transaction.put((self.depot, line.item), &stock);
        Ok(())
    }

    pub(super) fn get_stock(&self, item: ItemIndex) -> Stock {
        self.transaction.get((self.depot, item)).unwrap_or_default()
    }

    /// Adds non-empty `parcels` to the depot's stock. If a lot arrives with two expiry dates, the earlier one holds.
    pub(super) fn add_stock(&mut self, item: ItemIndex, parcels: &[Parcel], cause: Cause) -> Result<(), Rejection> {
        let mut stock = self.get_stock(item);
        for parcel in parcels {
            match stock.parcels.iter_mut().find(|held_parcel| held_parcel.lot_code() == parcel.lot_code()) {
                Some(held_parcel) => {
                    held_parcel.quantity += parcel.quantity;
                    held_parcel.lot = held_parcel.lot.take().min(parcel.lot.clone());
                }
                None => stock.parcels.push(parcel.clone()),
            }
            self.record_movement(item, parcel.lot_code(), parcel.quantity as i64, cause);
        }
        if sum_quantities(&stock.parcels) > MAX_STOCK {
            return Err(Rejection::StockOverflow);
        }
        if stock.parcels.len() > MAX_LOTS_PER_ITEM {
            return Err(Rejection::TooManyLots(MAX_LOTS_PER_ITEM));
        }
        stock.parcels.sort_by(|left, right| left.lot.cmp(&right.lot));
        self.transaction.put((self.depot, item), &stock);
        Ok(())
    }

    /// Removes `line` from the depot's stock: from its lot if it names one, else from the usable lots that expire first.
    pub(super) fn remove_stock(&mut self, line: &Line, cause: Cause) -> Result<Vec<Parcel>, Rejection> {
        self.forbid_lot_if_untracked(line)?;
        let mut stock = self.get_stock(line.item);
        let parcels = take_parcels(&mut stock.parcels, line.quantity, |parcel| match &line.lot {
            Some(code) => parcel.lot_code() == Some(code),
            None => self.check_usable(line.item, parcel).is_ok(),
        });
        let available_quantity = sum_quantities(&parcels);
        if available_quantity < line.quantity {
            return Err(Rejection::InsufficientStock(Amount::new(available_quantity, self.get_item(line.item)?)));
        }
        self.record_decreases(line.item, &parcels, cause);
        self.transaction.put((self.depot, line.item), &stock);
        Ok(parcels)
    }

    /// Checks that `parcel` is neither recalled nor expired.
    pub(super) fn check_usable(&self, item: ItemIndex, parcel: &Parcel) -> Result<(), Rejection> {
        let Some(Lot { code, expires_on }) = &parcel.lot else { return Ok(()) };
        if self.transaction.get::<RecalledLots>(item).is_some_and(|lots| lots.0.contains(code)) {
            return Err(Rejection::RecalledLot(code.clone()));
        }
        if *expires_on < self.globals.date {
            return Err(Rejection::ExpiredLot { lot: code.clone(), expires_on: *expires_on });
        }
        Ok(())
    }

    pub(super) fn record_decreases(&mut self, item: ItemIndex, parcels: &[Parcel], cause: Cause) {
        parcels
            .iter()
            .for_each(|parcel| self.record_movement(item, parcel.lot_code(), -(parcel.quantity as i64), cause));
    }

    pub(super) fn forbid_lot_if_untracked(&self, line: &Line) -> Result<(), Rejection> {
        let item = self.get_item(line.item)?;
        if line.lot.is_some() && !item.is_lot_tracked {
            Err(Rejection::LotNotTracked(item.code.clone()))
        } else {
            Ok(())
        }
    }

    fn require_lot_if_tracked(&self, line: &Line) -> Result<(), Rejection> {
        self.forbid_lot_if_untracked(line)?;
        let item = self.get_item(line.item)?;
        if line.lot.is_none() && item.is_lot_tracked { Err(Rejection::LotRequired(item.code.clone())) } else { Ok(()) }
    }

    fn find_parcel(&self, item: ItemIndex, code: Option<&LotCode>) -> Option<Parcel> {
        self.get_stock(item).parcels.into_iter().find(|parcel| parcel.lot_code() == code)
    }

    /// Returns the lot of arriving goods, with the expiry date from the entry or from the depot's stock of that lot.
    fn resolve_lot(&self, line: &Line, expires_on: Option<Date>) -> Result<Option<Lot>, Rejection> {
        self.require_lot_if_tracked(line)?;
        let Some(code) = &line.lot else {
            return match expires_on {
                Some(_) => Err(Rejection::LotNotTracked(self.get_item(line.item)?.code.clone())),
                None => Ok(None),
            };
        };
        match (self.find_parcel(line.item, Some(code)).and_then(|parcel| parcel.lot), expires_on) {
            (Some(lot), Some(date)) if lot.expires_on != date => {
                Err(Rejection::ExpiryMismatch { lot: lot.code, expires_on: lot.expires_on })
            }
            (Some(lot), _) => Ok(Some(lot)),
            (None, Some(expires_on)) => Ok(Some(Lot { code: code.clone(), expires_on })),
            (None, None) => Err(Rejection::ExpiryRequired(code.clone())),
        }
    }

    fn record_movement(&mut self, item: ItemIndex, lot: Option<&LotCode>, quantity: i64, cause: Cause) {
        let Cause { kind, is_reversal, counterparty } = cause;
        let (entry_index, depot, lot) = (self.entry_index, self.depot, lot.cloned());
        self.movements.push(Movement { entry_index, depot, item, kind, is_reversal, quantity, lot, counterparty });
    }
}
