//! `receive`: goods arrive from outside the ledger.

use super::{
    Class, Kind, Properties,
    tags::{TAG_RECEIVE, write_tag},
};
use crate::{
    Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, ItemIndex, Line, MovementKind, Rejection,
    RequestError,
    fields::{FieldReader, FieldWriter, check_quantity, read_line, write_line},
    rules::{Cause, Executor},
    state::{Parcel, UndoRecord},
};

/// Stock arrives from outside the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receive {
    /// The goods.
    pub line: Line,
    /// The last date on which the lot may be issued.
    pub expires_on: Option<Date>,
}

impl Receive {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self { line: read_line(reader)?, expires_on: reader.read_option(FieldReader::read_date)? })
    }

    pub(super) fn take_fields(request: &mut EntryRequest, catalog: &Catalog) -> Result<Self, RequestError> {
        Ok(Self { line: request.take_line(catalog)?, expires_on: request.expires_on.take() })
    }
}

impl Kind for Receive {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 1, class: Class::Stock, lines: std::slice::from_ref(&self.line), card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        check_quantity(self.line.quantity, 1)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_tag(writer, TAG_RECEIVE);
        write_line(writer, &self.line);
        writer.write_option(self.expires_on, FieldWriter::write_date);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        EntryRequest { expires_on: self.expires_on, ..EntryRequest::from_line(EntryKind::Receive, self.line, catalog) }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_receive(&self.line, self.expires_on)
    }
}

impl Executor<'_> {
    fn execute_receive(&mut self, line: &Line, expires_on: Option<Date>) -> Result<(), Rejection> {
        let parcel = Parcel { lot: self.resolve_lot(line, expires_on)?, quantity: line.quantity };
        self.add_stock(line.item, std::slice::from_ref(&parcel), MovementKind::Receive.into())?;
        self.append_undo_record(&UndoRecord::Receive { item: line.item, parcel });
        Ok(())
    }

    pub(super) fn undo_receive(&mut self, sequence: u64, item: ItemIndex, parcel: Parcel) -> Result<(), Rejection> {
        let parcels = self.apply_expiry_changes(sequence, item, &[parcel])?;
        if self.has_frozen_rules() {
            self.check_not_counted_by_legacy_rules(sequence, item, false)?;
            self.check_not_counted(sequence, item, &parcels, false)?;
        }
        self.remove_parcels(item, &parcels, Cause::create_reversal(MovementKind::Receive))
    }
}
