//! The options that select a node.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use slotledger_ceremony::create_durable_directory;
use slotledger_client::{Client, ClientError};

/// Flatten this into the arguments of each command that talks to a node.
#[derive(clap::Args)]
#[command(next_help_heading = "Node")]
pub struct ConnectionArguments {
    /// The node's base URL
    #[arg(long, env = "SLOTLEDGER_URL", default_value = "http://127.0.0.1:7001")]
    url: String,
    /// One of the node's API tokens
    #[arg(long, env = "SLOTLEDGER_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Where to remember heights and tried ids [default: slotledger in the user's local data directory]
    #[arg(long, env = "SLOTLEDGER_STATE_DIR", value_name = "DIR")]
    state_dir: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Returns a client whose history persists across invocations.
    pub fn connect(&self) -> anyhow::Result<Client> {
        self.open_client(Client::connect)
    }

    /// Like [`Self::connect`], with [`Client::connect_until`].
    pub fn connect_until(&self, deadline: Instant) -> anyhow::Result<Client> {
        self.open_client(|url, token, history_path| Client::connect_until(url, token, history_path, deadline))
    }

    /// Like [`Self::connect`], but the history lasts only for this process if the state directory is unusable. Use it
    /// only for a command whose result needs no history.
    pub fn connect_with_optional_history(&self) -> anyhow::Result<Client> {
        self.connect().or_else(|error| match error.downcast_ref() {
            None | Some(ClientError::History { .. }) => Ok(Client::new(&self.url, self.get_token()?)?),
            Some(_) => Err(error),
        })
    }

    fn get_token(&self) -> anyhow::Result<&str> {
        self.token.as_deref().context("no API token: pass --token or set SLOTLEDGER_TOKEN")
    }

    pub fn get_state_directory(&self) -> anyhow::Result<PathBuf> {
        (self.state_dir.clone())
            .or_else(|| Some(dirs::data_local_dir()?.join("slotledger")))
            .context("no home directory: pass --state-dir or set SLOTLEDGER_STATE_DIR")
    }

    fn open_client(
        &self,
        connect: impl Fn(&str, &str, &Path) -> Result<Client, ClientError>,
    ) -> anyhow::Result<Client> {
        let token = self.get_token()?;
        let state_directory = self.get_state_directory()?;
        let describe_failure = || {
            format!("cannot create the state directory {}; pass another with --state-dir", state_directory.display())
        };
        create_durable_directory(&state_directory).with_context(describe_failure)?;
        let client = connect(&self.url, token, &state_directory.join("client.sqlite"))?;
        // SQLite ignores a failed sync of the directory.
        File::open(&state_directory).and_then(|directory| directory.sync_all()).with_context(describe_failure)?;
        Ok(client)
    }
}
