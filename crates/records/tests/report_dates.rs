//! Reports show each movement on the date on which it happened, however late it was booked.

mod chain;

use std::{collections::BTreeMap, io::Cursor};

use chain::{Chain, create_genesis};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::{Value, json};
use slotledger_ledger::{Acknowledgement, Date, EncodedEntry, Entry, Operation, PrepareError, QueuePreview};
use slotledger_records::{
    archive::{Archive, ArchiveError},
    report::{
        Month, build_distribution_report, build_exception_report, build_monthly_report, build_recall_report,
        build_stock_card, for_each_entry_chunk,
    },
};

const OPENING_DIESEL: i64 = 20_000;
const DAY_COUNT: u16 = 100;
const MAX_DELAY_DAYS: u16 = 60;

fn open_archive(chain: Chain<Vec<u8>>) -> Archive<Cursor<Vec<u8>>> {
    Archive::open(Cursor::new(chain.writer.finish().unwrap())).unwrap()
}

/// Returns the comma-separated `columns` of each of `rows`.
fn select_columns(rows: impl Serialize, columns: &str) -> Vec<String> {
    let format_cell = |cell: &Value| if cell.is_null() { String::new() } else { cell.to_string().replace('"', "") };
    let format_row = |row: &Value| Vec::from_iter(columns.split(',').map(|name| format_cell(&row[name]))).join(",");
    json!(rows).as_array().unwrap().iter().map(format_row).collect()
}

fn create_count(quantity: i64) -> Value {
    json!({"kind": "count", "item": "diesel", "quantity": quantity, "has_unbooked_documents": true})
}

/// Returns the figures that the monthly report must have, by month and column, for a random history of one shelf.
fn append_random_history(chain: &mut Chain<Vec<u8>>, rng: &mut ChaCha8Rng) -> BTreeMap<(Month, &'static str), i64> {
    let (mut figures, mut documents) = (BTreeMap::new(), BTreeMap::<Date, Vec<(Value, bool)>>::new());
    let (mut shelf_quantity, mut unseen_loss, start_date) = (OPENING_DIESEL, 0, chain.ledger().date());
    for day in 0..DAY_COUNT + 2 * MAX_DELAY_DAYS {
        let date = start_date.add_days(day);
        chain.append_date(date);
        let mut add_figure = |column, quantity| *figures.entry((date.into(), column)).or_default() += quantity;
        let (quantity, is_working_day) = (rng.random_range(1..100), day < DAY_COUNT);
        let (mut request, column, sign) = match rng.random_range(0..4) {
            0 => (json!({"kind": "receive", "occurred_on": date}), "received", 1),
            1 => (json!({"kind": "write_off", "occurred_on": date}), "written_off", -1),
            2 => (json!({"kind": "issue", "recipient": "generator-1", "occurred_on": date}), "issued", -1),
            _ => (json!({"kind": "late_issue", "household": 7, "issued_on": date}), "issued", -1),
        };
        (request["item"], request["quantity"]) = ("diesel".into(), quantity.into());
        let is_mistake = rng.random_ratio(1, 5);
        if is_working_day {
            let booking_date = date.add_days(rng.random_range(0..MAX_DELAY_DAYS) * rng.random_range(0..2));
            documents.entry(booking_date).or_default().push((request, is_mistake));
            let (change, loss) = (if is_mistake { 0 } else { quantity }, rng.random_range(0..3));
            add_figure(column, change);
            (shelf_quantity, unseen_loss) = (shelf_quantity + sign * change - loss, unseen_loss + loss);
        }
        for (mut request, is_mistake) in documents.remove(&date).unwrap_or_default() {
            // A count is the last event of its day, and no goods move back when a mistake is reversed.
            if request["kind"] == "reverse"
                || request["occurred_on"] != json!(date) && request["issued_on"] != json!(date)
            {
                request["is_counted"] = true.into();
            }
            let sequence = chain.apply_request(0, "Bao", request);
            if is_mistake {
                let reversal = json!({"kind": "reverse", "target_sequence": sequence});
                documents
                    .entry(date.add_days(rng.random_range(1..MAX_DELAY_DAYS)))
                    .or_default()
                    .push((reversal, false));
            }
        }
        if is_working_day && rng.random_ratio(1, 12) {
            chain.apply_request(0, "Bao", create_count(shelf_quantity));
            add_figure("count_adjustment", -std::mem::take(&mut unseen_loss));
        }
    }
    figures
}

#[test]
fn each_month_has_its_physical_movements_and_only_the_true_count_differences() {
    let mut reclassified_count = 0;
    for seed in 0..8 {
        let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
        let figures = append_random_history(&mut chain, &mut ChaCha8Rng::seed_from_u64(seed));
        let (archive, mut stock) = (open_archive(chain), OPENING_DIESEL);
        for month in (1..=7).map(|number| format!("2025-{number:02}").parse().unwrap()) {
            let columns = ["received", "issued", "written_off", "count_adjustment"];
            let [received, issued, written_off, adjustment] =
                columns.map(|it| *figures.get(&(month, it)).unwrap_or(&0));
            let closing = stock + received - issued - written_off + adjustment;
            let rows = build_monthly_report(&archive, month, Some(0)).unwrap().rows;
            let rows = select_columns(&rows[4..5], "item,opening,received,issued,written_off,count_adjustment,closing");
            assert_eq!(
                rows,
                [format!("diesel,{stock},{received},{issued},{written_off},{adjustment},{closing}")],
                "seed {seed}, {month}"
            );

            let card = build_stock_card(&archive, Some(month), 0, "diesel").unwrap();
            assert_eq!([card.opening, card.closing], [stock, closing].map(i128::from), "seed {seed}, {month}");
            assert!(card.rows.is_sorted_by_key(|row| row.position.date));
            assert!(card.rows.iter().all(|row| Month::from(row.position.date) == month));
            reclassified_count += card.rows.iter().filter(|row| row.corrected_count.is_some()).count();

            let rows = build_distribution_report(&archive, month, Some(0)).unwrap().rows;
            assert_eq!(select_columns(rows, "quantity"), Vec::from_iter((issued > 0).then(|| issued.to_string())));
            stock = closing;
        }
    }
    assert!(reclassified_count > 100, "{reclassified_count}");
}

#[test]
fn a_late_delivery_note_explains_the_surplus_of_the_count_after_it() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    chain.append_date("2025-01-31".parse().unwrap());
    let count = chain.apply_request(0, "Bao", create_count(OPENING_DIESEL + 400 - 30));
    chain.append_date("2025-02-03".parse().unwrap());
    let receipt = json!({
        "kind": "receive", "item": "diesel", "quantity": 400, "occurred_on": "2025-01-20", "supplier": "WFP", "reference": "DN-7",
    });
    chain.apply_request(0, "Amina", receipt);
    chain.apply_request(0, "Bao", json!({"kind": "write_off", "item": "diesel", "quantity": 30, "is_counted": true}));
    let (archive, [january, february]) = (open_archive(chain), ["2025-01", "2025-02"].map(|it| it.parse().unwrap()));

    let rows = build_stock_card(&archive, Some(january), 0, "diesel").unwrap().rows;
    let expected_rows = [
        "2025-01-20,2025-02-03,receive,400,20400,WFP,DN-7,".to_owned(),
        "2025-01-31,2025-02-03,write_off,-30,20370,,,".to_owned(),
        "2025-01-31,2025-01-31,count_adjustment,370,20740,,,".to_owned(),
        format!("2025-01-31,2025-02-03,count_adjustment,-400,20340,WFP,DN-7,{count}"),
        format!("2025-01-31,2025-02-03,count_adjustment,30,20370,,,{count}"),
    ];
    assert_eq!(
        select_columns(rows, "date,booked_on,movement,change,balance,supplier,reference,corrected_count"),
        expected_rows
    );
    for (month, expected) in [(january, "400,30,0,20370,2025-01-31"), (february, "0,0,0,20370,")] {
        let rows = build_monthly_report(&archive, month, Some(0)).unwrap().rows;
        assert_eq!(
            select_columns(&rows[4..5], "received,written_off,count_adjustment,closing,last_counted_on"),
            [expected]
        );
    }

    let rows = build_exception_report(&archive, february, None, |_, _| String::new()).unwrap().rows;
    let expected_rows = [
        format!("reclassification,-400,2025-01-31,count {count} had already reflected this receive"),
        "write_off,30,2025-01-31,".to_owned(),
        format!("reclassification,30,2025-01-31,count {count} had already reflected this write_off"),
    ];
    assert_eq!(select_columns(rows, "exception,quantity,occurred_on,detail"), expected_rows);

    let mut rows = Vec::new();
    let push_rows = |chunk| {
        rows.extend(chunk);
        Ok::<_, ArchiveError>(())
    };
    for_each_entry_chunk(&archive, None, Some(0), push_rows).unwrap();
    let rows = select_columns(rows, "kind,occurred_on,supplier,reference,has_unbooked_documents");
    assert_eq!(rows, ["count,,,,true", "receive,2025-01-20,WFP,DN-7,", "write_off,,,,"]);
}

#[test]
fn exported_entries_omit_those_that_nodes_generate() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    chain.append_date("2025-02-03".parse().unwrap());
    let acknowledgement = Entry::from(Acknowledgement { height: 1 }).encode().unwrap();
    chain.append_entries(vec![(0, EncodedEntry::boot(1)), (0, acknowledgement)], false);
    chain.apply_request(0, "Amina", json!({"kind": "message", "text": "The road is open"}));
    let mut rows = Vec::new();
    let push_rows = |chunk| {
        rows.extend(chunk);
        Ok::<_, ArchiveError>(())
    };
    for_each_entry_chunk(&open_archive(chain), None, None, push_rows).unwrap();
    assert_eq!(select_columns(rows, "kind"), ["message"]);
}

#[test]
fn a_recall_names_the_supplier_and_the_true_dates() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    chain.append_date("2025-02-03".parse().unwrap());
    for mut request in [
        json!({"kind": "receive", "expires_on": "2030-01-31", "occurred_on": "2025-01-20", "supplier": "IDA", "reference": "DN-8"}),
        json!({"kind": "transfer", "counterparty": 1, "occurred_on": "2025-01-25"}),
    ] {
        (request["item"], request["lot"], request["quantity"]) = ("amoxicillin".into(), "A1".into(), 90.into());
        chain.apply_request(0, "Amina", request);
    }
    let archive = open_archive(chain);
    let rows = build_recall_report(&archive, "amoxicillin", &"A1".parse().unwrap()).unwrap();
    let expected_rows =
        ["2025-01-20,2025-02-03,receive,IDA,DN-8", "2025-01-25,2025-02-03,transfer_out,,", "2025-02-03,,in_transit,,"];
    assert_eq!(select_columns(rows, "date,booked_on,movement,supplier,reference"), expected_rows);
    let rows = build_monthly_report(&archive, "2025-01".parse().unwrap(), Some(1)).unwrap().rows;
    assert_eq!(select_columns(&rows[6..], "item,in_transit"), ["amoxicillin,90"]);
}

/// Returns the `columns` of depot 0's diesel in January, February and March.
fn list_monthly_figures(chain: Chain<Vec<u8>>, columns: &str) -> [String; 3] {
    let archive = open_archive(chain);
    ["2025-01", "2025-02", "2025-03"].map(|month| {
        let rows = build_monthly_report(&archive, month.parse().unwrap(), Some(0)).unwrap().rows;
        select_columns(&rows[4..5], columns).remove(0)
    })
}

#[test]
fn reversal_of_a_replaced_count_corrects_both_differences() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    let mistyped_count = chain.apply_request(0, "Bao", create_count(2000));
    chain.append_date("2025-02-10".parse().unwrap());
    chain.apply_request(0, "Bao", create_count(19_990));
    chain.append_date("2025-03-10".parse().unwrap());
    chain.apply_request(0, "Bao", json!({"kind": "reverse", "target_sequence": mistyped_count, "is_counted": true}));
    assert_eq!(list_monthly_figures(chain, "count_adjustment,closing"), ["0,20000", "-10,19990", "0,19990"]);
}

#[test]
fn counted_load_arrives_before_the_count_and_goes_back_after_it() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    let transfer = json!({"kind": "transfer", "item": "diesel", "quantity": 400, "counterparty": 0});
    let waybill = chain.apply_request(1, "Amina", transfer);
    chain.append_date("2025-02-10".parse().unwrap());
    chain.apply_request(0, "Bao", create_count(20_400));
    chain.append_date("2025-03-10".parse().unwrap());
    chain.apply_request(0, "Bao", json!({"kind": "return", "counterparty": 1, "waybill": waybill, "is_counted": true}));
    let figures = list_monthly_figures(chain, "transfer_in,transfer_out,count_adjustment,closing,in_transit");
    assert_eq!(figures, ["0,0,0,20000,400", "400,0,0,20400,0", "0,400,0,20000,0"]);
}

#[test]
fn undated_transfer_leaves_no_later_than_its_goods_arrive() {
    for (has_waybill, is_reversed, expected) in [
        (true, false, ["0,0,20000", "70,20,19930", "400,0,19530"]),
        (false, false, ["0,0,20000", "470,420,19530", "0,0,19530"]),
        (false, true, ["0,0,20000", "0,0,20000", "470,0,19530"]),
    ] {
        let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
        chain.append_date("2025-03-04".parse().unwrap());
        let [_, waybill] = [400, 70].map(|quantity| {
            let transfer = json!({"kind": "transfer", "item": "diesel", "quantity": quantity, "counterparty": 1});
            chain.apply_request(0, "Amina", transfer)
        });
        let confirmation = json!({
            "kind": "confirm", "item": "diesel", "counterparty": 0, "occurred_on": "2025-02-27",
            "quantity": if has_waybill { 20 } else { 420 }, "waybill": has_waybill.then_some(waybill),
        });
        let sequence = chain.apply_request(1, "Bao", confirmation);
        if is_reversed {
            chain.apply_request(1, "Bao", json!({"kind": "reverse", "target_sequence": sequence}));
        }
        let archive = open_archive(chain);
        let actual = ["2025-01", "2025-02", "2025-03"].map(|month| {
            let rows = build_monthly_report(&archive, month.parse().unwrap(), None).unwrap().rows;
            let rows = Vec::from_iter(rows.into_iter().filter(|row| row.item == "diesel"));
            assert!(rows[1].in_transit >= 0, "{:?}", rows[1]);
            let card = build_stock_card(&archive, Some(month.parse().unwrap()), 0, "diesel").unwrap();
            assert_eq!(card.closing, rows[0].closing);
            format!("{},{},{}", rows[0].transfer_out, rows[1].transfer_in, rows[0].closing)
        });
        assert_eq!(actual, expected, "has_waybill {has_waybill}, is_reversed {is_reversed}");
    }
}

#[test]
fn undated_entry_precedes_the_backdated_count_that_includes_it() {
    for (is_counted, is_reversed, expected) in [
        (true, false, ["600,-5,20595", "0,0,20595", "0,0,20595"]),
        (false, false, ["0,-5,19995", "600,0,20595", "0,0,20595"]),
        (true, true, ["0,0,20000", "600,0,20600", "0,0,20600"]),
    ] {
        let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
        chain.history = Some(Vec::new());
        chain.append_date("2025-02-02".parse().unwrap());
        chain.apply_request(0, "Amina", json!({"kind": "receive", "item": "diesel", "quantity": 600}));
        chain.append_date("2025-03-01".parse().unwrap());
        let mut count = create_count(OPENING_DIESEL - 5 + if is_counted { 600 } else { 0 });
        (count["counted_on"], count["is_counted"]) = ("2025-01-31".into(), is_counted.into());
        let sequence = chain.apply_prepared_request(count);
        if is_reversed {
            chain.apply_request(0, "Bao", json!({"kind": "reverse", "target_sequence": sequence}));
        }
        let actual = list_monthly_figures(chain, "received,count_adjustment,closing");
        assert_eq!(actual, expected, "is_counted {is_counted}, is_reversed {is_reversed}");
    }
}

#[test]
fn reversal_of_an_undated_entry_corrects_the_month_of_that_entry() {
    // With a count before it, the receipt is reclassified and has that count's date.
    for has_count in [false, true] {
        let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
        if has_count {
            chain.apply_request(0, "Bao", create_count(OPENING_DIESEL));
        }
        chain.append_date("2025-02-28".parse().unwrap());
        let receipt = json!({"kind": "receive", "item": "diesel", "quantity": 5000, "is_counted": has_count});
        let sequence = chain.apply_request(0, "Bao", receipt);
        chain.append_date("2025-03-01".parse().unwrap());
        chain.apply_request(0, "Bao", json!({"kind": "reverse", "target_sequence": sequence, "is_counted": has_count}));
        assert_eq!(list_monthly_figures(chain, "received,count_adjustment,closing"), ["0,0,20000"; 3], "{has_count}");
    }
}

/// Books a count on 31 January and one on 7 February. Returns the chain, and a delivery of 31 January that only the second
/// count has found.
fn create_chain_with_late_delivery(has_unbooked_documents: bool) -> (Chain<Vec<u8>>, Value) {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    chain.history = Some(Vec::new());
    chain.append_date("2025-01-31".parse().unwrap());
    let mut count = create_count(OPENING_DIESEL);
    count["has_unbooked_documents"] = has_unbooked_documents.into();
    chain.apply_request(0, "Bao", count);
    chain.append_date("2025-02-07".parse().unwrap());
    chain.apply_request(0, "Bao", create_count(OPENING_DIESEL + 400));
    (chain, json!({"kind": "receive", "item": "diesel", "quantity": 400, "occurred_on": "2025-01-31"}))
}

fn list_adjusted_figures(mut chain: Chain<Vec<u8>>) -> [String; 3] {
    chain.append_date("2025-03-01".parse().unwrap());
    list_monthly_figures(chain, "count_adjustment,closing")
}

#[test]
fn late_document_follows_a_count_of_its_day_that_found_all_documents_booked() {
    let (mut chain, receipt) = create_chain_with_late_delivery(false);
    chain.apply_prepared_request(receipt);
    assert_eq!(list_adjusted_figures(chain), ["0,20400"; 3]);
}

#[test]
fn late_document_follows_a_count_of_its_day_that_had_other_unbooked_documents() {
    for (answer_index, expected) in [(0, ["-400,20000", "400,20400", "0,20400"]), (1, ["0,20400"; 3])] {
        let (mut chain, mut receipt) = create_chain_with_late_delivery(true);
        let (request, history) = (serde_json::from_value(receipt.clone()).unwrap(), chain.history.as_ref().unwrap());
        let result = QueuePreview::new(chain.ledger(), 0).prepare_entry(&request, &history[..]);
        let Err(PrepareError::Question(question)) = result else { panic!("expected a question, got {result:?}") };
        assert!(question.text.contains("arrive before the count") && question.text.contains("of 31 January"));
        receipt.as_object_mut().unwrap().extend(question.answers[answer_index].fields.clone());
        chain.apply_prepared_request(receipt);
        assert_eq!(list_adjusted_figures(chain), expected);
    }
}

#[test]
#[should_panic(expected = "known bug: the ledger has forgotten a count with unbooked documents")]
fn late_document_is_ordered_against_a_count_of_its_day_that_many_incomplete_ones_have_followed() {
    let (mut chain, receipt) = create_chain_with_late_delivery(true);
    let mut count = create_count(OPENING_DIESEL + 400);
    count["has_unbooked_documents"] = true.into();
    for day_count in 1..=34 {
        chain.append_date("2025-02-07".parse::<slotledger_ledger::Date>().unwrap().add_days(day_count));
        chain.apply_request(0, "Bao", count.clone());
    }
    let (request, history) = (serde_json::from_value(receipt).unwrap(), chain.history.as_ref().unwrap());
    let result = QueuePreview::new(chain.ledger(), 0).prepare_entry(&request, &history[..]);
    let is_asked = matches!(result, Err(PrepareError::Question(question)) if question.text.contains("of 31 January"));
    assert!(is_asked, "known bug: the ledger has forgotten a count with unbooked documents");
}

#[test]
fn reversal_corrects_no_count_whose_cut_off_precedes_its_target() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    chain.history = Some(Vec::new());
    chain.append_date("2025-01-31".parse().unwrap());
    let mut count = create_count(OPENING_DIESEL);
    count["after_sequence"] = (chain.ledger().get_next_sequence(0) - 1).into();
    let write_off = json!({"kind": "write_off", "item": "diesel", "quantity": 3000, "occurred_on": "now"});
    let sequence = chain.apply_prepared_request(write_off);
    chain.apply_prepared_request(count);
    chain.append_date("2025-02-07".parse().unwrap());
    chain.apply_prepared_request(create_count(OPENING_DIESEL));
    chain.apply_prepared_request(json!({"kind": "reverse", "target_sequence": sequence, "is_counted": true}));
    assert_eq!(list_adjusted_figures(chain), ["0,20000"; 3]);
}

#[test]
fn reversal_of_a_late_document_corrects_the_same_count() {
    for has_unbooked_documents in [false, true] {
        let (mut chain, mut receipt) = create_chain_with_late_delivery(has_unbooked_documents);
        receipt["is_counted"] = false.into();
        let sequence = chain.apply_prepared_request(receipt);
        chain.apply_prepared_request(json!({"kind": "reverse", "target_sequence": sequence, "is_counted": true}));
        assert_eq!(list_adjusted_figures(chain), ["0,20000", "400,20400", "0,20400"], "{has_unbooked_documents}");
    }
}

#[test]
fn counted_stock_move_leaves_its_depot_when_it_arrives() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(5, Vec::new()));
    chain.apply_request(1, "Bao", create_count(2 * OPENING_DIESEL));
    chain.append_date("2025-03-01".parse().unwrap());
    let items = vec!["diesel".to_owned()];
    let operation = Operation::MoveStatedStock {
        from: 4,
        to: 1,
        is_counted: true,
        items,
        end_sequence: chain.ledger().get_next_sequence(1),
    };
    chain.append_while_suspended(4, operation);
    let card = build_stock_card(&open_archive(chain), Some("2025-01".parse().unwrap()), 4, "diesel").unwrap();
    assert_eq!(card.closing, 0);
}

#[test]
fn transfer_that_states_a_later_date_than_its_arrival_leaves_on_that_of_the_arrival() {
    let mut chain = Chain::new(Vec::new(), &create_genesis(4, Vec::new()));
    chain.append_date("2025-02-03".parse().unwrap());
    for (depot, kind, date) in [(0, "transfer", "2025-02-02"), (1, "confirm", "2025-01-30")] {
        let request =
            json!({"kind": kind, "item": "diesel", "quantity": 400, "counterparty": 1 - depot, "occurred_on": date});
        chain.apply_request(depot, "Bao", request);
    }
    chain.append_date("2025-03-01".parse().unwrap());
    assert_eq!(list_monthly_figures(chain, "closing"), ["19600"; 3]);
}
