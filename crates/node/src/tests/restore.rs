use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rusqlite::types::Value;
use rusqlite::{Connection, Row};
use serde_json::json;
use slotledger_ledger::{EncodedEntry, Outcome};
use slotledger_replica::{OfflineState, Store, Submission, SubmissionState, WriteBatch};

use super::faulty_disk::FaultyDisk;
use super::fixture::{Depot, assert_error_contains, copy_directory, create_issue};
use super::migration::{VERSION_4_SCHEMAS, convert_to_version};
use super::storage::{create_depot_with_history, damage_rows, execute_sql, open_storage};
use crate::offline_record::OfflineRecord;
use crate::storage::{PAGE_BYTES, Reader};
use crate::{RestoreError, RestoreSummary, restore_with_loss};

/// The tables that no archive can rebuild.
const PRIMARY_TABLES: [&str; 4] = ["identity", "submissions", "variables", "voting_state"];

pub fn create_pending_submission(ticket: u64, id: &str, entry: &EncodedEntry) -> Submission {
    Submission {
        ticket,
        id: Some(id.into()),
        request_hash: None,
        source: None,
        context: Default::default(),
        decision: None,
        entry: entry.clone(),
        submitted_by: "carl".into(),
        submitted_unix_ms: 1_800_000_000_000,
        state: SubmissionState::Pending,
    }
}

pub fn store_pending_submission(depot: &Depot, ticket: u64, id: &str, entry: &EncodedEntry) {
    let batch = WriteBatch { submissions: vec![create_pending_submission(ticket, id, entry)], ..WriteBatch::default() };
    open_storage(depot).unwrap().writer.write_batch(&batch).unwrap();
}

#[test]
fn restore_skips_the_blocks_that_the_node_has() {
    let mut depot = create_depot_with_history();
    assert_eq!(
        depot.restore_blocks().unwrap(),
        RestoreSummary { previous_height: 3, height: 3, filled_block_count: 0 }
    );
    depot.append_block(Vec::new());
    assert_eq!(
        depot.restore_blocks().unwrap(),
        RestoreSummary { previous_height: 3, height: 4, filled_block_count: 0 }
    );
    assert_eq!(open_storage(&depot).unwrap().ledger.block_hash(), depot.ledger.block_hash());
}

#[test]
fn restore_confirms_a_pending_submission_only_before_an_unknown_boot() {
    let mut depot = Depot::new();
    let [known, ambiguous, unsent] = [1, 2, 3].map(|quantity| depot.encode_entry(create_issue(quantity)));
    store_pending_submission(&depot, 1, "known", &known);
    store_pending_submission(&depot, 2, "ambiguous", &ambiguous);
    store_pending_submission(&depot, 3, "unsent", &unsent);
    depot.append_block(vec![(0, vec![unsent.clone()]), (1, vec![known.clone()])]);
    depot.append_block(vec![(1, vec![EncodedEntry::boot(5)])]);
    depot.restore_blocks().unwrap();
    depot.append_block(vec![(1, vec![ambiguous.clone()])]);
    depot.restore_blocks().unwrap();

    let reader = Reader::open(&depot.config.data_dir).unwrap();
    let SubmissionState::Committed(position, outcome) = reader.find_submission("known").unwrap().unwrap().state else {
        panic!("expected a committed submission");
    };
    assert_eq!((position.height, position.index, position.sequence, outcome), (1, 1, 0, Outcome::Applied));
    assert!(matches!(reader.find_submission("ambiguous").unwrap().unwrap().state, SubmissionState::Unknown));
    assert_eq!(Vec::from_iter(reader.get_pending_submissions().unwrap().iter().map(|pending| pending.ticket)), [3]);
    assert_eq!(
        [known, ambiguous, unsent].map(|entry| reader.get_unmatched_height(&entry).unwrap()),
        [None, Some(3), None]
    );
}

#[test]
fn restore_replaces_damaged_blocks_or_fails() {
    let depot = create_depot_with_history();
    damage_rows(&depot, "blocks");
    assert_error_contains(open_storage(&depot), "block 3 fails its checksum");
    let first_blocks = depot.blocks[..1].iter().cloned().map(Ok::<_, std::io::Error>);
    assert_error_contains(crate::restore(&depot.config, first_blocks), "block 2 of the data directory is damaged");
    assert_eq!(depot.restore_blocks().unwrap().filled_block_count, 3);
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    assert_eq!(Vec::from_iter((1..=3).map(|height| reader.get_existing_block(height).unwrap().block)), depot.blocks);
}

/// Returns a depot with votes, the committed submissions `issue` and `reversal`, an unmatched entry and the pending `unsent`.
pub fn create_depot_with_submissions() -> Depot {
    let mut depot = Depot::new();
    let requests = [
        create_issue(1),
        json!({"kind": "reverse", "target_sequence": 0}),
        create_issue(2),
        json!({"kind": "reverse", "target_sequence": 2}),
    ];
    let [issue, reversal, unmatched_entry, unsent] = requests.map(|request| depot.encode_entry(request));
    store_pending_submission(&depot, 1, "issue", &issue);
    store_pending_submission(&depot, 2, "reversal", &reversal);
    depot.append_block(vec![(1, vec![issue, reversal])]);
    depot.append_block(vec![(1, vec![unmatched_entry])]);
    depot.append_sample_blocks();
    depot.restore_blocks().unwrap();
    store_pending_submission(&depot, 3, "unsent", &unsent);
    let mut writer = open_storage(&depot).unwrap().writer;
    writer.write_batch(&WriteBatch { voting_state: Some(b"votes".into()), ..WriteBatch::default() }).unwrap();
    writer.close_database().unwrap();
    depot
}

/// Returns the rows of every table, without the counters of the transactions.
fn dump_tables(depot: &Depot) -> BTreeMap<String, Vec<String>> {
    let connection = Connection::open(depot.config.data_dir.join("ledger.db")).unwrap();
    let select_rows = |query: &str| {
        let mut statement = connection.prepare(query).unwrap();
        let column_count = statement.column_count();
        let read_row = |row: &Row| (0..column_count).map(|index| row.get(index)).collect::<Result<Vec<Value>, _>>();
        Vec::from_iter(statement.query_map([], read_row).unwrap().map(Result::unwrap))
    };
    let dump_table = |row: Vec<Value>| {
        let Value::Text(name) = &row[0] else { panic!("expected a table name, got {row:?}") };
        let rows = select_rows(&format!("SELECT * FROM {name}")).into_iter().map(|row| format!("{row:?}"));
        let is_counter = |row: &String| {
            ["wal_generation", "transaction_count", "running_time"].iter().any(|name| row.contains(name))
        };
        (name.clone(), rows.filter(|row| !is_counter(row)).collect())
    };
    select_rows("SELECT name FROM sqlite_schema WHERE type = 'table'").into_iter().map(dump_table).collect()
}

#[test]
fn restore_rebuilds_every_table_but_the_submissions_and_the_votes() {
    let depot = create_depot_with_submissions();
    let expected_tables = dump_tables(&depot);
    assert_eq!(expected_tables["committees"].len(), 2);
    for table in expected_tables.keys().filter(|table| !PRIMARY_TABLES.contains(&table.as_str())) {
        execute_sql(&depot, &format!("DELETE FROM {table}"));
        depot.restore_blocks().unwrap();
        assert_eq!(dump_tables(&depot), expected_tables, "{table}");
    }
}

#[test]
fn restore_after_any_flipped_bit_gives_the_intact_database_or_names_the_loss() {
    let depot = create_depot_with_submissions();
    let (expected_tables, path) = (dump_tables(&depot), depot.config.data_dir.join("ledger.db"));
    let (intact_directory, intact_bytes) = (depot.directory.path().join("intact"), fs::read(&path).unwrap());
    copy_directory(&depot.config.data_dir, &intact_directory);
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    let used_offsets = Vec::from_iter((0..intact_bytes.len()).filter(|&offset| intact_bytes[offset] != 0));
    let (mut repair_count, mut loss_count) = (0, 0);
    for &offset in used_offsets.choose_multiple(generator, 300) {
        fs::remove_dir_all(&depot.config.data_dir).unwrap();
        copy_directory(&intact_directory, &depot.config.data_dir);
        let mut bytes = intact_bytes.clone();
        bytes[offset] ^= 1 << generator.random_range(0..8);
        fs::write(&path, &bytes).unwrap();
        // This disk's syncs take no time.
        match FaultyDisk::new(&depot.config.data_dir).run_with_disk(None, || depot.restore_blocks()) {
            Ok(_) => {
                // Damage may clear `is_last_sender`, which is safe.
                for (table, rows) in dump_tables(&depot).into_iter().filter(|(table, _)| table != "variables") {
                    assert_eq!(rows, expected_tables[&table], "{table} with offset {offset}");
                }
                repair_count += 1;
            }
            Err(RestoreError::Loss(_)) => {
                assert!(fs::read(&path).unwrap() == bytes, "offset {offset}");
                restore_with_loss(&depot.config, depot.blocks.iter().cloned().map(Ok::<_, Infallible>)).unwrap();
                assert_eq!(open_storage(&depot).unwrap().ledger.block_hash(), depot.ledger.block_hash());
                loss_count += 1;
            }
            Err(error) => {
                let cause = error.to_string();
                assert!(cause.contains("it belongs to depot") || cause.contains("format version"), "{offset}: {cause}");
            }
        }
    }
    assert!(repair_count > 100 && loss_count > 10, "{repair_count} repairs and {loss_count} losses");
}

#[test]
fn restore_passes_a_cell_whose_length_exceeds_every_limit() {
    for name in ["submission_ids_copy", "sqlite_autoindex_submissions_1", "submissions"] {
        let depot = create_depot_with_submissions();
        let (path, query) =
            (depot.config.data_dir.join("ledger.db"), "SELECT rootpage FROM sqlite_schema WHERE name = ?1");
        let page: usize = Connection::open(&path).unwrap().query_row(query, [name], |row| row.get(0)).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let page = &mut bytes[(page - 1) * PAGE_BYTES..][..PAGE_BYTES];
        // The first cell moves to offset 256. Its payload has 2^31 - 1 bytes, and its header 2^14.
        let header: &[u8] = if name == "submissions" { &[1, 0x81, 0x80, 0] } else { &[0x81, 0x80, 0] };
        let cell = [&[0x87, 0xff, 0xff, 0xff, 0x7f], header].concat();
        page[256..][..cell.len()].copy_from_slice(&cell);
        page[5..7].copy_from_slice(&256_u16.to_be_bytes());
        page[8..10].copy_from_slice(&256_u16.to_be_bytes());
        fs::write(path, bytes).unwrap();
        let (_, loss) =
            restore_with_loss(&depot.config, depot.blocks.iter().cloned().map(Ok::<_, Infallible>)).unwrap();
        assert_eq!(loss.is_some(), name == "submissions", "{name}");
    }
}

#[test]
fn flipped_bit_in_the_chain_id_is_damage_and_not_another_ledger() {
    let depot = create_depot_with_submissions();
    let mut chain_id = depot.genesis.chain_id();
    chain_id[7] ^= 4;
    execute_sql(&depot, &format!("UPDATE identity SET chain_id = x'{}'", hex::encode(chain_id)));
    assert_error_contains(open_storage(&depot), "chain_id in ledger.db is damaged");
    restore_with_loss(&depot.config, depot.blocks.iter().cloned().map(Ok::<_, Infallible>)).unwrap();
    assert_eq!(open_storage(&depot).unwrap().ledger.block_hash(), depot.ledger.block_hash());
    assert!(Reader::open(&depot.config.data_dir).unwrap().get_last_ticket().unwrap() > 0);
}

/// Overwrites the root page of `table` with zeros.
fn erase_table(depot: &Depot, table: &str) {
    let (path, query) = (depot.config.data_dir.join("ledger.db"), "SELECT rootpage FROM sqlite_schema WHERE name = ?1");
    let page: usize = Connection::open(&path).unwrap().query_row(query, [table], |row| row.get(0)).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[(page - 1) * PAGE_BYTES..][..PAGE_BYTES].fill(0);
    fs::write(path, bytes).unwrap();
}

#[test]
fn erased_page_of_any_other_table_keeps_pending_entries_that_equal_earlier_ones() {
    let tables = dump_tables(&create_depot_with_submissions()).into_keys().filter(|table| table != "submissions");
    for table in tables {
        let depot = create_depot_with_submissions();
        let is_derived = !PRIMARY_TABLES.contains(&table.as_str());
        let committed_request = json!({"kind": "reverse", "target_sequence": 0});
        store_pending_submission(&depot, 4, "like-committed", &depot.encode_entry(committed_request));
        store_pending_submission(&depot, 5, "like-orphan", &depot.encode_entry(create_issue(2)));
        erase_table(&depot, &table);
        let blocks = depot.blocks.iter().cloned().map(Ok::<_, Infallible>);
        assert_eq!(restore_with_loss(&depot.config, blocks).unwrap().1.is_none(), is_derived, "{table}");
        let pending = Reader::open(&depot.config.data_dir).unwrap().get_pending_submissions().unwrap();
        // If transactions may be lost, the unmatched entry may be the pending entry.
        let expected_tickets = if is_derived { &[3, 4, 5][..] } else { &[3, 4] };
        assert_eq!(Vec::from_iter(pending.iter().map(|pending| pending.ticket)), expected_tickets, "{table}");
    }
}

#[test]
fn restore_never_keeps_votes_above_the_height_that_it_reaches() {
    let depot = create_depot_with_submissions();
    erase_table(&depot, "blocks");
    let list_blocks = || depot.blocks[..3].iter().cloned().map(Ok::<_, Infallible>);
    assert_error_contains(restore_with_loss(&depot.config, list_blocks()), "block 4 of the data directory is damaged");
    // Format versions below 5 have no copy of the height.
    execute_sql(&depot, "DELETE FROM variables WHERE name = 'height'");
    assert_error_contains(crate::restore(&depot.config, list_blocks()), "height is unreadable");
    assert_eq!(restore_with_loss(&depot.config, list_blocks()).unwrap().0.height, 3);
    assert_eq!(Reader::open(&depot.config.data_dir).unwrap().get_voting_state().unwrap(), None);
}

#[test]
fn accepted_loss_keeps_the_intact_submissions_and_a_copy() {
    let depot = create_depot_with_submissions();
    damage_rows(&depot, "submissions WHERE id = 'reversal'");
    assert_error_contains(depot.restore_blocks(), "submission reversal is damaged. Nothing was changed");
    let damaged_bytes = fs::read(depot.config.data_dir.join("ledger.db")).unwrap();
    let (_, loss) = restore_with_loss(&depot.config, depot.blocks.iter().cloned().map(Ok::<_, Infallible>)).unwrap();
    assert!(fs::read(loss.unwrap().copy_directory.join("ledger.db")).unwrap() == damaged_bytes);
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    assert!(matches!(reader.find_submission("issue").unwrap().unwrap().state, SubmissionState::Committed(..)));
    assert_eq!(Vec::from_iter(reader.get_pending_submissions().unwrap().iter().map(|pending| pending.ticket)), [3]);
    let reversal = depot.encode_entry(json!({"kind": "reverse", "target_sequence": 0}));
    assert_eq!(reader.get_unmatched_height(&reversal).unwrap(), Some(1));
    assert_eq!(reader.get_voting_state().unwrap().unwrap(), b"votes");
}

#[test]
fn pending_submission_that_a_stored_block_has_is_never_sent_again() {
    let depot = create_depot_with_submissions();
    let other_depot = Depot::new();
    store_pending_submission(&other_depot, 1, "issue", &depot.encode_entry(create_issue(1)));
    let other_path = other_depot.config.data_dir.join("ledger.db");
    let statement = "REPLACE INTO submissions SELECT * FROM other.submissions";
    execute_sql(&depot, &format!("ATTACH '{}' AS other; {statement}", other_path.display()));
    assert_error_contains(open_storage(&depot), "submission 1 is both pending and in a block");
    restore_with_loss(&depot.config, depot.blocks.iter().cloned().map(Ok::<_, Infallible>)).unwrap();
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    assert!(matches!(reader.find_submission("issue").unwrap().unwrap().state, SubmissionState::Unknown));
}

#[test]
fn restore_refuses_an_archive_of_another_history() {
    let mut rehearsal = Depot::new();
    (0..6).for_each(|_| rehearsal.append_block(Vec::new()));
    for damaged_heights in ["0", "1", "1, 2, 3, 4", "1, 2, 3, 4, 5"] {
        let depot = create_depot_with_submissions();
        damage_rows(&depot, &format!("blocks WHERE height IN ({damaged_heights})"));
        let expected_tables = dump_tables(&depot);
        for block_count in [1, 4, 6] {
            let blocks = rehearsal.blocks[..block_count].iter().cloned().map(Ok::<_, Infallible>);
            let error = crate::restore(&depot.config, blocks).unwrap_err();
            assert!(matches!(error, RestoreError::OtherHistory(_) | RestoreError::DamagedBlock(_)), "{error}");
            assert_eq!(dump_tables(&depot), expected_tables);
        }
    }
}

#[test]
fn restore_stores_nothing_from_an_altered_archive() {
    type Alteration = fn(&mut Depot);
    let cases: [(Alteration, &str); 4] = [
        (|depot| depot.blocks[0].block.batches[0].depot = 0, "block 1 is invalid: its entries do not yield"),
        (|depot| drop(depot.blocks.remove(1)), "block 3 is invalid: the block has height 3; expected 2"),
        (|depot| depot.blocks[2].certificate.round = 9, "block 3 is invalid: the certificate's aggregate signature"),
        (|depot| depot.blocks[3].certificate.round = 9, "block 4 is invalid: the certificate's aggregate signature"),
    ];
    for (alter_archive, expected) in cases {
        let mut depot = Depot::new();
        depot.append_sample_blocks();
        depot.append_block(Vec::new());
        alter_archive(&mut depot);
        assert_error_contains(depot.restore_blocks(), expected);
        assert_eq!(open_storage(&depot).unwrap().ledger.height(), 0);
    }
}

#[test]
fn restore_requires_a_resend_only_if_the_old_database_lacks_entries() {
    for (recorded_ticket, recorded_height, has_unmatched_entry, awaits_resend) in
        [(1, 0, false, false), (2, 0, false, true), (1, 1, false, true), (1, 0, true, true)]
    {
        let mut depot = Depot::new();
        store_pending_submission(&depot, 1, "scan", &depot.encode_entry(create_issue(1)));
        let sender = if has_unmatched_entry { 1 } else { 0 };
        depot.append_block(vec![(sender, vec![depot.encode_entry(create_issue(2))])]);
        let (ledger, key_path) = (&depot.ledger, &depot.config.secret_key_file);
        let owner = (&ledger.committee().public_keys()[1], ledger.chain_id());
        let open_record = |position| OfflineRecord::open(key_path, owner, position, (false, false)).unwrap();
        open_record((recorded_ticket, recorded_height)).write_state(OfflineState::default(), recorded_height).unwrap();
        depot.restore_blocks().unwrap();
        assert_eq!(open_record((1, 1)).get_state().awaits_resend, awaits_resend);
    }
}

#[test]
fn data_directory_of_a_release_without_the_offline_counter_awaits_no_resend() {
    for (is_earlier_release, is_restored) in [(true, false), (true, true), (false, false)] {
        let depot = create_depot_with_history();
        if is_earlier_release {
            convert_to_version(&depot, 4, &VERSION_4_SCHEMAS);
        }
        if is_restored {
            depot.restore_blocks().unwrap();
        }
        let server = crate::Server::open(depot.config.clone()).unwrap();
        assert_eq!(server.shared.replica.lock().offline.awaits_resend, !is_earlier_release);
    }
}

#[test]
fn list_without_a_limit_has_every_pending_entry() {
    let depot = Depot::new();
    let entry = depot.encode_entry(create_issue(1));
    let submissions = (1..=80).map(|ticket| create_pending_submission(ticket, &ticket.to_string(), &entry)).collect();
    open_storage(&depot).unwrap().writer.write_batch(&WriteBatch { submissions, ..WriteBatch::default() }).unwrap();
    for (query, entry_count, has_more) in [("", 80, false), ("limit=79", 79, true), ("limit=80", 80, false)] {
        let reply = depot.read_path(&format!("/v1/entries?{query}"));
        assert_eq!((reply["entries"].as_array().unwrap().len(), &reply["has_more"]), (entry_count, &json!(has_more)));
    }
}
