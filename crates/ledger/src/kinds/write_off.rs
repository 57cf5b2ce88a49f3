//! `write_off`: goods are lost or destroyed.

use super::{
    Class, Kind, Properties,
    tags::{TAG_WRITE_OFF, write_tag},
};
use crate::{
    Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, ItemIndex, Line, MovementKind, ReasonCode, Rejection,
    RequestError,
    fields::{FieldReader, FieldWriter, check_quantity, read_line, write_line},
    rules::Executor,
    state::{Parcel, UndoRecord},
};

/// Stock is lost or destroyed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteOff {
    /// The goods.
    pub line: Line,
    /// The cause.
    pub reason: Option<ReasonCode>,
}

impl WriteOff {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self { line: read_line(reader)?, reason: reader.read_option(FieldReader::read_reason)? })
    }

    pub(super) fn take_fields(request: &mut EntryRequest, catalog: &Catalog) -> Result<Self, RequestError> {
        Ok(Self { line: request.take_line(catalog)?, reason: request.reason_code.take() })
    }
}

impl Kind for WriteOff {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 1, class: Class::Stock, lines: std::slice::from_ref(&self.line), card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        check_quantity(self.line.quantity, 1)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_tag(writer, TAG_WRITE_OFF);
        write_line(writer, &self.line);
        writer.write_option(self.reason, FieldWriter::write_reason);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        EntryRequest { reason_code: self.reason, ..EntryRequest::from_line(EntryKind::WriteOff, self.line, catalog) }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_write_off(&self.line)
    }
}

impl Executor<'_> {
    fn execute_write_off(&mut self, line: &Line) -> Result<(), Rejection> {
        self.require_lot_if_tracked(line).inspect_err(|_| self.record_missing_lot(line))?;
        let parcels = self.remove_stock(line, MovementKind::WriteOff.into())?;
        self.append_undo_record(&UndoRecord::WriteOff { item: line.item, parcels });
        Ok(())
    }

    pub(super) fn undo_write_off(
        &mut self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
    ) -> Result<(), Rejection> {
        self.restore_stock(sequence, item, parcels, MovementKind::WriteOff)
    }
}
