//! Reports, compared with computed figures and with the ledger's own balances.

mod chain;

use std::io::Cursor;

use chain::{Chain, create_genesis, create_key};
use serde::Serialize;
use serde_json::json;
use slotledger_ledger::{Ledger, Operation};
use slotledger_records::archive::{Archive, ArchiveError};
use slotledger_records::report::{
    EntryRow, Month, MonthlyRow, StockCardRow, build_monthly_report, build_stock_card, for_each_entry_row,
};
use slotledger_records::spreadsheet::SpreadsheetWriter;

/// Returns January to March 2025, and the ledger at the end.
fn create_history() -> (Archive<Cursor<Vec<u8>>>, Ledger) {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    chain.append_request(0, json!({"kind": "receive", "item": "rice", "quantity": 500}));
    chain.append_request(0, json!({"kind": "transfer", "item": "rice", "quantity": 100, "counterparty": 1}));
    chain.append_date("2025-02-03".parse().unwrap());
    let confirmation = json!({
        "kind": "confirm", "item": "rice", "quantity": 96, "counterparty": 0, "waybill": 1, "loss_reason": "missing",
    });
    chain.append_request(1, confirmation);
    let lines = json!([{"item": "rice", "quantity": 20}, {"item": "oil", "quantity": 500}]);
    chain.append_request(1, json!({"kind": "basket", "household": 17, "lines": lines}));
    chain.append_request(1, json!({"kind": "issue", "item": "rice", "quantity": 31, "household": 17}));
    chain.append_request(1, json!({"kind": "write_off", "item": "rice", "quantity": 70, "reason_code": "damaged"}));
    chain.append_request(1, json!({"kind": "reverse", "target_sequence": 4, "reason_code": "entry_error"}));
    chain.append_request(1, json!({"kind": "write_off", "item": "rice", "quantity": 7}));
    chain.append_request(1, json!({"kind": "count", "item": "rice", "quantity": 100_066}));
    chain.append_date("2025-03-01".parse().unwrap());
    chain.append_new_depot(create_key(4));
    chain.append_request(4, json!({"kind": "receive", "item": "diesel", "quantity": 5}));
    let ledger = chain.ledger().clone();
    (Archive::open(Cursor::new(chain.writer.finish().unwrap())).unwrap(), ledger)
}

fn parse_month(text: &str) -> Month {
    text.parse().unwrap()
}

fn format_rows(columns: &'static [&'static str], rows: &[impl Serialize]) -> Vec<String> {
    let mut output = Vec::new();
    let mut writer = SpreadsheetWriter::new(&mut output, columns, false).unwrap();
    rows.iter().for_each(|row| writer.write_row(row).unwrap());
    writer.finish().unwrap();
    String::from_utf8(output).unwrap().lines().skip(1).map(str::to_owned).collect()
}

#[test]
fn the_monthly_report_leads_from_opening_to_closing() {
    let (archive, _) = create_history();
    let format_month = |month| {
        let report = build_monthly_report(&archive, parse_month(month), None).unwrap();
        assert!(report.is_complete);
        format_rows(MonthlyRow::COLUMNS, &report.rows)
    };
    let january = format_month("2025-01");
    assert_eq!(january[0], "2025-01,0,rice,kg,100000,500,0,100,0,0,0,100400,0,0,0,,2");
    assert_eq!(january[1], "2025-01,1,rice,kg,100000,0,0,0,0,0,0,100000,0,100,0,,2");
    let february = format_month("2025-02");
    assert_eq!(february[1], "2025-02,1,rice,kg,100000,0,96,0,20,7,-3,100066,4,0,1,2025-02-03,10");
    assert_eq!(february[4], "2025-02,,rice,kg,400400,0,96,0,20,7,-3,400466,4,0,1,,10");
}

#[test]
fn closing_stock_equals_the_ledger_for_every_depot_and_item() {
    let (archive, ledger) = create_history();
    let report = build_monthly_report(&archive, parse_month("2025-03"), None).unwrap();
    assert!(!report.is_complete);
    for balance in ledger.get_balances(None) {
        let row = report.rows.iter().find(|row| (row.depot, &row.item) == (Some(balance.depot), &balance.item));
        assert_eq!(row.unwrap().closing, balance.stock.into(), "{balance:?}");
    }
    let get_error = |month, depot| build_monthly_report(&archive, parse_month(month), depot).unwrap_err().to_string();
    assert_eq!(get_error("2025-04", None), "the archive has no month 2025-04; it covers 2025-01 to 2025-03");
    assert_eq!(get_error("2025-02", Some(4)), "the archive has no depot 4 in that period");
}

#[test]
fn a_stock_card_lists_applied_movements_with_the_running_balance() {
    let card = build_stock_card(&create_history().0, Some(parse_month("2025-02")), 1, "Rice").unwrap();
    assert_eq!((card.opening, card.closing), (100_000, 100_066));
    let expected_rows = [
        "2025-02-03,4,0,1,transfer_in,,,,0,,,96,100096",
        "2025-02-03,5,0,2,issue,,17,,,,,-20,100076",
        "2025-02-03,7,0,4,write_off,,,,,,damaged,-70,100006",
        "2025-02-03,8,0,5,write_off,4,,,,,entry_error,70,100076",
        "2025-02-03,9,0,6,write_off,,,,,,,-7,100069",
        "2025-02-03,10,0,7,count_adjustment,,,,,,,-3,100066",
    ];
    assert_eq!(format_rows(StockCardRow::COLUMNS, &card.rows), expected_rows);
}

#[test]
fn exported_entries_include_rejections_and_each_line_of_a_basket() {
    let mut rows = Vec::new();
    let push_row = |row| {
        rows.push(row);
        Ok::<_, ArchiveError>(())
    };
    for_each_entry_row(&create_history().0, Some(parse_month("2025-02")), Some(1), push_row).unwrap();
    let expected_rows = [
        "2025-02-03,4,0,1,1,applied,confirm,rice,96,kg,,0,,,,1,missing,,,,",
        "2025-02-03,5,0,1,2,applied,basket,rice,20,kg,17,,,,,,,,,,",
        "2025-02-03,5,0,1,2,applied,basket,oil,500,ml,17,,,,,,,,,,",
        "2025-02-03,6,0,1,3,rejected,issue,rice,31,kg,17,,,,,,,,,,",
    ];
    assert_eq!((rows.len(), format_rows(EntryRow::COLUMNS, &rows[..4])), (8, expected_rows.map(String::from).into()));
}

#[test]
fn blocks_with_a_corrected_date_belong_to_the_month_of_the_correction() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    chain.append_date("2025-02-20".parse().unwrap());
    chain.append_request(0, json!({"kind": "receive", "item": "rice", "quantity": 5}));
    chain.append_operation(Operation::SetDate("2025-01-20".parse().unwrap()));
    chain.append_date("2025-02-01".parse().unwrap());
    let archive = Archive::open(Cursor::new(chain.writer.finish().unwrap())).unwrap();
    let get_received = |month| build_monthly_report(&archive, parse_month(month), Some(0)).unwrap().rows[0].received;
    assert_eq!(["2025-01", "2025-02"].map(get_received), [5, 0]);
}
