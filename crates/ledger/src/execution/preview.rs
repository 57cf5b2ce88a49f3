//! Execution of a depot's entries outside a block, by which a node finds the questions that an entry would meet.

use slotledger_crypto::NodeIndex;

use crate::{
    EncodedEntry, Movement, Outcome,
    rules::{Document, Executor},
    state::State,
};

/// The result of one entry that has not committed.
pub(crate) struct Preview {
    pub outcome: Outcome,
    pub movements: Vec<Movement>,
    pub document: Document,
}

impl Executor<'_> {
    /// Returns the state after `depot`'s `entries`, and the movements of each.
    pub fn preview_entries<'e>(
        mut self,
        depot: NodeIndex,
        entries: impl Iterator<Item = &'e EncodedEntry>,
    ) -> (State, Vec<Vec<Movement>>) {
        self.start_count_rules();
        self.start_batch(depot);
        let execute_entry = |entry| {
            self.execute_entry(entry);
            std::mem::take(&mut self.movements)
        };
        let movements = entries.map(execute_entry).collect();
        self.transaction.put(depot, &self.depot_record);
        (self.commit_state(), movements)
    }

    pub fn preview_entry(mut self, depot: NodeIndex, entry: &EncodedEntry) -> Preview {
        self.start_batch(depot);
        let outcome = self.execute_entry(entry);
        Preview { outcome, movements: self.movements, document: self.document }
    }

    /// Returns the state that rule version 4 would start from.
    pub fn preview_upgrade(mut self) -> State {
        self.rule_version = 4;
        if self.has_legacy_rules() {
            self.migrate_legacy_state();
        }
        self.transaction.put((), &self.create_upgrade_start());
        self.commit_state()
    }
}
