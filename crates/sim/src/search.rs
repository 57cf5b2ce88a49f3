//! The random fault search: each seed draws a scenario, plays it and checks it.
//!
//! In the safety phase, faults of every kind overlap. At most f nodes are ever hostile or lose their disk, but any
//! number crash, pause or are partitioned, at any loss. In the liveness phase the loss is at most 30% and only hostile
//! nodes remain: every other node must catch up and commit every entry of its client. Throughout, clients repeat
//! committed entries, up to f wall clocks are wrong, and officers rotate the link key and change the committee.

mod disks;
mod draws;
mod rings;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::{iter, thread};

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::NodeIndex;
use slotledger_scenario::{
    LoadPhase, SECOND_US, Scenario, Skew, WorkloadRow, check_ledger, create_catalog, generate_workload,
};

use crate::officers::{Change, Officers};
use crate::{RecordFault, Run, Settings, SetupError, Simulation};
pub use disks::Statement;
use draws::*;
pub use rings::RingPlan;

/// Clients go on submitting for this long into the liveness phase.
const LIVENESS_LOAD_S: u32 = 60;
const LIVENESS_PHASE_S: u32 = 240;
const MAX_SAFETY_LOSS: f64 = 0.9;

/// The cluster sizes and faults of a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Size {
    /// 4 to 16 nodes, with stand-in signatures.
    Small,
    /// 150 nodes, with BLS signatures.
    Large,
    /// 4 to 13 honest nodes, any number of which lose or roll back their disks, while the committee grows and shrinks.
    Disks,
    /// 4 to 24 honest nodes with dead links and waves, whose ledger may fall idle as the last fault ends.
    Rings,
}

/// What a case requires beside safety.
#[derive(Clone, Debug)]
pub enum Criterion {
    /// Every row commits before the end.
    Completion,
    /// The members recover if at most f of them have had a disk fault. Otherwise the ledger may halt.
    Recovery,
    /// The nodes catch up and the entries commit within the promised times.
    Deadlines(RingPlan),
}

/// The run that one seed draws.
pub struct Case {
    /// The scenario. Its `loss` is that of the liveness phase.
    pub scenario: Scenario,
    /// The simulator's settings.
    pub settings: Settings,
    /// The loss of the safety phase.
    pub safety_phase_loss: f64,
    /// The officers' changes in order, each with its earliest time.
    pub changes: Vec<(i64, Change)>,
    /// The depot at which the officers submit them.
    pub officers_depot: NodeIndex,
    /// The nodes whose wall clocks are wrong, each with the error in days.
    pub clock_errors: Vec<(NodeIndex, i64)>,
    /// By node, what a fault of its disk does to its vote record.
    pub record_faults: Vec<RecordFault>,
    /// What the operators of lost disks state after the last fault.
    pub statement: Option<Statement>,
    /// What the case requires.
    pub criterion: Criterion,
}

impl Case {
    /// Draws the case of `seed`.
    pub fn draw(size: Size, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let node_count = match size {
            Size::Small => rng.random_range(4..=16),
            Size::Large => 150,
            Size::Disks => return disks::draw_case(seed, rng),
            Size::Rings => return rings::draw_case(seed, rng),
        };
        let mut scenario = Scenario {
            node_count,
            duration_us: i64::from(SAFETY_PHASE_S + LIVENESS_PHASE_S) * SECOND_US,
            coordinators: Vec::new(),
            items: create_catalog().into_iter().take(5).collect(),
            medium: draw_medium(rng),
            radio: Default::default(),
            host: Default::default(),
            faults: Vec::new(),
            workload: Vec::new(),
        };
        // Drawn before the faults, so that clients also submit to nodes that are down.
        let rate_per_s = rng.random_range(0.5..(node_count as f64 / 2.0).min(20.0));
        let load = LoadPhase { from_s: 0, until_s: SAFETY_PHASE_S + LIVENESS_LOAD_S, rate_per_s };
        scenario.workload = generate_workload(&scenario, &[load], Skew::Lognormal, rng);
        if rng.random() {
            // Entries with equal bytes test how a node matches retries after it lost its disk.
            scenario.workload.iter_mut().for_each(|row| row.household = row.household.map(|card| card % 2));
        }
        if let Some(first_row) = scenario.workload.iter().find(|row| row.counterparty.is_none()).cloned()
            && rng.random_ratio(1, 2)
        {
            for row in &mut scenario.workload {
                *row = WorkloadRow { time_us: row.time_us, depot: row.depot, ..first_row.clone() };
            }
        }
        let mut all_nodes: Vec<NodeIndex> = (0..node_count as NodeIndex).collect();
        all_nodes.shuffle(rng);
        let has_changes = rng.random();
        // With 3f + 3 nodes, the genesis has the same f and the same quorum without the last one.
        let has_outside_node = has_changes && node_count % 3 == 0 && rng.random();
        if has_outside_node {
            // An added depot has no opening stock, and the checker gives every depot the same.
            scenario.items.iter_mut().for_each(|item| item.opening_stock = 0);
        }
        let officers_depot = all_nodes[node_count - 1].min(all_nodes[node_count - 2]);
        let changes = if has_changes { draw_changes(&all_nodes, has_outside_node, rng) } else { Vec::new() };
        for (_, change) in &changes {
            let absent_depot = match *change {
                Change::Suspend(depot) => depot,
                Change::AddDepot => node_count as NodeIndex - 1,
                _ => continue,
            };
            // The ledger rejects a transfer to a depot outside the committee, which the record's checker does not model.
            scenario.workload.retain(|row| row.counterparty != Some(absent_depot));
        }
        let clock_errors = draw_clock_errors(&all_nodes, rng);
        scenario.faults = draw_faults(&all_nodes, rng);
        let is_degraded = rng.random();
        let max_loss = if is_degraded { MAX_SAFETY_LOSS } else { scenario.medium.loss };
        let safety_phase_loss = rng.random_range(scenario.medium.loss..=max_loss);
        let settings = Settings {
            seed,
            uses_stand_in_signatures: size == Size::Small,
            has_officer: has_changes,
            outside_node_count: has_outside_node.into(),
            ..Settings::default()
        };
        let record_faults =
            (0..node_count).map(|_| if rng.random() { RecordFault::Image } else { RecordFault::None }).collect();
        if rng.random() {
            let founder_count = node_count - settings.outside_node_count;
            let coordinator_count = rng.random_range(1..=founder_count.min(5));
            scenario.coordinators = (0..founder_count as NodeIndex).choose_multiple(rng, coordinator_count);
        }
        Self {
            scenario,
            settings,
            safety_phase_loss,
            changes,
            officers_depot,
            clock_errors,
            record_faults,
            statement: None,
            criterion: Criterion::Completion,
        }
    }

    /// Plays the case. Returns its run, unless it panicked, and its failures.
    pub fn play(&self) -> (Option<Run>, Vec<String>) {
        match catch_unwind(AssertUnwindSafe(|| self.play_phases())) {
            Ok(Ok((run, failures))) => (Some(run), failures),
            Ok(Err(error)) => (None, vec![error.to_string()]),
            Err(panic) => (None, vec![format!("panic: {}", get_panic_message(&*panic))]),
        }
    }

    /// Plays the scenario to its end, and returns the officers.
    fn play_workload(&self, simulation: &mut Simulation) -> Officers {
        let scenario = &self.scenario;
        for &(node, error_days) in &self.clock_errors {
            simulation.set_clock_error(node, error_days);
        }
        (0..).zip(&self.record_faults).for_each(|(node, &fault)| simulation.set_record_fault(node, fault));
        simulation.hosts.iter_mut().for_each(|host| host.notices_losses_late = simulation.world.rng.random_ratio(3, 4));
        let mut officers = Officers::new(self.officers_depot, &self.changes);
        let extra_loss = 1.0 - (1.0 - self.safety_phase_loss) / (1.0 - scenario.medium.loss);
        for until_us in (SECOND_US..=scenario.duration_us).step_by(SECOND_US as usize) {
            simulation.extra_loss = if until_us <= SAFETY_PHASE_US { extra_loss } else { 0.0 };
            simulation.run_until(until_us);
            officers.advance(simulation).expect("the drawn changes are valid");
            repeat_confirmed_row(simulation);
            if let Some(statement) = self.statement.filter(|_| until_us == disks::RESUME_US) {
                disks::state_resume_height(simulation, statement);
            }
        }
        officers
    }

    fn play_phases(&self) -> Result<(Run, Vec<String>), SetupError> {
        let scenario = &self.scenario;
        let mut simulation = Simulation::new(scenario, &self.settings)?;
        let recovery_failure = match &self.criterion {
            Criterion::Completion => {
                let officers = self.play_workload(&mut simulation);
                check_final_state(&mut simulation, &officers);
                None
            }
            Criterion::Recovery => {
                self.play_workload(&mut simulation);
                Some(disks::check_recovery(&simulation))
            }
            Criterion::Deadlines(plan) => Some(rings::play_case(self, plan, &mut simulation).err()),
        };
        let node_summaries: Vec<_> =
            (0..scenario.node_count as NodeIndex).map(|node| describe_node(&simulation, node)).collect();
        let run = simulation.finish();
        let mut failures: Vec<_> = match &run.violation {
            Some(violation) => vec![violation.to_string()],
            None if let Some(failure) = recovery_failure => failure.into_iter().collect(),
            None => check_liveness(scenario, &run).into_iter().chain(check_ledger(scenario, &run.record)).collect(),
        };
        if let Some(first_failure) = failures.first_mut() {
            *first_failure += &summarize_nodes(node_summaries);
        }
        Ok((run, failures))
    }
}

/// Sends a random row again if it has committed, with or without `first_tried_height`. It must not apply twice.
fn repeat_confirmed_row(simulation: &mut Simulation) {
    let row_index = simulation.world.rng.random_range(0..=simulation.scenario.workload.len());
    if let Some(height) = simulation.world.safety.get_row_height(row_index) {
        let first_tried_height = simulation.world.rng.random_bool(0.5).then_some(height - 1);
        let _ = simulation.repeat_row(row_index, first_tried_height);
    }
}

/// The officers' changes are applied, the revoked link key is out of use, and no wrong clock has moved the date.
fn check_final_state(Simulation { world, hosts, .. }: &mut Simulation, officers: &Officers) {
    for (node, host) in (0..).zip(hosts) {
        if let Some(change) = officers.get_open_change() {
            world.report_violation(node, format!("still waits for the officers' {change:?}"));
        }
        host.check_link_key(world);
        if let Some(ledger) = host.get_ledger().filter(|ledger| ledger.date() != world.genesis_ledger.date()) {
            world.report_violation(node, format!("has the wrong date {}", ledger.date()));
        }
    }
}

/// Every row of an honest depot is committed, or answered `unknown` by a node that lost its disk.
fn check_liveness(scenario: &Scenario, run: &Run) -> Option<String> {
    let hostile_nodes = run.record.get_fault_nodes(scenario, |fault| fault.kind.is_hostile());
    let reset_nodes = run.record.get_fault_nodes(scenario, |fault| fault.kind.loses_disk());
    let stuck_depots: BTreeSet<NodeIndex> = (scenario.workload.iter().zip(&run.record.entries).enumerate())
        .filter(|(_, (row, entry))| entry.commit_us.is_none() && !hostile_nodes.contains(&row.depot))
        .filter(|(row_index, (row, _))| !(reset_nodes.contains(&row.depot) && run.unknown_rows.contains(row_index)))
        .map(|(_, (row, _))| row.depot)
        .collect();
    (!stuck_depots.is_empty()).then(|| format!("depots {stuck_depots:?} have rows that never committed"))
}

fn describe_node(simulation: &Simulation, node: NodeIndex) -> String {
    simulation.get_status(node).map_or("down".to_owned(), |(status, height)| {
        let peers = (0..simulation.scenario.node_count as NodeIndex).filter(|&peer| peer != node);
        let link_losses: Vec<_> = peers.map(|peer| simulation.world.channel.get_link(peer, node).loss).collect();
        let mean_loss = link_losses.iter().sum::<f64>() / link_losses.len() as f64;
        let links = if mean_loss > MAX_LIVENESS_LOSS { ", losing over 30% of its peers' frames" } else { "" };
        format!("{:?} at height {height} with leader {:?}{links}", status.state, status.leader)
    })
}

/// Returns one indented line for each distinct summary, with the nodes that have it.
fn summarize_nodes(node_summaries: Vec<String>) -> String {
    let mut nodes_by_summary = BTreeMap::<String, Vec<usize>>::new();
    for (node, summary) in node_summaries.into_iter().enumerate() {
        nodes_by_summary.entry(summary).or_default().push(node);
    }
    nodes_by_summary.into_iter().map(|(summary, nodes)| format!("\n    {summary}: nodes {nodes:?}")).collect()
}

fn get_panic_message(panic: &(dyn Any + Send)) -> &str {
    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}

/// Plays the cases of `seeds` on `thread_count` threads, and passes each one's seed and failures to `report`.
pub fn search(size: Size, seeds: Range<u64>, thread_count: usize, report: impl Fn(u64, Vec<String>) + Sync) {
    let seeds = Mutex::new(seeds);
    let take_seed = || seeds.lock().ok()?.next();
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| iter::from_fn(take_seed).for_each(|seed| report(seed, Case::draw(size, seed).play().1)));
        }
    });
}
