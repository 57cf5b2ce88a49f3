//! Variations of a scenario with another node count or entry rate.

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_scenario::{FaultNodes, LoadPhase, NodeIndex, SECOND_US, Scenario, TrafficShape, generate_workload};

use crate::engine::get_max_faulty;
use crate::workload::{get_load_duration_us, get_silent_nodes};

const MIN_NODE_COUNT: usize = 4;
const MAX_RATE_PER_S: f64 = 10_000.0;

/// Returns `scenario` with `node_count` nodes and new counter traffic of `rate_per_s` over the same period.
///
/// The depots' shares depend on `seed` and `node_count`, not on `rate_per_s`. A smaller cluster keeps at most f of the
/// silent nodes.
pub fn scale_scenario(scenario: &Scenario, node_count: usize, rate_per_s: f64, seed: u64) -> Result<Scenario> {
    let node_counts = MIN_NODE_COUNT..=scenario.node_count;
    ensure!(node_counts.contains(&node_count), "node_count is {node_count}, expected {node_counts:?}");
    ensure!(
        rate_per_s > 0.0 && rate_per_s <= MAX_RATE_PER_S,
        "rate_per_s is {rate_per_s}, expected above 0 and at most {MAX_RATE_PER_S}"
    );
    let load_duration_s = (get_load_duration_us(scenario)? as u64).div_ceil(SECOND_US as u64) as u32;
    let from_s = (scenario.workload[0].time_us / SECOND_US) as u32;
    let mut scaled = Scenario { node_count, workload: Vec::new(), ..scenario.clone() };
    if node_count < scenario.node_count {
        let silent_count = get_silent_nodes(scenario)?.len().min(get_max_faulty(node_count));
        scaled.faults.truncate(1);
        for fault in &mut scaled.faults {
            fault.nodes = FaultNodes::Listed((0..silent_count as NodeIndex).map(|index| 3 * index + 1).collect());
        }
    }
    let phase = LoadPhase { from_s, until_s: from_s + load_duration_s, rate_per_s };
    scaled.workload = generate_workload(&scaled, &[phase], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(seed));
    Ok(scaled)
}
