//! Keeps goods that a sender takes back from also being in the receiver's stock through a count.

use super::{Executor, book_search::may_include_arrival, counts::MAX_BOOK_AGE_DAYS};
use crate::{
    ItemIndex, LotCode, Rejection,
    state::{CancelledArrival, CancelledArrivals, Cargo, PrecedingCount, Shipment},
};

const MAX_CANCELLED_ARRIVALS: usize = 16;

impl Executor<'_> {
    /// Records the last count that only seems to include `cargos`, because it precedes their new `shipment`.
    pub(super) fn record_preceding_count(&mut self, shipment: &Shipment, cargos: &[Cargo]) {
        if let Some(sequence) = self.find_receiver_count(shipment, cargos) {
            self.transaction.put((self.depot, self.depot_record.next_sequence), &PrecedingCount(sequence));
        }
    }

    /// Records that the depot takes back `cargos` of its `shipment`, unless the receiver may have counted them after its
    /// entry `after_sequence`.
    pub(super) fn cancel_arrivals(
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
            let CancelledArrivals(mut arrivals) = self.transaction.get((receiver, item)).unwrap_or_default();
            arrivals.retain(|arrival| (arrival.sender, arrival.waybill) != (sender, waybill));
            arrivals.extend(parcels.iter().map(|parcel| CancelledArrival {
                sender,
                waybill,
                lot: parcel.lot_code().cloned(),
                quantity: parcel.quantity,
                date,
                count_height: None,
            }));
            arrivals.drain(..arrivals.len().saturating_sub(MAX_CANCELLED_ARRIVALS));
            self.transaction.put((receiver, item), &CancelledArrivals(arrivals));
        }
        Ok(())
    }

    /// Rejects the executing count of `lot` if its `surplus` may be goods that have gone back since the previous one.
    /// That left no trace in the depot's own entries, and the count may have been pending.
    pub(super) fn check_cancelled_arrivals(
        &mut self,
        item: ItemIndex,
        lot: Option<&LotCode>,
        surplus: u64,
    ) -> Result<(), Rejection> {
        let id = (self.depot, item);
        let Some(CancelledArrivals(mut arrivals)) = self.transaction.get(id) else { return Ok(()) };
        // A count in the same block was pending together with this one.
        arrivals.retain(|arrival| {
            self.get_age_days(arrival.date) <= MAX_BOOK_AGE_DAYS
                && arrival.count_height.is_none_or(|it| it == self.height)
        });
        let counted_arrivals = Vec::from_iter(arrivals.iter_mut().filter(|arrival| arrival.lot.as_ref() == lot));
        let total: u64 = counted_arrivals.iter().map(|arrival| arrival.quantity).sum();
        let arrival = counted_arrivals.iter().rfind(|arrival| may_include_arrival(surplus, arrival.quantity));
        if let Some(&&mut CancelledArrival { sender, waybill, .. }) = arrival
            && surplus <= 2 * total
            && !self.ignores_later_counts
        {
            return Err(Rejection::CancelledWaybill { sender, waybill });
        }
        counted_arrivals.into_iter().for_each(|arrival| arrival.count_height = Some(self.height));
        if arrivals.is_empty() {
            self.transaction.delete::<CancelledArrivals>(id);
        } else {
            self.transaction.put(id, &CancelledArrivals(arrivals));
        }
        Ok(())
    }

    fn find_receiver_count(&mut self, shipment: &Shipment, cargos: &[Cargo]) -> Option<u64> {
        let sender = std::mem::replace(&mut self.depot, shipment.receiver);
        let sequence = self.find_counted_cargo(sender, shipment.sent_on, cargos);
        self.depot = sender;
        sequence
    }
}
