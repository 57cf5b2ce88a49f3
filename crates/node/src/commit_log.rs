//! The optional record of the time at which each block became durable.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use slotledger_crypto::Digest;
use slotledger_ledger::Ledger;

use crate::error::NodeError;
use crate::unix_time::get_unix_time;

pub(crate) struct CommitLog {
    path: PathBuf,
    file: File,
}

impl CommitLog {
    /// Opens the file and records the height from which the node starts.
    pub fn open(path: PathBuf, ledger: &Ledger) -> Result<Self, NodeError> {
        let mut commit_log = match File::options().create(true).append(true).open(&path) {
            Ok(file) => Self { path, file },
            Err(cause) => return Err(NodeError::CommitLog { path, cause }),
        };
        if ledger.height() > 0 {
            commit_log.append_line(ledger.height(), &ledger.block_hash(), &ledger.state_root())?;
        }
        Ok(commit_log)
    }

    pub fn append_line(&mut self, height: u64, block_hash: &Digest, state_root: &Digest) -> Result<(), NodeError> {
        let unix_us = get_unix_time().as_micros();
        let line = format!("{unix_us},{height},{},{}\n", hex::encode(block_hash), hex::encode(state_root));
        self.file.write_all(line.as_bytes()).map_err(|cause| NodeError::CommitLog { path: self.path.clone(), cause })
    }
}
