//! A file without ids is a version of an earlier one or the next sheet, as its dates or its user say.

use serde_json::json;

use crate::node::{Node, Stop};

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
fn each_undated_sheet_is_asked_about() {
    let (mut node, header) = (Node::with_file(ROWS), "kind,item,qty\n");
    node.assert_booked(
        &append_rows(ROWS, &[10]),
        "--source-kind sheet",
        &["receive diesel 40", "receive diesel 60", "receive diesel 10"],
    );
    node.assert_asked(&append_rows(header, &[7, 8]), "", "source_kind", "");
    node.assert_booked(&append_rows(header, &[7, 8]), "--source-kind sheet", &["receive diesel 7", "receive diesel 8"]);
    let corrected_file = append_rows(header, &[7, 9]);
    node.assert_asked(&corrected_file, "", "source_kind", "");
    node.assert_booked(
        &corrected_file,
        "--source-kind correction --matching-rows book --changed-rows reverse",
        &["receive diesel 9", "reverse target_sequence=6"],
    );
    node.assert_asked(&append_rows(header, &[1]), "", "source_kind", "");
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
    node.set_date("2027-02-11");
    node.assert_booked("date,kind,item,qty\n2027-02-11,receive,rice,45\n", "", &["receive rice 45"]);
    let mut node = Node::with_file("Date: 2027-02-09\ncard,Rice (kg)\n1,5\n2,5\n");
    node.set_date("2027-02-11");
    assert_eq!(node.import_file("Date: 2027-02-11\ncard,Rice (kg)\n3,5\n4,5\n", "").unwrap().steps.len(), 2);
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
fn a_correction_of_the_date_and_a_quantity_is_not_booked_beside_the_original() {
    let (two_rows, tally) =
        (format!("{RECEIPT}2027-02-08,receive,diesel,300\n"), "Date: 2027-02-08\ncard,rice\n17,5\n");
    for (file, old_text, new_text, expected) in [
        (two_rows.as_str(), "300", "340", [50, 340]),
        (RECEIPT, ",50", ",55", [55, 0]),
        (RECEIPT, "rice,50", "diesel,7", [0, 7]),
        (tally, "17,", "71,", [-5, 0]),
    ] {
        for (date, import_date) in [("02-07", "02-10"), ("02-09", "02-10"), ("02-10", "02-10"), ("02-10", "02-15")] {
            let (mut node, file) = (Node::with_file(file), file.replace("02-08", date).replace(old_text, new_text));
            node.set_date(format!("2027-{import_date}"));
            node.assert_asked(&file, "", "source_kind", "");
            node.import_file(&file, "--source-kind correction --changed-rows reverse").unwrap();
            node.assert_booked(&file, "", &[]);
            assert_eq!([node.get_change("rice"), node.get_change("diesel")], expected, "{file}");
        }
    }
}

#[test]
fn a_correction_that_keeps_a_row_of_an_older_sheet_is_asked_about_in_a_source_of_sheets() {
    let file = "date,kind,item,qty\n2027-02-06,receive,rice,100\n2027-02-06,receive,diesel,300\n";
    let mut node = Node::with_file(file);
    node.assert_booked(RECEIPT, "--source-kind sheet", &["receive rice 50"]);
    let corrected_file = file.replace("02-06", "02-07").replace("300", "340");
    node.assert_asked(&corrected_file, "", "source_kind", "");
    node.import_file(&corrected_file, "--source-kind correction --changed-rows reverse").unwrap();
    assert_eq!([node.get_change("rice"), node.get_change("diesel")], [150, 340]);
}

#[test]
fn a_month_of_daily_sheets_has_no_question_unless_one_may_correct_the_last() {
    for (delay_days, has_one_name, expected_question_count) in [(0, true, 0), (0, false, 0), (1, true, 29)] {
        let (mut node, mut question_count) = (Node::new(), 0);
        for day in 0..30 {
            let date = node.get_date().subtract_days(delay_days);
            let file = format!("date,kind,item,qty\n{date},receive,rice,50\n{date},receive,diesel,{}\n", 10 + day);
            node.name = if has_one_name { "receipts".to_owned() } else { format!("receipts {date}") };
            if node.import_file(&file, "").is_err() {
                question_count += 1;
                node.import_file(&file, "--source-kind sheet").unwrap();
            }
            node.set_date(node.get_date().add_days(1));
        }
        assert_eq!((question_count, node.get_change("rice")), (expected_question_count, 30 * 50));
    }
}

#[test]
fn a_second_truck_with_equal_fields_is_not_taken_for_the_first() {
    for template in [
        "date,kind,item,qty,driver\n2027-02-08,receive,rice,200,Amina\n2027-02-08,receive,diesel,5,\n",
        "Driver: Amina\ndate,kind,item,qty\n2027-02-08,receive,rice,200\n2027-02-08,receive,diesel,5\n",
        "Date: 2027-02-08\nkind,item,qty,from\nreceive,rice,200,Amina\nreceive,diesel,5,Amina\n",
        "date,time,kind,item,qty\n2027-02-08,09:30,receive,rice,200\n2027-02-08,09:30,receive,diesel,5\n",
    ] {
        let (mut node, file) = (Node::with_file(template), template.replace("Amina", "Joseph").replace("09:", "15:"));
        node.assert_asked(&file, "", "source_kind", "with other cells or text");
        let mut corrected_node = node.clone();
        node.step_limit = Some(1);
        node.import_file(&file, "--source-kind sheet").unwrap();
        node.clone().assert_booked(&file, "", &["receive diesel 5"]);
        node.assert_booked(&file, "--source-kind sheet", &["receive diesel 5"]);
        node.assert_booked(template, "", &[]);
        assert_eq!(node.get_change("rice"), 400);

        corrected_node.assert_booked(&file, "--source-kind correction", &[]);
        let new_row = file.lines().last().unwrap().replace("diesel,5", "diesel,6");
        corrected_node.assert_booked(&format!("{file}{new_row}\n"), "", &["receive diesel 6"]);
    }
}

#[test]
fn a_sheet_that_equals_another_in_every_cell_is_booked_once_under_its_own_name() {
    for file in [RECEIPT, "kind,item,qty\nreceive,rice,50\n"] {
        let mut node = Node::with_file(file);
        for number in [2, 3] {
            node.assert_asked(file, "--source-kind sheet", "equal_sheet", "");
            let Err(Stop::Question(question)) = node.import_file(file, "") else { panic!("{file}") };
            assert!(node.import_file(file, "--repeated").unwrap().steps.is_empty());
            node.assert_booked(file, "--source-kind correction", &[]);
            let source = question.answers[1].fields["source"].as_str().unwrap();
            let options = format!("--source-kind sheet --source {source} --matching-rows book");
            node.assert_booked(file, &options, &["receive rice 50"]);
            node.assert_asked(file, &options, "equal_sheet", "");
            assert_eq!(node.get_change("rice"), 50 * number);
        }
    }
}

#[test]
fn an_unchanged_log_is_asked_about_once_and_a_file_with_ids_never() {
    let mut node = Node::with_file(RECEIPT);
    node.assert_asked(&RECEIPT.replace(',', ";"), "", "equal_sheet", "");
    for options in ["--source-kind log", ""] {
        assert!(node.import_file(RECEIPT, options).unwrap().steps.is_empty());
    }
    let file = "id,kind,item,qty\na,receive,rice,50\n";
    assert!(Node::with_file(file).import_file(file, "").unwrap().steps.is_empty());
}

#[test]
fn a_correction_that_shares_nothing_is_asked_about_under_another_name_and_after_the_answer_sheet() {
    let corrected_file = RECEIPT.replace("02-08", "02-09").replace("rice,50", "diesel,7");
    for (name, expected_code) in [("from the supplier", "source"), ("receipts", "source_kind")] {
        let mut node = Node::new();
        node.import_file(RECEIPT, "--source-kind sheet").unwrap();
        node.set_date("2027-02-12");
        node = node.rename_file(name);
        node.assert_asked(&corrected_file, "", expected_code, "");
        node.import_file(&corrected_file, "--source receipts --source-kind correction --changed-rows reverse").unwrap();
        assert_eq!([node.get_change("rice"), node.get_change("diesel")], [0, 7]);
    }
}

#[test]
fn a_dated_file_that_is_saved_in_another_form_is_no_second_sheet() {
    let mut node = Node::with_file("date,kind,item,qty,driver\n2027-02-08,receive,rice,50,Amina\n");
    let file = "Driver;Item;Quantity;Kind;Date\nAMINA;Rice;50.0;Receive;8 February 2027\n";
    node.assert_asked(file, "--source-kind sheet", "matching_rows", "may be entry 0 ");
    node.assert_booked(file, "", &[]);
}

#[test]
fn a_growing_log_brings_back_no_rejected_or_reversed_row() {
    let (mut node, file) = (Node::new(), format!("{ROWS}write_off,diesel,90000\n"));
    node.import_file(&file, "--rejected-rows submit").unwrap();
    node.reverse_entry(0);
    node.assert_booked(&append_rows(&file, &[10]), "--source-kind log", &["receive diesel 10"]);
    node.type_entry(json!({"kind": "receive", "item": "diesel", "quantity": 80_000, "occurred_on": "2027-02-09"}));
    node.assert_booked(&append_rows(&file, &[10]), "--retry-rejected", &["write_off diesel 90000"]);
    node.assert_booked(&append_rows(&file, &[10, 12]), "--retry-rejected", &["receive diesel 12"]);
}

#[test]
fn an_undated_log_of_issues_books_no_row_again_in_a_later_ration_period() {
    let create_file = |count| {
        (1..=count).fold("kind,card,item,qty\n".to_owned(), |it, number| format!("{it}issue,17,rice,{number}\n"))
    };
    let mut node = Node::with_file(&create_file(1));
    for (count, date, options) in [(2, "2027-02-11", "--source-kind log"), (3, "2027-03-02", ""), (4, "2027-03-03", "")]
    {
        node.set_date(date);
        node.assert_booked(&create_file(count), options, &[&format!("issue rice {count} household=17")]);
    }
}

#[test]
fn a_dated_log_grows_on_any_day_and_after_one_answer_under_another_name() {
    let (mut node, mut file) = (Node::with_file(RECEIPT), RECEIPT.to_owned());
    for (date, name, options) in
        [("2027-02-11", "receipts", ""), ("2027-02-12", "export", "--matching-rows skip"), ("2027-02-13", "export", "")]
    {
        node.set_date(date);
        (node.name, file) = (name.to_owned(), format!("{file}{date},receive,rice,5\n"));
        assert_eq!(node.clone().import_file(&file, "").is_ok(), options.is_empty(), "{file}");
        node.assert_booked(&file, options, &["receive rice 5"]);
    }
}

#[test]
fn an_appended_row_that_equals_an_entry_of_another_file_is_asked_about_alone() {
    let mut node = Node::with_file("id,kind,item,qty\na,receive,diesel,10\n").rename_file("log");
    node.import_file(ROWS, "--matching-rows book").unwrap();
    let file = append_rows(ROWS, &[10]);
    node.assert_asked(&file, "--source-kind log", "matching_rows", "line 4 (receive, 10 l of diesel) may be entry 0 ");
    node.assert_booked(&file, "--source-kind log --matching-rows book", &["receive diesel 10"]);
}

#[test]
fn a_renamed_correction_is_noticed_by_its_date_or_its_columns() {
    for (file, expected_code) in [
        (RECEIPT, "matching_rows"),
        ("Date: 2027-02-09\nkind,item,qty\nreceive,rice,50\n", "matching_rows"),
        ("kind,item,qty,GRN\nreceive,rice,50,DN-5100\n", "source"),
    ] {
        let mut node = Node::with_file(file).rename_file("from the supplier");
        node.set_date("2027-02-11");
        node.assert_asked(&file.replace(",50", ",55"), "", expected_code, "");
    }
}

#[test]
fn two_numbered_versions_share_a_source() {
    for (first_name, name) in [("Receipts_v1", "Receipts_v2"), ("Receipts (2)", "Receipts (3)")] {
        let mut node = Node::new().rename_file(first_name);
        node.import_file(RECEIPT, "").unwrap();
        node.rename_file(name).assert_asked(&RECEIPT.replace("rice,50", "diesel,45"), "", "changed_rows", "entry 0 ");
    }
}

#[test]
fn an_equal_count_of_another_month_is_not_dropped() {
    let options = "--has-unbooked-documents false --counted-at end";
    for (name, [first_value, value]) in [("date", ["2027-01-31", "2027-02-28"]), ("No", ["1", "2"])] {
        let create_file = |value| format!("item,counted,{name}\nrice,0,{value}\n");
        let mut node = Node::with_file(&create_file(first_value));
        node.set_date("2027-02-28");
        if name != "date" {
            node.assert_asked(&create_file(value), options, "matching_rows", "entry 0 ");
        }
        node.assert_booked(&create_file(value), &format!("{options} --matching-rows book"), &["count rice 0"]);
    }
}

#[test]
fn an_undated_sheet_whose_rows_are_all_cancelled_is_not_the_next_sheet() {
    for rows in ["count,rice,500,A,done\ncount,rice,700,B,done\n", "receive,rice,500,,done\n"] {
        for options in ["", "--source-kind sheet"] {
            let (mut node, file) = (Node::new(), format!("kind,item,qty,bin,status\n{rows}"));
            node.import_file(&file, &format!("{options} --has-unbooked-documents false")).unwrap();
            let file = file.replace("done", "cancelled");
            node.assert_asked(&file, "", "source_kind", "");
            node.import_file(&file, "--source-kind correction --changed-rows reverse").unwrap();
            assert_eq!(node.get_change("rice"), 0, "{file}");
        }
    }
}

#[test]
fn an_empty_file_may_correct_the_last_sheet_although_it_has_corrected_an_earlier_one() {
    let (mut node, empty_file) = (Node::new(), "date,kind,item,qty\n");
    for file in [RECEIPT, &RECEIPT.replace("02-08,receive,rice,50", "02-09,receive,rice,60")] {
        node.import_file(file, "--source-kind sheet").unwrap();
        node.assert_asked(empty_file, "", "source_kind", "");
        node.import_file(empty_file, "--source-kind correction --changed-rows reverse").unwrap();
        assert_eq!(node.get_change("rice"), 0);
    }
}
