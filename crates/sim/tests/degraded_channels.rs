//! How a leader uses its rounds in a valley under common loss (rules B3, B5 and E8).

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_consensus::wire::{Grants, Plan};
use slotledger_medium::{LossModel, Topology};
use slotledger_scenario::*;
use slotledger_sim::Simulation;

const NODE_COUNT: usize = 100;
const OBSERVED_S: std::ops::Range<i64> = 90..200;
/// No plan is shorter.
const SAMPLE_INTERVAL_US: usize = 50_000;
const COORDINATOR_COUNT: NodeIndex = 3;

/// The plans from one proposal up to the next.
type Round = Vec<Plan>;

/// Returns the rounds under coordinators, as their leaders have planned them.
fn list_rounds(faults: Vec<Fault>, loss: f64, seed: u64) -> Vec<Round> {
    let mut scenario = Scenario { node_count: NODE_COUNT, duration_us: 300 * SECOND_US, ..create_scenario(faults) };
    (scenario.medium.topology, scenario.medium.loss_model) = (Topology::Valley, LossModel::Common);
    scenario.medium.loss = loss;
    scenario.coordinators = (0..COORDINATOR_COUNT).collect();
    let load = LoadPhase { from_s: 50, until_s: 200, rate_per_s: 40.0 };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(1));
    let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
    let mut plans = std::collections::BTreeMap::new();
    for time_us in (OBSERVED_S.start * SECOND_US..OBSERVED_S.end * SECOND_US).step_by(SAMPLE_INTERVAL_US) {
        simulation.run_until(time_us);
        for schedule in (0..COORDINATOR_COUNT).filter_map(|node| simulation.get_schedule(node)) {
            plans.entry(schedule.start).or_insert_with(|| schedule.plan.clone());
        }
    }
    let plans = Vec::from_iter(plans.into_values());
    plans.chunk_by(|_, plan| !plan.has_proposal()).map(<[Plan]>::to_vec).collect()
}

fn create_attack(strategy: Strategy) -> Vec<Fault> {
    vec![create_fault(FaultKind::Byzantine(strategy), &Vec::from_iter((5..).step_by(3).take(27)), 55, 300)]
}

fn requests_confirmations(plan: &Plan) -> bool {
    plan.find_grants().is_some_and(|grants| grants.confirmations.is_some())
}

fn list_passes(round: &Round) -> Vec<&Grants> {
    round.iter().filter_map(Plan::find_grants).filter(|grants| !grants.depots.is_empty()).collect()
}

/// A successor that lacks them would have to amend the block.
#[test]
fn confirmations_are_public_before_the_next_proposal() {
    let rounds = list_rounds(Vec::new(), 0.3, 1);
    let is_confirmed = |round: &&Round| round.iter().any(requests_confirmations);
    let has_later_plan = |round: &&Round| round.last().is_some_and(|plan| !requests_confirmations(plan));
    let rounds = Vec::from_iter(rounds.iter().filter(is_confirmed).filter(has_later_plan));
    let public_count = rounds.iter().filter(|round| round.iter().any(|plan| plan.confirmations.is_some())).count();
    assert!(rounds.len() >= 5 && 4 * public_count >= 3 * rounds.len(), "{public_count} of {} rounds", rounds.len());
}

#[test]
fn attackers_cannot_make_most_rounds_wait_for_confirmations() {
    let rounds = list_rounds(create_attack(Strategy::Garbage), 0.3, 1);
    let waiting_count = rounds.iter().filter(|round| round.iter().any(requests_confirmations)).count();
    assert!(rounds.len() >= 10 && 5 * waiting_count <= rounds.len(), "{waiting_count} of {} rounds", rounds.len());
}

/// Only some rounds have a third pass while the leader still counts on those depots.
#[test]
fn crashed_depots_lose_their_windows_within_a_collection() {
    let crashed_depots = 70..100;
    let crash = create_fault(FaultKind::Crash, &Vec::from_iter(crashed_depots.clone()), OBSERVED_S.start - 2, 300);
    let count_crashed = |grants: &Grants| grants.depots.iter().filter(|depot| crashed_depots.contains(depot)).count();
    let drops_depot = |round: &Round| {
        list_passes(round)
            .windows(2)
            .any(|passes| passes[0].parent == passes[1].parent && count_crashed(passes[1]) < count_crashed(passes[0]))
    };
    assert!((1..=8).any(|seed| list_rounds(vec![crash.clone()], 0.3, seed).iter().any(drops_depot)));
}

/// Other collections have three passes, or four beside a poll.
#[test]
fn collection_has_a_fifth_pass_for_an_urgent_batch() {
    let has_fifth_pass = |round: &Round| {
        list_passes(round).chunk_by(|left, right| left.parent == right.parent).any(|passes| passes.len() >= 5)
    };
    assert!((1..=8).any(|seed| list_rounds(Vec::new(), 0.45, seed).iter().any(has_fifth_pass)));
}

#[test]
#[should_panic(expected = "known bug: late entries after a step of load under common loss")]
fn accepted_entries_meet_the_deadline_after_a_step_of_load_under_common_loss() {
    for seed in 1..=10 {
        let mut scenario = Scenario { node_count: 30, duration_us: 260 * SECOND_US, ..create_scenario(Vec::new()) };
        (scenario.medium.loss_model, scenario.medium.loss) = (LossModel::Common, 0.3);
        let (load, mut rng) =
            (LoadPhase { from_s: 30, until_s: 70, rate_per_s: 700.0 }, ChaCha8Rng::seed_from_u64(seed));
        scenario.workload = generate_workload(&scenario, &[load], Skew::Lognormal, &mut rng);
        let run = slotledger_sim::simulate(&scenario, &create_settings(seed)).unwrap();
        assert_eq!(run.violation, None, "seed {seed}");
        let wait_s = Figures::compute(&scenario, &run.record, &Selection::default()).accepted_max_s;
        assert!(
            wait_s <= 45.0,
            "known bug: late entries after a step of load under common loss: seed {seed}, {wait_s} s"
        );
    }
}
