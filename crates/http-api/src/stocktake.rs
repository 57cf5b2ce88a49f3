//! The sheet with which a depot counts its stock.

use serde::{Deserialize, Serialize};
use slotledger_ledger::{AfterSequence, Date, LotCode, WaybillView};
use utoipa::ToSchema;

/// The reply to `GET /v1/stocktake`. It includes the effects of the node's pending entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Stocktake {
    /// Today's date.
    pub date: Date,
    /// The depot's last entry, committed or pending; null before its first. Send it with each count.
    pub after_sequence: Option<AfterSequence>,
    /// One for each item that is not tracked by lot, and one for each lot and expiry date in stock.
    pub rows: Vec<StocktakeRow>,
    /// The open waybills to this depot. Confirm those whose goods have arrived, and then open the sheet again.
    pub waybills: Vec<WaybillView>,
}

/// The goods that one count covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StocktakeRow {
    /// The item's code.
    pub item: String,
    /// The lot, if the item is tracked by lot.
    pub lot: Option<LotCode>,
    /// The lot's expiry date.
    pub expires_on: Option<Date>,
    /// The stock in base units after the entry `after_sequence`.
    pub book_quantity: u64,
    /// The item's base unit.
    pub unit: String,
}
