//! The comparison table: latency under the scenarios' own load, and the highest sustained rate.

use std::fmt::Write;

use anyhow::Result;
use rayon::prelude::*;
use slotledger_scenario::{Distribution, Scenario, Template};

use crate::catalog::{Goal, TunedSystem};
use crate::load::scale_scenario;
use crate::system::Signatures;
use crate::workload::get_silent_nodes;

/// A load is sustained if p99 is within the promised 450 slots of 100 ms.
const SUSTAINED_P99_S: f64 = 45.0;
/// The rate that the cooperative needs.
const PEAK_RATE_PER_S: f64 = 40.0;
/// The bounds of the rate search, which bisects their ratio.
const SEARCHED_RATES_PER_S: (f64, f64) = (8.0, 2048.0);
/// This many bisections resolve the rate to 2.2%.
const BISECTION_COUNT: usize = 8;
/// The cluster sizes tried for a system that does not sustain the peak rate at full size.
const REDUCED_NODE_COUNTS: [usize; 8] = [124, 100, 76, 49, 37, 25, 13, 4];

/// A row of the table.
pub enum Contender {
    /// slotledger's own simulator.
    Slotledger,
    /// An engine behind the benchmark's link layer.
    Outside(TunedSystem),
}

impl Contender {
    /// Returns slotledger and every tuned system.
    pub fn load_all() -> Vec<Self> {
        [Self::Slotledger].into_iter().chain(TunedSystem::load_all().into_iter().map(Self::Outside)).collect()
    }

    /// Returns the contender called `name`.
    pub fn find(name: &str) -> Result<Self> {
        if name == Self::Slotledger.get_name() {
            Ok(Self::Slotledger)
        } else {
            TunedSystem::find(name).map(Self::Outside)
        }
    }

    fn get_name(&self) -> &str {
        match self {
            Self::Slotledger => "slotledger",
            Self::Outside(system) => &system.name,
        }
    }

    fn measure_latencies(
        &self,
        scenario: &Scenario,
        goal: Goal,
        signatures: Signatures,
        seed: u64,
    ) -> Result<Vec<f64>> {
        match self {
            Self::Slotledger => crate::product::measure_latencies(scenario, signatures, seed),
            Self::Outside(system) => {
                Ok(system.build(scenario, goal, &[])?.measure(scenario, signatures, seed)?.latencies_s)
            }
        }
    }
}

/// A cluster size and an entry rate, with the latency measured there.
#[derive(Clone, Copy)]
struct LoadPoint {
    node_count: usize,
    rate_per_s: f64,
    latency_s: Distribution,
}

impl LoadPoint {
    fn is_sustained(&self) -> bool {
        self.latency_s.p99 <= SUSTAINED_P99_S
    }
}

/// One contender on one scenario. The searches use the first seed and stand-in signatures.
struct Case<'a> {
    contender: &'a Contender,
    template: &'a Template,
    scenario: Scenario,
    seed: u64,
}

impl Case<'_> {
    fn measure_load(&self, contender: &Contender, node_count: usize, rate_per_s: f64) -> Result<LoadPoint> {
        let scenario = scale_scenario(&self.scenario, node_count, rate_per_s, self.seed)?;
        let latencies_s = contender.measure_latencies(&scenario, Goal::Throughput, Signatures::StandIn, self.seed)?;
        let latency_s = Distribution::new(latencies_s);
        eprintln!(
            "{}: {node_count} nodes, {rate_per_s} entries/s, p99 {:.1} s",
            self.describe(contender)?,
            latency_s.p99
        );
        Ok(LoadPoint { node_count, rate_per_s, latency_s })
    }

    fn describe(&self, contender: &Contender) -> Result<String> {
        Ok(format!("{}, {} silent", contender.get_name(), get_silent_nodes(&self.scenario)?.len()))
    }

    fn find_highest_rate(&self) -> Result<Option<LoadPoint>> {
        let ((mut low, mut high), mut highest) = (SEARCHED_RATES_PER_S, None);
        for _ in 0..BISECTION_COUNT {
            let middle = (low * high).sqrt();
            let point = self.measure_load(self.contender, self.scenario.node_count, middle.round())?;
            if point.is_sustained() {
                (low, highest) = (middle, Some(point));
            } else {
                high = middle;
            }
        }
        Ok(highest)
    }

    fn find_largest_cluster(&self) -> Result<Option<LoadPoint>> {
        for node_count in REDUCED_NODE_COUNTS.into_iter().filter(|count| *count < self.scenario.node_count) {
            let point = self.measure_load(self.contender, node_count, PEAK_RATE_PER_S)?;
            if point.is_sustained() {
                return Ok(Some(point));
            }
        }
        Ok(None)
    }

    fn format_latency_cells(&self, signatures: Signatures, seeds: &[u64]) -> Result<String> {
        let measure_seed = |seed: &u64| {
            let (scenario, _) = self.template.generate(*seed)?;
            self.contender.measure_latencies(&scenario, Goal::Latency, signatures, *seed)
        };
        let runs: Vec<_> = seeds.par_iter().map(measure_seed).collect::<Result<_>>()?;
        let Distribution { p50, p99, max, .. } = Distribution::new(runs.concat());
        let seed_p99s: Vec<_> = runs.into_iter().map(|run| format!("{:.1}", Distribution::new(run).p99)).collect();
        Ok(format!("{p50:.1} | {p99:.1} | {} | {max:.1}", seed_p99s.join(", ")))
    }

    /// Returns the cell of the highest rate, and the rows at reduced load if that is below the peak rate.
    fn format_limits(&self) -> Result<(String, String)> {
        let highest = self.find_highest_rate()?;
        let mut reduced_rows = String::new();
        if highest.is_none_or(|point| point.rate_per_s < PEAK_RATE_PER_S) {
            for point in highest.into_iter().chain(self.find_largest_cluster()?) {
                let LoadPoint { node_count, rate_per_s, latency_s: Distribution { p50, p99, .. } } = point;
                let product = self.measure_load(&Contender::Slotledger, node_count, rate_per_s)?.latency_s;
                let name = self.describe(self.contender)?;
                let latencies = format!("{p50:.1} / {p99:.1} | {:.1} / {:.1}", product.p50, product.p99);
                writeln!(reduced_rows, "| {name} | {node_count} | {rate_per_s} | {latencies} |")?;
            }
        }
        Ok((highest.map_or("none".to_owned(), |point| point.rate_per_s.to_string()), reduced_rows))
    }
}

/// Measures every contender on every template, and returns Markdown tables. `seeds` must not be empty.
pub fn build_tables(
    contenders: &[Contender],
    templates: &[Template],
    signatures: Signatures,
    seeds: &[u64],
) -> Result<String> {
    let mut cases = Vec::new();
    for template in templates {
        let (seed, (scenario, _)) = (seeds[0], template.generate(seeds[0])?);
        cases.extend(contenders.iter().map(|contender| Case { contender, template, scenario: scenario.clone(), seed }));
    }
    let format_rows = |case: &Case| {
        let (limits, latency_cells) =
            rayon::join(|| case.format_limits(), || case.format_latency_cells(signatures, seeds));
        let (rate_cell, reduced_rows) = limits?;
        Ok((format!("| {} | {} | {rate_cell} |\n", case.describe(case.contender)?, latency_cells?), reduced_rows))
    };
    let (rows, reduced_rows): (String, String) = cases.par_iter().map(format_rows).collect::<Result<_>>()?;
    let mut tables = "| System | p50 s | p99 s | p99 by seed | Maximum s | Highest rate, entries/s |\n".to_owned();
    write!(tables, "|---|---|---|---|---|---|\n{rows}")?;
    if !reduced_rows.is_empty() {
        writeln!(tables, "\n| System | Nodes | Entries/s | p50 / p99 s | slotledger's p50 / p99 s |")?;
        write!(tables, "|---|---|---|---|---|\n{reduced_rows}")?;
    }
    Ok(tables)
}
