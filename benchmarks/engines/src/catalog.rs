//! The tuned systems of `systems.toml`.

use anyhow::{Context, Result};
use serde::Deserialize;
use slotledger_scenario::Scenario;
use toml::{Table, Value};

use crate::system::System;

/// What a system's settings are tuned for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// The lowest p99 at 40 entries/s.
    Latency,
    /// The highest sustained rate.
    Throughput,
}

/// One entry of `systems.toml`.
#[derive(Clone, Debug, Deserialize)]
pub struct TunedSystem {
    /// The name in the table and on the command line.
    pub name: String,
    /// The overrides for a scenario with silent nodes.
    #[serde(default)]
    silent: Table,
    /// The overrides for [`Goal::Throughput`].
    #[serde(default)]
    throughput: Table,
    #[serde(flatten)]
    settings: Table,
}

#[derive(Deserialize)]
struct Catalog {
    systems: Vec<TunedSystem>,
}

fn merge_tables(base: &mut Table, overrides: &Table) {
    for (key, value) in overrides {
        match (base.get_mut(key), value) {
            (Some(Value::Table(base)), Value::Table(overrides)) => merge_tables(base, overrides),
            _ => drop(base.insert(key.clone(), value.clone())),
        }
    }
}

impl TunedSystem {
    /// Returns every tuned system.
    pub fn load_all() -> Vec<Self> {
        toml::from_str::<Catalog>(include_str!("../systems.toml")).expect("systems.toml is valid").systems
    }

    /// Returns the tuned system called `name`.
    pub fn find(name: &str) -> Result<Self> {
        let systems = Self::load_all();
        let names: Vec<_> = systems.iter().map(|system| system.name.as_str()).collect();
        let system = systems.iter().find(|system| system.name == name).cloned();
        system.with_context(|| format!("unknown system {name:?}, expected one of {}", names.join(", ")))
    }

    /// Returns the system tuned for `scenario` and `goal`, with `overrides` applied last.
    pub fn build(&self, scenario: &Scenario, goal: Goal, overrides: &[Table]) -> Result<System> {
        let mut settings = self.settings.clone();
        let silent = (!scenario.faults.is_empty()).then_some(&self.silent);
        let throughput = (goal == Goal::Throughput).then_some(&self.throughput);
        silent.into_iter().chain(throughput).chain(overrides).for_each(|table| merge_tables(&mut settings, table));
        settings.try_into().with_context(|| format!("invalid settings for {}", self.name))
    }
}
