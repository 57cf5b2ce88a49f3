//! Coordinators lead in turn, whatever the other nodes do, and hostile coordinators cannot keep the channel.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use std::ops::Range;

use common::{create_fault, create_scenario, create_settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_scenario::*;
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{Settings, Simulation, simulate};

const NODE_COUNT: usize = 31;
const COORDINATORS: Range<NodeIndex> = 0..5;
const DEADLINE_S: f64 = 45.0;
const ATTACK_START_S: i64 = 60;
/// An honest node that is no coordinator.
const OBSERVER: NodeIndex = 30;

/// Returns a scenario with `faults`, and with counter traffic until 120 s before `duration_s`.
fn create_coordinated_scenario(faults: Vec<Fault>, duration_s: u32) -> Scenario {
    let mut scenario = Scenario {
        node_count: NODE_COUNT,
        duration_us: i64::from(duration_s) * SECOND_US,
        coordinators: COORDINATORS.collect(),
        ..create_scenario(faults)
    };
    let load = LoadPhase { from_s: 40, until_s: duration_s - 120, rate_per_s: 8.0 };
    scenario.workload = generate_workload(&scenario, &[load], TrafficShape::COUNTER, &mut ChaCha8Rng::seed_from_u64(1));
    scenario
}

fn create_attack(strategy: Strategy, nodes: impl IntoIterator<Item = NodeIndex>) -> Vec<Fault> {
    let fault = create_fault(FaultKind::Byzantine(strategy), &Vec::from_iter(nodes), ATTACK_START_S, 0);
    vec![Fault { until_us: None, ..fault }]
}

/// Plays `scenario`, asserts that it is safe and complete, and returns the longest wait in seconds.
fn measure_max_latency_s(scenario: &Scenario, seed: u64) -> f64 {
    let run = simulate(scenario, &create_settings(seed)).unwrap();
    assert_eq!(run.violation, None, "seed {seed}");
    assert_eq!(check_record(scenario, &run.record).first(), None, "seed {seed}");
    Figures::compute(scenario, &run.record, &Selection::default()).latency_s.max
}

/// Returns the leader that [`OBSERVER`] follows in each second of `times_s`.
fn list_leaders(simulation: &mut Simulation, times_s: Range<i64>) -> Vec<NodeIndex> {
    let get_leader = |time_s| {
        simulation.run_until(time_s * SECOND_US);
        simulation.get_status(OBSERVER).unwrap().0.leader.unwrap()
    };
    times_s.map(get_leader).collect()
}

/// Asserts the deadline for every `part`-th of four strategies.
fn check_strategies(part: usize) {
    let strategies = [&Strategy::BASIC[..], &Strategy::TARGETED].concat().into_iter().skip(part).step_by(4);
    let measure_strategy = |strategy| {
        (strategy, measure_max_latency_s(&create_coordinated_scenario(create_attack(strategy, 10..20), 480), 1))
    };
    let misses = Vec::from_iter(strategies.map(measure_strategy).filter(|&(_, latency_s)| latency_s > DEADLINE_S));
    assert_eq!(misses, []);
}

#[test]
fn honest_coordinators_meet_the_deadline_under_strategies_part_1() {
    check_strategies(0);
}

#[test]
fn honest_coordinators_meet_the_deadline_under_strategies_part_2() {
    check_strategies(1);
}

#[test]
fn honest_coordinators_meet_the_deadline_under_strategies_part_3() {
    check_strategies(2);
}

#[test]
fn honest_coordinators_meet_the_deadline_under_strategies_part_4() {
    check_strategies(3);
}

#[test]
fn complaints_and_staged_censorship_only_shorten_the_turns_of_the_coordinators() {
    for strategy in [Strategy::StageNeglect, Strategy::StageCensorship] {
        let scenario = create_coordinated_scenario(create_attack(strategy, 10..20), 540);
        let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
        let mut leaders = list_leaders(&mut simulation, 80..420);
        leaders.dedup();
        assert!(leaders.iter().all(|leader| COORDINATORS.contains(leader)), "{strategy:?}: {leaders:?}");
        if strategy == Strategy::StageNeglect {
            assert!(leaders.len() >= 17 && COORDINATORS.into_iter().all(|node| leaders.contains(&node)), "{leaders:?}");
        }
    }
}

#[test]
fn election_follows_the_last_crash_and_a_returning_coordinator_takes_over() {
    let create_crash =
        |node| create_fault(FaultKind::Crash, &[node], 60 + 20 * i64::from(node), if node == 2 { 220 } else { 470 });
    let scenario = create_coordinated_scenario(COORDINATORS.map(create_crash).collect(), 540);
    let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
    assert_eq!(list_leaders(&mut simulation, 130..140), [4; 10]);
    assert!(list_leaders(&mut simulation, 160..220).iter().all(|leader| !COORDINATORS.contains(leader)));
    let statuses = simulation.get_status(OBSERVER).unwrap().0.coordinators;
    assert!(statuses.len() == COORDINATORS.len() && statuses.iter().all(|status| !status.is_online), "{statuses:?}");
    assert_eq!(list_leaders(&mut simulation, 330..400), [2; 70]);
}

#[test]
fn coordinators_keep_their_turns_after_three_minutes_without_a_quorum() {
    let outage = create_fault(FaultKind::Crash, &Vec::from_iter(10..25), 60, 240);
    let scenario = create_coordinated_scenario(vec![outage], 480);
    let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
    let leaders = list_leaders(&mut simulation, 330..360);
    assert!(leaders.iter().all(|leader| COORDINATORS.contains(leader)), "{leaders:?}");
}

/// Plays an attack that includes coordinator 0. Returns the leaders of its terms, and each coordinator's number of honest
/// nodes that suspect it at the end.
fn play_hostile_coordinator(seed: u64) -> (Vec<NodeIndex>, Vec<usize>) {
    let scenario = create_coordinated_scenario(create_attack(Strategy::Covert, (10..19).chain([0])), 720);
    let mut simulation = Simulation::new(&scenario, &create_settings(seed)).unwrap();
    let mut leaders = list_leaders(&mut simulation, ATTACK_START_S..600);
    leaders.dedup();
    let count_accusers = |depot: NodeIndex| {
        let get_failure_count =
            |node| simulation.get_status(node).unwrap().0.coordinators[usize::from(depot)].failed_term_count;
        (1..10).chain(19..31).filter(|&node| get_failure_count(node) > 0).count()
    };
    (leaders, COORDINATORS.map(count_accusers).collect())
}

#[test]
fn status_names_the_hostile_coordinator_and_its_predecessors_skip_it() {
    let (leaders, counts) = play_hostile_coordinator(1);
    let count_terms = |node| leaders.iter().filter(|&&leader| leader == node).count();
    assert!(2 * count_terms(0) < count_terms(3), "{leaders:?}");
    assert!(counts[0] >= 7 && counts[1..].iter().all(|&count| count < counts[0]), "{counts:?}");
}

#[test]
fn few_nodes_suspect_an_honest_coordinator() {
    for seed in 2..=20 {
        let (_, counts) = play_hostile_coordinator(seed);
        let is_clear = counts[1..].iter().all(|&count| 3 * count < counts[0]);
        assert!(is_clear, "seed {seed} has these numbers of accusers: {counts:?}");
    }
}

/// Returns the longest wait in seconds while `coordinators` and other nodes, `f` in all, follow `strategy`.
fn measure_hostile_coordinators(strategy: Strategy, coordinators: &[NodeIndex], seed: u64) -> f64 {
    let nodes = coordinators.iter().copied().chain(10..).take(10);
    measure_max_latency_s(&create_coordinated_scenario(create_attack(strategy, nodes), 480), seed)
}

#[test]
fn hostile_minority_of_the_coordinators_cannot_keep_the_channel() {
    for (strategy, coordinators) in [(Strategy::Collude, &[0, 2][..]), (Strategy::EclipseCoordinators, &[0])] {
        let latency_s = measure_hostile_coordinators(strategy, coordinators, 1);
        assert!(latency_s <= 2.0 * DEADLINE_S, "{strategy:?} takes {latency_s} s");
    }
}

#[test]
fn two_hostile_coordinators_meet_the_deadline() {
    for seed in 1..=3 {
        let latency_s = measure_hostile_coordinators(Strategy::Covert, &[0, 1], seed);
        assert!(latency_s <= DEADLINE_S, "seed {seed} takes {latency_s} s");
    }
}

/// Each of these coordinators leaves out the busiest depots, whose forwarded batches then prove it.
#[test]
fn depots_are_served_although_every_coordinator_is_hostile() {
    let scenario = create_coordinated_scenario(create_attack(Strategy::Censor, COORDINATORS), 900);
    let run = simulate(&scenario, &create_settings(1)).unwrap();
    assert_eq!(run.violation, None);
    let rows = scenario.workload.iter().zip(&run.record.entries).filter(|(row, _)| !COORDINATORS.contains(&row.depot));
    let entries = rows.filter_map(|(_, entry)| Some((entry.accepted_us?, entry.commit_us)));
    let waits_s = entries
        .filter(|&(accepted_us, _)| accepted_us < 480 * SECOND_US)
        .map(|(accepted_us, commit_us)| commit_us.map_or(i64::MAX, |commit_us| (commit_us - accepted_us) / SECOND_US));
    let max_wait_s = waits_s.max().unwrap();
    assert!((60..=150).contains(&max_wait_s), "the longest wait is {max_wait_s} s");
}

/// Returns when officers that submit at [`OBSERVER`] from `from_s` have made nodes 25 to 27 the coordinators.
fn replace_coordinators(simulation: &mut Simulation, from_s: i64) -> i64 {
    let mut officers = Officers::new(OBSERVER, &[(from_s * SECOND_US, Change::SetCoordinators(25, 27))]);
    let is_applied = |&time_s: &i64| {
        simulation.run_until(time_s * SECOND_US);
        officers.advance(simulation).unwrap();
        officers.get_open_change().is_none()
    };
    (from_s..from_s + 300).find(is_applied).expect("the operation commits")
}

#[test]
fn officers_replace_coordinators_that_are_all_hostile() {
    for (seed, strategy) in
        (1..).zip([Strategy::Covert, Strategy::Covert, Strategy::Covert, Strategy::ServeUnscheduled])
    {
        let scenario = create_coordinated_scenario(create_attack(strategy, COORDINATORS), 1_020);
        let mut simulation =
            Simulation::new(&scenario, &Settings { has_officer: true, ..create_settings(seed) }).unwrap();
        let time_s = replace_coordinators(&mut simulation, 90);
        let leaders = list_leaders(&mut simulation, time_s + 60..time_s + 120);
        assert!(leaders.iter().all(|leader| (25..=27).contains(leader)), "seed {seed} at {time_s} s: {leaders:?}");
    }
}

/// A lone coordinator would transmit for over a tenth of the time.
#[test]
fn lone_coordinator_keeps_its_hourly_duty_cycle() {
    let radio = RadioParameters { duty_limit_percent: 10, ..RadioParameters::DEFAULT };
    let scenario = Scenario { coordinators: vec![0], radio, ..create_coordinated_scenario(Vec::new(), 3_600) };
    let run = simulate(&scenario, &create_settings(1)).unwrap();
    let frames = run.record.frames.iter().filter(|frame| frame.sender == 0);
    let airtime_s = frames.map(|frame| frame.get_airtime_us(&scenario.radio)).sum::<i64>() / SECOND_US;
    assert!((300..=360).contains(&airtime_s), "the coordinator has transmitted for {airtime_s} s");
    assert!(Figures::compute(&scenario, &run.record, &Selection::default()).latency_s.max <= DEADLINE_S);
}
