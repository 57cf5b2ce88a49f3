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
    for expected_count in [ROW_COUNT, 0] {
        let output = cluster.run_command_line(0, "import issues.csv --json");
        assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["applied_count"], expected_count);
        expect_failure(output, "line 2: rejected");
    }
    cluster.write_file("issues.csv", &file.replace("row-0,issue,rice,1", "row-0,issue,rice,2"));
    expect_failure(cluster.run_command_line(0, "import issues.csv"), "line 3: id \"row-0\" was used");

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
    expect_failure(cluster.run_command_line(0, "import receipts.csv"), "line 2: the row equals entry");
    let import_file = || cluster.run_command_line(0, "import receipts.csv --matching-rows skip");
    expect_failure(import_file(), &format!("line 3: the row may be an edited form of entry {sequence} "));
    assert!(cluster.commit_entry(0, "undo", &json!({"kind": "reverse", "target_sequence": sequence})).is_applied());
    assert!(expect_success(import_file()).starts_with("1 applied, 1 imported earlier"));
    assert!(expect_success(import_file()).starts_with("0 applied, 2 imported earlier"));
    assert_eq!(cluster.get_stock(0, 0, "diesel", 0), 20_105);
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
