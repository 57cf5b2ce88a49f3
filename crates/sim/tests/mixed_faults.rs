//! Entries and catch-up at 150 nodes under many kinds of faults and officers' operations. No node is hostile.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use std::collections::VecDeque;

use common::{create_fault, create_scenario, create_settings};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use slotledger_core_api::State;
use slotledger_ledger::{Category, Item};
use slotledger_scenario::*;
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{Settings, Simulation};

const NODE_COUNT: NodeIndex = 150;
const DEADLINE_S: i64 = 45;
const LOAD_S: std::ops::Range<i64> = 40..400;
const ENTRIES_PER_S: i64 = 40;
const MAX_FAULTY_COUNT: usize = 25;

/// Every third depot never fails. The officers submit at depot 0.
fn is_healthy(depot: NodeIndex) -> bool {
    depot.is_multiple_of(3)
}

fn create_items() -> Vec<Item> {
    vec![
        Item::new("rice", Category::Ration, "kg", 200_000).with_limit(12, 30),
        Item::new("oil", Category::Ration, "ml", 9_000_000).with_limit(900, 30),
        Item::new("diesel", Category::Fuel, "l", 300),
        Item::new("soap", Category::Ration, "bar", 5000),
        Item { is_lot_tracked: true, ..Item::new("amoxicillin", Category::Medicine, "dose", 0) },
    ]
}

/// Returns an issue or a basket for a card of up to ten digits, or one of the other kinds of entry.
fn draw_request(rng: &mut impl Rng) -> Value {
    let (card, other) = (rng.random_range(100_000_000..2_000_000_000), rng.random_range(0..NODE_COUNT));
    let (rice, oil) = ([4, 6, 12].choose(rng), [300, 450, 900].choose(rng));
    let (quantity, sequence, lot) = (rng.random_range(1..120), rng.random_range(1..200), ["A", "B", "C"].choose(rng));
    match rng.random_range(0..110) {
        0..36 => json!({"kind": "issue", "item": "rice", "quantity": rice, "household": card}),
        36..54 => json!({"kind": "issue", "item": "oil", "quantity": oil, "household": card}),
        54..69 => {
            let lines = json!([{"item": "rice", "quantity": rice}, {"item": "oil", "quantity": oil}]);
            json!({"kind": "basket", "household": card, "lines": lines})
        }
        69..83 => json!({"kind": "write_off", "item": "soap", "quantity": 5}),
        83..90 => json!({
            "kind": "receive", "item": "amoxicillin", "quantity": quantity, "lot": lot, "expires_on": "2090-01-01"
        }),
        90..96 => json!({"kind": "transfer", "item": "diesel", "quantity": quantity, "counterparty": other}),
        96..103 => json!({
            "kind": "confirm", "item": "diesel", "quantity": quantity, "counterparty": other, "waybill": sequence
        }),
        103..106 => json!({"kind": "count", "item": "soap", "quantity": 5000 + quantity, "book_quantity": 5000}),
        _ => json!({"kind": "reverse", "target_sequence": sequence}),
    }
}

/// Returns a fault of up to 60 s for about every third second. A node counts as faulty until its time to catch up ends.
fn draw_faults(rng: &mut impl Rng) -> Vec<Fault> {
    let mut return_times_s = [0; NODE_COUNT as usize];
    let draw_fault = |time_s: i64| {
        let node = rng.random_range(0..NODE_COUNT);
        let faulty_count = return_times_s.iter().filter(|&&return_s| return_s > time_s).count();
        let return_s = &mut return_times_s[usize::from(node)];
        if rng.random() || is_healthy(node) || *return_s > time_s || faulty_count >= MAX_FAULTY_COUNT {
            return None;
        }
        let max_duration_s = *[6, 30, 60].choose(rng)?;
        let duration_s = rng.random_range(1..=max_duration_s);
        *return_s = time_s + 2 * duration_s + 30;
        let kind = match rng.random_range(0..12) {
            0..3 => FaultKind::Crash,
            3..5 => FaultKind::Pause,
            5..9 => FaultKind::Partition,
            9 => FaultKind::Wipe,
            _ => FaultKind::Rollback { snapshot_at_us: (time_s - rng.random_range(1..20)) * SECOND_US },
        };
        Some(create_fault(kind, &[node], time_s, time_s + duration_s))
    };
    (LOAD_S.start + 30..LOAD_S.end).filter_map(draw_fault).collect()
}

/// Returns a scenario of minimal duration. Each test advances the time until its nodes have recovered.
fn create_full_scenario(faults: Vec<Fault>) -> Scenario {
    let (node_count, duration_us) = (NODE_COUNT.into(), SECOND_US);
    Scenario { node_count, duration_us, items: create_items(), workload: Vec::new(), ..create_scenario(faults) }
}

/// Submits a random entry at `depot`, and returns whether the node has accepted it.
fn submit_random_entry(simulation: &mut Simulation, depot: NodeIndex, rng: &mut impl Rng) -> bool {
    let (request, id) = (serde_json::from_value(draw_request(rng)).unwrap(), format!("entry-{}", rng.random::<u64>()));
    let entry = simulation.get_ledger(depot).map(|ledger| ledger.resolve_request(&request).unwrap());
    entry.is_some_and(|entry| simulation.submit_entry(depot, id, entry).is_ok())
}

fn is_ready(simulation: &Simulation, node: NodeIndex) -> bool {
    simulation.get_status(node).is_some_and(|(status, _)| status.state == State::Ready)
}

/// Returns the longest wait of an accepted entry at a healthy depot. Asserts that all commit and all nodes recover.
fn measure_longest_wait_s(seed: u64) -> i64 {
    const MAX_DURATION_S: i64 = 1500;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let scenario = create_full_scenario(draw_faults(&mut rng));
    let mut simulation = Simulation::new(&scenario, &Settings { has_officer: true, ..create_settings(seed) }).unwrap();
    let changes = [Change::ReplaceKey(149), Change::Suspend(148), Change::Resume(148), Change::RotateLinkKey];
    let mut officers =
        Officers::new(0, &Vec::from_iter([70, 100, 160, 280].map(|s| s * SECOND_US).into_iter().zip(changes)));
    let (mut depots, ranks) = (Vec::from_iter(0..NODE_COUNT), Vec::from_iter(0..NODE_COUNT));
    let (mut acceptance_times_s, mut max_wait_s) = (vec![VecDeque::new(); NODE_COUNT.into()], 0);
    for time_s in LOAD_S.start..MAX_DURATION_S {
        simulation.run_until(time_s * SECOND_US);
        officers.advance(&mut simulation).unwrap();
        for (depot, times_s) in (0..).zip(&mut acceptance_times_s).filter(|(_, times_s)| !times_s.is_empty()) {
            let pending_count = simulation.get_status(depot).unwrap().0.pending_count;
            let committed_count = times_s.len().saturating_sub(pending_count);
            max_wait_s = times_s.drain(..committed_count).map(|start_s| time_s - start_s).fold(max_wait_s, i64::max);
        }
        if LOAD_S.contains(&time_s) {
            if (time_s - LOAD_S.start) % 90 == 0 {
                depots.shuffle(&mut rng);
            }
            for index in 0..ENTRIES_PER_S {
                simulation.run_until(time_s * SECOND_US + index * SECOND_US / ENTRIES_PER_S);
                let rank = *ranks.choose_weighted(&mut rng, |&rank| f64::from(rank + 2).powf(-1.05)).unwrap();
                let depot = depots[usize::from(rank)];
                if submit_random_entry(&mut simulation, depot, &mut rng) && is_healthy(depot) && depot > 0 {
                    acceptance_times_s[usize::from(depot)].push_back(time_s);
                }
            }
        } else if officers.get_open_change().is_none()
            && acceptance_times_s.iter().all(VecDeque::is_empty)
            && (0..NODE_COUNT).all(|node| is_ready(&simulation, node))
        {
            assert_eq!(simulation.finish().violation, None, "seed {seed}");
            eprintln!("seed {seed}: longest wait {max_wait_s} s, all nodes ready at {time_s} s");
            return max_wait_s;
        }
    }
    panic!("seed {seed}: not complete after {MAX_DURATION_S} s; violation: {:?}", simulation.finish().violation);
}

/// Returns the results of `measure` for the seeds 1 to `seed_count`, each on a thread.
fn measure_seeds(seed_count: u64, measure: fn(u64) -> i64) -> Vec<i64> {
    let threads = Vec::from_iter((1..=seed_count).map(|seed| std::thread::spawn(move || measure(seed))));
    threads.into_iter().map(|thread| thread.join().unwrap()).collect()
}

#[test]
fn healthy_depots_meet_the_deadline_under_mixed_faults() {
    let waits_s = measure_seeds(4, measure_longest_wait_s);
    assert!(waits_s.iter().all(|&wait_s| wait_s <= DEADLINE_S), "{waits_s:?}");
}

const DEAF_S: i64 = 12;

/// Makes some nodes deaf for `DEAF_S` from the first commit of a rotation, at one entry per second. Returns the time from
/// then until the last of them has caught up.
fn measure_catch_up_s(seed: u64) -> i64 {
    const MAX_DURATION_S: i64 = 400;
    let (scenario, mut rng) = (create_full_scenario(Vec::new()), ChaCha8Rng::seed_from_u64(seed));
    let mut simulation = Simulation::new(&scenario, &Settings { has_officer: true, ..create_settings(seed) }).unwrap();
    let mut officers = Officers::new(0, &[(LOAD_S.start * SECOND_US, Change::RotateLinkKey)]);
    let (mut laggards, mut return_us) = (Vec::new(), None);
    for time_us in (LOAD_S.start * SECOND_US..MAX_DURATION_S * SECOND_US).step_by(10_000) {
        simulation.run_until(time_us);
        let has_rotated = |node| simulation.get_ledger(node).unwrap().get_link_key_envelope(node).is_some();
        if return_us.is_none() && (0..NODE_COUNT).any(has_rotated) {
            laggards = (1..NODE_COUNT).filter(|&node| !has_rotated(node)).take(10).collect();
            return_us = Some(time_us + DEAF_S * SECOND_US);
        }
        laggards.iter().for_each(|&node| simulation.set_deaf(node, Some(time_us) < return_us));
        if time_us % SECOND_US == 0 {
            officers.advance(&mut simulation).unwrap();
            submit_random_entry(&mut simulation, rng.random_range(0..NODE_COUNT), &mut rng);
        }
        if let Some(return_us) = return_us.filter(|&return_us| return_us <= time_us && time_us % SECOND_US == 0) {
            let get_height = |node| simulation.get_ledger(node).unwrap().height();
            laggards.retain(|&node| !is_ready(&simulation, node) || get_height(node) < get_height(0));
            if laggards.is_empty() {
                assert_eq!(simulation.finish().violation, None, "seed {seed}");
                eprintln!("seed {seed}: caught up after {} s", (time_us - return_us) / SECOND_US);
                return (time_us - return_us) / SECOND_US;
            }
        }
    }
    panic!("seed {seed}: {laggards:?} lag after {MAX_DURATION_S} s; violation: {:?}", simulation.finish().violation);
}

#[test]
fn nodes_that_miss_a_rotation_catch_up_in_time() {
    let durations_s = measure_seeds(8, measure_catch_up_s);
    assert!(durations_s.iter().all(|&duration_s| duration_s <= DEAF_S + 30), "{durations_s:?}");
}
