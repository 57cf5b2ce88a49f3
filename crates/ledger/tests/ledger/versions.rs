//! The released rules and formats, and the start of new rules.

use serde_json::{Value, json};
use slotledger_ledger::{
    Block, BlockError, EncodedEntry, Entry, Fragment, Ledger, RULE_VERSION, RequestError, RuleAnnouncer,
};

use crate::{
    fixture::{Fixture, create_issue, create_reverse, create_transfer},
    workload::create_block,
};

/// Replays the random entries and operations that release 0.1.0 executed, and also returns the hash of their outcomes.
fn replay_released_history() -> (Fixture, blake3::Hash) {
    let mut fixture = create_fixture(include_str!("../../testdata/release-0.1.0/genesis.json"));
    let outcomes_hash = replay_blocks(&mut fixture, include_bytes!("../../testdata/release-0.1.0/blocks.bin"));
    (fixture, outcomes_hash)
}

fn create_fixture(genesis_json: &str) -> Fixture {
    let genesis = serde_json::from_str(genesis_json).unwrap();
    Fixture { ledger: Ledger::new(&genesis), genesis }
}

/// Commits the blocks in `bytes`, and returns the hash of their outcomes.
fn replay_blocks(fixture: &mut Fixture, mut bytes: &[u8]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    while !bytes.is_empty() {
        let block;
        (block, bytes) = Block::split_first(bytes).unwrap();
        hasher.update(&postcard::to_stdvec(&fixture.commit_block(&block).outcomes).unwrap());
    }
    hasher.finalize()
}

fn compute_hashes(ledger: &Ledger, outcomes_hash: blake3::Hash) -> Value {
    let mut stream = Vec::new();
    ledger.write_state_stream(&mut stream).unwrap();
    json!({
        "block": hex::encode(ledger.block_hash()),
        "outcomes": outcomes_hash.to_string(),
        "snapshot": blake3::hash(&ledger.to_snapshot()).to_string(),
        "stream": blake3::hash(&stream).to_string(),
    })
}

#[test]
fn released_history_gives_its_recorded_hashes() {
    let (Fixture { ledger, .. }, outcomes_hash) = replay_released_history();
    let hashes = compute_hashes(&ledger, outcomes_hash);
    assert_eq!(hashes, include_str!("../../testdata/release-0.1.0/hashes.json").parse::<Value>().unwrap());
    assert_eq!(ledger.rule_version(), 1);
}

/// Replays random history `index` of release 0.2.0. One with an odd `index` continues that of release 0.1.0.
fn replay_version_2_history(index: usize) -> (Fixture, blake3::Hash) {
    let mut fixture = match index % 2 {
        0 => create_fixture(include_str!("../../testdata/release-0.2.0/genesis.json")),
        _ => replay_released_history().0,
    };
    let path = format!("{}/testdata/release-0.2.0/blocks-{index}.bin", env!("CARGO_MANIFEST_DIR"));
    let outcomes_hash = replay_blocks(&mut fixture, &std::fs::read(path).unwrap());
    (fixture, outcomes_hash)
}

#[test]
fn histories_of_rule_version_2_give_their_recorded_hashes() {
    let expected_hashes: Vec<Value> =
        serde_json::from_str(include_str!("../../testdata/release-0.2.0/hashes.json")).unwrap();
    assert_eq!(expected_hashes.len(), 4);
    for (index, expected) in expected_hashes.into_iter().enumerate() {
        let (Fixture { ledger, .. }, outcomes_hash) = replay_version_2_history(index);
        assert_eq!((ledger.rule_version(), compute_hashes(&ledger, outcomes_hash)), (2, expected), "history {index}");
    }
}

#[test]
fn ledger_of_rule_version_2_reaches_the_latest_rules_by_announcements() {
    for index in 0..4 {
        let (mut fixture, _) = replay_version_2_history(index);
        let members = fixture.ledger.committee().members();
        for (rank, depot) in members.iter().enumerate() {
            let expected_version = if rank < fixture.ledger.committee().quorum() { 2 } else { RULE_VERSION };
            assert_eq!(fixture.ledger.rule_version(), expected_version);
            let mut announcer = RuleAnnouncer::default();
            let entry = [0, 120_000_000].into_iter().find_map(|us| announcer.poll_entry(&fixture.ledger, depot, us));
            fixture.commit_entries(entry.map(|entry| (depot, entry.decode())));
        }
    }
}

#[test]
fn new_rules_start_after_the_block_in_which_a_quorum_has_announced() {
    assert_eq!(Fixture::new().ledger.rule_version(), RULE_VERSION);
    let mut fixture = Fixture::with_legacy_rules();
    for depot in 0..5 {
        assert_eq!(fixture.ledger.rule_version(), 1);
        let entry = RuleAnnouncer::default().poll_entry(&fixture.ledger, depot, 0).unwrap().decode();
        assert!(entry.is_system());
        fixture.commit_entries([(depot, entry.clone()), (depot, entry)]);
        assert_eq!(RuleAnnouncer::default().poll_entry(&fixture.ledger, depot, 0), None);
    }
    let restored_ledger = Ledger::from_snapshot(&fixture.genesis, &fixture.ledger.to_snapshot()).unwrap();
    assert_eq!((fixture.ledger.rule_version(), restored_ledger.rule_version()), (RULE_VERSION, RULE_VERSION));
    assert_eq!(RuleAnnouncer::default().poll_entry(&fixture.ledger, 6, 0), None);
}

#[test]
fn software_without_the_active_rules_executes_no_block() {
    let mut fixture = Fixture::new();
    let announcement = EncodedEntry::announce_rule_version(9).decode();
    fixture.commit_entries((0..4).map(|depot| (depot, announcement.clone())));
    fixture.commit_entries([(4, announcement)]);
    let error = fixture.ledger.execute(&create_block(3, [])).unwrap_err();
    assert_eq!(error, BlockError::UnsupportedRuleVersion { active: 9, supported: RULE_VERSION });
}

#[test]
fn announcement_waits_for_an_incomplete_operation_until_the_timeout() {
    let (mut fixture, mut announcer) = (Fixture::with_legacy_rules(), RuleAnnouncer::default());
    for (index, monotonic_us) in [(0, 0), (1, 200_000_000)] {
        fixture.commit_entries([(0, Entry::Admin(Fragment { index, last_index: 5, data: vec![1] }))]);
        assert_eq!(announcer.poll_entry(&fixture.ledger, 0, monotonic_us), None);
    }
    assert!(announcer.poll_entry(&fixture.ledger, 0, 320_000_000).is_some());
}

#[test]
fn first_version_refuses_what_the_released_software_cannot_read() {
    let mut fixture = Fixture::with_legacy_rules();
    let request = serde_json::from_value(create_issue(1_u64 << 32, 1)).unwrap();
    assert!(matches!(fixture.ledger.resolve_request(&request), Err(RequestError::NewerRulesRequired(_, 2))));
    let outcome = fixture.ledger.predict_outcome(0, &request.resolve(fixture.ledger.catalog()).unwrap());
    assert_eq!(outcome.rejection().unwrap().code(), "newer_rules_required");
    assert!(fixture.suspend_depots(&[6]).unwrap_err().contains("needs rule version 2"));
}

#[test]
fn upgrade_keeps_the_state_and_earlier_entries_stay_reversible() {
    let (mut fixture, _) = replay_released_history();
    let issue = fixture.assert_applied(5, create_issue(777, 5));
    let waybill = fixture.assert_applied(5, create_transfer(500, 1));
    fixture.assert_applied(1, json!({"kind": "confirm", "item": "rice", "quantity": 100, "counterparty": 5}));
    let get_views = |ledger: &Ledger| {
        (
            ledger.get_balances(None),
            ledger.get_waybills(None),
            Vec::from_iter((0..800).map(|card| ledger.get_household(card))),
        )
    };
    let expected_views = get_views(&fixture.ledger);
    fixture.commit_entries((0..7).map(|depot| (depot, EncodedEntry::announce_rule_version(2).decode())));
    assert_eq!(fixture.ledger.rule_version(), 2);
    assert!(get_views(&fixture.ledger) == expected_views);
    fixture.assert_applied(4, create_issue(777, 2));
    fixture.assert_applied(5, create_reverse(issue));
    fixture.assert_applied(5, json!({"kind": "return", "waybill": waybill}));
    assert_eq!((fixture.get_rice_allowance(777).used, fixture.get_stock(5, "rice")), (2, 99_900));
}

#[test]
fn start_of_rule_version_5_keeps_the_nonce_scheduled_operations_and_pending_proposals() {
    let mut fixture = Fixture::with_rule_version(4);
    fixture.schedule_operation(1, json!({"update": {"register_households": {"card": 1, "size": 3}}}));
    let bundle = fixture.create_bundle(json!([{"update": {"register_households": {"card": 2, "size": 4}}}]));
    let publication = fixture.publish_bundle(0, &bundle).unwrap();
    fixture.submit_message(0, &fixture.sign_approval(&publication, 0)).unwrap();
    let next_nonce = fixture.ledger.get_admin_view().next_nonce;

    fixture.announce_rules(5);
    fixture.commit_entries([]);
    assert_eq!((fixture.ledger.rule_version(), fixture.ledger.get_admin_view().next_nonce), (5, next_nonce));
    fixture.submit_message(1, &fixture.sign_approval(&publication, 1)).unwrap();
    fixture.advance_days(1);
    assert_eq!([1, 2].map(|card| fixture.ledger.get_household(card).size), [3, 4]);
}
