//! `hold_lot`: a depot's hold on a suspect lot, which stops its issue there until the hold is reversed.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_LOT_HOLD, write_subtag},
};
use crate::{
    Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, ItemIndex, Ledger, LotCode, Rejection, RequestError,
    fields::{FieldReader, FieldWriter, ITEM_ORDER},
    request::take_field,
    rules::Executor,
    state::{Record, Table},
};

/// The number of each depot's holds in the state. A new one replaces the oldest whose lot has run out.
const MAX_HOLD_COUNT: usize = 64;

/// The depot stops issuing a lot. It needs rule version 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LotHold {
    /// The item.
    pub item: ItemIndex,
    /// The lot, with all its expiry dates.
    pub lot: LotCode,
}

/// A depot's holds with the sequence numbers of their entries, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct LotHolds(Vec<(u64, LotHold)>);

impl Record for LotHolds {
    type Id = NodeIndex;
    const TABLE: Table = Table::LotHolds;
}

impl LotHold {
    pub(super) fn take_fields(request: &mut EntryRequest, catalog: &Catalog) -> Result<Self, RequestError> {
        Ok(Self { item: request.take_item(catalog)?, lot: take_field(&mut request.lot, request.kind, "lot")? })
    }

    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self { item: reader.read_golomb(ITEM_ORDER, "item")?, lot: reader.read_lot()? })
    }
}

impl Kind for LotHold {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 4, class: Class::Record, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        Ok(())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_LOT_HOLD);
        writer.write_golomb(ITEM_ORDER, self.item.into());
        writer.write_lot(&self.lot);
    }

    fn into_request(self, catalog: &Catalog) -> EntryRequest {
        EntryRequest::from_lot(EntryKind::HoldLot, self.item, self.lot, catalog)
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_lot_hold(self)
    }
}

impl LotHolds {
    /// Returns the sequence number of the entry that holds `lot` of `item`.
    pub fn find_sequence(&self, item: ItemIndex, lot: &LotCode) -> Option<u64> {
        self.0.iter().find(|(_, hold)| hold.item == item && hold.lot == *lot).map(|(sequence, _)| *sequence)
    }
}

/// A hold on a lot that has run out. It still stops the issue of a later delivery of that lot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct EmptyLotHold {
    /// The item's code.
    pub item: String,
    /// The lot.
    pub lot: LotCode,
    /// The entry by which the depot has put it on hold. Reversing that entry releases it.
    pub hold_sequence: u64,
}

impl Ledger {
    /// Returns the item and the code of each lot that `depot` has on hold, whether or not it is in stock.
    pub fn list_held_lots(&self, depot: NodeIndex) -> Vec<(ItemIndex, LotCode)> {
        let LotHolds(holds) = self.state.get(depot).unwrap_or_default();
        holds.into_iter().map(|(_, hold)| (hold.item, hold.lot)).collect()
    }

    /// Returns `depot`'s holds on the lots that it has no stock of, oldest first.
    pub fn list_empty_lot_holds(&self, depot: NodeIndex) -> Vec<EmptyLotHold> {
        let LotHolds(mut holds) = self.state.get(depot).unwrap_or_default();
        holds.retain(|(_, hold)| self.get_lot_stock(depot, hold.item, Some(&hold.lot)) == 0);
        let describe_hold = |(hold_sequence, LotHold { item, lot })| EmptyLotHold {
            item: self.catalog().items[usize::from(item)].code.clone(),
            lot,
            hold_sequence,
        };
        holds.into_iter().map(describe_hold).collect()
    }
}

impl Executor<'_> {
    fn execute_lot_hold(&mut self, hold: LotHold) -> Result<(), Rejection> {
        let item = self.get_item(hold.item)?;
        if !item.is_lot_tracked {
            return Err(Rejection::LotNotTracked(item.code.clone()));
        }
        self.check_not_held(hold.item, &hold.lot)?;
        let has_run_out = |hold: &LotHold| self.get_stock(hold.item).get_lot_quantity(Some(&hold.lot)) == 0;
        if has_run_out(&hold) {
            return Err(Rejection::UnknownLot(hold.lot));
        }
        let LotHolds(mut holds) = self.transaction.get(self.depot).unwrap_or_default();
        if holds.len() >= MAX_HOLD_COUNT {
            let index = holds.iter().position(|(_, hold)| has_run_out(hold));
            holds.remove(index.ok_or(Rejection::TooManyHolds(MAX_HOLD_COUNT))?);
        }
        holds.push((self.depot_record.next_sequence, hold));
        self.transaction.put(self.depot, &LotHolds(holds));
        Ok(())
    }

    /// Deletes the depot's hold `sequence`, and returns whether there was one.
    pub(super) fn release_hold(&mut self, sequence: u64) -> bool {
        let LotHolds(mut holds) = self.transaction.get(self.depot).unwrap_or_default();
        let Some(index) = holds.iter().position(|(other, _)| *other == sequence) else { return false };
        holds.remove(index);
        self.transaction.put(self.depot, &LotHolds(holds));
        true
    }

    pub fn check_not_held(&self, item: ItemIndex, lot: &LotCode) -> Result<(), Rejection> {
        let sequence = self.transaction.inspect(self.depot, |holds: &LotHolds| holds.find_sequence(item, lot));
        sequence.map_or(Ok(()), |sequence| Err(Rejection::HeldLot { lot: lot.clone(), sequence }))
    }
}
