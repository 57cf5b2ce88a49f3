//! The cases in which any number of nodes lose or roll back their disks, while the committee grows and shrinks.
//!
//! No node is hostile. The ledger may stall, but must not fork. It must run in the end if at most f members were
//! affected.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use slotledger_core_api::Options;
use slotledger_crypto::NodeIndex;
use slotledger_scenario::{
    Fault, FaultKind, FaultNodes, LoadPhase, SECOND_US, Scenario, Skew, create_catalog, generate_workload,
};

use super::draws::{draw_medium, draw_subset};
use super::{Case, Criterion};
use crate::officers::Change;
use crate::{RecordFault, Settings, Simulation};

const MIN_FOUNDER_COUNT: usize = 4;
/// Every fault and every change starts before this time.
const FAULT_PHASE_US: i64 = 180 * SECOND_US;
const MAX_OUTAGE_US: i64 = 60 * SECOND_US;
/// The time at which the operators state a `resume_height`.
pub const RESUME_US: i64 = FAULT_PHASE_US + 2 * MAX_OUTAGE_US;
const DURATION_US: i64 = RESUME_US + 240 * SECOND_US;

/// The `resume_height` that the operators of all depots state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    /// The greatest height that was ever committed.
    GreatestHeight,
    /// Each node's own height, which is false wherever the node lags.
    OwnHeight,
}

pub fn draw_case(seed: u64, rng: &mut impl Rng) -> Case {
    let node_count = rng.random_range(MIN_FOUNDER_COUNT..=13);
    let founder_count = if rng.random() { MIN_FOUNDER_COUNT } else { rng.random_range(MIN_FOUNDER_COUNT..=node_count) };
    let mut scenario = Scenario {
        node_count,
        duration_us: DURATION_US,
        coordinators: Vec::new(),
        items: create_catalog().into_iter().take(5).collect(),
        medium: draw_medium(rng),
        radio: Default::default(),
        host: Default::default(),
        faults: Vec::new(),
        workload: Vec::new(),
    };
    let load = LoadPhase { from_s: 0, until_s: (RESUME_US / SECOND_US) as u32, rate_per_s: rng.random_range(0.1..1.0) };
    scenario.workload = generate_workload(&scenario, &[load], Skew::Lognormal, rng);
    // No node can detect `RecordFault::Image`.
    let keeps_records = rng.random_ratio(2, 3);
    let record_faults = (0..node_count).map(|_| match rng.random_range(0..5) {
        1 if !keeps_records => RecordFault::Missing,
        2 if !keeps_records => RecordFault::FirstBackup,
        3.. if !keeps_records => RecordFault::Copy,
        _ => RecordFault::None,
    });
    let record_faults = record_faults.collect();
    for _ in 0..rng.random_range(1..=3) {
        let candidate_count = if rng.random() { founder_count } else { node_count };
        let nodes = draw_subset(&Vec::from_iter(0..candidate_count as NodeIndex), rng);
        scenario.faults.extend(draw_disk_fault(nodes, node_count, rng));
    }
    let statements = [None, Some(Statement::GreatestHeight), keeps_records.then_some(Statement::OwnHeight)];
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
        changes: draw_changes(founder_count, node_count, rng),
        officers_depot: 0,
        clock_errors: Vec::new(),
        record_faults,
        statement: *statements.choose(rng).expect("statements is not empty"),
        criterion: Criterion::Recovery,
    }
}

/// The officers add all depots, and then replace keys and suspend depots other than their own.
fn draw_changes(founder_count: usize, node_count: usize, rng: &mut impl Rng) -> Vec<(i64, Change)> {
    let mut depots = Vec::from_iter(1..node_count as NodeIndex);
    depots.shuffle(rng);
    let suspended_count = rng.random_range(0..=node_count - MIN_FOUNDER_COUNT) * rng.random_range(0..=1);
    let replaced_depots = depots.iter().rev().take(rng.random_range(0..3));
    let changes = Vec::from_iter(
        std::iter::repeat_n(Change::AddDepot, node_count - founder_count)
            .chain(replaced_depots.map(|&depot| Change::ReplaceKey(depot)))
            .chain(depots[..suspended_count].iter().map(|&depot| Change::Suspend(depot))),
    );
    let end_us = rng.random_range(FAULT_PHASE_US / 4..FAULT_PHASE_US);
    let mut times_us = Vec::from_iter(changes.iter().map(|_| rng.random_range(0..end_us)));
    times_us.sort_unstable();
    times_us.into_iter().zip(changes).collect()
}

/// Wipes or rolls back `nodes`. They may return in a partition, or after a power cut of all nodes.
fn draw_disk_fault(nodes: Vec<NodeIndex>, node_count: usize, rng: &mut impl Rng) -> Vec<Fault> {
    let at_us = rng.random_range(0..FAULT_PHASE_US);
    let boot_us = at_us + rng.random_range(1..10 * SECOND_US);
    let create_fault = |kind, nodes: &[NodeIndex], until_us| Fault {
        at_us,
        until_us: Some(until_us),
        kind,
        nodes: FaultNodes::Listed(nodes.into()),
    };
    let rollback = FaultKind::Rollback { snapshot_at_us: rng.random_range(0..=at_us) };
    let mut faults = vec![create_fault(if rng.random() { rollback } else { FaultKind::Wipe }, &nodes, boot_us)];
    if rng.random() {
        faults.push(create_fault(FaultKind::Partition, &nodes, boot_us + rng.random_range(1..MAX_OUTAGE_US)));
    }
    if rng.random_ratio(1, 3) {
        let all_nodes = Vec::from_iter(0..node_count as NodeIndex);
        faults.push(create_fault(FaultKind::Crash, &all_nodes, boot_us));
        let late_nodes = draw_subset(&all_nodes, rng);
        faults.push(create_fault(FaultKind::Crash, &late_nodes, boot_us + rng.random_range(1..MAX_OUTAGE_US)));
    }
    faults
}

/// Restarts every node whose disk is lost with the `resume_height` of `statement`.
pub fn state_resume_height(simulation: &mut Simulation, statement: Statement) {
    for node in 0..simulation.scenario.node_count as NodeIndex {
        if let Some((_, height)) = simulation.get_status(node).filter(|(status, _)| status.is_disk_lost) {
            let height = if statement == Statement::OwnHeight { height } else { simulation.world.safety.get_height() };
            simulation.set_options(Options { resume_height: Some(height), ..Options::default() });
            simulation.restart_node(node);
        }
    }
    simulation.set_options(Options::default());
}

/// Returns a failure if at most f members have had a disk fault, and one of the members has not recovered.
pub fn check_recovery(simulation: &Simulation) -> Option<String> {
    let ledger = simulation.get_ledger(0).filter(|ledger| ledger.height() == simulation.world.safety.get_height())?;
    let members = ledger.committee().members();
    let disk_faults =
        simulation.scenario.faults.iter().zip(&simulation.faults).filter(|(fault, _)| fault.kind.loses_disk());
    let affected_nodes = disk_faults.flat_map(|(_, state)| state.nodes.iter().copied()).collect();
    let is_recovered = |node| simulation.get_status(node).is_some_and(|(status, _)| status.is_recovered);
    (members.intersection(&affected_nodes).len() <= ledger.committee().max_faulty()
        && !members.iter().all(is_recovered))
    .then(|| "at most f members had a disk fault, but not all have recovered".into())
}
