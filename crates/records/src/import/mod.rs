//! Reads entries, counts, tally sheets and household registers from CSV and .xlsx files.
//!
//! Two rules hold throughout. Nothing that changes a row's meaning is dropped: it is read or refused, and every ignored
//! column and row gets a notice. No event is booked twice: [`plan_import`] compares the rows with the node's submissions.

mod book_quantity;
mod cell_format;
mod chronology;
mod claims;
mod columns;
mod continuation;
mod counts;
mod csv_rows;
mod date;
mod documents;
mod entries;
mod file;
mod header;
mod identity;
mod ignored;
mod item_totals;
mod links;
mod matching;
mod messages;
mod note;
mod number;
mod options;
mod plan;
mod register;
mod remarks;
mod row;
mod row_dates;
mod row_parser;
mod source;
mod submission;
mod table;
mod title_depots;
mod titles;
mod totals;
mod units;
mod versions;
mod words;
mod xlsx_display;
mod xlsx_rows;

pub use self::{
    columns::Column,
    date::DateOrder,
    file::{Content, ParsedFile, parse_file},
    identity::{FileIdentity, ImportedEntry},
    links::Link,
    messages::{ImportError, LineMessage, MAX_FILE_BYTES, Messages},
    note::ImportNote,
    number::{DecimalMark, GroupedCards},
    options::{DepotState, ImportOptions},
    plan::{Action, MatchingRows, Plan, PlanOptions, plan_import},
    source::RowSource,
    submission::{Submission, SubmissionState},
    words::parse_kind,
};
