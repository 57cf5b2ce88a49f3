//! A row that may be an entry from elsewhere is asked about, so that no event is booked twice and none is dropped.

use serde_json::json;
use slotledger_records::import::SubmissionState;

use crate::{
    node::{Node, Stop},
    parse_date,
};

const SKIP: &str = "--matching-rows skip";
const BOOK: &str = "--matching-rows book";
const ROWS_WITH_IDS: &str = "id,kind,item,quantity\nG-1,receive,diesel,40\nG-2,receive,diesel,60\n";

fn remove_first_column(file: &str) -> String {
    file.lines().flat_map(|line| [line.split_once(',').unwrap().1, "\n"]).collect()
}

#[test]
fn an_interrupted_import_resumes_however_the_file_is_saved() {
    for file in [ROWS_WITH_IDS, &remove_first_column(ROWS_WITH_IDS)] {
        let mut node = Node::new();
        node.step_limit = Some(1);
        node.import_file(file, "").unwrap();
        node.assert_booked(&file.replace("receive", "RECEIVE").replace(',', ";"), "", &["receive diesel 60"]);
    }
}

#[test]
fn a_file_that_gains_or_loses_its_ids_books_nothing_again() {
    for file in [
        ROWS_WITH_IDS,
        "_id,kind,item,qty,card,date\n91,issue,rice,5,17,2027-02-09\n",
        "id,kind,item,qty,counterparty\nT-1,transfer,rice,5,2\nT-1,transfer,diesel,9,2\n",
        "id,kind,item,qty,counterparty,waybill\nT-1,transfer,rice,5,2,W-1\nT-1,transfer,diesel,9,2,W-1\n",
        "id,card,Rice (kg),Oil (l),date\nS-1,17,5,1,2027-01-20\n",
        "id,item,counted,date\nC-1,rice,90,2027-02-10\n",
    ] {
        for [first_file, second_file] in [[file, &remove_first_column(file)], [&remove_first_column(file), file]] {
            let mut node = Node::with_file(first_file).rename_file("another name");
            node.assert_asked(second_file, "", "matching_rows", "may be entry 0 ");
            node.assert_booked(second_file, SKIP, &[]);
        }
    }
    for (first_options, options) in [("", "--id-prefix jan"), ("--id-prefix jan", "--source other")] {
        let (mut node, file) = (Node::new(), remove_first_column(ROWS_WITH_IDS));
        node.import_file(&file, first_options).unwrap();
        node.assert_asked(&file, &options.replace("jan", "jan --source other"), "matching_rows", "entry 1 ");
    }
}

#[test]
fn a_tally_row_that_was_scanned_or_typed_on_its_day_is_asked_about() {
    let lines = json!([{"item": "kerosene", "quantity": 1}, {"item": "rice", "quantity": 5}]);
    for request in [
        json!({"kind": "issue", "item": "rice", "quantity": 5, "household": 17}),
        json!({"kind": "basket", "lines": lines, "household": 17}),
        json!({"kind": "late_issue", "item": "rice", "quantity": 5, "household": 17, "issued_on": "2027-02-10"}),
    ] {
        for tally in [
            "card,Rice (kg),date\n17,5,2027-02-10\n",
            "id,card,Rice (kg),date\nS-1,17,5,2027-02-10\n",
            "id,card,Rice (kg)\nS-1,17,5\n",
            "id,kind,item,qty,card,date\nS-1,late_issue,rice,5,17,2027-02-10\n",
        ] {
            let mut node = Node::new();
            node.type_entry_with_id("scan", None, request.clone());
            // The scan waited through a stall.
            node.submissions[0].date = parse_date("2027-02-11");
            node.assert_asked(tally, "", "matching_rows", "may be entry 0 ");
            node.assert_asked(&tally.replace(",5", ",4"), SKIP, "changed_rows", "differs from entry 0 ");
            assert_eq!(node.clone().import_file(tally, BOOK).unwrap().steps.len(), 1);
            node.assert_booked(tally, SKIP, &[]);
            // The user withdraws that answer.
            assert_eq!(node.import_file(tally, "--new-lines 2 --changed-rows book").unwrap().steps.len(), 1);
            node.assert_booked(tally, "", &[]);
        }
    }
}

#[test]
fn only_the_cells_and_rows_that_were_not_scanned_are_booked() {
    let mut node = Node::new();
    for card in [17, 18, 19] {
        node.type_entry(json!({"kind": "issue", "item": "rice", "quantity": 5, "household": card}));
    }
    let tally = "Date: 2027-02-10\ncard,Rice (kg),Kerosene (l)\n17,5,2\n18,5,\n20,5,2\n";
    let expected = [
        "late_issue kerosene 2 household=17 issued_on=2027-02-10",
        "late_issue rice 5 household=18 issued_on=2027-02-10",
        "late_issue household=20 issued_on=2027-02-10 lines=[{item:rice,quantity:5},{item:kerosene,quantity:2}]",
    ];
    node.assert_booked(tally, "--matching-rows skip --new-lines 4", &expected);
}

#[test]
fn an_event_of_another_day_or_with_another_id_is_not_asked_about() {
    let mut node = Node::with_file(ROWS_WITH_IDS);
    node.assert_booked(&format!("{ROWS_WITH_IDS}G-3,receive,diesel,60\n"), "", &["receive diesel 60"]);
    node.type_entry(json!({"kind": "issue", "item": "rice", "quantity": 5, "household": 17}));
    for (name, date) in [("tally", "2027-01-20"), ("stall", "2027-02-09")] {
        let expected = format!("late_issue rice 5 household=17 issued_on={date}");
        node = node.rename_file(name);
        node.assert_booked(&format!("card,Rice (kg),date\n17,5,{date}\n"), &format!("--source {name}"), &[&expected]);
    }
    node.set_date("2027-02-11");
    node.assert_booked(
        "kind,item,qty,date\nreceive,diesel,40,2027-02-11\n",
        "--source-by date",
        &["receive diesel 40"],
    );
}

#[test]
fn equal_rows_of_several_dates_each_find_their_own_entry() {
    let dates = ["2027-02-10", "2027-02-12", "2027-02-15"];
    let file =
        dates.iter().fold("date,kind,item,qty\n".to_owned(), |file, date| format!("{file}{date},receive,rice,5\n"));
    for (has_disk, delay_days) in [(true, 0), (false, 0), (false, 1)] {
        let mut node = Node::new();
        for date in dates {
            node.set_date(parse_date(date).add_days(delay_days));
            node.type_entry(json!({"kind": "receive", "item": "rice", "quantity": 5}));
        }
        if !has_disk {
            node.lose_disk();
        }
        node.assert_booked(&file, SKIP, &[]);
    }
}

#[test]
fn a_change_of_a_pack_is_asked_about_once_and_books_nothing_again() {
    for file in [
        "kind,item,quantity\nreceive,rice,2 bags\n",
        "id,kind,item,qty,to\nT,transfer,rice,2 bags,1\nT,transfer,diesel,5,1\n",
        "id,card,Rice (bags),Oil (l)\nT,17,1,1\n",
    ] {
        let mut node = Node::with_file(file);
        node.bag_size = Some(50);
        node.assert_asked(file, "", "changed_rows", "differs from entry 0 ");
        node.assert_booked(file, "--changed-rows skip", &[]);
        node.rename_file("renamed").assert_booked(file, "--source renamed --matching-rows skip", &[]);
    }
}

#[test]
fn a_kobo_submission_is_booked_once_whichever_columns_are_exported() {
    let create_file = |names: &str, values: &str| format!("kind;item;qty;{names}\nreceive;rice;5;{values}\n");
    let files = [
        create_file("_id;_uuid", "91;first"),
        create_file("_id;_uuid", "91;edited"),
        create_file("_id;_uuid;meta/rootUuid", "91;edited;uuid:first"),
        create_file("_uuid;rootUuid", "edited;first"),
        create_file("_id", "91"),
    ];
    for (first_index, first_file) in files.iter().enumerate() {
        for (index, file) in files.iter().enumerate() {
            let mut node = Node::with_file(first_file).without_source_rule();
            if node.import_file(file, "").is_err() {
                assert!([first_index, index].contains(&3), "{first_file} {file}");
                node.assert_asked(file, "", "source", "");
                node.assert_booked(file, "--source receipts --matching-rows skip", &[]);
            }
            assert_eq!(node.submissions.len(), 1, "{first_file} {file}");
        }
    }
}

#[test]
fn both_copies_of_an_upload_are_one_submission() {
    for (header, row) in
        [("No,kind,item,qty,_id,_uuid", "receive,diesel,500"), ("No,card,rice,kerosene,_id,_uuid", "17,5,1")]
    {
        let create_file = |numbers: &[u32]| {
            numbers.iter().fold(format!("{header}\n"), |file, number| format!("{file}1,{row},{number},a1b2\n"))
        };
        assert_eq!(Node::with_file(&create_file(&[91, 92])).submissions.len(), 1);
        Node::with_file(&create_file(&[91])).assert_booked(&create_file(&[92]), "", &[]);
    }
}

#[test]
fn an_id_that_a_spreadsheet_rewrote_or_a_second_id_of_a_waybill_is_asked_about() {
    let file = "id,kind,item,qty\n0041,receive,rice,5\n";
    Node::with_file(file).assert_asked(&file.replace("0041", "41"), "", "matching_rows", "entry 0 ");
    Node::with_file(file).assert_booked(&file.replace("0041", "42"), "", &["receive rice 5"]);
    let file = "id,kind,item,qty,to,waybill\nT-1,transfer,rice,70,2,W-1\n";
    for quantity in ["70", "75"] {
        Node::with_file(file).assert_asked(
            &file.replace("T-1", "7").replace("70", quantity),
            "",
            "matching_rows",
            "entry 0 ",
        );
    }
}

#[test]
fn a_reference_may_name_a_second_load() {
    let file = "date,kind,item,qty,to,waybill\n2027-02-08,transfer,rice,500,1,TRK-12\n";
    let mut node = Node::with_file(file);
    node.assert_asked(&file.replace("TRK-12", "TRK-21"), "", "changed_rows", "entry 0 ");
    for day in ["09", "10"] {
        node = node.rename_file(day);
        node.assert_booked(
            &file.replace("02-08", &format!("02-{day}")),
            &format!("--source {day}"),
            &["transfer rice 500 counterparty=1 reference=TRK-12"],
        );
    }
}

#[test]
fn a_tally_row_is_booked_whole_or_not_at_all_and_only_after_a_question() {
    let (mut node, file) = (Node::new(), "card,Rice (kg),Kerosene (l)\n17,5,11\n18,5,2\n");
    node.assert_asked(file, "", "rejected_rows", "line 2: ");
    assert_eq!(node.import_file(file, "--rejected-rows submit").unwrap().steps.len(), 2);
    assert_eq!([node.get_change("rice"), node.get_change("kerosene")], [-5, -2]);
    node.assert_booked(file, "", &[]);
    let expected = ["basket household=17 lines=[{item:rice,quantity:5},{item:kerosene,quantity:1}]"];
    node.assert_booked(&file.replace("11", "1"), "", &expected);
}

#[test]
fn only_rows_that_booked_nothing_are_retried() {
    let file = "id,date,kind,item,qty,card\na,2027-02-09,issue,rice,5,18\nb,2027-02-09,issue,rice,51,17\n";
    for file in [file, &remove_first_column(file)] {
        let mut node = Node::new();
        node.import_file(file, "--rejected-rows submit").unwrap();
        node.assert_booked(file, "--late", &[]);
        let expected = ["late_issue rice 51 household=17 issued_on=2027-02-09"];
        let rejected_rows = file.replace(&format!("{}\n", file.lines().nth(1).unwrap()), "");
        node.clone().rename_file("rejected").assert_booked(
            &rejected_rows,
            "--source rejected --late --retry-rejected",
            &expected,
        );
        let mut typed_node = node.clone();
        typed_node.type_entry(
            json!({"kind": "late_issue", "item": "rice", "quantity": 51, "household": 17, "issued_on": "2027-02-09"}),
        );
        typed_node.assert_asked(file, "--retry-rejected", "matching_rows", "entry 2 ");
        node.assert_booked(file, "--late --retry-rejected", &expected);
    }
}

#[test]
fn a_row_whose_result_the_node_lost_is_compared_with_the_entries_without_id() {
    let mut node = Node::with_file(ROWS_WITH_IDS);
    let mut attempt = node.submissions[0].clone();
    (attempt.state, attempt.sequence) = (SubmissionState::Unknown, None);
    node.lose_disk();
    node.submissions.push(attempt);
    node.assert_asked(ROWS_WITH_IDS, "", "matching_rows", "line 2 (receive, 40 l of diesel) may be entry 0 ");
}

#[test]
fn a_row_that_a_gap_may_hold_is_refused() {
    let (mut node, file) = (Node::new(), "date,kind,item,qty\n2027-02-08,receive,rice,50\n");
    node.gap_end_date = Some(parse_date("2027-02-08"));
    for file in ["kind,item,qty\nreceive,rice,50\n", file, &file.replace("02-08", "02-09")] {
        node.assert_refused(file, "", "slotledger restore");
    }
    node.clone().assert_booked(&file.replace("02-08", "02-10"), "", &["receive rice 50"]);
    node.assert_booked(file, BOOK, &["receive rice 50"]);
}

#[test]
fn the_date_of_a_confirmation_selects_among_the_waybills_with_its_reference() {
    let load = json!({"kind": "transfer", "item": "rice", "quantity": 4, "counterparty": 0, "reference": "WB-77"});
    let create_file = |date| format!("date,kind,item,qty,waybill\n{date},confirm,rice,4,WB-77\n");
    let mut node = Node::new();
    node.send_load(load.clone());
    node.assert_booked(&create_file("2027-02-10"), "", &["confirm rice 4 counterparty=1 waybill=1"]);
    node.set_date("2027-02-12");
    node.send_load(load);
    node.assert_booked(&create_file("2027-02-10"), "", &[]);
    node = node.rename_file("second load");
    node.assert_refused(&create_file("2027-02-11"), "", "it may be waybill ");
    node.assert_booked(&create_file("2027-02-12"), "", &["confirm rice 4 counterparty=1 waybill=3"]);
    node.assert_refused(
        &create_file("2027-02-12").replace("rice,4,WB-77", "oil,4,WB-78"),
        "--changed-rows book",
        "no open waybill",
    );
}

#[test]
fn a_dated_row_does_not_confirm_a_later_load_when_its_own_is_no_longer_listed() {
    let file = "date,kind,item,qty,waybill\n2027-02-02,confirm,rice,4,WB-77\n";
    let parse_waybill = |file: &str, settlement_date| {
        let mut options = crate::create_catalog_options();
        let depot = options.depot.as_mut().unwrap();
        (depot.waybills[0].waybill, depot.waybills[0].sent_on) = (90, parse_date("2027-02-09"));
        depot.settlement_dates.insert((3, 12), parse_date(settlement_date));
        crate::parse_entries(file, &options)[0].request.waybill
    };
    assert_eq!(parse_waybill(file, "2027-02-02"), None);
    assert_eq!(parse_waybill(&file.replace("WB-77", "3-90"), "2027-02-02"), Some(90));
    // The sender has booked the waybill late.
    assert_eq!(parse_waybill(file, "2027-01-20"), Some(90));
}

#[test]
fn a_confirmation_is_recognized_after_its_waybill_has_left_the_list() {
    for file in ["id,kind,item,qty,waybill\na,confirm,rice,4,WB-77\n", "kind,item,qty,waybill\nconfirm,rice,4,WB-77\n"]
    {
        let mut node = Node::new();
        node.send_load(
            json!({"kind": "transfer", "item": "rice", "quantity": 9, "counterparty": 0, "reference": "WB-77"}),
        );
        node.import_file(file, "").unwrap();
        node.lists_waybills = false;
        node.assert_booked(file, "", &[]);
        let options = "--changed-rows reverse";
        node.assert_refused(&file.replace(",4,", ",5,"), options, "no open waybill");
    }
}

#[test]
fn a_waybill_that_was_typed_with_another_quantity_is_not_sent_again() {
    for (header, cell) in [("id", "T-1"), ("No", "1"), ("date", "2027-02-10"), ("date", "2027-02-09")] {
        for date in ["2027-02-10", "2027-02-12"] {
            let mut node = Node::new();
            node.type_entry(
                json!({"kind": "transfer", "item": "rice", "quantity": 70, "counterparty": 2, "reference": "W-1"}),
            );
            node.set_date(date);
            let file = format!("{header},kind,item,qty,to,waybill\n{cell},transfer,rice,75,2,W-1\n");
            node.assert_asked(&file, "", "matching_rows", "may be entry 0 ");
            node.import_file(&file, "--matching-rows skip --changed-rows reverse").unwrap();
            assert_eq!(node.get_change("rice"), -75);
        }
    }
}

#[test]
fn a_scan_may_be_of_any_day_between_its_submission_and_its_commit() {
    let mut node = Node::new();
    node.type_entry(json!({"kind": "issue", "item": "rice", "quantity": 5, "household": 17}));
    node.submissions[0].submitted_on = parse_date("2027-02-08");
    for date in ["2027-02-08", "2027-02-09", "2027-02-10"] {
        node.assert_asked(&format!("date,card,Rice (kg)\n{date},17,5\n"), "", "matching_rows", "entry 0 ");
    }
    node.lose_disk();
    node.assert_asked("id,date,kind,item,qty,card\na,2027-01-31,issue,rice,5,17\n", "", "matching_rows", "entry 0 ");
}

#[test]
fn a_row_with_an_id_that_was_typed_on_its_day_is_asked_about() {
    for id in
        ["console-0123456789abcdef0123456789abcdef", "0123456789abcdef", "0123456789012345", "@0-0123456789abcdef"]
    {
        let mut node = Node::new();
        node.type_entry_with_id(
            id,
            None,
            json!({"kind": "receive", "item": "rice", "quantity": 5, "occurred_on": "now"}),
        );
        let file = "id,kind,item,qty,date\nGRN-7,receive,rice,5,2027-02-10\n";
        node.assert_asked(file, "", "matching_rows", "may be entry 0 ");
        node.assert_booked(&file.replace("02-10", "02-09"), "", &["receive rice 5"]);
    }
}

#[test]
fn an_issue_is_not_booked_again_as_a_late_issue_or_as_the_lines_of_a_basket() {
    let file = "id,kind,item,qty,card,date\na,issue,rice,5,17,2027-02-09\n";
    for file in [file, &remove_first_column(file)] {
        Node::with_file(file).assert_booked(file, "--late", &[]);
    }
    let mut node =
        Node::with_file("id,kind,item,qty,card\nB-1,basket,rice,5,17\nB-1,basket,kerosene,2,17\n").rename_file("other");
    let rows = "kind,item,qty,card\nissue,rice,5,17\nissue,kerosene,2,17\n";
    node.assert_asked(rows, "", "matching_rows", "(basket, 5 kg of rice, 2 l of kerosene, card 17)");
    node.assert_booked(rows, SKIP, &[]);
}

#[test]
fn a_column_that_is_added_later_makes_no_new_events() {
    let receipt = "id,kind,item,qty,lot,expiry\nr,receive,amoxicillin,90,AMX1,2028-01-31\n";
    let file = "kind,item,qty,counterparty\ntransfer,amoxicillin,9,3\n";
    for (name, value) in [("lot", "AMX1"), ("id", "a"), ("date", "2027-02-09"), ("waybill", "W-1")] {
        let mut node = Node::with_file(receipt).rename_file("loads");
        node.import_file(file, "").unwrap();
        let file = format!("kind,item,qty,counterparty,{name}\ntransfer,amoxicillin,9,3,{value}\n");
        assert!(matches!(node.clone().without_source_rule().import_file(&file, ""), Err(Stop::Question(_))), "{file}");
        node.import_file(&file, "--source loads --matching-rows skip --changed-rows skip").unwrap();
        assert_eq!(node.get_change("amoxicillin"), 81, "{file}");
    }
}

#[test]
fn each_line_of_a_scanned_basket_has_its_own_link() {
    let (mut node, lines) =
        (Node::new(), json!([{"item": "kerosene", "quantity": 1}, {"item": "rice", "quantity": 5}]));
    node.type_entry(json!({"kind": "basket", "household": 17, "lines": lines}));
    node.assert_booked("id,card,Rice (kg)\nT1,17,5\n", SKIP, &[]);
    let (mut node, file) = (node.rename_file("fuel"), "id,card,Kerosene (l)\nF1,17,1\n");
    node.assert_asked(file, "", "matching_rows", "may be entry 0 ");
    node.assert_booked(file, SKIP, &[]);
}

#[test]
fn each_row_on_the_day_of_a_split_is_asked_which_came_first() {
    let mut node = Node::new();
    node.enable_registration();
    node.type_entry(json!({"kind": "register", "household": 17, "size": 6}));
    node.type_entry(json!({"kind": "split_household", "household": 17, "new_card": 18, "size": 4}));
    let date = node.get_date();
    let file = format!("date,kind,item,quantity,household\n{date},issue,rice,300,17\n{date},issue,oil,100,17\n");
    node.assert_asked(&file, "", "household_change", "line 2");
    node.assert_asked(&file, "--earlier-move-counts 2=0", "household_change", "line 3");
    node.assert_asked(&file, "--earlier-move-counts 2=1,3=1", "rejected_rows", "line 2");
    node.import_file(&file, "--earlier-move-counts 2=0,3=1").unwrap();
    assert_eq!(node.get_change("rice"), -300);
}
