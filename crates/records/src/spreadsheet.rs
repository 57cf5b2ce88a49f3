//! CSV output in which text never becomes a formula.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::Value;

/// Writes rows with a fixed header to `W`.
pub struct SpreadsheetWriter<W: Write> {
    writer: csv::Writer<W>,
    columns: &'static [&'static str],
}

impl<W: Write> SpreadsheetWriter<W> {
    /// Writes the header. Excel needs the byte-order mark to read the file as UTF-8.
    pub fn new(mut output: W, columns: &'static [&'static str], has_byte_order_mark: bool) -> io::Result<Self> {
        if has_byte_order_mark {
            output.write_all("\u{feff}".as_bytes())?;
        }
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(columns)?;
        Ok(Self { writer, columns })
    }

    /// Writes the fields of `row` that the header names. An absent field is an empty cell.
    pub fn write_row(&mut self, row: &impl Serialize) -> io::Result<()> {
        let row = serde_json::to_value(row)?;
        let cells = self.columns.iter().map(|column| match &row[column] {
            Value::Null => String::new(),
            Value::String(text) => escape_formula(text),
            value => value.to_string(),
        });
        self.writer.write_record(cells).map_err(unwrap_io_error)
    }

    /// Flushes the output.
    pub fn finish(mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

/// Puts an apostrophe before text that a spreadsheet would evaluate. A spreadsheet in another locale splits cells at
/// semicolons or tabs, so the text after those is escaped too.
fn escape_formula(text: &str) -> String {
    let is_formula = |part: &str| part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']);
    let parts = text.split_inclusive([';', '\t', '\r', '\n']);
    parts.flat_map(|part| [if is_formula(part) { "'" } else { "" }, part]).collect()
}

/// Keeps the error's kind, so that callers can recognize a closed pipe.
fn unwrap_io_error(error: csv::Error) -> io::Error {
    match error.kind() {
        csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
        _ => error.into(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn text_is_escaped_and_negative_numbers_are_not() {
        let mut output = Vec::new();
        let mut writer = SpreadsheetWriter::new(&mut output, &["lot", "change", "note"], false).unwrap();
        writer.write_row(&json!({"lot": "=1+1", "change": -5})).unwrap();
        writer.write_row(&json!({"lot": " -A1", "change": 2, "note": "a;@SUM(A1)"})).unwrap();
        writer.finish().unwrap();
        assert_eq!(String::from_utf8(output).unwrap(), "lot,change,note\n'=1+1,-5,\n' -A1,2,a;'@SUM(A1)\n");
    }
}
