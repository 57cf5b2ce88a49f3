//! `cluster.json`, which tells other programs how to reach a running cluster.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

/// The content of `cluster.json`. All paths are absolute. It holds tokens, so its mode is 0600.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The genesis file.
    pub genesis: PathBuf,
    /// The medium's UDP address.
    pub medium_address: SocketAddr,
    /// The officers' secret key files.
    pub officer_keys: Vec<PathBuf>,
    /// The nodes, by index.
    pub nodes: Vec<ManifestNode>,
}

/// One node of a [`Manifest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestNode {
    /// The depot's index.
    pub index: NodeIndex,
    /// The base URL of the HTTP API and the console.
    pub url: String,
    /// A token with the supervisor role, or empty if the node has none.
    pub token: String,
    /// A token with the clerk role, or empty if the node has none.
    pub clerk_token: String,
    /// A token with the auditor role, or empty if the node has none.
    pub auditor_token: String,
    /// The process id when the file was written.
    pub pid: Option<u32>,
    /// The directory that holds the ledger state and nothing else.
    pub data_dir: PathBuf,
    /// The program and arguments that start the node.
    pub command: Vec<String>,
}
