//! The files of OpenBoxes, KoboToolbox and HXL, workbooks and tally sheets.

use rust_xlsxwriter::{ExcelDateTime, Format, Formula, Workbook};
use serde_json::json;
use slotledger_records::import::{DecimalMark, ImportOptions};

use crate::{
    assert_asked, assert_entries, assert_refused, create_catalog_options, format_entries, list_errors, list_notices,
    parse_entries, parse_valid,
};

const OPENBOXES_HEADER: &str =
    "Product code,Product name,Lot number,Expiration date,Bin location,OB QOH,Physical QOH,Comment,Status";

#[test]
fn openboxes_adds_up_bins_and_puts_the_month_first() {
    let rows = "diesel,Diesel,,,A1,1,14000,,In stock\namoxicillin,\"Amox, 250\",AMX1,01/02/2028,A1,9,5,,\n\
                diesel,Diesel,,,B2,1,5800,,\ndiesel,Diesel,,,B2,1,100,,\namoxicillin,,AMX1,01/02/2028,C,9,6,,\n";
    assert_entries(
        format!("{OPENBOXES_HEADER}\n{rows}amoxicillin,,AMX2,,C,9,0,,\n"),
        &["count diesel 19900", "count amoxicillin 11 expires_on=2028-01-02 lot=AMX1", "count amoxicillin 0 lot=AMX2"],
    );
    assert_refused(
        format!("{OPENBOXES_HEADER}\n{rows}"),
        3,
        "holds lot AMX2 of amoxicillin, which OpenBoxes would count as 0",
    );
}

#[test]
fn kobo_submissions_count_once_and_only_unless_a_reviewer_objects() {
    let header = "start;end;Goods/kind;Goods/item;Goods/qty;Visit/card;_id;_uuid;_submission_time;_validation_status;_status;_index";
    let statuses = ["", "Approved", "validation_status_approved", "Not Approved", "validation_status_on_hold"];
    let create_row = |card: usize, id: usize, status: &str| {
        format!(
            "2027-02-08T09:00:00.1+03:00;;issue;rice;5;{card};{id};u{card};2027-02-09 10:00:00;{status};submitted_via_web;1\n"
        )
    };
    let rows: String = statuses.iter().enumerate().map(|(card, status)| create_row(card, card, status)).collect();
    let file = format!("{header}\n{rows}{}", create_row(0, 99, ""));
    assert_entries(&file, &["issue rice 5 household=0", "issue rice 5 household=1", "issue rice 5 household=2"]);
    crate::assert_asked(&file, "column \"_status\"");
    assert_eq!(list_notices(&file)[3], "line 7: ignored: line 2 is the same submission");
    assert_refused(file.replace("Not Approved", "Non approuvé"), 5, "_validation_status");
    assert_refused("kind;item;qty;_uuid\nreceive;rice;5;a\n", 2, "export the column _id too");
}

#[test]
fn the_rows_of_a_kobo_repeat_group_belong_to_their_submission() {
    let file = "kind;item;qty;_index;_parent_index;_submission__id;_submission__uuid;_submission__validation_status\n\
                receive;rice;5;1;1;91;a;\nreceive;rice;5;2;1;91;a;\nreceive;rice;7;3;2;92;b;Not Approved\n";
    let ids: Vec<_> = parse_entries(file, &create_catalog_options()).into_iter().map(|entry| entry.id).collect();
    assert_eq!(ids, ["kobo/91/1", "kobo/91/2"]);
}

#[test]
fn hashtags_name_columns_in_any_language() {
    let (hashtags, row) = ("#x_kind,#item +code,#item+quantity+kg,#org,untagged", "receive,beans,2,WFP,x");
    for titles in
        ["", "Mouvement,Article,Quantité,Agence,\n", "Stock\n", "Kind,Item,Quantity,,\nType,Article,Quantité,,\n"]
    {
        assert_entries(format!("{titles}{hashtags}\n{row}\n"), &["receive beans 2000"]);
    }
}

#[test]
fn a_tally_sheet_has_one_entry_for_each_quantity() {
    let file =
        "No.,Card,Name,Rice,Beans (kg),Signature\n1,17,Amina,12,1.5,x\n2,18,Bao,-,2,\n3,19,Chen,0,,\n,Total,,12,3.5,\n";
    assert_entries(
        file,
        &["issue rice 12 household=17", "issue beans 1500 household=17", "issue beans 2000 household=18"],
    );
    assert_eq!(
        format_entries(file, &ImportOptions::default())[..2],
        ["issue rice 12 household=17", "issue beans 1.5 kg household=17"]
    );
    assert_asked(file.replace("Beans", "Baens"), "column \"Baens (kg)\"");
    assert_refused(file.replace(" (kg)", ""), 3, "the unit is missing");
    assert_refused(file.replace("Bao,-", "Bao,x"), 3, "rice \"x\"");
}

#[test]
fn a_workbook_is_read_alike_in_every_locale() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write(0, 0, "Receipts").unwrap().write_row(2, 1, ["Kind", "Item", "Qty", "Unit", "Lot", "Expiry"]).unwrap();
    sheet.write_row(3, 1, ["receive", "beans", "", "kg"]).unwrap().write(3, 3, 1.125).unwrap();
    sheet.write_row(4, 1, ["receive", "oil", "", "l"]).unwrap().write(4, 3, 0.1 + 0.2).unwrap();
    sheet
        .write_row(5, 1, ["receive", "amoxicillin"])
        .unwrap()
        .write(5, 3, Formula::new("=3*3").set_result("9"))
        .unwrap();
    let (date, format) = (ExcelDateTime::from_ymd(2028, 1, 2).unwrap(), Format::new().set_num_format("dd/mm/yy"));
    sheet.write(5, 5, 2409001234_u32).unwrap().write_with_format(5, 6, &date, &format).unwrap();
    workbook.add_worksheet().set_name("February").unwrap();
    let file = workbook.save_to_buffer().unwrap();
    let options = ImportOptions { decimal_mark: Some(DecimalMark::Comma), ..create_catalog_options() };
    let expected =
        ["receive beans 1125", "receive oil 300", "receive amoxicillin 9 expires_on=2028-01-02 lot=2409001234"];
    assert_eq!(format_entries(&file, &options), expected);
    assert!(list_notices(&file)[0].contains("ignored sheet \"February\""));
    assert!(list_errors(&file[..file.len() / 2], &options)[0].contains("not a valid .xlsx workbook"));

    workbook.worksheet_from_index(0).unwrap().write(4, 3, Formula::new("=NA()").set_result("#N/A")).unwrap();
    assert_refused(workbook.save_to_buffer().unwrap(), 5, "spreadsheet error #N/A");
}

#[test]
fn a_sparse_workbook_cannot_exhaust_memory() {
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write_column(0, 16_383, [1; 2100]).unwrap();
    assert!(list_errors(workbook.save_to_buffer().unwrap(), &ImportOptions::default())[0].contains("larger than"));
}

#[test]
fn a_tally_sheet_is_read_as_the_console_prints_it() {
    let file = "Tally sheet: Lakeside\nDate,9 February 2027,Sheet number,3,Clerk,Amina\n\
                Row,Card number,\"rice (kg)\n10 kg per household\",\"Vegetable oil (L)\n1.5 L per household\",Signature\n\
                1,901,10,1.5,x\n2,,,,\n3,,,,\n";
    let expected =
        ["rice 10", "oil 1500"].map(|goods| format!("late_issue {goods} household=901 issued_on=2027-02-09"));
    assert_entries(file, &expected.each_ref().map(String::as_str));
    let question = crate::find_question(file, &create_catalog_options()).unwrap();
    assert!(question.contains("column \"Signature\"") && !question.contains("the text"), "{question}");
    assert!(!list_notices(file).concat().contains("9 February"), "the title that dates the rows is not ignored");
}

#[test]
fn a_dated_tally_sheet_holds_late_issues() {
    let expected = ["late_issue oil 750 household=SV-0412-00731 issued_on=2027-02-08"];
    assert_entries(
        "Card,Persons,Date (dd/mm/yyyy),Vegetable oil (litres)\nsv-0412-00731,4,08/02/2027,0.75\n",
        &expected,
    );
    assert_entries("Depot: Lakeside,Date:,8 Feb 2027\nCard,Persons,oil (l)\nSV-0412-00731,4,0.75\n", &expected);
    assert_refused("kind,item,qty,card\nlate_issue,rice,5,17\n", 2, "needs its date");
}

#[test]
fn cards_are_read_as_printed_and_depots_by_name() {
    let file = "Card Number,Head of household,Household size,Home depot,Rice (kg)\nSV-0401-00001,José,2,mill road,24\n\
                9876543210.0,Bao,3,,36\n1234 5678,Fatou,8,0,96\n";
    let expected = json!([
        {"card": "SV-0401-00001", "size": 2, "home_depot": 1},
        {"card": 9_876_543_210_u64, "size": 3, "home_depot": null},
        {"card": "1234 5678", "size": 8, "home_depot": 0},
    ]);
    assert_eq!(parse_valid(file, &create_catalog_options()), expected);
    assert_refused(file.replace("mill road", "Mill Rd"), 2, "no depot has this name");
    assert_refused(format!("{file}sv-0401-00001,,1\n"), 5, "already on line 2");
    assert_asked("kind,item,qty,Location\nreceive,rice,5,Hilltop\n", "column \"Location\", with \"Hilltop\"");
    assert_refused("kind,item,qty,From\nreceive,rice,5,Hilltop\n", 2, "must be transfer or confirm");
}

#[test]
fn the_rows_of_one_waybill_are_one_convoy() {
    assert_entries(
        "kind,Waybill No,To,item,qty\ntransfer,WB-78,Hilltop,rice,5\ntransfer,WB-78,Hilltop,diesel,7\n",
        &["transfer counterparty=2 lines=[{item:rice,quantity:5},{item:diesel,quantity:7}] reference=WB-78"],
    );
    assert_entries(
        "id,kind,Waybill No,item,qty,loss_reason\na,confirm,wb 77,rice,4,damaged\na,confirm,3-12,diesel,7,\n",
        &["confirm rice 4 counterparty=3 loss_reason=damaged waybill=12", "confirm diesel 7 counterparty=3 waybill=12"],
    );
    assert_refused("kind,waybill,item,qty\nconfirm,12,rice,4\n", 2, "it may be waybill 3-12 or 2-40");
    let file = "kind,waybill,item,qty,from\nconfirm,WB-99,rice,4,3\n";
    crate::node::Node::new().assert_refused(file, "", "line 2: waybill \"WB-99\": no open waybill");
}

#[test]
fn a_number_format_can_hold_a_unit_a_code_or_a_month() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, ["kind", "item", "qty", "lot", "expiry", "card"]).unwrap();
    sheet.write_row(1, 0, ["issue", "beans"]).unwrap().write_row(2, 0, ["receive", "amoxicillin"]).unwrap();
    // 46569 is 2027-07-01.
    for (row, column, value, format_code) in [
        (1, 2, 12, "#,##0.0 \"kg\""),
        (1, 5, 41_200_731, "\"SV-\"000000000"),
        (2, 2, 1500, "#,##0_);[Red](#,##0)"),
        (2, 3, 392, "00000"),
        (2, 4, 46569, "mmm-yy"),
    ] {
        sheet.write_with_format(row, column, value, &Format::new().set_num_format(format_code)).unwrap();
    }
    let expected =
        ["issue beans 12000 household=SV-041200731", "receive amoxicillin 1500 expires_on=2027-07-31 lot=00392"];
    assert_entries(workbook.save_to_buffer().unwrap(), &expected);
}
