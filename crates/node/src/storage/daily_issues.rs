//! What each depot issued on each date, from which the overview computes the rates of use.

use std::collections::BTreeMap;

use rusqlite::{Connection, Row};
use slotledger_core_api::Commit;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Beneficiary, Date, Entry, ItemIndex, Ledger, Movement, MovementKind, Reverse};

use super::copies::compare_keys;
use super::daily_quantities::{
    DateKey, Quantities, add_quantities, create_date_key, select_dates, select_first_date, sum_quantities,
};
use super::error::StorageFault;
use super::gaps::select_gaps;
use super::rows::{decode_value, encode_value, select_variable, store_variable};

/// The variable with the first date whose issues are all in the table. Without it, the table has every issue.
const FIRST_WHOLE_DATE: &str = "first_whole_issue_date";
/// The variable with the date of the first block that had an issue. A late issue does not show that an earlier one was observed.
const FIRST_ISSUE_DATE: &str = "first_issue_date";
/// The value of [`FIRST_WHOLE_DATE`] until the next block.
const NO_DATE: DateKey = u16::MAX as DateKey;
/// The variable with the number of date corrections at the migration. The rows of that time have 0 in their keys.
const FIRST_EPOCH: &str = "first_issue_epoch";

/// The position of a [`Category`] in an item's key in `daily_issues`, above every [`ItemIndex`] of a catalog.
const ITEM_CATEGORY_SHIFT: u32 = 14;
/// Its position in a value of `issue_dates`, above every [`DateKey`].
const DATE_CATEGORY_SHIFT: u32 = 62;

/// Who received an issue.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Category {
    /// The issue was stored before format version 7.
    Unknown = 0,
    Household = 1,
    Recipient = 2,
}

impl Category {
    const ALL: [Self; 3] = [Self::Unknown, Self::Household, Self::Recipient];

    fn get_item_key(self, item: ItemIndex) -> ItemIndex {
        (self as ItemIndex) << ITEM_CATEGORY_SHIFT | item
    }
}

/// The issues of consecutive dates.
#[derive(Default)]
pub(crate) struct IssueTotals {
    /// The number of dates for which this node has the issues.
    pub day_count: u16,
    /// The net quantity in base units, by [`Category::get_item_key`]. It is negative if the reversals exceed the issues.
    pub quantities: Quantities,
}

impl IssueTotals {
    /// Returns `depot`'s mean daily issue of `item`.
    pub fn compute_daily_issue(&self, depot: NodeIndex, item: ItemIndex) -> f64 {
        self.compute_daily_mean(self.list_quantities(depot, item).into_iter().fold(0, i64::saturating_add))
    }

    /// Returns `depot`'s mean daily issue of `item` to recipients. `collected`, which the ledger has for the households on
    /// the same dates, explains the issues of [`Category::Unknown`].
    pub fn compute_daily_supply(&self, depot: NodeIndex, item: ItemIndex, collected: u64) -> f64 {
        let [unknown, household, recipient] = self.list_quantities(depot, item);
        let unknown_rations = collected.saturating_sub(household.max(0) as u64);
        self.compute_daily_mean(recipient.saturating_add(unknown.saturating_sub_unsigned(unknown_rations).max(0)))
    }

    fn list_quantities(&self, depot: NodeIndex, item: ItemIndex) -> [i64; 3] {
        Category::ALL.map(|category| self.quantities.get(&(depot, category.get_item_key(item))).copied().unwrap_or(0))
    }

    /// Every observed date counts, because the ledger cannot tell a date without demand from one without usable stock.
    fn compute_daily_mean(&self, quantity: i64) -> f64 {
        quantity.max(0) as f64 / f64::from(self.day_count.max(1))
    }
}

/// Books each issue of `commit` under the date of its handover, and each reversal under the date of its issue.
pub(super) fn add_issues(connection: &Connection, commit: &Commit) -> Result<(), StorageFault> {
    let block_date = create_date_key(commit, commit.date);
    follow_date(connection, block_date)?;
    let is_issue = |movement: &Movement| matches!(movement.kind, MovementKind::Issue | MovementKind::LateIssue);
    if commit.movements.iter().any(is_issue) && select_variable::<DateKey>(connection, FIRST_ISSUE_DATE)?.is_none() {
        store_variable(connection, FIRST_ISSUE_DATE, &block_date)?;
    }
    let entries = Vec::from_iter(commit.block.block.iter_entries().map(|(_, entry)| entry));
    let mut changes = BTreeMap::<_, Vec<_>>::new();
    let mut last_issue = None;
    for movements in commit.movements.chunk_by(|left, right| left.entry_index == right.entry_index) {
        let Movement { depot, entry_index, .. } = movements[0];
        let has_issue = movements.iter().any(is_issue);
        let (date, category) = match entries[entry_index].decode().resolve_target(movements) {
            Entry::Reverse(Reverse { sequence, .. }) if has_issue => {
                match select_issue_date(connection, depot, sequence)? {
                    Some(key) => key,
                    // The issue is older than the table's content.
                    None => continue,
                }
            }
            entry => {
                let category = match entry.get_beneficiary() {
                    Some(Beneficiary::Household(_)) => Category::Household,
                    _ => Category::Recipient,
                };
                let stated_date = entries[entry_index].get_occurred_on();
                let date = stated_date.map_or(block_date, |date| create_date_key(commit, date).min(block_date));
                let sequence = commit.sequences[entry_index];
                if has_issue
                    && last_issue.replace((depot, date, category)) != Some((depot, date, category))
                    && select_issue_date(connection, depot, sequence)? != Some((date, category))
                {
                    store_issue_date(connection, depot, sequence, date | (category as DateKey) << DATE_CATEGORY_SHIFT)?;
                }
                (date, category)
            }
        };
        if has_issue {
            let issues =
                movements.iter().filter(|it| is_issue(it)).map(|it| (category.get_item_key(it.item), -it.quantity));
            changes.entry((date, depot)).or_default().extend(issues);
        }
    }
    changes.into_iter().try_for_each(|((date, depot), changes)| add_quantities(connection, date, depot, changes))
}

/// Forgets all issues. After a gap in the history, an average that included the skipped dates would be too low.
pub(super) fn delete_issues(connection: &Connection) -> Result<(), StorageFault> {
    connection.execute_batch("DELETE FROM daily_issues; DELETE FROM issue_dates")?;
    store_variable(connection, FIRST_WHOLE_DATE, &NO_DATE)
}

/// Fixes the first observed date, which a later late issue must not lower. Format `version` 1 stored no issues, and the
/// later ones did not store their dates.
pub(super) fn migrate_to_version_5(connection: &Connection, version: u32, ledger: &Ledger) -> Result<(), StorageFault> {
    if ledger.get_date_epoch() > 0 {
        store_variable(connection, FIRST_EPOCH, &ledger.get_date_epoch())?;
    }
    let mut statement = connection.prepare("SELECT depot, max(date) FROM daily_issues GROUP BY depot")?;
    for row in statement.query_map([], |row| row.try_into())? {
        let (depot, last_date) = row?;
        store_issue_date(connection, depot, 0, last_date)?;
    }
    let is_complete = (version > 1 || ledger.height() == 0) && select_gaps(connection)?.is_empty();
    let first_whole_date = match select_first_date(connection, 0)? {
        date if is_complete => date,
        date => Some(date.map_or(NO_DATE, |date| date + 1)),
    };
    first_whole_date.map_or(Ok(()), |date| store_variable(connection, FIRST_WHOLE_DATE, &date))
}

/// Follows a block of `date`, whose day is the last partial one after a gap.
fn follow_date(connection: &Connection, date: DateKey) -> Result<(), StorageFault> {
    // Rule version 1 keeps no record of a set-back, so the dates before one cannot be corrected.
    if select_first_date(connection, date + 1)?.is_some() {
        delete_issues(connection)?;
    }
    if select_variable(connection, FIRST_WHOLE_DATE)? == Some(NO_DATE) {
        store_variable(connection, FIRST_WHOLE_DATE, &(date + 1))?;
    }
    Ok(())
}

fn select_issue_date(
    connection: &Connection,
    depot: NodeIndex,
    sequence: u64,
) -> Result<Option<(DateKey, Category)>, StorageFault> {
    let key_query =
        "SELECT sequence FROM {issue_dates} WHERE depot = ?1 AND sequence <= ?2 ORDER BY sequence DESC LIMIT 1";
    compare_keys(connection, key_query, (depot, sequence))?;
    let query = "SELECT * FROM issue_dates WHERE depot = ?1 AND sequence <= ?2 ORDER BY sequence DESC LIMIT 1";
    let row =
        connection.prepare_cached(query)?.query_and_then((depot, sequence), decode_issue_date)?.next().transpose()?;
    let split_value = |value: DateKey| {
        let category = Category::ALL.get((value >> DATE_CATEGORY_SHIFT) as usize).copied();
        (value % (1 << DATE_CATEGORY_SHIFT), category.unwrap_or(Category::Unknown))
    };
    Ok(row.map(|(.., value)| split_value(value)))
}

fn store_issue_date(
    connection: &Connection,
    depot: NodeIndex,
    sequence: u64,
    date: DateKey,
) -> Result<(), StorageFault> {
    let row = (depot, sequence, encode_value(&get_issue_date_key(depot, sequence), &date));
    connection.prepare_cached("REPLACE INTO issue_dates VALUES (?1, ?2, ?3)")?.execute(row)?;
    Ok(())
}

/// Sums the issues of the `max_day_count` dates that end with that of `ledger`, or of as many as the table has completely.
pub(super) fn select_issue_totals(
    connection: &Connection,
    ledger: &Ledger,
    max_day_count: u16,
) -> Result<IssueTotals, StorageFault> {
    let first_epoch = select_variable(connection, FIRST_EPOCH)?.unwrap_or(0);
    let correct_date = |key: DateKey| {
        ledger.correct_date(Date::from_epoch_days(key as u16), ((key >> u16::BITS) as u32).max(first_epoch))
    };
    let first_date = match select_variable::<DateKey>(connection, FIRST_WHOLE_DATE)? {
        Some(NO_DATE) => None,
        Some(key) => Some(correct_date(key.saturating_sub(1)).add_days(1)),
        None => select_variable(connection, FIRST_ISSUE_DATE)?.map(correct_date),
    };
    let Some(first_date) = first_date.filter(|&date| date <= ledger.date()) else {
        return Ok(IssueTotals::default());
    };
    let day_count = ledger.date().count_days_since(first_date).min(max_day_count - 1) + 1;
    let mut totals = IssueTotals { day_count, ..Default::default() };
    for key in select_dates(connection)? {
        if ledger.date().count_days_since(correct_date(key)) < day_count {
            sum_quantities(connection, key, &mut totals.quantities)?;
        }
    }
    Ok(totals)
}

fn decode_issue_date(row: &Row) -> Result<(NodeIndex, u64, DateKey), StorageFault> {
    let (depot, sequence, data): (NodeIndex, u64, Vec<u8>) = row.try_into()?;
    Ok((depot, sequence, decode_value("issue_dates", &get_issue_date_key(depot, sequence), &data)?))
}

fn get_issue_date_key(depot: NodeIndex, sequence: u64) -> Vec<u8> {
    [&depot.to_le_bytes()[..], &sequence.to_le_bytes()].concat()
}
