//! The steps from a file's bytes to its content.

use slotledger_ledger::Registration;

use super::{
    entries::{parse_cancelled_entries, parse_entries},
    header::Layout,
    identity::ImportedEntry,
    ignored::report_ignored_parts,
    messages::{ImportError, Messages},
    options::ImportOptions,
    register::parse_register,
    table::Table,
};

/// The result of reading a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ParsedFile {
    /// The valid rows.
    pub content: Content,
    /// The rows of entries whose status is void.
    pub cancelled_entries: Vec<ImportedEntry>,
    /// The errors and notices, each in line order.
    pub messages: Messages,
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

/// Parses every row of the CSV or .xlsx file in `bytes`. The header decides whether it holds entries or a register.
pub fn parse_file(bytes: &[u8], options: &ImportOptions) -> Result<ParsedFile, ImportError> {
    let mut messages = Messages::default();
    let table = Table::read(bytes, options, &mut messages)?;
    report_ignored_parts(&table, &mut messages);
    let content = match table.header.layout {
        Layout::Register => Content::Register(parse_register(&table, &mut messages)),
        Layout::Entries | Layout::Tally => Content::Entries(parse_entries(&table, &mut messages)),
    };
    messages.sort_by_line();
    let cancelled_entries =
        if table.header.layout == Layout::Register { Vec::new() } else { parse_cancelled_entries(&table) };
    Ok(ParsedFile { content, cancelled_entries, messages })
}
