//! The deployment in `docs/deployment.md`: `keygen`, `genesis`, `medium` and `node`, then the client commands.

mod fixture;

use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};
use std::time::SystemTime;
use std::{fs, thread};

use fixture::{
    BackgroundProcess, PROGRAM, create_command, expect_failure, expect_success, reserve_medium_address, wait_until,
    wait_until_ready,
};
use serde_json::Value;
use slotledger_ceremony::files::read_json;
use slotledger_client::Client;
use slotledger_cluster::find_free_addresses;
use slotledger_http_api::{Role, Session};
use slotledger_ledger::Date;
use slotledger_node::Config;
use tempfile::TempDir;

const JOIN_COMMAND: &str = "genesis join --genesis public/genesis.json --link-keys public/link-keys.json --json";

/// The ledger starts yesterday, so its date must advance, and stays within the 92 days that depots can advance it.
fn format_create_command(last_depot_key: &str) -> String {
    let today = Date::from_unix_seconds(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs().try_into().unwrap());
    format!(
        "genesis create --catalog catalog.toml --officers officer.pub --threshold 1 --start-date {} \
         --output public --json --depots depot-0/node.pub depot-1/node.pub depot-2/node.pub {last_depot_key}",
        today.subtract_days(1)
    )
}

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
    let genesis_result = run_json_command(directory, &format_create_command("depot-3/node.pub"));
    let medium_address = reserve_medium_address();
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
    let first_output = expect_success(run_client("submit receive rice 20000 --id @2-delivery"));
    assert!(first_output.starts_with("@2-delivery: applied at height"), "{first_output}");
    assert_eq!(expect_success(run_client("submit receive rice 20000 --id @2-delivery")), first_output);
    expect_failure(run_client("submit receive rice 1 --id @2-delivery"), "409");
    let other_config = Config::load(&directory.join("depot-1/node.toml")).unwrap();
    let other_node = format!("--url http://{} --token {}", other_config.listen_address, other_config.tokens[0].token);
    let failover_output = run_command(directory, &format!("submit receive rice 20000 --id @2-delivery {other_node}"));
    expect_failure(failover_output, "was first sent to depot 2");
    expect_success(run_client("status --check"));
    // A closed standard output does not turn a rejection into a success.
    let rejected_command = format!("submit write_off rice 30000 --url {url} --token {token}");
    let mut command = create_command(directory);
    command.args(rejected_command.split_whitespace()).stdout(std::io::pipe().unwrap().1);
    expect_failure(command.output().unwrap(), "entry rejected");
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
    // Without names in the catalog, a key file may have any name.
    fs::write(directory.join("catalog.toml"), "items = [{code = 'rice', category = 'ration', unit = 'g'}]").unwrap();
    let create_genesis = |last_depot: &str| run_command(directory, &format_create_command(last_depot));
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
fn link_keys_that_give_a_depot_another_index_have_another_fingerprint() {
    let temporary_directory = generate_keys();
    let directory = temporary_directory.path();
    let genesis_result = run_json_command(directory, &format_create_command("depot-3/node.pub"));
    let path = directory.join("public/link-keys.json");
    let mut link_keys: Value = read_json(&path).unwrap();
    link_keys["committee"]["public_keys"].as_array_mut().unwrap().swap(0, 1);
    let ciphertexts = link_keys["rotation"]["ciphertexts"].as_str().unwrap();
    link_keys["rotation"]["ciphertexts"] =
        [&ciphertexts[32..64], &ciphertexts[..32], &ciphertexts[64..]].concat().into();
    fs::write(&path, link_keys.to_string()).unwrap();
    let options = "--secret-key depot-0/node.key --medium-address 127.0.0.1:1 --output depot-0";
    expect_failure(run_command(directory, &format!("{JOIN_COMMAND} {options}")), "envelopes of the link key are false");
    // Without its prefix, the rotation passes for one of an earlier release, which no recipient can verify.
    link_keys["rotation"]["recipients_hash"] = "0".repeat(64).into();
    fs::write(path, link_keys.to_string()).unwrap();
    let result = run_json_command(directory, &format!("{JOIN_COMMAND} {options}"));
    assert_eq!(result["depot"], 1);
    assert_ne!(result["fingerprint"], genesis_result["fingerprint"]);
}

#[test]
fn files_can_be_created_and_edited_in_a_locked_data_directory() {
    let temporary_directory = generate_keys();
    let directory = temporary_directory.path();
    expect_success(run_command(directory, &format_create_command("depot-3/node.pub")));
    let lock = fs::File::open(directory.join("depot-0")).unwrap();
    lock.lock().unwrap();
    let options = "--secret-key depot-0/node.key --medium-address 127.0.0.1:1 --data-dir depot-0 --output depot-0";
    expect_success(run_command(directory, &format!("{JOIN_COMMAND} {options}")));
    expect_success(run_command(directory, "token revoke clerk --config depot-0/node.toml"));
    assert_eq!(Config::load(&directory.join("depot-0/node.toml")).unwrap().tokens.len(), 2);
}

/// Depot 0 of a new ledger, configured for a medium that never answers.
struct LoneDepot {
    directory: TempDir,
    url: String,
    _silent_medium: UdpSocket,
}

impl LoneDepot {
    fn create() -> Self {
        let (directory, socket) = (generate_keys(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let (medium_address, address) = (socket.local_addr().unwrap(), find_free_addresses(1).unwrap()[0]);
        let depot = Self { directory, url: format!("http://{address}"), _silent_medium: socket };
        expect_success(depot.run_command(&format_create_command("depot-3/node.pub")));
        expect_success(depot.run_join(0, &format!("--medium-address {medium_address} --listen-address {address}")));
        depot
    }

    fn run_command(&self, command_line: &str) -> Output {
        run_command(self.directory.path(), command_line)
    }

    fn run_join(&self, key_index: usize, options: &str) -> Output {
        self.run_command(&format!("{JOIN_COMMAND} --secret-key depot-{key_index}/node.key --output . {options}"))
    }

    fn load_config(&self) -> Config {
        Config::load(&self.directory.path().join("node.toml")).unwrap()
    }

    /// Starts the node with its log on a full device.
    fn start_node(&self) -> BackgroundProcess {
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec "$0" node --config node.toml 2>/dev/full"#, PROGRAM]);
        let process = BackgroundProcess::start(command.current_dir(&self.directory));
        let client = Client::new(&self.url, &self.load_config().tokens[0].token).unwrap();
        wait_until("the node answers", || client.get_status().ok());
        process
    }
}

#[test]
fn join_selects_exactly_one_radio() {
    let depot = LoneDepot::create();
    expect_failure(depot.run_join(0, "--sx1262"), "edit the file to change its radio");
    fs::remove_file(depot.directory.path().join("node.toml")).unwrap();
    expect_failure(depot.run_join(0, ""), "--sx1262 or --medium-address is required");
    for _ in 0..2 {
        expect_success(depot.run_join(0, "--sx1262"));
        let config = depot.load_config();
        let expected = (None, Some(Default::default()), slotledger_sx1262::RECOMMENDED_PARAMETERS);
        assert_eq!((config.medium_address, config.sx1262, config.radio), expected);
    }
}

#[test]
fn running_node_follows_added_and_revoked_tokens() {
    let depot = LoneDepot::create();
    let config_path = depot.directory.path().join("node.toml");
    fs::write(&config_path, format!("# North store\n{}", fs::read_to_string(&config_path).unwrap())).unwrap();
    let _node = depot.start_node();
    let run_token = |arguments: &str| depot.run_command(&format!("token {arguments} --config node.toml"));
    let secret = expect_success(run_token("add Amina --role supervisor"));
    let client = Client::new(&depot.url, secret.trim()).unwrap();
    let session: Session = client.read("/v1/session", &[]).unwrap();
    assert_eq!((session.name.as_str(), session.role), ("Amina", Role::Supervisor));
    expect_failure(run_token("add amina"), "has a token already");
    expect_failure(run_token("add bao --role boss"), "expected auditor, clerk or supervisor");
    let holders: Value = serde_json::from_str(&expect_success(run_token("list --json"))).unwrap();
    assert_eq!(holders[3], serde_json::json!({"name": "Amina", "role": "supervisor"}));

    expect_success(run_token("revoke amina"));
    assert_eq!(client.get_status().unwrap_err().get_http_status(), Some(401));
    expect_failure(run_token("revoke amina"), "has no token");
    for name in ["supervisor", "clerk", "auditor"] {
        expect_success(run_token(&format!("revoke {name}")));
    }
    thread::scope(|scope| {
        for index in 0..8 {
            scope.spawn(move || expect_success(run_token(&format!("add clerk-{index}"))));
        }
    });
    assert_eq!(depot.load_config().tokens.len(), 8);
    assert!(fs::read_to_string(&config_path).unwrap().starts_with("# North store\n"));
}

#[test]
fn status_check_fails_unless_ready_and_full_devices_cause_no_panic() {
    let depot = LoneDepot::create();
    let node = depot.start_node();
    let status_command = format!("status --url {} --token {}", depot.url, depot.load_config().tokens[0].token);
    assert!(expect_success(depot.run_command(&status_command)).starts_with("no_radio"));
    expect_failure(depot.run_command(&format!("{status_command} --check")), "the state is no_radio");
    let balance_command = status_command.replacen("status", "balance", 1);
    expect_failure(depot.run_command(&balance_command), "has not caught up");
    assert!(
        expect_success(depot.run_command(&format!("{balance_command} --allow-stale"))).contains("possibly out of date")
    );
    for command_line in [&status_command, "node --config missing.toml", "completions bash", "keygen --output new"] {
        let open_full_device = || fs::File::options().write(true).open("/dev/full").unwrap();
        let mut command = create_command(depot.directory.path());
        command.args(command_line.split_whitespace()).stdout(open_full_device()).stderr(open_full_device());
        assert_eq!(command.status().unwrap().code(), Some(1), "{command_line}");
    }
    assert!(node.terminate().success());
}

#[test]
fn second_join_installs_the_link_key_and_keeps_the_configuration() {
    let depot = LoneDepot::create();
    let (config, link_key) = (depot.load_config(), depot.load_config().load_link_key().unwrap());
    fs::write(&config.link_key_file, "00".repeat(16)).unwrap();
    expect_failure(depot.run_join(1, ""), "configures depot 0, but the key is depot 1's");
    expect_success(depot.run_join(0, "--data-dir moved"));
    let new_config = depot.load_config();
    assert_eq!(new_config.load_link_key().unwrap().0, link_key.0);
    assert!(new_config.tokens == config.tokens && new_config.data_dir.ends_with("moved"));
    assert_eq!((new_config.listen_address, new_config.medium_address), (config.listen_address, config.medium_address));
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

#[test]
fn genesis_needs_a_time_zone_unless_the_host_is_on_utc() {
    let directory = generate_keys();
    let catalog = include_str!("../deploy/catalog.toml").replace("utc_offset =", "# utc_offset =");
    fs::write(directory.path().join("catalog.toml"), catalog).unwrap();
    let command_line = format_create_command("depot-3/node.pub").replace("--json", "");
    let create_genesis = |time_zone| {
        create_command(directory.path()).env("TZ", time_zone).args(command_line.split_whitespace()).output().unwrap()
    };
    let error = String::from_utf8(create_genesis("LOC-14").stderr).unwrap();
    assert!(error.contains("utc_offset = \"+14:00\""), "{error}");
    let output = expect_success(create_genesis("UTC0"));
    assert!(output.contains("UTC+00:00") && output.contains("rations renew") && output.contains("(rice"), "{output}");
}
