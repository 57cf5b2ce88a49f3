//! `slotledger import`.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use encoding_rs::Encoding;
use serde::Deserialize;
use serde_json::json;
use slotledger_ceremony::files::read_json;
use slotledger_client::{Client, EntryStatus};
use slotledger_ledger::{EntryKind, Genesis, Operation, Registration};
use slotledger_records::import::{
    Content, DateOrder, DecimalMark, ImportOptions, ImportedEntry, MAX_FILE_BYTES, ParsedFile, parse_file, parse_kind,
};

use super::admin::write_proposals;
use crate::bulk_submission::{BulkReply, TimeoutArguments, commit_in_order};
use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_line};

/// The most registrations that always fit in one operation.
const REGISTRATIONS_PER_OPERATION: usize = 3000;

/// Import entries, counts or a household register from a CSV file
///
/// Nothing is submitted unless every row is valid. Importing a file again changes nothing.
#[derive(clap::Args)]
pub struct Arguments {
    /// The CSV file
    file: PathBuf,
    /// Check the file and list every invalid line, without a node
    #[arg(long)]
    dry_run: bool,
    /// With --dry-run, also check codes and units against this genesis file's catalog
    #[arg(long = "genesis", value_name = "FILE", requires = "dry_run")]
    genesis_path: Option<PathBuf>,
    /// For a register: the proposal file to write, which officers then sign
    #[arg(long = "proposal", value_name = "FILE", conflicts_with = "dry_run")]
    proposal_path: Option<PathBuf>,
    /// The kind of rows that name none, such as issue or count
    #[arg(long, value_parser = parse_kind)]
    kind: Option<EntryKind>,
    /// Prepended to each id, or to the entry's number in a file without ids [default there: a hash of all entries]
    #[arg(long, value_name = "TEXT")]
    id_prefix: Option<String>,
    /// How to read a number such as 1,250
    #[arg(long)]
    decimal_mark: Option<DecimalMark>,
    /// How to read a date such as 01/02/2027
    #[arg(long)]
    date_order: Option<DateOrder>,
    /// The encoding of a file without a byte-order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// Print each entry's result as JSON; with --dry-run, the parsed rows
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Deserialize)]
struct Session {
    depot: u16,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label(label.as_bytes()).ok_or("expected a WHATWG encoding label, such as windows-1252")
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.dry_run {
        let genesis = arguments.genesis_path.as_deref().map(read_json::<Genesis>).transpose()?;
        let options = ImportOptions { catalog: genesis.map(|genesis| genesis.catalog().clone()), ..Default::default() };
        return match read_content(&arguments, options)? {
            content if arguments.json => print_json(&content),
            Content::Entries(entries) => print_line(format!("{} valid entries", entries.len())),
            Content::Register(households) => print_line(format!("{} valid households", households.len())),
        };
    }
    let client = arguments.connection.connect()?;
    let catalog = client.retry_until(arguments.timeout.compute_deadline(), |client| client.read("/v1/catalog", &[]))?;
    let Session { depot } = client.read("/v1/session", &[])?;
    match read_content(&arguments, ImportOptions { catalog: Some(catalog), depot: Some(depot), ..Default::default() })?
    {
        Content::Entries(entries) => import_entries(&arguments, &client, &entries),
        Content::Register(households) => propose_register(&arguments, &client, &households),
    }
}

/// Parses the file, prints its notices and errors, and fails if there is an error.
fn read_content(arguments: &Arguments, ledger_options: ImportOptions) -> anyhow::Result<Content> {
    let Arguments { file, encoding, decimal_mark, date_order, kind, id_prefix, .. } = arguments;
    let options = ImportOptions {
        encoding: *encoding,
        decimal_mark: *decimal_mark,
        date_order: *date_order,
        kind: *kind,
        id_prefix: id_prefix.clone(),
        ..ledger_options
    };
    let mut bytes = Vec::new();
    let read_result = File::open(file).and_then(|input| input.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes));
    read_result.with_context(|| format!("cannot read {}", file.display()))?;
    let ParsedFile { content, errors, notices } =
        parse_file(&bytes, &options).with_context(|| format!("cannot import {}", file.display()))?;
    notices.iter().chain(&errors).for_each(print_diagnostic);
    ensure!(errors.is_empty(), "{} has invalid rows ({}); nothing was imported", file.display(), errors.len());
    Ok(content)
}

fn import_entries(arguments: &Arguments, client: &Client, entries: &[ImportedEntry]) -> anyhow::Result<()> {
    ensure!(arguments.proposal_path.is_none(), "--proposal applies to a register, and the file holds entries");
    let requests: Vec<_> = entries.iter().map(|entry| (entry.id.as_str(), &entry.request)).collect();
    let replies =
        commit_in_order(client, &requests, &arguments.timeout, |index| format!("line {}", entries[index].line))?;
    let mut failure_count = 0;
    for (entry, BulkReply { reply, .. }) in
        entries.iter().zip(&replies).filter(|(_, result)| !result.reply.is_applied())
    {
        failure_count += 1;
        match reply.status {
            EntryStatus::Unknown => print_diagnostic(format!(
                "line {}: unknown: the node lost its disk since an earlier import",
                entry.line
            )),
            _ => print_diagnostic(format!(
                "line {}: rejected: {}",
                entry.line,
                reply.verdict.reason.as_deref().unwrap_or_default()
            )),
        }
    }
    let repeat_count = replies.iter().filter(|result| result.is_repeat && result.reply.is_applied()).count();
    let applied_count = replies.len() - repeat_count - failure_count;
    if arguments.json {
        let replies: Vec<_> = replies.iter().map(|result| &result.reply).collect();
        print_json(&json!({
            "applied_count": applied_count, "repeat_count": repeat_count, "failure_count": failure_count, "entries": replies,
        }))?;
    } else {
        print_line(format!(
            "{applied_count} applied, {repeat_count} imported earlier, {failure_count} rejected or unknown"
        ))?;
    }
    ensure!(failure_count == 0, "{failure_count} of {} entries are not confirmed as applied", entries.len());
    Ok(())
}

fn propose_register(arguments: &Arguments, client: &Client, households: &[Registration]) -> anyhow::Result<()> {
    let Some(proposal_path) = &arguments.proposal_path else {
        bail!("the file is a household register, which officers must sign; pass --proposal FILE");
    };
    ensure!(!households.is_empty(), "the register has no households");
    let operations =
        households.chunks(REGISTRATIONS_PER_OPERATION).map(|chunk| Operation::RegisterHouseholds(chunk.into()));
    write_proposals(client, operations.collect(), 0, proposal_path, arguments.json)
}
