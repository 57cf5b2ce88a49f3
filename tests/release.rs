//! Signed releases on hosts that are directories. A release is a script that reports a later version and runs the
//! executable under test, and `systemctl` is a script that logs its arguments.

mod fixture;

use std::env::consts::ARCH;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::Duration;

use fixture::{BackgroundProcess, PROGRAM, TestCluster, compile_library, expect_failure, expect_success, wait_until};
use serde_json::{Value, json};
use slotledger_client::EntryStatus;
use slotledger_cluster::ClusterOptions;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Catalog;
use slotledger_node::Config;
use slotledger_release::{Time, read_clock};
use tempfile::TempDir;

const MANUAL: &str = include_str!("../docs/installation.md");
const NODE_COUNT: NodeIndex = 4;
const INSTALLED_PATH: &str = "usr/local/bin/slotledger";
const STAGED_PATH: &str = "usr/local/bin/slotledger-staged";
const OLD_VERSION: &str = "0.0.1";
const HOUR: Duration = Duration::from_secs(3600);
const SIGKILL: i32 = 9;

struct Valley {
    cluster: TestCluster,
    directory: TempDir,
}

fn write_script(path: &Path, text: &str) {
    // Another thread's `fork` could keep a descriptor of this process open for writing, which would fail the `exec`.
    let mut command = Command::new("sh");
    command.args(["-ec", r#"mkdir -p "${1%/*}"; printf '#!/bin/sh\n%s\n' "$2" > "$1"; chmod 755 "$1""#, "sh"]);
    expect_success(command.arg(path).arg(text).output().unwrap());
}

/// The script appends `version` to the file `starts` beside the configuration of each node that it starts.
fn write_executable(path: &Path, version: &str) {
    let text = format!(
        r#"case "$1 $2" in
    "--version ") exec echo slotledger {version};;
    "node --config") echo {version} >> "${{3%/*}}/starts";;
esac
exec '{PROGRAM}' "$@""#
    );
    write_script(path, &text);
}

fn format_minute(time: Time) -> String {
    time.format("%F %R").to_string()
}

impl Valley {
    fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        write_script(
            &path.join("bin/systemctl"),
            r#"echo "systemctl $*" >> "$CALL_LOG"; test ! -e "$SLOTLEDGER_ROOT/fail""#,
        );
        // It stands for the node's unit.
        let launcher = format!(r#"host=${{3%/*}}; exec "{}/${{host##*/}}/{INSTALLED_PATH}" "$@""#, path.display());
        write_script(&path.join("launcher"), &launcher);
        for index in 0..NODE_COUNT {
            write_executable(&path.join(format!("node-{index}/{INSTALLED_PATH}")), OLD_VERSION);
        }
        let options = ClusterOptions::new(path.join("launcher"), 0.3, 1.0);
        Self { cluster: TestCluster::start_with(NODE_COUNT.into(), Catalog::create_sample(), &options), directory }
    }

    fn get_path(&self, path: &str) -> PathBuf {
        self.directory.path().join(path)
    }

    fn get_host_path(&self, index: NodeIndex, path: &str) -> PathBuf {
        self.get_path(&format!("node-{index}/{path}"))
    }

    fn create_command(&self, index: NodeIndex, program: impl AsRef<Path>) -> Command {
        let node = &self.cluster.manifest().nodes[usize::from(index)];
        let directories = [self.get_path("bin"), self.get_host_path(index, "usr/local/bin")];
        let inherited_directories = std::env::var_os("PATH").unwrap();
        let search_path = directories.into_iter().chain(std::env::split_paths(&inherited_directories));
        let mut command = Command::new(program.as_ref());
        (command.current_dir(self.directory.path()).env("PATH", std::env::join_paths(search_path).unwrap()))
            .envs([("SLOTLEDGER_URL", &node.url), ("SLOTLEDGER_TOKEN", &node.auditor_token)])
            .env("SLOTLEDGER_CONFIG", self.cluster.directory().get_node_directory(index).join("node.toml"))
            .env("SLOTLEDGER_ROOT", self.get_host_path(index, ""))
            .env("SLOTLEDGER_STATE_DIR", self.get_path("state"))
            .env("CALL_LOG", self.get_host_path(index, "calls"));
        command
    }

    fn run_release(&self, index: NodeIndex, arguments: &[&str]) -> Output {
        self.create_command(index, PROGRAM).arg("release").args(arguments).output().unwrap()
    }

    /// Runs the block of the manual that contains `text`.
    fn run_block(&self, index: NodeIndex, text: &str, variables: &[(&str, &str)]) -> String {
        let mut blocks = MANUAL.split("```sh\n").skip(1).map(|section| section.split_once("```").unwrap().0);
        let script = blocks.find(|block| block.contains(text)).unwrap().replace("/media/usb/", "");
        let mut command = self.create_command(index, "sh");
        expect_success(command.args(["-euc", &script]).envs(variables.iter().copied()).output().unwrap())
    }

    /// Creates the release directory `name`, which takes over in an hour, and returns its fingerprint.
    fn create_release(&self, name: &str, version: &str, genesis_path: &Path) -> String {
        self.create_delayed_release(name, version, genesis_path, HOUR)
    }

    fn create_delayed_release(&self, name: &str, version: &str, genesis_path: &Path, delay: Duration) -> String {
        let executable_path = self.get_path(&format!("{name}/slotledger-{ARCH}"));
        if !executable_path.exists() {
            write_executable(&executable_path, version);
        }
        let (time, genesis) = ((read_clock() + delay).to_rfc3339(), genesis_path.to_str().unwrap());
        let arguments =
            ["create", name, "--genesis", genesis, "--takeover-time", &time, "--release-version", version, "--json"];
        let report: Value = serde_json::from_str(&expect_success(self.run_release(0, &arguments))).unwrap();
        report["fingerprint"].as_str().unwrap().into()
    }

    fn sign_release(&self, name: &str, fingerprint: &str, key_path: &Path) -> Output {
        self.run_release(0, &["sign", name, "--secret-key", key_path.to_str().unwrap(), "--fingerprint", fingerprint])
    }

    fn create_signed_release(&self, name: &str, version: &str) {
        self.create_signed_delayed_release(name, version, HOUR);
    }

    /// Returns the fingerprint.
    fn create_signed_delayed_release(&self, name: &str, version: &str, delay: Duration) -> String {
        let fingerprint = self.create_delayed_release(name, version, &self.cluster.manifest().genesis, delay);
        for key_path in &self.cluster.manifest().officer_keys[..2] {
            expect_success(self.sign_release(name, &fingerprint, key_path));
        }
        fingerprint
    }

    /// Runs `release install` with `options` as it would run after `delay`.
    fn install_release_later(&self, index: NodeIndex, name: &str, delay: Duration, options: &[&str]) -> Output {
        let mut command = self.create_command(index, PROGRAM);
        command.env("LD_PRELOAD", self.get_clock_library(delay));
        command.args(["release", "install", name, "--current-time", &format_minute(read_clock() + delay)]);
        command.args(options).output().unwrap()
    }

    fn create_install_command(&self, index: NodeIndex, name: &str) -> Command {
        let mut command = self.create_command(index, PROGRAM);
        command.args(["release", "install", name, "--current-time", &format_minute(read_clock())]);
        command
    }

    fn install_release(&self, index: NodeIndex, name: &str) -> Output {
        self.create_install_command(index, name).output().unwrap()
    }

    /// Returns the `ExecStart` of the installed takeover unit, on a host whose clock is ahead by `clock_offset`.
    fn create_takeover_command(&self, index: NodeIndex, clock_offset: Duration) -> Command {
        let unit_path = self.get_host_path(index, "etc/systemd/system/slotledger-takeover.service");
        let unit = fs::read_to_string(unit_path).unwrap();
        let mut words = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/")).unwrap().split(' ');
        let mut command = self.create_command(index, self.get_host_path(index, words.next().unwrap()));
        command.args(words).env("LD_PRELOAD", self.get_clock_library(clock_offset));
        command
    }

    fn get_clock_library(&self, clock_offset: Duration) -> PathBuf {
        let directory = self.get_path(&format!("clock-{}", clock_offset.as_secs()));
        if fs::create_dir(&directory).is_ok() {
            compile_library(&directory, "shift_clock", &[&format!("-DWALL_CLOCK_OFFSET_S={}", clock_offset.as_secs())]);
        }
        directory.join("shift_clock.so")
    }

    fn get_version(&self, index: NodeIndex, path: &str) -> String {
        let output = Command::new(self.get_host_path(index, path)).arg("--version").output().unwrap();
        expect_success(output).trim().trim_start_matches("slotledger ").into()
    }

    /// Returns the logged calls of the host since the last time.
    fn take_calls(&self, index: NodeIndex) -> String {
        let path = self.get_host_path(index, "calls");
        let calls = fs::read_to_string(&path).unwrap_or_default();
        fs::write(path, "").unwrap();
        Vec::from_iter(calls.lines()).join(", ")
    }
}

#[test]
fn procedure_of_the_manual_switches_every_node_at_the_stated_time_and_keeps_pending_entries() {
    let mut valley = Valley::start();
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 7});
    let first_reply = valley.cluster.commit_entry(0, "before", &receipt);
    write_executable(&valley.get_path(&format!("release/slotledger-{ARCH}")), "99.0.0");
    fs::copy(&valley.cluster.manifest().genesis, valley.get_path("genesis.json")).unwrap();
    let takeover_time = read_clock() + 72 * HOUR;
    let output = valley.run_block(0, "release create", &[("TIME", &takeover_time.to_rfc3339()), ("VERSION", "99.0.0")]);
    let fingerprint = output.lines().find_map(|line| line.strip_prefix("release fingerprint ")).unwrap();
    for key_path in &valley.cluster.manifest().officer_keys[1..] {
        fs::copy(key_path, valley.get_path("officer.key")).unwrap();
        let hash = valley.run_block(0, "sha256sum", &[])[..64].to_owned();
        assert!(valley.run_block(0, "release sign", &[("FINGERPRINT", fingerprint)]).contains(&hash));
    }
    assert!(expect_success(valley.run_release(0, &["verify", "release"])).contains("2 officers have signed"));
    for index in 0..NODE_COUNT {
        let output = valley.run_block(index, "release install", &[("NOW", &format_minute(read_clock()))]);
        assert!(output.contains("it takes over in 71 h"), "{output}");
        assert!(output.contains("2 officers have signed the release, by the node's list at height "), "{output}");
        let expected_calls =
            ["enable", "restart", "is-active"].map(|verb| format!("systemctl {verb} slotledger-takeover.service"));
        assert_eq!(valley.take_calls(index), expected_calls.join(", "));
        // The units of releases 0.1.0 and 0.2.0 make the key's directory read-only.
        let drop_in_path = valley.get_host_path(index, "etc/systemd/system/slotledger.service.d/key-directory.conf");
        let key_directory = valley.cluster.directory().get_node_directory(index);
        let expected_line = format!("\nReadWritePaths=\"-{}\"\n", key_directory.display());
        assert!(fs::read_to_string(drop_in_path).unwrap().contains(&expected_line));
    }
    assert!(!valley.get_path("state").exists(), "the client's history belongs to the installed release");

    // A power cut before the time starts the old release again.
    let early_process = BackgroundProcess::start(&mut valley.create_takeover_command(0, 71 * HOUR));
    valley.cluster.kill_node(0).unwrap();
    valley.cluster.start_node(0).unwrap();
    valley.cluster.commit_entry(0, "staged", &receipt);
    assert_eq!(early_process.terminate().signal(), Some(15));

    // Node 3 is off, and the others' clocks reach the time while they wait.
    valley.cluster.kill_node(3).unwrap();
    for index in 0..3 {
        let clock_offset = Duration::from_secs((takeover_time - read_clock()).num_seconds() as u64 - 2);
        assert_eq!(valley.get_version(index, INSTALLED_PATH), OLD_VERSION);
        expect_success(valley.create_takeover_command(index, clock_offset).output().unwrap());
        assert!(read_clock() + clock_offset >= takeover_time);
        assert_eq!(valley.take_calls(index), "systemctl try-restart slotledger.service");
    }
    valley.cluster.kill_node(1).unwrap();
    let client = valley.cluster.get_client(0);
    assert_eq!(client.submit_entry("pending", &receipt, 0).unwrap().status, EntryStatus::Pending);
    (0..3).for_each(|index| valley.cluster.kill_node(index).unwrap());
    (0..3).for_each(|index| valley.cluster.start_node(index).unwrap());
    let height = wait_until("the pending entry commits", || client.get_entry("pending", 0).ok()??.height);
    assert_eq!(valley.cluster.commit_entry(0, "before", &receipt).height, first_reply.height);

    expect_success(valley.create_takeover_command(3, 100 * HOUR).output().unwrap());
    valley.cluster.start_node(3).unwrap();
    assert_eq!(valley.cluster.get_stock(3, 0, "rice", height), 100_000 + 3 * 7);
    for index in 0..NODE_COUNT {
        let starts = fs::read_to_string(valley.cluster.directory().get_node_directory(index).join("starts")).unwrap();
        assert_eq!(starts, if index == 0 { "0.0.1\n0.0.1\n99.0.0\n" } else { "0.0.1\n99.0.0\n" });
        assert_eq!(valley.get_version(index, "usr/local/bin/slotledger-previous"), OLD_VERSION);
        assert_eq!(expect_success(valley.run_release(index, &["status"])), "no release is staged\n");
    }
}

#[test]
fn refusal_names_its_cause_and_stages_nothing() {
    let valley = Valley::start();
    let (genesis_path, officer_keys) = (&valley.cluster.manifest().genesis, &valley.cluster.manifest().officer_keys);
    let expect_refusal = |output: Output, expected_message: &str| {
        expect_failure(output, expected_message);
        assert_eq!(fs::read_dir(valley.get_host_path(0, "usr/local/bin")).unwrap().count(), 1, "{expected_message}");
    };
    let fingerprint = valley.create_release("usb", "99.0.0", genesis_path);
    expect_refusal(valley.install_release(0, "usb"), "0 of 2 officers' signatures");
    expect_refusal(valley.sign_release("usb", &fingerprint[..9], &officer_keys[0]), "has the fingerprint");
    let output = expect_success(valley.sign_release("usb", &fingerprint, &officer_keys[0]));
    fs::copy(valley.get_path(output.trim().rsplit_once(' ').unwrap().1), valley.get_path("usb/copy.sig")).unwrap();
    let node_key = valley.cluster.directory().get_node_directory(0).join("node.key");
    expect_success(valley.sign_release("usb", &fingerprint, &node_key));
    fs::write(valley.get_path("usb/empty.sig"), "").unwrap();
    for cause in ["1 of 2 officers'", "repeats an officer's", "not that of a current officer", "empty.sig is invalid"] {
        expect_refusal(valley.install_release(0, "usb"), cause);
    }
    expect_success(valley.sign_release("usb", &fingerprint, &officer_keys[1]));

    let run_with_changed_file = |name: &str, old_text: &str, new_text: &str, expected_message: &str| {
        let path = valley.get_path("usb").join(name);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replacen(old_text, new_text, 1)).unwrap();
        expect_refusal(valley.install_release(0, "usb"), expected_message);
        expect_refusal(valley.run_release(0, &["verify", "usb"]), expected_message);
        fs::write(path, text).unwrap();
    };
    run_with_changed_file("release.json", r#"time": "2"#, r#"time": "3"#, "is not a signature on this release file");
    run_with_changed_file(&format!("slotledger-{ARCH}"), "esac", "esac ", "is damaged or replaced");
    let added_path = valley.get_path("usb/slotledger_99.0.0_arm64.deb");
    fs::write(&added_path, "").unwrap();
    expect_refusal(valley.run_release(0, &["verify", "usb"]), "arm64.deb is not signed");
    expect_refusal(valley.sign_release("usb", &fingerprint, &officer_keys[2]), "arm64.deb is not signed");
    fs::rename(added_path, valley.get_path("usb/.DS_Store")).unwrap();
    expect_success(valley.run_release(0, &["verify", "usb"]));
    let other_time = format_minute(read_clock() + HOUR / 12);
    expect_refusal(
        valley.run_release(0, &["install", "usb", "--current-time", &other_time]),
        "this host's clock shows",
    );
    let config_path = valley.get_path("node.toml");
    fs::write(&config_path, "removed_key = 1").unwrap();
    fs::set_permissions(&config_path, Permissions::from_mode(0o600)).unwrap();
    let output = valley.create_install_command(0, "usb").env("SLOTLEDGER_CONFIG", config_path).output().unwrap();
    expect_refusal(output, "unknown field `removed_key`");
    fs::write(valley.get_host_path(0, "fail"), "").unwrap();
    expect_refusal(valley.install_release(0, "usb"), r#""systemctl" "enable""#);
    fs::remove_file(valley.get_host_path(0, "fail")).unwrap();

    valley.create_signed_release("running", OLD_VERSION);
    expect_refusal(valley.install_release(0, "running"), "not later than 0.0.1, which is installed");
    write_executable(&valley.get_path(&format!("mislabelled/slotledger-{ARCH}")), "98.0.0");
    valley.create_signed_release("mislabelled", "99.0.0");
    expect_refusal(valley.install_release(0, "mislabelled"), r#"its executable is "slotledger 98.0.0""#);
    let other_genesis = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/release-0.3.0/lock/genesis.json");
    valley.create_release("other", "99.0.0", &other_genesis);
    expect_refusal(valley.install_release(0, "other"), "but the node has the chain");

    // A postponed release replaces the staged one only on request, and the earlier file is then a replay.
    valley.create_signed_release("postponed", "99.0.0");
    expect_success(valley.install_release(0, "usb"));
    expect_success(valley.install_release(0, "usb"));
    expect_failure(valley.install_release(0, "postponed"), "run `release cancel` first");
    let mut takeover_command = valley.create_takeover_command(0, 2 * HOUR);
    fs::write(valley.get_host_path(0, "fail"), "").unwrap();
    expect_failure(valley.run_release(0, &["status"]), "nothing waits for its time");
    fs::remove_file(valley.get_host_path(0, "fail")).unwrap();
    write_executable(&valley.get_host_path(0, STAGED_PATH), "damaged");
    expect_failure(valley.run_release(0, &["status"]), "slotledger-staged is damaged");
    expect_failure(takeover_command.output().unwrap(), "slotledger-staged is damaged");
    expect_success(valley.run_release(0, &["cancel"]));
    expect_refusal(valley.run_release(0, &["cancel"]), "no release is staged");
    expect_success(valley.install_release(0, "postponed"));
    expect_success(valley.run_release(0, &["cancel"]));
    expect_refusal(valley.install_release(0, "usb"), "this host has accepted a later one");
    let record_path = valley.get_host_path(0, "usr/local/share/slotledger/release.json");
    fs::copy(valley.get_path("other/release.json"), record_path).unwrap();
    expect_refusal(valley.install_release(0, "usb"), "this host has recorded the chain");
    assert_eq!(valley.get_version(0, INSTALLED_PATH), OLD_VERSION);
}

/// Makes the third officer the only one, and returns the paths of all three keys.
fn replace_officers(valley: &Valley) -> Vec<String> {
    let keys = Vec::from_iter(valley.cluster.manifest().officer_keys.iter().map(|path| path.display().to_string()));
    let script = format!(
        "slotledger admin propose set-officers 1 {} --output proposal.json
         slotledger admin sign proposal.json --secret-key {} --output 0.sig
         slotledger admin sign proposal.json --secret-key {} --output 1.sig
         slotledger admin submit proposal.json 0.sig 1.sig",
        Path::new(&keys[2]).with_extension("pub").display(),
        keys[0],
        keys[1]
    );
    let mut command = valley.create_command(0, "sh");
    command.env("SLOTLEDGER_TOKEN", &valley.cluster.manifest().nodes[0].token);
    expect_success(command.args(["-ec", &script]).output().unwrap());
    keys
}

#[test]
#[should_panic(expected = "known bug: a stopped node accepts former officers")]
fn node_that_missed_a_change_of_officers_refuses_their_release() {
    let mut valley = Valley::start();
    valley.create_signed_release("usb", "99.0.0");
    valley.cluster.kill_node(3).unwrap();
    replace_officers(&valley);
    assert!(!valley.install_release(3, "usb").status.success(), "known bug: a stopped node accepts former officers");
}

#[test]
#[should_panic(expected = "known bug: a host accepts a withdrawn release")]
fn host_that_has_not_seen_the_later_release_file_refuses_the_earlier_one() {
    let valley = Valley::start();
    ["withdrawn", "later"].into_iter().for_each(|name| valley.create_signed_release(name, "99.0.0"));
    expect_success(valley.install_release(0, "later"));
    assert!(!valley.install_release(1, "withdrawn").status.success(), "known bug: a host accepts a withdrawn release");
}

#[test]
fn node_that_has_been_cut_off_for_days_accepts_only_the_fingerprint_of_the_organizer() {
    let mut valley = Valley::start();
    valley.cluster.kill_node(3).unwrap();
    replace_officers(&valley);
    let former_fingerprint = valley.create_signed_delayed_release("former", "99.0.0", 100 * HOUR);
    let fingerprint = valley.create_signed_delayed_release("current", "99.0.1", 100 * HOUR);
    let install_release = |name, options: &[&str]| valley.install_release_later(3, name, 48 * HOUR, options);
    for (options, cause) in
        [(&[][..], "may have missed a change of officers"), (&["--fingerprint", &fingerprint], "not the organizer's")]
    {
        let output = install_release("former", options);
        assert!(!format!("{output:?}").contains(&former_fingerprint), "{output:?}");
        expect_failure(output, cause);
        assert!(!valley.get_host_path(3, STAGED_PATH).exists());
    }
    expect_success(install_release("current", &["--fingerprint", &fingerprint]));
}

#[test]
fn release_whose_takeover_time_has_passed_needs_the_fingerprint_of_the_organizer() {
    let valley = Valley::start();
    let [_, fingerprint] =
        ["withdrawn", "later"].map(|name| valley.create_signed_delayed_release(name, "99.0.0", HOUR));
    let install_release = |name, options: &[&str]| valley.install_release_later(1, name, 2 * HOUR, options);
    expect_failure(install_release("withdrawn", &[]), "would switch at once");
    expect_failure(install_release("withdrawn", &["--fingerprint", &fingerprint]), "not the organizer's");
    assert!(!valley.get_host_path(1, STAGED_PATH).exists());
    expect_success(install_release("later", &["--fingerprint", &fingerprint]));
}

#[test]
fn first_release_is_refused_after_the_user_of_the_node_has_replaced_its_ledger() {
    let (valley, other_valley) = (Valley::start(), Valley::start());
    other_valley.create_signed_release("usb", "99.0.0");
    let stick_path = other_valley.get_path("usb").display().to_string();
    expect_failure(valley.install_release(0, &stick_path), "but the node has the chain");
    let [config_path, other_config_path] =
        [&valley, &other_valley].map(|it| it.cluster.directory().get_node_directory(0).join("node.toml"));
    let prepare_start = || {
        let unit = include_str!("../deploy/slotledger.service");
        let line = unit.lines().find_map(|line| line.strip_prefix("ExecStartPre=-+")).unwrap();
        let script = line.replace("/etc/slotledger/node.toml", r#""$SLOTLEDGER_CONFIG""#);
        expect_success(valley.create_command(0, "sh").args(["-c", &script]).output().unwrap());
    };
    prepare_start();
    let config_text = fs::read(&config_path).unwrap();
    fs::write(&config_path, toml::to_string(&Config::load(&other_config_path).unwrap()).unwrap()).unwrap();
    prepare_start();
    expect_failure(valley.install_release(0, &stick_path), "this host has recorded the chain");
    fs::write(&config_path, config_text).unwrap();
    valley.create_signed_release("usb", "99.0.0");
    expect_success(valley.install_release(0, "usb"));
}

#[test]
#[should_panic(expected = "known bug: a takeover splits the quorum")]
fn takeover_at_half_of_the_hosts_leaves_one_release_with_a_quorum() {
    let valley = Valley::start();
    valley.create_signed_release("usb", "99.0.0");
    for index in 0..NODE_COUNT / 2 {
        expect_success(valley.install_release(index, "usb"));
        expect_success(valley.create_takeover_command(index, 2 * HOUR).output().unwrap());
    }
    let old_count = (0..NODE_COUNT).filter(|&index| valley.get_version(index, INSTALLED_PATH) == OLD_VERSION).count();
    assert_ne!(old_count, usize::from(NODE_COUNT / 2), "known bug: a takeover splits the quorum");
}

#[test]
fn signatures_count_only_while_their_keys_are_officers_also_at_a_node_that_is_cut_off() {
    let mut valley = Valley::start();
    valley.create_signed_release("usb", "99.0.0");
    let keys = replace_officers(&valley);
    (0..NODE_COUNT).for_each(|index| valley.cluster.kill_node(index).unwrap());
    valley.cluster.start_node(0).unwrap();
    valley.cluster.wait_until_listening(0).unwrap();
    expect_failure(valley.install_release(0, "usb"), "0 of 1 officers' signatures");
    // The officers come from the disk, whatever answers at the node's port.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let output = valley.create_install_command(0, "usb").env("SLOTLEDGER_URL", &url).args(["--url", &url]).output();
    expect_failure(output.unwrap(), "0 of 1 officers' signatures");
    assert!(listener.set_nonblocking(true).is_ok() && listener.accept().is_err());
    // The new signatures replace those on the earlier release file.
    fs::remove_file(valley.get_path("usb/release.json")).unwrap();
    let fingerprint = valley.create_release("usb", "99.0.0", &valley.cluster.manifest().genesis);
    for key in &keys {
        expect_success(valley.sign_release("usb", &fingerprint, key.as_ref()));
    }
    expect_success(valley.install_release(0, "usb"));

    // An empty disk has the officers of the genesis.
    valley.cluster.kill_node(0).unwrap();
    valley.cluster.replace_node_disk(1, None).unwrap();
    valley.cluster.start_node(1).unwrap();
    valley.cluster.wait_until_listening(1).unwrap();
    expect_failure(valley.install_release(1, "usb"), "knows only the officers of the genesis");
}

#[test]
fn kill_at_any_step_leaves_a_whole_executable_and_the_repeated_command_completes() {
    let valley = Valley::start();
    let library = compile_library(valley.directory.path(), "interrupt_file_calls", &[]);
    let libraries = format!("{} {}", library.display(), valley.get_clock_library(2 * HOUR).display());
    let is_killed = |command: &mut Command, call_index: usize| {
        let output = command.env("KILL_CALL_INDEX", call_index.to_string()).output().unwrap();
        let is_killed = output.status.signal() == Some(SIGKILL);
        assert!(is_killed || output.status.success(), "{output:?}");
        is_killed
    };
    let (mut installed_version, mut takeover_calls) = (OLD_VERSION.to_owned(), None);
    for call_index in 0.. {
        let version = format!("99.0.{call_index}");
        valley.create_signed_release(&version, &version);
        let is_install_killed =
            is_killed(valley.create_install_command(0, &version).env("LD_PRELOAD", &library), call_index);
        assert_eq!(valley.get_version(0, INSTALLED_PATH), installed_version);
        expect_success(valley.run_release(0, &["status"]));
        expect_success(valley.install_release(0, &version));

        valley.take_calls(0);
        let mut command = valley.create_takeover_command(0, 2 * HOUR);
        if !is_killed(command.env("LD_PRELOAD", &libraries), call_index) {
            takeover_calls = Some(valley.take_calls(0));
        }
        assert!([&installed_version, &version].contains(&&valley.get_version(0, INSTALLED_PATH)));
        if valley.get_host_path(0, STAGED_PATH).exists() {
            expect_success(valley.create_takeover_command(0, 2 * HOUR).output().unwrap());
            assert_eq!(valley.take_calls(0).rsplit(", ").next(), Some("systemctl try-restart slotledger.service"));
        }
        assert_eq!(valley.get_version(0, "usr/local/bin/slotledger-previous"), installed_version);
        installed_version = valley.get_version(0, INSTALLED_PATH);
        assert_eq!(installed_version, version);
        if !is_install_killed && takeover_calls.is_some() {
            break;
        }
    }
    // A power cut can undo what is not synced, so the node restarts only after the sync of the rename.
    let takeover_calls = takeover_calls.unwrap();
    let expected_end = "rename, fsync, fsync, systemctl try-restart slotledger.service, unlink, fsync";
    assert!(takeover_calls.ends_with(expected_end), "{takeover_calls}");
}
