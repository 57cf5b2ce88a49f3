//! A core whose writes are collected into batches.

use slotledger_core_api::{Core, Event, Job, Output, SubmissionNumber, SubmitError, Write};
use slotledger_ledger::Committee;

use crate::batch::WriteBatch;
use crate::calendar::Review;
use crate::records::{Submission, SubmissionState};

/// An [`Output`] other than a write.
pub enum Action {
    /// Hand this frame to the radio, for this start time on the node's clock.
    Transmit(i64, Vec<u8>),
    /// Run this job on the worker.
    Compute(Job),
    /// Something happened that is worth measuring. It is logged already.
    Event(Event),
}

/// Wraps a core. After each call into it, drain [`BatchingCore::poll_action`], then [`BatchingCore::take_batch`].
pub struct BatchingCore<C> {
    /// The core.
    pub core: C,
    /// The committee after the last write.
    committee: Committee,
    batch: WriteBatch,
}

impl<C: Core> BatchingCore<C> {
    /// Wraps a `core` that has just booted. `abandoned_tickets` is from [`BootState`](crate::BootState).
    pub fn new(core: C, abandoned_tickets: Vec<SubmissionNumber>) -> Self {
        let committee = core.ledger().committee().clone();
        Self { core, committee, batch: WriteBatch { abandoned_tickets, ..WriteBatch::default() } }
    }

    /// Queues `submission` for the disk, unless it is pending and the core refuses its entry.
    pub fn submit(&mut self, now_us: i64, submission: Submission) -> Result<(), SubmitError> {
        if matches!(submission.state, SubmissionState::Pending) {
            self.core.submit(now_us, submission.ticket, submission.entry.clone())?;
        }
        self.batch.submissions.push(submission);
        Ok(())
    }

    /// Passes the result of [`Replica::review_state`](crate::Replica::review_state) to the core.
    pub fn apply_review(&mut self, now_us: i64, review: Review) {
        self.core.set_hold(now_us, review.hold, review.reviewed_dates);
    }

    /// Returns the core's next request that is not a write.
    pub fn poll_action(&mut self) -> Option<Action> {
        loop {
            match self.core.poll_output()? {
                Output::Transmit { start_us, payload } => return Some(Action::Transmit(start_us, payload)),
                Output::Compute(job) => return Some(Action::Compute(job)),
                Output::Write { id, write } => {
                    self.follow_committee(&write);
                    self.batch.push_write(id, write);
                }
                Output::Event(event) => {
                    self.record_event(&event);
                    return Some(Action::Event(event));
                }
            }
        }
    }

    /// Returns the writes since the last call, if there are any.
    pub fn take_batch(&mut self) -> Option<WriteBatch> {
        if self.batch.is_empty() {
            return None;
        }
        self.batch.ledger = (!self.batch.chain_steps.is_empty()).then(|| self.core.ledger().clone().into());
        Some(std::mem::take(&mut self.batch))
    }

    fn follow_committee(&mut self, write: &Write) {
        let (height, committee) = match write {
            Write::Commit(commit) => (commit.header.height, &commit.next_committee),
            Write::Install(installation) => (installation.state.ledger.height(), installation.state.ledger.committee()),
            _ => return,
        };
        if committee.hash() != self.committee.hash() {
            let (old_members, new_members) = (self.committee.members(), committee.members());
            let evicted_depots = Vec::from_iter(old_members.difference(&new_members).iter());
            let key_pairs = self.committee.public_keys().iter().zip(committee.public_keys()).enumerate();
            let replaced_depots =
                Vec::from_iter(key_pairs.filter(|(_, (old, new))| old != new).map(|(depot, _)| depot));
            let added_depots = Vec::from_iter(new_members.difference(&old_members).iter());
            tracing::info!(
                height,
                ?evicted_depots,
                ?added_depots,
                ?replaced_depots,
                quorum = committee.quorum(),
                "committee changed"
            );
            self.committee = committee.clone();
        }
    }

    fn record_event(&mut self, event: &Event) {
        match *event {
            Event::LeaderChanged(leader, reason) => tracing::info!(leader, ?reason, "leader changed"),
            Event::Recovered => {
                tracing::info!("caught up; reads and submissions are enabled");
                self.batch.is_recovered = true;
            }
            Event::Diverged { height } => self.batch.diverged_height = Some(height),
            _ => tracing::debug!(?event, "protocol event"),
        }
    }
}
