//! Transfers between depots.

use slotledger_crypto::NodeIndex;

use super::{
    Executor,
    stock::{Cause, take_parcels},
};
use crate::{
    Amount, Line, MovementKind, Rejection,
    state::{Route, Waybill, WaybillRoute, sum_quantities},
};

/// Bounds the state that one depot's unconfirmed transfers occupy. A waybill has one parcel for each lot on it.
const MAX_TRANSIT_PARCELS: u32 = 4096;
/// Bounds the work of one confirmation that names no waybill.
const MAX_CONFIRMED_WAYBILLS: usize = 64;

impl Executor<'_> {
    pub(super) fn execute_transfer(&mut self, line: &Line, receiver: NodeIndex) -> Result<(), Rejection> {
        if receiver == self.depot || !self.committee.members().contains(receiver) {
            return Err(Rejection::InvalidCounterparty(receiver));
        }
        let parcels =
            self.remove_stock(line, Cause { counterparty: Some(receiver), ..MovementKind::TransferOut.into() })?;
        let usage = self.update_quota_usage(self.depot, |usage| usage.transit_parcel_count += parcels.len() as u32);
        if usage.transit_parcel_count > MAX_TRANSIT_PARCELS {
            return Err(Rejection::TransitQuotaExceeded(MAX_TRANSIT_PARCELS));
        }
        let waybill = Waybill { sent_on: self.globals.date, sent_quantity: line.quantity, parcels };
        let (route, number) = (((receiver, self.depot), line.item), self.depot_record.next_sequence);
        self.transaction.put((route, number), &waybill);
        self.transaction.put((self.depot, number), &WaybillRoute(route));
        Ok(())
    }

    pub(super) fn execute_confirm(
        &mut self,
        line: &Line,
        sender: NodeIndex,
        named_waybill: Option<u64>,
        is_remainder_lost: bool,
    ) -> Result<(), Rejection> {
        self.forbid_lot_if_untracked(line)?;
        let route = ((self.depot, sender), line.item);
        let ids = (route, named_waybill.unwrap_or(0))..=(route, named_waybill.unwrap_or(u64::MAX));
        let mut missing_quantity = line.quantity;
        let (mut arrived_parcels, mut changed_waybills) = (Vec::new(), Vec::new());
        for (id, mut waybill) in self.transaction.scan::<Waybill>(ids) {
            if changed_waybills.len() == MAX_CONFIRMED_WAYBILLS {
                return Err(Rejection::TooManyWaybills(MAX_CONFIRMED_WAYBILLS));
            }
            let parcel_count = waybill.parcels.len();
            let parcels = take_parcels(&mut waybill.parcels, missing_quantity, |parcel| {
                line.lot.is_none() || parcel.lot_code() == line.lot.as_ref()
            });
            missing_quantity -= sum_quantities(&parcels);
            arrived_parcels.extend(parcels);
            changed_waybills.push((id, waybill, parcel_count));
            if missing_quantity == 0 {
                break;
            }
        }
        if let Some(waybill) = named_waybill.filter(|_| changed_waybills.is_empty()) {
            return Err(Rejection::UnknownWaybill { sender, waybill });
        }
        if missing_quantity > 0 {
            let available = Amount::new(line.quantity - missing_quantity, self.get_item(line.item)?);
            return Err(Rejection::InsufficientTransit { sender, available });
        }
        let cause = Cause { counterparty: Some(sender), ..MovementKind::TransferIn.into() };
        self.add_stock(line.item, &arrived_parcels, cause)?;
        for (id, mut waybill, parcel_count) in changed_waybills {
            if is_remainder_lost {
                let lost_parcels = std::mem::take(&mut waybill.parcels);
                self.record_decreases(line.item, &lost_parcels, Cause { kind: MovementKind::TransitLoss, ..cause });
            }
            self.update_waybill(id, &waybill, parcel_count);
        }
        Ok(())
    }

    /// Stores `waybill`, or deletes it if it is empty, and returns the quota of its removed parcels to the sender.
    pub(super) fn update_waybill(&mut self, id: (Route, u64), waybill: &Waybill, previous_parcel_count: usize) {
        let (((_, sender), _), number) = id;
        let removed_count = (previous_parcel_count - waybill.parcels.len()) as u32;
        self.update_quota_usage(sender, |usage| usage.transit_parcel_count -= removed_count);
        if waybill.parcels.is_empty() {
            self.transaction.delete::<Waybill>(id);
            self.transaction.delete::<WaybillRoute>((sender, number));
        } else {
            self.transaction.put(id, waybill);
        }
    }
}
