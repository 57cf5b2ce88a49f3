//! The host's wall clock.

use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use slotledger_replica::HostClock;

const DAY_S: i64 = 86_400;

/// Returns the host's wall clock, or zero if it is set before 1970.
pub(crate) fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Reads the wall clock at `monotonic_us` on the radio's clock.
pub(crate) fn read_host_clock(monotonic_us: i64) -> HostClock {
    let is_continuous = Path::new("/sys/class/rtc/rtc0").exists() || clock_gettime(ClockId::Monotonic).tv_sec >= DAY_S;
    HostClock { unix_ms: get_unix_time().as_millis() as u64, monotonic_us, is_continuous }
}
