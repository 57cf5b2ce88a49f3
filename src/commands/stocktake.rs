//! `slotledger stocktake`.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use serde_json::{Value, json};
use slotledger_client::{Client, ClientError, EntryStatus};
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{Stocktake, StocktakeRow};
use slotledger_ledger::{Catalog, EntryKind, EntryRequest, Item, LineRequest, WaybillView};
use slotledger_records::spreadsheet::{SpreadsheetWriter, protect_code};

use crate::answer_arguments::AnswerArguments;
use crate::bulk_submission::TimeoutArguments;
use crate::connection::ConnectionArguments;
use crate::output::{format_quantity, print_diagnostic, print_json};
use crate::questions::answer_questions;

const COLUMNS: &str = "kind,item,lot,expires_on,quantity,after_sequence,date,unit,depot";

/// Count this depot's stock
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Open(OpenArguments),
}

/// Print the sheet for a count that starts now, and list the open waybills to this depot
///
/// Write into the column `quantity`, in the row's `unit`, what was in the store when you opened the sheet, and pass the file to `import`.
#[derive(clap::Args)]
#[command(args_override_self = true)]
struct OpenArguments {
    /// First confirm that all remaining goods of this waybill have arrived; repeat it for each such waybill
    #[arg(long = "confirm", value_name = "SENDER/WAYBILL", value_parser = parse_waybill)]
    arrivals: Vec<(String, u64)>,
    /// Write the sheet to this new file instead of standard output
    #[arg(long, value_name = "FILE", conflicts_with = "json")]
    output: Option<PathBuf>,
    /// Accept the stored data of a node that has not caught up or is cut off
    #[arg(long)]
    allow_stale: bool,
    /// Print the node's reply as JSON, with the book quantities
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    answers: AnswerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(Arguments { command: Command::Open(arguments) }: Arguments) -> anyhow::Result<()> {
    let describe_output = || format!("cannot create {}", arguments.output.clone().unwrap_or_default().display());
    let is_existing = arguments.output.as_ref().is_some_and(|path| path.exists());
    ensure!(!is_existing, "{}: it exists, and may hold counted quantities", describe_output());
    let client = arguments.connection.connect()?.with_stale_reads(arguments.allow_stale);
    let catalog = client.with_stale_reads(true).get_catalog()?;
    if !arguments.arrivals.is_empty() {
        let waybills = client.get_stocktake()?.content.waybills;
        let mut answers = Some(&arguments.answers);
        for waybill in select_waybills(&waybills, &arguments.arrivals, &catalog)? {
            confirm_waybill(&client, waybill, &arguments.timeout, &mut answers)?;
        }
    }
    let reply = client.get_stocktake()?;
    if arguments.json {
        return print_json(&reply);
    }
    reply
        .stale_reason
        .iter()
        .for_each(|reason| print_diagnostic(format!("warning: the sheet may be out of date: {reason}")));
    let sheet = reply.content;
    let rows = list_sheet_rows(&sheet, client.get_session()?.depot, &catalog);
    match &arguments.output {
        Some(path) => write_sheet(&rows, File::create_new(path).with_context(describe_output)?, true),
        None => write_sheet(&rows, io::stdout(), false),
    }
    .context("cannot write the sheet")?;
    if !sheet.waybills.is_empty() {
        print_diagnostic(format!(
            "note: these waybills are open. If the goods of one are in the store, open the sheet again with its option:{}",
            describe_waybills(&sheet.waybills, &catalog)
        ));
    }
    Ok(())
}

fn parse_waybill(text: &str) -> anyhow::Result<(String, u64)> {
    let (sender, number) =
        text.rsplit_once('/').context("expected the sender's index or name, a slash and a number")?;
    Ok((sender.to_owned(), number.parse()?))
}

/// Returns each of `waybills` that `arrivals` names, once.
fn select_waybills<'a>(
    waybills: &'a [WaybillView],
    arrivals: &[(String, u64)],
    catalog: &Catalog,
) -> anyhow::Result<Vec<&'a WaybillView>> {
    let is_match = |waybill: &WaybillView, (sender, number): &(String, u64)| {
        catalog.find_depot(sender) == Some(waybill.sender) && *number == waybill.waybill
    };
    if let Some((sender, number)) = arrivals.iter().find(|it| !waybills.iter().any(|waybill| is_match(waybill, it))) {
        let list = if waybills.is_empty() { " none".into() } else { describe_waybills(waybills, catalog) };
        bail!("waybill {sender}/{number} is not open at this depot, or is confirmed already; the open ones are:{list}");
    }
    Ok(waybills.iter().filter(|waybill| arrivals.iter().any(|arrival| is_match(waybill, arrival))).collect())
}

fn describe_waybills(waybills: &[WaybillView], catalog: &Catalog) -> String {
    let describe_waybill = |WaybillView { sender, waybill, sender_name, sent_on, lines, .. }: &WaybillView| {
        let goods = lines.iter().filter(|line| line.remaining_quantity > 0).map(|line| {
            format!("{} {}", format_quantity(catalog, &line.item, line.remaining_quantity), line.item_name)
        });
        format!(
            "\n  --confirm {sender}/{waybill}: {} from {sender_name}, sent on {sent_on}",
            Vec::from_iter(goods).join(", ")
        )
    };
    waybills.iter().map(describe_waybill).collect()
}

/// Takes `answers` if the node asks about this waybill. They say nothing about a later one.
fn confirm_waybill(
    client: &Client,
    waybill: &WaybillView,
    timeout: &TimeoutArguments,
    answers: &mut Option<&AnswerArguments>,
) -> anyhow::Result<()> {
    let lines = waybill.lines.iter().filter(|line| line.remaining_quantity > 0).map(|line| LineRequest {
        item: line.item.clone(),
        quantity: line.remaining_quantity.into(),
        lot: None,
    });
    let request = EntryRequest {
        counterparty: Some(waybill.sender),
        waybill: Some(waybill.waybill),
        lines: Some(lines.collect()),
        ..EntryRequest::new(EntryKind::Confirm)
    };
    let name = format!("waybill {}/{}", waybill.sender, waybill.waybill);
    let id = client.create_id(&hex::encode(rand::random::<[u8; 8]>()))?;
    client.record_generated_id(&id)?;
    let mut body = serde_json::from_value(json!(request))?;
    let reply = match client.commit_entry(&id, &body, timeout.compute_deadline()) {
        Err(ClientError::Question(_)) => {
            body = answers.take().map_or(Ok(body), |answers| answers.create_body(&request))?;
            answer_questions(&mut body, |body| client.commit_entry(&id, body, timeout.compute_deadline()))
                .with_context(|| format!("{name} is not confirmed; omit the --confirm of any waybill that is"))?
        }
        reply => reply,
    };
    let reply = reply.with_context(|| format!("the confirmation of {name} did not commit"))?;
    ensure!(reply.status == EntryStatus::Committed, "the confirmation of {name}, entry {id:?}, has not committed");
    ensure!(
        reply.is_applied(),
        "the confirmation of {name} was rejected: {}",
        reply.verdict.reason.unwrap_or_default()
    );
    print_diagnostic(format!("confirmed {name}"));
    Ok(())
}

/// Returns one row for each count. A lot has one, even if its parcels have several expiry dates.
fn list_sheet_rows(sheet: &Stocktake, depot: NodeIndex, catalog: &Catalog) -> Vec<Value> {
    let depot_name = catalog.get_depot_name(depot);
    let mut rows = Vec::from_iter(&sheet.rows);
    rows.chunk_by_mut(|left, right| left.item == right.item).for_each(|rows| rows.sort_by_key(|row| &row.lot));
    let create_row = |parcels: &[&StocktakeRow]| {
        let row = parcels[0];
        let item = catalog.find_item(&row.item).and_then(|index| catalog.get_item(index));
        json!({
            "kind": EntryKind::Count, "item": protect_code(&row.item),
            "lot": row.lot.as_ref().map(|lot| protect_code(lot.as_str())),
            "expires_on": row.expires_on.filter(|_| parcels.len() == 1), "after_sequence": sheet.after_sequence,
            "date": sheet.date, "unit": item.map_or(&*row.unit, Item::get_display_unit), "depot": protect_code(&depot_name),
        })
    };
    rows.chunk_by(|left, right| (&left.item, &left.lot) == (&right.item, &right.lot)).map(create_row).collect()
}

fn write_sheet(rows: &[Value], output: impl Write, has_byte_order_mark: bool) -> io::Result<()> {
    SpreadsheetWriter::new(output, COLUMNS, has_byte_order_mark)?.write_rows(rows)
}
