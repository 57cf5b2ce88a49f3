//! Submissions that depend on what their client has searched.

use std::{fs, thread};

use serde_json::json;

use super::cluster::{Cluster, get_today};
use super::concurrency::post_entry;
use super::fixture::RunningNode;

/// Returns the HTTP status of an issue to `card`, or of a receipt without one.
fn post_checked_entry(node: &RunningNode, id: &str, card: Option<u32>, checked_id: &str) -> u16 {
    let kind = if card.is_some() { "issue" } else { "receive" };
    let entry = json!({"kind": kind, "item": "rice", "quantity": 5, "household": card, "checked_id": checked_id});
    post_entry(node, id, entry, 0).status
}

#[test]
fn entry_is_refused_if_its_search_has_a_result_after_checked_id() {
    let cluster = Cluster::start(get_today());
    for (id, card, checked_id, is_accepted) in [
        ("receipt", None, "", true),
        ("issue", Some(17), "", true),
        ("other card", Some(18), "", true),
        ("second issue", Some(17), "", false),
        ("second receipt", None, "", false),
        ("second receipt", None, "lost", false),
        ("second receipt", None, "receipt", true),
        ("second issue", Some(17), "issue", true),
        ("issue", Some(17), "", true),
    ] {
        let status = post_checked_entry(&cluster.nodes[0], id, card, checked_id);
        assert!(if is_accepted { matches!(status, 200 | 202) } else { status == 412 }, "{id} {checked_id}: {status}");
    }
    let other_item = json!({"kind": "receive", "item": "diesel", "quantity": 5, "checked_id": ""});
    assert_ne!(post_entry(&cluster.nodes[0], "other item", other_item, 0).status, 412);
}

#[test]
fn one_of_several_concurrent_entries_with_one_checked_id_is_accepted() {
    let cluster = Cluster::start(get_today());
    let node = &cluster.nodes[0];
    for card in [None, Some(17), Some(18), Some(19)] {
        let statuses = thread::scope(|scope| {
            let post = |index| scope.spawn(move || post_checked_entry(node, &format!("{card:?}-{index}"), card, ""));
            [0, 1, 2, 3, 4, 5, 6, 7].map(post).map(|thread| thread.join().unwrap())
        });
        assert_eq!(statuses.iter().filter(|&&status| status == 412).count(), 7, "{card:?}: {statuses:?}");
    }
}

#[test]
fn retry_of_an_applied_entry_is_unknown_although_its_checked_id_was_lost_with_the_disk() {
    let mut cluster = Cluster::start(get_today());
    let height = cluster.commit_issue("first", 1, None)["height"].as_u64().unwrap();
    let create_entry = |quantity: u64| {
        json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": 17, "checked_id": "first",
               "first_tried_height": height})
    };
    assert_eq!(post_entry(&cluster.nodes[0], "second", create_entry(2), 180).json["outcome"], "applied");
    cluster.restart_first_node(|config| fs::remove_dir_all(&config.data_dir).unwrap());
    cluster.nodes[0].wait_until_ready();
    let reply = post_entry(&cluster.nodes[0], "second", create_entry(2), 0);
    assert_eq!(reply.json["status"], "unknown", "{}", reply.json);
    cluster.nodes[0].send_get("/v1/entries/second").assert_problem(404, "no entry");
    post_entry(&cluster.nodes[0], "new", create_entry(3), 0).assert_problem(412, "no entry with checked_id");
}
