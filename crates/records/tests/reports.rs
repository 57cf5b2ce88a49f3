//! Reports, compared with computed figures and with the ledger's own balances.

mod chain;

use std::io::Cursor;

use chain::{Chain, create_genesis, create_key};
use serde::Serialize;
use serde_json::json;
use slotledger_ledger::{Depot, Genesis, Ledger, Operation, Proposal, Registration, Update};
use slotledger_records::archive::{Archive, ArchiveError};
use slotledger_records::report::{
    EntryRow, ExceptionKind, Month, MonthlyRow, StockCardRow, build_distribution_report, build_exception_report,
    build_monthly_report, build_recall_report, build_stock_card, for_each_entry_chunk, sum_exceptions,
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
    (open_archive(chain), ledger)
}

fn parse_month(text: &str) -> Month {
    text.parse().unwrap()
}

fn format_rows(columns: &'static str, rows: &[impl Serialize + Sync]) -> Vec<String> {
    let mut output = Vec::new();
    SpreadsheetWriter::new(&mut output, columns, false).unwrap().write_rows(rows).unwrap();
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
    assert_eq!(january[0], "2025-01,0,rice,kg,100000,500,0,100,0,0,0,100400,0,0,0,,2,0,depot 0,rice");
    assert_eq!(january[1], "2025-01,1,rice,kg,100000,0,0,0,0,0,0,100000,0,100,0,,2,0,depot 1,rice");
    let february = format_month("2025-02");
    assert_eq!(february[1], "2025-02,1,rice,kg,100000,0,96,0,20,7,-3,100066,4,0,1,2025-02-03,10,0,depot 1,rice");
    assert_eq!(february[4], "2025-02,,rice,kg,400400,0,96,0,20,7,-3,400466,4,0,1,,10,0,,rice");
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
        "2025-02-03,4,0,1,transfer_in,,,,0,,,96,100096,depot 0,,2025-02-03,,,",
        "2025-02-03,5,0,2,issue,,17,,,,,-20,100076,,,2025-02-03,,,",
        "2025-02-03,7,0,4,write_off,,,,,,damaged,-70,100006,,,2025-02-03,,,",
        "2025-02-03,8,0,5,write_off,4,,,,,entry_error,70,100076,,,2025-02-03,,,",
        "2025-02-03,9,0,6,write_off,,,,,,,-7,100069,,,2025-02-03,,,",
        "2025-02-03,10,0,7,count_adjustment,,,,,,,-3,100066,,,2025-02-03,,,",
    ];
    assert_eq!(format_rows(StockCardRow::COLUMNS, &card.rows), expected_rows);
}

#[test]
fn exported_entries_include_rejections_and_each_line_of_a_basket() {
    let mut rows = Vec::new();
    let push_rows = |chunk| {
        rows.extend(chunk);
        Ok::<_, ArchiveError>(())
    };
    for_each_entry_chunk(&create_history().0, Some(parse_month("2025-02")), Some(1), push_rows).unwrap();
    let expected_rows = [
        "2025-02-03,4,0,1,1,applied,confirm,rice,96,kg,,0,,,,1,missing,,,,,,,,depot 1,rice,,,,,,",
        "2025-02-03,5,0,1,2,applied,basket,rice,20,kg,17,,,,,,,,,,,,,,depot 1,rice,,,,,,",
        "2025-02-03,5,0,1,2,applied,basket,oil,500,ml,17,,,,,,,,,,,,,,depot 1,oil,,,,,,",
        "2025-02-03,6,0,1,3,rejected,issue,rice,31,kg,17,,,,,,,,,,,,,,depot 1,rice,,,,,,",
    ];
    assert_eq!((rows.len(), format_rows(EntryRow::COLUMNS, &rows[..4])), (8, expected_rows.map(String::from).into()));
}

#[test]
fn blocks_with_a_corrected_date_belong_to_the_month_of_the_correction() {
    // Unless the depots report the earlier date, the ledger rejects the set-back.
    for (reported_date, expected) in [("2025-01-20", [5, 0]), ("2025-02-20", [0, 5])] {
        let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
        chain.append_date("2025-02-20".parse().unwrap());
        chain.append_request(0, json!({"kind": "receive", "item": "rice", "quantity": 5}));
        chain.append_date(reported_date.parse().unwrap());
        chain.append_operation(Operation::SetDate("2025-01-20".parse().unwrap()));
        chain.append_date("2025-02-01".parse().unwrap());
        let archive = open_archive(chain);
        let get_received =
            |month| build_monthly_report(&archive, parse_month(month), Some(0)).unwrap().rows[0].received;
        assert_eq!(["2025-01", "2025-02"].map(get_received), expected);
    }
}

#[test]
fn the_stock_card_of_a_month_without_movements_has_its_balance() {
    let card = build_stock_card(&create_history().0, Some(parse_month("2025-03")), 0, "rice").unwrap();
    assert_eq!(card.rows, []);
    assert_eq!(
        format_rows(StockCardRow::COLUMNS, &[card.build_opening_row()]),
        ["2025-03-01,10,,,opening,,,,,,,0,100400,,,,,,"]
    );
}

fn create_registration(card: &str, size: u8, home_depot: u16) -> Registration {
    Registration { card: card.parse().unwrap(), size, home_depot: Some(home_depot) }
}

/// Returns a chain with the households `A-1` (4 persons, at Lakeside) and `B-2` (2 persons, at Hilltop).
fn create_named_chain() -> Chain<Vec<u8>> {
    let households = vec![create_registration("A-1", 4, 0), create_registration("B-2", 2, 1)];
    let mut parameters = create_genesis(5, households).parameters().clone();
    parameters.catalog.depots = ["Lakeside", "Hilltop"].map(|name| Depot { name: name.into() }).into();
    Chain::new(Vec::new(), &Genesis::from_parameters(parameters).unwrap())
}

fn open_archive(chain: Chain<Vec<u8>>) -> Archive<Cursor<Vec<u8>>> {
    Archive::open(Cursor::new(chain.writer.finish().unwrap())).unwrap()
}

/// Returns the sequence number of the issue.
fn issue_beans(chain: &mut Chain<Vec<u8>>, depot: u16, card: &str, quantity: u64) -> u64 {
    chain.apply_request(
        depot,
        "amina",
        json!({"kind": "issue", "item": "beans", "quantity": quantity, "household": card}),
    )
}

fn reverse_entry(chain: &mut Chain<Vec<u8>>, depot: u16, sequence: u64) {
    chain.apply_request(depot, "bao", json!({"kind": "reverse", "target_sequence": sequence}));
}

#[test]
fn a_recall_accounts_for_every_unit_of_a_lot_that_the_ledger_picked() {
    let mut chain = create_named_chain();
    let mut apply_request = |depot, kind: &str, quantity: u64, mut fields: serde_json::Value| {
        (fields["kind"], fields["item"], fields["quantity"]) = (kind.into(), "amoxicillin".into(), quantity.into());
        chain.apply_request(depot, "amina", fields)
    };
    apply_request(0, "receive", 100, json!({"lot": "OLD", "expires_on": "2026-01-31"}));
    apply_request(0, "receive", 1000, json!({"lot": "X9", "expires_on": "2027-01-31"}));
    apply_request(0, "issue", 130, json!({"recipient": "clinic-1"}));
    let waybill = apply_request(0, "transfer", 300, json!({"counterparty": 1, "reference": "WB-7"}));
    apply_request(1, "confirm", 280, json!({"counterparty": 0, "waybill": waybill, "loss_reason": "damaged"}));
    apply_request(1, "transfer", 50, json!({"counterparty": 2}));
    apply_request(1, "issue", 21, json!({"household": "b-2"}));
    let sequence = apply_request(1, "issue", 7, json!({"household": "A-1"}));
    chain.append_date("2025-01-09".parse().unwrap());
    reverse_entry(&mut chain, 1, sequence);
    chain.append_depot_removal(1);
    chain.append_operation(Operation::MoveStock { from: 1, to: 3 });
    let archive = open_archive(chain);

    let rows = build_recall_report(&archive, "Amoxicillin", &"x9".parse().unwrap()).unwrap();
    let expected_rows = [
        "receive,Lakeside,,,1000,,,amina",
        "issue,Lakeside,clinic-1,,30,,,amina",
        "transfer_out,Lakeside,,Hilltop,300,3,,amina",
        "transfer_in,Hilltop,,Lakeside,280,3,,amina",
        "transit_loss,Hilltop,,Lakeside,20,3,damaged,amina",
        "transfer_out,Hilltop,,depot 2,50,1,,amina",
        "issue,Hilltop,B-2,,21,,,amina",
        "issue,Hilltop,A-1,,7,,,amina",
        "issue,Hilltop,A-1,,-7,,,bao",
        "transfer_out,Hilltop,,depot 3,209,,,",
        "transfer_in,depot 3,,Hilltop,209,,,",
        "in_stock,Lakeside,,,670,,,",
        "in_stock,depot 3,,,209,,,",
        "in_transit,Hilltop,,depot 2,50,1,,",
    ];
    assert_eq!(
        format_rows("movement,depot_name,recipient,counterparty_name,quantity,waybill,reason,submitted_by", &rows),
        expected_rows
    );
    let error = build_recall_report(&archive, "amoxicillin", &"X8".parse().unwrap()).unwrap_err();
    assert!(error.to_string().contains("no movement of lot X8"), "{error}");

    let mut rows = Vec::new();
    for_each_entry_chunk(&archive, None, Some(0), |chunk| Ok::<_, ArchiveError>(()).map(|()| rows.extend(chunk)))
        .unwrap();
    assert_eq!(
        format_rows("kind,quantity,lot,submitted_by", &rows[2..4]),
        ["issue,100,OLD,amina", "issue,30,X9,amina"]
    );
    assert_eq!([1, 3].map(|depot| build_stock_card(&archive, None, depot, "amoxicillin").unwrap().closing), [0, 209]);
    let card = build_stock_card(&archive, None, 1, "amoxicillin").unwrap();
    assert_eq!(format_rows("household,change,submitted_by", &card.rows[3..5]), ["A-1,-7,amina", "A-1,7,bao"]);
    let exceptions = build_exception_report(&archive, parse_month("2025-01"), None, get_operation_name).unwrap().rows;
    assert_eq!(format_rows("exception,quantity,detail", &exceptions).last().unwrap(), "operation,209,move_stock");
}

fn get_operation_name(proposal: &Proposal, _: &slotledger_ledger::Labels) -> String {
    proposal.operation.name().to_owned()
}

#[test]
fn a_distribution_counts_each_household_once_with_its_size_at_the_time() {
    let mut chain = create_named_chain();
    let february = "2025-02-01".parse().unwrap();
    let register_household = |card, size| Operation::RegisterHouseholds(vec![create_registration(card, size, 1)]);
    chain.append_proposal(register_household("B-2", 9), Proposal::encode_effective_date(february));
    let effective_height = chain.ledger().height() + 5;
    chain.append_proposal(register_household("B-2", 77), effective_height);
    chain.append_operation(Operation::CancelScheduled { nonce: 1, effective_height });
    issue_beans(&mut chain, 0, "A-1", 1500);
    chain.apply_request(0, "bao", json!({"kind": "replace_card", "household": "A-1", "new_card": "A-9"}));
    issue_beans(&mut chain, 0, "A-9", 250);
    issue_beans(&mut chain, 1, "A-9", 1000);
    let wrong_issue = issue_beans(&mut chain, 0, "B-2", 4000);
    chain.apply_request(
        0,
        "amina",
        json!({"kind": "issue", "item": "beans", "quantity": 8000, "recipient": "clinic-1"}),
    );
    let sequence =
        chain.apply_request(1, "bao", json!({"kind": "replace_card", "household": "B-2", "new_card": "C-3"}));
    reverse_entry(&mut chain, 1, sequence);
    let (card, size, home_depot) = ("C-3".parse().unwrap(), Some(5), Some(1));
    chain.append_operation(Operation::Update(Update::RegisterHouseholds {
        card,
        size,
        home_depot,
        is_existing: false,
        ends_suspension: false,
    }));
    issue_beans(&mut chain, 1, "C-3", 1);
    issue_beans(&mut chain, 1, "B-2", 20);
    chain.append_date(february);
    reverse_entry(&mut chain, 0, wrong_issue);
    let late_issue = json!({"kind": "late_issue", "item": "beans", "quantity": 30_000, "household": "B-2", "issued_on": "2025-01-20"});
    chain.apply_request(1, "bao", late_issue);
    issue_beans(&mut chain, 1, "B-2", 500);
    let archive = open_archive(chain);

    let format_month = |month| {
        let report = build_distribution_report(&archive, parse_month(month), None).unwrap();
        format_rows("depot_name,households,persons,quantity,unit,late_quantity,recipient_quantity", &report.rows)
    };
    assert_eq!(
        format_month("2025-01"),
        ["Lakeside,1,4,9.75,kg,0,8", "Hilltop,3,11,31.021,kg,30,0", ",3,11,40.771,kg,30,8"]
    );
    assert_eq!(format_month("2025-02"), ["Hilltop,1,9,0.5,kg,0,0", ",1,9,0.5,kg,0,0"]);
    for (month, expected) in [("2025-01", "20000000,31021,30000,19968979"), ("2025-02", "19968979,500,0,19968479")] {
        let monthly_rows = build_monthly_report(&archive, parse_month(month), Some(1)).unwrap().rows;
        assert_eq!(format_rows("opening,issued,issued_late,closing", &monthly_rows)[1], expected);
    }
}

#[test]
fn exceptions_name_their_card_reason_and_submitter() {
    let mut chain = create_named_chain();
    let january_issue = issue_beans(&mut chain, 0, "A-1", 1500);
    chain.append_date("2025-02-01".parse().unwrap());
    reverse_entry(&mut chain, 0, january_issue);
    issue_beans(&mut chain, 0, "A-1", 100);
    issue_beans(&mut chain, 0, "B-2", 200);
    let households = (0..40).map(|index| create_registration(&format!("B-{index}"), 2, 0));
    chain.append_operation(Operation::RegisterHouseholds(households.collect()));
    issue_beans(&mut chain, 0, "B-2", 300);
    chain.append_request(1, json!({"kind": "write_off", "item": "rice", "quantity": 999_999}));
    let sequences =
        [("damaged", 2500), ("stolen", 7000), ("damaged", 500), ("damaged", 9000)].map(|(reason, quantity)| {
            chain.apply_request(
                1,
                "bao",
                json!({"kind": "write_off", "item": "beans", "quantity": quantity, "reason_code": reason}),
            )
        });
    reverse_entry(&mut chain, 1, sequences[3]);
    for quantity in [99_997; 2] {
        chain.apply_request(1, "bao", json!({"kind": "count", "item": "rice", "quantity": quantity}));
    }
    chain.apply_request(
        0,
        "bao",
        json!({"kind": "late_issue", "item": "rice", "quantity": 9, "household": "A-1", "issued_on": "2025-01-20"}),
    );
    let archive = open_archive(chain);

    let rows = build_exception_report(&archive, parse_month("2025-02"), None, get_operation_name).unwrap().rows;
    let expected_rows = [
        "reversal,Lakeside,A-1,1.5,,the target is of kind issue,bao,",
        "away_from_home,Lakeside,B-2,0.2,,the home depot is Hilltop,amina,",
        "operation,Lakeside,,,,register_households,,",
        "write_off,Hilltop,,2.5,damaged,,bao,",
        "write_off,Hilltop,,7,stolen,,bao,",
        "write_off,Hilltop,,0.5,damaged,,bao,",
        "write_off,Hilltop,,9,damaged,,bao,6",
        "reversal,Hilltop,,9,,the target is of kind write_off,bao,",
        "count_difference,Hilltop,,-3,,,bao,",
        "late_issue,Lakeside,A-1,9,,,bao,",
    ];
    assert_eq!(
        format_rows("exception,depot_name,household,quantity,reason,detail,submitted_by,reversed_by", &rows),
        expected_rows
    );
    let totals = sum_exceptions(&rows, archive.get_catalog());
    assert_eq!(format_rows("reason,quantity,unit,row_count", &totals[..2]), ["damaged,3,kg,2", "stolen,7,kg,1"]);
}

#[test]
fn an_exception_names_its_reversal_of_a_later_month_or_by_officers() {
    let mut chain = create_named_chain();
    let write_off = chain.apply_request(0, "bao", json!({"kind": "write_off", "item": "rice", "quantity": 7}));
    let issue = issue_beans(&mut chain, 0, "A-1", 1500);
    chain.apply_request(0, "bao", json!({"kind": "replace_card", "household": "A-1", "new_card": "N-1"}));
    chain.apply_request(1, "bao", json!({"kind": "replace_card", "household": "B-2", "new_card": "N-2"}));
    chain.append_date("2025-02-01".parse().unwrap());
    let reversal = chain.ledger().get_next_sequence(0);
    [write_off, issue].into_iter().for_each(|sequence| reverse_entry(&mut chain, 0, sequence));
    let nonce = chain.ledger().get_admin_view().next_nonce;
    chain.append_operation(Operation::UndoDepots { depots: vec![1], since: "2025-01-01".parse().unwrap() });
    let archive = open_archive(chain);

    let mut rows = build_exception_report(&archive, parse_month("2025-01"), None, get_operation_name).unwrap().rows;
    rows.retain(|row| row.exception != ExceptionKind::Operation);
    assert_eq!(
        format_rows("exception,household,reversed_by,reversed_by_operation", &rows),
        [format!("write_off,,{reversal},"), "card_replacement,A-1,,".into(), format!("card_replacement,B-2,,{nonce}")]
    );
    assert_eq!(
        format_rows("exception,row_count", &sum_exceptions(&rows, archive.get_catalog())),
        ["card_replacement,1"]
    );
    let card = build_stock_card(&archive, Some(parse_month("2025-01")), 0, "beans").unwrap();
    assert_eq!(format_rows("household,change", &card.rows), ["A-1,-1500", "A-1,1500"]);
}

#[test]
fn issue_whose_reversal_officers_undid_serves_its_household() {
    let mut chain = create_named_chain();
    let sequence = issue_beans(&mut chain, 1, "B-2", 100);
    let first_sequence = chain.apply_request(1, "thief", json!({"kind": "reverse", "target_sequence": sequence}));
    chain.append_operation(Operation::UndoEntries { depot: 1, first_sequence, kept_collections: None });
    let rows = build_distribution_report(&open_archive(chain), parse_month("2025-01"), Some(1)).unwrap().rows;
    assert_eq!(format_rows("households,persons,quantity", &rows), ["1,2,0.1"]);
}

#[test]
fn issues_that_officers_undid_serve_nobody_and_are_exceptions() {
    let since = "2025-01-05".parse().unwrap();
    for is_by_sequence in [false, true] {
        let mut chain = create_named_chain();
        issue_beans(&mut chain, 1, "B-2", 100);
        chain.append_date(since);
        let first_sequence = issue_beans(&mut chain, 1, "A-1", 1500);
        let nonce = chain.ledger().get_admin_view().next_nonce;
        chain.append_operation(match is_by_sequence {
            true => Operation::UndoEntries { depot: 1, first_sequence, kept_collections: None },
            false => Operation::UndoDepots { depots: vec![1], since },
        });
        issue_beans(&mut chain, 1, "B-2", 200);
        let (archive, month) = (open_archive(chain), parse_month("2025-01"));
        let rows = build_distribution_report(&archive, month, Some(1)).unwrap().rows;
        assert_eq!(format_rows("households,persons,quantity", &rows), ["1,2,0.3"]);
        let mut rows = build_exception_report(&archive, month, None, get_operation_name).unwrap().rows;
        rows.retain(|row| row.exception != ExceptionKind::Operation);
        assert_eq!(
            format_rows("exception,household,reversed_by_operation", &rows),
            [format!("undone_issue,A-1,{nonce}")]
        );
    }
}

#[test]
fn scheduled_undoing_covers_the_issues_up_to_its_due_block() {
    let since: slotledger_ledger::Date = "2025-01-05".parse().unwrap();
    for is_dated in [false, true] {
        let mut chain = create_named_chain();
        chain.append_date(since);
        let effective_height = match is_dated {
            true => slotledger_ledger::Proposal::encode_effective_date(since.add_days(1)),
            false => chain.ledger().height() + 4,
        };
        chain.append_proposal(Operation::UndoDepots { depots: vec![1], since }, effective_height);
        issue_beans(&mut chain, 1, "A-1", 1500);
        chain.append_date(since.add_days(1));
        issue_beans(&mut chain, 1, "B-2", 200);
        let rows = build_distribution_report(&open_archive(chain), parse_month("2025-01"), Some(1)).unwrap().rows;
        assert_eq!(format_rows("households,persons,quantity", &rows), ["1,2,0.2"], "is_dated: {is_dated}");
    }
}
