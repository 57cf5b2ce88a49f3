//! The seeded workload generator: Poisson arrivals with a few busy depots, items and households.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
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
    skew: Skew,
    rng: &mut impl Rng,
) -> Vec<WorkloadRow> {
    let mut generator = Generator::new(scenario, skew, rng);
    for phase in phases {
        let until_us = i64::from(phase.until_s) * SECOND_US;
        let mut time_s = f64::from(phase.from_s);
        loop {
            time_s += rng.sample::<f64, _>(Exp1) / phase.rate_per_s;
            if time_s >= f64::from(phase.until_s) {
                break;
            }
            generator.add_entry((time_s * 1000.0).round() as i64 * 1000, until_us, rng);
        }
    }
    generator.rows.sort_by_key(|row| row.time_us);
    generator.rows
}

struct Generator<'a> {
    depot_weights: Vec<(NodeIndex, f64)>,
    item_weights: Vec<(&'a Item, f64)>,
    copied_cards: Vec<u32>,
    closed_ranges_us: Vec<Vec<std::ops::Range<i64>>>,
    rows: Vec<WorkloadRow>,
}

impl<'a> Generator<'a> {
    fn new(scenario: &'a Scenario, skew: Skew, rng: &mut impl Rng) -> Self {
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
            depot_weights: (depots.into_iter().zip(1..))
                .map(|(depot, rank)| (depot, skew.draw_weight(rank, rng)))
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

    /// Adds an entry at `time_us` unless every depot is closed, and its confirmation if that is before `until_us`.
    fn add_entry(&mut self, time_us: i64, until_us: i64, rng: &mut impl Rng) -> Option<()> {
        let get_open_weight = |&(depot, weight): &_| if self.is_open(depot, time_us) { weight } else { 0.0 };
        let depot = self.depot_weights.choose_weighted(rng, get_open_weight).ok()?.0;
        let item = self.item_weights.choose_weighted(rng, |&(_, weight)| weight).ok()?.0;
        let kind = KIND_WEIGHTS.choose_weighted(rng, |&(_, weight)| weight).ok()?.0;
        let portion = (item.household_limit.unwrap_or(30) / 10).max(1);
        let bulk_factor = if matches!(kind, EntryKind::Transfer | EntryKind::Receive) { 20 } else { 1 };
        let quantity = rng.random_range(1..=10) * portion * bulk_factor;
        let mut row = WorkloadRow {
            time_us,
            depot,
            kind,
            item: item.code.clone(),
            quantity,
            household: None,
            counterparty: None,
        };
        if kind == EntryKind::Issue {
            let is_copied = rng.random_bool(COPIED_CARD_SHARE);
            row.household = if is_copied {
                self.copied_cards.choose(rng).copied()
            } else {
                Some(rng.random_range(0..HOUSEHOLD_COUNT))
            };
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
        self.rows.push(row);
        Some(())
    }
}
