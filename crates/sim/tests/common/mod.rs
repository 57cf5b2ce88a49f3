//! A small cluster that simulates in a fraction of a second.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_scenario::*;
use slotledger_sim::{Run, Settings, simulate};

/// Returns a scenario of 7 nodes with 5 entries/s from 20 s to 120 s, also at nodes that are down.
pub fn create_scenario(faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario {
        node_count: 7,
        duration_us: 240 * SECOND_US,
        coordinators: Vec::new(),
        items: create_catalog(),
        medium: Default::default(),
        radio: Default::default(),
        host: Default::default(),
        faults: Vec::new(),
        workload: Vec::new(),
    };
    let load = LoadPhase { from_s: 20, until_s: 120, rate_per_s: 5.0 };
    scenario.workload = generate_workload(&scenario, &[load], Skew::Zipf, &mut ChaCha8Rng::seed_from_u64(1));
    Scenario { faults, ..scenario }
}

pub fn create_fault(kind: FaultKind, nodes: &[NodeIndex], at_s: i64, until_s: i64) -> Fault {
    let nodes = FaultNodes::Listed(nodes.to_vec());
    Fault { at_us: at_s * SECOND_US, until_us: Some(until_s * SECOND_US), kind, nodes }
}

pub fn create_settings(seed: u64) -> Settings {
    Settings { seed, uses_stand_in_signatures: true, ..Settings::default() }
}

/// Plays `scenario` and asserts that its record passes every check.
pub fn play_checked(scenario: &Scenario) -> Run {
    let run = simulate(scenario, &create_settings(1)).unwrap();
    assert_eq!(run.violation, None);
    assert_eq!(check_record(scenario, &run.record), [""; 0]);
    run
}
