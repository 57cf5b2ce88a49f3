//! The history of a ledger in one file that verifies against the genesis alone.
//!
//! The file is the genesis, then one [`Summary`] and one list of [`ArchivedBlock`]s for each segment, then the state
//! after the last block. Reports read summaries and skip blocks; [`verify_archive`] checks that the two agree.

mod error;
mod frame;
mod reader;
mod scan;
mod segment;
mod verify;
mod writer;

pub(crate) use self::scan::{EncodedBlock, EncodedSegment};
pub use self::{
    error::ArchiveError,
    frame::MAGIC,
    reader::{Archive, Segment},
    segment::{ArchivedBlock, MAX_SEGMENT_BLOCKS, Summary, Totals},
    verify::{CertificateCheck, VerifiedArchive, verify_archive},
    writer::ArchiveWriter,
};
