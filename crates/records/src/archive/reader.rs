//! Random access to an archive. It checks checksums, which detect corruption but not forgery.

use std::{
    cell::RefCell,
    io::{self, BufReader, Read, Seek, SeekFrom, Write},
};

use slotledger_crypto::Digest;
use slotledger_ledger::{Catalog, Genesis, Ledger};

use super::{
    error::ArchiveError,
    frame::{Frame, FrameError, FrameKind, MAGIC, Prefix, decode_frame},
    segment::{ArchivedBlock, MAX_SEGMENT_BLOCKS, Summary, Totals},
};

/// An archive whose summaries are in memory.
pub struct Archive<R> {
    input: RefCell<R>,
    genesis: Genesis,
    segments: Vec<Segment>,
    /// The offset of the first frame after `segments`.
    end_offset: u64,
}

/// A summary with the position of its blocks.
#[derive(Clone, Debug)]
pub struct Segment {
    /// The height of the first block.
    pub first_height: u64,
    /// The hash of the block before it.
    pub parent_hash: Digest,
    /// The summary.
    pub summary: Summary,
    summary_offset: u64,
    blocks_offset: u64,
}

impl Segment {
    /// Returns the height of the last block.
    pub fn get_last_height(&self) -> u64 {
        self.first_height + self.summary.block_count - 1
    }
}

impl<R: Read + Seek> Archive<R> {
    /// Reads the genesis and every summary.
    pub fn open(input: R) -> Result<Self, ArchiveError> {
        let (archive, index_result) = Self::open_valid_prefix(input, true)?;
        index_result.map(|()| archive)
    }

    /// Like [`Archive::open`], but leaves the totals of each summary empty. Those of a year take hundreds of megabytes.
    pub fn open_without_totals(input: R) -> Result<Self, ArchiveError> {
        let (archive, index_result) = Self::open_valid_prefix(input, false)?;
        index_result.map(|()| archive)
    }

    /// Returns the archive up to its first unreadable summary, and the error at that summary.
    pub(super) fn open_valid_prefix(
        mut input: R,
        keeps_totals: bool,
    ) -> Result<(Self, Result<(), ArchiveError>), ArchiveError> {
        let genesis = read_genesis(&mut input).map_err(ArchiveError::InvalidHeader)?;
        let end_offset = input.stream_position()?;
        let mut archive = Self { input: RefCell::new(input), genesis, segments: Vec::new(), end_offset };
        let index_result = archive.index_segments(keeps_totals);
        let index_result = index_result.map_err(|error| ArchiveError::at_height(archive.get_height() + 1, error));
        Ok((archive, index_result))
    }

    /// Returns the genesis that the archive names. Verification compares it with a trusted one.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the segments in height order.
    pub fn segments(&self) -> &[Segment] {
        &self.segments
    }

    /// Returns the last height.
    pub fn get_height(&self) -> u64 {
        self.segments.last().map_or(0, Segment::get_last_height)
    }

    /// Returns the last catalog. Catalogs only grow, so it names the items of every height.
    pub fn get_catalog(&self) -> &Catalog {
        let last_change = self.segments.iter().rev().find_map(|segment| segment.summary.new_catalog.as_ref());
        last_change.unwrap_or(self.genesis.catalog())
    }

    /// Returns the blocks of `segment`.
    pub fn read_blocks(&self, segment: &Segment) -> Result<Vec<ArchivedBlock>, ArchiveError> {
        self.iter_blocks(segment)?.collect()
    }

    /// Decodes the blocks of `segment` one at a time. Together they can take five times the memory of their bytes.
    pub fn iter_blocks(
        &self,
        segment: &Segment,
    ) -> Result<impl Iterator<Item = Result<ArchivedBlock, ArchiveError>> + use<R>, ArchiveError> {
        let payload = self.read_blocks_frame(segment)?.into_intact_payload();
        let payload = payload.map_err(|error| ArchiveError::at_height(segment.first_height, error))?;
        let mut offset = 0;
        Ok((segment.first_height..=segment.get_last_height()).map(move |height| {
            let mut bytes = &payload[offset..];
            let block = ArchivedBlock::take_from(&mut bytes, height);
            offset = payload.len() - bytes.len();
            block.map_err(|cause| ArchiveError::at_height(height, cause))
        }))
    }

    /// Returns the hash of the block at `height`.
    pub fn read_block_hash(&self, height: u64) -> Result<Digest, ArchiveError> {
        let segment =
            self.segments.iter().find(|segment| (segment.first_height..=segment.get_last_height()).contains(&height));
        let segment = segment.ok_or_else(|| ArchiveError::NotFound(format!("height {height}")))?;
        Ok(self.read_blocks(segment)?[(height - segment.first_height) as usize].certified.block_hash)
    }

    /// Returns the ledger after the last block, and checks that the file ends there.
    pub fn read_closing_state(&self) -> Result<Ledger, ArchiveError> {
        let create_error = |cause: &dyn ToString| ArchiveError::InvalidClosingState {
            height: self.get_height(),
            cause: cause.to_string(),
        };
        let input = &mut *self.input.borrow_mut();
        input.seek(SeekFrom::Start(self.end_offset))?;
        let ledger =
            decode_frame(input, FrameKind::ClosingState, |payload| Ledger::read_snapshot(&self.genesis, payload));
        let ledger = ledger.map_err(|error| create_error(&error))?;
        if input.read(&mut [0])? > 0 {
            return Err(create_error(&"bytes follow the end of the archive"));
        }
        let ledger = ledger.map_err(|error| create_error(&error))?;
        if ledger.block_hash() != self.get_last_block_hash() {
            return Err(create_error(&"it belongs to another block"));
        }
        Ok(ledger)
    }

    /// Returns `segment` with its totals.
    pub(super) fn read_whole_segment(&self, segment: &Segment) -> Result<Segment, ArchiveError> {
        let summary =
            self.read_frame(segment.summary_offset, FrameKind::Summary).and_then(|frame| frame.decode::<Summary>());
        let totals = summary.map_err(|error| ArchiveError::at_height(segment.first_height, error))?.totals;
        Ok(Segment { summary: Summary { totals, ..segment.summary.clone() }, ..*segment })
    }

    pub(super) fn read_blocks_frame(&self, segment: &Segment) -> Result<Frame, ArchiveError> {
        let frame = self.read_blocks_body(segment, Vec::new()).map(|(prefix, body)| prefix.check_body(body));
        frame.map_err(|error| ArchiveError::at_height(segment.first_height, error))
    }

    /// Returns the prefix and the unchecked body of the frame with the blocks of `segment`.
    pub(super) fn read_blocks_body(&self, segment: &Segment, buffer: Vec<u8>) -> Result<(Prefix, Vec<u8>), FrameError> {
        let input = &mut *self.input.borrow_mut();
        input.seek(SeekFrom::Start(segment.blocks_offset))?;
        let prefix = Prefix::read(input, &[FrameKind::Blocks])?;
        Ok((prefix, prefix.read_unchecked_body(input, buffer)?))
    }

    /// Copies everything before the closing state.
    pub(super) fn copy_history(&self, output: &mut impl Write) -> io::Result<()> {
        let input = &mut *self.input.borrow_mut();
        input.rewind()?;
        io::copy(&mut input.take(self.end_offset), output).map(drop)
    }

    fn get_last_block_hash(&self) -> Digest {
        self.segments.last().map_or(self.genesis.chain_id(), |segment| segment.summary.last_block_hash)
    }

    fn read_frame(&self, offset: u64, kind: FrameKind) -> Result<Frame, FrameError> {
        let input = &mut *self.input.borrow_mut();
        input.seek(SeekFrom::Start(offset))?;
        Frame::read(input, kind)
    }

    fn index_segments(&mut self, keeps_totals: bool) -> Result<(), FrameError> {
        loop {
            let (first_height, parent_hash) = (self.get_height() + 1, self.get_last_block_hash());
            let (input, summary_offset) = (self.input.get_mut(), self.end_offset);
            let prefix = Prefix::read(input, &[FrameKind::Summary, FrameKind::ClosingState])?;
            if prefix.kind == FrameKind::ClosingState {
                return Ok(());
            }
            let mut summary: Summary = prefix.read_body(input)?.decode()?;
            if !keeps_totals {
                summary.totals = Totals::default();
            }
            if !(1..=MAX_SEGMENT_BLOCKS).contains(&summary.block_count) {
                return Err(FrameError::InvalidPrefix);
            }
            let blocks_offset = input.stream_position()?;
            let body_bytes = Prefix::read(input, &[FrameKind::Blocks])?.get_body_bytes();
            self.end_offset = input.seek(SeekFrom::Current(body_bytes as i64))?;
            self.segments.push(Segment { first_height, parent_hash, summary, summary_offset, blocks_offset });
        }
    }
}

fn read_genesis(input: &mut (impl Read + Seek)) -> Result<Genesis, String> {
    let mut magic = Vec::new();
    input.take(MAGIC.len() as u64).read_to_end(&mut magic).map_err(|error| error.to_string())?;
    if magic != MAGIC {
        return Err(format!("the file does not start with {:?}", String::from_utf8_lossy(MAGIC)));
    }
    let genesis = decode_frame(input, FrameKind::Genesis, |payload| serde_json::from_reader(BufReader::new(payload)));
    genesis.map_err(|error| error.to_string())?.map_err(|error| error.to_string())
}
