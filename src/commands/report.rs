//! `slotledger report`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, IsTerminal, StdoutLock, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Serialize;
use slotledger_ledger::{LotCode, Proposal};
use slotledger_records::archive::{Archive, ArchiveError};
use slotledger_records::report::{
    DistributionRow, EntryRow, ExceptionRow, ExceptionTotal, Month, MonthReport, MonthlyRow, RecallRow, StockCardRow,
    build_distribution_report, build_exception_report, build_monthly_report, build_recall_report, build_stock_card,
    for_each_entry_chunk, sum_exceptions,
};
use slotledger_records::spreadsheet::SpreadsheetWriter;

use super::verify::open_file;
use crate::output::{print_diagnostic, print_json};
use crate::progress::create_progress_bar;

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
    Monthly(MonthArguments),
    /// The households, persons and quantities served in one month, by item and depot
    Distribution(MonthArguments),
    /// One month's losses, count differences, reversals, late issues, issues away from home and officers' operations
    Exceptions {
        #[command(flatten)]
        selection: MonthArguments,
        /// Print sums by kind, reason and item
        #[arg(long)]
        summary: bool,
    },
    /// Where each unit of a lot went, and where the rest is
    Recall {
        #[command(flatten)]
        table: TableArguments,
        /// The item's code or name
        #[arg(long)]
        item: String,
        /// The lot's code
        #[arg(long)]
        lot: LotCode,
    },
    /// Every movement of one item at one depot, with the running balance
    StockCard {
        #[command(flatten)]
        table: TableArguments,
        /// The depot's index or name
        #[arg(long)]
        depot: String,
        /// The item's code or name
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

#[derive(clap::Args)]
struct MonthArguments {
    #[command(flatten)]
    table: TableArguments,
    /// The month, as YYYY-MM
    #[arg(long)]
    month: Month,
    /// Show only this depot, by index or name
    #[arg(long)]
    depot: Option<String>,
}

type ArchiveFile = Archive<BufReader<File>>;

impl MonthArguments {
    fn print_report<Row: Serialize + Sync>(
        self,
        columns: &'static str,
        build_report: impl FnOnce(&ArchiveFile, Month, Option<u16>) -> Result<MonthReport<Row>, ArchiveError>,
    ) -> anyhow::Result<()> {
        let archive = open_archive(&self.table.archive_path)?;
        let depot = self.depot.map(|text| find_depot(&archive, &text)).transpose()?;
        let report = build_report(&archive, self.month, depot)?;
        if !report.is_complete {
            print_diagnostic(format!("note: the archive ends within {}, so the figures are not final", self.month));
        }
        self.table.print_report(&report, columns, &report.rows)
    }
}

impl TableArguments {
    /// Prints the archive's entries as CSV or JSON Lines.
    pub fn print_entries(&self, month: Option<Month>, depot: Option<String>) -> anyhow::Result<()> {
        let archive = open_archive(&self.archive_path)?;
        let depot = depot.map(|text| find_depot(&archive, &text)).transpose()?;
        let mut csv_writer = (!self.json).then(|| self.create_writer(EntryRow::COLUMNS)).transpose()?;
        let mut json_output = BufWriter::new(io::stdout().lock());
        // On a terminal, the rows show the progress.
        let bar = (!io::stdout().is_terminal()).then(|| create_progress_bar("exporting", archive.get_height()));
        for_each_entry_chunk(&archive, month, depot, |rows| {
            bar.iter().zip(rows.last()).for_each(|(bar, row)| bar.set_position(row.position.height));
            match &mut csv_writer {
                Some(writer) => writer.write_rows(&rows)?,
                None => rows.iter().try_for_each(|row| writeln!(json_output, "{}", serde_json::to_string(row)?))?,
            }
            anyhow::Ok(())
        })?;
        Ok(json_output.flush()?)
    }

    fn create_writer(&self, columns: &'static str) -> io::Result<SpreadsheetWriter<StdoutLock<'static>>> {
        SpreadsheetWriter::new(io::stdout().lock(), columns, self.bom)
    }

    fn print_report(
        &self,
        report: &impl Serialize,
        columns: &'static str,
        rows: &[impl Serialize + Sync],
    ) -> anyhow::Result<()> {
        if self.json { print_json(report) } else { Ok(self.create_writer(columns)?.write_rows(rows)?) }
    }
}

fn find_depot(archive: &ArchiveFile, text: &str) -> anyhow::Result<u16> {
    archive.get_catalog().find_depot(text).with_context(|| format!("the archive has no depot {text:?}"))
}

pub(super) fn open_archive(path: &Path) -> anyhow::Result<ArchiveFile> {
    Archive::open(open_file(path)?).with_context(|| format!("{} is invalid", path.display()))
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.report {
        Report::Monthly(selection) => selection.print_report(MonthlyRow::COLUMNS, build_monthly_report),
        Report::Distribution(selection) => selection.print_report(DistributionRow::COLUMNS, build_distribution_report),
        Report::Exceptions { selection, summary: false } => selection
            .print_report(ExceptionRow::COLUMNS, |archive, month, depot| {
                build_exception_report(archive, month, depot, Proposal::describe)
            }),
        Report::Exceptions { selection, summary: true } => {
            selection.print_report(ExceptionTotal::COLUMNS, |archive, month, depot| {
                let MonthReport { is_complete, rows } =
                    build_exception_report(archive, month, depot, Proposal::describe)?;
                Ok(MonthReport { is_complete, rows: sum_exceptions(&rows, archive.get_catalog()) })
            })
        }
        Report::Recall { table, item, lot } => {
            let rows = build_recall_report(&open_archive(&table.archive_path)?, &item, &lot)?;
            table.print_report(&BTreeMap::from([("rows", &rows)]), RecallRow::COLUMNS, &rows)
        }
        Report::StockCard { table, depot, item, month } => {
            let archive = open_archive(&table.archive_path)?;
            let card = build_stock_card(&archive, month, find_depot(&archive, &depot)?, &item)?;
            if table.json {
                return print_json(&card);
            }
            let mut writer = table.create_writer(StockCardRow::COLUMNS)?;
            writer.write_rows(&[card.build_opening_row()])?;
            Ok(writer.write_rows(&card.rows)?)
        }
    }
}
