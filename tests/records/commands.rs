//! The cases that the story leaves out.

use std::fs;

use serde_json::{Value, json};

use crate::fixture::{TestCluster, create_command, expect_failure, expect_success};

/// More rows than a node queues at once, so that the import must back off.
const ROW_COUNT: u64 = 1500;

#[test]
fn a_dry_run_needs_no_node_and_prints_only_the_entries() {
    let directory = tempfile::tempdir().unwrap();
    let run_dry = |text: &str| {
        fs::write(directory.path().join("entries.csv"), text).unwrap();
        create_command(directory.path()).args(["import", "entries.csv", "--dry-run", "--json"]).output().unwrap()
    };
    let output =
        expect_success(run_dry("Issues\r\nID;Kind;Item;Quantity;Household\r\n007;Issue;Rice;5;17\r\nTotal;;;5\r\n"));
    let expected = json!([{"id": "007", "kind": "issue", "item": "rice", "quantity": 5, "household": 17}]);
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap(), expected);

    let output = run_dry("id,kind,item,quantity\na,receive,rice,x\nb,receive,rice,1\nc,gift,rice,1\n");
    assert!(output.stdout.is_empty());
    expect_failure(output.clone(), "line 2: quantity");
    expect_failure(output, "line 4: kind");
}

#[test]
fn a_large_import_applies_once_and_an_absent_node_is_restored() {
    let mut cluster = TestCluster::start(4);
    cluster.kill_node(3).unwrap();
    let rows: String = (0..ROW_COUNT).map(|card| format!("row-{card},issue,rice,1,{card}\n")).collect();
    let file = format!("id,kind,item,quantity,household\nexcess,issue,rice,51,0\n{rows}");
    cluster.write_file("issues.csv", &file);
    expect_failure(cluster.run_command_line(0, "import issues.csv"), "would reject these rows:\n  - line 2: ");
    for expected_count in [ROW_COUNT, 0] {
        let output = cluster.run_command_line(0, "import issues.csv --json --rejected-rows submit");
        assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["applied_count"], expected_count);
        expect_failure(output, "line 2: rejected");
    }
    cluster.write_file("issues.csv", &file.replace("row-0,issue,rice,1", "row-0,issue,rice,2"));
    expect_failure(
        cluster.run_command_line(0, "import issues.csv"),
        "line 3 (issue, 2 kg of rice, card 0) differs from",
    );

    let archive = expect_success(cluster.run_command_line(0, "export archive ledger.archive --json"));
    let height = serde_json::from_str::<Value>(&archive).unwrap()["height"].as_u64().unwrap();
    let restore_node = |index| {
        let config_path = cluster.directory().get_node_directory(index).join("node.toml");
        cluster.run_offline(&format!("restore ledger.archive --json --config {}", config_path.display()))
    };
    expect_failure(restore_node(0), "another process");
    let summary: Value = serde_json::from_str(&expect_success(restore_node(3))).unwrap();
    assert!((1..height).contains(&summary["previous_height"].as_u64().unwrap()), "{summary}");
    assert_eq!(summary["height"], height);
    cluster.start_node(3).unwrap();
    assert_eq!(cluster.get_stock(3, 0, "rice", height), 100_000 - ROW_COUNT);
}

#[test]
fn an_edited_file_is_refused_until_its_entry_is_reversed() {
    let cluster = TestCluster::start(4);
    cluster.write_file("receipts.csv", "id,kind,item,quantity\nG-1,receive,diesel,40\nG-2,receive,diesel,60\n");
    let result: Value =
        serde_json::from_str(&expect_success(cluster.run_command_line(0, "import receipts.csv --json"))).unwrap();
    let sequence = &result["entries"][1]["sequence"];
    cluster.write_file("receipts.csv", "kind,item,quantity\nreceive,diesel,40\nreceive,diesel,65\n");
    expect_failure(cluster.run_command_line(0, "import receipts.csv"), ": --source receipts");
    let import_file = || cluster.run_command_line(0, "import receipts.csv --source receipts --matching-rows skip");
    expect_failure(import_file(), &format!("line 3 (receive, 65 l of diesel) differs from entry {sequence} "));
    assert!(cluster.commit_entry(0, "undo", &json!({"kind": "reverse", "target_sequence": sequence})).is_applied());
    assert!(expect_success(import_file()).starts_with("1 applied, 1 imported earlier"));
    assert!(expect_success(import_file()).starts_with("0 applied, 2 imported earlier"));
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_105);

    cluster.write_file("receipts.csv", "id,kind,item,quantity,status\nG-1,receive,diesel,40,cancelled\n");
    expect_failure(import_file(), "40 l of diesel) has no row, or a cancelled one");
    expect_success(cluster.run_command_line(0, "import receipts.csv --changed-rows skip"));
}

#[test]
fn officers_schedule_cancel_remove_a_depot_and_hand_over() {
    let cluster = TestCluster::start(5);
    let get_status = || -> Value { cluster.get_client(0).read("/v1/admin", &[]).unwrap() };
    expect_success(cluster.run_command_line(0, "admin propose set-weight 2 9 --output outdated.json --state-dir ."));
    cluster.apply_operation("ration", "set-ration beans --limit 12.5kg --period-days 7 --effective-height 1000000");
    assert_eq!(get_status()["scheduled"][0]["operation"]["set_ration"]["household_limit"], 12_500);
    cluster.apply_operation("cancel", "cancel 0");
    assert_eq!(get_status()["scheduled"], json!([]));
    let command_line = "admin propose set-ration beans --period-days 9 --output period.json --json";
    let file: Value = expect_success(cluster.run_command_line(0, command_line)).parse().unwrap();
    let expected_fields = json!({"item": "beans", "household_limit": null, "period_days": 9, "period_months": null});
    assert_eq!(file["proposals"][0]["operation"], json!({"update": {"set_ration": expected_fields}}));

    let sign_and_submit = |name: &str| {
        for (officer, path) in cluster.manifest().officer_keys.iter().enumerate() {
            let options = format!("--secret-key {} --output {name}.{officer}", path.display());
            expect_success(cluster.run_offline(&format!("admin sign {name}.json {options}")));
        }
        cluster.run_command_line(0, &format!("admin submit {name}.json {name}.0 {name}.1"))
    };
    expect_failure(sign_and_submit("outdated"), "the ledger expects nonce 2");
    expect_failure(cluster.run_command_line(0, "admin submit outdated.json ration.0"), "ration.0 is not a signature");

    cluster.apply_operation("remove", "remove-depot 4");
    let transfer = json!({"kind": "transfer", "item": "rice", "quantity": 1, "counterparty": 4});
    assert!(!cluster.commit_entry(1, "to-removed-depot", &transfer).is_applied());

    expect_success(cluster.run_offline("keygen --output successor"));
    cluster.apply_operation("officers", "set-officers 1 successor.pub");
    expect_success(cluster.run_command_line(0, "admin propose rotate-link-key --output late.json"));
    expect_failure(sign_and_submit("late"), "is not an officer's key");
}

#[test]
fn no_interface_takes_counted_goods_from_the_stock_again() {
    let mut cluster = TestCluster::start(4);
    let date = cluster.get_client(0).get_status().unwrap().date.to_string();
    let late_issue =
        |card: u64| json!({"kind": "late_issue", "item": "rice", "quantity": 8, "household": card, "issued_on": date});
    let submit = format!("submit late_issue rice 8 --household 17 --issued-on {date}");
    let count = json!({"kind": "count", "item": "rice", "quantity": 99_984, "has_unbooked_documents": true});
    let first_reply = cluster.commit_entry(0, "before", &late_issue(16));
    cluster.write_file("late.csv", &format!("kind,item,quantity,household,date\nlate_issue,rice,8,18,{date}\n"));
    let assert_asked = |cluster: &TestCluster| {
        let error = cluster.get_client(0).submit_entry("late", &late_issue(17), 0).unwrap_err();
        assert_eq!(error.get_question().map(|question| question.code.as_str()), Some("counted_goods"), "{error}");
        expect_failure(cluster.run_command_line(0, &submit), "--is-counted true");
        expect_failure(cluster.run_command_line(0, "import late.csv"), "--is-counted true");
    };

    // Without a quorum, the count stays pending.
    (2..4).for_each(|index| cluster.kill_node(index).unwrap());
    cluster.get_client(0).submit_entry("count", &count, 0).unwrap();
    assert_asked(&cluster);
    (2..4).for_each(|index| cluster.start_node(index).unwrap());
    cluster.commit_entry(0, "count", &count);
    assert_asked(&cluster);
    assert_eq!(cluster.commit_entry(0, "before", &late_issue(16)).sequence, first_reply.sequence);
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 99_984);

    expect_success(cluster.run_command_line(0, &format!("{submit} --is-counted true")));
    let household: Value = cluster.get_client(0).read("/v1/households/17", &[]).unwrap();
    assert_eq!((cluster.get_stock(0, 0, "rice", 0), &household["allowances"][0]["used"]), (99_984, &json!(8)));

    expect_success(cluster.run_command_line(0, "submit count rice 99900 --has-unbooked-documents false"));
    expect_success(cluster.run_command_line(0, &format!("{submit} --ignore-later-counts")));
    expect_success(cluster.run_command_line(0, "import late.csv --ignore-later-counts"));
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 99_884);
}

#[test]
fn a_recount_applies_once_and_an_equal_count_of_another_month_applies_again() {
    let cluster = TestCluster::start(4);
    let import_file = |file_name: &str, content: &str| {
        cluster.write_file(file_name, content);
        expect_success(cluster.run_command_line(
            0,
            &format!("import {file_name} --source-by name --has-unbooked-documents false --counted-at end --is-newer-count true"),
        ));
        cluster.get_stock(0, 0, "diesel", 0)
    };
    for id in ["first", "second"] {
        let content = format!("id,item,counted,book_quantity\n{id},diesel,18000,20000\n");
        assert_eq!(import_file(&format!("{id}.csv"), &content), 18_000);
    }
    let date = cluster.get_client(0).get_status().unwrap().date;
    let create_count = |date| format!("item,counted,date\nkerosene,0,{date}\n");
    import_file("earlier.csv", &create_count(date.subtract_days(28)));
    cluster.commit_entry(0, "delivery", &json!({"kind": "receive", "item": "kerosene", "quantity": 480}));
    import_file("later.csv", &create_count(date));
    assert_eq!(cluster.get_stock(0, 0, "kerosene", 0), 0);
}

#[test]
fn paper_records_are_booked_in_the_order_of_their_dates() {
    let cluster = TestCluster::start(4);
    let today = cluster.get_client(0).get_status().unwrap().date;
    let import_rows = |file_name: &str, rows: &[(&str, u16)], answer: &str| {
        let rows: String =
            rows.iter().map(|(row, age_days)| format!("{row},{}\n", today.subtract_days(*age_days))).collect();
        cluster.write_file(file_name, &format!("kind,item,quantity,household,date\n{rows}"));
        cluster.run_command_line(0, &format!("import {file_name} --has-unbooked-documents true {answer}"))
    };
    let (count, late_issue) = (("count,rice,100500,", 5), ("late_issue,rice,8,17", 4));
    expect_success(import_rows("week.csv", &[late_issue, count], ""));
    expect_success(import_rows("week.csv", &[count, late_issue], "--source week"));
    expect_success(import_rows("later.csv", &[("late_issue,rice,7,18", 3)], "--source later"));
    expect_success(import_rows("earlier.csv", &[("late_issue,rice,6,19", 6)], "--source earlier"));
    assert_eq!(cluster.get_stock(0, 0, "rice", 0), 100_500 - 8 - 7);
}
