//! A wiped node process catches up from a checkpoint by radio, and later fills its gap from an archive.

mod fixture;

use std::convert::Infallible;
use std::fs;

use fixture::{TestCluster, expect_failure, expect_success, wait_until};
use serde_json::{Value, json};
use slotledger_ceremony::{NODE_CONFIG_FILE, read_secret_key};
use slotledger_client::EntryStatus;
use slotledger_core_api::CHECKPOINT_INTERVAL_BLOCKS;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme};
use slotledger_ledger::{Batch, Block, Certificate, CertifiedBlock, Ledger, Operation, Proposal, get_finalize_message};
use slotledger_node::{Config, decode_history, restore};

const NODES: [NodeIndex; 4] = [0, 1, 2, 3];
/// The committee changes at each multiple of this height, more often than one offer holds.
const CHANGE_INTERVAL_BLOCKS: u64 = 256;
/// The last block that the test signs. It schedules a change of the committee for the checkpoint's own block.
const PREPARED_HEIGHT: u64 = CHECKPOINT_INTERVAL_BLOCKS - 2;

fn load_config(cluster: &TestCluster, node: NodeIndex) -> Config {
    Config::load(&cluster.directory().get_node_directory(node).join(NODE_CONFIG_FILE)).unwrap()
}

fn get_status_field(cluster: &TestCluster, node: NodeIndex, name: &str) -> Value {
    json!(cluster.get_client(node).get_status().unwrap())[name].take()
}

/// Stops all nodes, and returns the longest chain that one of them has.
fn stop_cluster(cluster: &mut TestCluster) -> Vec<CertifiedBlock> {
    cluster.medium().set_partitions(&NODES.map(|node| vec![node]));
    let has_stalled = |node| get_status_field(cluster, node, "commit_age_us").as_i64() > Some(5_000_000);
    wait_until("no node commits", || NODES.into_iter().all(has_stalled).then_some(()));
    let fetch_blocks = |node| {
        let response = cluster.get_client(node).read_raw("/v1/history", &[]).unwrap();
        decode_history(&response.into_body().read_to_vec().unwrap()).unwrap()
    };
    let blocks = NODES.map(fetch_blocks).into_iter().max_by_key(Vec::len).unwrap();
    NODES.into_iter().for_each(|node| cluster.kill_node(node).unwrap());
    cluster.medium().set_partitions(&[]);
    blocks
}

/// Returns the officers' operation that gives depot 1 a new weight.
fn create_weight_change(cluster: &TestCluster, ledger: &Ledger, effective_height: u64) -> Batch {
    let (chain_id, admin) = (ledger.chain_id(), ledger.get_admin_view());
    let operation = Operation::SetWeight { depot: 1, weight: ledger.committee().get_weight(1) + 1 };
    let proposal = Proposal { nonce: admin.next_nonce, effective_height, operation };
    let keys = cluster.directory().get_officer_key_paths().into_iter().map(|path| read_secret_key(&path).unwrap());
    let signatures =
        Vec::from_iter(keys.map(|key| (key.public_key(), Scheme::bls().sign(&key, &proposal.get_message(&chain_id)))));
    let requests = proposal.attach_signatures(&chain_id, &admin.officers, &signatures).unwrap().to_requests().unwrap();
    Batch { depot: 1, entries: requests.iter().map(|request| request.resolve(ledger.catalog()).unwrap()).collect() }
}

/// Extends `blocks` to [`PREPARED_HEIGHT`], signing with the nodes' keys.
fn extend_chain(cluster: &TestCluster, blocks: &mut Vec<CertifiedBlock>) {
    let (scheme, keys) = (Scheme::bls(), NODES.map(|node| load_config(cluster, node).load_secret_key().unwrap()));
    let mut ledger = Ledger::new(cluster.directory().genesis());
    blocks.iter().for_each(|certified| ledger.apply(ledger.execute(&certified.block).unwrap()));
    for height in ledger.height() + 1..=PREPARED_HEIGHT {
        let change = match height {
            PREPARED_HEIGHT => Some(create_weight_change(cluster, &ledger, CHECKPOINT_INTERVAL_BLOCKS + 1)),
            _ => height.is_multiple_of(CHANGE_INTERVAL_BLOCKS).then(|| create_weight_change(cluster, &ledger, 0)),
        };
        let block = Block { height, batches: change.into_iter().collect() };
        ledger.apply(ledger.execute(&block).unwrap());
        let (block_hash, state_root) = (ledger.block_hash(), ledger.state_root());
        let message = get_finalize_message(&ledger.chain_id(), height, 0, &block_hash, &state_root);
        let signature = scheme.add(&keys.each_ref().map(|key| scheme.sign(key, &message))).unwrap();
        let certificate = Certificate {
            round: 0,
            child_hash: None,
            aggregate: Aggregate { signers: NodeSet::full(keys.len()), signature },
        };
        blocks.push(CertifiedBlock { block, block_hash, state_root, certificate });
    }
}

#[test]
fn wiped_node_installs_a_checkpoint_across_committee_changes_and_fills_its_gap() {
    let mut cluster = TestCluster::start(NODES.len());
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 7});
    let old_client = cluster.get_client(0);
    let height = fixture::commit_entry(&old_client, "before", &receipt).height.unwrap();
    let stock = cluster.get_stock(0, 0, "rice", height);
    let mut blocks = stop_cluster(&mut cluster);
    extend_chain(&cluster, &mut blocks);
    for node in [1, 2, 3] {
        restore(&load_config(&cluster, node), blocks.iter().cloned().map(Ok::<_, Infallible>)).unwrap();
        // The blocks have votes of the node's key that its record lacks, so its disk counts as lost.
        let path = cluster.directory().get_node_directory(node).join(NODE_CONFIG_FILE);
        let mut config = Config::load(&path).unwrap();
        config.options.resume_height = Some(PREPARED_HEIGHT);
        config.options.absent.insert(0);
        fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    }
    cluster.replace_node_disk(0, None).unwrap();
    [1, 2, 3].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    // An idle ledger commits no blocks.
    for height in PREPARED_HEIGHT..CHECKPOINT_INTERVAL_BLOCKS {
        cluster.commit_entry(1, &format!("filler-{height}"), &receipt);
    }
    let has_checkpoint =
        |node| load_config(&cluster, node).data_dir.join(format!("checkpoint-{CHECKPOINT_INTERVAL_BLOCKS}")).exists();
    wait_until("the nodes write a checkpoint", || [1, 2, 3].into_iter().all(has_checkpoint).then_some(()));
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready(0);

    let gaps = get_status_field(&cluster, 0, "history_gaps");
    assert_eq!(gaps[0]["last_height"], CHECKPOINT_INTERVAL_BLOCKS, "{gaps}");
    assert_eq!(old_client.submit_entry("before", &receipt, 0).unwrap().status, EntryStatus::Unknown);
    let height = cluster.commit_entry(0, "after", &receipt).height.unwrap();
    assert_eq!(cluster.get_stock(0, 0, "rice", height), stock + 7);
    expect_failure(cluster.run_command(0, &["export", "archive", "gap.archive"]), "lacks blocks");
    let error = cluster.get_client(0).get_block::<Value>(CHECKPOINT_INTERVAL_BLOCKS).unwrap_err();
    assert_eq!(error.get_http_status(), Some(410));
    cluster.get_client(0).get_block::<Value>(CHECKPOINT_INTERVAL_BLOCKS + 1).unwrap();
    let changes: Value = cluster.get_client(0).read("/v1/committee/changes", &[]).unwrap();
    assert_eq!(changes["changes"][15]["height"], CHECKPOINT_INTERVAL_BLOCKS);
    // A receipt verifies only with every change of the committee, and all of them are in the gap.
    expect_success(cluster.run_command(0, &["export", "receipt", "--id", "after"]));

    cluster.kill_node(0).unwrap();
    fs::remove_file(load_config(&cluster, 0).data_dir.join("state.snapshot")).unwrap();
    cluster.start_node(0).unwrap();
    assert_eq!(cluster.get_stock(0, 0, "rice", height), stock + 7);

    expect_success(cluster.run_command(1, &["export", "archive", "full.archive"]));
    cluster.kill_node(0).unwrap();
    let config_path = cluster.directory().get_node_directory(0).join(NODE_CONFIG_FILE);
    let output = cluster.run_command(0, &["restore", "full.archive", "--config", config_path.to_str().unwrap()]);
    assert!(expect_success(output).contains("blocks were stored in gaps"));
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready(0);
    assert_eq!(get_status_field(&cluster, 0, "history_gaps"), json!([]));
    expect_success(cluster.run_command(0, &["export", "archive", "gap.archive"]));
}
