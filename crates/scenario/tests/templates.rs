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
    for name in ["mixed", "babble_aimed", "long/day", "long/hour_partition", "long/hour_absence"] {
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
