//! The depot's client and the node's answers to it: what the HTTP API does on a real node.

use slotledger_core_api::{SubmitError, Ticket};
use slotledger_scenario::{Reply, SECOND_US, Submission};

use super::{Host, Readiness};
use crate::queue::Event;
use crate::world::World;

impl Host {
    pub(super) fn is_serving(&self) -> bool {
        !self.is_paused && self.process.as_ref().is_some_and(|process| process.readiness == Readiness::Ready)
    }

    /// Answers the client's waiting queries about the entries that earlier processes accepted.
    pub(super) fn start_serving(&mut self, world: &mut World) {
        let Some(process) = &mut self.process else { return };
        process.readiness = Readiness::Ready;
        for row_index in self.client.get_pending_rows().collect::<Vec<_>>() {
            let ticket = row_index as Ticket;
            self.reply(world, ticket, self.find_entry(ticket).unwrap_or(Reply::NotFound));
        }
    }

    /// Sends the client's next submission, if it is due.
    pub fn handle_submit(&mut self, world: &mut World) {
        let _span = self.enter_span(world);
        self.armed_submit_us.take_if(|armed_us| *armed_us <= world.now_us);
        let Some(Submission { row_index, first_tried_height }) = self.client.poll_submission(world.now_us) else {
            return self.arm_submit(world);
        };
        let (ticket, entry) = (row_index as Ticket, world.entries[row_index].clone());
        if !self.is_serving() {
            return self.reply_failed(world, ticket, None);
        }
        let orphan_height = self.disk.orphan_heights.get(&entry).copied().max(self.disk.skipped_entries_height);
        let may_be_recorded = first_tried_height.zip(orphan_height).is_some_and(|(tried, orphan)| tried < orphan);
        if let Some(reply) = self.find_entry(ticket).or(may_be_recorded.then_some(Reply::Unknown)) {
            return self.reply(world, ticket, reply);
        }
        let Some(process) = &mut self.process else { return };
        match process.node.submit(world.get_local_us(self.index), ticket, entry) {
            Ok(()) => process.unanswered_ticket = Some(ticket),
            Err(SubmitError::NotRecovered | SubmitError::OutOfSync) => self.reply_failed(world, ticket, None),
            Err(SubmitError::QueueFull { retry_after_s }) => {
                world.profile.refusal_count += 1;
                self.reply_failed(world, ticket, Some(i64::from(retry_after_s) * SECOND_US));
            }
        }
        self.finish_inputs(world);
    }

    fn find_entry(&self, ticket: Ticket) -> Option<Reply> {
        let result = self.disk.results.get(&ticket).copied();
        result.or_else(|| self.disk.is_pending(ticket).then_some(Reply::Pending))
    }

    pub(super) fn reply_failed(&mut self, world: &mut World, ticket: Ticket, retry_after_us: Option<i64>) {
        self.reply(world, ticket, Reply::Failed { retry_after_us });
    }

    pub(super) fn reply(&mut self, world: &mut World, ticket: Ticket, reply: Reply) {
        tracing::trace!(ticket, ?reply);
        if let Some(process) = &mut self.process {
            process.unanswered_ticket.take_if(|unanswered| *unanswered == ticket);
        }
        if reply == Reply::Unknown {
            world.profile.unknown_rows.push(ticket as usize);
        }
        self.client.handle_reply(world.now_us, ticket as usize, reply);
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
