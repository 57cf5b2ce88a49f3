//! Imports whose node changes beside them.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::thread;

use serde_json::{Value, json};
use slotledger_client::{Client, ClientError};

use crate::fixture::{TestCluster, create_command, expect_failure, expect_success, wait_until};

const BOOKED: &str = "--has-unbooked-documents false";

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
                expect_success(cluster.run_command_line(0, &format!("import {name} --source-by columns")))
            });
        }
    });
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_000 + (1..=60).sum::<u64>());
}

#[test]
fn rows_that_are_appended_to_a_file_without_ids_are_booked_once() {
    let cluster = TestCluster::start(4);
    let import_rows = |row_count, options: &str| {
        cluster.write_file("receipts.csv", &format!("kind,item,quantity\n{}", format_receipts("diesel", row_count)));
        cluster.run_command_line(0, &format!("import receipts.csv{options}"))
    };
    assert!(expect_success(import_rows(2, "")).starts_with("2 applied, 0"));
    expect_failure(import_rows(3, ""), ": --source-by columns\n");
    for (row_count, options, expected) in [
        (3, " --source-by columns", "1 applied, 2"),
        (3, "", "0 applied, 3"),
        (5, " --state-dir other-host", "2 applied, 3"),
    ] {
        assert!(expect_success(import_rows(row_count, options)).starts_with(expected));
    }
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_015);
}

#[test]
fn a_row_that_was_taken_for_a_typed_entry_is_not_booked_after_a_correction() {
    let cluster = TestCluster::start(4);
    expect_success(cluster.run_command_line(0, "submit receive diesel 500"));
    let file = "id,kind,item,quantity\nG1,receive,diesel,500\n";
    cluster.write_file("log.csv", file);
    expect_failure(cluster.run_command_line(0, "import log.csv"), "line 2 (receive, 500 l of diesel) may be entry");
    for command_line in ["import log.csv --matching-rows skip", "import log.csv"] {
        assert!(expect_success(cluster.run_command_line(0, command_line)).starts_with("0 applied, 1 imported earlier"));
    }
    cluster.write_file("log.csv", &file.replace("500", "550"));
    for command_line in ["import log.csv", "import log.csv --state-dir other-host"] {
        expect_failure(cluster.run_command_line(0, command_line), "differs from entry");
    }
    let plan: Value = expect_success(cluster.run_command_line(0, "import log.csv --plan --json")).parse().unwrap();
    assert_eq!((plan["changed"].as_array().unwrap().len(), &plan["question"]["code"]), (1, &json!("changed_rows")));
    let listing = expect_success(cluster.run_command_line(0, "import log.csv --plan --changed-rows reverse"));
    assert!(listing.contains("new: line 2 (receive, 550 l of diesel)\nnew: the reversal of entry"), "{listing}");
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_500);
    assert!(
        expect_success(cluster.run_command_line(0, "import log.csv --changed-rows reverse")).contains("1 reversed")
    );
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_550);
}

fn spawn_import(cluster: &TestCluster, file_name: &str) -> Child {
    let (mut command, node) = (create_command(&cluster.get_path("")), &cluster.manifest().nodes[0]);
    command.args(["import", file_name, "--url", &node.url, "--token", &node.token]).args(BOOKED.split(' '));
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
    let import_file = |file: &str| {
        cluster.write_file("log.csv", file);
        cluster.run_command_line(0, &format!("import log.csv --source-by name {BOOKED}"))
    };
    let count = json!({"kind": "count", "item": "rice", "quantity": 99_500, "has_unbooked_documents": false});
    cluster.commit_entry(0, "count", &count);
    expect_failure(
        import_file("item,counted,book_quantity\ndiesel,19990,20000\nrice,99400,99450\n"),
        "nothing was imported",
    );
    let create_log =
        |book: u64| format!("kind,item,quantity,book_quantity\nreceive,rice,7,\ncount,rice,99400,{book}\n");
    expect_failure(import_file(&create_log(99_450)), "nothing was imported");
    expect_success(import_file(&create_log(99_507)));
    assert_eq!(["diesel", "rice"].map(|item| cluster.get_stock(0, 0, item, 0)), [20_000, 99_400]);

    let date = cluster.get_client(0).get_status().unwrap().date;
    let (header, row) = ("id,date,kind,item,quantity,household\n", format!("K1,{date},issue,kerosene,5,17\n"));
    cluster.write_file("issues.csv", &format!("{header}{row}"));
    expect_success(cluster.run_command_line(0, "import issues.csv --source-by id"));
    cluster.write_file("issues.csv", &format!("{header}K0,{date},receive,kerosene,9,\n{row}"));
    expect_failure(cluster.run_command_line(1, "import issues.csv --late"), "line 3 was first sent to depot 0");
    assert_eq!(cluster.get_stock(1, 1, "kerosene", 0), 20_000);
}

#[test]
fn an_untouched_file_without_ids_is_a_repetition_or_a_second_sheet_as_its_user_says() {
    let cluster = TestCluster::start(4);
    let import_file = |options: &str| cluster.run_command_line(0, &format!("import delivery.csv{options}"));
    cluster.write_file("delivery.csv", "kind,item,quantity\nreceive,rice,50\n");
    expect_success(import_file(""));
    expect_failure(import_file(""), "It is a new sheet: --source delivery+2\n");
    for (options, expected) in [
        (" --source delivery+2 --matching-rows book", "1 applied"),
        (" --source delivery+2", "0 applied"),
        (" --source-by name", "0 applied"),
        (" --state-dir other-host", "0 applied"),
    ] {
        let output = expect_success(import_file(options));
        assert!(output.starts_with(expected), "{output}");
    }
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 100_100);
}

#[test]
fn one_machine_imports_equal_files_at_two_depots_after_one_answer() {
    let cluster = TestCluster::start(4);
    let date = cluster.get_client(0).get_status().unwrap().date;
    cluster.write_file("ids.csv", "id,kind,item,quantity\nG1,receive,diesel,40\n");
    cluster.write_file("dated.csv", &format!("date,kind,item,quantity\n{date},receive,rice,60\n"));
    for command_line in ["import ids.csv", "import dated.csv --source-by date"] {
        expect_success(cluster.run_command_line(0, command_line));
        expect_failure(cluster.run_command_line(1, command_line), "book them here too: --separate-events");
        for (depot, option, expected) in
            [(1, " --separate-events", "1"), (1, " --separate-events", "0"), (1, "", "0"), (0, "", "0")]
        {
            let output = expect_success(cluster.run_command_line(depot, &format!("{command_line}{option}")));
            assert!(output.starts_with(&format!("{expected} applied")), "{output}");
        }
        expect_failure(cluster.run_command_line(2, command_line), "was first sent to depot 1");
    }
    for depot in [0, 1] {
        assert_eq!(["diesel", "rice"].map(|item| cluster.get_stock(depot, depot, item, 0)), [20_040, 100_060]);
    }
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
    let output = cluster.run_command_line(0, "import issues.csv --source-by date --json --rejected-rows submit");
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
    assert!(
        expect_success(cluster.run_command_line(0, &format!("import log.csv {BOOKED} --counted-at end")))
            .starts_with("3 applied")
    );
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_015);
}

#[test]
fn a_typed_count_takes_no_row_twice_that_was_imported_since_its_reading() {
    let cluster = TestCluster::start(4);
    let today = cluster.get_client(0).get_status().unwrap().date;
    let count_diesel = |quantity: u64, book_quantity: u64, options: &str| {
        cluster
            .run_command_line(0, &format!("submit count diesel {quantity} --book-quantity {book_quantity} {options}"))
    };
    let import_rows = |name: &str, file: &str| {
        cluster.write_file(name, file);
        expect_success(cluster.run_command_line(0, &format!("import {name} --source-by id --is-counted false")));
    };
    // Each count has seen the goods of the rows that are imported between its reading and its booking.
    let unbooked = "--has-unbooked-documents true";
    import_rows("undated.csv", "id,kind,item,quantity\nu,write_off,diesel,100\n");
    expect_failure(count_diesel(19_900, 20_000, unbooked), "Yes, before the count: --counted-sequences");
    expect_success(count_diesel(19_900, 20_000, &format!("{unbooked} --is-counted true")));
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 19_900);

    import_rows("today.csv", &format!("id,date,kind,item,quantity\nt,{today},write_off,diesel,50\n"));
    let before_row =
        format!("--after-sequence {}", cluster.get_client(0).get_entry("t", 0).unwrap().unwrap().sequence.unwrap() - 1);
    expect_failure(count_diesel(19_850, 19_900, unbooked), &before_row);
    expect_failure(count_diesel(19_850, 19_900, &format!("{unbooked} {before_row}")), "Did these goods move before");
    expect_success(count_diesel(19_850, 19_900, &format!("{unbooked} {before_row} --is-counted true")));
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 19_850);
}

#[test]
fn a_typed_count_of_the_present_stock_follows_earlier_rows_that_cancel_out() {
    let cluster = TestCluster::start(4);
    let yesterday = cluster.get_client(0).get_status().unwrap().date.subtract_days(1);
    cluster.write_file(
        "log.csv",
        &format!("Date: {yesterday}\nkind,item,quantity\nreceive,diesel,50\nwrite_off,diesel,50\n"),
    );
    expect_success(cluster.run_command_line(0, "import log.csv"));
    let count = format!("submit count diesel 19990 --book-quantity 20000 {BOOKED}");
    let answer =
        format!("--after-sequence {}", cluster.get_client(0).get_stocktake().unwrap().content.after_sequence.unwrap());
    expect_failure(cluster.run_command_line(0, &count), &answer);
    expect_success(cluster.run_command_line(0, &format!("{count} {answer}")));
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 19_990);
}

#[test]
fn the_sheet_of_a_stocktake_keeps_the_issues_since_it_was_opened() {
    let cluster = TestCluster::start(4);
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 5, "household": 17});
    cluster.commit_entry(0, "before", &issue);
    let sheet = expect_success(cluster.run_command_line(0, "stocktake open"));
    cluster.commit_entry(0, "after", &issue);
    cluster.write_file("sheet.csv", &sheet.replace("count,rice,,,,", "count,rice,,,99990,"));
    expect_failure(cluster.run_command_line(0, "import sheet.csv"), BOOKED);
    assert!(
        expect_success(cluster.run_command_line(0, &format!("import sheet.csv {BOOKED}"))).starts_with("1 applied")
    );
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 99_985);
}

#[test]
fn unread_columns_of_entries_and_registers_are_asked_about_once() {
    let cluster = TestCluster::start(4);
    for (file, rule, options) in [
        ("id,kind,item,quantity,State\nNUMBER,receive,diesel,40,Done\n", " --source-by id", "--json"),
        ("household,size,State\nNUMBER,4,Enrolled\n", "", "--proposal NUMBER.json"),
    ] {
        let import_file = |number: &str, answer: &str| {
            cluster.write_file("file.csv", &file.replace("NUMBER", number));
            cluster.run_command_line(0, &format!("import file.csv {}{answer}", options.replace("NUMBER", number)))
        };
        expect_failure(import_file("1", ""), "column \"State\", with");
        expect_success(import_file("1", &format!(" --ignore-other-columns{rule}")));
        expect_success(import_file("2", " --state-dir other-host"));
    }
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_080);
}

#[test]
fn a_tally_sheet_beyond_the_monthly_limit_books_nothing_and_no_half_of_a_row() {
    let cluster = TestCluster::start(4);
    cluster.apply_operation("limit", "set-late-issues true --max-monthly-count 3");
    let date = cluster.get_client(0).get_status().unwrap().date;
    cluster.write_file("tally.csv", &format!("Date: {date}\nhousehold,rice,kerosene\n1,5,2\n2,5,2\n3,5,2\n4,5,2\n"));
    let get_stocks = || ["rice", "kerosene"].map(|item| cluster.get_stock(0, 0, item, 0));
    let output = cluster.run_command_line(0, "import tally.csv");
    assert!(!String::from_utf8_lossy(&output.stderr).contains("ignored"), "{output:?}");
    expect_failure(output, "would reject these rows:\n  - line 6: ");
    assert_eq!(get_stocks(), [100_000, 20_000]);
    expect_failure(cluster.run_command_line(0, "import tally.csv --rejected-rows submit"), "line 6: rejected");
    assert_eq!(get_stocks(), [100_000 - 15, 20_000 - 6]);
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
        expect_failure(
            cluster.run_command_line(0, "import tally.csv"),
            &format!("line 3 of {date} (late_issue, 10 kg of rice, card {}) may be entry", cards[0]),
        );
    }
    cluster.write_file("tally.csv", &format!("Date: {date}\nhousehold,rice\n901,10\n800,10\n1,10\n"));
    for command_line in ["import tally.csv --source-by date --matching-rows skip", "import tally.csv"] {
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
        let output = cluster.run_command_line(0, "import convoy.csv --source-by id --matching-rows book");
        let is_booked = cluster.get_client(0).get_entry(&format!("r{reference}"), 0).unwrap().is_some();
        assert_eq!(is_booked, output.status.success(), "{output:?}");
        refusal_count += usize::from(String::from_utf8_lossy(&output.stderr).contains("no room for the submitter"));
    }
    assert!(refusal_count > 0);
}

#[test]
fn a_return_of_a_counted_load_is_asked_about_before_the_first_row_is_booked() {
    let cluster = TestCluster::start(4);
    for (depot, has_count_row) in [(0, false), (2, true)] {
        let transfer = json!({"kind": "transfer", "item": "diesel", "quantity": 500, "counterparty": depot});
        let reply = cluster.commit_entry(1, &format!("load-{depot}"), &transfer);
        let stock = cluster.get_stock(depot, depot, "diesel", reply.height.unwrap());
        let count = format!("count-{depot},count,diesel,{},opening,\n", stock + 500);
        let (header, options) =
            ("id,kind,item,qty,reason_code,waybill\n", "--source-by id --has-unbooked-documents true");
        if !has_count_row {
            cluster.write_file("count.csv", &format!("{header}{count}"));
            expect_success(cluster.run_command_line(depot, &format!("import count.csv {options}")));
        }
        let rows = format!(
            "a-{depot},receive,rice,10,,\n{}b-{depot},return,,,,1-{}\n",
            if has_count_row { &count } else { "" },
            reply.sequence.unwrap()
        );
        cluster.write_file("log.csv", &format!("{header}{rows}"));
        expect_failure(cluster.run_command_line(depot, &format!("import log.csv {options}")), "--is-counted true");
        assert_eq!(cluster.get_client(depot).get_entry(&format!("a-{depot}"), 0).unwrap(), None);
        expect_success(cluster.run_command_line(depot, &format!("import log.csv {options} --is-counted true")));
        assert_eq!(cluster.get_stock(depot, depot, "diesel", 0), stock);
    }
}

#[test]
fn a_register_proposes_only_its_changes_and_has_one_row_for_each_household() {
    let cluster = TestCluster::start(4);
    let import_register = |name: &str, rows: &str| {
        cluster.write_file("register.csv", &format!("household,size\n{rows}"));
        cluster.run_command_line(0, &format!("import register.csv --proposal {name}.json"))
    };
    expect_success(import_register("first", "1,4\n2,3\n3,5\n"));
    cluster.authorize_proposal("first");
    expect_success(cluster.run_command_line(0, "submit replace_card --household 1 --new-card 11"));
    expect_failure(import_register("twice", "11,6\n1,4\n"), "are of one household");
    expect_success(import_register("update", "11,4\n2,30\n3,5\n"));
    let file: serde_json::Value =
        serde_json::from_slice(&std::fs::read(cluster.get_path("update.json")).unwrap()).unwrap();
    let households = file["proposals"][0]["operation"]["register_households"].as_array().unwrap();
    assert_eq!(Vec::from_iter(households.iter().map(|it| &it["size"])), [30]);
}

#[test]
fn a_file_that_is_too_long_for_one_prediction_books_nothing_before_its_question() {
    let cluster = TestCluster::start(4);
    let rows =
        String::from_iter((0..=slotledger_http_api::MAX_SERIES_LENGTH).map(|id| format!("{id},receive,diesel,1\n")));
    cluster.write_file("long.csv", &format!("id,kind,item,quantity\n{rows}"));
    expect_failure(cluster.run_command_line(0, "import long.csv"), "--rejected-rows submit");
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_000);
}
