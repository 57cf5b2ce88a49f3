//! Transfers a checkpoint as opaque *segments*, which the transport may lose, repeat, reorder or forge.
//!
//! A server calls [`choose_checkpoint`] and [`get_segment`]. A laggard keeps one [`Downloader`].
//! `docs/protocol.md` numbers the rules (S3 to S8).

mod downloader;
mod serving;
mod stream;

pub use downloader::{DownloadedState, Downloader, SegmentError, SegmentOutcome};
pub use serving::{choose_checkpoint, get_segment};
pub use stream::REORDER_WINDOW_SEGMENTS;

/// The size of every segment of a state stream but the last, which is shorter and may be empty.
pub const SEGMENT_BYTES: usize = 2400;

/// The name of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId {
    /// The checkpoint's height; for an offer, the height up to which the laggard knows the committee.
    pub height: u64,
    /// 0 for the *offer*, whose certificates differ between servers. The segments of the state stream start at 1, and
    /// are the same at every server.
    pub index: u32,
}

impl SegmentId {
    /// Returns whether the segment is an offer.
    pub fn is_offer(self) -> bool {
        self.index == 0
    }
}
