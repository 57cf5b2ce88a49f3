//! `transfer`: goods move into transit. One line without a reference has a shorter form.

use slotledger_crypto::NodeIndex;

use super::{
    Class, Entry, Kind, Properties,
    tags::{SUBTAG_CONVOY, TAG_TRANSFER, write_subtag, write_tag},
};
use crate::{
    Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, Line, MAX_REFERENCE_BYTES,
    MovementKind::TransferOut,
    Rejection, RequestError,
    fields::{
        FieldReader, FieldWriter, check_lines, check_quantity, is_valid_text, read_depot, read_line, read_line_list,
        write_depot, write_line, write_line_list,
    },
    request::take_field,
    rules::{Executor, check_complete, create_cause},
    state::{Cargo, PrecedingCount, Shipment, sum_quantities},
};

/// Stock moves into transit. The entry's sequence number is the waybill number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The goods.
    pub line: Line,
    /// The destination depot.
    pub counterparty: NodeIndex,
}

/// Several lines move into transit on one waybill, whose number is the entry's sequence number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Convoy {
    /// 1 to [`crate::MAX_WAYBILL_LINES`] lines.
    pub lines: Vec<Line>,
    /// The destination depot.
    pub counterparty: NodeIndex,
    /// The sender's own name for the waybill.
    pub reference: Option<String>,
}

impl Transfer {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self { line: read_line(reader)?, counterparty: read_depot(reader)? })
    }

    /// Returns a [`Transfer`] or a [`Convoy`].
    pub(super) fn take_fields(request: &mut EntryRequest, catalog: &Catalog) -> Result<Entry, RequestError> {
        let lines = request.take_lines(catalog)?;
        let counterparty = take_field(&mut request.counterparty, request.kind, "counterparty")?;
        let reference = request.reference.take().map(|text| text.trim().to_owned()).filter(|text| !text.is_empty());
        Ok(match (&lines[..], &reference) {
            ([line], None) => Self { line: line.clone(), counterparty }.into(),
            _ => Convoy { lines, counterparty, reference }.into(),
        })
    }
}

impl Kind for Transfer {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 1, class: Class::Stock, lines: std::slice::from_ref(&self.line), card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        check_quantity(self.line.quantity, 1)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_tag(writer, TAG_TRANSFER);
        write_line(writer, &self.line);
        write_depot(writer, self.counterparty);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        let request = EntryRequest::from_line(EntryKind::Transfer, self.line, catalog);
        EntryRequest { counterparty: Some(self.counterparty), ..request }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_transfer(&[self.line], self.counterparty, None)
    }
}

impl Convoy {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let (lines, counterparty) = (read_line_list(reader)?, read_depot(reader)?);
        Ok(Self { lines, counterparty, reference: reader.read_option(|reader| reader.read_text("reference"))? })
    }
}

impl Kind for Convoy {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 2, class: Class::Stock, lines: &self.lines, card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        match &self.reference {
            Some(text) if !is_valid_text(text, MAX_REFERENCE_BYTES) => Err(EncodeError::InvalidReference(text.clone())),
            _ => check_lines(&self.lines, 1),
        }
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_CONVOY);
        write_line_list(writer, &self.lines);
        write_depot(writer, self.counterparty);
        writer.write_option(self.reference.as_deref(), FieldWriter::write_text);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        let request = EntryRequest::from_line_or_lines(EntryKind::Transfer, self.lines, catalog);
        EntryRequest { counterparty: Some(self.counterparty), reference: self.reference, ..request }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_transfer(&self.lines, self.counterparty, self.reference)
    }
}

impl Executor<'_> {
    fn execute_transfer(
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
}
