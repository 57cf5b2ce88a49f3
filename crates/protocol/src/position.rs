//! What a laggard asks for next, as the one integer that its reports and the leader's serve steps carry.

/// The unit in which state streams are requested and served.
pub const PAGE_BYTES: usize = 128;

/// The first integers of the two kinds that are not heights. Every position is below 2^35, a varint of five bytes.
const FIRST_OFFER: u64 = 1 << 33;
const FIRST_PAGE: u64 = 1 << 34;
const PAGE_INDEX_BITS: u32 = 27;
/// A prime, so that successive checkpoints have different tags.
const TAG_MODULUS: u64 = 127;

/// A laggard's progress. Serving `count` items at a position advances its integer by `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// The node has the blocks up to this height.
    Blocks(u64),
    /// The node knows the committee up to this height, and needs the proof of a checkpoint.
    Offer(u64),
    /// The node has the pages below `index` of a checkpoint's state stream.
    Page {
        /// See [`get_checkpoint_tag`].
        tag: u64,
        /// The index of the first missing page.
        index: usize,
    },
}

impl Position {
    /// Returns the integer. Those of offers are even, so that the integer after an offer requests nothing.
    pub fn to_integer(self) -> u64 {
        match self {
            Self::Blocks(height) => height,
            Self::Offer(height) => FIRST_OFFER + 2 * height,
            Self::Page { tag, index } => FIRST_PAGE + (tag << PAGE_INDEX_BITS) + index as u64,
        }
    }

    /// Inverts [`Position::to_integer`].
    pub fn from_integer(integer: u64) -> Option<Self> {
        match integer {
            ..FIRST_OFFER => Some(Self::Blocks(integer)),
            FIRST_OFFER..FIRST_PAGE => integer.is_multiple_of(2).then_some(Self::Offer((integer - FIRST_OFFER) / 2)),
            _ => Some(Self::Page {
                tag: (integer - FIRST_PAGE) >> PAGE_INDEX_BITS,
                index: (integer % (1 << PAGE_INDEX_BITS)) as usize,
            }),
        }
    }
}

/// Returns whether the position `integer` is a height.
pub fn is_block_position(integer: u64) -> bool {
    integer < FIRST_OFFER
}

/// Returns the short name of the checkpoint at `height`.
pub fn get_checkpoint_tag(height: u64) -> u64 {
    height % TAG_MODULUS
}
