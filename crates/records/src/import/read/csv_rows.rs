//! The rows of delimited text.

use csv::ReaderBuilder;

use super::row::Row;
use crate::import::messages::ImportError;

pub(crate) const DELIMITERS: [u8; 4] = *b",;\t|";
/// A row appended to the input. The parser returns it as a row of its own unless a quoted cell is unterminated.
const SENTINEL_ROW: &str = "end of input";

/// Returns the rows that have a non-blank cell, or an error if a quoted cell is unterminated.
pub(crate) fn read_rows(text: &str, delimiter: u8) -> Result<Vec<Row>, ImportError> {
    let mut rows: Vec<Row> = iter_rows(&format!("{text}\n{SENTINEL_ROW}"), delimiter).collect();
    match rows.pop() {
        Some(row) if row.record.as_slice() != SENTINEL_ROW => Err(ImportError::UnterminatedQuote { line: row.line }),
        _ => Ok(rows),
    }
}

/// Iterates over the rows that have a non-blank cell.
pub(crate) fn iter_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let bytes = text.as_bytes();
    let reader = ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(bytes);
    let is_line_end = |offset: &usize| match bytes[*offset] {
        b'\r' => bytes.get(offset + 1) != Some(&b'\n'),
        byte => byte == b'\n',
    };
    let (mut line, mut counted_offset) = (1, 0);
    let rows = reader.into_records().map(move |record| {
        let record = record.expect("a flexible reader cannot fail on UTF-8 text in memory");
        // The reader's own line numbers point before any empty lines that it skipped, and do not count a lone CR.
        let mut start_offset = record.position().map_or(0, |position| position.byte() as usize);
        start_offset += bytes[start_offset..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
        line += (counted_offset..start_offset).filter(is_line_end).count() as u64;
        counted_offset = start_offset;
        Row { line, record, ..Row::default() }
    });
    rows.filter(|row| row.values().next().is_some())
}
