//! Reports over an archive. Each row type has a `COLUMNS` constant for [`crate::spreadsheet::SpreadsheetWriter`].

mod entries;
mod monthly;
mod period;
mod stock_card;

pub use self::{
    entries::{EntryPosition, EntryRow, for_each_entry_row},
    monthly::{MonthlyReport, MonthlyRow, build_monthly_report},
    period::Month,
    stock_card::{StockCard, StockCardRow, build_stock_card},
};
