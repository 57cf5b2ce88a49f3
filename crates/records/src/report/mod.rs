//! Reports over an archive. Each row type has a `COLUMNS` constant for [`crate::spreadsheet::SpreadsheetWriter`].

mod distribution;
mod entries;
mod exceptions;
mod fields;
mod handover_times;
mod monthly;
mod movement_dates;
mod offline_rejections;
mod operations;
mod period;
mod recall;
mod scan;
mod stock_card;

pub use self::{
    distribution::{DistributionRow, build_distribution_report},
    entries::{EntryRow, for_each_entry_chunk},
    exceptions::{ExceptionKind, ExceptionRow, ExceptionTotal, build_exception_report, sum_exceptions},
    fields::{EntryPosition, Goods, Parties},
    monthly::{MonthlyRow, build_monthly_report},
    period::{Month, MonthReport},
    recall::{RecallRow, build_recall_report},
    stock_card::{StockCard, StockCardRow, build_stock_card},
};
