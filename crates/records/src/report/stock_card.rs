//! Every movement of one item at one depot, with the running balance.

use std::io::{Read, Seek};

use serde::Serialize;
use serde_json::{Value, json};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, LotCode, Movement, MovementKind, ReasonCode};

use super::{
    fields::{EntryPosition, Parties},
    movement_dates::{MovementDates, MovementTime, is_reclassification},
    period::{Month, Period, find_item},
    scan::Scanner,
};
use crate::archive::{Archive, ArchiveError};

/// The stock card of one period. Quantities are in base units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StockCard {
    /// The item's base unit.
    pub unit: String,
    /// The first date of the period.
    pub opening_date: Date,
    /// The last height before the period.
    pub opening_height: u64,
    /// The stock before the first row.
    pub opening: i128,
    /// The stock after the last row.
    pub closing: i128,
    /// The movements in the order in which they happened.
    pub rows: Vec<StockCardRow>,
}

/// One movement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct StockCardRow {
    #[serde(flatten)]
    pub position: EntryPosition,
    /// `None` if officers moved the stock by an entry of another depot.
    pub sequence: Option<u64>,
    pub movement: MovementKind,
    pub reversed_sequence: Option<u64>,
    #[serde(flatten)]
    pub parties: Parties,
    pub lot: Option<LotCode>,
    pub reason_code: Option<ReasonCode>,
    pub change: i64,
    pub balance: i128,
    pub submitted_by: Option<String>,
    pub booked_on: Date,
    pub supplier: Option<String>,
    pub reference: Option<String>,
    /// The count whose difference this `count_adjustment` corrects.
    pub corrected_count: Option<u64>,
    #[serde(skip)]
    time: MovementTime,
}

impl StockCardRow {
    /// The CSV header.
    pub const COLUMNS: &str = "date,height,index,sequence,movement,reversed_sequence,household,recipient,counterparty,lot,\
                               reason_code,change,balance,counterparty_name,submitted_by,booked_on,supplier,reference,\
                               corrected_count";
}

impl StockCard {
    /// Returns the row that precedes the movements in a table, which has no other place for the opening balance.
    pub fn build_opening_row(&self) -> Value {
        let balance = serde_json::to_value(self.opening).unwrap_or_else(|_| self.opening.to_string().into());
        json!({"date": self.opening_date, "height": self.opening_height, "movement": "opening", "change": 0, "balance": balance})
    }
}

/// Returns the stock card of `item_code` at `depot` for `month`, or for the whole archive.
pub fn build_stock_card(
    archive: &Archive<impl Read + Seek>,
    month: Option<Month>,
    depot: NodeIndex,
    item_code: &str,
) -> Result<StockCard, ArchiveError> {
    let (scanner, period) = (Scanner::new(archive)?, Period::select(archive, month)?);
    Period::select(archive, None)?.check_depot(Some(depot))?;
    let (ledger, catalog) = (&scanner.ledger, archive.get_catalog());
    let item = find_item(catalog, item_code)?;
    let is_on_card = |movement: &Movement| {
        (movement.depot, movement.item) == (depot, item)
            && movement.kind != MovementKind::TransitLoss
            && !movement.kind.is_marker()
    };
    // Another depot's arrival can date a transfer of this one.
    let dates = MovementDates::read(&scanner, period.get_booking_indexes(archive), |it| it.item == item)?;
    let segment_indexes = scanner.select_segments(period.get_booking_indexes(archive), |segment| {
        let first_total = segment.summary.totals.movements.range((depot, item, MovementKind::Receive)..).next();
        first_total.is_some_and(|(key, _)| (key.0, key.1) == (depot, item))
    });
    let mut rows = scanner.collect(segment_indexes, None, |entry, rows| {
        for movement in entry.movements.iter().filter(|movement| is_on_card(movement)) {
            let time = dates.get_time(entry, movement);
            if month.is_some_and(|month| dates.get_month(time.date) > month) {
                continue;
            }
            let corrected_count =
                is_reclassification(entry, movement).then(|| dates.find_corrected_count(entry, movement)).flatten();
            let (request, submitted_by) = entry.describe(ledger);
            let mut parties = Parties::new(catalog, depot, movement.counterparty);
            parties.set_beneficiary(&request);
            rows.push(StockCardRow {
                position: EntryPosition { date: dates.get_shown_date(entry, time), ..entry.position },
                sequence: (entry.depot == depot).then(entry.get_sequence),
                movement: movement.kind,
                reversed_sequence: request.target_sequence,
                parties,
                lot: movement.lot.clone(),
                reason_code: request.reason_code,
                change: movement.quantity,
                balance: 0,
                submitted_by,
                booked_on: entry.position.date,
                supplier: request.supplier,
                reference: request.reference,
                corrected_count: corrected_count.map(|count| count.sequence),
                time,
            });
        }
    })?;
    let mut opening = period.get_opening_stock(depot, item);
    for row in rows.extract_if(.., |row| month.is_some_and(|month| dates.get_month(row.time.date) < month)) {
        opening = opening.saturating_add(row.change.into());
    }
    let mut earlier_targets = Vec::new();
    for index in 0..rows.len() {
        let Some(sequence) = rows[index].reversed_sequence else { continue };
        // Sequence numbers ascend, and a target is recent.
        let target_index = rows[..index].iter().rposition(|row| row.sequence.is_some_and(|other| other <= sequence));
        match target_index.filter(|&target_index| rows[target_index].sequence == Some(sequence)) {
            Some(target_index) => rows[index].parties = rows[target_index].parties.clone(),
            None => earlier_targets.push((index, (depot, sequence))),
        }
    }
    let targets = scanner.find_requests(earlier_targets.iter().map(|&(_, key)| key))?;
    for (index, key) in earlier_targets {
        targets.get(&key).inspect(|target| rows[index].parties.set_beneficiary(target));
    }
    rows.sort_by_key(|row| row.time);
    let mut balance = opening;
    for row in &mut rows {
        balance = balance.saturating_add(row.change.into());
        row.balance = balance;
    }
    let start_date = archive.genesis().parameters().start_date;
    Ok(StockCard {
        unit: catalog.items[usize::from(item)].unit.clone(),
        opening_date: month.map_or(start_date, |month| month.get_first_date().max(start_date)),
        opening_height: period.earlier_segments.last().map_or(0, |segment| segment.get_last_height()),
        opening,
        closing: balance,
        rows,
    })
}
