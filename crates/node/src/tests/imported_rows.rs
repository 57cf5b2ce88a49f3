//! A typed count with `book_quantity` beside rows that were imported after its reading. The opening stock is 20,000.

use serde_json::{Value, json};
use slotledger_ledger::Date;

use super::cluster::{Cluster, get_today};
use super::concurrency::post_entry;
use super::fixture::RunningNode;

/// Submits a row that moved 100 l of diesel on `date`, and returns its sequence number.
fn import_row(cluster: &Cluster, kind: &str, date: Date, wait_s: u32) -> Value {
    let row = json!({"kind": kind, "item": "diesel", "quantity": 100, "occurred_on": date});
    let mut reply = post_entry(&cluster.nodes[0], kind, row, wait_s);
    assert!(reply.status < 300, "{}", reply.json);
    reply.json["sequence"].take()
}

fn create_count() -> Value {
    json!({"kind": "count", "item": "diesel", "quantity": 19_900, "book_quantity": 20_000, "has_unbooked_documents": false})
}

/// Commits `count`, and returns the stock after it.
fn commit_count(cluster: &Cluster, count: Value) -> u64 {
    let reply = post_entry(&cluster.nodes[0], "count", count, 180).json;
    assert_eq!(reply["outcome"], "applied", "{reply}");
    cluster.get_stock("diesel")
}

/// Checks that the count gets the question `code`, and returns it with the answer that has `field` set to `value`.
fn answer_question(cluster: &Cluster, code: &str, field: &str, value: Value) -> Value {
    let (mut count, question) =
        (create_count(), post_entry(&cluster.nodes[0], "count", create_count(), 0).json["question"].take());
    assert_eq!(question["code"], code);
    let mut answers = question["answers"].as_array().unwrap().iter().map(|answer| &answer["fields"]);
    let fields =
        answers.find(|fields| fields[field] == value).unwrap_or_else(|| panic!("{field}: {value} in {question}"));
    count.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    count
}

#[test]
fn count_includes_a_pending_row_of_an_earlier_date() {
    let mut cluster = Cluster::start(get_today());
    cluster.nodes.drain(2..).for_each(RunningNode::stop_node);
    import_row(&cluster, "write_off", get_today().subtract_days(2), 0);
    assert_eq!(post_entry(&cluster.nodes[0], "count", create_count(), 0).status, 202);
    cluster.nodes.extend(cluster.configs[2..].iter().map(RunningNode::start));
    assert_eq!(commit_count(&cluster, create_count()), 19_900);
}

#[test]
fn count_asks_about_a_row_of_its_date() {
    let cluster = Cluster::start(get_today());
    import_row(&cluster, "write_off", get_today(), 180);
    assert_eq!(
        commit_count(&cluster, answer_question(&cluster, "counted_entries", "counted_sequences", json!([1]))),
        19_900
    );
}

#[test]
fn count_asks_for_its_cut_off_if_a_later_receipt_restores_its_book_quantity() {
    let cluster = Cluster::start(get_today());
    let after_sequence = import_row(&cluster, "write_off", get_today().subtract_days(2), 180).as_u64().unwrap() - 1;
    let receipt = json!({"kind": "receive", "item": "diesel", "quantity": 100, "occurred_on": "now"});
    assert_eq!(post_entry(&cluster.nodes[0], "receipt", receipt, 180).json["outcome"], "applied");
    assert_eq!(
        commit_count(&cluster, answer_question(&cluster, "count_cut_off", "after_sequence", json!(after_sequence))),
        20_000
    );
}

#[test]
fn count_from_the_present_stock_applies_behind_imported_rows_that_cancel_out() {
    let cluster = Cluster::start(get_today());
    let [_, sequence] =
        ["write_off", "receive"].map(|kind| import_row(&cluster, kind, get_today().subtract_days(2), 180));
    let mut count = create_count();
    count["after_sequence"] = sequence;
    assert_eq!(commit_count(&cluster, count), 19_900);
}
