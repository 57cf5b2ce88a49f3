use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use super::fixture::{
    CLERK, Depot, RunningNode, SUPERVISOR, assert_error_contains, copy_directory, create_config, write_secret_file,
};
use crate::clear_text::adopt_clear_text;
use crate::storage::Storage;
use crate::{Config, Server, check_files, revoke_token};

#[test]
fn invalid_configuration_names_the_cause() {
    let depot = Depot::new();
    let path = depot.directory.path().join("node.toml");
    let text = fs::read_to_string(&path).unwrap();
    for (original, replacement, expected) in [
        ("data_dir", "data_directory", "unknown field `data_directory`"),
        ("index = 1", "index = -1", "expected u16"),
        ("role = \"clerk\"", "role = \"root\"", "unknown variant `root`"),
        (CLERK, "short", "the token of \"carl\" must have at least 16"),
        (CLERK, SUPERVISOR, "\"sara\" and \"carl\" have the same token"),
    ] {
        write_secret_file(&path, &text.replace(original, replacement));
        assert_error_contains(Config::load(&path), expected);
    }
}

#[test]
fn obsolete_options_are_ignored_and_unknown_options_are_refused() {
    let depot = Depot::new();
    let path = depot.directory.path().join("node.toml");
    let text = fs::read_to_string(&path).unwrap();
    let load_with_option = |option: &str| {
        write_secret_file(&path, &format!("{text}\n[options]\n{option}\nresume_height = 7\n"));
        Config::load(&path)
    };
    for option in ["core = 'polled'", "core = 'leased'", "always_sign_batches = true"] {
        assert_eq!(load_with_option(option).unwrap().options.resume_height, Some(7), "{option}");
    }
    assert_error_contains(load_with_option("resume_heigth = 7"), "unknown field `resume_heigth`");
}

#[test]
fn secret_that_others_can_read_is_refused() {
    let depot = Depot::new();
    fs::set_permissions(&depot.config.secret_key_file, fs::Permissions::from_mode(0o644)).unwrap();
    assert_error_contains(Server::open(depot.config), "secret.key holds secrets but has mode 644");
}

#[test]
fn malformed_key_or_genesis_names_the_file() {
    let depot = Depot::new();
    write_secret_file(&depot.config.link_key_file, "not hexadecimal");
    assert_error_contains(Server::open(depot.config.clone()), "link.key is invalid");
    fs::write(&depot.config.genesis_file, "{}").unwrap();
    assert_error_contains(Server::open(depot.config), "genesis.json is invalid: missing field");
}

#[test]
fn address_beyond_loopback_needs_tls_or_the_operators_choice() {
    let depot = Depot::new();
    let config = Config { listen_address: ([0, 0, 0, 0], 0).into(), ..depot.config };
    assert_error_contains(Server::open(config.clone()), "allow_clear_text = true");
    assert_error_contains(check_files(&config), "allow_clear_text = true");
    check_files(&Config { allow_clear_text: true, ..config.clone() }).unwrap();
    check_files(&Config { listen_address: "[::1]:0".parse().unwrap(), ..config }).unwrap();
}

#[test]
fn address_that_an_earlier_release_served_in_clear_text_stays_allowed() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/data/release-0.3.0/lock");
    let (directory, genesis) =
        (tempfile::tempdir().unwrap(), slotledger_files::read_json(&source.join("genesis.json")).unwrap());
    let config = create_config(directory.path(), &genesis, 0, ([127, 0, 0, 1], 0).into());
    let config = Config { listen_address: ([0, 0, 0, 0], 7001).into(), ..config };
    copy_directory(&source.join("node-0/data"), &config.data_dir);
    check_files(&config).unwrap();
    adopt_clear_text(&config).unwrap();
    Storage::open(&config.data_dir, &genesis, 0).unwrap();
    check_files(&config).unwrap();
    assert_error_contains(check_files(&Config { listen_address: ([0, 0, 0, 0], 80).into(), ..config }), "[tls]");
}

#[test]
fn node_restricts_a_data_directory_that_others_can_read() {
    let depot = Depot::new();
    fs::create_dir(&depot.config.data_dir).unwrap();
    fs::set_permissions(&depot.config.data_dir, fs::Permissions::from_mode(0o755)).unwrap();
    Server::open(depot.config.clone()).unwrap();
    assert_eq!(depot.config.data_dir.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

/// Revokes the clerk's token, and restores the earlier configuration. Returns the HTTP status that the token then gets.
fn use_revoked_token_after_restore(is_disk_lost: bool) -> u16 {
    let depot = Depot::new();
    let path = depot.directory.path().join("node.toml");
    let backup = fs::read_to_string(&path).unwrap();
    RunningNode::start(&depot.config).stop_node();
    revoke_token(&path, "carl", false).unwrap();
    if is_disk_lost {
        fs::remove_dir_all(&depot.config.data_dir).unwrap();
    }
    write_secret_file(&path, &backup);
    let node = RunningNode::start(&Config::load(&path).unwrap());
    assert_eq!(node.send_request("GET", "/v1/session", SUPERVISOR, "").status, 200);
    node.send_request("GET", "/v1/session", CLERK, "").status
}

#[test]
fn revoked_token_does_not_return_with_a_backup_of_the_configuration() {
    assert_eq!(use_revoked_token_after_restore(false), 401);
}

#[test]
fn revoked_token_does_not_return_with_a_backup_after_a_lost_data_directory() {
    assert_eq!(use_revoked_token_after_restore(true), 401);
}

#[test]
#[should_panic(expected = "known bug: a revocation is lost with both directories")]
fn revoked_token_does_not_return_with_a_backup_after_both_directories_are_lost() {
    let (depot, backup) = (Depot::new(), tempfile::tempdir().unwrap());
    let (directory, backup_directory) = (depot.directory.path(), backup.path().join("keys"));
    copy_directory(directory, &backup_directory);
    RunningNode::start(&depot.config).stop_node();
    revoke_token(&directory.join("node.toml"), "carl", false).unwrap();
    fs::remove_dir_all(directory).unwrap();
    copy_directory(&backup_directory, directory);
    let node = RunningNode::start(&Config::load(&directory.join("node.toml")).unwrap());
    let status = node.send_request("GET", "/v1/session", CLERK, "").status;
    assert_eq!(status, 401, "known bug: a revocation is lost with both directories");
}

#[test]
fn check_refuses_a_key_directory_that_the_owner_of_the_key_cannot_write() {
    let depot = Depot::new();
    if rustix::process::geteuid().is_root() {
        std::os::unix::fs::chown(&depot.config.secret_key_file, Some(65534), Some(65534)).unwrap();
    }
    fs::set_permissions(depot.directory.path(), fs::Permissions::from_mode(0o555)).unwrap();
    let result = check_files(&depot.config);
    fs::set_permissions(depot.directory.path(), fs::Permissions::from_mode(0o700)).unwrap();
    assert_error_contains(result, "who owns the key, cannot write");
}
