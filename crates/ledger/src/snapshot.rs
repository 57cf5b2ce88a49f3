//! The full state as bytes.

use std::io::{self, Read};

use slotledger_crypto::Digest;

use crate::{
    DecodeError, Genesis, Header, Ledger,
    binary::{encode_value, take_value},
    state::{State, Trie},
};

const FORMAT_VERSION: u8 = 1;
/// More than the version, the hashes and the header take.
const MAX_PREFIX_BYTES: u64 = 1024;

/// Bytes are not a snapshot of this ledger.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// The framing is invalid.
    #[error("invalid snapshot: {0}")]
    Decode(#[from] DecodeError),
    /// The snapshot belongs to another genesis.
    #[error("the snapshot belongs to chain {}", hex::encode(.0))]
    WrongChain(Digest),
    /// The header does not hash to the stated block hash.
    #[error("the snapshot's header does not match its block hash")]
    BlockHashMismatch,
    /// The records do not hash to the header's state root.
    #[error("the snapshot's records do not match its state root")]
    StateRootMismatch,
    /// The input failed.
    #[error("cannot read the snapshot: {0}")]
    Io(io::ErrorKind),
}

impl Ledger {
    /// Returns the versioned encoding of the whole state. Equal ledgers give equal bytes.
    pub fn to_snapshot(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.write_snapshot(&mut output).expect("writing to a vector cannot fail");
        output
    }

    /// Writes [`Ledger::to_snapshot`] in small pieces, without holding it in memory. `output` should be buffered.
    pub fn write_snapshot(&self, output: &mut impl io::Write) -> io::Result<()> {
        output.write_all(&encode_value(&(FORMAT_VERSION, self.chain_id, self.block_hash(), self.header)))?;
        self.state.trie.write_to(output)
    }

    /// Decodes the output of [`Ledger::to_snapshot`] and checks it against the state root and block hash in it.
    ///
    /// That detects corruption, not forgery. If `bytes` come from another party, check a certificate for the
    /// result's [`Ledger::block_hash`] with a committee that is already trusted, before any other use.
    pub fn from_snapshot(genesis: &Genesis, bytes: &[u8]) -> Result<Self, SnapshotError> {
        Self::read_snapshot(genesis, bytes)
    }

    /// As [`Ledger::from_snapshot`], without holding the snapshot in memory.
    pub fn read_snapshot(genesis: &Genesis, mut input: impl Read) -> Result<Self, SnapshotError> {
        let (mut prefix, convert_error) = (Vec::new(), |error: io::Error| SnapshotError::Io(error.kind()));
        input.by_ref().take(MAX_PREFIX_BYTES).read_to_end(&mut prefix).map_err(convert_error)?;
        let mut bytes = &prefix[..];
        let version = take_value(&mut bytes, "version")?;
        if version != FORMAT_VERSION {
            return Err(DecodeError::UnsupportedVersion(version).into());
        }
        let (chain_id, block_hash, header): (Digest, Digest, Header) = take_value(&mut bytes, "header")?;
        if chain_id != genesis.chain_id() {
            return Err(SnapshotError::WrongChain(chain_id));
        }
        // The block hash of height 0 does not cover the header, so that header is compared with the genesis.
        if header.compute_block_hash(&chain_id) != block_hash
            || header.height == 0 && header != Self::new(genesis).header
        {
            return Err(SnapshotError::BlockHashMismatch);
        }
        let trie = Trie::read_from(bytes.chain(input))
            .map_err(convert_error)?
            .ok_or(DecodeError::OutOfRange("state record"))?;
        if trie.root() != header.state_root {
            return Err(SnapshotError::StateRootMismatch);
        }
        let state = State::from_trie(trie).ok_or(DecodeError::OutOfRange("settings"))?;
        Ok(Self::from_parts(genesis, header, state))
    }
}
