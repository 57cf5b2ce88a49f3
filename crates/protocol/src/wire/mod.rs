//! The radio wire format, version 1.
//!
//! A frame is a clear two-byte header (version, kind, sender) and an encrypted body with a truncated tag. The tag also
//! covers the slot number, which is not transmitted, so a frame is valid only in the slot that it was made for.
//! Bodies are [postcard](https://postcard.jamesmunns.com/wire-format) values, with the field encodings of `fields`.
//! No decoder panics, and none allocates more than a small multiple of its input.

mod chunk;
mod directive;
mod fields;
mod frame;
mod object;

pub use chunk::*;
pub use directive::*;
pub use frame::*;
pub use object::*;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The reason why bytes from the radio were refused.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    /// The header is short, or names another version, an unknown kind or an impossible sender.
    #[error("the frame header is truncated or has an unknown version, kind or sender")]
    Header,
    /// The frame was altered, or made with another link key or for another slot.
    #[error("the frame's authentication tag is wrong")]
    Authentication,
    /// A field is truncated or out of range.
    #[error("a field is malformed")]
    Field(#[from] postcard::Error),
    /// An entry does not decode.
    #[error("an entry is malformed")]
    Entry(#[from] slotledger_ledger::DecodeError),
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
