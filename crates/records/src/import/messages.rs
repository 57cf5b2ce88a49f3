//! What an import reports about a file and its rows.

use std::{collections::BTreeSet, fmt};

/// The largest file, and the largest uncompressed content of an .xlsx file.
pub const MAX_FILE_BYTES: usize = 256 << 20;
/// The header must be among this many non-empty rows.
pub(crate) const MAX_HEADER_ROW: usize = 25;

/// The most rows or entries that a question lists.
const MAX_LIST_LENGTH: usize = 20;

/// A message about one row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LineMessage {
    /// The 1-based number of the line on which the row starts.
    pub line: u64,
    /// The cause.
    pub message: String,
}

/// The messages about a file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Messages {
    /// One for each invalid row. Nothing may be imported unless this is empty.
    pub errors: Vec<LineMessage>,
    /// One for each column, row or cell that was ignored.
    pub notices: Vec<LineMessage>,
    /// The line and the index of each cell that is not read although its column is.
    pub(crate) unread_cells: BTreeSet<(u64, usize)>,
    /// The lines of the rows that are read as entries, but may be subtotals.
    pub(crate) possible_total_lines: BTreeSet<u64>,
}

/// A file cannot be read as a table.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    /// The file exceeds [`MAX_FILE_BYTES`].
    #[error("the file's content is larger than {MAX_FILE_BYTES} bytes; split it")]
    TooLarge,
    /// The bytes are not text in the named encoding.
    #[error(
        "the file is not {0} text; save it as .xlsx or \"CSV UTF-8\", or pass --encoding, such as --encoding windows-1252"
    )]
    InvalidEncoding(&'static str),
    /// The file is a ZIP archive but no workbook.
    #[error("the file is not a valid .xlsx workbook: {0}; save an .ods or any other spreadsheet as .xlsx or CSV")]
    InvalidWorkbook(String),
    /// No row names the required columns.
    #[error(
        "no header in the first {MAX_HEADER_ROW} rows: expected the columns item and quantity (entries), item and counted \
         (counts), household and one column per item (a tally sheet), or household and size (a register); \
         --column NAME=FIELD maps other names, and of a workbook only the first sheet is read"
    )]
    MissingHeader,
    /// The header is ambiguous.
    #[error("{0}")]
    InvalidHeader(LineMessage),
    /// A quoted cell extends to the end of the file.
    #[error("line {line}: a cell starts with a quotation mark that is never closed")]
    UnterminatedQuote {
        /// The line on which the cell's row starts.
        line: u64,
    },
}

impl Messages {
    pub(crate) fn add_error(&mut self, line: u64, message: impl Into<String>) {
        self.errors.push(LineMessage { line, message: message.into() });
    }

    pub(crate) fn add_notice(&mut self, line: u64, message: impl Into<String>) {
        self.notices.push(LineMessage { line, message: message.into() });
    }

    /// Returns the value of `result`, or records its error for `line`.
    pub(crate) fn record_result<T>(&mut self, line: u64, result: Result<T, String>) -> Option<T> {
        result.map_err(|message| self.add_error(line, message)).ok()
    }

    pub(crate) fn sort_by_line(&mut self) {
        for messages in [&mut self.errors, &mut self.notices] {
            messages.sort_by_key(|message| message.line);
            messages.dedup();
        }
    }
}

impl ImportError {
    pub(crate) fn at_header(line: u64, message: String) -> Self {
        Self::InvalidHeader(LineMessage { line, message })
    }
}

impl fmt::Display for LineMessage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "line {}: {}", self.line, self.message)
    }
}

/// Returns each of the first `descriptions` on a line of its own, and the number of the others.
pub fn format_list(descriptions: impl ExactSizeIterator<Item = String>) -> String {
    let omitted_count = descriptions.len().saturating_sub(MAX_LIST_LENGTH);
    let summary = (omitted_count > 0).then(|| format!("and {omitted_count} more; --plan lists all rows"));
    descriptions.take(MAX_LIST_LENGTH).chain(summary).map(|text| format!("\n  - {text}")).collect()
}
