//! Sequences of disk faults and restarts: no confirmed write is lost, no entry is sent twice, and damage is named.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rusqlite::{Connection, OpenFlags};
use serde_json::json;
use slotledger_core_api::{Commit, PendingQueue};
use slotledger_ledger::Ledger;
use slotledger_replica::{ChainStep, Store, SubmissionState, WriteBatch};

use super::cluster::{Cluster, get_today};
use super::faulty_disk::{Fault, FaultyDisk, Operation, run_with_blocked_syncs, run_without_disk};
use super::fixture::{Depot, assert_error_contains, wait_until};
use super::restore::create_pending_submission;
use super::storage::open_storage;
use crate::storage::{PAGE_BYTES, Reader, StorageError, StorageFault, write_snapshot};
use crate::{RestoreError, create_founding_marker, restore, restore_with_loss};

/// The environment variable `DISK_FAULT_SEED` names another first seed than 0.
const SEED_COUNT: u64 = 200;
const ENTRY_COUNT: u64 = 80;
const START_COUNT: usize = 8;
/// The writes of one entry: its acceptance, a vote and its block.
const WRITES_PER_ENTRY: u64 = 3;

/// A node whose block at each height has its submission with that ticket.
struct Workload {
    depot: Depot,
    commits: Vec<Commit>,
}

/// What the node has told its clients and its peers.
#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    ticket: u64,
    vote_height: u64,
    height: u64,
}

/// What a process does after its start.
#[derive(Clone, Copy, Debug)]
enum Task {
    Write { write_count: u64, stops_cleanly: bool },
    Restore,
}

impl Workload {
    fn new() -> Self {
        let mut depot = Depot::new();
        for quantity in 1..=ENTRY_COUNT {
            let entry = depot.encode_entry(json!({"kind": "receive", "item": "rice", "quantity": quantity}));
            depot.append_block(vec![(1, vec![entry])]);
        }
        let mut ledger = Ledger::new(&depot.genesis);
        let entries = depot.blocks.iter().map(|certified| certified.block.batches[0].entries[0].clone());
        let mut queue = PendingQueue::new(1, &ledger, (1..).zip(entries), true);
        let execute_block = |certified: &slotledger_ledger::CertifiedBlock| {
            let execution = ledger.execute(&certified.block).unwrap();
            let resolution = queue.resolve_block(&certified.block, None, 0);
            let commit = Commit::new(certified.clone(), *ledger.header(), &execution, resolution);
            ledger.apply(execution);
            commit
        };
        Self { commits: depot.blocks.iter().map(execute_block).collect(), depot }
    }

    fn create_disk(&self) -> FaultyDisk {
        let _ = fs::remove_dir_all(&self.depot.config.data_dir);
        FaultyDisk::new(&self.depot.config.data_dir)
    }

    fn run_task(&self, task: Task, confirmed: &mut Progress) -> Result<(), StorageError> {
        let Task::Write { write_count, stops_cleanly } = task else {
            let blocks = self.depot.blocks[..confirmed.height as usize].iter().cloned().map(Ok::<_, Infallible>);
            return restore(&self.depot.config, blocks).map(drop).map_err(|error| match error {
                RestoreError::Storage(error) => error,
                RestoreError::OfflineRecord(error) => StorageError { directory: error.path, cause: error.cause.into() },
                error => panic!("{error}"),
            });
        };
        let mut storage = open_storage(&self.depot)?;
        // The longest task must pass a checkpoint.
        storage.writer.wal_checkpoint_interval_rows = 250;
        // A running node acts on all that its start has read.
        *confirmed = run_without_disk(|| self.check_database(*confirmed));
        assert_eq!(storage.ledger.height(), confirmed.height);
        for _ in 0..write_count {
            let (mut next, mut batch) = (*confirmed, WriteBatch::default());
            let Some(commit) = self.commits.get(next.height as usize) else { break };
            if next.ticket == next.height {
                next.ticket += 1;
                batch.submissions.push(create_pending_submission(
                    next.ticket,
                    &next.ticket.to_string(),
                    &commit.own_entries[0].entry,
                ));
            } else if next.vote_height <= next.height {
                next.vote_height = next.height + 1;
                batch.voting_state = Some([&[0][..], &next.vote_height.to_le_bytes()].concat());
            } else {
                next.height += 1;
                batch.chain_steps.push(ChainStep::Commit(commit.clone().into()));
                storage.ledger.apply(storage.ledger.execute(&commit.block.block).unwrap());
            }
            storage.writer.write_batch(&batch)?;
            *confirmed = next;
            storage.writer.run_due_wal_checkpoint()?;
            if !batch.chain_steps.is_empty() && next.height.is_multiple_of(16) {
                write_snapshot(&self.depot.config.data_dir, &storage.ledger)?;
            }
        }
        if stops_cleanly { storage.writer.close_database() } else { Ok(()) }
    }

    /// Returns what the database has, after checking that it is consistent and includes `confirmed`.
    fn check_database(&self, confirmed: Progress) -> Progress {
        let directory = &self.depot.config.data_dir;
        let connection = Connection::open_with_flags(directory.join("ledger.db"), OpenFlags::SQLITE_OPEN_READ_ONLY);
        assert_eq!(connection.unwrap().query_row("PRAGMA integrity_check", [], |row| row.get(0)), Ok("ok".to_string()));
        let reader = Reader::open(directory).unwrap();
        let vote_height =
            reader.get_voting_state().unwrap().map_or(0, |bytes| u64::from_le_bytes(bytes[1..].try_into().unwrap()));
        let stored =
            Progress { ticket: reader.get_last_ticket().unwrap(), vote_height, height: reader.get_height().unwrap() };
        assert!(
            stored.ticket >= confirmed.ticket
                && stored.vote_height >= confirmed.vote_height
                && stored.height >= confirmed.height,
            "{stored:?} lacks a part of {confirmed:?}"
        );
        let pending_tickets = reader.get_pending_submissions().unwrap().into_iter().map(|submission| submission.ticket);
        assert_eq!(Vec::from_iter(pending_tickets), Vec::from_iter(stored.height + 1..=stored.ticket));
        for height in 1..=stored.height {
            assert_eq!(reader.get_existing_block(height).unwrap().block, self.depot.blocks[height as usize - 1]);
            let state = reader.find_submission(&height.to_string()).unwrap().unwrap().state;
            assert!(matches!(state, SubmissionState::Committed(position, _) if position.height == height), "{state:?}");
        }
        stored
    }

    /// Runs one process. An error must be that of `fault`, and must name it.
    fn run_process(&self, disk: &mut FaultyDisk, task: Task, fault: Option<Fault>, confirmed: &mut Progress) {
        if let Err(error) = disk.run_with_disk(fault, || self.run_task(task, confirmed)) {
            let is_named = match fault.filter(|_| disk.has_failed).map(|fault| fault.errno) {
                None => false,
                Some(None) => true,
                Some(Some(libc::ENOSPC)) => matches!(error.cause, StorageFault::DiskFull),
                Some(Some(_)) => matches!(error.cause, StorageFault::Io(_)),
            };
            assert!(is_named, "{task:?} with {fault:?}: {error}");
        }
    }

    /// Damages the log of a stopped node. Either nothing confirmed is lost, or the start and `restore` name the damage.
    /// Returns whether they do.
    fn damage_log(&self, generator: &mut impl Rng, confirmed: Progress) -> bool {
        let path = self.depot.config.data_dir.join("ledger.db-wal");
        let mut bytes = fs::read(&path).unwrap();
        let offset = generator.random_range(0..bytes.len().max(1));
        match generator.random_range(0..4) {
            0 => fs::remove_file(path).unwrap(),
            1 => fs::write(path, &bytes[..offset]).unwrap(),
            _ => {
                bytes.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 1 << generator.random_range(0..8));
                fs::write(path, bytes).unwrap();
            }
        }
        let Err(error) = open_storage(&self.depot) else {
            self.check_database(confirmed);
            return false;
        };
        assert!(matches!(error.cause, StorageFault::Corrupt(_) | StorageFault::MismatchedLog(_)), "{error}");
        let list_blocks = || self.depot.blocks.iter().cloned().map(Ok::<_, Infallible>);
        assert_error_contains(restore(&self.depot.config, list_blocks()), "no archive can repair this damage");
        assert!(restore_with_loss(&self.depot.config, list_blocks()).unwrap().1.is_some());
        assert_eq!(open_storage(&self.depot).unwrap().ledger.height(), ENTRY_COUNT);
        // Every entry is in a block, so a pending one would apply twice.
        assert!(Reader::open(&self.depot.config.data_dir).unwrap().get_pending_submissions().unwrap().is_empty());
        true
    }
}

fn choose_fault(generator: &mut impl Rng, task: Task) -> Fault {
    let operations = [Operation::Sync, Operation::Sync, Operation::Write, Operation::Read, Operation::ChangeEntry];
    let operation = *operations.choose(generator).unwrap();
    let write_count = if let Task::Write { write_count, .. } = task { write_count as usize } else { 20 };
    let operation_count = match operation {
        Operation::Sync => 10 + 2 * write_count,
        Operation::Read | Operation::Write => 40 + 14 * write_count,
        Operation::ChangeEntry => 8,
    };
    let errno = *[None, Some(libc::EIO), Some(libc::EIO), Some(libc::ENOSPC)].choose(generator).unwrap();
    let errno = errno.map(|errno| if operation == Operation::Read { libc::EIO } else { errno });
    Fault { operation, skip_count: generator.random_range(0..operation_count), errno }
}

#[test]
fn random_faults_with_restarts_lose_nothing_and_damage_is_named() {
    let workload = Workload::new();
    let first_seed = std::env::var("DISK_FAULT_SEED").map_or(0, |text| text.parse().unwrap());
    let mut event_counts = BTreeMap::<_, u64>::new();
    for seed in first_seed..first_seed + SEED_COUNT {
        println!("seed {seed}");
        let generator = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut disk, mut confirmed, mut has_failed) = (workload.create_disk(), Progress::default(), false);
        for _ in 0..START_COUNT {
            let write_count = *[0, 0, 1, 4, 20, 70].choose(generator).unwrap();
            let stops_cleanly = generator.random_bool(0.2);
            let task =
                if generator.random_bool(0.12) { Task::Restore } else { Task::Write { write_count, stops_cleanly } };
            let fault = Some(choose_fault(generator, task)).filter(|_| generator.random_bool(0.85));
            workload.run_process(&mut disk, task, fault, &mut confirmed);
            *event_counts.entry("faults in a row").or_default() += u64::from(has_failed && disk.has_failed);
            has_failed = disk.has_failed;
            match generator.random_range(0..5) {
                0 | 1 => disk.cut_power(generator),
                2 => disk.evict_cache(),
                _ => {}
            }
        }
        let task = Task::Write { write_count: generator.random_range(1..90), stops_cleanly: false };
        workload.run_process(&mut disk, task, None, &mut confirmed);
        if generator.random() {
            disk.cut_power(generator);
            // The count of a vote or a block need not be durable, so two faults can roll those back as an old disk does.
            confirmed = Progress { ticket: confirmed.ticket, ..Progress::default() };
        }
        *event_counts.entry("named damage").or_default() += u64::from(workload.damage_log(generator, confirmed));
    }
    println!("{event_counts:?}");
    assert!(event_counts.values().all(|&count| count > SEED_COUNT / 4), "{event_counts:?}");
}

#[test]
fn confirmed_entry_survives_a_power_cut_and_damage_to_the_last_transaction() {
    let workload = Workload::new();
    let path = workload.depot.config.data_dir.join("ledger.db-wal");
    for seed in 0..40 {
        let generator = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut disk, mut confirmed) = (workload.create_disk(), Progress::default());
        // The last write accepts an entry. The longer tasks pass a restart of the log.
        let write_count = seed * WRITES_PER_ENTRY + 1;
        workload.run_process(&mut disk, Task::Write { write_count, stops_cleanly: false }, None, &mut confirmed);
        disk.cut_power(generator);
        let mut bytes = fs::read(&path).unwrap();
        let frames = bytes[32..].chunks(24 + PAGE_BYTES);
        let frame_count = frames.take_while(|frame| frame.get(8..16) == Some(&bytes[16..24])).count();
        // The transaction has the counters and the submission, in more than two pages.
        let offset = 32 + frame_count * (24 + PAGE_BYTES) - generator.random_range(1..=2 * (24 + PAGE_BYTES));
        if generator.random() {
            bytes.truncate(offset);
        } else {
            bytes[offset] ^= 1 << generator.random_range(0..8);
        }
        fs::write(&path, bytes).unwrap();
        let task = if seed % 4 == 3 { Task::Restore } else { Task::Write { write_count: 0, stops_cleanly: true } };
        workload.run_process(&mut FaultyDisk::new(&workload.depot.config.data_dir), task, None, &mut confirmed);
        assert_eq!(workload.check_database(confirmed).ticket, seed + 1);
    }
}

/// Fails each sync of two entries' writes, kills the restart at each of its syncs, and cuts the power.
#[test]
fn failed_sync_then_restart_then_power_cut_leaves_one_history() {
    let workload = Workload::new();
    let create_task = |write_count| Task::Write { write_count, stops_cleanly: false };
    let create_fault = |skip_count, errno| Some(Fault { operation: Operation::Sync, skip_count, errno });
    let generator = &mut ChaCha8Rng::seed_from_u64(0);
    for failed_index in 0.. {
        for killed_index in 0.. {
            let (mut disk, mut confirmed) = (workload.create_disk(), Progress::default());
            workload.run_process(&mut disk, create_task(WRITES_PER_ENTRY), None, &mut confirmed);
            let fault = create_fault(failed_index, Some(libc::EIO));
            workload.run_process(&mut disk, create_task(2 * WRITES_PER_ENTRY), fault, &mut confirmed);
            if !disk.has_failed {
                return assert!(failed_index as u64 > 2 * WRITES_PER_ENTRY);
            }
            workload.run_process(&mut disk, create_task(0), create_fault(killed_index, None), &mut confirmed);
            let was_killed = disk.has_failed;
            disk.cut_power(generator);
            workload.run_process(&mut disk, create_task(WRITES_PER_ENTRY), None, &mut confirmed);
            if !was_killed {
                break;
            }
        }
    }
}

#[test]
fn restore_follows_a_first_start_that_was_killed_with_a_rollback_journal() {
    let workload = Workload::new();
    let (mut disk, mut confirmed) = (workload.create_disk(), Progress::default());
    let task = Task::Write { write_count: 0, stops_cleanly: false };
    let fault = Fault { operation: Operation::ChangeEntry, skip_count: 0, errno: None };
    workload.run_process(&mut disk, task, Some(fault), &mut confirmed);
    assert!(workload.depot.config.data_dir.join("ledger.db-journal").exists());
    workload.depot.restore_blocks().unwrap();
    assert_eq!(open_storage(&workload.depot).unwrap().ledger.height(), ENTRY_COUNT);
}

#[test]
fn power_cut_at_each_step_of_a_first_start_leaves_a_usable_directory_with_its_marker() {
    let (depot, generator) = (Depot::new(), &mut ChaCha8Rng::seed_from_u64(0));
    let (directory, mut cut_count) = (&depot.config.data_dir, 0);
    for operation in [Operation::Write, Operation::Sync, Operation::ChangeEntry] {
        for skip_count in 0.. {
            let _ = fs::remove_dir_all(directory);
            let mut disk = FaultyDisk::new(directory);
            disk.run_with_disk(None, || create_founding_marker(directory)).unwrap();
            disk.run_with_disk(Some(Fault { operation, skip_count, errno: None }), || drop(open_storage(&depot)));
            let has_failed = disk.has_failed;
            disk.cut_power(generator);
            let result = open_storage(&depot).map(|storage| storage.ledger.height()).map_err(|error| error.to_string());
            assert_eq!(result, Ok(0), "{operation:?} {skip_count}");
            assert!(directory.join("founding.marker").exists(), "{operation:?} {skip_count}");
            if !has_failed {
                break;
            }
            cut_count += 1;
        }
    }
    assert!(cut_count > 30, "cut_count is {cut_count}");
}

#[test]
fn every_start_syncs_the_ancestors_that_an_interrupted_start_may_have_created() {
    let mut depot = Depot::new();
    let root = depot.directory.path().canonicalize().unwrap();
    depot.config.data_dir = root.join("var/lib/data");
    let mut disk = FaultyDisk::new(&depot.config.data_dir);
    disk.run_with_disk(None, || drop(open_storage(&depot).unwrap()));
    for name in ["", "var", "var/lib", "var/lib/data"] {
        assert!(disk.synced_directories.contains(&root.join(name)), "{name:?}");
    }
}

#[test]
fn node_whose_sync_blocks_answers_with_the_cause_and_resumes() {
    let cluster = Cluster::start(get_today());
    let node = &cluster.nodes[0];
    run_with_blocked_syncs(&cluster.configs[0].data_dir, || {
        let reply = cluster.submit_issue("unsynced", 1, 0, None);
        assert!([503, 504].contains(&reply.status), "{}", reply.json);
        assert!(reply.json["detail"].as_str().unwrap().contains("disk"), "{}", reply.json);
        wait_until(|| node.send_get("/v1/status").json["stale"] == true);
        assert_ne!(node.send_get("/v1/status").json["state"], "ready");
        assert_eq!(cluster.submit_issue("refused", 2, 0, None).status, 503);
        node.send_get("/v1/balances").assert_problem(503, "check the disk");
        assert_eq!(node.send_get("/v1/balances?allow_stale=true").json["stale"], true);
    });
    wait_until(|| cluster.submit_issue("unsynced", 1, 5, None).json["status"] == "committed");
    assert_eq!(node.send_get("/v1/entries/refused").status, 404);
}

#[test]
fn accepted_entry_is_not_refused_when_the_disk_blocks_behind_its_block() {
    let cluster = Cluster::start(get_today());
    cluster.medium.set_partitions(&[vec![0]]);
    std::thread::scope(|scope| {
        let submission = scope.spawn(|| cluster.submit_issue("accepted", 1, 30, None));
        wait_until(|| cluster.nodes[0].send_get("/v1/entries/accepted").status == 200);
        // The view waits for this sync, while the database takes the next block.
        run_with_blocked_syncs(&cluster.configs[0].data_dir.join("ledger.db-count"), || {
            scope.spawn(|| cluster.submit_issue("unsynced", 2, 0, None));
            wait_until(|| cluster.nodes[0].send_get("/v1/entries/unsynced").status == 200);
            cluster.medium.set_partitions(&[]);
            let reply = submission.join().unwrap();
            assert!([202, 504].contains(&reply.status), "{}", reply.json);
        });
    });
    wait_until(|| cluster.submit_issue("accepted", 1, 5, None).json["outcome"] == "applied");
}
