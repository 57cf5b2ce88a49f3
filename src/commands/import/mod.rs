//! `slotledger import`.

mod format;
mod node_state;

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use serde_json::json;
use slotledger_ceremony::files::read_json;
use slotledger_client::EntryStatus;
use slotledger_http_api::{Role, Session};
use slotledger_ledger::{Date, EntryKind, EntryRequest, Genesis, Operation, Registration};
use slotledger_records::import::{
    Content, ImportOptions, ImportedEntry, MatchingRows, Messages, ParsedFile, PlanOptions, parse_kind, plan_import,
};

pub use self::format::FormatArguments;
use self::{format::check_messages, node_state::NodeReader};
use super::admin::write_proposals;
use crate::bulk_submission::{BulkReply, TimeoutArguments, commit_in_order};
use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_line};

/// Import entries, counts, a tally sheet or a household register from a CSV or .xlsx file
///
/// Nothing is submitted unless every row is valid. Importing a file again changes nothing.
#[derive(clap::Args)]
pub struct Arguments {
    /// The CSV file, or the workbook whose first sheet to read
    file: PathBuf,
    /// Check the file and list every invalid line, without a node
    #[arg(long)]
    dry_run: bool,
    /// With --dry-run, also check codes, names and units against this genesis file's catalog
    #[arg(long = "genesis", value_name = "FILE", requires = "dry_run")]
    genesis_path: Option<PathBuf>,
    /// For a register: the proposal file to write, which officers then sign
    #[arg(long = "proposal", value_name = "FILE", conflicts_with = "dry_run")]
    proposal_path: Option<PathBuf>,
    /// The kind of rows that name none, such as issue or count
    #[arg(long, value_parser = parse_kind)]
    kind: Option<EntryKind>,
    /// The date of rows that name none, as YYYY-MM-DD
    #[arg(long)]
    date: Option<Date>,
    /// The goods are already gone: book each issue as a late issue, even over the limit
    #[arg(long = "late")]
    is_late: bool,
    /// Prepended to each id, or to the entry's number in a file without ids
    #[arg(long, value_name = "TEXT")]
    id_prefix: Option<String>,
    /// What rows are that equal earlier entries [default: such a row is an error]
    #[arg(long)]
    matching_rows: Option<MatchingRows>,
    /// What rows are that may be edited forms of earlier rows; skip also keeps cancelled rows booked [default: such a row is an error]
    #[arg(long)]
    changed_rows: Option<MatchingRows>,
    /// Book rows that are older than a count, although that count may include them
    #[arg(long)]
    ignore_later_counts: bool,
    /// Submit the rows again that the ledger rejected in an earlier import
    #[arg(long)]
    retry_rejected: bool,
    /// Print each entry's result as JSON; with --dry-run, the parsed rows
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = ImportOptions {
        is_register: arguments.proposal_path.is_some(),
        kind: arguments.kind,
        date: arguments.date,
        is_late: arguments.is_late,
        id_prefix: arguments.id_prefix.clone(),
        ..Default::default()
    };
    let mut file = arguments.format.open_file(&arguments.file, options)?;
    if arguments.dry_run {
        let genesis = arguments.genesis_path.as_deref().map(read_json::<Genesis>).transpose()?;
        file.options.catalog = genesis.map(|genesis| genesis.catalog().clone());
        return match file.read_content()? {
            content if arguments.json => print_json(&content),
            Content::Entries(entries) => print_line(format!("{} valid entries", entries.len())),
            Content::Register(households) => print_line(format!("{} valid households", households.len())),
        };
    }
    let client = arguments.connection.connect()?;
    let node = NodeReader { client: &client, timeout: &arguments.timeout };
    let catalog = node.read("/v1/catalog", &[])?;
    let mut depot = node.read_depot_state(&catalog)?;
    file.options.catalog = Some(catalog);
    // The node reports ration periods with a household's allowances, so a first pass finds the cards.
    let ParsedFile { content, cancelled_entries, .. } = file.parse_rows()?;
    let unknown_cards = match content {
        Content::Entries(entries) => node.read_households(&entries, &mut depot)?,
        Content::Register(_) => Messages::default(),
    };
    file.options.depot = Some(depot);
    let content = file.read_content();
    match check_messages(&arguments.file, &unknown_cards).and(content)? {
        Content::Entries(entries) => import_entries(&arguments, &node, &entries, &cancelled_entries, &file.options),
        Content::Register(households) => propose_register(&arguments, &node, &households),
    }
}

fn import_entries(
    arguments: &Arguments,
    node: &NodeReader,
    entries: &[ImportedEntry],
    cancelled_entries: &[ImportedEntry],
    file_options: &ImportOptions,
) -> anyhow::Result<()> {
    ensure!(arguments.proposal_path.is_none(), "--proposal applies to a register, and the file holds entries");
    let earlier_submissions = node.find_submissions(&[entries, cancelled_entries].concat())?;
    let options = PlanOptions {
        matching_rows: arguments.matching_rows,
        changed_rows: arguments.changed_rows,
        ignore_later_counts: arguments.ignore_later_counts,
        retry_rejected: arguments.retry_rejected,
    };
    let mut plan = plan_import(entries, &earlier_submissions, file_options, options);
    if arguments.changed_rows != Some(MatchingRows::Skip) {
        plan.check_cancelled_rows(cancelled_entries, &earlier_submissions, file_options);
    }
    check_messages(&arguments.file, &plan.messages)?;
    let owned_requests = Vec::from_iter(plan.submissions.iter().map(|&(entry, _, request)| EntryRequest {
        ignore_later_counts: (arguments.ignore_later_counts || plan.lines_after_counts.contains(&entry.line))
            && request.is_backdated(),
        ..request.clone()
    }));
    let entries = Vec::from_iter(plan.submissions.iter().map(|(entry, ..)| *entry));
    let requests: Vec<_> = plan.submissions.iter().map(|(_, id, _)| id.as_str()).zip(&owned_requests).collect();
    let role = node.read::<Session>("/v1/session", &[])?.role;
    let known_ids: HashSet<_> = earlier_submissions.iter().map(|submission| submission.id.as_str()).collect();
    if let Some(index) = requests.iter().position(|(id, request)| request.needs_supervisor() && !known_ids.contains(id))
    {
        let (line, kind) = (entries[index].line, requests[index].1.kind);
        ensure!(role >= Role::Supervisor, "line {line}: kind {kind} requires a supervisor token; nothing was imported");
    }
    // A file may have been imported from another machine, which this client's history does not show.
    let client = node.client.assume_earlier_tries(options.matching_rows != Some(MatchingRows::Book));
    let describe_entry = |index: usize| format!("line {}", entries[index].line);
    let replies = commit_in_order(&client, &requests, node.timeout, describe_entry)?;
    let mut failure_count = 0;
    for (entry, BulkReply { reply, .. }) in
        entries.iter().zip(&replies).filter(|(_, result)| !result.reply.is_applied())
    {
        failure_count += 1;
        print_diagnostic(match reply.status {
            EntryStatus::Unknown => format!(
                "line {}: unknown: the node lost the ids of entries that may include this one; if `export entries` \
                 shows that it is new, pass --matching-rows book",
                entry.line
            ),
            _ => format!("line {}: rejected: {}", entry.line, reply.verdict.reason.as_deref().unwrap_or_default()),
        });
    }
    if replies.iter().any(|result| result.reply.verdict.reason.is_some()) {
        print_diagnostic(
            "note: --retry-rejected submits rejected rows again; add --late for goods that are already gone",
        );
    }
    let repeat_count = replies.iter().filter(|result| result.is_repeat && result.reply.is_applied()).count();
    let applied_count = replies.len() - repeat_count - failure_count;
    let repeat_count = repeat_count + plan.orphan_count;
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

fn propose_register(arguments: &Arguments, node: &NodeReader, households: &[Registration]) -> anyhow::Result<()> {
    let Some(proposal_path) = &arguments.proposal_path else {
        bail!("the file is a household register, which officers must sign; pass --proposal FILE");
    };
    let [suspended_households, households] = node.partition_suspended(households)?;
    for Registration { card, size, .. } in suspended_households {
        print_diagnostic(format!(
            "ignored: household {card} stays suspended; `admin propose set-household {card} {size}` ends that"
        ));
    }
    ensure!(!households.is_empty(), "the register has no household to add or change");
    write_proposals(node.client, Operation::split_registrations(&households), 0, proposal_path, arguments.json)
}
