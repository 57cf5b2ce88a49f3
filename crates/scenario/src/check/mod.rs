//! Checks a run record against its scenario, using none of the ledger's or the protocol's code.

mod answers;
mod channel;
mod replay;

use std::collections::{BTreeMap, BTreeSet};

use crate::figures::is_settled;
use crate::{FaultNodes, NodeIndex, RunRecord, Scenario};

/// Returns one message for each way in which `record` is wrong, or shows a kinder run than `scenario` states.
pub fn check_record(scenario: &Scenario, record: &RunRecord) -> Vec<String> {
    let mut checker = run_ledger_checks(scenario, record);
    checker.check_medium();
    checker.check_duty_limit();
    checker.check_causality();
    checker.check_faults();
    checker.failures
}

/// As [`check_record`], without the checks on the frame log, some of which are statistical and need a long run.
pub fn check_ledger(scenario: &Scenario, record: &RunRecord) -> Vec<String> {
    run_ledger_checks(scenario, record).failures
}

fn run_ledger_checks<'a>(scenario: &'a Scenario, record: &'a RunRecord) -> Checker<'a> {
    let mut checker = Checker {
        scenario,
        record,
        hostile_nodes: record.get_fault_nodes(scenario, |fault| fault.kind.is_hostile()),
        reset_nodes: record.get_fault_nodes(scenario, |fault| fault.kind.loses_disk()),
        unrecovered_nodes: record.get_fault_nodes(scenario, |fault| fault.until_us.is_none()),
        failures: Vec::new(),
    };
    checker.check_parameters();
    checker.check_agreement();
    checker.check_state_machine();
    checker.check_answers();
    checker
}

struct Checker<'a> {
    scenario: &'a Scenario,
    record: &'a RunRecord,
    hostile_nodes: BTreeSet<NodeIndex>,
    /// The nodes whose disk was wiped or rolled back.
    reset_nodes: BTreeSet<NodeIndex>,
    /// The nodes with a fault that lasts to the end of the run.
    unrecovered_nodes: BTreeSet<NodeIndex>,
    failures: Vec<String>,
}

/// Records the formatted message as a failure unless the condition holds.
macro_rules! require {
    ($checker:expr, $condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            $checker.failures.push(format!($($message)+));
        }
    };
}
use require;

impl Checker<'_> {
    fn check_parameters(&mut self) {
        let (node_count, quorum) = (self.scenario.node_count, self.record.metadata.quorum);
        let safe_quorum = (node_count + (node_count - 1) / 3) / 2 + 1;
        require!(self, quorum >= safe_quorum, "quorum {quorum} is below {safe_quorum} for node_count {node_count}");
        for (index, (fault, nodes)) in self.record.get_faults(self.scenario).enumerate() {
            let is_match = match &fault.nodes {
                FaultNodes::Listed(listed) => BTreeSet::from_iter(listed) == BTreeSet::from_iter(nodes),
                FaultNodes::Proposer => nodes.len() == 1,
            };
            require!(self, is_match, "fault_nodes[{index}] does not match the scenario's fault");
        }
        for (name, actual, expected) in [
            ("fault_nodes", self.record.metadata.fault_nodes.len(), self.scenario.faults.len()),
            ("entries.csv", self.record.entries.len(), self.scenario.workload.len()),
        ] {
            require!(self, actual == expected, "{name} has length {actual}, expected {expected}");
        }
    }

    /// Honest nodes commit the same blocks, never go back without losing their disk, and all catch up.
    fn check_agreement(&mut self) {
        let mut blocks = BTreeMap::new();
        let mut node_heights = BTreeMap::new();
        for commit in self.record.commits.iter().filter(|commit| !self.hostile_nodes.contains(&commit.node)) {
            let (node, height, block) = (commit.node, commit.height, (commit.block_hash, commit.state_root));
            require!(self, *blocks.entry(height).or_insert(block) == block, "node {node} forked at height {height}");
            let previous_height = node_heights.insert(node, height).unwrap_or(0);
            require!(
                self,
                height >= previous_height || self.reset_nodes.contains(&node),
                "node {node} committed height {height} after height {previous_height}"
            );
        }
        let last_height = self.record.ledger.last().map(|row| row.height);
        require!(
            self,
            last_height.is_some_and(|height| blocks.contains_key(&height)),
            "the ledger is empty, or no honest node committed its last height"
        );
        let settled_entries = self.record.entries.iter().filter(|entry| is_settled(self.scenario, entry.commit_us));
        let settled_height = settled_entries.filter_map(|entry| entry.height).max().unwrap_or(0);
        for node in 0..self.scenario.node_count as NodeIndex {
            let height = node_heights.get(&node).copied().unwrap_or(0);
            let is_exempt = self.hostile_nodes.contains(&node) || self.unrecovered_nodes.contains(&node);
            require!(
                self,
                is_exempt || height >= settled_height,
                "node {node} ended at height {height}, below {settled_height}"
            );
        }
    }
}
