//! The causes that stop a node.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use slotledger_core_api::SetupError;
use slotledger_radio::RadioError;

use crate::config::ConfigError;
use crate::storage::StorageError;
use crate::vote_record::VoteRecordError;

/// The reason why a node cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The configuration, or a file that it names, is unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The data directory cannot be read or written.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The vote record or the founding marker cannot be read or written.
    #[error(transparent)]
    VoteRecord(#[from] VoteRecordError),
    /// The record of the offline counter cannot be read or written.
    #[error(transparent)]
    OfflineRecord(#[from] crate::OfflineRecordError),
    /// The file that records a low airtime budget is unusable.
    #[error(
        "cannot update the airtime marker {path}: {cause}; the node needs write access in the directory of secret_key_file"
    )]
    AirtimeMarker {
        /// The file.
        path: std::path::PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The trusted committee cannot be read.
    #[error(transparent)]
    TrustedCommittee(#[from] crate::TrustedCommitteeError),
    /// The core refused the node's identity or its stored votes.
    #[error(transparent)]
    Setup(#[from] SetupError),
    /// The radio is permanently unusable.
    #[error(transparent)]
    Radio(#[from] RadioError),
    /// The HTTP port cannot be opened.
    #[error("cannot listen on listen_address {address}: {cause}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The commit log cannot be written.
    #[error("cannot write commit_log_file {path}: {cause}")]
    CommitLog {
        /// The configured file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The file that tells whether the host has rebooted cannot be read or written.
    #[error("cannot use the clock record {path}: {cause}")]
    ClockRecord {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The operating system refused a thread, a signal handler or randomness.
    #[error("the operating system refused a resource: {0}")]
    System(io::Error),
    /// A thread panicked.
    #[error("the {0} thread panicked")]
    Panic(&'static str),
}

/// Lets any thread stop the node with an error.
#[derive(Clone)]
pub(crate) struct FailureSender(pub tokio::sync::mpsc::Sender<NodeError>);

impl FailureSender {
    /// Requests the stop. Only the first error is kept, since later ones are its consequences.
    pub fn report_failure(&self, error: impl Into<NodeError>) {
        let _ = self.0.try_send(error.into());
    }
}
