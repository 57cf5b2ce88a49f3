//! Sets each depot's entitlements and other use against its stock and transit. `docs/resupply.md` defines the figures.

mod horizon;
mod projection;
mod suggestions;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use slotledger_crypto::NodeIndex;
use slotledger_http_api::{ItemSupply, ItemTotal, SuggestedTransfer};
use slotledger_ledger::{Date, Entitlements, Item, ItemIndex, Ledger, LotView};

use self::horizon::Horizon;
use self::projection::{Demand, NEVER, Parcel, Projection};
use self::suggestions::{Holds, Requests};
use crate::storage::IssueTotals;

/// The supply of every item at every depot, at one height. It computes each when it is asked, so a large catalog needs
/// little memory.
pub(crate) struct Planner {
    ledger: Arc<Ledger>,
    issues: IssueTotals,
    entitlements: Entitlements,
    /// By receiver and item.
    arrivals: BTreeMap<(NodeIndex, ItemIndex), Arrivals>,
    /// By requesting depot and item.
    requests: BTreeMap<(NodeIndex, ItemIndex), Requests>,
    /// By item.
    holds: BTreeMap<ItemIndex, Holds>,
    /// By item.
    horizons: Vec<Horizon>,
}

/// The goods in transit to one depot.
#[derive(Default)]
struct Arrivals {
    quantity: u64,
    /// By expiry date.
    usable_quantities: BTreeMap<Date, u64>,
}

/// What one depot, or the valley, has and needs of one item.
#[derive(Default)]
struct Position {
    stock: u64,
    in_transit: u64,
    parcels: Vec<Parcel>,
    demand: Demand,
    daily_issue: f64,
    requested: u64,
    has_entitlements: bool,
    was_held: bool,
}

fn is_usable(lot: &LotView) -> bool {
    !lot.is_expired && !lot.is_recalled && lot.hold_sequence.is_none()
}

fn sum_quantities(quantities: impl Iterator<Item = u64>) -> u64 {
    quantities.fold(0, u64::saturating_add)
}

impl Planner {
    /// Plans for `day_count` days after the ledger's date. It reads every household, so it must not run on the HTTP thread.
    pub fn new(ledger: Arc<Ledger>, issues: IssueTotals, day_count: u16) -> Self {
        let entitlements = ledger.sum_entitlements(ledger.date().add_days(1).subtract_days(issues.day_count));
        let mut holds = BTreeMap::<_, Holds>::new();
        for depot in ledger.committee().members().iter() {
            for (item, lot) in ledger.list_held_lots(depot) {
                holds.entry(item).or_default().entry(lot).or_default().insert(depot);
            }
        }
        let mut arrivals = BTreeMap::<_, Arrivals>::new();
        for transfer in ledger.iter_transfers(None) {
            let item = ledger.catalog().find_item(&transfer.item).expect("a waybill's item is in the catalog");
            let Arrivals { quantity, usable_quantities } = arrivals.entry((transfer.receiver, item)).or_default();
            *quantity += transfer.remaining_quantity;
            let is_held =
                |lot| holds.get(&item).and_then(|it| it.get(lot)).is_some_and(|it| it.contains(transfer.receiver));
            let lots = transfer
                .lots
                .iter()
                .filter(|it| is_usable(it) && !is_held(&it.lot))
                .map(|lot| (lot.expires_on, lot.quantity));
            for (date, quantity) in lots.chain(transfer.lots.is_empty().then_some((NEVER, transfer.remaining_quantity)))
            {
                *usable_quantities.entry(date).or_default() += quantity;
            }
        }
        let mut requests = BTreeMap::<_, Requests>::new();
        for request in ledger.iter_stock_requests(None) {
            for line in request.lines {
                let item = ledger.catalog().find_item(&line.item).expect("a request's item is in the catalog");
                let quantity =
                    requests.entry((request.depot, item)).or_default().entry(request.counterparty).or_default();
                *quantity = quantity.saturating_add(line.remaining_quantity);
            }
        }
        let catalogs = ledger.predict_catalogs(day_count);
        let items = 0..ledger.catalog().items.len() as ItemIndex;
        let horizons = items.map(|item| Horizon::new(&ledger, &catalogs, item)).collect();
        Self { ledger, issues, entitlements, arrivals, requests, holds, horizons }
    }

    /// Iterates over `depot`'s supply of each item of the catalog.
    pub fn iter_supplies(&self, depot: NodeIndex) -> impl Iterator<Item = ItemSupply> {
        let items = (0..).zip(&self.ledger.catalog().items);
        items.map(move |(index, item)| {
            self.get_position(depot, index).project(item, &self.horizons[usize::from(index)]).0
        })
    }

    /// Iterates over the items, each with its supply if all depots pooled their stock, and the transfers that would.
    pub fn iter_item_plans(&self) -> impl Iterator<Item = (ItemTotal, Vec<SuggestedTransfer>)> {
        (0..).zip(&self.ledger.catalog().items).map(|(index, item)| {
            let (horizon, mut depots) = (&self.horizons[usize::from(index)], Vec::new());
            let demand = self.get_ration_demand(None, index);
            let unassigned_need = demand.uncollected.saturating_add(demand.sum_next_entitlements());
            let has_entitlements = self.entitlements.get_entitlement(None, index).limit > 0;
            let mut valley = Position { demand, has_entitlements, ..Position::default() };
            for depot in 0..self.ledger.committee().node_count() as NodeIndex {
                let mut position = self.get_position(depot, index);
                let is_active = self.ledger.committee().members().contains(depot);
                // No transfer can take the goods of an inactive depot.
                position.parcels.retain(|_| is_active);
                valley.add_position(&position);
                if is_active {
                    let requests = self.requests.get(&(depot, index)).cloned().unwrap_or_default();
                    depots.push((depot, position.project(item, horizon).1, requests));
                }
            }
            let (supply, item_name) = (valley.project(item, horizon).0, item.get_name().into());
            let holds = self.holds.get(&index).cloned().unwrap_or_default();
            let transfers = suggestions::suggest_transfers(&item.code, horizon.date, depots, &holds);
            (ItemTotal { supply, item_name, unassigned_need }, transfers)
        })
    }

    /// Returns the demand of `depot`'s households, or without one of those that belong to no depot.
    fn get_ration_demand(&self, depot: Option<NodeIndex>, item: ItemIndex) -> Demand {
        let next_entitlements = self.horizons[usize::from(item)].list_entitlements(&self.entitlements, depot);
        Demand {
            uncollected: self.entitlements.get_entitlement(depot, item).uncollected,
            next_entitlements: next_entitlements.into_iter().collect(),
            daily_other_use: 0.0,
        }
    }

    fn get_position(&self, depot: NodeIndex, item: ItemIndex) -> Position {
        let (stock, lots) = (self.ledger.get_stock(depot, item), self.ledger.get_item_lots(depot, item));
        let stocked_goods = match lots.is_empty() {
            true => vec![(NEVER, None, stock)],
            false => lots.into_iter().filter(is_usable).map(|it| (it.expires_on, Some(it.lot), it.quantity)).collect(),
        };
        let mut parcels = Vec::from_iter((stocked_goods.into_iter()).map(|(expires_on, lot, quantity)| Parcel {
            expires_on,
            is_in_transit: false,
            lot,
            quantity,
        }));
        let arrivals = self.arrivals.get(&(depot, item));
        for (&expires_on, &quantity) in arrivals.iter().flat_map(|arrivals| &arrivals.usable_quantities) {
            parcels.push(Parcel { expires_on, is_in_transit: true, lot: None, quantity });
        }
        let entitlement = self.entitlements.get_entitlement(Some(depot), item);
        let is_active = self.ledger.committee().members().contains(depot);
        let daily_issue = self.issues.compute_daily_issue(depot, item);
        let daily_other_use = match self.ledger.catalog().items[usize::from(item)].household_limit {
            _ if !is_active => 0.0,
            Some(_) => self.issues.compute_daily_supply(depot, item, entitlement.collected),
            None => daily_issue,
        };
        Position {
            stock,
            in_transit: arrivals.map_or(0, |arrivals| arrivals.quantity),
            parcels,
            demand: Demand { daily_other_use, ..self.get_ration_demand(Some(depot), item) },
            daily_issue,
            requested: self.requests.get(&(depot, item)).map_or(0, |it| sum_quantities(it.values().copied())),
            has_entitlements: entitlement.limit > 0,
            was_held: is_active && self.ledger.has_held_item(depot, item),
        }
    }
}

impl Position {
    /// A request may be filled from within the valley, so the sum has none.
    fn add_position(&mut self, other: &Self) {
        self.stock += other.stock;
        self.in_transit = self.in_transit.saturating_add(other.in_transit);
        self.parcels.extend(other.parcels.iter().map(|parcel| Parcel { lot: None, ..*parcel }));
        self.demand.add_demand(&other.demand);
        self.has_entitlements |= other.has_entitlements;
        self.daily_issue += other.daily_issue;
        self.was_held |= other.was_held;
    }

    fn project(self, item: &Item, horizon: &Horizon) -> (ItemSupply, Projection) {
        let Self { stock, in_transit, parcels, demand, daily_issue, requested, has_entitlements, was_held } = self;
        let [usable_stock, usable_in_transit] = [false, true].map(|is_in_transit| {
            sum_quantities(parcels.iter().filter(|it| it.is_in_transit == is_in_transit).map(|it| it.quantity))
        });
        let projection = Projection::compute(parcels, &demand, horizon.date, horizon.day_count);
        // A depot that requests goods states that it lacks them, whatever its issues suggest.
        let is_request_larger = requested > projection.sum_unmet_needs();
        // An empty depot issues nothing, so after a long shortage it has no measured use.
        let is_empty = was_held && usable_stock == 0 && usable_in_transit == 0 && !has_entitlements;
        let first_unmet_date = projection.unmet_needs.first().map(|&(date, _)| date);
        let supply = ItemSupply {
            item: item.code.clone(),
            stock,
            usable_stock,
            in_transit,
            usable_in_transit,
            daily_issue,
            uncollected: demand.uncollected,
            next_entitlements: demand.sum_next_entitlements(),
            other_use: demand.sum_other_use(horizon.day_count),
            requested,
            shortage: projection.sum_unmet_needs().max(requested),
            surplus: if requested > 0 { 0 } else { projection.sum_spare_stock() },
            runs_short_on: if is_empty || is_request_larger { Some(horizon.date) } else { first_unmet_date },
        };
        (supply, projection)
    }
}
