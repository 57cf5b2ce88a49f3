//! The coordinator's overview of all depots.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use slotledger_http_api::{AtHeight, DepotSupply, ExpiringLot, OldWaybill, Overview};
use slotledger_ledger::{Date, Ledger};
use utoipa::IntoParams;

use super::extract::{QueryParameters, SharedState};
use super::problem::{Problem, query_snapshot};
use super::reading::{ReadParameters, Readable};
use super::row_stream::{own_rows, stream_rows};
use crate::resupply::Planner;
use crate::status::collect_status;

/// The average covers one whole monthly distribution.
const AVERAGED_DAY_COUNT: u16 = 30;
const MAX_HORIZON_DAYS: u16 = 180;
const MAX_ROW_COUNT: usize = 500;

#[derive(Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(super) struct OverviewParameters {
    /// Plans for the needs of this many days: 30 by default.
    #[param(minimum = 1, maximum = 180)]
    horizon_days: u16,
    /// Lists the lots that expire within this many days: 90 by default.
    expiring_within_days: u16,
    /// Lists the waybills that have been open for at least this many days: 7 by default.
    waybill_age_days: u16,
}

impl Default for OverviewParameters {
    fn default() -> Self {
        Self { horizon_days: 30, expiring_within_days: 90, waybill_age_days: 7 }
    }
}

/// Get shortages, suggested transfers, expiring lots, old waybills and the depots that are down
#[utoipa::path(get, path = "/v1/overview", params(OverviewParameters, ReadParameters), responses(
    (status = 200, description = "The overview of all depots", body = AtHeight<Overview>),
    (status = 422, description = "`horizon_days` is out of range"),
))]
pub(super) async fn get_overview(
    State(shared): SharedState,
    QueryParameters(parameters): QueryParameters<OverviewParameters>,
    readable: Readable,
) -> Result<Response, Problem> {
    let horizon_days = parameters.horizon_days;
    if !(1..=MAX_HORIZON_DAYS).contains(&horizon_days) {
        return Err(Problem::unprocessable(format!("horizon_days must be from 1 to {MAX_HORIZON_DAYS}")));
    }
    let permit = Arc::clone(&shared.planning_permit).acquire_owned().await.expect("the semaphore stays open");
    let (reading, issues) = query_snapshot(&shared, |view, reader| {
        Ok((readable.read_shared_state(&shared, view)?, reader.get_issue_totals(&view.ledger, AVERAGED_DAY_COUNT)?))
    })
    .await?;
    let (planned_ledger, observed_days) = (Arc::clone(&reading.ledger), issues.day_count);
    let plan = tokio::task::spawn_blocking(move || {
        let (_permit, planner, mut totals) = (permit, Planner::new(planned_ledger, issues, horizon_days), Vec::new());
        let transfers = planner.iter_item_plans().flat_map(|(total, transfers)| {
            totals.push(total);
            transfers
        });
        let transfers = select_earliest_rows(transfers, |transfer| transfer.needed_on);
        (planner, totals, transfers)
    });
    let (planner, totals, (suggested_transfers, suggested_transfer_count)) =
        plan.await.expect("planning does not panic");
    let (ledger, date) = (&reading.ledger, reading.ledger.date());
    let depot_healths = collect_status(&shared, 0).depots;
    let last_date = date.add_days(parameters.expiring_within_days);
    let lots = iter_all_lots(ledger).filter(|row| row.lot.expires_on <= last_date);
    let (expiring_lots, expiring_lot_count) = select_earliest_rows(lots, |row| row.lot.expires_on);
    let waybills = ledger.iter_transfers(None).map(|transfer| OldWaybill {
        age_days: date.to_epoch_days().saturating_sub(transfer.sent_on.to_epoch_days()),
        transfer,
    });
    let waybills = waybills.filter(|waybill| waybill.age_days >= parameters.waybill_age_days);
    let (old_waybills, old_waybill_count) = select_earliest_rows(waybills, |waybill| waybill.transfer.sent_on);
    let head = reading.create_reply(Overview {
        date,
        observed_days,
        horizon_days,
        totals,
        suggested_transfers,
        suggested_transfer_count,
        depots: Vec::new(),
        expiring_lots,
        expiring_lot_count,
        old_waybills,
        old_waybill_count,
        depots_down: depot_healths.iter().filter(|health| health.condition.is_down()).cloned().collect(),
    });
    let depots = own_rows!(depot_healths.iter().map(|health| {
        let items = planner.iter_supplies(health.depot).collect();
        DepotSupply { depot: health.depot, name: health.name.clone(), membership: health.membership, items }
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
