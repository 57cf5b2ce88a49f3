//! The host's wall clock.

use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use slotledger_replica::HostClock;

const DAY_S: i64 = 86_400;

/// Returns the host's wall clock, or zero if it is set before 1970.
pub(crate) fn get_unix_time() -> Duration {
    convert_to_unix_time(SystemTime::now())
}

fn convert_to_unix_time(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// Reads the wall clock at `monotonic_us` on the radio's clock.
pub(crate) fn read_host_clock(monotonic_us: i64) -> HostClock {
    let is_continuous = Path::new("/sys/class/rtc/rtc0").exists() || clock_gettime(ClockId::Monotonic).tv_sec >= DAY_S;
    HostClock { unix_ms: get_unix_time().as_millis() as u64, monotonic_us, is_continuous }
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
