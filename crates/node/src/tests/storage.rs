use std::fs;

use rusqlite::Connection;
use slotledger_ledger::Genesis;
use slotledger_replica::{Store, View, WriteBatch};

use super::faulty_disk::{FaultyDisk, get_fsync_count};
use super::fixture::{
    Depot, RunningNode, assert_error_contains, copy_directory, create_issue, create_parameters, wait_until,
};
use super::restore::store_pending_submission;
use crate::storage::{PAGE_BYTES, Reader, Storage, StorageError, StorageFault};
use crate::{Server, storage};

pub fn open_storage(depot: &Depot) -> Result<Storage, StorageError> {
    Storage::open(&depot.config.data_dir, &depot.genesis, depot.config.index)
}

pub fn create_depot_with_history() -> Depot {
    let mut depot = Depot::new();
    depot.append_sample_blocks();
    depot.restore_blocks().unwrap();
    depot
}

pub fn execute_sql(depot: &Depot, sql: &str) {
    Connection::open(depot.config.data_dir.join("ledger.db")).unwrap().execute_batch(sql).unwrap();
}

/// Inverts the fifth byte of `data` in `selection`, a table with an optional `WHERE` clause.
pub fn damage_rows(depot: &Depot, selection: &str) {
    let table = selection.split(' ').next().unwrap();
    let connection = Connection::open(depot.config.data_dir.join("ledger.db")).unwrap();
    let mut statement = connection.prepare(&format!("SELECT rowid, data FROM {selection}")).unwrap();
    let rows: Vec<(i64, Vec<u8>)> =
        statement.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect();
    for (row_id, mut data) in rows {
        data[4] ^= 0xff;
        connection.execute(&format!("UPDATE {table} SET data = ?2 WHERE rowid = ?1"), (row_id, data)).unwrap();
    }
}

#[test]
fn second_process_is_refused_until_the_first_stops() {
    let depot = Depot::new();
    let node = RunningNode::start(&depot.config);
    assert_error_contains(Server::open(depot.config.clone()), "another process is using it");
    assert_error_contains(depot.restore_blocks(), "another process is using it");
    node.stop_node();
    open_storage(&depot).unwrap();
}

#[test]
fn directory_of_another_depot_chain_or_version_is_refused() {
    let depot = create_depot_with_history();
    let other_genesis = Genesis::from_parameters(create_parameters(5)).unwrap();
    assert_error_contains(Storage::open(&depot.config.data_dir, &depot.genesis, 2), "belongs to depot 1 of chain");
    assert_error_contains(Storage::open(&depot.config.data_dir, &other_genesis, 1), "belongs to depot 1 of chain");
    execute_sql(&depot, "PRAGMA user_version = 99");
    assert_error_contains(open_storage(&depot), "format version 99");
}

#[test]
fn missing_damaged_or_newer_snapshot_is_rebuilt_from_blocks() {
    let mut depot = create_depot_with_history();
    let snapshot_path = depot.config.data_dir.join("state.snapshot");
    let expected_hash = depot.ledger.block_hash();
    let mut damaged_snapshot = fs::read(&snapshot_path).unwrap();
    *damaged_snapshot.last_mut().unwrap() ^= 1;
    depot.append_block(Vec::new());
    for snapshot in [damaged_snapshot, depot.ledger.to_snapshot()] {
        fs::write(&snapshot_path, snapshot).unwrap();
        assert_eq!(open_storage(&depot).unwrap().ledger.block_hash(), expected_hash);
    }
    fs::remove_file(&snapshot_path).unwrap();
    assert_eq!(open_storage(&depot).unwrap().ledger.block_hash(), expected_hash);
}

#[test]
fn restart_replays_only_the_blocks_after_the_snapshot() {
    let mut depot = create_depot_with_history();
    let snapshot_ledger = depot.ledger.clone();
    depot.append_block(Vec::new());
    depot.restore_blocks().unwrap();
    storage::write_snapshot(&depot.config.data_dir, &snapshot_ledger).unwrap();
    execute_sql(&depot, "DELETE FROM blocks WHERE height = 2");
    assert_eq!(open_storage(&depot).unwrap().ledger.block_hash(), depot.ledger.block_hash());
    fs::remove_file(depot.config.data_dir.join("state.snapshot")).unwrap();
    assert_error_contains(open_storage(&depot), "the database is corrupt (block 2 is missing)");
}

#[test]
fn synced_batch_survives_without_a_clean_shutdown() {
    let depot = Depot::new();
    let mut storage = open_storage(&depot).unwrap();
    storage.writer.write_batch(&WriteBatch { voting_state: Some(b"votes".into()), ..WriteBatch::default() }).unwrap();
    let copy = depot.directory.path().join("copy");
    copy_directory(&depot.config.data_dir, &copy);
    Storage::open(&copy, &depot.genesis, 1).unwrap();
    assert_eq!(Reader::open(&copy).unwrap().get_voting_state().unwrap().unwrap(), b"votes");
}

/// `scripts/measure_disk_writes.py` measures the wear that follows from this.
#[test]
fn vote_adds_less_than_one_disk_block_to_the_log_and_syncs_no_metadata() {
    let depot = Depot::new();
    let mut writer = open_storage(&depot).unwrap().writer;
    let get_log_bytes = || fs::metadata(depot.config.data_dir.join("ledger.db-wal")).unwrap().len();
    let mut write_vote = |vote| {
        writer.write_batch(&WriteBatch { voting_state: Some(vec![vote; 400]), ..WriteBatch::default() }).unwrap()
    };
    write_vote(1);
    let (log_bytes, fsync_count) = (get_log_bytes(), get_fsync_count());
    write_vote(2);
    assert!((400..4096).contains(&(get_log_bytes() - log_bytes)));
    assert!(fsync_count > 0 && get_fsync_count() == fsync_count, "the commit has called fsync instead of fdatasync");
}

/// A ledger of 34 depots has about 43,000 blocks a day, and a node votes twice for each. See `journal/disk-writes.md`.
#[test]
#[should_panic(expected = "known bug: a node writes over 1 GB a day")]
fn votes_and_blocks_of_a_day_write_less_than_1_gb() {
    const DISK_BLOCK_BYTES: u64 = 4096;
    const SAMPLE_COUNT: u8 = 100;
    let depot = Depot::new();
    let mut writer = open_storage(&depot).unwrap().writer;
    let get_log_bytes = || fs::metadata(depot.config.data_dir.join("ledger.db-wal")).unwrap().len();
    let count_written_blocks = |vote| {
        let first_block = get_log_bytes() / DISK_BLOCK_BYTES;
        writer.write_batch(&WriteBatch { voting_state: Some(vec![vote; 400]), ..WriteBatch::default() }).unwrap();
        // The vote record takes one more.
        get_log_bytes().div_ceil(DISK_BLOCK_BYTES) - first_block + 1
    };
    let vote_bytes =
        (0..SAMPLE_COUNT).map(count_written_blocks).sum::<u64>() * DISK_BLOCK_BYTES / u64::from(SAMPLE_COUNT);
    // The transaction of a block writes at least one disk block.
    let daily_bytes = 43_000 * (2 * vote_bytes + DISK_BLOCK_BYTES);
    assert!(daily_bytes < 1_000_000_000, "known bug: a node writes over 1 GB a day ({daily_bytes} bytes)");
}

#[test]
fn write_ahead_log_stays_bounded() {
    let depot = Depot::new();
    let mut writer = open_storage(&depot).unwrap().writer;
    for round in 0..1000_u32 {
        writer
            .write_batch(&WriteBatch { voting_state: Some(round.to_le_bytes().into()), ..WriteBatch::default() })
            .unwrap();
        writer.run_due_wal_checkpoint().unwrap();
    }
    let log_bytes = fs::metadata(depot.config.data_dir.join("ledger.db-wal")).unwrap().len();
    assert!(log_bytes < 2_000_000, "{log_bytes}");
}

#[test]
fn damaged_votes_or_database_file_prevent_the_start() {
    let depot = Depot::new();
    let batch = WriteBatch { voting_state: Some(b"votes".into()), ..WriteBatch::default() };
    open_storage(&depot).unwrap().writer.write_batch(&batch).unwrap();
    damage_rows(&depot, "voting_state");
    assert_error_contains(Server::open(depot.config.clone()), "corrupt (the voting state fails its checksum)");
    fs::write(depot.config.data_dir.join("ledger.db"), [0x5a; 8192]).unwrap();
    assert_error_contains(Server::open(depot.config), "corrupt (file is not a database)");
}

#[test]
fn damaged_block_stops_a_running_node_instead_of_being_served() {
    let depot = create_depot_with_history();
    damage_rows(&depot, "blocks WHERE height = 1");
    let node = RunningNode::start(&depot.config);
    // The reply is lost if the node stops first.
    let mut stream = std::net::TcpStream::connect(node.address).unwrap();
    let token = super::fixture::AUDITOR;
    let request = format!("GET /v1/blocks/1?allow_stale=true HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
    assert!(node.wait_for_failure().to_string().contains("corrupt (block 1 fails its checksum)"));
    let reply = std::io::read_to_string(stream).unwrap_or_default();
    assert!(reply.is_empty() || reply.starts_with("HTTP/1.1 503"), "{reply}");
}

#[test]
fn full_disk_is_named() {
    let connection = Connection::open_in_memory().unwrap();
    let sql = "PRAGMA max_page_count = 3; CREATE TABLE filler (data); INSERT INTO filler VALUES (zeroblob(100000))";
    assert!(matches!(connection.execute_batch(sql).unwrap_err().into(), StorageFault::DiskFull));

    let depot = create_depot_with_history();
    std::os::unix::fs::symlink("/dev/full", depot.config.data_dir.join("state.snapshot.tmp")).unwrap();
    assert_error_contains(storage::write_snapshot(&depot.config.data_dir, &depot.ledger), "the disk is full");
    assert_eq!(open_storage(&depot).unwrap().ledger.height(), 3);
}

/// Flips the lowest bit of the last byte of `pattern` in the root page of the table or index `name`.
fn flip_bit(depot: &Depot, name: &str, pattern: &[u8]) {
    let path = depot.config.data_dir.join("ledger.db");
    let query = "SELECT rootpage, page_size FROM sqlite_schema, pragma_page_size WHERE name = ?1";
    let (page, page_size): (usize, usize) =
        Connection::open(&path).unwrap().query_row(query, [name], |row| row.try_into()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let page = &mut bytes[(page - 1) * page_size..][..page_size];
    let offset = page.windows(pattern.len()).rposition(|window| window == pattern).unwrap();
    page[offset + pattern.len() - 1] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn flipped_bit_in_a_b_tree_never_hides_an_id_an_orphan_or_a_pending_entry() {
    for name in
        ["sqlite_autoindex_submissions_1", "submission_ids_copy", "orphans", "orphans_copy", "pending_submissions"]
    {
        let mut depot = Depot::new();
        let [unmatched_entry, pending] = [1, 2].map(|quantity| depot.encode_entry(create_issue(quantity)));
        depot.append_block(vec![(1, vec![unmatched_entry.clone()])]);
        depot.restore_blocks().unwrap();
        store_pending_submission(&depot, 3, "truck-40", &pending);
        let open_reader = |pattern: &[u8]| {
            flip_bit(&depot, name, pattern);
            Reader::open(&depot.config.data_dir).unwrap()
        };
        let result = match name {
            "orphans" | "orphans_copy" => {
                open_reader(unmatched_entry.as_bytes()).get_unmatched_height(&unmatched_entry).map(drop)
            }
            "pending_submissions" => open_reader(&[3, 1, 1, 3, 3]).get_pending_submissions().map(drop),
            _ => open_reader(b"truck-40").find_submission("truck-40").map(drop),
        };
        assert_error_contains(result, "differs from its copy");
    }
}

#[test]
fn older_database_under_a_newer_log_is_refused() {
    let depot = Depot::new();
    let copies = ["first", "second"].map(|name| {
        let mut storage = open_storage(&depot).unwrap();
        storage.writer.write_batch(&WriteBatch { voting_state: Some(name.into()), ..WriteBatch::default() }).unwrap();
        copy_directory(&depot.config.data_dir, &depot.directory.path().join(name));
        depot.directory.path().join(name)
    });
    fs::copy(copies[0].join("ledger.db"), copies[1].join("ledger.db")).unwrap();
    for _ in 0..2 {
        assert_error_contains(Storage::open(&copies[1], &depot.genesis, 1), "older copy than ledger.db-wal");
    }
    fs::remove_file(copies[1].join("ledger.db-wal")).unwrap();
    assert_error_contains(Storage::open(&copies[1], &depot.genesis, 1), "have 0 of the 2 transactions");
    Storage::open(&copies[0], &depot.genesis, 1).unwrap();
}

#[test]
fn write_to_a_removed_directory_fails_and_an_idle_node_stops() {
    let depot = Depot::new();
    let mut writer = open_storage(&depot).unwrap().writer;
    fs::rename(&depot.config.data_dir, depot.directory.path().join("moved")).unwrap();
    let node = RunningNode::start(&depot.config);
    assert_error_contains(writer.write_batch(&WriteBatch::default()), "deleted, moved or replaced");
    fs::remove_dir_all(&depot.config.data_dir).unwrap();
    assert!(node.wait_for_failure().to_string().contains("deleted, moved or replaced"));
}

#[test]
fn file_that_is_overwritten_in_place_fails_the_next_write() {
    for name in ["ledger.db", "ledger.db-wal"] {
        let depot = Depot::new();
        let (mut writer, path) = (open_storage(&depot).unwrap().writer, depot.config.data_dir.join(name));
        writer.write_batch(&WriteBatch::default()).unwrap();
        let get_time = || fs::metadata(&path).unwrap().modified().unwrap();
        let (bytes, previous_time) = (fs::read(&path).unwrap(), get_time());
        // File times advance in ticks of the kernel's clock.
        wait_until(|| fs::write(&path, &bytes).is_ok() && get_time() != previous_time);
        assert_error_contains(writer.write_batch(&WriteBatch::default()), "deleted, moved or replaced");
    }
}

#[test]
fn clean_stop_leaves_nothing_in_the_log() {
    let depot = Depot::new();
    let mut writer = open_storage(&depot).unwrap().writer;
    writer.write_batch(&WriteBatch { voting_state: Some(b"votes".into()), ..WriteBatch::default() }).unwrap();
    writer.close_database().unwrap();
    fs::remove_file(depot.config.data_dir.join("ledger.db-wal")).unwrap();
    open_storage(&depot).unwrap();
    assert_eq!(Reader::open(&depot.config.data_dir).unwrap().get_voting_state().unwrap().unwrap(), b"votes");
}

#[test]
fn damaged_frame_is_named_without_the_copy_of_the_transaction_count() {
    // The magic number, the salt, a page number, a frame's salt, its checksum and its page.
    let offsets = [1, 18, 35, 42, 50, 1000];
    for (page_bytes, offset) in [PAGE_BYTES, 4096].into_iter().flat_map(|bytes| offsets.map(|offset| (bytes, offset))) {
        let depot = Depot::new();
        fs::create_dir_all(&depot.config.data_dir).unwrap();
        let pragmas = format!("PRAGMA page_size = {page_bytes}; PRAGMA journal_mode = WAL");
        rusqlite::Connection::open(depot.config.data_dir.join("ledger.db")).unwrap().execute_batch(&pragmas).unwrap();
        let mut writer = open_storage(&depot).unwrap().writer;
        (0..2).for_each(|_| {
            writer
                .write_batch(&WriteBatch { voting_state: Some(offset.to_string().into()), ..WriteBatch::default() })
                .unwrap()
        });
        drop(writer);
        fs::remove_file(depot.config.data_dir.join("ledger.db-count")).unwrap();
        let path = depot.config.data_dir.join("ledger.db-wal");
        let mut bytes = fs::read(&path).unwrap();
        bytes[offset] ^= 1;
        fs::write(&path, &bytes).unwrap();
        assert_error_contains(open_storage(&depot), "frame 1 of ledger.db-wal is damaged");
        assert!(fs::read(&path).unwrap() == bytes);
    }
}

#[test]
fn torn_page_of_the_counters_is_repaired_from_the_log_at_every_generation() {
    let depot = Depot::new();
    let path = depot.config.data_dir.join("ledger.db");
    let mut disk = FaultyDisk::new(&depot.config.data_dir);
    let write_generation = || open_storage(&depot)?.writer.write_batch(&WriteBatch::default());
    disk.run_with_disk(None, write_generation).unwrap();
    for _ in 0..130 {
        let (old_bytes, log) = (fs::read(&path).unwrap(), fs::read(path.with_extension("db-wal")).unwrap());
        disk.run_with_disk(None, || open_storage(&depot).map(drop)).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        for (page, old_page) in bytes.chunks_mut(PAGE_BYTES).zip(old_bytes.chunks(PAGE_BYTES)) {
            page[PAGE_BYTES / 2..].copy_from_slice(&old_page[PAGE_BYTES / 2..]);
        }
        fs::write(&path, bytes).unwrap();
        fs::write(path.with_extension("db-wal"), log).unwrap();
        disk.run_with_disk(None, write_generation).unwrap();
    }
}

#[test]
fn bundled_sqlite_has_the_fix_for_the_wal_reset_corruption() {
    assert!(rusqlite::version_number() >= 3_051_003, "{}", rusqlite::version());
}

#[test]
fn state_root_mismatch_makes_the_view_stale_and_names_its_height() {
    let depot = create_depot_with_history();
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    let public_key = depot.ledger.committee().public_keys()[usize::from(depot.config.index)];
    let mut view = View::load(&reader, depot.ledger.clone(), depot.config.index, public_key).unwrap();
    view.apply_batch(WriteBatch { is_recovered: true, ..WriteBatch::default() });
    assert_eq!(view.get_stale_reason(), None);

    let mut batch = WriteBatch::default();
    batch.append_batch(WriteBatch { diverged_height: Some(4), ..WriteBatch::default() });
    assert!(!batch.is_empty() && View::is_changed_by(&batch));
    view.apply_batch(batch);
    view.apply_batch(WriteBatch::default());
    assert!(view.get_stale_reason().unwrap().to_string().contains("another state root for block 4"));
}

#[test]
fn temporary_file_of_a_large_sort_is_in_the_data_directory() {
    let depot = Depot::new();
    let _storage = open_storage(&depot).unwrap();
    let connection = rusqlite::Connection::open(depot.config.data_dir.join("ledger.db")).unwrap();
    let query = "WITH RECURSIVE numbers (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM numbers LIMIT 1000000)
                 SELECT n FROM numbers ORDER BY -n";
    let mut statement = connection.prepare(query).unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap();
    let paths = std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| entry.ok()?.path().read_link().ok());
    let paths = Vec::from_iter(paths.filter(|path| path.to_string_lossy().ends_with(" (deleted)")));
    let data_directory = depot.config.data_dir.canonicalize().unwrap();
    assert!(!paths.is_empty() && paths.iter().all(|path| path.starts_with(&data_directory)), "{paths:?}");
}
