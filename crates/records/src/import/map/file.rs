//! The steps from a file's bytes to its content.

use slotledger_ledger::Registration;

use super::{
    entries::parse_entries,
    header::Layout,
    identity::{FileIdentity, ImportedEntry},
    options::ImportOptions,
    register::parse_register,
    table::Table,
    unread::{UnreadPart, list_unread_parts},
};
use crate::import::messages::{ImportError, Messages};

/// The result of reading a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ParsedFile {
    /// The valid rows.
    pub content: Content,
    /// What relates the file to earlier ones.
    pub identity: FileIdentity,
    /// The columns and the text that are not read, and may change the meaning of the rows.
    pub unread_parts: Vec<UnreadPart>,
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
    let (content, identity) = match table.header.layout {
        Layout::Register => (Content::Register(parse_register(&table, &mut messages)), FileIdentity::default()),
        Layout::Entries | Layout::Tally => {
            let (entries, identity) = parse_entries(&table, &mut messages);
            let possible_total_lines = std::mem::take(&mut messages.possible_total_lines);
            (Content::Entries(entries), FileIdentity { possible_total_lines, ..identity })
        }
    };
    let entries = if let Content::Entries(entries) = &content { &entries[..] } else { &[] };
    let unread_parts = list_unread_parts(&table, entries, &mut messages);
    messages.sort_by_line();
    Ok(ParsedFile { content, identity, unread_parts, messages })
}
