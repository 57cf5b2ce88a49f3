//! Entries that are on air while the ledger's date changes (rules B1 and D4).

#[allow(dead_code)]
mod common;

use common::{create_fault, create_scenario, create_settings};
use slotledger_ledger::{EncodedEntry, EntryKind, EntryRequest, Ledger};
use slotledger_scenario::{FaultKind, SECOND_US, Scenario, check_record};
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{Settings, Simulation};

fn encode_entry(ledger: &Ledger, kind: EntryKind, quantity: u64) -> EncodedEntry {
    let request = EntryRequest::with_item(kind, &ledger.catalog().items[0].code, quantity);
    let has_unbooked_documents = (kind == EntryKind::Count).then_some(false);
    ledger.resolve_request(&EntryRequest { has_unbooked_documents, ..request }).unwrap()
}

/// Depot 0 submits a count every 200 ms from 55 s on, and the other clocks jump by 30 days at 62 s. Asserts that no count
/// commits under that date.
///
/// With `reconnection_s`, the depot is cut off from 60 s until then, and receives nothing for 3 s more.
fn assert_counts_keep_their_date(reconnection_s: Option<i64>, seed: u64) {
    let label = format!("seed {seed}, reconnection_s {reconnection_s:?}");
    let faults = Vec::from_iter(reconnection_s.map(|until_s| create_fault(FaultKind::Partition, &[0], 60, until_s)));
    let scenario = Scenario { workload: Vec::new(), ..create_scenario(faults) };
    let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
    simulation.run_until(55 * SECOND_US);
    let start_ledger = simulation.get_ledger(0).unwrap().clone();
    let mut stock = start_ledger.get_stock(0, 0);
    for time_ms in (55_000..200_000).step_by(20) {
        simulation.run_until(time_ms * 1000);
        if time_ms % 200 == 0 && time_ms < 75_000 {
            let count = encode_entry(&start_ledger, EntryKind::Count, time_ms as u64);
            _ = simulation.submit_entry(0, format!("c{time_ms}"), count);
        }
        simulation.set_deaf(0, reconnection_s.is_some_and(|it| (it..it + 3).contains(&(time_ms / 1000))));
        if time_ms == 62_000 {
            (1..7).for_each(|node| simulation.set_clock_error(node, 30));
        }
        let ledger = simulation.get_ledger(1).unwrap();
        let has_committed = std::mem::replace(&mut stock, ledger.get_stock(0, 0)) != stock;
        assert!(!has_committed || ledger.date() == start_ledger.date(), "{label}: a count committed at {time_ms} ms");
    }
    assert_eq!(simulation.get_ledger(0).unwrap().date(), start_ledger.date().add_days(30), "{label}");
    assert_ne!(stock, start_ledger.get_stock(0, 0), "{label}");
}

#[test]
fn pending_count_never_commits_under_a_date_that_is_set_ahead() {
    (1..=10).for_each(|seed| assert_counts_keep_their_date(None, seed));
}

#[test]
fn count_of_a_depot_that_is_cut_off_never_commits_under_a_date_that_is_set_ahead() {
    for (seed, until_s) in (1..=4).flat_map(|seed| [68, 72, 80, 100, 150].map(|until_s| (seed, until_s))) {
        assert_counts_keep_their_date(Some(until_s), seed);
    }
}

/// Returns the total latency of the entries from 55 s to 85 s in a run with a midnight at `midnight_s`, at which the clocks differ by up to 12 s.
fn measure_total_latency_us(midnight_s: i64, seed: u64) -> i64 {
    let scenario = create_scenario(Vec::new());
    let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
    (0..7).for_each(|node| simulation.set_clock_error_ms(node, (86_400 - midnight_s + 2 * i64::from(node)) * 1000));
    simulation.run_until(scenario.duration_us - SECOND_US);
    let ledger = simulation.get_ledger(0).unwrap();
    assert_eq!(ledger.date().count_days_since(ledger.start_date()), u16::from(midnight_s < 200));
    let record = simulation.finish().record;
    assert_eq!(check_record(&scenario, &record), [""; 0]);
    let entries =
        scenario.workload.iter().zip(record.entries).filter(|(row, _)| (55..85).contains(&(row.time_us / SECOND_US)));
    entries.map(|(row, entry)| entry.commit_us.unwrap() - row.time_us).sum()
}

#[test]
fn ordinary_midnight_delays_no_entry() {
    let [with_midnight_us, without_midnight_us] =
        [70, 40_000].map(|midnight_s| (1..=10).map(|seed| measure_total_latency_us(midnight_s, seed)).sum::<i64>());
    println!("{with_midnight_us} us, {without_midnight_us} us");
    assert!(with_midnight_us < without_midnight_us * 11 / 10, "{with_midnight_us} us, {without_midnight_us} us");
}

/// Every queue is then blocked by an entry that its depot has not reviewed for the deferred date.
#[test]
fn deferred_date_takes_effect_while_every_depot_has_pending_entries() {
    for seed in 1..=5 {
        let scenario = Scenario { workload: Vec::new(), ..create_scenario(Vec::new()) };
        let mut simulation =
            Simulation::new(&scenario, &Settings { has_officer: true, ..create_settings(seed) }).unwrap();
        let mut officers = Officers::new(0, &[(60 * SECOND_US, Change::AdvanceDate(2))]);
        simulation.run_until(55 * SECOND_US);
        let start_ledger = simulation.get_ledger(0).unwrap().clone();
        let mut expected_stocks = [0, 1, 2, 3, 4, 5, 6].map(|depot| start_ledger.get_stock(depot, 0));
        for time_ms in (55_000..100_000).step_by(100) {
            simulation.run_until(time_ms * 1000);
            officers.advance(&mut simulation).unwrap();
            for (depot, expected_stock) in (0..).zip(&mut expected_stocks).filter(|_| time_ms < 70_000) {
                let receipt = encode_entry(&start_ledger, EntryKind::Receive, 1);
                *expected_stock += u64::from(simulation.submit_entry(depot, format!("r{time_ms}"), receipt).is_ok());
            }
        }
        let ledger = simulation.get_ledger(0).unwrap();
        assert_eq!(ledger.date(), start_ledger.date().add_days(2), "seed {seed}");
        assert_eq!([0, 1, 2, 3, 4, 5, 6].map(|depot| ledger.get_stock(depot, 0)), expected_stocks, "seed {seed}");
    }
}
