//! Latency, throughput and airtime figures, computed from a run record alone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::time::{SECOND_US, to_seconds};
use crate::{CommitRow, NodeIndex, RunRecord, Scenario};

/// Latency from submission excludes a faulty depot's own entries from this long before its fault ...
const FAULT_MARGIN_BEFORE_US: i64 = 30 * SECOND_US;
/// ... until this long after it, or 1.5 times the fault's duration after it if that is longer.
const FAULT_MARGIN_AFTER_US: i64 = 90 * SECOND_US;
/// An entry accepted or committed this close to the end of the run may still be in flight.
const END_MARGIN_US: i64 = 60 * SECOND_US;
/// The promised bound on latency, in rotations.
const PROMISED_ROTATION_COUNT: f64 = 3.0;
/// The promised bound at 150 nodes. A smaller ring has the same timeouts, and thus the same deadline.
const MIN_DEADLINE_US: i64 = 45 * SECOND_US;

/// The workload rows whose latency is measured. The default selects all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Selection {
    /// Rows submitted earlier are left out.
    pub from_s: f64,
    /// These depots' rows count only toward `accepted_p99_slots` and `accepted_max_s`.
    pub excluded_depots: Vec<NodeIndex>,
}

/// Nearest-rank percentiles of a sample. All are infinite (`null` in JSON) for an empty sample.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Distribution {
    pub mean: f64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Distribution {
    /// Summarizes `values`.
    pub fn new(mut values: Vec<f64>) -> Self {
        if values.is_empty() {
            values.push(f64::INFINITY);
        }
        values.sort_by(f64::total_cmp);
        let count = values.len() as f64;
        let get_percentile = |fraction: f64| values[(fraction * count).ceil() as usize - 1];
        Self {
            mean: values.iter().sum::<f64>() / count,
            p50: get_percentile(0.5),
            p90: get_percentile(0.9),
            p99: get_percentile(0.99),
            max: get_percentile(1.0),
        }
    }

    /// Returns the distribution in multiples of `unit`.
    pub fn divide_by(self, unit: f64) -> Self {
        let Self { mean, p50, p90, p99, max } = self;
        Self { mean: mean / unit, p50: p50 / unit, p90: p90 / unit, p99: p99 / unit, max: max / unit }
    }
}

/// The figures of a run. Latency runs from the workload row's time to the commit reply, and is infinite for a row
/// that never commits.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Figures {
    /// The measured rows.
    pub entry_count: usize,
    /// The measured rows that took more than three rotations or never committed.
    pub late_count: usize,
    /// Latency in seconds.
    pub latency_s: Distribution,
    /// Latency in slots.
    pub latency_slots: Distribution,
    /// The 99th percentile of the time from acceptance to commit.
    pub accepted_p99_slots: f64,
    /// The longest time from acceptance to commit, or to the end of the run. It includes the rows around a depot's own
    /// fault, unless that fault is active between the row's acceptance and its deadline.
    pub accepted_max_s: f64,
    /// Rows committed while the workload lasted, per second of it.
    pub committed_per_s: f64,
    /// The longest gap between two commit replies, or between one and the start or end of the load. If a row of a
    /// healthy depot never commits, the last gap lasts until the end of the run.
    pub max_stall_s: f64,
    /// The longest that an honest node lacked a committed block, counted from the end of its own last fault.
    pub max_lag_s: f64,
    /// The share of the run during which honest nodes transmitted.
    pub channel_use: f64,
    /// The largest share of the run during which one honest node transmitted.
    pub max_duty_cycle: f64,
    /// For each fault, the time from its end until each of its nodes has committed a new block as the newest one of
    /// the cluster. `None` if that never happened.
    pub recovery_s: Vec<Option<f64>>,
}

/// Whether `time_us` is so long before the end of the run that nothing from then may still be in flight.
pub(crate) fn is_settled(scenario: &Scenario, time_us: Option<i64>) -> bool {
    time_us.is_some_and(|time_us| time_us < scenario.duration_us - END_MARGIN_US)
}

/// Returns the promised bound on the time from acceptance to commit.
pub(crate) fn get_deadline_us(scenario: &Scenario, record: &RunRecord) -> i64 {
    (PROMISED_ROTATION_COUNT as i64 * scenario.node_count as i64 * record.metadata.slot_us).max(MIN_DEADLINE_US)
}

impl Figures {
    /// Computes the figures of `record`, a run of `scenario`.
    pub fn compute(scenario: &Scenario, record: &RunRecord, selection: &Selection) -> Self {
        let (latencies_s, accepted_latencies_s) = collect_latencies(scenario, record, selection);
        let slot_s = to_seconds(record.metadata.slot_us);
        let bound_s = PROMISED_ROTATION_COUNT * scenario.node_count as f64 * slot_s;
        let entry_count = latencies_s.len();
        let late_count = latencies_s.iter().filter(|&&latency_s| latency_s > bound_s).count();
        let latency_s = Distribution::new(latencies_s);

        let mut commit_times_us: Vec<i64> = record.entries.iter().filter_map(|entry| entry.commit_us).collect();
        commit_times_us.sort_unstable();
        let load_from_us = scenario.workload.first().map_or(0, |row| row.time_us);
        let load_until_us = scenario.workload.last().map_or(0, |row| row.time_us);
        let committed_count = commit_times_us.partition_point(|&time_us| time_us <= load_until_us);
        // A stall that never ends lasts until the end of the run.
        let faulty_nodes = record.get_fault_nodes(scenario, |fault| {
            fault.kind.is_hostile() || fault.kind.loses_disk() || fault.until_us.is_none()
        });
        let is_any_waiting = (scenario.workload.iter().zip(&record.entries))
            .any(|(row, entry)| entry.commit_us.is_none() && !faulty_nodes.contains(&row.depot));
        let end_us = if is_any_waiting { scenario.duration_us } else { load_until_us };
        let gaps_us = commit_times_us.windows(2).map(|pair| pair[1] - pair[0]);
        let first_gap_us = commit_times_us.first().map(|time_us| time_us - load_from_us);
        let max_stall_us =
            gaps_us.chain(first_gap_us).chain(commit_times_us.last().map(|time_us| end_us - time_us)).max();

        let hostile_nodes = record.get_fault_nodes(scenario, |fault| fault.kind.is_hostile());
        let mut airtimes_us = BTreeMap::<NodeIndex, i64>::new();
        for frame in record.frames.iter().filter(|frame| !hostile_nodes.contains(&frame.sender)) {
            *airtimes_us.entry(frame.sender).or_default() += frame.get_airtime_us(&scenario.radio);
        }
        let honest_commits = record.commits.iter().rev().filter(|commit| !hostile_nodes.contains(&commit.node));
        let first_commits_us = honest_commits.fold(BTreeMap::new(), |mut times_us, commit| {
            times_us.insert(commit.height, commit.time_us);
            times_us
        });
        let get_share = |airtime_us: i64| airtime_us as f64 / scenario.duration_us as f64;
        Self {
            entry_count,
            late_count,
            latency_s,
            latency_slots: latency_s.divide_by(slot_s),
            accepted_p99_slots: Distribution::new(accepted_latencies_s).p99 / slot_s,
            accepted_max_s: to_seconds(compute_accepted_max_us(scenario, record, selection)),
            committed_per_s: committed_count as f64 / to_seconds((load_until_us - load_from_us).max(1)),
            max_stall_s: max_stall_us.map_or(f64::INFINITY, to_seconds),
            max_lag_s: to_seconds(
                (0..scenario.node_count as NodeIndex)
                    .filter(|node| !hostile_nodes.contains(node))
                    .map(|node| compute_max_lag_us(scenario, record, &first_commits_us, node))
                    .max()
                    .unwrap_or(0),
            ),
            channel_use: get_share(airtimes_us.values().sum()),
            max_duty_cycle: get_share(airtimes_us.values().copied().max().unwrap_or(0)),
            recovery_s: (record.get_faults(scenario))
                .map(|(fault, nodes)| compute_recovery_us(&record.commits, nodes, fault.until_us?).map(to_seconds))
                .collect(),
        }
    }
}

fn compute_accepted_max_us(scenario: &Scenario, record: &RunRecord, selection: &Selection) -> i64 {
    let deadline_us = get_deadline_us(scenario, record);
    let waits_us = scenario.workload.iter().zip(&record.entries).filter_map(|(row, entry)| {
        let accepted_us = entry.accepted_us.filter(|_| to_seconds(row.time_us) >= selection.from_s)?;
        let has_fault = record.get_faults(scenario).any(|(fault, nodes)| {
            nodes.contains(&row.depot)
                && fault.at_us < accepted_us + deadline_us
                && fault.until_us.is_none_or(|until_us| accepted_us < until_us)
        });
        (!has_fault).then(|| entry.commit_us.unwrap_or(scenario.duration_us) - accepted_us)
    });
    waits_us.max().unwrap_or(0)
}

fn compute_max_lag_us(
    scenario: &Scenario,
    record: &RunRecord,
    first_commits_us: &BTreeMap<u64, i64>,
    node: NodeIndex,
) -> i64 {
    let faults: Vec<_> =
        record.get_faults(scenario).filter(|(_, nodes)| nodes.contains(&node)).map(|(fault, _)| fault).collect();
    let commits =
        record.commits.iter().filter(|commit| commit.node == node).map(|commit| (commit.time_us, commit.height));
    let (mut max_lag_us, mut previous_us, mut height) = (0, 0, 0);
    for (time_us, next_height) in commits.chain([(scenario.duration_us, 0)]) {
        if let Some(&lag_start_us) = first_commits_us.get(&(height + 1)) {
            // A fault that starts while the node lags ends one period of lag, and its end starts the next.
            let fault_starts_us =
                faults.iter().map(|fault| fault.at_us).filter(|at_us| (previous_us..time_us).contains(at_us));
            for end_us in fault_starts_us.chain([time_us]) {
                let fault_ends_us =
                    faults.iter().filter(|fault| fault.at_us < end_us).map(|fault| fault.until_us.unwrap_or(i64::MAX));
                max_lag_us = max_lag_us.max(end_us - fault_ends_us.fold(lag_start_us, i64::max));
            }
        }
        (previous_us, height) = (time_us, next_height);
    }
    max_lag_us
}

fn compute_recovery_us(commits: &[CommitRow], nodes: &[NodeIndex], until_us: i64) -> Option<i64> {
    let (earlier_commits, later_commits) =
        commits.split_at(commits.partition_point(|commit| commit.time_us <= until_us));
    let mut newest_height = earlier_commits.iter().map(|commit| commit.height).max().unwrap_or(0) + 1;
    let mut lagging_nodes = nodes.to_vec();
    later_commits.iter().find_map(|commit| {
        newest_height = newest_height.max(commit.height);
        lagging_nodes.retain(|&node| (node, newest_height) != (commit.node, commit.height));
        lagging_nodes.is_empty().then_some(commit.time_us - until_us)
    })
}

/// Returns the selected rows' latencies from submission, and from acceptance.
fn collect_latencies(scenario: &Scenario, record: &RunRecord, selection: &Selection) -> (Vec<f64>, Vec<f64>) {
    let mut excluded_ranges_us = BTreeMap::<NodeIndex, Vec<_>>::new();
    for (fault, nodes) in record.get_faults(scenario) {
        let end_us = (fault.until_us)
            .map_or(i64::MAX, |until_us| until_us + FAULT_MARGIN_AFTER_US.max((until_us - fault.at_us) * 3 / 2));
        for &node in nodes {
            excluded_ranges_us.entry(node).or_default().push(fault.at_us - FAULT_MARGIN_BEFORE_US..end_us);
        }
    }
    let (mut latencies_s, mut accepted_latencies_s) = (Vec::new(), Vec::new());
    for (row, entry) in scenario.workload.iter().zip(&record.entries) {
        let is_excluded =
            excluded_ranges_us.get(&row.depot).into_iter().flatten().any(|range| range.contains(&row.time_us));
        if is_excluded || to_seconds(row.time_us) < selection.from_s {
            continue;
        }
        let get_wait_s = |from_us| entry.commit_us.map_or(f64::INFINITY, |commit_us| to_seconds(commit_us - from_us));
        if !selection.excluded_depots.contains(&row.depot) {
            latencies_s.push(get_wait_s(row.time_us));
        }
        if is_settled(scenario, entry.accepted_us) {
            accepted_latencies_s.extend(entry.accepted_us.map(get_wait_s));
        }
    }
    (latencies_s, accepted_latencies_s)
}
