//! The migration of databases that the tests derive from a current one. `release.rs` opens those of the releases.

use std::collections::BTreeSet;

use rusqlite::Connection;
use serde_json::json;
use slotledger_core_api::{Installation, Write};
use slotledger_replica::{Submission, SubmissionState, WriteBatch};

use super::checkpoints::replay_state;
use super::fixture::{Depot, assert_error_contains, create_issue};
use super::restore::{create_pending_submission, store_pending_submission};
use super::storage::{execute_sql, open_storage};
use crate::storage::{Reader, SubmissionFilter};

pub const VERSION_4_SCHEMAS: [&str; 3] = [
    include_str!("../storage/migrations/version_1.sql"),
    include_str!("../storage/migrations/version_2.sql"),
    include_str!("../storage/migrations/version_4.sql"),
];

fn convert_to_version_1(depot: &Depot) {
    convert_to_version(depot, 1, &VERSION_4_SCHEMAS[..1]);
}

/// Drops all that `schemas` lack.
pub fn convert_to_version(depot: &Depot, version: u32, schemas: &[&str]) {
    execute_sql(depot, "DELETE FROM variables WHERE name != 'is_last_sender'");
    let list_names = |connection: Connection| -> BTreeSet<(String, String)> {
        let mut statement = connection.prepare("SELECT type, name FROM sqlite_schema WHERE sql NOT NULL").unwrap();
        statement.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
    };
    let old_database = Connection::open_in_memory().unwrap();
    old_database.execute_batch(&schemas.concat()).unwrap();
    let names = list_names(Connection::open(depot.config.data_dir.join("ledger.db")).unwrap());
    for (kind, name) in names.difference(&list_names(old_database)) {
        execute_sql(depot, &format!("DROP {kind} {name}"));
    }
    execute_sql(depot, &format!("PRAGMA user_version = {version}"));
    std::fs::write(depot.config.data_dir.join("ledger.db-count"), []).unwrap();
}

/// Returns the height and the sequence number of each entry without id, newest first.
fn list_unmatched_entries(depot: &Depot) -> Vec<Option<(u64, u64)>> {
    let filter = SubmissionFilter { is_without_id: true, ..SubmissionFilter::for_card(&depot.ledger, Some(17.into())) };
    let entries = Reader::open(&depot.config.data_dir).unwrap().search_submissions(&filter).unwrap();
    let get_position = |state| match state {
        SubmissionState::Committed(position, _) => Some((position.height, position.sequence)),
        _ => None,
    };
    entries.into_iter().map(|unmatched_entry| get_position(unmatched_entry.state)).collect()
}

/// Returns a depot with four equal entries, of which only the first has an id, and a reversal of the second.
fn create_depot_with_equal_unmatched_entries() -> Depot {
    let mut depot = Depot::new();
    let entry = depot.encode_entry(create_issue(1));
    store_pending_submission(&depot, 1, "known", &entry);
    depot.append_block(vec![(0, vec![entry.clone()]), (1, vec![entry.clone(), entry.clone()])]);
    depot.append_block(vec![(1, vec![entry.clone()])]);
    depot.append_block(vec![(1, vec![entry, depot.encode_entry(json!({"kind": "reverse", "target_sequence": 1}))])]);
    depot.restore_blocks().unwrap();
    depot
}

#[test]
fn migration_lists_each_of_equal_entries_without_id() {
    let depot = create_depot_with_equal_unmatched_entries();
    let expected_unmatched_entries = list_unmatched_entries(&depot);
    assert_eq!(expected_unmatched_entries, [(3, 4), (3, 3), (2, 2), (1, 1)].map(Some));
    convert_to_version_1(&depot);
    open_storage(&depot).unwrap();
    assert_eq!(list_unmatched_entries(&depot), expected_unmatched_entries);
    assert_eq!(Reader::open(&depot.config.data_dir).unwrap().get_reversal(1).unwrap().unwrap().sequence, 4);
}

#[test]
fn migration_expands_the_entries_that_version_4_merged_and_keeps_its_later_ones() {
    let (depot, other_depot) = (create_depot_with_equal_unmatched_entries(), Depot::new());
    let expected_unmatched_entries = list_unmatched_entries(&depot);
    let pending = create_pending_submission(1, "", &depot.encode_entry(create_issue(1)));
    let submissions = vec![Submission { id: None, state: SubmissionState::Unknown, ..pending }];
    open_storage(&other_depot)
        .unwrap()
        .writer
        .write_batch(&WriteBatch { submissions, ..WriteBatch::default() })
        .unwrap();
    convert_to_version(&depot, 4, &VERSION_4_SCHEMAS);
    let other_path = other_depot.config.data_dir.join("ledger.db");
    let statements = "DELETE FROM orphan_entries WHERE ticket <= 2; DELETE FROM effects WHERE sequence IN (1, 2);
                      INSERT INTO orphan_entries SELECT ticket, data FROM other.submissions";
    execute_sql(&depot, &format!("ATTACH '{}' AS other; {statements}", other_path.display()));
    open_storage(&depot).unwrap();
    assert_eq!(list_unmatched_entries(&depot), expected_unmatched_entries);
}

#[test]
fn migration_counts_sequence_numbers_back_to_a_gap() {
    let source = create_depot_with_equal_unmatched_entries();
    let mut depot = Depot::new();
    (depot.blocks, depot.ledger) = (source.blocks.clone(), source.ledger.clone());
    let (state, mut batch) = (replay_state(&depot, 1), WriteBatch::default());
    let mut storage = open_storage(&depot).unwrap();
    storage.checkpoints.write_state(&state).unwrap();
    let (committee_changes, unknown_tickets) = (Vec::new(), Vec::new());
    let installation = Installation {
        state,
        first_height: 1,
        committee_changes,
        has_all_changes: false,
        has_own_entries: true,
        is_last_sender: false,
        unknown_tickets,
    };
    batch.push_write(1, Write::Install(installation.into()));
    storage.writer.write_batch(&batch).unwrap();
    drop(storage);
    convert_to_version_1(&depot);
    let source_path = source.config.data_dir.join("ledger.db");
    let statements = "INSERT INTO blocks SELECT * FROM source.blocks WHERE height > 1;
                      INSERT INTO orphans SELECT * FROM source.orphans";
    execute_sql(&depot, &format!("ATTACH '{}' AS source; {statements}", source_path.display()));
    open_storage(&depot).unwrap();
    let positions = list_unmatched_entries(&depot);
    assert!(positions.ends_with(&[(3, 3), (2, 2)].map(Some)), "{positions:?}");
}

#[test]
fn database_that_this_release_cannot_replay_is_not_migrated() {
    let (depot, mut other_depot) = (create_depot_with_equal_unmatched_entries(), Depot::new());
    (0..3).for_each(|_| other_depot.append_block(Vec::new()));
    other_depot.restore_blocks().unwrap();
    convert_to_version_1(&depot);
    std::fs::remove_file(depot.config.data_dir.join("state.snapshot")).unwrap();
    let other_path = other_depot.config.data_dir.join("ledger.db");
    let statement = "REPLACE INTO blocks SELECT * FROM other.blocks WHERE height = 3";
    execute_sql(&depot, &format!("ATTACH '{}' AS other; {statement}", other_path.display()));
    assert_error_contains(open_storage(&depot), "another hash for the stored block 3");
    let connection = Connection::open(depot.config.data_dir.join("ledger.db")).unwrap();
    assert_eq!(connection.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(1));
}
