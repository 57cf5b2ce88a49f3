//! Calendar dates without a time zone.

use std::{fmt, str::FromStr};

use chrono::{Datelike, NaiveDate};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const SECONDS_PER_DAY: i64 = 86_400;

/// A date from 1970-01-01 to 2149-06-06. Its text form is `YYYY-MM-DD`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, utoipa::ToSchema)]
#[schema(value_type = String, format = Date)]
pub struct Date(u16);

/// The text is not a supported date.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid date {0:?}: expected YYYY-MM-DD between 1970-01-01 and 2149-06-06")]
pub struct DateError(String);

impl Date {
    /// The latest supported date.
    pub const MAX: Self = Self(u16::MAX);

    /// Returns the date `epoch_days` days after 1970-01-01.
    pub const fn from_epoch_days(epoch_days: u16) -> Self {
        Self(epoch_days)
    }

    /// Returns the UTC date of a Unix time, clamped to the supported range.
    pub fn from_unix_seconds(unix_seconds: i64) -> Self {
        Self((unix_seconds / SECONDS_PER_DAY).clamp(0, u16::MAX.into()) as u16)
    }

    /// Returns the number of days since 1970-01-01.
    pub const fn to_epoch_days(self) -> u16 {
        self.0
    }

    /// Returns the date `day_count` days later, saturating at the end of the supported range.
    pub const fn add_days(self, day_count: u16) -> Self {
        Self(self.0.saturating_add(day_count))
    }

    /// Returns the date `day_count` days earlier, saturating at the start of the supported range.
    pub const fn subtract_days(self, day_count: u16) -> Self {
        Self(self.0.saturating_sub(day_count))
    }

    /// Returns the number of days since `earlier_date`, or 0 if that is later.
    pub const fn count_days_since(self, earlier_date: Self) -> u16 {
        self.0.saturating_sub(earlier_date.0)
    }

    pub(crate) fn clamp_epoch_days(epoch_days: i32) -> Self {
        Self(epoch_days.clamp(0, u16::MAX.into()) as u16)
    }

    /// Returns the number of months since January of year 0.
    pub(crate) fn to_month_index(self) -> i32 {
        let date = self.to_naive_date();
        date.year() * 12 + date.month0() as i32
    }

    /// Returns the first day of a month, clamped to the supported range.
    pub(crate) fn from_month_index(month_index: i32) -> Self {
        let date = NaiveDate::from_ymd_opt(month_index / 12, month_index as u32 % 12 + 1, 1);
        Self::clamp_epoch_days(date.expect("month_index is near the supported range").to_epoch_days())
    }

    /// Formats the date for a message to a clerk, as in "3 March".
    pub fn format_day_and_month(self) -> String {
        self.to_naive_date().format("%-d %B").to_string()
    }

    /// Formats the date for a question to a clerk, as in "Wednesday 3 March 2027".
    pub fn format_in_full(self) -> String {
        self.to_naive_date().format("%A %-d %B %Y").to_string()
    }

    fn to_naive_date(self) -> NaiveDate {
        NaiveDate::from_epoch_days(self.0.into()).expect("every u16 day count is within chrono's range")
    }
}

impl fmt::Display for Date {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_naive_date().fmt(formatter)
    }
}

impl FromStr for Date {
    type Err = DateError;

    fn from_str(text: &str) -> Result<Self, DateError> {
        let epoch_days = text.parse::<NaiveDate>().ok().and_then(|date| date.to_epoch_days().try_into().ok());
        epoch_days.map(Self).ok_or_else(|| DateError(text.to_owned()))
    }
}

impl Serialize for Date {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.to_le_bytes().serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Date {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else {
            <[u8; 2]>::deserialize(deserializer).map(u16::from_le_bytes).map(Self)
        }
    }
}
