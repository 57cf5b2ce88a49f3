//! The storage thread, without a core.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::{fs, thread};

use slotledger_replica::{Store, WriteBatch};

use super::faulty_disk::run_with_blocked_syncs;
use super::fixture::{Depot, create_issue, create_key, wait_until};
use super::restore::create_pending_submission;
use crate::file_id::FileId;
use crate::shared::Shared;
use crate::vote_record::VoteFiles;
use crate::{Server, create_vote_record};

/// Runs the storage thread of `depot` beside `task`, and then stops it cleanly.
fn run_with_persister(depot: &Depot, task: impl FnOnce(&Shared)) {
    create_vote_record(&depot.config.secret_key_file, &create_key(1).public_key()).unwrap();
    let Server { shared, mut persister, .. } = Server::open(depot.config.clone()).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| persister.persist_batches(&shared, scope).unwrap());
        let result = catch_unwind(AssertUnwindSafe(|| task(&shared)));
        shared.write_queue.close_queue();
        result.unwrap_or_else(|panic| resume_unwind(panic));
    });
}

/// Returns the bytes of the vote record once it has the vote.
fn write_vote(shared: &Shared, vote: &[u8; 8]) -> Vec<u8> {
    let read_record = || fs::read(shared.config.secret_key_file.with_extension("votes")).unwrap();
    // The queue skips a batch without a write id or an event, and only a core could take the id.
    shared.write_queue.push_batch(WriteBatch {
        vote_record: Some(vote.into()),
        is_recovered: true,
        ..WriteBatch::default()
    });
    wait_until(|| read_record().windows(vote.len()).any(|bytes| bytes == vote));
    read_record()
}

#[test]
fn sync_of_the_count_file_delays_the_reply_but_no_vote() {
    let depot = Depot::new();
    let submissions = vec![create_pending_submission(1, "first", &depot.encode_entry(create_issue(1)))];
    run_with_persister(&depot, |shared| {
        run_with_blocked_syncs(&depot.config.data_dir.join("ledger.db-count"), || {
            shared.write_queue.push_batch(WriteBatch { submissions, ..WriteBatch::default() });
            wait_until(|| shared.reader.lock().get_last_ticket().unwrap() == 1);
            write_vote(shared, b"vote one");
            assert_eq!(shared.view.borrow().last_ticket, 0);
        });
        wait_until(|| shared.view.borrow().last_ticket == 1);
    });
}

#[test]
fn sync_of_the_vote_record_delays_no_reply() {
    let depot = Depot::new();
    let submissions = vec![create_pending_submission(1, "first", &depot.encode_entry(create_issue(1)))];
    run_with_persister(&depot, |shared| {
        run_with_blocked_syncs(&depot.config.secret_key_file.with_extension("votes"), || {
            let vote_record = Some(b"vote one".into());
            shared.write_queue.push_batch(WriteBatch { submissions, vote_record, ..WriteBatch::default() });
            wait_until(|| shared.view.borrow().last_ticket == 1);
        });
    });
}

#[test]
fn backup_of_a_running_node_is_a_copy_when_it_is_written_in_place() {
    for is_stop_clean in [true, false] {
        let depot = Depot::new();
        let path = depot.config.secret_key_file.with_extension("votes");
        let read_id = || FileId::read(&fs::File::open(&path).unwrap()).unwrap();
        let is_copy = |backup: &[u8]| {
            fs::write(&path, backup).unwrap();
            let (public_key, chain_id) = (create_key(1).public_key(), depot.genesis.chain_id());
            VoteFiles::open(&depot.config, &public_key, chain_id).unwrap().0.is_record_copy()
        };
        let mut backup = Vec::new();
        run_with_persister(&depot, |shared| {
            write_vote(shared, b"vote one");
            backup = write_vote(shared, b"vote two");
            let backup_id = read_id();
            write_vote(shared, b"vote six");
            if !is_stop_clean {
                wait_until(|| !read_id().is_same_file(&backup_id));
            }
        });
        assert!(is_copy(&backup), "is_stop_clean: {is_stop_clean}");
    }
}
