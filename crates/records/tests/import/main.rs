//! Importing spreadsheets.

mod accounting;
mod counts;
mod forms;
mod meaning;
mod misreadings;
mod node;
mod random_edits;
mod releases;
mod repeats;
mod sheets;
mod sources;
mod unread;
mod versions;
mod workbooks;

use serde_json::Value;
use slotledger_ledger::{Catalog, Date, Depot, EntryRequest, WaybillView};
use slotledger_records::import::{
    Answers, Content, DepotState, ImportOptions, ImportedEntry, check_unread_parts, parse_file,
};

#[track_caller]
fn parse_content(file: impl AsRef<[u8]>, options: &ImportOptions) -> Content {
    let parsed = parse_file(file.as_ref(), options).unwrap();
    assert_eq!(parsed.messages.errors, [], "{}", String::from_utf8_lossy(file.as_ref()));
    parsed.content
}

#[track_caller]
fn parse_valid(file: impl AsRef<[u8]>, options: &ImportOptions) -> Value {
    serde_json::to_value(parse_content(file, options)).unwrap()
}

#[track_caller]
fn parse_entries(file: impl AsRef<[u8]>, options: &ImportOptions) -> Vec<ImportedEntry> {
    let Content::Entries(entries) = parse_content(file, options) else { panic!("expected entries, not a register") };
    entries
}

fn list_errors(file: impl AsRef<[u8]>, options: &ImportOptions) -> Vec<String> {
    match parse_file(file.as_ref(), options) {
        Ok(parsed) => parsed.messages.errors.iter().map(ToString::to_string).collect(),
        Err(error) => vec![error.to_string()],
    }
}

fn list_notices(file: impl AsRef<[u8]>) -> Vec<String> {
    parse_file(file.as_ref(), &create_catalog_options())
        .unwrap()
        .messages
        .notices
        .iter()
        .map(ToString::to_string)
        .collect()
}

fn parse_date(text: &str) -> Date {
    text.parse().unwrap()
}

/// Returns the options at depot 0 on 2027-02-10, with the sample catalog.
fn create_catalog_options() -> ImportOptions {
    let period = parse_date("2027-02-01")..parse_date("2027-03-03");
    let rice_line = serde_json::json!({
        "item": "rice", "item_name": "Rice", "sent_quantity": 50, "confirmed_quantity": 0, "lost_quantity": 0,
        "returned_quantity": 0, "remaining_quantity": 50, "lots": [],
    });
    let create_waybill = |(sender, waybill, reference): (u16, u64, &str)| WaybillView {
        sender,
        receiver: 0,
        sender_name: Default::default(),
        receiver_name: Default::default(),
        waybill,
        reference: Some(reference.into()),
        sent_on: period.start,
        is_open: true,
        return_of: None,
        lines: vec![serde_json::from_value(rice_line.clone()).unwrap()],
    };
    let depot = DepotState {
        index: 0,
        date: parse_date("2027-02-10"),
        ration_periods: ["rice", "beans", "oil"].map(|code| (code.to_owned(), period.clone())).into(),
        lots: ["AMX1", "AMX2"].map(|lot| ("amoxicillin".to_owned(), lot.parse().unwrap())).into(),
        waybills: [(3, 12, "WB-77"), (2, 40, "12")].map(create_waybill).into(),
        ..DepotState::default()
    };
    let mut catalog = Catalog::create_sample();
    catalog.depots = ["Lakeside", "Mill Road", "Hilltop"].map(|name| Depot { name: name.into() }).into();
    catalog.items[2].name = Some("Vegetable oil".into());
    ImportOptions { catalog: Some(catalog), depot: Some(depot), ..Default::default() }
}

/// Formats `request` as its kind, item and quantity, followed by its other fields in alphabetical order.
fn format_request(request: &EntryRequest) -> String {
    let mut fields: std::collections::BTreeMap<String, Value> =
        serde_json::from_value(serde_json::to_value(request).unwrap()).unwrap();
    let leading_values = ["kind", "item", "quantity"].map(|name| fields.remove(name).map(|value| value.to_string()));
    let other_fields = fields.iter().map(|(name, value)| format!("{name}={value}"));
    leading_values.into_iter().flatten().chain(other_fields).collect::<Vec<_>>().join(" ").replace('"', "")
}

#[track_caller]
fn format_entries(file: impl AsRef<[u8]>, options: &ImportOptions) -> Vec<String> {
    parse_entries(file, options).iter().map(|entry| format_request(&entry.request)).collect()
}

#[track_caller]
fn assert_entries(file: impl AsRef<[u8]>, expected: &[&str]) {
    assert_eq!(
        format_entries(&file, &create_catalog_options()),
        expected,
        "{}",
        String::from_utf8_lossy(file.as_ref())
    );
}

#[track_caller]
fn assert_refused(file: impl AsRef<[u8]>, expected_line: u64, expected_cause: &str) {
    let errors = list_errors(&file, &create_catalog_options());
    let is_expected =
        |error: &String| error.starts_with(&format!("line {expected_line}: ")) && error.contains(expected_cause);
    assert!(errors.iter().any(is_expected), "{errors:?} for {}", String::from_utf8_lossy(file.as_ref()));
}

/// Returns the text of the question about the unread parts of the valid `file`.
#[track_caller]
fn find_question(file: impl AsRef<[u8]>, options: &ImportOptions) -> Option<String> {
    let parsed = parse_file(file.as_ref(), options).unwrap();
    check_unread_parts(&parsed.unread_parts, &[], &Answers::default()).err().map(|question| question.text)
}

#[track_caller]
fn assert_asked(file: impl AsRef<[u8]>, expected_part: &str) {
    let question = find_question(&file, &create_catalog_options());
    let is_expected = question.as_ref().is_some_and(|text| text.contains(expected_part));
    assert!(is_expected, "{question:?} for {}", String::from_utf8_lossy(file.as_ref()));
}

#[track_caller]
fn assert_not_asked(file: impl AsRef<[u8]>) {
    assert_eq!(find_question(&file, &create_catalog_options()), None, "{}", String::from_utf8_lossy(file.as_ref()));
}
