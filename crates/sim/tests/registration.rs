//! Hostile depots' registrations do not keep a new household from collecting within a minute.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_scenario, create_settings};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Beneficiary, Card, Entry, HouseholdEntry, Issue, Line};
use slotledger_scenario::*;
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{Settings, Simulation};

const STEP_US: i64 = SECOND_US / 4;
const LOAD_US: std::ops::Range<i64> = 70 * SECOND_US..190 * SECOND_US;
const MAX_WAIT_US: i64 = 60 * SECOND_US;
const DAILY_COUNT: usize = 100;

/// Depot 0 registers one household after another, and issues to each once it is registered. The last `hostile_count`
/// depots register random long cards as fast as they can. Returns the longest time from a registration to its issue's commit.
fn measure_wait_us(node_count: u16, hostile_count: u16, seed: u64) -> i64 {
    let duration_us = LOAD_US.end + 5 * MAX_WAIT_US;
    let scenario =
        Scenario { node_count: node_count.into(), duration_us, workload: Vec::new(), ..create_scenario(Vec::new()) };
    let mut simulation = Simulation::new(&scenario, &Settings { has_officer: true, ..create_settings(seed) }).unwrap();
    let mut officers = Officers::new(0, &[(0, Change::EnableRegistration)]);
    for time_us in (0..LOAD_US.start).step_by(SECOND_US as usize) {
        simulation.run_until(time_us);
        officers.advance(&mut simulation).unwrap();
    }
    assert_eq!(officers.get_open_change(), None);
    let (mut rng, hostile_depots) = (ChaCha8Rng::seed_from_u64(seed), node_count - hostile_count..node_count);
    let (mut card, mut start_us, mut max_wait_us) = (0, LOAD_US.start, 0);
    for time_us in (LOAD_US.start..duration_us).step_by(STEP_US as usize) {
        simulation.run_until(time_us);
        for depot in hostile_depots.clone() {
            let mut submit_registration = || {
                let card: Card = format!("X{}", Alphanumeric.sample_string(&mut rng, 27)).parse().unwrap();
                let entry = Entry::Household(HouseholdEntry::Register { card, size: 15 }).encode().unwrap();
                simulation.submit_entry(depot, card.to_string(), entry)
            };
            while submit_registration().is_ok() {}
        }
        let ledger = simulation.get_ledger(0).unwrap().clone();
        let household = ledger.get_household(card);
        if household.allowances.iter().any(|allowance| allowance.used > 0) {
            (card, max_wait_us, start_us) = (card + 1, max_wait_us.max(time_us - start_us), time_us);
            if time_us < LOAD_US.end {
                continue;
            }
            let counts =
                Vec::from_iter(hostile_depots.map(|depot| ledger.iter_provisional_changes(Some(depot)).count()));
            println!("{card} households waited at most {max_wait_us} µs; hostile registrations: {counts:?}");
            assert!(counts.iter().all(|count| (1..=DAILY_COUNT).contains(count)), "{counts:?}");
            return max_wait_us;
        }
        // A repeated id records nothing.
        let (name, entry) = if household.is_provisional {
            let item = ledger.catalog().find_item(&household.allowances[0].item).unwrap();
            let lines = vec![Line { item, quantity: 1, lot: None }];
            ("issue", Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines }))
        } else {
            ("register", Entry::Household(HouseholdEntry::Register { card: card.into(), size: 4 }))
        };
        simulation.submit_entry(0, format!("{name}-{card}"), entry.encode().unwrap()).unwrap();
    }
    panic!("household {card} has not collected");
}

#[test]
fn new_household_collects_within_a_minute_while_49_depots_flood_the_register() {
    let seed = std::env::var("FIRST_SEED").map_or(1, |text| text.parse().unwrap());
    let wait_us = measure_wait_us(150, 49, seed);
    assert!(wait_us <= MAX_WAIT_US, "{wait_us} µs");
}
