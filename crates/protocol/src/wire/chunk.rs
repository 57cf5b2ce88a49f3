//! A depot's frame in a collection. Every node sends one per block, so its header is a single byte.

use slotledger_crypto::{NodeIndex, Signature};
use slotledger_ledger::EncodedEntry;

use super::fields::{join_entries, split_entries};
use super::{WireError, decode, encode};
use crate::queue::count_entry_bytes;

/// The most bytes of entries and signature in one chunk. A relay can forward such a chunk in one frame.
pub const MAX_CHUNK_BYTES: usize = 200;

/// Relays forward chunks up to this size first, so that busy depots cannot crowd out the others.
pub const SMALL_CHUNK_BYTES: usize = 32;

const CLASS_BYTES: [usize; 16] = [0, 5, 9, 14, 19, 27, 38, 57, 76, 102, 140, 200, 400, 800, 1600, 3200];

/// A byte count on a roughly geometric scale of 16 steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SizeClass(u8);

impl SizeClass {
    /// Returns the smallest class that holds `bytes`, or the largest class.
    pub fn covering(bytes: usize) -> Self {
        Self(CLASS_BYTES.partition_point(|&class_bytes| class_bytes < bytes).min(15) as u8)
    }

    /// Returns the largest class that is no larger than `bytes`.
    pub fn within(bytes: usize) -> Self {
        Self(CLASS_BYTES.partition_point(|&class_bytes| class_bytes <= bytes) as u8 - 1)
    }

    /// Returns the class whose byte count is closest to `bytes`, but not the empty one.
    pub fn nearest(bytes: usize) -> Self {
        let (lower, upper) = (Self::within(bytes), Self::covering(bytes));
        if lower.bytes().abs_diff(bytes) <= upper.bytes().abs_diff(bytes) { lower } else { upper }.max(Self(1))
    }

    /// Returns the class in the four low bits of `byte`.
    pub fn from_nibble(byte: u8) -> Self {
        Self(byte & 15)
    }

    /// Returns the class's number, which is below 16.
    pub fn to_nibble(self) -> u8 {
        self.0
    }

    /// Returns the class's byte count.
    pub fn bytes(self) -> usize {
        CLASS_BYTES[usize::from(self.0)]
    }
}

/// What a depot sends in a collection window.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Chunk {
    /// Consecutive entries of the depot, possibly none.
    Entries(EntryChunk),
    /// The depot's committed height, when it is not the one that the directive assumes.
    Height(u64),
    /// The same, with the peer that the depot hears best. It is sent when the window has room.
    HeightAndPeer(u64, NodeIndex),
}

/// Consecutive entries of one depot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntryChunk {
    /// The number of the depot's uncommitted entries that precede these.
    pub offset: u16,
    /// The entries.
    pub entries: Vec<EncodedEntry>,
    /// The depot's signature on the entries as a batch. A signed chunk has offset 0.
    pub signature: Option<Signature>,
    /// The bytes that the depot still has to send after this chunk.
    pub backlog: SizeClass,
    /// The peer that the depot hears best.
    pub best_peer: Option<NodeIndex>,
}

impl EntryChunk {
    /// Returns the backlog if the chunk nearly fills its window of `capacity_bytes` or is empty, and otherwise none.
    /// A depot that leaves room unused cannot be short of it.
    pub fn get_plausible_backlog(&self, capacity_bytes: usize) -> SizeClass {
        let used_bytes = count_entry_bytes(&self.entries) + self.signature.map_or(0, |_| Signature::BYTES);
        if used_bytes == 0 || used_bytes + MAX_UNUSED_BYTES >= capacity_bytes {
            self.backlog
        } else {
            SizeClass::default()
        }
    }
}

/// The room that a full chunk may leave, for want of an entry that fits.
const MAX_UNUSED_BYTES: usize = 10;
const HEIGHT_FLAG: u8 = 1 << 4;
const OFFSET_FLAG: u8 = 1 << 5;
const SIGNATURE_FLAG: u8 = 1 << 6;
const PEER_FLAG: u8 = 1 << 7;

impl Chunk {
    /// The bytes that a chunk needs beside its entries and signature, unless it has an offset or a height.
    pub const HEADER_BYTES: usize = 1;
    /// The bytes that an offset adds.
    pub const OFFSET_BYTES: usize = 2;
    /// The bytes that a peer adds to entries.
    pub const PEER_BYTES: usize = 2;

    /// Returns the chunk's bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let chunk = match self {
            Self::Height(height) => return encode(&(HEIGHT_FLAG, height)),
            Self::HeightAndPeer(height, peer) => return encode(&(HEIGHT_FLAG | PEER_FLAG, height, peer)),
            Self::Entries(chunk) => chunk,
        };
        let mut bytes = vec![chunk.backlog.to_nibble()];
        if chunk.offset > 0 {
            bytes[0] |= OFFSET_FLAG;
            bytes.extend(chunk.offset.to_le_bytes());
        }
        if let Some(peer) = chunk.best_peer {
            bytes[0] |= PEER_FLAG;
            bytes.extend(peer.to_le_bytes());
        }
        if let Some(signature) = &chunk.signature {
            bytes[0] |= SIGNATURE_FLAG;
            bytes.extend(signature.0);
        }
        bytes.extend(join_entries(&chunk.entries));
        bytes
    }

    /// Parses the output of [`Chunk::to_bytes`].
    pub fn from_bytes(mut bytes: &[u8]) -> Result<Self, WireError> {
        let [flags] = take_array(&mut bytes)?;
        if flags & HEIGHT_FLAG != 0 {
            return match flags & PEER_FLAG {
                0 => decode(bytes).map(Self::Height),
                _ => decode(bytes).map(|(height, peer)| Self::HeightAndPeer(height, peer)),
            };
        }
        let offset = if flags & OFFSET_FLAG != 0 { u16::from_le_bytes(take_array(&mut bytes)?) } else { 0 };
        let best_peer = if flags & PEER_FLAG != 0 { Some(u16::from_le_bytes(take_array(&mut bytes)?)) } else { None };
        let signature = if flags & SIGNATURE_FLAG != 0 { Some(Signature(take_array(&mut bytes)?)) } else { None };
        let backlog = SizeClass::from_nibble(flags);
        Ok(Self::Entries(EntryChunk { offset, entries: split_entries(bytes)?, signature, backlog, best_peer }))
    }
}

fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> Result<[u8; LENGTH], WireError> {
    let (array, rest) = bytes.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    *bytes = rest;
    Ok(*array)
}
