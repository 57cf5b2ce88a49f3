//! Opens a stocktake.

use axum::extract::State;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{AtHeight, Stocktake, StocktakeRow};
use slotledger_ledger::Ledger;

use super::extract::SharedState;
use super::problem::{Problem, query_snapshot};
use super::reading::{ReadParameters, ReadReply, Readable};

/// Get this depot's stocktake sheet
///
/// It records nothing. Goods may keep moving during the count, provided that each count has the sheet's `after_sequence`.
#[utoipa::path(get, path = "/v1/stocktake", params(ReadParameters), responses(
    (status = 200, description = "The cut-off, the goods to count and the open waybills", body = AtHeight<Stocktake>),
))]
pub(super) async fn get_stocktake(
    State(shared): SharedState,
    readable: Readable,
) -> Result<ReadReply<Stocktake>, Problem> {
    query_snapshot(&shared, |view, reader| {
        let (snapshot, depot) = (readable.read_shared_state(&shared, view)?, shared.config.index);
        let mut replica = shared.replica.lock();
        let (series, after_sequence) = (replica.start_series(view, reader)?, replica.get_after_sequence(view, reader)?);
        let date = match view.get_stale_reason() {
            Some(_) => snapshot.date,
            None => replica.calendar.get_today(&view.ledger, shared.read_clock()).map_err(Problem::from)?,
        };
        let waybills = series.ledger().iter_waybills(Some(depot));
        Ok(snapshot.create_reply(Stocktake {
            date,
            after_sequence,
            rows: list_rows(series.ledger(), depot),
            waybills: waybills.filter(|waybill| waybill.is_open && waybill.receiver == depot).collect(),
        }))
    })
    .await
}

fn list_rows(ledger: &Ledger, depot: NodeIndex) -> Vec<StocktakeRow> {
    let (mut rows, lots) = (Vec::new(), ledger.get_lots(Some(depot)));
    for (index, item) in (0..).zip(&ledger.catalog().items) {
        let create_row = |lot, expires_on, book_quantity| StocktakeRow {
            item: item.code.clone(),
            lot,
            expires_on,
            book_quantity,
            unit: item.unit.clone(),
        };
        if item.is_lot_tracked {
            let lots = lots.iter().filter(|lot| lot.item == item.code);
            rows.extend(lots.map(|lot| create_row(Some(lot.lot.clone()), Some(lot.expires_on), lot.quantity)));
        } else {
            rows.push(create_row(None, None, ledger.get_stock(depot, index)));
        }
    }
    rows
}
