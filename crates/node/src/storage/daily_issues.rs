//! What each depot issued on each date, from which the overview computes days of cover.

use std::collections::BTreeMap;

use rusqlite::{Connection, OptionalExtension};
use slotledger_core_api::Commit;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, ItemIndex, Movement, MovementKind};

use super::error::StorageFault;
use super::rows::{decode_value, encode_value};

const TABLE: &str = "daily_issues";

/// Net quantities in base units. One is negative if the date's reversals exceed its issues.
type ItemQuantities = BTreeMap<ItemIndex, i64>;

/// The issues of consecutive dates.
#[derive(Default)]
pub(crate) struct IssueTotals {
    /// The number of dates for which this node has the issues.
    pub day_count: u16,
    /// The net quantity in base units.
    pub quantities: BTreeMap<(NodeIndex, ItemIndex), i64>,
}

pub(super) fn add_issues(connection: &Connection, commit: &Commit) -> Result<(), StorageFault> {
    let is_issue = |movement: &&Movement| matches!(movement.kind, MovementKind::Issue | MovementKind::LateIssue);
    let (date, movements) = (commit.date.to_epoch_days(), Vec::from_iter(commit.movements.iter().filter(is_issue)));
    for movements in movements.chunk_by(|left, right| left.depot == right.depot) {
        let depot = movements[0].depot;
        let key = get_row_key(date, depot);
        let mut select = connection.prepare_cached("SELECT data FROM daily_issues WHERE date = ?1 AND depot = ?2")?;
        let data: Option<Vec<u8>> = select.query_row((date, depot), |row| row.get(0)).optional()?;
        let mut quantities = data.map_or(Ok(ItemQuantities::new()), |data| decode_value(TABLE, &key, &data))?;
        for movement in movements {
            let quantity = quantities.entry(movement.item).or_default();
            *quantity = quantity.saturating_sub(movement.quantity);
        }
        let row = (date, depot, encode_value(&key, &quantities));
        connection.prepare_cached("REPLACE INTO daily_issues VALUES (?1, ?2, ?3)")?.execute(row)?;
    }
    Ok(())
}

/// Forgets all issues. After a gap in the history, an average that included the skipped dates would be too low.
pub(super) fn delete_issues(connection: &Connection) -> Result<(), StorageFault> {
    Ok(connection.execute_batch("DELETE FROM daily_issues")?)
}

/// Sums the issues of the `max_day_count` dates that end with `last_date`, or of those since the first issue.
pub(super) fn select_issue_totals(
    connection: &Connection,
    last_date: Date,
    max_day_count: u16,
) -> Result<IssueTotals, StorageFault> {
    let last_date = last_date.to_epoch_days();
    let first_date: Option<u16> = connection.query_row("SELECT min(date) FROM daily_issues", [], |row| row.get(0))?;
    let Some(elapsed_day_count) = first_date.and_then(|first_date| last_date.checked_sub(first_date)) else {
        return Ok(IssueTotals::default());
    };
    let mut totals = IssueTotals { day_count: elapsed_day_count.min(max_day_count - 1) + 1, ..Default::default() };
    let mut statement = connection.prepare_cached("SELECT * FROM daily_issues WHERE date BETWEEN ?1 AND ?2")?;
    let mut rows = statement.query((last_date - (totals.day_count - 1), last_date))?;
    while let Some(row) = rows.next()? {
        let (date, depot, data): (u16, NodeIndex, Vec<u8>) = row.try_into()?;
        for (item, quantity) in decode_value::<ItemQuantities>(TABLE, &get_row_key(date, depot), &data)? {
            let total = totals.quantities.entry((depot, item)).or_default();
            *total = total.saturating_add(quantity);
        }
    }
    Ok(totals)
}

fn get_row_key(date: u16, depot: NodeIndex) -> Vec<u8> {
    [date.to_le_bytes(), depot.to_le_bytes()].concat()
}
