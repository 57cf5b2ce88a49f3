//! Reading the state of a data directory that may be forged, or belong to a running node of an earlier release.

use std::path::Path;

use slotledger_crypto::NodeSet;
use slotledger_ledger::{Genesis, Operation};

use super::fixture::{Depot, RunningNode, assert_error_contains, copy_directory};
use super::storage::{create_depot_with_history, open_storage};
use crate::read_certified_state;
use crate::storage::{Storage, write_snapshot};

fn read_state_root(depot: &Depot) -> Result<[u8; 32], crate::StorageError> {
    read_certified_state(&depot.config.data_dir, &depot.genesis, depot.config.index).map(|ledger| ledger.state_root())
}

#[test]
fn state_is_read_beside_a_running_node_and_across_a_change_of_the_committee_and_a_gap() {
    let mut depot = create_depot_with_history();
    let node = RunningNode::start(&depot.config);
    assert_eq!(read_state_root(&depot).unwrap(), depot.ledger.state_root());
    node.stop_node();
    depot.append_block(Vec::new());
    depot.install_checkpoint();
    assert_eq!(read_state_root(&depot).unwrap(), depot.ledger.state_root());
    depot.append_operation(Operation::SetWeight { depot: 2, weight: 7 });
    depot.store_blocks();
    assert_eq!(read_state_root(&depot).unwrap(), depot.ledger.state_root());
    assert_eq!(open_storage(&depot).unwrap().ledger.state_root(), depot.ledger.state_root());
}

#[test]
fn state_that_the_committee_did_not_sign_is_refused() {
    let mut depot = create_depot_with_history();
    depot.append_block(Vec::new());
    depot.blocks[3].certificate = depot.blocks[2].certificate;
    depot.store_blocks();
    assert_error_contains(read_state_root(&depot), "block 4 is not certified");
    write_snapshot(&depot.config.data_dir, &depot.ledger).unwrap();
    assert_error_contains(read_state_root(&depot), "block 4 is not certified");

    // A valid last certificate does not count unless each earlier committee has signed for the next.
    let mut depot = Depot::new();
    depot.append_sample_blocks();
    depot.append_block(Vec::new());
    depot.blocks[2].certificate.aggregate.signers = NodeSet::full(1);
    depot.store_blocks();
    assert_error_contains(read_state_root(&depot), "block 4 is not certified");
}

#[test]
fn state_of_each_earlier_release_is_read_without_a_migration() {
    let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/data");
    for version in ["0.1.0", "0.2.0", "0.3.0"] {
        for (name, depot) in ["lock", "checkpoint"].into_iter().flat_map(|name| (0..4).map(move |depot| (name, depot)))
        {
            let (source, directory) =
                (releases.join(format!("release-{version}/{name}")), tempfile::tempdir().unwrap());
            let genesis: Genesis = slotledger_files::read_json(&source.join("genesis.json")).unwrap();
            copy_directory(&source.join(format!("node-{depot}/data")), directory.path());
            let read_files = || {
                ["ledger.db", "ledger.db-wal"].map(|it| std::fs::read(directory.path().join(it)).unwrap_or_default())
            };
            let old_files = read_files();
            let ledger = read_certified_state(directory.path(), &genesis, depot).unwrap();
            assert!(read_files() == old_files, "{version} {name} {depot}");
            let opened_ledger = Storage::open(directory.path(), &genesis, depot).unwrap().ledger;
            assert_eq!(ledger.header(), opened_ledger.header(), "{version} {name} {depot}");
        }
    }
}
