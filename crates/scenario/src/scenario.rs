//! The scenario file.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use slotledger_medium::{ChannelConfig, MAX_NODE_COUNT};

use crate::error::ensure;
use crate::fault::FaultTable;
use crate::files::{create_directory, read_text, write_csv, write_text};
use crate::time::{to_microseconds, to_seconds};
use crate::workload::read_workload;
use crate::{Fault, FileError, WorkloadRow};

pub(crate) const NODE_COUNTS: std::ops::RangeInclusive<usize> = 4..=MAX_NODE_COUNT;
const WORKLOAD_FILE_NAME: &str = "workload.csv";

/// A validated scenario with its workload. Times count from the moment all nodes power on.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// The number of depots.
    pub node_count: usize,
    /// When the run ends.
    pub duration_us: i64,
    /// The catalog.
    pub items: Vec<Item>,
    /// The channel.
    pub medium: ChannelConfig,
    /// The faults, in the file's order.
    pub faults: Vec<Fault>,
    /// What the clients submit, in time order.
    pub workload: Vec<WorkloadRow>,
}

/// One item of the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Item {
    /// The name that entries use.
    pub code: String,
    /// What kind of goods it is.
    pub category: Category,
    /// The base unit of its quantities.
    pub unit: String,
    /// The stock of every depot at genesis.
    pub opening_stock: u64,
    /// The most that one household may collect in a period.
    pub household_limit: Option<u64>,
    /// The length of that period.
    pub period_days: Option<u32>,
}

/// What kind of goods an item is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Category {
    Ration,
    Fuel,
    Medicine,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ScenarioFile {
    pub node_count: usize,
    pub duration_s: f64,
    pub workload: PathBuf,
    #[serde(default)]
    pub medium: ChannelConfig,
    #[serde(default)]
    pub faults: Vec<FaultTable>,
    pub items: Vec<Item>,
}

impl Scenario {
    /// Reads and validates the scenario at `path` and the workload that it names.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let file: ScenarioFile = toml::from_str(&read_text(path)?).map_err(|error| FileError::new(path, error))?;
        let workload_path = path.with_file_name("").join(&file.workload);
        let mut scenario = file.parse().map_err(|cause| FileError::new(path, cause))?;
        scenario.workload = read_workload(&workload_path, &scenario)?;
        Ok(scenario)
    }

    /// Writes `scenario.toml` and `workload.csv` into `output_directory`, and returns the path of the former.
    pub fn write(&self, output_directory: &Path) -> Result<PathBuf, FileError> {
        let file = ScenarioFile {
            node_count: self.node_count,
            duration_s: to_seconds(self.duration_us),
            workload: WORKLOAD_FILE_NAME.into(),
            medium: self.medium,
            faults: self.faults.iter().map(FaultTable::from).collect(),
            items: self.items.clone(),
        };
        let path = output_directory.join("scenario.toml");
        create_directory(output_directory)?;
        write_text(&path, &toml::to_string(&file).map_err(|error| FileError::new(&path, error))?)?;
        write_csv(&output_directory.join(WORKLOAD_FILE_NAME), &self.workload)?;
        Ok(path)
    }
}

impl ScenarioFile {
    /// Validates the file and returns its scenario, with an empty workload.
    pub(crate) fn parse(self) -> Result<Scenario, String> {
        let Self { node_count, medium, items, .. } = self;
        ensure!(NODE_COUNTS.contains(&node_count), "node_count is {node_count}; expected {NODE_COUNTS:?}");
        let duration_us = to_microseconds("duration_s", self.duration_s)?;
        ensure!(duration_us > 0, "duration_s must be above 0");
        medium.validate(node_count).map_err(|error| format!("medium: {error}"))?;
        validate_items(&items)?;
        let faults = (self.faults.into_iter().enumerate())
            .map(|(index, table)| {
                table.parse(node_count, duration_us).map_err(|cause| format!("faults[{index}]: {cause}"))
            })
            .collect::<Result<_, _>>()?;
        Ok(Scenario { node_count, duration_us, items, medium, faults, workload: Vec::new() })
    }
}

fn validate_items(items: &[Item]) -> Result<(), String> {
    ensure!(!items.is_empty(), "items is empty");
    for (index, item) in items.iter().enumerate() {
        let code = &item.code;
        ensure!(items[..index].iter().all(|other| other.code != *code), "items has code {code:?} twice");
        ensure!(
            item.household_limit.is_some() == item.period_days.is_some(),
            "item {code:?} needs both household_limit and period_days, or neither"
        );
    }
    Ok(())
}
