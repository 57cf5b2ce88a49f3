//! The rows and notes that earlier releases imported are recognized.

use serde_json::{Value, json};

use crate::node::Node;

/// Files, each with the entries and notes that the executable of a release made of it.
const RECORDS: &str = include_str!("released_imports.json");

/// Returns the node after `record`'s import, on 2027-02-11.
fn replay_import(record: &Value) -> Node {
    let mut node = Node::new().rename_file(record["name"].as_str().unwrap());
    for entry in record["entries"].as_array().unwrap() {
        // The recording node had entries of its own, and a note names its entry by number.
        while (node.submissions.len() as u64) < entry["sequence"].as_u64().unwrap_or(0) {
            node.type_entry(json!({"kind": "receive", "item": "paracetamol", "quantity": 1}));
        }
        node.type_entry_with_id(entry["id"].as_str().unwrap(), entry["source"].as_str(), entry["entry"].clone());
    }
    node.node_notes.extend(record["notes"].as_array().unwrap().iter().map(|text| text.as_str().unwrap().to_owned()));
    node.set_date(node.get_date().add_days(1));
    node
}

#[test]
fn a_file_of_an_earlier_release_books_nothing_again_and_a_removed_row_is_noticed() {
    let records: Vec<Value> = serde_json::from_str(RECORDS).unwrap();
    assert!(records.len() > 20);
    for record in records {
        let (node, file) = (replay_import(&record), record["file"].as_str().unwrap());
        // No row derives these ids again.
        let (first_id, has_source) = (record["entries"][0]["id"].as_str().unwrap(), record["release"] == "0.3.0");
        let has_derived_id = !has_source && (first_id.starts_with("import-") || first_id.starts_with("row-"));
        if has_derived_id {
            node.clone().assert_asked(file, "", "matching_rows", "may be entry ");
        }
        node.clone().assert_booked(file, if has_derived_id { "--matching-rows skip" } else { "" }, &[]);
        let (shorter_file, _) = file.trim_end().rsplit_once('\n').unwrap();
        let stop = node
            .clone()
            .import_file(shorter_file, "--source-by name --matching-rows skip")
            .map(|plan| plan.steps)
            .expect_err(file);
        assert!(
            format!("{stop:?}").contains(&format!("entry {} of", node.submissions.len() - 1)),
            "{stop:?} for {record}"
        );
    }
}

#[test]
fn a_file_whose_units_or_bins_the_first_release_ignored_is_not_booked_again() {
    for (kind, file) in [
        ("receive", "kind,item,quantity,UoM\nreceive,rice,3,bags\n"),
        ("count", "item,bin,counted\nrice,A,3\nrice,B,70\n"),
    ] {
        let mut node = Node::new();
        let mut request = json!({"kind": kind, "item": "rice", "quantity": 3});
        if kind == "count" {
            request["has_unbooked_documents"] = false.into();
        }
        node.type_entry_with_id("import-0123456789abcdef/1", None, request);
        node.set_date("2027-02-11");
        node.assert_asked(file, "", "unmatched_entries", "entry 0 ");
    }
}

#[test]
fn the_name_rule_finds_a_sheet_whose_name_release_0_3_0_shortened() {
    // What that release recorded for `receipts final.csv`, except the date: `name` is the hash of `receipts`.
    let source = json!({"file": "cc7d3bf6be72fa54-65ed6965", "name": "128724a9ed14c079", "date": "2027-02-08"});
    let (mut node, file) = (Node::new(), "date,kind,item,quantity\n2027-02-09,receive,rice,100\n");
    let request = json!({"kind": "receive", "item": "rice", "quantity": 100});
    node.type_entry_with_id("row-0123456789abcdef/1/cc7d3bf6be72fa54-65ed6965", Some(&source.to_string()), request);
    node.clone().rename_file("other final").assert_booked(file, "--source-by name", &["receive rice 100"]);
    node.rename_file("receipts final").assert_asked(file, "--source-by name", "changed_rows", "differs from entry 0 ");
}
