//! Generated traffic of a distribution day, with a few busy depots, items and cards.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::{NodeIndex, SecretKey};
use slotledger_ledger::{
    Batch, Beneficiary, Block, Category, Confirm, Entry, Issue, Item, Line, Receive, Transfer, WriteOff,
};

pub const HOUSEHOLD_COUNT: u32 = 200_000;
const PENDING_CONFIRMATION_COUNT: usize = 50;

pub fn create_key(index: u16) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&index.to_le_bytes()).as_bytes())
}

/// Returns four rationed items and 40 medicines. `stock_scale` multiplies the opening stock.
pub fn create_items(stock_scale: u64) -> Vec<Item> {
    let rations = [
        Item::new("maize", Category::Ration, "kg", 200_000 * stock_scale).with_limit(60, 30),
        Item::new("beans", Category::Ration, "g", 20_000_000 * stock_scale).with_limit(9_000, 30),
        Item::new("oil", Category::Ration, "ml", 9_000_000 * stock_scale).with_limit(4_500, 30),
        Item::new("kerosene", Category::Fuel, "l", 900 * stock_scale).with_limit(10, 7),
    ];
    let medicines =
        (0..40).map(|index| Item::new(&format!("drug_{index:02}"), Category::Medicine, "dose", 4_000 * stock_scale));
    rations.into_iter().chain(medicines).collect()
}

/// Groups `entries` by depot and keeps each depot's order.
pub fn create_block(height: u64, entries: impl IntoIterator<Item = (NodeIndex, Entry)>) -> Block {
    let mut batches = BTreeMap::<_, Vec<_>>::new();
    entries.into_iter().for_each(|(depot, entry)| batches.entry(depot).or_default().push(entry.encode().unwrap()));
    Block { height, batches: batches.into_iter().map(|(depot, entries)| Batch { depot, entries }).collect() }
}

/// An endless sequence of entries for [`create_items`], each with its depot.
pub struct Workload {
    rng: ChaCha8Rng,
    depots: WeightedIndex<f64>,
    items: WeightedIndex<f64>,
    portions: Vec<u64>,
    confirmations: VecDeque<(NodeIndex, Entry)>,
}

impl Workload {
    pub fn new(depot_count: u16, seed: u64) -> Self {
        let item_weights = [30.0, 22.0, 18.0, 12.0].into_iter().chain((1..=40).map(|rank| 4.0 / f64::from(rank)));
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            depots: WeightedIndex::new((1..=depot_count).map(|rank| 1.0 / f64::from(rank))).unwrap(),
            items: WeightedIndex::new(item_weights).unwrap(),
            portions: create_items(1).iter().map(|item| item.household_limit.unwrap_or(30) / 10).collect(),
            confirmations: VecDeque::new(),
        }
    }
}

impl Iterator for Workload {
    type Item = (NodeIndex, Entry);

    fn next(&mut self) -> Option<(NodeIndex, Entry)> {
        if self.confirmations.len() > PENDING_CONFIRMATION_COUNT {
            return self.confirmations.pop_front();
        }
        let rng = &mut self.rng;
        let (depot, item) = (rng.sample(&self.depots) as NodeIndex, rng.sample(&self.items));
        let line = Line { item: item as u16, quantity: rng.random_range(1..=10) * self.portions[item], lot: None };
        let bulk_line = Line { quantity: line.quantity * 20, ..line.clone() };
        let entry = match rng.random_range(0..100) {
            0 => Entry::WriteOff(WriteOff { line, reason: None }),
            1..=2 => Entry::Receive(Receive { line: bulk_line, expires_on: None }),
            3..=5 => {
                let receiver = rng.sample(&self.depots) as NodeIndex;
                let confirmation = Entry::Confirm(Confirm {
                    line: bulk_line.clone(),
                    counterparty: depot,
                    waybill: None,
                    loss_reason: None,
                });
                self.confirmations.push_back((receiver, confirmation));
                Entry::Transfer(Transfer { line: bulk_line, counterparty: receiver })
            }
            _ => {
                let card_count = if rng.random_bool(0.02) { 50 } else { HOUSEHOLD_COUNT };
                Entry::Issue(Issue {
                    beneficiary: Beneficiary::Household(rng.random_range(0..card_count).into()),
                    lines: vec![line],
                })
            }
        };
        Some((depot, entry))
    }
}
