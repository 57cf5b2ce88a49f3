//! Requests that race the storage thread and each other.

use std::sync::Barrier;
use std::thread;

use serde_json::{Value, json};
use slotledger_replica::{Store, WriteBatch};

use super::cluster::{Cluster, get_today};
use super::fixture::{Depot, Reply, RunningNode, SUPERVISOR, create_issue};
use super::restore::create_pending_submission;
use super::storage::open_storage;
use crate::storage::Reader;

pub fn post_entry(node: &RunningNode, id: &str, mut entry: Value, wait_s: u32) -> Reply {
    entry["id"] = id.into();
    node.send_request("POST", &format!("/v1/entries?wait_s={wait_s}"), SUPERVISOR, &entry.to_string())
}

#[test]
fn transaction_between_two_statements_of_a_query_is_not_damage() {
    let depot = Depot::new();
    let entry = depot.encode_entry(create_issue(1));
    let mut writer = open_storage(&depot).unwrap().writer;
    let reader = Reader::open(&depot.config.data_dir).unwrap();
    thread::scope(|scope| {
        let writer_thread = scope.spawn(|| {
            for ticket in 1..=300 {
                let submissions = vec![create_pending_submission(ticket, &ticket.to_string(), &entry)];
                let abandoned_tickets = Vec::from_iter((ticket > 1).then(|| ticket - 1));
                writer.write_batch(&WriteBatch { submissions, abandoned_tickets, ..WriteBatch::default() }).unwrap();
            }
        });
        while !writer_thread.is_finished() {
            let pending_submissions = reader.get_pending_submissions().unwrap();
            assert!(pending_submissions.len() <= 1);
            let next_ticket = pending_submissions.first().map_or(1, |submission| submission.ticket + 1);
            reader.find_submission(&next_ticket.to_string()).unwrap();
        }
    });
}

#[test]
fn late_issue_is_never_queued_behind_a_count_that_may_include_it() {
    let cluster = Cluster::start(get_today());
    let node = &cluster.nodes[0];
    // Without commits, only the queue has the counts.
    cluster.medium.set_partitions(&[vec![0]]);
    let balances = node.send_get("/v1/balances?depot=0").json;
    for row in balances["balances"].as_array().unwrap().iter().filter(|row| row["stock"] != 0) {
        let (item, stock) = (&row["item"], row["stock"].as_u64().unwrap());
        let count = json!({"kind": "count", "item": item, "quantity": stock - 40, "has_unbooked_documents": false});
        let late_issue = json!({"kind": "late_issue", "item": item, "quantity": 40, "recipient": "clinic-1", "issued_on": get_today()});
        let barrier = &Barrier::new(2);
        let [count, late_issue] = thread::scope(|scope| {
            let post_together = |entry: Value| {
                scope.spawn(move || {
                    barrier.wait();
                    post_entry(node, &format!("{}/{item}", entry["kind"]), entry, 0)
                })
            };
            [count, late_issue].map(post_together).map(|thread| thread.join().unwrap())
        });
        assert_eq!(count.status, 202, "{}", count.json);
        if late_issue.status != 422 {
            assert!(late_issue.json["ticket"].as_u64().unwrap() < count.json["ticket"].as_u64().unwrap(), "{item}");
        }
    }
}

#[test]
fn count_is_checked_against_the_stored_entries_since_its_book_quantity() {
    let cluster = Cluster::start(get_today());
    let node = &cluster.nodes[0];
    let apply_entry = |id: &str, entry: Value| {
        let reply = post_entry(node, id, entry, 60);
        assert_eq!(reply.json["outcome"], "applied", "{id}: {}", reply.json);
        reply.json["sequence"].clone()
    };
    let create_entry =
        |kind: &str, quantity: u64| json!({"kind": kind, "item": "rice", "quantity": quantity, "occurred_on": "now"});
    let mut count = json!({
        "kind": "count", "item": "rice", "quantity": 100_480, "book_quantity": 100_500, "has_unbooked_documents": false,
    });
    let duplicate = apply_entry("duplicate", create_entry("receive", 500));
    assert_eq!(cluster.get_stock("rice"), 100_500);
    apply_entry("write-off", create_entry("write_off", 3));
    let mistake = apply_entry("mistake", create_entry("write_off", 7));
    apply_entry("undo-mistake", json!({"kind": "reverse", "target_sequence": mistake}));
    assert_eq!(post_entry(node, "count", count.clone(), 60).json["question"]["code"], "counted_entries");
    let mut answered_count = count.clone();
    answered_count["is_counted"] = false.into();
    let sequence = apply_entry("count", answered_count);
    assert_eq!(cluster.get_stock("rice"), 100_477);

    let mut reversal = json!({"kind": "reverse", "target_sequence": duplicate});
    assert_eq!(post_entry(node, "undo", reversal.clone(), 60).json["question"]["code"], "counted_reversal");
    reversal["ignore_later_counts"] = true.into();
    apply_entry("undo", reversal);
    assert_eq!(cluster.get_stock("rice"), 99_977);
    assert_eq!(post_entry(node, "recount", count.clone(), 60).status, 422);
    // Neither statement is part of a count's content.
    count["after_sequence"] = duplicate;
    assert_eq!(apply_entry("count", count), sequence);
}
