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
