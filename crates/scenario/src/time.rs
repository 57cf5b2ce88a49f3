//! Conversions between microseconds, which the code uses, and the seconds and milliseconds of the files.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// One second in microseconds.
pub const SECOND_US: i64 = 1_000_000;
/// The latest time that a file may name: 366 days.
const MAX_TIME_S: f64 = 366.0 * 86_400.0;

/// Converts microseconds to seconds.
pub fn to_seconds(time_us: i64) -> f64 {
    time_us as f64 / SECOND_US as f64
}

/// Converts `time_s`, the value of the key `name`, to microseconds.
pub(crate) fn to_microseconds(name: &str, time_s: f64) -> Result<i64, String> {
    if (0.0..=MAX_TIME_S).contains(&time_s) {
        Ok((time_s * SECOND_US as f64).round() as i64)
    } else {
        Err(format!("{name} is {time_s} s; expected 0 to {MAX_TIME_S} s"))
    }
}

/// Serializes microseconds as milliseconds, with a fraction only where needed.
pub(crate) mod milliseconds {
    use super::*;

    pub fn serialize<S: Serializer>(time_us: &i64, serializer: S) -> Result<S::Ok, S::Error> {
        if time_us % 1000 == 0 {
            serializer.serialize_i64(time_us / 1000)
        } else {
            serializer.serialize_f64(*time_us as f64 / 1000.0)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
        to_microseconds("the time", f64::deserialize(deserializer)? / 1000.0).map_err(de::Error::custom)
    }
}

/// As [`milliseconds`], with an empty cell for `None`.
pub(crate) mod optional_milliseconds {
    use super::*;

    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Time(#[serde(with = "milliseconds")] i64);

    pub fn serialize<S: Serializer>(time_us: &Option<i64>, serializer: S) -> Result<S::Ok, S::Error> {
        time_us.map(Time).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<i64>, D::Error> {
        Ok(Option::<Time>::deserialize(deserializer)?.map(|time| time.0))
    }
}
