//! The safety assertion and the reported figures.

use std::fmt;
use std::rc::Rc;

use handover::block::Block;
use handover::config::{NEVER_US, NODE_COUNT, SLOT_US};
use handover::node_set::NodeSet;

use crate::scenario::{Fault, Row, Scenario};

const LATE_US: i64 = 450 * SLOT_US;
const MIN_RECOVERY_US: i64 = 90_000_000;

/// The figures of one or more runs.
#[derive(Default)]
pub struct Report {
    /// From the first attempt, for the depots that the scenario checker judges.
    latencies_us: Vec<i64>,
    /// From the first attempt, for the rows within the guaranteed rate.
    guaranteed_latencies_us: Vec<i64>,
    /// From acceptance, for all depots.
    accepted_latencies_us: Vec<i64>,
    worst_accepted_p99_us: i64,
    refused_count: usize,
    committed_per_s: f64,
    worst_p99_us: i64,
    run_count: usize,
    failed_run_count: usize,
    max_stall_us: i64,
    max_lag_us: i64,
    /// The longest time during which connected honest nodes followed different leaders.
    max_disagreement_us: i64,
    epoch_count: usize,
    slot_count: usize,
    hostile_slot_count: usize,
    collision_count: usize,
    max_duty: f64,
}

impl Report {
    pub fn add_report(&mut self, other: Self) {
        self.latencies_us.extend(other.latencies_us);
        self.latencies_us.sort();
        self.guaranteed_latencies_us.extend(other.guaranteed_latencies_us);
        self.guaranteed_latencies_us.sort();
        self.worst_accepted_p99_us = self.worst_accepted_p99_us.max(other.worst_accepted_p99_us);
        self.refused_count += other.refused_count;
        self.committed_per_s += other.committed_per_s;
        self.worst_p99_us = self.worst_p99_us.max(other.worst_p99_us);
        self.run_count += other.run_count;
        self.failed_run_count += other.failed_run_count;
        self.max_stall_us = self.max_stall_us.max(other.max_stall_us);
        self.max_lag_us = self.max_lag_us.max(other.max_lag_us);
        self.max_disagreement_us = self.max_disagreement_us.max(other.max_disagreement_us);
        self.epoch_count += other.epoch_count;
        self.slot_count += other.slot_count;
        self.hostile_slot_count += other.hostile_slot_count;
        self.collision_count += other.collision_count;
        self.max_duty = self.max_duty.max(other.max_duty);
    }
}

fn get_percentile(sorted_values: &[i64], percent: usize) -> i64 {
    sorted_values.get((sorted_values.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0)
}

/// Returns, for each row, whether its depot is within a token bucket of 0.5 rows/s and 15 rows at that time.
fn mark_guaranteed_rows(rows: &[Row]) -> Vec<bool> {
    let mut drained_us = 0;
    let is_guaranteed = |row: &Row| {
        drained_us = row.submit_us.max(drained_us) + 2_000_000;
        drained_us - row.submit_us <= 30_000_000
    };
    rows.iter().map(is_guaranteed).collect()
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let durations_us = [
            ("p50", get_percentile(&self.latencies_us, 50)),
            ("p99", get_percentile(&self.latencies_us, 99)),
            ("worst_p99", self.worst_p99_us),
            ("max", get_percentile(&self.latencies_us, 100)),
            ("guaranteed_p99", get_percentile(&self.guaranteed_latencies_us, 99)),
            ("guaranteed_max", get_percentile(&self.guaranteed_latencies_us, 100)),
            ("accepted_p99", self.worst_accepted_p99_us),
            ("stall", self.max_stall_us),
            ("lag", self.max_lag_us),
            ("split", self.max_disagreement_us),
        ];
        for (name, duration_us) in durations_us {
            let seconds = if duration_us > NEVER_US / 2 { f64::INFINITY } else { duration_us as f64 / 1e6 };
            write!(formatter, "{name}={seconds:.1} ")?;
        }
        write!(
            formatter,
            "late={}/{} failed_runs={}/{} refused={} rate={:.0} epochs={} hostile={}% collisions={} duty={:.0}%",
            self.latencies_us.iter().filter(|&&latency_us| latency_us > LATE_US).count(),
            self.latencies_us.len(),
            self.failed_run_count,
            self.run_count,
            self.refused_count,
            self.committed_per_s / self.run_count as f64,
            self.epoch_count / self.run_count,
            100 * self.hostile_slot_count / self.slot_count,
            self.collision_count / self.run_count,
            100.0 * self.max_duty,
        )
    }
}

pub struct Recorder<'a> {
    scenario: &'a Scenario,
    /// The digest at each height, and the time of its first commit by an honest node.
    ledger: Vec<(u64, i64)>,
    /// The height and the digest of each node's committed block.
    heads: [(usize, u64); NODE_COUNT],
    /// The end of each node's last fault.
    returns_us: [i64; NODE_COUNT],
    /// The commit time of each row at its depot.
    commits_us: Vec<Vec<i64>>,
    airtimes_us: [i64; NODE_COUNT],
    current_disagreement_us: i64,
    /// The time at which each row was first accepted.
    acceptances_us: Vec<Vec<i64>>,
    report: Report,
}

impl<'a> Recorder<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            ledger: vec![(0, 0)],
            heads: [(0, 0); NODE_COUNT],
            returns_us: [0; NODE_COUNT],
            commits_us: vec![Vec::new(); NODE_COUNT],
            airtimes_us: [0; NODE_COUNT],
            current_disagreement_us: 0,
            acceptances_us: vec![Vec::new(); NODE_COUNT],
            report: Report { run_count: 1, ..Report::default() },
        }
    }

    /// Panics if `head`, which honest node `id` has committed, conflicts with any other honest commit.
    pub fn record_commit(&mut self, id: usize, head: &Rc<Block>, now_us: i64) {
        if self.heads[id].1 == head.digest {
            return;
        }
        self.record_lag(id, now_us);
        self.heads[id] = (head.height, head.digest);
        let (mut block, mut new_entries) = (head, Vec::new());
        while block.height >= self.ledger.len() {
            new_entries.push((block.digest, now_us));
            block = block.get_parent();
        }
        assert_eq!(self.ledger[block.height].0, block.digest, "node {id} forks at height {}", block.height);
        self.ledger.extend(new_entries.into_iter().rev());
        self.record_rows(id, head, now_us);
    }

    pub fn record_rows(&mut self, id: usize, head: &Block, now_us: i64) {
        let next_row = self.scenario.rows[id].get(self.commits_us[id].len());
        if next_row.is_none_or(|row| row.end_offset > head.offsets[id]) {
            return;
        }
        let row_count = self.scenario.rows[id].partition_point(|row| row.end_offset <= head.offsets[id]);
        self.commits_us[id].resize(row_count, now_us);
    }

    pub fn record_acceptance(&mut self, id: usize, end_offset: usize, now_us: i64) {
        let row_count = self.scenario.rows[id].partition_point(|row| row.end_offset <= end_offset);
        if row_count > self.acceptances_us[id].len() {
            self.acceptances_us[id].resize(row_count, now_us);
        }
    }

    fn record_lag(&mut self, id: usize, now_us: i64) {
        if let Some(&(_, commit_us)) = self.ledger.get(self.heads[id].0 + 1) {
            self.report.max_lag_us = self.report.max_lag_us.max(now_us - commit_us.max(self.returns_us[id]));
        }
    }

    pub fn record_return(&mut self, id: usize, now_us: i64) {
        self.returns_us[id] = now_us;
    }

    pub fn record_frame(&mut self, sender: usize, airtime_us: i64, has_collided: bool) {
        self.airtimes_us[sender] += airtime_us;
        self.report.collision_count += usize::from(has_collided);
    }

    /// `leaders` holds the leader of each connected honest node, and `tip` is the highest certified block.
    pub fn record_slot(&mut self, leaders: &[usize], tip: &Block, hostile_nodes: NodeSet) {
        let report = &mut self.report;
        if leaders.iter().any(|&leader| leader != leaders[0]) {
            self.current_disagreement_us += SLOT_US;
            report.max_disagreement_us = report.max_disagreement_us.max(self.current_disagreement_us);
        } else {
            self.current_disagreement_us = 0;
        }
        let is_hostile = hostile_nodes.contains(tip.header.lease.leader);
        report.epoch_count = tip.header.lease.epoch;
        report.slot_count += 1;
        report.hostile_slot_count += usize::from(is_hostile);
    }

    /// Excludes the same rows as the scenario checker: those of a faulty depot around its fault.
    pub fn build_report(mut self, faults: &[Fault], honest_nodes: NodeSet, has_trace: bool) -> Report {
        let scenario = self.scenario;
        honest_nodes.iter().for_each(|id| self.record_lag(id, scenario.duration_us));
        let mut report = self.report;
        for depot in 0..NODE_COUNT {
            let get_range = |fault: &Fault| {
                fault.at_us - LATE_US..fault.until_us + MIN_RECOVERY_US.max((fault.until_us - fault.at_us) * 3 / 2)
            };
            let excluded: Vec<_> = faults.iter().filter(|fault| fault.nodes.contains(&depot)).map(get_range).collect();
            let guaranteed_flags = mark_guaranteed_rows(&scenario.rows[depot]);
            let mut slowest_row_us = (0, 0);
            for (index, &Row { submit_us, .. }) in scenario.rows[depot].iter().enumerate() {
                if submit_us < scenario.measure_from_us || excluded.iter().any(|range| range.contains(&submit_us)) {
                    continue;
                }
                let commit_us = *self.commits_us[depot].get(index).unwrap_or(&NEVER_US);
                if !scenario.excluded_depots.contains(depot) {
                    report.latencies_us.push(commit_us - submit_us);
                    slowest_row_us = slowest_row_us.max((commit_us - submit_us, submit_us));
                }
                if guaranteed_flags[index] {
                    report.guaranteed_latencies_us.push(commit_us - submit_us);
                }
                let accept_us = *self.acceptances_us[depot].get(index).unwrap_or(&NEVER_US);
                report.refused_count += usize::from(accept_us > submit_us + SLOT_US);
                if accept_us + LATE_US < scenario.duration_us {
                    report.accepted_latencies_us.push(commit_us - accept_us);
                }
            }
            if has_trace && slowest_row_us.0 > LATE_US {
                println!("late depot={depot} (latency_us, submit_us)={slowest_row_us:?}");
            }
        }
        let submits_us = scenario.rows.iter().flatten().map(|row| row.submit_us);
        let (first_us, last_us) = (submits_us.clone().min().unwrap_or(0), submits_us.max().unwrap_or(1));
        let committed_count = self.commits_us.iter().flatten().filter(|&&commit_us| commit_us <= last_us).count();
        report.committed_per_s = committed_count as f64 * 1e6 / (last_us - first_us) as f64;
        report.latencies_us.sort_unstable();
        report.guaranteed_latencies_us.sort_unstable();
        report.accepted_latencies_us.sort_unstable();
        report.worst_accepted_p99_us = get_percentile(&report.accepted_latencies_us, 99);
        report.worst_p99_us = get_percentile(&report.latencies_us, 99);
        report.failed_run_count =
            usize::from(get_percentile(&report.latencies_us, 100).max(report.worst_accepted_p99_us) > LATE_US);
        let times_us: Vec<i64> =
            self.ledger.iter().skip(1).map(|&(_, time_us)| time_us).chain([scenario.duration_us]).collect();
        report.max_stall_us = times_us.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(NEVER_US);
        let max_airtime_us = honest_nodes.iter().map(|id| self.airtimes_us[id]).max().unwrap_or(0);
        report.max_duty = max_airtime_us as f64 / scenario.duration_us as f64;
        report
    }
}
