//! Reads entries, counts and household registers from CSV files.

mod columns;
mod date;
mod entries;
mod number;
mod register;
mod table;

use std::fmt;

use encoding_rs::Encoding;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Catalog, EntryKind, Registration};

use self::{
    columns::Column,
    table::{MAX_HEADER_ROW, Table},
};
pub use self::{
    date::DateOrder,
    entries::{ImportedEntry, parse_kind},
    number::DecimalMark,
};

/// The largest file that [`parse_file`] accepts.
pub const MAX_FILE_BYTES: usize = 256 << 20;

/// What the file does not say about itself.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The encoding of a file without a byte-order mark. The default is UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Resolves numbers such as `1,250`.
    pub decimal_mark: Option<DecimalMark>,
    /// Resolves dates such as `01/02/2027`.
    pub date_order: Option<DateOrder>,
    /// The kind of rows that name none.
    pub kind: Option<EntryKind>,
    /// Prepended to each id, or to the entry's number in a file without ids.
    pub id_prefix: Option<String>,
    /// Enables the checks of codes and units, and the conversion of quantities to base units.
    pub catalog: Option<Catalog>,
    /// The depot that will submit the entries. A row that names another depot is an error.
    pub depot: Option<NodeIndex>,
}

/// The result of reading a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ParsedFile {
    /// The valid rows.
    pub content: Content,
    /// One message for each invalid row, in line order.
    pub errors: Vec<LineMessage>,
    /// One message for each row that was skipped on purpose, in line order.
    pub notices: Vec<LineMessage>,
}

/// The valid rows of a file, in file order.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(untagged)]
pub enum Content {
    /// Entries or counts.
    Entries(Vec<ImportedEntry>),
    /// A household register.
    Register(Vec<Registration>),
}

/// A message about one row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LineMessage {
    /// The 1-based number of the line on which the row starts.
    pub line: u64,
    /// The cause.
    pub message: String,
}

/// A file cannot be read as a table.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    /// The file exceeds [`MAX_FILE_BYTES`].
    #[error("the file is larger than {MAX_FILE_BYTES} bytes; split it")]
    TooLarge,
    /// The bytes are not text in the named encoding.
    #[error("the file is not {0} text; save it as \"CSV UTF-8\" or pass --encoding, such as --encoding windows-1252")]
    InvalidEncoding(&'static str),
    /// No row names the required columns.
    #[error(
        "no header in the first {MAX_HEADER_ROW} rows: expected the columns item and quantity (entries), \
         item and counted (counts), or household and size (a register)"
    )]
    MissingHeader,
    /// Two header cells name the same column.
    #[error("line {line}: columns {:?} and {:?} have the same meaning; remove or rename one", names[0], names[1])]
    DuplicateColumn {
        /// The header's line number.
        line: u64,
        /// The two cells.
        names: [String; 2],
    },
    /// A quoted cell extends to the end of the file.
    #[error("line {line}: a cell starts with a quotation mark that is never closed")]
    UnterminatedQuote {
        /// The line on which the cell's row starts.
        line: u64,
    },
}

impl LineMessage {
    fn new(line: u64, message: impl Into<String>) -> Self {
        Self { line, message: message.into() }
    }
}

impl fmt::Display for LineMessage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "line {}: {}", self.line, self.message)
    }
}

/// Parses every row of the CSV file in `bytes`. The header decides whether it holds entries or a register.
pub fn parse_file(bytes: &[u8], options: &ImportOptions) -> Result<ParsedFile, ImportError> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(ImportError::TooLarge);
    }
    let (text, encoding, has_errors) = options.encoding.unwrap_or(encoding_rs::UTF_8).decode(bytes);
    if has_errors {
        return Err(ImportError::InvalidEncoding(encoding.name()));
    }
    let table = Table::parse(&text)?;
    let mut errors = Vec::new();
    let mut notices =
        Vec::from_iter(table.totals_lines.iter().map(|&line| LineMessage::new(line, "skipped: a totals row")));
    let content = if table.header.contains(Column::Size) && !table.header.contains(Column::Item) {
        Content::Register(register::parse_register(&table, options, &mut errors))
    } else {
        Content::Entries(entries::parse_entries(&table, options, &mut errors, &mut notices))
    };
    errors.sort_by_key(|error| error.line);
    notices.sort_by_key(|notice| notice.line);
    Ok(ParsedFile { content, errors, notices })
}
