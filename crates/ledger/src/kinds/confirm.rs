//! `confirm`: goods in transit arrive, or are lost. One line has a shorter form.

use slotledger_crypto::NodeIndex;

use super::{
    Class, Entry, Kind, Properties,
    tags::{SUBTAG_CONFIRM_LINES, TAG_CONFIRM, write_subtag, write_tag},
};
use crate::{
    Amount, Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, Line,
    MovementKind::{TransferIn, TransferOut, TransitLoss},
    ReasonCode, Rejection, RequestError,
    fields::{
        FieldReader, FieldWriter, SEQUENCE_ORDER, check_lines, check_quantity, read_depot, read_line, read_line_list,
        write_depot, write_line, write_line_list,
    },
    request::take_field,
    rules::{Executor, check_complete, create_cause},
    state::{Cargo, CountEffects, Destination, Settlement, Shipment, UndoRecord, WaybillFacts, sum_quantities},
};

/// Stock in transit arrives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Confirm {
    /// The goods that arrived.
    pub line: Line,
    /// The sending depot.
    pub counterparty: NodeIndex,
    /// The waybill. Without it, the oldest waybills are confirmed first; a node asks if their lots differ.
    pub waybill: Option<u64>,
    /// If present, the remainder of the waybill is closed as a transit loss with this reason.
    pub loss_reason: Option<ReasonCode>,
}

/// Several lines of one waybill arrive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfirmLines {
    /// The goods that arrived.
    pub lines: Vec<Line>,
    /// The sending depot.
    pub counterparty: NodeIndex,
    /// The waybill.
    pub waybill: u64,
    /// If present, everything else on the waybill is closed as a transit loss with this reason.
    pub loss_reason: Option<ReasonCode>,
}

impl Confirm {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self {
            line: read_line(reader)?,
            counterparty: read_depot(reader)?,
            waybill: reader.read_option(|reader| reader.read_golomb(SEQUENCE_ORDER, "waybill"))?,
            loss_reason: reader.read_option(FieldReader::read_reason)?,
        })
    }

    /// Returns a [`Confirm`] or a [`ConfirmLines`].
    pub(super) fn take_fields(request: &mut EntryRequest, catalog: &Catalog) -> Result<Entry, RequestError> {
        let loss_reason = request.loss_reason.take();
        if request.lines.is_none() {
            let line = request.take_line(catalog)?;
            let counterparty = take_field(&mut request.counterparty, request.kind, "counterparty")?;
            return Ok(Self { line, counterparty, waybill: request.waybill.take(), loss_reason }.into());
        }
        let lines = request.take_lines(catalog)?;
        let counterparty = take_field(&mut request.counterparty, request.kind, "counterparty")?;
        let waybill = take_field(&mut request.waybill, request.kind, "waybill")?;
        Ok(ConfirmLines { lines, counterparty, waybill, loss_reason }.into())
    }
}

impl Kind for Confirm {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 1, class: Class::Stock, lines: std::slice::from_ref(&self.line), card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        if self.waybill.is_none() && self.loss_reason.is_some() {
            return Err(EncodeError::LossWithoutWaybill);
        }
        check_quantity(self.line.quantity, self.loss_reason.is_none().into())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_tag(writer, TAG_CONFIRM);
        write_line(writer, &self.line);
        write_depot(writer, self.counterparty);
        writer.write_option(self.waybill, |writer, waybill| writer.write_golomb(SEQUENCE_ORDER, waybill));
        writer.write_option(self.loss_reason, FieldWriter::write_reason);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        let Self { line, counterparty, waybill, loss_reason } = self;
        let request = EntryRequest::from_line(EntryKind::Confirm, line, catalog);
        EntryRequest { counterparty: Some(counterparty), waybill, loss_reason, ..request }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_confirm(&self.line, self.counterparty, self.waybill, self.loss_reason)
    }
}

impl ConfirmLines {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self {
            lines: read_line_list(reader)?,
            counterparty: read_depot(reader)?,
            waybill: reader.read_golomb(SEQUENCE_ORDER, "waybill")?,
            loss_reason: reader.read_option(FieldReader::read_reason)?,
        })
    }
}

impl Kind for ConfirmLines {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 2, class: Class::Stock, lines: &self.lines, card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        check_lines(&self.lines, self.loss_reason.is_none().into())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_CONFIRM_LINES);
        write_line_list(writer, &self.lines);
        write_depot(writer, self.counterparty);
        writer.write_golomb(SEQUENCE_ORDER, self.waybill);
        writer.write_option(self.loss_reason, FieldWriter::write_reason);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        let Self { lines, counterparty, waybill, loss_reason } = self;
        let request = EntryRequest::from_lines(EntryKind::Confirm, lines, catalog);
        EntryRequest { counterparty: Some(counterparty), waybill: Some(waybill), loss_reason, ..request }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_confirm_lines(&self.lines, self.counterparty, self.waybill, self.loss_reason)
    }
}

impl Executor<'_> {
    /// A `loss_reason` closes what remains of `line`'s item, and of its lot if it names one.
    fn execute_confirm(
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
    fn execute_confirm_lines(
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
}
