//! Checks the adapters and the link layer on small clusters.

use std::path::Path;

use slotledger_engines::{Goal, Measurement, Signatures, TunedSystem, scale_scenario};
use slotledger_radio::RadioParameters;
use slotledger_scenario::{FaultKind, FaultNodes, SECOND_US, Scenario, Template, to_seconds};

const NODE_COUNT: usize = 13;
const QUORUM: usize = 9;

/// Returns 10 s of load on 13 nodes at 30% loss, of which 4 are silent.
fn create_scenario() -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/silent.toml");
    let (scenario, _) = Template::load(&path).unwrap().generate(1).unwrap();
    let mut scenario = scale_scenario(&scenario, NODE_COUNT, 5.0, 1).unwrap();
    scenario.workload.iter_mut().for_each(|row| row.time_us -= 60 * SECOND_US);
    scenario.workload.retain(|row| row.time_us < 10 * SECOND_US);
    scenario.duration_us = 40 * SECOND_US;
    scenario
}

fn measure_all(scenario: &Scenario, signatures: Signatures) -> Vec<(String, Measurement)> {
    let measure_system = |tuned_system: TunedSystem| {
        let system = tuned_system.build(scenario, Goal::Latency, &[]).unwrap();
        (tuned_system.name, system.measure(scenario, signatures, 1).unwrap())
    };
    TunedSystem::load_all().into_iter().map(measure_system).collect()
}

fn assert_nothing_commits(scenario: &Scenario) {
    for (name, measurement) in measure_all(scenario, Signatures::StandIn) {
        assert_eq!(measurement.height, 0, "{name}");
        assert_eq!(measurement.latencies_s, vec![f64::INFINITY; scenario.workload.len()], "{name}");
    }
}

#[test]
fn every_entry_commits_after_two_quorums_of_bls_votes() {
    let scenario = create_scenario();
    // The leader and the node that assembles a certificate need no airtime for their own votes.
    let min_latency_s = to_seconds(2 * (QUORUM as i64 - 2) * RadioParameters::DEFAULT.get_airtime_us(48));
    for (name, measurement) in measure_all(&scenario, Signatures::Bls) {
        assert_eq!(measurement.latencies_s.len(), scenario.workload.len(), "{name}");
        for latency_s in measurement.latencies_s {
            assert!(latency_s.is_finite() && latency_s > min_latency_s, "{name}: latency_s is {latency_s}");
        }
        assert!(measurement.airtime_us.values().sum::<i64>() < scenario.duration_us, "{name}");
    }
}

#[test]
fn the_same_seed_gives_the_same_measurement() {
    let scenario = create_scenario();
    assert_eq!(measure_all(&scenario, Signatures::StandIn), measure_all(&scenario, Signatures::StandIn));
}

#[test]
fn nothing_commits_without_a_quorum() {
    let mut scenario = create_scenario();
    scenario.faults[0].nodes = FaultNodes::Listed(vec![1, 4, 7, 10, 12]);
    scenario.workload.retain(|row| row.depot != 12);
    assert_nothing_commits(&scenario);
}

#[test]
fn nothing_commits_when_every_frame_is_lost() {
    let mut scenario = create_scenario();
    scenario.medium.loss = 1.0;
    assert_nothing_commits(&scenario);
}

#[test]
fn an_unsupported_fault_is_an_error() {
    let mut scenario = create_scenario();
    scenario.faults[0].kind = FaultKind::Crash;
    let system = TunedSystem::find("ring").unwrap().build(&scenario, Goal::Latency, &[]).unwrap();
    let error = system.measure(&scenario, Signatures::StandIn, 1).unwrap_err();
    assert!(error.to_string().contains("the only supported fault"), "{error}");
}

#[test]
fn an_unknown_setting_is_an_error() {
    let overrides = ["repair.copies=3".parse().unwrap()];
    let error = TunedSystem::find("ring").unwrap().build(&create_scenario(), Goal::Latency, &overrides).unwrap_err();
    assert!(format!("{error:#}").contains("unknown field `copies`"), "{error:#}");
}
