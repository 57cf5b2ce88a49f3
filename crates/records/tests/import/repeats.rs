//! No event is booked twice, and none is taken for an earlier one.

use slotledger_records::import::{PlanOptions, RowSource, SubmissionState};

use crate::{
    node::{BOOK, Node, RETRY, SKIP},
    parse_date,
};

const FIRST_FILE: &str = "kind,item,quantity\nreceive,diesel,40\nreceive,diesel,60\n";

#[test]
fn an_edited_file_without_ids_needs_a_decision() {
    for (rows, expected) in [
        ("receive,diesel,40\nreceive,diesel,60\nreceive,diesel,10", &["receive diesel 10"][..]),
        ("receive,diesel,10\nreceive,diesel,60\nreceive,diesel,40 l", &["receive diesel 10"]),
        ("receive,diesel,40\nreceive,diesel,60\nreceive,diesel,40", &["receive diesel 40"]),
    ] {
        let (mut node, file) = (Node::with_file(FIRST_FILE), format!("kind,item,quantity\n{rows}\n"));
        // On the same day, appended rows need no decision.
        node.set_date(if file.starts_with(FIRST_FILE) { "2027-02-11" } else { "2027-02-10" });
        node.assert_refused(&file, "the row equals entry ");
        node.assert_booked(&file, SKIP, expected);
    }
    let dated_file = "kind,item,quantity,date\nreceive,diesel,40,2027-02-01\n";
    Node::with_file(FIRST_FILE).assert_refused(dated_file, "the row equals entry 0");
    Node::with_file(dated_file).assert_refused(FIRST_FILE, "the row equals entry 0");
}

#[test]
fn an_interrupted_import_resumes_however_the_file_is_saved() {
    let mut node = Node::with_file(FIRST_FILE);
    node.submissions.pop();
    node.assert_booked(&FIRST_FILE.to_uppercase().replace(',', ";"), PlanOptions::default(), &["receive diesel 60"]);
}

#[test]
fn an_equal_row_of_another_event_is_not_dropped() {
    let create_file = |name: &str, value: &str| format!("item,counted,{name}\nrice,0,{value}\n");
    let mut node = Node::with_file(&create_file("date", "2027-01-31"));
    node.set_date("2027-02-28");
    node.assert_booked(&create_file("date", "2027-02-28"), PlanOptions::default(), &["count rice 0"]);

    let mut node = Node::with_file(&create_file("Month", "January"));
    node.assert_refused(&create_file("Month", "February"), "--matching-rows book");
    node.assert_booked(&create_file("Month", "February"), BOOK, &["count rice 0"]);
    node.options.file_stem = "next-year".to_owned();
    node.assert_refused(&create_file("Month", "January"), "--matching-rows book");

    let file = "id,kind,item,qty,date\n1,receive,rice,5,2027-02-10\n";
    Node::with_file(file)
        .assert_refused(&file.replace("02-10", "02-20"), "id \"1\" was used with other content or another date");
}

#[test]
fn a_change_of_the_catalog_books_nothing_again() {
    let file = "kind,item,quantity\nreceive,rice,2 bags\nreceive,diesel,5\n";
    let mut node = Node::with_file(file);
    let items = &mut node.options.catalog.as_mut().unwrap().items;
    items[0].packs.insert("bag".to_owned(), 50);
    items[4].code = "DIESEL".to_owned();
    node.assert_booked(file, PlanOptions::default(), &[]);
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
            match Node::with_file(first_file).import_file(file, PlanOptions::default()) {
                Ok(booked_entries) => assert!(booked_entries.is_empty(), "{first_file} {file}"),
                Err(error) => {
                    assert!([first_index, index].contains(&3) && error.contains("export both columns"), "{error}")
                }
            }
        }
    }
    let (mut node, edited_file) =
        (Node::with_file(&files[0]), files[1].replace(";5;", ";6;") + "receive;rice;7;92;second\n");
    node.assert_refused(&edited_file, "other content");
    node.assert_booked(&edited_file, SKIP, &["receive rice 7"]);
}

#[test]
fn the_ids_of_the_first_release_are_recognized() {
    for (file, released_id) in [
        ("kind,item,quantity,household\nissue,rice,2 bags,17\n", "import-b141eff3fb7a1127/1"),
        ("kind;item;qty;_id\nreceive;rice;5;91\n", "91"),
        ("kind;item;qty;_id;meta/rootUuid\nreceive;rice;5;91;uuid:a\n", "uuid:a"),
    ] {
        let mut node = Node::with_file(file);
        (node.submissions[0].id, node.submissions[0].source) =
            (released_id.to_owned(), RowSource::parse(released_id, None));
        node.assert_booked(file, PlanOptions::default(), &[]);
    }
}

#[test]
fn an_id_that_a_spreadsheet_rewrote_is_not_a_new_event() {
    let file = "id,kind,item,qty\n0041,receive,rice,5\n";
    Node::with_file(file).assert_refused(&file.replace("0041", "41"), "the row equals entry 0");
    Node::with_file(file).assert_booked(&file.replace("0041", "42"), PlanOptions::default(), &["receive rice 5"]);
}

#[test]
fn only_rows_that_booked_nothing_are_retried() {
    for file in [FIRST_FILE, "id,kind,item,quantity\na,receive,diesel,40\nb,receive,diesel,60\n"] {
        let mut node = Node::with_file(file);
        node.submissions[1].state = SubmissionState::Rejected;
        node.assert_booked(file, PlanOptions::default(), &[]);
        node.assert_booked(file, RETRY, &["receive diesel 60"]);

        node.submissions[2].state = SubmissionState::Unknown;
        node.assert_refused(file, "line 3: the node lost the result");
        node.assert_booked(file, BOOK, &["receive diesel 60"]);

        // A row with an unknown result is booked if the ledger has an equal entry without id.
        let mut node_without_disk = Node::with_file(file);
        node_without_disk.lose_ids();
        node.submissions.truncate(2);
        node.submissions.iter_mut().for_each(|submission| submission.state = SubmissionState::Unknown);
        node.submissions.insert(0, node_without_disk.submissions.remove(0));
        node.assert_refused(file, "line 2: the row equals entry 0");
        node.assert_booked(file, PlanOptions { changed_rows: BOOK.matching_rows, ..SKIP }, &["receive diesel 60"]);
    }
}

#[test]
fn an_old_count_does_not_overwrite_later_movements() {
    let mut node = Node::with_file("kind,item,qty,card\nissue,rice,5,17\n");
    node.options.depot.as_mut().unwrap().date = parse_date("2027-02-11");
    node.assert_refused("item,counted,date\nrice,90,2027-02-09\n", "add a column book_quantity");
    let expected = ["count rice 90 book_quantity=95", "count diesel 7"];
    node.assert_booked(
        "item,counted,book,date\nrice,90,95,2027-02-09\ndiesel,7,,2027-02-09\n",
        PlanOptions::default(),
        &expected,
    );
}

#[test]
fn goods_that_a_later_count_found_missing_are_not_booked_again() {
    let ignore_counts = PlanOptions { ignore_later_counts: true, ..Default::default() };
    let tally = "card,Rice (kg),date\n17,5,2027-02-08\n18,7,2027-02-08\n";
    for (date, difference, is_refused) in [
        ("02-08", -12, true),
        ("02-08", -1, true),
        ("02-08", 12, true),
        ("02-08", 0, true),
        ("02-10", -1, true),
        ("02-10", 12, true),
        ("02-10", 0, false),
    ] {
        let tally = &tally.replace("02-08", date);
        let mut node = Node::with_file("item,counted\nrice,88\n");
        node.set_count_difference(difference);
        if is_refused {
            node.assert_refused(tally, "line 2: the row may precede entry 0 of 2027-02-10 (count, 88 kg of rice)");
        }
        let plan_options = if is_refused { ignore_counts } else { PlanOptions::default() };
        assert_eq!(node.import_file(tally, plan_options).unwrap().len(), 2);
    }
    let mut node = Node::with_file("item,counted\nrice,150\n");
    node.set_count_difference(50);
    let receipt = "kind,item,qty,date\nreceive,rice,50,2027-02-09\n";
    node.assert_refused(receipt, "reverse that count");
    node.submissions[0].state = SubmissionState::Reversed;
    node.assert_booked(receipt, PlanOptions::default(), &["receive rice 50"]);
}

#[test]
fn a_count_of_the_same_day_includes_a_delivery_unless_the_file_lists_it_first() {
    let (count, receipt) = ("kind,item,qty,date\ncount,rice,150,2027-02-10\n", "receive,rice,50,2027-02-10\n");
    let mut node = Node::with_file(count);
    node.set_count_difference(50);
    node.assert_refused(&format!("kind,item,qty,date\n{receipt}"), "the row may precede entry 0");
    node.assert_booked(&format!("{count}{receipt}"), SKIP, &["receive rice 50"]);
}

#[test]
fn a_tally_row_that_was_scanned_or_typed_on_its_day_needs_a_decision() {
    for earlier_file in [
        "id,kind,item,qty,card\nscan,issue,rice,5,17\n",
        "id,kind,item,qty,card\nscan,basket,kerosene,1,17\nscan,basket,rice,5,17\n",
        "id,kind,item,qty,card,date\ntyped,late_issue,rice,5,17,2027-02-10\n",
    ] {
        for tally in [
            "card,Rice (kg),date\n17,5,2027-02-10\n",
            "id,card,Rice (kg),date\nS-1,17,5,2027-02-10\n",
            "id,card,Rice (kg)\nS-1,17,5\n",
            "id,kind,item,qty,card,date\nS-1,late_issue,rice,5,17,2027-02-10\n",
        ] {
            for create_node in [Node::with_file, Node::without_sources] {
                let mut node = create_node(earlier_file);
                // The scan waited through a stall.
                node.submissions[0].date = parse_date("2027-02-11");
                node.assert_refused(tally, "the row equals entry 0");
                node.assert_refused(&tally.replace(",5", ",4"), "an edited form of entry 0");
                node.assert_booked(tally, SKIP, &[]);
                assert_eq!(node.import_file(tally, BOOK).unwrap().len(), 1);
            }
        }
    }
}

#[test]
fn a_scanned_row_does_not_make_the_other_rows_edits_of_other_scans() {
    for create_node in [Node::with_file, Node::without_sources] {
        let mut node = create_node("id,kind,item,qty,card\na,issue,rice,5,17\nb,issue,rice,5,18\n");
        node.options.file_stem = "tally".to_owned();
        let tally = "card,Rice (kg),date\n17,5,2027-02-10\n19,5,2027-02-10\n";
        node.assert_booked(tally, SKIP, &["late_issue rice 5 household=19 issued_on=2027-02-10"]);
    }
}

#[test]
fn a_row_with_an_id_that_was_typed_on_its_day_needs_a_decision() {
    for random_id in
        ["console-0123456789abcdef0123456789abcdef", "0123456789abcdef", "0123456789012345", "@0-0123456789abcdef"]
    {
        let mut node = Node::without_sources(&format!("id,kind,item,qty\n{random_id},receive,rice,5\n"));
        let file = "id,kind,item,qty,date\nGRN-7,receive,rice,5,2027-02-10\n";
        node.assert_refused(file, "the row equals entry 0");
        node.assert_booked(&file.replace("02-10", "02-09"), PlanOptions::default(), &["receive rice 5"]);
    }
}

#[test]
fn a_date_in_a_title_or_in_an_unreadable_cell_still_orders_a_row_and_a_count() {
    let mut node = Node::with_file("item,counted,date\nrice,150,2027-02-10\n");
    node.set_count_difference(50);
    for file in [
        "kind,item,qty,date\nreceive,rice,50,02/08/2027\n",
        "kind,item,qty,date\nreceive,rice,50,8/2/27\n",
        "Date: 8 February 2027\nkind,item,qty\nreceive,rice,50\n",
    ] {
        node.assert_refused(file, "the row may precede entry 0");
    }
    node.assert_booked(
        "kind,item,qty,date\nreceive,rice,50,03/04/2027\n",
        PlanOptions::default(),
        &["receive rice 50"],
    );
    let mut node = Node::with_file("kind,item,qty,card\nissue,rice,5,17\n");
    node.assert_refused("Count date,2027-02-09\nitem,counted\nrice,90\n", "the count of 2027-02-09 would overwrite");
}

#[test]
fn an_old_count_does_not_replace_a_newer_one() {
    let mut node = Node::with_file("item,counted,book,date\nrice,90,95,2027-02-09\n");
    node.assert_refused(
        "item,counted,book,date\nrice,99,100,2027-02-02\n",
        "the count of 2027-02-02 is older than entry 0",
    );
}

#[test]
fn an_issue_is_not_booked_again_as_a_late_issue() {
    for file in [
        "id,kind,item,qty,card,date\na,issue,rice,5,17,2027-02-09\n",
        "kind,item,qty,card,date\nissue,rice,5,17,2027-02-09\n",
    ] {
        let mut node = Node::with_file(file);
        node.options.is_late = true;
        node.assert_booked(file, PlanOptions::default(), &[]);
        node.submissions[0].state = SubmissionState::Rejected;
        node.assert_booked(file, RETRY, &["late_issue rice 5 household=17 issued_on=2027-02-09"]);
    }
}

#[test]
fn a_column_that_is_added_later_makes_no_new_events() {
    let file = "kind,item,qty,counterparty\ntransfer,amoxicillin,9,3\n";
    let add_column =
        |name: &str, value: &str| format!("kind,item,qty,counterparty,{name}\ntransfer,amoxicillin,9,3,{value}\n");
    Node::with_file(file).assert_refused(&add_column("lot", "AMX1"), "the row equals entry 0");
    Node::with_file(file).assert_refused(&add_column("id", "a"), "the row equals entry 0");
    let expected = ["transfer amoxicillin 9 counterparty=3 lot=AMX2"];
    let mut node = Node::with_file(&add_column("lot", "AMX1"));
    node.assert_refused(&add_column("lot", "AMX2"), "an edited form of entry 0");
    node.options.file_stem = "second-truck".to_owned();
    node.assert_booked(&add_column("lot", "AMX2"), PlanOptions::default(), &expected);
}
