//! Checkpoint files, and the installation of one.

use std::fs;

use slotledger_core_api::{CertifiedState, Checkpoint, Installation, Write};
use slotledger_ledger::{CertifiedBlock, CommitProof, Ledger, upgrade_state_stream};
use slotledger_replica::{Store, SubmissionState, WriteBatch};

use super::fixture::{Depot, RunningNode, assert_error_contains, create_issue, wait_until};
use super::restore::store_pending_submission;
use super::storage::open_storage;
use crate::storage::Reader;

/// Returns the state at `height` of the depot's chain.
pub fn replay_state(depot: &Depot, height: usize) -> CertifiedState {
    let mut ledger = Ledger::new(&depot.genesis);
    let mut parent = *ledger.header();
    for certified in &depot.blocks[..height] {
        parent = *ledger.header();
        ledger.apply(ledger.execute(&certified.block).unwrap());
    }
    let proof = CommitProof { parent, header: *ledger.header(), certificate: depot.blocks[height - 1].certificate };
    CertifiedState { ledger, proof }
}

fn store_writes(depot: &Depot, writes: impl IntoIterator<Item = Write>) {
    let mut batch = WriteBatch::default();
    (1..).zip(writes).for_each(|(id, write)| batch.push_write(id, write));
    open_storage(depot).unwrap().writer.write_batch(&batch).unwrap();
}

/// Returns a depot that skipped heights 1 to 3. Its submission 1 committed at height 1, and its chain has 6 blocks.
fn create_depot_with_gap() -> Depot {
    let mut depot = Depot::new();
    let entry = depot.encode_entry(create_issue(3));
    store_pending_submission(&depot, 1, "skipped", &entry);
    depot.append_block(vec![(1, vec![entry])]);
    (0..5).for_each(|_| depot.append_block(Vec::new()));
    let state = replay_state(&depot, 3);
    let mut storage = open_storage(&depot).unwrap();
    storage.checkpoints.write_state(&state).unwrap();
    let installation = Installation {
        state,
        first_height: 1,
        committee_changes: Vec::new(),
        has_all_changes: true,
        has_own_entries: true,
        is_last_sender: false,
        unknown_tickets: vec![1],
    };
    let mut batch = WriteBatch::default();
    batch.push_write(1, Write::StartDownload(vec![1]));
    batch.push_write(2, Write::Install(Box::new(installation)));
    storage.writer.write_batch(&batch).unwrap();
    depot
}

fn list_checkpoint_files(depot: &Depot) -> Vec<String> {
    let names =
        fs::read_dir(&depot.config.data_dir).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let mut names = Vec::from_iter(names.filter(|name| name.starts_with("checkpoint")));
    names.sort();
    names
}

#[test]
fn gap_keeps_the_date_of_its_last_block() {
    let depot = create_depot_with_gap();
    let gap = Reader::open(&depot.config.data_dir).unwrap().get_gaps().unwrap()[0];
    assert_eq!(gap.date, Some(replay_state(&depot, gap.last_height as usize).ledger.date()));
    assert!(gap.has_all_changes);
}

#[test]
fn installed_state_survives_a_restart_and_hides_the_outcome_of_own_entries() {
    let depot = create_depot_with_gap();
    assert_eq!(open_storage(&depot).unwrap().ledger.block_hash(), depot.blocks[2].block_hash);
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    assert!(matches!(reader.find_submission("skipped").unwrap().unwrap().state, SubmissionState::Unknown));
    assert_eq!(reader.get_unmatched_height(&depot.encode_entry(create_issue(9))).unwrap(), Some(3));
    assert!(reader.get_pending_submissions().unwrap().is_empty() && reader.get_download().unwrap().is_empty());
}

#[test]
fn crash_before_the_transaction_leaves_the_old_state_and_the_download() {
    let mut depot = Depot::new();
    depot.append_sample_blocks();
    store_writes(&depot, [Write::StartDownload(vec![9])]);
    store_writes(
        &depot,
        [Write::ExtendDownload(vec![8]), Write::StartDownload(vec![1]), Write::ExtendDownload(vec![2])],
    );
    store_writes(&depot, [Write::ExtendDownload(vec![3])]);
    open_storage(&depot).unwrap().checkpoints.write_state(&replay_state(&depot, 3)).unwrap();
    let storage = open_storage(&depot).unwrap();
    assert_eq!((storage.ledger.height(), storage.checkpoints.list_latest().len()), (0, 0));
    assert_eq!(Reader::open(&depot.config.data_dir).unwrap().get_download().unwrap(), [1, 2, 3]);
}

#[test]
fn base_is_never_pruned_and_its_damage_is_reported() {
    let depot = create_depot_with_gap();
    let checkpoints = open_storage(&depot).unwrap().checkpoints;
    (4..=6).for_each(|height| checkpoints.write_state(&replay_state(&depot, height)).unwrap());
    assert_eq!(list_checkpoint_files(&depot), ["checkpoint-3", "checkpoint-5", "checkpoint-6"]);
    assert_eq!(Vec::from_iter(checkpoints.list_latest().iter().map(|checkpoint| checkpoint.height())), [5, 6]);

    let path = depot.config.data_dir.join("checkpoint-3");
    let mut bytes = fs::read(&path).unwrap();
    bytes[50] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_error_contains(open_storage(&depot), "checkpoint-3 is missing or damaged");
}

#[test]
fn node_with_a_gap_starts_and_serves_its_base_after_all_caches_were_deleted() {
    let depot = create_depot_with_gap();
    let expected_root = open_storage(&depot).unwrap().ledger.state_root();
    for name in list_checkpoint_files(&depot).into_iter().chain(["state.snapshot".into()]) {
        _ = fs::remove_file(depot.config.data_dir.join(name));
    }
    assert!(list_checkpoint_files(&depot).is_empty());
    let storage = open_storage(&depot).unwrap();
    assert_eq!((storage.ledger.state_root(), storage.checkpoints.list_latest()[0].height()), (expected_root, 3));
}

#[test]
fn file_of_version_1_is_converted_once_and_served_in_the_current_format() {
    let depot = create_depot_with_gap();
    let (root, old_stream) =
        include_bytes!("../../../ledger/testdata/state-stream-version-1.bin").split_first_chunk().unwrap();
    let mut proof = replay_state(&depot, 2).proof;
    proof.header.state_root = *root;
    let checkpoint = Checkpoint { proof, stream_bytes: old_stream.len(), break_even_height: 2 };
    let descriptor = postcard::to_stdvec(&(1_u8, checkpoint)).unwrap();
    let content = [old_stream, &descriptor, &(descriptor.len() as u16).to_le_bytes()].concat();
    let checksum = crc32fast::hash(&[&2_u64.to_le_bytes()[..], &content].concat());
    fs::write(depot.config.data_dir.join("checkpoint-2"), [&content[..], &checksum.to_le_bytes()].concat()).unwrap();
    let expected_stream = upgrade_state_stream(proof.header, old_stream).unwrap();
    for _ in 0..2 {
        let checkpoints = open_storage(&depot).unwrap().checkpoints;
        let stream = checkpoints.read_stream(2, 0..checkpoints.list_latest()[0].stream_bytes);
        assert_eq!(stream.as_ref(), Some(&expected_stream));
    }
}

#[test]
fn restore_fills_a_gap_only_from_an_archive_that_reaches_its_hash() {
    let depot = create_depot_with_gap();
    let mut rehearsal = Depot::new();
    (0..6).for_each(|_| rehearsal.append_block(Vec::new()));
    let restore_blocks =
        |blocks: &[CertifiedBlock]| crate::restore(&depot.config, blocks.iter().cloned().map(Ok::<_, String>));
    assert_error_contains(restore_blocks(&depot.blocks[..2]), "block 3 of the data directory is damaged or in a gap");
    assert_error_contains(restore_blocks(&rehearsal.blocks), "they differ at or before block 3");
    assert!(Reader::open(&depot.config.data_dir).unwrap().get_block(1).unwrap().is_none());

    // The state no longer depends on the base.
    fs::remove_file(depot.config.data_dir.join("checkpoint-3")).unwrap();
    let summary = depot.restore_blocks().unwrap();
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    assert_eq!((summary.height, summary.filled_block_count, reader.get_gaps().unwrap()), (6, 3, Vec::new()));
    let get_unmatched_height =
        |quantity| reader.get_unmatched_height(&depot.encode_entry(create_issue(quantity))).unwrap();
    assert_eq!([3, 9].map(get_unmatched_height), [Some(1), None]);
    fs::remove_file(depot.config.data_dir.join("state.snapshot")).unwrap();
    assert_eq!(open_storage(&depot).unwrap().ledger.block_hash(), depot.ledger.block_hash());
}

#[test]
fn missing_or_truncated_checkpoint_is_no_failure_and_is_no_longer_offered() {
    let mut depot = Depot::new();
    (0..4).for_each(|_| depot.append_block(Vec::new()));
    let checkpoints = open_storage(&depot).unwrap().checkpoints;
    (1..=2).for_each(|height| checkpoints.write_state(&replay_state(&depot, height)).unwrap());
    fs::remove_file(depot.config.data_dir.join("checkpoint-1")).unwrap();
    checkpoints.write_state(&replay_state(&depot, 3)).unwrap();
    fs::write(depot.config.data_dir.join("checkpoint-3"), []).unwrap();
    assert_eq!(checkpoints.read_stream(3, 0..10), None);
    assert_eq!(Vec::from_iter(checkpoints.list_latest().iter().map(|checkpoint| checkpoint.height())), [2]);
}

#[test]
fn checkpoint_whose_write_was_interrupted_is_written_after_the_restart() {
    let mut depot = Depot::new();
    depot.append_sample_blocks();
    depot.config.options.checkpoint_interval_blocks = std::num::NonZeroU64::new(2);
    depot.restore_blocks().unwrap();
    let path = depot.config.data_dir.join("checkpoint-2");
    let expected_bytes = fs::read(&path).unwrap();
    fs::rename(&path, path.with_extension("tmp")).unwrap();
    fs::remove_file(depot.config.data_dir.join("state.snapshot")).unwrap();
    let node = RunningNode::start(&depot.config);
    wait_until(|| path.exists());
    node.stop_node();
    assert!(fs::read(&path).unwrap() == expected_bytes);
}
