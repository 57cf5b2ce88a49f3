//! The limits that a scenario's figures must meet.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::figures::get_deadline_us;
use crate::files::{read_json, write_json};
use crate::time::to_seconds;
use crate::{Figures, FileError, RunRecord, Scenario, Selection, check_record};

const FILE_NAME: &str = "limits.json";
const MAX_SLOT_US: i64 = 100_000;

/// How much is checked. Each level includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Level {
    /// No wrong answer, and no accepted entry lost.
    Safety,
    /// The promised bounds.
    Promise,
    /// The latency goals.
    Speed,
}

/// A figure that can have a limit. `CommittedPerS` has a lower limit, the others an upper one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Figure {
    P50S,
    P99S,
    MaxS,
    P99Slots,
    MaxSlots,
    AcceptedP99Slots,
    CommittedPerS,
    MaxStallS,
    MaxLagS,
}

impl Figure {
    fn get_value(self, figures: &Figures) -> f64 {
        match self {
            Self::P50S => figures.latency_s.p50,
            Self::P99S => figures.latency_s.p99,
            Self::MaxS => figures.latency_s.max,
            Self::P99Slots => figures.latency_slots.p99,
            Self::MaxSlots => figures.latency_slots.max,
            Self::AcceptedP99Slots => figures.accepted_p99_slots,
            Self::CommittedPerS => figures.committed_per_s,
            Self::MaxStallS => figures.max_stall_s,
            Self::MaxLagS => figures.max_lag_s,
        }
    }
}

/// The content of `limits.json`, which lies beside a scenario file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Limits {
    /// The rows whose latency counts.
    #[serde(flatten)]
    pub selection: Selection,
    /// The limits of [`Level::Promise`].
    pub promise: BTreeMap<Figure, f64>,
    /// The further limits of [`Level::Speed`].
    pub speed: BTreeMap<Figure, f64>,
}

impl Limits {
    /// Reads the limits beside `scenario_path`. A scenario without that file has no limits.
    pub fn load(scenario_path: &Path) -> Result<Self, FileError> {
        let path = scenario_path.with_file_name(FILE_NAME);
        if path.exists() { read_json(&path) } else { Ok(Self::default()) }
    }

    /// Writes the limits beside `scenario_path`.
    pub fn write(&self, scenario_path: &Path) -> Result<(), FileError> {
        write_json(&scenario_path.with_file_name(FILE_NAME), self)
    }

    /// Returns the figures of `record`, and every failure of [`check_record`] and of the limits up to `level`.
    pub fn check(&self, scenario: &Scenario, record: &RunRecord, level: Level) -> (Figures, Vec<String>) {
        let figures = Figures::compute(scenario, record, &self.selection);
        let mut failures = check_record(scenario, record);
        if level >= Level::Promise && record.metadata.slot_us > MAX_SLOT_US {
            failures.push(format!("slot_us {} exceeds {MAX_SLOT_US}", record.metadata.slot_us));
        }
        let deadline_s = to_seconds(get_deadline_us(scenario, record));
        if level >= Level::Promise && figures.accepted_max_s > deadline_s {
            let wait_s = figures.accepted_max_s;
            failures.push(format!("AcceptedMaxS is {wait_s:.1} and misses the promised deadline {deadline_s}"));
        }
        for (limit_level, limits) in [(Level::Promise, &self.promise), (Level::Speed, &self.speed)] {
            for (&figure, &limit) in limits.iter().filter(|_| limit_level <= level) {
                let value = figure.get_value(&figures);
                if if figure == Figure::CommittedPerS { value < limit } else { value > limit } {
                    failures.push(format!("{figure:?} is {value:.1} and misses the {limit_level:?} limit {limit}"));
                }
            }
        }
        (figures, failures)
    }
}
