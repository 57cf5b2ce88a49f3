//! Where each unit of a lot went, and where the rest is.

use std::io::{Read, Seek};

use serde::Serialize;
use slotledger_ledger::{Date, EntryKind, ItemIndex, Ledger, LotCode, LotView, Movement, MovementKind, ReasonCode};

use super::{
    fields::{Goods, Parties},
    movement_dates::MovementDates,
    period::find_item,
    scan::{CommittedEntry, Scanner},
};
use crate::archive::{Archive, ArchiveError};

/// One movement of the lot, or a place where some of it is at the end of the archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct RecallRow {
    pub date: Date,
    pub movement: String,
    #[serde(flatten)]
    pub parties: Parties,
    #[serde(flatten)]
    pub goods: Goods,
    pub lot: LotCode,
    pub waybill: Option<u64>,
    pub reference: Option<String>,
    pub reason: Option<ReasonCode>,
    pub reversed_sequence: Option<u64>,
    pub submitted_by: Option<String>,
    pub height: u64,
    pub index: Option<usize>,
    pub booked_on: Option<Date>,
    pub supplier: Option<String>,
}

impl RecallRow {
    /// The CSV header.
    pub const COLUMNS: &str = "date,movement,depot,depot_name,recipient,counterparty,counterparty_name,quantity,unit,item,\
                               item_name,lot,waybill,reference,reason,reversed_sequence,submitted_by,height,index,booked_on,supplier";
}

/// Returns the movements of `lot` in ledger order, and then its stock at depots and in transit.
pub fn build_recall_report(
    archive: &Archive<impl Read + Seek>,
    item_code: &str,
    lot: &LotCode,
) -> Result<Vec<RecallRow>, ArchiveError> {
    let (scanner, item) = (Scanner::new(archive)?, find_item(archive.get_catalog(), item_code)?);
    let ledger = &scanner.ledger;
    let is_of_lot =
        |movement: &Movement| movement.item == item && movement.lot.as_ref() == Some(lot) && movement.quantity != 0;
    let segment_indexes = scanner.select_segments(0..archive.segments().len(), |segment| {
        segment.summary.totals.movements.keys().any(|&(_, other_item, _)| other_item == item)
    });
    let dates = MovementDates::read(&scanner, 0..archive.segments().len(), is_of_lot)?;
    let mut rows =
        scanner.collect(segment_indexes, Some(&|_, movements| movements.iter().any(is_of_lot)), |entry, rows| {
            let movements = entry.movements.iter().filter(|movement| is_of_lot(movement));
            rows.extend(movements.map(|movement| build_movement_row(ledger, &dates, entry, movement, lot)));
        })?;
    if rows.is_empty() {
        return Err(ArchiveError::NotFound(format!("movement of lot {lot} of {item_code}; check the lot's code")));
    }
    let get_target_key = |row: &RecallRow| Some((row.parties.depot, row.reversed_sequence?));
    let targets = scanner.find_requests(rows.iter().filter_map(get_target_key))?;
    for row in &mut rows {
        if let Some(target) = get_target_key(row).and_then(|key| targets.get(&key)) {
            row.parties.set_beneficiary(target);
        }
        row.parties.recipient = row.parties.recipient.take().or(row.parties.household.map(|card| card.to_string()));
    }
    rows.extend(list_remainder(ledger, item, lot));
    Ok(rows)
}

fn build_movement_row(
    ledger: &Ledger,
    dates: &MovementDates,
    entry: &CommittedEntry,
    movement: &Movement,
    lot: &LotCode,
) -> RecallRow {
    use MovementKind::*;
    let (catalog, (request, submitted_by)) = (ledger.catalog(), entry.describe(ledger));
    let mut parties = Parties::new(catalog, movement.depot, movement.counterparty);
    parties.set_beneficiary(&request);
    let sign = if matches!(movement.kind, Receive | TransferIn | CountAdjustment) { 1 } else { -1 };
    // A receiver's return takes the goods off one waybill and puts them on a new one.
    let opens_waybill = request.kind == EntryKind::Transfer
        || request.kind == EntryKind::Return && request.counterparty.is_some() && movement.kind == TransferOut;
    RecallRow {
        date: dates.get_shown_date(entry, dates.get_time(entry, movement)),
        movement: movement.kind.to_string(),
        parties,
        goods: Goods::new(catalog, movement.item, sign * i128::from(movement.quantity)),
        lot: lot.clone(),
        waybill: opens_waybill.then(entry.get_sequence).or(request.waybill),
        reference: request.reference,
        reason: request.reason_code.or(request.loss_reason.filter(|_| movement.kind == TransitLoss)),
        reversed_sequence: request.target_sequence,
        submitted_by,
        height: entry.position.height,
        index: Some(entry.position.index),
        booked_on: Some(entry.position.date),
        supplier: request.supplier,
    }
}

fn list_remainder(ledger: &Ledger, item: ItemIndex, lot: &LotCode) -> Vec<RecallRow> {
    let catalog = ledger.catalog();
    let is_of_lot = |view: &&LotView| view.lot == *lot && catalog.find_item(&view.item) == Some(item);
    let build_row = |movement: &str, parties, view: &LotView| RecallRow {
        date: ledger.date(),
        movement: movement.to_owned(),
        parties,
        goods: Goods::new(catalog, item, view.quantity),
        lot: lot.clone(),
        waybill: None,
        reference: None,
        reason: None,
        reversed_sequence: None,
        submitted_by: None,
        height: ledger.height(),
        index: None,
        booked_on: None,
        supplier: None,
    };
    let lots = ledger.get_lots(None);
    let mut rows: Vec<_> = lots
        .iter()
        .filter(is_of_lot)
        .map(|view| build_row("in_stock", Parties::new(catalog, view.depot, None), view))
        .collect();
    for transfer in ledger.get_transfers(None) {
        rows.extend(transfer.lots.iter().filter(is_of_lot).map(|view| RecallRow {
            waybill: Some(transfer.waybill),
            reference: transfer.reference.clone(),
            ..build_row("in_transit", Parties::new(catalog, transfer.sender, Some(transfer.receiver)), view)
        }));
    }
    rows
}
