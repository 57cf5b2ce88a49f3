//! Submits the rows of a plan in order, for as long as what the plan assumed still holds.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use slotledger_client::{Client, ClientError};
use slotledger_http_api::{EntryReply, EntryStatus, Role, Session, Verdict};
use slotledger_ledger::{Catalog, Date, EntryKind, EntryRequest, MAX_ENTRY_BYTES};
use slotledger_records::import::{Action, ImportOptions, ImportedEntry, LineMessage, Messages, SubmissionState};

use super::node_state::{History, NodeReader};
use crate::progress::create_progress_bar;

/// The longest time for which the ledger's date is taken to be the same.
const DATE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The longest time that one request waits for a commit.
const MAX_WAIT_S: u64 = 30;

/// The file must be compared with the node's entries again.
#[derive(Debug)]
pub(super) struct OutdatedPlan(&'static str);

impl fmt::Display for OutdatedPlan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0)
    }
}

impl std::error::Error for OutdatedPlan {}

/// What became of one entry of the file.
pub(super) struct RowResult {
    pub line: u64,
    /// A final reply, or `None` if the node has lost the entry's id.
    pub reply: Option<EntryReply>,
    /// Whether the entry was final before this command.
    pub is_repeat: bool,
    /// Whether the entry is an issue that was pending when its ration period ended.
    pub is_in_later_period: bool,
}

type Step<'a> = (&'a ImportedEntry, Action<'a>);

pub(super) struct Submitter<'a> {
    node: &'a NodeReader<'a>,
    /// The ids that the node has accepted from this command, under any plan.
    submitted_ids: HashSet<String>,
    /// By the line of a count, that of the row after which its `book_quantity` was read. The node cannot tell that if the
    /// stock had the same figure before a confirmation or a late issue.
    reading_lines: HashMap<u64, u64>,
}

impl<'a> Submitter<'a> {
    pub fn new(node: &'a NodeReader<'a>) -> Self {
        Self { node, submitted_ids: HashSet::new(), reading_lines: HashMap::new() }
    }

    pub fn count_submitted_rows(&self) -> usize {
        self.submitted_ids.len()
    }

    /// Keeps a second plan with `--retry-rejected` from retrying what this command has submitted.
    pub fn hide_own_rejections(&self, history: &mut History) {
        let rejections = history.submissions.iter_mut().filter(|it| it.state == SubmissionState::Rejected);
        rejections.filter(|it| self.submitted_ids.contains(&it.id)).for_each(|it| it.state = SubmissionState::Accepted);
    }

    /// Returns an error for each new entry that the client or the node would refuse after others have been submitted.
    pub fn check_steps(&mut self, steps: &[Step], catalog: &Catalog) -> anyhow::Result<Messages> {
        self.reading_lines.clear();
        let Session { name, role, depot, .. } = self.node.read("/v1/session", &[])?;
        // Only the node knows whether the submitter's name takes one byte, or its length and one more.
        let may_lack_room = |request: &EntryRequest| {
            let entry = request.lines.as_ref().and_then(|_| request.resolve(catalog).ok());
            entry.is_some_and(|entry| entry.as_bytes().len() + name.len() + 2 > MAX_ENTRY_BYTES)
        };
        let is_reversal = |entry: &&ImportedEntry| entry.request.kind == EntryKind::Reverse;
        let (mut messages, mut earlier_entries) = (Messages::default(), Vec::new());
        let (mut new_cards, mut has_count, mut reversal_line) = (HashSet::new(), false, None);
        for (entry, action) in create_progress_bar("checking rows", steps.len() as u64).wrap_iter(steps.iter()) {
            let (line, kind) = (entry.line, entry.request.kind);
            if let Action::Submit { id, request, .. } = action {
                ensure!(
                    role >= Role::Supervisor || !request.needs_supervisor(),
                    "line {line}: kind {kind} requires a supervisor token; nothing was imported"
                );
                // The node answers for its present state, which the earlier rows change.
                let depends_on_rows = has_count && request.after_sequence.is_some()
                    || request.household.is_some_and(|card| new_cards.contains(&card))
                    || kind == EntryKind::Return && earlier_entries.iter().any(is_reversal);
                let refusal = match self.node.client.check_other_depots(id, |other| entry.may_be_request(other)) {
                    Err(error @ ClientError::OtherDepot { .. }) => Some(error.to_string()),
                    Err(error) => return Err(error.into()),
                    Ok(()) if !depends_on_rows && may_lack_room(request) => self.predict_refusal(request)?,
                    Ok(())
                        if !request.is_backdated() && kind != EntryKind::Return
                            || request.ignore_later_counts
                            || depends_on_rows =>
                    {
                        None
                    }
                    Ok(()) if kind == EntryKind::Count && reversal_line.is_some() => reversal_line.map(|other_line| {
                        format!(
                            "book_quantity cannot be checked until the reversal or return on line {other_line} is \
                             booked; omit it, or import the count afterwards from a file of its own"
                        )
                    }),
                    Ok(()) if kind == EntryKind::Count => {
                        self.check_book_quantity((line, request), depot, &earlier_entries)?
                    }
                    Ok(()) => self.predict_refusal(request)?,
                };
                messages.errors.extend(refusal.map(|message| LineMessage { line, message }));
                reversal_line =
                    matches!(kind, EntryKind::Reverse | EntryKind::Return).then_some(line).or(reversal_line);
                new_cards.extend(request.new_card);
                earlier_entries.push(*entry);
            }
            has_count |= kind == EntryKind::Count;
        }
        Ok(messages)
    }

    /// Returns the reason for which the node would refuse the `count` on `count_line` after the `earlier_entries` of its file.
    fn check_book_quantity(
        &mut self,
        (count_line, count): (u64, &EntryRequest),
        depot: u16,
        earlier_entries: &[&ImportedEntry],
    ) -> anyhow::Result<Option<String>> {
        let has_goods = |entry: &&&ImportedEntry| entry.compute_stock(count, -1) != -1;
        let movements = Vec::from_iter(earlier_entries.iter().filter(has_goods));
        if movements.is_empty() {
            return self.predict_refusal(count);
        }
        let mut stock = i128::from(self.node.read_stock(depot, count)?);
        let (mut is_reached, mut late_line) = (false, None);
        for entry in &movements {
            stock = entry.compute_stock(count, stock);
            if count.book_quantity == u64::try_from(stock).ok().map(Into::into) {
                (is_reached, late_line) = (true, None);
            } else if entry.request.kind == EntryKind::LateIssue {
                late_line = Some(entry.line);
            }
        }
        let may_be_counted =
            |entry: &&&ImportedEntry| matches!(entry.request.kind, EntryKind::Confirm | EntryKind::LateIssue);
        if count.book_quantity == u64::try_from(stock).ok().map(Into::into) && movements.iter().any(may_be_counted) {
            self.reading_lines.extend(movements.last().map(|entry| (count_line, entry.line)));
        }
        match late_line {
            Some(line) => Ok(Some(format!(
                "book_quantity does not include the late issue on line {line}, which the count may; omit book_quantity \
                 if the rows before the count are complete"
            ))),
            None if is_reached => Ok(None),
            None => self.predict_refusal(count),
        }
    }

    fn predict_refusal(&self, request: &EntryRequest) -> anyhow::Result<Option<String>> {
        let predict_outcome = |client: &Client| client.post::<Verdict>("/v1/predictions", request, 0);
        match self.node.client.retry_until(self.node.timeout.compute_deadline(), predict_outcome) {
            Err(ClientError::Refused { status: 422, detail, .. }) => Ok(Some(detail)),
            result => Ok(result.map(|_| None)?),
        }
    }

    /// Submits each new entry once the node has accepted the one before, and then waits for all commits. Fails with
    /// [`OutdatedPlan`] if `history` or `options` no longer describe the node.
    pub fn submit_steps(
        &mut self,
        steps: &[Step],
        history: &History,
        options: &ImportOptions,
    ) -> anyhow::Result<Vec<RowResult>> {
        let describe_failure = |line| format!("stopped at line {line}; repeating the command applies nothing twice");
        // One transaction keeps the state directory unlocked while the rows are submitted.
        self.node.client.bind_entries(steps.iter().filter_map(|(_, action)| match action {
            Action::Submit { id, request, .. } => Some((id.as_str(), request)),
            Action::Keep(_) => None,
        }))?;
        let mut previous_id = history.last_id.as_str();
        let (mut count_ids, mut count_sequence) = (Vec::new(), None);
        let mut ids_by_line = HashMap::<_, &str>::new();
        let mut date_check = None::<(Instant, Date)>;
        let bar = create_progress_bar("submitting", steps.len() as u64);
        for (entry, action) in bar.wrap_iter(steps.iter()) {
            let id = match action {
                Action::Keep(earlier) => earlier.get_node_id(),
                Action::Submit { id, .. } => id,
            };
            count_ids.extend(Some(id).filter(|id| entry.request.kind == EntryKind::Count && !id.is_empty()));
            let Action::Submit { request, source, .. } = action else { continue };
            if request.after_sequence.is_some() {
                for count_id in count_ids.drain(..) {
                    let reply = self.wait_for_commit(count_id).with_context(|| describe_failure(entry.line))?;
                    count_sequence = count_sequence.max(reply.sequence);
                }
            }
            let mut after_sequence = request.after_sequence.and(request.after_sequence.max(count_sequence));
            if let Some(reading_id) = self.reading_lines.get(&entry.line).and_then(|line| ids_by_line.get(line)) {
                after_sequence =
                    self.wait_for_commit(reading_id).with_context(|| describe_failure(entry.line))?.sequence;
            }
            let request = &EntryRequest { after_sequence, ..request.clone() };
            let client = self.node.client.continue_series(source, previous_id, history.height);
            let period_end = get_period_end(entry, options);
            let result = client.retry_until(self.node.timeout.compute_deadline(), |client| {
                if period_end.is_some() && date_check.is_none_or(|(time, _)| time.elapsed() > DATE_CHECK_INTERVAL) {
                    date_check = Some((Instant::now(), client.get_status()?.date));
                }
                if period_end.zip(date_check).is_some_and(|(end, (_, date))| date >= end) {
                    return Ok(None);
                }
                let result = client.submit_entry(id, request, 0);
                bar.set_message(result.as_ref().err().map(|error| format!("(retrying: {error})")).unwrap_or_default());
                result.map(Some)
            });
            let result = match result {
                Ok(None) => Err(OutdatedPlan("a ration period has ended").into()),
                Ok(Some(reply)) if reply.status == EntryStatus::Unknown => {
                    Err(OutdatedPlan("the node lost its disk").into())
                }
                Err(error) if error.get_http_status() == Some(412) => {
                    Err(OutdatedPlan("another import is running, or the node lost its disk").into())
                }
                result => result.map(drop).map_err(anyhow::Error::from),
            };
            result.with_context(|| describe_failure(entry.line))?;
            self.submitted_ids.insert(id.to_owned());
            ids_by_line.insert(entry.line, id);
            previous_id = id;
            // The node knows a printed card only once its replacement has committed.
            if request.new_card.is_some_and(|card| card.to_number().is_none()) {
                self.wait_for_commit(id).with_context(|| describe_failure(entry.line))?;
            }
        }
        let read_result = |(entry, action): &Step| {
            let (id, is_repeat) = match action {
                Action::Keep(earlier) => (earlier.get_node_id(), earlier.sequence.is_some() || earlier.is_orphan()),
                Action::Submit { id, .. } => (id.as_str(), false),
            };
            let reply = (!id.is_empty()).then(|| self.wait_for_commit(id)).transpose();
            let reply = reply.with_context(|| describe_failure(entry.line))?;
            let is_repeat = is_repeat && !self.submitted_ids.contains(id);
            let booking_date =
                reply.as_ref().filter(|reply| reply.entry.issued_on.is_none()).and_then(|reply| reply.date);
            let period_end = get_period_end(entry, options).filter(|_| !is_repeat);
            let is_in_later_period = period_end.zip(booking_date).is_some_and(|(end, date)| date >= end);
            Ok(RowResult { line: entry.line, reply, is_repeat, is_in_later_period })
        };
        create_progress_bar("committing", steps.len() as u64).wrap_iter(steps.iter()).map(read_result).collect()
    }

    fn wait_for_commit(&self, id: &str) -> anyhow::Result<EntryReply> {
        let deadline = self.node.timeout.compute_deadline();
        let get_wait_s = || deadline.saturating_duration_since(Instant::now()).as_secs().clamp(1, MAX_WAIT_S);
        loop {
            match self.node.client.retry_until(deadline, |client| client.get_entry(id, get_wait_s()))? {
                None => bail!(OutdatedPlan("the node lost its disk")),
                Some(reply) if reply.status != EntryStatus::Pending => return Ok(reply),
                Some(_) => ensure!(Instant::now() < deadline, "it is still pending"),
            }
        }
    }
}

fn iter_items(request: &EntryRequest) -> impl Iterator<Item = &String> {
    request.item.iter().chain(request.lines.iter().flatten().map(|line| &line.item))
}

/// Returns the date from which the ledger would charge a dated issue to another ration period than that of its date.
fn get_period_end(entry: &ImportedEntry, options: &ImportOptions) -> Option<Date> {
    let request = &entry.request;
    let is_dated_issue = entry.date.is_some() && request.household.is_some() && request.issued_on.is_none();
    let periods = &options.depot.as_ref().filter(|_| is_dated_issue)?.ration_periods;
    iter_items(request).filter_map(|item| periods.get(item)).map(|period| period.end).min()
}
