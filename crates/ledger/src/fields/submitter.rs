//! The optional prefix of an entry that names who submitted it.

use super::{DecodeError, is_valid_text};

/// The longest name in an entry.
pub(crate) const MAX_SUBMITTER_BYTES: usize = 40;
/// The first five bits are those of tag 15. The last three hold a small index, or say what follows.
const FIRST_PREFIX_BYTE: u8 = 0b1111_1000;
const INDEX_FOLLOWS: u8 = 0b1111_1110;
const NAME_FOLLOWS: u8 = 0b1111_1111;

/// The person or program that submitted an entry, as its depot states it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Submitter<'a> {
    /// An index into the names that the depot's applied entries have introduced.
    Index(u8),
    Name(&'a str),
}

impl<'a> Submitter<'a> {
    pub fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Index(index) if index < INDEX_FOLLOWS - FIRST_PREFIX_BYTE => vec![FIRST_PREFIX_BYTE + index],
            Self::Index(index) => vec![INDEX_FOLLOWS, index],
            Self::Name(name) => [&[NAME_FOLLOWS, name.len() as u8], name.as_bytes()].concat(),
        }
    }

    /// Splits the prefix, if `bytes` start with one, from the bytes after it. Accepts non-canonical encodings.
    pub fn split_first(bytes: &'a [u8]) -> Result<(Option<Self>, &'a [u8]), DecodeError> {
        match *bytes {
            [NAME_FOLLOWS, length, ref remainder @ ..] => {
                let (name, remainder) = remainder.split_at_checked(length.into()).ok_or(DecodeError::Truncated)?;
                let name = str::from_utf8(name).ok().filter(|name| is_valid_text(name, MAX_SUBMITTER_BYTES));
                Ok((Some(Self::Name(name.ok_or(DecodeError::OutOfRange("submitter"))?)), remainder))
            }
            [INDEX_FOLLOWS, index, ref remainder @ ..] => Ok((Some(Self::Index(index)), remainder)),
            [NAME_FOLLOWS | INDEX_FOLLOWS] => Err(DecodeError::Truncated),
            [byte @ FIRST_PREFIX_BYTE..=u8::MAX, ref remainder @ ..] => {
                Ok((Some(Self::Index(byte - FIRST_PREFIX_BYTE)), remainder))
            }
            _ => Ok((None, bytes)),
        }
    }
}
