//! The time at which the goods of an entry moved.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Date;

/// When the goods of an entry moved: `now`, `unknown`, or a date as `YYYY-MM-DD`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum OccurredOn {
    /// When the entry was submitted.
    Now,
    /// At some time up to the submission.
    Unknown,
    /// On this date.
    Date(Date),
}

/// The text is no [`OccurredOn`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid time {0:?}: expected now, unknown or a date as YYYY-MM-DD")]
pub struct OccurredOnError(String);

impl OccurredOn {
    /// Returns the date, if one is stated.
    pub fn to_date(self) -> Option<Date> {
        match self {
            Self::Date(date) => Some(date),
            Self::Now | Self::Unknown => None,
        }
    }
}

impl From<Date> for OccurredOn {
    fn from(date: Date) -> Self {
        Self::Date(date)
    }
}

impl FromStr for OccurredOn {
    type Err = OccurredOnError;

    fn from_str(text: &str) -> Result<Self, OccurredOnError> {
        match text.to_ascii_lowercase().as_str() {
            "now" => Ok(Self::Now),
            "unknown" => Ok(Self::Unknown),
            _ => text.parse().map(Self::Date).map_err(|_| OccurredOnError(text.to_owned())),
        }
    }
}

impl TryFrom<String> for OccurredOn {
    type Error = OccurredOnError;

    fn try_from(text: String) -> Result<Self, OccurredOnError> {
        text.parse()
    }
}

impl fmt::Display for OccurredOn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Now => formatter.write_str("now"),
            Self::Unknown => formatter.write_str("unknown"),
            Self::Date(date) => date.fmt(formatter),
        }
    }
}

impl From<OccurredOn> for String {
    fn from(occurred_on: OccurredOn) -> Self {
        occurred_on.to_string()
    }
}
