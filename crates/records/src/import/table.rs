//! Locates the header and the data rows in delimited text as spreadsheets and form servers save it.

use std::collections::HashMap;

use csv::{ReaderBuilder, StringRecord};

use super::{ImportError, columns::Column};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many non-empty rows.
pub(super) const MAX_HEADER_ROW: usize = 25;
/// A row appended to the input. The parser returns it as a row of its own unless a quoted cell is unterminated.
const SENTINEL_ROW: &str = "end of input";

/// The recognized columns of a file and its data rows.
pub(super) struct Table {
    pub header: Header,
    pub rows: Vec<Row>,
    /// The line numbers of totals rows, which are not in `rows`.
    pub totals_lines: Vec<u64>,
}

pub(super) struct Header {
    cell_indexes: HashMap<Column, usize>,
    record: StringRecord,
}

pub(super) struct Row {
    /// The 1-based number of the line on which the row starts.
    pub line: u64,
    record: StringRecord,
}

impl Table {
    pub fn parse(text: &str) -> Result<Self, ImportError> {
        let text = format!("{text}\n{SENTINEL_ROW}");
        let (delimiter, header_index) = find_header(&text).ok_or(ImportError::MissingHeader)?;
        let mut rows: Vec<Row> = read_rows(&text, delimiter).skip(header_index).collect();
        let last_row = rows.pop().expect("find_header found a row at header_index");
        if last_row.record.as_slice() != SENTINEL_ROW {
            return Err(ImportError::UnterminatedQuote { line: last_row.line });
        }
        let header = Header::new(rows.remove(0))?;
        let mut totals_lines = Vec::new();
        rows.retain(|row| {
            if row.is_totals(&header) {
                totals_lines.push(row.line);
                return false;
            }
            !row.is_hashtag_row() && !row.cells().eq(header.record.iter().map(trim_cell))
        });
        Ok(Self { header, rows, totals_lines })
    }
}

impl Header {
    fn new(row: Row) -> Result<Self, ImportError> {
        let mut cell_indexes = HashMap::new();
        for (cell_index, name) in row.cells().enumerate() {
            let Some(column) = Column::from_name(name) else { continue };
            if let Some(first_index) = cell_indexes.insert(column, cell_index) {
                let names = [row.get_cell(first_index), name].map(str::to_owned);
                return Err(ImportError::DuplicateColumn { line: row.line, names });
            }
        }
        Ok(Self { cell_indexes, record: row.record })
    }

    pub fn contains(&self, column: Column) -> bool {
        self.cell_indexes.contains_key(&column)
    }

    /// Returns the column's name as the file spells it.
    pub fn get_name(&self, column: Column) -> Option<&str> {
        self.cell_indexes.get(&column).map(|&cell_index| trim_cell(&self.record[cell_index]))
    }

    /// Returns the trimmed cell of `row` in `column`, or `None` if the column is absent or the cell is blank.
    pub fn get_cell<'a>(&self, row: &'a Row, column: Column) -> Option<&'a str> {
        Some(row.get_cell(*self.cell_indexes.get(&column)?)).filter(|cell| !cell.is_empty())
    }

    /// Parses the cell of `row` in `column`. An error names the column and the value.
    pub fn parse_cell<T>(
        &self,
        row: &Row,
        column: Column,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<Option<T>, String> {
        let parse_value = |cell| parse(cell).map_err(|cause| format!("{column} {cell:?}: {cause}"));
        self.get_cell(row, column).map(parse_value).transpose()
    }

    /// Fails if `row` has values beyond the header, which means that an unquoted delimiter has shifted its cells.
    pub fn check_width(&self, row: &Row) -> Result<(), String> {
        if row.cells().skip(self.record.len()).all(str::is_empty) {
            return Ok(());
        }
        let (cell_count, column_count) = (row.record.len(), self.record.len());
        Err(format!(
            "the row has {cell_count} cells and the header {column_count}; quote cells that contain the delimiter"
        ))
    }
}

impl Row {
    fn cells(&self) -> impl Iterator<Item = &str> {
        self.record.iter().map(trim_cell)
    }

    fn get_cell(&self, cell_index: usize) -> &str {
        self.record.get(cell_index).map_or("", trim_cell)
    }

    /// Returns whether this is an HXL row, such as `#item,#quantity+issued`, or a comment.
    fn is_hashtag_row(&self) -> bool {
        let is_hashtag = |cell: &str| cell.strip_prefix('#').is_some_and(|tag| !tag.ends_with(['!', '?']));
        self.cells().all(|cell| cell.is_empty() || is_hashtag(cell))
    }

    fn is_totals(&self, header: &Header) -> bool {
        let is_label = |cell: &str| {
            let label = cell.trim_end_matches(':');
            ["total", "totals", "subtotal", "grand total"].iter().any(|name| label.eq_ignore_ascii_case(name))
        };
        self.cells().find(|cell| !cell.is_empty()).is_some_and(is_label)
            && header.get_cell(self, Column::Item).is_none_or(is_label)
    }
}

/// Removes padding, and the quotes that the parser keeps when padding precedes them.
fn trim_cell(cell: &str) -> &str {
    let trimmed = cell.trim();
    let unquoted = trimmed.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    unquoted.filter(|_| cell.starts_with(char::is_whitespace)).map_or(trimmed, str::trim)
}

/// Returns the delimiter and the index of the leading row that names the most columns.
fn find_header(text: &str) -> Option<(u8, usize)> {
    let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
        read_rows(text, delimiter).take(MAX_HEADER_ROW).enumerate().filter_map(move |(row_index, row)| {
            let columns: Vec<_> = row.cells().filter_map(Column::from_name).collect();
            let is_header = Column::is_header(&columns) && !row.is_hashtag_row();
            is_header.then_some((std::cmp::Reverse(columns.len()), row_index, delimiter))
        })
    });
    candidates.min().map(|(_, row_index, delimiter)| (delimiter, row_index))
}

/// Iterates over the rows that have a non-blank cell.
fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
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
        Row { line, record }
    });
    rows.filter(|row| row.cells().any(|cell| !cell.is_empty()))
}
