//! The reasons why an archive fails.

use std::io;

/// An archive cannot be read, written or verified.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The operating system reported an error.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The data before the first block is invalid or belongs to another ledger.
    #[error("invalid archive header: {0}")]
    InvalidHeader(String),
    /// The data of `height`, or the summary that starts at `height`, is invalid.
    #[error("first bad height is {height}: {cause}")]
    InvalidBlock {
        /// The lowest height that failed.
        height: u64,
        /// The check that failed.
        cause: String,
    },
    /// The data after the last block is invalid.
    #[error("invalid closing state after height {height}: {cause}")]
    InvalidClosingState {
        /// The last height.
        height: u64,
        /// The check that failed.
        cause: String,
    },
    /// The caller asked for something that the archive does not contain.
    #[error("the archive has no {0}")]
    NotFound(String),
}

impl ArchiveError {
    pub(super) fn at_height(height: u64, cause: impl ToString) -> Self {
        Self::InvalidBlock { height, cause: cause.to_string() }
    }
}
