//! Reading a segment without decoding its entries, which is most of the cost of a block.

use std::io::{Read, Seek};

use serde::Deserialize;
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

impl<R: Read + Seek> Archive<R> {
    /// Reuses the memory of `buffer`.
    pub(crate) fn read_encoded_segment<'a>(
        &self,
        segment: &'a Segment,
        buffer: Vec<u8>,
    ) -> Result<EncodedSegment<'a>, ArchiveError> {
        let result = self.read_blocks_body(segment, buffer);
        let (prefix, body) = result.map_err(|error| ArchiveError::at_height(segment.first_height, error))?;
        Ok(EncodedSegment { segment, prefix, body })
    }
}

impl EncodedSegment<'_> {
    /// Verifies the checksum, and returns the input of [`EncodedBlock::take_from`].
    pub fn into_payload(self) -> Result<Vec<u8>, ArchiveError> {
        let payload = self.prefix.check_body(self.body).into_intact_payload();
        payload.map_err(|error| ArchiveError::at_height(self.segment.first_height, error))
    }
}

impl<'a> EncodedBlock<'a> {
    /// Returns the block at the start of `payload` and advances past it. Its results replace the content of the vectors.
    pub fn take_from(
        payload: &mut &'a [u8],
        height: u64,
        applied_flags: &mut Vec<bool>,
        movements: &mut Vec<Movement>,
    ) -> Result<Self, ArchiveError> {
        let mut deserializer = postcard::Deserializer::from_bytes(payload);
        let result = <&[u8]>::deserialize(&mut deserializer).and_then(|bytes| {
            Deserialize::deserialize_in_place(&mut deserializer, applied_flags)?;
            Deserialize::deserialize_in_place(&mut deserializer, movements)?;
            *payload = deserializer.finalize()?;
            Ok(Self { height, bytes })
        });
        result.map_err(|error| ArchiveError::at_height(height, error))
    }

    /// Calls `visit` with the depot, the fields and the bytes of each entry.
    pub fn visit_entries(self, visit: impl FnMut(NodeIndex, Entry, &[u8])) -> Result<(), ArchiveError> {
        CertifiedBlock::visit_entries(BlockSalt::split_prefix(self.bytes).1, visit)
            .map_err(|error| ArchiveError::at_height(self.height, error))
    }
}
