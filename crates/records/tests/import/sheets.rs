//! A file without ids is a version of an earlier one or the next sheet, as its dates or its user say.

use crate::node::Node;

const ROWS: &str = "kind,item,qty\nreceive,diesel,40\nreceive,diesel,60\n";
const RECEIPT: &str = "date,kind,item,qty\n2027-02-08,receive,rice,50\n";

fn append_rows(file: &str, quantities: &[u32]) -> String {
    quantities.iter().fold(file.to_owned(), |file, quantity| format!("{file}receive,diesel,{quantity}\n"))
}

#[test]
fn an_undated_log_is_asked_about_once_whenever_it_grows() {
    for date in ["2027-02-10", "2027-02-11"] {
        let mut node = Node::with_file(ROWS);
        node.set_date(date);
        node.assert_asked(&append_rows(ROWS, &[10]), "", "source_kind", "\"receipts\"");
        node.assert_booked(&append_rows(ROWS, &[10]), "--source-kind log", &["receive diesel 10"]);
        node.set_date("2027-03-20");
        node.host_notes.clear();
        let file = append_rows(ROWS, &[10, 40, 10]).replace(',', ";") + ";Total;160\n";
        node.rename_file("Receipts (2)").assert_booked(&file, "", &["receive diesel 40", "receive diesel 10"]);
    }
}

#[test]
fn an_undated_sheet_is_asked_about_again_only_if_a_row_recurs() {
    let (mut node, header) = (Node::with_file(ROWS), "kind,item,qty\n");
    node.assert_booked(
        &append_rows(ROWS, &[10]),
        "--source-kind sheet",
        &["receive diesel 40", "receive diesel 60", "receive diesel 10"],
    );
    node.assert_booked(&append_rows(header, &[7, 8]), "", &["receive diesel 7", "receive diesel 8"]);
    let corrected_file = append_rows(header, &[7, 9]);
    node.assert_asked(&corrected_file, "", "source_kind", "");
    node.assert_booked(
        &corrected_file,
        "--source-kind correction --matching-rows book --changed-rows reverse",
        &["receive diesel 9", "reverse target_sequence=6"],
    );
    node.assert_booked(&append_rows(header, &[1]), "", &["receive diesel 1"]);
}

#[test]
fn a_renamed_correction_on_a_later_day_is_not_booked_beside_the_original() {
    let (mut node, file) = (Node::with_file(ROWS).rename_file("unrelated"), ROWS.replace('0', "5"));
    node.set_date("2027-02-11");
    node.assert_asked(&file, "", "source", "the same columns");
    node.clone().assert_booked(&file, "--source unrelated", &["receive diesel 45", "receive diesel 65"]);
    node.clone().assert_booked("item,kind,quantity\ndiesel,receive,7\n", "", &["receive diesel 7"]);
    let options = "--source receipts --source-kind correction";
    node.assert_asked(&file, options, "changed_rows", "line 3 (receive, 65 l of diesel) differs from entry 1 ");
    node.import_file(&file, &format!("{options} --changed-rows reverse")).unwrap();
    assert_eq!(node.get_change("diesel"), 110);
}

#[test]
fn a_dated_log_and_the_next_dated_sheet_need_no_answer() {
    let mut node = Node::with_file(RECEIPT);
    node.assert_booked(
        &format!("{RECEIPT}2027-02-08,receive,rice,50\n2027-02-09,receive,rice,50\n"),
        "",
        &["receive rice 50"; 2],
    );
    node.assert_booked("date,kind,item,qty\n2027-02-10,receive,rice,45\n", "", &["receive rice 45"]);
    let mut node = Node::with_file("Date: 2027-02-09\ncard,Rice (kg)\n1,5\n2,5\n");
    assert_eq!(node.import_file("Date: 2027-02-10\ncard,Rice (kg)\n3,5\n4,5\n", "").unwrap().steps.len(), 2);
}

#[test]
fn a_sheet_with_the_rows_of_an_earlier_one_may_correct_its_date() {
    for file in [RECEIPT, "Date: 2027-02-08\nkind,item,qty\nreceive,rice,50\n"] {
        let (mut node, next_file) = (Node::with_file(file), file.replace("02-08", "02-09"));
        node.assert_asked(&next_file, "", "source_kind", "");
        node.clone().assert_booked(&next_file, "--source-kind sheet", &["receive rice 50"]);
        let options = "--source-kind correction --changed-rows reverse";
        node.assert_booked(&next_file, options, &["receive rice 50", "reverse target_sequence=0"]);
    }
}

#[test]
fn a_log_whose_one_date_is_that_of_its_export_books_no_row_again() {
    let mut node = Node::with_file(&format!("Date: 2027-02-07\n{ROWS}"));
    let file = format!("Date: 2027-02-08\n{}", append_rows(ROWS, &[10]));
    node.assert_asked(&file, "", "source_kind", "");
    node.assert_booked(&file, "--source-kind log", &["receive diesel 10"]);
    node.assert_booked(&append_rows(ROWS, &[10, 20]), "--date 2027-02-09", &["receive diesel 20"]);
    node.assert_asked(&append_rows(ROWS, &[10, 25]), "--date 2027-02-10", "changed_rows", "differs from entry 3 ");
}

#[test]
fn a_second_sheet_of_one_date_is_asked_about() {
    let (mut node, file) = (Node::with_file(RECEIPT), RECEIPT.replace("rice,50", "oil,9"));
    node.assert_asked(&file, "", "changed_rows", "--source-kind sheet");
    node.assert_booked(&file, "--source-kind sheet", &["receive oil 9"]);
    node.assert_booked(RECEIPT, "", &[]);
}

#[test]
fn a_date_in_an_earlier_period_corrects_an_issue_once() {
    for file in ["card,Rice (kg)\n17,5\n", "id,kind,item,qty,card\na,issue,rice,5,17\n"] {
        let (mut node, options) = (Node::with_file(file), "--date 2027-01-20 --source-kind correction");
        node.assert_asked(file, options, "changed_rows", "entry 0 of 2027-02-10");
        node.reverse_entry(0);
        node.assert_booked(file, options, &["late_issue rice 5 household=17 issued_on=2027-01-20"]);
    }
}

#[test]
#[should_panic(expected = "known bug: a correction of the date is booked as the next sheet")]
fn a_correction_of_the_date_and_a_quantity_is_not_booked_beside_the_original() {
    let mut node = Node::with_file("date,kind,item,qty\n2027-02-08,receive,rice,100\n2027-02-08,receive,diesel,300\n");
    let result =
        node.import_file("date,kind,item,qty\n2027-02-09,receive,rice,100\n2027-02-09,receive,diesel,340\n", "");
    assert!(
        result.is_err() || node.get_change("rice") == 100,
        "known bug: a correction of the date is booked as the next sheet"
    );
}

#[test]
#[should_panic(expected = "known bug: an equal second sheet is dropped")]
fn a_second_truck_with_equal_fields_is_not_taken_for_the_first() {
    let create_file = |driver: &str| format!("date,kind,item,qty,driver\n2027-02-08,receive,rice,200,{driver}\n");
    let mut node = Node::new();
    node.assert_booked(&create_file("Amina"), "--ignore-other-columns", &["receive rice 200"]);
    let result = node.import_file(&create_file("Joseph"), "--ignore-other-columns");
    assert!(result.is_err() || node.get_change("rice") == 400, "known bug: an equal second sheet is dropped");
}
