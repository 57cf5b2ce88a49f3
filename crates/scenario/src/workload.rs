//! The workload file: what each depot's client submits, and when.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::files::{CsvRow, read_csv};
use crate::time::milliseconds;
use crate::{FileError, NodeIndex};

/// What an entry does to the submitting depot's stock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum EntryKind {
    Receive,
    Issue,
    Transfer,
    Confirm,
    WriteOff,
}

/// One line of `workload.csv`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadRow {
    /// When the client first submits it.
    #[serde(rename = "time_ms", with = "milliseconds")]
    pub time_us: i64,
    /// The submitting depot.
    pub depot: NodeIndex,
    /// The entry's kind.
    pub kind: EntryKind,
    /// An item code of the scenario.
    pub item: String,
    /// A positive number of base units.
    pub quantity: u64,
    /// Present exactly for an issue.
    pub household: Option<u64>,
    /// Present exactly for a transfer or confirm.
    pub counterparty: Option<NodeIndex>,
}

impl CsvRow for WorkloadRow {
    const COLUMNS: &[&str] = &["time_ms", "depot", "kind", "item", "quantity", "household", "counterparty"];
}

pub(crate) fn read_workload(
    path: &Path,
    node_count: usize,
    item_codes: &[&str],
) -> Result<Vec<WorkloadRow>, FileError> {
    let mut previous_time_us = 0;
    read_csv(path, |row: &WorkloadRow| {
        let WorkloadRow { depot, item, kind, .. } = row;
        ensure!(row.time_us >= previous_time_us, "time_ms is earlier than on the previous line");
        previous_time_us = row.time_us;
        ensure!(usize::from(*depot) < node_count, "depot is {depot}, but node_count is {node_count}");
        ensure!(item_codes.contains(&item.as_str()), "item {item:?} is not in the scenario");
        ensure!(row.quantity > 0, "quantity must be above 0");
        ensure!(
            row.household.is_some() == (*kind == EntryKind::Issue),
            "household must be set for kind issue and empty otherwise"
        );
        ensure!(
            row.counterparty.is_some() == matches!(kind, EntryKind::Transfer | EntryKind::Confirm),
            "counterparty must be set for kinds transfer and confirm and empty otherwise"
        );
        Ok(())
    })
}
