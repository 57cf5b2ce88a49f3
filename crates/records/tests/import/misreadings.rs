//! Text that can be read in two ways is read as it says, or refused.

use slotledger_records::import::{Column, DateOrder, GroupedCards, ImportOptions};

use crate::{
    assert_entries, assert_refused, create_catalog_options, format_entries, list_errors, parse_date, parse_entries,
};

#[test]
fn title_of_a_second_page_is_refused_unless_it_repeats_the_first() {
    let build = |first: &str, second: &str| format!("{first}\nhousehold,rice\n1,10\n{second}\nhousehold,rice\n2,10\n");
    for (first, second, column) in [
        ("Date: 2027-01-05", "Date: 2027-02-09", "date"),
        ("Date: 2027-01-05", "Tuesday 9 February 2027", "date"),
        ("Depot: 0", "Depot: 2", "depot"),
        ("Depot 0", "Depot 2", "depot"),
        ("Lakeside", "Hilltop", "depot"),
        ("Tally sheet: Lakeside", "Tally sheet: Hilltop", "depot"),
    ] {
        assert_refused(build(first, second), 4, &format!("another {column}"));
    }
    let title = "Date: 2027-01-05";
    assert_eq!(parse_entries(build(title, title) + "Date: 2027-01-06\n", &create_catalog_options()).len(), 2);
}

#[test]
fn title_that_names_another_depot_among_other_words_is_refused() {
    let table = "item,counted\ndiesel,3\n";
    for title in [
        "Hilltop",
        "Hilltop depot",
        "Depot 2 - afternoon",
        "Stock count Mill Road 10 February 2027",
        "Tally sheet,Hilltop",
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
        assert_refused(format!("{title}\n{table}"), title.lines().count() as u64, "but the node is depot 0");
    }
    for title in ["Hilltop depot", "Depot 2 - afternoon", "Tally sheet Mill Road"] {
        assert_refused(
            format!("Lakeside\nhousehold,rice\n1,10\n{title}\nhousehold,rice\n2,10\n"),
            4,
            "but the node is depot 0",
        );
    }
    for title in [
        "Stock count Lakeside",
        "Lakeside depot 10 February 2027",
        "Depot stock 2027",
        "Goods received at depot 10:30",
        "Goods received at depot: 2 trucks",
        "Receipts at depot (3 pages)",
        "Stock at depot 10/02/2027",
        "Hilltop school",
        "Deliveries from Hilltop",
        "Supplier:,Mill Road",
        "Lakeside depot\nMill Road",
        "Lakeside/Depot 0",
        "Lakeside depot 2 trucks",
        "Lakeside depot 10-Feb-27",
        "Lakeside depot 10 02 2027",
        "Goods from the Hilltop depot",
        "Supplier: Depot 3",
        "Depot 0\nCopy for depot 3",
        "Hilltop-View school",
        "GRN/DEPOT/003",
        "Delivery note DEPOT-3/2027",
        "Depot 0 (Sub-depot 2)",
        "Shell fuel depot 2",
        "Main depot 3  February 2027",
    ] {
        assert_entries(format!("{title}\n{table}"), &["count diesel 3"]);
    }
    assert_entries("Hilltop\nkind,item,qty,to\ntransfer,rice,5,2\n", &["transfer rice 5 counterparty=2"]);
    assert_entries("Hilltop\ndepot,item,counted\n0,diesel,3\n", &["count diesel 3"]);
}

#[test]
fn short_date_of_an_earlier_ration_period_is_refused() {
    let with_title = |title: &str| format!("{title}\nkind,household,item,qty\nissue,17,rice,5\n");
    let with_cell = |cell: &str| format!("kind,household,item,qty,Remark\nissue,17,rice,5,{cell}\n");
    let titles = [
        "Issues of 29/01/27",
        "Tally of Friday 29 January",
        "Sheet of Jan 29",
        "29 January 10:00",
        "29 January: 85 households",
        "Distribution January 2027",
    ];
    for file in titles.map(with_title).into_iter().chain(["29-Jan-27", "25-Jan", "29/01/27 14:05"].map(with_cell)) {
        assert_refused(&file, file.lines().count() as u64, "which is in an earlier ration period");
    }
    let titles = [
        "Issues of 10/02/27",
        "Next distribution: 15 March",
        "Distribution January 2027 - February 2027",
        "Form of January 2027",
        "Form of 12 Jan 24",
        "10 February 12:30",
    ];
    for file in titles
        .map(with_title)
        .into_iter()
        .chain(["9-Feb", "07 12 26 45 33", "Nov-28", "12 January 1980", "12-Jan-25", "12.1"].map(with_cell))
    {
        assert_entries(file, &["issue rice 5 household=17"]);
    }
    let mut options = crate::create_catalog_options();
    options.depot.as_mut().unwrap().date = crate::parse_date("2027-02-26");
    assert_eq!(parse_entries(with_title("Issues of 26/02/27"), &options).len(), 1);
    options.depot.as_mut().unwrap().ration_periods.get_mut("rice").unwrap().start = crate::parse_date("2027-02-10");
    // Either number may be the day.
    for title in ["Team 2 February 18 morning", "Distribution 2 February, 26 households"] {
        let errors = list_errors(with_title(title), &options);
        assert!(errors.iter().any(|error| error.contains("ration period")), "{title}: {errors:?}");
    }
}

#[test]
fn loads_of_two_ambiguous_dates_are_not_one_waybill() {
    let file =
        "date,waybill,kind,to,item,qty\n05/02/2027,TRK-1,transfer,1,diesel,500\nDATE,TRK-1,transfer,1,diesel,700\n";
    assert_refused(file.replace("DATE", "09/02/2027"), 3, "is already used on line 2");
    for date in ["05/02/2027", "5.2.2027", ""] {
        assert_eq!(parse_entries(file.replace("DATE", date), &crate::create_catalog_options()).len(), 1);
    }
}

#[test]
fn title_counts_wherever_it_stands() {
    assert_refused("item,counted\nrice,900\nFuel (in drums),\ndiesel,3\n", 4, "a title names the unit drums");
    assert_refused("item,counted\ndiesel,3\nAll quantities in drums,\n", 2, "a title names the unit drums");
    assert_refused("Depot 2\nitem,counted\ndiesel,3\n", 1, "the node is depot 0");
    assert_entries("item,counted\nFuel,\ndiesel,3\n", &["count diesel 3"]);
}

#[test]
fn expiry_date_of_a_blank_count_is_no_title() {
    let file = "item,lot,expiry,counted\nibuprofen,A1,2028-01-31,\namoxicillin,A2,2028-02-29,5\n";
    assert_eq!(list_errors(file, &ImportOptions::default()), [""; 0]);
}

#[test]
fn unit_in_a_header_is_never_dropped() {
    let options = create_catalog_options();
    assert_ne!(list_errors("household,oil,\"Rice\n25 kg bags\"\n120,1 l,2\n", &options), [""; 0]);
    assert_ne!(list_errors("kind,item,\"Quantity\n200 l drums\"\nreceive,diesel,2\n", &options), [""; 0]);
    assert_refused("household,rice,\n,kg,bags\n120,5,2\n", 1, "seems to hold quantities");
    for (name, item, expected) in
        [("Kg", "beans", "receive beans 12000"), ("Bags received", "rice", "receive rice 300")]
    {
        let options =
            ImportOptions { column_overrides: vec![(name.into(), Some(Column::Quantity))], ..options.clone() };
        assert_eq!(format_entries(format!("kind,item,{name}\nreceive,{item},12\n"), &options), [expected]);
    }
}

#[test]
fn unit_or_lot_in_a_title_is_never_dropped() {
    let build = |title: &str| format!("{title}\nkind,item,quantity\nreceive,rice,40\n");
    for title in [
        "All quantities in 25 kg bags",
        "in metric tonnes",
        "Unit: 25 kg bag",
        "Number of sacks",
        "Quantities are tonnes",
        "Quantities in thousands",
    ] {
        assert_refused(build(title), 3, "a title names the unit");
    }
    for title in ["Receipts (kg)", "Store at Mt Elgon by T. Okoro", "Private Bag 12"] {
        assert_entries(build(title), &["receive rice 40"]);
    }
    assert_refused("Lot: AMX2\nhousehold,amoxicillin\n17,10\n", 1, "lot \"AMX2\" is not read");
    assert_entries("Batch: 7\nhousehold,rice\n17,10\n", &["issue rice 10 household=17"]);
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
        assert_refused(file, 3, "column \"Autre\" is not read");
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
fn timestamp_with_an_offset_has_its_date_in_utc() {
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
        assert_refused(format!("household,rice,Kerosine\n1,5,{first_cell}\n2,5,10\n"), 1, "seems to hold quantities");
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
        assert_entries(
            format!("{rows}{last_rows},receive,diesel,50\n"),
            &[&expected[..], &["receive diesel 50"]].concat(),
        );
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
        ("rice,100 / diesel,30 / Total / rice,70 / diesel,30 / rice,5", 5),
    ] {
        assert_eq!(
            crate::parse_entries(format_rows(rows), &crate::create_catalog_options()).len(),
            entry_count,
            "{rows}"
        );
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
        (format_sections("kind,bin", ["count,A", "count,B"]), 2),
        (format_sections("kind,to,waybill", ["transfer,1,W-1", "transfer,1,W-2"]), 2),
        ("household,rice,diesel\n17,50,5\nTotal,,\n18,50,5\n".to_owned(), 4),
    ] {
        assert_eq!(parse_entries(&file, &crate::create_catalog_options()).len(), entry_count, "{file}");
    }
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
    assert_refused(format!("{days}2027-02-08,receive,rice,150\n"), 5, "sums the rows above it");
    for file in [
        format!("{suppliers}Subtotal,,,165\nA,receive,rice,160\nA,receive,rice,5\nA,receive,rice,75\n"),
        format!("{days}2027-02-09,receive,rice,150\n"),
        format!("{days}2027-02-08,receive,rice,100\n"),
        "kind,item,qty\nreceive,rice,50\nreceive,rice,50\nTotal,,100\nreceive,rice,50\nreceive,rice,50\n".to_owned(),
    ] {
        assert!(parse_entries(file, &crate::create_catalog_options()).len() >= 3);
    }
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
fn a_remark_that_denies_the_event_is_refused() {
    let build = |remark| format!("kind,item,qty,remarks\nreceive,rice,4,{remark}\n");
    for remark in [
        "not delivered",
        "Not received - truck broke down",
        "NOT YET issued",
        "Not delivered due to rain",
        "not-delivered",
        "Not received in full",
    ] {
        assert_refused(build(remark), 2, "may cancel the row");
    }
    for remark in ["invoice not received", "not damaged", "delivered late"] {
        assert_entries(build(remark), &["receive rice 4"]);
    }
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
        assert_refused(format!("{bins}diesel,{bin},200\n"), 4, "equals the sum of the others");
    }
    assert_entries(format!("{bins}diesel,Hall,200\n"), &["count diesel 400"]);
    assert_entries(format!("{bins}diesel,,50\n"), &["count diesel 250"]);
    assert_entries("item,bin,counted\ndiesel,A,0\ndiesel,,0\n", &["count diesel 0"]);

    let stacks = "kind,item,qty,Date received\ncount,diesel,120,2027-02-02\ncount,diesel,80,2027-02-06\n";
    assert_refused(stacks, 3, "line 2 counts the same goods");
    assert_entries(stacks.replace(" received", ""), &["count diesel 120", "count diesel 80"]);
    assert_refused(format!("{stacks}write_off,rice,13,2027-02-06\n"), 3, "line 2 counts the same goods");
    let journal = stacks.replace("02\n", "02\nreceive,rice,5,2027-02-03\n");
    assert_entries(journal, &["count diesel 120", "receive rice 5", "count diesel 80"]);
    let journal = stacks.replace("02\n", "02\nreceive,diesel,5,2027-02-03\n");
    assert_entries(journal, &["count diesel 120", "receive diesel 5", "count diesel 80"]);
}

#[test]
fn a_lot_in_any_title_is_refused() {
    let table = "household,amoxicillin\n17,10\n";
    for title in
        ["Lot AMX2", "Batch no. AX-7", "Amoxicillin lot: 240117", "Item: amoxicillin  Lot: AX-7", "Amoxicillin (AMX2)"]
    {
        assert_refused(format!("{title}\n{table}"), 1, "is not read; put it in a column lot");
    }
    assert_refused(format!("{table}Lot AMX2\n18,10\n"), 3, "is not read; put it in a column lot");
    for title in ["Distribution batch 3", "Clinic at Lot 12 Market Road", "Lot:", "Form B2 for each lot and item"] {
        assert_entries(format!("{title}\n{table}"), &["issue amoxicillin 10 household=17"]);
    }
    assert_entries("Lot AMX2\nhousehold,rice (kg)\n17,10\n", &["issue rice 10 household=17"]);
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
fn a_remark_that_denies_an_arrival_is_refused() {
    let is_refused = |remark: &str| {
        let errors =
            list_errors(format!("kind,item,qty,remarks\nreceive,rice,4,{remark}\n"), &create_catalog_options());
        errors.iter().any(|error| error.contains("may cancel the row"))
    };
    assert!(is_refused("Never delivered"));
    assert!(is_refused("Never arrived at all"));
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
fn totals_by_a_column_are_told_from_the_next_section_by_their_parts() {
    let build = |first: [&str; 3], second: [&str; 2]| {
        let format_row = |(group, quantity)| format!("{group},receive,rice,{quantity}\n");
        let rows = String::from_iter(first.into_iter().zip([100, 50, 15]).map(format_row));
        let totals = String::from_iter(second.into_iter().zip([15, 150]).map(format_row));
        format!("supplier,kind,item,qty\n{rows}Subtotal,,,165\n{totals}WFP,receive,rice,33\n")
    };
    for first in [["WFP", "wfp", "ICRC"], ["WFP", "", "ICRC"]] {
        assert_refused(build(first, ["ICRC", "WFP"]), 6, "or else the label on line 5");
    }
    for (first, second) in
        [(["A"; 3], ["B"; 2]), (["A"; 3], ["A"; 2]), (["A", "A", "B"], ["A", "B"]), ([""; 3], [""; 2])]
    {
        assert_eq!(parse_entries(build(first, second), &create_catalog_options()).len(), 6);
    }
    let [first, second] = [200, 400].map(|quantity| format!("2027-02-10,receive,diesel,{quantity}\n"));
    let drums = format!("date,kind,item,qty\n{first}{first}Subtotal,,,400\n{second}{first}");
    assert_eq!(parse_entries(drums, &create_catalog_options()).len(), 4);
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
        ("rice,100 / diesel,30 / Total / rice,70 / diesel,20", 4),
        ("rice,100 / diesel,30 / Total / rice,100 / diesel,30 / Total", 4),
        ("rice,100 / rice,50 / Total: / rice,70 / Total: / rice,20 / Total:", 4),
        ("rice,100,DN-1 / diesel,30,DN-1 / Total / rice,100,DN-2 / diesel,30,DN-2", 4),
        ("rice,50,DN-1 / rice,50 / Total / rice,100,DN-2 / Total / rice,200,DN-3", 4),
        ("rice,50,DN-1 / rice,50,DN-1 / Total,100 / rice,100,DN-2", 3),
    ] {
        assert_eq!(parse_entries(build(rows), &create_catalog_options()).len(), entry_count, "{rows}");
    }
    let loads = "kind,to,item,qty,waybill\ntransfer,1,rice,50,W-1\nTotal,,,,\ntransfer,1,rice,50,W-2\n";
    assert_eq!(parse_entries(loads, &create_catalog_options()).len(), 2);
    for (rows, line) in [
        ("rice,100 / diesel,30 / Total / rice,100 / diesel,30", 5),
        ("rice,100 / rice,50 / Total / rice,140", 5),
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
fn a_negation_or_a_failure_in_a_remark_is_refused_unless_it_concerns_something_else() {
    let build = |kind, name, remark| format!("kind,item,qty,{name}\n{kind},rice,4,\"{remark}\"\n");
    for remark in [
        "truck didn't turn up",
        "No delivery",
        "nothing was unloaded",
        "Undelivered",
        "Food not received",
        "No food was received",
        "Food refused",
        "supplier failed to deliver",
        "not supplied",
        "rice stolen on the road",
        "family absent",
        "rice returned to supplier",
        "not transferred",
        "transfer failed",
        "not picked up",
        "could not issue",
        "No one came",
        "Invoiced not delivered",
        "Rejected/expired",
        "Returned damaged",
        "1st truck rejected",
        "2nd load still in transit",
        "sent to Hilltop by mistake",
        "see invoice, not here",
        "no invoice so not taken",
        "Has not yet been brought due to damage",
        "Rejected at the gate",
        "expected 15 February",
        "2 trucks never came",
        "pas livré",
    ] {
        assert_refused(build("receive", "Remarks", remark), 2, "may cancel the row");
    }
    assert_refused(build("receive", "Driver", "did not arrive"), 2, "may cancel the row");
    assert_refused(build("count", "Notes", "shelf was not counted"), 2, "may cancel the row");
    assert_refused("household,rice,comment\n17,5,did not attend\n", 2, "may cancel the row");
    for remark in [
        "None",
        "No issues",
        "no visible damage",
        "nothing to report",
        "truck no. 5",
        "truck no KBX 123",
        "invoice has not yet been received",
        "awaiting invoice",
        "as expected",
        "none missing",
        "2 bags missing",
        "empty pallets returned",
        "non-food items received",
        "No water damage",
        "No torn bags on arrival",
        "No bags rejected",
        "no complaints received",
        "no delivery note",
        "Do not stack",
        "No issue",
        "rice in transit to depot 1",
        "transfer pending confirmation",
        "family returned from Juba",
        "family lost ration card",
        "family absent; collected by neighbour",
        "supplier error on invoice",
        "one bag wet but not an issue",
        "no shortage all received",
        "no loss when unloaded",
        "no phone collected by son",
        "Waybill pending",
        "Empty drums returned",
        "Balance expected next week",
        "Still in good condition",
        "one bag damaged in transit",
        "Collected by wife (husband absent)",
        "Cannot sign, thumbprint",
        "Pas de dommage",
    ] {
        assert_entries(build("receive", "Remarks", remark), &["receive rice 4"]);
    }
    assert_entries(build("receive", "Road", "not paved"), &["receive rice 4"]);
    assert_entries(build("write_off", "Remarks", "lost, not fit for use"), &["write_off rice 4"]);
    assert_entries(build("count", "Remarks", "one bag not found"), &["count rice 4"]);
}

#[test]
fn counts_with_dates_of_arrival_are_successive_only_around_a_receipt_or_by_option() {
    let build =
        |row| format!("kind,item,qty,Date received\ncount,diesel,120,2027-02-02\n{row}count,diesel,80,2027-02-06\n");
    assert_refused(build("receive,rice,5,2027-02-09\n"), 4, "pass --column NAME=date");
    assert_refused(build("").replacen('\n', "\nreceive,rice,5,2027-02-03\n", 1), 4, "pass --column NAME=date");
    assert_entries(build("receive,rice,5,\n"), &["count diesel 120", "receive rice 5", "count diesel 80"]);
    let column_overrides = vec![("Date received".into(), Some(Column::Date))];
    let options = ImportOptions { column_overrides, ..create_catalog_options() };
    assert_eq!(format_entries(build(""), &options), ["count diesel 120", "count diesel 80"]);
}

#[test]
fn a_remark_that_the_item_is_missing_or_will_be_collected_is_refused() {
    for remark in
        ["rice missing", "rice lost in transit", "rice expected tomorrow", "absent; to be collected by Friday"]
    {
        let file = format!("kind,item,qty,remarks\nreceive,rice,4,{remark}\n");
        assert!(!list_errors(file, &create_catalog_options()).is_empty(), "{remark}");
    }
}

#[test]
#[should_panic(expected = "known bug: harmless_remark_after_item")]
fn a_harmless_remark_that_starts_with_the_item_is_accepted() {
    let errors =
        list_errors("kind,item,qty,remarks\nreceive,rice,4,rice awaiting inspection\n", &create_catalog_options());
    assert!(errors.is_empty(), "known bug: harmless_remark_after_item");
}

#[test]
#[should_panic(expected = "known bug: denial_without_negation")]
fn a_remark_that_denies_a_row_without_a_negation_is_refused() {
    let is_refused = |remark| {
        !list_errors(format!("kind,item,qty,remarks\nreceive,rice,4,{remark}\n"), &create_catalog_options()).is_empty()
    };
    assert!(is_refused("truck never left the port") && !is_refused("truck left at noon"));
    assert!(is_refused("truck is at the port"), "known bug: denial_without_negation");
}

#[test]
#[should_panic(expected = "known bug: stacks_around_a_receipt")]
fn two_stacks_are_not_successive_counts_although_a_receipt_lies_between_them() {
    let rows = "count,diesel,120,2027-02-02\nreceive,rice,5,2027-02-03\ncount,diesel,80,2027-02-06\n";
    let errors = list_errors(format!("kind,item,qty,Date received\n{rows}"), &create_catalog_options());
    assert!(!errors.is_empty(), "known bug: stacks_around_a_receipt");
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
