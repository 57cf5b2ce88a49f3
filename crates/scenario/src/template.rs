//! Scenario templates: the files in `scenarios/`, from which a seed draws the faulty nodes and the workload.

mod random;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use slotledger_medium::ChannelConfig;

use crate::error::ensure;
use crate::fault::FaultTable;
use crate::files::read_text;
use crate::scenario::{NODE_COUNTS, ScenarioFile};
use crate::{
    Figure, FileError, HostParameters, Limits, LoadPhase, NodeIndex, RadioParameters, Scenario, Selection, Skew,
    TrafficShape, create_catalog, generate_workload, to_seconds,
};

const CARD_NUMBER_LIMITS: std::ops::RangeInclusive<u64> = 200_000..=1 << 32;
const MAX_ROW_COUNT: f64 = 25e6;
/// Under spam, only depots within a token bucket of this rate and size are promised admission.
const BUSY_RATE_PER_S: f64 = 0.4;
const BUSY_BURST_ROWS: f64 = 15.0;

/// A scenario whose faulty nodes and workload are still to be drawn.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Template {
    #[serde(skip)]
    path: PathBuf,
    node_count: usize,
    duration_s: u32,
    /// A fault hits one of these only if it lists that node.
    #[serde(default)]
    coordinators: Vec<NodeIndex>,
    #[serde(default)]
    skew: Skew,
    max_visit_rows: Option<usize>,
    card_number_limit: Option<u64>,
    reshuffle_interval_s: Option<u32>,
    #[serde(default)]
    random: bool,
    load: Vec<LoadPhase>,
    #[serde(default)]
    medium: ChannelConfig,
    #[serde(default)]
    radio: RadioParameters,
    #[serde(default)]
    host: HostParameters,
    #[serde(default)]
    faults: Vec<FaultTemplate>,
    #[serde(default)]
    limits: LimitsTemplate,
}

#[derive(Clone, Debug, Deserialize)]
struct FaultTemplate {
    /// Replaces `nodes` with this many drawn nodes.
    node_count: Option<usize>,
    /// Replaces `victims` with this many drawn nodes.
    victim_count: Option<usize>,
    repeat: Option<Repeat>,
    #[serde(flatten)]
    table: toml::Table,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Repeat {
    count: u16,
    every_s: u32,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct LimitsTemplate {
    from_s: f64,
    /// The latency of depots with more rows than this is not limited, nor that of depots whose visits come in bursts.
    max_depot_row_count: Option<usize>,
    promise: BTreeMap<Figure, f64>,
    speed: BTreeMap<Figure, f64>,
}

impl Template {
    /// Reads the template at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let template = toml::from_str(&read_text(path)?).map_err(|error| FileError::new(path, error))?;
        Ok(Self { path: path.to_owned(), ..template })
    }

    /// Draws the scenario and its limits for `seed`.
    pub fn generate(&self, seed: u64) -> Result<(Scenario, Limits), FileError> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let template = if self.random { &self.randomize(&mut rng) } else { self };
        let mut scenario = template.draw_scenario(&mut rng).map_err(|cause| FileError::new(&self.path, cause))?;
        scenario.workload = generate_workload(&scenario, &template.load, template.get_traffic_shape(), &mut rng);
        let LimitsTemplate { from_s, promise, speed, .. } = template.limits.clone();
        let excluded_depots =
            (0..self.node_count as NodeIndex).filter(|&depot| template.is_excluded(&scenario, depot)).collect();
        Ok((scenario, Limits { selection: Selection { from_s, excluded_depots }, promise, speed }))
    }

    fn get_traffic_shape(&self) -> TrafficShape {
        let default = TrafficShape::from(self.skew);
        TrafficShape {
            max_visit_rows: self.max_visit_rows.unwrap_or(default.max_visit_rows),
            card_number_limit: self.card_number_limit.unwrap_or(default.card_number_limit),
            reshuffle_interval_s: self.reshuffle_interval_s,
            ..default
        }
    }

    /// Returns whether the latency limits leave out `depot`.
    fn is_excluded(&self, scenario: &Scenario, depot: NodeIndex) -> bool {
        let get_rows = || scenario.workload.iter().filter(|row| row.depot == depot);
        let mut drained_at_s: f64 = 0.0;
        let exceeds_bucket = get_rows().map(|row| to_seconds(row.time_us)).any(|time_s| {
            drained_at_s = drained_at_s.max(time_s) + 1.0 / BUSY_RATE_PER_S;
            (drained_at_s - time_s) * BUSY_RATE_PER_S > BUSY_BURST_ROWS
        });
        let has_bursts = self.max_visit_rows > Some(1) || self.reshuffle_interval_s.is_some();
        let is_busy = self
            .limits
            .max_depot_row_count
            .is_some_and(|maximum| get_rows().count() > maximum || (has_bursts && exceeds_bucket));
        let loses_disk = scenario.faults.iter().any(|fault| {
            fault.kind.loses_disk()
                && matches!(&fault.nodes, crate::FaultNodes::Listed(nodes) if nodes.contains(&depot))
        });
        is_busy || (self.random && loses_disk)
    }

    fn draw_scenario(&self, rng: &mut impl Rng) -> Result<Scenario, String> {
        let node_count = self.node_count;
        ensure!(NODE_COUNTS.contains(&node_count), "node_count is {node_count}; expected {NODE_COUNTS:?}");
        for &LoadPhase { from_s, until_s, rate_per_s } in &self.load {
            ensure!(from_s < until_s, "load: until_s {until_s} is not after from_s {from_s}");
            ensure!(
                rate_per_s > 0.0 && rate_per_s * f64::from(until_s - from_s) <= MAX_ROW_COUNT,
                "load: rate_per_s is {rate_per_s}; expected above 0 and at most {MAX_ROW_COUNT} rows"
            );
        }
        let TrafficShape { max_visit_rows, card_number_limit, reshuffle_interval_s, .. } = self.get_traffic_shape();
        ensure!(max_visit_rows > 0, "max_visit_rows must be above 0");
        ensure!(reshuffle_interval_s != Some(0), "reshuffle_interval_s must be above 0");
        ensure!(
            CARD_NUMBER_LIMITS.contains(&card_number_limit),
            "card_number_limit is {card_number_limit}; expected {CARD_NUMBER_LIMITS:?}"
        );
        let mut available_nodes: Vec<NodeIndex> = (0..node_count as NodeIndex).collect();
        available_nodes.shuffle(rng);
        available_nodes.retain(|node| !self.coordinators.contains(node));
        let mut faults = Vec::new();
        for (index, fault) in self.faults.iter().enumerate() {
            faults.extend(fault.draw(&mut available_nodes, rng).map_err(|cause| format!("faults[{index}]: {cause}"))?);
        }
        let (duration_s, Self { coordinators, medium, radio, host, .. }) = (f64::from(self.duration_s), self.clone());
        ScenarioFile {
            node_count,
            duration_s,
            workload: PathBuf::new(),
            coordinators,
            medium,
            radio,
            host,
            faults,
            items: create_catalog(),
        }
        .parse()
    }
}

impl FaultTemplate {
    /// A single fault takes its nodes out of `available_nodes`. A repeated one draws anew each time and leaves them in.
    fn draw(&self, available_nodes: &mut Vec<NodeIndex>, rng: &mut impl Rng) -> Result<Vec<FaultTable>, String> {
        let Repeat { count, every_s } = self.repeat.unwrap_or(Repeat { count: 1, every_s: 0 });
        let mut faults = Vec::new();
        for repetition in 0..count {
            let mut table = self.table.clone();
            for (key, drawn_count) in [("nodes", self.node_count), ("victims", self.victim_count)] {
                let Some(drawn_count) = drawn_count else { continue };
                let available_count = available_nodes.len();
                ensure!(drawn_count <= available_count, "{key} needs {drawn_count} nodes; {available_count} are left");
                let mut nodes: Vec<NodeIndex> = available_nodes.choose_multiple(rng, drawn_count).copied().collect();
                nodes.sort_unstable();
                available_nodes.retain(|node| self.repeat.is_some() || !nodes.contains(node));
                table.insert(key.to_owned(), nodes.into_iter().map(i64::from).collect::<Vec<_>>().into());
            }
            let fault: FaultTable = table.try_into().map_err(|error: toml::de::Error| error.to_string())?;
            faults.push(fault.delay(f64::from(repetition) * f64::from(every_s)));
        }
        Ok(faults)
    }
}
