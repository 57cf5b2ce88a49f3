//! The seeded workload generator: Poisson arrivals with a few busy depots, items and households.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal};
use serde::Deserialize;

use crate::{Category, EntryKind, FaultNodes, Item, NodeIndex, SECOND_US, Scenario, WorkloadRow};

const HOUSEHOLD_COUNT: u32 = 200_000;
/// A few cards are presented again and again at different depots, so that household limits reject some issues.
const COPIED_CARD_COUNT: usize = 50;
const COPIED_CARD_SHARE: f64 = 0.02;
const KIND_WEIGHTS: [(EntryKind, u32); 4] =
    [(EntryKind::Issue, 94), (EntryKind::Transfer, 3), (EntryKind::Receive, 2), (EntryKind::WriteOff, 1)];
/// The weights of the first items of the catalog. The k-th item after them has weight 4 / k.
const STAPLE_WEIGHTS: [f64; 4] = [30.0, 22.0, 18.0, 12.0];

/// A period of constant mean rate. The confirmations of its transfers come on top of that rate.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct LoadPhase {
    pub from_s: u32,
    pub until_s: u32,
    pub rate_per_s: f64,
}

/// How the load is spread over the depots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Skew {
    /// Log-normal weights with sigma 1: the busiest of 150 depots has about 6%.
    #[default]
    Lognormal,
    /// Weights 1 / rank: the busiest of 150 depots has 18%.
    Zipf,
    /// One depot has all of it.
    Single,
}

impl Skew {
    fn draw_weight(self, rank: usize, rng: &mut impl Rng) -> f64 {
        match self {
            Self::Lognormal => rng.sample::<f64, _>(StandardNormal).exp().min(15.0),
            Self::Zipf => 1.0 / rank as f64,
            Self::Single => f64::from(rank == 1),
        }
    }
}

/// How clerks produce the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrafficShape {
    /// How the load is spread over the depots.
    pub skew: Skew,
    /// A visit has 1 to this many issues to one card, all submitted at the same time.
    pub max_visit_rows: usize,
    /// The households' card numbers are spread over 0 to this minus 1.
    pub card_number_limit: u64,
    /// The depots exchange their shares of the load at this interval.
    pub reshuffle_interval_s: Option<u32>,
}

impl TrafficShape {
    /// The traffic of real counters: visits of up to five issues, nine-digit cards and moving queues.
    pub const COUNTER: Self = Self {
        skew: Skew::Lognormal,
        max_visit_rows: 5,
        card_number_limit: 1_000_000_000,
        reshuffle_interval_s: Some(150),
    };
}

impl From<Skew> for TrafficShape {
    /// Single entries, consecutive card numbers and fixed shares.
    fn from(skew: Skew) -> Self {
        Self { skew, max_visit_rows: 1, card_number_limit: HOUSEHOLD_COUNT.into(), reshuffle_interval_s: None }
    }
}

/// Returns the catalog of the generated scenarios: three rations, a fuel and forty medicines.
pub fn create_catalog() -> Vec<Item> {
    let staples = [
        Item::new("maize", Category::Ration, "kg", 200_000).with_limit(60, 30),
        Item::new("beans", Category::Ration, "g", 20_000_000).with_limit(9_000, 30),
        Item::new("oil", Category::Ration, "ml", 9_000_000).with_limit(4_500, 30),
        Item::new("kerosene", Category::Fuel, "l", 900).with_limit(10, 7),
    ];
    let medicines = (0..40).map(|index| Item::new(&format!("drug_{index:02}"), Category::Medicine, "dose", 4_000));
    staples.into_iter().chain(medicines).collect()
}

/// Generates a workload for the depots, items and faults of `scenario`. Listed hostile depots submit nothing, and a
/// depot submits nothing during its outage, nor for as long again while it catches up.
pub fn generate_workload(
    scenario: &Scenario,
    phases: &[LoadPhase],
    shape: impl Into<TrafficShape>,
    rng: &mut impl Rng,
) -> Vec<WorkloadRow> {
    let mut shape = shape.into();
    shape.max_visit_rows = shape.max_visit_rows.min(scenario.items.len()).max(1);
    let rows_per_visit = 1.0 + f64::from(KIND_WEIGHTS[0].1) / 100.0 * (shape.max_visit_rows - 1) as f64 / 2.0;
    let mut generator = Generator::new(scenario, shape, rng);
    let mut interval_index = 0;
    for phase in phases {
        let until_us = i64::from(phase.until_s) * SECOND_US;
        let mut time_s = f64::from(phase.from_s);
        loop {
            time_s += rng.sample::<f64, _>(Exp1) * rows_per_visit / phase.rate_per_s;
            if time_s >= f64::from(phase.until_s) {
                break;
            }
            let next_index =
                shape.reshuffle_interval_s.map_or(0, |interval_s| (time_s as u32 - phase.from_s) / interval_s);
            if std::mem::replace(&mut interval_index, next_index) != next_index {
                generator.reshuffle_depots(rng);
            }
            generator.add_visit((time_s * 1000.0).round() as i64 * 1000, until_us, rng);
        }
    }
    generator.rows.sort_by_key(|row| row.time_us);
    generator.rows
}

struct Generator<'a> {
    shape: TrafficShape,
    depot_weights: Vec<(NodeIndex, f64)>,
    item_weights: Vec<(&'a Item, f64)>,
    copied_cards: Vec<u32>,
    closed_ranges_us: Vec<Vec<std::ops::Range<i64>>>,
    rows: Vec<WorkloadRow>,
}

impl<'a> Generator<'a> {
    fn new(scenario: &'a Scenario, shape: TrafficShape, rng: &mut impl Rng) -> Self {
        let mut depots: Vec<NodeIndex> = (0..scenario.node_count as NodeIndex).collect();
        let mut closed_ranges_us = vec![Vec::new(); scenario.node_count];
        for fault in &scenario.faults {
            let FaultNodes::Listed(nodes) = &fault.nodes else { continue };
            if fault.kind.is_hostile() {
                depots.retain(|depot| !nodes.contains(depot));
            } else if fault.kind.is_outage() {
                let end_us = fault.until_us.map_or(i64::MAX, |until_us| 2 * until_us - fault.at_us);
                nodes.iter().for_each(|&node| closed_ranges_us[usize::from(node)].push(fault.at_us..end_us));
            }
        }
        depots.shuffle(rng);
        let item_weights = STAPLE_WEIGHTS.into_iter().chain((1..).map(|rank| 4.0 / f64::from(rank)));
        Self {
            shape,
            depot_weights: (depots.into_iter().zip(1..))
                .map(|(depot, rank)| (depot, shape.skew.draw_weight(rank, rng)))
                .collect(),
            item_weights: scenario.items.iter().zip(item_weights).collect(),
            copied_cards: (0..COPIED_CARD_COUNT).map(|_| rng.random_range(0..HOUSEHOLD_COUNT)).collect(),
            closed_ranges_us,
            rows: Vec::new(),
        }
    }

    fn is_open(&self, depot: NodeIndex, time_us: i64) -> bool {
        !self.closed_ranges_us[usize::from(depot)].iter().any(|range| range.contains(&time_us))
    }

    fn reshuffle_depots(&mut self, rng: &mut impl Rng) {
        let (mut depots, weights): (Vec<_>, Vec<_>) = self.depot_weights.iter().copied().unzip();
        depots.shuffle(rng);
        self.depot_weights = depots.into_iter().zip(weights).collect();
    }

    /// Each household has a fixed random number in its own interval of the card numbers.
    fn get_card_number(&self, household: u32) -> u64 {
        let interval = self.shape.card_number_limit / u64::from(HOUSEHOLD_COUNT);
        u64::from(household) * interval + ChaCha8Rng::seed_from_u64(household.into()).random_range(0..interval)
    }

    /// Adds a visit at `time_us` unless every depot is closed, and its confirmation if that is before `until_us`.
    fn add_visit(&mut self, time_us: i64, until_us: i64, rng: &mut impl Rng) -> Option<()> {
        let get_open_weight = |&(depot, weight): &_| if self.is_open(depot, time_us) { weight } else { 0.0 };
        let depot = self.depot_weights.choose_weighted(rng, get_open_weight).ok()?.0;
        let item = self.item_weights.choose_weighted(rng, |&(_, weight)| weight).ok()?.0;
        let kind = KIND_WEIGHTS.choose_weighted(rng, |&(_, weight)| weight).ok()?.0;
        let bulk_factor = if matches!(kind, EntryKind::Transfer | EntryKind::Receive) { 20 } else { 1 };
        let quantity = draw_quantity(item, rng) * bulk_factor;
        let mut row = WorkloadRow {
            time_us,
            depot,
            kind,
            item: item.code.clone(),
            quantity,
            household: None,
            counterparty: None,
        };
        let mut extra_row_count = 0;
        if kind == EntryKind::Issue {
            let is_copied = rng.random_bool(COPIED_CARD_SHARE);
            let household = if is_copied {
                self.copied_cards.choose(rng).copied()
            } else {
                Some(rng.random_range(0..HOUSEHOLD_COUNT))
            };
            row.household = Some(self.get_card_number(household?) as _);
            if self.shape.max_visit_rows > 1 {
                extra_row_count = rng.random_range(0..self.shape.max_visit_rows);
            }
        } else if kind == EntryKind::Transfer {
            let receiver = self.depot_weights.choose_weighted(rng, |&(other, _)| u32::from(other != depot)).ok()?.0;
            let arrival_us = time_us + rng.random_range(1_000..120_000) * 1000;
            if arrival_us < until_us && self.is_open(receiver, arrival_us) {
                self.rows.push(WorkloadRow {
                    time_us: arrival_us,
                    depot: receiver,
                    kind: EntryKind::Confirm,
                    counterparty: Some(depot),
                    ..row.clone()
                });
            }
            row.counterparty = Some(receiver);
        }
        self.rows.push(row.clone());
        for (item, _) in self.item_weights.iter().filter(|(item, _)| item.code != row.item).take(extra_row_count) {
            self.rows.push(WorkloadRow { item: item.code.clone(), quantity: draw_quantity(item, rng), ..row.clone() });
        }
        Some(())
    }
}

fn draw_quantity(item: &Item, rng: &mut impl Rng) -> u64 {
    rng.random_range(1..=10) * (item.household_limit.unwrap_or(30) / 10).max(1)
}
