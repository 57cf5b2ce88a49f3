//! No column and no text is interpreted by its words: it is read, or asked about once.

use slotledger_records::import::{Column, ImportOptions};

use crate::{
    assert_asked, assert_entries, assert_not_asked, assert_refused, create_catalog_options, find_question,
    format_entries, node::Node,
};

/// Asserts that the only unread part of `file` is a title that suggests no field.
#[track_caller]
fn assert_plain_title(file: impl AsRef<[u8]>) {
    let question = find_question(file, &create_catalog_options()).unwrap();
    assert!(question.contains("which is a title") && question.matches("\n  - ").count() == 1, "{question}");
}

#[test]
fn an_unknown_column_with_a_value_is_asked_about() {
    for (name, value) in [
        ("Manufacturer's batch", "X9"),
        ("Charge", "amx2"),
        ("Einheit", "kg"),
        ("Pack size", "100"),
        ("Doses per box", "100"),
        ("Qty damaged", "3"),
        ("Qty received", "7"),
        ("Void?", "yes"),
        ("Delivered", "No"),
        ("Remarks", "CANCELLED"),
        ("Remarks", "Cancelled - truck returned"),
        ("Test", "yes"),
        ("Qty short", "2"),
        ("Spoiled", "2"),
        ("Qty accepted", "6"),
        ("Actual quantity", "6"),
        ("Done", "620"),
        ("State", "Waiting"),
        ("Reason Type", "DEBIT"),
        ("Difference", "0"),
        ("Doses per vial", "20"),
        ("Direction", "OUT"),
        ("Number of bags", "40"),
        ("Delivery date", "2027-01-28"),
    ] {
        let build = |value| {
            format!(
                "kind,item,quantity,counterparty,{name}\ntransfer,amoxicillin,9,3,\ntransfer,amoxicillin,8,3,{value}\n"
            )
        };
        assert_asked(build(value), &format!("column {name:?}, with {value:?}"));
        assert_not_asked(build(""));
        let options = ImportOptions { column_overrides: vec![(name.to_owned(), None)], ..create_catalog_options() };
        assert_eq!(find_question(build(value), &options), None);
        assert_eq!(format_entries(build(value), &options)[1], "transfer amoxicillin 8 counterparty=3");
    }
    let options =
        ImportOptions { column_overrides: vec![("charge".into(), Some(Column::Lot))], ..create_catalog_options() };
    assert_eq!(
        format_entries("kind,item,qty,Charge\nwrite_off,amoxicillin,8,X9\n", &options),
        ["write_off amoxicillin 8 lot=X9"]
    );
}

#[test]
fn a_column_of_a_register_or_of_a_form_is_asked_about_too() {
    assert_asked("household,size,State\n1,4,Enrolled\n2,6,Exited\n", r#"column "State", with "Enrolled", "Exited""#);
    assert_asked("Name,household,size\nMoved away,17,4\n", "Moved away");
    assert_asked(
        "kind,item,qty,card,handover_date,_id,_submission_time\nissue,rice,5,17,2027-01-28,91,2027-02-10 08:00:00\n",
        "2027-01-28",
    );
    assert_asked(
        "kind,item,qty,card,today,_id,Timestamp\nissue,rice,5,17,2027-01-28,91,2027-02-10 08:00:00\n",
        "Timestamp",
    );
    let file = "kind,item,qty,Qty received,Product name,Supplier\nreceive,oil,5,5,Vegetable oil,WFP\n";
    assert_not_asked(file);
    assert_asked(file.replace("Vegetable oil", "Diesel"), "Diesel");
}

#[test]
fn a_remark_is_asked_about_whatever_it_says() {
    let remarks = [
        "not delivered",
        "truck is at the port",
        "Rejected at the gate",
        "pas livré",
        "rice missing",
        "rice awaiting inspection",
        "No issues",
        "delivered late",
    ];
    for remark in remarks {
        let file = format!("kind,item,qty,remarks\nreceive,rice,4,{remark}\n");
        let mut node = Node::new();
        node.assert_asked(&file, "", "unread_parts", remark);
        node.assert_booked(&file, "--ignore-other-columns", &["receive rice 4"]);
    }
}

#[test]
fn the_node_remembers_the_answer_for_the_columns_that_were_shown() {
    let build = |id, state| format!("id,kind,item,qty,Remarks,State\n{id},receive,rice,4,wet,{state}\n");
    for options in ["--ignore-other-columns", "--ignore-column Remarks"] {
        let mut node = Node::new();
        node.assert_booked(&build("a", ""), options, &["receive rice 4"]);
        node.name = "other".to_owned();
        node.assert_booked(&build("b", ""), "", &["receive rice 4"]);
        node.assert_asked(&build("c", "Waiting"), "", "unread_parts", "column \"State\"");
        node.assert_asked(&build("c", "").replace("State", "Pack"), "", "unread_parts", "column \"Remarks\"");
    }
}

#[test]
fn a_title_may_date_only_rows_that_lack_their_own_date() {
    for text in [
        "Issues of 29/01/27",
        "Counted on 20270206",
        "Counted on 6th of February",
        "06Feb2027",
        "Signed: Ann. Form revised 6 May",
        "team 2 (January round)",
    ] {
        assert_asked(format!("{text}\nitem,counted\ndiesel,200\n"), text);
        assert_asked(format!("{text}\nDate: 2027-02-10\nitem,counted\ndiesel,200\n"), text);
        assert_plain_title(format!("{text}\nitem,counted,date\ndiesel,200,2027-02-10\n"));
        assert_asked(format!("item,counted,date\ndiesel,200,2027-02-10\n{text},\n"), text);
    }
    assert_plain_title("Stock count\nitem,counted\ndiesel,3\n");
    assert_plain_title("Stock count March 2027\nDate: 2027-02-10\nitem,counted\ndiesel,3\n");
    let (mut node, file) = (Node::new(), "Form 12\nid,kind,item,qty\na,receive,rice,4\n");
    node.assert_asked(file, "--ignore-other-columns", "unread_parts", "Form 12");
    node.assert_booked(file, "--ignore-text", &["receive rice 4"]);
    node.assert_booked(&file.replace("a,", "b,"), "", &["receive rice 4"]);
    node.assert_asked(&file.replace("Form 12", "12 May"), "", "unread_parts", "12 May");
}

#[test]
fn a_second_page_must_not_change_the_date_or_the_depot() {
    let build = |first: &str, second: &str| format!("{first}\nhousehold,rice\n1,10\n{second}\nhousehold,rice\n2,10\n");
    let title = "Date: 2027-01-05";
    assert_refused(build(title, "Date: 2027-02-09"), 4, "another date");
    assert_refused(build("Depot: 0", "Depot: 2"), 4, "but the node is depot 0");
    assert_refused("Depot:,,Hilltop\ncard,Rice (kg),note\n17,5,\n", 1, "but the node is depot 0");
    for second in ["Tuesday 9 February 2027", "09/02/27", "Feb 9"] {
        assert_asked(build(title, second), "on line 4, which may have the date");
    }
    for second in ["Depot 2", "Hilltop", "Tally sheet Hilltop", "Depot 2 - afternoon"] {
        assert_asked(build("Lakeside", second), "on line 4, which names depot 2");
    }
    assert_not_asked(build(title, title) + "Date: 2027-01-06\n");
    assert_entries(
        "Date:,,2027-02-08\ncard,Rice (kg)\n17,5\n",
        &["late_issue rice 5 household=17 issued_on=2027-02-08"],
    );
    assert_entries("Date:,,Clerk: Amina\ncard,Rice (kg),note\n17,5,\n", &["issue rice 5 household=17"]);
}

#[test]
fn text_that_names_another_depot_is_asked_about() {
    let table = "date,item,counted\n2027-02-10,diesel,3\n";
    for title in [
        "Hilltop",
        "Hilltop depot",
        "Depot 2 - afternoon",
        "Stock count Mill Road 10 February 2027",
        "Depot 2 goods issued",
        "Depot 2: stock count",
        "Stock count Depot 2 (main store)",
        "Distribution at depot 2 by Amina",
        "Depot #2 issues",
        "Depot no. 2 kitchen",
        "Lakeside/Depot 3",
        "Lakeside - Depot 3 stock count",
        "Lakeside\nDepot-3",
        "Northern region/Depot 3/Issues",
        "Stock count Depot 3 - February 2027",
        "Depot 3 February 2027",
        "Sunmere Relief Cooperative Depot 2",
        "Sunmere Relief Hilltop depot",
        "Stock_count_Hilltop",
        "Fuel Depot 3 stocktake",
        "Stock_Depot_3_2027",
        "Stocktake/Depot-3/2027",
    ] {
        assert_asked(format!("{title}\n{table}"), "which names depot");
    }
    for title in ["Stock count Lakeside", "Depot stock 2027", "Lakeside/Depot 0"] {
        assert_plain_title(format!("{title}\n{table}"));
    }
    assert_plain_title("Hilltop\nkind,item,qty,to\ntransfer,rice,5,2\n");
    assert_plain_title("Hilltop\ndepot,item,counted\n0,diesel,3\n");
}

#[test]
fn text_that_names_a_unit_or_a_lot_is_asked_about() {
    let build = |title: &str| format!("{title}\ndate,kind,item,quantity\n2027-02-10,receive,rice,40\n");
    for title in [
        "All quantities in 25 kg bags",
        "in metric tonnes",
        "Unit: 25 kg bag",
        "Number of sacks",
        "Quantities are tonnes",
        "Quantities in thousands",
    ] {
        assert_asked(build(title), "names the unit");
        assert_plain_title(build(title).replace(",40", ",40 kg"));
    }
    for title in ["Receipts (kg)", "Store at Mt Elgon by T. Okoro", "Batch: 7"] {
        assert_plain_title(build(title));
    }
    assert_asked("item,counted\nrice,900\nFuel (in drums),\ndiesel,3\n", "names the unit drums");
    assert_asked("item,counted\ndiesel,3\nAll quantities in drums,\n", "names the unit drums");
    let table = "household,amoxicillin\n17,10\n";
    for title in
        ["Lot AMX2", "Batch no. AX-7", "Amoxicillin lot: 240117", "Item: amoxicillin  Lot: AX-7", "Amoxicillin (AMX2)"]
    {
        assert_asked(format!("{title}\n{table}"), "may name a lot");
    }
    assert_asked(format!("{table}Lot AMX2\n18,10\n"), "may name a lot");
}

#[test]
fn a_row_never_takes_its_date_from_another_row_or_from_a_guess() {
    for (date, expected_cause) in [
        ("", "date is blank"),
        ("ditto", "expected a date"),
        ("6 Feb", "expected a date"),
        ("02/08/2027", "--date-order"),
    ] {
        assert_refused(
            format!("date,kind,item,qty\n2027-02-06,receive,rice,20\n{date},receive,diesel,5\n"),
            3,
            expected_cause,
        );
    }
}

#[test]
fn a_date_in_a_footer_a_comment_or_a_totals_row_is_asked_about() {
    for footer in [
        "Date: 2027-01-20,,",
        "Signed: Ann,,2027-01-20",
        ",,Ann 20/01/27",
        "Form completed by Ann on 20 January",
        "# handed to the office 2027-01-20",
        "Total,50,Ann 2027-01-20",
    ] {
        assert_asked(format!("household,rice,signature\n5,50,\n{footer}\n"), "may have the date of the rows");
    }
    assert_not_asked("household,rice,signature\n5,50,\nTotal,50,Ann\n");
    let create_file = |label| format!("kind,item,qty\nreceive,rice,20\nreceive,rice,30\n{label},,50\n");
    for label in ["Total 20/01", "Total of 20 Jan", "Total (20.1.27)", "Total 20270120", "Page 2 total"] {
        assert_asked(create_file(label), "may have the date of the rows");
    }
    assert_not_asked(format!("Date: 2027-01-20\n{}", create_file("Page 2 total")));
}

#[test]
fn a_date_that_only_a_cancelled_row_has_is_not_dropped() {
    let build = |name| format!("{name},household,rice,status\n2027-01-20,4,50,absent\n,5,50,\n");
    assert_refused(build("date"), 3, "date is blank");
    assert_asked(build("Handover day"), "2027-01-20");
}

#[test]
fn a_title_that_only_resembles_a_depot_or_a_lot_is_no_error() {
    for title in ["Lakeside depot 10 February 2027", "Goods received at depot: 2 trucks", "Stock at depot 10/02/2027"] {
        assert_entries(format!("{title}\ndate,item,counted\n2027-02-10,diesel,3\n"), &["count diesel 3"]);
    }
    assert_plain_title("Lot AMX2\ndate,household,rice (kg)\n2027-02-10,17,10\n");
}
