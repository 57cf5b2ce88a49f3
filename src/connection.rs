//! The options that select a node.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use slotledger_ceremony::create_durable_directory;
use slotledger_ceremony::files::{read_text, restrict_to_owner};
use slotledger_client::{Client, ClientError};

/// Flatten this into the arguments of each command that talks to a node.
#[derive(clap::Args)]
#[command(next_help_heading = "Node")]
pub struct ConnectionArguments {
    /// The node's base URL, with http:// or https://
    #[arg(long, env = "SLOTLEDGER_URL", default_value = "http://127.0.0.1:7001")]
    url: String,
    /// One of the node's API tokens
    #[arg(long, env = "SLOTLEDGER_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A PEM file with the certificate of the node or its issuer [default: the public authorities]
    #[arg(long, env = "SLOTLEDGER_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// Where to remember heights and tried ids [default: slotledger in the user's local data directory]
    #[arg(long, env = "SLOTLEDGER_STATE_DIR", value_name = "DIR")]
    state_dir: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Returns a client whose history persists across invocations.
    pub fn connect(&self) -> anyhow::Result<Client> {
        self.open_client(Client::attach_history)
    }

    /// Like [`Self::connect`], with [`Client::attach_history_until`].
    pub fn connect_until(&self, deadline: Instant) -> anyhow::Result<Client> {
        self.open_client(|client, history_path| client.attach_history_until(history_path, deadline))
    }

    /// Like [`Self::connect`], but the history lasts only for this process if the state directory is unusable. Use it
    /// only for a command whose result needs no history.
    pub fn connect_with_optional_history(&self) -> anyhow::Result<Client> {
        self.connect().or_else(|error| match error.downcast_ref() {
            None | Some(ClientError::History { .. }) => self.create_client(),
            Some(_) => Err(error),
        })
    }

    /// Returns a client whose history lasts only for this process.
    pub fn create_client(&self) -> anyhow::Result<Client> {
        let token = self.token.as_deref().context("no API token: pass --token or set SLOTLEDGER_TOKEN")?;
        let client = Client::new(&self.url, token)?;
        let Some(path) = &self.ca_certificate else { return Ok(client) };
        let client = client.with_trusted_certificates(read_text(path)?.as_bytes());
        client.with_context(|| format!("{} is invalid", path.display()))
    }

    pub fn get_state_directory(&self) -> anyhow::Result<PathBuf> {
        (self.state_dir.clone())
            .or_else(|| Some(dirs::data_local_dir()?.join("slotledger")))
            .context("no home directory: pass --state-dir or set SLOTLEDGER_STATE_DIR")
    }

    fn open_client(&self, connect: impl Fn(&Client, &Path) -> Result<Client, ClientError>) -> anyhow::Result<Client> {
        let client = self.create_client()?;
        let state_directory = self.get_state_directory()?;
        let describe_failure = || {
            format!("cannot create the state directory {}; pass another with --state-dir", state_directory.display())
        };
        let is_new = !state_directory.exists();
        create_durable_directory(&state_directory).with_context(describe_failure)?;
        if is_new {
            restrict_to_owner(&state_directory).with_context(describe_failure)?;
        }
        let client = connect(&client, &state_directory.join("client.sqlite"))?;
        // SQLite ignores a failed sync of the directory.
        File::open(&state_directory).and_then(|directory| directory.sync_all()).with_context(describe_failure)?;
        Ok(client)
    }
}
