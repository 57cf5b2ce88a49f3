//! Reading a segment without decoding its entries, which is most of the cost of a block.

use std::io::{Read, Seek};

use slotledger_ledger::Movement;

use super::{
    error::ArchiveError,
    reader::{Archive, Segment},
    segment::ArchivedBlock,
};

/// The blocks of one segment as stored. Any thread can check and decode them.
pub(crate) struct EncodedSegment<'a> {
    pub segment: &'a Segment,
    payload: Vec<u8>,
}

impl<R: Read + Seek> Archive<R> {
    pub(crate) fn read_encoded_segment<'a>(&self, segment: &'a Segment) -> Result<EncodedSegment<'a>, ArchiveError> {
        let payload = self.read_blocks_frame(segment)?.into_intact_payload();
        Ok(EncodedSegment {
            segment,
            payload: payload.map_err(|error| ArchiveError::at_height(segment.first_height, error))?,
        })
    }

    /// Returns the blocks of `segment`.
    pub fn read_blocks(&self, segment: &Segment) -> Result<Vec<ArchivedBlock>, ArchiveError> {
        self.read_encoded_segment(segment)?.decode_blocks(None)
    }
}

/// Selects a block by its applied flags and its movements.
pub(crate) type BlockFilter<'a> = &'a (dyn Fn(&[bool], &[Movement]) -> bool + Sync);

impl EncodedSegment<'_> {
    /// Decodes the blocks that `filter` selects, or all.
    pub fn decode_blocks(&self, filter: Option<BlockFilter>) -> Result<Vec<ArchivedBlock>, ArchiveError> {
        let (mut bytes, mut blocks) = (&self.payload[..], Vec::new());
        for height in self.segment.first_height..=self.segment.get_last_height() {
            if let Some(filter) = filter
                && let Ok(((_, flags, movements), remainder)) =
                    postcard::take_from_bytes::<(&[u8], Vec<_>, Vec<_>)>(bytes)
                && !filter(&flags, &movements)
            {
                bytes = remainder;
                continue;
            }
            blocks.push(
                ArchivedBlock::take_from(&mut bytes, height).map_err(|cause| ArchiveError::at_height(height, cause))?,
            );
        }
        Ok(blocks)
    }
}
