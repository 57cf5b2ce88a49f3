//! The random fault search: each seed draws a scenario, plays it and checks it.
//!
//! In the safety phase, faults of every kind overlap. At most f nodes are ever hostile or lose their disk, but any
//! number crash, pause or are partitioned, at any loss. In the liveness phase the loss is at most 30% and only hostile
//! nodes remain: every other node must catch up and commit every entry of its client.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::{iter, thread};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_core_api::{CoreKind, Options};
use slotledger_crypto::NodeIndex;
use slotledger_medium::{ChannelConfig, LossModel, Topology};
use slotledger_scenario::{
    Fault, FaultKind, FaultNodes, LoadPhase, SECOND_US, Scenario, Skew, Strategy, check_ledger, create_catalog,
    generate_workload,
};

use crate::{Run, Settings, SetupError, Simulation};

const SAFETY_PHASE_S: u32 = 120;
/// Clients go on submitting for this long into the liveness phase.
const LIVENESS_LOAD_S: u32 = 60;
const LIVENESS_PHASE_S: u32 = 240;
const SAFETY_PHASE_US: i64 = SAFETY_PHASE_S as i64 * SECOND_US;
const MAX_LIVENESS_LOSS: f64 = 0.3;
const MAX_SAFETY_LOSS: f64 = 0.9;
const MAX_FAULT_COUNT: usize = 12;
const MIN_FAULT_DURATION_US: f64 = 20_000.0;

/// The cluster sizes of a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Size {
    /// 4 to 16 nodes, with stand-in signatures.
    Small,
    /// 150 nodes, with BLS signatures.
    Large,
}

/// The run that one seed draws.
pub struct Case {
    /// The scenario. Its `loss` is that of the liveness phase.
    pub scenario: Scenario,
    /// The simulator's settings.
    pub settings: Settings,
    /// The loss of the safety phase.
    pub safety_phase_loss: f64,
}

impl Case {
    /// Draws the case of `seed`.
    pub fn draw(core: CoreKind, size: Size, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let node_count = if size == Size::Small { rng.random_range(4..=16) } else { 150 };
        let mut scenario = Scenario {
            node_count,
            duration_us: i64::from(SAFETY_PHASE_S + LIVENESS_PHASE_S) * SECOND_US,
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
        scenario.faults = draw_faults(node_count, rng);
        let is_degraded = rng.random();
        let max_loss = if is_degraded { MAX_SAFETY_LOSS } else { scenario.medium.loss };
        let safety_phase_loss = rng.random_range(scenario.medium.loss..=max_loss);
        let options = Options { core, ..Options::default() };
        let settings = Settings { seed, uses_stand_in_signatures: size == Size::Small, options, ..Settings::default() };
        Self { scenario, settings, safety_phase_loss }
    }

    /// Plays the case. Returns its run, unless it panicked, and its failures.
    pub fn play(&self) -> (Option<Run>, Vec<String>) {
        match catch_unwind(AssertUnwindSafe(|| self.play_phases())) {
            Ok(Ok((run, failures))) => (Some(run), failures),
            Ok(Err(error)) => (None, vec![error.to_string()]),
            Err(panic) => (None, vec![format!("panic: {}", get_panic_message(&*panic))]),
        }
    }

    fn play_phases(&self) -> Result<(Run, Vec<String>), SetupError> {
        let scenario = &self.scenario;
        let mut simulation = Simulation::new(scenario, &self.settings)?;
        simulation.extra_loss = 1.0 - (1.0 - self.safety_phase_loss) / (1.0 - scenario.medium.loss);
        simulation.run_until(SAFETY_PHASE_US);
        simulation.extra_loss = 0.0;
        simulation.run_until(scenario.duration_us);
        let node_summaries: Vec<_> =
            (0..scenario.node_count as NodeIndex).map(|node| describe_node(&simulation, node)).collect();
        let run = simulation.finish();
        let mut failures: Vec<_> = match &run.violation {
            Some(violation) => vec![violation.to_string()],
            None => check_liveness(scenario, &run).into_iter().chain(check_ledger(scenario, &run.record)).collect(),
        };
        if let Some(first_failure) = failures.first_mut() {
            *first_failure += &summarize_nodes(node_summaries);
        }
        Ok((run, failures))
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

fn draw_medium(rng: &mut impl Rng) -> ChannelConfig {
    let topology = if rng.random_ratio(1, 5) { Topology::Valley } else { Topology::Full };
    // The dead links of a valley alone lose 5%.
    let min_loss = if topology == Topology::Valley { 0.05 } else { 0.0 };
    ChannelConfig {
        loss: rng.random_range(min_loss..=MAX_LIVENESS_LOSS),
        loss_model: [LossModel::Independent, LossModel::Burst, LossModel::Common][rng.random_range(0..3)],
        topology,
        clock_offset_ms: if rng.random() { 200.0 } else { 36e6 },
        clock_drift_ppm: rng.random_range(0.0..=100.0),
    }
}

fn draw_faults(node_count: usize, rng: &mut impl Rng) -> Vec<Fault> {
    let mut all_nodes: Vec<NodeIndex> = (0..node_count as NodeIndex).collect();
    all_nodes.shuffle(rng);
    let faulty_nodes = &all_nodes[..(node_count - 1) / 3];
    let mut faults = Vec::new();
    for _ in 0..rng.random_range(1..=MAX_FAULT_COUNT) {
        let at_us = rng.random_range(0..SAFETY_PHASE_US - SECOND_US);
        let kind = draw_kind(at_us, &all_nodes, rng);
        let nodes = if kind.is_hostile() || kind.loses_disk() {
            FaultNodes::Listed(draw_subset(faulty_nodes, rng))
        } else if rng.random_ratio(1, 3) {
            FaultNodes::Proposer
        } else {
            FaultNodes::Listed(draw_subset(&all_nodes, rng))
        };
        // Log-uniform, so that some faults are shorter than a slot and some outlast several blocks.
        let max_ratio = (SAFETY_PHASE_US - at_us) as f64 / MIN_FAULT_DURATION_US;
        let duration_us = MIN_FAULT_DURATION_US * max_ratio.powf(rng.random::<f64>().sqrt());
        let is_permanent = matches!(kind, FaultKind::Byzantine(_)) && rng.random();
        faults.push(Fault { at_us, until_us: (!is_permanent).then_some(at_us + duration_us as i64), kind, nodes });
    }
    faults
}

fn draw_kind(at_us: i64, all_nodes: &[NodeIndex], rng: &mut impl Rng) -> FaultKind {
    match rng.random_range(0..10) {
        0 | 1 => FaultKind::Crash,
        2 => FaultKind::Pause,
        3 => FaultKind::Wipe,
        4 => FaultKind::Rollback { snapshot_at_us: rng.random_range(0..=at_us) },
        5 | 6 => FaultKind::Partition,
        7 | 8 => FaultKind::Byzantine(Strategy::BASIC.get(rng.random_range(0..10)).copied().unwrap_or(Strategy::Mixed)),
        _ => {
            let victim_count = rng.random_range(0..=1) * rng.random_range(1..=3);
            let victims = all_nodes.choose_multiple(rng, victim_count).copied().collect();
            FaultKind::Babble { airtime_share: rng.random_range(0.01..0.3), victims, period_us: None }
        }
    }
}

/// Returns all of `nodes` a quarter of the time, and otherwise a non-empty subset of uniform size.
fn draw_subset(nodes: &[NodeIndex], rng: &mut impl Rng) -> Vec<NodeIndex> {
    let count = if rng.random_ratio(1, 4) { nodes.len() } else { rng.random_range(1..=nodes.len()) };
    let mut subset: Vec<_> = nodes.choose_multiple(rng, count).copied().collect();
    subset.sort_unstable();
    subset
}

/// Plays the cases of `seeds` on `thread_count` threads, and passes each one's seed and failures to `report`.
pub fn search(
    core: CoreKind,
    size: Size,
    seeds: Range<u64>,
    thread_count: usize,
    report: impl Fn(u64, Vec<String>) + Sync,
) {
    let seeds = Mutex::new(seeds);
    let take_seed = || seeds.lock().ok()?.next();
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                iter::from_fn(take_seed).for_each(|seed| report(seed, Case::draw(core, size, seed).play().1))
            });
        }
    });
}
