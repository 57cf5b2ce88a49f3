use slotledger_ledger::{EncodedEntry, Outcome};
use slotledger_replica::{Store, Submission, SubmissionState, WriteBatch};

use super::fixture::{Depot, assert_error_contains, create_issue};
use super::storage::{create_depot_with_history, damage_rows, open_storage};
use crate::RestoreSummary;
use crate::storage::Reader;

pub fn create_pending_submission(ticket: u64, id: &str, entry: &EncodedEntry) -> Submission {
    Submission {
        ticket,
        id: Some(id.into()),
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
        [known, ambiguous, unsent].map(|entry| reader.get_orphan_height(&entry).unwrap()),
        [None, Some(3), None]
    );
}

#[test]
fn restore_replaces_damaged_blocks_or_fails() {
    let depot = create_depot_with_history();
    damage_rows(&depot, "blocks");
    let first_blocks = depot.blocks[..2].iter().cloned().map(Ok::<_, std::io::Error>);
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    assert_error_contains(depot.restore_blocks(), "block 3 fails its checksum");
    damage_rows(&depot, "blocks WHERE height = 3");
    assert_error_contains(
        crate::restore(&depot.config, first_blocks.take(1)),
        "block 2 of the data directory is damaged",
    );
    assert_eq!(depot.restore_blocks().unwrap().filled_block_count, 1);
    assert_eq!(Vec::from_iter((1..=3).map(|height| reader.get_existing_block(height).unwrap().block)), depot.blocks);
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
