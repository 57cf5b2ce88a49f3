//! Reading CSV files as their users save them.

use serde_json::json;
use slotledger_records::import::{DateOrder, DecimalMark, ImportError, ImportOptions, parse_file};

use crate::{assert_entries, assert_refused, create_catalog_options, list_errors, list_notices, parse_valid};

const CLEAN_FILE: &str = "id,kind,item,quantity,household,counterparty\n\
                          001,issue,rice,5,17,\n\
                          002,write_off,diesel,1200,,\n\
                          003,transfer,rice,40,,2\n";

#[test]
fn saved_variants_equal_the_clean_file() {
    let expected = json!([
        {"id": "001", "kind": "issue", "item": "rice", "quantity": 5, "household": 17},
        {"id": "002", "kind": "write_off", "item": "diesel", "quantity": 1200},
        {"id": "003", "kind": "transfer", "item": "rice", "quantity": 40, "counterparty": 2},
    ]);
    let variants = [
        CLEAN_FILE.to_owned(),
        format!("\u{feff}{}", CLEAN_FILE.replace(',', ";").replace('\n', "\r\n")),
        CLEAN_FILE.replace(',', "\t").replace('\n', "\r"),
        CLEAN_FILE.to_uppercase().replace(',', " , ").replace("WRITE_OFF", "Write-off"),
        format!("sep=,\nIssues, by item and quantity\n\n{}", CLEAN_FILE.replace('\n', "\n,,,,,\n\n")),
        CLEAN_FILE.replace("counterparty\n", "counterparty\n#id,#kind,#item +code,#quantity,,\n"),
        CLEAN_FILE.replace(",5,17", ",5.0,0017").replace("1200", "\"1\u{a0}200,00\"").replace(",rice", ", \"rice\""),
        CLEAN_FILE.replace("1200", "1.2e+03").replace(",17,", ",1.70E+01,"),
        format!("{CLEAN_FILE}Total,,,1245,,\n"),
        CLEAN_FILE.replace("kind,item,quantity,", "Goods/kind,Goods/item,Goods/quantity,group_1/"),
    ];
    for variant in variants {
        assert_eq!(parse_valid(&variant, &ImportOptions::default()), expected, "{variant:?}");
    }
    let utf16_file: Vec<u8> = format!("\u{feff}{CLEAN_FILE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(parse_valid(utf16_file, &ImportOptions::default()), expected);
}

#[test]
fn every_invalid_row_is_reported_with_its_line_number() {
    let file = "Title\r\n\r\nid,kind,item,quantity,household,note\r\n\
                a,issue,rice,5,17,\"two\r\nlines\"\r\n\r\n\
                b,gift,rice,5,17\r\n\
                c,issue,rice,-5,17\r\n\
                d,issue,rice,5,\r\n\
                a,issue,rice,5,18\r\n\
                e,issue,rice,12.5,17\r\n\
                f,issue,rice,5,99999999999999999999\r\n\
                g,issue,rice,5,1.23457E+09\r\n\
                h,issue,rice,12,5,17,x\r\n\
                ,issue,rice,5,17\r\n\
                i,receive,rice,0 kg,\r\n";
    let expected_prefixes = [
        "line 7: kind \"gift\": expected one of receive,",
        "line 8: quantity \"-5\": expected a non-negative number",
        "line 9: kind issue requires field household",
        "line 10: id \"a\" is already used on line 4",
        "line 11: quantity \"12.5\": expected a whole number",
        "line 12: household \"99999999999999999999\": the number is too large",
        "line 13: household \"1.23457E+09\": exponent notation may have lost digits",
        "line 14: the row has 7 cells and the header 6",
        "line 15: id is blank",
        "line 16: quantity 0 is outside the range",
    ];
    let errors = list_errors(file, &ImportOptions::default());
    assert_eq!(errors.len(), expected_prefixes.len(), "{errors:#?}");
    for (error, expected_prefix) in errors.iter().zip(expected_prefixes) {
        assert!(error.starts_with(expected_prefix), "{error}");
    }
}

#[test]
fn ambiguous_numbers_need_a_decimal_mark() {
    let file = "id;kind;item;quantity\na;receive;beans;1,250 kg\nb;receive;beans;12,5 KG\n";
    let errors = list_errors(file, &create_catalog_options());
    assert!(matches!(&errors[..], [error] if error.starts_with("line 2:") && error.contains("--decimal-mark")));
    let options = ImportOptions { decimal_mark: Some(DecimalMark::Comma), ..create_catalog_options() };
    let entries = parse_valid(file, &options);
    assert_eq!([&entries[0]["quantity"], &entries[1]["quantity"]], [1_250, 12_500]);
    let options = ImportOptions { decimal_mark: Some(DecimalMark::Point), ..create_catalog_options() };
    assert_eq!(parse_valid(file.replace("12,5", "1"), &options)[0]["quantity"], 1_250_000);
    assert!(list_errors(file, &options)[0].starts_with("line 3:"));
}

#[test]
fn units_in_a_column_or_the_header_apply() {
    let options = create_catalog_options();
    assert_eq!(parse_valid("kind,item,quantity,unit\nreceive,rice,3,Bags\n", &options)[0]["quantity"], 75);
    assert_eq!(parse_valid("kind,item,Quantity (kg)\nreceive,beans,1.5\n", &options)[0]["quantity"], 1_500);
    let errors = list_errors("kind,item,quantity\nreceive,rice,1.5 kg\nreceive,gold,1\n", &options);
    assert!(errors[0].contains("excess precision") && errors[1].contains("not in the catalog"), "{errors:?}");
}

#[test]
fn dates_are_read_only_if_unambiguous() {
    let create_file = |date: &str| format!("kind;item;quantity;lot;Expiry date\nreceive;amoxicillin;9;A1;{date}\n");
    for date in ["2028-03-21", "2028/3/21 00:00:00", "21 March 2028", "Mar 21, 2028", "21.03.2028", "3/21/2028"] {
        assert_eq!(parse_valid(create_file(date), &ImportOptions::default())[0]["expires_on"], "2028-03-21", "{date}");
    }
    assert!(list_errors(create_file("01/02/2028"), &ImportOptions::default())[0].contains("--date-order"));
    assert!(list_errors(create_file("21/03/28"), &ImportOptions::default())[0].contains("four-digit year"));
    for (date_order, expected) in [(DateOrder::DayFirst, "2028-02-01"), (DateOrder::MonthFirst, "2028-01-02")] {
        let options = ImportOptions { date_order: Some(date_order), ..Default::default() };
        assert_eq!(parse_valid(create_file("01/02/2028"), &options)[0]["expires_on"], expected);
    }
}

#[test]
fn a_blank_count_is_skipped_and_a_zero_count_is_kept() {
    let file = "Product code,Product name,OB QOH,Physical QOH\nrice,\"Rice, white\",9,\ndiesel,Diesel,4,0\n";
    let options = ImportOptions { id_prefix: Some("march".to_owned()), ..Default::default() };
    assert_eq!(
        parse_valid(file, &options),
        json!([{"id": "march/1", "kind": "count", "item": "diesel", "quantity": 0}])
    );
    assert_eq!(list_notices(file)[1], "line 2: ignored: the quantity is blank, so nothing was counted");
}

#[test]
fn generated_ids_depend_on_the_entries_and_not_on_the_format() {
    let get_first_id = |file: &str| parse_valid(file, &ImportOptions::default())[0]["id"].clone();
    let first_id = get_first_id("kind,item,quantity\nreceive,rice,5\n");
    assert_eq!(get_first_id("Title\r\nItem;Kind;Qty\r\nRICE;Receive;5,0\r\n"), first_id);
    assert_ne!(get_first_id("kind,item,quantity\nreceive,rice,6\n"), first_id);
}

#[test]
fn rows_with_one_id_form_a_basket() {
    let file = "id,kind,item,quantity,household\nb1,basket,rice,5,17\nb1,basket,oil,1 l,17\n";
    let lines = json!([{"item": "rice", "quantity": 5}, {"item": "oil", "quantity": 1000}]);
    let expected = json!([{"id": "b1", "kind": "basket", "household": 17, "lines": lines}]);
    assert_eq!(parse_valid(file, &create_catalog_options()), expected);
    let errors = list_errors(format!("{file}b1,basket,beans,5,18\n"), &create_catalog_options());
    assert_eq!(
        errors,
        [
            "line 4: id \"b1\" is already used on line 2, with another date, kind or party; give the row an id of its own"
        ]
    );
}

#[test]
fn an_expiry_month_lasts_through_its_last_day() {
    let create_file = |date: &str| format!("kind;item;quantity;lot;Exp.\nreceive;amoxicillin;9;A1;{date}\n");
    for date in
        ["02/2028", "2-2028", "2028-02", "Feb 2028", "FEBRUARY-2028", "02.2028", "20280229", "Tue, 29th Feb 2028"]
    {
        assert_entries(create_file(date), &["receive amoxicillin 9 expires_on=2028-02-29 lot=A1"]);
    }
    for date in ["02/28", "Feb-28", "13/2028", "2028", "46812"] {
        assert_refused(create_file(date), 2, "four-digit year");
    }
}

#[test]
fn a_register_omits_names() {
    let file = "Name;Card number;Household size;Home depot\nAmina;0017;4;2\nJoão;18;9\n";
    let expected = json!([{"card": 17, "size": 4, "home_depot": 2}, {"card": 18, "size": 9, "home_depot": null}]);
    assert_eq!(parse_valid(file, &ImportOptions::default()), expected);
    assert_eq!(parse_valid(format!("{file}Total;35;13\n"), &ImportOptions::default()), expected);
    let errors = list_errors(format!("{file}x;17;2\ny;19;0\nz;20;\n"), &ImportOptions::default());
    assert_eq!(errors[0], "line 4: household 17 is already on line 2");
    assert_eq!(errors[1..], ["line 5: size is 0, but a household has at least one person", "line 6: size is blank"]);

    let legacy_file = encoding_rs::WINDOWS_1252.encode(file).0;
    assert_eq!(parse_file(&legacy_file, &ImportOptions::default()), Err(ImportError::InvalidEncoding("UTF-8")));
    let options = ImportOptions { encoding: Some(encoding_rs::WINDOWS_1252), ..Default::default() };
    assert_eq!(parse_valid(legacy_file, &options), expected);
}

#[test]
fn files_that_are_not_tables_are_refused() {
    let get_error = |file: &str| parse_file(file.as_bytes(), &ImportOptions::default()).unwrap_err();
    assert_eq!(get_error(""), ImportError::MissingHeader);
    assert_eq!(get_error("issue,rice,5\n"), ImportError::MissingHeader);
    assert_refused("item,quantity,Qty\n", 1, "have the same meaning");
    let file = "kind,item,quantity,note\nreceive,rice,5,\"open\nreceive,rice,6,\n";
    assert_eq!(get_error(file), ImportError::UnterminatedQuote { line: 2 });
}

proptest::proptest! {
    #[test]
    fn arbitrary_rows_never_panic(header in "kind,item,quantity,household,expires_on,id|item,counted,bin,date,unit|card,size,depot", body in "([-0-9,;\"#. :/\r\né]|issue|count|basket|rice|kg|Mar|Total|#a){0,60}") {
        let file = format!("{header}\n{body}");
        let result = parse_file(file.as_bytes(), &ImportOptions::default());
        proptest::prop_assert!(matches!(result, Ok(_) | Err(ImportError::UnterminatedQuote { .. } | ImportError::InvalidHeader(_))), "{result:?}");
    }
}
