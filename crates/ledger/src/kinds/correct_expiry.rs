//! `correct_expiry`: changes the expiry date of the depot's stock of a lot.

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_CORRECT_EXPIRY, write_subtag},
};
use crate::{
    Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, ItemIndex, Line, LotCode, Rejection,
    RequestError,
    fields::{FieldReader, FieldWriter, ITEM_ORDER},
    request::take_field,
    rules::{Executor, take_parcels},
    state::{Lot, Parcel, UndoRecord, merge_parcels, sum_quantities},
};

/// Changes the expiry date of the depot's stock of a lot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CorrectExpiry {
    /// The item.
    pub item: ItemIndex,
    /// The lot.
    pub lot: LotCode,
    /// The true expiry date.
    pub expires_on: Date,
}

impl CorrectExpiry {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self {
            item: reader.read_golomb(ITEM_ORDER, "item")?,
            lot: reader.read_lot()?,
            expires_on: reader.read_date()?,
        })
    }

    pub(super) fn take_fields(request: &mut EntryRequest, catalog: &Catalog) -> Result<Self, RequestError> {
        Ok(Self {
            item: request.take_item(catalog)?,
            lot: take_field(&mut request.lot, request.kind, "lot")?,
            expires_on: take_field(&mut request.expires_on, request.kind, "expires_on")?,
        })
    }
}

impl Kind for CorrectExpiry {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 2, class: Class::Record, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        Ok(())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_CORRECT_EXPIRY);
        writer.write_golomb(ITEM_ORDER, self.item.into());
        writer.write_lot(&self.lot);
        writer.write_date(self.expires_on);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        let request = EntryRequest::from_lot(EntryKind::CorrectExpiry, self.item, self.lot, catalog);
        EntryRequest { expires_on: Some(self.expires_on), ..request }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_correct_expiry(self.item, self.lot, self.expires_on)
    }
}

impl Executor<'_> {
    fn execute_correct_expiry(&mut self, item: ItemIndex, code: LotCode, expires_on: Date) -> Result<(), Rejection> {
        let (mut stock, new_lot) = (self.get_stock(item), Lot { code: code.clone(), expires_on });
        self.forbid_lot_if_untracked(&Line { item, quantity: 0, lot: Some(code.clone()) })?;
        if stock.get_lot_quantity(Some(&code)) == 0 {
            return Err(Rejection::UnknownLot(code));
        }
        let old_parcels = take_parcels(&mut stock.parcels, u64::MAX, |parcel| {
            parcel.lot.as_ref().is_some_and(|lot| lot.code == code && lot.expires_on != expires_on)
        });
        if old_parcels.is_empty() {
            return Err(Rejection::ExpiryUnchanged { lot: code, expires_on });
        }
        let was_date_held = stock.get_lot_quantity(Some(&code)) > 0;
        merge_parcels(
            &mut stock.parcels,
            &[Parcel { lot: Some(new_lot.clone()), quantity: sum_quantities(&old_parcels) }],
        );
        self.put_stock(item, &stock);
        if self.has_version_3_rules() {
            self.log_expiry_change(item, new_lot.clone(), None, was_date_held);
        }
        self.append_undo_record(&UndoRecord::CorrectExpiry { item, old_parcels, new_lot });
        Ok(())
    }

    /// Gives what remains of `new_lot` its former expiry dates.
    pub(super) fn undo_correct_expiry(
        &mut self,
        sequence: u64,
        item: ItemIndex,
        old_parcels: Vec<Parcel>,
        new_lot: &Lot,
    ) -> Result<(), Rejection> {
        let (mut stock, mut result) = (self.get_stock(item), Err(Rejection::UnknownLot(new_lot.code.clone())));
        let earliest_lot = old_parcels.first().and_then(|parcel| parcel.lot.clone());
        for Parcel { lot, quantity } in old_parcels {
            for parcel in take_parcels(&mut stock.parcels, quantity, |parcel| parcel.lot.as_ref() == Some(new_lot)) {
                merge_parcels(&mut stock.parcels, &[Parcel { lot: lot.clone(), ..parcel }]);
                result = Ok(());
            }
        }
        if self.has_version_3_rules() {
            let mut log = self.get_expiry_log();
            let correction = log.changes.extract_if(.., |change| change.sequence == sequence).next();
            let was_date_held = correction.is_some_and(|change| change.was_date_held);
            self.transaction.put(self.depot, &log);
            // Goods that arrived or left since may have inherited `new_lot`'s date, so the earlier of the two applies.
            if let Some(lot) = earliest_lot.filter(|lot| lot < new_lot && !was_date_held) {
                for parcel in take_parcels(&mut stock.parcels, u64::MAX, |parcel| parcel.lot.as_ref() == Some(new_lot))
                {
                    merge_parcels(&mut stock.parcels, &[Parcel { lot: Some(lot.clone()), ..parcel }]);
                }
                self.log_expiry_change(item, lot, Some(new_lot.expires_on), false);
            }
        }
        self.put_stock(item, &stock);
        result
    }
}
