//! The history of a ledger in one file that verifies against the genesis alone.
//!
//! The file is the genesis, then one [`Summary`] and one list of [`ArchivedBlock`]s for each segment, then the state
//! after the last block. Reports read summaries and skip blocks; [`verify_archive`] checks that the two agree.

mod frame;
mod reader;
mod scan;
mod segment;
mod verify;
mod writer;

use std::io;

pub(crate) use self::scan::{BlockFilter, EncodedSegment};
pub use self::{
    frame::MAGIC,
    reader::{Archive, Segment},
    segment::{ArchivedBlock, MAX_SEGMENT_BLOCKS, Summary, Totals},
    verify::{CertificateCheck, VerifiedArchive, verify_archive},
    writer::ArchiveWriter,
};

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
    fn at_height(height: u64, cause: impl ToString) -> Self {
        Self::InvalidBlock { height, cause: cause.to_string() }
    }
}
