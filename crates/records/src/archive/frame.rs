//! The container: a magic line, then frames of a kind byte, a 64-bit length, a payload and a BLAKE3 checksum.

use std::io::{self, Read, Seek, SeekFrom, Write};

use serde::de::DeserializeOwned;

/// The first bytes of an archive. The digit is the format version.
pub const MAGIC: &[u8] = b"slotledger archive 1\n";
const CHECKSUM_BYTES: u64 = 32;
const MAX_PAYLOAD_BYTES: u64 = 1 << 30;
/// The most memory that a length reserves before its bytes are read.
const MAX_RESERVED_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub(super) enum FrameKind {
    Genesis = b'G',
    Summary = b'S',
    Blocks = b'B',
    ClosingState = b'C',
}

#[derive(Debug, thiserror::Error)]
pub(super) enum FrameError {
    #[error("the file is truncated")]
    Truncated,
    #[error("a frame has an invalid kind or length")]
    InvalidPrefix,
    #[error("a frame does not match its checksum")]
    ChecksumMismatch,
    #[error("a frame cannot be decoded: {0}")]
    Decode(#[from] postcard::Error),
    #[error("cannot read the file: {0}")]
    Io(io::Error),
}

impl From<io::Error> for FrameError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Truncated } else { Self::Io(error) }
    }
}

/// The kind and the payload length of a frame.
#[derive(Clone, Copy)]
pub(super) struct Prefix {
    pub kind: FrameKind,
    payload_bytes: u64,
}

/// A frame's payload, which may be incomplete or corrupt.
pub(super) struct Frame {
    pub payload: Vec<u8>,
    /// Whether the payload is complete and matches its checksum.
    pub integrity: Result<(), FrameError>,
}

impl Prefix {
    /// Reads the prefix of a frame that has one of `expected_kinds`.
    pub fn read(input: &mut impl Read, expected_kinds: &[FrameKind]) -> Result<Self, FrameError> {
        let mut bytes = [0; 9];
        input.read_exact(&mut bytes)?;
        let [kind, length @ ..] = bytes;
        let payload_bytes = u64::from_le_bytes(length);
        let kind = FrameKind::from_repr(kind).filter(|kind| expected_kinds.contains(kind));
        let kind = kind.filter(|_| payload_bytes <= MAX_PAYLOAD_BYTES).ok_or(FrameError::InvalidPrefix)?;
        Ok(Self { kind, payload_bytes })
    }

    /// Returns the number of bytes from the end of the prefix to the next frame.
    pub fn get_body_bytes(self) -> u64 {
        self.payload_bytes + CHECKSUM_BYTES
    }

    pub fn read_body(self, input: &mut impl Read) -> Result<Frame, FrameError> {
        Ok(self.check_body(self.read_unchecked_body(input, Vec::new())?))
    }

    /// Replaces the content of `body`, and returns it.
    pub fn read_unchecked_body(self, input: &mut impl Read, mut body: Vec<u8>) -> io::Result<Vec<u8>> {
        body.clear();
        body.reserve(self.get_body_bytes().min(MAX_RESERVED_BYTES) as usize);
        input.take(self.get_body_bytes()).read_to_end(&mut body).map(|_| body)
    }

    /// Splits a body into its payload and its checksum, and compares them.
    pub fn check_body(self, mut payload: Vec<u8>) -> Frame {
        let checksum = payload.split_off(payload.len().min(self.payload_bytes as usize));
        let integrity = if checksum.len() < CHECKSUM_BYTES as usize {
            Err(FrameError::Truncated)
        } else if checksum != compute_checksum(self.kind, &payload) {
            Err(FrameError::ChecksumMismatch)
        } else {
            Ok(())
        };
        Frame { payload, integrity }
    }
}

impl Frame {
    pub fn read(input: &mut impl Read, kind: FrameKind) -> Result<Self, FrameError> {
        Prefix::read(input, &[kind])?.read_body(input)
    }

    pub fn into_intact_payload(self) -> Result<Vec<u8>, FrameError> {
        self.integrity.map(|()| self.payload)
    }

    pub fn decode<T: DeserializeOwned>(self) -> Result<T, FrameError> {
        Ok(postcard::from_bytes(&self.into_intact_payload()?)?)
    }
}

/// Checks the next frame, and then passes its payload to `decode` as a stream. A genesis or a state is too large to hold twice.
pub(super) fn decode_frame<T>(
    input: &mut (impl Read + Seek),
    kind: FrameKind,
    decode: impl FnOnce(&mut dyn Read) -> T,
) -> Result<T, FrameError> {
    let Prefix { payload_bytes, .. } = Prefix::read(input, &[kind])?;
    let (start, mut hasher, mut checksum) =
        (input.stream_position()?, create_hasher(kind), [0; CHECKSUM_BYTES as usize]);
    hasher.update_reader(input.take(payload_bytes))?;
    input.read_exact(&mut checksum)?;
    if hasher.finalize() != checksum {
        return Err(FrameError::ChecksumMismatch);
    }
    input.seek(SeekFrom::Start(start))?;
    let value = decode(&mut input.take(payload_bytes));
    input.seek(SeekFrom::Start(start + payload_bytes + CHECKSUM_BYTES))?;
    Ok(value)
}

pub(super) fn write_frame(output: &mut impl Write, kind: FrameKind, payload: &[u8]) -> io::Result<()> {
    output.write_all(&[kind as u8])?;
    output.write_all(&(payload.len() as u64).to_le_bytes())?;
    output.write_all(payload)?;
    output.write_all(&compute_checksum(kind, payload))
}

fn compute_checksum(kind: FrameKind, payload: &[u8]) -> [u8; 32] {
    create_hasher(kind).update(payload).finalize().into()
}

fn create_hasher(kind: FrameKind) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[kind as u8]);
    hasher
}
