//! The encoding of every structure on the radio.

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
