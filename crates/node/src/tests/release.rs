//! A data directory that a release wrote must keep opening. `write_release_directory` adds that of a new release.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use slotledger_crypto::Scheme;
use slotledger_ledger::{EntryRequest, Genesis, Ledger, Operation};
use slotledger_replica::Store;

use super::activity::search_ids;
use super::cluster::{Cluster, get_today, start_medium};
use super::fixture::{RunningNode, SUPERVISOR, copy_directory, create_config, sign_operation, wait_until};
use crate::storage::{Reader, Storage, write_snapshot};

fn get_release_directory(version: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("testdata/release-{version}"))
}

fn read_json<T: serde::de::DeserializeOwned>(path: PathBuf) -> T {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// That release kept no count of its transactions, so the log equals one after an earlier power cut.
#[test]
#[should_panic(expected = "known bug: a cut log of release 0.2.0 opens")]
fn truncated_log_of_release_0_2_0_is_named_as_damage() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/data/release-0.2.0/lock");
    let genesis: Genesis = read_json(source.join("genesis.json"));
    let read_last_ticket = |divisor: u64| {
        let directory = tempfile::tempdir().unwrap();
        copy_directory(&source.join("node-0/data"), directory.path());
        let log = fs::File::options().write(true).open(directory.path().join("ledger.db-wal")).unwrap();
        log.set_len(log.metadata().unwrap().len() / divisor).unwrap();
        let _storage = Storage::open(directory.path(), &genesis, 0).ok()?;
        Some(Reader::open(directory.path()).unwrap().get_last_ticket().unwrap())
    };
    let (whole_ticket, truncated_ticket) = (read_last_ticket(1).unwrap(), read_last_ticket(2));
    assert!(truncated_ticket < Some(whole_ticket), "the removed half has no submission");
    assert_eq!(truncated_ticket, None, "known bug: a cut log of release 0.2.0 opens");
}

#[test]
fn data_directory_of_release_0_1_0_opens_whole() {
    let source = get_release_directory("0.1.0");
    let (directory, medium) = (tempfile::tempdir().unwrap(), start_medium());
    let genesis: Genesis = read_json(source.join("genesis.json"));
    let config = create_config(directory.path(), &genesis, 0, medium.local_address());
    copy_directory(&source.join("data"), &config.data_dir);
    let stored_ledger = Storage::open(&config.data_dir, &genesis, 0).unwrap().ledger;
    let snapshot = Ledger::from_snapshot(&genesis, &fs::read(config.data_dir.join("state.snapshot")).unwrap()).unwrap();
    assert!((1..stored_ledger.height()).contains(&snapshot.height()));

    let reader = Reader::open(&config.data_dir).unwrap();
    let mut ledger = Ledger::new(&genesis);
    while let Some(stored) = reader.get_block(ledger.height() + 1).unwrap() {
        stored.block.verify_certificate(&Scheme::bls(), ledger.committee(), &genesis.chain_id()).unwrap();
        let execution = ledger.execute(&stored.block.block).unwrap();
        assert_eq!(reader.get_header(&stored, &genesis.chain_id()).unwrap(), execution.header);
        assert!(execution.outcomes.iter().enumerate().all(|(index, outcome)| stored.get_outcome(index) == outcome));
        ledger.apply(execution);
    }
    assert_eq!(ledger.to_snapshot(), stored_ledger.to_snapshot());
    assert_eq!(reader.get_committee_changes(1..=ledger.height(), u32::MAX).unwrap().len(), 1);
    assert!(reader.get_voting_state().unwrap().is_some());
    assert!(reader.get_unmatched_height(&reader.find_submission("lost").unwrap().unwrap().entry).unwrap().is_some());

    // The core reports a pending entry only after it has accepted the stored votes.
    let node = RunningNode::start(&config);
    wait_until(|| node.send_get("/v1/status").json["pending_count"] == 1);
    assert_eq!(list_results(&node), read_json::<Value>(source.join("submissions.json")));
    assert_eq!(search_ids(&node, "card=5"), ["entry-5", "entry-2"]);
    assert_eq!(search_ids(&node, "item=amoxicillin"), ["entry-1", "entry-0"]);
    assert_eq!(search_ids(&node, "card=17&status=pending"), ["pending"]);
    let lost_entry = node.send_get("/v1/entries/lost?allow_stale=true").json["entry"].take();
    let entries = node.send_get("/v1/entries?without_id=true&allow_stale=true").json["entries"].take();
    assert!(
        entries
            .as_array()
            .unwrap()
            .iter()
            .any(|unmatched_entry| unmatched_entry["entry"] == lost_entry && unmatched_entry["id"] == "")
    );
    let count = node.send_get("/v1/entries/entry-4?allow_stale=true").json;
    assert_eq!(search_ids(&node, &format!("sequence={}", count["sequence"])), ["entry-4"]);
    node.stop_node();
}

/// Returns the facts about each submission, without the wording, which may change.
fn list_results(node: &RunningNode) -> Value {
    let submissions = node.send_get("/v1/entries?allow_stale=true").json["entries"].take();
    let fields = ["id", "status", "outcome", "rejection_code", "height", "index", "sequence", "submitted_by", "entry"];
    let select_fields = |submission: &Value| Value::from_iter(fields.map(|field| (field, submission[field].clone())));
    submissions.as_array().unwrap().iter().map(select_fields).collect()
}

#[test]
#[ignore = "writes testdata/release-VERSION from a running cluster"]
fn write_release_directory() {
    let mut cluster = Cluster::start(get_today());
    cluster.commit_issue("lost", 2, None);
    cluster.restart_first_node(|config| fs::remove_dir_all(&config.data_dir).unwrap());
    cluster.nodes[0].wait_until_ready();
    assert_eq!(cluster.submit_issue("lost", 2, 0, Some(0)).json["status"], "unknown");
    let genesis = cluster.configs[0].load_genesis().unwrap();
    let requests = [
        json!({"kind": "receive", "item": "amoxicillin", "quantity": 90, "lot": "A-1", "expires_on": "2099-01-31"}),
        json!({"kind": "transfer", "item": "amoxicillin", "quantity": 30, "counterparty": 1}),
        json!({"kind": "basket", "household": 5, "lines": [
            {"item": "rice", "quantity": 5}, {"item": "oil", "quantity": "1.5 l"},
        ]}),
        json!({"kind": "issue", "item": "rice", "quantity": 49, "household": 17}),
        json!({"kind": "count", "item": "diesel", "quantity": 19_990, "reason_code": "missing", "has_unbooked_documents": false}),
        json!({"kind": "replace_card", "household": 5, "new_card": 6}),
    ];
    let operation = sign_operation(&Ledger::new(&genesis), Operation::SetWeight { depot: 2, weight: 5 });
    let operation = operation.iter().map(|request: &EntryRequest| json!(request));
    for (index, mut request) in requests.into_iter().chain(operation).enumerate() {
        request["id"] = format!("entry-{index}").into();
        let reply = cluster.nodes[0].send_request("POST", "/v1/entries?wait_s=180", SUPERVISOR, &request.to_string());
        assert_eq!(reply.status, 200, "{}", reply.json);
    }
    cluster.restart_first_node(|config| {
        write_snapshot(&config.data_dir, &Storage::open(&config.data_dir, &genesis, 0).unwrap().ledger).unwrap();
    });
    cluster.nodes[0].wait_until_ready();
    cluster.commit_issue("after-snapshot", 3, None);
    cluster.medium.set_partitions(&[vec![0]]);
    assert_eq!(cluster.submit_issue("pending", 4, 0, None).status, 202);

    let destination = get_release_directory(env!("CARGO_PKG_VERSION"));
    let results = list_results(&cluster.nodes[0]);
    cluster.nodes.remove(0).stop_node();
    let config = &cluster.configs[0];
    copy_directory(&config.data_dir, &destination.join("data"));
    fs::write(destination.join("genesis.json"), format!("{:#}\n", json!(genesis))).unwrap();
    fs::write(destination.join("submissions.json"), format!("{results:#}\n")).unwrap();
}
