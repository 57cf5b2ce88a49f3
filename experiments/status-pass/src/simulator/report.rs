//! Measurements of one run, and their summary over seeds.

use status_pass::config::{NEVER_US, NODE_COUNT};
use status_pass::grid::SLOT_US;
use status_pass::node_set::NodeSet;

use crate::world::World;

const LATE_US: i64 = 450 * SLOT_US;
const MIN_RECOVERY_US: i64 = 90_000_000;

pub struct Counters {
    pub airtimes_us: Vec<i64>,
    pub max_lag_us: i64,
    pub collision_count: usize,
    max_stall_us: i64,
    epoch_count: usize,
    leader: usize,
    term_count: usize,
    hostile_epoch_count: usize,
    /// Epochs in which at least one connected honest node selected another leader than the majority, or none.
    split_epoch_count: usize,
    split_streak: usize,
    max_split_streak: usize,
}

impl Default for Counters {
    fn default() -> Self {
        Self {
            airtimes_us: vec![0; NODE_COUNT],
            max_lag_us: 0,
            collision_count: 0,
            max_stall_us: 0,
            epoch_count: 0,
            leader: 0,
            term_count: 0,
            hostile_epoch_count: 0,
            split_epoch_count: 0,
            split_streak: 0,
            max_split_streak: 0,
        }
    }
}

impl Counters {
    pub fn record_stall(&mut self, stall_us: i64) {
        self.max_stall_us = self.max_stall_us.max(stall_us);
    }

    pub fn record_selection(&mut self, leader: usize, dissenter_count: usize, is_hostile: bool) {
        self.term_count += usize::from(std::mem::replace(&mut self.leader, leader) != leader);
        self.epoch_count += 1;
        self.hostile_epoch_count += usize::from(is_hostile);
        self.split_epoch_count += usize::from(dissenter_count > 0);
        self.split_streak = if dissenter_count > 0 { self.split_streak + 1 } else { 0 };
        self.max_split_streak = self.max_split_streak.max(self.split_streak);
    }
}

pub struct Outcome {
    latencies_us: Vec<i64>,
    duty_percent: f64,
    counters: Counters,
}

impl Outcome {
    pub fn from_world(World { scenario, adversary, counters, .. }: World) -> Self {
        let honest_nodes = NodeSet::all() - adversary.hostile_nodes;
        // As in the scenario checker, a depot's rows are not measured around its own fault.
        let is_excluded = |depot: usize, submit_us: i64| {
            scenario.faults.iter().filter(|fault| fault.nodes.contains(&depot)).any(|fault| {
                let recovery_us = MIN_RECOVERY_US.max((fault.until_us - fault.at_us) * 3 / 2);
                (fault.at_us - LATE_US..fault.until_us + recovery_us).contains(&submit_us)
            })
        };
        let mut latencies_us = Vec::new();
        for depot in (honest_nodes - scenario.excluded_depots).iter() {
            let rows = scenario.rows[depot]
                .iter()
                .filter(|row| row.submit_us >= scenario.measure_from_us && !is_excluded(depot, row.submit_us));
            latencies_us.extend(rows.map(|row| row.commit_us.unwrap_or(NEVER_US) - row.submit_us));
        }
        let max_airtime_us = honest_nodes.iter().map(|node| counters.airtimes_us[node]).max().unwrap_or(0);
        Self { latencies_us, duty_percent: 100.0 * max_airtime_us as f64 / scenario.duration_us as f64, counters }
    }
}

pub fn format_summary(outcomes: &[Outcome]) -> String {
    let mut latencies_us: Vec<i64> = outcomes.iter().flat_map(|outcome| outcome.latencies_us.iter().copied()).collect();
    latencies_us.sort_unstable();
    let to_seconds = |time_us: i64| if time_us > NEVER_US / 2 { f64::INFINITY } else { time_us as f64 / 1e6 };
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| to_seconds(latencies_us[(latencies_us.len() - 1) * percent / 100]));
    let late_percent = 100.0 * latencies_us.iter().filter(|&&latency_us| latency_us > LATE_US).count() as f64
        / latencies_us.len() as f64;
    let late_run_count =
        outcomes.iter().filter(|outcome| outcome.latencies_us.iter().any(|&latency_us| latency_us > LATE_US)).count();
    let counters = outcomes.iter().map(|outcome| &outcome.counters);
    let get_max = |get_value: fn(&Counters) -> i64| counters.clone().map(get_value).max().unwrap_or(0);
    let get_sum = |get_value: fn(&Counters) -> usize| counters.clone().map(get_value).sum::<usize>();
    let get_percent = |get_value| 100.0 * get_sum(get_value) as f64 / get_sum(|run| run.epoch_count) as f64;
    format!(
        "p50 {p50:4.1} p99 {p99:5.1} max {max:5.1} late {late_percent:.3}% late_runs {late_run_count}/{} stall {:.0} lag {:.0} \
         terms {} hostile {:.0}% split {:.2}% streak {} collisions {} duty {:.1}%",
        outcomes.len(),
        to_seconds(get_max(|run| run.max_stall_us)),
        to_seconds(get_max(|run| run.max_lag_us)),
        get_sum(|run| run.term_count) / outcomes.len(),
        get_percent(|run| run.hostile_epoch_count),
        get_percent(|run| run.split_epoch_count),
        get_max(|run| run.max_split_streak as i64),
        get_sum(|run| run.collision_count) / outcomes.len(),
        outcomes.iter().map(|outcome| outcome.duty_percent).fold(0.0, f64::max),
    )
}
