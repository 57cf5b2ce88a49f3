//! Compares what the clients were told with the ledger.

use std::collections::BTreeMap;

use super::{Checker, require};
use crate::figures::is_settled;
use crate::{EntryKind, LedgerRow, NodeIndex, WorkloadRow};

/// A real client and its node read the medium's clock separately.
const CLOCK_TOLERANCE_US: i64 = 50_000;

type Content<'a> = (NodeIndex, EntryKind, &'a str, u64, Option<u64>, Option<NodeIndex>);

fn get_requested_content(row: &WorkloadRow) -> Content<'_> {
    (row.depot, row.kind, &row.item, row.quantity, row.household, row.counterparty)
}

fn get_committed_content(row: &LedgerRow) -> Content<'_> {
    (row.depot, row.kind, &row.item, row.quantity, row.household, row.counterparty)
}

impl Checker<'_> {
    /// Each answer matches the ledger, and no entry of an honest depot is lost, duplicated or forged.
    pub(super) fn check_answers(&mut self) {
        let mut unclaimed: BTreeMap<_, _> =
            self.record.ledger.iter().map(|row| ((row.height, row.index), row)).collect();
        let mut unanswered_counts = BTreeMap::<Content, i64>::new();
        // For each node and each record height that it reached, the time at which it first did.
        let mut first_commits = BTreeMap::<NodeIndex, BTreeMap<u64, i64>>::new();
        for commit in &self.record.commits {
            let times_us = first_commits.entry(commit.node).or_default();
            if times_us.last_key_value().is_none_or(|(&height, _)| commit.height > height) {
                times_us.insert(commit.height, commit.time_us);
            }
        }
        for (row_index, (request, entry)) in self.scenario.workload.iter().zip(&self.record.entries).enumerate() {
            let (depot, content) = (request.depot, get_requested_content(request));
            if self.hostile_nodes.contains(&depot) {
                continue;
            }
            let Some(commit_us) = entry.commit_us else {
                *unanswered_counts.entry(content).or_default() += 1;
                let is_exempt = self.reset_nodes.contains(&depot) || self.unrecovered_nodes.contains(&depot);
                require!(
                    self,
                    is_exempt || !is_settled(self.scenario, entry.accepted_us),
                    "row {row_index} was accepted by depot {depot} and never committed"
                );
                continue;
            };
            let position = entry.height.zip(entry.index).unwrap_or_default();
            let committed = unclaimed.remove(&position);
            require!(
                self,
                committed
                    .is_some_and(|row| get_committed_content(row) == content && Some(row.outcome) == entry.outcome),
                "row {row_index} is not at ledger position {position:?} with the outcome that its client was told"
            );
            let first_commit = first_commits.get(&depot).and_then(|times_us| times_us.range(position.0..).next());
            require!(
                self,
                first_commit
                    .is_some_and(|(_, &time_us)| commit_us + CLOCK_TOLERANCE_US >= time_us.max(request.time_us)),
                "row {row_index} was answered before its submission or before depot {depot} committed it"
            );
        }
        for (position, row) in unclaimed.into_iter().filter(|(_, row)| !self.hostile_nodes.contains(&row.depot)) {
            let unanswered_count = unanswered_counts.entry(get_committed_content(row)).or_default();
            *unanswered_count -= 1;
            require!(
                self,
                *unanswered_count >= 0,
                "ledger position {position:?} duplicates or forges an entry of honest depot {}",
                row.depot
            );
        }
    }
}
