//! A workbook's cell is read as the user sees it, or refused.

use rust_xlsxwriter::{Format, Formula, Workbook, Worksheet};

use crate::{assert_entries, assert_refused};

/// Returns a workbook with the comma-separated `rows` after `edit`. Digits become numbers.
fn build_workbook(rows: &[&str], edit: impl FnOnce(&mut Worksheet)) -> Vec<u8> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().set_name("In & out").unwrap();
    for (row_index, row) in (0..).zip(rows) {
        for (column_index, cell) in (0..).zip(row.split(',')) {
            match cell.parse::<f64>() {
                Ok(number) => sheet.write(row_index, column_index, number).unwrap(),
                Err(_) => sheet.write(row_index, column_index, cell).unwrap(),
            };
        }
    }
    edit(sheet);
    workbook.save_to_buffer().unwrap()
}

/// Returns a workbook whose last cell has `format_code`.
fn build_formatted_workbook(header: &str, row: &str, format_code: &str) -> Vec<u8> {
    build_workbook(&[header, row], |sheet| {
        let format = Format::new().set_num_format(format_code);
        sheet.set_cell_format(1, row.matches(',').count() as u16, &format).unwrap();
    })
}

#[test]
fn merged_cell_holds_for_each_of_its_rows() {
    let merge = |rows: &[&str], column, text: &str| {
        build_workbook(rows, |sheet| _ = sheet.merge_range(1, column, 2, column, text, &Format::new()).unwrap())
    };
    let rows = ["kind,item,quantity,unit", "receive,diesel,2", "receive,diesel,3"];
    assert_entries(merge(&rows, 3, "drums"), &["receive diesel 400", "receive diesel 600"]);
    assert_entries(merge(&["kind,item,quantity,status", rows[1], rows[2]], 3, "Cancelled"), &[]);
    let rows = ["kind,item,quantity", "receive,diesel", "receive,kerosene"];
    assert_refused(merge(&rows, 2, "40"), 3, "merged with the row above");
}

#[test]
fn cell_that_is_merged_over_a_column_that_is_read_is_refused() {
    let merge = |rows: &[&str], [first_column, last_column]: [u16; 2], text: &str| {
        build_workbook(rows, |sheet| {
            _ = sheet.merge_range(1, first_column, 1, last_column, text, &Format::new()).unwrap()
        })
    };
    assert_refused(merge(&["household,rice,kerosene", "17"], [1, 2], "5"), 2, "\"kerosene\" is merged");
    assert_refused(
        merge(&["kind,item,quantity,note,unit", "receive,diesel,2"], [3, 4], "drums"),
        2,
        "\"unit\" is merged",
    );
    assert_entries(merge(&["kind,item,quantity,note", "receive,diesel"], [2, 3], "40"), &["receive diesel 40"]);
    let rows = ["name,household,rice", "", "Amina,17,5"];
    assert_entries(merge(&rows, [0, 2], "North village"), &["issue rice 5 household=17"]);
}

#[test]
fn value_that_a_merged_cell_hides_is_not_read() {
    let build = |rows: &[&str], (last_row, last_column), text: &str| {
        build_workbook(rows, |sheet| {
            sheet.merge_range(1, 1, last_row, last_column, text, &Format::new()).unwrap();
            sheet.write(last_row, last_column, 9).unwrap();
        })
    };
    assert_entries(build(&["household,rice,kerosene,oil (l)", "17,,,1"], (1, 2), ""), &["issue oil 1000 household=17"]);
    let expected = ["issue kerosene 1 household=17", "issue kerosene 2 household=18"];
    assert_entries(build(&["household,rice,kerosene", "17,,1", "18,,2"], (2, 1), ""), &expected);
}

#[test]
fn sum_beside_a_merged_item_is_not_a_count() {
    let build = |last_row| {
        build_workbook(&["item,bin,counted", ",A,100", ",B,50", last_row], |sheet| {
            sheet.merge_range(1, 0, 3, 0, "diesel", &Format::new()).unwrap();
        })
    };
    assert_refused(build(",,150"), 4, "sums the rows above it");
    assert_entries(build(",C,150"), &["count diesel 300"]);
}

#[test]
fn header_cell_that_is_merged_over_the_row_of_units_stays_a_name() {
    let file = build_workbook(&[",,quantity", ",,drums", "receive,diesel,2"], |sheet| {
        sheet.merge_range(0, 0, 1, 0, "kind", &Format::new()).unwrap();
        sheet.merge_range(0, 1, 1, 1, "item", &Format::new()).unwrap();
    });
    assert_entries(file, &["receive diesel 400"]);
}

#[test]
fn format_that_scales_a_quantity_is_refused() {
    let build = |format_code| build_formatted_workbook("kind,item,quantity", "receive,rice,12000", format_code);
    for format_code in [r#"0.0," kg""#, "#,##0,", r#"[>=1000]0.0," t";0" kg""#, "0%", ";;;", r#""kg "0.0"#] {
        assert_refused(build(format_code), 2, "number format");
    }
    for format_code in
        ["#,##0.00", r#"#,##0" kg""#, r#"General" kg""#, r#"_(* #,##0_);_(* \(#,##0\);_(* "-"_);_(@_)"#, "@"]
    {
        assert_entries(build(format_code), &["receive rice 12000"]);
    }
    assert_entries(build("0 [$bags-409]"), &["receive rice 300000"]);
}

#[test]
fn lot_has_the_literals_of_its_format() {
    for (format_code, expected_lot) in [
        ("\"LOT-\"#", "LOT-42"),
        (r#""LOT-"0000"-A""#, "LOT-0042-A"),
        (r#"0000"-A""#, "0042-A"),
        (r#""B"General"#, "B42"),
        (r#""B"@"#, "B42"),
    ] {
        let file = build_formatted_workbook("kind,item,quantity,lot", "write_off,amoxicillin,5,42", format_code);
        assert_entries(file, &[&format!("write_off amoxicillin 5 lot={expected_lot}")]);
    }
}

#[test]
fn formula_with_a_placeholder_result_is_refused_unless_it_is_a_total() {
    let build = |last_row: &str, formula: Formula| {
        build_workbook(&["item,counted", "diesel,7", last_row], |sheet| _ = sheet.write(2, 1, formula).unwrap())
    };
    assert_refused(build("rice", Formula::new("=5+6")), 3, "without a stored result");
    assert_entries(build("rice", Formula::new("=5+6").set_result("11")), &["count diesel 7", "count rice 11"]);
    assert_entries(build("Total", Formula::new("=SUM(B2:B2)")), &["count diesel 7"]);
}

#[test]
fn hidden_goods_are_refused() {
    let rows = ["kind,item,quantity", "receive,diesel,40", "receive,diesel,4000"];
    assert_refused(build_workbook(&rows, |sheet| _ = sheet.set_row_hidden(2).unwrap()), 3, "row is hidden");
    let rows = ["household,rice,kerosene,note", "17,5,2,widow"];
    assert_refused(build_workbook(&rows, |sheet| _ = sheet.set_column_hidden(2).unwrap()), 2, "\"kerosene\" is hidden");
    let file = build_workbook(&rows, |sheet| _ = sheet.set_column_hidden(3).unwrap());
    assert_entries(file, &["issue rice 5 household=17", "issue kerosene 2 household=17"]);
}

#[test]
fn date_beyond_the_calendar_is_an_error_only_where_it_is_read() {
    let build = |header| build_formatted_workbook(header, "count,rice,5,-200000000123", "dd/mm/yyyy");
    assert_entries(build("kind,item,quantity,note"), &["count rice 5"]);
    assert_refused(build("kind,item,quantity,date"), 2, "spreadsheet error");
}

#[test]
fn card_of_16_digits_that_is_stored_as_a_number_is_refused() {
    assert_refused(build_workbook(&["household,rice", "1234567890123450,5"], |_| ()), 2, "may have rounded");
}

#[test]
fn row_without_a_card_beside_a_merged_date_is_a_total_only_if_it_is_a_sum() {
    let build = |last_row| {
        build_workbook(&["date,household,rice", ",17,10", ",18,20", last_row], |sheet| {
            sheet.merge_range(1, 0, 3, 0, "2027-02-09", &Format::new()).unwrap();
        })
    };
    assert_refused(build(",,7"), 4, "household");
    assert_eq!(crate::format_entries(build(",,30"), &crate::create_catalog_options()).len(), 2);
}

#[test]
fn lot_that_a_spreadsheet_may_have_converted_is_refused() {
    let build = |header, row, format_code| {
        build_formatted_workbook(&format!("kind,item,{header}"), &format!("receive,amoxicillin,{row}"), format_code)
    };
    for (row, format_code) in [("2028-03-31,10,46357", "mmm-yy"), ("2028-03-31,10,21000", "0.00E+00")] {
        assert_refused(build("expiry,qty,lot", row, format_code), 2, "format the column as text");
    }
    let expected = ["receive amoxicillin 21000 expires_on=2028-03-31 lot=21000"];
    assert_entries(build("expiry,qty,lot", "2028-03-31,21000,21000", "0"), &expected);
    assert_entries(build("expiry,lot,qty", "2028-03-31,21000,21000", "0.00E+00"), &expected);
    assert_entries(build("lot,qty,expiry", "21000,21000,46813", "mmm-yy"), &expected);
}

#[test]
fn text_in_strikethrough_is_refused() {
    let (plain, struck) = (Format::new(), Format::new().set_font_strikethrough());
    let rows = [
        "Date: 2027-02-10",
        "name,kind,item,qty,note,status",
        "Ann,receive,diesel,700,late",
        "Bo,receive,rice,5,,void",
    ];
    let strike_cell =
        |row, column| build_workbook(&rows, |sheet| _ = sheet.set_cell_format(row, column, &struck).unwrap());
    for (row, column) in [(0, 0), (1, 3), (2, 0), (2, 2), (2, 3)] {
        assert_refused(strike_cell(row, column), u64::from(row) + 1, "has text in strikethrough");
    }
    // An ignored cell, a blank one, and one of a cancelled row.
    for (row, column) in [(1, 4), (2, 4), (2, 5), (3, 3)] {
        assert_entries(strike_cell(row, column), &["receive diesel 700"]);
    }
    let write_runs = |column, format: &Format| {
        build_workbook(&rows, |sheet| {
            _ = sheet.write_rich_string(2, column, &[(format, "50"), (&plain, " 500")]).unwrap()
        })
    };
    assert_refused(write_runs(3, &struck), 3, "\"50 500\" has text in strikethrough");
    assert_entries(write_runs(3, &Format::new().set_bold()), &["receive diesel 50500"]);
    assert_entries(write_runs(4, &struck), &["receive diesel 700"]);
}

#[test]
fn conditional_strikethrough_is_refused_without_a_column_of_statuses() {
    let build = |name: &str, format: Format| {
        build_workbook(&[&format!("kind,item,qty,{name}"), "receive,diesel,700"], |sheet| {
            let rule = rust_xlsxwriter::ConditionalFormatFormula::new().set_rule("=$D2<>\"\"").set_format(format);
            sheet.add_conditional_format(1, 0, 9, 2, &rule).unwrap();
        })
    };
    assert_refused(build("mark", Format::new().set_font_strikethrough()), 1, "a conditional format may strike out");
    assert_entries(build("status", Format::new().set_font_strikethrough()), &["receive diesel 700"]);
    assert_entries(build("mark", Format::new().set_bold()), &["receive diesel 700"]);
}

#[test]
fn card_has_the_text_between_the_digits_of_its_format() {
    let file = build_formatted_workbook("kind,item,quantity,card", "issue,rice,5,41200731", r#""SV-"0000\-00000"#);
    assert_entries(file, &["issue rice 5 household=SV-0412-00731"]);
}

#[test]
fn expiry_that_shows_no_year_is_refused() {
    let build = |code| build_formatted_workbook("kind,item,qty,lot,expiry", "receive,amoxicillin,5,A1,46750", code);
    for format_code in ["d-mmm", "mm/dd"] {
        assert_refused(build(format_code), 2, "shows no year");
    }
    assert_entries(build("d-mmm-yy"), &["receive amoxicillin 5 expires_on=2027-12-29 lot=A1"]);
}

#[test]
fn date_cell_beside_a_date_that_stayed_text_is_refused() {
    let build = |day, text: &str| {
        let rows =
            ["kind,item,quantity,lot,expiry", "receive,amoxicillin,5,A", &format!("receive,amoxicillin,6,B,{text}")];
        build_workbook(&rows, |sheet| {
            let date = rust_xlsxwriter::ExcelDateTime::from_ymd(2030, 3, day).unwrap();
            sheet.write_with_format(1, 4, &date, &Format::new().set_num_format("mm/dd/yyyy")).unwrap();
        })
    };
    assert_refused(build(8, "25/08/2030"), 2, "may have swapped day and month");
    for (day, text) in [(3, "25/08/2030"), (13, "25/08/2030"), (8, "2030-08-25"), (8, "25 Aug 2030")] {
        assert_eq!(crate::format_entries(build(day, text), &crate::create_catalog_options()).len(), 2);
    }
}
