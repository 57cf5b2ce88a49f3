//! Manufacturers' lot codes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// The characters of a lot code, by their 6-bit value on air.
pub(super) const ALPHABET: &[u8] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ-/._";
/// The length limit of GS1 batch numbers.
pub(super) const MAX_LOT_CODE_BYTES: usize = 20;

/// A lot code, normalized to upper case.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(try_from = "String")]
pub struct LotCode(String);

/// The text is not a lot code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid lot {0:?}: expected 1 to {MAX_LOT_CODE_BYTES} ASCII letters, digits, '-', '/', '.' or '_'")]
pub struct LotCodeError(String);

impl LotCode {
    /// Returns the normalized text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for LotCode {
    type Error = LotCodeError;

    fn try_from(mut text: String) -> Result<Self, LotCodeError> {
        let is_valid = (1..=MAX_LOT_CODE_BYTES).contains(&text.len())
            && text.bytes().all(|byte| ALPHABET.contains(&byte.to_ascii_uppercase()));
        if !is_valid {
            return Err(LotCodeError(text));
        }
        text.make_ascii_uppercase();
        Ok(Self(text))
    }
}

impl FromStr for LotCode {
    type Err = LotCodeError;

    fn from_str(text: &str) -> Result<Self, LotCodeError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for LotCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
