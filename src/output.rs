//! Writing to standard output and standard error. Unlike `println!`, these functions never panic.

use std::io::{self, Write};

use anyhow::Context;
use comfy_table::{Table, presets};
use serde::Serialize;
use slotledger_ledger::Catalog;

/// Prints `text` and a newline to standard error. A failure is ignored, since there is nowhere to report it.
pub fn print_diagnostic(text: impl std::fmt::Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Prints `text` and a newline. If the reader has closed the pipe, the command continues, so that its exit code still
/// tells its result.
pub fn print_line(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Prints `value` as indented JSON.
pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}

/// Prints `rows` in aligned columns.
pub fn print_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> anyhow::Result<()> {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    print_line(table.trim_fmt())
}

/// Formats `quantity`, in base units of the item with `code`, in that item's display unit.
pub fn format_quantity(catalog: &Catalog, code: &str, quantity: impl Into<i128>) -> String {
    let (item, quantity) = (catalog.find_item(code).and_then(|index| catalog.get_item(index)), quantity.into());
    item.map_or(quantity.to_string(), |item| item.format_quantity(quantity))
}
