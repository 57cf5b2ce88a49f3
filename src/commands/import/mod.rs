//! `slotledger import`.

mod format;
mod node_state;
mod notes;
mod submitter;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use slotledger_ceremony::files::read_json;
use slotledger_client::{Client, ClientError};
use slotledger_http_api::EntryStatus;
use slotledger_ledger::{Date, EntryKind, Genesis, Operation, Registration};
use slotledger_records::import::{
    Content, ImportNote, ImportOptions, MatchingRows, Messages, ParsedFile, PlanOptions, parse_kind, plan_import,
};

pub use self::format::FormatArguments;
use self::{
    format::{Spreadsheet, check_messages},
    node_state::NodeReader,
    notes::{NoteDirectory, read_node_notes, write_node_notes},
    submitter::{OutdatedPlan, RowResult, Submitter},
};
use super::admin::write_proposals;
use crate::bulk_submission::TimeoutArguments;
use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_line};

/// The time that another import gets before this one compares its file again.
const REPLAN_DELAY: Duration = Duration::from_secs(1);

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
    /// What rows are that may be edited forms of earlier rows; either keeps removed rows booked, and skip cancelled ones too [default: such a row is an error]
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
    let client = connect_to_node(&arguments)?;
    let node = NodeReader { client: &client, timeout: &arguments.timeout };
    let mut submitter = Submitter::new(&node);
    let (mut deadline, mut is_first_plan) = (arguments.timeout.compute_deadline(), true);
    loop {
        let submitted_count = submitter.count_submitted_rows();
        let error = match import_file(&arguments, &node, &mut file, &mut submitter, is_first_plan) {
            Err(error) if error.is::<OutdatedPlan>() => error,
            result => return result,
        };
        if submitter.count_submitted_rows() > submitted_count {
            deadline = arguments.timeout.compute_deadline();
        }
        if Instant::now() >= deadline {
            return Err(error);
        }
        if std::mem::take(&mut is_first_plan) {
            print_diagnostic(format!("note: {}; comparing the file again", error.root_cause()));
        }
        std::thread::sleep(REPLAN_DELAY);
    }
}

/// Retries until `--timeout-s` while the node is down or busy.
fn connect_to_node(arguments: &Arguments) -> anyhow::Result<Client> {
    let (deadline, mut is_first_failure) = (arguments.timeout.compute_deadline(), true);
    loop {
        let error = match arguments.connection.connect() {
            Ok(client) => return Ok(client),
            Err(error) => error,
        };
        let delay = error.downcast_ref().and_then(ClientError::get_retry_delay);
        let Some(delay) = delay.filter(|&delay| Instant::now() + delay < deadline) else { return Err(error) };
        if std::mem::take(&mut is_first_failure) {
            print_diagnostic(format!("note: {error:#}; retrying until --timeout-s"));
        }
        std::thread::sleep(delay);
    }
}

/// Compares `file` with the node's entries, and submits its new rows.
fn import_file(
    arguments: &Arguments,
    node: &NodeReader,
    file: &mut Spreadsheet,
    submitter: &mut Submitter,
    is_first_plan: bool,
) -> anyhow::Result<()> {
    let submitted_count = submitter.count_submitted_rows();
    let report_messages = |mut messages: Messages| {
        messages.notices.retain(|_| is_first_plan);
        if submitted_count == 0 || messages.errors.is_empty() {
            return check_messages(&arguments.file, &messages);
        }
        messages.errors.iter().for_each(|message| print_diagnostic(message.to_string()));
        bail!("stopped after {submitted_count} entries, because the node's entries changed during the import")
    };
    let catalog = node.read("/v1/catalog", &[])?;
    let mut depot = node.read_depot_state(&catalog)?;
    let history = arguments.proposal_path.is_none().then(|| node.read_history(&mut depot)).transpose()?;
    let (depot_index, today) = (depot.index, depot.date);
    (file.options.depot, file.options.catalog) = (Some(depot), Some(catalog.clone()));
    let ParsedFile { content, identity, mut messages } = file.parse_rows()?;
    let entries = match content {
        Content::Entries(entries) => entries,
        Content::Register(households) => {
            return report_messages(messages).and_then(|()| propose_register(arguments, node, &households));
        }
    };
    messages.errors.extend(node.check_cards(&entries)?.errors);
    report_messages(messages)?;
    let mut history = history.context("--proposal applies to a register, and the file holds entries")?;

    let notes =
        NoteDirectory::open(arguments.connection.get_state_directory()?, &node.read_status()?.chain_id, depot_index)?;
    let mut earlier_notes = notes.read_notes(history.submissions.first().is_some_and(|it| it.is_orphan()))?;
    let has_note = earlier_notes.iter().any(|note| note.is_of_file(&identity));
    earlier_notes.extend(read_node_notes(node)?);
    let rebooked_file = Some(&identity).filter(|_| arguments.matching_rows == Some(MatchingRows::Book));
    history.submissions = ImportNote::apply_all(earlier_notes, history.submissions, rebooked_file);
    submitter.hide_own_rejections(&mut history);
    node.align_cards(&entries, &mut history, today)?;
    let options = PlanOptions {
        matching_rows: arguments.matching_rows,
        changed_rows: arguments.changed_rows,
        ignore_later_counts: arguments.ignore_later_counts,
        retry_rejected: arguments.retry_rejected,
    };
    let plan = plan_import(&entries, &identity, &history.submissions, &file.options, options);
    report_messages(plan.messages.clone())?;
    report_messages(submitter.check_steps(&plan.steps, &catalog)?)?;
    write_node_notes(node, plan.format_node_notes())?;
    let results = submitter.submit_steps(&plan.steps, &history, &file.options)?;
    let sequences = results.iter().map(|result| result.reply.as_ref().filter(|reply| reply.is_applied())?.sequence);
    if let Some(Err(error)) = plan.into_note(sequences, has_note).map(|note| notes.write_note(&note)) {
        print_diagnostic(format!("warning: {error:#}; a later import may not recognize this version of the file"));
    }
    print_results(&results, arguments.json)
}

fn print_results(results: &[RowResult], is_json: bool) -> anyhow::Result<()> {
    let (mut applied_count, mut repeat_count, mut failure_count) = (0, 0, 0);
    for RowResult { line, reply, is_repeat, is_in_later_period } in results {
        let failure = reply.as_ref().and_then(|reply| match reply.status {
            EntryStatus::Unknown => Some("unknown: the node lost the result; import the file again".to_owned()),
            _ if !reply.is_applied() => {
                Some(format!("rejected: {}", reply.verdict.reason.as_deref().unwrap_or_default()))
            }
            _ => reply.sequence.filter(|_| *is_in_later_period).map(|sequence| {
                format!("entry {sequence} was charged to the next ration period; reverse it and import again")
            }),
        });
        match failure {
            Some(failure) => {
                failure_count += 1;
                print_diagnostic(format!("line {line}: {failure}"));
            }
            None if *is_repeat => repeat_count += 1,
            None => applied_count += 1,
        }
    }
    let replies = Vec::from_iter(results.iter().filter_map(|result| result.reply.as_ref()));
    if replies.iter().any(|reply| reply.verdict.reason.is_some()) {
        print_diagnostic(
            "note: --retry-rejected submits rejected rows again; add --late for goods that are already gone",
        );
    }
    if is_json {
        print_json(&json!({
            "applied_count": applied_count, "repeat_count": repeat_count, "failure_count": failure_count, "entries": replies,
        }))?;
    } else {
        print_line(format!(
            "{applied_count} applied, {repeat_count} imported earlier, {failure_count} rejected or unknown"
        ))?;
    }
    ensure!(failure_count == 0, "{failure_count} of {} entries are not confirmed as applied", results.len());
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
