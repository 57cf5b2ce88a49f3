//! Reads a file's bytes as rows, and a cell's text as a number or a date.

mod cell_format;
pub mod csv_rows;
pub mod date;
pub mod number;
pub mod row;
pub mod words;
mod xlsx_display;
pub mod xlsx_rows;
