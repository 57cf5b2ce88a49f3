//! Text that can be read in two ways is read as it says, or refused.

use slotledger_ledger::WaybillView;
use slotledger_records::import::{Column, DateOrder, GroupedCards, ImportOptions};

use crate::{
    assert_asked, assert_entries, assert_refused, create_catalog_options, format_entries, list_errors, parse_date,
    parse_entries,
};

/// Returns the number of entries of `file`, whose totals rows only end sections.
#[track_caller]
fn count_section_entries(file: impl AsRef<[u8]>) -> usize {
    parse_entries(file, &ImportOptions { has_sections: true, ..create_catalog_options() }).len()
}

#[test]
fn loads_of_two_ambiguous_dates_are_not_one_waybill() {
    let file =
        "date,waybill,kind,to,item,qty\n05/02/2027,TRK-1,transfer,1,diesel,500\nDATE,TRK-1,transfer,1,diesel,700\n";
    assert_refused(file.replace("DATE", "09/02/2027"), 2, "--date-order");
    let options = ImportOptions { date_order: Some(DateOrder::DayFirst), ..create_catalog_options() };
    assert!(list_errors(file.replace("DATE", "09/02/2027"), &options)[0].contains("is already used on line 2"));
    for date in ["05/02/2027", "5.2.2027"] {
        assert_eq!(parse_entries(file.replace("DATE", date), &options).len(), 1);
    }
}

#[test]
fn expiry_date_of_a_blank_count_is_no_title() {
    let file = "item,lot,expiry,counted\nibuprofen,A1,2028-01-31,\namoxicillin,A2,2028-02-29,5\n";
    assert_eq!(list_errors(file, &ImportOptions::default()), [""; 0]);
}

#[test]
fn unit_in_a_header_is_never_dropped() {
    let options = create_catalog_options();
    assert_asked("household,oil,\"Rice\n25 kg bags\"\n120,1 l,2\n", "column \"Rice");
    assert_ne!(list_errors("kind,item,\"Quantity\n200 l drums\"\nreceive,diesel,2\n", &options), [""; 0]);
    assert_asked("household,rice,\n,kg,bags\n120,5,2\n", "column 3 (unnamed), with \"2\"");
    for (name, item, expected) in
        [("Kg", "beans", "receive beans 12000"), ("Bags received", "rice", "receive rice 300")]
    {
        let options =
            ImportOptions { column_overrides: vec![(name.into(), Some(Column::Quantity))], ..options.clone() };
        assert_eq!(format_entries(format!("kind,item,{name}\nreceive,{item},12\n"), &options), [expected]);
    }
}

#[test]
fn hashtag_counts_with_all_its_attributes() {
    for attributes in ["+kg+num", "+num+kg", " +kg +num"] {
        let file = format!("kind,Commodity,Quantity\n#x_kind,#item+code,#indicator{attributes}\nreceive,beans,7\n");
        assert_entries(file, &["receive beans 7000"]);
    }
    for (hashtag, value) in [("#x_pack_size", "50"), ("#x_void", "yes")] {
        let file =
            format!("Sorte,Produit,Nombre,Autre\n#x_kind,#item+code,#x_quantity,{hashtag}\nreceive,rice,6,{value}\n");
        assert_asked(file, "column \"Autre\"");
    }
}

#[test]
fn card_that_a_spreadsheet_may_have_changed_is_refused() {
    let build = |card: &str| format!("household,rice\n{card},10\n");
    for card in ["1E+11", "1.2E+09", "1e+12"] {
        assert_refused(build(card), 2, "may have rounded");
    }
    assert_entries(build("1e+05"), &["issue rice 10 household=100000"]);
    assert_entries(build("412\u{a0}007\u{a0}310"), &["issue rice 10 household=412007310"]);
    for card in ["412 007 310", "412.007.310"] {
        assert_refused(build(card), 2, "--grouped-cards");
    }
    for (grouped_cards, expected_card) in [(GroupedCards::Number, "412007310"), (GroupedCards::Printed, "412 007 310")]
    {
        let options = ImportOptions { grouped_cards: Some(grouped_cards), ..Default::default() };
        let entries = format_entries("kind,item,quantity,household\nissue,rice,10,412 007 310\n", &options);
        assert_eq!(entries, [format!("issue rice 10 household={expected_card}")]);
    }
}

#[test]
fn row_that_may_be_an_event_is_not_dropped_as_a_total() {
    let header = "id,kind,item,quantity,from";
    assert_refused(
        format!("{header}\nR1,receive,diesel,200,Hill\nR2,receive,diesel,200,Total\n"),
        3,
        "labelled as a total",
    );
    let file = "kind,item,quantity,from\nreceive,diesel,50,Hill\nreceive,diesel,150,Hill\nreceive,diesel,200,Total\n";
    assert_refused(file, 4, "labelled as a total");
    assert_entries(
        "item,bin,counted\nrice,Main,2000\nrice,Back,3000\nrice,Forward store,5000\n",
        &["count rice 10000"],
    );
}

#[test]
fn goods_that_were_only_shipped_have_not_arrived() {
    let build = |kind: &str| format!("kind,item,quantity,counterparty,status\n{kind},diesel,500,1,Shipped\n");
    assert_refused(build("confirm"), 2, "does not show that the row is valid");
    assert_entries(build("transfer"), &["transfer diesel 500 counterparty=1"]);
}

#[test]
fn timestamp_with_an_offset_has_the_date_of_the_valley() {
    for (timestamp, expected_date) in [
        ("2027-02-05T18:30:00.000-06:00", "2027-02-06"),
        ("2027-02-05T01:30+03:00", "2027-02-04"),
        ("2027/02/05 11:04:05 PM GMT-2", "2027-02-06"),
        ("2027-02-05 23:30:00 +0000", "2027-02-05"),
        ("2027-02-05T23:30:00Z", "2027-02-05"),
        ("2027-02-05 13:00-14:00", "2027-02-05"),
    ] {
        let entries = parse_entries(format!("date,household,rice\n{timestamp},17,5\n"), &create_catalog_options());
        assert_eq!(entries[0].request.issued_on, Some(parse_date(expected_date)), "{timestamp}");
    }
    let mut options = create_catalog_options();
    options.catalog.as_mut().unwrap().utc_offset = "+08:00".parse().unwrap();
    for timestamp in ["2027-02-05T23:30:00Z", "2027-02-06T01:30+08:00", "2027-02-06 23:30"] {
        let entries = parse_entries(format!("date,household,rice\n{timestamp},17,5\n"), &options);
        assert_eq!(entries[0].date, Some(parse_date("2027-02-06")), "{timestamp}");
    }
}

#[test]
fn order_of_a_date_in_the_header_outranks_the_option() {
    let options = ImportOptions { date_order: Some(DateOrder::DayFirst), ..create_catalog_options() };
    let file = "kind,item,quantity,lot,Expiry (mm/dd/yyyy)\nreceive,amoxicillin,5,A1,03/11/2028\n";
    assert_eq!(parse_entries(file, &options)[0].request.expires_on, Some(parse_date("2028-03-11")));
}

#[test]
fn unquoted_comma_is_noticed_before_a_blank_cell() {
    assert_refused("kind,item,quantity,remarks\nreceive,diesel,1,200,\n", 2, "5 cells and the header 4");
    assert_refused("household,rice,kerosene\n16,5,2\n17,1,200,\n", 3, "4 cells and the header 3");
    assert_entries(
        "household,rice,kerosene\n16,5,2,\n",
        &["issue rice 5 household=16", "issue kerosene 2 household=16"],
    );
}

#[test]
fn misspelt_item_is_noticed_whatever_its_first_cell() {
    for first_cell in ["-", "none"] {
        assert_asked(format!("household,rice,Kerosine\n1,5,{first_cell}\n2,5,10\n"), "column \"Kerosine\"");
    }
}

#[test]
fn totals_by_item_are_no_entries() {
    let rows = "remarks,kind,item,qty\n,receive,rice,100\n,receive,rice,200\n,receive,diesel,50\n";
    let expected = ["receive rice 100", "receive rice 200", "receive diesel 50"];
    assert_refused(format!("{rows}TOTALS,,,\n,receive,rice,300\n,receive,diesel,50\n"), 6, "sums the rows above it");
    assert_refused(format!("{rows}TOTALS,,,\nFuel,receive,diesel,50\n"), 6, "sums the rows above it");
    assert_refused(format!("{rows}Total,receive,rice,300\n,receive,diesel,50\n"), 6, "sums the rows above it");
    assert_refused(
        "kind,item,qty,remarks\nreceive,diesel,120,\nreceive,diesel,120,Subtotal\n",
        3,
        "labelled as a total",
    );
    // The next section may start with an equal delivery.
    for last_rows in ["Total,,,350\n", ",,Total,350\n", "Carried forward,,,\nEngen"] {
        let file = format!("{rows}{last_rows},receive,diesel,50\n");
        assert!(list_errors(&file, &create_catalog_options())[0].contains("--sections"));
        assert_eq!(count_section_entries(&file), 4);
        assert_entries(format!("{rows}{last_rows},receive,oil,50\n"), &[&expected[..], &["receive oil 50"]].concat());
    }
}

#[test]
fn totals_by_item_are_refused_in_any_order_and_unit() {
    let header = "item,qty,unit,status,kind\n";
    let format_rows = |rows: &str| {
        let format_row = |row: &str| {
            let kind = if row.starts_with(char::is_lowercase) && row.matches(',').count() < 4 { "receive" } else { "" };
            format!("{row}{}{kind}\n", ",".repeat(4 - row.matches(',').count()))
        };
        header.to_owned() + &String::from_iter(rows.split(" / ").map(format_row))
    };
    for (rows, line) in [
        ("rice,100 / diesel,30 / rice,50 / Sub-totals / diesel,30 / rice,150", 6),
        ("rice,100 / diesel,30 / rice,50 / Total,180 / diesel,30 / rice,150", 6),
        ("rice,4,bags / diesel,30,l / rice,50,kg / Total,84 / rice,150,kg / diesel,30,l", 6),
        ("rice,100 / rice,12,,cancelled / diesel,30 / rice,50 / Total,192 / rice,162 / diesel,30", 7),
        ("rice,100 / diesel,30 / rice,50 / Totals by item / rice,140 / diesel,20", 6),
        ("rice,100 / diesel,30 / Total,130 / rice,100 / diesel,30", 5),
        ("rice,100 / diesel,30 / Total / rice,70 / diesel,30 / rice,5", 5),
        ("rice,100 / rice,5,,,write_off / rice,50 / Total,155 / rice,150 / rice,5,,,write_off", 6),
        ("rice,7 / Subtotal,7 / rice,100 / rice,50 / Subtotal,150 / Summary total / rice,150", 8),
    ] {
        assert_refused(format_rows(rows), line, "sums the rows above it");
    }
    for (rows, entry_count) in [
        ("rice,100 / diesel,30 / Subtotal,130 / rice,100 / diesel,30 / Subtotal,130", 4),
        ("rice,100 / diesel,200 / rice,50 / Total,350 / diesel,200 / rice,30", 5),
        ("diesel,200 / diesel,200 / rice,50 / Subtotal / rice,70 / diesel,400", 5),
        ("rice,100 / rice,50 / Total,150 / rice,150,,,write_off", 3),
    ] {
        assert_eq!(count_section_entries(format_rows(rows)), entry_count, "{rows}");
    }
}

#[test]
fn equal_sections_of_other_parties_are_no_totals() {
    let format_sections = |header: &str, [first, second]: [&str; 2]| {
        let format_section = |party| format!("rice,50,{party}\ndiesel,5,{party}\nTotal,55,,\n");
        format!("item,qty,{header}\n{}{}", format_section(first), format_section(second))
    };
    for (file, entry_count) in [
        (format_sections("kind,household", ["issue,17", "issue,18"]), 4),
        (format_sections("kind,to", ["transfer,1", "transfer,2"]), 4),
        ("household,rice,diesel\n17,50,5\nTotal,,\n18,50,5\n".to_owned(), 4),
    ] {
        assert_eq!(parse_entries(&file, &crate::create_catalog_options()).len(), entry_count, "{file}");
    }
    assert_eq!(count_section_entries(format_sections("kind,bin", ["count,A", "count,B"])), 2);
    assert_eq!(count_section_entries(format_sections("kind,to,waybill", ["transfer,1,W-1", "transfer,1,W-2"])), 2);
    for (name, item, [first, second, total]) in
        [("lot", "amoxicillin", ["AMX1", "AMX2", ""]), ("waybill", "diesel", ["W-1", "W-2", "W-1/2"])]
    {
        let rows = format!("transfer,1,{item},10,{first}\ntransfer,1,{item},20,{second}\n");
        let file = format!("kind,to,item,qty,{name}\n{rows}Totals,,,,\ntransfer,1,{item},30,{total}\n");
        assert_refused(file, 5, "sums the rows above it");
    }
    assert_refused(format_sections("kind,to,waybill", ["transfer,1,W-1"; 2]), 5, "sums the rows above it");
}

#[test]
fn totals_by_supplier_or_day_are_refused() {
    let suppliers =
        "supplier,kind,item,qty\nWFP,receive,rice,100\nICRC,receive,rice,7\nWFP,receive,rice,50\nICRC,receive,rice,8\n";
    for (label, quantity) in [("Totals,,,", 15), ("Total,,,165", 15), ("Totals by supplier,,,", 14)] {
        let file = format!("{suppliers}{label}\nWFP,receive,rice,150\nICRC,receive,rice,{quantity}\n");
        assert_refused(file, 7, "sums the rows above it");
    }
    let groups = "Totals,,,\nWFP,receive,rice,150\nICRC,receive,rice,15\n,receive,rice,165\n";
    assert_refused(format!("{suppliers}{groups}"), 7, "sums the rows above it");
    let days = "date,kind,item,qty\n2027-02-08,receive,rice,100\n2027-02-08,receive,rice,50\nTotals,,,\n";
    for quantity in [150, 100] {
        assert_refused(format!("{days}2027-02-08,receive,rice,{quantity}\n"), 5, "sums the rows above it");
    }
    for file in [
        format!("{suppliers}Subtotal,,,165\nA,receive,rice,160\nA,receive,rice,6\nA,receive,rice,75\n"),
        format!("{days}2027-02-08,receive,rice,100\n").replace("Totals,,,", "Total,,,150"),
        "kind,item,qty\nreceive,rice,50\nreceive,rice,50\nTotal,,100\nreceive,rice,50\nreceive,rice,50\n".to_owned(),
    ] {
        assert!(count_section_entries(file) >= 3);
    }
    assert_eq!(parse_entries(format!("{days}2027-02-09,receive,rice,150\n"), &create_catalog_options()).len(), 3);
}

#[test]
fn a_blank_unit_under_a_pack_is_refused() {
    let rows = "kind,item,qty,unit\nreceive,rice,4,bags\n";
    assert_refused(format!("{rows}receive,rice,3,\n"), 3, "the unit is blank under the bags of line 2");
    assert_entries(format!("{rows}receive,diesel,3,\n"), &["receive rice 100", "receive diesel 3"]);
    assert_entries(format!("{rows}receive,rice,3 kg,\n"), &["receive rice 100", "receive rice 3"]);
    assert_entries(
        format!("{rows}receive,rice,2,kg\nreceive,rice,3,\n"),
        &["receive rice 100", "receive rice 2", "receive rice 3"],
    );
}

#[test]
fn a_return_is_not_dropped_for_the_word_total() {
    let expected = ["return counterparty=3 waybill=12"];
    assert_entries("kind,waybill,remarks\nreturn,3-12,total load wet\n", &expected);
    let file = "kind,waybill,remarks\nreturn,2-40,wet\nreturn,3-11,torn\nreturn,3-12,total loss\n";
    assert_eq!(crate::parse_entries(file, &ImportOptions::default()).len(), 3);
    assert_refused("transporter,kind,waybill\nTotal Logistics,return,3-12\n", 2, "labelled as a total");
    assert_entries("kind,waybill,remarks\nreturn,3-12,wet\nTotal,,1 waybill\n", &expected);
    assert_entries(
        "kind,item,qty,waybill\nconfirm,rice,4,3-12\n,Total,4,3-12\n",
        &["confirm rice 4 counterparty=3 waybill=12"],
    );
}

#[test]
fn a_sum_of_bins_or_a_second_stack_does_not_set_the_stock() {
    let bins = "item,bin,counted\ndiesel,A,120\ndiesel,B,80\n";
    for bin in ["", "All bins", "both"] {
        assert_refused(format!("{bins}diesel,{bin},200\n"), 4, "may be the sum of the others");
    }
    assert_entries(format!("{bins}diesel,Hall,200\n"), &["count diesel 400"]);
    assert_refused(format!("{bins}diesel,,190\n"), 4, "may be the sum of the others");

    let stacks = "kind,item,qty,Date received\ncount,diesel,120,2027-02-02\ncount,diesel,80,2027-02-06\n";
    assert_refused(stacks, 3, "line 2 counts the same goods");
    assert_entries(stacks.replace(" received", ""), &["count diesel 120", "count diesel 80"]);
    assert_refused(format!("{stacks}write_off,rice,13,2027-02-06\n"), 3, "line 2 counts the same goods");
    for item in ["rice", "diesel"] {
        let journal = stacks.replace("02\n", &format!("02\nreceive,{item},5,2027-02-03\n"));
        assert_refused(&journal, 4, "line 2 counts the same goods");
        assert_entries(
            journal.replace(" received", ""),
            &["count diesel 120", &format!("receive {item} 5"), "count diesel 80"],
        );
    }
}

#[test]
fn a_row_that_is_repeated_under_its_id_is_no_second_line() {
    for (header, row) in [
        ("id,date,kind,household,item,qty", "A1,2027-01-20,issue,5,rice,40"),
        ("id,date,household,rice (kg)", "B1,2027-02-10,6,40"),
        ("_id,today,household,rice (kg)", "77,2027-02-10,7,40"),
        ("id,kind,household,item,qty", "C1,basket,5,rice,40"),
        ("id,kind,to,item,qty", "D1,transfer,2,diesel,40"),
    ] {
        assert_refused(format!("{header}\n{row}\n{row}\n"), 3, "is already used on line 2");
        let errors = crate::list_errors(format!("{header}\n{row}\n{row}5\n"), &crate::create_catalog_options());
        assert_eq!(errors.is_empty(), !header.contains("date") && !header.contains("today"), "{errors:?}");
    }
    for file in [
        "id,kind,to,item,qty,pallet\nD1,transfer,2,diesel,40,1\nD1,transfer,2,diesel,40,2\n",
        "waybill,kind,to,item,qty\nW-1,transfer,2,diesel,40\nW-1,transfer,2,diesel,40\n",
        "id,date,kind,household,item,qty\nA1,2027-01-20,basket,5,rice,25\nA1,2027-01-20,basket,5,rice,5\n",
    ] {
        assert_eq!(crate::parse_entries(file, &crate::create_catalog_options()).len(), 1);
    }
}

#[test]
fn a_row_without_the_lot_that_the_ledger_requires_is_refused_before_any_other_is_submitted() {
    for kind in ["receive", "count", "write_off"] {
        assert_refused(format!("kind,item,qty\nreceive,rice,5\n{kind},amoxicillin,5\n"), 3, "tracked by lot");
    }
    let file = "Product code,Lot number,Physical QOH\namoxicillin,,0\n";
    assert_refused(file, 2, "the depot holds lot AMX1");
    let file = format!("{file}amoxicillin,AMX1,4\namoxicillin,AMX2,0\n");
    assert_entries(file, &["count amoxicillin 4 lot=AMX1", "count amoxicillin 0 lot=AMX2"]);
}

#[test]
fn a_placeholder_is_neither_a_card_nor_a_unit() {
    for card in ["n/a", "NaN", "None"] {
        assert_refused(format!("household,size\n17,4\n{card},2\n"), 3, "missing value");
    }
    assert_entries(
        "household,oil,rice\n-,l,-\n17,2,5\n",
        &["issue oil 2000 household=17", "issue rice 5 household=17"],
    );
}

#[test]
fn fullwidth_forms_and_a_row_that_repeats_the_units_are_read() {
    assert_entries("kind,item,qty\nｒｅｃｅｉｖｅ,ｒｉｃｅ,１２５０\n", &["receive rice 1250"]);
    let expected = ["issue oil 1500 household=17"];
    assert_entries("household,Oil （l）\n17,１．５\n", &expected);
    assert_entries("household,Oil (l)\n-,litres\n17,1.5\n", &expected);
    assert_refused("household,Oil (l)\n-,ml\n17,1.5\n", 2, "expected a non-negative number");
    assert_refused("household,Oil (l)\n１７,1.5\n", 2, "type them in ASCII");
}

#[test]
fn totals_by_supplier_are_refused_although_a_row_follows_them() {
    let rows = "supplier,kind,item,qty\nWFP,receive,rice,100\nICRC,receive,rice,15\nWFP,receive,rice,50\nTotal,,,165\n";
    let totals = format!("{rows}WFP,receive,rice,150\nICRC,receive,rice,15\n");
    let is_refused =
        |file: String| list_errors(file, &create_catalog_options()).iter().any(|error| error.contains("total"));
    assert!(is_refused(totals.clone()) && !is_refused(rows.to_owned()));
    assert!(is_refused(format!("{totals}WFP,receive,diesel,40\n")));
}

#[test]
fn two_stacks_are_not_successive_counts_in_a_file_with_a_receipt() {
    let is_refused = |last_row: &str| {
        let stacks = "kind,item,qty,Date received\ncount,diesel,120,2027-02-02\ncount,diesel,80,2027-02-06\n";
        let errors = list_errors(format!("{stacks}{last_row}"), &create_catalog_options());
        errors.iter().any(|error| error.contains("counts the same goods"))
    };
    assert!(is_refused(""));
    assert!(is_refused("receive,rice,5,2027-02-06\n"));
}

#[test]
fn fewer_rows_that_add_up_to_a_subtotal_are_refused_whatever_their_suppliers() {
    let build = |first: [&str; 3], second: [&str; 2]| {
        let format_row = |(group, quantity)| format!("{group},receive,rice,{quantity}\n");
        let rows = String::from_iter(first.into_iter().zip([100, 50, 15]).map(format_row));
        let totals = String::from_iter(second.into_iter().zip([15, 150]).map(format_row));
        format!("supplier,kind,item,qty\n{rows}Subtotal,,,165\n{totals}WFP,receive,rice,33\n")
    };
    for (first, second) in [
        (["WFP", "wfp", "ICRC"], ["ICRC", "WFP"]),
        (["WFP", "", "ICRC"], ["ICRC", "WFP"]),
        (["A"; 3], ["B"; 2]),
        ([""; 3], [""; 2]),
    ] {
        let file = build(first, second);
        assert_refused(&file, 6, "--sections if the label on line 5");
        assert_eq!(parse_entries(file.replace("Subtotal,,,165\n", ""), &create_catalog_options()).len(), 6);
    }
    let [first, second] = [200, 400].map(|quantity| format!("2027-02-10,receive,diesel,{quantity}\n"));
    let drums = format!("date,kind,item,qty\n{first}{first}Subtotal,,,400\n{second}{first}");
    assert_refused(drums, 5, "--sections if the label on line 4");
}

#[test]
fn a_total_without_a_figure_may_end_a_delivery_note() {
    let build = |rows: &str| {
        let format_row = |row: &str| match row.starts_with(char::is_lowercase) {
            true => format!("receive,{row}\n"),
            false => format!(",{row}\n"),
        };
        "kind,item,qty,Delivery note\n".to_owned() + &String::from_iter(rows.split(" / ").map(format_row))
    };
    for (rows, entry_count) in [
        ("rice,100 / diesel,30 / Total / rice,70 / diesel,20 / Total", 4),
        ("rice,100 / diesel,30 / Total / rice,100 / diesel,30 / Total", 4),
        ("rice,100 / rice,50 / Total: / rice,70 / Total: / rice,20 / Total:", 4),
        ("rice,100,DN-1 / diesel,30,DN-1 / Total / rice,100,DN-2 / diesel,30,DN-2", 4),
        ("rice,50,DN-1 / rice,50 / Total / rice,100,DN-2 / Total / rice,200,DN-3", 4),
        ("rice,50,DN-1 / rice,50,DN-1 / Total,100 / rice,100,DN-2", 3),
    ] {
        assert_eq!(count_section_entries(build(rows)), entry_count, "{rows}");
    }
    let loads = "kind,to,item,qty,waybill\ntransfer,1,rice,50,W-1\nTotal,,,,\ntransfer,1,rice,50,W-2\n";
    assert_eq!(count_section_entries(loads), 2);
    for (rows, line) in [
        ("rice,100 / diesel,30 / Total / rice,100 / diesel,30", 5),
        ("rice,100 / rice,50 / Total / rice,140", 5),
        ("rice,100 / diesel,30 / Total / rice,70 / diesel,20", 5),
        ("rice,100 / rice,50 / Total / rice,150 / Total", 5),
        ("rice,100 / diesel,30 / Totals / rice,70 / diesel,20", 5),
        ("rice,100,DN-1 / diesel,30,DN-1 / Total / rice,100,DN-1 / diesel,30,DN-1", 5),
        ("rice,100,DN-1 / rice,50,DN-2 / Total / rice,150,DN-1/2", 5),
        ("rice,100,DN-1 / Subtotal / rice,50,DN-2 / Total / rice,150,DN-1/2", 6),
        ("rice,100,DN-1 / rice,50,DN-1 / Total,150 / rice,150,DN 1", 5),
        ("rice,100,DN-1 / rice,50 / Total / rice,150,2 trucks", 5),
        ("rice,110,DN-1 / diesel,40,DN-1 / Total / rice,100 / diesel,30", 5),
        ("rice,100,DN-1 / Subtotal,100 / rice,50,DN-2 / Totals / rice,150,DN-1/2", 6),
    ] {
        assert_refused(build(rows), line, "sums the rows above it");
    }
}

#[test]
fn counts_with_dates_of_arrival_are_successive_only_by_option() {
    let build =
        |row| format!("kind,item,qty,Date received\ncount,diesel,120,2027-02-02\n{row}count,diesel,80,2027-02-06\n");
    assert_refused(build("receive,rice,5,2027-02-09\n"), 4, "pass --column NAME=date");
    assert_refused(build("").replacen('\n', "\nreceive,rice,5,2027-02-03\n", 1), 4, "pass --column NAME=date");
    let column_overrides = vec![("Date received".into(), Some(Column::Date))];
    let options = ImportOptions { column_overrides, ..create_catalog_options() };
    assert_eq!(format_entries(build(""), &options), ["count diesel 120", "count diesel 80"]);
}

#[test]
fn two_stacks_are_not_successive_counts_although_a_receipt_lies_between_them() {
    let rows = "count,diesel,120,2027-02-02\nreceive,rice,5,2027-02-03\ncount,diesel,80,2027-02-06\n";
    let errors = list_errors(format!("kind,item,qty,Date received\n{rows}"), &create_catalog_options());
    assert!(errors.concat().contains("line 4: line 2 counts the same goods"), "{errors:?}");
}

#[test]
fn a_lot_that_equals_a_held_one_as_a_number_is_refused() {
    let mut options = create_catalog_options();
    let lots = ["0241107", "2401.10", "77", "077"].map(|lot| ("amoxicillin".to_owned(), lot.parse().unwrap()));
    options.depot.as_mut().unwrap().lots.extend(lots);
    let list_lot_errors =
        |lot| list_errors(format!("item,lot,expiry,counted\namoxicillin,{lot},2028-01-31,100\n"), &options);
    for (lot, held_lot) in [("241107", "0241107"), ("2401.1", "2401.10"), ("00241107", "0241107")] {
        assert!(list_lot_errors(lot).concat().contains(&format!("may be lot {held_lot},")), "{lot}");
    }
    for lot in ["0241107", "2411070", "241108", "77", "077", "0AMX1"] {
        assert_eq!(list_lot_errors(lot), [""; 0], "{lot}");
    }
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
fn a_basket_is_late_if_any_of_its_items_is() {
    let file = "id,date,kind,item,qty,card\nB,2027-01-20,basket,paracetamol,2,17\nB,2027-01-20,basket,rice,5,17\n";
    let lines = "[{item:paracetamol,quantity:2},{item:rice,quantity:5}]";
    assert_entries(file, &[&format!("late_issue household=17 issued_on=2027-01-20 lines={lines}")]);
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
