//! The depot's client and the node's answers to it: what the HTTP API does on a real node.

use slotledger_core_api::{Core, SubmissionNumber, SubmitError};
use slotledger_http_api::Role;
use slotledger_ledger::EncodedEntry;
use slotledger_replica::{
    AdmissionError, Admitted, Attempt, DateAnswer, DateRefusal, Draft, HostClock, REVIEW_INTERVAL_US, Refusal,
    StaleReason, Store, Submission, SubmissionState,
};
use slotledger_scenario::{Commit, Reply, SECOND_US};

use super::{Host, Process};
use crate::queue::Event;
use crate::world::World;

/// Returns the workload row of `submission`. A row's index is its id.
pub(super) fn get_row_index(submission: &Submission) -> Option<usize> {
    submission.id.as_ref()?.parse().ok()
}

impl Host {
    /// Answers the client's waiting queries about the entries that earlier processes accepted.
    pub(super) fn start_serving(&mut self, world: &mut World) {
        self.review_state(world);
        for row_index in self.client.get_pending_rows().collect::<Vec<_>>() {
            match self.disk.find_submission(&row_index.to_string()) {
                Ok(Some(submission)) => self.reply_from_disk(world, submission.ticket),
                Ok(None) if self.notices_losses_late => self.lost_rows.push(row_index),
                Ok(None) => self.reply(world, row_index, Reply::NotFound),
            }
        }
    }

    pub(super) fn review_state(&mut self, world: &mut World) {
        for row_index in std::mem::take(&mut self.lost_rows) {
            self.reply(world, row_index, Reply::NotFound);
        }
        let clock = self.read_clock(world);
        let Some(Process { node, replica, view, next_review_us, .. }) = &mut self.process else { return };
        *next_review_us = world.now_us + REVIEW_INTERVAL_US;
        let status = node.core.get_status(clock.monotonic_us);
        let submit = |submission| node.submit(clock.monotonic_us, submission);
        let Ok(review) = replica.review_state(view, &self.disk, &status, clock, submit);
        node.apply_review(clock.monotonic_us, review);
    }

    fn read_clock(&self, world: &World) -> HostClock {
        let day = i64::from(world.genesis_ledger.date().to_epoch_days());
        let unix_ms = (day * 86_400_000 + self.clock_error_ms + world.now_us / 1000).max(0) as u64;
        HostClock { unix_ms, monotonic_us: world.get_local_us(self.index), is_continuous: true }
    }

    /// Sends the client's next submission, if it is due.
    pub fn handle_submit(&mut self, world: &mut World) {
        self.armed_submit_us.take_if(|armed_us| *armed_us <= world.now_us);
        let Some(request) = self.client.poll_submission(world.now_us) else { return self.arm_submit(world) };
        let row_index = request.row_index;
        let mut result = self.submit_row(world, row_index, request.first_tried_height);
        if let Err(Refusal::MayBeRetry(height)) = result {
            // The client sent no height, so it knows that this is its first try.
            self.client.observe_height(height);
            result = self.submit_row(world, row_index, Some(height));
        }
        match result {
            Ok(ticket) => {
                self.unanswered_row = Some(row_index);
                self.reply_from_disk(world, ticket);
            }
            Err(Refusal::Core(SubmitError::QueueFull { retry_after_s })) => {
                world.profile.refusal_count += 1;
                self.reply(
                    world,
                    row_index,
                    Reply::Failed { retry_after_us: Some(i64::from(retry_after_s) * SECOND_US) },
                );
            }
            Err(_) => self.reply(world, row_index, Reply::Failed { retry_after_us: None }),
        }
    }

    /// Submits a row of the workload. If the node asks for today's date, the clerk states the true one.
    pub fn submit_row(
        &mut self,
        world: &mut World,
        row_index: usize,
        first_tried_height: Option<u64>,
    ) -> Result<SubmissionNumber, Refusal> {
        let (id, entry) = (row_index.to_string(), world.entries[row_index].clone());
        match self.submit_entry(world, id.clone(), entry.clone(), first_tried_height, None) {
            Err(Refusal::Date(DateRefusal::Question(question))) => {
                let date = world.genesis_ledger.date().add_days((world.now_us / (86_400 * SECOND_US)) as _);
                let mut values = question.answers.iter().filter_map(|it| it.fields.get("current_date")?.as_str());
                let answer = values.find(|value| value.starts_with(&date.to_string()));
                let answer = answer.map(|value| value.parse().expect("the node offers valid answers"));
                self.submit_entry(world, id, entry, first_tried_height, answer)
            }
            result => result,
        }
    }

    /// Does what `POST /v1/entries` does before it waits. `current_date` is the clerk's answer to that question.
    pub fn submit_entry(
        &mut self,
        world: &mut World,
        id: String,
        entry: EncodedEntry,
        first_tried_height: Option<u64>,
        current_date: Option<DateAnswer>,
    ) -> Result<SubmissionNumber, Refusal> {
        let _span = self.enter_span(world);
        let clock = self.read_clock(world);
        let process = self.process.as_mut().filter(|process| !self.is_paused && process.view.is_recovered);
        let Process { node, replica, view, processor, .. } = process.ok_or(StaleReason::NotRecovered)?;
        let draft = Draft::new(view.ledger.describe_entry(&entry), String::new(), Role::Supervisor);
        let attempt = Attempt::new(id, first_tried_height, Draft { current_date, ..draft });
        let submit = |submission| processor.run_inline(world.now_us, || node.submit(clock.monotonic_us, submission));
        let result = replica.admit_request(view, &self.disk, &attempt, clock, submit);
        self.finish_inputs(world);
        match result.map_err(|AdmissionError::Refused(refusal)| refusal)? {
            Admitted::Submission(ticket) => Ok(ticket),
            admitted => unreachable!("{admitted:?} needs a request with a name or a pack, or a precondition"),
        }
    }

    /// Tells the client the state of the submission with `ticket`, if that is one of its rows and on the disk.
    pub(super) fn reply_from_disk(&mut self, world: &mut World, ticket: SubmissionNumber) {
        let Some(submission) = self.disk.get_submission(ticket) else { return };
        let Some(row_index) = get_row_index(submission) else { return };
        let reply = match &submission.state {
            SubmissionState::Pending => Reply::Pending,
            SubmissionState::Unknown => Reply::Unknown,
            SubmissionState::Committed(position, outcome) => Reply::Committed(Commit {
                height: position.height,
                index: position.index as u32,
                outcome: outcome.into(),
            }),
        };
        self.reply(world, row_index, reply);
    }

    pub(super) fn reply(&mut self, world: &mut World, row_index: usize, reply: Reply) {
        tracing::trace!(row_index, ?reply);
        self.unanswered_row.take_if(|unanswered| *unanswered == row_index);
        if reply == Reply::Unknown {
            world.profile.unknown_rows.push(row_index);
        }
        self.client.handle_reply(world.now_us, row_index, reply);
        self.arm_submit(world);
    }

    /// Queues the client's next submission, unless an earlier wake-up is queued.
    pub(super) fn arm_submit(&mut self, world: &mut World) {
        let Some(due_us) = self.client.next_submission_us().map(|due_us| due_us.max(world.now_us)) else { return };
        if self.armed_submit_us.is_none_or(|armed_us| due_us < armed_us) {
            self.armed_submit_us = Some(due_us);
            world.events.push(due_us, Event::Submit(self.index));
        }
    }
}
