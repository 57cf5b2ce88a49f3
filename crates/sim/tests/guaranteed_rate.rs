//! A depot that submits 0.5 entries a second is never refused and never late, whatever the others submit.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use std::collections::VecDeque;

use common::{create_fault, create_scenario, create_settings};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{
    Beneficiary, Date, EncodedEntry, Entry, EntryKind, EntryRequest, Issue, Ledger, Line, LineRequest,
};
use slotledger_scenario::*;
use slotledger_sim::Simulation;

const INTERVAL_S: i64 = 2;
const DEADLINE_S: i64 = 45;
/// The depots receive their lots before the other load starts.
const RECEIPT_S: i64 = 45;
const LOAD_S: std::ops::Range<i64> = 60..150;
const ITEM_COUNT: usize = 6;
const ALPHABET: &[u8] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

#[derive(Clone, Copy, Debug)]
enum Form {
    /// An issue of six items, each with one of the depot's lots.
    Basket,
    Registration,
    /// A transfer of three lots, with a reference.
    Transfer,
    /// A receipt of a new lot, with a supplier and a reference.
    Receipt,
    /// A basket whose lot codes have the greatest length and never recur.
    LargestBasket,
}

struct Depot {
    index: NodeIndex,
    form: Form,
    lots: Vec<String>,
    /// The sequence number and the time of acceptance of each pending entry.
    pending_entries: VecDeque<(u64, i64)>,
    next_sequence: u64,
    refusal_count: usize,
    max_wait_s: i64,
}

fn draw_code(length: usize, rng: &mut impl Rng) -> String {
    (0..length).map(|_| char::from(*ALPHABET.choose(rng).unwrap())).collect()
}

fn create_receipt(item_index: usize, lot: &str) -> EntryRequest {
    EntryRequest {
        item: Some(format!("vaccine_{item_index}")),
        quantity: Some(100_000.into()),
        lot: lot.parse().ok(),
        expires_on: Some(Date::from_epoch_days(40_000)),
        ..EntryRequest::new(EntryKind::Receive)
    }
}

fn create_entry(form: Form, lots: &[String], ledger: &Ledger, rng: &mut impl Rng) -> EncodedEntry {
    let reference = Some(format!("WB-{}", draw_code(9, rng)));
    let new_lots = Vec::from_iter((0..4).map(|_| draw_code(20, rng)));
    let lots = if matches!(form, Form::LargestBasket) { &new_lots } else { lots };
    let lines = Vec::from_iter(lots.iter().enumerate().map(|(index, lot)| Line {
        item: ledger.catalog().find_item(&format!("vaccine_{index}")).unwrap(),
        quantity: rng.random_range(1..=30),
        lot: lot.parse().ok(),
    }));
    let request = match form {
        Form::Basket | Form::LargestBasket => {
            let beneficiary = Beneficiary::Household(rng.random_range(0..1_000_000_000));
            return Entry::Issue(Issue { beneficiary, lines }).encode().unwrap();
        }
        Form::Registration => {
            let household = draw_code(16, rng).parse().ok();
            EntryRequest { household, size: Some(rng.random_range(1..10)), ..EntryRequest::new(EntryKind::Register) }
        }
        Form::Transfer => {
            let to_request = |(index, line): (usize, Line)| LineRequest {
                item: format!("vaccine_{index}"),
                quantity: line.quantity.into(),
                lot: line.lot,
            };
            let lines = Some(lines.into_iter().enumerate().take(3).map(to_request).collect());
            EntryRequest { counterparty: Some(1), lines, reference, ..EntryRequest::new(EntryKind::Transfer) }
        }
        Form::Receipt => {
            let supplier = Some("World Food Programme".into());
            EntryRequest { supplier, reference, ..create_receipt(rng.random_range(0..ITEM_COUNT), &new_lots[0][..12]) }
        }
    };
    ledger.resolve_request(&request).unwrap()
}

impl Depot {
    fn submit_entry(&mut self, simulation: &mut Simulation, entry: EncodedEntry, time_s: i64) {
        if simulation.submit_entry(self.index, format!("entry-{time_s}-{}", self.next_sequence), entry).is_ok() {
            self.pending_entries.push_back((self.next_sequence, time_s));
            self.next_sequence += 1;
        } else {
            self.refusal_count += 1;
        }
    }
}

/// Plays one depot for each of `forms` at the guaranteed rate, while the others overload a valley. Returns the form, the
/// refusals and the longest wait of each such depot.
fn play_depots(forms: &[Form]) -> Vec<(Form, usize, i64)> {
    play_depots_with_faults(forms, Vec::new())
}

fn play_depots_with_faults(forms: &[Form], faults: Vec<Fault>) -> Vec<(Form, usize, i64)> {
    let (mut rng, end_s) = (ChaCha8Rng::seed_from_u64(1), LOAD_S.end + DEADLINE_S + 1);
    let mut scenario = Scenario { node_count: 49, duration_us: end_s * SECOND_US, ..create_scenario(Vec::new()) };
    (scenario.coordinators, scenario.medium.topology) = (vec![0, 1], slotledger_medium::Topology::Valley);
    let load = LoadPhase { from_s: LOAD_S.start as _, until_s: LOAD_S.end as _, rate_per_s: 500.0 };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut rng);
    let indexes = 2..2 + forms.len() as NodeIndex;
    scenario.workload.retain(|row| !indexes.contains(&row.depot));
    let create_item =
        |index| Item { is_lot_tracked: true, ..Item::new(&format!("vaccine_{index}"), Category::Medicine, "dose", 0) };
    scenario.items.extend((0..ITEM_COUNT).map(create_item));
    scenario.faults = faults;
    let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
    simulation.run_until(RECEIPT_S * SECOND_US);
    let mut depots = Vec::from_iter(indexes.zip(forms).map(|(index, &form)| Depot {
        index,
        form,
        lots: (0..ITEM_COUNT).map(|_| draw_code(12, &mut rng)).collect(),
        pending_entries: VecDeque::new(),
        next_sequence: simulation.get_ledger(index).unwrap().get_next_sequence(index),
        refusal_count: 0,
        max_wait_s: 0,
    }));
    for depot in &mut depots {
        for (item_index, lot) in depot.lots.clone().iter().enumerate() {
            let entry = simulation.get_ledger(depot.index).unwrap().resolve_request(&create_receipt(item_index, lot));
            depot.submit_entry(&mut simulation, entry.unwrap(), RECEIPT_S);
        }
    }
    for time_s in RECEIPT_S..end_s {
        simulation.run_until(time_s * SECOND_US);
        for depot in &mut depots {
            if LOAD_S.contains(&time_s) && time_s % INTERVAL_S == 0 {
                let entry =
                    create_entry(depot.form, &depot.lots, simulation.get_ledger(depot.index).unwrap(), &mut rng);
                depot.submit_entry(&mut simulation, entry, time_s);
            }
            let next_sequence = simulation.get_ledger(depot.index).unwrap().get_next_sequence(depot.index);
            depot.max_wait_s = depot.max_wait_s.max(depot.pending_entries.front().map_or(0, |entry| time_s - entry.1));
            depot.pending_entries.retain(|&(sequence, _)| sequence >= next_sequence);
        }
    }
    assert_eq!(simulation.finish().violation, None);
    depots.iter().map(|depot| (depot.form, depot.refusal_count, depot.max_wait_s)).collect()
}

#[test]
fn ordinary_entries_are_accepted_and_in_time_beside_an_overload() {
    let results = play_depots(&[Form::Basket, Form::Registration, Form::Transfer, Form::Receipt]);
    assert!(
        results.iter().all(|&(_, refusal_count, wait_s)| refusal_count == 0 && wait_s <= DEADLINE_S),
        "{results:?}"
    );
}

#[test]
#[should_panic(expected = "known bug: the largest entries are refused within the guaranteed rate")]
fn largest_entries_are_accepted_beside_an_overload() {
    let results = play_depots(&[Form::Basket, Form::Registration, Form::Transfer, Form::Receipt, Form::LargestBasket]);
    assert!(results.iter().all(|&(_, _, wait_s)| wait_s <= DEADLINE_S), "{results:?}");
    assert!(results[..4].iter().all(|&(_, refusal_count, _)| refusal_count == 0), "{results:?}");
    assert_eq!(results[4].1, 0, "known bug: the largest entries are refused within the guaranteed rate");
}

/// In long rounds, these baskets cost a little more than a depot's share of work, so most of the depots have a debt.
#[test]
fn baskets_of_many_depots_are_accepted_and_in_time_beside_an_overload() {
    let results = play_depots(&[Form::Basket; 24]);
    assert!(
        results.iter().all(|&(_, refusal_count, wait_s)| refusal_count == 0 && wait_s <= DEADLINE_S),
        "{results:?}"
    );
}

/// So many depots get no larger share (rule F5).
#[test]
#[should_panic(expected = "known bug: many depots with large entries are refused within the guaranteed rate")]
fn transfers_of_over_a_third_of_the_depots_are_accepted_beside_an_overload() {
    let results = play_depots(&[Form::Transfer; 17]);
    assert!(
        results.iter().all(|&(_, refusal_count, _)| refusal_count == 0),
        "known bug: many depots with large entries are refused within the guaranteed rate"
    );
}

/// The f hostile depots count among those with large entries, so the factor of rule F5 is 1.
#[test]
#[should_panic(expected = "known bug: hostile depots dilute the weight for large entries")]
fn ordinary_entries_are_accepted_beside_an_overload_and_hostile_depots_with_large_entries() {
    let kind = FaultKind::Byzantine(Strategy::DiluteWeight);
    let fault = Fault { until_us: None, ..create_fault(kind, &Vec::from_iter(10..26), RECEIPT_S, RECEIPT_S) };
    let forms = [Form::Basket, Form::Registration, Form::Transfer, Form::Receipt];
    let results = play_depots_with_faults(&forms, vec![fault]);
    assert!(
        results.iter().all(|&(_, refusal_count, _)| refusal_count == 0),
        "known bug: hostile depots dilute the weight for large entries: {results:?}"
    );
}
