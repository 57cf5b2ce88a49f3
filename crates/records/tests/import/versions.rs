//! Each entry that an earlier version of a file booked is accounted for, and each correction is booked once.

use slotledger_records::import::{MatchingRows, PlanOptions, RowSource, SubmissionState};

use crate::node::{BOOK, DEFAULT, Node, RETRY, SKIP};

const KEEP_MISSING: PlanOptions = PlanOptions { changed_rows: Some(MatchingRows::Book), ..SKIP };
const ROWS: &str = "kind,item,quantity\nreceive,diesel,40\nreceive,rice,60\n";

#[test]
fn a_removed_row_is_refused_until_it_is_reversed_or_kept() {
    for (header, first_row, second_row, third_row) in [
        ("kind,item,qty\n", "receive,diesel,40\n", "receive,rice,60\n", "receive,oil,9\n"),
        ("id,kind,item,qty\n", "a,receive,diesel,40\n", "b,receive,rice,60\n", "c,receive,oil,9\n"),
    ] {
        let mut node = Node::with_file(&[header, first_row, second_row].concat());
        node.options.file_stem = "renamed".to_owned();
        let file = [header, second_row].concat();
        node.assert_any_error(&file, "line 1: the file no longer has entry 0 ");
        node.assert_booked(&file, KEEP_MISSING, &[]);
        // The decision holds for later versions.
        node.assert_booked(&[&file, third_row].concat(), KEEP_MISSING, &["receive oil 9"]);
        let longer_file = [&file, third_row, &third_row.replace("c,", "d,").replace('9', "8")].concat();
        node.assert_booked(&longer_file, SKIP, &["receive oil 8"]);
    }
}

#[test]
fn a_kept_entry_is_compared_with_its_returning_row() {
    let (mut node, file) = (Node::with_file(ROWS), ROWS.replace("rice,60", "oil,9"));
    node.assert_booked(&file, KEEP_MISSING, &["receive oil 9"]);
    node.assert_any_error(&(file + "receive,rice,65\n"), "line 4: the row may be an edited form of entry 1 ");
}

#[test]
fn a_row_with_a_new_id_replaces_no_missing_entry() {
    let mut node = Node::with_file("id,kind,item,qty\nG1,receive,diesel,10\nG2,receive,diesel,20\n");
    let file = "id,kind,item,qty\nG2,receive,diesel,20\nG3,receive,diesel,30\n";
    node.assert_refused(file, "--changed-rows skip to keep it");
    node.assert_booked(file, PlanOptions { changed_rows: SKIP.matching_rows, ..SKIP }, &["receive diesel 30"]);
}

#[test]
fn a_new_row_hides_no_cancelled_one() {
    for (header, [first_id, second_id]) in [("id,", ["a,", "b,"]), ("", ["", ""])] {
        let mut node = Node::with_file(&format!("{header}kind,item,qty,status\n{first_id}receive,diesel,40,done\n"));
        let rows = format!("{second_id}receive,diesel,55,done\n{first_id}receive,diesel,0,cancelled\n");
        let error = node.import_file(&format!("{header}kind,item,qty,status\n{rows}"), KEEP_MISSING).unwrap_err();
        assert!(error.starts_with("line 3: the row is cancelled"), "{error}");
    }
}

#[test]
fn the_ids_of_a_tally_sheet_relate_no_other_kind_of_file() {
    let mut node = Node::with_file("id,card,Rice (kg)\n1,17,5\n");
    node.assert_booked("id,kind,item,qty\n1,receive,diesel,40\n", PlanOptions::default(), &["receive diesel 40"]);
}

#[test]
fn an_ignored_edit_is_not_booked_by_the_next_version() {
    let (mut node, file) = (Node::with_file(ROWS), ROWS.replace("60", "65") + "receive,oil,9\n");
    node.assert_booked(&file, PlanOptions { changed_rows: SKIP.matching_rows, ..SKIP }, &["receive oil 9"]);
    node.assert_any_error(&(file + "receive,oil,8\n"), "line 3: the row may be an edited form of entry 1 ");
}

#[test]
fn a_line_that_inherits_the_id_of_a_reversed_one_is_not_booked_again() {
    let kobo_header = "kind,item,qty,_parent_index,_submission__id\n";
    for (header, suffix, id_prefix) in [(kobo_header, ",1,5001", None), ("kind,item,qty\n", "", Some("week-2"))] {
        let [removed_row, kept_row] = ["receive,diesel,40", "receive,rice,60"].map(|row| format!("{row}{suffix}\n"));
        let mut node = Node::new();
        node.options.id_prefix = id_prefix.map(Into::into);
        node.import_file(&format!("{header}{removed_row}{kept_row}"), PlanOptions::default()).unwrap();
        node.submissions[0].state = SubmissionState::Reversed;
        node.assert_any_error(&format!("{header}{kept_row}"), "line 2: the row may be an edited form of entry 1 ");
    }
}

#[test]
fn a_retried_row_is_compared_with_what_was_typed_meanwhile() {
    let file = "date,kind,item,qty,card\n2027-02-10,issue,rice,5,17\n";
    let mut node = Node::with_file(file);
    node.submissions[0].state = SubmissionState::Rejected;
    node.submissions
        .extend(Node::without_sources("id,kind,item,qty,card\n0123456789abcdef,issue,rice,5,17\n").submissions);
    assert!(node.import_file(file, RETRY).unwrap_err().contains("the row equals entry"));
}

#[test]
fn a_file_of_only_the_rejected_rows_needs_no_decision() {
    let mut node = Node::with_file("id,kind,item,qty\na,receive,diesel,40\nb,write_off,rice,60\n");
    node.submissions[1].state = SubmissionState::Rejected;
    node.options.file_stem = "rejected".to_owned();
    node.assert_booked("id,kind,item,qty\nb,write_off,rice,60\n", RETRY, &["write_off rice 60"]);
}

#[test]
fn a_cell_that_a_tally_row_lost_is_noticed() {
    let create_sheet = |cells: &str| format!("id,card,date,Rice (kg),Kerosene (l)\nT1,17,2027-02-10,{cells}\n");
    for create_node in [Node::with_file, Node::without_sources] {
        for cells in [",8", "0,0"] {
            create_node(&create_sheet("8,")).assert_any_error(&create_sheet(cells), "entry 0 of 2027-02-10");
        }
    }
}

#[test]
fn a_reference_is_an_id_only_within_one_file_or_date() {
    let file = "kind,item,qty,to,waybill\ntransfer,rice,500,1,TRK-12\n";
    let mut node = Node::with_file(file);
    node.assert_any_error(&file.replace("12", "21"), "an edited form of entry 0 ");
    node.assert_any_error(&format!("Date: 2027-02-09\n{file}").replace("rice", "diesel"), "entry 0 ");
    let expected = ["transfer rice 70 counterparty=2 reference=TRK-13"];
    node.assert_booked(&format!("{file}transfer,rice,70,2,TRK-13\n"), PlanOptions::default(), &expected);
    node.options.file_stem = "next week".to_owned();
    node.assert_any_error(file, "the row equals entry 0 ");
    node.assert_booked(file, BOOK, &["transfer rice 500 counterparty=1 reference=TRK-12"]);
}

#[test]
fn both_copies_of_an_upload_are_one_submission() {
    for header in ["_index,_id,_uuid", "_parent_index,_submission__id,_submission__uuid"] {
        let create_file = |numbers: &[u32]| {
            let rows = numbers.iter().map(|number| format!("receive,diesel,500,1,{number},a1b2\n"));
            format!("kind,item,qty,{header}\n{}", rows.collect::<String>())
        };
        assert_eq!(Node::with_file(&create_file(&[91, 92])).submissions.len(), 1);
        Node::with_file(&create_file(&[91])).assert_booked(&create_file(&[92]), PlanOptions::default(), &[]);
        Node::without_sources(&create_file(&[91])).assert_booked(&create_file(&[92, 91]), PlanOptions::default(), &[]);
    }
}

#[test]
fn two_numbered_versions_share_a_name() {
    for (first_name, name) in [("Receipts_v1", "Receipts_v2"), ("Receipts (2)", "Receipts (3)")] {
        for has_sources in [true, false] {
            let mut node = Node::new();
            node.options.file_stem = first_name.to_owned();
            node.import_file("kind,item,qty\nreceive,diesel,40\n", PlanOptions::default()).unwrap();
            let earlier = &mut node.submissions[0];
            earlier.source = earlier.source.take().filter(|_| has_sources).or(RowSource::parse(&earlier.id, None));
            node.options.file_stem = name.to_owned();
            node.assert_any_error("kind,item,qty\nreceive,rice,45\n", "an edited form of entry 0 ");
        }
    }
}

#[test]
fn a_renamed_file_of_the_same_day_with_other_quantities_needs_a_decision() {
    let (mut node, file) = (Node::with_file(ROWS), ROWS.replace('0', "5"));
    node.options.file_stem = "unrelated".to_owned();
    node.assert_any_error(&file, "line 3: the row may be an edited form of entry 1 ");
    node.assert_booked(&file, KEEP_MISSING, &["receive diesel 45", "receive rice 65"]);
    node.options.file_stem = "another form".to_owned();
    let other_file = "item,kind,quantity\ndiesel,receive,7\nrice,receive,8\n";
    node.assert_booked(other_file, PlanOptions::default(), &["receive diesel 7", "receive rice 8"]);
}

#[test]
#[should_panic(expected = "known bug: renamed_correction_on_a_later_day")]
fn a_renamed_correction_on_a_later_day_is_not_booked_beside_the_original() {
    let mut node = Node::with_file("kind,item,quantity\nreceive,diesel,40\n");
    node.set_date("2027-02-11");
    node.options.file_stem = "unrelated".to_owned();
    let result = node.import_file("kind,item,quantity\nreceive,diesel,45\n", PlanOptions::default());
    assert!(result.is_err(), "known bug: renamed_correction_on_a_later_day");
}

#[test]
fn a_renamed_correction_is_noticed_by_its_document_or_by_any_date() {
    for (title, name, [value, next_value]) in [
        ("", "Delivery note no.", ["4471", "4472"]),
        ("", "waybill", ["SUP-7", "SUP-8"]),
        ("", "date", ["10/02/2027", "11/02/2027"]),
        ("", "Delivery date", ["2027-02-10", "2027-02-11"]),
        ("GRN: VALUE\n", "remark", ["INV-41", "INV-42"]),
        ("Date: VALUE\n", "remark", ["2027-02-09", "2027-02-11"]),
    ] {
        let create_file = |quantity, value| {
            format!("{title}kind,item,qty,{name}\nreceive,diesel,{quantity},VALUE\n").replace("VALUE", value)
        };
        let mut node = Node::with_file(&create_file(40, value));
        node.set_date("2027-02-11");
        node.options.file_stem = "unrelated".to_owned();
        node.assert_refused(&create_file(45, value), "an edited form of entry 0 ");
        node.assert_booked(&create_file(45, next_value), PlanOptions::default(), &["receive diesel 45"]);
    }
    // These are the same on each day's sheet.
    let file = "Delivery note for depot 0,form of 3 January 2027\nkind,item,qty,Receipt no,note,price\nreceive,diesel,40,1,200 l drums,1200\n";
    let mut node = Node::with_file(file);
    node.set_date("2027-02-11");
    node.options.file_stem = "unrelated".to_owned();
    node.assert_booked(&file.replace("40", "45"), PlanOptions::default(), &["receive diesel 45"]);
}

#[test]
fn a_removed_row_without_a_source_is_noticed_by_its_block_or_its_time() {
    let rows = ["a,receive,diesel,40\n", "b,receive,rice,60\n", "c,write_off,oil,9\n"];
    for (removed_index, has_disk) in [0, 1, 2].into_iter().flat_map(|index| [(index, true), (index, false)]) {
        let file = format!("id,kind,item,qty\n{}", rows.concat());
        let mut node = Node::with_file(&file);
        node.import_file("id,kind,item,qty\nother,receive,kerosene,5\n", PlanOptions::default()).unwrap();
        for (height, submission) in (10..).zip(&mut node.submissions) {
            (submission.source, submission.height) = (None, if has_disk { Some(height) } else { submission.height });
        }
        if !has_disk {
            node.lose_ids();
            node.submissions.iter_mut().for_each(|submission| submission.submitted_unix_ms = 0);
        }
        node.assert_booked(&file, SKIP, &[]);
        let file = file.replace(rows[removed_index], "");
        let error = node.import_file(&file, SKIP).unwrap_err();
        assert!(error.contains(&format!("the file no longer has entry {removed_index} ")), "{error}");
        let file = file + "d,receive,paracetamol,1\n";
        node.assert_booked(&file, KEEP_MISSING, &["receive paracetamol 1"]);
        node.assert_booked(&file, SKIP, &[]);
    }
}

#[test]
fn each_of_many_rows_that_are_removed_from_a_file_of_an_earlier_release_is_named() {
    let create_file = |numbers: &[u64]| {
        let rows = numbers.iter().map(|number| format!("G{number},receive,diesel,{}\n", number + 1));
        format!("id,kind,item,qty\n{}", rows.collect::<String>())
    };
    let mut node = Node::without_sources(&create_file(&[0, 1, 2, 3, 4, 5, 6, 7]));
    for (index, submission) in (0..).zip(&mut node.submissions) {
        // The last row is of a later import.
        let unix_ms = if index < 7 { 60 * index } else { 5000 };
        (submission.height, submission.submitted_unix_ms) = (Some(index), unix_ms);
    }
    let errors = node.run_import(&create_file(&[3]), DEFAULT).unwrap_err();
    let has_error =
        |sequence: &u64| errors.iter().any(|error| error.contains(&format!("no longer has entry {sequence} ")));
    assert_eq!(Vec::from_iter((0..8).filter(has_error)), [0, 1, 2, 4, 5, 6]);
}

#[test]
#[should_panic(expected = "known bug: removed_row_without_source")]
fn another_host_notices_a_removed_row_of_another_block_after_the_node_lost_its_disk() {
    let mut node = Node::with_file(ROWS);
    node.lose_ids();
    node.submissions[1].height = Some(1);
    let result = node.import_file("kind,item,quantity\nreceive,diesel,40\n", SKIP);
    assert!(result.is_err(), "known bug: removed_row_without_source");
}

#[test]
fn a_corrected_expiry_or_lot_is_booked_after_the_reversal() {
    let file = "kind,item,qty,lot,expiry\nreceive,amoxicillin,200,AX7,2028-03-31\n";
    for corrected_file in [file.replace("2028", "2029"), file.replace("AX7", "AX-7")] {
        let mut node = Node::with_file(file);
        node.assert_any_error(&corrected_file, "reverse it and import again");
        node.submissions[0].state = SubmissionState::Reversed;
        assert_eq!(node.import_file(&corrected_file, PlanOptions::default()).unwrap().len(), 1);
        node.assert_booked(&corrected_file, PlanOptions::default(), &[]);
    }
}

#[test]
fn a_reversed_count_can_be_imported_again() {
    let file = "item,counted\ndiesel,19400\n";
    let mut node = Node::with_file(file);
    node.submissions[0].state = SubmissionState::Reversed;
    node.assert_any_error(file, "the row equals the reversed entry 0 ");
    node.assert_booked(file, SKIP, &[]);
    node.assert_booked(file, BOOK, &["count diesel 19400"]);
}

#[test]
fn a_cancelled_row_is_found_whatever_else_changed() {
    let (file, file_with_id) =
        ("kind,item,qty,status\nreceive,diesel,62,done\n", "id,kind,item,qty,status\na,receive,diesel,62,done\n");
    for (file, quantity, has_ids) in [
        (file, "0", true),
        (file, "-", true),
        (file_with_id, "-", true),
        (file_with_id, "62", false),
        (file, "0", false),
        ("item,bin,counted,status\nrice,A,62,done\nrice,B,700,done\n", "62", true),
    ] {
        for id_prefix in [None, Some("week-2".to_owned())] {
            let mut node = Node::new();
            node.options.id_prefix = id_prefix;
            node.import_file(file, PlanOptions::default()).unwrap();
            if !has_ids {
                node.lose_ids();
            }
            let cancelled_file = file.replace("62", quantity).replace("done", "cancelled");
            node.assert_any_error(&cancelled_file, "line 2: the row is cancelled, but is booked as entry 0 ");
        }
    }
}

#[test]
fn a_row_with_an_id_keeps_it_when_its_pack_changes() {
    let file = "id,kind,item,qty,to\nT,transfer,rice,2 bags,1\nT,transfer,diesel,5,1\n";
    let mut node = Node::with_file(file);
    node.options.catalog.as_mut().unwrap().items[0].packs.insert("bag".to_owned(), 50);
    node.assert_booked(file, PlanOptions::default(), &[]);
    node.assert_any_error(&file.replace("2 bags", "3 bags"), "other content");
}

#[test]
fn a_file_whose_units_the_first_release_ignored_is_not_booked_again() {
    let mut node = Node::with_file("kind,item,quantity\nreceive,rice,3\n");
    let id = "import-0123456789abcdef/1";
    (node.submissions[0].id, node.submissions[0].source) = (id.to_owned(), RowSource::parse(id, None));
    node.set_date("2027-02-11");
    node.assert_any_error("kind,item,quantity,UoM\nreceive,rice,3,bags\n", "an edited form of entry 0 ");
    node.assert_booked("kind,item,quantity\nreceive,rice,4\n", PlanOptions::default(), &["receive rice 4"]);
}

#[test]
fn a_count_whose_bins_or_units_the_first_release_ignored_is_not_booked_again() {
    let (bins, bags) = ("item,bin,counted\nrice,A,3\nrice,B,70\n", "item,counted,UoM\nrice,3,bags\n");
    for (file, has_disk) in [(bins, true), (bins, false), (bags, true)] {
        let mut node = Node::with_file("id,item,counted\n1,rice,3\n");
        node.import_file("id,item,counted\n2,rice,70\n", PlanOptions::default()).unwrap();
        for submission in &mut node.submissions {
            submission.id.insert_str(0, "import-0123456789abcdef/");
            submission.source = RowSource::parse(&submission.id, None);
        }
        if !has_disk {
            node.lose_ids();
        }
        node.set_date("2027-02-11");
        node.assert_refused(file, "an edited form of entry ");
        node.assert_booked(&bins.replace("70", "71"), PlanOptions::default(), &["count rice 74"]);
    }
}

#[test]
fn a_confirmation_is_recognized_after_its_waybill_has_left_the_list() {
    for file in ["id,kind,item,qty,waybill\na,confirm,rice,4,WB-77\n", "kind,item,qty,waybill\nconfirm,rice,4,WB-77\n"]
    {
        let mut node = Node::with_file(file);
        node.options.depot.as_mut().unwrap().waybills.clear();
        node.assert_booked(file, PlanOptions::default(), &[]);
        assert!(node.import_file(&file.replace(",4,", ",5,"), BOOK).is_err());
    }
}

#[test]
fn a_row_with_a_new_id_is_not_dropped_for_one_that_left_the_export() {
    let mut node = Node::with_file("id,kind,item,qty\nG1,receive,diesel,200\nG2,receive,rice,5\n");
    let file = "id,kind,item,qty\nG2,receive,rice,5\nG3,receive,diesel,200\n";
    let create_options = |decision| PlanOptions { changed_rows: Some(decision), ..DEFAULT };
    assert!(node.import_file(file, create_options(MatchingRows::Skip)).unwrap_err().contains("under a new id"));
    node.assert_booked(file, create_options(MatchingRows::Book), &["receive diesel 200"]);
}

const TYPED_RECEIPT: &str = "id,kind,item,qty\n0123456789abcdef,receive,diesel,500\n";

#[test]
fn a_row_that_was_taken_for_a_typed_entry_stays_tied_to_it() {
    for (name, [first_id, second_id]) in [("id", ["G1", "G2"]), ("remark", ["", ""])] {
        let header = format!("{name},date,kind,item,qty,status\n");
        let (row, other_row) = (
            format!("{first_id},2027-02-10,receive,diesel,500,done\n"),
            format!("{second_id},2027-02-10,receive,rice,9,done\n"),
        );
        let (mut node, file) = (Node::without_sources(TYPED_RECEIPT), format!("{header}{row}{other_row}"));
        node.assert_booked(&file, SKIP, &["receive rice 9"]);
        node.assert_booked(&file, DEFAULT, &[]);
        let corrected_file = file.replace("500", "550");
        node.assert_refused(&corrected_file, "line 2: the row may be an edited form of entry 0 ");
        node.assert_any_error(&file.replacen("done", "cancelled", 1), "entry 0 of");
        node.assert_any_error(&file.replace(&row, ""), "the file no longer has entry 0 ");
        node.submissions[0].state = SubmissionState::Reversed;
        node.assert_booked(&file, DEFAULT, &[]);
        node.assert_booked(&corrected_file, SKIP, &["receive diesel 550"]);
    }
}

#[test]
fn the_node_and_the_importing_host_each_keep_all_links() {
    for (new_row, is_on_node) in ["", "new,receive,rice,1\n"].into_iter().flat_map(|row| [(row, true), (row, false)]) {
        let create_file = |format_id: fn(u32) -> String| {
            let rows = (100..200).map(|quantity| format!("{},receive,diesel,{quantity}\n", format_id(quantity)));
            format!("id,kind,item,qty\n{}", rows.collect::<String>())
        };
        let mut node = Node::without_sources(&create_file(|number| format!("{number:016}")));
        node.notes = Some(Vec::new());
        let file = create_file(|number| format!("G{number}")) + new_row;
        assert_eq!(node.import_file(&file, SKIP).unwrap().len(), new_row.lines().count());
        let part_count = node.node_notes.len();
        node.assert_booked(&file, DEFAULT, &[]);
        assert_eq!((node.notes.as_ref().unwrap().len(), node.node_notes.len()), (1, part_count));
        assert!(part_count > 1, "the note must exceed one request");
        if is_on_node {
            node.notes = None
        } else {
            node.node_notes.clear()
        }
        for index in [0, 50, 99] {
            let corrected_file = file.replace(&format!(",{}", 100 + index), ",7");
            node.assert_any_error(&corrected_file, &format!("an edited form of entry {index} "));
        }
    }
}

#[test]
fn a_host_copies_the_links_of_another_for_the_case_of_a_lost_disk() {
    let (mut node, file) = (Node::without_sources(TYPED_RECEIPT), "id,kind,item,qty\nG1,receive,diesel,500\n");
    node.assert_booked(file, SKIP, &[]);
    node.notes = Some(Vec::new());
    node.assert_booked(file, DEFAULT, &[]);
    node.lose_ids();
    node.assert_booked(file, DEFAULT, &[]);
    node.assert_refused(&file.replace("500", "550"), "which stands for id \"G1\"");
}

#[test]
fn the_importing_host_notices_any_removed_row_after_the_node_lost_its_disk() {
    let mut node = Node::new();
    node.notes = Some(Vec::new());
    let (first_file, last_row) = ("kind,item,quantity\nreceive,diesel,40\n", "receive,rice,60\n");
    node.import_file(first_file, DEFAULT).unwrap();
    node.import_file(&[first_file, last_row].concat(), DEFAULT).unwrap();
    node.lose_ids();
    node.assert_booked(&[first_file, last_row].concat(), DEFAULT, &[]);
    for (file, sequence) in [(first_file, 1), ("kind,item,quantity\nreceive,rice,60\n", 0)] {
        let error = node.import_file(file, SKIP).unwrap_err();
        assert!(error.contains(&format!("the file no longer has entry {sequence} ")), "{error}");
    }
}

#[test]
fn another_host_knows_the_links_of_an_import_that_submitted_nothing() {
    let (mut node, file) = (Node::without_sources(TYPED_RECEIPT), "id,kind,item,qty\nG1,receive,diesel,500\n");
    node.assert_booked(file, SKIP, &[]);
    node.assert_refused(&file.replace("500", "550"), "an edited form of entry 0 ");
}

#[test]
fn a_renamed_file_without_ids_is_recognized_after_its_pack_changed() {
    let file = "kind,item,qty\nreceive,rice,2 bags\n";
    let mut node = Node::with_file(file);
    node.options.catalog.as_mut().unwrap().items[0].packs.insert("bag".to_owned(), 50);
    node.options.file_stem = "renamed".to_owned();
    node.assert_refused(file, "the row equals entry 0 ");
}

#[test]
fn a_waybill_is_not_sent_again_under_another_id() {
    let file = "id,kind,item,qty,to,waybill\nT-1,transfer,rice,70,2,W-1\n";
    let mut node = Node::with_file(file);
    node.options.file_stem = "renamed".to_owned();
    node.assert_refused(&file.replace("T-1", "7"), "the row equals entry 0 ");
    node.assert_refused(&file.replace("T-1", "7").replace("70", "75"), "an edited form of entry 0 ");
}

#[test]
fn a_skipped_row_behaves_as_one_that_the_import_booked() {
    let create_node = |file: &str| {
        let mut node =
            Node::without_sources("id,kind,item,qty,reason\n0123456789abcdef,write_off,diesel,500,damaged\n");
        node.notes = Some(Vec::new());
        node.assert_booked(file, SKIP, &[]);
        node
    };
    let (header, row) = ("id,kind,item,qty\n", "W1,write_off,diesel,500\n");
    let mut node = create_node(&[header, row].concat());
    node.set_date("2027-02-11");
    node.assert_booked(&[header, "W2,write_off,rice,7\n", row].concat(), DEFAULT, &["write_off rice 7"]);
    node.assert_booked(&[header, "W3,write_off,oil,9\n"].concat(), DEFAULT, &["write_off oil 9"]);
    node.submissions[0].state = SubmissionState::Reversed;
    node.assert_booked(&[header, "W2,write_off,rice,7\n", row].concat(), DEFAULT, &[]);

    let file = "date,kind,item,qty,status\n2027-02-10,write_off,diesel,500,done\n";
    create_node(file).assert_refused(&file.replace("done", "cancelled"), "the row is cancelled");
    create_node(file).assert_booked(file, BOOK, &["write_off diesel 500"]);
    let mut node = create_node(file);
    node.options.file_stem = "renamed".to_owned();
    node.assert_refused(&file.replace("500", "550"), "an edited form of entry 0 ");
}

#[test]
fn each_line_of_a_scanned_basket_has_its_own_link() {
    let mut node = Node::without_sources("id,kind,item,qty,card\nscan,basket,kerosene,1,17\nscan,basket,rice,5,17\n");
    node.notes = Some(Vec::new());
    node.assert_booked("id,card,Rice (kg)\nT1,17,5\n", SKIP, &[]);
    node.options.file_stem = "fuel".to_owned();
    let file = "id,card,Kerosene (l)\nF1,17,1\n";
    node.assert_refused(file, "the row equals entry 0 ");
    node.assert_booked(file, SKIP, &[]);
    node.lose_ids();
    node.assert_booked(file, DEFAULT, &[]);
}

#[test]
fn the_next_file_of_a_name_needs_no_decision_after_the_node_lost_its_disk() {
    let mut node = Node::new();
    node.notes = Some(Vec::new());
    node.import_file("id,kind,item,qty\nG1,receive,diesel,40\n", DEFAULT).unwrap();
    node.lose_ids();
    node.assert_booked("id,kind,item,qty\nG2,receive,oil,7\n", DEFAULT, &["receive oil 7"]);
    node.assert_refused("id,kind,item,qty\nG1,write_off,rice,3\n", "an edited form of entry 0 ");
}

#[test]
fn a_year_or_a_date_is_no_number_of_a_document() {
    for title in [
        "Receipt log 2027",
        "Goods received note - Jan 2027",
        "Receipt 1 January 2027",
        "Receipt log 15 January 2027",
        "Receipt log 1-31 Jan 2027",
    ] {
        let mut node = Node::with_file(&format!("{title}\nkind,item,qty\nreceive,diesel,40\n"));
        node.options.file_stem = "tuesday".to_owned();
        node.assert_booked(&format!("{title}\nkind,item,qty\nreceive,rice,7\n"), DEFAULT, &["receive rice 7"]);
    }
}

#[test]
fn a_corrected_row_is_no_edit_of_a_reversal_whose_id_is_lost() {
    let mut node = Node::with_file(ROWS);
    node.import_file("id,kind,target_sequence\nundo,reverse,1\n", BOOK).unwrap();
    node.lose_ids();
    node.submissions.iter_mut().for_each(|submission| submission.submitted_unix_ms = 0);
    node.submissions[1].state = SubmissionState::Reversed;
    node.assert_booked(&ROWS.replace("60", "65"), SKIP, &["receive rice 65"]);
}

#[test]
fn the_number_of_a_delivery_note_tells_a_correction_from_a_second_delivery() {
    let create_note = |number, quantity| format!("Delivery note {number}\nkind,item,qty\nreceive,rice,{quantity}\n");
    for number in ["2041", "No. 2027"] {
        let mut node = Node::with_file(&create_note(number, 200));
        node.options.file_stem = "second".to_owned();
        node.assert_booked(&create_note("8841", 350), DEFAULT, &["receive rice 350"]);
        node.set_date("2027-02-11");
        node.options.file_stem = "third".to_owned();
        node.assert_refused(&create_note(number, 205), "an edited form of entry 0 ");
    }
}

#[test]
fn the_number_of_a_delivery_note_is_recognized_beside_other_text() {
    let (in_title, in_column) =
        ("TEXT\nkind,item,qty\nreceive,rice,QTY\n", "kind,item,qty,GRN\nreceive,rice,QTY,TEXT\n");
    for (template, text, other_text, is_same) in [
        (in_title, "Delivery note 4512", "Delivery note 4512 (corrected)", true),
        (in_title, "Delivery note 4512,Supplier: WFP", "Delivery note,4512,Supplier: World Food Programme", true),
        (in_title, "Page 1 delivery note 4512 of the truck", "Delivery note no. 4512, driver Amina", true),
        (in_title, "Delivery note 4512 10/02/2027", "Delivery note 4512 of 11 February 2027", true),
        (in_column, "004512", "4512", true),
        (in_column, "INV-0041", "INV 41 rev", true),
        (in_title, "Delivery note 100 234", "Delivery note 100 235", false),
        (in_title, "Delivery note 4512 A", "Delivery note 4512 B", false),
        (in_column, "27 / 4512", "27 - 4512", true),
        (in_column, "7 KL 4512", "7 KL 4512 corrected", true),
        (in_column, "DN 2027 / 001", "DN 2027 / 002", false),
        (in_column, "PO 5512 DN 301", "PO 5512 DN 302", false),
        (in_column, "2027 A17", "2027 A18", false),
        (in_column, "2027/01/14", "2027/01/15", false),
        (in_column, "WFP/2027/FOOD/0012", "WFP/2027/FOOD/0013", false),
        (in_column, "DN/2027/JAN/002", "DN/2027/JAN/003", false),
        (in_column, "DN-4512", "DN-4512 rev 2", true),
        (in_column, "DN-4512", "DN-4512 (2nd copy)", true),
        (in_title, "Delivery note 4513", "Delivery note 4513 v2", true),
        (in_column, "DN-5100", "DN-5100(corrected)", true),
        (in_column, "DN-5100", "DN-5100/WFP-Nairobi", true),
        (in_column, "GRN 2026 ST 041", "GRN 2026 ST 042", false),
        (in_column, "4100 / V12", "4100 / V13", false),
        (in_column, "PO 4200 RD17", "PO 4200 RD18", false),
        (in_column, "4512/1", "4512/2", false),
        (in_column, "4512", "4512/2", false),
        (in_column, "4512", "4512 B", false),
        (in_column, "DN-5100", "DN-5100 9-Jan", true),
        (in_column, "DN-5100", "DN-5100 Jan-27", true),
        (in_column, "DN-5100", "DN-5100 09 01 2027", true),
        (in_column, "DN-5100", "DN-5100-20270109", true),
        (in_column, "DN-41", "DN-41/9/1/27", true),
        (in_column, "PO 5512 DN 301 9/1", "PO 5512 DN 301", true),
        (in_column, "DN-5100 9-Jan-27", "DN-5100 10-Jan-27", true),
        (in_column, "DN-5100/2027-01-09", "DN-5100/2027-01-09", true),
        (in_column, "DN-5100 9-Jan-27", "DN-5101 9-Jan-27", false),
        (in_column, "D123/2027-01-09", "D123/2027-01-10", false),
        (in_column, "100/JAN/02", "100/JAN/03", false),
        (in_title, "Waybill 5103", "Waybill 5103/WFP", true),
        (in_title, "Receipt log 01/01/2025", "Receipt log 01/01/2025", false),
    ] {
        let mut node = Node::with_file(&template.replace("TEXT", text).replace("QTY", "500"));
        node.set_date("2027-02-11");
        node.options.file_stem = "from the supplier".to_owned();
        let result = node.import_file(&template.replace("TEXT", other_text).replace("QTY", "450"), DEFAULT);
        assert_eq!(result.is_err_and(|error| error.contains("an edited form of entry 0 ")), is_same, "{other_text}");
    }
}

#[test]
fn the_number_of_a_delivery_note_is_recognized_before_a_short_date() {
    let is_refused = |remark: &str| {
        let mut node = Node::with_file("kind,item,qty,GRN\nreceive,rice,100,DN-5100\n");
        node.set_date("2027-02-11");
        node.options.file_stem = "from the supplier".to_owned();
        let result = node.import_file(&format!("kind,item,qty,GRN\nreceive,rice,110,DN-5100{remark}\n"), DEFAULT);
        result.is_err_and(|error| error.contains("an edited form of entry 0 "))
    };
    assert!(is_refused(" 9 Jan 2027"));
    assert!(is_refused(" 9-Jan-27") && is_refused("/2027-01-09"));
}
