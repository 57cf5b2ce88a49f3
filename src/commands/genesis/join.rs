//! `slotledger genesis join`.

use std::net::SocketAddr;
use std::path::{PathBuf, absolute};

use anyhow::{Context, ensure};
use serde_json::json;
use slotledger_ceremony::files::read_json;
use slotledger_ceremony::{
    NODE_CONFIG_FILE, NodeSettings, SealedLinkKey, create_node_directory, read_secret_key, update_node_directory,
};
use slotledger_ledger::Genesis;
use slotledger_node::{Config, TrustedCommittee, record_join, write_trusted_committee};

use crate::output::{print_diagnostic, print_json, print_table};

/// At a depot, decrypt the link key and write node.toml with a new token for each role
///
/// Compare the printed fingerprint with the organizer's before you start the node. If node.toml exists, the command
/// installs the link key and the given options, and keeps the tokens and all other settings.
#[derive(clap::Args)]
pub struct Arguments {
    /// The organizer's genesis.json; the node reads it from this path
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: PathBuf,
    /// The organizer's link-keys.json
    #[arg(long = "link-keys", value_name = "FILE")]
    sealed_link_key_path: PathBuf,
    /// This depot's .key file; the node reads it from this path
    #[arg(long = "secret-key", value_name = "FILE")]
    secret_key_path: PathBuf,
    /// The medium's UDP address; a new node.toml needs this or --sx1262
    #[arg(long, value_name = "HOST:PORT")]
    medium_address: Option<String>,
    /// Write the [sx1262] and [radio] tables for an SX1262 that is wired as in the manual
    #[arg(long = "sx1262", conflicts_with = "medium_address")]
    has_sx1262: bool,
    /// The address of the HTTP API and the console [default: 127.0.0.1:7001]
    #[arg(long, value_name = "ADDRESS")]
    listen_address: Option<SocketAddr>,
    /// The directory for ledger state [default: data in the output directory]
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// The directory for node.toml and link.key
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let genesis: Genesis = read_json(&arguments.genesis_path)?;
    let sealed_link_key: SealedLinkKey = read_json(&arguments.sealed_link_key_path)?;
    let secret_key = read_secret_key(&arguments.secret_key_path)?;
    let (index, link_key) = (sealed_link_key.open(&secret_key))
        .with_context(|| format!("cannot open {}", arguments.sealed_link_key_path.display()))?;
    let (genesis_file, secret_key_file) = (absolute(&arguments.genesis_path)?, absolute(&arguments.secret_key_path)?);
    let data_directory = arguments.data_directory.map(absolute).transpose()?;
    let config_path = arguments.output_directory.join(NODE_CONFIG_FILE);
    let is_new_config = !config_path.exists();
    if !is_new_config {
        ensure!(
            !arguments.has_sx1262 || Config::load(&config_path)?.sx1262.is_some(),
            "{} exists without an [sx1262] table; edit the file to change its radio",
            config_path.display()
        );
        let settings = [
            ("genesis_file", Some(genesis_file.display().to_string())),
            ("secret_key_file", Some(secret_key_file.display().to_string())),
            ("data_dir", data_directory.map(|path| path.display().to_string())),
            ("listen_address", arguments.listen_address.map(|address| address.to_string())),
            ("medium_address", arguments.medium_address),
        ];
        let settings = Vec::from_iter(settings.into_iter().filter_map(|(key, value)| Some((key, value?))));
        update_node_directory(&config_path, &genesis, index, &link_key, &settings)?;
    } else {
        let has_radio = arguments.medium_address.is_some() || arguments.has_sx1262;
        ensure!(has_radio, "--sx1262 or --medium-address is required for a new node.toml");
        let settings = NodeSettings {
            genesis_file,
            secret_key_file,
            data_dir: data_directory.unwrap_or("data".into()),
            listen_address: arguments.listen_address.unwrap_or_else(Config::get_default_listen_address),
            medium_address: arguments.medium_address,
        };
        create_node_directory(&arguments.output_directory, index, &link_key, settings)?;
    }
    let config = Config::load(&config_path)?;
    if config.needs_clear_text_setting() {
        print_diagnostic(format!(
            "note: other hosts can reach {}, so add a [tls] table to {} before you start the node. To let tokens travel in \
             clear text instead, put `allow_clear_text = true` at its top.",
            config.listen_address,
            config_path.display()
        ));
    }
    if !record_join(&config, &secret_key.public_key(), genesis.chain_id())? && is_new_config {
        print_diagnostic(
            "note: this key may have been used before, because its .votes file is missing, is a copy or names this \
             ledger. With an empty data directory, the node votes only after the others have committed its start. If no \
             node of this ledger has ever run, start each with `--resume-height 0`.",
        );
    }
    let mut name = genesis.catalog().get_depot_name(index);
    if let Some(origin) = &sealed_link_key.origin {
        let trusted =
            TrustedCommittee { history_hash: origin.committee_hash, committee: sealed_link_key.committee().clone() };
        write_trusted_committee(&absolute(&arguments.secret_key_path)?, genesis.chain_id(), trusted)?;
        name = origin.depot_names.get(usize::from(index)).filter(|name| !name.is_empty()).cloned().unwrap_or(name);
    }
    let fingerprint = sealed_link_key.compute_fingerprint(&genesis.chain_id(), &link_key);
    let config_file = config_path.display().to_string();
    if arguments.json {
        return print_json(
            &json!({"depot": index, "name": name, "fingerprint": fingerprint, "config_file": config_file}),
        );
    }
    let rows =
        [("depot", index.to_string()), ("name", name), ("fingerprint", fingerprint), ("configuration", config_file)];
    print_table(rows.map(|(name, value)| [name.to_owned(), value]))
}
