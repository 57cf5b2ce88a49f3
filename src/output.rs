//! Writing to standard output and standard error. Unlike `println!`, these functions never panic.

use std::io::{self, Write};
use std::path::Path;

use anyhow::Context;
use comfy_table::{Table, presets};
use serde::Serialize;
use slotledger_ceremony::files::restrict_to_owner;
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

/// If standard output is a file, lets only its owner read it. Call it before printing cards.
pub fn restrict_output_file() -> anyhow::Result<()> {
    let path = Path::new("/dev/stdout");
    if path.is_file() {
        restrict_to_owner(path).context("cannot change the mode of the output file")?;
    }
    Ok(())
}

/// Prints the `stale_reason` of a reply, if it has one, to standard error.
pub fn print_stale_note(stale_reason: Option<&str>) {
    stale_reason.iter().for_each(|reason| print_diagnostic(format!("note: this may be out of date: {reason}")));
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
