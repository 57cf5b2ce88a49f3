//! Messages and requests for stock, between running nodes.

use serde_json::{Value, json};

use super::cluster::{Cluster, get_today, wait_for_lasting_date};
use super::concurrency::post_entry;
use super::fixture::{RunningNode, create_issue};

fn create_message(text: &str) -> Value {
    json!({"kind": "message", "text": text, "counterparty": 1})
}

#[test]
fn message_beyond_the_daily_quota_is_refused_before_the_air() {
    let cluster = Cluster::start(wait_for_lasting_date());
    let node = &cluster.nodes[0];
    let commit_message = |index: u32| post_entry(node, &index.to_string(), create_message(&format!("<{index}>")), 180);
    let heights = Vec::from_iter((0..20).map(|index| commit_message(index).json["height"].take()));
    commit_message(20).assert_problem(422, "20 messages of today");
    assert_eq!(commit_message(3).json["height"], heights[3], "a retry is no further message");
    let list_texts = |query: &str| {
        let reply = cluster.nodes[1].send_get(&format!("/v1/messages?min_height={}&{query}", heights[19]));
        Value::from_iter(reply.json["messages"].as_array().unwrap().iter().map(|message| message["text"].clone()))
    };
    super::fixture::wait_until(|| {
        cluster.nodes[1].send_get("/v1/status").json["height"].as_u64() >= heights[19].as_u64()
    });
    assert_eq!(list_texts(&format!("depot=1&after_height={}", heights[17])), json!(["<19>", "<18>"]));
    assert_eq!((list_texts("limit=1"), list_texts("depot=2")), (json!(["<19>"]), json!([])));
}

#[test]
fn issue_waits_behind_at_most_one_message() {
    let mut cluster = Cluster::start(get_today());
    cluster.nodes.drain(2..).for_each(RunningNode::stop_node);
    let node = &cluster.nodes[0];
    assert_eq!(post_entry(node, "first", create_message("a"), 0).status, 202);
    post_entry(node, "second", create_message("b"), 0).assert_problem(429, "previous message");
    assert_eq!(post_entry(node, "issue", create_issue(1), 0).status, 202);
}
