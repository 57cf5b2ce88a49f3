//! The options that describe a spreadsheet, and reading it.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use encoding_rs::Encoding;
use slotledger_ledger::{Catalog, Registration};
use slotledger_records::import::{
    Answers, Column, Content, DateOrder, DecimalMark, GroupedCards, ImportOptions, MAX_FILE_BYTES, Messages,
    ParsedFile, check_unread_parts, parse_file,
};

use crate::output::print_diagnostic;
use crate::questions::ask_question;

/// Flatten this into the arguments of each command that reads a spreadsheet.
#[derive(clap::Args)]
#[command(next_help_heading = "File format")]
pub struct FormatArguments {
    /// Read the column NAME as FIELD, as in --column "Charge=lot"
    #[arg(long = "column", value_name = "NAME=FIELD", value_parser = parse_column)]
    columns: Vec<(String, Column)>,
    /// Do not read this column, whatever it holds; a node remembers that for files with these columns
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored_columns: Vec<String>,
    /// No column that is not read changes or cancels a row; a node remembers that for these columns and values
    #[arg(long)]
    ignore_other_columns: bool,
    /// No title, footer or total changes or cancels a row, or is an entry; a node remembers that for this text
    #[arg(long)]
    ignore_text: bool,
    /// Each row without the label of a total is an entry, even if it follows a total or equals a sum
    #[arg(long = "sections")]
    has_sections: bool,
    /// How to read a number such as 1,250
    #[arg(long)]
    decimal_mark: Option<DecimalMark>,
    /// How to read a card such as 412 007 310
    #[arg(long)]
    grouped_cards: Option<GroupedCards>,
    /// How to read a date such as 01/02/2027
    #[arg(long)]
    date_order: Option<DateOrder>,
    /// The encoding of a CSV file without a byte-order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
}

fn parse_column(text: &str) -> Result<(String, Column), String> {
    let parts = text.rsplit_once('=');
    parts.and_then(|(name, field)| Some((name.to_owned(), Column::from_str(field.trim(), true).ok()?))).ok_or_else(
        || {
            let fields: Vec<_> = Column::value_variants().iter().map(Column::to_string).collect();
            format!("expected NAME=FIELD, where FIELD is one of {}", fields.join(", "))
        },
    )
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label(label.as_bytes()).ok_or("expected a WHATWG encoding label, such as windows-1252")
}

impl FormatArguments {
    /// Reads the household register at `path`. `catalog` has the names of the depots.
    pub fn read_register(&self, path: &Path, catalog: &Catalog) -> anyhow::Result<Vec<Registration>> {
        let options = ImportOptions { catalog: Some(catalog.clone()), is_register: true, ..Default::default() };
        let ParsedFile { content, unread_parts, messages, .. } = self.open_file(path, options)?.parse_rows()?;
        check_messages(path, &messages)?;
        if let Err(question) = check_unread_parts(&unread_parts, &[], &self.complete_answers(Answers::default())) {
            // Each answer but the one to ignore them is an error.
            ask_question(&question)?;
        }
        match content {
            Content::Register(households) if !households.is_empty() => Ok(households),
            _ => bail!("{} has no households; a register has the columns household and size", path.display()),
        }
    }

    /// Adds the user's answers about unread parts and sums to `other_answers`.
    pub(super) fn complete_answers(&self, other_answers: Answers) -> Answers {
        let Self { ignore_other_columns, ignore_text, has_sections, .. } = *self;
        Answers { ignore_other_columns, ignore_text, has_sections, ..other_answers }
    }

    /// Reads the file at `path`, and completes `other_options` with the user's.
    pub(super) fn open_file<'a>(
        &self,
        path: &'a Path,
        other_options: ImportOptions,
    ) -> anyhow::Result<Spreadsheet<'a>> {
        let columns = self.columns.iter().map(|(name, column)| (name.clone(), Some(*column)));
        let options = ImportOptions {
            encoding: self.encoding,
            has_sections: self.has_sections,
            decimal_mark: self.decimal_mark,
            grouped_cards: self.grouped_cards,
            date_order: self.date_order,
            column_overrides: columns.chain(self.ignored_columns.iter().map(|name| (name.clone(), None))).collect(),
            ..other_options
        };
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|input| input.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes))
            .with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Spreadsheet { path, bytes, options })
    }
}

pub(super) struct Spreadsheet<'a> {
    path: &'a Path,
    bytes: Vec<u8>,
    pub options: ImportOptions,
}

impl Spreadsheet<'_> {
    pub fn parse_rows(&self) -> anyhow::Result<ParsedFile> {
        parse_file(&self.bytes, &self.options).with_context(|| format!("cannot import {}", self.path.display()))
    }
}

/// Prints `messages`, and fails if one is an error.
pub(super) fn check_messages(path: &Path, Messages { errors, notices, .. }: &Messages) -> anyhow::Result<()> {
    notices.iter().chain(errors).for_each(|message| print_diagnostic(message.to_string()));
    ensure!(errors.is_empty(), "{} has invalid rows ({}); nothing was imported", path.display(), errors.len());
    Ok(())
}
