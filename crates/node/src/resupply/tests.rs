//! Follows the plans of random valleys, and serves their households day by day.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::SuggestedTransfer;
use slotledger_ledger::Date;

use super::projection::{Demand, NEVER, Parcel, Projection};
use super::suggestions::{Requests, suggest_transfers};

const TODAY: Date = Date::from_epoch_days(20_000);
const DAY_COUNT: u16 = 12;

/// One element of `stock` or `needs` is one unit.
#[derive(Clone, Debug, Default)]
struct Store {
    /// Expiry dates.
    stock: Vec<Date>,
    /// Days after today.
    needs: Vec<u16>,
    requests: Requests,
}

impl Store {
    fn generate(rng: &mut ChaCha8Rng, has_lots: bool) -> Self {
        let mut store = Self::default();
        for _ in 0..rng.random_range(0..4) {
            let expires_on = if has_lots { TODAY.add_days(rng.random_range(0..DAY_COUNT + 3)) } else { NEVER };
            store.stock.extend(vec![expires_on; rng.random_range(1..9)]);
        }
        for _ in 0..rng.random_range(0..4) {
            store.needs.extend(vec![rng.random_range(0..=DAY_COUNT); rng.random_range(1..9)]);
        }
        store
    }

    /// Returns the day of each need that finds no usable unit.
    fn serve_needs(&self) -> Vec<u16> {
        let (mut stock, mut needs) = (self.stock.clone(), self.needs.clone());
        stock.sort();
        needs.sort();
        needs
            .retain(|&day| stock.iter().position(|&it| it >= TODAY.add_days(day)).map(|it| stock.remove(it)).is_none());
        needs
    }

    fn compute_shortage(&self) -> u64 {
        self.requests.values().sum::<u64>().max(self.serve_needs().len() as u64)
    }

    fn project(&self) -> Projection {
        let (mut quantities, mut next_entitlements) = (BTreeMap::new(), BTreeMap::new());
        self.stock.iter().for_each(|&date| *quantities.entry(date).or_default() += 1);
        self.needs.iter().for_each(|&day| *next_entitlements.entry(day).or_default() += 1);
        let create_parcel = |(expires_on, quantity)| Parcel { expires_on, is_in_transit: false, lot: None, quantity };
        let uncollected = next_entitlements.remove(&0).unwrap_or(0);
        let demand = Demand { uncollected, next_entitlements, daily_other_use: 0.0 };
        Projection::compute(quantities.into_iter().map(create_parcel).collect(), &demand, TODAY, DAY_COUNT)
    }
}

/// Carries out the plan, and returns its transfers.
fn follow_plan(stores: &mut [Store]) -> Vec<SuggestedTransfer> {
    let depots = (0..).zip(&*stores).map(|(depot, store)| (depot, store.project(), store.requests.clone()));
    let (transfers, mut arrivals) =
        (suggest_transfers("rice", TODAY, depots.collect(), &Default::default()), Vec::new());
    for transfer in transfers.iter().flat_map(|it| std::iter::repeat_n(it, it.quantity as usize)) {
        let stock = &mut stores[usize::from(transfer.sender)].stock;
        let index = stock.iter().position(|&it| it == transfer.expires_on.unwrap_or(NEVER)).expect("the sender has it");
        arrivals.push((transfer, stock.remove(index)));
    }
    for (transfer, expires_on) in arrivals {
        let receiver = &mut stores[usize::from(transfer.receiver)];
        receiver.stock.push(expires_on);
        let mut requests = receiver.requests.iter_mut().rev();
        if let Some((_, quantity)) = requests.find(|(it, left)| **left > 0 && it.is_none_or(|it| it == transfer.sender))
        {
            *quantity -= 1;
        }
    }
    transfers
}

#[test]
fn followed_plan_ends_each_shortage_that_the_valley_can_cover_earliest_first_and_sends_no_more() {
    for seed in 0..4000 {
        let (mut rng, has_lots) = (ChaCha8Rng::seed_from_u64(seed), seed % 2 == 0);
        let mut stores = Vec::from_iter((0..rng.random_range(2..7)).map(|_| Store::generate(&mut rng, has_lots)));
        let pool = Store {
            stock: stores.iter().flat_map(|store| store.stock.clone()).collect(),
            needs: stores.iter().flat_map(|store| store.needs.clone()).collect(),
            requests: Requests::new(),
        };
        let list_unmet_days = |stores: &[Store]| {
            let mut days = Vec::from_iter(stores.iter().flat_map(Store::serve_needs));
            days.sort();
            days
        };
        let (old_days, old_shortages) =
            (list_unmet_days(&stores), Vec::from_iter(stores.iter().map(Store::compute_shortage)));
        let transfers = follow_plan(&mut stores);
        let sent_quantity: u64 = transfers.iter().map(|transfer| transfer.quantity).sum();
        let days = list_unmet_days(&stores);
        assert_eq!(days.len(), pool.serve_needs().len(), "seed {seed}");
        assert!(stores.iter().zip(old_shortages).all(|(store, old)| store.compute_shortage() <= old), "seed {seed}");
        if !has_lots {
            assert!(transfers.len() < stores.len(), "seed {seed}: {transfers:?}");
            assert_eq!(days, old_days[sent_quantity as usize..], "seed {seed}");
        }
        assert_eq!(follow_plan(&mut stores), [], "seed {seed}");
    }
}

#[test]
fn each_unit_that_is_sent_to_a_requesting_depot_reduces_its_needs_or_its_requests() {
    for seed in 0..4000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut stores = Vec::from_iter((0..4).map(|_| Store::generate(&mut rng, false)));
        for _ in 0..rng.random_range(1..3) {
            let asked_depot = Some(rng.random_range(0..4)).filter(|&depot: &NodeIndex| depot > 0);
            stores[0].requests.insert(asked_depot, rng.random_range(1..12));
        }
        let old_store = stores[0].clone();
        follow_plan(&mut stores);
        let received_quantity = (stores[0].stock.len() - old_store.stock.len()) as u64;
        let sum_requests = |store: &Store| store.requests.values().sum::<u64>();
        let filled_quantity = sum_requests(&old_store) - sum_requests(&stores[0]);
        assert!(received_quantity <= filled_quantity.max(old_store.serve_needs().len() as u64), "seed {seed}");
        for (depot, store) in (0..).zip(&stores).skip(1).filter(|(_, store)| store.stock.len() > store.needs.len()) {
            let is_asked = [None, Some(depot)].iter().any(|key| stores[0].requests.get(key) > Some(&0));
            assert!(!is_asked && stores[0].serve_needs().is_empty(), "seed {seed}: {store:?} could send more");
        }
        let transfers = follow_plan(&mut stores);
        assert!(transfers.iter().all(|transfer| transfer.sender == 0), "seed {seed}: {transfers:?}");
    }
}
