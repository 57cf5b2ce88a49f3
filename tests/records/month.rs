//! A cooperative's month, through the documented commands and API only. It meets one question for each stocktake, one for
//! each depot's layout with a title, and no other. Every expected figure is computed from the inputs.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::thread;

use rust_xlsxwriter::Workbook;
use serde_json::{Value, json};

use crate::deployment::{CLERK, DEPOT_COUNT, Deployment, SUPERVISOR};
use crate::fixture::{commit_entry, expect_failure, expect_success};

const DEPOT_NAMES: [&str; DEPOT_COUNT] = ["Lakeside", "Mill Road", "Hilltop", "Ford"];
const HOUSEHOLD_COUNT: usize = 20_000;
/// Each collects its ration at its home depot's counter.
const COUNTER_HOUSEHOLDS: Range<usize> = 0..40;
/// Its home is Mill Road, and it collects at Lakeside.
const VISITOR: usize = 101;
/// Lakeside scans its card by mistake.
const WRONG_HOUSEHOLD: usize = 104;
/// They collect on paper at Mill Road. The first has already collected at the counter.
const TALLY_HOUSEHOLDS: [usize; 3] = [1, 201, 205];
/// It collects rice on paper at Hilltop, which is booked in April.
const LATE_HOUSEHOLD: usize = 202;
/// It collects rice at Ford during the stocktake.
const STOCKTAKE_HOUSEHOLD: usize = 203;
/// Ford books this delivery of rice in April, although its count in March has seen it.
const LATE_DELIVERY_KG: f64 = 50.0;
const COUNTED_RICE_KG: f64 = 1499.5;
const RICE_KG_PER_PERSON: f64 = 12.0;
const OIL_L_PER_PERSON: f64 = 0.75;

fn get_card(household: usize) -> String {
    format!("SV-{:04}-{household:05}", 400 + household % 13)
}

fn get_size(household: usize) -> f64 {
    (1 + household % 7) as f64
}

/// Returns a workbook with the comma-separated `rows`, whose numbers are stored as numbers.
fn create_workbook(rows: &str) -> Vec<u8> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    for (row_index, row) in (0..).zip(rows.lines()) {
        for (column_index, cell) in (0..).zip(row.split(',')) {
            match cell.parse::<f64>() {
                Ok(number) => sheet.write(row_index, column_index, number).unwrap(),
                Err(_) => sheet.write(row_index, column_index, cell).unwrap(),
            };
        }
    }
    workbook.save_to_buffer().unwrap()
}

#[test]
fn a_cooperative_runs_a_month_and_accounts_for_every_unit() {
    let rows: String = (0..HOUSEHOLD_COUNT)
        .map(|index| {
            format!("{},José Núñez,{},{}\n", get_card(index), get_size(index), DEPOT_NAMES[index % DEPOT_COUNT])
        })
        .collect();
    let register = create_workbook(&format!("Card Number,Head of household,Household size,Home depot\n{rows}"));
    // The ledger's date is ahead of every wall clock, so only the supervisors' statements move it.
    let mut valley = Deployment::start("2099-03-01", &register);
    valley.set_today("2099-03-01");
    thread::scope(|scope| {
        for depot in 0..DEPOT_COUNT {
            let valley = &valley;
            scope.spawn(move || receive_and_distribute(valley, depot));
        }
    });
    serve_a_visitor_and_a_wrong_card(&valley);
    send_a_convoy(&valley);
    hand_out_on_paper(&mut valley);
    recall_a_lot(&valley);
    count_on_a_sheet(&valley);
    count_through_the_api(&valley);
    book_documents_in_the_next_month(&valley);
    let mut questions = valley.questions.lock().unwrap().clone();
    assert!(questions.drain(..DEPOT_COUNT).all(|question| question.contains("\"Goods received\" on line 1")));
    assert!(matches!(&questions[..], [question] if question.contains("--has-unbooked-documents")), "{questions:#?}");

    // The archive is Ford's, so the other depots' submitters come from the blocks and not from their nodes.
    expect_success(valley.run_command(3, CLERK, "export archive ledger.archive"));
    (0..DEPOT_COUNT).for_each(|depot| valley.stop_node(depot));
    expect_success(valley.run_offline("verify ledger.archive --genesis genesis.json"));
    check_distribution(&valley);
    check_monthly_report(&valley);
    check_recall(&valley);
    check_exceptions(&valley);
}

fn receive_and_distribute(valley: &Deployment, depot: usize) {
    let deliveries = format!(
        "\u{feff}Goods received;;\r\nDepot:;{}\r\n\r\nKind;Item;Qty;UoM;Batch No;Expiry;Supplier\r\n\
         Receive;Rice;60;bags;;;WFP\r\nReceive;Rice;0,5;MT;;;Market\r\nReceive;Vegetable oil;25;tins;;;WFP\r\n\
         Receive;AMOX-250;2;boxes;AMX2409C;07/2099;IDA\r\nReceive;AMOX-250;3;boxes;AMX2501A;01/2100;IDA\r\n\
         Total;AMOX-250;5;boxes\r\n",
        DEPOT_NAMES[depot]
    );
    let file_name = format!("{depot}/deliveries.csv");
    expect_failure(valley.import_file(depot, CLERK, &file_name, &deliveries), "which is a title");
    let summary =
        expect_success(valley.run_command(depot, CLERK, &format!("import {file_name} --source-by name --ignore-text")));
    assert!(summary.starts_with("5 applied, 0 imported earlier"), "{summary}");
    let summary = expect_success(valley.run_command(depot, CLERK, &format!("import {file_name}")));
    assert!(summary.starts_with("0 applied, 5 imported earlier"), "{summary}");
    let baskets = COUNTER_HOUSEHOLDS.skip(depot).step_by(DEPOT_COUNT).map(|index| {
        let (card, size) = (get_card(index).to_lowercase(), get_size(index));
        format!(
            "{index},{card},rice,{} kg\n{index},{card},oil,{} l\n",
            size * RICE_KG_PER_PERSON,
            size * OIL_L_PER_PERSON
        )
    });
    valley
        .write_file(&format!("{depot}/counter.csv"), format!("id,card,item,quantity\n{}", baskets.collect::<String>()));
    expect_success(valley.run_command(
        depot,
        CLERK,
        &format!("import {depot}/counter.csv --kind basket --source-by id"),
    ));
}

fn serve_a_visitor_and_a_wrong_card(valley: &Deployment) {
    let format_issue = |household| format!("issue rice 7.5 kg --household {}", get_card(household));
    valley.submit_entry(0, CLERK, &format_issue(VISITOR));
    expect_failure(valley.run_command(0, CLERK, &format!("submit {}", format_issue(1))), "Mill Road");
    let sequence = valley.submit_entry(0, CLERK, &format_issue(WRONG_HOUSEHOLD));
    valley.submit_entry(0, CLERK, &format!("flag --target-sequence {sequence}"));
    valley.submit_entry(0, SUPERVISOR, &format!("reverse --target-sequence {sequence} --reason-code entry_error"));
}

/// Of ten bags of rice, one is damaged. Of five tins of oil, two go back.
fn send_a_convoy(valley: &Deployment) {
    let waybill = "kind,Waybill No,To,item,quantity,Batch No\ntransfer,WB-77,Hilltop,rice,10 bags,\n\
                   transfer,WB-77,Hilltop,oil,5 tins,\ntransfer,WB-77,Hilltop,AMOX-250,400,AMX2501A\n\
                   transfer,WB-77,Hilltop,AMOX-250,100,\n";
    expect_success(valley.import_file(0, CLERK, "waybill.csv", waybill));
    let arrival = "kind,Waybill No,item,quantity,Batch No,loss reason\nconfirm,WB-77,rice,9 bags,,damaged\n\
                   confirm,WB-77,oil,3 tins,,\nconfirm,WB-77,AMOX-250,400,AMX2501A,\nconfirm,WB-77,AMOX-250,100,AMX2409C,\n";
    valley.write_file("arrival.csv", arrival);
    let result = expect_success(valley.run_command(2, SUPERVISOR, "import arrival.csv --source-by name --json"));
    let number = &serde_json::from_str::<serde_json::Value>(&result).unwrap()["entries"][0]["entry"]["waybill"];
    let number = valley.submit_entry(2, SUPERVISOR, &format!("return --counterparty Lakeside --waybill {number}"));
    valley.submit_entry(0, CLERK, &format!("confirm oil 2 tins --counterparty Hilltop --waybill {number}"));
}

fn hand_out_on_paper(valley: &mut Deployment) {
    valley.apply_operation("set-late-issues true --max-monthly-count 50");
    [2, 3].into_iter().for_each(|depot| valley.stop_node(depot));
    expect_success(valley.run_command(1, CLERK, "submit receive oil 1 tin --no-wait"));
    valley.wait_for_readiness(1, false);
    valley.start_nodes();
    valley.set_today("2099-03-05");
    let rows = TALLY_HOUSEHOLDS.map(|index| {
        let size = get_size(index);
        format!("{},{},{},x\n", get_card(index), size * RICE_KG_PER_PERSON, size * OIL_L_PER_PERSON)
    });
    let titles = "Tally sheet: Mill Road\nDate,4 March 2099\nCard number,rice (kg),Vegetable oil (l),Signature";
    let tally = create_workbook(&format!("{titles}\n{}", rows.concat()));
    // The node remembers the one answer for this layout.
    valley.write_file("tally.xlsx", &tally);
    let answered_import = valley.run_command(1, CLERK, "import tally.xlsx --ignore-other-columns --source-by name");
    expect_failure(answered_import, "requires a supervisor token");
    expect_failure(valley.import_file(0, SUPERVISOR, "tally.xlsx", &tally), "depot is Mill Road");
    let mistyped_tally = format!("{titles}\n{}SV-0400-99999,12,,\n", rows.concat());
    expect_failure(
        valley.import_file(1, SUPERVISOR, "tally.csv", mistyped_tally),
        "line 7: card SV-0400-99999 is not in",
    );
    expect_success(valley.import_file(1, SUPERVISOR, "tally.xlsx", &tally));
}

fn recall_a_lot(valley: &Deployment) {
    valley.submit_entry(2, CLERK, "issue AMOX-250 900 --recipient Sainte-Thérèse");
    valley.apply_operation("recall-lot AMOX-250 AMX2409C");
    valley.submit_entry(2, SUPERVISOR, "write_off AMOX-250 1200 --lot AMX2409C --reason-code recalled");
}

/// Ford counts its rice, and issues more of it before the sheet is typed in.
fn count_on_a_sheet(valley: &Deployment) {
    let sheet = expect_success(valley.run_command(3, SUPERVISOR, "stocktake open"));
    let mut rows = Vec::from_iter(sheet.lines().map(|line| Vec::from_iter(line.split(',').map(str::to_owned))));
    let quantity_index = rows[0].iter().position(|name| name == "quantity").unwrap();
    rows.iter_mut().find(|row| row[1] == "rice").unwrap()[quantity_index] = COUNTED_RICE_KG.to_string();
    let ration = get_size(STOCKTAKE_HOUSEHOLD) * RICE_KG_PER_PERSON;
    valley.submit_entry(3, CLERK, &format!("issue rice {ration} kg --household {}", get_card(STOCKTAKE_HOUSEHOLD)));
    let sheet = Vec::from_iter(rows.iter().map(|row| row.join(","))).join("\n");
    expect_failure(valley.import_file(3, SUPERVISOR, "count.csv", sheet), "--has-unbooked-documents true");
    expect_success(valley.run_command(
        3,
        SUPERVISOR,
        "import count.csv --source-by name --has-unbooked-documents true",
    ));
}

/// A program at Mill Road counts everything, and finds no difference. Only its first request meets a question.
fn count_through_the_api(valley: &Deployment) {
    let client = valley.connect(1, SUPERVISOR);
    let sheet: Value = client.read("/v1/stocktake", &[]).unwrap();
    let rows = sheet["rows"].as_array().unwrap();
    assert_eq!(rows.len(), 4, "{sheet}");
    let mut answer = None;
    for (index, row) in rows.iter().enumerate() {
        let (id, mut count) = (
            format!("count-{index}"),
            json!({
                "kind": "count", "item": row["item"], "lot": row["lot"], "quantity": row["book_quantity"],
                "after_sequence": sheet["after_sequence"],
            }),
        );
        let fields = answer.get_or_insert_with(|| {
            let error = client.submit_entry(&id, &count, 0).unwrap_err();
            let question = error.get_question().filter(|question| question.code == "unbooked_documents").unwrap();
            question.answers.iter().find(|it| it.fields["has_unbooked_documents"] == false).unwrap().fields.clone()
        });
        count.as_object_mut().unwrap().extend(fields.clone());
        assert!(commit_entry(&client, &id, &count).is_applied());
    }
}

fn book_documents_in_the_next_month(valley: &Deployment) {
    valley.apply_operation("set-date 2099-04-02");
    valley.set_today("2099-04-02");
    valley.submit_entry(
        3,
        CLERK,
        &format!("receive rice {LATE_DELIVERY_KG} kg --occurred-on 2099-03-03 --supplier WFP"),
    );
    let (card, ration) = (get_card(LATE_HOUSEHOLD), get_size(LATE_HOUSEHOLD) * RICE_KG_PER_PERSON);
    let tally = format!("id,kind,item,Quantity (kg),Card number,Date\nS2-1,issue,rice,{ration},{card},2099-03-30\n");
    expect_success(valley.import_file(2, SUPERVISOR, "tally-late.csv", tally));
    valley.submit_entry(2, CLERK, &format!("issue rice {ration} kg --household {card}"));
}

/// Returns the `columns` of each row that a report prints.
fn read_report(valley: &Deployment, command_line: &str, columns: &str) -> Vec<String> {
    let text = expect_success(valley.run_offline(&format!("{command_line} ledger.archive")));
    let rows =
        csv::Reader::from_reader(text.as_bytes()).into_deserialize::<HashMap<String, String>>().map(Result::unwrap);
    rows.map(|row| columns.split(',').map(|column| row[column].as_str()).collect::<Vec<_>>().join(",")).collect()
}

/// Returns the depot, the household and the quantity, in kg or l, of each handover of `item` in March.
fn list_handovers(item: &str) -> Vec<(usize, usize, f64)> {
    let ration = if item == "rice" { RICE_KG_PER_PERSON } else { OIL_L_PER_PERSON };
    let households = (COUNTER_HOUSEHOLDS.map(|index| (index % DEPOT_COUNT, index)))
        .chain(TALLY_HOUSEHOLDS.map(|index| (1, index)))
        .chain([(2, LATE_HOUSEHOLD), (3, STOCKTAKE_HOUSEHOLD)].into_iter().filter(|_| item == "rice"));
    let handovers = households.map(|(depot, index)| (depot, index, get_size(index) * ration));
    handovers.chain((item == "rice").then_some((0, VISITOR, 7.5))).collect()
}

/// Returns the quantity of `item` that `depot` handed over in March.
fn sum_issues(item: &str, depot: usize) -> f64 {
    list_handovers(item).into_iter().filter(|handover| handover.0 == depot).map(|handover| handover.2).sum()
}

/// Returns the difference that Ford's count found, before the late delivery explained a part of it.
fn get_count_difference() -> f64 {
    let later_issue = get_size(STOCKTAKE_HOUSEHOLD) * RICE_KG_PER_PERSON;
    COUNTED_RICE_KG - (60.0 * 25.0 + 500.0 - (sum_issues("rice", 3) - later_issue))
}

fn check_distribution(valley: &Deployment) {
    let mut expected_rows = Vec::new();
    for (item, name, unit) in [("rice", "rice", "kg"), ("oil", "Vegetable oil", "l")] {
        for depot_name in DEPOT_NAMES.into_iter().chain([""]) {
            let mut handovers = list_handovers(item);
            handovers.retain(|handover| depot_name.is_empty() || DEPOT_NAMES[handover.0] == depot_name);
            let households: BTreeSet<_> = handovers.iter().map(|handover| handover.1).collect();
            let person_count: f64 = households.iter().copied().map(get_size).sum();
            let quantity: f64 = handovers.iter().map(|handover| handover.2).sum();
            expected_rows.push(format!("{depot_name},{name},{},{person_count},{quantity},{unit}", households.len()));
        }
    }
    expected_rows.extend(["Hilltop", ""].map(|depot_name| format!("{depot_name},Amoxicillin 250 mg,0,0,900,tablet")));
    let columns = "depot_name,item_name,households,persons,quantity,unit";
    assert_eq!(read_report(valley, "report distribution --month 2099-03", columns), expected_rows);
}

fn check_monthly_report(valley: &Deployment) {
    // By item: base units per figure, the quantity that each depot received, and by depot the transfers in and out.
    let items = [
        ("rice", 1000.0, 60.0 * 25.0 + 500.0, [(0.0, 10.0 * 25.0), (0.0, 0.0), (9.0 * 25.0, 0.0), (0.0, 0.0)]),
        ("oil", 1000.0, 25.0 * 4.0, [(2.0 * 4.0, 5.0 * 4.0), (0.0, 0.0), (5.0 * 4.0, 2.0 * 4.0), (0.0, 0.0)]),
        ("AMOX-250", 1.0, 5.0 * 1000.0, [(0.0, 500.0), (0.0, 0.0), (500.0, 0.0), (0.0, 0.0)]),
    ];
    let mut expected_rows = Vec::new();
    for (item, scale, delivery, transfers) in items {
        let mut rows = Vec::from_iter(transfers.into_iter().enumerate().map(|(depot, (transfer_in, transfer_out))| {
            let select = |key, figure| if (item, depot) == key { figure } else { 0.0 };
            let received = delivery + select(("oil", 1), 4.0) + select(("rice", 3), LATE_DELIVERY_KG);
            let issued = if item == "AMOX-250" { select(("AMOX-250", 2), 900.0) } else { sum_issues(item, depot) };
            let (written_off, adjustment) =
                (select(("AMOX-250", 2), 1200.0), select(("rice", 3), get_count_difference() - LATE_DELIVERY_KG));
            let closing = received + transfer_in - transfer_out - issued - written_off + adjustment;
            [
                received,
                transfer_in,
                transfer_out,
                issued,
                written_off,
                adjustment,
                closing,
                select(("rice", 2), 25.0),
                0.0,
            ]
        }));
        rows.push(std::array::from_fn(|column| rows.iter().map(|row| row[column]).sum()));
        expected_rows.extend(
            rows.iter().map(|row| format!("{item},{}", row.map(|figure| (figure * scale).to_string()).join(","))),
        );
    }
    let columns =
        "item,received,transfer_in,transfer_out,issued,written_off,count_adjustment,closing,transit_loss,in_transit";
    assert_eq!(read_report(valley, "report monthly --month 2099-03", columns), expected_rows);
    let april_quantity = get_size(LATE_HOUSEHOLD) * RICE_KG_PER_PERSON * 1000.0;
    let april_rows = read_report(valley, "report monthly --month 2099-04 --depot hilltop", "issued,issued_late");
    assert_eq!(april_rows[0], format!("{april_quantity},0"));
}

fn check_recall(valley: &Deployment) {
    let mut rows =
        read_report(valley, "report recall --item amox-250 --lot amx2409c", "movement,depot_name,recipient,quantity");
    rows[..DEPOT_COUNT].sort();
    let receipts = ["Ford", "Hilltop", "Lakeside", "Mill Road"].map(|depot_name| format!("receive,{depot_name},,2000"));
    assert_eq!(rows[..DEPOT_COUNT], receipts);
    let expected_rows = [
        "transfer_out,Lakeside,,100",
        "transfer_in,Hilltop,,100",
        "issue,Hilltop,Sainte-Thérèse,900",
        "write_off,Hilltop,,1200",
        "in_stock,Lakeside,,1900",
        "in_stock,Mill Road,,2000",
        "in_stock,Ford,,2000",
    ];
    assert_eq!(rows[DEPOT_COUNT..], expected_rows);
    let entries = read_report(valley, "export entries --depot Hilltop", "kind,quantity,lot,submitted_by");
    assert!(entries.contains(&format!("issue,900,AMX2409C,{CLERK}")), "{entries:?}");
}

fn check_exceptions(valley: &Deployment) {
    let format_late_issue = |depot_name, index, ration| {
        format!("late_issue,{depot_name},{},{},,{SUPERVISOR}", get_card(index), get_size(index) * ration)
    };
    let operation = || "operation,Lakeside,,,,".to_owned();
    let mut expected_rows = vec![
        format!("away_from_home,Lakeside,{},7.5,,{CLERK}", get_card(VISITOR)),
        format!("flag,Lakeside,{},,,{CLERK}", get_card(WRONG_HOUSEHOLD)),
        format!("reversal,Lakeside,{},7.5,entry_error,{SUPERVISOR}", get_card(WRONG_HOUSEHOLD)),
        format!("transit_loss,Hilltop,,25,damaged,{SUPERVISOR}"),
        format!("return,Hilltop,,8,,{SUPERVISOR}"),
        operation(),
    ];
    for index in TALLY_HOUSEHOLDS {
        expected_rows
            .extend([RICE_KG_PER_PERSON, OIL_L_PER_PERSON].map(|ration| format_late_issue("Mill Road", index, ration)));
    }
    expected_rows.extend([
        operation(),
        format!("write_off,Hilltop,,1200,recalled,{SUPERVISOR}"),
        format!("count_difference,Ford,,{},,{SUPERVISOR}", get_count_difference()),
    ]);
    let columns = "exception,depot_name,household,quantity,reason,submitted_by";
    assert_eq!(read_report(valley, "report exceptions --month 2099-03", columns), expected_rows);
    let expected_rows = [
        operation(),
        format!("reclassification,Ford,,-{LATE_DELIVERY_KG},,{CLERK}"),
        format_late_issue("Hilltop", LATE_HOUSEHOLD, RICE_KG_PER_PERSON),
    ];
    assert_eq!(read_report(valley, "report exceptions --month 2099-04", columns), expected_rows);
}
