//! Entries that cost much work wait for their depot's share, and delay no other depot.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Category, Date, Entry, Item, Line, Receive, Reverse, Transfer};
use slotledger_scenario::*;
use slotledger_sim::Simulation;

const LOT_COUNT: u64 = 32;
/// The uncompressed size of a movement with the longest lot code.
const MOVEMENT_BYTES: u64 = 30;

fn create_lot_scenario(node_count: usize, faults: Vec<Fault>, rate_per_s: f64) -> Scenario {
    let mut scenario = Scenario { node_count, duration_us: 400 * SECOND_US, ..create_scenario(faults) };
    let load = LoadPhase { from_s: 40, until_s: 340, rate_per_s };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(1));
    scenario.items.push(Item { is_lot_tracked: true, ..Item::new("vaccine", Category::Medicine, "dose", 0) });
    scenario
}

/// The checker of records has no model of lots, so only the simulator's invariants and the latency are checked.
fn check_costly_spam(node_count: usize, rate_per_s: f64, seed: u64) {
    let nodes = Vec::from_iter((0..).step_by(3).take((node_count - 1) / 3 - 1));
    let fault = Fault { until_us: None, ..create_fault(FaultKind::Byzantine(Strategy::CostlySpam), &nodes, 60, 400) };
    let faults = vec![Fault { nodes: FaultNodes::Proposer, ..fault.clone() }, fault];
    let mut scenario = create_lot_scenario(node_count, faults, rate_per_s);
    (scenario.host.verify_ms, scenario.host.sync_ms) = (8.5, 200.0);
    let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
    let [start, end] = [200, 340].map(|time_s| {
        simulation.run_until(time_s * SECOND_US);
        let ledger = simulation.get_ledger(1).unwrap();
        (nodes.iter().map(|&node| ledger.get_next_sequence(node)).sum::<u64>(), ledger.height())
    });
    let run = simulation.finish();
    assert_eq!(run.violation, None);
    let figures = Figures::compute(&scenario, &run.record, &Selection::default());
    let (entry_count, block_count) = (end.0 - start.0, end.1 - start.1);
    let daily_bytes = entry_count * LOT_COUNT * MOVEMENT_BYTES * 86_400 / 140;
    println!(
        "{entry_count} costly entries in {block_count} blocks, {daily_bytes} bytes a day, {:?}",
        figures.latency_s
    );
    assert!(figures.latency_s.max <= 45.0, "{figures:?}");
    assert!(entry_count > block_count && daily_bytes < 2_000_000_000);
}

#[test]
fn costly_spam_of_depots_and_a_leader_fills_no_disk_and_delays_no_honest_entry() {
    check_costly_spam(31, 8.0, 1);
}

#[test]
fn costly_entries_of_honest_depots_all_commit_on_an_otherwise_idle_ledger() {
    let mut scenario = create_lot_scenario(7, Vec::new(), 1.0);
    scenario.workload.clear();
    let item = scenario.items.len() as u16 - 1;
    let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
    simulation.run_until(60 * SECOND_US);
    let first_sequences = [1, 2, 3].map(|depot| (depot, simulation.get_ledger(0).unwrap().get_next_sequence(depot)));
    let (mut time_us, mut has_seen_debt) = (60 * SECOND_US, false);
    for index in 0..LOT_COUNT + 100 {
        for (depot, first_sequence) in first_sequences {
            let line = Line { item, quantity: 1, lot: format!("LOT-{index:016}").parse().ok() };
            let entry: Entry = match index {
                ..LOT_COUNT => Receive { line, expires_on: Some(Date::MAX) }.into(),
                _ if index % 2 == 0 => {
                    Transfer { line: Line { item, quantity: LOT_COUNT, lot: None }, counterparty: 0 }.into()
                }
                _ => Reverse { sequence: first_sequence + index - 1, reason: None, ignores_later_counts: false }.into(),
            };
            while simulation.submit_entry(depot, format!("entry-{index}"), entry.encode().unwrap()).is_err() {
                time_us += SECOND_US;
                assert!(time_us < 200 * SECOND_US, "depot {depot} refuses entry {index}");
                simulation.run_until(time_us);
            }
        }
    }
    for time_s in 1..=150 {
        simulation.run_until(time_us + time_s * SECOND_US);
        has_seen_debt |= simulation.get_ledger(0).unwrap().list_work_debtors().len() == 3;
    }
    let ledger = simulation.get_ledger(0).unwrap();
    for (depot, first_sequence) in first_sequences {
        assert_eq!(ledger.get_next_sequence(depot), first_sequence + LOT_COUNT + 100);
        assert_eq!(ledger.get_lots(Some(depot)).len() as u64, LOT_COUNT);
    }
    assert!(has_seen_debt && ledger.get_transfers(None).is_empty());
    assert_eq!(simulation.finish().violation, None);
}
