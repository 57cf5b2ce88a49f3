//! The host's wall clock as a duration since 1970.

use std::time::{Duration, SystemTime};

/// Returns the host's wall clock, or zero if it is set before 1970.
pub(crate) fn get_unix_time() -> Duration {
    convert_to_unix_time(SystemTime::now())
}

fn convert_to_unix_time(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_before_1970_is_zero() {
        let offset = Duration::from_secs(5);
        let times = [SystemTime::UNIX_EPOCH - offset, SystemTime::UNIX_EPOCH + offset];
        assert_eq!(times.map(convert_to_unix_time), [Duration::ZERO, offset]);
    }
}
