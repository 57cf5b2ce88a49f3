//! The records of goods in transit.

use slotledger_crypto::NodeIndex;

use super::{Executor, stock::take_parcels};
use crate::{
    Amount, ItemIndex, Line, Rejection,
    state::{
        Cargo, ClosedShipments, DepotRecord, Destination, Parcel, PrecedingCount, RetainedShipments, Route, Shipment,
        UndoRecord, Waybill, WaybillFacts, WaybillRoute, merge_parcels, sum_quantities,
    },
};

/// Bounds the work of one confirmation that names no waybill.
const MAX_CONFIRMED_WAYBILLS: usize = 64;
/// The number of each sender's closed waybills that stay visible.
const MAX_CLOSED_SHIPMENTS: usize = 64;
/// The number of older ones that stay because they have a loss or a return.
const MAX_RETAINED_SHIPMENTS: usize = 256;

impl Executor<'_> {
    /// Returns an open or recently closed waybill. The first rule version stores only the route of an open one.
    pub fn get_shipment(&self, sender: NodeIndex, number: u64) -> Option<Shipment> {
        self.transaction.get((sender, number)).or_else(|| {
            let WaybillRoute(route @ ((receiver, _), item)) = self.transaction.get((sender, number))?;
            let Waybill { sent_on, sent_quantity, .. } = self.transaction.get((route, number))?;
            let mut shipment = Shipment { receiver, sent_on, ..Shipment::default() };
            shipment.ensure_line(item).sent_quantity = sent_quantity;
            Some(shipment)
        })
    }

    /// Stores `shipment` after its goods changed, and deletes the sender's oldest closed one if there are too many.
    pub fn put_shipment(&mut self, sender: NodeIndex, number: u64, shipment: &Shipment) {
        self.transaction.put((sender, number), shipment);
        self.update_fills(sender, number, shipment);
        let ClosedShipments(mut numbers) = self.transaction.get(sender).unwrap_or_default();
        let was_full = numbers.len() == MAX_CLOSED_SHIPMENTS;
        numbers.retain(|&other| other != number);
        if !self.is_open(sender, number, shipment) {
            numbers.push(number);
        }
        let evicted_number = (numbers.len() > MAX_CLOSED_SHIPMENTS).then(|| numbers.remove(0));
        self.transaction.put(sender, &ClosedShipments(numbers));
        if self.has_version_3_rules() {
            self.update_retained_shipments(sender, number, evicted_number, was_full);
        } else if let Some(number) = evicted_number {
            self.transaction.delete::<Shipment>((sender, number));
        }
    }

    /// Keeps an evicted shipment with a loss or a return, whose figures a reversal that reopens it needs.
    fn update_retained_shipments(
        &mut self,
        sender: NodeIndex,
        changed_number: u64,
        evicted_number: Option<u64>,
        was_full: bool,
    ) {
        let mut retained = self.transaction.get(sender).unwrap_or_else(|| {
            // Rule version 2 may have deleted any earlier shipment.
            let record = if sender == self.depot {
                Some(self.depot_record)
            } else {
                self.transaction.get::<DepotRecord>(sender)
            };
            RetainedShipments {
                numbers: Vec::new(),
                horizon: record.filter(|_| was_full).map_or(0, |record| record.next_sequence),
            }
        });
        retained.numbers.retain(|&number| number != changed_number);
        if let Some(number) = evicted_number {
            let lines = self.get_shipment(sender, number).unwrap_or_default().lines;
            if lines.iter().any(|line| line.lost_quantity > 0 || line.returned_quantity > 0) {
                retained.numbers.push(number);
            } else {
                self.delete_shipment(sender, number);
            }
        }
        if retained.numbers.len() > MAX_RETAINED_SHIPMENTS {
            let number = retained.numbers.remove(0);
            self.delete_shipment(sender, number);
            retained.horizon = retained.horizon.max(number + 1);
        }
        self.transaction.put(sender, &retained);
    }

    fn delete_shipment(&mut self, sender: NodeIndex, number: u64) {
        self.transaction.delete::<Shipment>((sender, number));
        self.transaction.delete::<PrecedingCount>((sender, number));
        self.transaction.delete::<WaybillFacts>((sender, number));
    }

    /// Returns the present state of a waybill of which an undo record has `saved_shipment`, if that is known.
    pub fn recover_shipment(&self, sender: NodeIndex, number: u64, mut saved_shipment: Shipment) -> Option<Shipment> {
        let shipment = self.get_shipment(sender, number);
        if shipment.is_some() || !self.has_version_3_rules() {
            return shipment.or(Some(saved_shipment));
        }
        for line in &mut saved_shipment.lines {
            (line.lost_quantity, line.loss_reason, line.returned_quantity) = (0, None, 0);
        }
        if self.transaction.get::<RetainedShipments>(sender).is_some_and(|retained| number >= retained.horizon) {
            return Some(saved_shipment);
        }
        self.rebuild_shipment(sender, number, saved_shipment)
    }

    /// Adds the losses and returns in the depot's undo log to a closed `shipment`, if that log explains all its goods.
    fn rebuild_shipment(&self, sender: NodeIndex, number: u64, mut shipment: Shipment) -> Option<Shipment> {
        let mut unsettled_quantity: u64 = shipment.lines.iter().map(|line| line.sent_quantity).sum();
        for (_, record) in self.scan_undo_log(self.depot) {
            let UndoRecord::Settlement { settlement, shipments } = record else { continue };
            let saved = shipments.into_iter().find(|(other, _)| (settlement.sender, *other) == (sender, number));
            let Some((_, mut saved_shipment)) = saved else { continue };
            for (cargos, is_lost) in [(&settlement.delivered, false), (&settlement.lost, true)] {
                for cargo in cargos.iter().filter(|cargo| cargo.waybill == number) {
                    let (line, quantity) = (shipment.ensure_line(cargo.item), sum_quantities(&cargo.parcels));
                    unsettled_quantity = unsettled_quantity.checked_sub(quantity)?;
                    if is_lost {
                        line.lost_quantity += quantity;
                        line.loss_reason = saved_shipment.ensure_line(cargo.item).loss_reason;
                    } else if settlement.destination != Destination::ReceiverStock {
                        line.returned_quantity += quantity;
                    }
                }
            }
        }
        (unsettled_quantity == 0).then_some(shipment)
    }

    pub(super) fn is_open(&self, sender: NodeIndex, number: u64, shipment: &Shipment) -> bool {
        let mut ids = shipment.lines.iter().map(|line| (((shipment.receiver, sender), line.item), number));
        ids.any(|id| self.transaction.get_size::<Waybill>(id) > 0)
    }

    /// Puts `cargo` in transit on `shipment`, and returns the sender's number of parcels in transit.
    pub fn add_transit(&mut self, sender: NodeIndex, shipment: &mut Shipment, cargo: &Cargo) -> u32 {
        let id = (((shipment.receiver, sender), cargo.item), cargo.waybill);
        let mut parcels = self.transaction.get::<Waybill>(id).map_or_else(Vec::new, |waybill| waybill.parcels);
        let previous_count = parcels.len();
        merge_parcels(&mut parcels, &cargo.parcels);
        let sent_quantity = shipment.ensure_line(cargo.item).sent_quantity;
        self.update_waybill(id, &Waybill { sent_on: shipment.sent_on, sent_quantity, parcels }, previous_count)
    }

    /// Takes `line` out of transit from `sender`: from `named_waybill`, or else from the oldest waybills.
    pub fn take_line(
        &mut self,
        line: &Line,
        sender: NodeIndex,
        named_waybill: Option<u64>,
    ) -> Result<Vec<Cargo>, Rejection> {
        self.forbid_lot_if_untracked(line)?;
        let route = ((self.depot, sender), line.item);
        let (mut missing_quantity, mut cargos) = (line.quantity, Vec::<Cargo>::new());
        while missing_quantity > 0 || cargos.is_empty() {
            let first_number = cargos.last().map_or(named_waybill.unwrap_or(0), |cargo| cargo.waybill + 1);
            let next_waybill =
                self.transaction.scan::<Waybill>((route, first_number)..=(route, u64::MAX)).find(|(_, waybill)| {
                    named_waybill.is_some()
                        || !self.has_version_3_rules()
                        || waybill.parcels.iter().any(|parcel| line.allows_parcel(parcel))
                });
            let Some((id, mut waybill)) =
                next_waybill.filter(|(id, _)| named_waybill.is_none_or(|number| number == id.1))
            else {
                break;
            };
            if cargos.len() == MAX_CONFIRMED_WAYBILLS {
                return Err(Rejection::TooManyWaybills(MAX_CONFIRMED_WAYBILLS));
            }
            // Only the receiver knows which lot a part of several lots is.
            if !self.has_legacy_rules()
                && line.lot.is_none()
                && (1..sum_quantities(&waybill.parcels)).contains(&missing_quantity)
                && waybill.parcels.windows(2).any(|pair| pair[0].lot_code() != pair[1].lot_code())
            {
                return Err(Rejection::LotRequired(self.get_item(line.item)?.code.clone()));
            }
            let parcel_count = waybill.parcels.len();
            let mut parcels =
                self.take_chosen_parcels(&mut waybill.parcels, &Line { quantity: missing_quantity, ..line.clone() });
            let other_quantity = missing_quantity - sum_quantities(&parcels);
            parcels.extend(take_parcels(&mut waybill.parcels, other_quantity, |parcel| line.allows_parcel(parcel)));
            missing_quantity -= sum_quantities(&parcels);
            self.update_waybill(id, &waybill, parcel_count);
            cargos.push(Cargo { waybill: id.1, item: line.item, parcels });
        }
        if let Some(waybill) = named_waybill.filter(|_| cargos.is_empty()) {
            return Err(Rejection::UnknownWaybill { sender, waybill });
        }
        if missing_quantity > 0 {
            let available = Amount::new(line.quantity - missing_quantity, self.get_item(line.item)?);
            return Err(Rejection::InsufficientTransit { sender, available });
        }
        Ok(cargos)
    }

    /// Takes the selected parcels of what remains on a waybill out of transit.
    pub fn take_remainder(
        &mut self,
        sender: NodeIndex,
        number: u64,
        shipment: &Shipment,
        is_selected: impl Fn(ItemIndex, &Parcel) -> bool,
    ) -> Vec<Cargo> {
        let take_item = |item| {
            let id = (((shipment.receiver, sender), item), number);
            let mut waybill: Waybill = self.transaction.get(id)?;
            let parcel_count = waybill.parcels.len();
            let parcels = take_parcels(&mut waybill.parcels, u64::MAX, |parcel| is_selected(item, parcel));
            self.update_waybill(id, &waybill, parcel_count);
            (!parcels.is_empty()).then_some(Cargo { waybill: number, item, parcels })
        };
        shipment.lines.iter().map(|line| line.item).filter_map(take_item).collect()
    }

    /// Stores `waybill`, or deletes it if it is empty, and returns the sender's number of parcels in transit.
    fn update_waybill(&mut self, id: (Route, u64), waybill: &Waybill, previous_parcel_count: usize) -> u32 {
        let (((_, sender), _), number) = id;
        if waybill.parcels.is_empty() {
            self.transaction.delete::<Waybill>(id);
            self.transaction.delete::<WaybillRoute>((sender, number));
        } else {
            self.transaction.put(id, waybill);
        }
        let usage = self.update_quota_usage(sender, |usage| {
            usage.transit_parcel_count += waybill.parcels.len() as u32;
            usage.transit_parcel_count -= previous_parcel_count as u32;
        });
        usage.transit_parcel_count
    }
}
