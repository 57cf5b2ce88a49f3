//! Nothing that changes a row's meaning is dropped.

use serde_json::json;
use slotledger_records::import::ImportOptions;

use crate::{
    assert_asked, assert_entries, assert_refused, create_catalog_options, format_entries, list_notices, parse_valid,
};

const TWO_RECEIPTS: [&str; 2] = ["receive diesel 400", "receive diesel 200"];

#[test]
fn totals_are_not_booked() {
    let rows = "id,kind,item,quantity,supplier\nG-1,receive,diesel,400,\nG-2,receive,diesel,200,\n";
    for total in [
        "Total,receive,diesel,600",
        "SUB-TOTAL:,receive,diesel,600",
        "Total diesel,receive,diesel,600 l",
        "January 2027 total,receive,diesel,600",
        "Carried forward,receive,diesel,600",
        ",Sum,diesel,600",
        "G-3,,Total,600",
        ",,,600,Total",
        ",,,600",
        "Subtotal,receive,diesel,600\nGrand total,receive,diesel,600",
    ] {
        assert_entries(format!("{rows}{total}\n"), &TWO_RECEIPTS);
        assert!(
            list_notices(format!("{rows}{total}\n")).contains(&"line 4: ignored: a totals row".to_owned()),
            "{total}"
        );
    }
    assert_entries(rows.replacen('\n', "\nTotal,receive,diesel,600\n", 1), &TWO_RECEIPTS);
    assert_entries(
        "note,kind,item,qty\n,receive,diesel,400\n,receive,diesel,200\nTotal,receive,diesel,600\n",
        &TWO_RECEIPTS,
    );
    assert_refused(format!("{rows}Total,receive,diesel,650\n"), 4, "labelled as a total");
    assert_refused(format!("{rows}G-3,receive,diesel,600,Total\n"), 4, "labelled as a total");
}

#[test]
fn a_supplier_or_a_person_named_like_a_total_is_kept() {
    assert_entries(
        "id,kind,item,qty,supplier\nTotal-1,receive,diesel,400,Total\nG-2,receive,diesel,200,Total\n",
        &["receive diesel 400 supplier=Total", "receive diesel 200 supplier=Total"],
    );
    assert_refused(
        "supplier,kind,item,qty\nShell,receive,diesel,400\nTotal,receive,diesel,400\n",
        3,
        "labelled as a total",
    );
    let register = parse_valid("Name,Card,Size\nAmina,1,4\nSum Wai,2,4\n", &ImportOptions::default());
    assert_eq!(register[1]["card"], 2);
}

#[test]
fn a_unit_applies_wherever_it_stands() {
    for (columns, cells) in [
        ("Qty,UoM", "500,kg"),
        ("Qty,Unit of measure", "500,Kilograms"),
        ("Qty,Units", "0.5,MT"),
        ("Qty,U/M", "500 kg,KGS"),
        ("Quantity in kg", "500"),
        ("Quantity [in kg]", "500"),
        ("qty_kg", "500"),
        ("Qty\n,,(t)", "5.0E-01"),
    ] {
        assert_entries(format!("kind,item,{columns}\nreceive,beans,{cells}\n"), &["receive beans 500000"]);
    }
}

#[test]
fn doubtful_units_are_refused() {
    assert_refused("item,Counted (kg),book_quantity\nbeans,19980,20000\n", 2, "20000 may be in kg or in g");
    assert_refused("item,counted,book_quantity\nbeans,19980,20000 kg\n", 2, "19980 may be in kg or in g");
    assert_entries("item,Counted (kg),book_quantity\nrice,80,90\n", &["count rice 80 book_quantity=90"]);
    assert_refused("kind,item,Quantity (kg),unit\nreceive,rice,3,bags\n", 2, "the column of units has \"bags\"");
    assert_refused("kind,item,quantity,unit\nreceive,beans,3,kg\nreceive,beans,4,\n", 3, "the unit is missing");
    assert_asked("All quantities in kg\nkind,item,quantity\nreceive,beans,3\n", "names the unit kg");
    assert_entries("All quantities in kg\nkind,item,quantity\nreceive,rice,3\n", &["receive rice 3"]);
}

#[test]
fn other_names_of_a_column_are_read() {
    for name in ["Batch No", "Lot No.", "Batch #", "Lot/Batch", "batchNumber", "LOT CODE", "Lot n°"] {
        let file = format!("id,kind,item,quantity,{name},counterparty\nWB-77,transfer,amoxicillin,100,AMX2,3\n");
        assert_entries(file, &["transfer amoxicillin 100 counterparty=3 lot=AMX2"]);
    }
    assert_entries(
        "kind,item,qty,From,Waybill No\nconfirm,rice,5,3,12\n",
        &["confirm rice 5 counterparty=3 waybill=12"],
    );
    assert_entries("kind,item,qty,From,To\ntransfer,rice,5,0,Depot 3\n", &["transfer rice 5 counterparty=3"]);
    let expected = json!([{"card": 1, "size": 4, "home_depot": 2}]);
    assert_eq!(parse_valid("household,size,depot\n1,4,2\n", &create_catalog_options()), expected);
    assert_eq!(
        parse_valid("Card No,Persons/household,Distribution point\n1,4,2\n", &create_catalog_options()),
        expected
    );
}

#[test]
fn rows_of_another_depot_are_refused() {
    for name in ["depot", "Warehouse", "Site", "Destination"] {
        assert_refused(
            format!("{name},kind,item,qty\n0,receive,rice,5\n4,receive,rice,5\n"),
            3,
            "is 4, but the node is depot 0",
        );
    }
    assert_refused("Depot:,4\nkind,item,qty\nreceive,rice,5\n", 1, "is 4, but the node is depot 0");
}

#[test]
fn a_ratio_is_not_the_column_after_its_slash() {
    for name in ["Persons/household", "persons/household", "kg/household", "Qty/card", "Household (size)"] {
        assert_refused(format!("kind,item,quantity,{name}\nissue,rice,5,4\n"), 2, "requires field household");
        assert_entries(
            format!("kind,item,quantity,{name},Card,_id\nissue,rice,5,4,17,1\n"),
            &["issue rice 5 household=17"],
        );
    }
    assert_entries("kind,item,quantity,Price/unit,Price/item\nreceive,rice,5,4,3\n", &["receive rice 5"]);
}

#[test]
fn only_rows_with_a_completed_status_are_booked() {
    let file = "kind,item,qty,Status\nreceive,diesel,400,Received\nreceive,diesel,9,Cancelled\nreceive,diesel,200,OK\n";
    assert_entries(file, &TWO_RECEIPTS);
    assert_entries(file.replace("Received", "").replace("OK", ""), &TWO_RECEIPTS);
    assert_refused(file.replace("OK", ""), 4, "status is blank");
    for status in ["✗", "❌", "-", "✓", "✗ done", "done?"] {
        assert_refused(file.replace("OK", status), 4, "does not show that the row is valid");
        assert_refused(format!("card,size,status\n1,4,{status}\n"), 2, "does not show that the row is valid");
    }
    assert_refused(file.replace("Cancelled", "Ordered"), 3, "status \"Ordered\"");
    assert_refused("card,size,status\n1,4,cancelled\n", 2, "status \"cancelled\"");
}

#[test]
fn a_spreadsheet_error_is_an_error_with_its_line() {
    for row in
        ["#N/A,#N/A,#N/A,#N/A", "#N/A", "#N/A,receive,rice,5", "#REF!,,,", "#NV,#NV,#NV,#NV", "b,receive,rice,#####"]
    {
        assert_refused(format!("id,kind,item,quantity\n{row}\na,receive,rice,5\n"), 2, "spreadsheet error");
    }
}

#[test]
fn every_ignored_column_and_row_is_listed() {
    let file = "Receipts\nkind,item,qty,Driver,Unit price,Lot\n# checked\nreceive,rice,5,Bao,2,R1\nkind,item,qty,Driver,Unit price,Lot\n";
    let expected = [
        "line 1: ignored: the title \"Receipts\"",
        "line 2: ignored columns: \"Driver\", \"Unit price\", \"Lot\" in 1 rows",
        "line 3: ignored: a comment",
        "line 5: ignored: a repeated header",
    ];
    assert_eq!(list_notices(file), expected);
}

#[test]
fn counts_of_one_item_in_several_places_add_up() {
    assert_entries("item,Stack,counted\nrice,1,2 bags\ndiesel,1,7\nRICE,2,30\n", &["count rice 80", "count diesel 7"]);
    assert_entries("item,lot,counted,book\nrice,A,10,11\nrice,B,20,22\n", &["count rice 30 book_quantity=33"]);
    assert_refused("item,counted\nrice,10\nrice,20\n", 3, "line 2 counts the same goods");
    assert_refused("item,bin,counted\nrice,A,10\nrice,B,\n", 3, "another row counts the same goods");
    assert_refused("item,bin,counted,date\nrice,A,10,2027-01-02\nrice,B,10,2027-02-02\n", 3, "on another date");
    assert_refused("item,bin,counted,book\nrice,A,10,31\nrice,B,20,31\n", 3, "each bin's or the depot's");
    assert_refused("item,counted,date\nrice,10,2027-02-02\nrice,20,2027-02-01\n", 3, "sort the rows by date");
    assert_entries(
        "kind,item,qty\ncount,rice,1\nreceive,rice,2\ncount,rice,3\n",
        &["count rice 1", "receive rice 2", "count rice 3"],
    );
}

#[test]
fn an_export_of_the_ledger_is_refused() {
    assert_refused(
        "date,height,index,depot,sequence,kind,item,quantity\n2027-02-01,5,0,0,1,receive,rice,5\n",
        1,
        "already booked",
    );
    assert_refused("outcome,kind,item,quantity\nrejected,receive,rice,5\n", 1, "already booked");
}

#[test]
fn an_issue_never_spends_the_ration_of_another_period() {
    let create_file = |name: &str, date: &str| {
        format!("id,kind,item,Quantity (kg),Card number,{name}\nS2-1,issue,rice,12,04001,{date}\n")
    };
    assert_entries(create_file("Date", "2027-02-01"), &["issue rice 12 household=4001"]);
    for name in ["Date", "Distribution date"] {
        assert_entries(create_file(name, "2027-01-31"), &["late_issue rice 12 household=4001 issued_on=2027-01-31"]);
    }
    assert_refused(create_file("_submission_time", "2027-02-01"), 2, "is the time of the upload");
    let options = ImportOptions { is_late: true, ..create_catalog_options() };
    assert_eq!(
        format_entries(create_file("Date", "2027-02-01"), &options),
        ["late_issue rice 12 household=4001 issued_on=2027-02-01"]
    );
    assert_refused(create_file("Date", "2027-03-03"), 2, "2027-03-03");
    assert_refused(create_file("Date", ""), 2, "date is blank");
    assert_asked(create_file("Fecha", "31/01/2027"), "column \"Fecha\", with \"31/01/2027\"");
    assert_asked(format!("Tally of 8 January 2027\n{}", create_file("Note", "")), "may have the date");
}

#[test]
fn data_above_the_header_is_no_title() {
    assert_refused("issue,rice,5,17\nkind,item,qty,card\nreceive,rice,5,\n", 1, "above the header");
    assert_refused(
        "qty,item,kind\n5,rice,receive\n\nid,kind,item,qty,card\na,issue,rice,5,17\n",
        2,
        "above the header",
    );
    assert_refused("17,4\ncard,size\n18,2\n", 1, "above the header");
}

#[test]
fn goods_on_a_waybill_from_another_depot_are_not_received_as_new_stock() {
    let create_file = |item: &str, waybill: &str| format!("kind,item,qty,Waybill No\nreceive,{item},50,{waybill}\n");
    for waybill in ["wb 77", "3-12"] {
        assert_refused(create_file("rice", waybill), 2, "waybill 3-12, so the kind must be confirm");
    }
    assert_entries(create_file("rice", "WB-78"), &["receive rice 50"]);
    assert_entries(create_file("diesel", "WB-77"), &["receive diesel 50"]);
}
