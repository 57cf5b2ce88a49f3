//! Finds damage that hides a row. A checksum cannot, so each key is also in a second b-tree.

use rusqlite::{Connection, Params, Statement, ffi};

use super::error::StorageFault;

/// The tables that stay small enough to compare with their indexes at each start.
const SMALL_TABLES: [&str; 6] = ["voting_state", "variables", "gaps", "committees", "daily_issues", "issue_dates"];
/// The name that a query has in braces, its table, and the two b-trees that it stands for. `None` is the table's own.
const SOURCES: [(&str, &str, [Option<&str>; 2]); 17] = [
    ("submissions", "submissions", [None, Some("submissions_copy")]),
    ("ids", "submissions", [Some("sqlite_autoindex_submissions_1"), Some("submission_ids_copy")]),
    ("pending", "submissions", [Some("pending_submissions"), Some("pending_submissions_copy")]),
    ("search_keys", "search_keys", [Some("sqlite_autoindex_search_keys_1"), Some("search_keys_copy")]),
    ("effects", "effects", [None, Some("effects_copy")]),
    ("reversals", "reversals", [None, Some("reversals_copy")]),
    ("reversal_heights", "reversals", [Some("reversals_by_height"), Some("reversal_heights_copy")]),
    ("orphans", "orphans", [Some("sqlite_autoindex_orphans_1"), Some("orphans_copy")]),
    ("orphan_heights", "orphans", [Some("orphans_by_height"), Some("orphan_heights_copy")]),
    ("orphan_entries", "orphan_entries", [None, Some("orphan_entries_copy")]),
    ("orphan_sequences", "orphan_sequences", [None, Some("orphan_sequences_copy")]),
    ("orphan_keys", "orphan_keys", [Some("sqlite_autoindex_orphan_keys_1"), Some("orphan_keys_copy")]),
    ("variables", "variables", [Some("sqlite_autoindex_variables_1"), Some("variables_copy")]),
    ("gaps", "gaps", [None, Some("gaps_copy")]),
    ("committees", "committees", [None, Some("committees_copy")]),
    ("daily_issues", "daily_issues", [Some("sqlite_autoindex_daily_issues_1"), Some("daily_issues_copy")]),
    ("issue_dates", "issue_dates", [Some("sqlite_autoindex_issue_dates_1"), Some("issue_dates_copy")]),
];
/// The first format version in which the small tables have their second b-trees.
const SMALL_COPIES_VERSION: u32 = 5;

pub(super) fn check_small_tables(connection: &Connection) -> Result<(), StorageFault> {
    SMALL_TABLES.iter().try_for_each(|table| check_table(connection, table))
}

/// Compares `table` with its indexes, and checks the structure of their pages.
pub(super) fn check_table(connection: &Connection, table: &str) -> Result<(), StorageFault> {
    let finding: String = connection.query_row(&format!("PRAGMA integrity_check({table})"), [], |row| row.get(0))?;
    if finding == "ok" {
        return Ok(());
    }
    // The pragma reports a failed read as a finding, and the conversion tells the two apart.
    let cause = format!("the table {table} is damaged: {finding}");
    Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(cause)).into())
}

/// Fails unless both b-trees of a small table yield the same numbers for `query`, which selects the keys of the rows that
/// the caller reads. It also accepts a database that is not migrated yet.
pub(super) fn compare_keys(
    connection: &Connection,
    query: &str,
    parameters: impl Params + Copy,
) -> Result<(), StorageFault> {
    let version: u32 = connection.prepare_cached("PRAGMA user_version")?.query_row([], |row| row.get(0))?;
    if version < SMALL_COPIES_VERSION { Ok(()) } else { select_twice(connection, query, parameters).map(drop) }
}

/// Runs `query` on each of the two b-trees of its [`SOURCES`], and returns the numbers that both runs yield.
pub(super) fn select_twice(
    connection: &Connection,
    query: &str,
    parameters: impl Params + Copy,
) -> Result<Vec<u64>, StorageFault> {
    run_twice(connection, query, |statement| {
        Ok(statement.query_map(parameters, |row| row.get(0))?.collect::<Result<_, _>>()?)
    })
}

/// Like [`select_twice`], for any result that `read_rows` derives from the statement.
pub(super) fn run_twice<T: PartialEq>(
    connection: &Connection,
    query: &str,
    read_rows: impl Fn(&mut Statement) -> Result<T, StorageFault>,
) -> Result<T, StorageFault> {
    let _snapshot = connection.is_autocommit().then(|| connection.unchecked_transaction()).transpose()?;
    let sources = Vec::from_iter(SOURCES.iter().filter(|(name, ..)| query.contains(&format!("{{{name}}}"))));
    let [first, second] = [0, 1].map(|run_index| {
        let query = sources.iter().fold(query.to_owned(), |query, (name, table, indexes)| {
            let clause = indexes[run_index].map_or("NOT INDEXED".into(), |index| format!("INDEXED BY {index}"));
            query.replace(&format!("{{{name}}}"), &format!("{table} {clause}"))
        });
        read_rows(&mut *connection.prepare_cached(&query)?)
    });
    let (first, second) = (first?, second?);
    (first == second).then_some(first).ok_or_else(|| {
        let names = Vec::from_iter(sources.iter().map(|(name, ..)| *name));
        StorageFault::Corrupt(format!("the index of {} differs from its copy", names.join(" or ")))
    })
}
