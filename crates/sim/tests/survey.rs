//! The survey against known links: with and without a quorum, across hops, and under liars.

#[allow(dead_code)]
mod common;

use common::{create_fault, create_scenario, create_settings};
use slotledger_http_api::{Reach, Survey};
use slotledger_medium::{MeasuredLink, Topology};
use slotledger_scenario::*;
use slotledger_sim::Simulation;
use slotledger_survey::analyze_links;

const NODE_COUNT: NodeIndex = 22;
const DURATION_S: i64 = 600;
const HILLTOP: NodeIndex = 3;
const SIDE_VALLEY: [NodeIndex; 3] = [17, 18, 19];
const WEAK_DEPOT: NodeIndex = 20;
const ISOLATED_DEPOT: NodeIndex = 21;

/// Only the hilltop reaches the side valley, and it is the best link of the weak depot.
fn get_true_percent(first: NodeIndex, second: NodeIndex) -> f64 {
    match (first.min(second), first.max(second)) {
        (_, ISOLATED_DEPOT) => 0.0,
        (HILLTOP | 4 | 5, WEAK_DEPOT) => 25.0,
        (_, WEAK_DEPOT) => 0.0,
        (HILLTOP, _) | (_, HILLTOP) => 95.0,
        (first, second) if SIDE_VALLEY.contains(&first) == SIDE_VALLEY.contains(&second) => 75.0,
        _ => 0.0,
    }
}

fn iter_pairs() -> impl Iterator<Item = (NodeIndex, NodeIndex)> {
    (0..NODE_COUNT).flat_map(|first| (0..first).map(move |second| (first, second)))
}

/// Returns the survey and the height at each of `nodes`, after [`DURATION_S`] with `faults`.
fn run_survey<const COUNT: usize>(faults: Vec<Fault>, nodes: [NodeIndex; COUNT]) -> [(Survey, u64); COUNT] {
    let mut scenario =
        Scenario { node_count: NODE_COUNT.into(), duration_us: DURATION_S * SECOND_US, ..create_scenario(faults) };
    scenario.medium.topology = Topology::Valley;
    let links = Vec::from_iter(iter_pairs().map(|(first_depot, second_depot)| MeasuredLink {
        first_depot,
        second_depot,
        delivery_percent: get_true_percent(first_depot, second_depot),
    }));
    let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
    simulation.set_measured_links(&links);
    simulation.run_until(DURATION_S * SECOND_US - 1);
    nodes.map(|node| {
        let ledger = simulation.get_ledger(node).unwrap();
        (analyze_links(ledger, node, &simulation.list_link_measurements(node).unwrap()), ledger.height())
    })
}

fn list_problems(survey: &Survey) -> Vec<(NodeIndex, Reach, Option<NodeIndex>)> {
    let depots = survey.depots.iter().filter(|depot| depot.reach != Reach::Connected);
    depots.map(|depot| (depot.depot, depot.reach, depot.gateway)).collect()
}

fn list_terrain_problems() -> impl Iterator<Item = (NodeIndex, Reach, Option<NodeIndex>)> {
    let side_depots = SIDE_VALLEY.into_iter().map(|depot| (depot, Reach::OneGateway, Some(HILLTOP)));
    side_depots.chain([(WEAK_DEPOT, Reach::WeakLinks, None), (ISOLATED_DEPOT, Reach::NoLinks, None)])
}

#[test]
fn running_ledger_measures_its_links_and_spreads_them_across_hops() {
    let [(survey, height), (isolated_survey, _)] = run_survey(Vec::new(), [0, ISOLATED_DEPOT]);
    assert!(height > 0);
    assert_eq!(list_problems(&survey), Vec::from_iter(list_terrain_problems()));
    assert_eq!((survey.connected_member_count, survey.suggested_coordinators[0]), (20, HILLTOP));
    assert!(SIDE_VALLEY.iter().all(|&depot| survey.depots[usize::from(depot)].is_relayed));
    for (first, second) in iter_pairs().filter(|&(first, _)| first < WEAK_DEPOT) {
        let percent = survey.depots[usize::from(first)].delivery_percents[usize::from(second)].unwrap();
        // Five standard deviations of 63 frames at 75%.
        assert!((f64::from(percent) - get_true_percent(first, second)).abs() < 28.0, "{first}, {second}: {percent}%");
    }
    assert_eq!(isolated_survey.connected_member_count, 0);
    assert!(isolated_survey.depots.iter().all(|depot| depot.reach == Reach::NoLinks), "{isolated_survey:?}");
}

#[test]
fn survey_works_before_a_quorum_exists() {
    let absent_depots = Vec::from_iter(8..17);
    let [(survey, height)] = run_survey(vec![create_fault(FaultKind::Crash, &absent_depots, 0, DURATION_S)], [0]);
    assert_eq!(height, 0);
    let absent_problems = absent_depots.into_iter().map(|depot| (depot, Reach::NoLinks, None));
    assert_eq!(list_problems(&survey), Vec::from_iter(absent_problems.chain(list_terrain_problems())));
    assert_eq!((survey.connected_member_count, survey.quorum, survey.suggested_coordinators[0]), (11, 15, HILLTOP));
}

#[test]
fn liars_falsify_no_measurement_of_a_depot_that_the_node_hears() {
    let fault = create_fault(FaultKind::Byzantine(Strategy::FalseSurvey), &[10, 11, 12, 13, 14], 0, DURATION_S);
    let [(survey, height)] = run_survey(vec![fault], [HILLTOP]);
    assert!(height > 0);
    let link_counts = [10, 0].map(|depot| survey.depots[depot].good_link_count);
    assert!(link_counts[0] < link_counts[1], "the liars have understated their own links");
    for depot in (0..10).chain(SIDE_VALLEY).map(|depot| &survey.depots[usize::from(depot)]) {
        assert!(!depot.is_relayed && [Reach::Connected, Reach::OneGateway].contains(&depot.reach), "{depot:?}");
    }
    assert_eq!(survey.suggested_coordinators[0], HILLTOP);
}

#[test]
#[should_panic(expected = "known bug: liars forge relayed measurements")]
fn liars_falsify_no_relayed_measurement() {
    let fault = create_fault(FaultKind::Byzantine(Strategy::FalseSurvey), &[10, 11, 12, 13, 14], 0, DURATION_S);
    let [(survey, _)] = run_survey(vec![fault], [0]);
    let reaches = SIDE_VALLEY.map(|depot| survey.depots[usize::from(depot)].reach);
    assert_eq!(reaches, [Reach::OneGateway; 3], "known bug: liars forge relayed measurements");
}
