//! A row takes effect as of its date: in its ration period, from its lot, and on its side of each count.

use slotledger_ledger::WaybillView;
use slotledger_records::import::{PlanOptions, SubmissionState};

use crate::{
    assert_entries, assert_refused, create_catalog_options, format_entries, list_errors,
    node::{BOOK, DEFAULT, Node, SKIP},
    parse_date,
};

const RECEIPT: &str = "date,kind,item,qty\n2027-02-08,receive,rice,50\n";

#[test]
fn a_date_in_an_earlier_period_corrects_an_issue_once() {
    for file in ["card,Rice (kg)\n17,5\n", "id,kind,item,qty,card\na,issue,rice,5,17\n"] {
        let mut node = Node::with_file(file);
        node.options.date = Some(parse_date("2027-01-20"));
        node.assert_refused(file, "entry 0 of 2027-02-10");
        node.submissions[0].state = SubmissionState::Reversed;
        node.assert_booked(file, DEFAULT, &["late_issue rice 5 household=17 issued_on=2027-01-20"]);
    }
}

#[test]
fn an_issue_that_committed_in_the_next_period_is_recognized_without_its_id() {
    let mut node = Node::with_file("id,kind,item,qty,card\na,issue,rice,5,17\n");
    node.lose_ids();
    node.assert_refused("id,date,kind,item,qty,card\na,2027-01-31,issue,rice,5,17\n", "the row equals entry 0");
}

#[test]
fn a_known_id_with_another_date_is_refused() {
    for (date, other_date) in [("2027-02-04", "2027-02-08"), ("2027-02-10", "2027-02-11"), ("05/01/2027", "12/01/2027")]
    {
        let file = format!("id,date,kind,item,qty\n1,{date},receive,diesel,40\n");
        let mut node = Node::with_file(&file);
        node.assert_booked(&file, DEFAULT, &[]);
        node.assert_refused(&file.replace(date, other_date), "id \"1\" was used with other content or another date");
    }
}

#[test]
fn a_labelled_title_date_shows_another_sheet_and_any_other_does_not() {
    let file = "Date: 2027-02-08\nid,kind,item,qty\n1,receive,diesel,40\n";
    Node::with_file(file).assert_refused(&(file.replace("02-08", "02-09") + "2,receive,rice,5\n"), "another date");
    let export = file.replace("Date:", "Exported");
    let mut node = Node::with_file(&export);
    node.submissions[0].state = SubmissionState::Reversed;
    node.assert_booked(&(export.replace("02-08", "02-09") + "2,receive,rice,5\n"), DEFAULT, &["receive rice 5"]);
}

#[test]
fn a_reversed_entry_without_a_stored_date_is_not_corrected_by_one() {
    let mut node = Node::with_file("kind,item,qty\nreceive,rice,50\n");
    node.submissions[0].state = SubmissionState::Reversed;
    node.assert_refused(RECEIPT, "the row equals the reversed entry 0");
    node.lose_ids();
    node.assert_refused(RECEIPT, "the row equals the reversed entry 0");
}

#[test]
fn a_time_with_an_offset_is_recognized_under_its_written_date() {
    let file = "date,kind,item,qty\n2027-02-08T08:00:00+10:00,receive,rice,50\n";
    let mut node = Node::without_sources(file);
    assert!(node.submissions[0].id.contains("/2027-02-08/"));
    node.assert_booked(file, DEFAULT, &[]);
    let longer_file = format!("{file}2027-02-09,receive,oil,5\n");
    Node::without_sources(file).assert_refused(&longer_file, "line 2: the row equals entry 0");
    node.assert_booked(&longer_file, DEFAULT, &["receive oil 5"]);
}

#[test]
fn the_date_of_another_event_does_not_order_a_row() {
    let mut node = Node::with_file("item,counted\nrice,150\n");
    node.set_count_difference(50);
    node.assert_booked(&RECEIPT.replace("date", "Manufacturing date"), DEFAULT, &["receive rice 50"]);
}

#[test]
fn an_issue_names_its_lot_if_the_older_one_is_used_up() {
    let mut node =
        Node::with_file("id,kind,item,qty,lot\na,receive,amoxicillin,9,AMX2\nb,write_off,amoxicillin,9,AMX1\n");
    for (submission, change) in node.submissions.iter_mut().zip([9, -9]) {
        submission.movements = Some(vec![("amoxicillin".to_owned(), submission.request.lot.clone(), change)]);
    }
    node.options.depot.as_mut().unwrap().lots.remove(0);
    node.assert_refused("id,date,kind,item,qty,card\nc,2027-02-08,issue,amoxicillin,4,17\n", "name it in a column lot");
}

#[test]
fn a_scan_may_be_of_any_day_between_its_submission_and_its_commit() {
    let mut node = Node::without_sources("id,kind,item,qty,card\nscan,issue,rice,5,17\n");
    node.submissions[0].submitted_on = parse_date("2027-02-08");
    for date in ["2027-02-08", "2027-02-10"] {
        node.assert_refused(&format!("date,card,Rice (kg)\n{date},17,5\n"), "the row equals entry 0");
    }
}

#[test]
fn an_older_count_replaces_no_newer_one_of_any_origin() {
    for newer_count in ["id,item,counted\ntyped,rice,90\n", "id,date,item,counted\nC7,2027-02-09,rice,90\n"] {
        let mut node = Node::with_file(newer_count);
        node.assert_refused("date,item,counted,book\n2027-02-06,rice,99,100\n", "is older than entry 0");
        node.assert_refused("date,item,counted\n2027-02-06,rice,99\n", "would overwrite entry 0");
    }
}

#[test]
fn a_count_whose_difference_is_unknown_may_include_a_row() {
    Node::with_file("id,item,counted\npending,rice,150\n").assert_refused(RECEIPT, "the row may precede entry 0");
}

#[test]
fn a_date_in_an_unknown_column_or_a_plain_title_orders_a_row_and_a_count() {
    let mut node = Node::with_file("item,counted\nrice,150\n");
    node.set_count_difference(50);
    for file in
        [RECEIPT.replace("date", "Delivery date"), "Receipts of 2027-02-08\nkind,item,qty\nreceive,rice,50\n".into()]
    {
        node.assert_refused(&file, "the row may precede entry 0");
    }
}

#[test]
fn a_count_overwrites_no_return_and_no_moved_stock() {
    let count = "date,item,counted\n2027-02-09,rice,90\n";
    let mut node = Node::with_file("kind,waybill\nreturn,WB-77\n");
    node.submissions[0].movements = Some(vec![("rice".to_owned(), None, 50)]);
    node.assert_refused(count, "would overwrite entry 0");
    node.submissions.clear();
    node.options.depot.as_mut().unwrap().moved_stock_date = Some(parse_date("2027-02-10"));
    node.assert_refused(count, "move-stock");
    node.assert_booked(&count.replace("02-09", "02-10"), DEFAULT, &["count rice 90"]);
}

#[test]
fn an_interrupted_import_resumes_before_its_count() {
    let file = "id,date,kind,item,qty\na,2027-02-08,write_off,rice,5\nb,2027-02-09,count,rice,90\n";
    for create_node in [Node::with_file, Node::without_sources] {
        let mut node = create_node(file);
        node.submissions.pop();
        node.assert_booked(file, DEFAULT, &["count rice 90"]);
    }
}

#[test]
fn a_row_that_a_gap_may_hold_is_refused() {
    let mut node = Node::new();
    node.options.depot.as_mut().unwrap().gap_end_date = Some(parse_date("2027-02-08"));
    node.assert_refused("kind,item,qty\nreceive,rice,50\n", "slotledger restore");
    assert!(node.import_file(RECEIPT, BOOK).unwrap_err().contains("--ignore-later-counts"));
    node.assert_refused(&RECEIPT.replace("02-08", "02-09"), "slotledger restore");
    node.assert_booked(&RECEIPT.replace("02-08", "02-10"), DEFAULT, &["receive rice 50"]);
    node.assert_booked(RECEIPT, PlanOptions { ignore_later_counts: true, ..BOOK }, &["receive rice 50"]);
}

#[test]
fn an_issue_names_its_lot_if_one_has_expired_since() {
    let (mut node, file) = (Node::new(), "date,kind,item,qty,card\n2027-02-08,issue,amoxicillin,10,17\n");
    node.options.depot.as_mut().unwrap().unusable_lots = vec![("amoxicillin".to_owned(), parse_date("2027-02-08"))];
    node.assert_refused(file, "name it in a column lot");
    node.assert_booked(&file.replace("02-08", "02-09"), DEFAULT, &["issue amoxicillin 10 household=17"]);
}

#[test]
fn a_count_needs_every_bin_that_its_file_names() {
    for rows in [
        "10,count,diesel,120,A,done\n10,write_off,diesel,4,,done\n10,count,diesel,79,B,done",
        "09,count,diesel,120,A,done\n09,count,diesel,79,B,done\n10,count,diesel,100,A,done",
        "10,write_off,rice,4,,done\n10,count,diesel,79,B,on hold\n10,count,diesel,120,A,done",
    ] {
        let rows: String = rows.lines().map(|row| format!("2027-02-{row}\n")).collect();
        assert_refused(format!("date,kind,item,qty,bin,status\n{rows}"), 4, "no valid figure for the bin on line");
    }
    let file = "item,counted,bin,status\ndiesel,7,A,cancelled\ndiesel,8,A,done\ndiesel,1,B,done\n";
    assert_entries(file, &["count diesel 9"]);
}

#[test]
fn no_row_changes_its_side_of_a_count_in_its_file() {
    let convoy = "kind,item,qty,to,waybill\ntransfer,rice,5,1,W\ncount,diesel,90,,\ntransfer,diesel,4,1,W\n";
    assert_refused(convoy, 4, "before the count on line 3");
    let (count, receipt) = ("20/01/2027,count,diesel,90\n", "05/01/2027,receive,diesel,5\n");
    assert_refused(["date,kind,item,qty\n", count, receipt].concat(), 3, "--date-order");
    assert_refused(["date,kind,item,qty\n", receipt, count].concat(), 2, "--date-order");
}

#[test]
fn a_basket_is_late_if_any_of_its_items_is() {
    let file = "id,date,kind,item,qty,card\nB,2027-01-20,basket,paracetamol,2,17\nB,2027-01-20,basket,rice,5,17\n";
    let lines = "[{item:paracetamol,quantity:2},{item:rice,quantity:5}]";
    assert_entries(file, &[&format!("late_issue household=17 issued_on=2027-01-20 lines={lines}")]);
}

#[test]
fn the_time_of_an_upload_does_not_hide_the_date_of_the_handover() {
    for names in ["handover_date,_id,_submission_time", "Date of handover,id,Timestamp", "today,_id,Timestamp"] {
        let file = format!("kind,item,qty,card,{names}\nissue,rice,5,17,2027-01-28,91,2027-02-10 08:00:00\n");
        assert_refused(file, 2, "2027-01-28, which is in an earlier ration period");
    }
}

#[test]
fn a_waybill_number_needs_its_sender_if_it_is_ambiguous() {
    assert_refused("kind,item,qty,from,waybill\nreceive,rice,4,3,12\n", 2, "sent on waybill 3-12");
    let mut options = create_catalog_options();
    let waybills = &mut options.depot.as_mut().unwrap().waybills;
    waybills.push(WaybillView { sender: 0, receiver: 1, reference: None, ..waybills[1].clone() });
    assert!(list_errors("kind,waybill\nreturn,40\n", &options)[0].contains("it may be waybill 2-40 or 0-40"));
    let expected = ["return waybill=40", "return counterparty=2 waybill=40"];
    assert_eq!(format_entries("kind,waybill\nreturn,0-40\nreturn,2-40\n", &options), expected);
}

#[test]
fn a_known_id_or_reference_with_another_written_date_is_not_dropped() {
    for (file, [date, other_date]) in [
        ("Dispatch date,kind,item,qty,to,waybill\nDATE,transfer,rice,5,1,TRK-12\n", ["2027-02-03", "2027-02-09"]),
        ("id,date,kind,item,qty\n1,DATE,receive,diesel,200\n", ["03/02/27", "09/02/27"]),
        ("id,date,kind,item,qty\n1,DATE,receive,diesel,200\n", ["Monday", "Tuesday"]),
        ("Deliveries of DATE\nid,kind,item,qty\n1,receive,diesel,200\n", ["3 February 2027", "9 February 2027"]),
    ] {
        let mut node = Node::with_file(&file.replace("DATE", date));
        node.assert_booked(&file.replace("DATE", &date.replace("03/02/27", "3/2/2027")), DEFAULT, &[]);
        node.assert_any_error(&file.replace("DATE", other_date), "entry 0 of 2027-02-10");
    }
}

#[test]
fn a_row_whose_own_cell_has_a_later_date_is_no_earlier_entry() {
    for (name, date, next_date) in [("Delivery date", "2027-02-10", "2027-02-11"), ("date", "10/02/27", "11/02/27")] {
        let file = format!("{name},kind,item,qty\n{date},receive,diesel,200\n");
        let mut node = Node::with_file(&file);
        node.set_date("2027-02-11");
        node.assert_booked(&file.replace(date, next_date), DEFAULT, &["receive diesel 200"]);
    }
}

#[test]
fn the_next_sheet_needs_no_decision_if_each_is_imported_the_morning_after() {
    for (file, next_file, is_correction) in [
        ("Date: 2027-02-09\ncard,Rice (kg)\n1,5\n2,5\n", "Date: 2027-02-10\ncard,Rice (kg)\n3,5\n4,5\n2,5\n", false),
        ("Date: 2027-02-09\ncard,Rice (kg)\n1,5\n2,5\n", "Date: 2027-02-10\ncard,Rice (kg)\n1,5\n2,6\n", true),
        (&RECEIPT.replace("08", "09"), &RECEIPT.replace("08", "10").replace("50", "45"), false),
        (
            "Exported 2027-02-10\nkind,item,qty\nreceive,rice,5\n",
            "Exported 2027-02-11\nkind,item,qty\nreceive,rice,6\n",
            true,
        ),
    ] {
        let mut node = Node::with_file(file);
        node.set_date("2027-02-11");
        assert_eq!(node.import_file(next_file, DEFAULT).is_err(), is_correction, "{next_file}");
    }
}

#[test]
fn equal_rows_of_several_dates_each_find_their_own_entry() {
    let dates = ["2027-02-02", "2027-02-05", "2027-02-08", "2027-02-10"];
    let file =
        dates.iter().fold("date,kind,item,qty\n".to_owned(), |file, date| format!("{file}{date},receive,rice,5\n"));
    for (has_ids, delay_days) in [(true, 0), (false, 0), (false, 1)] {
        let mut node = Node::new();
        for (index, date) in dates.iter().enumerate() {
            node.set_date(&parse_date(date).add_days(delay_days).to_string());
            node.import_file(&format!("id,kind,item,qty\n{index:016},receive,rice,5\n"), BOOK).unwrap();
            node.submissions[index].source = None;
        }
        if !has_ids {
            node.lose_ids();
        }
        assert_eq!(node.run_import(&file, DEFAULT).unwrap_err().len(), dates.len());
        node.assert_booked(&file, SKIP, &[]);
    }
}

#[test]
fn a_book_quantity_must_include_the_rows_that_precede_its_count() {
    let header = "date,kind,item,qty,book\n";
    let create_count = |book| format!("2027-02-09,count,rice,140,{book}\n");
    for is_one_file in [true, false] {
        // The stock was 100, and 7 were written off today.
        let mut node = Node::with_file("id,kind,item,qty\ntoday,write_off,rice,7\n");
        let (mut stock, mut receipt) = (93, "2027-02-08,receive,rice,50,\n");
        if !is_one_file {
            node.options.file_stem = "deliveries".to_owned();
            node.import_file(&format!("{header}{receipt}"), DEFAULT).unwrap();
            (stock, receipt) = (143, "");
        }
        node.options.file_stem = "counts".to_owned();
        node.options.depot.as_mut().unwrap().stocks = Some((9, [(("rice".to_owned(), None), stock)].into()));
        node.assert_refused(&format!("{header}{receipt}{}", create_count(100)), "the stock on 2027-02-09 was 150");
        let booked = node.import_file(&format!("{header}{receipt}{}", create_count(150)), DEFAULT).unwrap();
        assert_eq!(booked.last().unwrap(), "count rice 140 book_quantity=150");
    }
}

#[test]
fn a_count_overwrites_no_first_receipt_of_a_depot() {
    let mut node = Node::without_sources("id,kind,item,qty\ntyped,receive,rice,500\n");
    node.assert_refused("date,item,counted\n2027-02-08,rice,1000\n", "would overwrite entry 0");
}

#[test]
fn an_undated_row_keeps_its_side_of_the_booked_rows_of_its_file() {
    let (header, receipt, count) = ("id,kind,item,qty\n", "a,receive,rice,100\n", "b,count,rice,200\n");
    let mut node = Node::with_file(&[header, count].concat());
    node.set_count_difference(100);
    node.assert_refused(&[header, receipt, count].concat(), "line 2: the row may precede entry 0");
    node.assert_booked(&[header, count, receipt].concat(), DEFAULT, &["receive rice 100"]);
    let mut node = Node::with_file(&[header, receipt].concat());
    node.assert_refused(&[header, count, receipt].concat(), "line 2: the count would overwrite entry 0");
    node.assert_booked(&[header, receipt, count].concat(), DEFAULT, &["count rice 200"]);
}

#[test]
fn an_issue_names_its_lot_if_a_later_one_arrives_above_it_in_its_file() {
    let header = "date,kind,item,qty,lot,expiry,card\n";
    let (receipt, issue) =
        ("2027-02-09,receive,amoxicillin,9,B,2028-01-31,\n", "2027-02-06,issue,amoxicillin,4,,,17\n");
    Node::new().assert_refused(&[header, receipt, issue].concat(), "line 3: a lot of amoxicillin has arrived");
    assert_eq!(Node::with_file(&[header, issue, receipt].concat()).submissions.len(), 2);
}

#[test]
fn a_title_of_a_tally_sheet_is_read_however_it_is_written() {
    for title in ["09/02/27", "Tuesday 9 February", "Feb 9"] {
        assert_refused(format!("Date: 2027-02-08\ncard,Rice (kg)\n17,5\n{title}\n18,5\n"), 4, "another date");
    }
    assert_entries(
        "Date:,,2027-02-08\ncard,Rice (kg),note\n17,5,\n",
        &["late_issue rice 5 household=17 issued_on=2027-02-08"],
    );
    assert_entries("Date:,,Clerk: Amina\ncard,Rice (kg),note\n17,5,\n", &["issue rice 5 household=17"]);
    assert_refused("Depot:,,Hilltop\ncard,Rice (kg),note\n17,5,\n", 1, "but the node is depot 0");
    assert_refused("Tally of 2027-02-08\ncard,Rice (kg)\n17,5\n", 3, "pass --date");
    assert_entries("Printed 2027-02-08\ncard,Rice (kg)\n17,5\n", &["issue rice 5 household=17"]);
}

#[test]
fn a_booked_count_keeps_the_date_of_its_title() {
    let mut node = Node::with_file("Date: 2027-02-07\nitem,counted\nrice,150\n");
    node.set_count_difference(50);
    node.options.file_stem = "deliveries".to_owned();
    node.assert_refused("Date: 2027-02-06\nkind,item,qty\nreceive,rice,50\n", "the row may precede entry 0");
    node.assert_booked("Date: 2027-02-09\nkind,item,qty\nreceive,rice,50\n", DEFAULT, &["receive rice 50"]);
}

#[test]
fn the_date_of_a_confirmation_selects_among_the_waybills_with_its_reference() {
    let create_file = |date| format!("date,kind,item,qty,waybill\n{date},confirm,rice,4,WB-77\n");
    let mut node = Node::with_file(&create_file("2027-02-07"));
    let depot = node.options.depot.as_mut().unwrap();
    depot.waybills.push(WaybillView { waybill: 15, sent_on: parse_date("2027-02-08"), ..depot.waybills[0].clone() });
    depot.waybills[0].is_open = false;
    depot.settlement_dates.insert((3, 12), parse_date("2027-02-07"));
    node.assert_booked(&create_file("2027-02-07"), DEFAULT, &[]);
    node.options.file_stem = "second load".to_owned();
    node.submissions[0].date = parse_date("2027-02-07");
    node.assert_refused(&create_file("2027-02-08"), "it may be waybill 3-12 or 3-15");
    node.assert_booked(&create_file("2027-02-09"), DEFAULT, &["confirm rice 4 counterparty=3 waybill=15"]);
}

#[test]
fn the_date_of_an_export_or_a_payment_and_a_reformatted_date_change_no_row() {
    for (title, names, [cells, later_cells]) in [
        ("", "Export date", ["2027-02-09", "2027-02-10"]),
        ("", "Delivery date,Arrival date", ["2027-02-02,", "2027-02-02,2027-02-09"]),
        ("", "Delivery date", ["2027-01-02", "02/01/2027"]),
        ("Report date: CELLS\n", "remark", ["2027-02-09", "2027-02-10"]),
    ] {
        let file = format!("{title}id,kind,item,qty,{names}\n1,receive,diesel,200,CELLS\n");
        let longer_file = format!("{file}2,receive,rice,5,CELLS\n").replace("CELLS", later_cells);
        Node::with_file(&file.replace("CELLS", cells)).assert_booked(&longer_file, DEFAULT, &["receive rice 5"]);
    }
}

#[test]
fn a_date_in_an_ignored_column_moves_no_booked_entry_before_a_count() {
    let mut node = Node::with_file("id,kind,item,qty,Dispatch date\na,receive,rice,50,2027-02-05\n");
    node.assert_refused("date,item,counted\n2027-02-08,rice,90\n", "would overwrite entry 0");
    let mut node = Node::with_file("id,item,counted,Date received\na,rice,150,2027-02-04\n");
    node.set_count_difference(50);
    node.assert_refused(RECEIPT, "the row may precede entry 0");
}

#[test]
fn a_later_title_date_shows_the_next_sheet_unless_most_rows_recur() {
    for (kind, rice_rows, is_next_sheet) in
        [("receive", &[20][..], true), ("receive", &[10, 20], false), ("count", &[10], true)]
    {
        let create_file = |date, quantities: &[u32]| {
            let rows = quantities.iter().map(|quantity| format!("{kind},rice,{quantity}\n"));
            format!("Date: {date}\nkind,item,qty\n{kind},diesel,500\n{}", rows.collect::<String>())
        };
        let mut node = Node::with_file(&create_file("2027-02-10", &[10]));
        node.set_date("2027-02-11");
        let booked_count =
            node.import_file(&create_file("2027-02-11", rice_rows), DEFAULT).map(|entries| entries.len());
        assert_eq!(booked_count.ok(), is_next_sheet.then_some(2), "{kind} {rice_rows:?}");
    }
}

#[test]
fn a_reversed_entry_does_not_shift_the_book_quantity() {
    let mut node = Node::with_file(RECEIPT);
    node.import_file("id,kind,item,qty,target_sequence\na,write_off,rice,30,\nb,reverse,,,1\n", BOOK).unwrap();
    node.submissions[1].state = SubmissionState::Reversed;
    node.submissions[2].movements = Some(vec![("rice".to_owned(), None, 30)]);
    node.options.depot.as_mut().unwrap().stocks = Some((9, [(("rice".to_owned(), None), 150)].into()));
    node.assert_booked(
        "date,item,counted,book\n2027-02-09,rice,140,150\n",
        DEFAULT,
        &["count rice 140 book_quantity=150"],
    );
}

#[test]
fn a_corrected_log_with_a_later_title_date_books_no_other_row_again() {
    let create_log = |day, rows| format!("Date: 2027-02-{day}\nkind,item,qty\nreceive,rice,100\n{rows}");
    let mut node = Node::with_file(&create_log(10, ""));
    node.set_date("2027-02-11");
    node.import_file(&create_log(11, "receive,diesel,70\nreceive,rice,500\n"), SKIP).unwrap();
    node.set_date("2027-02-12");
    let file = create_log(12, "receive,diesel,70\nreceive,rice,550\n");
    assert!(node.import_file(&file, SKIP).unwrap_err().contains("an edited form of entry 2 "));
    node.submissions[2].state = SubmissionState::Reversed;
    node.assert_booked(&file, SKIP, &["receive rice 550"]);
}

#[test]
fn a_count_in_a_journal_of_receipts_has_its_date() {
    let file = "Date received,kind,item,qty\n2027-02-09,count,rice,90\n";
    Node::with_file("id,kind,item,qty\na,receive,rice,5\n").assert_refused(file, "would overwrite entry 0");
}

#[test]
fn a_count_row_exempts_a_confirmation_only_from_the_counts_of_its_lot() {
    for (lot, is_exempt) in [("AMX1", true), ("AMX2", false)] {
        let mut node = Node::with_file("id,kind,item,qty,lot\ntyped,count,amoxicillin,500,AMX1\n");
        let file =
            format!("id,kind,item,qty,lot,waybill\na,count,amoxicillin,40,{lot},\nb,confirm,amoxicillin,500,,3-12\n");
        assert_eq!(node.import_file(&file, DEFAULT).unwrap().len(), 2);
        assert_eq!(node.last_request.unwrap().after_sequence.is_some(), is_exempt, "{lot}");
    }
}

#[test]
fn a_date_that_is_written_once_orders_the_rows_under_it() {
    let receipts = "date,kind,item,qty\n2027-02-06,receive,rice,100\n,receive,diesel,500\n";
    let mut node = Node::with_file("id,item,counted\ntyped,diesel,20500\n");
    node.set_count_difference(500);
    node.assert_refused(receipts, "line 3: the row may precede entry 0 ");
    node.assert_booked(&receipts.replace("\n,", "\n2027-02-11,"), DEFAULT, &["receive rice 100", "receive diesel 500"]);

    let mut node = Node::with_file("id,kind,item,qty\ntyped,write_off,diesel,700\n");
    node.assert_refused(
        "date,item,counted\n2027-02-06,rice,100\n,diesel,200\n",
        "line 3: the count of 2027-02-06 would",
    );
    node.assert_booked(
        "date,item,counted\n2027-02-10,rice,100\n,diesel,200\n",
        DEFAULT,
        &["count rice 100", "count diesel 200"],
    );

    let mut node = Node::with_file(receipts);
    node.assert_booked(&format!("{receipts},receive,rice,7\n"), DEFAULT, &["receive rice 7"]);
    let journal = format!(
        "{receipts}2027-02-06,count,diesel,600\n,write_off,diesel,5\n2027-02-07,receive,diesel,9\n,count,diesel,604\n"
    );
    assert_eq!(Node::new().import_file(&journal, DEFAULT).unwrap().len(), 6);
}

#[test]
fn a_date_under_the_last_row_orders_the_rows_above_it() {
    let tally = "household,rice\n5,50\nDate: 2027-01-20,\n";
    crate::assert_refused(tally, 2, "which is in an earlier ration period");
    crate::assert_entries(tally.replace("01-20", "02-10"), &["issue rice 50 household=5"]);
    crate::assert_entries(tally.replace("Date:", "Form of"), &["issue rice 50 household=5"]);
    let mut node = Node::with_file("id,kind,item,qty\ntyped,write_off,diesel,700\n");
    node.assert_refused("item,counted\ndiesel,200\nDate: 2027-02-06,\n", "the count of 2027-02-06 would overwrite");
    node.assert_booked("item,counted\ndiesel,200\nDate: 2027-02-10,\n", DEFAULT, &["count diesel 200"]);
}

#[test]
fn a_transfer_with_an_ambiguous_date_needs_its_lot_after_an_arrival() {
    let mut node = Node::with_file("kind,item,qty,lot,expiry\nreceive,amoxicillin,100,AMX2,2028-01-31\n");
    node.submissions[0].movements = Some(vec![("amoxicillin".to_owned(), "AMX2".parse().ok(), 100)]);
    node.options.file_stem = "loads".to_owned();
    let file = "date,kind,to,item,qty\n05/02/2027,transfer,1,amoxicillin,30\n";
    node.assert_refused(file, "name it in a column lot");
    node.assert_booked(&file.replace("05/", "10/"), DEFAULT, &["transfer amoxicillin 30 counterparty=1"]);
    node.options.file_stem = "clinic".to_owned();
    let form = "Form revised 12 March 2026\nkind,recipient,item,qty\nissue,clinic-1,amoxicillin,7\n";
    node.assert_booked(form, DEFAULT, &["issue amoxicillin 7 recipient=clinic-1"]);
}

#[test]
fn a_receivers_return_can_ignore_later_counts() {
    for ignore_later_counts in [false, true] {
        let mut node = Node::new();
        node.import_file("kind,waybill\nreturn,3-12\n", PlanOptions { ignore_later_counts, ..DEFAULT }).unwrap();
        node.submissions[0].request = node.last_request.take().unwrap();
        assert_eq!(node.submissions[0].request.ignore_later_counts, ignore_later_counts);
        node.assert_booked("kind,waybill\nreturn,3-12\n", DEFAULT, &[]);
    }
}

#[test]
fn the_date_in_a_signature_line_is_checked_against_the_ration_period() {
    let list_errors = |footer| {
        crate::list_errors(format!("household,rice\n5,50\n{footer} 2027-01-20,\n"), &crate::create_catalog_options())
    };
    assert!(list_errors("Date:")[0].contains("an earlier ration period"));
    let is_refused = |footer| list_errors(footer).iter().any(|error| error.contains("an earlier ration period"));
    assert!(is_refused("Signed: Ann   Date:") && is_refused("Signed on"));
}

#[test]
fn a_date_that_is_written_once_on_a_cancelled_row_or_in_an_ignored_column_orders_the_rows_under_it() {
    let is_refused = |name, status, second_date| {
        let mut node = Node::with_file("id,item,counted\ntyped,diesel,20500\n");
        node.set_count_difference(500);
        let file = format!(
            "{name},kind,item,qty,status\n2027-02-06,receive,rice,20,{status}\n{second_date},receive,diesel,500,\n"
        );
        node.import_file(&file, DEFAULT).is_err_and(|error| error.contains("line 3: the row may precede entry 0 "))
    };
    let are_both_refused = |date| is_refused("date", "cancelled", date) && is_refused("Delivery date", "", date);
    assert!(are_both_refused("2027-02-06"));
    assert!(are_both_refused(""));
}

#[test]
fn any_date_in_a_row_that_books_nothing_is_checked_unless_it_is_that_of_the_form() {
    let build = |footer: &str| format!("household,rice,signature\n5,50,\n{footer}\n");
    for footer in [
        "Signed: Ann,,2027-01-20",
        ",,Ann 20/01/27",
        "Form completed by Ann on 20 January",
        "Form 3 date: 2027-01-20",
        "# handed to the office 2027-01-20",
        "Total,50,Ann 2027-01-20",
    ] {
        crate::assert_refused(build(footer), 2, "which is in an earlier ration period");
    }
    for footer in [
        "Signed on 2027-02-10",
        "Signed: Ann,,on 9 February",
        "Form B2 revised 2026-05-01",
        "Printed on 20 January 2027",
        "Form WH-3 rev. 2027-01-02",
        "Printed by J. Okello on 2027-01-02",
        "Previous distribution was on 2027-01-02",
        "Hotline 0800 12 10 26",
        "Previous distribution 20/01/2027",
        "Come back on 15 March",
        "Total,50,Ann",
    ] {
        crate::assert_entries(build(footer), &["issue rice 50 household=5"]);
    }
    for (file, is_refused) in [
        ("item,counted\ndiesel,200\nCounted by Ann on 2027-02-06,\n", true),
        ("Stock count 6 February\nitem,counted\ndiesel,200\n", true),
        ("item,counted\ndiesel,200\nCounted by Ann on 2027-02-10,\n", false),
        ("item,counted\ndiesel,200\nLast counted by Ann on 2027-02-06,\n", false),
        ("item,counted\ndiesel,200\nLast count 2027-02-06,\n", false),
        ("item,counted\ndiesel,200\nCounted on 2027-02-06 - next count 2027-03-06,\n", true),
        ("item,counted\ndiesel,200\nCounted on 2027-02-06 by Ann after the last issue,\n", true),
        ("item,counted\ndiesel,200\nStock as at 2027-02-06 - storekeeper tel 0712 345678,\n", true),
        ("item,counted\ndiesel,200\nCounted by team 2 (tel 0712 345678) on 2027-02-06,\n", true),
        ("item,counted\ndiesel,200\nStocktake of 2027-02-06 - Form 7,\n", true),
        ("Stock count 6 February [next count 2027-03-06]\nitem,counted\ndiesel,200\n", true),
        ("Stock count 6 February [printed 2027-02-10]\nitem,counted\ndiesel,200\n", true),
        ("Stock count store 2; February 2027\nitem,counted\ndiesel,200\n", false),
        ("item,counted\ndiesel,200\nStocktake (6 February) - Form 7,\n", true),
        ("item,counted\ndiesel,200\nCounted on 2027-02-06; signed A. Okello,\n", true),
        ("item,counted\ndiesel,200\nCounted on 2027-02-10 - previous count 2027-02-06,\n", false),
        ("Stock count 2027-02-10\nitem,counted\ndiesel,200\nScale calibrated 2027-02-06,\n", false),
    ] {
        let result = Node::with_file("id,kind,item,qty\ntyped,write_off,diesel,700\n").import_file(file, DEFAULT);
        assert_eq!(result.is_err(), is_refused, "{file}");
        assert!(result.err().is_none_or(|error| error.contains("the count of 2027-02-06 would")), "{file}");
    }
}

#[test]
#[should_panic(expected = "known bug: unread_footer_date")]
fn a_footer_dates_a_count_in_any_usual_form() {
    let is_refused = |date| {
        let file = format!("item,counted\ndiesel,200\nCounted on {date},\n");
        Node::with_file("id,kind,item,qty\ntyped,write_off,diesel,700\n").import_file(&file, DEFAULT).is_err()
    };
    assert!(is_refused("2027-02-06"));
    assert!(["20270206", "6th of February", "06Feb2027"].into_iter().any(is_refused), "known bug: unread_footer_date");
}

#[test]
#[should_panic(expected = "known bug: form_date_in_signature_line")]
fn the_date_of_a_form_in_a_signature_line_does_not_date_a_count() {
    let file = "item,counted\ndiesel,200\nSigned: A. Okello of Store 2. Form revised 2027-02-06,\n";
    let error = Node::with_file("id,kind,item,qty\ntyped,write_off,diesel,700\n").import_file(file, DEFAULT).err();
    assert!(error.as_ref().is_none_or(|error| error.contains("the count of 2027-02-06 would")), "{error:?}");
    assert!(error.is_none(), "known bug: form_date_in_signature_line");
}

#[test]
fn a_row_takes_the_last_date_above_it_in_any_form() {
    let import_rows = |name: &str, rows: &str| {
        let mut node = Node::with_file("id,date,item,counted\ntyped,2027-02-08,diesel,20500\n");
        node.set_count_difference(500);
        node.import_file(&format!("{name},kind,item,qty,status\n{rows},receive,diesel,500,\n"), DEFAULT)
    };
    for name in ["date", "Delivery date"] {
        for rows in [
            "6 Feb,receive,rice,20,\n",
            "06/02/27,receive,rice,20,cancelled\n",
            "2027-02-06,receive,,,cancelled\n",
            "2027-02-06,receive,rice,20,\nditto,receive,rice,5,\n",
        ] {
            let error = import_rows(name, rows).unwrap_err();
            assert!(error.contains("the row may precede entry 0 "), "{name} {rows}: {error}");
        }
        for rows in ["9 Feb,receive,rice,20,\n", "2027-02-06,receive,rice,20,\n2027-02-09,receive,rice,5,cancelled\n"] {
            assert_eq!(import_rows(name, rows).unwrap(), ["receive rice 20", "receive diesel 500"], "{name} {rows}");
        }
    }
    let tally = "Handover day,household,rice,status\n2027-01-20,4,50,absent\n,5,50,\n";
    crate::assert_refused(tally, 3, "which is in an earlier ration period");
    crate::assert_entries(tally.replace("01-20", "02-10"), &["issue rice 50 household=5"]);
    // A count has no date of delivery.
    let mut node = Node::with_file("id,kind,item,qty\ntyped,write_off,diesel,700\n");
    node.options.file_stem = "journal".to_owned();
    let journal = "Delivery date,kind,item,qty\n2027-02-06,receive,rice,20\n,count,diesel,200\n";
    node.assert_booked(journal, DEFAULT, &["receive rice 20", "count diesel 200"]);
}

#[test]
fn a_dated_row_does_not_confirm_a_later_load_when_its_own_is_no_longer_listed() {
    let file = "date,kind,item,qty,waybill\n2027-02-02,confirm,rice,4,WB-77\n";
    let replace_waybill = |node: &mut Node, settlement_date| {
        let depot = node.options.depot.as_mut().unwrap();
        (depot.waybills[0].waybill, depot.waybills[0].sent_on) = (90, parse_date("2027-02-09"));
        depot.settlement_dates.insert((3, 12), parse_date(settlement_date));
    };
    let mut node = Node::new();
    replace_waybill(&mut node, "2027-02-02");
    node.assert_refused(file, "the row may be of an earlier load");
    node.assert_booked(&file.replace("WB-77", "3-90"), DEFAULT, &["confirm rice 4 counterparty=3 waybill=90"]);
    // The sender has booked the waybill late.
    let mut node = Node::new();
    replace_waybill(&mut node, "2027-01-20");
    node.assert_booked(file, DEFAULT, &["confirm rice 4 counterparty=3 waybill=90"]);
    let mut node = Node::with_file(file);
    replace_waybill(&mut node, "2027-02-10");
    node.assert_booked(file, DEFAULT, &[]);
}

#[test]
fn times_of_day_order_a_count_and_the_entries_of_its_date() {
    let import_after = |earlier_file: &str, is_typed: bool, file: String| {
        let mut node = if is_typed { Node::without_sources(earlier_file) } else { Node::with_file(earlier_file) };
        let noon_unix_ms = (u64::from(parse_date("2027-02-10").to_epoch_days()) * 24 + 12) * 3_600_000;
        (node.submissions[0].submitted_unix_ms, node.options.file_stem) = (noon_unix_ms, "other".to_owned());
        if earlier_file.contains("counted") {
            node.set_count_difference(-3);
        }
        node.import_file(&file, DEFAULT)
    };
    let (write_off, count) = (
        "id,date,kind,item,qty\nw,2027-02-10 12:00,write_off,diesel,7\n",
        "id,date,item,counted\nc,2027-02-10 12:00,diesel,9\n",
    );
    for (time, is_earlier) in [
        (" 07:00", true),
        (" 11:59 AM", true),
        ("T14:00:00.000+03:00", true),
        ("T00:00:30Z", true),
        (" 4:30 AM", true),
        (" 4:30", false),
        (" 05:30", true),
        (" 12:00", false),
        (" 1:00 PM", false),
        ("T08:00:00-06:00", false),
        (" 00:00:00", false),
        (" 08:00-13:00", false),
        ("", false),
    ] {
        for is_typed in [false, true] {
            let result = import_after(write_off, is_typed, format!("date,item,counted\n2027-02-10{time},diesel,200\n"));
            assert_eq!(result.is_err_and(|error| error.contains("would overwrite entry 0")), is_earlier, "{time}");
            let result =
                import_after(count, is_typed, format!("date,kind,item,qty\n2027-02-10{time},receive,diesel,200\n"));
            assert_eq!(result.is_err_and(|error| error.contains("may precede entry 0")), is_earlier, "{time}");
        }
    }
    let time_cells = ["7:00", "7am", "7:00 a.m.", "07h00", "0700", "07.00", "07:00 hrs"];
    let files = time_cells.map(|time| format!("date,Time counted,item,counted\n2027-02-10,{time},diesel,200\n"));
    let other_files = [
        "Date: 2027-02-10 07:00\nitem,counted\ndiesel,200\n",
        "date,Time,item,counted\n2027-02-10,7:00,rice,1\n,,diesel,200\n",
    ];
    for file in files.into_iter().chain(other_files.map(String::from)) {
        let error = import_after(write_off, true, file.clone()).expect_err(&file);
        assert!(error.contains("if those goods moved before the count, pass --ignore-later-counts"), "{error}");
    }
    // The time of an import is not that of its rows.
    let file = "date,item,counted\n2027-02-10 07:00,diesel,200\n".to_owned();
    assert!(import_after(&write_off.replace(" 12:00", ""), false, file).is_ok());

    let (receipt, count) = ("2027-02-10 15:00,receive,diesel,700\n", "2027-02-10 07:00,count,diesel,20\n");
    crate::assert_refused(format!("date,kind,item,qty\n{receipt}{count}"), 2, "other side of the count");
    crate::assert_refused(
        format!("date,kind,item,qty\n{count}{}", receipt.replace("15:", "06:")),
        3,
        "other side of the count",
    );
    crate::assert_entries(format!("date,kind,item,qty\n{count}{receipt}"), &["count diesel 20", "receive diesel 700"]);
}

#[test]
fn a_count_that_found_exactly_the_first_deliveries_of_its_date_includes_them() {
    let file = "id,date,kind,item,qty\n1,2027-02-10,receive,diesel,500\n2,2027-02-10,receive,diesel,600\n";
    for (difference, is_refused) in [(500, true), (40, false), (0, false), (-500, false)] {
        let mut node = Node::with_file("id,item,counted\ntyped,diesel,20500\n");
        node.set_count_difference(difference);
        node.options.file_stem = "arrivals".to_owned();
        assert_eq!(
            node.import_file(file, DEFAULT).is_err_and(|error| error.contains("line 2: the row may precede")),
            is_refused
        );
    }
}

#[test]
fn a_second_file_does_not_replace_the_count_of_other_bins() {
    for (day, rows, is_refused) in [
        (10, "Tent,400", true),
        (10, "store,600/Tent,400", true),
        (11, "Tent,400", true),
        (10, "store,600/Hall,0/Tent,400", false),
        (10, ",1000", false),
        (11, "Store,650", false),
        (12, "Tent,400", false),
    ] {
        let build = |day, rows: &str| {
            String::from_iter(
                ["date,item,bin,counted\n".to_owned()]
                    .into_iter()
                    .chain(rows.split('/').map(|row| format!("2027-02-{day},rice,{row}\n"))),
            )
        };
        let mut node = Node::with_file(&build(10, "Store,600/Hall,50/Shed,0"));
        node.set_date("2027-02-12");
        node.options.file_stem = "second team".to_owned();
        let result = node.import_file(&build(day, rows), DEFAULT);
        assert_eq!(
            result.as_ref().err().map(|error| error.contains("lacks a bin of entry 0 ")),
            is_refused.then_some(true),
            "{rows}: {result:?}"
        );
        assert!(node.import_file(&build(day, rows), PlanOptions { ignore_later_counts: true, ..DEFAULT }).is_ok());
    }
    // The lot of an item that is not tracked by lot is no bin.
    let mut node = Node::with_file("date,item,batch,counted\n2027-02-10,paracetamol,P-11,500\n");
    node.set_date("2027-02-11");
    node.assert_booked("date,item,batch,counted\n2027-02-11,paracetamol,P-12,90\n", DEFAULT, &["count paracetamol 90"]);
}

#[test]
#[should_panic(expected = "known bug: earlier_month_in_present_period")]
fn an_issue_of_an_earlier_month_in_the_present_ration_period_keeps_its_date() {
    let mut options = crate::create_catalog_options();
    let file = "date,kind,item,qty,household\n2027-01-31,issue,rice,5,17\n";
    assert!(crate::parse_entries(file, &options)[0].request.issued_on.is_some());
    options.depot.as_mut().unwrap().ration_periods.get_mut("rice").unwrap().start = parse_date("2027-01-20");
    assert!(
        crate::parse_entries(file, &options)[0].request.issued_on.is_some(),
        "known bug: earlier_month_in_present_period"
    );
}

#[test]
fn a_count_overwrites_a_later_row_of_its_day_by_option_only() {
    let mut node = Node::with_file("id,date,kind,item,qty\nr,2027-02-10 17:00,receive,rice,700\n");
    let file = "id,date,item,counted\nc,2027-02-10 12:00,rice,700\n";
    node.assert_refused(file, "would overwrite entry 0");
    assert!(node.import_file(file, PlanOptions { ignore_later_counts: true, ..DEFAULT }).is_ok());
}

#[test]
fn book_quantity_is_checked_by_the_time_of_day_and_despite_an_unrelated_footer() {
    let import_count = |receipt_date: &str, file: &str| {
        let mut node = Node::with_file(&format!("id,date,kind,item,qty\nr,{receipt_date},receive,rice,700\n"));
        node.options.depot.as_mut().unwrap().stocks = Some((9, [(("rice".to_owned(), None), 1700)].into()));
        node.options.file_stem = "count".to_owned();
        node.import_file(file, DEFAULT).err().map(|error| error.contains("book_quantity may not include entry 0 "))
    };
    let timed_count = "date,item,counted,book\n2027-02-09 12:00,rice,1700,1000\n";
    assert_eq!(import_count("2027-02-09 09:00", timed_count), Some(true));
    assert_eq!(import_count("2027-02-09 15:00", timed_count), None);
    for title in ["", "Stock count 2027-02-09\n"] {
        let file = format!("{title}item,counted,book\nrice,1700,1000\nScale calibrated 2027-01-02,,\n");
        assert_eq!(import_count("2027-02-08", &file), Some(true), "{title}");
    }
    let mut node = Node::new();
    node.options.depot.as_mut().unwrap().stocks = Some((9, [(("rice".to_owned(), None), 1000)].into()));
    let journal = "date,kind,item,qty,book\n2027-02-09 15:00,receive,rice,700,\n2027-02-09 07:00,count,rice,990,1000\n";
    assert_eq!(node.import_file(journal, DEFAULT).unwrap().len(), 2);
}

#[test]
#[should_panic(expected = "known bug: untimed_count_overwrites_its_day")]
fn a_count_without_a_time_does_not_overwrite_the_scans_of_its_date() {
    let is_refused = |date: &str| {
        let mut node = Node::without_sources("id,kind,item,qty,household\nscan,issue,rice,40,17\n");
        node.import_file(&format!("date,item,counted\n{date},rice,1000\n"), DEFAULT).is_err()
    };
    assert!(is_refused("2027-02-09"));
    assert!(is_refused("2027-02-10"), "known bug: untimed_count_overwrites_its_day");
}

#[test]
#[should_panic(expected = "known bug: earlier_month_without_period")]
fn an_issue_of_an_earlier_month_without_a_ration_period_keeps_its_date() {
    let file = "date,kind,item,qty,recipient\n2027-01-31,issue,diesel,5,clinic-1\n";
    let entries = crate::parse_entries(file, &crate::create_catalog_options());
    assert!(entries[0].request.issued_on.is_some(), "known bug: earlier_month_without_period");
}
