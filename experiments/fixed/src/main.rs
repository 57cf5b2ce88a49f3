//! Usage: `fixed-round-model LABEL [option=value ...] SCENARIO_DIRECTORY ...`. Prints one line of pooled figures.

mod channel;
mod collection;
mod config;
mod fixed_schedule;
mod history;
mod node_set;
mod polled_schedule;
mod proposal;
mod random;
mod scenario;
mod state;
mod succession;
mod voting;
mod world;

use std::path::Path;

use config::{Config, NODE_COUNT};
use scenario::Scenario;
use world::World;

const THREAD_COUNT: usize = 8;
const LATE_S: f64 = 45.0;
const FAULT_MARGIN_BEFORE_US: i64 = 30_000_000;
const FAULT_MARGIN_AFTER_US: i64 = 90_000_000;
const SETTLE_US: i64 = 60_000_000;

struct Figures {
    latencies_s: Vec<f64>,
    accepted_p99_s: f64,
    committed_per_s: f64,
    max_lag_s: f64,
    duty_percent: f64,
    proposer_conflict_count: usize,
    stage_ends_us: Vec<[i64; 5]>,
}

fn get_percentile(sorted_values: &[f64], fraction: f64) -> f64 {
    sorted_values
        .get(((fraction * sorted_values.len() as f64).ceil() as usize).max(1) - 1)
        .copied()
        .unwrap_or(f64::INFINITY)
}

/// Applies the exclusions of `compute_figures` in the scenario checker.
fn compute_figures(mut world: World) -> Figures {
    let tip = world.nodes.iter().map(|node| node.committed).max().unwrap_or(0);
    for node in 0..NODE_COUNT {
        let first_commit_us =
            world.iter_uncommitted(node, tip).last().and_then(|block| world.blocks[block].first_commit_us);
        world.record_lag(node, first_commit_us.unwrap_or(world.now_us));
    }
    let scenario = &world.scenario;
    let (mut latencies_s, mut accepted_latencies_s) = (Vec::new(), Vec::new());
    for (depot, rows) in scenario.rows.iter().enumerate() {
        let faults = scenario.faults.iter().filter(|fault| fault.nodes.contains(&depot));
        let exclusions: Vec<_> = faults
            .map(|fault| {
                fault.at_us - FAULT_MARGIN_BEFORE_US
                    ..fault.until_us + FAULT_MARGIN_AFTER_US.max((fault.until_us - fault.at_us) * 3 / 2)
            })
            .collect();
        for row in rows {
            if row.submit_us < scenario.measure_from_us || exclusions.iter().any(|range| range.contains(&row.submit_us))
            {
                continue;
            }
            let get_latency_s =
                |start_us: i64| row.commit_us.map_or(f64::INFINITY, |commit_us| (commit_us - start_us) as f64 / 1e6);
            if !scenario.excluded_depots.contains(depot) {
                latencies_s.push(get_latency_s(row.submit_us));
            }
            accepted_latencies_s.extend(
                row.accept_us.filter(|accept_us| accept_us + SETTLE_US < scenario.duration_us).map(get_latency_s),
            );
        }
    }
    latencies_s.sort_by(f64::total_cmp);
    accepted_latencies_s.sort_by(f64::total_cmp);
    let submit_times_us = || scenario.rows.iter().flatten().map(|row| row.submit_us);
    let (load_from_us, load_until_us) = (submit_times_us().min().unwrap_or(0), submit_times_us().max().unwrap_or(1));
    let committed_count = scenario
        .rows
        .iter()
        .flatten()
        .filter(|row| row.commit_us.is_some_and(|commit_us| commit_us <= load_until_us))
        .count();
    let honest_nodes = world.select_nodes(|strategy| !strategy.is_hostile);
    let max_airtime_us = honest_nodes.iter().map(|node| world.counters.airtimes_us[node]).max().unwrap_or(0);
    Figures {
        latencies_s,
        accepted_p99_s: get_percentile(&accepted_latencies_s, 0.99),
        committed_per_s: committed_count as f64 * 1e6 / (load_until_us - load_from_us) as f64,
        max_lag_s: world.counters.max_lag_us as f64 / 1e6,
        duty_percent: 100.0 * max_airtime_us as f64 / scenario.duration_us as f64,
        proposer_conflict_count: world.counters.proposer_conflict_count,
        stage_ends_us: world.counters.stage_ends_us,
    }
}

fn run_job(config: &Config, directory: &str, repeat_index: u64) -> Figures {
    let scenario_seed: u64 = directory
        .rsplit('-')
        .next()
        .and_then(|digits| digits.parse().ok())
        .expect("a scenario directory's name must end in -SEED");
    let mut world =
        World::new(config, Scenario::load(Path::new(directory), config), scenario_seed + 10_000 * repeat_index);
    world.run_scenario();
    compute_figures(world)
}

fn print_figures(label: &str, runs: &[Figures]) {
    let mut latencies_s: Vec<f64> = runs.iter().flat_map(|run| run.latencies_s.iter().copied()).collect();
    latencies_s.sort_by(f64::total_cmp);
    let get_worst = |get_value: fn(&Figures) -> f64| runs.iter().map(get_value).fold(0.0, f64::max);
    println!(
        "{label}\n    p50={:<5.1} p99={:<5.1} worst_p99={:<5.1} max={:<5.1} late={}/{} late_runs={}/{} accepted_p99={:.1} lag={:.1} rows_per_s={:.0} duty={:.2} conflicts={}",
        get_percentile(&latencies_s, 0.5),
        get_percentile(&latencies_s, 0.99),
        get_worst(|run| get_percentile(&run.latencies_s, 0.99)),
        get_percentile(&latencies_s, 1.0),
        latencies_s.iter().filter(|&&latency_s| latency_s > LATE_S).count(),
        latencies_s.len(),
        runs.iter().filter(|run| run.latencies_s.last().is_some_and(|&latency_s| latency_s > LATE_S)).count(),
        runs.len(),
        get_worst(|run| run.accepted_p99_s),
        get_worst(|run| run.max_lag_s),
        runs.iter().map(|run| run.committed_per_s).sum::<f64>() / runs.len() as f64,
        get_worst(|run| run.duty_percent),
        runs.iter().map(|run| run.proposer_conflict_count).sum::<usize>(),
    );
}

fn main() {
    let label = std::env::args().nth(1).expect("the first argument must be a label");
    let (options, directories): (Vec<String>, Vec<String>) =
        std::env::args().skip(2).partition(|argument| argument.contains('='));
    let config = &Config::parse(&options);
    let jobs: Vec<(&String, u64)> = directories
        .iter()
        .flat_map(|directory| (0..config.repeat_count).map(move |index| (directory, index)))
        .collect();
    let runs: Vec<Figures> = std::thread::scope(|scope| {
        let run_chunk = |chunk: &[(&String, u64)]| {
            chunk.iter().map(|&(directory, index)| run_job(config, directory, index)).collect::<Vec<_>>()
        };
        let threads: Vec<_> =
            jobs.chunks(jobs.len().div_ceil(THREAD_COUNT)).map(|chunk| scope.spawn(move || run_chunk(chunk))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a simulation thread panicked")).collect()
    });
    if config.is_verbose {
        for ((directory, _), run) in jobs.iter().zip(&runs) {
            print_figures(
                &format!("  {}", directory.rsplit('/').next().unwrap_or(directory)),
                std::slice::from_ref(run),
            );
        }
    }
    print_figures(&label, &runs);
    if options.iter().any(|option| option == "stages=1") {
        let rounds: Vec<_> = runs.iter().flat_map(|run| &run.stage_ends_us).collect();
        let ends_s: [f64; 5] = std::array::from_fn(|stage| {
            rounds.iter().map(|ends_us| ends_us[stage] as f64 / 1e6).sum::<f64>() / rounds.len() as f64
        });
        println!("  mean end of status pass, collection, proposal, polls and round, in seconds: {ends_s:.2?}");
    }
}
