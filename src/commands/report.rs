//! `slotledger report`.

use std::fs::File;
use std::io::{self, BufReader, StdoutLock};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Serialize;
use slotledger_records::archive::Archive;
use slotledger_records::report::{Month, MonthlyRow, StockCardRow, build_monthly_report, build_stock_card};
use slotledger_records::spreadsheet::SpreadsheetWriter;

use super::verify::open_file;
use crate::output::{print_diagnostic, print_json};

/// Print a report from an archive as CSV, without a node
///
/// Run `verify` first on an archive that you did not export yourself.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    report: Report,
}

#[derive(clap::Subcommand)]
enum Report {
    /// Opening stock, movements and closing stock of one month, by item and depot
    Monthly {
        #[command(flatten)]
        table: TableArguments,
        /// The month, as YYYY-MM
        #[arg(long)]
        month: Month,
        /// Show only this depot
        #[arg(long)]
        depot: Option<u16>,
    },
    /// Every movement of one item at one depot, with the running balance
    StockCard {
        #[command(flatten)]
        table: TableArguments,
        /// The depot's index
        #[arg(long)]
        depot: u16,
        /// The item's code
        #[arg(long)]
        item: String,
        /// Show only this month, as YYYY-MM
        #[arg(long)]
        month: Option<Month>,
    },
}

/// The source and the format of a table.
#[derive(clap::Args)]
pub(super) struct TableArguments {
    /// The output of `export archive`
    #[arg(value_name = "ARCHIVE")]
    pub archive_path: PathBuf,
    /// Start the CSV with a byte-order mark, which Excel needs for codes outside ASCII
    #[arg(long, conflicts_with = "json")]
    bom: bool,
    /// Print JSON instead of CSV
    #[arg(long)]
    pub json: bool,
}

impl TableArguments {
    pub fn create_writer(
        &self,
        columns: &'static [&'static str],
    ) -> io::Result<SpreadsheetWriter<StdoutLock<'static>>> {
        SpreadsheetWriter::new(io::stdout().lock(), columns, self.bom)
    }

    fn print_report(
        &self,
        report: &impl Serialize,
        columns: &'static [&'static str],
        rows: &[impl Serialize],
    ) -> anyhow::Result<()> {
        if self.json {
            return print_json(report);
        }
        let mut writer = self.create_writer(columns)?;
        rows.iter().try_for_each(|row| writer.write_row(row))?;
        Ok(writer.finish()?)
    }
}

pub(super) fn open_archive(path: &Path) -> anyhow::Result<Archive<BufReader<File>>> {
    Archive::open(open_file(path)?).with_context(|| format!("{} is invalid", path.display()))
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.report {
        Report::Monthly { table, month, depot } => {
            let report = build_monthly_report(&open_archive(&table.archive_path)?, month, depot)?;
            if !report.is_complete {
                print_diagnostic(format!(
                    "note: the archive ends within {month}, so the closing figures are not final"
                ));
            }
            table.print_report(&report, MonthlyRow::COLUMNS, &report.rows)
        }
        Report::StockCard { table, depot, item, month } => {
            let card = build_stock_card(&open_archive(&table.archive_path)?, month, depot, &item)?;
            table.print_report(&card, StockCardRow::COLUMNS, &card.rows)
        }
    }
}
