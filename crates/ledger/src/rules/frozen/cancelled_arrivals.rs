//! Keeps goods that a sender takes back from also being in the receiver's stock through a count.

use slotledger_crypto::NodeIndex;

use super::{counted_arrivals::may_include_arrival, counts::MAX_BOOK_AGE_DAYS};
use crate::rules::Executor;
use crate::{
    ItemIndex, LotCode, Rejection,
    state::{CancelledArrival, CancelledArrivals, Cargo, PrecedingCount, Shipment},
};

const MAX_CANCELLED_ARRIVALS: usize = 16;

impl Executor<'_> {
    /// Records the last count that only seems to include `cargos`, because it precedes their new `shipment`.
    pub fn record_preceding_count(&mut self, shipment: &Shipment, cargos: &[Cargo]) {
        if let Some(sequence) = self.find_receiver_count(shipment, cargos) {
            self.transaction.put((self.depot, self.depot_record.next_sequence), &PrecedingCount(sequence));
        }
    }

    /// Records that the depot takes back `cargos` of its `shipment`, unless the receiver may have counted them after its
    /// entry `after_sequence`.
    pub fn cancel_arrivals(
        &mut self,
        shipment: &Shipment,
        cargos: &[Cargo],
        after_sequence: Option<u64>,
    ) -> Result<(), Rejection> {
        if !self.has_version_3_rules() {
            return Ok(());
        }
        let (sender, receiver, date) = (self.depot, shipment.receiver, self.get_depot_date());
        if let Some(sequence) = self.find_receiver_count(shipment, cargos).filter(|&it| Some(it) > after_sequence) {
            return Err(Rejection::CountedByReceiver { receiver, sequence });
        }
        for &Cargo { waybill, item, ref parcels } in cargos {
            let mut arrivals = self.list_cancelled_arrivals(receiver, item);
            arrivals.extend(parcels.iter().map(|parcel| CancelledArrival {
                sender,
                waybill,
                lot: parcel.lot_code().cloned(),
                quantity: parcel.quantity,
                date,
            }));
            arrivals.drain(..arrivals.len().saturating_sub(MAX_CANCELLED_ARRIVALS));
            self.transaction.put((receiver, item), &CancelledArrivals(arrivals));
        }
        Ok(())
    }

    /// Records that the depot's `cargos` are in transit to `receiver` again.
    pub fn reopen_arrivals(&mut self, receiver: NodeIndex, cargos: &[Cargo]) {
        for &Cargo { waybill, item, .. } in cargos {
            if let Some(CancelledArrivals(mut arrivals)) = self.transaction.get((receiver, item)) {
                arrivals.retain(|arrival| (arrival.sender, arrival.waybill) != (self.depot, waybill));
                self.transaction.put((receiver, item), &CancelledArrivals(arrivals));
            }
        }
    }

    /// Rejects the executing count of `lot` if its `surplus` may include goods that have recently gone back. That left no
    /// trace in the depot's own entries, and the count may have been pending.
    pub(in crate::rules) fn check_cancelled_arrivals(
        &self,
        item: ItemIndex,
        lot: Option<&LotCode>,
        surplus: u64,
    ) -> Result<(), Rejection> {
        let mut arrivals = self.list_cancelled_arrivals(self.depot, item);
        arrivals.retain(|arrival| arrival.lot.as_ref() == lot && !self.ignores_later_counts);
        let Some(&CancelledArrival { sender, waybill, .. }) =
            arrivals.iter().rfind(|arrival| may_include_arrival(surplus, arrival.quantity))
        else {
            return Ok(());
        };
        // The count may also have seen the goods that are still in transit.
        let quantities = arrivals.iter().map(|arrival| arrival.quantity);
        let total = quantities.fold(self.sum_inbound_quantity(item, lot), u64::saturating_add);
        (surplus > total.saturating_mul(2)).then_some(()).ok_or(Rejection::CancelledWaybill { sender, waybill })
    }

    fn list_cancelled_arrivals(&self, receiver: NodeIndex, item: ItemIndex) -> Vec<CancelledArrival> {
        let CancelledArrivals(mut arrivals) = self.transaction.get((receiver, item)).unwrap_or_default();
        arrivals.retain(|arrival| self.get_age_days(arrival.date) <= MAX_BOOK_AGE_DAYS);
        arrivals
    }

    fn find_receiver_count(&mut self, shipment: &Shipment, cargos: &[Cargo]) -> Option<u64> {
        let sender = std::mem::replace(&mut self.depot, shipment.receiver);
        let sequence = self.find_counted_cargo(sender, shipment.sent_on, cargos, true);
        self.depot = sender;
        sequence
    }
}
