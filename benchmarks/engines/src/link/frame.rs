//! Frames and their sizes. A frame is passed as a value; the medium carries as many bytes as its layout needs.

use std::ops::Range;
use std::rc::Rc;

use slotledger_crypto::{Digest, NodeIndex, NodeSet};
use slotledger_radio::MAX_PAYLOAD_BYTES;

use crate::engine::{Message, Stage, get_bitmap_byte_count};

/// The sender (8 bits) and the low bits of its [`Progress`] (8 bits).
pub const HEADER_BYTES: usize = 2;
/// An item's kind and the low bits of its height.
pub const TAG_BYTES: usize = 1;
/// A tag, and the fragment's offset and the object's length (2 bytes each).
pub const FRAGMENT_HEADER_BYTES: usize = TAG_BYTES + 4;
/// The coded bytes in a frame that holds one fragment.
pub const MAX_FRAGMENT_BYTES: usize = MAX_PAYLOAD_BYTES - HEADER_BYTES - FRAGMENT_HEADER_BYTES;

/// The highest certificates that a node holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub notarized_height: u64,
    pub finalized_height: u64,
}

/// Consecutive entries of one depot under its signature, which covers a hash chain of all its entries up to the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub depot: NodeIndex,
    pub sequences: Range<usize>,
    /// The signature, the low bits of the first sequence number, the entry count and the entries.
    pub byte_count: usize,
}

/// The entries of one height.
#[derive(Debug)]
pub struct Block {
    pub height: u64,
    pub digest: Digest,
    /// The sequence numbers of each depot's entries.
    pub sequences: Vec<Range<usize>>,
}

/// One part of a frame.
#[derive(Clone)]
pub enum Item<M> {
    Vote {
        stage: Stage,
        signer: NodeIndex,
        message: M,
    },
    Certificate {
        stage: Stage,
        message: M,
    },
    Batch(Batch),
    /// Bytes of an ideal erasure code over a batch that does not fit in a frame.
    BatchFragment {
        batch: Batch,
        byte_count: usize,
    },
    /// Bytes of an ideal erasure code over a block and its signed proposal.
    BlockFragment {
        block: Rc<Block>,
        proposal: M,
        byte_count: usize,
    },
    /// The nodes whose batch or vote for `stage` the leader holds.
    Status {
        stage: Stage,
        received: NodeSet,
    },
    /// For each depot, the low byte of the first sequence number that the leader lacks.
    Acknowledgements(Rc<[usize]>),
    BlockRequest {
        height: u64,
        byte_count: usize,
    },
    CertificateRequest(Stage),
}

impl<M> Item<M> {
    /// Returns the row of the airtime breakdown that this item counts toward.
    pub fn get_category(&self) -> &'static str {
        match self {
            Self::Vote { .. } => "votes",
            Self::Certificate { .. } => "certificates",
            Self::Batch(_) | Self::BatchFragment { .. } => "batches",
            Self::BlockFragment { .. } => "blocks",
            Self::Status { .. } | Self::Acknowledgements(_) => "acknowledgements",
            Self::BlockRequest { .. } | Self::CertificateRequest(_) => "requests",
        }
    }
}

/// One transmission.
pub struct Frame<M> {
    /// The transmitting node.
    pub sender: NodeIndex,
    /// When the sender composed the frame, which a receiver derives from the frame's start and the radio's lead time.
    pub composed_us: i64,
    pub(super) progress: Progress,
    pub(super) items: Vec<Item<M>>,
    pub(super) node_count: usize,
    /// The largest payload that fits in the frame's window.
    pub(super) capacity: usize,
}

impl<M: Message> Frame<M> {
    fn get_item_byte_count(&self, item: &Item<M>) -> usize {
        let get_origin_byte_count = |origin: NodeIndex| usize::from(origin != self.sender);
        match item {
            Item::Vote { signer, message, .. } => TAG_BYTES + get_origin_byte_count(*signer) + message.get_byte_count(),
            Item::Certificate { message, .. } => TAG_BYTES + message.get_byte_count(),
            Item::Batch(batch) => TAG_BYTES + get_origin_byte_count(batch.depot) + batch.byte_count,
            Item::BatchFragment { byte_count, .. } | Item::BlockFragment { byte_count, .. } => {
                FRAGMENT_HEADER_BYTES + byte_count
            }
            Item::Status { .. } => TAG_BYTES + get_bitmap_byte_count(self.node_count),
            Item::Acknowledgements(_) => TAG_BYTES + self.node_count,
            Item::BlockRequest { .. } => TAG_BYTES + 1,
            Item::CertificateRequest(_) => TAG_BYTES,
        }
    }

    /// Returns the category and size of each item.
    pub fn get_item_sizes(&self) -> impl Iterator<Item = (&'static str, usize)> {
        self.items.iter().map(|item| (item.get_category(), self.get_item_byte_count(item)))
    }

    /// Returns the payload size.
    pub fn get_byte_count(&self) -> usize {
        HEADER_BYTES + self.get_item_sizes().map(|(_, byte_count)| byte_count).sum::<usize>()
    }

    pub(super) fn get_free_byte_count(&self) -> usize {
        self.capacity.saturating_sub(self.get_byte_count())
    }

    /// Appends `item` and returns true, if it fits.
    pub(super) fn push_item(&mut self, item: Item<M>) -> bool {
        let fits = self.get_item_byte_count(&item) <= self.get_free_byte_count();
        if fits {
            self.items.push(item);
        }
        fits
    }
}
