//! Supervisors register, split and merge households, and officers review that, on real processes.

use serde_json::{Value, json};

use crate::fixture::{TestCluster, expect_failure, expect_success};

#[test]
fn provisional_households_are_fed_listed_reviewed_and_reported() {
    let cluster = TestCluster::start(4);
    let submit_entry = |depot, arguments: &str| cluster.run_command_line(depot, &format!("submit {arguments} --json"));
    let apply_entry = |depot, arguments: &str| -> Value {
        let reply: Value = expect_success(submit_entry(depot, arguments)).parse().unwrap();
        assert_eq!(reply["outcome"], "applied", "{reply}");
        reply
    };
    let request = json!({"kind": "register", "household": "SV-1", "size": 6});
    assert!(!cluster.commit_entry(1, "early", &request).is_applied());
    cluster.apply_operation("enable", "set-registration true --daily-count 10 --max-size 8");
    assert!(expect_success(cluster.run_command_line(0, "admin status")).contains("may make 10 changes"));

    let registration = apply_entry(1, "register --household sv-1 --size 6");
    apply_entry(1, "issue rice 300 --household SV-1");
    let split = apply_entry(2, "split-household --household SV-1 --new-card SV-2 --size 4");
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": "SV-2"});
    assert!(!cluster.commit_entry(2, "again", &issue).is_applied());
    apply_entry(2, "issue beans 4 kg --household SV-2");
    apply_entry(3, "register --household 77 --size 8");
    let mistake = apply_entry(3, "register --household 79 --size 1");
    apply_entry(3, &format!("reverse --target-sequence {}", mistake["sequence"]));
    apply_entry(3, "register --household 78 --size 2");
    apply_entry(3, "merge-household --household 78 --new-card 77");

    let export_register =
        |options: &str| expect_success(cluster.run_command_line(0, &format!("export register {options}")));
    let register = export_register("");
    assert_eq!(register, "household,size,home_depot\n77,10,3\nSV-1,2,1\nSV-2,4,2\n");
    assert_eq!(export_register("--provisional").lines().count(), 1 + 5);
    assert!(export_register("--provisional --depot 2").contains(",split_household,SV-2,4,SV-1,SV-2,SV-1,2,depot 2\n"));
    cluster.write_file("register.csv", "household,size\nSV-1,6\n78,2\n");
    let import = cluster.run_command_line(0, "import register.csv --proposal register.json");
    expect_failure(import, "SV-1 keeps the size that a provisional change gave it");

    cluster.apply_operation("birth", "set-household SV-2 5");
    cluster.apply_operation("death", "set-household SV-2 4");
    let propose_change = |change: &str| cluster.run_command_line(0, &format!("admin propose {change} --output x.json"));
    expect_failure(propose_change("confirm-households SV-2"), "rests on a provisional change of card SV-1");
    expect_failure(propose_change("confirm-households SV-3"), "card SV-3 has no provisional persons");
    let id = cluster.publish_change(
        0,
        "review",
        &["confirm-households", "SV-1", "SV-2", "--then", "revoke-households --depot 3"],
    );
    let text = String::from_utf8(cluster.approve_proposal(0, &id).stderr).unwrap();
    assert!(text.contains("6 new persons on card SV-1, 4 persons from card SV-1 on card SV-2"), "{text}");
    expect_success(cluster.approve_proposal(1, &id));
    assert_eq!(export_register(""), "household,size,home_depot\n77,0,3\n78,0,3\nSV-1,2,1\nSV-2,4,2\n");
    assert_eq!(export_register("--provisional").lines().count(), 1);
    cluster.apply_operation("month", "set-household MAR-12 2");
    cluster.write_file("export.csv", &export_register("").replace("\n'MAR-12,2,", "\n'MAR-12,3,"));
    let import = cluster.run_command_line(0, "import export.csv --proposal export.json");
    assert!(String::from_utf8_lossy(&import.stderr).contains("0 new, 1 changed"), "{import:?}");
    cluster.write_file("zero.csv", "household,size\nMAR-12,0\n");
    expect_failure(cluster.run_command_line(0, "import zero.csv --proposal zero.json"), "at least one person");
    cluster.write_file("old.csv", "household,size\nSV-1,6\n");
    let import = cluster.run_command_line(0, "import old.csv --proposal old.json");
    expect_failure(import, "household SV-1 keeps its size, since persons have left or joined it");
    cluster.write_file("new.csv", "household,size,home_depot\nSV-1,2,3\n");
    expect_success(cluster.run_command_line(0, "import new.csv --proposal new.json"));

    let search_entries = |depot, card: &str| -> Vec<Value> {
        let mut reply: Value = cluster.get_client(depot).read("/v1/entries", &[("household", card.into())]).unwrap();
        serde_json::from_value(reply["entries"].take()).unwrap()
    };
    let list_results = |depot, card| {
        let entries = search_entries(depot, card).into_iter();
        Value::from_iter(entries.map(|it| json!([it["entry"]["kind"], it["reversed_by"].is_object()])))
    };
    assert_eq!(list_results(3, "77"), json!([["merge_household", true], ["register", true]]));
    assert_eq!(list_results(2, "SV-1"), json!([["split_household", false]]));

    for (reply, card) in [(registration, "SV-1"), (split, "SV-2")] {
        let command_line = format!("export receipt --height {} --index {}", reply["height"], reply["index"]);
        cluster.write_file("receipt.json", &expect_success(cluster.run_command_line(0, &command_line)));
        let genesis = cluster.manifest().genesis.display();
        let output = expect_success(cluster.run_offline(&format!("verify --genesis {genesis} receipt.json")));
        assert!(output.contains("SV-1") && output.contains(card), "{output}");
    }
    expect_success(cluster.run_command_line(0, "export archive ledger.archive"));
    let month = &cluster.get_client(0).get_status().unwrap().date.to_string()[..7];
    let build_report = |name: &str| -> Value {
        let command_line = format!("report {name} ledger.archive --month {month} --json");
        expect_success(cluster.run_offline(&command_line)).parse().unwrap()
    };
    let report = build_report("exceptions");
    let rows = report["rows"].as_array().unwrap().iter().filter(|row| row["exception"] != "operation");
    let select_columns = |row: &Value| {
        json!([
            row["exception"],
            row["household"],
            row["detail"],
            row["reversed_by"].is_u64(),
            row["reversed_by_operation"]
        ])
    };
    let expected_rows = json!([
        ["registration", "SV-1", "size 6", false, null],
        ["household_split", "SV-1", "4 of its persons moved to card SV-2", false, null],
        ["registration", 77, "size 8", false, 4],
        ["registration", 79, "size 1", true, null],
        ["reversal", 79, "the target is of kind register", false, null],
        ["registration", 78, "size 2", false, 4],
        ["household_merge", 78, "all of its persons moved to card 77", false, 4],
    ]);
    assert_eq!(Value::from_iter(rows.map(select_columns)), expected_rows);
    let report = build_report("distribution");
    let rows = report["rows"].as_array().unwrap().iter().filter(|row| row["depot"].is_u64());
    assert_eq!(
        Value::from_iter(rows.map(|row| json!([row["item"], row["persons"]]))),
        json!([["rice", 6], ["beans", 4]])
    );
}
