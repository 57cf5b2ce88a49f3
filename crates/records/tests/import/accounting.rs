//! Each cell of a file is read, or the user is told about it before anything is booked.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use slotledger_records::import::{Answers, Column, DateOrder, ImportOptions, check_unread_parts, parse_file};
use slotledger_records::spreadsheet::SpreadsheetWriter;

use crate::{
    assert_asked, assert_entries, assert_not_asked, assert_refused, create_catalog_options, format_entries,
    node::{Node, Stop},
};

const BOOKED: &str = "--has-unbooked-documents false";
const LAYOUTS: [&str; 6] = [
    "date,time,kind,item,quantity,unit,lot,expiry,from,to,waybill,supplier,reference,counted,status,Name,Size,Driver\n\
     2027-02-09,,receive,rice,20,kg,,,,,,,,,done,,,\n\
     2027-02-09,,write_off,diesel,30,l,,,,,,,,,done,,,",
    "Date,Card,Rice (kg),Oil (l),Status,Name,Signature,Household size,Quantity\n\
     2027-02-09,101,25,1,,,,,\n\
     2027-02-09,102,25,2,,,,,",
    "item,Item name,counted,quantity,lot,Date received,supplier,Price\nrice,,900,,,,,\ndiesel,,0,,,,,",
    "household,size,status,Name,Village,date,kind\n101,4,,,,,\n102,6,,,,,",
    "today;kind;item;qty;_id;_submission_time;_validation_status;_status;_notes;_tags;username\n\
     2027-02-09;receive;rice;5;1;;;;;;\n\
     2027-02-09;receive;rice;6;2;;;;;;",
    "Product code,Product name,Lot number,Status,OB QOH,Physical QOH,Comment\nrice,,,,,5,\ndiesel,,,,,6,",
];

fn create_unknown_value(random: &mut ChaCha8Rng) -> String {
    let mut create_word = || String::from_iter((0..7).map(|_| random.random_range('a'..='z')));
    let (word, other_word) = (create_word(), create_word());
    let values =
        [word.clone(), format!("{word} {other_word}"), format!("{word}é?"), "✗".into(), "❌".into(), "未".into()];
    values.choose(random).unwrap().clone()
}

/// Returns whether an import of `file` stops and names `value`, or has it in an entry.
fn is_accounted_for(file: &str, value: &str, line: usize, options: &ImportOptions) -> bool {
    let parsed = parse_file(file.as_bytes(), options).unwrap();
    let question = check_unread_parts(&parsed.unread_parts, &[], &Answers::default()).err();
    parsed.messages.errors.iter().any(|error| error.line == line as u64)
        || question.is_some_and(|question| question.text.contains(value))
        || json!(parsed.content).to_string().to_lowercase().contains(value)
}

#[test]
fn no_unknown_value_in_a_column_a_row_or_a_title_is_dropped_without_a_word() {
    for (seed, layout) in (0..20).flat_map(|seed| LAYOUTS.map(|layout| (seed, layout))) {
        let options = ImportOptions { is_register: layout.starts_with("household"), ..create_catalog_options() };
        let (random, delimiter) = (&mut ChaCha8Rng::seed_from_u64(seed), if layout.contains(';') { ";" } else { "," });
        let table = Vec::from_iter(layout.lines().map(|line| Vec::from_iter(line.split(delimiter).map(str::to_owned))));
        let join_rows = |rows: &[Vec<String>]| Vec::from_iter(rows.iter().map(|row| row.join(delimiter))).join("\n");
        let clean_file = parse_file(layout.as_bytes(), &options).unwrap();
        assert_eq!((&clean_file.messages.errors, &clean_file.unread_parts), (&vec![], &vec![]), "{layout}");
        for column_index in 0..table[0].len() {
            let (value, row_index) = (create_unknown_value(random), random.random_range(1..table.len()));
            let (mut replaced_rows, mut extended_rows, mut inserted_rows) =
                (table.clone(), table.clone(), table.clone());
            replaced_rows[row_index][column_index] = value.clone();
            extended_rows[row_index][column_index] += &format!(" {value}");
            inserted_rows.insert(row_index, vec![String::new(); table[0].len()]);
            inserted_rows[row_index][column_index] = value.clone();
            for file in [replaced_rows, extended_rows, inserted_rows].map(|rows| join_rows(&rows)) {
                assert!(is_accounted_for(&file, &value, row_index + 1, &options), "seed {seed}, {value}:\n{file}");
            }
            let label = &table[0][column_index];
            for title in [value.clone(), format!("{label}: {value}"), format!("Date: 2027-02-09{delimiter}{value}")] {
                let file = format!("{title}\n{layout}");
                assert!(is_accounted_for(&file, &value, 1, &options), "seed {seed}:\n{file}");
            }
            let file = format!("{layout}\n# {value}");
            assert!(is_accounted_for(&file, &value, table.len() + 1, &options), "seed {seed}:\n{file}");
        }
    }
}

#[test]
fn a_title_that_labels_a_field_or_cancels_the_rows_is_asked_about() {
    for title in ["Unit: Säcke", "Status:,offen", "Kind: issue", "Warehouse: North", "DRAFT", "Not approved"] {
        assert_asked(format!("{title}\ndate,item,counted\n2027-02-10,rice,40\n"), "on line 1");
    }
}

#[test]
fn an_answer_covers_the_shown_values_of_remarks_and_any_value_of_names() {
    let create_file = |round: usize, remark: &str| {
        let names = ["Amina", "Bao", "Chidi", "Dara", "Eve"].iter().zip(0..).map(|(name, index)| {
            let remark = if index == 0 { remark } else { "" };
            format!("{round}-{index},receive,rice,4,{name}{},{round}{index},{remark}\n", "x".repeat(round))
        });
        format!("id,kind,item,qty,Driver,Truck,Remarks\n{}", String::from_iter(names))
    };
    let mut node = Node::new();
    node.import_file(&create_file(1, "wet"), "--ignore-other-columns").unwrap();
    node.import_file(&create_file(2, "Wet"), "").unwrap();
    node.assert_asked(&create_file(3, "never arrived"), "", "unread_parts", "\"Remarks\", with \"never arrived\"");
    node.import_file(&create_file(3, "torn"), "--ignore-column Remarks").unwrap();
    node.import_file(&create_file(4, "late"), "").unwrap();
    assert_eq!(node.get_change("rice"), 80);
}

#[test]
fn a_total_is_told_by_its_figures_whatever_its_label() {
    let create_file = |count: u32, last_row: &str| {
        let rows = String::from_iter((101..).take(count as usize).map(|card| format!(",{card},25\n")));
        format!("Name,Card,Rice (kg)\n{rows}{last_row}\n")
    };
    assert_refused(create_file(40, ",40,1000"), 42, "sums other rows");
    assert_refused(create_file(6, ",999,150"), 8, "sums other rows");
    assert_refused(create_file(3, "Persons,14,75"), 5, "sums other rows");
    assert_refused("Date,Name,Card,Rice (kg)\n2027-02-09,,1,25\n2027-02-09,,2,25\n2027-02-09,C,,50\n", 4, "");
    assert_refused("Name,Card,Rice (kg)\n1,2,3\n,17,25\n", 2, "numbers the columns");
    assert_asked(create_file(2, "Family C,,50"), "may be a total, or an entry");
    assert_asked(create_file(2, ",,50\n,103,25"), "may be a total, or an entry");
    assert_asked(create_file(2, "Total,,75"), "may be a total, or an entry");
    for last_row in ["Total,,50", ",,50", ",103,50"] {
        assert_not_asked(create_file(2, last_row));
    }
    assert_eq!(format_entries(create_file(2, ",103,50"), &create_catalog_options()).len(), 3);
    let options = ImportOptions { has_sections: true, ..create_catalog_options() };
    assert_eq!(format_entries(create_file(6, ",999,150"), &options).len(), 7);
}

#[test]
fn two_dated_titles_must_agree() {
    let create_file = |date| format!("Date of issue:,{date}\nDate counted:,2027-02-09\nItem,Counted\ndiesel,17000\n");
    assert_refused(create_file("2027-02-05"), 2, "may be \"2027-02-05\" or \"2027-02-09\"");
    assert_entries(create_file("9 Feb 2027"), &["count diesel 17000"]);
}

#[test]
fn the_plural_of_any_pack_is_a_unit() {
    for (pack, name) in [("case", "Cases"), ("dose", "Doses"), ("box", "Boxes"), ("glass", "Glasses")] {
        let mut options = create_catalog_options();
        options.catalog.as_mut().unwrap().items[0].packs.insert(pack.to_owned(), 12);
        options.column_overrides = vec![(name.to_owned(), Some(Column::Quantity))];
        assert_eq!(format_entries(format!("kind,item,{name}\nreceive,rice,20\n"), &options), ["receive rice 240"]);
    }
    assert_refused("Kind,Item,Number\n#kind,#item,#quantity+sacks\nreceive,rice,20\n", 3, "sacks");
}

#[test]
fn a_year_of_two_digits_needs_the_date_order() {
    let file = "date,kind,item,qty,lot,expiry\n10-Jan-27,receive,amoxicillin,5,A1,Jul-28\n";
    assert_refused(file, 2, "--date-order");
    let options = ImportOptions { date_order: Some(DateOrder::DayFirst), ..create_catalog_options() };
    assert_eq!(format_entries(file, &options), ["receive amoxicillin 5 expires_on=2028-07-31 lot=A1"]);
    assert_eq!(
        crate::parse_entries(file.replace("10-Jan-27", "09/02/27"), &options)[0].date,
        "2027-02-09".parse().ok()
    );
}

#[test]
fn the_rows_of_one_document_share_its_id() {
    let mut node = Node::new();
    let file = "id,kind,item,qty,card,supplier,reference\nV1,issue,rice,25,17,,\nV1,issue,kerosene,2,17,,\n\
                G1,receive,rice,40,,WFP,DN-1\nG1,receive,diesel,9,,WFP,DN-1\n";
    assert_eq!(node.import_file(file, "").unwrap().steps.len(), 3);
    assert_eq!(["rice", "kerosene", "diesel"].map(|item| node.get_change(item)), [15, -2, 9]);
    let receipt = &node.submissions[2].request;
    assert_eq!((receipt.supplier.as_deref(), receipt.reference.as_deref()), (Some("WFP"), Some("DN-1")));
    node.assert_booked(file, "", &[]);
}

#[test]
fn a_count_of_a_lot_whose_code_a_spreadsheet_has_changed_is_refused() {
    for (lot, saved_lot) in
        [("2026-11", "Nov-26"), ("2026-11", "NOV.26"), ("10/26", "10/01/2026"), ("1.10.2", "01.10.02")]
    {
        let mut node = Node::new();
        node.type_entry(
            json!({"kind": "receive", "item": "amoxicillin", "quantity": 500, "lot": lot, "expires_on": "2031-01-31"}),
        );
        let create_file = |lot| format!("item,lot,expiry,counted,after_sequence\namoxicillin,{lot},2031-01-31,499,0\n");
        node.assert_refused(&create_file(saved_lot), BOOKED, "a spreadsheet may have");
        node.import_file(&create_file(&format!("'{lot}")), BOOKED).unwrap();
        assert_eq!(node.get_change("amoxicillin"), 499);
    }
}

fn create_node_with_counts(rice_time: &str, kerosene_time: &str) -> Node {
    let mut node = Node::new();
    let file = format!(
        "date,time,item,counted\n2027-02-09,{rice_time},rice,100000\n2027-02-09,{kerosene_time},kerosene,19990\n"
    );
    node.import_file(&file, "--has-unbooked-documents true").unwrap();
    node.rename_file("issues")
}

#[test]
fn each_line_of_a_basket_has_its_own_side_of_a_count() {
    let tally = "date,time,card,rice,kerosene\n2027-02-09,12:00,17,50,10\n";
    let basket = "id,date,kind,card,item,qty\nb,2027-02-09,basket,17,rice,50\nb,2027-02-09,basket,17,kerosene,10\n";
    for (times, file, options) in [
        (["08:00", "17:00"], tally, ""),
        (["08:00", ""], tally, "--is-counted true"),
        (["", ""], tally, "--is-counted false --counted-by 2=1"),
        (["", ""], basket, "--is-counted false --counted-lines 3"),
    ] {
        let mut node = create_node_with_counts(times[0], times[1]);
        node.import_file(file, options).unwrap();
        assert_eq!(["rice", "kerosene"].map(|item| node.get_change(item)), [-50, -10], "{times:?} {options}");
    }
}

#[test]
fn an_entry_between_the_times_of_two_bins_is_asked_about() {
    let mut node =
        Node::with_file("date,time,kind,item,qty\n2027-02-09,12:00,write_off,diesel,5000\n").rename_file("count");
    let create_file = |time| {
        format!("date,time,item,bin,counted\n2027-02-09,{time},diesel,A,10000\n2027-02-09,16:00,diesel,B,5000\n")
    };
    node.assert_asked(&create_file("08:00"), BOOKED, "counted_at", "entries 0");
    for (time, options) in [("08:00", "--counted-at end"), ("15:30", "")] {
        let mut node = node.clone();
        node.import_file(&create_file(time), &format!("{BOOKED} {options}")).unwrap();
        assert_eq!(node.get_change("diesel"), -5000);
    }
}

#[test]
fn a_time_beside_a_count_is_never_dropped() {
    let create_file = |time| {
        format!(
            "id,date,time,kind,item,qty\nR,2027-02-09,{time},receive,diesel,400\nC,2027-02-09,11:00,count,diesel,20000\n"
        )
    };
    for time in ["2:30", "noon", "08:00-12:00"] {
        assert_refused(create_file(time), 2, "expected one time of day");
    }
    let mut node = Node::with_file(&create_file("09:00"));
    node.assert_asked(&create_file("15:00"), BOOKED, "changed_rows", "line 2");
    node.import_file(&create_file("15:00"), &format!("{BOOKED} --changed-rows reverse")).unwrap();
    assert_eq!(node.get_change("diesel"), 400);
}

#[test]
fn the_upload_of_a_count_is_not_its_time() {
    let mut node = Node::new();
    node.type_entry(json!({"kind": "write_off", "item": "diesel", "quantity": 3000, "occurred_on": "now"}));
    let file = "item;counted;_id;_submission_time\ndiesel;20000;41;2027-02-10T15:00:00\n";
    node.assert_asked(file, &format!("{BOOKED} --ignore-other-columns"), "counted_at", "line 2");
}

#[test]
fn a_mistyped_stocktake_sheet_is_corrected_after_a_late_document() {
    let mut node = Node::new();
    node.type_entry(json!({"kind": "receive", "item": "rice", "quantity": 1}));
    let create_file = |quantity| format!("date,item,counted,after_sequence\n2027-02-10,diesel,{quantity},0\n");
    node.import_file(&create_file(700), "--has-unbooked-documents true").unwrap();
    node.type_entry(json!({"kind": "receive", "item": "diesel", "quantity": 50, "occurred_on": "2027-02-08"}));
    for quantity in [7000, 700, 7100] {
        node.assert_asked(&create_file(quantity), BOOKED, "changed_rows", "line 2");
        node.import_file(&create_file(quantity), &format!("{BOOKED} --changed-rows reverse")).unwrap();
        assert_eq!(node.get_change("diesel"), quantity - 20_000);
        node.assert_booked(&create_file(quantity), "", &[]);
    }
}

#[test]
fn a_second_file_with_a_count_of_one_date_may_be_another_bin() {
    let create_file = |time, quantity| format!("date,time,item,counted\n2027-02-09,{time},diesel,{quantity}\n");
    let mut node = Node::with_file(&create_file("08:00", 12_000)).rename_file("second bin");
    let result = node.import_file(&create_file("09:00", 8000), BOOKED);
    assert!(matches!(&result, Err(Stop::Question(question)) if question.code == "newer_count"), "{result:?}");
    node.import_file(&create_file("09:00", 8000), &format!("{BOOKED} --is-newer-count true")).unwrap();
    assert_eq!(node.get_change("diesel"), -12_000);
}

#[test]
fn a_default_depot_name_selects_no_index_if_another_depot_has_that_number() {
    for name in ["Depot No. 2", "Depot-2", "Depot 02", "Camp 2"] {
        let mut options = create_catalog_options();
        let catalog = options.catalog.as_mut().unwrap();
        (catalog.depots[1].name, catalog.depots[2].name) = (name.into(), String::new());
        let texts = ["Depot 2", name, "2", &catalog.get_depot_name(2), "depot 3"].map(|text| catalog.find_depot(text));
        assert_eq!(texts, [None, Some(1), Some(2), Some(2), Some(3)], "{name}");
        let errors = crate::list_errors("kind,item,qty,to\ntransfer,rice,5,Depot 2\n", &options);
        assert!(errors[0].contains("no depot has this name"), "{errors:?}");
    }
}

#[test]
fn a_pack_overrides_neither_a_metric_unit_nor_another_pack() {
    let mut options = create_catalog_options();
    options.catalog.as_mut().unwrap().items[0].packs.extend([("t".to_owned(), 900), ("bags".to_owned(), 50)]);
    let errors = crate::list_errors("kind,item,qty\nreceive,rice,1 t\n", &options);
    assert!(errors[0].contains("both a metric unit and a pack"), "{errors:?}");
    let file = "kind,item,qty\nreceive,rice,1 bag\nreceive,rice,1 bags\n";
    assert_eq!(format_entries(file, &options), ["receive rice 25", "receive rice 50"]);
}

#[test]
fn rows_on_both_sides_of_a_count_do_not_form_one_entry() {
    let node = Node::with_file("date,time,item,counted\n2027-02-09,12:00,diesel,19000\n").rename_file("loads");
    let create_file = |time| {
        format!(
            "date,time,kind,item,qty,to,waybill\n2027-02-09,{time},transfer,diesel,1000,1,T7\n2027-02-09,16:00,transfer,diesel,3000,1,T7\n"
        )
    };
    node.clone().assert_refused(&create_file("08:00"), "", "a count lies between the rows");
    assert_eq!(node.clone().import_file(&create_file("15:40"), "").unwrap().steps.len(), 1);
}

#[test]
fn a_sheet_whose_only_date_is_corrected_is_not_booked_beside_the_original() {
    let create_file = |date| format!("date,kind,item,qty\n{date},receive,rice,50\n{date},receive,diesel,7\n");
    let mut node = Node::new();
    node.import_file(&create_file("2027-02-08"), "--source-by date").unwrap();
    node.assert_asked(&create_file("2027-02-07"), "", "matching_rows", "may be entry 0");
    node.import_file(&create_file("2027-02-07"), "--matching-rows skip --changed-rows reverse").unwrap();
    assert_eq!(node.get_change("rice"), 50);
    node.set_date("2027-02-11");
    node.assert_booked(&create_file("2027-02-11"), "", &["receive rice 50", "receive diesel 7"]);
}

#[test]
fn a_second_sheet_that_breaks_the_rule_and_repeats_every_row_is_not_skipped() {
    let file = "date,kind,item,qty\n2027-02-08,receive,rice,50\n";
    let longer_file = format!("{file}2027-02-08,receive,diesel,7\n");
    let mut node = Node::new();
    node.import_file(file, "--source-by date").unwrap();
    node.clone().assert_booked(&longer_file, "", &["receive diesel 7"]);
    node = node.rename_file("second");
    node.assert_asked(&longer_file, "", "second_sheet", "entry 0");
    assert_eq!(node.clone().import_file(&longer_file, "--source second --matching-rows book").unwrap().steps.len(), 2);
    assert_eq!(node.clone().import_file(&longer_file, "--source receipts").unwrap().steps.len(), 1);
    node.assert_booked(&longer_file, "--source-by date", &["receive diesel 7"]);
    let third_file = format!("{longer_file}2027-02-08,receive,kerosene,9\n");
    node.rename_file("third").assert_booked(&third_file, "", &["receive kerosene 9"]);
}

#[test]
fn a_backdated_file_with_other_figures_is_not_booked_beside_the_original() {
    let create_file = |date, rice, diesel| {
        format!("date,kind,item,qty\n{date},receive,rice,{rice}\n{date},receive,diesel,{diesel}\n")
    };
    let (mut node, file) = (Node::new(), create_file("2027-02-07", 5, 70));
    node.import_file(&create_file("2027-02-08", 50, 7), "--source-by date").unwrap();
    node.assert_asked(&file, "", "matching_rows", "may be entry 1");
    node.clone().assert_booked(&file, "--matching-rows book", &["receive rice 5", "receive diesel 70"]);
    node.import_file(&file, "--matching-rows skip --changed-rows reverse").unwrap();
    assert_eq!(["rice", "diesel"].map(|item| node.get_change(item)), [5, 70]);
}

#[test]
#[should_panic(expected = "known bug: a redated and rewritten sheet")]
fn a_redated_sheet_with_mostly_other_figures_is_not_booked_beside_the_original() {
    let create_file =
        |date, quantity| format!("date,kind,item,qty\n{date},receive,rice,50\n{date},receive,diesel,{quantity}\n");
    let mut node = Node::new();
    node.import_file(&create_file("2027-02-08", 7), "--source-by date").unwrap();
    let result = node.import_file(&create_file("2027-02-09", 70), "");
    assert!(result.is_err(), "known bug: a redated and rewritten sheet is taken for the next sheet");
}

#[test]
fn a_title_that_cancels_the_rows_in_unknown_words_stops_the_import() {
    let create_file = |title, id| format!("{title}\nid,date,kind,item,qty\n{id},2027-02-08,receive,rice,50\n");
    let mut node = Node::new();
    node.assert_asked(&create_file("Receipts January 2027", "a"), "", "unread_parts", "which is a title");
    node.assert_booked(&create_file("Receipts January 2027", "a"), "--ignore-text", &["receive rice 50"]);
    node.assert_booked(&create_file("Receipts February 2027\nDepot: 0", "b"), "", &["receive rice 50"]);
    for title in ["Imefutwa", "Receipts February 2027 ✗", "Date: 2027-02-08 10:00 imefutwa"] {
        node.assert_asked(&create_file(title, "c"), "", "unread_parts", title);
    }
}

#[test]
fn an_omitted_row_that_returns_without_a_date_is_asked_about() {
    let file = "kind,item,qty\nreceive,rice,50\n";
    let mut node = Node::new();
    node.import_file(&format!("{file}receive,diesel,7\n"), "--source-by columns").unwrap();
    node.import_file(file, "--changed-rows skip").unwrap();
    let [first_file, second_file, third_file] = [1, 2, 3].map(|row_count| {
        let rows = ["kerosene,70", "beans,30", "oil,20"].map(|goods| format!("receive,{goods}\n"));
        format!("{file}{}", rows[..row_count].concat())
    });
    node.assert_asked(&first_file, "", "unmatched_entries", "entry 1");
    let mut corrected_node = node.clone();
    corrected_node.reverse_entry(1);
    corrected_node.assert_booked(&first_file, "", &["receive kerosene 70"]);

    node.assert_booked(&first_file, "--unmatched-entries keep", &["receive kerosene 70"]);
    node.assert_asked(&second_file, "", "unmatched_entries", "entry 1");
    node.assert_booked(&second_file, "--unmatched-entries final", &["receive beans 30"]);
    node.assert_booked(&third_file, "", &["receive oil 20"]);
}

#[test]
fn a_row_with_a_date_after_the_booking_of_an_omitted_one_is_new() {
    let file = "date,kind,item,qty\n2027-02-08,receive,rice,50\n";
    let mut node = Node::new();
    node.import_file(&format!("{file}2027-02-08,receive,diesel,7\n"), "--source-by columns").unwrap();
    node.import_file(file, "--changed-rows skip").unwrap();
    node.set_date("2027-02-11");
    node.assert_booked(&format!("{file}2027-02-11,receive,kerosene,70\n"), "", &["receive kerosene 70"]);
}

#[test]
fn a_stocktake_sheet_may_have_a_lot_named_total_and_an_escaped_depot_name() {
    let mut options = create_catalog_options();
    options.catalog.as_mut().unwrap().depots[0].name = "Lake; -side".into();
    options.depot.as_mut().unwrap().lots.push(("amoxicillin".into(), "TOTAL".parse().unwrap()));
    let rows = [("AMX1", 5), ("AMX2", 7), ("TOTAL", 12)]
        .map(|(lot, quantity)| json!({"item": "amoxicillin", "lot": lot, "counted": quantity, "depot": "Lake; -side"}));
    let mut file = Vec::new();
    SpreadsheetWriter::new(&mut file, "item,lot,counted,depot", false).unwrap().write_rows(&rows).unwrap();
    assert_eq!(format_entries(&file, &options)[2], "count amoxicillin 12 lot=TOTAL");
    options.depot.as_mut().unwrap().lots.pop();
    assert_eq!(format_entries(&file, &options).len(), 2);
}

#[test]
fn a_count_between_the_submission_and_the_outcome_of_a_scan_is_asked_about() {
    let mut node = Node::new();
    node.type_entry(json!({"kind": "issue", "household": 1, "item": "rice", "quantity": 5}));
    node.submissions[0].event_minutes = Some([10 * 60, 14 * 60]);
    let create_file = |time| format!("date,time,item,counted\n2027-02-10,{time},rice,90000\n");
    node.clone().assert_asked(&create_file("12:00"), BOOKED, "counted_at", "");
    for (time, expected_change) in [("09:00", -10_005), ("15:00", -10_000)] {
        let mut node = node.clone();
        node.import_file(&create_file(time), BOOKED).unwrap();
        assert_eq!(node.get_change("rice"), expected_change, "{time}");
    }
}

#[test]
fn a_redated_sheet_with_a_corrected_figure_is_not_booked_beside_the_original() {
    let create_file = |date, quantity| {
        let goods = [("rice", 50), ("diesel", 7), ("kerosene", 9), ("beans", quantity)];
        let rows = goods.map(|(item, quantity)| format!("{date},receive,{item},{quantity}\n"));
        format!("date,kind,item,qty\n{}", rows.concat())
    };
    let mut node = Node::new();
    node.import_file(&create_file("2027-02-08", 10), "--source-by date").unwrap();
    node.assert_asked(&create_file("2027-02-07", 100), "", "matching_rows", "may be entry 0");
    node.import_file(&create_file("2027-02-07", 100), "--matching-rows skip --changed-rows reverse").unwrap();
    assert_eq!(["rice", "beans"].map(|item| node.get_change(item)), [50, 100]);
}

#[test]
fn the_only_figure_of_a_stocktake_sheet_is_not_moved_without_a_question() {
    let mut node = Node::new().without_source_rule();
    node.type_entry(json!({"kind": "receive", "item": "rice", "quantity": 1}));
    let create_file = |[diesel, kerosene]: [&str; 2]| {
        format!("date,item,counted,after_sequence\n2027-02-10,diesel,{diesel},0\n2027-02-10,kerosene,{kerosene},0\n")
    };
    let source = node.import_file(&create_file(["7000", ""]), &format!("{BOOKED} --source-by id")).unwrap().source;
    let file = create_file(["", "7000"]);
    node.assert_asked(&file, BOOKED, "source", "a new sheet, or a version");
    node.import_file(&file, &format!("{BOOKED} --source {source} --changed-rows reverse")).unwrap();
    assert_eq!(["diesel", "kerosene"].map(|item| node.get_change(item)), [0, -13_000]);
}

#[test]
fn an_omitted_row_that_returns_with_several_corrections_is_not_booked_again() {
    let file = "date,kind,item,qty\n2027-02-08,receive,rice,50\n";
    let mut node = Node::new();
    node.import_file(&format!("{file}2027-02-08,receive,diesel,7\n"), "--source-by columns").unwrap();
    node.import_file(file, "--changed-rows skip").unwrap();
    let corrected_file = format!("{file}2027-02-09,receive,kerosene,70\n");
    node.assert_asked(&corrected_file, "", "changed_rows", "line 3");
    node.clone().assert_booked(&corrected_file, "--changed-rows book", &["receive kerosene 70"]);
    node.import_file(&corrected_file, "--changed-rows reverse").unwrap();
    assert_eq!(["diesel", "kerosene"].map(|item| node.get_change(item)), [0, 70]);
}

#[test]
fn a_subtotal_with_an_id_and_a_date_stops_only_the_import_that_would_book_it() {
    let rows = [120, 80, 200, 45, 310, 755, 300].into_iter().enumerate();
    let rows =
        String::from_iter(rows.map(|(index, quantity)| format!("G{index},2027-02-09,receive,diesel,{quantity}\n")));
    let (mut node, file) = (Node::new(), format!("id,date,kind,item,qty\n{rows}"));
    node.assert_asked(&file, "", "possible_totals", "line 7");
    node.import_file(&file, "--sections").unwrap();
    node.assert_booked(&format!("{file}G7,2027-02-09,receive,diesel,1\n"), "", &["receive diesel 1"]);
}

#[test]
fn a_correction_that_keeps_no_id_of_a_file_of_an_early_release_is_asked_about() {
    let mut node = Node::new();
    node.type_entry_with_id("G-1", None, json!({"kind": "receive", "item": "rice", "quantity": 500}));
    node.submissions[0].may_predate_sources = true;
    node.set_date("2027-02-20");
    let create_file = |date| format!("id,date,kind,item,qty\nG-7,{date},receive,rice,50\n");
    node.clone().assert_asked(&create_file("2027-02-08"), "", "unmatched_entries", "entry 0");
    node.assert_booked(&create_file("2027-02-19"), "", &["receive rice 50"]);
}

#[test]
fn a_supplier_that_fits_no_entry_is_asked_about() {
    assert_entries("kind,item,qty,supplier\nreceive,rice,5,\"Lake\nMill\"\n", &["receive rice 5 supplier=Lake Mill"]);
    let file = format!("kind,item,qty,supplier\nreceive,rice,5,{}\n", "Mill ".repeat(40));
    assert_entries(&file, &["receive rice 5"]);
    assert_asked(&file, "the unused cells of column \"supplier\"");
}

#[test]
fn the_lines_of_a_document_are_recognized_in_any_order() {
    let create_file = |items: &[&str]| {
        let rows = items.iter().map(|item| format!("G1,2027-02-09,receive,{item},40\n"));
        format!("id,date,kind,item,qty\n{}", String::from_iter(rows))
    };
    let mut node = Node::with_file(&create_file(&["rice", "diesel"]));
    node.assert_booked(&create_file(&["diesel", "rice"]), "--changed-rows skip", &[]);
    node.assert_booked(&create_file(&["kerosene", "diesel", "rice"]), "", &["receive kerosene 40"]);
    node.assert_booked(&create_file(&["rice", "kerosene", "diesel"]), "", &[]);
    assert_eq!(
        node.import_file(&create_file(&["diesel", "kerosene"]), "--changed-rows reverse").unwrap().steps.len(),
        1
    );
    assert_eq!(["rice", "diesel", "kerosene"].map(|item| node.get_change(item)), [0, 40, 40]);
}

#[test]
fn a_figure_that_leaves_a_corrected_stocktake_sheet_takes_its_earlier_versions_with_it() {
    let mut node = Node::new();
    node.type_entry(json!({"kind": "receive", "item": "rice", "quantity": 1}));
    for [diesel, kerosene] in [["700", ""], ["7000", ""], ["", "7000"]] {
        let file = format!(
            "date,item,counted,after_sequence\n2027-02-10,diesel,{diesel},0\n2027-02-10,kerosene,{kerosene},0\n"
        );
        node.import_file(&file, &format!("{BOOKED} --source-by name --changed-rows reverse")).unwrap();
        node.assert_booked(&file, "", &[]);
    }
    assert_eq!(["diesel", "kerosene"].map(|item| node.get_change(item)), [0, -13_000]);
}

#[test]
fn a_count_whose_own_id_starts_like_a_stocktakes_is_reversed_when_its_item_is_corrected() {
    let mut node = Node::new();
    for item in ["diesel", "kerosene"] {
        let file = format!("id,date,item,counted\nstocktake-1,2027-02-09,{item},7000\n");
        node.import_file(&file, &format!("{BOOKED} --changed-rows reverse")).unwrap();
    }
    assert_eq!(["diesel", "kerosene"].map(|item| node.get_change(item)), [0, -13_000]);
}

#[test]
fn a_reference_that_is_no_waybill_or_fits_no_entry_is_asked_about() {
    let long_reference = "PO 1 ".repeat(10);
    for file in [
        "kind,item,qty,to,Reference\ntransfer,rice,5,1,Flood\ntransfer,rice,6,2,Flood\n".to_owned(),
        format!("kind,item,qty,Reference\nreceive,rice,5,{long_reference}\nreceive,rice,6,\n"),
    ] {
        assert_eq!(format_entries(&file, &create_catalog_options()).len(), 2);
        assert_asked(&file, "the unused cells of column \"Reference\"");
    }
}

#[test]
fn a_new_remark_is_asked_about_even_if_a_digit_adjoins_its_words() {
    let create_file = |id, remark| format!("id,kind,item,qty,Remarks\n{id},receive,rice,4,{remark}\n");
    let mut node = Node::new();
    node.import_file(&create_file("a", "DN-17"), "--ignore-other-columns").unwrap();
    node.import_file(&create_file("b", "550e8400-abcd"), "").unwrap();
    for remark in ["cancelled(9/1)", "未到货3袋"] {
        node.assert_asked(&create_file("c", remark), "", "unread_parts", remark);
    }
}

#[test]
fn a_row_of_a_log_or_of_a_stocktake_sheet_may_equal_the_sum_of_others() {
    let create_rows = |create_row: fn(usize, u32) -> String| {
        String::from_iter([200, 200, 200, 200, 200, 1000, 300].into_iter().enumerate().map(|it| create_row(it.0, it.1)))
    };
    let receipts = create_rows(|index, quantity| format!("G{index},2027-02-09,receive,diesel,{quantity}\n"));
    let counts = create_rows(|index, quantity| format!("amoxicillin,A{index},{quantity},0\n"));
    let (mut node, file) = (Node::new(), format!("id,date,kind,item,qty\n{receipts}"));
    node.assert_asked(&file, "", "possible_totals", "line 7");
    node.import_file(&file, "--sections").unwrap();
    node.assert_booked(&file, "", &[]);
    assert_eq!(node.get_change("diesel"), 2300);
    for file in [format!("id,date,kind,item,qty\n{receipts}"), format!("item,lot,counted,after_sequence\n{counts}")] {
        assert_eq!(format_entries(file, &create_catalog_options()).len(), 7);
    }
}

#[test]
fn a_receipt_from_a_supplier_named_total_is_not_skipped_as_a_sum() {
    let rows = "supplier,kind,item,qty\nShell,receive,diesel,200\nBP,receive,diesel,200\n";
    assert_refused(format!("{rows}Total,receive,diesel,400\n"), 4, "labelled as a total");
    assert_eq!(format_entries(format!("{rows}Total,,diesel,400\n"), &create_catalog_options()).len(), 2);
}

#[test]
fn only_the_named_deliveries_take_a_shortage_back() {
    let mut node = Node::new();
    node.apply_operation(json!({"register_households": [{"card": 1, "size": 1, "home_depot": 0}]}));
    node.apply_operation(json!({"update": {"set_offline_counter": {"is_enabled": true}}}));
    for (number, item) in ["diesel", "kerosene"].into_iter().enumerate() {
        node.type_entry(json!({"kind": "write_off", "item": item, "quantity": 20_000}));
        node.type_entry(json!({
            "kind": "issue", "item": item, "quantity": 10, "household": 1, "occurred_on": node.get_date(),
            "is_offline": true, "offline_tag": format!("3-{number}"),
        }));
    }
    let file = "date,kind,item,qty\n2027-02-10,receive,diesel,50\n2027-02-10,receive,kerosene,70\n";
    node.assert_asked(file, "", "shortage", "--shortage-lines");
    for (answer, expected_stocks) in [("true", [40, 60]), ("false", [50, 70]), ("false --shortage-lines 3", [50, 60])] {
        let mut node = node.clone();
        node.import_file(file, &format!("--precedes-shortage {answer}")).unwrap();
        assert_eq!(["diesel", "kerosene"].map(|item| node.get_change(item) + 20_000), expected_stocks);
    }
}

#[test]
fn a_supplier_or_a_reference_that_a_later_version_fills_in_is_a_change() {
    for (id, cells) in [(["id,", "R1,"], "MedCo,"), (["id,", "R1,"], ",DN-7"), (["", ""], "MedCo,DN-7")] {
        let [id_name, id] = id;
        let create_file = |cells| format!("{id_name}kind,item,qty,supplier,reference\n{id}receive,rice,5,{cells}\n");
        let mut node = Node::with_file(&create_file(","));
        node.assert_asked(&create_file(cells), "", "changed_rows", "line 2");
        let mut kept_node = node.clone();
        kept_node.assert_booked(&create_file(cells), "--changed-rows skip", &[]);
        node.import_file(&create_file(cells), "--changed-rows reverse").unwrap();
        let request = &node.submissions[1].request;
        assert_eq!([&request.supplier, &request.reference].map(|it| it.as_deref().unwrap_or("")).join(","), cells);
        node.assert_booked(&create_file(cells), "", &[]);
        assert_eq!(node.get_change("rice"), 5);
    }
}

#[test]
fn a_tally_row_corrects_a_scan_that_committed_in_the_next_ration_period() {
    let mut node = Node::new();
    node.set_date("2027-03-03");
    node.type_entry(json!({"kind": "issue", "household": 7, "item": "rice", "quantity": 50}));
    node.submissions[0].submitted_on = crate::parse_date("2027-03-02");
    let file = "date,card,Rice (kg)\n2027-03-02,7,50\n";
    node.assert_asked(file, "--matching-rows skip", "changed_rows", "entry 0");
    node.clone().assert_booked(file, "--matching-rows skip --changed-rows skip", &[]);
    node.import_file(file, "--matching-rows skip --changed-rows reverse").unwrap();
    node.assert_booked(file, "", &[]);
    node.type_entry(json!({"kind": "issue", "household": 7, "item": "rice", "quantity": 50}));
    assert_eq!(node.get_change("rice"), -100);
}

#[test]
fn a_tally_row_corrects_a_scanned_item_for_which_its_cell_is_empty() {
    for cell in ["0", ""] {
        let mut node = Node::new();
        let lines = json!([{"item": "rice", "quantity": 20}, {"item": "kerosene", "quantity": 10}]);
        node.type_entry(json!({"kind": "basket", "household": 7, "lines": lines}));
        let file = format!("date,card,Rice (kg),Kerosene (l)\n2027-02-10,7,20,{cell}\n");
        node.assert_asked(&file, "--matching-rows skip", "changed_rows", "entry 0");
        node.clone().assert_booked(&file, "--matching-rows skip --changed-rows skip", &[]);
        node.clone().assert_booked("date,card,Rice (kg)\n2027-02-10,7,20\n", "--matching-rows skip", &[]);
        node.import_file(&file, "--matching-rows skip --changed-rows reverse").unwrap();
        node.assert_booked(&file, "", &[]);
        assert_eq!(["rice", "kerosene"].map(|item| node.get_change(item)), [-20, 0]);
    }
}

#[test]
fn a_typed_delivery_note_is_recognized_under_another_date() {
    let mut node = Node::new();
    node.type_entry(
        json!({"kind": "receive", "item": "diesel", "quantity": 5000, "reference": "DN-1", "occurred_on": "now"}),
    );
    node.set_date("2027-03-20");
    let create_file = |date| format!("id,date,kind,item,qty,reference\nR1,{date},receive,diesel,5000,DN-1\n");
    node.assert_asked(&create_file("2027-02-11"), "", "matching_rows", "entry 0");
    node.clone().assert_booked(&create_file("2027-02-11"), "--matching-rows skip --changed-rows skip", &[]);
    assert_eq!(node.import_file(&create_file("2027-03-20"), "").unwrap().steps.len(), 1);
}

#[test]
fn a_row_with_its_own_id_a_date_and_a_party_is_no_subtotal() {
    let create_file = |id: &str, supplier: &str, last_row: &str| {
        let rows = String::from_iter((1..=5).map(|index| format!("G{index},2027-02-09,receive,diesel,200,Fuel Co\n")));
        format!("id,date,kind,item,qty,supplier\n{rows}{id},2027-02-09,receive,diesel,1000,{supplier}\n{last_row}")
    };
    let last_row = "G7,2027-02-09,receive,diesel,300,Fuel Co\n";
    for (last_row, expected_change) in [("", 2000), (last_row, 2300)] {
        assert_eq!(Node::with_file(&create_file("G6", "Fuel Co", last_row)).get_change("diesel"), expected_change);
    }
    for (id, supplier) in [("G6", ""), ("Jumla", "Fuel Co")] {
        Node::new().assert_asked(&create_file(id, supplier, last_row), "", "possible_totals", "line 7");
    }
    assert!(Node::new().import_file(&create_file("G5", "Fuel Co", last_row), "").is_err());
}

#[test]
fn a_column_that_names_two_goods_is_not_read_as_the_second() {
    for name in ["Maize/Rice (kg)", "Beans/Rice (kg)", "beans/rice"] {
        let file = format!("card,kerosene,{name}\n17,2,5\n");
        assert_entries(&file, &["issue kerosene 2 household=17"]);
        assert_asked(&file, &format!("column {name:?}"));
    }
    assert_entries("card,ration/rice\n17,5\n", &["issue rice 5 household=17"]);
}

#[test]
fn a_typed_transfer_or_confirmation_is_recognized_under_another_date() {
    let mut node = Node::new();
    node.send_load(json!({"kind": "transfer", "item": "rice", "quantity": 1000, "counterparty": 0}));
    let waybill = node.create_options().depot.unwrap().waybills.iter().map(|view| view.waybill).max().unwrap();
    for request in [
        json!({"kind": "transfer", "item": "diesel", "quantity": 900, "counterparty": 2, "reference": "WB-7"}),
        json!({"kind": "confirm", "item": "rice", "quantity": 400, "counterparty": 1, "waybill": waybill}),
        json!({"kind": "receive", "item": "kerosene", "quantity": 50, "reference": "DN-1"}),
    ] {
        node.type_entry(request);
    }
    node.set_date("2027-02-20");
    let create_file = |date, row| format!("date,kind,item,qty,to,waybill,reference\n{date},{row}\n");
    let rows =
        ["transfer,diesel,900,2,WB-7,", &format!("confirm,rice,400,,1-{waybill},"), "receive,kerosene,50,,,dn 1"];
    for (sequence, row) in rows.into_iter().enumerate() {
        let file = create_file("2027-02-11", row);
        node.clone().assert_asked(&file, "", "matching_rows", &format!("entry {sequence}"));
        node.clone().assert_booked(&file, "--matching-rows skip --changed-rows skip", &[]);
    }
    assert_eq!(node.import_file(&create_file("2027-02-17", rows[0]), "").unwrap().steps.len(), 1);
}
