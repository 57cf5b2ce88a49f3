//! A file is a version of an earlier one or a new sheet, as its user says: for that file, or once for its columns.

use serde_json::json;

use crate::node::{Node, Stop};

const ROWS: &str = "kind,item,qty\nreceive,diesel,40\nreceive,diesel,60\n";
const RECEIPT: &str = "date,kind,item,qty\n2027-02-08,receive,rice,50\n";
const RECEIPT_WITH_ID: &str = "id,kind,item,qty\na,receive,rice,50\n";

fn append_rows(file: &str, quantities: &[u32]) -> String {
    quantities.iter().fold(file.to_owned(), |file, quantity| format!("{file}receive,diesel,{quantity}\n"))
}

/// Returns a node that has imported `file` with `options`, and whose user answers no question unless a test does.
fn create_node(file: &str, options: &str) -> Node {
    let mut node = Node::new().without_source_rule();
    node.import_file(file, &format!("{options} --has-unbooked-documents false")).unwrap();
    node
}

/// Returns the option of the answer to the question `source` whose label contains `text`.
#[track_caller]
fn find_source_option(node: &mut Node, file: &str, text: &str) -> String {
    let Err(Stop::Question(question)) = node.import_file(file, "") else { panic!("no question for {file}") };
    assert_eq!(question.code, "source", "{file}");
    let answer = question.answers.iter().find(|answer| answer.label.contains(text)).expect(text);
    format!("--source {}", answer.fields["source"].as_str().unwrap())
}

#[test]
fn a_correction_is_asked_about_although_it_shares_nothing_with_its_sheet() {
    for (first_file, name, file) in [
        (RECEIPT_WITH_ID, "receipts", "id,kind,item,qty\nb,receive,diesel,7\n"),
        (RECEIPT_WITH_ID, "other", "id,kind,item,qty\nb,receive,diesel,7\n"),
        (RECEIPT, "receipts", "date,kind,item,qty\n2027-02-12,receive,diesel,7\n"),
        (RECEIPT, "other", "Commodity,Quantity,Kind\ndiesel,7,receive\n"),
        ("Date: 2027-02-08\ncard,rice\n17,5\n", "other", "id,kind,item,qty\nb,receive,diesel,7\n"),
    ] {
        let mut node = create_node(first_file, "").rename_file(name);
        node.set_date("2027-02-12");
        let [version, sheet] = ["with entry 0 ", "new sheet"].map(|text| find_source_option(&mut node, file, text));
        node.clone().assert_booked(file, &sheet, &["receive diesel 7"]);
        node.assert_asked(file, &version, "changed_rows", "entry 0 ");
        node.import_file(file, &format!("{version} --changed-rows reverse")).unwrap();
        assert_eq!([node.get_change("rice"), node.get_change("diesel")], [0, 7], "{file}");
    }
}

#[test]
fn a_second_sheet_is_asked_about_although_it_equals_or_contains_the_first() {
    for (first_file, new_row) in
        [(RECEIPT, "2027-02-08,receive,oil,9\n"), ("kind,item,qty\nreceive,rice,50\n", "receive,oil,9\n")]
    {
        for file in [first_file.to_owned(), format!("{first_file}{new_row}")] {
            let mut node = create_node(first_file, "");
            for (text, expected) in [("with entry 0 ", 50), ("new sheet", 100), ("new sheet", 150)] {
                let options = find_source_option(&mut node, &file, text) + " --matching-rows book";
                for _ in 0..2 {
                    node.import_file(&file, &options).unwrap();
                    assert_eq!(node.get_change("rice"), expected, "{file}");
                }
            }
        }
    }
}

#[test]
fn a_file_that_shares_an_id_is_a_version_without_a_question() {
    let mut node = create_node(RECEIPT_WITH_ID, "").rename_file("other");
    node.assert_booked(&format!("{RECEIPT_WITH_ID}b,receive,rice,50\n"), "", &["receive rice 50"]);
    node.assert_asked(RECEIPT_WITH_ID, "", "changed_rows", "entry 1 ");
}

#[test]
fn a_month_of_daily_sheets_has_one_question() {
    for (rule, key_name, has_one_name) in [
        ("date", "date", true),
        ("date", "date", false),
        ("name", "date", false),
        ("name", "No", false),
        ("id", "id", true),
    ] {
        for (delay_days, remark) in [(0, ""), (1, ""), (3, "wet")] {
            let (mut node, mut question_count) = (Node::new().without_source_rule(), 0);
            for day in 0..30 {
                let date = node.get_date().subtract_days(delay_days);
                let [first, second] =
                    [0, 1].map(|row| if key_name == "date" { date.to_string() } else { format!("{day}-{row}") });
                let rows = format!("{first},receive,rice,50,{remark}\n{second},receive,diesel,{},\n", 10 + day);
                let file = format!("{key_name},kind,item,qty,remarks\n{rows}");
                node.name = if has_one_name { "receipts".to_owned() } else { format!("receipts {date}") };
                if let Err(Stop::Question(question)) = node.import_file(&file, "") {
                    question_count += 1;
                    let answer =
                        question.answers.iter().find(|it| it.fields.get("source_by") == Some(&json!(rule))).unwrap();
                    let is_ignored = answer.fields.contains_key("ignore_other_columns");
                    let options =
                        format!("--source-by {rule} {}", if is_ignored { "--ignore-other-columns" } else { "" });
                    node.import_file(&file, &options).unwrap();
                }
                node.set_date(node.get_date().add_days(1));
            }
            assert_eq!((question_count, node.get_change("rice")), (1, 30 * 50), "{rule}, {key_name}, {delay_days}");
        }
    }
}

#[test]
fn each_rule_finds_the_sheet_that_a_file_corrects() {
    let build = |id, day, quantity| format!("id,date,kind,item,qty\n{id},2027-02-0{day},receive,rice,{quantity}\n");
    for (rule, name, file) in [
        ("id", "other", build("a", 7, 55)),
        ("date", "other", build("c", 8, 55)),
        ("name", "RECEIPTS", build("c", 7, 55)),
    ] {
        let mut node = create_node(&build("a", 8, 50), &format!("--source-by {rule}")).rename_file("next");
        node.assert_booked(&build("b", 9, 50), "", &["receive rice 50"]);
        node = node.rename_file(name);
        node.assert_asked(&file, "", "changed_rows", "entry 0 ");
        node.assert_booked(&file, "--changed-rows reverse", &["receive rice 55", "reverse target_sequence=0"]);
    }
}

#[test]
fn a_file_that_breaks_its_rule_names_its_source() {
    let mut node = create_node(RECEIPT, "--source-by date");
    let (second_sheet, corrected_file) = (RECEIPT.replace("50", "60"), RECEIPT.replace("02-08", "02-09"));
    node.assert_asked(&second_sheet, "", "changed_rows", "--source with an unused name");
    node.assert_booked(&second_sheet, "--source truck-2", &["receive rice 60"]);
    let options = "--source receipts --changed-rows reverse";
    node.assert_booked(&corrected_file, options, &["receive rice 50", "reverse target_sequence=0"]);
}

#[test]
fn the_offered_source_of_a_file_with_two_extensions_is_its_own() {
    let (mut node, file) = (create_node(RECEIPT, "").rename_file("receipts.csv"), "kind,item,qty\nreceive,rice,7\n");
    let options = find_source_option(&mut node, file, "new sheet");
    node.assert_booked(file, &options, &["receive rice 7"]);
    let file = file.replace('7', "8");
    let options = find_source_option(&mut node, &file, "with entry 1 ") + " --changed-rows reverse";
    node.assert_booked(&file, &options, &["receive rice 8", "reverse target_sequence=1"]);
}

#[test]
fn a_source_can_be_named_by_the_path_of_its_file() {
    for source in ["receipts.CSV", "./receipts.csv", "inbox/receipts.xlsx"] {
        let (file, options) = (ROWS.replace("60", "65"), format!("--source {source} --changed-rows reverse"));
        create_node(ROWS, "").assert_booked(&file, &options, &["receive diesel 65", "reverse target_sequence=1"]);
    }
}

#[test]
fn a_stored_rule_does_not_join_two_sources() {
    for rule in ["date", "columns"] {
        let mut node = create_node(RECEIPT, &format!("--source-by {rule}"));
        node.import_file(&RECEIPT.replace("50", "60"), "--source truck-2").unwrap();
        let file = format!("{RECEIPT}2027-02-08,receive,rice,60\n");
        for options in [String::new(), format!("--source-by {rule}")] {
            let Err(Stop::Question(question)) = node.import_file(&file, &options) else {
                panic!("{rule}: no question")
            };
            assert_eq!(question.code, "source");
            assert!(question.answers.iter().all(|answer| answer.fields.get("source_by") != Some(&json!(rule))));
        }
        let options = find_source_option(&mut node, &file, "with entry 0 ") + " --matching-rows book";
        node.assert_booked(&file, &options, &["receive rice 60"]);
    }
}

#[test]
fn the_date_rule_holds_for_other_dates_after_a_second_sheet_of_one_date() {
    let mut node = create_node(RECEIPT, "--source-by date");
    node.import_file(&RECEIPT.replace("50", "60"), "--source truck-2").unwrap();
    node.assert_booked(&RECEIPT.replace("02-08", "02-09"), "", &["receive rice 50"]);
}

#[test]
fn a_row_that_an_excerpt_omitted_can_be_cancelled() {
    let header = "id,kind,item,qty,status\n";
    let mut node = create_node(&format!("{header}a,receive,rice,50,\nb,receive,rice,7,\n"), "");
    node.import_file(&format!("{header}b,receive,rice,7,\n"), "--changed-rows skip").unwrap();
    let file = format!("{header}a,receive,rice,50,cancelled\nb,receive,rice,7,\n");
    node.assert_asked(&file, "", "changed_rows", "entry 0 ");
    node.clone().assert_booked(&file, "--changed-rows skip", &[]);
    node.assert_booked(&file, "--changed-rows reverse", &["reverse target_sequence=0"]);
}

#[test]
fn a_complete_log_corrects_a_row_that_an_excerpt_omitted() {
    let (middle_row, last_row) = ("2027-02-09,receive,oil,9\n", "2027-02-10,receive,diesel,4\n");
    let file = format!("{RECEIPT}{middle_row}{last_row}");
    let mut node = create_node(&file, "--source-by columns");
    node.import_file(&format!("date,kind,item,qty\n{last_row}"), "--changed-rows skip").unwrap();
    let file = file.replace("02-08", "02-07");
    node.assert_asked(&file, "--matching-rows skip", "changed_rows", "differs from entry 0 ");
    node.assert_booked(
        &file,
        "--matching-rows skip --changed-rows reverse",
        &["receive rice 50", "reverse target_sequence=0"],
    );
}

#[test]
fn the_only_row_that_an_excerpt_omitted_is_corrected_when_it_returns() {
    let last_row = "2027-02-10,receive,diesel,4\n";
    let mut node = create_node(&format!("{RECEIPT}{last_row}"), "--source-by columns");
    node.import_file(&format!("date,kind,item,qty\n{last_row}"), "--changed-rows skip").unwrap();
    node.import_file(&format!("{RECEIPT}{last_row}").replace("02-08", "02-07"), "--changed-rows reverse").unwrap();
    assert_eq!(node.get_change("rice"), 50);
}

#[test]
fn a_rule_holds_only_for_its_columns_and_for_a_file_with_its_key_until_it_is_withdrawn() {
    let (mut node, next_file) = (create_node(RECEIPT, "--source-by date"), RECEIPT.replace("02-08", "02-09"));
    node.assert_asked(&next_file.replace("qty", "quantity"), "", "source", "");
    node.assert_asked("date,kind,item,qty\n", "", "source", "");
    create_node(RECEIPT_WITH_ID, "--source-by id").assert_asked("id,kind,item,qty\n", "", "source", "");
    node.import_file(RECEIPT, "--source receipts --source-by question").unwrap();
    node.assert_asked(&next_file, "", "source", "");
}

#[test]
fn two_layouts_with_one_file_name_are_different_sources() {
    for rule in ["date", "columns"] {
        let (mut node, tally) =
            (create_node(RECEIPT, &format!("--source-by {rule}")), "date,card,rice\n2027-02-08,17,5\n");
        assert_eq!(node.import_file(tally, &format!("--source-by {rule}")).unwrap().steps.len(), 1);
        for file in [RECEIPT, tally] {
            node.assert_booked(file, "", &[]);
        }
    }
}

#[test]
fn a_log_grows_on_any_day_and_under_any_name_after_one_answer() {
    for date in ["2027-02-10", "2027-02-11"] {
        let mut node = create_node(ROWS, "");
        node.set_date(date);
        node.assert_asked(&append_rows(ROWS, &[10]), "", "source", "");
        node.assert_booked(&append_rows(ROWS, &[10]), "--source-by columns", &["receive diesel 10"]);
        node.set_date("2027-03-20");
        let file = append_rows(ROWS, &[10, 40, 10]).replace(',', ";") + ";Total;160\n";
        node.rename_file("export").assert_booked(&file, "", &["receive diesel 40", "receive diesel 10"]);
    }
}

#[test]
fn a_log_whose_one_date_is_that_of_its_export_books_no_row_again() {
    let mut node = create_node(&format!("Date: 2027-02-07\n{ROWS}"), "--source-by columns");
    node.assert_booked(&format!("Date: 2027-02-08\n{}", append_rows(ROWS, &[10])), "", &["receive diesel 10"]);
    node.assert_booked(&append_rows(ROWS, &[10, 20]), "--date 2027-02-09", &["receive diesel 20"]);
    node.assert_asked(&append_rows(ROWS, &[10, 25]), "--date 2027-02-10", "changed_rows", "differs from entry 3 ");
}

#[test]
fn a_copy_under_a_new_name_is_asked_about_despite_the_rule() {
    for (first_file, file) in
        [(ROWS, ROWS.replace(',', ";")), (RECEIPT, format!("{RECEIPT}2027-02-09,receive,oil,9\n"))]
    {
        let mut node = create_node(first_file, "--source-by name").rename_file("receipts (2)");
        node.assert_asked(&file, "", "matching_rows", "may be entry 0 ");
        node.import_file(&file, "--matching-rows skip").unwrap();
        // Both names are one source from now on.
        node.assert_asked("kind,item,qty\n", "--source receipts", "changed_rows", "entry 1 ");
    }
}

#[test]
fn a_file_whose_rows_are_all_cancelled_or_removed_corrects_its_sheet() {
    for rows in ["count,rice,500,A,done\ncount,rice,700,B,done\n", "receive,rice,500,,done\n"] {
        let header = "kind,item,qty,bin,status\n";
        for file in [format!("{header}{}", rows.replace("done", "cancelled")), header.to_owned()] {
            let mut node = create_node(&format!("{header}{rows}"), "");
            let options = find_source_option(&mut node, &file, "with entry 0 ") + " --changed-rows reverse";
            node.import_file(&file, &options).unwrap();
            assert_eq!(node.get_change("rice"), 0, "{file}");
        }
    }
}

#[test]
fn a_date_in_an_earlier_period_corrects_an_issue_once() {
    for file in ["card,Rice (kg)\n17,5\n", "id,kind,item,qty,card\na,issue,rice,5,17\n"] {
        let (mut node, options) = (Node::with_file(file), "--date 2027-01-20");
        node.assert_asked(file, options, "changed_rows", "entry 0 of 2027-02-10");
        node.reverse_entry(0);
        node.assert_booked(file, options, &["late_issue rice 5 household=17 issued_on=2027-01-20"]);
    }
}

#[test]
fn a_growing_log_brings_back_no_rejected_or_reversed_row() {
    let (mut node, file) = (Node::new(), format!("{ROWS}write_off,diesel,90000\n"));
    node.import_file(&file, "--rejected-rows submit").unwrap();
    node.reverse_entry(0);
    node.assert_booked(&append_rows(&file, &[10]), "--source-by columns", &["receive diesel 10"]);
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
    for (count, date, options) in
        [(2, "2027-02-11", "--source-by columns"), (3, "2027-03-02", ""), (4, "2027-03-03", "")]
    {
        node.set_date(date);
        node.assert_booked(&create_file(count), options, &[&format!("issue rice {count} household=17")]);
    }
}

#[test]
fn an_appended_row_that_equals_an_entry_of_another_file_is_asked_about_alone() {
    let mut node = Node::with_file("id,kind,item,qty\na,receive,diesel,10\n").rename_file("log");
    node.import_file(ROWS, "--matching-rows book").unwrap();
    let file = append_rows(ROWS, &[10]);
    node.assert_asked(
        &file,
        "--source-by columns",
        "matching_rows",
        "line 4 (receive, 10 l of diesel) may be entry 0 ",
    );
    node.assert_booked(&file, "--source-by columns --matching-rows book", &["receive diesel 10"]);
}

#[test]
fn an_equal_count_of_another_month_is_not_dropped() {
    let options = "--has-unbooked-documents false --counted-at end";
    for (name, [first_value, value]) in [("date", ["2027-01-31", "2027-02-28"]), ("No", ["1", "2"])] {
        let create_file = |value| format!("item,counted,{name}\nrice,0,{value}\n");
        let mut node = Node::with_file(&create_file(first_value));
        node.set_date("2027-02-28");
        node.clone().without_source_rule().assert_asked(&create_file(value), options, "source", "");
        node.assert_booked(&create_file(value), &format!("{options} --source february"), &["count rice 0"]);
    }
}
