//! A scenario, reduced to what the outside engines need: who submits how many bytes when, and who is silent.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_ledger::EncodedEntry;
use slotledger_medium::ChannelConfig;
use slotledger_row_codec::{RowModel, RowStatistics};
use slotledger_scenario::{Fault, FaultKind, FaultNodes, Scenario, Strategy};

/// The frame header has one byte for the sender.
const MAX_NODE_COUNT: usize = 256;
/// An entry costs an equal part of the encoding of its depot's entries in an interval of this length.
const BATCH_INTERVAL_US: i64 = 8_000_000;

/// One depot's entries, by sequence number.
#[derive(Clone)]
pub struct DepotQueue {
    /// When each entry is submitted.
    pub submit_times_us: Vec<i64>,
    /// The encoded size of all entries before each sequence number.
    byte_offsets: Vec<usize>,
}

impl DepotQueue {
    /// Returns the number of entries submitted by `now_us`.
    pub fn count_submitted(&self, now_us: i64) -> usize {
        self.submit_times_us.partition_point(|time_us| *time_us <= now_us)
    }

    /// Returns the encoded size of the entries in `sequences`.
    pub fn get_byte_count(&self, sequences: Range<usize>) -> usize {
        self.byte_offsets[sequences.end] - self.byte_offsets[sequences.start]
    }

    /// Returns the end of the longest run of entries from `first_sequence` within `max_byte_count`.
    pub fn find_end(&self, first_sequence: usize, max_byte_count: usize) -> usize {
        let max_offset = self.byte_offsets[first_sequence].saturating_add(max_byte_count);
        self.byte_offsets.partition_point(|offset| *offset <= max_offset) - 1
    }
}

/// The input of one run.
pub struct Workload {
    /// The number of nodes, silent ones included.
    pub node_count: usize,
    /// The nodes that never transmit.
    pub silent_nodes: NodeSet,
    /// When the run ends.
    pub duration_us: i64,
    /// The scenario's medium, with perfect clocks.
    pub channel: ChannelConfig,
    /// Each depot's entries.
    pub queues: Vec<DepotQueue>,
    load_duration_us: i64,
}

/// Returns the scenario's silent nodes, or an error if it has any other fault.
pub fn get_silent_nodes(scenario: &Scenario) -> Result<NodeSet> {
    scenario.faults.iter().try_fold(NodeSet::new(), |silent_nodes, fault| match fault {
        Fault {
            at_us: 0,
            until_us: None,
            kind: FaultKind::Byzantine(Strategy::Silent),
            nodes: FaultNodes::Listed(nodes),
        } => Ok(silent_nodes.union(&nodes.iter().copied().collect())),
        _ => bail!("the only supported fault is listed nodes that are silent throughout, found {fault:?}"),
    })
}

/// Returns the time from the scenario's first entry to its last, or an error if that is zero.
pub fn get_load_duration_us(scenario: &Scenario) -> Result<i64> {
    match scenario.workload.as_slice() {
        [first, .., last] if last.time_us > first.time_us => Ok(last.time_us - first.time_us),
        _ => bail!("the workload needs at least two entries with different times"),
    }
}

impl Workload {
    /// Encodes the scenario's entries with slotledger's row codec, under a model that is trained on all of them.
    pub fn new(scenario: &Scenario) -> Result<Self> {
        let node_count = scenario.node_count;
        ensure!(node_count <= MAX_NODE_COUNT, "node_count is {node_count}, expected at most {MAX_NODE_COUNT}");
        let silent_nodes = get_silent_nodes(scenario)?;
        let catalog = scenario.create_catalog();
        let mut batches = BTreeMap::<(i64, NodeIndex), Vec<EncodedEntry>>::new();
        let mut queues = vec![DepotQueue { submit_times_us: Vec::new(), byte_offsets: vec![0] }; node_count];
        for row in &scenario.workload {
            ensure!(!silent_nodes.contains(row.depot), "the silent node {} has a workload row", row.depot);
            batches
                .entry((row.time_us / BATCH_INTERVAL_US, row.depot))
                .or_default()
                .push(row.to_request().resolve(&catalog)?);
            queues[usize::from(row.depot)].submit_times_us.push(row.time_us);
        }
        let mut statistics = RowStatistics::new();
        batches.values().for_each(|entries| statistics.record_batch(entries));
        let model = RowModel::from_statistics(&statistics);
        for ((_, depot), entries) in batches {
            let (offsets, byte_count) = (&mut queues[usize::from(depot)].byte_offsets, model.encode(&entries).len());
            let start = offsets[offsets.len() - 1];
            offsets.extend((1..=entries.len()).map(|count| start + byte_count * count / entries.len()));
        }
        Ok(Self {
            node_count,
            silent_nodes,
            duration_us: scenario.duration_us,
            channel: ChannelConfig { clock_offset_ms: 0.0, clock_drift_ppm: 0.0, ..scenario.medium },
            queues,
            load_duration_us: get_load_duration_us(scenario)?,
        })
    }

    /// Returns the nodes that are not silent.
    pub fn get_live_nodes(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        NodeSet::full(self.node_count).difference(&self.silent_nodes).iter()
    }

    /// Returns the leader of every height: the first live node.
    pub fn get_leader(&self) -> NodeIndex {
        self.get_live_nodes().next().expect("a depot with a workload row is live")
    }

    /// Returns the entries of `depot`.
    pub fn get_queue(&self, depot: NodeIndex) -> &DepotQueue {
        &self.queues[usize::from(depot)]
    }

    /// Returns the mean rate at which `depot` submits encoded bytes.
    pub fn get_bytes_per_us(&self, depot: NodeIndex) -> f64 {
        let queue = self.get_queue(depot);
        queue.get_byte_count(0..queue.submit_times_us.len()) as f64 / self.load_duration_us as f64
    }
}
