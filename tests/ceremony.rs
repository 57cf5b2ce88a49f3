//! The deployment in `docs/operations.md`: `keygen`, `genesis`, `medium` and `node`, then the client commands.

mod fixture;

use std::fs;
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Output;

use fixture::{BackgroundProcess, create_command, expect_failure, expect_success, wait_until_ready};
use serde_json::Value;
use slotledger_ceremony::files::read_json;
use slotledger_client::Client;
use slotledger_cluster::find_free_addresses;
use slotledger_node::Config;
use tempfile::TempDir;

const CREATE_COMMAND: &str = "genesis create --catalog catalog.toml --officers officer.pub --threshold 1 \
    --start-date 2027-01-01 --output public --json --depots depot-0/node.pub depot-1/node.pub depot-2/node.pub";
const JOIN_COMMAND: &str = "genesis join --genesis public/genesis.json --link-keys public/link-keys.json --json";

fn run_command(directory: &Path, command_line: &str) -> Output {
    create_command(directory).args(command_line.split_whitespace()).output().unwrap()
}

fn run_json_command(directory: &Path, command_line: &str) -> Value {
    serde_json::from_str(&expect_success(run_command(directory, command_line))).unwrap()
}

fn generate_keys() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("catalog.toml"), include_str!("../deploy/catalog.toml")).unwrap();
    for stem in ["officer", "depot-0/node", "depot-1/node", "depot-2/node", "depot-3/node"] {
        expect_success(run_command(directory.path(), &format!("keygen --output {stem}")));
    }
    directory
}

#[test]
fn separately_configured_nodes_serve_submit_balance_and_status() {
    let temporary_directory = generate_keys();
    let directory = temporary_directory.path();
    let genesis_result = run_json_command(directory, &format!("{CREATE_COMMAND} depot-3/node.pub"));
    let medium_address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    fs::write(directory.join("medium.toml"), format!("listen_address = '{medium_address}'\nnode_count = 4\n")).unwrap();
    let start_process = |command, config_file: &str| {
        BackgroundProcess::start(create_command(directory).args([command, "--config", config_file]))
    };
    let mut processes = vec![start_process("medium", "medium.toml")];
    for (index, address) in find_free_addresses(4).unwrap().into_iter().enumerate() {
        let options = format!("--medium-address {medium_address} --listen-address {address} --output depot-{index}");
        let result =
            run_json_command(directory, &format!("{JOIN_COMMAND} --secret-key depot-{index}/node.key {options}"));
        assert_eq!((&result["depot"], &result["fingerprint"]), (&index.into(), &genesis_result["fingerprint"]));
        for secret_file in ["node.key", "link.key", "node.toml"] {
            let metadata = fs::metadata(directory.join(format!("depot-{index}/{secret_file}"))).unwrap();
            assert_eq!(metadata.permissions().mode() & 0o777, 0o600, "{secret_file}");
        }
        processes.push(start_process("node", &format!("depot-{index}/node.toml")));
    }

    let config = Config::load(&directory.join("depot-2/node.toml")).unwrap();
    let (url, token) = (format!("http://{}", config.listen_address), &config.tokens[0].token);
    wait_until_ready(&Client::new(&url, token).unwrap());
    let run_client =
        |command_line: &str| run_command(directory, &format!("{command_line} --url {url} --token {token}"));
    let first_output = expect_success(run_client("submit receive rice 20000 --id delivery"));
    assert!(first_output.starts_with("delivery: applied at height"), "{first_output}");
    assert_eq!(expect_success(run_client("submit receive rice 20000 --id delivery")), first_output);
    expect_failure(run_client("submit receive rice 1 --id delivery"), "409");
    expect_failure(run_client("submit issue rice 12001 --household 17"), "entry rejected");
    expect_failure(run_client("submit issue sugar 1 --household 17"), "sugar");
    let balance_output = expect_success(run_client("balance --depot 2"));
    assert!(balance_output.lines().any(|line| line.split_whitespace().eq(["2", "rice", "20000"])), "{balance_output}");
    let status: Value = serde_json::from_str(&expect_success(run_client("status --json"))).unwrap();
    assert_eq!(status["chain_id"], genesis_result["chain_id"]);
    expect_failure(run_command(directory, &format!("balance --url {url} --token wrong")), "401");
}

#[test]
fn ceremony_refuses_forged_duplicate_and_foreign_keys_and_overwrites_nothing() {
    let temporary_directory = generate_keys();
    let directory = temporary_directory.path();
    let secret_text = fs::read_to_string(directory.join("officer.key")).unwrap();
    expect_failure(run_command(directory, "keygen --output officer"), "exists");
    assert_eq!(fs::read_to_string(directory.join("officer.key")).unwrap(), secret_text);

    let mut forged_key: Value = read_json(&directory.join("depot-3/node.pub")).unwrap();
    forged_key["proof_of_possession"] =
        read_json::<Value>(&directory.join("officer.pub")).unwrap()["proof_of_possession"].take();
    fs::write(directory.join("forged.pub"), forged_key.to_string()).unwrap();
    let create_genesis = |last_depot: &str| run_command(directory, &format!("{CREATE_COMMAND} {last_depot}"));
    expect_failure(create_genesis(""), "at least 4");
    expect_failure(create_genesis("forged.pub"), "proof of possession");
    expect_failure(create_genesis("depot-0/node.pub"), "also another depot's");
    expect_failure(create_genesis("depot-3/node.key"), "depot-3/node.key is invalid");
    expect_success(create_genesis("depot-3/node.pub"));
    expect_failure(create_genesis("depot-3/node.pub"), "cannot create public/genesis.json");

    let join_command = format!("{JOIN_COMMAND} --secret-key officer.key --medium-address 127.0.0.1:1 --output other");
    expect_failure(run_command(directory, &join_command), "belongs to no depot");
}

#[test]
fn bad_arguments_and_files_name_their_cause() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    fs::write(directory.join("medium.toml"), "listen_address = '127.0.0.1:0'\nnode_count = 4\nlos = 0.3\n").unwrap();
    for (command_line, expected_message) in [
        ("medium --config medium.toml", "unknown field `los`"),
        ("node --config missing.toml", "missing.toml"),
        ("status", "no API token"),
        ("status --token secret --url depot-3", "http://HOST:PORT"),
        ("cluster up --data-dir small --nodes 3", "node count is 3"),
        ("cluster up --data-dir lossy --nodes 4 --base-port 0 --loss 30", "loss is 30"),
        ("cluster up --data-dir frozen --nodes 4 --base-port 0 --time-scale 0", "time_scale is 0"),
        ("cluster up --data-dir high --nodes 4 --base-port 65534", "leaves no room"),
        ("cluster run missing.toml --output record", "missing.toml"),
    ] {
        expect_failure(run_command(directory, command_line), expected_message);
    }
    assert!(expect_success(run_command(directory, "completions bash")).contains("--time-scale"));
}
