//! Writes an archive by executing committed blocks.

use std::io::{Read, Seek, Write};

use slotledger_ledger::{CertifiedBlock, Execution, Genesis, Ledger, Outcome};

use super::{
    error::ArchiveError,
    frame::{FrameKind, MAGIC, write_frame},
    reader::Archive,
    segment::{ArchivedBlock, MAX_SEGMENT_BLOCKS, Summary},
};

/// A segment ends once its blocks reach this size, which bounds a reader's memory.
const MAX_SEGMENT_BYTES: usize = 8 << 20;

/// Appends blocks to an archive. It does not check certificates: pass the result to [`super::verify_archive`].
pub struct ArchiveWriter<W> {
    output: W,
    ledger: Ledger,
    summary: Summary,
    block_bytes: Vec<u8>,
}

impl<W: Write> ArchiveWriter<W> {
    /// Starts an archive at height 0.
    pub fn create(mut output: W, genesis: &Genesis) -> Result<Self, ArchiveError> {
        output.write_all(MAGIC)?;
        let genesis_json = serde_json::to_vec(genesis).expect("a genesis is representable in JSON");
        write_frame(&mut output, FrameKind::Genesis, &genesis_json)?;
        Ok(Self { output, ledger: Ledger::new(genesis), summary: Summary::default(), block_bytes: Vec::new() })
    }

    /// Copies the blocks of `archive` to `output` and continues from its closing state.
    pub fn resume(mut output: W, archive: &Archive<impl Read + Seek>) -> Result<Self, ArchiveError> {
        let ledger = archive.read_closing_state()?;
        archive.copy_history(&mut output)?;
        Ok(Self { output, ledger, summary: Summary::default(), block_bytes: Vec::new() })
    }

    /// Returns the state after the last block.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Executes and appends the next block.
    pub fn append_block(&mut self, certified: CertifiedBlock) -> Result<(), ArchiveError> {
        let execution = self.ledger.execute(&certified.block);
        let execution = execution.map_err(|error| ArchiveError::at_height(self.ledger.height() + 1, error))?;
        self.append_executed_block(certified, execution)
    }

    /// Appends the next block, given its `execution` on [`ArchiveWriter::ledger`].
    pub fn append_executed_block(
        &mut self,
        certified: CertifiedBlock,
        mut execution: Execution,
    ) -> Result<(), ArchiveError> {
        if (execution.block_hash, execution.state_root) != (certified.block_hash, certified.state_root) {
            let cause = "executing the block gives another block hash or state root";
            return Err(ArchiveError::at_height(certified.block.height, cause));
        }
        if execution.date() != self.summary.date {
            self.end_segment()?;
        }
        let applied_flags = execution.outcomes.iter().map(Outcome::is_applied).collect();
        let block = ArchivedBlock {
            certified,
            salt: execution.salt,
            applied_flags,
            movements: std::mem::take(&mut execution.movements),
        };
        block.write_to(&mut self.block_bytes);
        self.summary.add_block(&block);
        self.summary.date = execution.date();

        let parent = self.ledger.clone();
        self.ledger.apply(execution);
        let (committee, catalog) = (self.ledger.committee(), self.ledger.catalog());
        self.summary.new_committee = (committee.hash() != parent.committee().hash()).then(|| committee.clone());
        self.summary.new_catalog = (catalog != parent.catalog()).then(|| catalog.clone());
        let is_full = self.summary.block_count == MAX_SEGMENT_BLOCKS || self.block_bytes.len() >= MAX_SEGMENT_BYTES;
        if is_full || self.summary.new_committee.is_some() || self.summary.new_catalog.is_some() {
            self.end_segment()?;
        }
        Ok(())
    }

    /// Writes the closing state, flushes the output and returns it.
    pub fn finish(mut self) -> Result<W, ArchiveError> {
        self.end_segment()?;
        write_frame(&mut self.output, FrameKind::ClosingState, &self.ledger.to_snapshot())?;
        self.output.flush()?;
        Ok(self.output)
    }

    fn end_segment(&mut self) -> Result<(), ArchiveError> {
        let summary = std::mem::take(&mut self.summary);
        if summary.block_count > 0 {
            let summary_bytes = postcard::to_stdvec(&summary).expect("a summary is representable in postcard");
            write_frame(&mut self.output, FrameKind::Summary, &summary_bytes)?;
            write_frame(&mut self.output, FrameKind::Blocks, &std::mem::take(&mut self.block_bytes))?;
        }
        Ok(())
    }
}
