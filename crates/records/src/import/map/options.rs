//! What a file does not say about itself.

use std::collections::HashMap;

use encoding_rs::Encoding;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Catalog, Date, EntryKind, Item, LotCode, WaybillView};

use super::columns::Column;
use crate::import::read::{
    date::DateOrder,
    number::{DecimalMark, GroupedCards},
    words::convert_fullwidth,
};
use crate::spreadsheet::unescape_formula;

/// The user's options, and what is known about the ledger.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The encoding of a file without a byte-order mark. The default is UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Resolves numbers such as `1,250`.
    pub decimal_mark: Option<DecimalMark>,
    /// Resolves cards such as `412 007 310`.
    pub grouped_cards: Option<GroupedCards>,
    /// Resolves dates such as `01/02/2027`.
    pub date_order: Option<DateOrder>,
    /// Header cells with the field that each holds, or `None` for one to ignore.
    pub column_overrides: Vec<(String, Option<Column>)>,
    /// Reads the file as a register even if it has columns of items.
    pub is_register: bool,
    /// Accepts a household of size 0, for a caller that checks whether it is suspended or merged.
    pub allows_size_0: bool,
    /// States that each row with a card or an item, and without the label of a total, is an entry.
    pub has_sections: bool,
    /// The kind of rows that name none.
    pub kind: Option<EntryKind>,
    /// The date of rows that name none.
    pub date: Option<Date>,
    /// Makes every issue a late issue.
    pub is_late: bool,
    /// Prepended to each id, or to the entry's number in a file without ids.
    pub id_prefix: Option<String>,
    /// The value of `--source`, or else the file's name without its extension.
    pub source: String,
    /// Enables names, the checks of codes and units, and the conversion of quantities to base units.
    pub catalog: Option<Catalog>,
    /// The depot that will submit the entries.
    pub depot: Option<DepotState>,
}

/// The submitting depot, as its node reports it.
#[derive(Clone, Debug, Default)]
pub struct DepotState {
    /// The depot's index. A row that names another depot is an error.
    pub index: NodeIndex,
    /// The ledger's date.
    pub date: Date,
    /// The dates of the current ration period, by the code of each item with a household limit.
    pub ration_periods: HashMap<String, std::ops::Range<Date>>,
    /// The item code and the lot of each lot in stock.
    pub lots: Vec<(String, LotCode)>,
    /// The open and recently closed waybills from and to the depot.
    pub waybills: Vec<WaybillView>,
    /// By sender and waybill, the last date on which the depot confirmed or returned a part of it.
    pub settlement_dates: HashMap<(NodeIndex, u64), Date>,
    /// The last date on which the depot may have booked an entry in a gap of the node's history.
    pub gap_end_date: Option<Date>,
}

impl ImportOptions {
    /// Returns the valley's offset from UTC.
    pub(crate) fn get_zone_minutes(&self) -> i32 {
        self.catalog.as_ref().map_or(0, |catalog| (catalog.utc_offset.to_seconds() / 60) as i32)
    }

    /// Returns the item whose code or name is `text`.
    pub(super) fn find_item(&self, text: &str) -> Option<&Item> {
        let catalog = self.catalog.as_ref()?;
        catalog.get_item(catalog.find_item(text).or_else(|| catalog.find_item(&convert_fullwidth(text)))?)
    }

    /// Returns the depot whose name is `text`.
    pub(super) fn find_depot(&self, text: &str) -> Option<NodeIndex> {
        let catalog = self.catalog.as_ref().filter(|_| text.contains(char::is_alphabetic))?;
        catalog.find_depot(text).or_else(|| catalog.find_depot(&unescape_formula(text)))
    }
}
