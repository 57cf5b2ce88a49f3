//! Executes a depot's entries on a copy of the ledger, before they commit or are submitted.

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Acceptance, Batch, Block, BlockError, EncodedEntry, Ledger, Outcome, PastEntry};

use crate::records::Submission;
use crate::view::{StaleReason, View};

/// The state that the ledger would have if one depot's entries committed next.
pub struct Series {
    depot: NodeIndex,
    ledger: Ledger,
    /// Oldest first.
    entries: Vec<PastEntry>,
}

impl Series {
    /// Returns the state of `view` after `queued_submissions`, or after none of them if they cannot commit.
    pub(super) fn new(view: &View, queued_submissions: &[Submission]) -> Self {
        let mut series = Self { depot: view.depot, ledger: Ledger::clone(&view.ledger), entries: Vec::new() };
        if !queued_submissions.is_empty() {
            _ = series.execute_entries(queued_submissions.iter().map(|submission| submission.entry.clone()).collect());
        }
        for (entry, submission) in series.entries.iter_mut().zip(queued_submissions) {
            entry.acceptance = Some(submission.get_acceptance());
        }
        series
    }

    /// Returns the state after the last entry.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(super) fn entries(&self) -> &[PastEntry] {
        &self.entries
    }

    /// Executes `entry`, and returns its sequence number and its outcome.
    pub(super) fn append_entry(&mut self, entry: EncodedEntry) -> Result<(u64, Outcome), StaleReason> {
        let sequence = self.ledger.get_next_sequence(self.depot);
        let outcome = self.execute_entries(vec![entry])?.remove(0);
        let acceptance = Acceptance { ticket: u64::MAX, checksum: 0, date: None };
        self.entries.last_mut().expect("the entry was executed").acceptance = Some(acceptance);
        Ok((sequence, outcome))
    }

    fn execute_entries(&mut self, entries: Vec<EncodedEntry>) -> Result<Vec<Outcome>, StaleReason> {
        let block = Block { height: self.ledger.height() + 1, batches: vec![Batch { depot: self.depot, entries }] };
        let execution = self.ledger.execute(&block).map_err(|error| match error {
            BlockError::UnsupportedRuleVersion { active, .. } => {
                StaleReason::UnsupportedRules { height: block.height, rule_version: active }
            }
            _ => StaleReason::NotAMember,
        })?;
        self.entries.extend(PastEntry::list_entries(&block, &execution, self.depot));
        let outcomes = execution.outcomes.clone();
        self.ledger.apply(execution);
        Ok(outcomes)
    }
}
