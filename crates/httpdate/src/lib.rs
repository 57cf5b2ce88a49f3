//! Replaces the crate `httpdate` through `[patch.crates-io]`.
//!
//! hyper formats the wall clock for every connection, even with its `Date` header turned off, and `httpdate` 1.0 panics
//! if that clock is before 1970 or after 9999. A node must keep answering with any clock.

use std::fmt;
use std::time::SystemTime;

use time::OffsetDateTime;
use time::format_description::well_known::Rfc2822;

/// A time that displays as the value of a `Date` header. One outside that format's range becomes the start of 1970.
#[derive(Clone, Copy, Debug)]
pub struct HttpDate(OffsetDateTime);

impl From<SystemTime> for HttpDate {
    fn from(time: SystemTime) -> Self {
        let unix_seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        Self(OffsetDateTime::from_unix_timestamp(unix_seconds as i64).unwrap_or(OffsetDateTime::UNIX_EPOCH))
    }
}

impl fmt::Display for HttpDate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.format(&Rfc2822).map_err(|_| fmt::Error)?.replace("+0000", "GMT"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn every_clock_gives_a_valid_header() {
        let offset = Duration::from_secs(784_111_777);
        assert_eq!(HttpDate::from(UNIX_EPOCH + offset).to_string(), "Sun, 06 Nov 1994 08:49:37 GMT");
        for time in [UNIX_EPOCH - offset, UNIX_EPOCH + 1000 * offset] {
            assert_eq!(HttpDate::from(time).to_string(), "Thu, 01 Jan 1970 00:00:00 GMT");
        }
    }
}
