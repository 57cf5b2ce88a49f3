//! CSV output in which text never becomes a formula.

use std::{
    borrow::Cow,
    fmt,
    io::{self, Write},
};

use chrono::Month;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserializer, Serialize, de};
use serde_json::value::RawValue;

/// The rows that one thread formats at a time.
const ROWS_PER_TASK: usize = 512;
/// The rows whose text is in memory at once.
const ROWS_PER_WRITE: usize = 128 * ROWS_PER_TASK;
const CELL_SEPARATORS: [char; 4] = [';', '\t', '\r', '\n'];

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
    let (mut json, indexes) = (Vec::new(), FxHashMap::from_iter(columns.iter().copied().zip(0..)));
    for row in rows {
        json.clear();
        serde_json::to_writer(&mut json, row)?;
        let json = str::from_utf8(&json).map_err(io::Error::other)?;
        for cell in serde_json::Deserializer::from_str(json).deserialize_map(CellVisitor(&indexes))? {
            let Some(text) = cell.strip_prefix('"').and_then(|text| text.strip_suffix('"')) else {
                writer.write_field(if cell == "null" { "" } else { cell })?;
                continue;
            };
            let text = if text.contains('\\') { Cow::Owned(serde_json::from_str(cell)?) } else { text.into() };
            writer.write_field(&*escape_formula(text))?;
        }
        writer.write_record(None::<&str>)?;
    }
    writer.into_inner().map_err(|error| error.into_error())
}

/// Arranges the JSON text of an object's fields by the index of their column.
struct CellVisitor<'a>(&'a FxHashMap<&'a str, usize>);

impl<'de> de::Visitor<'de> for CellVisitor<'_> {
    type Value = Vec<&'de str>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let mut cells = vec![""; self.0.len()];
        while let Some((name, value)) = fields.next_entry::<&str, &RawValue>()? {
            if let Some(&index) = self.0.get(name) {
                cells[index] = value.get();
            }
        }
        Ok(cells)
    }
}

/// Puts an apostrophe before a code that a spreadsheet would save as a number, a date or a truth value. An import removes it.
pub fn protect_code(code: &str) -> String {
    let first_word = code.split(|character: char| !character.is_alphabetic()).next().unwrap_or_default();
    let is_value = first_word.is_empty()
        || first_word.parse::<Month>().is_ok()
        || ["sept", "true", "false"].iter().any(|word| word.eq_ignore_ascii_case(first_word));
    format!("{}{code}", if is_value { "'" } else { "" })
}

/// Puts an apostrophe before text that a spreadsheet would evaluate. A spreadsheet in another locale splits cells at
/// semicolons or tabs, so the text after those is escaped too.
fn escape_formula(text: Cow<str>) -> Cow<str> {
    let parts = text.split_inclusive(CELL_SEPARATORS);
    if !parts.clone().any(is_formula) {
        return text;
    }
    parts.flat_map(|part| [if is_formula(part) { "'" } else { "" }, part]).collect()
}

/// Removes the apostrophes that [`escape_formula`] has added to `text`.
pub(crate) fn unescape_formula(text: &str) -> String {
    let parts = text.split_inclusive(CELL_SEPARATORS);
    parts.map(|part| part.strip_prefix('\'').filter(|rest| is_formula(rest)).unwrap_or(part)).collect()
}

fn is_formula(text: &str) -> bool {
    text.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@'])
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
        writer.write_rows(&[json!({"lot": " -A1", "change": 2, "note": "a;@SUM(A1)\t=B1"})]).unwrap();
        assert_eq!(String::from_utf8(output).unwrap(), "lot,change,note\n'=1+1,-5,\n' -A1,2,a;'@SUM(A1)\t'=B1\n");
    }
}
