//! A checkpoint: the state at a committed height, in a form that a node can fetch from parties that it does not trust.

mod proof;

use std::io;

pub use self::proof::{CommitProof, CommitteeChain, CommitteeChange};
use crate::{
    CertificateError, Header, Ledger,
    state::{CommitteeChangeCount, State, StreamDecoder, UnitError},
};

/// A part of a checkpoint, or of its proof, is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    /// The proof is not for a height above the trusted one.
    #[error("the proof is for height {height}; expected a height above {trusted_height}")]
    StaleProof {
        /// The proof's height.
        height: u64,
        /// The height up to which the committee is known.
        trusted_height: u64,
    },
    /// The parent header of the block at this height is wrong, or names other signers than the trusted committee.
    #[error("block {0} does not follow a header that names the trusted committee")]
    UnknownSigners(u64),
    /// The certificate is invalid.
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    /// The changed keys and weights do not give the new committee that the header at this height names.
    #[error("the committee change at height {0} does not match its header")]
    InvalidChange(u64),
    /// The state counts more changes of the committee than were proven.
    #[error("the checkpoint follows {expected_count} changes of the committee, but {count} were proven")]
    MissingChanges {
        /// The number of proven changes.
        count: u64,
        /// The number that the state has.
        expected_count: u64,
    },
    /// A unit or one of its records exceeds the size limit.
    #[error("a unit of the state stream exceeds the size limit")]
    OversizedUnit,
    /// A unit is malformed, or its records are not those of the certified state.
    #[error("a unit of the state stream does not match the state root")]
    InvalidUnit,
}

impl From<UnitError> for CheckpointError {
    fn from(error: UnitError) -> Self {
        match error {
            UnitError::Oversized => Self::OversizedUnit,
            UnitError::Invalid => Self::InvalidUnit,
        }
    }
}

impl Ledger {
    /// Returns whether every later change of the committee is counted, so that [`Self::check_committee_changes`] misses none.
    pub fn counts_committee_changes(&self) -> bool {
        self.rule_version() >= 3
    }

    /// Checks that `heights` has every change of the committee since `previous`, as far as rule version 3 counts them.
    pub fn check_committee_changes(
        &self,
        previous: &Self,
        heights: impl Iterator<Item = u64>,
    ) -> Result<(), CheckpointError> {
        let Some(CommitteeChangeCount { first_height, count }) = self.state.get(()) else { return Ok(()) };
        let previous_count = previous.state.get::<CommitteeChangeCount>(()).map_or(0, |previous| previous.count);
        let expected_count = count.saturating_sub(previous_count);
        let count = heights.filter(|&height| height >= first_height).count() as u64;
        (count >= expected_count).then_some(()).ok_or(CheckpointError::MissingChanges { count, expected_count })
    }

    /// Writes the compressed stream of the state, which a [`StateDownload`] reads. Equal states give equal bytes.
    ///
    /// It fails with [`io::ErrorKind::InvalidData`] if a record, such as a very large catalog, does not fit in a unit.
    pub fn write_state_stream(&self, output: &mut impl io::Write) -> io::Result<()> {
        self.state.trie.write_stream(output)
    }
}

/// Converts `stream`, the whole state stream of `header` in format version 1, to the current format. Returns `None` if
/// it is invalid. The formats are equal under rule version 1.
pub fn upgrade_state_stream(header: Header, stream: &[u8]) -> Option<Vec<u8>> {
    let mut download =
        StateDownload { decoder: StreamDecoder::for_version_1(header.state_root), ..StateDownload::new(header) };
    download.append_bytes(stream, &mut Vec::new()).ok()?;
    let mut output = Vec::new();
    download.decoder.get_complete_trie()?.write_stream(&mut output).ok()?;
    Some(output)
}

/// The verified prefix of a state stream, and the incomplete unit after it.
pub struct StateDownload {
    header: Header,
    decoder: StreamDecoder,
    verified_bytes: usize,
    unverified: Vec<u8>,
}

impl StateDownload {
    /// Starts to receive the state after `header`, which the caller has verified.
    pub fn new(header: Header) -> Self {
        Self { header, decoder: StreamDecoder::new(header.state_root), verified_bytes: 0, unverified: Vec::new() }
    }

    /// Like [`StateDownload::new`], but the records that equal those of `base` need no further memory.
    pub fn with_base(header: Header, base: &Ledger) -> Self {
        let mut download = Self::new(header);
        download.decoder.base = base.state.trie.clone();
        download
    }

    /// Returns the offset of the next byte that [`StateDownload::append_bytes`] expects.
    pub fn get_offset(&self) -> usize {
        self.verified_bytes + self.unverified.len()
    }

    /// Continues the stream with `bytes`, and appends the units that this completes and verifies to `verified_units`.
    /// After an error the offset is the start of the invalid unit.
    pub fn append_bytes(&mut self, bytes: &[u8], verified_units: &mut Vec<u8>) -> Result<(), CheckpointError> {
        let buffer = [&std::mem::take(&mut self.unverified), bytes].concat();
        let mut remainder = &buffer[..];
        while let Some(unit_bytes) = self.decoder.decode_unit(remainder)? {
            verified_units.extend(remainder.split_off(..unit_bytes).unwrap_or_default());
            self.verified_bytes += unit_bytes;
        }
        if self.decoder.get_complete_trie().is_none() {
            self.unverified = remainder.to_vec();
        }
        Ok(())
    }

    /// Discards the incomplete unit if it has reached the end of a stream of `stream_bytes`. Its length is then forged,
    /// and no further byte would show that.
    pub fn discard_overrun(&mut self, stream_bytes: usize) {
        if self.get_offset() >= stream_bytes {
            self.unverified.clear();
        }
    }

    /// Returns the downloaded ledger once the stream is complete. `previous` is any ledger of the same chain.
    pub fn build_ledger(&self, previous: &Ledger) -> Option<Ledger> {
        let state = State::from_trie(self.decoder.get_complete_trie()?.clone())?;
        Some(previous.replace_state(self.header, state))
    }
}
