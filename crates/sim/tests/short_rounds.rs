//! One late entry, one node's lost frames or a planned change of leader costs no round (rules D10, E9 and L12).

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;
mod plan_observer;

use std::iter::repeat_with;

use common::create_scenario;
use plan_observer::{PlanObserver, count_windows};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_consensus::election::lottery::LOTTERY_SLOTS;
use slotledger_consensus::schedule::{Duty, Schedule};
use slotledger_consensus::timing::{LEAD_US, SLOT_US};
use slotledger_scenario::*;

const NODE_COUNT: NodeIndex = 64;
const SAMPLE_COUNT: usize = 12;

fn create_load(node_count: NodeIndex, rate_per_s: f64, until_s: i64) -> Scenario {
    let mut scenario =
        Scenario { node_count: node_count.into(), duration_us: until_s * SECOND_US, ..create_scenario(Vec::new()) };
    let load = LoadPhase { from_s: 40, until_s: until_s as _, rate_per_s };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(1));
    scenario
}

fn has_parity(schedule: &Schedule) -> bool {
    schedule.plan.has_parity()
}

#[test]
fn leader_reserves_contention_windows_for_the_entries_that_have_missed_their_reports() {
    let scenario = create_load(NODE_COUNT, 50.0, 120);
    let mut observer = PlanObserver::new(&scenario, 55..120);
    let collections = repeat_with(|| observer.wait_for_plan()).filter(has_parity).take(SAMPLE_COUNT);
    let reserved_count: u32 = collections.map(|schedule| schedule.plan.get_reserved_bitmap().count_ones()).sum();
    assert!(reserved_count as usize > SAMPLE_COUNT, "{reserved_count} windows in {SAMPLE_COUNT} rounds");
}

#[test]
fn follower_that_misses_the_chunks_of_a_small_block_gets_parity_instead_of_the_proposal() {
    let scenario = create_load(NODE_COUNT, 50.0, 80);
    let mut observer = PlanObserver::new(&scenario, 55..80);
    let schedule = repeat_with(|| observer.wait_for_plan()).find(has_parity).unwrap();
    let node = (schedule.plan.leader + 1) % NODE_COUNT;
    // The observer is one lead time ahead of the plan.
    let chunks_start = schedule.windows.iter().find(|window| matches!(window.duty, Duty::Chunk(_))).unwrap().start;
    observer.advance_time(chunks_start - schedule.start + LEAD_US);
    observer.simulation.set_deaf(node, true);
    observer.advance_time(schedule.end - chunks_start - LEAD_US - 2 * PlanObserver::STEP_US);
    observer.simulation.set_deaf(node, false);
    let [_, collection] = [(); 2].map(|()| observer.wait_for_plan());
    assert!(count_windows(&collection, |duty| duty == Duty::ParityRepair) > 0, "{:?}", collection.plan);
    let [_, collection] = [(); 2].map(|()| observer.wait_for_plan());
    assert_eq!(count_windows(&collection, |duty| matches!(duty, Duty::Serve(..))), 0, "the node has not caught up");
}

#[test]
fn leader_that_misses_the_parity_of_a_small_block_mostly_needs_no_second_pass() {
    let scenario = create_load(NODE_COUNT, 50.0, 110);
    let mut observer = PlanObserver::new(&scenario, 55..110);
    let has_second_pass = |_: &usize| {
        observer.drop_parity(has_parity, |leader| leader);
        !observer.wait_for_plan().plan.has_proposal()
    };
    // If the followers took the wait for a missed plan, the channel would seem to fade, and the plans would lack parity.
    let pass_count = (0..2 * SAMPLE_COUNT).filter(has_second_pass).count();
    assert!(pass_count <= SAMPLE_COUNT / 2, "{pass_count} second passes");
}

#[test]
fn successor_of_a_long_term_starts_without_the_delay_of_a_lottery() {
    let scenario = create_load(31, 0.2, 400);
    let mut observer = PlanObserver::new(&scenario, 150..400);
    let release = repeat_with(|| observer.wait_for_plan()).find(|schedule| schedule.plan.is_last).unwrap();
    let trial = observer.wait_for_plan();
    assert!(trial.start - release.end < i64::from(LOTTERY_SLOTS) * SLOT_US / 2, "{:?}", trial.start - release.end);
    let plan = repeat_with(|| observer.wait_for_plan().plan).find(|plan| plan.claim.is_none()).unwrap();
    assert!(plan.leader == trial.plan.leader && plan.leader != release.plan.leader);
}
