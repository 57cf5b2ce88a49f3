use std::fs;
use std::os::unix::fs::PermissionsExt;

use super::fixture::{CLERK, Depot, SUPERVISOR, assert_error_contains, write_secret_file};
use crate::{Config, Server};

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
