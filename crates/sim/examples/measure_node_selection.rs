//! Compares attackers that choose their f nodes after reading the genesis with one that chooses at random.
//!
//! Usage: `measure_node_selection STRATEGY SEED_COUNT [NODE_COUNT]`. It prints, for each selection, the mean and its standard
//! error over the seeds of the 99th percentile of the latency, and the highest latency.

use std::thread;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_adversary::NodeSelection;
use slotledger_scenario::*;
use slotledger_sim::{Settings, select_hostile_nodes, simulate};

const FROM_S: i64 = 60;
const LOAD_END_S: u32 = 300;
const DURATION_S: i64 = 420;
const ENTRIES_PER_S_PER_NODE: f64 = 40.0 / 150.0;
const THREAD_COUNT: usize = 4;

fn measure_latency(strategy: Strategy, selection: NodeSelection, node_count: usize, seed: u64) -> Distribution {
    let mut scenario = Scenario {
        node_count,
        duration_us: DURATION_S * SECOND_US,
        coordinators: Vec::new(),
        items: create_catalog(),
        medium: Default::default(),
        radio: Default::default(),
        host: Default::default(),
        faults: Vec::new(),
        workload: Vec::new(),
    };
    let rate_per_s = ENTRIES_PER_S_PER_NODE * node_count as f64;
    let load = LoadPhase { from_s: FROM_S as u32, until_s: LOAD_END_S, rate_per_s };
    scenario.workload =
        generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(seed));
    let (settings, at_us) =
        (Settings { seed, uses_stand_in_signatures: true, ..Settings::default() }, FROM_S * SECOND_US);
    let nodes = select_hostile_nodes(&scenario, &settings, selection, at_us).expect("the scenario is valid");
    let (kind, nodes) = (FaultKind::Byzantine(strategy), FaultNodes::Listed(nodes));
    scenario.faults.push(Fault { at_us, until_us: None, kind, nodes });
    let run = simulate(&scenario, &settings).expect("the scenario is valid");
    assert_eq!(run.violation, None, "{selection:?} with seed {seed}");
    Figures::compute(&scenario, &run.record, &Selection::default()).latency_s
}

fn main() {
    let get_argument = |index| std::env::args().nth(index);
    let strategy = get_argument(1).and_then(|name| serde_json::from_value(name.into()).ok());
    let strategy: Strategy = strategy.expect("STRATEGY must name a strategy, such as covert");
    let seed_count: u64 = get_argument(2).and_then(|text| text.parse().ok()).expect("SEED_COUNT must be a number");
    let node_count = get_argument(3).map_or(150, |text| text.parse().expect("NODE_COUNT must be a number"));
    for selection in NodeSelection::ALL {
        let mut latencies = Vec::new();
        for seeds in Vec::from_iter(1..=seed_count).chunks(THREAD_COUNT) {
            thread::scope(|scope| {
                let spawn_run = |&seed| scope.spawn(move || measure_latency(strategy, selection, node_count, seed));
                let runs = Vec::from_iter(seeds.iter().map(spawn_run));
                latencies.extend(runs.into_iter().map(|run| run.join().expect("the run does not panic")));
            });
        }
        let count = seed_count as f64;
        let mean_s = latencies.iter().map(|latency| latency.p99).sum::<f64>() / count;
        let variance = latencies.iter().map(|latency| (latency.p99 - mean_s).powi(2)).sum::<f64>() / (count - 1.0);
        let max_s = latencies.iter().map(|latency| latency.max).fold(0.0, f64::max);
        println!("{selection:?}: p99 {mean_s:.1} ± {:.1} s, max {max_s:.1} s", (variance / count).sqrt());
    }
}
