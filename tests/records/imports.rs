//! Imports whose node changes beside them.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::thread;

use serde_json::{Value, json};
use slotledger_client::{Client, ClientError};

use crate::fixture::{TestCluster, create_command, expect_failure, expect_success, wait_until};

fn format_receipts(item: &str, row_count: u64) -> String {
    (1..=row_count).map(|quantity| format!("receive,{item},{quantity}\n")).collect()
}

#[test]
fn a_file_and_its_copy_are_booked_once_at_the_same_time() {
    let cluster = TestCluster::start(4);
    thread::scope(|scope| {
        for name in ["receipts.csv", "receipts_v2.csv"] {
            cluster.write_file(name, &format!("kind,item,quantity\n{}", format_receipts("diesel", 60)));
            let cluster = &cluster;
            scope.spawn(move || {
                expect_success(cluster.run_command_line(0, &format!("import {name} --matching-rows skip")))
            });
        }
    });
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_000 + (1..=60).sum::<u64>());
}

#[test]
fn rows_that_are_appended_to_a_file_without_ids_are_booked_once() {
    let cluster = TestCluster::start(4);
    for (row_count, expected) in [(2, "2 applied, 0"), (3, "1 applied, 2"), (3, "0 applied, 3"), (5, "2 applied, 3")] {
        cluster.write_file("receipts.csv", &format!("kind,item,quantity\n{}", format_receipts("diesel", row_count)));
        assert!(expect_success(cluster.run_command_line(0, "import receipts.csv")).starts_with(expected));
    }
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_015);
}

#[test]
fn a_row_that_was_taken_for_a_typed_entry_is_not_booked_after_a_correction() {
    let cluster = TestCluster::start(4);
    expect_success(cluster.run_command_line(0, "submit receive diesel 500"));
    let file = "id,kind,item,quantity\nG1,receive,diesel,500\n";
    cluster.write_file("log.csv", file);
    expect_failure(cluster.run_command_line(0, "import log.csv"), "the row equals entry");
    for command_line in ["import log.csv --matching-rows skip", "import log.csv"] {
        assert!(expect_success(cluster.run_command_line(0, command_line)).starts_with("0 applied, 1 imported earlier"));
    }
    cluster.write_file("log.csv", &file.replace("500", "550"));
    for command_line in ["import log.csv", "import log.csv --state-dir other-host"] {
        expect_failure(cluster.run_command_line(0, command_line), "an edited form of entry");
    }
}

fn spawn_import(cluster: &TestCluster, file_name: &str) -> Child {
    let (mut command, node) = (create_command(&cluster.get_path("")), &cluster.manifest().nodes[0]);
    command.args(["import", file_name, "--url", &node.url, "--token", &node.token]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[test]
fn an_import_waits_for_a_node_that_is_down_at_its_start() {
    let mut cluster = TestCluster::start(4);
    cluster.write_file("receipts.csv", &format!("kind,item,quantity\n{}", format_receipts("diesel", 2)));
    cluster.kill_node(0).unwrap();
    expect_failure(cluster.run_command_line(0, "import receipts.csv --timeout-s 2"), "no reply from");
    let mut import = spawn_import(&cluster, "receipts.csv");
    let first_line = BufReader::new(import.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert!(first_line.ends_with("retrying until --timeout-s"), "{first_line}");
    cluster.start_node(0).unwrap();
    assert!(expect_success(import.wait_with_output().unwrap()).starts_with("2 applied"));
}

/// A write for each row would keep the state directory locked for most of an import, also while that is paused.
#[test]
fn an_import_binds_all_rows_to_its_depot_before_it_submits_one() {
    let mut cluster = TestCluster::start(4);
    let rows = String::from_iter((1..=5000).map(|number| format!("G{number},receive,diesel,{number}\n")));
    cluster.write_file("log.csv", &format!("id,kind,item,quantity\n{rows}"));
    (2..4).for_each(|index| cluster.kill_node(index).unwrap());
    let (mut import, client, other_node) =
        (spawn_import(&cluster, "log.csv"), cluster.get_client(0), &cluster.manifest().nodes[1]);
    wait_until("a pending row", || client.get_entry("G1", 0).unwrap());
    import.kill().and_then(|()| import.wait()).unwrap();
    assert_eq!(client.get_entry("G5000", 0).unwrap(), None);
    let other_client = Client::connect(&other_node.url, &other_node.token, &cluster.get_path("client.sqlite")).unwrap();
    let result = other_client.check_other_depots("G5000", |_: &Value| true);
    assert!(matches!(result, Err(ClientError::OtherDepot { first_depot: 0, .. })), "{result:?}");
}

#[test]
fn rows_that_a_lost_disk_held_are_submitted_before_the_later_ones() {
    let mut cluster = TestCluster::start(4);
    let rows = format!("receive,rice,500\n{}count,rice,100500\n", format_receipts("paracetamol", 700));
    cluster.write_file("log.csv", &format!("kind,item,quantity\n{rows}"));
    let client = cluster.get_client(0);
    (1..4).for_each(|index| cluster.kill_node(index).unwrap());
    let import = spawn_import(&cluster, "log.csv");
    wait_until("a pending row", || (client.get_status().ok()?.core.pending_count > 1).then_some(()));
    cluster.kill_node(0).unwrap();
    cluster.replace_node_disk(0, None).unwrap();
    (0..4).for_each(|index| cluster.start_node(index).unwrap());
    assert!(expect_success(import.wait_with_output().unwrap()).starts_with("702 applied"));
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 100_500);
}

#[test]
fn a_row_that_the_node_or_the_client_would_refuse_stops_the_whole_file() {
    let cluster = TestCluster::start(4);
    let count = json!({"kind": "count", "item": "rice", "quantity": 99_500});
    let sequence = cluster.commit_entry(0, "count", &count).sequence.unwrap();
    cluster.write_file("counts.csv", "item,counted,book_quantity\ndiesel,19990,20000\nrice,99400,99450\n");
    expect_failure(cluster.run_command_line(0, "import counts.csv"), "nothing was imported");
    let create_log =
        |book: u64| format!("kind,item,quantity,book_quantity\nreceive,rice,7,\ncount,rice,99400,{book}\n");
    cluster.write_file("log.csv", &create_log(99_450));
    expect_failure(cluster.run_command_line(0, "import log.csv"), "nothing was imported");
    let reversal = format!("kind,target_sequence,item,quantity,book\nreverse,{sequence},,,\ncount,,rice,99400,99500\n");
    cluster.write_file("reversal.csv", &reversal);
    expect_failure(cluster.run_command_line(0, "import reversal.csv"), "nothing was imported");
    cluster.write_file("log.csv", &create_log(99_507));
    expect_success(cluster.run_command_line(0, "import log.csv"));
    assert_eq!(["diesel", "rice"].map(|item| cluster.get_stock(0, 0, item, 0)), [20_000, 99_400]);

    let date = cluster.get_client(0).get_status().unwrap().date;
    let (header, row) = ("id,date,kind,item,quantity,household\n", format!("K1,{date},issue,kerosene,5,17\n"));
    cluster.write_file("issues.csv", &format!("{header}{row}"));
    expect_success(cluster.run_command_line(0, "import issues.csv"));
    cluster.write_file("issues.csv", &format!("{header}K0,{date},receive,kerosene,9,\n{row}"));
    expect_failure(cluster.run_command_line(1, "import issues.csv --late"), "line 3: entry \"K1\" was first sent");
    assert_eq!(cluster.get_stock(1, 1, "kerosene", 0), 20_000);
}

#[test]
fn an_issue_to_a_replaced_card_is_not_made_late() {
    let cluster = TestCluster::start(4);
    let date = cluster.get_client(0).get_status().unwrap().date;
    cluster.apply_operation("household", "set-household 17 4");
    cluster.write_file(
        "cards.csv",
        "kind,household,new_card,item,quantity\nreplace_card,17,SV-1,,\nissue,SV-1,,rice,10\n",
    );
    assert!(expect_success(cluster.run_command_line(0, "import cards.csv")).starts_with("2 applied"));
    cluster.apply_operation("date", &format!("set-date {}", date.add_days(2)));
    expect_success(cluster.run_command_line(0, &format!("date set {} 12:00", date.add_days(2))));
    cluster.write_file("issues.csv", &format!("date,kind,item,quantity,household\n{date},issue,rice,7,17\n"));
    let output = cluster.run_command_line(0, "import issues.csv --json");
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(result["entries"][0]["entry"]["kind"], "issue");
    expect_failure(output, "line 2: rejected");
}

#[test]
fn a_count_follows_the_rows_of_its_file_although_they_restore_its_book_quantity() {
    let cluster = TestCluster::start(4);
    let transfer = json!({"kind": "transfer", "item": "diesel", "quantity": 20, "counterparty": 0});
    let reply = cluster.commit_entry(1, "transfer", &transfer);
    assert_eq!(cluster.get_stock(0, 0, "diesel", reply.height.unwrap()), 20_000);
    let rows = format!(
        "confirm,diesel,20,1-{},,\nissue,diesel,20,,17,\ncount,diesel,20015,,,20000\n",
        reply.sequence.unwrap()
    );
    cluster.write_file("log.csv", &format!("kind,item,quantity,waybill,household,book_quantity\n{rows}"));
    assert!(expect_success(cluster.run_command_line(0, "import log.csv")).starts_with("3 applied"));
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_015);
}

#[test]
fn a_typed_count_is_refused_behind_rows_that_were_imported_since_its_reading() {
    let cluster = TestCluster::start(4);
    let client = cluster.get_client(0);
    let yesterday = client.get_status().unwrap().date.subtract_days(1);
    let count_diesel = |quantity: u64, book_quantity: u64, options: &str| {
        cluster.run_command_line(0, &format!("submit count diesel {quantity} --book-quantity {book_quantity}{options}"))
    };
    let reply = cluster.commit_entry(0, "oil", &json!({"kind": "receive", "item": "oil", "quantity": 1}));
    cluster.write_file("undated.csv", "kind,item,quantity\nwrite_off,diesel,100\n");
    expect_success(cluster.run_command_line(0, "import undated.csv"));
    let options = format!(" --after-sequence {}", reply.sequence.unwrap());
    expect_failure(count_diesel(19_900, 20_000, &options), "this count may include its goods");

    cluster.write_file("dated.csv", &format!("id,date,kind,item,quantity\nw,{yesterday},write_off,diesel,50\n"));
    expect_success(cluster.run_command_line(0, "import dated.csv"));
    expect_failure(count_diesel(19_850, 19_900, ""), "this count may include its goods");

    // Neither a scan nor a row of the present date is known to precede the count.
    expect_success(cluster.run_command_line(0, "submit write_off diesel 7"));
    cluster.write_file("today.csv", "id,kind,item,quantity\nr,receive,diesel,20\n");
    expect_success(cluster.run_command_line(0, "import today.csv"));
    expect_success(count_diesel(19_849, 19_850, ""));
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 19_862);
}

#[test]
fn a_tally_row_is_compared_with_the_scan_of_another_card_of_its_household() {
    let cluster = TestCluster::start(4);
    let date = cluster.get_client(0).get_status().unwrap().date;
    let scan_card = |card: u64| {
        let issue = json!({"kind": "issue", "item": "rice", "quantity": 10, "household": card});
        cluster.commit_entry(0, &format!("scan-{card}"), &issue);
    };
    for card in [900, 800, 1] {
        cluster.apply_operation(&format!("household-{card}"), &format!("set-household {card} 3"));
    }
    scan_card(900);
    for card in [900, 800] {
        cluster.commit_entry(
            0,
            &format!("card-{card}"),
            &json!({"kind": "replace_card", "household": card, "new_card": card + 1}),
        );
    }
    scan_card(801);
    for cards in [&[901][..], &[800], &[901, 1, 2, 3], &[800, 1, 2, 3]] {
        let rows = String::from_iter(cards.iter().map(|card| format!("{card},10\n")));
        cluster.write_file("tally.csv", &format!("Date: {date}\nhousehold,rice\n{rows}"));
        expect_failure(cluster.run_command_line(0, "import tally.csv"), "line 3: the row equals entry");
    }
    cluster.write_file("tally.csv", &format!("Date: {date}\nhousehold,rice\n901,10\n800,10\n1,10\n"));
    for command_line in ["import tally.csv --matching-rows skip", "import tally.csv"] {
        expect_success(cluster.run_command_line(0, command_line));
        assert_eq!(cluster.get_stock(0, 0, "rice", 0), 100_000 - 30);
    }
}

#[test]
fn a_convoy_without_room_for_its_submitter_is_refused_before_any_other_row_is_booked() {
    let cluster = TestCluster::start(4);
    let lots = Vec::from_iter((0..16).map(|number| format!("LOT-{number:03}")));
    let rows = String::from_iter(lots.iter().map(|lot| format!("receive,amoxicillin,1000,{lot},2099-01-31\n")));
    cluster.write_file("lots.csv", &format!("kind,item,qty,lot,expiry\n{rows}"));
    expect_success(cluster.run_command_line(0, "import lots.csv"));
    let mut refusal_count = 0;
    for reference in (0..8).map(|length| "T".repeat(length)) {
        let rows = lots.iter().map(|lot| format!("t{reference},transfer,amoxicillin,1,1,{lot},{reference}\n"));
        let file =
            format!("id,kind,item,qty,to,lot,waybill\nr{reference},receive,rice,5,,,\n{}", String::from_iter(rows));
        cluster.write_file("convoy.csv", &file);
        let output = cluster.run_command_line(0, "import convoy.csv --matching-rows book");
        let is_booked = cluster.get_client(0).get_entry(&format!("r{reference}"), 0).unwrap().is_some();
        assert_eq!(is_booked, output.status.success(), "{output:?}");
        refusal_count += usize::from(String::from_utf8_lossy(&output.stderr).contains("no room for the submitter"));
    }
    assert!(refusal_count > 0);
}

#[test]
fn a_return_behind_an_opening_count_refuses_the_file_before_its_first_row() {
    let cluster = TestCluster::start(4);
    let transfer = json!({"kind": "transfer", "item": "diesel", "quantity": 500, "counterparty": 0});
    let reply = cluster.commit_entry(1, "load", &transfer);
    let stock = cluster.get_stock(0, 0, "diesel", reply.height.unwrap());
    let count = json!({"kind": "count", "item": "diesel", "quantity": stock + 500, "reason_code": "opening"});
    let count_reply = cluster.commit_entry(0, "count", &count);
    let rows = format!("a,receive,rice,10,\nb,return,,,1-{}\nc,receive,rice,100,\n", reply.sequence.unwrap());
    cluster.write_file("log.csv", &format!("id,kind,item,qty,waybill\n{rows}"));
    expect_failure(cluster.run_command_line(0, "import log.csv"), "found a surplus that may be these goods");
    assert_eq!(["a", "c"].map(|id| cluster.get_client(0).get_entry(id, 0).unwrap().is_some()), [false, false]);

    let rows = format!("undo,reverse,{},\nback,return,,1-{}\n", count_reply.sequence.unwrap(), reply.sequence.unwrap());
    cluster.write_file("remedy.csv", &format!("id,kind,target_sequence,waybill\n{rows}"));
    let output = cluster.run_command_line(0, "import remedy.csv");
    assert!(output.status.success(), "{output:?}");
}

#[test]
#[should_panic(expected = "known bug: return_behind_count_in_file")]
fn a_return_behind_an_opening_count_of_its_file_books_all_rows_or_none() {
    let cluster = TestCluster::start(4);
    let transfer = json!({"kind": "transfer", "item": "diesel", "quantity": 500, "counterparty": 0});
    let reply = cluster.commit_entry(1, "load", &transfer);
    let stock = cluster.get_stock(0, 0, "diesel", reply.height.unwrap());
    let rows = format!("a,count,diesel,{},opening,\nb,return,,,,1-{}\n", stock + 500, reply.sequence.unwrap());
    cluster.write_file("log.csv", &format!("id,kind,item,qty,reason_code,waybill\n{rows}"));
    expect_failure(cluster.run_command_line(0, "import log.csv"), "found a surplus that may be these goods");
    assert!(cluster.get_client(0).get_entry("a", 0).unwrap().is_none(), "known bug: return_behind_count_in_file");
}
