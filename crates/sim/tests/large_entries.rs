//! An entry whose code exceeds its depot's share commits while other depots are busy.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_scenario, create_settings};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Beneficiary, Date, Entry, Line};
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
            let entry = Entry::Receive { line, expires_on: Some(Date::from_epoch_days(40_000)) }.encode().unwrap();
            _ = simulation.submit_entry(busy_depot, format!("receipt-{time_s}-{index}"), entry);
        }
        if time_s == SUBMIT_S {
            let leader = simulation.get_status(0).unwrap().0.leader.unwrap();
            depot = if is_at_leader && !BUSY_DEPOTS.contains(&leader) { leader } else { NodeIndex::from(leader == 0) };
            first_sequence = simulation.get_ledger(depot).unwrap().get_next_sequence(depot);
            for card in 0..10 {
                let lines = (0..6).map(|_| create_line(&mut rng)).collect();
                let entry = Entry::Issue { beneficiary: Beneficiary::Household(card), lines }.encode().unwrap();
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
