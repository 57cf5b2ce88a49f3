//! The coordinator's overview of all depots.

use axum::extract::State;
use serde::Deserialize;
use slotledger_http_api::{AtHeight, DepotCover, DepotHealth, ItemCover, ItemTotal, OldWaybill, Overview};
use slotledger_ledger::{Item, Ledger, LotView, TransferView};
use utoipa::IntoParams;

use super::extract::{QueryParameters, SharedState};
use super::problem::{Problem, query_snapshot};
use super::reading::{ReadParameters, ReadReply, Readable, Reading};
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
    _: Readable,
) -> Result<ReadReply<Overview>, Problem> {
    let (reading, issues) = query_snapshot(&shared, |view, reader| {
        Ok((Reading::from(view), reader.get_issue_totals(view.ledger.date(), AVERAGED_DAY_COUNT)?))
    })
    .await?;
    let (ledger, date) = (&reading.ledger, reading.ledger.date());
    let mut depot_healths = collect_status(&shared, 0).depots;
    let (mut depots, mut expiring_lots) = (Vec::new(), Vec::new());
    for health in &depot_healths {
        let lots = ledger.get_lots(Some(health.depot));
        depots.push(compute_depot_cover(ledger, health, &lots, &issues));
        let last_date = date.add_days(parameters.expiring_within_days);
        expiring_lots.extend(lots.into_iter().filter(|lot| lot.expires_on <= last_date));
    }
    expiring_lots.sort_by_key(|lot| lot.expires_on);
    let mut transfers = ledger.get_transfers(None);
    let items = ledger.catalog().items.iter().enumerate();
    let totals = items.map(|(item_index, item)| compute_item_total(item, item_index, &depots, &transfers)).collect();
    let get_age_days = |transfer: &TransferView| date.to_epoch_days().saturating_sub(transfer.sent_on.to_epoch_days());
    transfers.retain(|transfer| get_age_days(transfer) >= parameters.waybill_age_days);
    transfers.sort_by_key(|transfer| transfer.sent_on);
    depot_healths.retain(|health| health.condition.is_down());
    Ok(reading.create_reply(Overview {
        date,
        observed_days: issues.day_count,
        totals,
        depots,
        expiring_lot_count: expiring_lots.len(),
        expiring_lots: expiring_lots.into_iter().take(MAX_ROW_COUNT).collect(),
        old_waybill_count: transfers.len(),
        old_waybills: (transfers.into_iter().take(MAX_ROW_COUNT))
            .map(|transfer| OldWaybill { age_days: get_age_days(&transfer), transfer })
            .collect(),
        depots_down: depot_healths,
    }))
}

fn compute_depot_cover(ledger: &Ledger, health: &DepotHealth, lots: &[LotView], issues: &IssueTotals) -> DepotCover {
    let depot = health.depot;
    let items = (0..).zip(&ledger.catalog().items).map(|(item_index, item)| {
        let stock = ledger.get_stock(depot, item_index);
        let blocked_lots = lots.iter().filter(|lot| (lot.is_expired || lot.is_recalled) && lot.item == item.code);
        let issued_quantity = issues.quantities.get(&(depot, item_index)).map_or(0, |quantity| 0.max(*quantity));
        let daily_issue = issued_quantity as f64 / f64::from(issues.day_count.max(1));
        create_cover(item, stock, stock - blocked_lots.map(|lot| lot.quantity).sum::<u64>(), daily_issue)
    });
    DepotCover { depot, name: health.name.clone(), membership: health.membership, items: items.collect() }
}

fn compute_item_total(item: &Item, item_index: usize, depots: &[DepotCover], transfers: &[TransferView]) -> ItemTotal {
    let covers = depots.iter().map(|depot| &depot.items[item_index]);
    let (stock, usable_stock, daily_issue) = covers.fold((0, 0, 0.0), |sums, cover| {
        (sums.0 + cover.stock, sums.1 + cover.usable_stock, sums.2 + cover.daily_issue)
    });
    let transfers = transfers.iter().filter(|transfer| transfer.item == item.code);
    ItemTotal {
        cover: create_cover(item, stock, usable_stock, daily_issue),
        item_name: item.get_name().into(),
        in_transit: transfers.map(|transfer| transfer.remaining_quantity).sum(),
    }
}

fn create_cover(item: &Item, stock: u64, usable_stock: u64, daily_issue: f64) -> ItemCover {
    let days_of_cover = (daily_issue > 0.0).then(|| usable_stock as f64 / daily_issue);
    ItemCover { item: item.code.clone(), stock, usable_stock, daily_issue, days_of_cover }
}
