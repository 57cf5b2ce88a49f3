//! The order of the rules within a block.

use std::sync::Arc;

use crate::{Block, Movement, Outcome, rules::Executor, state::State};

/// The part of an execution that the rules determine.
pub(crate) struct BlockResult {
    pub state: State,
    pub outcomes: Vec<Outcome>,
    pub sequences: Vec<u64>,
    pub movements: Vec<Movement>,
    /// By batch, the number of its entries that were executed.
    pub entry_counts: Vec<usize>,
}

impl Executor<'_> {
    /// Executes a block whose structure is valid. If it `is_limited`, entries beyond their depot's share of work are skipped.
    pub fn execute_block(self, block: &Block, is_limited: bool) -> BlockResult {
        self.execute_batches(block, is_limited, |_, _| ())
    }

    /// Calls `observe` with a rising index: before each entry, after the last, and after the operations that are due.
    pub fn execute_observed_block(self, block: &Block, observe: impl FnMut(&mut Self, usize)) -> BlockResult {
        self.execute_batches(block, false, observe)
    }

    fn execute_batches(
        mut self,
        block: &Block,
        is_limited: bool,
        mut observe: impl FnMut(&mut Self, usize),
    ) -> BlockResult {
        let entry_count = block.count_entries();
        let (mut outcomes, mut sequences) = (Vec::with_capacity(entry_count), Vec::with_capacity(entry_count));
        self.start_count_rules();
        match self.has_version_4_rules() {
            true => self.start_version_4_rules(),
            false => self.record_upgrade(),
        }
        self.collect_expired_households(entry_count);
        self.delete_expired_changes(entry_count);
        if !self.has_legacy_rules() {
            match self.has_version_4_rules() {
                true => self.start_block_date(block),
                false => self.record_legacy_date_reports(block),
            }
            self.apply_dated_operations();
        }
        if self.has_frozen_rules() {
            self.start_lot_history();
        }
        let accounts = self.open_work_accounts(&Vec::from_iter(block.batches.iter().map(|batch| batch.depot)));
        let mut entry_counts = Vec::with_capacity(accounts.len());
        for (batch, mut account) in block.batches.iter().zip(accounts) {
            self.start_batch(batch.depot);
            let first_index = outcomes.len();
            for entry in &batch.entries {
                if is_limited && !account.allows_entry() {
                    break;
                }
                observe(&mut self, outcomes.len());
                sequences.push(self.depot_record.next_sequence);
                outcomes.push(self.execute_charged_entry(entry, &mut account));
            }
            entry_counts.push(outcomes.len() - first_index);
            self.close_work_account(account);
            self.transaction.put(batch.depot, &self.depot_record);
        }
        observe(&mut self, entry_count);
        self.apply_scheduled_operations();
        self.admit_ready_wave();
        let is_committee_changed = !Arc::ptr_eq(&self.committee, &self.parent.committee);
        if !self.has_legacy_rules() {
            if is_committee_changed && self.has_version_4_rules() {
                self.advance_date(self.get_date_record());
            } else if is_committee_changed {
                self.advance_legacy_date(self.transaction.get(()).unwrap_or_default());
            }
            self.apply_dated_operations();
        }
        self.end_liveness_check();
        self.release_limit_overdraws();
        self.count_committee_change();
        self.delete_outdated_publications();
        if self.has_announcement || is_committee_changed {
            self.activate_announced_rules();
        }
        observe(&mut self, entry_count + 1);
        let movements = std::mem::take(&mut self.movements);
        BlockResult { state: self.commit_state(), outcomes, sequences, movements, entry_counts }
    }
}
