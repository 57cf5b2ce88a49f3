//! What the replica tells clients and operators when disks, clocks and hosts fail.

mod common;

use common::{create_fault, create_scenario, create_settings, play_checked};
use slotledger_core_api::{Options, State};
use slotledger_ledger::{EncodedEntry, EntryKind, EntryRequest, Ledger};
use slotledger_replica::{Refusal, StaleReason};
use slotledger_scenario::{FaultKind, Figures, SECOND_US, Scenario, Selection};
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{Settings, Simulation};

fn start_simulation(scenario: &Scenario) -> Simulation<'_> {
    Simulation::new(scenario, &Settings { has_officer: true, ..create_settings(1) }).unwrap()
}

fn get_state(simulation: &Simulation, node: u16) -> State {
    simulation.get_status(node).unwrap().0.state
}

#[test]
fn retry_after_a_lost_disk_is_refused_without_a_height_and_never_applies_twice() {
    let scenario = create_scenario(vec![create_fault(FaultKind::Wipe, &[2], 60, 61)]);
    let row_index = scenario.workload.iter().position(|row| row.depot == 2).unwrap();
    let mut simulation = start_simulation(&scenario);
    simulation.run_until(59 * SECOND_US);
    assert_eq!(simulation.repeat_row(row_index, None), Ok(()));
    simulation.run_until(180 * SECOND_US);
    let entry_count = simulation.get_ledger(0).unwrap().get_next_sequence(2);
    assert!(matches!(simulation.repeat_row(row_index, None), Err(Refusal::MayBeRetry(_))));
    assert_eq!(simulation.repeat_row(row_index, Some(0)), Ok(()));
    simulation.run_until(240 * SECOND_US);
    assert_eq!(simulation.get_ledger(0).unwrap().get_next_sequence(2), entry_count);
}

#[test]
fn more_than_f_lost_disks_are_named_and_resume_height_ends_the_stall() {
    let scenario = create_scenario(vec![create_fault(FaultKind::Wipe, &[0, 1, 2], 60, 61)]);
    let mut simulation = start_simulation(&scenario);
    simulation.run_until(240 * SECOND_US);
    assert_eq!(Vec::from_iter((0..7).map(|node| get_state(&simulation, node))), [State::DisksLost; 7]);
    let resume_height = (0..7).map(|node| simulation.get_ledger(node).unwrap().height()).max();
    simulation.set_options(Options { resume_height, ..Options::default() });
    simulation.restart_node(0);
    simulation.run_until(400 * SECOND_US);
    assert_eq!(Vec::from_iter((0..7).map(|node| get_state(&simulation, node))), [State::Ready; 7]);
    assert_eq!(simulation.finish().violation, None);
}

#[test]
fn suspended_depot_refuses_entries_until_it_is_resumed() {
    let scenario = create_scenario(Vec::new());
    let row_index = scenario.workload.iter().rposition(|row| row.depot == 1).unwrap();
    let mut simulation = start_simulation(&scenario);
    let mut officers = Officers::new(0, &[(30 * SECOND_US, Change::Suspend(1)), (80 * SECOND_US, Change::Resume(1))]);
    for time_s in 1..200 {
        simulation.run_until(time_s * SECOND_US);
        officers.advance(&mut simulation).unwrap();
        if time_s == 79 {
            assert_eq!(get_state(&simulation, 1), State::NotAMember);
            assert_eq!(simulation.repeat_row(row_index, None), Err(Refusal::Stale(StaleReason::NotAMember)));
        }
    }
    assert!(simulation.finish().record.entries.iter().all(|entry| entry.commit_us.is_some()));
}

#[test]
fn no_node_is_ready_after_an_outage_until_the_ledger_has_the_new_date() {
    let scenario = create_scenario(vec![create_fault(FaultKind::Crash, &[0, 1, 2, 3, 4, 5, 6], 60, 70)]);
    let mut simulation = start_simulation(&scenario);
    let expected_date = simulation.get_ledger(0).unwrap().date().add_days(3);
    simulation.run_until(65 * SECOND_US);
    (0..7).for_each(|node| simulation.set_clock_error(node, 3));
    for time_ms in (70_000..180_000).step_by(20) {
        simulation.run_until(time_ms * 1000);
        for node in (0..7).filter(|&node| get_state(&simulation, node) == State::Ready) {
            assert_eq!(simulation.get_ledger(node).unwrap().date(), expected_date);
        }
    }
    assert_eq!(get_state(&simulation, 0), State::Ready);
}

/// Returns the entry of `kind` for the first item. A count states that every document is booked.
fn encode_entry(ledger: &Ledger, kind: EntryKind, quantity: u64) -> EncodedEntry {
    let request = EntryRequest::with_item(kind, &ledger.catalog().items[0].code, quantity);
    let has_unbooked_documents = (kind == EntryKind::Count).then_some(false);
    ledger.resolve_request(&EntryRequest { has_unbooked_documents, ..request }).unwrap()
}

/// Returns the ledger's day at the commit of a count that each of four depots accepted in a stall. During that stall,
/// `stopped_depots` are switched off, and the clocks of `advanced_depots` advance by three days.
fn list_count_days(stopped_depots: &[u16], advanced_depots: &[u16], seed: u64) -> Vec<u16> {
    let mut faults = vec![create_fault(FaultKind::Crash, &[4, 5, 6], 30, 150)];
    faults.extend((!stopped_depots.is_empty()).then(|| create_fault(FaultKind::Crash, stopped_depots, 80, 150)));
    let scenario = Scenario { workload: Vec::new(), duration_us: 400 * SECOND_US, ..create_scenario(faults) };
    let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
    simulation.run_until(55 * SECOND_US);
    let ledger = simulation.get_ledger(0).unwrap().clone();
    let create_entry = |kind, quantity: u64| encode_entry(&ledger, kind, quantity);
    for depot in 0..4 {
        for (id, kind, quantity) in
            [("a", EntryKind::Receive, 1), ("b", EntryKind::Count, 70), ("c", EntryKind::Receive, 7)]
        {
            simulation.submit_entry(depot, id.into(), create_entry(kind, quantity)).unwrap();
        }
    }
    simulation.run_until(100 * SECOND_US);
    advanced_depots.iter().for_each(|&depot| simulation.set_clock_error(depot, 3));
    let mut days = [None; 4];
    for time_ms in (150_000..400_000).step_by(20) {
        simulation.run_until(time_ms * 1000);
        let Some(state) = simulation.get_ledger(0) else { continue };
        for depot in (0..4).filter(|&depot| state.get_stock(depot, 0) <= 77) {
            days[usize::from(depot)].get_or_insert(state.date().count_days_since(ledger.date()));
        }
    }
    assert_eq!([0, 1, 2, 3].map(|depot| simulation.get_ledger(0).unwrap().get_stock(depot, 0)), [77; 4]);
    assert_eq!(simulation.finish().violation, None);
    days.into_iter().flatten().collect()
}

#[test]
fn entry_that_is_pending_across_midnight_commits_once_and_under_the_new_date() {
    for (seed, stopped_depots) in (1..=10).flat_map(|seed| [(seed, &[][..]), (seed, &[0, 1, 2, 3])]) {
        assert_eq!(list_count_days(stopped_depots, &[0, 1, 2, 3, 4, 5, 6], seed), [3; 4], "{seed} {stopped_depots:?}");
    }
}

/// The power fails during a stream of counts, so a block with some of them may be locked.
#[test]
#[should_panic(expected = "known bug: a locked block commits under the earlier date")]
fn count_that_is_in_a_block_at_a_power_cut_commits_under_the_new_date() {
    let has_old_date = |seed| {
        let faults = vec![create_fault(FaultKind::Crash, &[0, 1, 2, 3, 4, 5, 6], 60, 70)];
        let scenario = Scenario { workload: Vec::new(), ..create_scenario(faults) };
        let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
        for time_ms in (50_000..60_000).step_by(100) {
            simulation.run_until(time_ms * 1000);
            let ledger = simulation.get_ledger(0).unwrap().clone();
            _ = simulation.submit_entry(
                0,
                format!("c{time_ms}"),
                encode_entry(&ledger, EntryKind::Count, time_ms as u64),
            );
        }
        simulation.run_until(60 * SECOND_US - 1);
        let ledgers = (0..7).map(|node| simulation.get_ledger(node).unwrap());
        let last_ledger = ledgers.max_by_key(|ledger| ledger.height()).unwrap().clone();
        simulation.run_until(65 * SECOND_US);
        (0..7).for_each(|node| simulation.set_clock_error(node, 3));
        (71_000..150_000).step_by(20).any(|time_ms| {
            simulation.run_until(time_ms * 1000);
            let ledger = simulation.get_ledger(0).unwrap();
            ledger.height() > last_ledger.height()
                && ledger.date() == last_ledger.date()
                && ledger.get_stock(0, 0) != last_ledger.get_stock(0, 0)
        })
    };
    assert!(!(1..=10).any(has_old_date), "known bug: a locked block commits under the earlier date");
}

#[test]
fn entry_that_a_wrong_clock_holds_commits_after_the_timeout() {
    assert_eq!(list_count_days(&[], &[1], 1), [0; 4]);
}

#[test]
fn wrong_clock_asks_while_the_date_is_disputed_and_otherwise_delays_a_restart_by_under_a_minute() {
    let scenario = Scenario { workload: Vec::new(), duration_us: 600 * SECOND_US, ..create_scenario(Vec::new()) };
    let mut simulation = start_simulation(&scenario);
    (0..3).for_each(|node| simulation.set_clock_error(node, 3));
    simulation.run_until(300 * SECOND_US);
    let ledger = simulation.get_ledger(0).unwrap().clone();
    let create_entry = |kind| encode_entry(&ledger, kind, 7);
    // More than f later clocks may be the correct ones, beside four that lag.
    for kind in [EntryKind::Count, EntryKind::Receive] {
        let refusal = simulation.submit_entry(0, "disputed".into(), create_entry(kind)).unwrap_err();
        assert_eq!(refusal.to_string(), "What is today's date?");
    }
    simulation.set_clock_error(2, 0);
    simulation.run_until(400 * SECOND_US);
    simulation.submit_entry(0, "count".into(), create_entry(EntryKind::Count)).unwrap();
    simulation.run_until(400 * SECOND_US + 20_000);
    simulation.restart_node(0);
    let acceptance_s = (401..460).find(|time_s| {
        simulation.run_until(time_s * SECOND_US);
        simulation.submit_entry(0, "receipt".into(), create_entry(EntryKind::Receive)).is_ok()
    });
    simulation.run_until((acceptance_s.unwrap() + 5) * SECOND_US);
    assert_eq!(simulation.get_ledger(0).unwrap().get_stock(0, 0), 14);
}

#[test]
fn entries_that_are_pending_at_a_key_replacement_commit_from_the_same_disk() {
    let scenario = Scenario { workload: Vec::new(), ..create_scenario(Vec::new()) };
    let mut simulation = start_simulation(&scenario);
    let mut officers = Officers::new(0, &[(30 * SECOND_US, Change::ReplaceKey(1))]);
    simulation.run_until(20 * SECOND_US);
    let ledger = simulation.get_ledger(0).unwrap().clone();
    let receipt = EntryRequest::with_item(EntryKind::Receive, &ledger.catalog().items[0].code, 1_u64);
    let mut expected_stock = ledger.get_stock(1, 0);
    for time_ms in (20_000..240_000).step_by(100) {
        simulation.run_until(time_ms * 1000);
        officers.advance(&mut simulation).unwrap();
        if time_ms < 120_000 {
            let result = simulation.submit_entry(1, format!("r{time_ms}"), ledger.resolve_request(&receipt).unwrap());
            expected_stock += u64::from(result.is_ok());
        }
    }
    let final_ledger = simulation.get_ledger(0).unwrap();
    assert_ne!(final_ledger.committee().hash(), ledger.committee().hash());
    assert_eq!(final_ledger.get_stock(1, 0), expected_stock);
}

#[test]
fn stall_that_never_ends_counts_until_the_end_of_the_run() {
    let mut scenario = create_scenario(vec![create_fault(FaultKind::Crash, &[0, 1, 2], 100, 0)]);
    (scenario.duration_us, scenario.faults[0].until_us) = (600 * SECOND_US, None);
    let record = start_simulation(&scenario).finish().record;
    let max_stall_s = Figures::compute(&scenario, &record, &Selection::default()).max_stall_s;
    assert!((490.0..510.0).contains(&max_stall_s), "{max_stall_s}");
}

#[test]
fn entry_is_accepted_only_after_the_hosts_sync() {
    let mut scenario = create_scenario(Vec::new());
    scenario.host.sync_ms = 200.0;
    let entries = play_checked(&scenario).record.entries;
    let waits_us = scenario.workload.iter().zip(entries).map(|(row, entry)| entry.accepted_us.unwrap() - row.time_us);
    assert_eq!(waits_us.min(), Some(200_000));
}
