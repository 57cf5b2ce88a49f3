//! The feed of movements, through restarts, gaps and an upgrade.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::cluster::{Cluster, get_today};
use super::fixture::{Depot, Reply, RunningNode, copy_directory, create_config, create_issue};

fn read_page(depot: &Depot, query: &str) -> Reply {
    let node = RunningNode::start(&depot.config);
    let reply = node.send_get(&format!("/v1/movements?allow_stale=true&{query}"));
    node.stop_node();
    reply
}

fn read_next_page(depot: &Depot, page: &Value) -> Reply {
    read_page(depot, &format!("after={}", page["cursor"].as_str().unwrap()))
}

fn create_receipt(quantity: u64) -> Value {
    json!({"kind": "receive", "item": "rice", "quantity": quantity})
}

#[test]
fn pages_add_up_to_every_balance_with_a_restart_between_them() {
    let mut depot = Depot::new();
    let opening_balances = depot.ledger.get_balances(None);
    for index in 0..12 {
        depot.append_requests(index % 4, &Vec::from_iter((1..=200).map(create_receipt)));
        (0..30).for_each(|_| depot.append_block(Vec::new()));
    }
    let date = depot.ledger.date();
    let receipt = json!({"kind": "receive", "item": "amoxicillin", "quantity": 9, "lot": "A", "expires_on": "2099-01-01", "supplier": "WHO", "occurred_on": date});
    let transfer = json!({"kind": "transfer", "item": "amoxicillin", "quantity": 4, "counterparty": 0});
    let sequence = depot.append_requests(2, &[receipt, create_issue(51), create_issue(5), transfer]);
    depot.append_requests(2, &[json!({"kind": "reverse", "target_sequence": sequence + 2})]);
    depot.store_blocks();
    let mut pages = vec![read_page(&depot, "").json];
    while let Some(page) = pages.last().filter(|page| page["has_more"] == true) {
        pages.push(read_next_page(&depot, page).json);
    }
    let movements = Vec::from_iter(pages.iter().flat_map(|page| page["movements"].as_array().unwrap()));
    assert_eq!((pages.len(), movements.len()), (3, 2404));
    let mut changes = BTreeMap::<String, i64>::new();
    for movement in &movements {
        *changes.entry(json!([movement["depot"], movement["item"]]).to_string()).or_default() +=
            movement["quantity"].as_i64().unwrap();
    }
    for (old, new) in opening_balances.iter().zip(depot.ledger.get_balances(None)) {
        let change = changes.get(&json!([old.depot, old.item]).to_string()).unwrap_or(&0);
        assert_eq!(old.stock as i64 + change, new.stock as i64, "{old:?}");
    }
    let fields = ["kind", "sequence", "lot", "household", "occurred_on", "supplier", "target_sequence", "date"];
    let expected = json!([
        ["receive", sequence, "A", null, date, "WHO", null, date],
        ["issue", sequence + 2, null, 17, null, null, null, date],
        ["transfer_out", sequence + 3, "A", null, null, null, null, date],
        ["issue", sequence + 4, null, null, null, null, sequence + 2, date],
    ]);
    assert_eq!(json!(Vec::from_iter(movements[2400..].iter().map(|it| fields.map(|name| &it[name])))), expected);
    let page = read_next_page(&depot, &pages[2]).json;
    assert_eq!((&page["movements"], &page["cursor"]), (&json!([]), &pages[2]["cursor"]));
}

#[test]
fn gap_is_an_error_until_restore_fills_it() {
    let mut depot = Depot::new();
    depot.append_requests(2, &[create_receipt(1)]);
    depot.append_block(Vec::new());
    depot.store_blocks();
    depot.append_requests(2, &[create_receipt(2)]);
    depot.append_requests(2, &[create_receipt(3)]);
    depot.install_checkpoint();
    depot.append_requests(2, &[create_receipt(4)]);
    depot.store_blocks();
    let list_quantities =
        |page: &Value| Value::from_iter(page["movements"].as_array().unwrap().iter().map(|it| it["quantity"].clone()));
    let page = read_page(&depot, "").json;
    assert_eq!((list_quantities(&page), &page["has_more"]), (json!([1]), &json!(true)));
    read_next_page(&depot, &page).assert_problem(410, "blocks 3 to 4");
    for height in [1, 3] {
        read_page(&depot, &format!("after_height={height}")).assert_problem(410, "after_height=4");
    }
    assert_eq!(list_quantities(&read_page(&depot, "after_height=4").json), json!([4]));
    depot.restore_blocks().unwrap();
    assert_eq!(list_quantities(&read_next_page(&depot, &page).json), json!([2, 3, 4]));
    for (query, status, detail) in [
        ("after=2-0011223344556677", 409, "another ledger"),
        ("after=0-0011223344556677", 409, "another ledger"),
        ("after=99-0011223344556677", 503, "99"),
        ("after=2", 422, "expected a page's cursor"),
        ("after=2&after_height=2", 422, "mutually exclusive"),
    ] {
        read_page(&depot, query).assert_problem(status, detail);
    }
}

fn create_depot_of_release_0_1_0() -> Depot {
    let mut depot = Depot::new();
    let source = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("testdata/release-0.1.0");
    depot.genesis = serde_json::from_slice(&std::fs::read(source.join("genesis.json")).unwrap()).unwrap();
    depot.config = create_config(depot.directory.path(), &depot.genesis, 0, ([127, 0, 0, 1], 0).into());
    copy_directory(&source.join("data"), &depot.config.data_dir);
    depot
}

#[test]
#[should_panic(expected = "known bug: the feed lacks the blocks from before release 0.4.0")]
fn feed_has_the_blocks_from_before_the_upgrade() {
    let status = read_page(&create_depot_of_release_0_1_0(), "").status;
    assert_eq!(status, 200, "known bug: the feed lacks the blocks from before release 0.4.0");
}

#[test]
fn blocks_from_before_the_upgrade_are_a_gap() {
    let depot = create_depot_of_release_0_1_0();
    let height = super::storage::open_storage(&depot).unwrap().ledger.height();
    read_page(&depot, "").assert_problem(410, &format!("blocks 1 to {height};"));
    assert_eq!(read_page(&depot, &format!("after_height={height}")).json["movements"], json!([]));
}

#[test]
fn wait_ends_with_the_next_movement_of_another_depot() {
    let cluster = Cluster::start(get_today());
    let cursor = cluster.nodes[1].send_get("/v1/movements").json["cursor"].take();
    let path = format!("/v1/movements?wait_s=240&after={}", cursor.as_str().unwrap());
    let (page, entry) = std::thread::scope(|scope| {
        let follower = scope.spawn(|| cluster.nodes[1].send_get(&path).json);
        let entry = cluster.commit_issue("a", 5, None);
        (follower.join().unwrap(), entry)
    });
    let fields = ["depot", "item", "quantity", "height"].map(|name| &page["movements"][0][name]);
    assert_eq!(json!(fields), json!([0, "rice", -5, entry["height"]]));
}

#[test]
fn page_holds_no_block_while_it_searches_a_further_chunk() {
    let mut depot = Depot::new();
    depot.append_requests(0, &[create_receipt(1)]);
    (0..1024).for_each(|_| depot.append_block(Vec::new()));
    depot.append_requests(0, &[create_receipt(2)]);
    depot.store_blocks();
    let page = read_page(&depot, "").json;
    assert_eq!((page["movements"].as_array().unwrap().len(), &page["has_more"]), (1, &json!(true)));
    assert_eq!(read_next_page(&depot, &page).json["movements"][0]["quantity"], 2);
}
