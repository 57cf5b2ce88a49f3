//! The table `daily_issues`, which has a row of item quantities for each date and depot.

use std::collections::BTreeMap;

use rusqlite::Connection;
use slotledger_core_api::Commit;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, ItemIndex};

use super::copies::compare_keys;
use super::error::StorageFault;
use super::rows::{decode_value, encode_value};

/// A date in the low 16 bits, and above them the number of date corrections before it was recorded. The later corrections
/// apply when it is read, since officers may undo one.
pub(super) type DateKey = u64;

/// Quantities in base units. A missing one is 0.
pub(crate) type Quantities = BTreeMap<(NodeIndex, ItemIndex), i64>;

/// Returns the key under which `commit` records `date`.
pub(super) fn create_date_key(commit: &Commit, date: Date) -> DateKey {
    DateKey::from(commit.date_epoch) << u16::BITS | DateKey::from(date.to_epoch_days())
}

/// Adds `changes` to the row of `date` and `depot`, which it creates if necessary.
pub(super) fn add_quantities(
    connection: &Connection,
    date: DateKey,
    depot: NodeIndex,
    changes: impl IntoIterator<Item = (ItemIndex, i64)>,
) -> Result<(), StorageFault> {
    compare_keys(connection, "SELECT 1 FROM {daily_issues} WHERE date = ?1 AND depot = ?2", (date, depot))?;
    let mut select = connection.prepare_cached("SELECT data FROM daily_issues WHERE date = ?1 AND depot = ?2")?;
    let data: Option<Vec<u8>> = select.query_map((date, depot), |row| row.get(0))?.next().transpose()?;
    let mut quantities = data.map(|data| decode_row(date, depot, &data)).transpose()?.unwrap_or_default();
    for (item, change) in changes {
        let quantity = quantities.entry(item).or_default();
        *quantity = quantity.saturating_add(change);
    }
    let row = (date, depot, encode_value(&get_row_key(date, depot), &quantities));
    connection.prepare_cached("REPLACE INTO daily_issues VALUES (?1, ?2, ?3)")?.execute(row)?;
    Ok(())
}

/// Adds the rows of `date` to `totals`.
pub(super) fn sum_quantities(
    connection: &Connection,
    date: DateKey,
    totals: &mut Quantities,
) -> Result<(), StorageFault> {
    compare_keys(connection, "SELECT depot FROM {daily_issues} WHERE date = ?1 ORDER BY depot", [date])?;
    let mut statement = connection.prepare_cached("SELECT depot, data FROM daily_issues WHERE date = ?1")?;
    for row in statement.query_map([date], |row| row.try_into())? {
        let (depot, data): (NodeIndex, Vec<u8>) = row?;
        for (item, quantity) in decode_row(date, depot, &data)? {
            let total = totals.entry((depot, item)).or_default();
            *total = total.saturating_add(quantity);
        }
    }
    Ok(())
}

/// Returns the lowest key from `min_date` on.
pub(super) fn select_first_date(connection: &Connection, min_date: DateKey) -> Result<Option<DateKey>, StorageFault> {
    compare_keys(connection, "SELECT date FROM {daily_issues} WHERE date >= ?1 ORDER BY date LIMIT 1", [min_date])?;
    let mut statement = connection.prepare_cached("SELECT min(date) FROM daily_issues WHERE date >= ?1")?;
    Ok(statement.query_row([min_date], |row| row.get(0))?)
}

/// Returns the keys in ascending order.
pub(super) fn select_dates(connection: &Connection) -> Result<Vec<DateKey>, StorageFault> {
    let mut keys = Vec::new();
    while let Some(key) = select_first_date(connection, keys.last().map_or(0, |last_key| last_key + 1))? {
        keys.push(key);
    }
    Ok(keys)
}

fn decode_row(date: DateKey, depot: NodeIndex, data: &[u8]) -> Result<BTreeMap<ItemIndex, i64>, StorageFault> {
    decode_value("daily_issues", &get_row_key(date, depot), data)
}

fn get_row_key(date: DateKey, depot: NodeIndex) -> Vec<u8> {
    // A key without corrections has the two bytes of format version 4.
    let date_length = if date > u16::MAX.into() { size_of::<DateKey>() } else { size_of::<u16>() };
    [&date.to_le_bytes()[..date_length], &depot.to_le_bytes()].concat()
}
