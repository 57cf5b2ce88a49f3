//! Submits the rows of a plan in order, for as long as what the plan assumed still holds.

use std::collections::HashSet;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use serde_json::json;
use slotledger_client::ClientError;
use slotledger_http_api::{EntryReply, EntryStatus, MAX_SERIES_BYTES, MAX_SERIES_LENGTH};
use slotledger_ledger::{Answer, Date, EntryRequest, Question};
use slotledger_records::import::{DepotState, Plan, Prediction, StatedRequest, Step, SubmissionState, format_list};

use super::node_state::{History, NodeReader};
use crate::progress::create_progress_bar;

/// The longest time for which the ledger's date is taken to be the same.
const DATE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The longest time that one request waits for a commit.
const MAX_WAIT_S: u64 = 30;

/// The room in a series that an entry needs for its date and its answers.
const STATEMENT_BYTES: usize = 96;

/// The file must be compared with the node's entries again.
#[derive(Debug)]
pub(super) struct OutdatedPlan(pub &'static str);

impl fmt::Display for OutdatedPlan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0)
    }
}

impl std::error::Error for OutdatedPlan {}

/// What became of one entry of the file.
pub(super) struct RowResult {
    /// The row's line, or `None` for a reversal that corrects one.
    pub line: Option<u64>,
    /// Text such as `line 4`.
    pub name: String,
    /// A final reply, or `None` if the node has lost the entry's id.
    pub reply: Option<EntryReply>,
    /// Whether the entry was final before this command.
    pub is_repeat: bool,
}

/// The body of a submission or a prediction, without its id.
#[derive(Serialize)]
struct Body<'a> {
    #[serde(flatten)]
    request: &'a EntryRequest,
    #[serde(skip_serializing_if = "Option::is_none")]
    current_date: Option<&'a str>,
}

pub(super) struct Submitter<'a> {
    node: &'a NodeReader<'a>,
    /// The ids that the node has accepted from this command, under any plan.
    submitted_ids: HashSet<String>,
}

impl<'a> Submitter<'a> {
    pub fn new(node: &'a NodeReader<'a>) -> Self {
        Self { node, submitted_ids: HashSet::new() }
    }

    pub fn count_submitted_rows(&self) -> usize {
        self.submitted_ids.len()
    }

    /// Keeps a second plan with `--retry-rejected` from retrying what this command has submitted.
    pub fn hide_own_rejections(&self, history: &mut History) {
        let rejections = history.submissions.iter_mut().filter(|it| it.state == SubmissionState::Rejected);
        rejections.filter(|it| self.submitted_ids.contains(&it.id)).for_each(|it| it.state = SubmissionState::Accepted);
    }

    /// Returns the ids of the `steps` that this host has sent to another depot, and the question about them.
    pub fn find_rows_of_other_depots<'s>(&self, steps: &'s [Step]) -> anyhow::Result<(Vec<&'s str>, Option<Question>)> {
        let (mut ids, mut descriptions) = (Vec::new(), Vec::new());
        for step in create_progress_bar("checking rows", steps.len() as u64).wrap_iter(steps.iter()) {
            match self.node.client.check_other_depots(&step.id, |other| step.may_be_request(other)) {
                Err(ClientError::OtherDepot { first_depot, .. }) => {
                    ids.push(step.id.as_str());
                    descriptions.push(format!("{} was first sent to depot {first_depot}", step.describe()));
                }
                result => result?,
            }
        }
        let text = format!(
            "This machine has sent equal rows to another depot:{}\nDid the same goods move at this depot too?",
            format_list(descriptions.into_iter())
        );
        let answers = [
            Answer::new("Yes, they are separate events: book them here too", json!({"separate_events": null})),
            Answer::new("No, the file is the other depot's: import nothing", json!({})),
        ];
        let question = (!ids.is_empty()).then(|| Question::new("other_depot", text, answers));
        Ok((ids, question))
    }

    pub fn predict_series(
        &self,
        requests: &[EntryRequest],
        current_date: Option<&str>,
    ) -> anyhow::Result<Vec<Prediction>> {
        if requests.is_empty() {
            return Ok(Vec::new());
        }
        let bodies = Vec::from_iter(requests.iter().map(|request| Body { request, current_date }));
        let predictions = self.node.retry(|client| client.predict_series(&bodies))?;
        let predictions =
            predictions.into_iter().map(|prediction| match (prediction.refusal, prediction.verdict.reason) {
                (Some(problem), _) => {
                    problem.question.map_or(Prediction::Refused(problem.detail), Prediction::Question)
                }
                (None, reason) => reason.map_or(Prediction::Applied, Prediction::Rejected),
            });
        Ok(predictions.collect())
    }

    /// Submits each of `steps` once the node has accepted the one before. Fails with [`OutdatedPlan`] if `history` or `depot`
    /// no longer describe the node.
    pub fn submit_steps(
        &mut self,
        (steps, requests): (&[Step], &[StatedRequest]),
        history: &History,
        depot: &DepotState,
        current_date: Option<&str>,
    ) -> anyhow::Result<()> {
        // One transaction keeps the state directory unlocked while the rows are submitted.
        self.node
            .client
            .bind_entries(steps.iter().zip(requests).map(|(step, stated)| (step.id.as_str(), stated.get_request())))?;
        let mut previous_id = history.last_id.as_str();
        let mut date_check = None::<(Instant, Date)>;
        let bar = create_progress_bar("submitting", steps.len() as u64);
        for (step, stated) in bar.wrap_iter(steps.iter().zip(requests)) {
            let request = stated.complete(|id| anyhow::Ok(self.wait_for_commit(id)?.sequence));
            let request = &request.with_context(|| describe_failure(&step.describe()))?;
            let client = self.node.client.continue_series(&step.source.format_json(), previous_id, history.height);
            let period_end = get_period_end(step, depot);
            let result = client.retry_until(self.node.timeout.compute_deadline(), |client| {
                if period_end.is_some() && date_check.is_none_or(|(time, _)| time.elapsed() > DATE_CHECK_INTERVAL) {
                    date_check = Some((Instant::now(), client.get_status()?.date));
                }
                if period_end.zip(date_check).is_some_and(|(end, (_, date))| date >= end) {
                    return Ok(None);
                }
                let result = client.submit_entry(&step.id, &Body { request, current_date }, 0);
                bar.set_message(result.as_ref().err().map(|error| format!("(retrying: {error})")).unwrap_or_default());
                result.map(Some)
            });
            let result = match result {
                Ok(None) => Err(OutdatedPlan("a ration period has ended").into()),
                Ok(Some(reply)) if reply.status == EntryStatus::Unknown => {
                    Err(OutdatedPlan("the node lost its disk").into())
                }
                Err(ClientError::Question(_)) => Err(OutdatedPlan("the node has a new question").into()),
                Err(error) if error.get_http_status() == Some(412) => {
                    Err(OutdatedPlan("another import is running, or the node lost its disk").into())
                }
                result => result.map(drop).map_err(anyhow::Error::from),
            };
            result.with_context(|| describe_failure(&step.describe()))?;
            self.submitted_ids.insert(step.id.clone());
            previous_id = &step.id;
            // The node knows a printed card only once its replacement has committed.
            if request.new_card.is_some_and(|card| card.to_number().is_none()) {
                self.wait_for_commit(&step.id).with_context(|| describe_failure(&step.describe()))?;
            }
        }
        Ok(())
    }

    /// Waits for the commits of the steps of `plan` and of its kept rows. Returns their results, those of the steps first.
    pub fn collect_results(&self, plan: &Plan, history: &History) -> anyhow::Result<Vec<RowResult>> {
        let steps = plan.steps.iter().map(|step| (step.line, step.describe(), step.id.as_str(), false));
        let kept_rows = plan.kept_rows.iter().map(|row| {
            let earlier = &history.submissions[row.entry_index];
            let is_final = earlier.sequence.is_some() || earlier.has_lost_id();
            (Some(row.line), format!("line {}", row.line), earlier.id.as_str(), is_final)
        });
        let read_result = |(line, name, id, is_final): (Option<u64>, String, &str, bool)| {
            let reply = (!id.is_empty())
                .then(|| self.wait_for_commit(id))
                .transpose()
                .with_context(|| describe_failure(&name))?;
            Ok(RowResult { line, name, reply, is_repeat: is_final && !self.submitted_ids.contains(id) })
        };
        let bar = create_progress_bar("committing", (plan.steps.len() + plan.kept_rows.len()) as u64);
        bar.wrap_iter(steps.chain(kept_rows)).map(read_result).collect()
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

/// Returns how many of the leading `steps` a node can predict at once.
pub(super) fn count_predictable_steps(steps: &[Step]) -> usize {
    let mut series_bytes = 0;
    let has_room = |step: &&Step| {
        series_bytes += serde_json::to_vec(&step.request).map_or(0, |json| json.len()) + STATEMENT_BYTES;
        series_bytes < MAX_SERIES_BYTES
    };
    steps.iter().take(MAX_SERIES_LENGTH).take_while(has_room).count()
}

/// Returns the question whether to book the steps before `first_step`, which is the first that the node has not predicted.
pub(super) fn ask_about_unchecked_rows(first_step: &Step) -> Question {
    let text = format!(
        "The file is too long to be checked at once. From {} on, its rows can be checked only after the earlier ones are \
         booked, and the ledger may then reject some. Should it be booked in parts?",
        first_step.describe()
    );
    let answers = [
        Answer::new("Yes, and record any such row as rejected", json!({"rejected_rows": "submit"})),
        Answer::new("No, import nothing, so that I can split the file", json!({})),
    ];
    Question::new("rejected_rows", text, answers)
}

fn describe_failure(name: &str) -> String {
    format!("stopped at {name}; repeating the command applies nothing twice")
}

/// Returns the date from which the ledger would reject a dated issue, because its ration period has ended.
fn get_period_end(step: &Step, depot: &DepotState) -> Option<Date> {
    let request = &step.request;
    let is_dated_issue = step.get_date().is_some() && request.household.is_some() && request.issued_on.is_none();
    let items = request.item.iter().chain(request.lines.iter().flatten().map(|line| &line.item));
    items.filter(|_| is_dated_issue).filter_map(|item| depot.ration_periods.get(item)).map(|period| period.end).min()
}
