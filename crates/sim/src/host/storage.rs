//! The path of the core's writes to the disk, and back at boot.

use slotledger_core_api::{CertifiedState, Commit, Core, SubmissionNumber};
use slotledger_ledger::Ledger;
use slotledger_replica::{ChainStep, SubmissionState, WriteBatch};
use slotledger_scenario::CommitRow;

use super::requests::get_row_index;
use super::{Host, Process};
use crate::world::World;

impl Host {
    /// Replays the disk's blocks, and records the height at which the node restarts.
    pub(super) fn load_ledger(&self, world: &mut World) -> Ledger {
        let mut ledger = self.disk.base_ledger.as_ref().unwrap_or(&world.genesis_ledger).clone();
        for block in self.disk.chain.lock().iter_blocks(ledger.height() + 1) {
            match ledger.execute(&block.block) {
                Ok(execution) => ledger.apply(execution),
                Err(error) => world.report_violation(self.index, format!("stored an invalid block: {error}")),
            }
        }
        if ledger.height() > 0 {
            self.record_height(world, &ledger);
        }
        ledger
    }

    fn record_height(&self, world: &mut World, ledger: &Ledger) {
        let (height, block_hash, state_root) = (ledger.height(), ledger.block_hash(), ledger.state_root());
        world.commits.push(CommitRow { node: self.index, time_us: world.now_us, height, block_hash, state_root });
    }

    /// Checks the core's new writes and queues them for the disk.
    pub(super) fn queue_writes(&mut self, world: &mut World) {
        let Some(process) = &mut self.process else { return };
        let Some(batch) = process.node.take_batch() else { return };
        for submission in
            batch.submissions.iter().filter(|submission| matches!(submission.state, SubmissionState::Pending))
        {
            process.queued_rows.insert(submission.ticket, get_row_index(submission));
        }
        for step in &batch.chain_steps {
            let result = match step {
                _ if !self.is_honest => Ok(()),
                ChainStep::Commit(commit) => world.safety.check_commit(process.written_height, commit),
                ChainStep::Install(installation) => {
                    world.safety.check_installation(process.written_height, installation)
                }
            };
            if let Err(cause) = result {
                return world.report_violation(self.index, cause);
            }
            process.written_height = step.header().height;
            world.profile.record_commit(world.now_us, process.written_height);
            for ticket in list_resolved_tickets(step) {
                process.queued_rows.remove(&ticket);
            }
        }
        process.write_buffer.push(batch);
    }

    /// Makes the writes of a finished sync durable, and tells the client and the core. Returns whether there was one.
    pub(super) fn finish_sync(&mut self, world: &mut World) -> bool {
        let Some(batch) = self.process.as_mut().and_then(|process| process.write_buffer.finish_sync(world.now_us))
        else {
            return false;
        };
        world.profile.sync_count += 1;
        if let Err(cause) = self.store_batch(world, &batch) {
            world.report_violation(self.index, cause);
        }
        let Some(Process { node, processor, view, .. }) = &mut self.process else { return false };
        if let Some(id) = batch.last_write_id {
            processor.run_inline(world.now_us, || node.core.handle_synced(world.get_local_us(self.index), id));
        }
        let new_tickets = batch.submissions.iter().map(|submission| submission.ticket);
        let changed_tickets =
            Vec::from_iter(new_tickets.chain(batch.chain_steps.iter().flat_map(list_resolved_tickets)));
        let was_recovered = view.is_recovered;
        view.apply_batch(*batch);
        if was_recovered {
            changed_tickets.into_iter().for_each(|ticket| self.reply_from_disk(world, ticket));
        } else if view.is_recovered {
            self.start_serving(world);
        }
        true
    }

    fn store_batch(&mut self, world: &mut World, batch: &WriteBatch) -> Result<(), String> {
        let Some(process) = &mut self.process else { return Ok(()) };
        batch.write_to(&mut self.disk, &mut process.stored_committee)?;
        self.has_airtime_marker = batch.airtime_marker.unwrap_or(self.has_airtime_marker);
        self.is_vote_record_copy &= batch.vote_record.is_none();
        self.vote_record = batch.vote_record.clone().or(self.vote_record.take());
        for step in &batch.chain_steps {
            match step {
                ChainStep::Commit(commit) => self.record_commit(world, commit)?,
                ChainStep::Install(installation) => {
                    self.record_height(world, &installation.state.ledger);
                    self.store_checkpoint(world, &installation.state);
                    self.disk.base_ledger = Some(installation.state.ledger.clone());
                    world.profile.installation_count += 1;
                }
            }
        }
        batch.checkpoint.iter().for_each(|state| self.store_checkpoint(world, state));
        Ok(())
    }

    pub fn store_checkpoint(&mut self, world: &mut World, state: &CertifiedState) {
        match world.encode_state(&state.ledger) {
            Ok(stream) => self.disk.chain.lock().add_checkpoint(state.proof, stream),
            Err(error) => world.report_violation(self.index, format!("cannot encode its state: {error}")),
        }
    }

    fn record_commit(&mut self, world: &mut World, commit: &Commit) -> Result<(), String> {
        let (height, block_hash, state_root) = (commit.header.height, commit.block.block_hash, commit.block.state_root);
        world.commits.push(CommitRow { node: self.index, time_us: world.now_us, height, block_hash, state_root });
        self.disk.chain.lock().blocks.entry(height).and_modify(|block| world.safety.intern_block(block));
        for own in commit.own_entries.iter().filter(|_| self.is_honest) {
            let Some(submission) = own.ticket.and_then(|ticket| self.disk.get_submission(ticket)) else { continue };
            if submission.entry != own.entry {
                return Err(format!("resolved ticket {} with another entry", submission.ticket));
            }
            if let Some(row_index) = get_row_index(submission) {
                world.safety.check_position(row_index, (height, own.index))?;
            }
        }
        Ok(())
    }
}

fn list_resolved_tickets(step: &ChainStep) -> Vec<SubmissionNumber> {
    match step {
        ChainStep::Commit(commit) => commit
            .own_entries
            .iter()
            .filter_map(|own| own.ticket)
            .chain(commit.unknown_tickets.iter().copied())
            .collect(),
        ChainStep::Install(installation) => installation.unknown_tickets.clone(),
    }
}
