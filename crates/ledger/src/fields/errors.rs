//! Why an entry has no encoding, or bytes are none.

use super::{
    MAX_BASKET_LINES, MAX_ENTRY_BYTES, MAX_FRAGMENT_BYTES, MAX_QUANTITY, MAX_REFERENCE_BYTES, MAX_WAYBILL_LINES,
};
use crate::{MAX_CARD_NUMBER, MAX_MESSAGE_BYTES, MAX_REQUEST_LINES};

/// An entry has no encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EncodeError {
    /// A quantity is zero where it must be positive, or too large.
    #[error("quantity {quantity} is outside the range {minimum} to {MAX_QUANTITY}")]
    QuantityOutOfRange {
        /// The quantity in base units.
        quantity: u64,
        /// The smallest quantity that the kind allows.
        minimum: u64,
    },
    /// A basket is empty or too long.
    #[error("a basket has 1 to {MAX_BASKET_LINES} lines, not {0}")]
    LineCountOutOfRange(usize),
    /// A confirmation declares a loss without naming the waybill.
    #[error("loss_reason requires waybill")]
    LossWithoutWaybill,
    /// A fragment is too long or its index is past the last.
    #[error("a fragment has at most {MAX_FRAGMENT_BYTES} bytes of data and an index of at most last_index")]
    InvalidFragment,
    /// The encoding is too long.
    #[error("the entry needs {0} bytes, and the limit is {MAX_ENTRY_BYTES}; split its lines between two entries")]
    TooLong(usize),
    /// A transfer or confirmation has no line, or too many.
    #[error("a waybill has 1 to {MAX_WAYBILL_LINES} lines, not {0}")]
    WaybillLineCountOutOfRange(usize),
    /// The sender's reference is malformed.
    #[error("reference {0:?} must have 1 to {MAX_REFERENCE_BYTES} bytes and no control character")]
    InvalidReference(String),
    /// The text of the named field is malformed.
    #[error("{0} {1:?} must have 1 to {MAX_REFERENCE_BYTES} bytes and no control character")]
    InvalidText(&'static str, String),
    /// The entry's kind does not take its facts, or one of them is out of range.
    #[error("the stated facts do not fit the entry")]
    InvalidFacts,
    /// A card's number is too large.
    #[error("card {0} exceeds {MAX_CARD_NUMBER}")]
    CardOutOfRange(u64),
    /// A registration, split or merge is for no person.
    #[error("size must be from 1 to 255")]
    ZeroSize,
    /// A message of this many bytes is empty, too long or not one line.
    #[error("text must have 1 to {MAX_MESSAGE_BYTES} bytes of UTF-8 and no control character; it has {0} bytes")]
    InvalidMessage(usize),
    /// A request for stock has no line, too many, a lot or a repeated item.
    #[error("a request for stock has 1 to {MAX_REQUEST_LINES} lines, each with another item and without a lot")]
    InvalidRequestLines,
}

/// Bytes are not a valid encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes end inside a value.
    #[error("the encoding is truncated")]
    Truncated,
    /// The named field has a value outside its range.
    #[error("field {0} is out of range")]
    OutOfRange(&'static str),
    /// The fields do not form a valid entry.
    #[error(transparent)]
    InvalidEntry(#[from] EncodeError),
    /// The value has another, canonical encoding.
    #[error("the encoding is not canonical")]
    NonCanonical,
    /// This many bytes follow the value.
    #[error("{0} bytes follow the end of the encoding")]
    TrailingBytes(usize),
    /// The format version is not supported by this release.
    #[error("format version {0} is not supported")]
    UnsupportedVersion(u8),
}
