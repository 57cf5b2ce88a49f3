//! The node and the commands on a read-only root, as in a container. Each process gets its own user and mount namespace.
#![cfg(target_os = "linux")]

mod fixture;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use fixture::{BackgroundProcess, PROGRAM, TestCluster, expect_failure, expect_success};
use serde_json::json;
use slotledger_node::Config;

/// Returns the command that runs `mount_script` with `directory` as `$DIRECTORY`, and then `command_line`.
fn create_contained_command(mount_script: &str, directory: &Path, command_line: &[String]) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &format!(r#"{mount_script} && exec "$@""#), "sh"]);
    command.args(command_line).env("DIRECTORY", directory);
    command
}

/// Stops node 0. Returns its command line and its configuration.
fn stop_first_node(cluster: &mut TestCluster) -> (Vec<String>, Config) {
    cluster.kill_node(0).unwrap();
    let command_line = cluster.manifest().nodes[0].command.clone();
    let config_path = command_line.iter().skip_while(|argument| *argument != "--config").nth(1).unwrap();
    let config = Config::load(Path::new(config_path)).unwrap();
    (command_line, config)
}

#[test]
fn node_and_commands_replace_files_without_proc() {
    const HIDE_PROC: &str = "mount -t tmpfs tmpfs /proc";
    let mut cluster = TestCluster::start(4);
    let (command_line, config) = stop_first_node(&mut cluster);
    let record_name = config.secret_key_file.with_extension("votes").file_name().unwrap().display().to_string();
    let abandoned_path = config.secret_key_file.with_file_name(format!(".{record_name}.Ab3dE9"));
    fs::write(&abandoned_path, []).unwrap();
    let process = BackgroundProcess::start(&mut create_contained_command(HIDE_PROC, Path::new("/"), &command_line));
    cluster.wait_until_ready(0);
    assert!(cluster.commit_entry(0, "a", &json!({"kind": "receive", "item": "rice", "quantity": 5})).is_applied());
    assert!(process.terminate().success() && !abandoned_path.exists());
    let key_path = cluster.get_path("officer").display().to_string();
    let command_line = [PROGRAM, "keygen", "--output", &key_path].map(String::from);
    expect_success(create_contained_command(HIDE_PROC, Path::new("/"), &command_line).output().unwrap());
}

#[test]
fn node_refuses_a_key_on_an_overlay_in_memory_and_accepts_one_on_a_disk() {
    const MOUNT_OVERLAY: &str = r#"cd "$DIRECTORY" && mkdir -p layers/upper layers/work &&
        mount -t overlay overlay -o userxattr,lowerdir=keys,upperdir=layers/upper,workdir=layers/work keys"#;
    let mut cluster = TestCluster::start(4);
    let (_, config) = stop_first_node(&mut cluster);
    let directory = cluster.get_path("");
    ["keys", "layers"].iter().for_each(|name| fs::create_dir(directory.join(name)).unwrap());
    let secret_key_file: PathBuf = directory.join("keys/node.key");
    fs::copy(&config.secret_key_file, &secret_key_file).unwrap();
    let config_path = directory.join("keys/node.toml");
    fs::copy(&config.secret_key_file, &config_path).unwrap();
    fs::write(&config_path, toml::to_string(&Config { secret_key_file, ..config }).unwrap()).unwrap();
    let command_line = [PROGRAM, "node", "--config", config_path.to_str().unwrap()].map(String::from);

    let script = format!(r#"mount -t tmpfs tmpfs "$DIRECTORY/layers" && {MOUNT_OVERLAY}"#);
    let bounded_command_line = [&["timeout".into(), "60".into()], &command_line[..]].concat();
    let output = create_contained_command(&script, &directory, &bounded_command_line).output().unwrap();
    expect_failure(output, "is an overlay that keeps its changes in memory");

    let process = BackgroundProcess::start(&mut create_contained_command(MOUNT_OVERLAY, &directory, &command_line));
    cluster.wait_until_ready(0);
    assert!(process.terminate().success());
}

#[test]
fn status_needs_no_state_directory_and_other_commands_name_the_option() {
    let cluster = TestCluster::start(4);
    let (node, regular_file) = (&cluster.manifest().nodes[0], cluster.get_path("regular-file"));
    fs::write(&regular_file, []).unwrap();
    let run_command = |arguments: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command.env_clear().env("HOME", regular_file.join("home"));
        command.args(arguments).args(["--url", &node.url, "--token", &node.token]).output().unwrap()
    };
    assert!(expect_success(run_command(&["status", "--check"])).starts_with("ready"));
    expect_failure(run_command(&["submit", "receive", "rice", "5"]), "--state-dir");
}
