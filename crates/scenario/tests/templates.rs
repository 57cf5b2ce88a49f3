//! The templates in `scenarios/` and the workload generator.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use slotledger_scenario::*;

fn generate_scenario(name: &str, seed: u64) -> (Scenario, Limits) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    Template::load(&path).unwrap().generate(seed).unwrap()
}

fn get_listed_nodes(fault: &Fault) -> &[NodeIndex] {
    let FaultNodes::Listed(nodes) = &fault.nodes else { panic!("expected listed nodes in {fault:?}") };
    nodes
}

#[test]
fn generated_files_load_unchanged() {
    for name in [
        "mixed",
        "babble_periodic",
        "slow_host",
        "slow_radio",
        "random",
        "proposer_hunt",
        "babble_aimed",
        "long/day",
        "long/hour_partition",
        "long/hour_absence",
    ] {
        let (scenario, limits) = generate_scenario(name, 1);
        let directory = tempfile::tempdir().unwrap();
        let path = scenario.write(directory.path()).unwrap();
        limits.write(&path).unwrap();
        assert!(Scenario::load(&path).unwrap() == scenario, "{name}");
        assert_eq!(Limits::load(&path).unwrap(), limits);
    }
}

#[test]
fn seed_determines_the_scenario() {
    assert!(generate_scenario("silent", 1) == generate_scenario("silent", 1));
    assert_ne!(generate_scenario("silent", 1).0.faults, generate_scenario("silent", 2).0.faults);
}

#[test]
fn load_has_the_stated_rate_and_skew() {
    for (name, busiest_shares) in [("burst", 0.03..0.08), ("burst_zipf", 0.16..0.19), ("hot_depot", 0.96..1.0)] {
        let workload = generate_scenario(name, 1).0.workload;
        assert!((24_000..25_300).contains(&workload.len()), "{name} has {} rows", workload.len());
        let mut row_counts = BTreeMap::<NodeIndex, usize>::new();
        workload.iter().for_each(|row| *row_counts.entry(row.depot).or_default() += 1);
        let busiest_share = *row_counts.values().max().unwrap() as f64 / workload.len() as f64;
        assert!(busiest_shares.contains(&busiest_share), "{name}: {busiest_share}");
    }
}

#[test]
fn faults_get_distinct_nodes_which_submit_nothing_while_down() {
    let (scenario, _) = generate_scenario("blackout", 1);
    assert_eq!(scenario.faults.iter().flat_map(get_listed_nodes).collect::<BTreeSet<_>>().len(), 150);
    assert!(!scenario.workload.iter().any(|row| (180 * SECOND_US..240 * SECOND_US).contains(&row.time_us)));
}

#[test]
fn counter_traffic_has_visits_long_cards_and_moving_queues() {
    let workload = generate_scenario("counter", 1).0.workload;
    assert!((23_300..25_300).contains(&workload.len()), "{} rows", workload.len());
    let visits = workload.chunk_by(|a, b| (a.time_us, a.depot, a.household) == (b.time_us, b.depot, b.household));
    assert_eq!(visits.map(<[_]>::len).collect::<BTreeSet<_>>(), (1..=5).collect());
    assert!((990_000_000..1_000_000_000).contains(&workload.iter().filter_map(|row| row.household).max().unwrap()));
    let find_busiest_depot =
        |rows: &[WorkloadRow]| (0..150).max_by_key(|&depot| rows.iter().filter(|row| row.depot == depot).count());
    assert!(workload.chunks(6_000).map(find_busiest_depot).collect::<BTreeSet<_>>().len() >= 3);
}

#[test]
fn random_scenarios_vary_and_stay_within_the_fault_bound() {
    let mut fault_counts = BTreeSet::new();
    for seed in 0..30 {
        let (scenario, limits) = generate_scenario("random", seed);
        fault_counts.insert(scenario.faults.iter().flat_map(get_listed_nodes).count());
        for fault in scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Wipe) {
            assert!(limits.promise[&Figure::MaxLagS] >= to_seconds(fault.until_us.unwrap()) + 30.0);
        }
    }
    assert!(fault_counts.len() > 5);
    assert_eq!(fault_counts.last(), Some(&49));
}
