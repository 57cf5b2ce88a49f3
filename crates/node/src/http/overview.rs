//! The coordinator's overview of all depots.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{AtHeight, DepotCover, DepotHealth, ExpiringLot, ItemCover, ItemTotal, OldWaybill, Overview};
use slotledger_ledger::{Date, Item, Ledger, LotView};
use utoipa::IntoParams;

use super::extract::{QueryParameters, SharedState};
use super::problem::{Problem, query_snapshot};
use super::reading::{ReadParameters, Readable};
use super::row_stream::{own_rows, stream_rows};
use crate::status::collect_status;
use crate::storage::IssueTotals;

/// The average covers one whole monthly distribution.
const AVERAGED_DAY_COUNT: u16 = 30;
const MAX_ROW_COUNT: usize = 500;

#[derive(Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(super) struct OverviewParameters {
    /// Lists the lots that expire within this many days: 90 by default.
    expiring_within_days: u16,
    /// Lists the waybills that have been open for at least this many days: 7 by default.
    waybill_age_days: u16,
}

impl Default for OverviewParameters {
    fn default() -> Self {
        Self { expiring_within_days: 90, waybill_age_days: 7 }
    }
}

/// Get days of cover, expiring lots, old waybills and the depots that are down
#[utoipa::path(get, path = "/v1/overview", params(OverviewParameters, ReadParameters), responses(
    (status = 200, description = "The overview of all depots", body = AtHeight<Overview>),
))]
pub(super) async fn get_overview(
    State(shared): SharedState,
    QueryParameters(parameters): QueryParameters<OverviewParameters>,
    readable: Readable,
) -> Result<Response, Problem> {
    let (reading, issues) = query_snapshot(&shared, |view, reader| {
        Ok((readable.read_shared_state(&shared, view)?, reader.get_issue_totals(&view.ledger, AVERAGED_DAY_COUNT)?))
    })
    .await?;
    let (ledger, date) = (&reading.ledger, reading.ledger.date());
    let depot_healths = collect_status(&shared, 0).depots;
    let last_date = date.add_days(parameters.expiring_within_days);
    let lots = iter_all_lots(ledger).filter(|row| row.lot.expires_on <= last_date);
    let (expiring_lots, expiring_lot_count) = select_earliest_rows(lots, |row| row.lot.expires_on);
    let arrivals = sum_arrivals(ledger);
    let waybills = ledger.iter_transfers(None).map(|transfer| OldWaybill {
        age_days: date.to_epoch_days().saturating_sub(transfer.sent_on.to_epoch_days()),
        transfer,
    });
    let waybills = waybills.filter(|waybill| waybill.age_days >= parameters.waybill_age_days);
    let (old_waybills, old_waybill_count) = select_earliest_rows(waybills, |waybill| waybill.transfer.sent_on);
    let head = reading.create_reply(Overview {
        date,
        observed_days: issues.day_count,
        totals: compute_item_totals(ledger, &depot_healths, &issues, &arrivals),
        depots: Vec::new(),
        expiring_lots,
        expiring_lot_count,
        old_waybills,
        old_waybill_count,
        depots_down: depot_healths.iter().filter(|health| health.condition.is_down()).cloned().collect(),
    });
    let depots = own_rows!(depot_healths.iter().map(|health| {
        DepotCover {
            depot: health.depot,
            name: health.name.clone(),
            membership: health.membership,
            items: iter_supplies(&reading.ledger, health.depot, &issues, &arrivals)
                .map(|(item, supply)| supply.to_cover(item))
                .collect(),
        }
    }));
    stream_rows(head, "depots", depots).await
}

/// Returns the first [`MAX_ROW_COUNT`] of `rows` by date, and the number of all rows.
fn select_earliest_rows<Row>(rows: impl Iterator<Item = Row>, get_date: impl Fn(&Row) -> Date) -> (Vec<Row>, usize) {
    let (mut earliest_rows, mut row_count) = (BTreeMap::new(), 0);
    for row in rows {
        earliest_rows.insert((get_date(&row), row_count), row);
        row_count += 1;
        if row_count > MAX_ROW_COUNT {
            earliest_rows.pop_last();
        }
    }
    (earliest_rows.into_values().collect(), row_count)
}

/// Iterates over the lots in stock and in transit.
fn iter_all_lots(ledger: &Ledger) -> impl Iterator<Item = ExpiringLot> {
    let transit_lots = ledger.iter_transfers(None).flat_map(|transfer| {
        let (sender, waybill) = (Some(transfer.sender), Some(transfer.waybill));
        transfer.lots.into_iter().map(move |lot| ExpiringLot { lot, sender, waybill })
    });
    ledger.iter_lots(None).map(|lot| ExpiringLot { lot, sender: None, waybill: None }).chain(transit_lots)
}

/// The whole and the usable quantity in transit, by receiver and item code.
type Arrivals = BTreeMap<(NodeIndex, String), (u64, u64)>;

fn sum_arrivals(ledger: &Ledger) -> Arrivals {
    let mut arrivals = Arrivals::new();
    for transfer in ledger.iter_transfers(None) {
        let blocked_quantity: u64 = transfer.lots.iter().filter(|lot| is_blocked(lot)).map(|lot| lot.quantity).sum();
        let (quantity, usable_quantity) = arrivals.entry((transfer.receiver, transfer.item)).or_default();
        *quantity += transfer.remaining_quantity;
        *usable_quantity += transfer.remaining_quantity - blocked_quantity;
    }
    arrivals
}

fn is_blocked(lot: &LotView) -> bool {
    lot.is_expired || lot.is_recalled
}

/// The figures of one item that add up over depots.
#[derive(Clone, Copy, Default)]
struct Supply {
    stock: u64,
    usable_stock: u64,
    in_transit: u64,
    usable_in_transit: u64,
    daily_issue: f64,
    was_held: bool,
}

impl AddAssign for Supply {
    fn add_assign(&mut self, other: Self) {
        self.stock += other.stock;
        self.usable_stock += other.usable_stock;
        self.in_transit += other.in_transit;
        self.usable_in_transit += other.usable_in_transit;
        self.daily_issue += other.daily_issue;
        self.was_held |= other.was_held;
    }
}

impl Supply {
    fn to_cover(self, item: &Item) -> ItemCover {
        let Self { stock, usable_stock, in_transit, usable_in_transit, daily_issue, was_held } = self;
        // An empty depot issues nothing, so its `daily_issue` is 0 after a long shortage.
        let count_days = |quantity: u64| match quantity {
            0 if was_held => Some(0.0),
            _ => (daily_issue > 0.0).then(|| quantity as f64 / daily_issue),
        };
        ItemCover {
            item: item.code.clone(),
            stock,
            usable_stock,
            in_transit,
            usable_in_transit,
            daily_issue,
            days_of_cover: count_days(usable_stock),
            days_of_cover_after_arrival: count_days(usable_stock + usable_in_transit),
        }
    }
}

/// Iterates over the catalog's items with `depot`'s supply of each.
fn iter_supplies<'a>(
    ledger: &'a Ledger,
    depot: NodeIndex,
    issues: &'a IssueTotals,
    arrivals: &'a Arrivals,
) -> impl Iterator<Item = (&'a Item, Supply)> {
    let mut blocked_quantities = BTreeMap::<String, u64>::new();
    for lot in ledger.iter_lots(Some(depot)).filter(is_blocked) {
        *blocked_quantities.entry(lot.item).or_default() += lot.quantity;
    }
    (0..).zip(&ledger.catalog().items).map(move |(item_index, item)| {
        let stock = ledger.get_stock(depot, item_index);
        let (in_transit, usable_in_transit) = arrivals.get(&(depot, item.code.clone())).copied().unwrap_or_default();
        let supply = Supply {
            stock,
            usable_stock: stock - blocked_quantities.get(&item.code).unwrap_or(&0),
            in_transit,
            usable_in_transit,
            daily_issue: issues.compute_daily_issue(depot, item_index),
            was_held: ledger.has_held_item(depot, item_index),
        };
        (item, supply)
    })
}

fn compute_item_totals(
    ledger: &Ledger,
    depot_healths: &[DepotHealth],
    issues: &IssueTotals,
    arrivals: &Arrivals,
) -> Vec<ItemTotal> {
    let items = &ledger.catalog().items;
    let mut sums = vec![Supply::default(); items.len()];
    for health in depot_healths {
        for (sum, (_, supply)) in sums.iter_mut().zip(iter_supplies(ledger, health.depot, issues, arrivals)) {
            *sum += supply;
        }
    }
    let create_total =
        |(item, sum): (&Item, Supply)| ItemTotal { cover: sum.to_cover(item), item_name: item.get_name().into() };
    items.iter().zip(sums).map(create_total).collect()
}
