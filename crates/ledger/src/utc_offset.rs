//! The valley's time zone, which decides when its dates change.

use std::{fmt, str::FromStr};

use chrono::FixedOffset;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Date;

const MINUTE_RANGE: std::ops::RangeInclusive<i16> = -12 * 60..=14 * 60;

/// The local time minus UTC, in minutes. Its text form is like `+08:00`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, utoipa::ToSchema)]
#[schema(value_type = String, example = "+08:00")]
pub struct UtcOffset(i16);

/// The text is not a supported offset.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid utc_offset {0:?}: expected hours and minutes from -12:00 to +14:00, such as \"+05:30\"")]
pub struct UtcOffsetError(String);

impl UtcOffset {
    /// Returns whether the local time is UTC.
    pub fn is_zero(&self) -> bool {
        self.0 == 0
    }

    /// Returns the offset in seconds, which is positive east of Greenwich.
    pub fn to_seconds(self) -> i64 {
        i64::from(self.0) * 60
    }

    /// Returns the local date at `unix_ms`.
    pub fn get_date(self, unix_ms: u64) -> Date {
        Date::from_unix_seconds((unix_ms / 1000) as i64 + self.to_seconds())
    }

    /// Returns the Unix time in milliseconds at which the local `date` begins, or 0 if that is before 1970.
    pub fn get_midnight_unix_ms(self, date: Date) -> u64 {
        (u64::from(date.to_epoch_days()) * 86_400_000).saturating_add_signed(-1000 * self.to_seconds())
    }

    fn from_minutes(minutes: f64) -> Option<Self> {
        (minutes.fract() == 0.0 && MINUTE_RANGE.contains(&(minutes as i16))).then_some(Self(minutes as i16))
    }
}

impl fmt::Display for UtcOffset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        FixedOffset::east_opt(self.to_seconds() as i32).expect("the offset is within a day").fmt(formatter)
    }
}

/// Accepts `+05:30`, or a number of hours such as `5.5`.
impl FromStr for UtcOffset {
    type Err = UtcOffsetError;

    fn from_str(text: &str) -> Result<Self, UtcOffsetError> {
        let minutes = match text.parse::<FixedOffset>() {
            Ok(offset) => Some(f64::from(offset.local_minus_utc()) / 60.0),
            Err(_) => text.parse::<f64>().ok().map(|hours| hours * 60.0),
        };
        let is_quarter_hour = |minutes: &f64| minutes % 15.0 == 0.0;
        minutes.filter(is_quarter_hour).and_then(Self::from_minutes).ok_or_else(|| UtcOffsetError(text.to_owned()))
    }
}

impl Serialize for UtcOffset {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for UtcOffset {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            let minutes = i16::deserialize(deserializer)?;
            return Self::from_minutes(minutes.into()).ok_or_else(|| de::Error::custom("utc_offset is out of range"));
        }
        let value = serde_json::Value::deserialize(deserializer)?;
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_is_read_as_text_or_hours() {
        let read_offset = |json| serde_json::from_str::<UtcOffset>(json).ok().map(|offset| offset.to_string());
        for (json, expected) in
            [("\"+08:00\"", "+08:00"), ("\"-03:30\"", "-03:30"), ("5.75", "+05:45"), ("0", "+00:00")]
        {
            assert_eq!(read_offset(json).as_deref(), Some(expected));
        }
        assert_eq!(["480", "5.30", "\"+15:00\"", "\"Asia/Manila\"", "true"].map(read_offset), [const { None }; 5]);
    }

    #[test]
    fn date_changes_at_the_local_midnight() {
        let (offset, date): (UtcOffset, Date) = ("+08:00".parse().unwrap(), "2027-03-02".parse().unwrap());
        let midnight_unix_ms = offset.get_midnight_unix_ms(date);
        assert_eq!(midnight_unix_ms, 1_803_916_800_000);
        assert_eq!(
            [midnight_unix_ms - 1, midnight_unix_ms].map(|it| offset.get_date(it)),
            [date.subtract_days(1), date]
        );
    }
}
