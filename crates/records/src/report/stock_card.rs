//! Every movement of one item at one depot, with the running balance.

use std::io::{Read, Seek};

use serde::Serialize;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Card, EntryRequest, LotCode, MovementKind, ReasonCode};

use super::{
    entries::{EntryPosition, for_each_entry},
    period::{Month, Period, find_item},
};
use crate::archive::{Archive, ArchiveError};

/// The stock card of one period. Quantities are in base units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StockCard {
    /// The item's base unit.
    pub unit: String,
    /// The stock before the first row.
    pub opening: i128,
    /// The stock after the last row.
    pub closing: i128,
    /// The movements in ledger order.
    pub rows: Vec<StockCardRow>,
}

/// One movement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "docs/records.md defines the columns")]
pub struct StockCardRow {
    #[serde(flatten)]
    pub position: EntryPosition,
    pub movement: MovementKind,
    pub reversed_sequence: Option<u64>,
    pub household: Option<Card>,
    pub recipient: Option<String>,
    pub counterparty: Option<NodeIndex>,
    pub lot: Option<LotCode>,
    pub reason_code: Option<ReasonCode>,
    pub change: i64,
    pub balance: i128,
}

impl StockCardRow {
    /// The CSV header.
    pub const COLUMNS: &[&str] = &[
        "date",
        "height",
        "index",
        "sequence",
        "movement",
        "reversed_sequence",
        "household",
        "recipient",
        "counterparty",
        "lot",
        "reason_code",
        "change",
        "balance",
    ];
}

/// Returns the stock card of `item_code` at `depot` for `month`, or for the whole archive.
pub fn build_stock_card(
    archive: &Archive<impl Read + Seek>,
    month: Option<Month>,
    depot: NodeIndex,
    item_code: &str,
) -> Result<StockCard, ArchiveError> {
    let catalog = archive.get_catalog();
    let item = find_item(catalog, item_code)?;
    let period = Period::select(archive, month)?;
    let opening = period.get_opening_stock(depot, item);
    let (mut balance, mut rows) = (opening, Vec::new());
    for_each_entry::<ArchiveError>(archive, &period, Some(depot), |entry| {
        let movements = entry.movements.iter();
        for movement in movements.filter(|movement| movement.item == item && movement.kind != MovementKind::TransitLoss)
        {
            let request = EntryRequest::from_entry(entry.entry, catalog);
            balance = balance.saturating_add(movement.quantity.into());
            rows.push(StockCardRow {
                position: entry.position,
                movement: movement.kind,
                reversed_sequence: request.target_sequence,
                household: request.household,
                recipient: request.recipient,
                counterparty: movement.counterparty,
                lot: movement.lot.clone(),
                reason_code: request.reason_code,
                change: movement.quantity,
                balance,
            });
        }
        Ok(())
    })?;
    Ok(StockCard { unit: catalog.items[usize::from(item)].unit.clone(), opening, closing: balance, rows })
}
