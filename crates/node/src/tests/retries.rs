//! Retries across changes of the catalog.

use std::cell::Cell;
use std::fs;

use serde_json::{Value, json};
use slotledger_http_api::Role;
use slotledger_ledger::{EncodedEntry, Item, Ledger, Operation, Proposal, RepeatMatch};
use slotledger_replica::Store;
use slotledger_replica::{AdmissionError, Admitted, Attempt, Draft, Refusal, Replica};

use super::cluster::{Cluster, get_today};
use super::concurrency::post_entry;
use super::fixture::{Depot, SUPERVISOR, sign_operation_with_nonce, sign_proposal};
use super::restore::store_pending_submission;
use crate::storage::Reader;

impl Cluster {
    /// Commits `operation` through node 1, and waits until node 0 has it.
    pub fn commit_operation(&self, operation: Operation) {
        let ledger = Ledger::new(&self.configs[0].load_genesis().unwrap());
        let nonce = self.nodes[1].send_get("/v1/admin").json["next_nonce"].as_u64().unwrap();
        for (index, request) in sign_operation_with_nonce(&ledger, nonce, operation).iter().enumerate() {
            let reply = post_entry(&self.nodes[1], &format!("operation/{nonce}/{index}"), json!(request), 180).json;
            assert_eq!(reply["outcome"], "applied", "{reply}");
        }
        super::fixture::wait_until(|| self.nodes[0].send_get("/v1/admin").json["next_nonce"] == nonce + 1);
    }

    pub fn set_item(&self, code: &str, change: impl FnOnce(&mut Item)) {
        let catalog = Ledger::new(&self.configs[0].load_genesis().unwrap()).catalog().clone();
        let mut item = catalog.items.into_iter().find(|item| item.code == code).unwrap();
        change(&mut item);
        self.commit_operation(Operation::SetItem(item));
    }

    pub fn replace_first_disk(&mut self) {
        self.restart_first_node(|config| fs::remove_dir_all(&config.data_dir).unwrap());
        self.nodes[0].wait_until_ready();
    }
}

fn create_receipt(item: &str, quantity: &str) -> Value {
    json!({"kind": "receive", "item": item, "quantity": quantity})
}

fn create_retry(mut entry: Value, first_tried_height: u64) -> Value {
    entry["first_tried_height"] = first_tried_height.into();
    entry
}

#[test]
fn retry_gets_its_first_result_or_unknown_whatever_officers_changed() {
    let mut cluster = Cluster::start(get_today());
    cluster.set_item("oil", |item| item.name = Some("Cooking oil".into()));
    let entries = [
        ("resized-pack", create_receipt("rice", "40 bags")),
        ("removed-pack", create_receipt("diesel", "2 drums")),
        ("moved-name", create_receipt("Cooking oil", "900")),
    ];
    let post_all = |cluster: &Cluster| {
        entries.clone().map(|(id, entry)| post_entry(&cluster.nodes[0], id, create_retry(entry, 0), 180).json)
    };
    let first_replies = post_all(&cluster);
    assert!(first_replies.iter().all(|reply| reply["outcome"] == "applied"), "{first_replies:?}");
    cluster.set_item("rice", |item| item.packs = [("bag".into(), 50)].into());
    cluster.set_item("diesel", |item| item.packs = [("drum".into(), 0)].into());
    cluster.set_item("oil", |item| item.name = Some("Vegetable oil".into()));
    cluster.set_item("kerosene", |item| item.name = Some("Cooking oil".into()));
    let get_balances = |cluster: &Cluster| cluster.nodes[0].send_get("/v1/balances").json["balances"].take();
    let balances = get_balances(&cluster);

    let get_result = |reply: &Value| [reply["outcome"].clone(), reply["sequence"].clone()];
    assert_eq!(post_all(&cluster).each_ref().map(get_result), first_replies.each_ref().map(get_result));
    post_entry(&cluster.nodes[0], "resized-pack", create_receipt("rice", "41 bags"), 0).assert_problem(409, "other");

    cluster.replace_first_disk();
    let refusal = post_entry(&cluster.nodes[0], "resized-pack", create_receipt("rice", "40 bags"), 0);
    refusal.assert_problem(428, "cannot tell whether this is a retry");
    for reply in [post_all(&cluster), post_all(&cluster)].as_flattened() {
        assert_eq!(reply["status"], "unknown", "{reply}");
    }
    assert_eq!(get_balances(&cluster), balances);
    let height = refusal.headers["slotledger-height"].to_str().unwrap().parse().unwrap();
    let post_new_entry = |id, entry| post_entry(&cluster.nodes[0], id, entry, 180);
    assert_eq!(
        post_new_entry("new", create_retry(create_receipt("rice", "40 bags"), height)).json["outcome"],
        "applied"
    );
    assert_eq!(post_new_entry("base-units", create_receipt("rice", "7 kg")).json["outcome"], "applied");
    post_new_entry("invalid", create_retry(create_receipt("diesel", "2 drums"), height)).assert_problem(422, "drums");
}

#[test]
fn retry_after_a_lost_disk_is_unknown_if_only_one_try_ignores_later_counts() {
    let mut cluster = Cluster::start(get_today());
    let post_count = |cluster: &Cluster, id: &str, ignore_later_counts: bool| {
        let count = json!({
            "kind": "count", "item": id, "quantity": 900, "ignore_later_counts": ignore_later_counts,
            "has_unbooked_documents": false,
        });
        post_entry(&cluster.nodes[0], id, create_retry(count, 0), 180).json
    };
    let tries = [("rice", false), ("diesel", true)];
    for (id, ignore_later_counts) in tries {
        assert_eq!(post_count(&cluster, id, ignore_later_counts)["outcome"], "applied");
    }
    cluster.replace_first_disk();
    for (id, ignore_later_counts) in tries {
        let reply = post_count(&cluster, id, !ignore_later_counts);
        assert_eq!(reply["status"], "unknown", "{reply}");
    }
}

#[test]
fn retry_after_a_lost_disk_is_unknown_if_its_item_name_became_a_code() {
    let mut cluster = Cluster::start(get_today());
    cluster.set_item("rice", |item| item.name = Some("Basmati".into()));
    let retry = create_retry(create_receipt("Basmati", "500"), 0);
    assert_eq!(post_entry(&cluster.nodes[0], "a", retry.clone(), 180).json["outcome"], "applied");
    cluster.set_item("rice", |item| item.name = Some("Plain rice".into()));
    cluster.set_item("rice", |item| (item.code, item.name, item.opening_stock) = ("basmati".into(), None, 0));
    cluster.replace_first_disk();
    let reply = post_entry(&cluster.nodes[0], "a", retry, 180).json;
    assert_eq!(reply["status"], "unknown", "{reply}");
    let other_item = create_retry(create_receipt("diesel", "500"), 0);
    assert_eq!(post_entry(&cluster.nodes[0], "b", other_item, 180).json["outcome"], "applied");
}

#[test]
fn retry_after_a_lost_disk_is_unknown_if_a_pack_took_or_left_the_name_of_its_metric_unit() {
    for pack_sizes in [[None, Some(25)], [Some(25), None]] {
        let mut cluster = Cluster::start(get_today());
        let set_pack = |cluster: &Cluster, size: Option<u64>| {
            cluster.set_item("rice", |item| match size {
                Some(size) => _ = item.packs.insert("t".into(), size),
                None => _ = item.packs.remove("t"),
            });
        };
        set_pack(&cluster, pack_sizes[0]);
        let retry = create_retry(create_receipt("rice", "2 t"), 0);
        // The name of such a pack is refused now, and an earlier release converted it to this quantity.
        let first_try = create_retry(create_receipt("rice", if pack_sizes[0].is_some() { "50" } else { "2 t" }), 0);
        assert_eq!(post_entry(&cluster.nodes[0], "a", first_try, 180).json["outcome"], "applied");
        set_pack(&cluster, pack_sizes[1]);
        cluster.replace_first_disk();
        let reply = post_entry(&cluster.nodes[0], "a", retry, 180).json;
        assert_eq!(reply["status"], "unknown", "{pack_sizes:?}: {reply}");
    }
}

#[test]
fn other_quantity_in_packs_is_new_after_a_lost_disk_while_no_pack_has_changed() {
    let mut cluster = Cluster::start(get_today());
    assert_eq!(post_entry(&cluster.nodes[0], "first", create_receipt("rice", "40 bags"), 180).status, 200);
    cluster.set_item("rice", |item| _ = item.packs.insert("pallet".into(), 1000));
    cluster.replace_first_disk();
    let reply = post_entry(&cluster.nodes[0], "second", create_receipt("rice", "20 bags"), 180);
    assert_eq!(reply.json["outcome"], "applied", "{}", reply.json);
}

/// Starts a cluster whose node 0 has 40 bags of 25 kg as an earlier release stored them, and then resizes the bag.
fn start_with_unhashed_submission() -> Cluster {
    let mut cluster = Cluster::start(get_today());
    cluster.restart_first_node(|config| {
        let mut depot = Depot::new();
        (depot.config, depot.genesis) = (config.clone(), config.load_genesis().unwrap());
        let ticket = Reader::open(&config.data_dir).unwrap().get_last_ticket().unwrap() + 1;
        store_pending_submission(&depot, ticket, "released", &depot.encode_entry(create_receipt("rice", "40 bags")));
    });
    cluster.nodes[0].wait_until_ready();
    assert_eq!(post_entry(&cluster.nodes[0], "released", create_receipt("rice", "40 bags"), 180).status, 200);
    cluster.set_item("rice", |item| item.packs = [("bag".into(), 50)].into());
    cluster
}

#[test]
fn submission_without_a_request_hash_confirms_only_the_content_that_it_had() {
    let cluster = start_with_unhashed_submission();
    for (item, quantity) in [("rice", "2 bags"), ("no such item", "9 crates"), ("rice", "2000")] {
        post_entry(&cluster.nodes[0], "released", create_receipt(item, quantity), 0)
            .assert_problem(409, "other content");
    }
    for quantity in ["40 bags", "1000"] {
        let reply = post_entry(&cluster.nodes[0], "released", create_receipt("rice", quantity), 180).json;
        assert_eq!([&reply["outcome"], &reply["entry"]["quantity"]], [&json!("applied"), &json!(1000)], "{reply}");
    }
}

#[test]
fn retry_without_a_request_hash_is_resolved_under_the_catalog_of_its_commit() {
    let mut depot = Depot::new();
    let (mut ticket, rice) = (0, depot.ledger.catalog().items[0].clone());
    let mut commit_receipt = |depot: &mut Depot, id: &str, item: &str| {
        let entry = depot.encode_entry(create_receipt(item, "40 bags"));
        ticket += 1;
        store_pending_submission(depot, ticket, id, &entry);
        depot.append_block(vec![(1, vec![entry])]);
        depot.store_blocks();
    };
    let resize_bag = |depot: &mut Depot, size: u64, effective_height: u64| {
        let item = Item { name: Some(format!("Rice {size}")), packs: [("bag".into(), size)].into(), ..rice.clone() };
        let nonce = depot.ledger.get_admin_view().next_nonce;
        let requests =
            sign_proposal(&depot.ledger, Proposal { nonce, effective_height, operation: Operation::SetItem(item) });
        depot.append_block(vec![(3, requests.into_iter().map(|it| depot.encode_entry(json!(it))).collect())]);
    };
    commit_receipt(&mut depot, "25", "rice");
    resize_bag(&mut depot, 50, 0);
    resize_bag(&mut depot, 10, 300);
    commit_receipt(&mut depot, "50", "Rice 50");
    (0..300).for_each(|_| depot.append_block(Vec::new()));
    commit_receipt(&mut depot, "10", "Rice 10");
    depot.append_block(Vec::new());
    depot.install_checkpoint();
    commit_receipt(&mut depot, "after-gap", "rice");
    resize_bag(&mut depot, 7, 0);
    depot.store_blocks();

    let reader = Reader::open(&depot.config.data_dir).unwrap();
    let view = depot.load_recovered_view(&reader);
    let mut replica = Replica::new(depot.genesis.catalog());
    for (id, item, quantity, expected) in [
        ("10", "Rice 10", "40 bags", RepeatMatch::Same),
        ("25", "rice", "40 bags", RepeatMatch::Same),
        ("25", "rice", "20 bags", RepeatMatch::Different),
        ("50", "Rice 50", "40 bags", RepeatMatch::Same),
        ("50", "Rice 10", "200 bags", RepeatMatch::Different),
        // The entry may have been pending while the bag was resized.
        ("50", "rice", "80 bags", RepeatMatch::Unknown),
        ("after-gap", "rice", "40 bags", RepeatMatch::Unknown),
    ] {
        let request = serde_json::from_value(create_receipt(item, quantity)).unwrap();
        let attempt = Attempt::new(id.into(), None, Draft::new(request, String::new(), Role::Clerk));
        let repeat_match = loop {
            match replica.admit_request(
                &view,
                &reader,
                &attempt,
                slotledger_replica::HostClock { unix_ms: 0, monotonic_us: 0, is_continuous: true },
                |_| panic!("{id} is new"),
            ) {
                Ok(Admitted::Deferred) => {}
                Ok(Admitted::Submission(_)) => break RepeatMatch::Same,
                Ok(Admitted::Unknown(_)) => break RepeatMatch::Unknown,
                Err(AdmissionError::Refused(Refusal::OtherContent(_))) => break RepeatMatch::Different,
                Err(error) => panic!("{id}: {error:?}"),
            }
        };
        assert_eq!(repeat_match, expected, "{id}: {quantity} of {item}");
    }
}

#[test]
fn entry_without_room_for_its_submitter_is_refused() {
    let cluster = Cluster::start(get_today());
    let create_transfer = |reference_length| {
        let lines =
            (0..9).map(|index| json!({"item": "amoxicillin", "quantity": 500, "lot": format!("AX27-{index:04}")}));
        let reference = "r".repeat(reference_length);
        json!({"kind": "transfer", "counterparty": 1, "lines": Value::from_iter(lines), "reference": reference})
    };
    let replies = (1..=40).rev().map(|length| post_entry(&cluster.nodes[0], "truck", create_transfer(length), 180));
    let mut has_refused_for_submitter = false;
    for reply in replies {
        if reply.status == 200 {
            let block = cluster.nodes[0].send_get(&format!("/v1/blocks/{}", reply.json["height"])).json;
            assert_eq!(block["entries"][reply.json["index"].as_u64().unwrap() as usize]["submitted_by"], "sara");
            break;
        }
        reply.assert_problem(422, "split its lines");
        has_refused_for_submitter |= reply.json["detail"].as_str().unwrap().contains("no room for the submitter");
    }
    assert!(has_refused_for_submitter);
}

#[test]
fn bound_id_is_accepted_only_at_its_depot() {
    let cluster = Cluster::start(get_today());
    let post_receipt = |index: usize, id| post_entry(&cluster.nodes[index], id, create_receipt("rice", "7"), 180);
    post_receipt(1, "@0-a").assert_problem(409, "bound to depot 0");
    cluster.nodes[1].send_get("/v1/entries/@0-a").assert_problem(404, "no entry");
    for (index, id) in [(0, "@0-a"), (1, "@1-a"), (1, "0-a"), (1, "@home-a")] {
        assert_eq!(post_receipt(index, id).json["outcome"], "applied", "{id}");
    }
    post_receipt(1, "@0-a").assert_problem(409, "bound to depot 0");
}

#[test]
fn retry_at_another_depot_applies_once() {
    let mut cluster = Cluster::start(get_today());
    let retry = create_retry(create_receipt("rice", "7"), 0);
    let mut post_retry = |index: usize, id, stated_depot: Option<&str>| {
        cluster.nodes[index].stated_depot = stated_depot.map(String::from);
        post_entry(&cluster.nodes[index], id, retry.clone(), 180)
    };
    let first_reply = post_retry(0, "a", Some("0")).json;
    assert_eq!(first_reply["outcome"], "applied");
    post_retry(1, "a", Some("0")).assert_problem(409, "bound to depot 0");
    post_retry(1, "a", None).assert_problem(422, "start its id with @1-");
    post_retry(1, "console-7", None).assert_problem(422, "start its id with @1-");
    post_retry(1, "a", Some("north")).assert_problem(400, "expected a depot's index");
    // A stored id needs no depot, and neither does one that only this depot can receive.
    assert_eq!(post_retry(0, "a", None).json["height"], first_reply["height"]);
    for id in ["@1-a", "console-0123456789abcdef0123456789abcdef"] {
        assert_eq!(post_retry(1, id, None).json["outcome"], "applied", "{id}");
    }
    cluster.nodes[1].send_get("/v1/entries/a").assert_problem(404, "no entry");
}

#[test]
#[should_panic(expected = "known bug: ids are lost with a disk")]
fn retry_after_a_lost_disk_gets_its_first_result() {
    let mut cluster = Cluster::start(get_today());
    let retry = create_retry(create_receipt("rice", "7"), 0);
    assert_eq!(post_entry(&cluster.nodes[0], "a", retry.clone(), 180).json["outcome"], "applied");
    cluster.replace_first_disk();
    let reply = post_entry(&cluster.nodes[0], "a", retry, 180);
    assert_eq!(reply.status, 200);
    assert_eq!(reply.json["outcome"], "applied", "known bug: ids are lost with a disk");
}

#[test]
fn entry_is_accepted_only_directly_after_its_previous_id() {
    let mut cluster = Cluster::start(get_today());
    let post_row = |cluster: &Cluster, id: &str, query: &str| {
        let body = json!({"id": id, "kind": "receive", "item": "rice", "quantity": 5}).to_string();
        cluster.nodes[0].send_request("POST", &format!("/v1/entries?wait_s=180&{query}"), SUPERVISOR, &body).status
    };
    for (id, query, expected_status) in [
        ("a1", "source=a&previous_id=", 200),
        ("b1", "source=b&previous_id=", 412),
        ("scan", "", 200),
        ("a2", "source=a&previous_id=a1", 200),
        ("a1", "source=a&previous_id=", 200),
        ("b1", "source=b&previous_id=scan", 412),
        ("b1", "source=b&previous_id=lost", 412),
    ] {
        assert_eq!(post_row(&cluster, id, query), expected_status, "{id} {query}");
    }
    cluster.restart_first_node(|_| {});
    cluster.nodes[0].wait_until_ready();
    assert_eq!(cluster.nodes[0].send_get("/v1/entries/a2").json["source"], "a");
    assert_eq!(post_row(&cluster, "b1", "source=b&previous_id=scan"), 412);
    assert_eq!(post_row(&cluster, "a3", "source=a&previous_id=a2"), 200);
}

#[test]
fn request_is_compared_with_a_bounded_number_of_orphans_and_may_equal_the_older_ones() {
    let mut depot = Depot::new();
    for block_index in 0..8 {
        let create_entry =
            |index: u64| depot.encode_entry(create_receipt("rice", &(1000 * block_index + index).to_string()));
        depot.append_block(vec![(1, (1..=1000).map(create_entry).collect())]);
    }
    depot.store_blocks();
    let (reader, comparison_count) = (Reader::open(&depot.config.data_dir).unwrap(), Cell::new(0));
    let find_unmatched_entry = |min_height, quantity| {
        let expected_entry = depot.encode_entry(create_receipt("rice", quantity));
        let is_match = |entry: &EncodedEntry| {
            comparison_count.update(|count| count + 1);
            *entry == expected_entry
        };
        (reader.search_unmatched_entries(min_height, is_match).unwrap(), comparison_count.take())
    };
    // The search runs on two b-trees.
    assert_eq!(find_unmatched_entry(0, "4500").0, Some(5));
    assert_eq!(find_unmatched_entry(5, "4500"), (None, 2 * 3000));
    assert_eq!(find_unmatched_entry(0, "1"), (Some(3), 2 * 5000));
}
