//! `slotledger import`.

mod format;
mod node_state;
mod notes;
mod report;
mod submitter;

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use slotledger_ceremony::files::read_json;
use slotledger_client::{Client, ClientError};
use slotledger_ledger::{Date, EntryKind, Genesis, Operation, Question, Registration};
use slotledger_records::import::{
    Answers, Content, ImportOptions, Messages, ParsedFile, PlanInput, check_unread_parts, parse_kind,
    parse_source_name, plan_import, prepare_series,
};

pub use self::format::FormatArguments;
use self::{
    format::{Spreadsheet, check_messages},
    node_state::NodeReader,
    notes::{read_node_notes, write_node_notes},
    report::{print_plan, print_results},
    submitter::{OutdatedPlan, Submitter, ask_about_unchecked_rows, count_predictable_steps},
};
use super::admin::write_proposals;
use crate::bulk_submission::TimeoutArguments;
use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_line};
use crate::questions::ask_question;

/// The time that another import gets before this one compares its file again.
const REPLAN_DELAY: Duration = Duration::from_secs(1);

/// Import entries, counts, a tally sheet or a household register from a CSV or .xlsx file
///
/// Nothing is submitted unless every row is valid and every question is answered. Importing a file again books no row twice.
#[derive(clap::Args)]
pub struct Arguments {
    /// The CSV file, or the workbook whose first sheet to read
    file: PathBuf,
    /// Check the file and list every invalid line, without a node
    #[arg(long)]
    dry_run: bool,
    /// List the new, unchanged, changed and removed rows, and submit nothing
    #[arg(long = "plan", conflicts_with_all = ["dry_run", "proposal_path"])]
    is_plan: bool,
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
    /// The same as --is-counted false
    #[arg(long, conflicts_with = "is_counted")]
    ignore_later_counts: bool,
    /// Print each entry's result as JSON; with --dry-run, the parsed rows
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
    #[command(flatten)]
    answers: Answers,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = ImportOptions {
        is_register: arguments.proposal_path.is_some(),
        allows_size_0: arguments.proposal_path.is_some(),
        kind: arguments.kind,
        date: arguments.date,
        is_late: arguments.is_late,
        id_prefix: arguments.id_prefix.clone(),
        ..Default::default()
    };
    let mut file = arguments.format.open_file(&arguments.file, options)?;
    let mut answers = arguments.format.complete_answers(arguments.answers.clone());
    answers.is_counted = answers.is_counted.or(arguments.ignore_later_counts.then_some(false));
    if arguments.dry_run {
        return check_file(&arguments, file, &answers);
    }
    let client = connect_to_node(&arguments)?;
    let node = NodeReader { client: &client, timeout: &arguments.timeout };
    let submitter = Submitter::new(&node);
    let mut importer =
        Importer { arguments: &arguments, node: &node, submitter, source: None, printed_notices: HashSet::new() };
    let (mut deadline, mut is_first_replan) = (arguments.timeout.compute_deadline(), true);
    loop {
        let submitted_count = importer.submitter.count_submitted_rows();
        let error = match importer.import_file(&mut file, &answers) {
            Ok(None) => return Ok(()),
            Ok(Some(question)) => {
                let answer = ask_question(&question).with_context(|| importer.describe_progress())?;
                answers.merge_fields(&answer.fields).with_context(|| format!("cannot answer: {}", question.text))?;
                deadline = arguments.timeout.compute_deadline();
                continue;
            }
            Err(error) if error.is::<OutdatedPlan>() => error,
            Err(error) => return Err(error),
        };
        if importer.submitter.count_submitted_rows() > submitted_count {
            // The next plan finds the rows of this one booked.
            (deadline, answers.source) = (arguments.timeout.compute_deadline(), importer.source.take());
        }
        if Instant::now() >= deadline {
            return Err(error);
        }
        if std::mem::take(&mut is_first_replan) {
            print_diagnostic(format!("note: {}; comparing the file again", error.root_cause()));
        }
        std::thread::sleep(REPLAN_DELAY);
    }
}

/// Prints the rows of `file`. An unread part is no failure, because the node may have the user's answer.
fn check_file(arguments: &Arguments, mut file: Spreadsheet, answers: &Answers) -> anyhow::Result<()> {
    let genesis = arguments.genesis_path.as_deref().map(read_json::<Genesis>).transpose()?;
    file.options.catalog = genesis.map(|genesis| genesis.catalog().clone());
    let ParsedFile { content, unread_parts, messages, .. } = file.parse_rows()?;
    check_messages(&arguments.file, &messages)?;
    if let Err(question) = check_unread_parts(&unread_parts, &[], answers) {
        print_diagnostic(format!("note: an import will ask this once. {}", question.text));
    }
    match content {
        content if arguments.json => print_json(&content),
        Content::Entries(entries) => print_line(format!("{} valid entries", entries.len())),
        Content::Register(households) => print_line(format!("{} valid households", households.len())),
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

struct Importer<'a> {
    arguments: &'a Arguments,
    node: &'a NodeReader<'a>,
    submitter: Submitter<'a>,
    /// The source under which rows were last submitted.
    source: Option<String>,
    /// The file is read again after each answer.
    printed_notices: HashSet<String>,
}

impl Importer<'_> {
    /// Compares `file` with the node's entries, and submits its new rows. Returns the question that prevents that.
    fn import_file(&mut self, file: &mut Spreadsheet, answers: &Answers) -> anyhow::Result<Option<Question>> {
        let Self { arguments, node, .. } = *self;
        let catalog = node.retry(Client::get_catalog)?;
        let mut depot = node.read_depot_state(&catalog)?;
        let history = arguments.proposal_path.is_none().then(|| node.read_history(&mut depot, &catalog)).transpose()?;
        let file_stem = arguments.file.file_stem().unwrap_or_default().to_string_lossy();
        let source = &answers.source.as_deref().map_or(&*file_stem, parse_source_name).to_owned();
        (file.options.depot, file.options.catalog, file.options.source) =
            (Some(depot.clone()), Some(catalog.clone()), source.clone());
        let ParsedFile { content, identity, unread_parts, messages } = file.parse_rows()?;
        self.report_messages(messages)?;

        let notes = read_node_notes(node)?;
        let unread_question = match check_unread_parts(&unread_parts, &notes, answers) {
            Ok(note) if !arguments.is_plan => write_node_notes(node, note.format_parts()).map(|()| None)?,
            result => result.err(),
        };
        let entries = &match content {
            Content::Entries(entries) => entries,
            Content::Register(_) if unread_question.is_some() && !arguments.is_plan => return Ok(unread_question),
            Content::Register(households) => return propose_register(arguments, node, &households).map(|()| None),
        };
        let mut history = history.context("--proposal applies to a register, and the file holds entries")?;
        self.submitter.hide_own_rejections(&mut history);
        node.align_cards(entries, &mut history, depot.date)?;

        let (submissions, current_date) = (&history.submissions, answers.current_date.as_deref());
        let input = PlanInput {
            entries,
            file: &identity,
            source,
            submissions,
            notes: &notes,
            unread_question: unread_question.as_ref(),
            catalog: &catalog,
            depot: &depot,
            answers,
        };
        let mut plan = plan_import(input);
        let (mut question, mut requests) = (plan.question.take(), Vec::new());
        let later_steps = plan.steps.split_off(count_predictable_steps(&plan.steps));
        let (other_depot_ids, depot_question) = self.submitter.find_rows_of_other_depots(&plan.steps)?;
        question = depot_question.filter(|_| !answers.separate_events).or(question);
        if question.is_none() {
            self.report_messages(std::mem::take(&mut plan.messages))?;
            let series =
                prepare_series(input, &plan, |requests| self.submitter.predict_series(requests, current_date))?;
            self.report_messages(series.messages)?;
            let unchecked_step = later_steps.first().filter(|_| answers.rejected_rows.is_none());
            (question, requests) = (series.question.or(unchecked_step.map(ask_about_unchecked_rows)), series.requests);
        }
        if arguments.is_plan {
            plan.steps.extend(later_steps);
            return print_plan(&plan, input, question.as_ref(), arguments.json).map(|()| None);
        } else if question.is_some() {
            return Ok(question);
        }

        write_node_notes(node, plan.note.format_parts())?;
        self.source = Some(plan.source.clone());
        node.client.rebind_entries(&other_depot_ids)?;
        self.submitter.submit_steps((&plan.steps, &requests), &history, &depot, current_date)?;
        let results = self.submitter.collect_results(&plan, &history)?;
        if !later_steps.is_empty() {
            bail!(OutdatedPlan("the node cannot predict so many rows at once, so they are booked in parts"));
        }
        print_results(results, &catalog, arguments.json).map(|()| None)
    }

    /// Prints the new ones of `messages`, and fails if one is an error.
    fn report_messages(&mut self, mut messages: Messages) -> anyhow::Result<()> {
        messages.notices.retain(|notice| self.printed_notices.insert(notice.to_string()));
        if self.submitter.count_submitted_rows() == 0 || messages.errors.is_empty() {
            return check_messages(&self.arguments.file, &messages);
        }
        messages.errors.iter().for_each(|message| print_diagnostic(message.to_string()));
        bail!(self.describe_progress())
    }

    fn describe_progress(&self) -> String {
        match self.submitter.count_submitted_rows() {
            0 => "nothing was imported".to_owned(),
            count => {
                format!("stopped after {count} entries, which stay booked; repeating the command applies nothing twice")
            }
        }
    }
}

fn propose_register(arguments: &Arguments, node: &NodeReader, households: &[Registration]) -> anyhow::Result<()> {
    let Some(proposal_path) = &arguments.proposal_path else {
        bail!("the file is a household register, which officers must sign; pass --proposal FILE");
    };
    let (ignored_households, households) = node.partition_register(households)?;
    for (Registration { card, size, .. }, reason) in ignored_households {
        print_diagnostic(format!(
            "ignored: household {card} {reason}; `admin propose set-household {card} {size}` ends that"
        ));
    }
    ensure!(!households.is_empty(), "the register has no household to add or change");
    write_proposals(node.client, Operation::split_registrations(&households), 0, proposal_path, arguments.json)
}
