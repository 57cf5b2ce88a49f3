//! Reading a segment without decoding its entries, which is most of the cost of a block.

use std::io::{Read, Seek};

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{BlockSalt, CertifiedBlock, Entry, Movement};

use super::{
    error::ArchiveError,
    frame::Prefix,
    reader::{Archive, Segment},
};

/// The blocks of one segment as stored. Any thread can check and decode them.
pub(crate) struct EncodedSegment<'a> {
    pub segment: &'a Segment,
    prefix: Prefix,
    body: Vec<u8>,
}

/// The entries of one block as stored.
#[derive(Clone, Copy)]
pub(crate) struct EncodedBlock<'a> {
    pub height: u64,
    bytes: &'a [u8],
}

/// A block with its applied flags and its movements.
pub(crate) type ScannedBlock<'a> = (EncodedBlock<'a>, Vec<bool>, Vec<Movement>);

impl<R: Read + Seek> Archive<R> {
    pub(crate) fn read_encoded_segment<'a>(&self, segment: &'a Segment) -> Result<EncodedSegment<'a>, ArchiveError> {
        let (prefix, body) =
            self.read_blocks_body(segment).map_err(|error| ArchiveError::at_height(segment.first_height, error))?;
        Ok(EncodedSegment { segment, prefix, body })
    }
}

impl EncodedSegment<'_> {
    /// Verifies the checksum, and returns the input of [`Segment::iter_blocks`].
    pub fn into_payload(self) -> Result<Vec<u8>, ArchiveError> {
        let payload = self.prefix.check_body(self.body).into_intact_payload();
        payload.map_err(|error| ArchiveError::at_height(self.segment.first_height, error))
    }
}

impl Segment {
    pub(crate) fn iter_blocks<'a>(
        &self,
        mut payload: &'a [u8],
    ) -> impl Iterator<Item = Result<ScannedBlock<'a>, ArchiveError>> {
        (self.first_height..=self.get_last_height()).map(move |height| {
            let (bytes, applied_flags, movements);
            ((bytes, applied_flags, movements), payload) =
                postcard::take_from_bytes(payload).map_err(|error| ArchiveError::at_height(height, error))?;
            Ok((EncodedBlock { height, bytes }, applied_flags, movements))
        })
    }
}

impl EncodedBlock<'_> {
    /// Calls `visit` with the depot, the fields and the bytes of each entry.
    pub fn visit_entries(self, visit: impl FnMut(NodeIndex, Entry, &[u8])) -> Result<(), ArchiveError> {
        CertifiedBlock::visit_entries(BlockSalt::split_prefix(self.bytes).1, visit)
            .map_err(|error| ArchiveError::at_height(self.height, error))
    }
}
