//! The cases of small rings with dead links and waves, whose ledger may fall idle as the last fault ends.
//!
//! No node is hostile. Once the faults and the officers' changes are over, every node must catch up and every accepted
//! entry must commit, both in time and without the help of further blocks.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use slotledger_core_api::State;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Beneficiary, Entry, Issue, Line};
use slotledger_medium::{ChannelConfig, Topology};
use slotledger_replica::{Store, SubmissionState};
use slotledger_scenario::{Fault, FaultKind, FaultNodes, SECOND_US, Scenario, create_catalog};

use super::draws::{draw_medium, draw_subset};
use super::{Case, Criterion};
use crate::officers::{Change, Officers};
use crate::{Settings, Simulation};

const MIN_MEMBER_COUNT: usize = 4;
const WAVE_S: i64 = 20;
/// Faults and the other changes start in this range, and the faults end in it.
const FAULT_PHASE_S: Range<i64> = 40..240;
const POWER_CUT_S: Range<i64> = 500..505;
const DEADLINE_S: i64 = 45;
/// A node catches up within the time that it has missed and this margin.
const CATCH_UP_MARGIN_S: i64 = 30;
/// The further time for each change of the link key.
const ROTATION_MARGIN_S: i64 = 60;
/// The time by which the officers' changes must have applied.
const MAX_CHANGE_S: i64 = 900;

/// The parts of a case that a [`Scenario`] cannot state.
#[derive(Clone, Debug)]
pub struct RingPlan {
    /// The pairs of nodes that do not hear each other, with the lower index first.
    pub dead_links: BTreeSet<(NodeIndex, NodeIndex)>,
    /// The nodes whose receivers fail, each with the seconds of the failure.
    pub deaf_periods_s: Vec<(NodeIndex, Range<i64>)>,
    /// The mean number of entries per second.
    pub rate_per_s: f64,
    /// Whether the entries end with the last fault or change.
    pub falls_idle: bool,
}

pub fn draw_case(seed: u64, rng: &mut impl Rng) -> Case {
    let max_node_count = if rng.random() { 12 } else { 24 };
    let node_count = rng.random_range(MIN_MEMBER_COUNT..=max_node_count);
    let has_wave = node_count > MIN_MEMBER_COUNT + 1 && rng.random_ratio(1, 3);
    let founder_count = if has_wave { rng.random_range(MIN_MEMBER_COUNT..node_count) } else { node_count };
    let (dead_links, remote_nodes, gateways) = draw_dead_links(node_count, founder_count, rng);
    // Depot 0 is the officers'. These are the depots that the ledger can do without.
    let mut spare_nodes = Vec::from_iter((1..node_count as NodeIndex).filter(|node| !gateways.contains(node)));
    spare_nodes.shuffle(rng);
    spare_nodes.truncate((founder_count - 1) / 3);
    let mut changes =
        Vec::from_iter(has_wave.then_some((WAVE_S * SECOND_US, Change::AddDepots(node_count - founder_count))));
    let create_installation = |node| create_fault(FaultKind::Crash, vec![node], 0..rng.random_range(WAVE_S + 5..100));
    let mut faults = Vec::from_iter((founder_count as NodeIndex..node_count as NodeIndex).map(create_installation));
    if rng.random() {
        let depots = Vec::from_iter((1..founder_count as NodeIndex).filter(|node| !gateways.contains(node)));
        changes.extend(draw_changes(&depots, founder_count, rng));
    } else if !has_wave && rng.random_ratio(1, 4) {
        // The quorum then needs the remote depots.
        let nodes = Vec::from_iter(spare_nodes.drain(..).filter(|node| !remote_nodes.contains(node)));
        faults.push(Fault { until_us: None, ..create_fault(FaultKind::Crash, nodes, draw_period_s(rng)) });
    }
    let (all_nodes, mut deaf_periods_s) = (Vec::from_iter(0..node_count as NodeIndex), Vec::new());
    for _ in 0..rng.random_range(0..=3) {
        let period_s = draw_period_s(rng);
        let nodes = if rng.random() { draw_subset(&all_nodes, rng) } else { draw_node(&all_nodes, rng) };
        match rng.random_range(0..6) {
            0 => faults.push(create_fault(FaultKind::Crash, nodes, period_s)),
            1 => faults.push(create_fault(FaultKind::Pause, nodes, period_s)),
            2 => faults.push(create_fault(FaultKind::Partition, nodes, period_s)),
            // A suspension would leave no spare member for a lost disk.
            3 if !spare_nodes.is_empty() && !changes.iter().any(|(_, change)| matches!(change, Change::Suspend(_))) => {
                faults.push(create_fault(FaultKind::Wipe, draw_subset(&spare_nodes, rng), period_s))
            }
            _ => deaf_periods_s.push((nodes[0], period_s)),
        }
    }
    if has_wave && changes.len() == 1 && rng.random_ratio(1, 3) {
        // Long after the wave has entered, up to f founders come back from a power cut with the ring of the genesis.
        let founders = (1..founder_count as NodeIndex).chain([0]).filter(|node| !gateways.contains(node));
        let spare_count = (node_count - 1) / 3 - remote_nodes.len().min((node_count - 1) / 3);
        faults.push(create_fault(FaultKind::Crash, all_nodes, POWER_CUT_S));
        faults.push(create_fault(FaultKind::Wipe, founders.take(spare_count).collect(), POWER_CUT_S));
    }
    let coordinator_count = if rng.random() { rng.random_range(1..=3) } else { 0 };
    let scenario = Scenario {
        node_count,
        duration_us: SECOND_US,
        coordinators: (0..founder_count as NodeIndex)
            .filter(|node| !remote_nodes.contains(node))
            .choose_multiple(rng, coordinator_count),
        items: create_catalog().into_iter().take(5).collect(),
        medium: ChannelConfig { topology: Topology::Full, ..draw_medium(rng) },
        radio: Default::default(),
        host: Default::default(),
        faults,
        workload: Vec::new(),
    };
    let plan =
        RingPlan { dead_links, deaf_periods_s, rate_per_s: rng.random_range(0.2..4.0), falls_idle: rng.random() };
    Case {
        safety_phase_loss: scenario.medium.loss,
        scenario,
        settings: Settings {
            seed,
            uses_stand_in_signatures: true,
            has_officer: true,
            outside_node_count: node_count - founder_count,
            ..Settings::default()
        },
        changes,
        officers_depot: 0,
        clock_errors: Vec::new(),
        record_faults: Vec::new(),
        statement: None,
        criterion: Criterion::Deadlines(plan),
    }
}

fn create_fault(kind: FaultKind, nodes: Vec<NodeIndex>, period_s: Range<i64>) -> Fault {
    let (at_us, until_us) = (period_s.start * SECOND_US, Some(period_s.end * SECOND_US));
    Fault { at_us, until_us, kind, nodes: FaultNodes::Listed(nodes) }
}

fn draw_node(nodes: &[NodeIndex], rng: &mut impl Rng) -> Vec<NodeIndex> {
    nodes.choose(rng).copied().into_iter().collect()
}

fn draw_period_s(rng: &mut impl Rng) -> Range<i64> {
    let (start_s, max_duration_s) = (rng.random_range(FAULT_PHASE_S), if rng.random() { 30 } else { 150 });
    start_s..(start_s + rng.random_range(1..max_duration_s)).min(FAULT_PHASE_S.end)
}

/// Returns the dead links, the nodes of a side valley and its gateways. The nodes that remain if up to f others fail
/// stay connected, unless a gateway fails.
fn draw_dead_links(
    node_count: usize,
    founder_count: usize,
    rng: &mut impl Rng,
) -> (BTreeSet<(NodeIndex, NodeIndex)>, Vec<NodeIndex>, Vec<NodeIndex>) {
    let (max_faulty, end_index) = ((node_count - 1) / 3, node_count as NodeIndex);
    let pairs = (0..end_index).flat_map(|second| (0..second).map(move |first| (first, second)));
    match rng.random_range(0..4) {
        0 => Default::default(),
        1 => {
            let (mut pairs, mut dead_counts) = (Vec::from_iter(pairs), vec![0; node_count]);
            pairs.shuffle(rng);
            pairs.truncate(rng.random_range(1..=pairs.len() / 3));
            pairs.retain(|&(first, second)| {
                let ends = [first, second].map(usize::from);
                let is_dead = ends.iter().all(|&end| dead_counts[end] < (founder_count - 1) / 3);
                ends.iter().for_each(|&end| dead_counts[end] += usize::from(is_dead));
                is_dead
            });
            (pairs.into_iter().collect(), Vec::new(), Vec::new())
        }
        _ => {
            // A wave must be able to enter without its side valley.
            let remote_count = rng.random_range(1..=(max_faulty / 2).clamp(1, (founder_count - 1) / 3));
            let first_remote = end_index - remote_count as NodeIndex;
            let gateway_count = rng.random_range(1..=3).min(node_count - remote_count - 1);
            // The last nodes are those of the wave, if there is one.
            let gateways = match rng.random() {
                true => Vec::from_iter(first_remote - gateway_count as NodeIndex..first_remote),
                false => (0..first_remote).choose_multiple(rng, gateway_count),
            };
            let is_dead = |&(first, second): &_| first < first_remote && second >= first_remote;
            let dead_links = pairs.filter(is_dead).filter(|(first, _)| !gateways.contains(first)).collect();
            (dead_links, Vec::from_iter(first_remote..end_index), gateways)
        }
    }
}

/// Returns up to two changes of the link key, or a suspension and its end, each with its time.
fn draw_changes(depots: &[NodeIndex], founder_count: usize, rng: &mut impl Rng) -> Vec<(i64, Change)> {
    let mut changes = Vec::new();
    for _ in 0..rng.random_range(1..=2) {
        match (rng.random_range(0..4), depots.choose(rng)) {
            (0, Some(&depot)) => changes.push(Change::ReplaceKey(depot)),
            (1 | 2, Some(&depot)) if founder_count > MIN_MEMBER_COUNT => {
                changes.extend([Change::Suspend(depot), Change::Resume(depot)])
            }
            _ => changes.push(Change::RotateLinkKey),
        }
    }
    let mut times_us = Vec::from_iter(changes.iter().map(|_| rng.random_range(FAULT_PHASE_S) * SECOND_US));
    times_us.sort_unstable();
    times_us.into_iter().zip(changes).collect()
}

/// Plays a case second by second, and follows the entries that the nodes have accepted.
struct Player<'a, 'b> {
    case: &'a Case,
    plan: &'a RingPlan,
    simulation: &'a mut Simulation<'b>,
    time_s: i64,
    /// The depot, the id and the time of each entry that is not known to be committed, or lost with a disk.
    open_entries: Vec<(NodeIndex, String, i64)>,
    entry_count: usize,
}

/// Plays `case` with its `plan`, and returns its first failure.
pub fn play_case(case: &Case, plan: &RingPlan, simulation: &mut Simulation) -> Result<(), String> {
    plan.dead_links.iter().for_each(|&(first, second)| simulation.cut_link(first, second));
    let mut player = Player { case, plan, simulation, time_s: 0, open_entries: Vec::new(), entry_count: 0 };
    player.play_faults()?;
    player.play_recovery()?;
    player.play_ordinary_entries()
}

impl Player<'_, '_> {
    /// Plays until the faults have ended, the officers' changes have applied and the wave has entered.
    fn play_faults(&mut self) -> Result<(), String> {
        let fault_ends_s = self.case.scenario.faults.iter().map(|it| it.until_us.unwrap_or(it.at_us) / SECOND_US);
        let deaf_ends_s = self.plan.deaf_periods_s.iter().map(|(_, period_s)| period_s.end);
        let end_s = fault_ends_s.chain(deaf_ends_s).fold(FAULT_PHASE_S.start, i64::max);
        let mut officers = Officers::new(self.case.officers_depot, &self.case.changes);
        loop {
            self.play_second(true);
            officers.advance(self.simulation).expect("the drawn changes are valid");
            let ledger = self.simulation.get_ledger(self.case.officers_depot);
            let is_joining = ledger.is_none_or(|ledger| !ledger.committee().joining_depots().is_empty());
            match (officers.get_open_change(), is_joining) {
                (None, false) if self.time_s >= end_s => return Ok(()),
                _ if self.time_s < MAX_CHANGE_S => {}
                (Some(change), _) => return Err(format!("the officers' {change:?} never applied")),
                (None, _) => return Err("the wave never entered".into()),
            }
        }
    }

    /// Plays until every node is ready at the height of the last fault's end, and the entries until then have committed.
    fn play_recovery(&mut self) -> Result<(), String> {
        let (start_s, height) = (self.time_s, self.simulation.world.safety.get_height());
        let timeout_s = self.compute_catch_up_bound_s() + DEADLINE_S;
        loop {
            let has_recovered = |&node: &NodeIndex| {
                self.simulation.get_status(node).is_none_or(|it| it.0.state == State::Ready && it.1 >= height)
            };
            let late_nodes = Vec::from_iter(self.iter_nodes().filter(|node| !has_recovered(node)));
            let waiting_depots = self.list_waiting_depots(start_s);
            if late_nodes.is_empty() && waiting_depots.is_empty() {
                return Ok(());
            }
            if self.time_s >= start_s + timeout_s {
                return Err(format!(
                    "{timeout_s} s after the faults ended at {start_s} s and height {height}, nodes {late_nodes:?} are not \
                     ready, and entries wait at depots {waiting_depots:?}"
                ));
            }
            self.play_second(!self.plan.falls_idle);
        }
    }

    /// Gives every depot a large entry. Each must commit within the deadline, and no node may blame its own radio.
    fn play_ordinary_entries(&mut self) -> Result<(), String> {
        let start_s = self.time_s;
        self.iter_nodes().for_each(|depot| self.submit_issue(depot, true));
        while let waiting_depots = self.list_waiting_depots(start_s)
            && !waiting_depots.is_empty()
        {
            if self.time_s >= start_s + DEADLINE_S {
                return Err(format!("the entries of {start_s} s miss the deadline at depots {waiting_depots:?}"));
            }
            self.play_second(!self.plan.falls_idle);
        }
        let find_fault = |node| Some((node, self.simulation.get_status(node)?.0.local_fault?));
        match self.iter_nodes().find_map(find_fault) {
            Some((node, fault)) => Err(format!("node {node} reports {fault:?} at {} s without a fault", self.time_s)),
            None => Ok(()),
        }
    }

    fn iter_nodes(&self) -> Range<NodeIndex> {
        0..self.case.scenario.node_count as NodeIndex
    }

    /// Returns the time since the oldest block that a node lacks, with the margins.
    fn compute_catch_up_bound_s(&self) -> i64 {
        let heights = self.iter_nodes().filter_map(|node| Some(self.simulation.get_ledger(node)?.height()));
        let (min_height, world) = (heights.min().unwrap_or(0), &self.simulation.world);
        let first_missed_commit = world.commits.iter().find(|commit| commit.height > min_height);
        let missed_s = first_missed_commit.map_or(0, |commit| (world.now_us - commit.time_us) / SECOND_US);
        missed_s + CATCH_UP_MARGIN_S + if self.case.changes.is_empty() { 0 } else { ROTATION_MARGIN_S }
    }

    /// Returns the running depots with an entry from `end_s` or earlier that has not committed.
    fn list_waiting_depots(&self, end_s: i64) -> BTreeSet<NodeIndex> {
        let entries = self.open_entries.iter().filter(|(.., time_s)| *time_s <= end_s);
        entries.map(|(depot, ..)| *depot).filter(|&depot| self.simulation.get_ledger(depot).is_some()).collect()
    }

    fn play_second(&mut self, has_load: bool) {
        for node in self.iter_nodes() {
            let periods_s = || self.plan.deaf_periods_s.iter().filter(|(deaf_node, _)| *deaf_node == node);
            self.simulation.set_deaf(node, periods_s().any(|(_, period_s)| period_s.contains(&self.time_s)));
            if periods_s().any(|(_, period_s)| period_s.start == self.time_s) {
                self.submit_issue(node, true);
            }
        }
        let (rng, node_count) = (&mut self.simulation.world.rng, self.case.scenario.node_count as NodeIndex);
        let entry_count = if has_load { (self.plan.rate_per_s + rng.random::<f64>()) as usize } else { 0 };
        let entries =
            Vec::from_iter((0..entry_count).map(|_| (rng.random_range(0..node_count), rng.random_ratio(1, 8))));
        entries.into_iter().for_each(|(depot, is_large)| self.submit_issue(depot, is_large));
        self.time_s += 1;
        self.simulation.run_until(self.time_s * SECOND_US);
        self.open_entries.retain(|(depot, id, _)| {
            let Ok(submission) = self.simulation.hosts[usize::from(*depot)].disk.find_submission(id);
            submission.is_some_and(|submission| matches!(submission.state, SubmissionState::Pending))
        });
    }

    /// Submits an issue at `depot`, which may refuse it. One that `is_large` fits in no unscheduled batch.
    fn submit_issue(&mut self, depot: NodeIndex, is_large: bool) {
        let rng = &mut self.simulation.world.rng;
        let create_line = |item| {
            let lot = is_large.then(|| format!("{:016X}", rng.random::<u64>()).parse().expect("the lot code is valid"));
            Line { item, quantity: 1, lot }
        };
        let lines = (0..if is_large { 3 } else { 1 }).map(create_line).collect();
        let issue = Issue { beneficiary: Beneficiary::Household(rng.random_range(0..1 << 20)), lines };
        let (id, entry) =
            (format!("issue-{}", self.entry_count), Entry::Issue(issue).encode().expect("the issue is valid"));
        self.entry_count += 1;
        if self.simulation.submit_entry(depot, id.clone(), entry).is_ok() {
            self.open_entries.push((depot, id, self.time_s));
        }
    }
}
