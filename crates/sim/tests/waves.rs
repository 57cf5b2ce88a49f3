//! A ledger grows in waves of joining depots, under load.

#[allow(dead_code, reason = "each test executable uses a part of it")]
mod common;

use common::{create_fault, create_scenario, create_settings};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{Beneficiary, Entry, Issue, Line};
use slotledger_scenario::*;
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{Settings, Simulation};

const FOUNDER_COUNT: usize = 7;
const MAX_STALL_S: i64 = 60;

/// The officers add the depots up to `node_count` at `at_s`.
struct Wave {
    at_s: i64,
    node_count: usize,
}

#[derive(Debug, Default)]
struct Growth {
    /// Each number of members with the time at which depot 0 first had it.
    member_counts: Vec<(usize, i64)>,
    /// The longest time without a commit at depot 0, and its end.
    longest_stall_s: (i64, i64),
    /// The installed nodes that are not ready at the end.
    unready_nodes: Vec<NodeIndex>,
}

/// Each new node starts within `install_s` of the time `delay_s` after its wave. Of every ten, one starts three times as
/// late, and one never.
fn create_installations(waves: &[Wave], delay_s: i64, install_s: i64, rng: &mut impl Rng) -> Vec<Fault> {
    let last_wave = waves.last().unwrap();
    let create_installation = |node: usize| {
        let wave = waves.iter().find(|wave| node < wave.node_count).unwrap();
        let wait_s = if node % 10 == 4 { 3 * install_s } else { rng.random_range(0..install_s) };
        let fault = create_fault(FaultKind::Crash, &[node as NodeIndex], 0, wave.at_s + delay_s + wait_s);
        Fault { until_us: fault.until_us.filter(|_| node % 10 != 9), ..fault }
    };
    (FOUNDER_COUNT..last_wave.node_count).map(create_installation).collect()
}

/// Plays `waves` while the members together issue once a second for every 15 of them, and at least once.
fn grow_ledger(waves: &[Wave], faults: Vec<Fault>, duration_s: i64, seed: u64) -> Growth {
    let node_count = waves.last().unwrap().node_count;
    let scenario =
        Scenario { node_count, duration_us: duration_s * SECOND_US, workload: Vec::new(), ..create_scenario(faults) };
    let settings =
        Settings { has_officer: true, outside_node_count: node_count - FOUNDER_COUNT, ..create_settings(seed) };
    let (mut simulation, mut rng) = (Simulation::new(&scenario, &settings).unwrap(), ChaCha8Rng::seed_from_u64(seed));
    let previous_counts = [FOUNDER_COUNT].into_iter().chain(waves.iter().map(|wave| wave.node_count));
    let changes = waves
        .iter()
        .zip(previous_counts)
        .map(|(wave, count)| (wave.at_s * SECOND_US, Change::AddDepots(wave.node_count - count)));
    let mut officers = Officers::new(0, &Vec::from_iter(changes));
    let (mut growth, mut last_commit) = (Growth::default(), (0, 30));
    for time_s in 30..duration_s {
        simulation.run_until(time_s * SECOND_US);
        officers.advance(&mut simulation).unwrap();
        let ledger = simulation.get_ledger(0).unwrap();
        let (height, member_count) = (ledger.height(), ledger.committee().members().len());
        if growth.member_counts.last().is_none_or(|&(count, _)| count != member_count) {
            growth.member_counts.push((member_count, time_s));
        }
        growth.longest_stall_s = growth.longest_stall_s.max((time_s - last_commit.1, time_s));
        last_commit = if height > last_commit.0 { (height, time_s) } else { last_commit };
        for index in 0..member_count.div_ceil(15) {
            let (beneficiary, lines) =
                (Beneficiary::Household(rng.random_range(0..1 << 20)), vec![Line { item: 0, quantity: 1, lot: None }]);
            let depot = rng.random_range(0..member_count) as NodeIndex;
            _ = simulation.submit_entry(
                depot,
                format!("{time_s}-{index}"),
                Entry::Issue(Issue { beneficiary, lines }).encode().unwrap(),
            );
        }
    }
    let is_unready = |&node: &NodeIndex| simulation.get_status(node).is_some_and(|(status, _)| !status.is_recovered);
    growth.unready_nodes = (0..node_count as NodeIndex).filter(is_unready).collect();
    assert_eq!(simulation.finish().violation, None);
    growth
}

#[track_caller]
fn assert_growth(growth: &Growth, expected_counts: &[usize]) {
    println!("{growth:?}");
    assert_eq!(Vec::from_iter(growth.member_counts.iter().map(|(count, _)| *count)), expected_counts, "{growth:?}");
    assert!(growth.longest_stall_s.0 <= MAX_STALL_S && growth.unready_nodes.is_empty(), "{growth:?}");
}

#[test]
fn ledger_grows_from_7_to_150_depots_in_three_waves() {
    let waves = [(60, 25), (460, 60), (960, 150)].map(|(at_s, node_count)| Wave { at_s, node_count });
    let seed = std::env::var("FIRST_SEED").map_or(1, |text| text.parse().unwrap());
    let faults = create_installations(&waves, 60, 100, &mut ChaCha8Rng::seed_from_u64(seed));
    assert_growth(&grow_ledger(&waves, faults, 2000, seed), &[7, 25, 60, 150]);
}

/// The hostile depots would be half of the committee, if each entered when it is ready.
#[test]
fn hostile_depots_that_start_first_stay_outside_until_the_wave_enters() {
    const HONEST_START_S: i64 = 400;
    let (hostile_nodes, honest_nodes) = (Vec::from_iter(7..14), Vec::from_iter(14..25));
    for (seed, strategy) in
        (1..).zip([Strategy::Mixed, Strategy::TimeLie, Strategy::FalseHeight, Strategy::Impersonate])
    {
        let faults = vec![
            create_fault(FaultKind::Crash, &hostile_nodes, 0, 90),
            create_fault(FaultKind::Crash, &honest_nodes, 0, HONEST_START_S),
            create_fault(FaultKind::Byzantine(strategy), &hostile_nodes, 150, 800),
        ];
        let growth = grow_ledger(&[Wave { at_s: 60, node_count: 25 }], faults, 900, seed);
        assert_growth(&growth, &[7, 25]);
        assert!(growth.member_counts[1].1 > HONEST_START_S, "{strategy:?}: {growth:?}");
    }
}

/// The wave would stall the ledger if it entered before its depots have started.
#[test]
fn false_readiness_of_f_founders_admits_no_wave() {
    const START_S: i64 = 300;
    let faults = vec![
        create_fault(FaultKind::Crash, &Vec::from_iter(7..25), 0, START_S),
        create_fault(FaultKind::Byzantine(Strategy::FalseReadiness), &[5, 6], 40, 999),
    ];
    let (duration_us, coordinators) = (600 * SECOND_US, vec![0, 1, 2]);
    let scenario =
        Scenario { node_count: 25, duration_us, coordinators, workload: Vec::new(), ..create_scenario(faults) };
    let settings = Settings { has_officer: true, outside_node_count: 25 - FOUNDER_COUNT, ..create_settings(1) };
    let mut simulation = Simulation::new(&scenario, &settings).unwrap();
    let mut officers = Officers::new(0, &[(60 * SECOND_US, Change::AddDepots(25 - FOUNDER_COUNT))]);
    for time_s in 30..START_S {
        simulation.run_until(time_s * SECOND_US);
        officers.advance(&mut simulation).unwrap();
    }
    let ledger = simulation.get_ledger(0).unwrap();
    let has_reported_all =
        |depot| ledger.create_readiness_report(depot, ledger.committee().get_link_depots()).is_none();
    assert_eq!(ledger.committee().members().len(), FOUNDER_COUNT);
    assert_eq!(Vec::from_iter((0..7).filter(|&depot| has_reported_all(depot))), [5, 6]);
    simulation.run_until(599 * SECOND_US);
    assert_eq!(simulation.get_ledger(0).unwrap().committee().members().len(), 25);
    assert_eq!(simulation.finish().violation, None);
}

/// 19 of 25 depots start, which is the least for which the wave enters. The quorum is then 17.
#[test]
#[should_panic(expected = "known bug: a wave enters without its quorum")]
fn ledger_commits_after_three_depots_of_a_wave_stop_just_before_it_enters() {
    const DURATION_S: i64 = 400;
    let waves = [Wave { at_s: 60, node_count: 25 }];
    let mut faults = vec![
        create_fault(FaultKind::Crash, &Vec::from_iter(7..19), 0, 120),
        create_fault(FaultKind::Crash, &Vec::from_iter(19..25), 0, DURATION_S),
    ];
    let (_, entry_s) = grow_ledger(&waves, faults.clone(), DURATION_S, 1).member_counts[1];
    faults.push(create_fault(FaultKind::Crash, &[16, 17, 18], entry_s - 1, DURATION_S));
    let growth = grow_ledger(&waves, faults, DURATION_S, 1);
    assert!(growth.longest_stall_s.0 <= MAX_STALL_S, "known bug: a wave enters without its quorum: {growth:?}");
}

#[test]
fn founders_that_are_off_or_wiped_during_two_waves_return() {
    let waves = [(60, 16), (300, 31)].map(|(at_s, node_count)| Wave { at_s, node_count });
    for seed in 1..3 {
        let mut faults = create_installations(&waves, 30, 20, &mut ChaCha8Rng::seed_from_u64(seed));
        faults.extend([create_fault(FaultKind::Crash, &[5], 40, 600), create_fault(FaultKind::Wipe, &[6], 580, 600)]);
        assert_growth(&grow_ledger(&waves, faults, 900, seed), &[7, 16, 31]);
    }
}

/// To a wiped node, the history of the founders then looks like one that they have forged.
#[test]
fn wiped_node_takes_no_part_in_a_history_without_its_trusted_committee() {
    for has_committee in [false, true] {
        let scenario =
            Scenario { workload: Vec::new(), ..create_scenario(vec![create_fault(FaultKind::Wipe, &[3], 40, 50)]) };
        let mut simulation = Simulation::new(&scenario, &create_settings(1)).unwrap();
        simulation.run_until(45 * SECOND_US);
        let ledger = simulation.get_ledger(0).unwrap().clone();
        simulation
            .set_trusted_committee(3, &ledger.committee().set_weight(0, if has_committee { 1 } else { 2 }).unwrap());
        simulation.run_until(200 * SECOND_US);
        let (status, height) = simulation.get_status(3).unwrap();
        let has_booted = simulation.get_ledger(0).unwrap().get_next_sequence(3) > ledger.get_next_sequence(3);
        assert!(height >= ledger.height());
        assert_eq!([status.is_recovered, has_booted, !status.lacks_trusted_committee], [has_committee; 3]);
    }
}

/// Six of the 18 new depots have not started, so the new quorum needs one of the three that fall silent.
#[test]
#[should_panic(expected = "known bug: depots that fall silent after their wave has entered stall the ledger")]
fn ledger_runs_after_ready_depots_of_a_wave_fall_silent() {
    let faults = vec![
        create_fault(FaultKind::Crash, &Vec::from_iter(19..25), 0, 999),
        create_fault(FaultKind::Byzantine(Strategy::Silent), &[16, 17, 18], 300, 999),
    ];
    let growth = grow_ledger(&[Wave { at_s: 60, node_count: 25 }], faults, 400, 1);
    assert!(growth.member_counts.iter().all(|&(_, time_s)| time_s < 300), "{growth:?}");
    assert!(
        growth.longest_stall_s.0 <= MAX_STALL_S,
        "known bug: depots that fall silent after their wave has entered stall the ledger: {growth:?}"
    );
}
