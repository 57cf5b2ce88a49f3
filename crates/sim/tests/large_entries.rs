//! Large entries commit while other depots are busy.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_scenario, create_settings};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Beneficiary, Date, Entry, Issue, Line, Receive};
use slotledger_scenario::*;
use slotledger_sim::Simulation;

const ALPHABET: &[u8] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
const BUSY_DEPOTS: std::ops::Range<NodeIndex> = 21..31;
/// By this time the row model has learned the busy depots' lot codes.
const SUBMIT_S: i64 = 150;
const DEADLINE_S: i64 = 45;

fn create_line(rng: &mut impl Rng) -> Line {
    let lot: String = (0..20).map(|_| char::from(*ALPHABET.choose(rng).unwrap())).collect();
    Line { item: 0, quantity: 10, lot: Some(lot.parse().unwrap()) }
}

/// Returns how many of ten baskets commit in time, at the leader or at a follower.
fn count_committed_baskets(is_at_leader: bool, seed: u64) -> u64 {
    let scenario = Scenario { node_count: 31, workload: Vec::new(), ..create_scenario(Vec::new()) };
    let (mut simulation, mut rng) =
        (Simulation::new(&scenario, &create_settings(seed)).unwrap(), ChaCha8Rng::seed_from_u64(seed));
    let busy_lines = [(); 4].map(|()| create_line(&mut rng));
    let (mut depot, mut first_sequence) = (0, 0);
    for time_s in 30..=SUBMIT_S + DEADLINE_S {
        simulation.run_until(time_s * SECOND_US);
        for (busy_depot, index) in BUSY_DEPOTS.flat_map(|depot| (0..20).map(move |index| (depot, index))) {
            let line = Line { quantity: rng.random_range(1..1 << 30), ..busy_lines.choose(&mut rng).unwrap().clone() };
            let entry =
                Entry::Receive(Receive { line, expires_on: Some(Date::from_epoch_days(40_000)) }).encode().unwrap();
            _ = simulation.submit_entry(busy_depot, format!("receipt-{time_s}-{index}"), entry);
        }
        if time_s == SUBMIT_S {
            let leader = simulation.get_status(0).unwrap().0.leader.unwrap();
            depot = if is_at_leader && !BUSY_DEPOTS.contains(&leader) { leader } else { NodeIndex::from(leader == 0) };
            first_sequence = simulation.get_ledger(depot).unwrap().get_next_sequence(depot);
            for card in 0..10 {
                let lines = (0..6).map(|_| create_line(&mut rng)).collect();
                let entry = Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines }).encode().unwrap();
                simulation.submit_entry(depot, format!("basket-{card}"), entry).unwrap();
            }
        }
    }
    simulation.get_ledger(depot).unwrap().get_next_sequence(depot) - first_sequence
}

#[test]
fn baskets_with_unseen_lot_codes_commit_beside_busy_depots() {
    let counts = [false, true].map(|is_at_leader| [1, 2, 3].map(|seed| count_committed_baskets(is_at_leader, seed)));
    assert_eq!(counts, [[10; 3]; 2]);
}

/// These baskets take a few coded bytes, so the block's limit on stored bytes decides.
#[test]
fn depots_under_equal_overload_commit_similar_numbers_of_baskets() {
    const NODE_COUNT: NodeIndex = 22;
    let scenario = Scenario { node_count: NODE_COUNT.into(), workload: Vec::new(), ..create_scenario(Vec::new()) };
    let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
    let lines = vec![create_line(&mut ChaCha8Rng::seed_from_u64(1)); 6];
    let basket = Entry::Issue(Issue { beneficiary: Beneficiary::Household(1), lines }).encode().unwrap();
    for time_s in 30..150 {
        simulation.run_until(time_s * SECOND_US);
        for (depot, index) in (0..NODE_COUNT).flat_map(|depot| (0..8).map(move |index| (depot, index))) {
            _ = simulation.submit_entry(depot, format!("basket-{time_s}-{index}"), basket.clone());
        }
    }
    let ledger = simulation.get_ledger(0).unwrap();
    let counts = Vec::from_iter((0..NODE_COUNT).map(|depot| ledger.get_next_sequence(depot)));
    assert!(2 * counts.iter().min().unwrap() > *counts.iter().max().unwrap(), "{counts:?}");
}
