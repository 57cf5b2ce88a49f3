//! Scenario and record files: round trips and the errors for bad input.

use std::fs;

use slotledger_scenario::*;

const SCENARIO: &str = r#"
node_count = 7
duration_s = 600
workload = "rows.csv"

[[items]]
code = "rice"
category = "ration"
unit = "kg"
opening_stock = 5000

[medium]
loss = 0.1
clock_offset_ms = 50

[[faults]]
at_s = 120
until_s = 300.5
kind = "rollback"
snapshot_at_s = 70
nodes = [3, 5]

[[faults]]
at_s = 0
kind = "byzantine"
strategy = "time_lie"
nodes = "proposer"
"#;
const WORKLOAD: &str = "time_ms,depot,kind,item,quantity,household,counterparty
1000,0,issue,rice,5,17,
1500.25,1,transfer,rice,9,,2
";

fn load_scenario(scenario: &str, workload: &str) -> Result<Scenario, FileError> {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    fs::write(directory.path().join("rows.csv"), workload).unwrap();
    Scenario::load(&directory.path().join("scenario.toml"))
}

#[test]
fn scenario_survives_a_round_trip() {
    let scenario = load_scenario(SCENARIO, WORKLOAD).unwrap();
    assert_eq!(scenario.faults[0].until_us, Some(300_500_000));
    assert_eq!(scenario.faults[0].kind, FaultKind::Rollback { snapshot_at_us: 70_000_000 });
    assert_eq!(scenario.faults[1].nodes, FaultNodes::Proposer);
    assert_eq!(scenario.workload[1].time_us, 1_500_250);
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(Scenario::load(&scenario.write(directory.path()).unwrap()).unwrap(), scenario);
}

#[test]
fn bad_input_gets_an_error_that_names_the_cause() {
    for (original, replacement, expected) in [
        ("node_count = 7", "node_count = 3", "node_count is 3"),
        ("duration_s = 600", "duration_s = nan", "duration_s is NaN"),
        ("rows.csv", "missing.csv", "missing.csv"),
        ("loss = 0.1", "loss = 1.5", "loss"),
        ("loss = 0.1", "los = 0.1", "unknown field `los`"),
        ("until_s = 300.5", "until_s = 100", "faults[0]: until_s is not after at_s 120"),
        ("snapshot_at_s = 70", "", "needs snapshot_at_s"),
        ("kind = \"rollback\"", "kind = \"crash\"", "snapshot_at_s applies only to kind \"rollback\""),
        ("[3, 5]", "[3, 7]", "nodes has node 7, but node_count is 7"),
        ("\"proposer\"", "\"leader\"", "faults[1]: nodes is \"leader\""),
        ("time_lie", "lie", "unknown variant `lie`"),
        ("opening_stock = 5000", "opening_stock = 5\nhousehold_limit = 1", "period_days"),
        ("time_ms,", "time,", "column time_ms is missing"),
        ("1000,0,", "2000,0,", "line 3: time_ms is earlier"),
        ("1000,0,", "1000,9,", "line 2: depot is 9"),
        ("issue,rice", "issue,salt", "item \"salt\""),
        ("5,17,", "5,,", "household must be set"),
        ("rice,9", "rice,0", "quantity"),
    ] {
        let result = load_scenario(&SCENARIO.replace(original, replacement), &WORKLOAD.replace(original, replacement));
        let message = result.expect_err(replacement).to_string();
        assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
    }
}

#[test]
fn record_survives_a_round_trip() {
    let entry = EntryRow {
        accepted_us: Some(1_010_000),
        commit_us: Some(9_000_001),
        height: Some(1),
        index: Some(0),
        outcome: Some(Outcome::Applied),
    };
    let record = RunRecord {
        metadata: RunMetadata {
            mode: Mode::Sim,
            seed: u64::MAX,
            node_count: 7,
            quorum: 5,
            slot_us: 100_000,
            fault_nodes: vec![vec![3]],
            extra: serde_json::Map::new(),
        },
        entries: vec![entry, EntryRow::default()],
        ledger: Vec::new(),
        balances: vec![BalanceRow { depot: 0, item: "rice".into(), stock: 4 }],
        commits: vec![CommitRow { node: 1, time_us: 5, height: 1, block_hash: [0x11; 32], state_root: [0xab; 32] }],
        frames: vec![FrameRow { start_us: 3, sender: 1, payload_bytes: 80, receiver_count: 4 }],
    };
    let directory = tempfile::tempdir().unwrap();
    record.write(directory.path()).unwrap();
    let entries_text = fs::read_to_string(directory.path().join("entries.csv")).unwrap();
    assert_eq!(entries_text, "accepted_ms,commit_ms,height,index,outcome\n1010,9000.001,1,0,applied\n,,,,\n");
    assert_eq!(RunRecord::load(directory.path()).unwrap(), record);
}
