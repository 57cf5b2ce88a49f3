//! A typed count with `book_quantity` beside rows that were imported after its reading.

use serde_json::{Value, json};

use super::cluster::{Cluster, get_today};
use super::concurrency::post_entry;
use super::fixture::SUPERVISOR;

/// Imports a write-off of 100 l of diesel, whose row has `source`.
fn import_row(cluster: &Cluster, source: Value, wait_s: u64) {
    let source = String::from_iter(source.to_string().bytes().map(|byte| format!("%{byte:02X}")));
    let body = json!({"id": "row", "kind": "write_off", "item": "diesel", "quantity": 100}).to_string();
    let path = format!("/v1/entries?wait_s={wait_s}&source={source}");
    assert!(cluster.nodes[0].send_request("POST", &path, SUPERVISOR, &body).status < 300);
}

fn create_count(item: &str) -> Value {
    json!({"kind": "count", "item": item, "quantity": 19_900, "book_quantity": 20_000})
}

#[test]
fn count_is_refused_behind_a_pending_row_of_an_earlier_date() {
    let mut cluster = Cluster::start(get_today());
    cluster.nodes[0].wait_until_ready();
    cluster.nodes.drain(2..).for_each(|node| node.stop_node());
    import_row(&cluster, json!({"date": get_today().subtract_days(2)}), 0);
    post_entry(&cluster.nodes[0], "diesel", create_count("diesel"), 0).assert_problem(422, "\"row\" is pending");
    assert_eq!(post_entry(&cluster.nodes[0], "kerosene", create_count("kerosene"), 0).status, 202);
}

#[test]
#[should_panic(expected = "known bug: count_behind_row_of_its_date")]
fn count_without_after_sequence_is_refused_behind_a_row_of_its_date() {
    let cluster = Cluster::start(get_today());
    import_row(&cluster, json!({"date": get_today()}), 180);
    let reply = post_entry(&cluster.nodes[0], "count", create_count("diesel"), 0);
    assert!([200, 202, 422].contains(&reply.status), "{}", reply.json);
    assert_eq!(reply.status, 422, "known bug: count_behind_row_of_its_date");
}

#[test]
fn count_is_refused_although_a_later_receipt_restores_its_book_quantity() {
    let cluster = Cluster::start(get_today());
    import_row(&cluster, json!({"date": get_today().subtract_days(2)}), 180);
    let receipt = json!({"kind": "receive", "item": "diesel", "quantity": 100});
    let sequence = post_entry(&cluster.nodes[0], "receipt", receipt, 180).json["sequence"].clone();
    let mut count = create_count("diesel");
    post_entry(&cluster.nodes[0], "count", count.clone(), 180).assert_problem(422, "book_quantity");
    count["after_sequence"] = sequence;
    assert_eq!(post_entry(&cluster.nodes[0], "count", count, 180).json["outcome"], "applied");
}

#[test]
#[should_panic(expected = "known bug: imported_rows_cancel_out")]
fn count_from_the_present_stock_applies_behind_imported_rows_that_cancel_out() {
    let cluster = Cluster::start(get_today());
    let date = get_today().subtract_days(2);
    import_row(&cluster, json!({"date": date}), 180);
    let body = json!({"id": "receipt", "kind": "receive", "item": "diesel", "quantity": 100}).to_string();
    let path = format!("/v1/entries?wait_s=180&source=%7B%22date%22%3A%22{date}%22%7D");
    assert_eq!(cluster.nodes[0].send_request("POST", &path, SUPERVISOR, &body).status, 200);
    let reply = post_entry(&cluster.nodes[0], "count", create_count("diesel"), 180);
    assert!([200, 422].contains(&reply.status), "{}", reply.json);
    assert_eq!(reply.status, 200, "known bug: imported_rows_cancel_out");
}
