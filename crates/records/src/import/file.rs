//! The steps from a file's bytes to its content.

use slotledger_ledger::Registration;

use super::{
    entries::parse_entries,
    header::Layout,
    identity::{FileIdentity, ImportedEntry},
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
    /// What relates the file to earlier ones.
    pub identity: FileIdentity,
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
    let (content, identity) = match table.header.layout {
        Layout::Register => (Content::Register(parse_register(&table, &mut messages)), FileIdentity::default()),
        Layout::Entries | Layout::Tally => {
            let (entries, identity) = parse_entries(&table, &mut messages);
            (Content::Entries(entries), identity)
        }
    };
    messages.sort_by_line();
    Ok(ParsedFile { content, identity, messages })
}
