//! Transfers between depots: sending, confirming, losing and returning goods.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use super::{Executor, stock::Cause};
use crate::{
    Amount, Line,
    MovementKind::{self, TransferIn, TransferOut, TransitLoss},
    ReasonCode, Rejection,
    state::{
        Cargo, CountEffects, Destination, PrecedingCount, Settlement, Shipment, UndoRecord, WaybillFacts, WaybillRoute,
        sum_quantities,
    },
};

/// Bounds the state that one depot's unconfirmed transfers occupy. A waybill has one parcel for each item and lot on it.
const MAX_TRANSIT_PARCELS: u32 = 4096;

pub(super) fn create_cause(kind: MovementKind, counterparty: NodeIndex, is_reversal: bool) -> Cause {
    Cause { kind, is_reversal, counterparty: Some(counterparty) }
}

/// Checks that `cargos` are everything that was sent on waybill `number`.
fn check_complete(number: u64, shipment: &Shipment, cargos: &[Cargo]) -> Result<(), Rejection> {
    let sent_quantities = shipment.lines.iter().map(|line| line.sent_quantity);
    let is_complete = sent_quantities.eq(cargos.iter().map(|cargo| sum_quantities(&cargo.parcels)));
    is_complete.then_some(()).ok_or(Rejection::TransferConfirmed(number))
}

impl Executor<'_> {
    pub(super) fn execute_transfer(
        &mut self,
        lines: &[Line],
        receiver: NodeIndex,
        reference: Option<String>,
    ) -> Result<(), Rejection> {
        self.check_counterparty(receiver)?;
        let mut cargos = Vec::with_capacity(lines.len());
        for line in lines {
            let parcels = self
                .remove_stock(line, create_cause(TransferOut, receiver, false))
                .map_err(|cause| self.correct_available_stock(cause, lines, line.item))?;
            cargos.push(Cargo { waybill: self.depot_record.next_sequence, item: line.item, parcels });
        }
        self.open_shipment(Shipment { receiver, reference, ..Shipment::default() }, &cargos)?;
        if self.has_frozen_rules() {
            self.record_preceding_count(
                &Shipment { receiver, sent_on: self.globals.date, ..Shipment::default() },
                &cargos,
            );
        }
        Ok(())
    }

    /// A `loss_reason` closes what remains of `line`'s item, and of its lot if it names one.
    pub(super) fn execute_confirm(
        &mut self,
        line: &Line,
        sender: NodeIndex,
        named_waybill: Option<u64>,
        loss_reason: Option<ReasonCode>,
    ) -> Result<(), Rejection> {
        let delivered = self.take_line(line, sender, named_waybill)?;
        let (mut lost, closes_all_lots) = (Vec::new(), self.has_legacy_rules());
        if let Some(number) = named_waybill.filter(|_| loss_reason.is_some())
            && let Some(shipment) = self.get_shipment(sender, number)
        {
            lost = self.take_remainder(sender, number, &shipment, |item, parcel| {
                item == line.item && (closes_all_lots || line.allows_parcel(parcel))
            });
        }
        self.receive_cargos(sender, delivered, lost, loss_reason)
    }

    /// A `loss_reason` closes everything that remains on the waybill.
    pub(super) fn execute_confirm_lines(
        &mut self,
        lines: &[Line],
        sender: NodeIndex,
        number: u64,
        loss_reason: Option<ReasonCode>,
    ) -> Result<(), Rejection> {
        let shipment = self.get_open_shipment(sender, number, Some(self.depot))?;
        let mut delivered = Vec::with_capacity(lines.len());
        for line in lines {
            let available = Amount::new(0, self.get_item(line.item)?);
            delivered.extend(self.take_line(line, sender, Some(number)).map_err(|rejection| match rejection {
                Rejection::UnknownWaybill { .. } => Rejection::InsufficientTransit { sender, available },
                rejection => rejection,
            })?);
        }
        let lost = self.take_remainder(sender, number, &shipment, |_, _| loss_reason.is_some());
        self.receive_cargos(sender, delivered, lost, loss_reason)
    }

    /// At the receiver, the remainder goes onto a new waybill, because only the sender can say that it has arrived.
    pub(super) fn execute_return(&mut self, counterparty: Option<NodeIndex>, number: u64) -> Result<(), Rejection> {
        let sender = counterparty.unwrap_or(self.depot);
        let shipment = self.get_open_shipment(sender, number, counterparty.and(Some(self.depot)))?;
        let (delivered, receiver) = (self.take_remainder(sender, number, &shipment, |_, _| true), shipment.receiver);
        let destination = if counterparty.is_some() {
            self.check_counterparty(sender)?;
            self.record_turnaround(sender, &delivered, false);
            if self.has_version_4_rules() {
                self.remove_counted_loads(sender, &delivered)?;
            } else if let Some(sequence) = self.find_counted_cargo(sender, shipment.sent_on, &delivered, false) {
                return Err(Rejection::CorrectedByCount(sequence));
            }
            self.open_shipment(
                Shipment { receiver: sender, return_of: Some(number), ..Shipment::default() },
                &delivered,
            )?;
            Destination::ReturnWaybill
        } else {
            match self.has_frozen_rules() {
                true => self.cancel_arrivals(&shipment, &delivered, None)?,
                false => self.cancel_loads(receiver, &delivered)?,
            }
            self.restore_sent_stock(receiver, &delivered)?;
            Destination::SenderStock
        };
        self.record_settlement(Settlement { destination, sender, receiver, delivered, lost: Vec::new() }, None);
        Ok(())
    }

    /// Reverses a transfer of which nothing has arrived, or the remainder of one whose receiver has departed.
    pub(super) fn undo_transfer(&mut self, number: u64) -> Result<(), Rejection> {
        let shipment =
            self.get_open_shipment(self.depot, number, None).ok().filter(|shipment| shipment.return_of.is_none());
        let mut shipment = shipment.ok_or(Rejection::NotReversible(number))?;
        let cargos = self.take_remainder(self.depot, number, &shipment, |_, _| true);
        // The record of an earlier reversal of the remainder may be evicted, but the returned goods show it.
        let may_be_reversed =
            self.has_version_3_rules() && shipment.lines.iter().any(|line| line.returned_quantity > 0);
        if self.has_legacy_rules() || self.committee.members().contains(shipment.receiver) || may_be_reversed {
            check_complete(number, &shipment, &cargos)?;
        }
        if self.has_legacy_rules() {
            self.check_not_counted_by_legacy_rules(number, cargos[0].item, true)?;
        } else {
            cargos
                .iter()
                .for_each(|cargo| shipment.ensure_line(cargo.item).returned_quantity += sum_quantities(&cargo.parcels));
            self.put_shipment(self.depot, number, &shipment);
        }
        if self.has_frozen_rules() {
            let preceding_count = self.transaction.get((self.depot, number));
            self.cancel_arrivals(&shipment, &cargos, preceding_count.map(|PrecedingCount(sequence)| sequence))?;
        } else {
            self.cancel_loads(shipment.receiver, &cargos)?;
        }
        self.restore_sent_stock(shipment.receiver, &cargos)
    }

    /// Puts everything that the confirmation or return `sequence` settled back in transit.
    pub(super) fn undo_settlement(
        &mut self,
        sequence: u64,
        mut settlement: Settlement,
        shipments: Vec<(u64, Shipment)>,
    ) -> Result<(), Rejection> {
        for Cargo { waybill, item, parcels } in &mut settlement.delivered {
            let first_sequence = match settlement.destination {
                Destination::ReceiverStock => sequence,
                // The record has the parcels as they were sent.
                Destination::SenderStock => *waybill,
                Destination::ReturnWaybill => continue,
            };
            *parcels = self.apply_expiry_changes(first_sequence, *item, parcels)?;
        }
        let Settlement { destination, sender, receiver, ref delivered, ref lost } = settlement;
        let effects: CountEffects = self.transaction.get((self.depot, sequence)).unwrap_or_default();
        if destination == Destination::SenderStock && !effects.removed_loads.is_empty() {
            // The receiver may have resumed or lost its stock since.
            return Err(Rejection::NotReversible(sequence));
        }
        if destination == Destination::ReturnWaybill {
            let shipment =
                self.get_open_shipment(self.depot, sequence, None).map_err(|_| Rejection::NotReversible(sequence))?;
            check_complete(sequence, &shipment, &self.take_remainder(self.depot, sequence, &shipment, |_, _| true))?;
            self.transaction.delete::<Shipment>((self.depot, sequence));
            self.record_turnaround(sender, delivered, true);
            if self.has_version_4_rules() {
                self.transaction.delete::<WaybillFacts>((self.depot, sequence));
                self.restore_counted_loads(sequence)?;
            }
        } else {
            let cause = match destination {
                Destination::SenderStock => create_cause(TransferOut, receiver, self.has_version_3_rules()),
                _ => create_cause(TransferIn, sender, true),
            };
            for Cargo { item, parcels, .. } in delivered {
                if self.has_frozen_rules() {
                    self.check_not_counted(sequence, *item, parcels, false)?;
                }
                self.remove_parcels(*item, parcels, cause)?;
            }
            match destination {
                Destination::SenderStock if self.has_frozen_rules() => self.reopen_arrivals(receiver, delivered),
                Destination::SenderStock => self.reopen_loads(receiver, delivered),
                Destination::ReceiverStock | Destination::ReturnWaybill => {}
            }
        }
        lost.iter().for_each(|cargo| {
            self.record_parcels(cargo.item, &cargo.parcels, 1, create_cause(TransitLoss, sender, true))
        });
        for (number, saved_shipment) in shipments {
            let mut shipment =
                self.recover_shipment(sender, number, saved_shipment).ok_or(Rejection::NotReversible(sequence))?;
            for (cargos, is_lost) in [(delivered, false), (lost, true)] {
                for cargo in cargos.iter().filter(|cargo| cargo.waybill == number) {
                    let (line, quantity) = (shipment.ensure_line(cargo.item), sum_quantities(&cargo.parcels));
                    if is_lost {
                        line.lost_quantity = line.lost_quantity.saturating_sub(quantity);
                        if self.has_version_3_rules() {
                            let find_reason = || self.find_loss_reason(sequence, sender, cargo);
                            line.loss_reason = (line.lost_quantity > 0).then(find_reason).flatten();
                        }
                    } else if destination != Destination::ReceiverStock {
                        line.returned_quantity = line.returned_quantity.saturating_sub(quantity);
                    }
                    self.add_transit(sender, &mut shipment, cargo);
                }
            }
            self.put_shipment(sender, number, &shipment);
        }
        Ok(())
    }

    /// Returns the reason of the depot's last loss of `cargo`'s item and waybill, apart from `reversed_sequence`.
    fn find_loss_reason(&self, reversed_sequence: u64, sender: NodeIndex, cargo: &Cargo) -> Option<ReasonCode> {
        let reasons = self.scan_undo_log(self.depot).filter_map(|(sequence, record)| {
            let UndoRecord::Settlement { settlement, shipments } = record else { return None };
            let has_loss = settlement.lost.iter().any(|lost| (lost.waybill, lost.item) == (cargo.waybill, cargo.item));
            let (_, mut shipment) = shipments.into_iter().find(|(number, _)| *number == cargo.waybill)?;
            shipment
                .ensure_line(cargo.item)
                .loss_reason
                .filter(|_| has_loss && settlement.sender == sender && sequence != reversed_sequence)
        });
        reasons.last()
    }

    pub(super) fn check_counterparty(&self, depot: NodeIndex) -> Result<(), Rejection> {
        let is_valid = depot != self.depot && self.committee.members().contains(depot);
        is_valid.then_some(()).ok_or(Rejection::InvalidCounterparty(depot))
    }

    fn get_open_shipment(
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
    fn open_shipment(&mut self, mut shipment: Shipment, cargos: &[Cargo]) -> Result<(), Rejection> {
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

    fn receive_cargos(
        &mut self,
        sender: NodeIndex,
        mut delivered: Vec<Cargo>,
        lost: Vec<Cargo>,
        loss_reason: Option<ReasonCode>,
    ) -> Result<(), Rejection> {
        if !self.has_legacy_rules()
            && lost.is_empty()
            && delivered.iter().all(|cargo| cargo.parcels.is_empty())
            && let Some(cargo) = delivered.first()
        {
            return Err(Rejection::InsufficientTransit {
                sender,
                available: Amount::new(0, self.get_item(cargo.item)?),
            });
        }
        for Cargo { waybill, item, parcels } in &mut delivered {
            if let Some(sequence) = self.get_shipment(sender, *waybill).and_then(|shipment| shipment.return_of) {
                *parcels = self.apply_expiry_changes(sequence, *item, parcels)?;
            }
            self.document.has_earlier_waybill = self.transaction.get_size::<WaybillFacts>((sender, *waybill)) == 0;
            self.add_stock(*item, parcels, create_cause(TransferIn, sender, false))?;
        }
        lost.iter().for_each(|cargo| {
            self.record_parcels(cargo.item, &cargo.parcels, -1, create_cause(TransitLoss, sender, false))
        });
        if !self.has_legacy_rules() {
            let (destination, receiver) = (Destination::ReceiverStock, self.depot);
            self.record_settlement(Settlement { destination, sender, receiver, delivered, lost }, loss_reason);
        }
        Ok(())
    }

    fn restore_sent_stock(&mut self, receiver: NodeIndex, cargos: &[Cargo]) -> Result<(), Rejection> {
        cargos.iter().try_for_each(|Cargo { waybill, item, parcels }| {
            if self.has_frozen_rules() {
                self.check_not_counted(*waybill, *item, parcels, true)?;
            }
            let parcels = self.apply_expiry_changes(*waybill, *item, parcels)?;
            self.add_stock(*item, &parcels, create_cause(TransferOut, receiver, true))
        })
    }

    /// Records that `cargos` arrived from `sender` and left for it again, or the reversal of that.
    fn record_turnaround(&mut self, sender: NodeIndex, cargos: &[Cargo], is_reversal: bool) {
        let kinds = if is_reversal { [TransferOut, TransferIn] } else { [TransferIn, TransferOut] };
        for Cargo { item, parcels, .. } in cargos {
            for (kind, sign) in kinds.into_iter().zip([1, -1]) {
                self.record_parcels(*item, parcels, sign, create_cause(kind, sender, is_reversal));
            }
        }
    }

    /// Shows on the waybills what became of the goods, and makes the entry reversible. It must be the rule's last step.
    fn record_settlement(&mut self, settlement: Settlement, loss_reason: Option<ReasonCode>) {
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
