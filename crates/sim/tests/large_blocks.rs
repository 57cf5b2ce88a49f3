//! Nodes decode large proposals from the chunks that they have overheard (rules D10 and D11).

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;
mod plan_observer;

use common::{create_fault, create_scenario, create_settings};
use plan_observer::{PlanObserver, count_windows};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_consensus::schedule::{Duty, Schedule};
use slotledger_scenario::*;
use slotledger_sim::simulate;

const NODE_COUNT: NodeIndex = 49;
const LOAD_S: std::ops::Range<i64> = 60..150;
const DURATION_S: i64 = 220;

fn create_load(rate_per_s: f64, faults: Vec<Fault>) -> Scenario {
    let (node_count, duration_us) = (NODE_COUNT.into(), DURATION_S * SECOND_US);
    let mut scenario = Scenario { node_count, duration_us, ..create_scenario(faults) };
    let load = LoadPhase { from_s: LOAD_S.start as _, until_s: LOAD_S.end as _, rate_per_s };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(1));
    scenario
}

fn play_load(rate_per_s: f64, faults: Vec<Fault>) -> (Scenario, RunRecord) {
    let scenario = create_load(rate_per_s, faults);
    let run = simulate(&scenario, &create_settings(1)).unwrap();
    assert_eq!(run.violation, None);
    assert_eq!(check_record(&scenario, &run.record).first(), None);
    (scenario, run.record)
}

/// Returns the bytes that the busiest sender, which is the leader, has transmitted in each ten seconds of the load.
fn sum_leader_bytes(record: &RunRecord) -> usize {
    let sum_interval = |start_s: i64| {
        let interval_us = start_s * SECOND_US..(start_s + 10) * SECOND_US;
        let mut sums = [0; NODE_COUNT as usize];
        let frames = record.frames.iter().filter(|frame| interval_us.contains(&frame.start_us));
        frames.for_each(|frame| sums[usize::from(frame.sender)] += frame.payload_bytes);
        sums.into_iter().max().unwrap()
    };
    LOAD_S.step_by(10).map(sum_interval).sum()
}

/// With whole proposals and its plans, the leader sends 5 bytes per entry.
#[test]
fn leader_sends_fewer_bytes_than_whole_proposals_would_take() {
    let (scenario, record) = play_load(400.0, Vec::new());
    let committed_per_s = Figures::compute(&scenario, &record, &Selection::default()).committed_per_s;
    let entry_bytes = sum_leader_bytes(&record) as f64 / (400 * LOAD_S.count()) as f64;
    assert!(committed_per_s > 300.0 && entry_bytes < 4.2, "{entry_bytes} bytes at {committed_per_s} entries/s");
}

/// Without parity, a block's budget would end at about 500 entries/s.
#[test]
fn parity_carries_more_entries_than_forwarding_could() {
    let (scenario, record) = play_load(750.0, Vec::new());
    let figures = Figures::compute(&scenario, &record, &Selection::default());
    assert!(figures.committed_per_s > 560.0 && figures.accepted_max_s <= 45.0, "{figures:?}");
}

/// Starts once the blocks are large.
fn observe_load(scenario: &Scenario) -> PlanObserver<'_> {
    PlanObserver::new(scenario, LOAD_S.start + 15..LOAD_S.end)
}

fn is_large(schedule: &Schedule) -> bool {
    schedule.chunks.len() > 60
}

/// Returns whether `schedule` sends rows again that have been on air as chunks.
fn repeats_rows(schedule: &Schedule) -> bool {
    count_windows(schedule, |duty| matches!(duty, Duty::Proposal(_) | Duty::Serve(..) | Duty::Forward)) > 10
}

/// One run serves both checks, since its start takes most of the time.
#[test]
fn large_block_needs_no_second_copy_of_its_rows_even_if_a_follower_or_the_leader_misses_the_parity() {
    let scenario = create_load(700.0, Vec::new());
    let mut observer = observe_load(&scenario);
    let node = observer.drop_parity(is_large, |leader| (leader + 1) % NODE_COUNT);
    let schedules = Vec::from_iter((0..5).map(|_| observer.wait_for_plan()));
    let repair_counts = Vec::from_iter(schedules.iter().map(|it| count_windows(it, |duty| duty == Duty::ParityRepair)));
    assert!(repair_counts[1] > 10 && !schedules.iter().any(repeats_rows), "{repair_counts:?}");
    assert!(observer.simulation.get_ledger(node).unwrap().height() >= schedules[3].plan.height);

    observer.drop_parity(is_large, |leader| leader);
    let [extension, proposal] = [(); 2].map(|()| observer.wait_for_plan());
    assert!(extension.plan.has_parity() && extension.chunks.is_empty(), "{:?}", extension.plan);
    assert!(proposal.plan.find_large_block_codes().is_some() && !repeats_rows(&proposal), "{:?}", proposal.plan);
}

#[test]
fn parity_that_is_wrong_only_for_the_followers_spoils_one_round() {
    let nodes = Vec::from_iter((1..NODE_COUNT).step_by(4));
    let fault = create_fault(FaultKind::Byzantine(Strategy::FalseParity), &nodes, LOAD_S.start + 20, DURATION_S);
    let scenario = create_load(500.0, vec![fault]);
    let mut observer = observe_load(&scenario);
    let is_long_repair = |schedule: &Schedule| count_windows(schedule, |duty| duty == Duty::ParityRepair) > 20;
    let repair = std::iter::repeat_with(|| observer.wait_for_plan()).find(is_long_repair).unwrap();
    let schedules = Vec::from_iter(std::iter::once(repair).chain((0..3).map(|_| observer.wait_for_plan())));
    assert!(schedules.iter().all(|schedule| !schedule.plan.has_parity()));
}

#[test]
#[should_panic(expected = "known bug: one hostile node pauses parity")]
fn one_sender_of_false_parity_does_not_switch_parity_off() {
    let fault = create_fault(FaultKind::Byzantine(Strategy::FalseParity), &[5], LOAD_S.start, DURATION_S);
    let scenario = create_load(300.0, vec![fault]);
    let mut observer = observe_load(&scenario);
    let has_parity = (0..8).any(|_| observer.wait_for_plan().plan.has_parity());
    assert!(has_parity, "known bug: one hostile node pauses parity");
}

fn check_deadline_under(strategy: Strategy, rate_per_s: f64) {
    let nodes = Vec::from_iter((1..NODE_COUNT).step_by(3));
    let fault = create_fault(FaultKind::Byzantine(strategy), &nodes, 80, DURATION_S);
    let (scenario, record) = play_load(rate_per_s, vec![Fault { until_us: None, ..fault }]);
    let figures = Figures::compute(&scenario, &record, &Selection::default());
    assert!(figures.accepted_max_s <= 45.0, "{figures:?}");
}

#[test]
fn false_chunks_in_large_blocks_make_no_accepted_entry_late() {
    check_deadline_under(Strategy::FalseChunks, 150.0);
}

#[test]
fn false_parity_in_large_blocks_makes_no_accepted_entry_late() {
    check_deadline_under(Strategy::FalseParity, 500.0);
}

/// Any depot can tag its entries as offline, and the service to laggards adds to the rounds that those fill (rule F4).
#[test]
fn offline_spam_beside_false_laggards_leaves_half_of_the_deadline() {
    let nodes = Vec::from_iter((1..NODE_COUNT).step_by(3));
    let fault = create_fault(FaultKind::Byzantine(Strategy::TrailingLag), &nodes, LOAD_S.start, DURATION_S);
    let (scenario, record) = play_load(15.0, vec![Fault { until_us: None, ..fault }]);
    let figures = Figures::compute(&scenario, &record, &Selection::default());
    assert!(figures.latency_s.p50 <= 45.0 / 2.0, "{:?}", figures.latency_s);
}

/// Returns the entries a second that `scenario` commits in the last minute of its load.
fn measure_throughput(scenario: &Scenario) -> f64 {
    let run =
        simulate(&Scenario { duration_us: LOAD_S.end * SECOND_US, ..scenario.clone() }, &create_settings(1)).unwrap();
    assert_eq!(run.violation, None);
    let commit_times_us = run.record.entries.iter().filter_map(|entry| entry.commit_us);
    commit_times_us.filter(|&time_us| time_us > (LOAD_S.end - 60) * SECOND_US).count() as f64 / 60.0
}

#[test]
#[should_panic(expected = "known bug: a valley has a lower capacity")]
fn valley_carries_700_entries_a_second() {
    let mut scenario = create_load(700.0, Vec::new());
    scenario.medium.topology = slotledger_medium::Topology::Valley;
    let committed_per_s = measure_throughput(&scenario);
    assert!(committed_per_s > 200.0, "{committed_per_s} entries/s");
    assert!(committed_per_s > 560.0, "known bug: a valley has a lower capacity: {committed_per_s} entries/s");
}
