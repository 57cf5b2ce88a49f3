//! An edited file books no event a second time, and a file of new events needs no decision.

use slotledger_records::import::{MatchingRows, PlanOptions, SubmissionState};

use crate::{
    node::{BOOK, Node, SKIP},
    parse_date,
};

const KEEP_CHANGED: PlanOptions = PlanOptions { changed_rows: Some(MatchingRows::Skip), ..SKIP };
const BOOK_CHANGED: PlanOptions = PlanOptions { changed_rows: Some(MatchingRows::Book), ..SKIP };
const ROWS: &str = "kind,item,quantity\nreceive,diesel,40\nreceive,diesel,60\n";
const ROWS_WITH_IDS: &str = "id,kind,item,quantity\nG-1,receive,diesel,40\nG-2,receive,diesel,60\n";

fn remove_first_column(file: &str) -> String {
    file.lines().flat_map(|line| [line.split_once(',').unwrap().1, "\n"]).collect()
}

#[track_caller]
fn assert_changed(node: &mut Node, file: &str, sequence: u64) {
    let error = node.import_file(file, SKIP).unwrap_err();
    assert!(error.contains(&format!("an edited form of entry {sequence} ")), "{error}");
}

#[test]
fn a_file_without_its_id_column_books_nothing_again() {
    for file in [
        ROWS_WITH_IDS,
        "_id,kind,item,qty,card,date\n91,issue,rice,5,17,2027-02-09\n",
        "id,kind,item,qty,counterparty\nT-1,transfer,rice,5,2\nT-1,transfer,diesel,9,2\n",
        "id,kind,item,qty,counterparty,waybill\nT-1,transfer,rice,5,2,W-1\nT-1,transfer,diesel,9,2,W-1\n",
        "waybill,kind,item,qty,counterparty\nW-1,transfer,rice,5,2\nW-1,transfer,diesel,9,2\n",
        "id,card,Rice (kg),Oil (l),date\nS-1,17,5,1,2027-01-20\n",
        "id,item,counted,book\nC-1,rice,90,95\n",
    ] {
        for [first_file, second_file] in [[file, &remove_first_column(file)], [&remove_first_column(file), file]] {
            let mut node = Node::with_file(first_file);
            node.options.file_stem = "another name".to_owned();
            node.assert_refused(second_file, "the row equals entry 0 of 2027-02-10");
            node.assert_booked(second_file, SKIP, &[]);
        }
    }
    let mut node = Node::with_file("id,kind,item,qty,card\nB-1,basket,rice,5,17\nB-1,basket,kerosene,2,17\n");
    let rows = "kind,item,qty,card\nissue,rice,5,17\nissue,kerosene,2,17\n";
    node.assert_refused(rows, "(basket, 5 kg of rice, 2 l of kerosene, card 17)");
    node.assert_booked(rows, SKIP, &[]);
}

#[test]
fn a_changed_field_needs_its_own_decision() {
    let header = "kind,item,quantity,card,date\n";
    let (row, other_row) = ("issue,rice,5,17,2027-02-08\n", "receive,diesel,60,,2027-02-08\n");
    for (old_text, new_text) in [(",5,", ",6,"), ("rice", "kerosene"), ("17", "71"), ("02-08", "02-09")] {
        let edited_row = row.replace(old_text, new_text);
        for (other_row, name) in
            [("", "receipts"), ("", "receipts (2)"), ("", "Copy of receipts_v2 - corrected"), (other_row, "renamed")]
        {
            let (mut node, file) =
                (Node::with_file(&[header, row, other_row].concat()), [header, other_row, &edited_row].concat());
            node.options.file_stem = name.to_owned();
            assert_changed(&mut node, &file, 0);
            node.assert_booked(&file, KEEP_CHANGED, &[]);
            assert_eq!(node.import_file(&file, BOOK_CHANGED).unwrap().len(), 1);
        }
    }
}

#[test]
fn an_edit_is_noticed_together_with_other_edits() {
    for (first_file, file) in [
        (ROWS, "kind,item,quantity\nreceive,diesel,40\nwrite_off,rice,7\n"),
        (ROWS, "id,kind,item,quantity\nG-1,receive,diesel,40\nG-2,receive,diesel,65\n"),
        (ROWS_WITH_IDS, "kind,item,quantity\nreceive,diesel,40\nreceive,diesel,65\n"),
        (ROWS_WITH_IDS, &ROWS_WITH_IDS.replace("G-2", "G-3")),
        (ROWS_WITH_IDS, "id,kind,item,quantity\nG-1,receive,rice,1\nG-2,receive,diesel,40\nG-3,receive,diesel,60\n"),
        ("item,counted\nrice,90\ndiesel,7\n", "item,counted\nrice,90\ndiesel,8\n"),
    ] {
        let mut node = Node::with_file(first_file);
        node.options.file_stem = "renamed".to_owned();
        assert_changed(&mut node, file, 1);
        node.assert_booked(file, KEEP_CHANGED, &[]);
    }
    let mut node = Node::with_file("card,Rice (kg)\n17,5\n");
    node.options.file_stem = "renamed".to_owned();
    assert_changed(&mut node, "card,Rice (kg)\n17,6\n", 0);
}

#[test]
fn a_renamed_file_that_shares_no_row_is_noticed_by_its_dates() {
    let file = "kind,item,quantity,date\nreceive,diesel,40,2027-02-08\n";
    let mut node = Node::with_file(file);
    node.options.file_stem = "renamed".to_owned();
    assert_changed(&mut node, &file.replace("40", "45"), 0);
    node.assert_booked(&file.replace("40,2027-02-08", "45,2027-02-09"), SKIP, &["receive diesel 45"]);
}

#[test]
fn an_edit_is_noticed_after_the_node_lost_its_ids() {
    for file in [ROWS, ROWS_WITH_IDS] {
        let mut node = Node::with_file(file);
        node.lose_ids();
        node.options.file_stem = "renamed".to_owned();
        node.assert_refused(file, "whose id the node lost with its disk");
        node.assert_booked(file, SKIP, &[]);
        for edited_file in [file.replace("60", "65"), file.replace("receive,diesel,60", "write_off,rice,7")] {
            assert_changed(&mut node, &edited_file, 1);
            node.assert_booked(&edited_file, KEEP_CHANGED, &[]);
        }
        node.assert_refused(&file.replace("60", "65").replace("40", "45"), "an edited form of entry ");
        node.options.depot.as_mut().unwrap().date = parse_date("2027-02-11");
        let later_file = "kind,item,quantity,date\nreceive,diesel,45,2027-02-11\n";
        node.assert_booked(later_file, PlanOptions::default(), &["receive diesel 45"]);
    }
}

#[test]
fn a_row_that_is_cancelled_after_its_import_is_refused_until_it_is_reversed() {
    let file = "id,kind,item,quantity,status\nG-1,receive,diesel,40,done\nG-2,receive,diesel,60,approved\n";
    for file in [file, &remove_first_column(file), &file.replacen("id", "_id", 1).replace("G-", "")] {
        let (mut node, edited_file) = (Node::with_file(file), file.replace("approved", "cancelled"));
        let error = node.import_file(&edited_file, SKIP).unwrap_err();
        assert!(error.starts_with("line 3: the row is cancelled, but is booked as entry 1 "), "{error}");
        node.submissions[1].state = SubmissionState::Reversed;
        node.assert_booked(&edited_file, SKIP, &[]);
    }
    let mut node = Node::with_file(ROWS);
    node.options.file_stem = "tuesday".to_owned();
    let file = "kind,item,quantity,status\nreceive,diesel,40,cancelled\nreceive,diesel,45,done\n";
    node.assert_any_error(file, "line 2: the row is cancelled, but is booked as entry 0 ");
    node.assert_booked(file, BOOK, &["receive diesel 45"]);
}

#[test]
fn a_row_with_a_future_date_is_not_booked_again_from_a_longer_file() {
    let file = "kind,item,quantity,date\nreceive,diesel,40,2027-10-02\n";
    let (mut node, longer_file) = (Node::new(), format!("{file}receive,rice,5,2027-02-10\n"));
    node.assert_refused(file, "line 2: date 2027-10-02 is in the future");
    // Release 0.2.0 booked such a row.
    node.set_date("2027-10-02");
    node.assert_booked(file, PlanOptions::default(), &["receive diesel 40"]);
    node.set_date("2027-02-10");
    node.submissions[0].date = parse_date("2027-02-10");
    node.assert_booked(file, PlanOptions::default(), &[]);
    let submissions = node.submissions.clone();
    node.assert_booked(&longer_file, PlanOptions::default(), &["receive rice 5"]);
    (node.submissions, node.options.file_stem) = (submissions, "renamed".to_owned());
    node.assert_refused(&longer_file, "line 2: the row equals entry 0");
    node.assert_booked(&longer_file, SKIP, &["receive rice 5"]);
}

#[test]
fn a_waybill_that_was_typed_with_another_quantity_is_not_sent_again() {
    for create_node in [Node::with_file, Node::without_sources] {
        let mut node = create_node("id,kind,item,qty,counterparty,waybill\ntyped,transfer,rice,70,2,W-1\n");
        let file = "kind,item,qty,counterparty,waybill\ntransfer,rice,75,2,W-1\n";
        assert_changed(&mut node, file, 0);
        node.assert_booked(&file.replace("W-1", "W-2"), SKIP, &["transfer rice 75 counterparty=2 reference=W-2"]);
    }
}

#[test]
fn a_row_is_corrected_by_reversing_its_entry() {
    for (file, plan_options) in [(ROWS, SKIP), (ROWS_WITH_IDS, PlanOptions::default())] {
        let (mut node, corrected_file) = (Node::with_file(file), file.replace("60", "65"));
        let error = node.import_file(&corrected_file, plan_options).unwrap_err();
        assert!(error.contains("entry 1 of 2027-02-10 (receive, 60 l of diesel)") && error.contains("reverse it"));
        node.submissions[1].state = SubmissionState::Reversed;
        node.assert_booked(file, PlanOptions { retry_rejected: true, ..plan_options }, &[]);
        node.assert_booked(&corrected_file, plan_options, &["receive diesel 65"]);
    }
}

#[test]
fn adding_or_omitting_an_id_prefix_books_nothing_again() {
    for (file, first_prefix, prefix) in
        [(ROWS, None, Some("jan")), (ROWS, Some("jan"), None), (ROWS_WITH_IDS, Some("jan"), None)]
    {
        let mut node = Node::with_file("kind,item,quantity\nwrite_off,rice,1\n");
        node.options.file_stem = "january".to_owned();
        node.options.id_prefix = first_prefix.map(Into::into);
        assert_eq!(node.import_file(file, PlanOptions::default()).unwrap().len(), 2);
        node.options.id_prefix = prefix.map(Into::into);
        node.assert_refused(file, "the row equals entry 1");
    }
}

#[test]
fn new_events_need_no_decision() {
    let mut node = Node::with_file(ROWS);
    node.options.file_stem = "tuesday".to_owned();
    node.assert_booked("kind,item,quantity\nreceive,diesel,45\n", PlanOptions::default(), &["receive diesel 45"]);

    let mut node = Node::with_file(ROWS_WITH_IDS);
    let grown_file = format!("{ROWS_WITH_IDS}G-3,receive,diesel,60\n");
    node.assert_booked(&grown_file, PlanOptions::default(), &["receive diesel 60"]);

    // Each day's sheet replaces the last under one name.
    let sheet = "kind,item,qty,card,date\nissue,rice,5,17,2027-02-10\n";
    let mut node = Node::with_file(sheet);
    node.options.depot.as_mut().unwrap().date = parse_date("2027-02-11");
    node.assert_booked(&sheet.replace("02-10", "02-11"), PlanOptions::default(), &["issue rice 5 household=17"]);

    // Last period's sheet is imported after the household has collected this period's ration.
    for create_node in [Node::with_file, Node::without_sources] {
        let mut node = create_node("id,kind,item,qty,card\nscan,issue,rice,5,17\n");
        node.options.file_stem = "tally".to_owned();
        let expected = ["late_issue rice 5 household=17 issued_on=2027-01-20"];
        node.assert_booked("card,Rice (kg),date\n17,5,2027-01-20\n", PlanOptions::default(), &expected);
        let expected = ["late_issue rice 5 household=17 issued_on=2027-02-09"];
        node.options.file_stem = "stall".to_owned();
        node.assert_booked("card,Rice (kg),date\n17,5,2027-02-09\n", PlanOptions::default(), &expected);
    }

    let mut node = Node::with_file("item,counted,book\nrice,90,95\ndiesel,7,7\n");
    node.assert_booked("item,counted,book\nrice,91,95\ndiesel,7,7\n", SKIP, &["count rice 91 book_quantity=95"]);
    Node::with_file(ROWS).assert_booked(&ROWS.replace("60", "65"), BOOK, &["receive diesel 40", "receive diesel 65"]);
}
