//! CSV output in which text never becomes a formula.

use std::io::{self, Write};

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde_json::value::RawValue;

/// The rows that one thread formats at a time.
const ROWS_PER_TASK: usize = 512;
/// The rows whose text is in memory at once.
const ROWS_PER_WRITE: usize = 128 * ROWS_PER_TASK;

/// Writes rows with a fixed header to `W`.
pub struct SpreadsheetWriter<W: Write> {
    output: W,
    columns: Vec<&'static str>,
}

impl<W: Write> SpreadsheetWriter<W> {
    /// Writes the comma-separated `columns`. Excel needs the byte-order mark to read the file as UTF-8.
    pub fn new(mut output: W, columns: &'static str, has_byte_order_mark: bool) -> io::Result<Self> {
        writeln!(output, "{}{columns}", if has_byte_order_mark { "\u{feff}" } else { "" })?;
        Ok(Self { output, columns: columns.split(',').collect() })
    }

    /// Writes the fields of `rows` that the header names, and flushes the output. An absent field is an empty cell.
    pub fn write_rows(&mut self, rows: &[impl Serialize + Sync]) -> io::Result<()> {
        for rows in rows.chunks(ROWS_PER_WRITE) {
            let texts: Vec<_> = rows.par_chunks(ROWS_PER_TASK).map(|rows| format_rows(rows, &self.columns)).collect();
            texts.into_iter().try_for_each(|text| self.output.write_all(&text?))?;
        }
        self.output.flush()
    }
}

fn format_rows(rows: &[impl Serialize], columns: &[&str]) -> io::Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    let mut json = Vec::new();
    for row in rows {
        json.clear();
        serde_json::to_writer(&mut json, row)?;
        let fields: FxHashMap<&str, &RawValue> = serde_json::from_slice(&json)?;
        for column in columns {
            match fields.get(column).map(|value| value.get()) {
                None | Some("null") => writer.write_field("")?,
                Some(text) if text.starts_with('"') => {
                    writer.write_field(escape_formula(serde_json::from_str(text)?))?
                }
                Some(number) => writer.write_field(number)?,
            }
        }
        writer.write_record(None::<&str>)?;
    }
    writer.into_inner().map_err(|error| error.into_error())
}

/// Puts an apostrophe before text that a spreadsheet would evaluate. A spreadsheet in another locale splits cells at
/// semicolons or tabs, so the text after those is escaped too.
fn escape_formula(text: String) -> String {
    let is_formula = |part: &str| part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']);
    let parts = text.split_inclusive([';', '\t', '\r', '\n']);
    if !parts.clone().any(is_formula) {
        return text;
    }
    parts.flat_map(|part| [if is_formula(part) { "'" } else { "" }, part]).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn text_is_escaped_and_negative_numbers_are_not() {
        let mut output = Vec::new();
        let mut writer = SpreadsheetWriter::new(&mut output, "lot,change,note", false).unwrap();
        writer.write_rows(&[json!({"lot": "=1+1", "change": -5})]).unwrap();
        writer.write_rows(&[json!({"lot": " -A1", "change": 2, "note": "a;@SUM(A1)"})]).unwrap();
        assert_eq!(String::from_utf8(output).unwrap(), "lot,change,note\n'=1+1,-5,\n' -A1,2,a;'@SUM(A1)\n");
    }
}
