//! A stocktake by commands, and the questions of `slotledger submit`.

mod fixture;

use std::fs;
use std::io::Write;
use std::process::{Command, Output, Stdio};

use fixture::{PROGRAM, TestCluster, expect_failure, expect_success, get_stock, wait_until};
use serde_json::json;

fn run_line(cluster: &TestCluster, command_line: &str) -> Output {
    cluster.run_command(0, &shell_words::split(command_line).unwrap())
}

/// Returns the options of each answer in the failed command's `output`.
fn list_answers(output: Output) -> Vec<String> {
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    expect_failure(output, "Repeat the command with the options");
    message.lines().filter_map(|line| Some(line[line.find(": --")? + 2..].to_owned())).collect()
}

#[test]
fn stocktake_confirms_an_arrived_truck_keeps_later_issues_and_asks_one_question() {
    let cluster = TestCluster::start(4);
    let (client, path) = (cluster.get_client(0), cluster.get_path("sheet.csv"));
    expect_success(
        cluster
            .run_command(1, &["submit", "receive", "amoxicillin", "90", "--lot", "A7", "--expires-on", "2099-01-01"]),
    );
    let lines = json!([{"item": "rice", "quantity": 500}, {"item": "amoxicillin", "quantity": 80}]);
    let arrived = cluster.commit_entry(1, "truck", &json!({"kind": "transfer", "counterparty": 0, "lines": lines}));
    let on_the_road = json!({"kind": "transfer", "counterparty": 0, "item": "rice", "quantity": 70});
    let on_the_road = cluster.commit_entry(2, "truck", &on_the_road);
    wait_until("both waybills are open", || client.get_stocktake().ok().filter(|it| it.content.waybills.len() == 2));

    let option = format!("--confirm 1/{}", arrived.sequence.unwrap());
    let output = run_line(&cluster, "stocktake open");
    assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("{option}: ")), "{output:?}");
    assert!(
        expect_success(output)
            .starts_with("kind,item,lot,expires_on,quantity,after_sequence,date,unit,depot\ncount,rice,")
    );
    expect_success(run_line(&cluster, &format!("stocktake open {option} --output {}", path.display())));
    expect_failure(run_line(&cluster, &format!("stocktake open {option}")), "confirmed already");
    expect_failure(run_line(&cluster, &format!("stocktake open --output {}", path.display())), "it exists");

    let rice_stock = get_stock(&client, 0, "rice");
    expect_success(run_line(&cluster, "submit issue rice 40 --household 17"));
    let sheet = fs::read_to_string(&path).unwrap();
    let sheet = sheet
        .replace("rice,,,,", &format!("rice,,,{},", rice_stock - 3))
        .replace("A7,2099-01-01,,", "A7,2099-01-01,79,");
    fs::write(&path, sheet).unwrap();
    let (diesel_stock, import) = (get_stock(&client, 0, "diesel"), format!("import {}", path.display()));
    let answers = list_answers(run_line(&cluster, &import));
    assert_eq!(answers[0], "--has-unbooked-documents false");
    expect_success(run_line(&cluster, &format!("{import} {}", answers[0])));
    expect_success(run_line(
        &cluster,
        &format!("submit confirm rice 70 --counterparty 2 --waybill {}", on_the_road.sequence.unwrap()),
    ));
    let stocks = ["rice", "amoxicillin", "diesel"].map(|item| get_stock(&client, 0, item));
    assert_eq!(stocks, [rice_stock - 3 - 40 + 70, 79, diesel_stock]);
}

#[test]
fn submit_accepts_the_options_that_its_questions_print() {
    let cluster = TestCluster::start(4);
    let (client, today) = (cluster.get_client(0), cluster.get_client(0).get_status().unwrap().date);
    for lot in ["A", "B"] {
        expect_success(run_line(
            &cluster,
            &format!("submit receive amoxicillin 50 --lot {lot} --expires-on 2099-01-01 --supplier WFP"),
        ));
    }
    for (command_line, question_count) in [
        ("submit count rice 900 --id @0-a".to_owned(), 1),
        (format!("submit receive rice 7 --occurred-on {today} --id @0-b"), 1),
        (
            format!(
                "submit issue --line amoxicillin=4 --line rice=2 --recipient clinic-1 --occurred-on {today} --id @0-c"
            ),
            2,
        ),
    ] {
        let mut answered_line = command_line.clone();
        for _ in 0..question_count {
            answered_line = format!("{answered_line} {}", list_answers(run_line(&cluster, &answered_line))[0]);
        }
        let output = expect_success(run_line(&cluster, &answered_line));
        assert_eq!(expect_success(run_line(&cluster, &command_line)), output);
        let arguments = shell_words::split(&command_line).unwrap();
        expect_failure(cluster.run_command(1, &arguments), "was first sent to depot 0");
    }
    assert_eq!(["rice", "amoxicillin"].map(|item| get_stock(&client, 0, item)), [900, 96]);
}

#[test]
fn submit_prompts_at_a_terminal() {
    let cluster = TestCluster::start(4);
    let node = &cluster.manifest().nodes[0];
    let mut command = Command::new("script");
    command.args([
        "--quiet",
        "--return",
        "--command",
        &shell_words::join([PROGRAM, "submit", "count", "rice", "900"]),
        "/dev/null",
    ]);
    command.env("SLOTLEDGER_URL", &node.url).env("SLOTLEDGER_TOKEN", &node.token);
    command.env("SLOTLEDGER_STATE_DIR", cluster.get_path(""));
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = process.stdin.take().unwrap();
    input.write_all(b"1\n").unwrap();
    assert!(
        expect_success(process.wait_with_output().unwrap()).contains("Type the number of your answer, from 1 to 2")
    );
    assert_eq!(get_stock(&cluster.get_client(0), 0, "rice"), 900);
}

#[test]
fn sheet_names_its_depot_units_and_lots_and_its_import_prints_the_differences() {
    let cluster = TestCluster::start(4);
    let receive_lot = |depot, lot: &str, expires_on: &str| {
        let fields =
            json!({"kind": "receive", "item": "amoxicillin", "quantity": 10, "lot": lot, "expires_on": expires_on});
        cluster.commit_entry(depot, &format!("{lot}-{depot}"), &fields);
    };
    ["2026-11", "-A1", "007", "B7"].into_iter().for_each(|lot| receive_lot(0, lot, "2099-01-31"));
    receive_lot(1, "B7", "2099-01-01");
    let transfer = json!({"kind": "transfer", "counterparty": 0, "item": "amoxicillin", "quantity": 10});
    let waybill = cluster.commit_entry(1, "truck", &transfer).sequence.unwrap();
    let client = cluster.get_client(0);
    wait_until("the waybill is open", || client.get_stocktake().ok().filter(|it| it.content.waybills.len() == 1));
    let sheet = expect_success(run_line(&cluster, &format!("stocktake open --confirm 1/{waybill}")));
    assert!(sheet.contains(",'2026-11,") && sheet.contains(",'007,"), "{sheet}");
    assert_eq!(sheet.matches(",B7,").count(), 1, "{sheet}");

    let fill_row = |line: &str| {
        let mut cells = Vec::from_iter(line.split(','));
        cells[4] = match cells[1] {
            "amoxicillin" => "9",
            "oil" => "8998.5",
            _ => cells[4],
        };
        cells.join(",") + "\n"
    };
    let path = cluster.get_path("sheet.csv");
    fs::write(&path, String::from_iter(sheet.lines().map(fill_row))).unwrap();
    let arguments = ["import", path.to_str().unwrap(), "--has-unbooked-documents", "false"];
    expect_failure(cluster.run_command(1, &arguments), "depot is 0, but the node is depot 1");
    let output = expect_success(cluster.run_command(0, &arguments));
    assert!(output.contains("counted 8998.5 l of oil, a difference of -1.5 l"), "{output}");
    assert!(output.contains("in lot B7, a difference of -11 dose"), "{output}");
    assert_eq!(["amoxicillin", "oil"].map(|item| get_stock(&client, 0, item)), [36, 8_998_500]);
}

#[test]
fn answer_about_one_waybill_does_not_apply_to_the_next() {
    let cluster = TestCluster::start(4);
    let options = [(1, 100), (2, 700)].map(|(depot, quantity)| {
        let transfer = json!({"kind": "transfer", "counterparty": 0, "item": "rice", "quantity": quantity});
        format!("--confirm {depot}/{}", cluster.commit_entry(depot, "truck", &transfer).sequence.unwrap())
    });
    let client = cluster.get_client(0);
    wait_until("both waybills are open", || client.get_stocktake().ok().filter(|it| it.content.waybills.len() == 2));
    expect_success(run_line(&cluster, "submit count rice 100100 --has-unbooked-documents true"));
    let output = run_line(&cluster, &format!("stocktake open {} --is-counted true", options.join(" ")));
    expect_failure(output, "700 kg");
    expect_success(run_line(&cluster, &format!("stocktake open {} --is-counted false", options[1])));
    assert_eq!(get_stock(&client, 0, "rice"), 100_800);
}
