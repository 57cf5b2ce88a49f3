//! Each row takes effect on its true side of each count, and the user is asked where the file does not say which that is.

use serde_json::json;

use crate::{assert_refused, node::Node};

const BOOKED: &str = "--has-unbooked-documents false";
const RECEIPT: &str = "date,kind,item,qty\n2027-02-08,receive,diesel,50\n";

fn count_diesel(node: &mut Node, change: i64, has_unbooked_documents: bool) -> u64 {
    node.type_entry(json!({"kind": "count", "item": "diesel", "quantity": 20_000 + change, "has_unbooked_documents": has_unbooked_documents}))
}

fn scan_diesel(node: &mut Node, quantity: u64, minutes: u16) {
    node.minutes = minutes;
    node.type_entry(json!({"kind": "issue", "item": "diesel", "quantity": quantity, "household": quantity}));
}

#[track_caller]
fn get_change_after(node: &Node, file: &str, options: &str) -> i64 {
    let mut node = node.clone();
    node.import_file(file, options).unwrap();
    node.get_change("diesel")
}

#[test]
fn a_row_from_before_a_count_leaves_the_stock_as_counted() {
    let mut node = Node::new();
    count_diesel(&mut node, 50, true);
    for file in [
        RECEIPT,
        "Date: 8 February 2027\nkind,item,qty\nreceive,diesel,50\n",
        "card,diesel,date\n17,5,2027-02-08\n",
        "date,kind,item,qty,card\n2027-02-08,issue,diesel,5,17\n",
    ] {
        assert_eq!(get_change_after(&node, file, ""), 50, "{file}");
    }
    node.set_date("2027-02-11");
    assert_eq!(get_change_after(&node, &RECEIPT.replace("02-08", "02-11"), ""), 100);
}

#[test]
fn rows_of_the_date_of_a_count_or_without_one_are_asked_about_once() {
    for (header, cell, has_unbooked_documents) in [("date", "2027-02-10", false), ("No", "1", true)] {
        let file = format!("{header},kind,item,qty,card\n{cell},receive,diesel,50,\n{cell},issue,diesel,7,17\n");
        let mut node = Node::new();
        count_diesel(&mut node, 50, has_unbooked_documents);
        node.assert_asked(&file, "", "counted_goods", "line 3: ");
        let changes = ["true", "false", "false --counted-lines 2"]
            .map(|it| get_change_after(&node, &file, &format!("--is-counted {it}")));
        assert_eq!(changes, [50, 93, 43]);
    }
}

#[test]
fn a_count_without_a_time_does_not_overwrite_the_scans_of_its_date() {
    for (file, date) in [
        ("date,item,counted\n2027-02-10,diesel,19990\n", "2027-02-10"),
        ("date,item,counted\n2027-02-10,diesel,19990\n", "2027-02-12"),
        ("item,counted\ndiesel,19990\n", "2027-02-10"),
    ] {
        let mut node = Node::new();
        scan_diesel(&mut node, 4, 9 * 60);
        scan_diesel(&mut node, 40, 15 * 60);
        node.set_date(date);
        node.assert_asked(file, "", "counted_at", "not booked yet");
        node.assert_asked(file, BOOKED, "counted_at", "line 2 (diesel)");
        let changes =
            ["start", "12:00", "end"].map(|it| get_change_after(&node, file, &format!("{BOOKED} --counted-at {it}")));
        assert_eq!(changes, [-54, -50, -10], "{file} on {date}");
    }
}

#[test]
fn times_of_day_order_a_count_and_the_entries_of_its_date() {
    let mut node = Node::with_file(
        "id,date,kind,item,qty\nr,2027-02-10 17:00,receive,diesel,700\ns,2027-02-10 07:00,receive,diesel,30\n",
    )
    .rename_file("count");
    scan_diesel(&mut node, 4, 9 * 60);
    for file in [
        "date,item,counted\n2027-02-10 12:00,diesel,20000\n",
        "date,Time,item,counted\n2027-02-10,12:00 pm,diesel,20000\n",
        "date,Time,item,counted\n2027-02-10,12pm,diesel,20000\n",
        "date,Time,item,counted\n2027-02-10,12h00,diesel,20000\n",
        "date,Time,item,counted\n2027-02-10,12.00,diesel,20000\n",
        "date,Time,item,counted\n2027-02-10,1200 hrs,diesel,20000\n",
        "Date: 2027-02-10 12:00\nitem,counted\ndiesel,20000\n",
    ] {
        assert_eq!(get_change_after(&node, file, BOOKED), 700, "{file}");
    }
    let file = "date,item,counted\n2027-02-10,diesel,20000\n";
    node.type_entry(json!({"kind": "write_off", "item": "diesel", "quantity": 1, "occurred_on": "2027-02-10"}));
    node.assert_asked(file, &format!("{BOOKED} --counted-at 12:00"), "counted_at", "");
    assert_eq!(get_change_after(&node, file, &format!("{BOOKED} --counted-at 12:00,start")), 699);
}

#[test]
fn an_older_count_keeps_later_movements_and_replaces_no_newer_count() {
    let (mut node, file) = (Node::new(), "date,item,counted\n2027-02-08,diesel,19900\n");
    scan_diesel(&mut node, 5, 600);
    assert_eq!(get_change_after(&node, file, BOOKED), -105);
    count_diesel(&mut node, -7, false);
    node.assert_refused(file, BOOKED, "line 2: ");
}

#[test]
fn a_count_whose_date_is_only_in_a_footer_or_beside_another_is_booked_on_its_true_date() {
    let mut node = Node::new();
    node.type_entry(json!({"kind": "write_off", "item": "diesel", "quantity": 700, "occurred_on": "now"}));
    for date in ["20270206", "6th of February", "06Feb2027"] {
        let file = format!("item,counted\ndiesel,19900\nCounted on {date},\n");
        node.assert_asked(&file, BOOKED, "unread_parts", date);
        assert_eq!(get_change_after(&node, &file, &format!("{BOOKED} --date 2027-02-06 --ignore-text")), -800);
    }
    let file = "item,counted\ndiesel,19200\nSigned: A. Okello of Store 2. Form revised 2027-02-06,\n";
    assert_eq!(get_change_after(&node, file, &format!("{BOOKED} --ignore-text --counted-at end")), -800);
}

#[test]
fn the_lines_of_a_file_order_its_rows_and_its_counts() {
    for (header, cell) in [("No", "1"), ("date", "2027-02-10"), ("date", "2027-02-09")] {
        let build = |rows: &[&str]| {
            rows.iter().fold(format!("{header},id,kind,item,qty\n"), |file, row| format!("{file}{cell},{row}\n"))
        };
        let [receipt, count, loss] = ["a,receive,diesel,100", "b,count,diesel,20090", "c,write_off,diesel,7"];
        for earlier_rows in [&[][..], &[count], &[receipt, loss], &[receipt, count]] {
            let mut node = Node::new();
            node.import_file(&build(earlier_rows), BOOKED).unwrap();
            assert_eq!(get_change_after(&node, &build(&[receipt, count, loss]), BOOKED), 83, "{cell} {earlier_rows:?}");
        }
    }
    let convoy = "kind,item,qty,to,waybill\ntransfer,rice,5,1,W\ncount,diesel,90,,\ntransfer,diesel,4,1,W\n";
    assert_refused(convoy, 4, "before the count on line 3");
}

#[test]
fn dates_order_the_rows_of_a_file_that_lists_the_newest_first() {
    let rows = "date,kind,item,qty\n2027-02-09,write_off,diesel,7\n2027-02-08,count,diesel,20090\n2027-02-07,receive,diesel,100\n";
    assert_eq!(get_change_after(&Node::new(), rows, BOOKED), 83);
    Node::new().assert_asked(&rows.replace("02-09", "02-08"), BOOKED, "counted_at", "line 3");
}

#[test]
fn the_sheet_of_a_stocktake_is_imported_with_one_question() {
    let mut node = Node::new();
    scan_diesel(&mut node, 4, 540);
    let sheet = "kind,item,lot,expires_on,quantity,after_sequence,date\ncount,rice,,,,0,2027-02-10\ncount,diesel,,,19990,0,2027-02-10\n";
    scan_diesel(&mut node, 40, 900);
    node.assert_asked(sheet, "", "unbooked_documents", "");
    node.assert_booked(sheet, BOOKED, &["count diesel 19990 after_sequence=0"]);
    assert_eq!(node.get_change("diesel"), -50);
    assert_eq!(
        get_change_after(&node, &sheet.replace("19990", "19980"), &format!("{BOOKED} --changed-rows reverse")),
        -60
    );
    let second_sheet = sheet.replace(",0,", ",2,");
    node.assert_asked(&second_sheet, BOOKED, "newer_count", "another count of the same date");
    assert_eq!(get_change_after(&node, &second_sheet, &format!("{BOOKED} --is-newer-count true")), -10);
}

#[test]
fn a_correction_of_a_counted_row_leaves_the_stock_as_counted() {
    for (file, options) in [(RECEIPT, ""), ("id,kind,item,qty\na,receive,diesel,50\n", "--is-counted true")] {
        let (mut node, corrected_file) = (Node::with_file(file), file.replace("50", "55"));
        count_diesel(&mut node, 55, false);
        assert_eq!(node.clone().import_file(&corrected_file, "--changed-rows reverse").is_ok(), options.is_empty());
        assert_eq!(get_change_after(&node, &corrected_file, &format!("--changed-rows reverse {options}")), 55);
        node.reverse_entry(0);
        assert_eq!(node.clone().import_file(&corrected_file, "").is_ok(), options.is_empty());
        assert_eq!(get_change_after(&node, &corrected_file, options), 55);
    }
}

#[test]
fn a_correction_of_a_counted_basket_leaves_the_stock_of_its_new_item_as_counted() {
    let (mut node, build) = (Node::new(), |cells| format!("id,card,rice,diesel\na,17,{cells}\n"));
    node.import_file(&build("0,1"), "").unwrap();
    node.type_entry(json!({"kind": "count", "item": "rice", "quantity": 99_995, "has_unbooked_documents": false}));
    count_diesel(&mut node, -2, false);
    node.import_file(&build("5,2"), "--changed-rows reverse --is-counted true").unwrap();
    assert_eq!([node.get_change("rice"), node.get_change("diesel")], [-5, -2]);
}

#[test]
fn of_two_equal_rows_around_a_count_the_user_reverses_the_wrong_one() {
    let (mut node, row) = (Node::with_file("kind,item,qty\nreceive,diesel,50\n"), "receive,diesel,50\n");
    count_diesel(&mut node, 0, false);
    node.import_file(&format!("kind,item,qty\n{row}{row}"), "--source-by columns").unwrap();
    node.assert_refused(&format!("kind,item,qty\n{row}"), "--changed-rows reverse", "on the other side of a count");
}

#[test]
fn a_reversed_count_can_be_imported_again() {
    let file = "date,item,counted\n2027-02-10,diesel,19400\n";
    let mut node = Node::with_file(file);
    node.reverse_entry(0);
    node.assert_asked(file, "", "matching_rows", "the reversed entry 0 ");
    node.clone().assert_booked(file, "--matching-rows skip", &[]);
    node.assert_booked(file, &format!("{BOOKED} --matching-rows book --counted-at end"), &["count diesel 19400"]);
}

#[test]
fn a_second_file_does_not_replace_the_count_of_other_bins() {
    let build = |bin| format!("date,item,bin,counted\n2027-02-10,diesel,{bin},100\n");
    let mut node = Node::with_file(&build("A")).rename_file("back store");
    let options = format!("{BOOKED} --counted-at end --matching-rows book");
    node.assert_refused(&build("B"), &options, "lacks a bin of entry 0 ");
    node.assert_booked(&build("B"), &format!("{options} --new-lines 2"), &["count diesel 100"]);
}

#[test]
fn an_earlier_issue_names_its_lot_if_the_depot_has_held_several() {
    let header = "date,kind,item,qty,lot,expiry,card\n";
    let rows = "2027-02-01,receive,amoxicillin,9,A,2028-06-30,\n2027-02-09,receive,amoxicillin,9,B,2028-01-31,\n";
    let file = format!("{header}{rows}2027-02-06,issue,amoxicillin,4,,,17\n");
    Node::new().assert_refused(&file, "", "Name it in a column lot");
    assert_eq!(Node::with_file(&file.replace(",,,17", ",A,,17")).get_change("amoxicillin"), 14);
}

#[test]
fn an_issue_of_an_earlier_month_keeps_its_date_and_a_future_one_is_refused() {
    let mut node = Node::new();
    node.set_date("2027-03-01");
    node.import_file(
        "date,kind,item,qty,household,recipient\n2027-02-28,issue,rice,5,17,\n2027-02-28,issue,diesel,5,,clinic-1\n",
        "",
    )
    .unwrap();
    for submission in &node.submissions {
        assert_eq!(json!(submission.request)["occurred_on"], "2027-02-28");
    }
    node.rename_file("future").assert_refused(&RECEIPT.replace("02-08", "10-02"), "", "2027-10-02");
}

#[test]
fn an_older_count_keeps_a_later_return_or_confirmation() {
    for row in ["confirm,diesel,40,1-1", "return,,,0-0"] {
        let mut node = Node::new();
        node.send_load(json!({"kind": "transfer", "item": "diesel", "quantity": 40, "counterparty": 0}));
        node.type_entry(json!({"kind": "transfer", "item": "diesel", "quantity": 40, "counterparty": 1, "occurred_on": "2027-02-05"}));
        node.import_file(&format!("date,kind,item,qty,waybill\n2027-02-10,{row}\n"), "").unwrap();
        node.name = "count".to_owned();
        assert_eq!(get_change_after(&node, "date,item,counted\n2027-02-09,diesel,19950\n", BOOKED), -10, "{row}");
    }
}

#[test]
fn an_interrupted_import_resumes_before_its_count() {
    for file in [
        "id,date,kind,item,qty\na,2027-02-08,write_off,diesel,5\nb,2027-02-09,count,diesel,19990\n",
        "kind,item,qty\nwrite_off,diesel,5\ncount,diesel,19990\nreceive,rice,7\n",
    ] {
        let mut node = Node::new();
        node.step_limit = Some(1);
        node.import_file(file, BOOKED).unwrap();
        assert_eq!(get_change_after(&node, file, BOOKED), -10, "{file}");
    }
}

#[test]
fn a_booked_count_keeps_the_date_of_its_title() {
    let node = Node::with_file("Date: 2027-02-07\nitem,counted\ndiesel,20050\n").rename_file("deliveries");
    for (date, expected) in [("2027-02-06", 50), ("2027-02-09", 100)] {
        assert_eq!(get_change_after(&node, &format!("Date: {date}\nkind,item,qty\nreceive,diesel,50\n"), ""), expected);
    }
}

#[test]
fn a_date_of_arrival_does_not_date_a_count() {
    let mut node = Node::new();
    scan_diesel(&mut node, 5, 600);
    let file = "Date received,kind,item,qty\n2027-02-04,count,diesel,19990\n";
    node.assert_asked(file, BOOKED, "unread_parts", "Date received");
    node.assert_asked(file, &format!("{BOOKED} --ignore-other-columns"), "counted_at", "line 2 (diesel)");
    assert_eq!(get_change_after(&node, file, &format!("{BOOKED} --counted-at end")), -10);
}

#[test]
fn a_count_with_a_book_quantity_follows_the_rows_of_earlier_dates() {
    let (header, receipt) = ("date,kind,item,qty,book\n", "2027-02-08,receive,diesel,50,\n");
    for (is_one_file, book_quantity) in [(true, 20_000), (true, 20_050), (false, 20_000), (false, 20_050)] {
        let mut node = Node::new();
        scan_diesel(&mut node, 7, 600);
        let mut file = format!("{header}{receipt}");
        if !is_one_file {
            node.import_file(&std::mem::replace(&mut file, header.to_owned()), "").unwrap();
        }
        let file = format!("{file}2027-02-09,count,diesel,20040,{book_quantity}\n");
        assert_eq!(get_change_after(&node.rename_file("counts"), &file, BOOKED), 33, "{file}");
    }
}

#[test]
fn an_older_count_keeps_the_first_receipt_of_an_item() {
    let mut node =
        Node::with_file("id,date,kind,item,qty,lot,expiry\na,2027-02-10,receive,amoxicillin,500,A,2028-01-31\n")
            .rename_file("count");
    let file = "date,item,lot,expiry,counted\n2027-02-08,amoxicillin,A,2028-01-31,100\n";
    node.import_file(file, BOOKED).unwrap();
    assert_eq!(node.get_change("amoxicillin"), 600);
}

#[test]
fn a_count_includes_an_undated_row_that_was_corrected_after_its_day() {
    let (file, count) = ("id,kind,item,qty\na,write_off,diesel,3\n", "date,item,counted\n2027-02-10,diesel,19999\n");
    let mut node = Node::with_file(file);
    node.set_date("2027-02-11");
    node.import_file(&file.replace('3', "1"), "--changed-rows reverse").unwrap();
    node.name = "count".to_owned();
    assert_eq!(get_change_after(&node, count, &format!("{BOOKED} --counted-at end")), -1);
    node.assert_asked(count, BOOKED, "counted_at", "and entries 2: ");
}
