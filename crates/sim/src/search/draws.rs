//! The random parts of a case.

use rand::Rng;
use rand::seq::IndexedRandom;
use slotledger_crypto::NodeIndex;
use slotledger_medium::{ChannelConfig, LossModel, Topology};
use slotledger_scenario::{Fault, FaultKind, FaultNodes, SECOND_US, Strategy};

use crate::officers::Change;

pub const SAFETY_PHASE_S: u32 = 120;
pub const SAFETY_PHASE_US: i64 = SAFETY_PHASE_S as i64 * SECOND_US;
pub const MAX_LIVENESS_LOSS: f64 = 0.3;
const MAX_FAULT_COUNT: usize = 12;
const MIN_FAULT_DURATION_US: f64 = 20_000.0;

pub fn draw_medium(rng: &mut impl Rng) -> ChannelConfig {
    let topology = if rng.random_ratio(1, 5) { Topology::Valley } else { Topology::Full };
    // The dead links of a valley alone lose 5%.
    let min_loss = if topology == Topology::Valley { 0.05 } else { 0.0 };
    ChannelConfig {
        loss: rng.random_range(min_loss..=MAX_LIVENESS_LOSS),
        loss_model: [LossModel::Independent, LossModel::Burst, LossModel::Common][rng.random_range(0..3)],
        topology,
        hilltop_count: 0,
        side_valley_count: 1,
        clock_offset_ms: if rng.random() { 200.0 } else { 36e6 },
        clock_drift_ppm: rng.random_range(0.0..=100.0),
    }
}

/// The first `f` of `all_nodes` are those that may be hostile or lose their disk.
pub fn draw_faults(all_nodes: &[NodeIndex], rng: &mut impl Rng) -> Vec<Fault> {
    let faulty_nodes = get_faulty_nodes(all_nodes);
    let mut faults = Vec::new();
    for _ in 0..rng.random_range(1..=MAX_FAULT_COUNT) {
        let at_us = rng.random_range(0..SAFETY_PHASE_US - SECOND_US);
        let kind = draw_kind(at_us, all_nodes, rng);
        let nodes = if kind.is_hostile() || kind.loses_disk() {
            FaultNodes::Listed(draw_subset(faulty_nodes, rng))
        } else if rng.random_ratio(1, 3) {
            FaultNodes::Proposer
        } else {
            FaultNodes::Listed(draw_subset(all_nodes, rng))
        };
        // Log-uniform, so that some faults are shorter than a slot and some outlast several blocks.
        let max_ratio = (SAFETY_PHASE_US - at_us) as f64 / MIN_FAULT_DURATION_US;
        let duration_us = MIN_FAULT_DURATION_US * max_ratio.powf(rng.random::<f64>().sqrt());
        let is_permanent = matches!(kind, FaultKind::Byzantine(_)) && rng.random();
        faults.push(Fault { at_us, until_us: (!is_permanent).then_some(at_us + duration_us as i64), kind, nodes });
    }
    if rng.random_ratio(1, 4) {
        // The empty disks must commit entries before the old ones return, which many other faults would prevent.
        faults.truncate(2);
        faults.extend(draw_disk_swap(draw_subset(faulty_nodes, rng), rng));
    }
    faults
}

/// Cuts `nodes` off, so that entries stay pending on their disks. Then runs them on empty disks, and puts the old ones back.
fn draw_disk_swap(nodes: Vec<NodeIndex>, rng: &mut impl Rng) -> [Fault; 3] {
    let snapshot_at_us = rng.random_range(SAFETY_PHASE_US / 6..SAFETY_PHASE_US / 2);
    let return_us = rng.random_range(SAFETY_PHASE_US * 2 / 3..SAFETY_PHASE_US - SECOND_US);
    [
        (snapshot_at_us - 10 * SECOND_US, snapshot_at_us, FaultKind::Partition),
        (snapshot_at_us, snapshot_at_us + SECOND_US, FaultKind::Wipe),
        (return_us, return_us + SECOND_US, FaultKind::Rollback { snapshot_at_us }),
    ]
    .map(|(at_us, until_us, kind)| Fault {
        at_us,
        until_us: Some(until_us),
        kind,
        nodes: FaultNodes::Listed(nodes.clone()),
    })
}

/// Returns the officers' changes in order. A depot outside the committee counts toward `f`, and all end up inside it.
pub fn draw_changes(all_nodes: &[NodeIndex], has_outside_node: bool, rng: &mut impl Rng) -> Vec<(i64, Change)> {
    let mut changes = Vec::from_iter(has_outside_node.then_some(Change::AddDepot));
    for _ in 0..rng.random_range(1..=3) {
        let depot = all_nodes[rng.random_range(0..get_faulty_nodes(all_nodes).len())];
        match rng.random_range(0..5) {
            0 => changes.push(Change::SetWeight(depot)),
            1 => changes.push(Change::ReplaceKey(depot)),
            2 if all_nodes.len() > 4 => changes.extend([Change::Suspend(depot), Change::Resume(depot)]),
            _ => changes.push(Change::RotateLinkKey),
        }
    }
    let mut times_us = Vec::from_iter(changes.iter().map(|_| rng.random_range(0..SAFETY_PHASE_US)));
    times_us.sort_unstable();
    times_us.into_iter().zip(changes).collect()
}

/// Returns the error in days of up to `f` wall clocks: a day or some weeks off, reset to before 1970, or years ahead.
pub fn draw_clock_errors(all_nodes: &[NodeIndex], rng: &mut impl Rng) -> Vec<(NodeIndex, i64)> {
    let count = rng.random_range(0..=get_faulty_nodes(all_nodes).len());
    let nodes = Vec::from_iter(all_nodes.choose_multiple(rng, count).copied());
    nodes.into_iter().map(|node| (node, [1, 40, -1, -30_000, 4_000][rng.random_range(0..5)])).collect()
}

fn get_faulty_nodes(all_nodes: &[NodeIndex]) -> &[NodeIndex] {
    &all_nodes[..(all_nodes.len() - 1) / 3]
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
pub fn draw_subset(nodes: &[NodeIndex], rng: &mut impl Rng) -> Vec<NodeIndex> {
    let count = if rng.random_ratio(1, 4) { nodes.len() } else { rng.random_range(1..=nodes.len()) };
    let mut subset: Vec<_> = nodes.choose_multiple(rng, count).copied().collect();
    subset.sort_unstable();
    subset
}
