//! Sets each depot's entitlements and other use against its stock and transit. `docs/resupply.md` defines the figures.

mod projection;
mod suggestions;

use std::collections::BTreeMap;
use std::sync::Arc;

use slotledger_crypto::NodeIndex;
use slotledger_http_api::{ItemSupply, ItemTotal, SuggestedTransfer};
use slotledger_ledger::{Date, Entitlements, Item, ItemIndex, Ledger, LotView};

use self::projection::{Demand, Horizon, NEVER, Parcel, Projection};
use crate::storage::IssueTotals;

/// The supply of every item at every depot, at one height. It computes each when it is asked, so a large catalog needs
/// little memory.
pub(crate) struct Planner {
    ledger: Arc<Ledger>,
    issues: IssueTotals,
    entitlements: Entitlements,
    /// By receiver and item.
    arrivals: BTreeMap<(NodeIndex, ItemIndex), Arrivals>,
    /// By depot and item, the quantity of its requests that no waybill has filled.
    requests: BTreeMap<(NodeIndex, ItemIndex), u64>,
    day_count: u16,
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
        let mut arrivals = BTreeMap::<_, Arrivals>::new();
        for transfer in ledger.iter_transfers(None) {
            let item = ledger.catalog().find_item(&transfer.item).expect("a waybill's item is in the catalog");
            let Arrivals { quantity, usable_quantities } = arrivals.entry((transfer.receiver, item)).or_default();
            *quantity += transfer.remaining_quantity;
            let lots = transfer.lots.iter().filter(|lot| is_usable(lot)).map(|lot| (lot.expires_on, lot.quantity));
            for (date, quantity) in lots.chain(transfer.lots.is_empty().then_some((NEVER, transfer.remaining_quantity)))
            {
                *usable_quantities.entry(date).or_default() += quantity;
            }
        }
        let mut requests = BTreeMap::<_, u64>::new();
        for request in ledger.iter_stock_requests(None) {
            for line in request.lines {
                let item = ledger.catalog().find_item(&line.item).expect("a request's item is in the catalog");
                let quantity = requests.entry((request.depot, item)).or_default();
                *quantity = quantity.saturating_add(line.remaining_quantity);
            }
        }
        Self { ledger, issues, entitlements, arrivals, requests, day_count }
    }

    /// Iterates over `depot`'s supply of each item of the catalog.
    pub fn iter_supplies(&self, depot: NodeIndex) -> impl Iterator<Item = ItemSupply> {
        let items = (0..).zip(&self.ledger.catalog().items);
        items.map(move |(index, item)| self.get_position(depot, index).project(item, &self.get_horizon(item)).0)
    }

    /// Iterates over the items, each with its supply if all depots pooled their stock, and the transfers that would.
    pub fn iter_item_plans(&self) -> impl Iterator<Item = (ItemTotal, Vec<SuggestedTransfer>)> {
        (0..).zip(&self.ledger.catalog().items).map(|(index, item)| {
            let (horizon, mut projections) = (self.get_horizon(item), Vec::new());
            let unassigned = self.entitlements.get_entitlement(None, index);
            let demand =
                Demand { uncollected: unassigned.uncollected, period_limit: unassigned.limit, daily_other_use: 0.0 };
            let mut valley = Position { demand, ..Position::default() };
            for depot in 0..self.ledger.committee().node_count() as NodeIndex {
                let position = self.get_position(depot, index);
                valley.add_position(&position);
                if self.ledger.committee().members().contains(depot) {
                    projections.push((depot, position.project(item, &horizon).1));
                }
            }
            let total = ItemTotal {
                supply: valley.project(item, &horizon).0,
                item_name: item.get_name().into(),
                unassigned_need: unassigned.uncollected.saturating_add(demand.sum_next_entitlements(&horizon)),
            };
            (total, suggestions::suggest_transfers(&item.code, projections))
        })
    }

    fn get_horizon(&self, item: &Item) -> Horizon {
        let (date, day_count) = (self.ledger.date(), self.day_count);
        let find_next_start =
            |date: &Date| item.get_period(self.ledger.start_date(), *date).map(|it| it.end).filter(|end| end > date);
        let starts = std::iter::successors(find_next_start(&date), find_next_start);
        Horizon { date, day_count, period_starts: starts.take_while(|&it| it <= date.add_days(day_count)).collect() }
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
        let daily_other_use = match is_active {
            true => self.issues.compute_daily_issue(depot, item, entitlement.collected),
            false => 0.0,
        };
        Position {
            stock,
            in_transit: arrivals.map_or(0, |arrivals| arrivals.quantity),
            parcels,
            demand: Demand { uncollected: entitlement.uncollected, period_limit: entitlement.limit, daily_other_use },
            daily_issue: self.issues.compute_daily_issue(depot, item, 0),
            requested: self.requests.get(&(depot, item)).copied().unwrap_or(0),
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
        self.demand.uncollected = self.demand.uncollected.saturating_add(other.demand.uncollected);
        self.demand.period_limit = self.demand.period_limit.saturating_add(other.demand.period_limit);
        self.demand.daily_other_use += other.demand.daily_other_use;
        self.daily_issue += other.daily_issue;
        self.was_held |= other.was_held;
    }

    fn project(self, item: &Item, horizon: &Horizon) -> (ItemSupply, Projection) {
        let Self { stock, in_transit, parcels, demand, daily_issue, requested, was_held } = self;
        let [usable_stock, usable_in_transit] = [false, true].map(|is_in_transit| {
            sum_quantities(parcels.iter().filter(|it| it.is_in_transit == is_in_transit).map(|it| it.quantity))
        });
        let projection = Projection::compute(parcels, &demand, horizon).apply_request(requested, horizon.date);
        // An empty depot issues nothing, so after a long shortage it has no measured use.
        let is_empty = was_held && usable_stock == 0 && usable_in_transit == 0 && demand.period_limit == 0;
        let first_unmet_date = projection.unmet_needs.first().map(|&(date, _)| date);
        let supply = ItemSupply {
            item: item.code.clone(),
            stock,
            usable_stock,
            in_transit,
            usable_in_transit,
            daily_issue,
            uncollected: demand.uncollected,
            next_entitlements: demand.sum_next_entitlements(horizon),
            other_use: demand.sum_other_use(horizon.day_count),
            requested,
            shortage: sum_quantities(projection.unmet_needs.iter().map(|&(_, quantity)| quantity)),
            surplus: sum_quantities(projection.spare_parcels.iter().map(|parcel| parcel.quantity)),
            runs_short_on: if is_empty { Some(horizon.date) } else { first_unmet_date },
        };
        (supply, projection)
    }
}
