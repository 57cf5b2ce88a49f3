//! The scenario file.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use slotledger_ledger::Item;
use slotledger_medium::{ChannelConfig, MAX_NODE_COUNT};

use crate::error::ensure;
use crate::fault::FaultTable;
use crate::files::{create_directory, read_text, write_csv, write_text};
use crate::time::{to_microseconds, to_seconds};
use crate::workload::read_workload;
use crate::{Fault, FileError, HostParameters, NodeIndex, RadioParameters, WorkloadRow};

pub(crate) const NODE_COUNTS: std::ops::RangeInclusive<usize> = 4..=MAX_NODE_COUNT;
const WORKLOAD_FILE_NAME: &str = "workload.csv";

/// A validated scenario with its workload. Times count from the moment all nodes power on.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// The number of depots.
    pub node_count: usize,
    /// When the run ends.
    pub duration_us: i64,
    /// The coordinators of the genesis. Without any, elections are open.
    pub coordinators: Vec<NodeIndex>,
    /// The catalog.
    pub items: Vec<Item>,
    /// The channel.
    pub medium: ChannelConfig,
    /// The timing of the radios.
    pub radio: RadioParameters,
    /// The speed of the simulated hosts.
    pub host: HostParameters,
    /// The faults, in the file's order.
    pub faults: Vec<Fault>,
    /// What the clients submit, in time order.
    pub workload: Vec<WorkloadRow>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ScenarioFile {
    pub node_count: usize,
    pub duration_s: f64,
    pub workload: PathBuf,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub coordinators: Vec<NodeIndex>,
    #[serde(default)]
    pub medium: ChannelConfig,
    #[serde(default, skip_serializing_if = "RadioParameters::is_default")]
    pub radio: RadioParameters,
    #[serde(default, skip_serializing_if = "HostParameters::is_default")]
    pub host: HostParameters,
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
        let item_codes = Vec::from_iter(scenario.items.iter().map(|item| item.code.as_str()));
        scenario.workload = read_workload(&workload_path, scenario.node_count, &item_codes)?;
        Ok(scenario)
    }

    /// Writes `scenario.toml` and `workload.csv` into `output_directory`, and returns the path of the former.
    pub fn write(&self, output_directory: &Path) -> Result<PathBuf, FileError> {
        let file = ScenarioFile {
            node_count: self.node_count,
            duration_s: to_seconds(self.duration_us),
            workload: WORKLOAD_FILE_NAME.into(),
            coordinators: self.coordinators.clone(),
            medium: self.medium,
            radio: self.radio,
            host: self.host,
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
        let Self { node_count, coordinators, medium, radio, host, items, .. } = self;
        ensure!(NODE_COUNTS.contains(&node_count), "node_count is {node_count}; expected {NODE_COUNTS:?}");
        let duration_us = to_microseconds("duration_s", self.duration_s)?;
        ensure!(duration_us > 0, "duration_s must be above 0");
        for (index, node) in coordinators.iter().enumerate() {
            ensure!(usize::from(*node) < node_count, "coordinators has node {node}; expected below {node_count}");
            ensure!(!coordinators[..index].contains(node), "coordinators has node {node} twice");
        }
        medium.validate(node_count).map_err(|error| format!("medium: {error}"))?;
        radio.validate().and(host.validate()).map_err(|error| error.to_string())?;
        let faults = (self.faults.into_iter().enumerate())
            .map(|(index, table)| {
                table.parse(node_count, duration_us, radio).map_err(|cause| format!("faults[{index}]: {cause}"))
            })
            .collect::<Result<_, _>>()?;
        let scenario = Scenario {
            node_count,
            duration_us,
            coordinators,
            items,
            medium,
            radio,
            host,
            faults,
            workload: Vec::new(),
        };
        scenario.create_catalog().validate().map_err(|error| format!("items: {error}"))?;
        Ok(scenario)
    }
}
