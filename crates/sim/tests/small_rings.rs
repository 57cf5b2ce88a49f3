//! Liveness that does not depend on new blocks, on many members or on a known committee.

#[allow(dead_code, reason = "these tests need other settings than `play_checked` has")]
mod common;

use std::ops::Range;

use common::{create_fault, create_scenario, create_settings};
use slotledger_core_api::{Options, State};
use slotledger_ledger::{Beneficiary, Entry, Issue, Line};
use slotledger_scenario::*;
use slotledger_sim::officers::{Change, Officers};
use slotledger_sim::{RecordFault, Settings, Simulation};

const DEADLINE_S: i64 = 45;

fn create_idle_scenario(node_count: usize, faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario { node_count, duration_us: SECOND_US, workload: Vec::new(), ..create_scenario(faults) };
    scenario.medium.loss = 0.1;
    scenario
}

/// A simulation that advances by seconds, with its officers at depot 0.
struct Ring<'a> {
    simulation: Simulation<'a>,
    officers: Officers,
    time_s: i64,
    /// Whether depot 0 makes an entry every second.
    has_load: bool,
}

impl<'a> Ring<'a> {
    /// Starts under load. `changes` have their times in seconds.
    fn start(scenario: &'a Scenario, outside_node_count: usize, changes: &[(i64, Change)], seed: u64) -> Self {
        let settings = Settings { has_officer: true, outside_node_count, ..create_settings(seed) };
        let changes = Vec::from_iter(changes.iter().map(|&(time_s, change)| (time_s * SECOND_US, change)));
        let simulation = Simulation::new(scenario, &settings).unwrap();
        Self { simulation, officers: Officers::new(0, &changes), time_s: 0, has_load: true }
    }

    /// Leaves `node` only its links to `gateways`.
    fn hide_node(&mut self, node: NodeIndex, gateways: Range<NodeIndex>) {
        (0..node).filter(|other| !gateways.contains(other)).for_each(|other| self.simulation.cut_link(node, other));
    }

    /// Submits an issue of `line_count` lines with long lot codes. Two lines fit in no unscheduled batch.
    fn submit_issue(&mut self, depot: NodeIndex, line_count: u16) -> bool {
        let create_line =
            |item| Line { item, quantity: 1, lot: Some(format!("Q7-XZ{item}-K93JW-B1").parse().unwrap()) };
        let issue = Issue { beneficiary: Beneficiary::Household(1), lines: (0..line_count).map(create_line).collect() };
        let id = format!("issue-{}-{line_count}", self.time_s);
        self.simulation.submit_entry(depot, id, Entry::Issue(issue).encode().unwrap()).is_ok()
    }

    fn play_until(&mut self, end_s: i64) {
        self.wait_until(end_s - self.time_s, |_| false);
    }

    /// Returns whether `condition` comes true within `timeout_s`.
    fn wait_until(&mut self, timeout_s: i64, condition: impl Fn(&Self) -> bool) -> bool {
        (0..timeout_s).any(|_| {
            _ = self.has_load && self.submit_issue(0, 1);
            self.time_s += 1;
            self.simulation.run_until(self.time_s * SECOND_US);
            self.officers.advance(&mut self.simulation).unwrap();
            condition(self)
        })
    }

    fn get_height(&self, node: NodeIndex) -> u64 {
        self.simulation.get_ledger(node).map_or(0, |ledger| ledger.height())
    }

    fn is_ready(&self, node: NodeIndex) -> bool {
        self.simulation.get_status(node).is_some_and(|(status, _)| status.state == State::Ready)
    }

    fn is_queue_empty(&self, node: NodeIndex) -> bool {
        self.simulation.get_status(node).is_some_and(|(status, _)| status.pending_count == 0)
    }

    #[track_caller]
    fn assert_ready_within(&mut self, timeout_s: i64, node: NodeIndex, context: &str) {
        let height = self.get_height(0);
        let is_ready = self.wait_until(timeout_s, |ring| ring.is_ready(node) && ring.get_height(node) >= height);
        let state = self.simulation.get_status(node).map(|(status, height)| (status.state, height));
        assert!(is_ready, "{context}: node {node} is {state:?}, expected height {height}");
    }

    #[track_caller]
    fn assert_commit(&mut self, depot: NodeIndex, context: &str) {
        assert!(self.submit_issue(depot, 3), "{context}: depot {depot} refuses an entry");
        assert!(self.wait_until(DEADLINE_S, |ring| ring.is_queue_empty(depot)), "{context}: depot {depot} starves");
    }
}

#[test]
fn depot_behind_one_gateway_commits_within_the_deadline() {
    for (node_count, has_load) in
        [4, 7, 10, 13, 18, 24, 40].into_iter().flat_map(|count| [(count, false), (count, true)])
    {
        let (scenario, depot) = (create_idle_scenario(node_count, Vec::new()), node_count as NodeIndex - 1);
        let (mut ring, context) = (Ring::start(&scenario, 0, &[], 1), format!("{node_count} nodes, load {has_load}"));
        ring.hide_node(depot, 1..2);
        ring.has_load = has_load;
        ring.play_until(150);
        (0..3).for_each(|_| ring.assert_commit(depot, &context));
    }
}

/// The operation takes several blocks, and the depot receives its grants only through relays.
#[track_caller]
fn assert_operation_commits_over_relays(node_count: usize, seed: u64, message: &str) {
    let mut scenario = Scenario { coordinators: vec![2], ..create_idle_scenario(node_count, Vec::new()) };
    scenario.medium.loss = 0.3;
    let mut ring = Ring::start(&scenario, 0, &[(60, Change::ReplaceKey(1))], seed);
    ring.simulation.cut_link(0, 2);
    ring.has_load = false;
    while ring.officers.get_open_change().is_some() {
        assert!(ring.time_s < 60 + DEADLINE_S, "{node_count} nodes, seed {seed}: {message}");
        ring.submit_issue(3, 1);
        ring.play_until(ring.time_s + 1);
    }
}

#[test]
fn depot_with_a_dead_link_to_the_only_coordinator_commits_an_operation_within_the_deadline() {
    for (node_count, seed) in [4, 5, 7].into_iter().flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        assert_operation_commits_over_relays(node_count, seed, "depot 0 starves");
    }
}

/// Any change of the protocol moves the misses; see `journal/bug-late-operation-over-relays.md`.
#[test]
#[should_panic(expected = "known bug: an operation over relays is late")]
fn operation_over_relays_meets_the_deadline_in_every_run() {
    for seed in 8..400 {
        assert_operation_commits_over_relays(4, seed, "known bug: an operation over relays is late");
    }
}

#[test]
#[should_panic(expected = "known bug: a depot three hops away never commits")]
fn depot_three_hops_away_commits() {
    let scenario = create_idle_scenario(13, Vec::new());
    let mut ring = Ring::start(&scenario, 0, &[], 1);
    (10..13).for_each(|node| ring.hide_node(node, node - 1..node));
    ring.assert_ready_within(200, 11, "two hops");
    ring.assert_ready_within(200, 12, "known bug: a depot three hops away never commits");
}

#[test]
fn quorum_that_needs_a_depot_two_hops_away_commits_within_the_deadline() {
    let crash = create_fault(FaultKind::Crash, &Vec::from_iter(3..8), 250, 999);
    let scenario = Scenario { coordinators: vec![0, 1, 2], ..create_idle_scenario(16, vec![crash]) };
    let mut ring = Ring::start(&scenario, 0, &[], 1);
    (14..16).for_each(|node| ring.hide_node(node, node - 1..node));
    ring.assert_ready_within(200, 15, "two hops");
    ring.play_until(250);
    (0..4).for_each(|_| ring.assert_commit(1, "bare quorum"));
}

/// A node cannot tell the start of a long outage from a change of leader (rule R8).
#[test]
#[should_panic(expected = "known bug: a node accepts entries at the start of an outage")]
fn entry_that_is_accepted_30_s_into_an_outage_commits_within_the_deadline() {
    let scenario = create_idle_scenario(4, vec![create_fault(FaultKind::Crash, &[2, 3], 60, 200)]);
    let mut ring = Ring::start(&scenario, 0, &[], 1);
    ring.play_until(90);
    let is_refused = !ring.submit_issue(1, 1);
    assert!(
        is_refused || ring.wait_until(DEADLINE_S, |ring| ring.is_queue_empty(1)),
        "known bug: a node accepts entries at the start of an outage"
    );
}

#[test]
#[should_panic(expected = "known bug: a depot with just too many links for a backbone is late")]
fn depot_with_14_of_59_links_commits_within_the_deadline() {
    let mut scenario = Scenario { coordinators: vec![20, 21, 22], ..create_idle_scenario(60, Vec::new()) };
    scenario.medium.loss = 0.25;
    for seed in 0..8 {
        let mut ring = Ring::start(&scenario, 0, &[], seed);
        ring.hide_node(59, 1..15);
        ring.play_until(150);
        (0..10)
            .for_each(|_| ring.assert_commit(59, "known bug: a depot with just too many links for a backbone is late"));
    }
}

#[test]
fn depot_behind_one_gateway_counts_the_voters_that_it_cannot_hear() {
    let scenario = create_idle_scenario(10, Vec::new());
    let mut ring = Ring::start(&scenario, 0, &[], 1);
    ring.hide_node(9, 1..2);
    ring.play_until(90);
    let count_heard = |ring: &Ring| ring.simulation.get_status(9).unwrap().0.heard_nodes.len();
    assert!(ring.wait_until(10, |ring| count_heard(ring) >= 7));
    ring.simulation.cut_link(9, 1);
    assert!(ring.wait_until(DEADLINE_S, |ring| count_heard(ring) == 1));
}

#[test]
fn depot_behind_one_gateway_follows_a_rotation_that_it_has_missed() {
    let scenario = create_idle_scenario(10, vec![create_fault(FaultKind::Crash, &[9], 60, 100)]);
    for seed in 0..3 {
        let mut ring = Ring::start(&scenario, 0, &[(70, Change::RotateLinkKey)], seed);
        ring.hide_node(9, 1..2);
        ring.play_until(100);
        ring.assert_ready_within(130, 9, &format!("seed {seed}"));
        ring.assert_commit(9, &format!("seed {seed}"));
    }
}

#[test]
fn added_depot_that_hears_no_founder_catches_up_once_its_wave_has_entered() {
    let scenario = create_idle_scenario(8, vec![create_fault(FaultKind::Crash, &[4, 5, 6, 7], 0, 40)]);
    for (seed, gateways) in (0..).zip([4..7, 5..7, 6..7]) {
        let mut ring = Ring::start(&scenario, 4, &[(20, Change::AddDepots(4))], seed);
        ring.hide_node(7, gateways);
        assert!(ring.wait_until(200, |ring| ring.simulation.get_ledger(0).unwrap().committee().members().len() == 8));
        ring.assert_ready_within(ring.time_s + 90, 7, &format!("seed {seed}"));
    }
}

/// The margin of this wave needs the depot, and its quorum does not.
#[test]
fn wave_enters_although_its_depot_has_lost_its_disk() {
    let scenario = create_idle_scenario(5, vec![create_fault(FaultKind::Wipe, &[4], 0, 40)]);
    let mut ring = Ring::start(&scenario, 1, &[(20, Change::AddDepots(1))], 1);
    ring.play_until(41);
    assert!(ring.simulation.get_status(4).unwrap().0.is_disk_lost);
    ring.assert_ready_within(120, 4, "the wave of one");
}

#[test]
fn wave_whose_quorum_needs_depots_with_lost_disks_stalls_nothing() {
    let scenario = create_idle_scenario(7, vec![create_fault(FaultKind::Wipe, &[4, 5, 6], 0, 40)]);
    let mut ring = Ring::start(&scenario, 3, &[(20, Change::AddDepots(3))], 1);
    ring.play_until(200);
    assert_eq!(ring.simulation.get_ledger(0).unwrap().committee().joining_depots().len(), 3);
    ring.assert_commit(1, "the founders");
}

/// The ledger falls idle at each of four consecutive heights.
#[test]
fn entry_commits_on_an_idle_ledger_after_its_depot_has_left_grants_unused() {
    let scenario = Scenario { coordinators: vec![0, 1, 2], ..create_idle_scenario(7, Vec::new()) };
    for (seed, remainder) in (0..2).flat_map(|seed| (0..4).map(move |remainder| (seed, remainder))) {
        let mut ring = Ring::start(&scenario, 0, &[], seed);
        ring.play_until(40);
        ring.simulation.set_deaf(6, true);
        assert!(ring.submit_issue(6, 3));
        ring.play_until(70);
        ring.has_load = false;
        ring.play_until(75);
        while ring.get_height(0) % 4 != remainder {
            ring.assert_commit(0, "the last block");
        }
        ring.simulation.set_deaf(6, false);
        assert!(ring.wait_until(DEADLINE_S, |ring| ring.is_queue_empty(6)), "seed {seed}, remainder {remainder}");
    }
}

#[test]
fn resumed_depot_catches_up_with_an_idle_ledger() {
    let scenario = create_idle_scenario(5, Vec::new());
    for seed in 0..3 {
        let mut ring = Ring::start(&scenario, 0, &[(20, Change::Suspend(4)), (200, Change::Resume(4))], seed);
        ring.play_until(195);
        ring.has_load = false;
        assert!(ring.wait_until(60, |ring| ring.officers.get_open_change().is_none()));
        ring.assert_ready_within(90, 4, &format!("seed {seed}"));
    }
}

#[test]
fn wiped_founders_catch_up_from_the_depots_of_a_wave() {
    const WIPE_S: i64 = 160;
    let faults = vec![
        create_fault(FaultKind::Crash, &[4, 5, 6], 0, 40),
        create_fault(FaultKind::Wipe, &[0, 1, 2, 3], WIPE_S, WIPE_S + 5),
    ];
    let scenario = create_idle_scenario(7, faults);
    for seed in 0..3 {
        let mut ring = Ring::start(&scenario, 3, &[(20, Change::AddDepots(3))], seed);
        ring.play_until(WIPE_S - 15);
        ring.has_load = false;
        ring.play_until(WIPE_S + 1);
        assert!(ring.is_ready(6), "seed {seed}");
        ring.simulation.set_options(Options { resume_height: Some(ring.get_height(6)), ..Options::default() });
        ring.play_until(WIPE_S + 10);
        assert!(ring.wait_until(400, |ring| (0..7).all(|node| ring.is_ready(node))), "seed {seed}");
        ring.assert_commit(6, &format!("seed {seed}"));
    }
}

/// The setting is valid again on an empty disk, and the founders are a quorum of the genesis.
#[test]
fn leftover_resume_height_does_not_let_wiped_founders_fork_a_grown_ledger() {
    let added_nodes = Vec::from_iter(4..13);
    let faults = vec![
        create_fault(FaultKind::Crash, &added_nodes, 0, 40),
        create_fault(FaultKind::Crash, &added_nodes, 200, 320),
        create_fault(FaultKind::Wipe, &[0, 1, 2, 3], 200, 205),
    ];
    let scenario = create_idle_scenario(13, faults);
    let mut ring = Ring::start(&scenario, 9, &[(20, Change::AddDepots(9))], 1);
    (0..4).for_each(|node| ring.simulation.set_record_fault(node, RecordFault::Missing));
    ring.play_until(201);
    ring.simulation.set_options(Options { resume_height: Some(0), ..Options::default() });
    ring.play_until(319);
    ring.simulation.set_options(Options::default());
    let are_all_ready = ring.wait_until(400, |ring| (0..13).all(|node| ring.is_ready(node)));
    assert_eq!((ring.simulation.finish().violation, are_all_ready), (None, true));
}

/// In the ring of the genesis, the four founders would fill every owner window.
#[test]
fn wiped_founders_do_not_keep_an_intact_quorum_from_resuming_after_a_power_cut() {
    const CUT_S: i64 = 200;
    for (seed, node_count) in (0..).zip([13, 16, 16, 20, 24]) {
        let faults = vec![
            create_fault(FaultKind::Crash, &Vec::from_iter(4..node_count), 0, 40),
            create_fault(FaultKind::Crash, &Vec::from_iter(0..node_count), CUT_S, CUT_S + 5),
            create_fault(FaultKind::Wipe, &[0, 1, 2, 3], CUT_S, CUT_S + 5),
        ];
        let (scenario, added_count) = (create_idle_scenario(node_count.into(), faults), usize::from(node_count) - 4);
        let mut ring = Ring::start(&scenario, added_count, &[(20, Change::AddDepots(added_count))], seed);
        ring.play_until(CUT_S - 1);
        assert!(ring.is_ready(node_count - 1), "seed {seed}");
        ring.play_until(CUT_S + 6);
        ring.assert_ready_within(120, node_count - 1, &format!("seed {seed}"));
        assert!(ring.wait_until(CUT_S + 90, |ring| (0..4).all(|node| ring.is_ready(node))), "seed {seed}");
    }
}

/// The node loses its reception as soon as it has a block, and with it a plan, until the others use the next link key.
#[test]
fn suspension_during_a_catch_up_does_not_strand_the_laggard() {
    let changes = [(120, Change::SetWeight(1)), (125, Change::RotateLinkKey)];
    let scenario = create_idle_scenario(7, vec![create_fault(FaultKind::Wipe, &[6], 150, 155)]);
    for seed in 0..4 {
        let mut ring = Ring::start(&scenario, 0, &changes, seed);
        ring.play_until(152);
        let committee = ring.simulation.get_ledger(0).unwrap().committee().clone();
        ring.simulation.set_trusted_committee(6, &committee);
        ring.play_until(155);
        assert!(ring.wait_until(100, |ring| ring.get_height(6) > 0), "seed {seed}");
        ring.simulation.set_deaf(6, true);
        ring.officers = Officers::new(0, &[(0, Change::SuspendRange(3, 5))]);
        assert!(ring.wait_until(60, |ring| ring.officers.get_open_change().is_none()), "seed {seed}");
        ring.play_until(ring.time_s + 10);
        ring.simulation.set_deaf(6, false);
        ring.assert_ready_within(ring.time_s + 90, 6, &format!("seed {seed}"));
    }
}
