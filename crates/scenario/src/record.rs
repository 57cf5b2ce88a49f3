//! The run record: six files that describe what happened. All times are on the medium's clock.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};
use slotledger_medium::FrameRecord;

use crate::files::{CsvRow, create_directory, read_csv, read_json, write_csv, write_json};
use crate::time::{milliseconds, optional_milliseconds};
use crate::{EntryKind, Fault, FileError, NodeIndex, Scenario};

/// Everything that a run records.
#[derive(Clone, Debug, PartialEq)]
pub struct RunRecord {
    /// `run.json`.
    pub metadata: RunMetadata,
    /// `entries.csv`: one row per workload row, in order.
    pub entries: Vec<EntryRow>,
    /// `ledger.csv`: every committed stock entry, from the honest node with full history that got furthest.
    pub ledger: Vec<LedgerRow>,
    /// `balances.csv`: that node's final stock.
    pub balances: Vec<BalanceRow>,
    /// `commits.csv`: every durable commit at every node in time order, and its height after a restart or snapshot.
    pub commits: Vec<CommitRow>,
    /// `frames.csv`: every transmission.
    pub frames: Vec<FrameRow>,
}

/// What played the scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// The simulator.
    Sim,
    /// Real processes.
    Cluster,
}

/// The content of `run.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunMetadata {
    /// What played the scenario.
    pub mode: Mode,
    /// The seed of all randomness.
    pub seed: u64,
    /// The number of depots.
    pub node_count: usize,
    /// The signatures that a commit needs.
    pub quorum: usize,
    /// One rotation divided by `node_count`.
    pub slot_us: i64,
    /// For each fault of the scenario, the nodes that it hit.
    pub fault_nodes: Vec<Vec<NodeIndex>>,
    /// Further top-level keys, such as the [`Figures`](crate::Figures).
    #[serde(flatten)]
    pub extra: serde_json::Map<String, serde_json::Value>,
}

/// Whether a committed entry changed the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Outcome {
    Applied,
    Rejected,
}

/// Where an entry was committed, and to what effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Commit {
    pub height: u64,
    pub index: u32,
    pub outcome: Outcome,
}

/// What the client was told about one workload row, and when; `None` where it never was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct EntryRow {
    #[serde(rename = "accepted_ms", with = "optional_milliseconds")]
    pub accepted_us: Option<i64>,
    #[serde(rename = "commit_ms", with = "optional_milliseconds")]
    pub commit_us: Option<i64>,
    pub height: Option<u64>,
    pub index: Option<u32>,
    pub outcome: Option<Outcome>,
}

/// One committed entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct LedgerRow {
    pub height: u64,
    pub index: u32,
    pub depot: NodeIndex,
    pub kind: EntryKind,
    pub item: String,
    pub quantity: u64,
    pub household: Option<u64>,
    pub counterparty: Option<NodeIndex>,
    pub outcome: Outcome,
}

/// One depot's final stock of one item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BalanceRow {
    pub depot: NodeIndex,
    pub item: String,
    pub stock: u64,
}

/// One durable commit at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct CommitRow {
    pub node: NodeIndex,
    #[serde(rename = "time_ms", with = "milliseconds")]
    pub time_us: i64,
    pub height: u64,
    #[serde(with = "hex")]
    pub block_hash: [u8; 32],
    #[serde(with = "hex")]
    pub state_root: [u8; 32],
}

/// One transmission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct FrameRow {
    pub start_us: i64,
    pub sender: NodeIndex,
    pub payload_bytes: usize,
    pub receiver_count: usize,
}

impl From<FrameRecord> for FrameRow {
    fn from(FrameRecord { start_us, sender, payload_bytes, receiver_count }: FrameRecord) -> Self {
        Self { start_us, sender, payload_bytes: payload_bytes.into(), receiver_count: receiver_count.into() }
    }
}

impl FrameRow {
    /// Returns the frame's airtime by the specified formula, independently of the medium's code.
    pub fn get_airtime_us(&self, radio: &crate::RadioParameters) -> i64 {
        (radio.overhead_bytes + self.payload_bytes) as i64 * 8_000_000 / i64::from(radio.bit_rate)
    }
}

impl CsvRow for EntryRow {
    const COLUMNS: &[&str] = &["accepted_ms", "commit_ms", "height", "index", "outcome"];
}

impl CsvRow for LedgerRow {
    const COLUMNS: &[&str] =
        &["height", "index", "depot", "kind", "item", "quantity", "household", "counterparty", "outcome"];
}

impl CsvRow for BalanceRow {
    const COLUMNS: &[&str] = &["depot", "item", "stock"];
}

impl CsvRow for CommitRow {
    const COLUMNS: &[&str] = &["node", "time_ms", "height", "block_hash", "state_root"];
}

impl CsvRow for FrameRow {
    const COLUMNS: &[&str] = &["start_us", "sender", "payload_bytes", "receiver_count"];
}

impl RunRecord {
    /// Writes the six files into `output_directory`, which is created if it is missing.
    pub fn write(&self, output_directory: &Path) -> Result<(), FileError> {
        create_directory(output_directory)?;
        write_json(&output_directory.join("run.json"), &self.metadata)?;
        write_csv(&output_directory.join("entries.csv"), &self.entries)?;
        write_csv(&output_directory.join("ledger.csv"), &self.ledger)?;
        write_csv(&output_directory.join("balances.csv"), &self.balances)?;
        write_csv(&output_directory.join("commits.csv"), &self.commits)?;
        write_csv(&output_directory.join("frames.csv"), &self.frames)
    }

    /// Reads the record in `record_directory`.
    pub fn load(record_directory: &Path) -> Result<Self, FileError> {
        Ok(Self {
            metadata: read_json(&record_directory.join("run.json"))?,
            entries: read_csv(&record_directory.join("entries.csv"), |_| Ok(()))?,
            ledger: read_csv(&record_directory.join("ledger.csv"), |_| Ok(()))?,
            balances: read_csv(&record_directory.join("balances.csv"), |_| Ok(()))?,
            commits: read_csv(&record_directory.join("commits.csv"), |_| Ok(()))?,
            frames: read_csv(&record_directory.join("frames.csv"), |_| Ok(()))?,
        })
    }

    /// Returns each fault of `scenario` with the nodes that it hit.
    pub fn get_faults<'a>(&'a self, scenario: &'a Scenario) -> impl Iterator<Item = (&'a Fault, &'a [NodeIndex])> {
        scenario.faults.iter().zip(self.metadata.fault_nodes.iter().map(Vec::as_slice))
    }

    /// Returns the nodes hit by a fault that satisfies `predicate`.
    pub fn get_fault_nodes(&self, scenario: &Scenario, predicate: impl Fn(&Fault) -> bool) -> BTreeSet<NodeIndex> {
        self.get_faults(scenario).filter(|(fault, _)| predicate(fault)).flat_map(|(_, nodes)| nodes).copied().collect()
    }
}
