//! The votes and the lock that release 0.1.0 stored stay in force.

use std::{fs, path::Path};

use rusqlite::Connection;
use slotledger_consensus::statement::get_legacy_notarize_message;
use slotledger_consensus::wire::*;
use slotledger_crypto::{Digest, NodeSet, Scheme, SecretKey};
use slotledger_ledger::{CertifiedBlock, Outcome};

use crate::harness::{Disk, Host, PEERS, Script, TARGET};
use crate::vote_record::report_equal_heights;
use crate::{STALE_ROUND, assert_locked};

const LOCKED_BLOCK_HASH: &str = "0781af7a4a768751acc80328b83bf1c7bd7b68a5f60a6b2807ba9df3c2b0e4b2";
const CHECKSUM_BYTES: usize = 4;

fn read_disk(database_path: &Path) -> Disk {
    let connection = Connection::open(format!("file:{}?immutable=1", database_path.display())).unwrap();
    let read_rows = |query: &str| -> Vec<Vec<u8>> {
        let mut statement = connection.prepare(query).unwrap();
        let rows = statement.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap().map(Result::unwrap);
        rows.map(|data| data[..data.len() - CHECKSUM_BYTES].to_vec()).collect()
    };
    let decode_block = |data: Vec<u8>| {
        let (_, bytes) = postcard::take_from_bytes::<(Digest, Vec<(usize, Outcome)>)>(&data).unwrap();
        CertifiedBlock::from_bytes(bytes).unwrap()
    };
    let blocks = read_rows("SELECT data FROM blocks ORDER BY height").into_iter().map(decode_block).collect();
    Disk { blocks, voting_state: read_rows("SELECT data FROM voting_state").pop(), ..Disk::default() }
}

#[test]
fn the_block_that_the_first_release_locked_is_the_one_that_commits() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/data/release-0.1.0/lock");
    let read_text = |path: &str| fs::read_to_string(directory.join(path)).unwrap();
    let read_key =
        |index| SecretKey::from_bytes(&hex::decode(read_text(&format!("node-{index}/node.key")).trim()).unwrap());
    let secret_keys = (0..4).map(read_key).collect::<Result<_, _>>().unwrap();
    let genesis = serde_json::from_str(&read_text("genesis.json")).unwrap();
    let disk = read_disk(&directory.join(format!("node-{TARGET}/data/ledger.db")));
    let mut script = Script { host: Host::new(genesis, secret_keys, Scheme::bls(), disk), certifies_leases: false };
    script.wait_for_stall();
    report_equal_heights(&mut script, &PEERS);

    let tip = script.host.node.chain().view().tip().unwrap().clone();
    let [other, _] = Script::create_siblings(&script.get_ledger());
    assert_eq!(script.poll_notarize(&other, 1), STALE_ROUND);
    assert_locked(script.poll_notarize(&other, 2));
    let id = script.send_proposal(3, Motion::Finalize(get_hash_prefix(&tip.candidate.hash()), tip.attestation, None));
    assert_eq!(script.poll_proposal(id), Ok(()));
    let votes = script.sign_aggregate(&PEERS, &Script::get_commit_message(&tip.candidate));
    script.run_plan(Plan { proposal: Some(id), certificate: Some(Votes(votes)), ..Plan::default() });
    assert_eq!(hex::encode(script.get_ledger().block_hash()), LOCKED_BLOCK_HASH);
}

#[test]
fn a_notarization_of_the_first_release_cannot_hide_a_missing_depot_or_grant_a_lease() {
    let mut script = Script::at_genesis(1);
    script.commit_boot_entry();
    let [block, _] = Script::create_siblings(&script.get_ledger());
    script.introduce_block(&block);
    let message = get_legacy_notarize_message(&block.ledger.chain_id(), 2, 1, &block.hash(), true);
    let origin = Origin::Legacy { round: 1, needs_owners: true, signatures: None };
    let required = [block.block.batches[0].depot].into_iter().collect();
    let valid = Attestation {
        origin,
        required,
        lease: Lease::default(),
        votes: script.sign_aggregate(&PEERS, &message),
        confirmations: None,
    };
    let without_depot =
        Attestation { required: NodeSet::new(), votes: script.sign_aggregate(&[0, 2, 3], &message), ..valid };
    let signatures = Some(Votes(script.sign_aggregate(&[1], b"other")));
    let prefix = get_hash_prefix(&block.hash());
    for attestation in [
        without_depot,
        Attestation { origin: Origin::Legacy { round: 1, needs_owners: false, signatures: None }, ..without_depot },
        Attestation { origin: Origin::Legacy { round: 1, needs_owners: true, signatures }, ..without_depot },
        Attestation { lease: Lease { end: 1, ..Lease::default() }, ..valid },
    ] {
        assert!(script.poll_motion(Motion::Finalize(prefix, attestation, None)).is_err(), "{attestation:?}");
    }
    assert_eq!(script.poll_motion(Motion::Finalize(prefix, valid, None)), Ok(()));
}
