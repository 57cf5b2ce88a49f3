//! The radio wire format above the link layer.
//!
//! A frame is one transmission. An object is a plan, a proposal or a segment, and travels as erasure-coded symbols.
//! Structures are [postcard](https://postcard.jamesmunns.com/wire-format) values, with the field encodings of `fields`.
//! No decoder panics, and none allocates more than a small multiple of its input. Each refuses a height, a slot or
//! a node index outside the ranges of `bounds`.

mod bounds;
pub(crate) mod fields;
mod frame;
mod plan;
mod proposal;
mod report;

pub use bounds::{MAX_HEIGHT, MAX_SEGMENT_INDEX, MAX_SLOT};
pub use fields::Votes;
pub use frame::*;
pub use plan::*;
pub use proposal::*;
pub use report::*;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The reason why bytes from the radio were refused.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    /// The frame is too short for its kind, or the kind is unknown.
    #[error("the frame is truncated or has an unknown kind")]
    Header,
    /// A field is truncated or out of range.
    #[error("a field is malformed")]
    Field(#[from] postcard::Error),
    /// Bytes follow the last field.
    #[error("{0} trailing bytes")]
    TrailingBytes(usize),
}

/// Returns the postcard encoding of `value`.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("wire types serialize into a vector without error")
}

/// Parses `bytes` as exactly one postcard value.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(WireError::TrailingBytes(rest.len())),
    }
}
