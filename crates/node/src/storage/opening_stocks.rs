//! The usable stock of each depot at the start of each recent date. It shows the dates on which a depot could issue nothing.

use rusqlite::Connection;
use slotledger_core_api::Commit;
use slotledger_ledger::{Movement, MovementKind, UsableParcel};

use super::daily_quantities::{DailyTable, DateKey, create_date_key};
use super::error::StorageFault;

pub(super) const OPENING_STOCKS: DailyTable = DailyTable("opening_stocks");
/// One block adds at most this many of the dates that it skips, which exceeds those that the overview averages.
const MAX_ADDED_DATE_COUNT: u16 = 32;
/// The table keeps this many dates, so that two mistaken jumps of the date leave the true ones in it.
const KEPT_DATE_COUNT: u16 = 3 * MAX_ADDED_DATE_COUNT;

/// Adds the dates that `commit` has started.
pub(super) fn add_dates(connection: &Connection, commit: &Commit) -> Result<(), StorageFault> {
    let Some(closing_stock) = &commit.closing_stock else { return Ok(()) };
    let date_count = commit.date.count_days_since(closing_stock.date).min(MAX_ADDED_DATE_COUNT);
    let first_key = create_date_key(commit, commit.date.subtract_days(date_count - 1));
    // After a set-back, rule version 1 repeats dates under the same keys.
    connection.execute("DELETE FROM opening_stocks WHERE date >= ?1", [first_key])?;
    for date in (0..date_count).map(|age_days| commit.date.subtract_days(age_days)) {
        let key = create_date_key(commit, date);
        // This row marks the date as recorded, even if no depot has stock.
        OPENING_STOCKS.add_quantities(connection, key, 0, [])?;
        for parcels in closing_stock.parcels.chunk_by(|left, right| left.depot == right.depot) {
            let quantities = parcels.iter().filter(|it| it.is_usable_on(date)).map(|it| (it.item, it.quantity as i64));
            let UsableParcel { depot, .. } = parcels[0];
            OPENING_STOCKS.add_quantities(connection, key, depot, quantities)?;
        }
    }
    let statement = "DELETE FROM opening_stocks
        WHERE date <= (SELECT DISTINCT date FROM opening_stocks ORDER BY date DESC LIMIT 1 OFFSET ?1)";
    connection.execute(statement, [KEPT_DATE_COUNT])?;
    Ok(())
}

/// Applies the `movements` of one entry, which happened on `date`, to the dates that have started since.
pub(super) fn add_late_movements(
    connection: &Connection,
    date: DateKey,
    movements: &[Movement],
) -> Result<(), StorageFault> {
    let changes = movements.iter().filter(|it| it.kind != MovementKind::TransitLoss).map(|it| (it.item, it.quantity));
    let keys = OPENING_STOCKS.select_dates(connection, date + 1)?;
    keys.into_iter()
        .try_for_each(|key| OPENING_STOCKS.add_quantities(connection, key, movements[0].depot, changes.clone()))
}
