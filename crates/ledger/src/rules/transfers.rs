//! What transfers, confirmations and returns share: opening a waybill, and recording what became of its goods.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use super::{Executor, stock::Cause};
use crate::{
    MovementKind::{self, TransferIn, TransferOut},
    ReasonCode, Rejection,
    state::{Cargo, Destination, Settlement, Shipment, UndoRecord, WaybillRoute, sum_quantities},
};

/// Bounds the state that one depot's unconfirmed transfers occupy. A waybill has one parcel for each item and lot on it.
const MAX_TRANSIT_PARCELS: u32 = 4096;

pub(crate) fn create_cause(kind: MovementKind, counterparty: NodeIndex, is_reversal: bool) -> Cause {
    Cause { kind, is_reversal, counterparty: Some(counterparty) }
}

/// Checks that `cargos` are everything that was sent on waybill `number`.
pub(crate) fn check_complete(number: u64, shipment: &Shipment, cargos: &[Cargo]) -> Result<(), Rejection> {
    let sent_quantities = shipment.lines.iter().map(|line| line.sent_quantity);
    let is_complete = sent_quantities.eq(cargos.iter().map(|cargo| sum_quantities(&cargo.parcels)));
    is_complete.then_some(()).ok_or(Rejection::TransferConfirmed(number))
}

impl Executor<'_> {
    pub fn check_counterparty(&self, depot: NodeIndex) -> Result<(), Rejection> {
        let is_valid = depot != self.depot && self.committee.members().contains(depot);
        is_valid.then_some(()).ok_or(Rejection::InvalidCounterparty(depot))
    }

    pub fn get_open_shipment(
        &self,
        sender: NodeIndex,
        number: u64,
        receiver: Option<NodeIndex>,
    ) -> Result<Shipment, Rejection> {
        self.get_shipment(sender, number)
            .filter(|shipment| {
                receiver.is_none_or(|depot| depot == shipment.receiver) && self.is_open(sender, number, shipment)
            })
            .ok_or(Rejection::UnknownWaybill { sender, waybill: number })
    }

    /// Puts the parcels of `cargos` on a waybill whose number is the executing entry's.
    pub fn open_shipment(&mut self, mut shipment: Shipment, cargos: &[Cargo]) -> Result<(), Rejection> {
        let (sender, number) = (self.depot, self.depot_record.next_sequence);
        shipment.sent_on = self.globals.date;
        match self.has_frozen_rules() {
            true => self.record_waybill_epoch(),
            false => self.record_waybill_facts(shipment.receiver),
        }
        for Cargo { item, parcels, .. } in cargos {
            shipment.ensure_line(*item).sent_quantity += sum_quantities(parcels);
            let cargo = Cargo { waybill: number, item: *item, parcels: parcels.clone() };
            if self.add_transit(sender, &mut shipment, &cargo) > MAX_TRANSIT_PARCELS {
                return Err(Rejection::TransitQuotaExceeded(MAX_TRANSIT_PARCELS));
            }
        }
        if self.has_legacy_rules() {
            self.transaction.put((sender, number), &WaybillRoute(((shipment.receiver, sender), cargos[0].item)));
        } else {
            self.transaction.put((sender, number), &shipment);
        }
        // Goods that come back were not sent in answer to a request.
        if shipment.return_of.is_none() {
            self.fill_requests(&shipment);
        }
        Ok(())
    }

    pub fn restore_sent_stock(&mut self, receiver: NodeIndex, cargos: &[Cargo]) -> Result<(), Rejection> {
        cargos.iter().try_for_each(|Cargo { waybill, item, parcels }| {
            if self.has_frozen_rules() {
                self.check_not_counted(*waybill, *item, parcels, true)?;
            }
            let parcels = self.apply_expiry_changes(*waybill, *item, parcels)?;
            self.add_stock(*item, &parcels, create_cause(TransferOut, receiver, true))
        })
    }

    /// Records that `cargos` arrived from `sender` and left for it again, or the reversal of that.
    pub fn record_turnaround(&mut self, sender: NodeIndex, cargos: &[Cargo], is_reversal: bool) {
        let kinds = if is_reversal { [TransferOut, TransferIn] } else { [TransferIn, TransferOut] };
        for Cargo { item, parcels, .. } in cargos {
            for (kind, sign) in kinds.into_iter().zip([1, -1]) {
                self.record_parcels(*item, parcels, sign, create_cause(kind, sender, is_reversal));
            }
        }
    }

    /// Shows on the waybills what became of the goods, and makes the entry reversible. It must be the rule's last step.
    pub fn record_settlement(&mut self, settlement: Settlement, loss_reason: Option<ReasonCode>) {
        let mut shipments = BTreeMap::new();
        for (cargos, is_lost) in [(&settlement.delivered, false), (&settlement.lost, true)] {
            for Cargo { waybill, item, parcels } in cargos.iter().filter(|cargo| !cargo.parcels.is_empty()) {
                let get_shipment =
                    || self.get_shipment(settlement.sender, *waybill).expect("goods in transit have a Shipment");
                let line = shipments.entry(*waybill).or_insert_with(get_shipment).ensure_line(*item);
                if is_lost {
                    line.lost_quantity += sum_quantities(parcels);
                    line.loss_reason = loss_reason;
                } else if settlement.destination != Destination::ReceiverStock {
                    line.returned_quantity += sum_quantities(parcels);
                }
            }
        }
        shipments.iter().for_each(|(&number, shipment)| self.put_shipment(settlement.sender, number, shipment));
        self.append_undo_record(&UndoRecord::Settlement { settlement, shipments: shipments.into_iter().collect() });
    }
}
