//! Each entry that an earlier version of a file booked is accounted for, and each correction is booked once.

use serde_json::json;

use crate::node::Node;

const REVERSE: &str = "--changed-rows reverse";
const DATED_ROWS: &str = "date,kind,item,qty\n2027-02-09,receive,diesel,40\n2027-02-09,receive,rice,60\n";
const ROWS_WITH_IDS: &str = "id,kind,item,qty\na,receive,diesel,40\nb,receive,rice,60\n";

fn remove_line(file: &str, line: usize) -> String {
    file.replace(&format!("{}\n", file.lines().nth(line - 1).unwrap()), "")
}

#[test]
fn a_removed_row_is_asked_about_until_it_is_reversed_or_kept() {
    for (rows, new_row) in [(DATED_ROWS, "2027-02-10,receive,oil,9\n"), (ROWS_WITH_IDS, "c,receive,oil,9\n")] {
        let (mut node, file) = (Node::with_file(rows).rename_file("renamed"), remove_line(rows, 2));
        node.assert_asked(&file, "--matching-rows skip", "changed_rows", "40 l of diesel) has no row");
        node.clone().assert_booked(
            &file,
            "--matching-rows skip --changed-rows reverse",
            &["reverse target_sequence=0"],
        );
        node.assert_booked(&file, "--matching-rows skip --changed-rows book", &[]);
        node.assert_booked(&(file.clone() + new_row), "", &["receive oil 9"]);
        // The row returns, and leaves again.
        node.assert_booked(&(rows.to_owned() + new_row), "--matching-rows skip", &[]);
        node.assert_asked(&(file + new_row), "", "changed_rows", "40 l of diesel) has no row");
    }
}

#[test]
fn each_answer_about_a_changed_field_has_its_effect() {
    let file = "kind,item,quantity,card,date\nissue,rice,5,17,2027-02-08\nreceive,diesel,60,,2027-02-08\n";
    for (old_text, new_text) in [(",5,", ",6,"), ("rice", "kerosene"), ("17", "71"), ("17,2027-02-08", "17,2027-02-09")]
    {
        for (name, rule) in [("Receipts", "name"), ("receipts (2)", "date"), ("Copy of receipts", "columns")] {
            let mut node = Node::new();
            node.import_file(file, &format!("--source-by {rule}")).unwrap();
            let (mut node, file) = (node.rename_file(name), file.replace(old_text, new_text));
            node.assert_asked(&file, "", "changed_rows", "differs from entry 0 ");
            let list_lines = |options| {
                Vec::from_iter(node.clone().import_file(&file, options).unwrap().steps.iter().map(|step| step.line))
            };
            assert_eq!([list_lines("--changed-rows book"), list_lines(REVERSE)], [vec![Some(2)], vec![None, Some(2)]]);
            node.assert_booked(&file, "--changed-rows skip", &[]);
            node.reverse_entry(0);
            assert_eq!(
                node.import_file(&file, "").unwrap().steps.len(),
                1,
                "the ignored row is booked after a reversal"
            );
        }
    }
}

#[test]
fn a_row_can_be_corrected_back_and_forth() {
    for file in [DATED_ROWS, ROWS_WITH_IDS] {
        for is_by_hand in [false, true] {
            let mut node = Node::with_file(file);
            for quantity in [65, 60, 65] {
                if is_by_hand {
                    node.reverse_entry(node.submissions.len() as u64 - 1);
                }
                node.import_file(&file.replace("60", &quantity.to_string()), REVERSE).unwrap();
                assert_eq!(node.get_change("rice"), quantity);
            }
        }
    }
}

#[test]
fn an_interrupted_correction_is_completed() {
    let file = "id,card,date,Rice (kg),Kerosene (l)\nT1,17,2027-02-10,8,2\n";
    for (file, corrected_file, expected) in
        [(file, file.replace(",8,", ",7,"), [-7, -2]), (ROWS_WITH_IDS, ROWS_WITH_IDS.replace("60", "65"), [65, 0])]
    {
        let mut node = Node::with_file(file);
        node.step_limit = Some(1);
        for _ in 0..2 {
            node.import_file(&corrected_file, REVERSE).unwrap();
        }
        assert_eq!([node.get_change("rice"), node.get_change("kerosene")], expected);
    }
}

#[test]
fn an_unchanged_row_whose_entry_was_reversed_stays_reversed() {
    for file in [DATED_ROWS, ROWS_WITH_IDS] {
        let mut node = Node::with_file(file);
        node.reverse_entry(1);
        node.assert_booked(file, "--retry-rejected", &[]);
        node.clone().assert_booked(file, "--new-lines 3", &["receive rice 60"]);
        node.lose_disk();
        node.assert_asked(file, "", "matching_rows", "may be the reversed entry 1 ");
    }
}

#[test]
fn a_reversed_basket_is_booked_whole_after_one_cell_has_changed() {
    for file in [
        "id,card,date,Rice (kg),Kerosene (l)\nT1,17,2027-02-10,8,2\n",
        "card,date,Rice (kg),Kerosene (l)\n17,2027-02-10,8,2\n",
    ] {
        for (cells, expected) in [(",7,2", [-7, -2]), (",,2", [0, -2]), (",0,0", [0, 0])] {
            let (mut node, corrected_file) = (Node::with_file(file), file.replace(",8,2", cells));
            node.assert_asked(&corrected_file, "", "changed_rows", "entry 0 of 2027-02-10");
            node.reverse_entry(0);
            node.import_file(&corrected_file, "").unwrap();
            assert_eq!([node.get_change("rice"), node.get_change("kerosene")], expected);
        }
    }
}

#[test]
fn a_known_id_with_other_content_is_never_a_new_event() {
    let file = "id,date,kind,item,qty,to\n1,2027-02-04,transfer,diesel,40,1\n";
    for other_file in
        [file.replace("02-04", "02-08"), file.replace("40", "45"), format!("{file}1,2027-02-04,transfer,rice,5,1\n")]
    {
        let mut node = Node::with_file(file).rename_file("other");
        node.assert_asked(&other_file, "", "changed_rows", "--id-prefix");
        node.assert_refused(&other_file, "--changed-rows book", "id \"1\" was used with other content");
        assert_eq!(node.import_file(&other_file, REVERSE).unwrap().steps.len(), 2);
        node.assert_booked(&other_file, "", &[]);
    }
    Node::with_file("id,card,Rice (kg)\n1,17,5\n").assert_booked(
        "id,kind,item,qty\n1,receive,diesel,40\n",
        "",
        &["receive diesel 40"],
    );
}

#[test]
fn a_row_with_a_new_id_is_not_dropped_for_one_that_left_the_export() {
    let (mut node, file) = (Node::with_file(ROWS_WITH_IDS), ROWS_WITH_IDS.replace("a,", "c,"));
    node.assert_asked(&file, "--changed-rows skip", "matching_rows", "entry 0 ");
    node.clone().assert_booked(&file, "--matching-rows skip", &[]);
    node.clone().assert_booked(&file.replace("40", "30"), "--changed-rows skip", &["receive diesel 30"]);
    node.assert_booked(&file, "--matching-rows book --changed-rows book", &["receive diesel 40"]);
}

#[test]
fn a_cancelled_row_is_found_whatever_else_changed() {
    for (header, key) in [("id", "a"), ("date", "2027-02-09")] {
        for (quantity, has_disk) in [("62", true), ("0", true), ("-", true), ("62", false), ("0", false)] {
            let build =
                |quantity, status| format!("{header},kind,item,qty,status\n{key},receive,diesel,{quantity},{status}\n");
            let mut node = Node::with_file(&build("62", "done"));
            if !has_disk {
                node.lose_disk();
            }
            let expected_code = if has_disk { "changed_rows" } else { "unmatched_entries" };
            node.assert_asked(&build(quantity, "cancelled"), "", expected_code, "entry 0 ");
            node.reverse_entry(0);
            node.assert_booked(&build(quantity, "cancelled"), "", &[]);
        }
    }
}

#[test]
fn a_corrected_expiry_or_lot_is_booked() {
    let file = "date,kind,item,qty,lot,expiry\n2027-02-09,receive,amoxicillin,200,AX7,2028-03-31\n";
    for corrected_file in [file.replace("2028", "2029"), file.replace("AX7", "AX-7")] {
        let mut node = Node::with_file(file);
        node.assert_asked(&corrected_file, "", "changed_rows", "differs from entry 0 ");
        assert_eq!(node.import_file(&corrected_file, REVERSE).unwrap().steps.len(), 2);
        node.assert_booked(&corrected_file, "", &[]);
        assert_eq!(node.get_change("amoxicillin"), 200);
    }
}

#[test]
fn a_receipt_is_corrected_although_its_goods_have_been_issued() {
    let file = "id,kind,item,qty,lot,expiry\na,receive,amoxicillin,200,AX7,2028-03-31\n";
    let mut node = Node::with_file(file);
    node.type_entry(json!({"kind": "issue", "item": "amoxicillin", "quantity": 50, "household": 17}));
    node.assert_refused(&file.replace("200", "20"), REVERSE, "the reversal of entry 0 is not possible");
    node.import_file(&file.replace("200", "180"), REVERSE).unwrap();
    assert_eq!(node.get_change("amoxicillin"), 130);
}

#[test]
fn a_row_that_was_taken_for_a_typed_entry_stays_tied_to_it() {
    for file in [DATED_ROWS, ROWS_WITH_IDS] {
        let mut node = Node::new();
        node.type_entry(json!({"kind": "receive", "item": "diesel", "quantity": 40}));
        node.assert_booked(file, "--matching-rows skip", &["receive rice 60"]);
        node.assert_asked(&file.replace("40", "45"), "", "changed_rows", "differs from entry 0 ");
        node.assert_asked(&remove_line(file, 2), "", "changed_rows", "entry 0 ");
        node.reverse_entry(0);
        node.assert_booked(file, "", &[]);
        node.assert_booked(&file.replace("40", "45"), "", &["receive diesel 45"]);
    }
}

#[test]
fn a_scanned_basket_is_not_reversed_for_one_of_its_lines() {
    let (mut node, lines) =
        (Node::new(), json!([{"item": "rice", "quantity": 5}, {"item": "kerosene", "quantity": 1}]));
    node.type_entry(json!({"kind": "basket", "household": 17, "lines": lines}));
    let options = "--matching-rows skip --changed-rows reverse";
    node.assert_refused("card,Rice (kg),date\n17,4,2027-02-10\n", options, "also has goods that are not of this file");
}

#[test]
fn the_node_keeps_all_links_of_a_large_file() {
    let mut node = Node::new().rename_file(&"n".repeat(64));
    let rows = String::from_iter((100..200).map(|quantity| {
        node.type_entry(json!({"kind": "receive", "item": "diesel", "quantity": quantity}));
        format!("{quantity:G>128},receive,diesel,{quantity}\n")
    }));
    let file = format!("id,kind,item,qty\n{rows}");
    node.import_file(&file, "--matching-rows skip").unwrap();
    let part_count = node.node_notes.len();
    node.assert_booked(&file, "", &[]);
    assert_eq!(node.node_notes.len(), part_count);
    assert!(part_count > 1, "the note must exceed one request");
    for index in [0, 50, 99] {
        let corrected_file = file.replace(&format!(",{}", 100 + index), ",7");
        node.assert_asked(&corrected_file, "", "changed_rows", &format!("differs from entry {index} "));
    }
}

#[test]
fn a_removed_or_corrected_row_is_noticed_after_the_node_lost_its_disk() {
    for file in [DATED_ROWS, ROWS_WITH_IDS, "kind,item,qty\nreceive,diesel,40\nreceive,rice,60\n"] {
        let mut node = Node::with_file(file);
        node.set_date("2027-02-12");
        node.lose_disk();
        node.clone().assert_booked(file, "--matching-rows skip", &[]);
        node.assert_asked(&remove_line(file, 3), "--matching-rows skip", "unmatched_entries", "entry 1 ");
        assert!(node.import_file(&remove_line(file, 3).replace("40", "45"), "").is_err());
        node.assert_booked(&remove_line(file, 3), "--matching-rows skip --unmatched-entries keep", &[]);
        let later_file = "kind,item,quantity,date\nreceive,rice,60,2027-02-12\n";
        node.rename_file("later").assert_booked(later_file, "--unmatched-entries keep", &["receive rice 60"]);
    }
}

#[test]
fn an_edit_is_noticed_together_with_other_edits_under_another_name() {
    let rows = "kind,item,qty\nreceive,diesel,40\nreceive,rice,60\n";
    for (first_file, file, expected) in [
        (rows, "kind,item,quantity\nreceive,diesel,40\nwrite_off,rice,7\n", [40, -7]),
        (rows, "id,kind,item,qty\na,receive,diesel,40\nb,receive,rice,65\n", [40, 65]),
        (ROWS_WITH_IDS, "kind,item,qty\nreceive,diesel,40\nreceive,rice,65\n", [40, 65]),
        (ROWS_WITH_IDS, "id,kind,item,qty\na,receive,diesel,40\nc,receive,rice,60\n", [40, 60]),
        (ROWS_WITH_IDS, "id,kind,item,qty\na,receive,rice,1\nb,receive,diesel,40\nc,receive,rice,60\n", [40, 61]),
    ] {
        let mut node = Node::with_file(first_file).rename_file("renamed");
        assert!(node.import_file(file, "").is_err(), "{file}");
        node.import_file(file, "--matching-rows skip --changed-rows reverse").expect(file);
        assert_eq!([node.get_change("diesel"), node.get_change("rice")], expected, "{file}");
    }
}

#[test]
fn a_new_row_hides_no_cancelled_one() {
    for (header, [first_key, second_key]) in [("id", ["a", "b"]), ("date", ["2027-02-09"; 2])] {
        let header = format!("{header},kind,item,qty,status\n");
        let mut node = Node::with_file(&format!("{header}{first_key},receive,diesel,40,done\n"));
        let file = format!("{header}{second_key},receive,diesel,55,done\n{first_key},receive,diesel,0,cancelled\n");
        node.assert_asked(&file, "", "changed_rows", "entry 0 ");
        node.import_file(&file, REVERSE).unwrap();
        assert_eq!(node.get_change("diesel"), 55);
    }
}

#[test]
fn an_ignored_edit_is_not_booked_by_the_next_version() {
    let (mut node, file) = (Node::with_file(DATED_ROWS), DATED_ROWS.replace("60", "65"));
    node.assert_booked(&file, "--changed-rows skip", &[]);
    node.assert_booked(&format!("{file}2027-02-10,receive,oil,8\n"), "", &["receive oil 8"]);
    assert_eq!(node.get_change("rice"), 60);
}

#[test]
fn a_kept_entry_is_not_booked_again_from_its_returning_row() {
    for (rows, options) in [(DATED_ROWS, "--matching-rows skip --changed-rows reverse"), (ROWS_WITH_IDS, REVERSE)] {
        let mut node = Node::with_file(rows);
        node.assert_booked(&remove_line(rows, 3), "--changed-rows book", &[]);
        assert!(node.import_file(&rows.replace("60", "65"), "").is_err(), "{rows}");
        node.import_file(&rows.replace("60", "65"), options).unwrap();
        assert_eq!(node.get_change("rice"), 65, "{rows}");
    }
}

#[test]
fn a_line_that_inherits_the_id_of_a_reversed_one_is_not_booked_again() {
    let kobo_header = "kind,item,qty,_parent_index,_submission__id\n";
    for (header, suffix, options) in [(kobo_header, ",1,5001", ""), ("kind,item,qty\n", "", "--id-prefix week-2")] {
        let [removed_row, kept_row] = ["receive,diesel,40", "receive,rice,60"].map(|row| format!("{row}{suffix}\n"));
        let (mut node, file) = (Node::new(), format!("{header}{kept_row}"));
        node.import_file(&format!("{header}{removed_row}{kept_row}"), options).unwrap();
        node.reverse_entry(0);
        node.assert_asked(&file, options, "matching_rows", "may be entry 1 ");
        node.assert_booked(&file, &format!("{options} --matching-rows skip --source receipts"), &[]);
    }
}

#[test]
fn a_date_outside_the_column_of_dates_changes_no_row_with_an_id() {
    for (title, names, [cells, later_cells]) in [
        ("", "Export date", ["2027-02-09", "2027-02-10"]),
        ("", "Delivery date,Arrival date", ["2027-02-02,", "2027-02-02,2027-02-09"]),
        ("", "date", ["2027-01-22", "22/01/2027"]),
        ("Report date: CELLS\n", "remark", ["2027-02-09", "2027-02-10"]),
    ] {
        let (mut node, options) = (Node::new(), "--ignore-other-columns --ignore-text");
        let file = format!("{title}id,kind,item,qty,{names}\n1,receive,diesel,200,CELLS\n");
        node.import_file(&file.replace("CELLS", cells), options).unwrap();
        let longer_file = format!("{file}2,receive,rice,5,CELLS\n").replace("CELLS", later_cells);
        node.assert_booked(&longer_file, options, &["receive rice 5"]);
    }
    let file = "Date: 2027-02-08\nid,kind,item,qty\n1,receive,diesel,40\n";
    Node::with_file(file).assert_asked(&file.replace("02-08", "02-09"), "", "changed_rows", "differs from entry 0 ");
}

#[test]
fn after_a_lost_disk_any_file_may_be_a_correction_until_the_user_rules_that_out() {
    let (mut node, build) = (Node::with_file(ROWS_WITH_IDS), |id| format!("id,kind,item,qty\n{id},receive,oil,7\n"));
    node.lose_disk();
    for (id, answer) in [("c", "keep"), ("d", "final")] {
        node.assert_asked(&build(id), "", "unmatched_entries", "entry 1 ");
        node.assert_booked(&build(id), &format!("--unmatched-entries {answer}"), &["receive oil 7"]);
    }
    node.assert_booked(&build("e"), "", &["receive oil 7"]);
    node.assert_asked(ROWS_WITH_IDS, "", "matching_rows", "may be entry 0 ");
}

#[test]
fn a_corrected_row_is_booked_after_a_reversal_whose_id_is_lost() {
    let (mut node, file) = (Node::with_file(DATED_ROWS), DATED_ROWS.replace("60", "65"));
    node.reverse_entry(1);
    node.lose_disk();
    node.assert_booked(&file, "--matching-rows skip", &["receive rice 65"]);
}
