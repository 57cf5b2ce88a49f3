//! No honest node exceeds the duty limit in any hour, and entries keep the deadline.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_scenario::*;
use slotledger_sim::{Simulation, simulate};

const DURATION_S: u32 = 3_900;
const DEADLINE_S: f64 = 45.0;
const RADIO: RadioParameters = RadioParameters { duty_limit_percent: 10, ..RadioParameters::DEFAULT };

fn create_busy_scenario(node_count: usize, coordinator_count: NodeIndex, faults: Vec<Fault>) -> Scenario {
    let (duration_us, coordinators) = (i64::from(DURATION_S) * SECOND_US, (0..coordinator_count).collect());
    let mut scenario = Scenario { node_count, duration_us, coordinators, radio: RADIO, ..create_scenario(faults) };
    let load = LoadPhase { from_s: 40, until_s: DURATION_S - 120, rate_per_s: 3.0 };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(1));
    scenario
}

/// Asserts that `scenario` keeps the limit, and that node 0 exceeds it if it has none. Returns the longest wait in seconds.
fn check_limit(scenario: &Scenario) -> f64 {
    let run = simulate(scenario, &create_settings(1)).unwrap();
    assert_eq!(run.violation, None);
    assert_eq!(check_record(scenario, &run.record).first(), None);
    let latency_s = Figures::compute(scenario, &run.record, &Selection::default()).latency_s;

    let unlimited = Scenario { radio: RadioParameters::DEFAULT, ..scenario.clone() };
    let failures = check_record(scenario, &simulate(&unlimited, &create_settings(1)).unwrap().record);
    assert!(failures.iter().any(|failure| failure.starts_with("node 0 transmitted for")), "{failures:?}");
    latency_s.max
}

#[test]
fn four_busy_nodes_keep_the_limit() {
    let max_s = check_limit(&create_busy_scenario(4, 0, Vec::new()));
    assert!(max_s <= 20.0, "{max_s}");
}

#[test]
fn three_coordinators_of_ten_nodes_keep_the_limit() {
    let max_s = check_limit(&create_busy_scenario(10, 3, Vec::new()));
    assert!(max_s <= 20.0, "{max_s}");
}

#[test]
fn victim_of_hostile_plans_keeps_the_limit_and_the_deadline() {
    let attack = create_fault(FaultKind::Byzantine(Strategy::ExhaustAirtime), &[1, 2], 0, DURATION_S.into());
    let max_s = check_limit(&create_busy_scenario(7, 3, vec![attack]));
    assert!(max_s <= DEADLINE_S, "an entry waited for {max_s} s");
}

/// Each boot would otherwise bring half a budget.
#[test]
fn restart_with_an_empty_disk_does_not_refill_the_budget() {
    const CRASH_S: i64 = 600;
    let scenario = create_busy_scenario(10, 1, vec![create_fault(FaultKind::Wipe, &[0], CRASH_S, CRASH_S + 1)]);
    let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
    let mut read_available_us = |time_us| {
        simulation.run_until(time_us);
        simulation.get_status(0).unwrap().0.airtime.unwrap().available_us
    };
    assert!((22_000_000..23_000_000).contains(&read_available_us(SECOND_US)));
    assert!(read_available_us((CRASH_S - 1) * SECOND_US) < 22_000_000);
    assert!(read_available_us((CRASH_S + 2) * SECOND_US) < 100_000);
}
