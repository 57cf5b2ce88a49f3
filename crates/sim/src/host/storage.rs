//! The path of the core's writes to the disk, and back at boot.

use slotledger_core_api::{CertifiedState, Commit, Installation, Ticket, Write, WriteId};
use slotledger_ledger::Ledger;
use slotledger_scenario::{CommitRow, Reply};

use super::{Host, Readiness};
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

    pub(super) fn queue_write(&mut self, world: &mut World, id: WriteId, write: Write) {
        let Some(process) = &mut self.process else { return };
        match &write {
            Write::VotingState(_) | Write::Checkpoint(_) | Write::StartDownload(_) | Write::ExtendDownload(_) => {}
            Write::Install(installation) => {
                if self.is_honest
                    && let Err(cause) = world.safety.check_installation(process.written_height, installation)
                {
                    return world.report_violation(self.index, cause);
                }
                process.written_height = installation.state.ledger.height();
                process.queued_tickets.retain(|ticket| !installation.unknown_tickets.contains(ticket));
            }
            Write::Pending(ticket, _) => process.queued_tickets.push_back(*ticket),
            Write::Commit(commit) => {
                if self.is_honest
                    && let Err(cause) = world.safety.check_commit(process.written_height, &commit.block)
                {
                    return world.report_violation(self.index, cause);
                }
                process.written_height = commit.block.block.height;
                world.profile.record_commit(world.now_us, process.written_height);
                process
                    .queued_tickets
                    .retain(|&ticket| commit.own_entries.iter().all(|own| own.ticket != Some(ticket)));
            }
        }
        process.write_buffer.push(id, write);
    }

    /// Makes the writes of a finished sync durable, and tells the client and the core. Returns whether there was one.
    pub(super) fn finish_sync(&mut self, world: &mut World) -> bool {
        let Some(process) = &mut self.process else { return false };
        let writes = process.write_buffer.finish_sync(world.now_us);
        let Some(&(last_id, _)) = writes.last() else { return false };
        let is_recovery_synced = matches!(process.readiness, Readiness::AwaitingSync(id) if id <= last_id);
        process
            .processor
            .run_inline(world.now_us, || process.node.handle_synced(world.get_local_us(self.index), last_id));
        for (_, write) in writes {
            match write {
                Write::VotingState(state) => self.disk.voting_state = Some(state),
                Write::Pending(ticket, entry) => {
                    self.disk.pending_entries.push_back((ticket, entry));
                    self.reply(world, ticket, Reply::Pending);
                }
                Write::Commit(commit) => self.store_commit(world, *commit),
                Write::Checkpoint(state) => self.store_checkpoint(world, &state),
                Write::StartDownload(bytes) => self.disk.download = bytes,
                Write::ExtendDownload(bytes) => self.disk.download.extend(bytes),
                Write::Install(installation) => self.store_installation(world, *installation),
            }
        }
        if is_recovery_synced {
            self.start_serving(world);
        }
        true
    }

    pub fn store_checkpoint(&mut self, world: &mut World, state: &CertifiedState) {
        match world.encode_state(&state.ledger) {
            Ok(stream) => self.disk.chain.lock().add_checkpoint(state.proof, stream),
            Err(error) => world.report_violation(self.index, format!("cannot encode its state: {error}")),
        }
    }

    fn store_installation(&mut self, world: &mut World, installation: Installation) {
        let Installation { state, has_own_entries, unknown_tickets, .. } = installation;
        self.record_height(world, &state.ledger);
        self.store_checkpoint(world, &state);
        world.profile.installation_count += 1;
        self.disk.download.clear();
        if has_own_entries {
            self.disk.skipped_entries_height = Some(state.ledger.height());
        }
        self.disk.base_ledger = Some(state.ledger);
        self.disk.pending_entries.retain(|(ticket, _)| !unknown_tickets.contains(ticket));
        unknown_tickets.into_iter().for_each(|ticket| self.store_result(world, ticket, Reply::Unknown));
    }

    fn store_result(&mut self, world: &mut World, ticket: Ticket, reply: Reply) {
        self.disk.results.insert(ticket, reply);
        if self.is_serving() {
            self.reply(world, ticket, reply);
        }
    }

    fn store_commit(
        &mut self,
        world: &mut World,
        Commit { block, outcomes, own_entries, unknown_tickets, is_last_sender, .. }: Commit,
    ) {
        self.disk.is_last_sender = is_last_sender;
        self.disk.pending_entries.retain(|(ticket, _)| !unknown_tickets.contains(ticket));
        unknown_tickets.into_iter().for_each(|ticket| self.store_result(world, ticket, Reply::Unknown));
        let (height, block_hash, state_root) = (block.block.height, block.block_hash, block.state_root);
        world.commits.push(CommitRow { node: self.index, time_us: world.now_us, height, block_hash, state_root });
        self.disk.chain.lock().blocks.insert(height, world.safety.intern_block(block));
        for own in own_entries {
            let Some(ticket) = own.ticket else {
                self.disk.orphan_heights.insert(own.entry, height);
                continue;
            };
            let pending_entries = &mut self.disk.pending_entries;
            let position = pending_entries.iter().position(|pending| (pending.0, &pending.1) == (ticket, &own.entry));
            if position.and_then(|position| pending_entries.remove(position)).is_none() {
                return world
                    .report_violation(self.index, format!("resolved ticket {ticket} with another entry, or twice"));
            }
            let outcome = (&outcomes[own.index]).into();
            let result = slotledger_scenario::Commit { height, index: own.index as u32, outcome };
            self.store_result(world, ticket, Reply::Committed(result));
        }
    }
}
