//! Cluster directories that earlier releases wrote resume under `cluster up` with no manual step.

mod fixture;

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Output;
use std::time::{Duration, SystemTime};
use std::{env, fs, thread};

use fixture::{
    BackgroundProcess, PROGRAM, commit_entry, compile_library, create_command, expect_failure, expect_success,
    get_stock, wait_until, wait_until_ready,
};
use serde_json::{Value, json};
use slotledger_ceremony::files::read_json;
use slotledger_client::Client;
use slotledger_cluster::{Cluster, ClusterDirectory, ClusterOptions, Manifest};
use slotledger_http_api::NodeStatus;
use tempfile::TempDir;

/// Nodes with a trusted disk commit well within this time of their start.
const MAX_RESUMPTION_TIME: Duration = Duration::from_secs(30);
/// 2027-01-10 12:00 UTC, the day after the latest directory was written. Their pending entries and expected replies
/// depend on ration periods, lots and scheduled operations, so the date must not follow the host's.
const UPGRADE_UNIX_S: i64 = 1_799_582_400;

const OUTAGE: &str = "release-0.4.0/outage";

/// A running copy of a directory in `tests/data`. Its processes' wall clock starts at [`UPGRADE_UNIX_S`].
struct UpgradedCluster {
    _process: BackgroundProcess,
    directory: TempDir,
    manifest: Manifest,
    expected: Value,
    preloaded_libraries: String,
}

/// Returns the value of `LD_PRELOAD` under which the wall clock now shows [`UPGRADE_UNIX_S`].
fn build_clock_preload(output_directory: &Path) -> String {
    let offset_s = UPGRADE_UNIX_S - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    let library = compile_library(output_directory, "shift_clock", &[&format!("-DWALL_CLOCK_OFFSET_S={offset_s}")]);
    format!("{} {}", library.display(), env::var("LD_PRELOAD").unwrap_or_default())
}

/// Git does not keep the mode 0600 that a node requires of its secrets.
fn copy_private_files(source: &Path, destination: &Path) {
    if source.is_dir() {
        fs::create_dir_all(destination).unwrap();
        for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
            copy_private_files(&entry.path(), &destination.join(entry.file_name()));
        }
    } else {
        fs::copy(source, destination).unwrap();
        fs::set_permissions(destination, fs::Permissions::from_mode(0o600)).unwrap();
    }
}

fn copy_fixture(name: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    copy_private_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data").join(name), directory.path());
    directory
}

impl UpgradedCluster {
    fn start(name: &str) -> Self {
        Self::start_without(name, &[])
    }

    fn start_without(name: &str, omitted_files: &[&str]) -> Self {
        let directory = copy_fixture(name);
        let path = directory.path();
        omitted_files.iter().for_each(|file| fs::remove_file(path.join(file)).unwrap());
        let arguments = ["cluster", "up", "--data-dir", ".", "--base-port", "0"];
        let preloaded_libraries = build_clock_preload(path);
        let process =
            BackgroundProcess::start(create_command(path).env("LD_PRELOAD", &preloaded_libraries).args(arguments));
        let manifest = wait_until("cluster.json exists", || read_json(&path.join("cluster.json")).ok());
        let expected = read_json(&path.join("expected.json")).unwrap();
        Self { _process: process, manifest, expected, directory, preloaded_libraries }
    }

    fn get_ready_client(&self, index: usize) -> Client {
        let node = &self.manifest.nodes[index];
        let client = Client::new(&node.url, &node.token).unwrap();
        wait_until_ready(&client);
        client
    }

    fn wait_for_latest_rules(&self) -> Client {
        let client = self.get_ready_client(0);
        wait_until("the ledger runs the latest rules", || {
            let status = json!(client.get_status().ok()?);
            (status["rule_version"] == status["max_rule_version"]).then_some(())
        });
        client
    }

    /// Each committed id gives its first result, and each pending id commits without a new submission.
    fn check_ids(&self) {
        let get_rows = |key: &str| self.expected[key].as_array().unwrap().iter();
        let get_client = |row: &Value| self.get_ready_client(row["depot"].as_u64().unwrap() as usize);
        for row in get_rows("pending") {
            let (client, id) = (get_client(row), row["id"].as_str().unwrap());
            let get_outcome = || json!(client.get_entry(id, 0).ok()?)["outcome"].as_str().map(str::to_owned);
            assert_eq!(wait_until("the pending entry commits", get_outcome), "applied");
        }
        for row in get_rows("committed") {
            let reply = json!(commit_entry(&get_client(row), row["id"].as_str().unwrap(), &row["entry"]));
            for field in ["outcome", "height", "index"] {
                assert_eq!(reply[field], row[field], "{field} of {row}");
            }
        }
    }

    /// Runs `command_line` against node 0, and returns its output.
    fn run_command(&self, command_line: &str) -> String {
        expect_success(self.run_command_at(0, command_line.split(' ')))
    }

    fn run_command_at<'a>(&self, index: usize, arguments: impl IntoIterator<Item = &'a str>) -> Output {
        let (mut command, node) = (create_command(self.directory.path()), &self.manifest.nodes[index]);
        command.env("LD_PRELOAD", &self.preloaded_libraries);
        command.env("SLOTLEDGER_URL", &node.url).env("SLOTLEDGER_TOKEN", &node.token).args(arguments).output().unwrap()
    }
}

#[test]
fn archive_and_receipt_verify() {
    for name in ["release-0.1.0/cluster", "commit-b405ee9/lock", "release-0.2.0/lock", "release-0.3.0/lock", OUTAGE] {
        let cluster = UpgradedCluster::start(name);
        for file_name in ["ledger.archive", "receipt.json"] {
            cluster.run_command(&format!("verify {file_name} --genesis genesis.json"));
        }
    }
}

#[test]
fn cluster_with_a_pending_entry_a_lagging_node_and_a_rotated_link_key_resumes() {
    let cluster = UpgradedCluster::start("release-0.1.0/cluster");
    for file_name in ["ledger.archive", "receipt.json"] {
        cluster.run_command(&format!("verify {file_name} --genesis genesis.json"));
    }
    cluster.check_ids();
    let client = cluster.get_ready_client(0);
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 17});
    let height = commit_entry(&client, "after-upgrade", &issue).height.unwrap();
    assert_eq!(get_stock(&client, 0, "rice"), 100_000 - 5 - 49 - 4 - 1);

    cluster.run_command("export archive ledger.archive");
    cluster.run_command("verify ledger.archive --genesis genesis.json --all-certificates");
    let receipt = cluster
        .run_command(&format!("export receipt --archive ledger.archive --height {height} --index 0 --disclose-block"));
    fs::write(cluster.directory.path().join("new-receipt.json"), receipt).unwrap();
    cluster.run_command("verify new-receipt.json --genesis genesis.json");
}

/// Asserts that the locked block of the directory `name` commits, and that depot 0 then has `expected_rice_stock`.
fn check_locked_block(name: &str, expected_rice_stock: u64) {
    let cluster = UpgradedCluster::start(name);
    cluster.check_ids();
    let (lock, client) = (&cluster.expected["lock"], cluster.get_ready_client(0));
    let block: Value = client.get_block(lock["height"].as_u64().unwrap()).unwrap();
    assert_eq!(block["block_hash"], lock["block_hash"]);
    assert_eq!(get_stock(&client, 0, "rice"), expected_rice_stock);
}

#[test]
fn locked_block_is_the_one_that_commits() {
    check_locked_block("release-0.1.0/lock", 100_000 - 1 - 2 - 3);
}

#[test]
fn block_that_the_polled_core_locked_under_rule_version_2_commits() {
    check_locked_block("commit-218feb5/polled", 100_000 - 1 - 3);
}

#[test]
fn block_that_the_optional_leased_core_locked_commits() {
    check_locked_block("commit-218feb5/leased", 100_000 - 1 - 3);
}

#[test]
fn block_that_voting_state_version_3_locked_commits() {
    check_locked_block("commit-b405ee9/lock", 100_000 - 1 - 3 - 4);
}

#[test]
fn checkpoint_file_version_2_restores_the_state() {
    let cluster = UpgradedCluster::start_without("commit-b405ee9/checkpoint", &["node-0/data/state.snapshot"]);
    cluster.check_ids();
    assert_eq!(get_stock(&cluster.get_ready_client(0), 2, "rice"), cluster.expected["rice_stock_of_depot_2"]);
}

#[test]
fn partial_download_of_a_checkpoint_completes() {
    let cluster = UpgradedCluster::start("release-0.1.0/checkpoint");
    cluster.check_ids();
    assert_eq!(get_stock(&cluster.get_ready_client(0), 2, "rice"), cluster.expected["rice_stock_of_depot_2"]);
}

#[test]
fn block_that_release_0_2_0_locked_commits() {
    check_locked_block("release-0.2.0/lock", 100_000 - 25 - 50 - 3 - 4);
}

#[test]
fn partial_download_of_release_0_2_0_completes() {
    let cluster = UpgradedCluster::start("release-0.2.0/checkpoint");
    cluster.check_ids();
    assert_eq!(get_stock(&cluster.get_ready_client(3), 2, "rice"), cluster.expected["rice_stock_of_depot_2"]);
}

#[test]
fn block_that_release_0_3_0_locked_commits() {
    check_locked_block("release-0.3.0/lock", 100_000 - 25 - 50 - 3 - 4);
}

#[test]
fn laggard_of_release_0_3_0_catches_up() {
    let cluster = UpgradedCluster::start("release-0.3.0/checkpoint");
    cluster.check_ids();
    assert_eq!(get_stock(&cluster.get_ready_client(3), 2, "rice"), cluster.expected["rice_stock_of_depot_2"]);
}

/// Asserts that `actual` equals `expected`, apart from the fields that only `actual` has.
fn assert_contains(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (_, Value::Object(fields)) => {
            fields.iter().for_each(|(name, value)| assert_contains(&actual[name], value, &format!("{path}.{name}")));
        }
        (Value::Array(actual_rows), Value::Array(expected_rows)) if actual_rows.len() == expected_rows.len() => {
            actual_rows
                .iter()
                .zip(expected_rows)
                .for_each(|(actual, expected)| assert_contains(actual, expected, path));
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// Reverses the pending entries of the directory `name`, which its expected replies precede, and compares those replies.
/// `update_expected` makes the changes that the upgrade must make.
fn check_state_under_latest_rules(name: &str, update_expected: impl FnOnce(&mut Value)) {
    let cluster = UpgradedCluster::start(name);
    let client = cluster.wait_for_latest_rules();
    cluster.check_ids();
    for id in cluster.expected["pending"].as_array().unwrap().iter().map(|row| row["id"].as_str().unwrap()) {
        let sequence = client.get_entry(id, 0).unwrap().unwrap().sequence;
        let reversal = json!({"kind": "reverse", "target_sequence": sequence});
        assert!(commit_entry(&client, &format!("reverse-{id}"), &reversal).is_applied(), "{id}");
    }
    let mut expected_replies = cluster.expected["reads"].clone();
    update_expected(&mut expected_replies["/v1/admin"]);
    for (path, expected_reply) in expected_replies.as_object().unwrap() {
        assert_contains(&client.read(path, &[]).unwrap(), expected_reply, path);
    }
}

#[test]
fn upgrade_of_release_0_2_0_only_uses_a_nonce_and_drops_the_scheduled_operation() {
    check_state_under_latest_rules("release-0.2.0/lock", |admin| {
        (admin["next_nonce"], admin["scheduled"]) = (json!(5), json!([]));
    });
}

#[test]
fn upgrade_of_release_0_3_0_only_uses_a_nonce() {
    check_state_under_latest_rules("release-0.3.0/lock", |admin| {
        (admin["next_nonce"], admin["rule_version"]) = (json!(11), json!(5));
        admin["results"].as_array_mut().unwrap().push(json!({"nonce": 10, "operation": "activate_rule_version_4"}));
    });
}

#[test]
fn files_that_release_0_3_0_imported_are_not_booked_again() {
    let cluster = UpgradedCluster::start("release-0.3.0/lock");
    let client = cluster.wait_for_latest_rules();
    cluster.check_ids();
    let expected_balances = json!(client.get_balances(Some(0)).unwrap().content);
    for state_directory in ["client", "other-client"] {
        for name in ["with-ids", "dated", "undated", "skipped", "counts"] {
            let output = cluster
                .run_command(&format!("import imports/{name}.csv --source {name} --state-dir {state_directory}"));
            assert!(output.contains("0 applied"), "{name}, {state_directory}: {output}");
        }
    }
    assert_eq!(json!(client.get_balances(Some(0)).unwrap().content), expected_balances);
}

#[test]
fn waiting_withdrawn_and_offline_entries_of_release_0_4_0_keep_their_meaning() {
    let cluster = UpgradedCluster::start(OUTAGE);
    let client = cluster.wait_for_latest_rules();
    cluster.check_ids();
    cluster.run_command("submit issue rice 7 --household 4 --id from-command --state-dir client");
    let output = cluster.run_command("import imports/receipts.csv --source receipts --state-dir client");
    assert!(output.contains("0 applied"), "{output}");
    assert_eq!(get_stock(&client, 0, "rice"), 100_345 - 11 - 20 + 1000 - 13);
    let get_used_rice = |card: u64| client.get_household(card.into()).unwrap().allowances[0].used;
    assert_eq!([1, 2, 3, 4, 5, 55, 88].map(get_used_rice), [11, 20, 0, 20, 30, 10, 8]);
    let is_reversed = |id| client.get_entry(id, 0).unwrap().unwrap().reversed_by.is_some();
    assert_eq!(["waiting", "served", "withdrawn", "served-offline"].map(is_reversed), [false, true, true, false]);
    let issue = json!({"kind": "issue", "item": "rice", "quantity": 1, "household": 3});
    assert!(commit_entry(&client, "@0-after-upgrade", &issue).is_applied());
}

#[test]
fn pending_and_scheduled_proposals_of_release_0_4_0_apply() {
    let cluster = UpgradedCluster::start(OUTAGE);
    let client = cluster.wait_for_latest_rules();
    let get_view = || client.get_admin_view().ok().map(|reply| reply.content).filter(|view| view.scheduled.is_empty());
    let view = wait_until("the scheduled operations are due", get_view);
    assert_eq!(view.results.iter().find(|result| result.error.is_some()), None);
    assert_eq!(view.wave.unwrap().joining_depots.len(), 3);
    let id = cluster.expected["proposal_id"].as_str().unwrap();
    cluster.run_command(&format!("admin approve {id} --secret-key officers/officer-1.key --yes"));
    let catalog = client.get_catalog().unwrap();
    let get_limit = |code| catalog.get_item(catalog.find_item(code).unwrap()).unwrap().household_limit;
    assert_eq!(["beans", "oil"].map(get_limit), [Some(3000), Some(3000)]);
}

/// Starts all but the last node of the directory `name`.
fn start_without_last_node(name: &str) -> (Cluster, TempDir) {
    let directory = copy_fixture(name);
    let cluster_directory = ClusterDirectory::open(directory.path()).unwrap().unwrap();
    let last_index = cluster_directory.node_count() as u16 - 1;
    let mut cluster = Cluster::start_medium(cluster_directory, &ClusterOptions::new(PROGRAM.into(), 0.3, 1.0)).unwrap();
    (0..last_index).for_each(|index| cluster.start_node(index).unwrap());
    (cluster, directory)
}

#[test]
fn ledger_of_release_0_3_0_resumes_without_a_depot_that_is_off() {
    let (cluster, _directory) = start_without_last_node("release-0.3.0/lock");
    wait_until_ready(&cluster.create_client(0).unwrap());
}

/// The directories could be a backup, and the depot that is off could have later blocks.
#[test]
fn ledger_of_release_0_2_0_waits_for_a_depot_that_is_off_until_it_is_named_absent() {
    let (mut cluster, directory) = start_without_last_node("release-0.2.0/lock");
    let client = cluster.create_client(0).unwrap();
    let is_stalled = |status: &NodeStatus| status.core.commit_age_us > MAX_RESUMPTION_TIME.as_micros() as i64;
    let status = wait_until("the ledger has stalled", || client.get_status().ok().filter(is_stalled));
    assert_eq!((status.height, status.core.awaited_depots), (22, vec![3]));
    assert!(status.explanation.contains("It waits for: depot 3") && status.explanation.contains("--absent 3"));

    let _nodes = [0, 1, 2].map(|index| {
        cluster.kill_node(index).unwrap();
        let arguments = &cluster.manifest().nodes[usize::from(index)].command[1..];
        BackgroundProcess::start(create_command(directory.path()).args(arguments).args(["--absent", "3"]))
    });
    wait_until_ready(&client);
}

#[test]
fn ledger_of_each_release_reaches_the_latest_rules_under_load() {
    for name in ["release-0.1.0/lock", "release-0.2.0/lock", "release-0.3.0/lock", OUTAGE] {
        let cluster = UpgradedCluster::start(name);
        let receipt = json!({"kind": "receive", "item": "paracetamol", "quantity": 1});
        let run_depot = |index: usize| {
            let client = cluster.get_ready_client(index);
            let (first_stock, mut entry_count) = (get_stock(&client, index as u16, "paracetamol"), 0);
            let mut commit_receipt = || {
                entry_count += 1;
                assert!(commit_entry(&client, &format!("load-{entry_count}"), &receipt).is_applied());
            };
            wait_until("the ledger runs the latest rules", || {
                commit_receipt();
                let status = json!(client.get_status().ok()?);
                (status["rule_version"] == status["max_rule_version"]).then_some(())
            });
            commit_receipt();
            assert_eq!(get_stock(&client, index as u16, "paracetamol"), first_stock + entry_count, "{name}");
        };
        thread::scope(|scope| {
            for index in 0..cluster.manifest.nodes.len() {
                scope.spawn(move || run_depot(index));
            }
        });
        cluster.check_ids();
        // An export executes every block again, and fails on another root.
        cluster.run_command("export archive replayed.archive");
        cluster.run_command("verify replayed.archive --genesis genesis.json");
    }
}

#[test]
fn client_state_of_release_0_2_0_prevents_a_second_entry() {
    let cluster = UpgradedCluster::start("release-0.2.0/lock");
    cluster.check_ids();
    let arguments =
        ["submit", "issue", "rice", "2 bags", "--household", "15", "--id", "from-command", "--state-dir", "client"];
    expect_success(cluster.run_command_at(0, arguments));
    expect_failure(cluster.run_command_at(1, arguments), "depot 0");
    let client = cluster.get_ready_client(1);
    assert!(client.get_entry("from-command", 0).unwrap().is_none());
    assert_eq!(get_stock(&cluster.get_ready_client(0), 0, "rice"), 100_000 - 25 - 50 - 3 - 4);
}
