//! Times as people state them, and the check of the host's clock.

use std::time::SystemTime;

use anyhow::{Context, ensure};
use chrono::{DateTime, FixedOffset, NaiveDateTime, TimeDelta, Utc};

/// An instant, with the UTC offset in which it is shown.
pub type Time = DateTime<FixedOffset>;

/// How far the host's clock may be outside the minute that the technician states.
const CLOCK_TOLERANCE: TimeDelta = TimeDelta::seconds(20);

/// Returns the host's wall clock.
pub fn read_clock() -> Time {
    DateTime::<Utc>::from(SystemTime::now()).fixed_offset()
}

/// Parses a time with its UTC offset, such as `2027-03-20 02:00 +08:00`. The seconds are optional.
pub fn parse_time(text: &str) -> anyhow::Result<Time> {
    (text.parse().or_else(|_| DateTime::parse_from_str(&text.replace('T', " "), "%F %R %#z")).ok())
        .with_context(|| format!("the time {text:?} is invalid; expected a form such as \"2027-03-20 02:00 +08:00\""))
}

/// Fails unless `clock` agrees with `stated_time`, such as `2027-03-14 09:30`, which is in the UTC offset of `clock`.
pub fn check_clock(clock: Time, stated_time: &str) -> anyhow::Result<()> {
    let minute_start = NaiveDateTime::parse_from_str(&stated_time.replace('T', " "), "%F %R").ok();
    let minute_start = minute_start.with_context(|| {
        format!("the time {stated_time:?} is invalid; expected a form such as \"2027-03-14 09:30\"")
    })?;
    let accepted_errors = -CLOCK_TOLERANCE..=TimeDelta::minutes(1) + CLOCK_TOLERANCE;
    ensure!(
        accepted_errors.contains(&(clock.naive_local() - minute_start)),
        "this host's clock shows {}, not {stated_time}, and it decides the takeover; set the clock or correct the \
         stated time",
        clock.format("%F %T %:z")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_needs_an_offset_but_no_seconds() {
        let expected = DateTime::parse_from_rfc3339("2027-03-19T18:00:00Z").unwrap();
        for text in
            ["2027-03-20 02:00 +08:00", "2027-03-20T02:00+08:00", "2027-03-20 02:00:00+08:00", "2027-03-19T18:00Z"]
        {
            assert_eq!(parse_time(text).unwrap(), expected, "{text}");
        }
        for text in ["2027-03-20 02:00", "2027-03-20", "2027-02-30 02:00 +08:00", ""] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn clock_must_be_within_20_s_of_the_stated_minute() {
        let is_accepted = |clock: &str| check_clock(parse_time(clock).unwrap(), "2027-03-14 09:30").is_ok();
        let times = ["09:29:39", "09:29:40", "09:31:20", "09:31:21"];
        assert_eq!(times.map(|time| is_accepted(&format!("2027-03-14 {time} +08:00"))), [false, true, true, false]);
        assert!(!is_accepted("2027-03-15 09:30 +08:00"));
    }
}
