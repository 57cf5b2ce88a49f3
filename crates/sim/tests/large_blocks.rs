//! Nodes decode large proposals from the chunks that they have overheard (rules D10 and D11).

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_scenario::*;
use slotledger_sim::simulate;

const NODE_COUNT: NodeIndex = 49;
const LOAD_S: std::ops::Range<i64> = 60..150;
const DURATION_S: i64 = 220;

fn play_load(rate_per_s: f64, faults: Vec<Fault>) -> (Scenario, RunRecord) {
    let (node_count, duration_us) = (NODE_COUNT.into(), DURATION_S * SECOND_US);
    let mut scenario = Scenario { node_count, duration_us, ..create_scenario(faults) };
    let load = LoadPhase { from_s: LOAD_S.start as _, until_s: LOAD_S.end as _, rate_per_s };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(1));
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
