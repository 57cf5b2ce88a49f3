//! Entries that cost much work wait for their depot's share, and delay no other depot.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use std::collections::VecDeque;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Beneficiary, Category, Date, Entry, Issue, Item, Line, Receive, Reverse, Transfer};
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

#[test]
fn issue_commits_in_time_while_all_depots_import_baskets_of_lots() {
    const DEPOT_COUNT: u16 = 16;
    const ITEM_COUNT: u16 = 8;
    let mut scenario = create_lot_scenario(DEPOT_COUNT.into(), Vec::new(), 1.0);
    scenario.workload.clear();
    let first_item = scenario.items.len() as u16;
    let create_item =
        |index| Item { is_lot_tracked: true, ..Item::new(&format!("drug{index}"), Category::Medicine, "dose", 0) };
    scenario.items.extend((0..ITEM_COUNT).map(create_item));
    let items = first_item..first_item + ITEM_COUNT;
    let encode_issue = |card, items: std::ops::Range<u16>| {
        let lines = items.map(|item| Line { item, quantity: 1, lot: None }).collect();
        Entry::from(Issue { beneficiary: Beneficiary::Household(card), lines }).encode().unwrap()
    };
    let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
    simulation.run_until(60 * SECOND_US);
    for depot in 0..DEPOT_COUNT {
        for item in items.clone() {
            let line = Line { item, quantity: 100_000, lot: "LOT-0123456789ABCDEF".parse().ok() };
            let entry = Entry::from(Receive { line, expires_on: Some(Date::MAX) }).encode().unwrap();
            simulation.submit_entry(depot, format!("receipt-{item}"), entry).unwrap();
        }
    }
    simulation.run_until(120 * SECOND_US);
    let get_next_sequence =
        |simulation: &Simulation, depot| simulation.get_ledger(depot).unwrap().get_next_sequence(depot);
    let mut next_sequences = Vec::from_iter((0..DEPOT_COUNT).map(|depot| get_next_sequence(&simulation, depot)));
    // The time of acceptance, the depot and the sequence number of each entry.
    let (mut accepted_entries, mut card, mut basket_count) = (VecDeque::new(), 0, 0);
    for time_s in 120..290 {
        simulation.run_until(time_s * SECOND_US);
        for depot in (0..DEPOT_COUNT).filter(|_| time_s < 240) {
            let mut submit_issue = |items| {
                card += 1;
                let is_accepted =
                    simulation.submit_entry(depot, format!("issue-{card}"), encode_issue(card, items)).is_ok();
                if is_accepted {
                    accepted_entries.push_back((time_s, depot, next_sequences[usize::from(depot)]));
                    next_sequences[usize::from(depot)] += 1;
                }
                is_accepted
            };
            assert!(time_s % 5 != 0 || submit_issue(0..1), "depot {depot} refuses an ordinary issue at {time_s} s");
            basket_count += (0..30).take_while(|_| submit_issue(items.clone())).count();
        }
        while let Some((accepted_s, depot, sequence)) = accepted_entries.pop_front_if(|entry| entry.0 + 45 <= time_s) {
            let is_committed = get_next_sequence(&simulation, depot) > sequence;
            assert!(is_committed, "entry {sequence} of depot {depot}, accepted at {accepted_s} s, is late");
        }
    }
    assert!(basket_count > 100 * usize::from(DEPOT_COUNT), "only {basket_count} baskets were accepted");
    assert_eq!(simulation.finish().violation, None);
}
