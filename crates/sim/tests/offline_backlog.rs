//! Offline entries drain at the channel's rate, and delay no other depot's entries beyond the deadline (rule F4).

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_scenario, create_settings};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Beneficiary, EncodedEntry, Entry, EntryRequest, Issue, Line, OfflineTag};
use slotledger_scenario::*;
use slotledger_sim::Simulation;

const NODE_COUNT: NodeIndex = 31;
const OFFLINE_DEPOT_COUNT: NodeIndex = 10;
const ENTRY_COUNT: u16 = 1500;
const START_S: i64 = 40;
const DEADLINE_S: i64 = 45;

fn create_basket(rng: &mut impl Rng) -> EncodedEntry {
    let lines = (0..3).map(|item| Line { item, quantity: rng.random_range(1..=5), lot: None }).collect();
    let beneficiary = Beneficiary::Household(rng.random_range(0..1_000_000_000));
    Entry::Issue(Issue { beneficiary, lines }).encode().unwrap()
}

#[test]
fn backlog_drains_at_200_entries_a_second_and_no_accepted_entry_is_late() {
    let scenario = Scenario { node_count: NODE_COUNT.into(), workload: Vec::new(), ..create_scenario(Vec::new()) };
    let (mut simulation, mut rng) =
        (Simulation::new(&scenario, &create_settings(1)).unwrap(), ChaCha8Rng::seed_from_u64(1));
    simulation.run_until(START_S * SECOND_US);
    let ledger = simulation.get_ledger(0).unwrap().clone();
    let mut sequences = Vec::from_iter((0..NODE_COUNT).map(|depot| ledger.get_next_sequence(depot)));
    let drain_s = i64::from(OFFLINE_DEPOT_COUNT) * i64::from(ENTRY_COUNT) / 200;
    // Each is the time by which a depot must have reached a sequence number.
    let mut deadlines = Vec::new();
    for depot in 0..OFFLINE_DEPOT_COUNT {
        for number in 0..ENTRY_COUNT {
            let offline_tag = Some(OfflineTag { base_height: 0, number, withdrawal: None });
            let (request, occurred_on) =
                (ledger.describe_entry(&create_basket(&mut rng)), ledger.date().to_string().parse().ok());
            let entry = ledger.resolve_request(&EntryRequest { offline_tag, occurred_on, ..request }).unwrap();
            simulation.submit_entry(depot, format!("offline-{number}"), entry).unwrap();
        }
        sequences[usize::from(depot)] += u64::from(ENTRY_COUNT);
        deadlines.push((START_S + drain_s, depot, sequences[usize::from(depot)]));
    }
    for time_s in START_S..=START_S + drain_s + DEADLINE_S {
        simulation.run_until(time_s * SECOND_US);
        for depot in (0..NODE_COUNT).filter(|_| time_s % 3 == 0 && time_s <= START_S + drain_s) {
            let result = simulation.submit_entry(depot, format!("basket-{time_s}"), create_basket(&mut rng));
            assert!(result.is_ok() || depot < OFFLINE_DEPOT_COUNT, "depot {depot} refused an entry at {time_s} s");
            sequences[usize::from(depot)] += u64::from(result.is_ok());
            deadlines.extend(result.is_ok().then(|| (time_s + DEADLINE_S, depot, sequences[usize::from(depot)])));
        }
        for &(_, depot, expected) in deadlines.iter().filter(|(end_s, ..)| *end_s == time_s) {
            let sequence = simulation.get_ledger(depot).unwrap().get_next_sequence(depot);
            assert!(sequence >= expected, "depot {depot} has {sequence} of {expected} entries at {time_s} s");
        }
    }
}
