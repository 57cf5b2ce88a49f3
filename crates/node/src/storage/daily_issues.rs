//! What each depot issued on each date, from which the overview computes days of cover.

use std::collections::BTreeMap;

use rusqlite::{Connection, Row};
use slotledger_core_api::Commit;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Date, Entry, ItemIndex, Movement, MovementKind};

use super::error::StorageFault;
use super::gaps::select_gaps;
use super::rows::{decode_value, encode_value, select_variable, store_variable};

const TABLE: &str = "daily_issues";
/// The variable with the first date whose issues are all in the table. Without it, the table has every issue.
const FIRST_WHOLE_DATE: &str = "first_whole_issue_date";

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

/// Books each issue of `commit` under the date of its handover, and each reversal under the date of its issue.
pub(super) fn add_issues(connection: &Connection, commit: &Commit) -> Result<(), StorageFault> {
    let block_date = commit.date.to_epoch_days();
    follow_date(connection, block_date)?;
    let is_issue = |movement: &&Movement| matches!(movement.kind, MovementKind::Issue | MovementKind::LateIssue);
    let movements = Vec::from_iter(commit.movements.iter().filter(is_issue));
    let entries = Vec::from_iter(commit.block.block.iter_entries().map(|(_, entry)| entry));
    let mut changes = BTreeMap::<_, Vec<_>>::new();
    let mut last_issue = None;
    for movements in movements.chunk_by(|left, right| left.entry_index == right.entry_index) {
        let Movement { depot, entry_index, .. } = *movements[0];
        let date = match entries[entry_index].decode() {
            Entry::Reverse { sequence, .. } => match select_issue_date(connection, depot, sequence)? {
                Some(date) => date,
                // The issue is older than the table's content.
                None => continue,
            },
            entry => {
                let date = match entry {
                    Entry::LateIssue { issued_on, .. } => issued_on.to_epoch_days().min(block_date),
                    _ => block_date,
                };
                let sequence = commit.sequences[entry_index];
                if last_issue.replace((depot, date)) != Some((depot, date))
                    && select_issue_date(connection, depot, sequence)? != Some(date)
                {
                    store_issue_date(connection, depot, sequence, date)?;
                }
                date
            }
        };
        changes
            .entry((date, depot))
            .or_default()
            .extend(movements.iter().map(|movement| (movement.item, -movement.quantity)));
    }
    changes.into_iter().try_for_each(|((date, depot), changes)| add_quantities(connection, date, depot, changes))
}

/// Forgets all issues. After a gap in the history, an average that included the skipped dates would be too low.
pub(super) fn delete_issues(connection: &Connection) -> Result<(), StorageFault> {
    connection.execute_batch("DELETE FROM daily_issues; DELETE FROM issue_dates")?;
    store_variable(connection, FIRST_WHOLE_DATE, &u16::MAX)
}

/// Fixes the first observed date, which a later late issue must not lower. Format `version` 1 stored no issues, and the
/// later ones did not store their dates.
pub(super) fn migrate_to_version_5(connection: &Connection, version: u32, height: u64) -> Result<(), StorageFault> {
    let mut statement = connection.prepare("SELECT depot, max(date) FROM daily_issues GROUP BY depot")?;
    for row in statement.query_map([], |row| row.try_into())? {
        let (depot, last_date) = row?;
        store_issue_date(connection, depot, 0, last_date)?;
    }
    let is_complete = (version > 1 || height == 0) && select_gaps(connection)?.is_empty();
    let first_whole_date = match select_first_date(connection)? {
        date if is_complete => date,
        date => Some(date.map_or(u16::MAX, |date| date.saturating_add(1))),
    };
    first_whole_date.map_or(Ok(()), |date| store_variable(connection, FIRST_WHOLE_DATE, &date))
}

/// Moves everything after the ledger's `date` to it. Officers have then corrected a date that was ahead.
fn follow_date(connection: &Connection, date: u16) -> Result<(), StorageFault> {
    let next_date = date.saturating_add(1);
    if select_variable(connection, FIRST_WHOLE_DATE)? > Some(next_date) {
        store_variable(connection, FIRST_WHOLE_DATE, &next_date)?;
    }
    let mut statement = connection.prepare_cached("SELECT * FROM daily_issues WHERE date > ?1")?;
    let rows = statement.query_and_then([date], decode_row)?.collect::<Result<Vec<_>, _>>()?;
    if rows.is_empty() {
        return Ok(());
    }
    connection.execute("DELETE FROM daily_issues WHERE date > ?1", [date])?;
    rows.into_iter().try_for_each(|(depot, quantities)| add_quantities(connection, date, depot, quantities))?;
    let mut statement = connection.prepare("SELECT * FROM issue_dates")?;
    let later_rows = statement
        .query_and_then([], decode_issue_date)?
        .filter(|row| !matches!(row, Ok((.., issue_date)) if *issue_date <= date));
    let later_rows = later_rows.collect::<Result<Vec<_>, _>>()?;
    later_rows.into_iter().try_for_each(|(depot, sequence, _)| store_issue_date(connection, depot, sequence, date))
}

fn add_quantities(
    connection: &Connection,
    date: u16,
    depot: NodeIndex,
    changes: impl IntoIterator<Item = (ItemIndex, i64)>,
) -> Result<(), StorageFault> {
    let mut select = connection.prepare_cached("SELECT * FROM daily_issues WHERE date = ?1 AND depot = ?2")?;
    let (_, mut quantities) = select.query_and_then((date, depot), decode_row)?.next().transpose()?.unwrap_or_default();
    for (item, change) in changes {
        let quantity = quantities.entry(item).or_default();
        *quantity = quantity.saturating_add(change);
    }
    let row = (date, depot, encode_value(&get_row_key(date, depot), &quantities));
    connection.prepare_cached("REPLACE INTO daily_issues VALUES (?1, ?2, ?3)")?.execute(row)?;
    Ok(())
}

fn select_issue_date(connection: &Connection, depot: NodeIndex, sequence: u64) -> Result<Option<u16>, StorageFault> {
    let query = "SELECT * FROM issue_dates WHERE depot = ?1 AND sequence <= ?2 ORDER BY sequence DESC LIMIT 1";
    let row =
        connection.prepare_cached(query)?.query_and_then((depot, sequence), decode_issue_date)?.next().transpose()?;
    Ok(row.map(|(.., date)| date))
}

fn store_issue_date(connection: &Connection, depot: NodeIndex, sequence: u64, date: u16) -> Result<(), StorageFault> {
    let row = (depot, sequence, encode_value(&get_issue_date_key(depot, sequence), &date));
    connection.prepare_cached("REPLACE INTO issue_dates VALUES (?1, ?2, ?3)")?.execute(row)?;
    Ok(())
}

fn select_first_date(connection: &Connection) -> Result<Option<u16>, StorageFault> {
    Ok(connection.query_row("SELECT min(date) FROM daily_issues", [], |row| row.get(0))?)
}

/// Sums the issues of the `max_day_count` dates that end with `last_date`, or of as many as the table has completely.
pub(super) fn select_issue_totals(
    connection: &Connection,
    last_date: Date,
    max_day_count: u16,
) -> Result<IssueTotals, StorageFault> {
    let last_date = last_date.to_epoch_days();
    let first_date = select_variable(connection, FIRST_WHOLE_DATE)?.or(select_first_date(connection)?);
    let Some(elapsed_day_count) = first_date.and_then(|first_date| last_date.checked_sub(first_date)) else {
        return Ok(IssueTotals::default());
    };
    let mut totals = IssueTotals { day_count: elapsed_day_count.min(max_day_count - 1) + 1, ..Default::default() };
    let mut statement = connection.prepare_cached("SELECT * FROM daily_issues WHERE date BETWEEN ?1 AND ?2")?;
    let mut rows = statement.query((last_date - (totals.day_count - 1), last_date))?;
    while let Some(row) = rows.next()? {
        let (depot, quantities) = decode_row(row)?;
        for (item, quantity) in quantities {
            let total = totals.quantities.entry((depot, item)).or_default();
            *total = total.saturating_add(quantity);
        }
    }
    Ok(totals)
}

fn decode_row(row: &Row) -> Result<(NodeIndex, ItemQuantities), StorageFault> {
    let (date, depot, data): (u16, NodeIndex, Vec<u8>) = row.try_into()?;
    Ok((depot, decode_value(TABLE, &get_row_key(date, depot), &data)?))
}

fn decode_issue_date(row: &Row) -> Result<(NodeIndex, u64, u16), StorageFault> {
    let (depot, sequence, data): (NodeIndex, u64, Vec<u8>) = row.try_into()?;
    Ok((depot, sequence, decode_value("issue_dates", &get_issue_date_key(depot, sequence), &data)?))
}

fn get_issue_date_key(depot: NodeIndex, sequence: u64) -> Vec<u8> {
    [&depot.to_le_bytes()[..], &sequence.to_le_bytes()].concat()
}

fn get_row_key(date: u16, depot: NodeIndex) -> Vec<u8> {
    [date.to_le_bytes(), depot.to_le_bytes()].concat()
}
